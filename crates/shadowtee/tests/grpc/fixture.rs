//! The shop in production, shadowed by a cluster.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;

use shadowtee_testing::tools::{find_node, get_tools_path};
use shadowtee_testing::{allocate_address, run_expecting};

use crate::cluster::{Cluster, build_command, wait_until};

const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/grpc/programs");
const ENVOY_CONFIG: &str = include_str!("../../../../deploy/envoy/envoy.yaml");
const HTTP2_CLUSTER: &str = "    http2_protocol_options: {}\n    load_assignment:";

/// An implementation of every role of the shop.
#[derive(Clone, Copy)]
pub enum Library {
    Grpcio,
    /// With its `PROTOCOL`.
    Node(&'static str),
}

/// What copies the service's requests and calls.
#[derive(Clone, Copy, PartialEq)]
pub enum Tee {
    BuiltIn,
    Envoy,
}

pub struct Fixture {
    pub cluster: Cluster,
    gateway: SocketAddr,
}

fn to_text(path: &Path) -> String {
    path.to_str().unwrap().into()
}

/// How to run one role, in production or in a sandbox.
struct Program {
    command: [String; 2],
    mounts: Vec<String>,
    environment: Vec<(&'static str, String)>,
}

impl Program {
    fn new(library: Library, role: &str, target: SocketAddr, cluster: &Cluster) -> Self {
        let generated = to_text(&cluster.path().join("generated"));
        let mut environment = vec![("ROLE", role.into()), ("TARGET_ADDRESS", target.to_string())];
        let mut mounts = vec![PROGRAMS.into(), generated.clone()];
        let command = match library {
            Library::Grpcio => {
                let packages = to_text(&get_tools_path("python"));
                environment.push(("PYTHONPATH", generated));
                mounts.push(packages.clone());
                [format!("{packages}/bin/python"), format!("{PROGRAMS}/shop.py")]
            }
            Library::Node(protocol) => {
                let modules = to_text(&get_tools_path("node/node_modules"));
                let node = to_text(&find_node());
                mounts.extend([modules.clone(), node.clone()]);
                environment.extend([
                    ("NODE_PATH", modules),
                    ("GENERATED_DIRECTORY", generated),
                    ("PROTOCOL", protocol.into()),
                ]);
                [node, format!("{PROGRAMS}/shop.cjs")]
            }
        };
        Self { command, mounts, environment }
    }

    fn build_command(&self) -> Command {
        let mut command = build_command(&self.command[0]);
        command.arg(&self.command[1]).envs(self.environment.clone());
        command
    }

    fn format_service(&self, name: &str) -> String {
        let Self { command, mounts, environment } = self;
        let variables =
            environment.iter().map(|(key, value)| format!("environment.{key} = {value:?}\n"));
        format!(
            "[service.{name}]\ncommand = {command:?}\nmounts = {mounts:?}\nport = 8080\n\
             startup_timeout = '3m'\nenvironment.LISTEN_ADDRESS = '127.0.0.1:8080'\n{}",
            String::from_iter(variables)
        )
    }
}

/// Returns the whole response to a `GET` over HTTP/1.1.
fn fetch_response(address: SocketAddr, target: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    write!(stream, "GET {target} HTTP/1.1\r\nhost: shop.test\r\nconnection: close\r\n\r\n")
        .unwrap();
    std::io::read_to_string(stream).unwrap()
}

fn wait_for_listener(address: SocketAddr) {
    wait_until(|| TcpStream::connect(address).map_err(|error| format!("{address}: {error}")));
}

impl Fixture {
    /// Starts production and the cluster, whose services are `service` and `faulty`.
    pub fn start(tee: Tee, service: Library, provider: Library, policy: &str) -> Self {
        let mut cluster = Cluster::create();
        let generated = cluster.path().join("generated");
        std::fs::create_dir(&generated).unwrap();
        let mut compile = Command::new(get_tools_path("python").join("bin/python"));
        run_expecting(0, compile.arg(format!("{PROGRAMS}/compile.py")).arg(&generated));

        let [service_address, provider_address, envoy_users, envoy_calls] =
            [(); 4].map(|()| allocate_address());
        let (gateway, recorder) = match tee {
            Tee::BuiltIn => (cluster.gateway, cluster.recorder),
            Tee::Envoy => (envoy_users, envoy_calls),
        };
        for (library, role, address) in
            [(service, "service", service_address), (provider, "provider", provider_address)]
        {
            let mut command = Program::new(library, role, recorder, &cluster).build_command();
            cluster.spawn(role, command.env("LISTEN_ADDRESS", address.to_string()));
        }
        let socket = cluster.path().join("tee.sock");
        let mut settings = format!(
            "cluster.shard_count = 1
             agent.host.socket = {socket:?}
             capture.session_key.header = 'x-session'
             capture.max_body_bytes = '64 KiB'
             storage.closing_lag = '3s'
             replay = {{ candidate = 'service', control = 'service', call_window = '1s' }}\n"
        );
        if !policy.contains("descriptor_sets") {
            // Without its type, the timestamp `placed_at` is two integers that no replay reproduces.
            settings += "compare.rule = [{ action = 'ignore', field = 'body[].f9' }]\n";
        }
        for role in ["service", "faulty"] {
            settings += &Program::new(service, role, recorder, &cluster).format_service(role);
        }
        cluster.origin = recorder;
        cluster.start(service_address, provider_address, &settings, policy);
        cluster.start_worker("first");
        if tee == Tee::Envoy {
            let addresses =
                [envoy_users, envoy_calls, allocate_address(), service_address, provider_address];
            start_envoy(&mut cluster, &socket, addresses);
        }
        [gateway, recorder, service_address, provider_address]
            .into_iter()
            .for_each(wait_for_listener);
        Self { cluster, gateway }
    }

    /// Builds a client that makes calls through the gateway, and checks the responses.
    pub fn build_client_command(&self, library: Library, role: &str) -> Command {
        Program::new(library, role, self.gateway, &self.cluster).build_command()
    }
}

/// Starts the example configuration with HTTP/2 clusters, on `addresses` in the order of its ports.
fn start_envoy(cluster: &mut Cluster, socket: &Path, addresses: [SocketAddr; 5]) {
    let mut config = (ENVOY_CONFIG.replace("    load_assignment:", HTTP2_CLUSTER))
        .replace("/run/shadowtee/tee.sock", &to_text(socket));
    for (port, address) in [8080, 8081, 9901, 9000, 9001].into_iter().zip(addresses) {
        let replacement = format!("{}, port_value: {}}}", address.ip(), address.port());
        config = config.replace(&format!("127.0.0.1, port_value: {port}}}"), &replacement);
    }
    let python = std::fs::read_dir(get_tools_path("python/lib")).unwrap().next().unwrap();
    let mut command = build_command(python.unwrap().path().join("site-packages/envoy/_bin/envoy"));
    let module_directory = std::env::current_exe().unwrap().with_file_name("");
    command.env("ENVOY_DYNAMIC_MODULES_SEARCH_PATH", module_directory);
    command.args(["--disable-hot-restart", "--concurrency", "1", "--config-yaml", &config]);
    cluster.spawn("envoy", &mut command);
    // The module copies nothing until the agent has given it a lease.
    let [users, _, admin, ..] = addresses;
    wait_for_listener(users);
    wait_until(|| {
        fetch_response(users, "/probe");
        let counter = fetch_response(admin, "/stats?filter=inbound.published");
        if counter.contains("published: ") && !counter.contains("published: 0") {
            Ok(())
        } else {
            Err(counter)
        }
    });
}
