//! Production and a cluster, in a network namespace of the test's own.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use shadowtee_config::ServiceConfig;

use crate::canaries::enter_test_network;
use crate::support::*;
use shadowtee_testing::processes::ChildGuard;
use shadowtee_testing::write_fixed_key;

const ORDER_COUNT: usize = 8;
const HOSTS: &str = "127.0.0.1 localhost api.stripe.test api.twilio.test db.test proxy.test\n";
const DATABASE_URL: &str =
    "postgres://checkout:production-password@db.test:5432/shop?sslmode=verify-full";
const PROXY_VARIABLES: [&str; 2] = ["HTTP_PROXY", "HTTPS_PROXY"];
const NOBODY: u32 = 65534;

pub struct Service {
    pub command: Vec<String>,
    pub mounts: Vec<PathBuf>,
    pub environment: Vec<(&'static str, String)>,
}

pub struct Scenario {
    _servers: [ChildGuard; 2],
    workspace: Workspace,
}

pub fn get_program_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/languages/programs").join(name)
}

fn start_server(command: &mut Command, port: u16) -> ChildGuard {
    let mut server = ChildGuard(command.spawn().unwrap());
    wait_until(&format!("port {port} accepts connections"), || {
        assert_eq!(server.0.try_wait().unwrap(), None, "{command:?}");
        TcpStream::connect(("127.0.0.1", port)).ok()
    });
    server
}

impl Scenario {
    /// Starts the database and the provider.
    pub fn start() -> Self {
        let workspace = Workspace::create(User::Root);
        enter_test_network(&workspace);
        rustix::mount::mount_bind(workspace.write_file("hosts", HOSTS), "/etc/hosts").unwrap();
        let script =
            workspace.write_file("start_production", include_str!("programs/start_production"));
        let mut command = workspace.create_command("bash");
        let database =
            start_server(command.arg(script).uid(NOBODY).gid(NOBODY).stderr(Stdio::null()), 5432);
        let journal = File::create(workspace.path().join("provider.log")).unwrap();
        let mut command = workspace.create_command(PYTHON);
        let provider = start_server(
            command.arg(get_program_path("provider.py")).stdout(journal).stderr(Stdio::null()),
            443,
        );
        Self { _servers: [database, provider], workspace }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.workspace.path().join(name)
    }

    pub fn get_ca_path(&self) -> PathBuf {
        self.get_path("ca.pem")
    }

    fn create_shadowtee_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split(' ')).current_dir(self.get_path("shadow"));
        command
    }

    fn run_shadowtee(&self, arguments: &str) -> String {
        get_successful_stdout(&self.create_shadowtee_command(arguments).output().unwrap())
    }

    /// Records concurrent orders, and replays them against the same service with and without its
    /// proxy setting, and against one that charges twice, whose report must have `expected_refusals`.
    pub fn check_service(&self, service: Service, expected_refusals: &[&str]) {
        let config = build_service_config(service);
        let mut command = self.workspace.create_command(&config.command[0]);
        command.args(&config.command[1..]).env_clear().envs(&config.environment);
        let _production =
            start_server(command.stderr(File::create(self.get_path("service.log")).unwrap()), 8080);
        let _cluster = self.start_cluster(config);
        self.send_orders();
        let provider_calls = fs::read_to_string(self.get_path("provider.log")).unwrap();
        // A charge, two polls and a message for each order, and a retry for every other one.
        assert_eq!(provider_calls.lines().count(), ORDER_COUNT * 9 / 2, "{provider_calls}");

        self.run_shadowtee("run stop --wait");
        let report =
            self.assert_verdicts(json!({"match": ORDER_COUNT, "mismatch": 0, "inconclusive": 0}));
        assert_contains(&report, "checkout@shop");

        self.run_shadowtee("run start --range-of 1 --candidate faulty --wait");
        let report =
            self.assert_verdicts(json!({"match": 0, "mismatch": ORDER_COUNT, "inconclusive": 0}));
        assert_contains(&report, "POST api.stripe.test/v1/payment_intents repeated");
        for expected in expected_refusals {
            assert_contains(&report, expected);
        }

        assert_eq!(fs::read_to_string(self.get_path("provider.log")).unwrap(), provider_calls);
        let mut query = Command::new("psql");
        query
            .args([DATABASE_URL, "-XAtc", "SELECT count(*) FROM orders"])
            .env("PGSSLROOTCERT", self.get_ca_path());
        assert_eq!(get_successful_stdout(&query.output().unwrap()), format!("{ORDER_COUNT}\n"));
    }

    fn start_cluster(&self, proxied: ServiceConfig) -> ChildGuard {
        let mut direct = proxied.clone();
        direct.environment.retain(|name, _| !PROXY_VARIABLES.contains(&name.as_str()));
        let mut faulty = direct.clone();
        faulty.environment.insert("IS_FAULTY".into(), "1".into());
        let services =
            BTreeMap::from([("proxied", proxied), ("direct", direct), ("faulty", faulty)]);
        let services = toml::to_string(&BTreeMap::from([("service", services)])).unwrap();
        let bundle_paths = format!("[egress]\nca_bundle_paths = [{:?}]", self.get_ca_path());
        let config = include_str!("shadowtee.toml").replace("[egress]", &bundle_paths) + &services;
        self.workspace.write_file("shadow/shadowtee.toml", config);
        self.workspace.write_file("shadow/policy.toml", include_str!("policy.toml"));
        write_fixed_key(self.get_path("shadow").as_ref());

        let mut command = self.create_shadowtee_command("up --json");
        command.stdout(Stdio::piped()).stderr(File::create(self.get_path("up.log")).unwrap());
        let mut cluster = ChildGuard(command.spawn().unwrap());
        let length = BufReader::new(cluster.0.stdout.as_mut().unwrap())
            .read_line(&mut String::new())
            .unwrap();
        assert!(length > 0, "{}", fs::read_to_string(self.get_path("up.log")).unwrap());
        cluster
    }

    fn send_orders(&self) {
        let send_order = |index| {
            let order = json!({"amount": 1000 + index, "phone": format!("+44770090000{index}")});
            let mut command = Command::new("curl");
            command.args([
                "--silent",
                "--noproxy",
                "*",
                "--json",
                &order.to_string(),
                "http://127.0.0.1:8000/orders",
            ]);
            command.stdout(Stdio::piped()).spawn().unwrap()
        };
        for client in (0..ORDER_COUNT).map(send_order).collect::<Vec<_>>() {
            let response: Value =
                serde_json::from_slice(&client.wait_with_output().unwrap().stdout)
                    .unwrap_or_default();
            let service_log = fs::read_to_string(self.get_path("service.log")).unwrap();
            assert_eq!(response["statuses"], json!(["processing", "succeeded"]), "{service_log}");
        }
    }

    /// Returns the newest run's report as text.
    fn assert_verdicts(&self, expected: Value) -> String {
        let report: Value = serde_json::from_str(&self.run_shadowtee("report --json")).unwrap();
        let text = self.run_shadowtee("report");
        assert_eq!(report["verdicts"], expected, "{text}");
        text
    }
}

fn build_service_config(service: Service) -> ServiceConfig {
    let variables =
        (PROXY_VARIABLES.map(|name| (name, "http://proxy.test:3128".into())).into_iter())
            .chain([("DATABASE_URL", DATABASE_URL.into())])
            .chain(service.environment);
    ServiceConfig {
        command: service.command,
        mounts: service.mounts,
        environment: variables.map(|(name, value)| (name.into(), value)).collect(),
        port: 8080,
        startup_timeout: TIMEOUT,
        ..ServiceConfig::default()
    }
}
