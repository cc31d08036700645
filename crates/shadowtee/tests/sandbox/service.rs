//! Supervised services, sandbox services and data directories.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_config::{ProcessConfig, ServiceConfig};
use shadowtee_sandbox::*;
use shadowtee_testing::processes::{ProcessHandle, list_process_tree};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use crate::support::*;

/// Counts its starts in Redis. It is ready at the third probe, and `/crash` ends it.
const SERVER: &str = r#"
import http.server, os, subprocess
start_count = subprocess.check_output("redis-cli -h cache.test -p 7000 incr starts".split(), text=True)
print("start", start_count.strip(), open("/etc/service/secret").read(), flush=True)
probe_statuses = [503, 503]
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/crash":
            os._exit(3)
        self.send_response_only(probe_statuses.pop() if probe_statuses else 200)
        self.end_headers()
http.server.HTTPServer(("", 80), Handler).serve_forever()
"#;

fn build_config(command: &[&str]) -> ServiceConfig {
    ServiceConfig {
        command: command.iter().map(|&word| word.into()).collect(),
        port: 80,
        ..Default::default()
    }
}

async fn request_path(service: &Service, path: &str) -> String {
    let mut stream = service.connect().await.unwrap();
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    let mut response = String::new();
    let _ = stream.read_to_string(&mut response).await;
    response
}

#[tokio::test]
async fn migrates_once_waits_for_readiness_and_restarts_after_a_crash() {
    let config = ServiceConfig {
        migration_command: "redis-cli -h cache.test -p 7000 incrby starts 100"
            .split(' ')
            .map(String::from)
            .collect(),
        readiness_path: Some("/ready".into()),
        ..build_config(&[PYTHON, "-c", SERVER])
    };
    let spec = SandboxSpec { service: Some(config.clone()), ..build_sandbox_spec(REDIS) };
    let (sandbox, _) = Sandbox::create(spec).await.unwrap();
    let files = vec![GeneratedFile::new("/etc/service/secret", "generated")];
    let service = Service::start(&sandbox, &config, files).await.unwrap();
    assert_contains(&request_path(&service, "/").await, "200 OK");
    assert_eq!(
        service.get_status(),
        ServiceStatus { is_ready: true, crash_count: 0, last_exit: None }
    );

    assert_eq!(request_path(&service, "/crash").await, "");
    let mut status = service.subscribe();
    let crashed_status = *timeout(TIMEOUT, status.wait_for(|status| status.crash_count == 1))
        .await
        .unwrap()
        .unwrap();
    assert_eq!(crashed_status.last_exit.unwrap().code(), Some(3));
    timeout(TIMEOUT, service.wait_until_ready()).await.unwrap();
    assert_contains(&request_path(&service, "/").await, "200 OK");
    assert_eq!(
        service.take_log_lines().lines,
        ["100", "start 101 generated", "start 102 generated"]
    );

    service.stop().await;
    let result = sandbox.connect(([127, 0, 0, 1], 80).into()).await;
    assert!(matches!(result, Err(SandboxError::Connect { .. })));
    assert_eq!(sandbox.take_kernel_refusals().await.unwrap(), []);
}

#[tokio::test]
async fn a_restart_replaces_the_process_and_is_no_crash() {
    let source = "import os, socket
listener, instance_id = socket.create_server(('', 80)), os.urandom(8).hex().encode()
while True:
    with listener.accept()[0] as connection:
        if connection.recv(99): connection.send(instance_id)";
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let config = build_config(&[PYTHON, "-c", source]);
    let service = Service::start(&sandbox, &config, Vec::new()).await.unwrap();
    let mut instance_ids = BTreeSet::from([request_path(&service, "/").await]);
    // The second call arrives at a different stage of the first restart each time.
    for delay in [0, 5, 20, 60, 200].map(std::time::Duration::from_millis) {
        service.restart();
        assert!(!service.get_status().is_ready);
        tokio::time::sleep(delay).await;
        service.restart();
        timeout(TIMEOUT, service.wait_until_ready()).await.unwrap();
        let instance_id = request_path(&service, "/").await;
        assert!(instance_id.len() == 16 && instance_ids.insert(instance_id));
    }
    assert_eq!(
        service.get_status(),
        ServiceStatus { is_ready: true, crash_count: 0, last_exit: None }
    );
}

#[tokio::test]
async fn counts_the_payload_that_processes_send_to_a_sandbox_service() {
    let egress = format!("origins = ['http://pay.test:6379']{REDIS}");
    let (sandbox, _) = Sandbox::create(build_sandbox_spec(&egress)).await.unwrap();
    let run_python = async |source: &str| {
        let source = format!("import socket\nconnect = socket.create_connection\n{source}");
        let command = vec![PYTHON.into(), "-c".into(), source];
        let spec = ProcessSpec { command, ..ProcessSpec::default() };
        get_successful_stdout(&run_process(&sandbox, spec).await);
        sandbox.take_service_traffic().await.unwrap()
    };
    let mut own_connection = sandbox.connect(([127, 0, 0, 1], 6379).into()).await.unwrap();
    own_connection.write_all(b"PING\r\n").await.unwrap();
    let source = "connect(('cache.test', 7000)); connect(('pay.test', 6379)).send(b'GET /')";
    assert_eq!(run_python(source).await, []);
    for address in ["'cache.test', 7000", "'192.0.2.7', 6379", "'127.0.0.1', 6379", "'::1', 6379"] {
        let source =
            format!("client = connect(({address})); client.send(b'PING\\r\\n'); client.recv(9)");
        assert_eq!(run_python(&source).await, [("cache".into(), 6)], "{address}");
    }
    let source = "socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', ('127.0.0.1', 6379))";
    let listener = "listener = socket.socket(type=socket.SOCK_DGRAM); listener.bind(('', 6379))";
    assert_eq!(run_python(&format!("{listener}\n{source}")).await, [("cache".into(), 1)]);
    assert_eq!(sandbox.take_service_traffic().await.unwrap(), []);
}

#[tokio::test]
async fn a_failed_start_names_the_cause_and_shows_the_output() {
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let failing_command = ["sh", "-c", "echo $((6 * 7)) >&2; exit 4"];
    let failing_migration = ServiceConfig {
        migration_command: build_config(&failing_command).command,
        ..build_config(&["true"])
    };
    let silent_service = ServiceConfig {
        startup_timeout: std::time::Duration::from_millis(200),
        ..build_config(&["sleep", "600"])
    };
    for (config, expected) in [
        (
            build_config(&failing_command),
            "ended before it was ready (exit status: 4); its last output:\n42",
        ),
        (failing_migration, "failed (exit status: 4); its last output:\n42"),
        (
            silent_service,
            "`sleep 600` was not ready at 127.0.0.1:80 within startup_timeout (200ms)",
        ),
    ] {
        let error = Service::start(&sandbox, &config, Vec::new()).await.err().unwrap();
        assert!(matches!(error, SandboxError::Startup { .. }));
        assert_contains(&error.to_string(), expected);
    }
}

/// Answers 200 to the `Host` in `ALLOWED_HOST`, with the body of `UPSTREAM_URL` if that is set.
const HOST_CHECKING_SERVER: &str = r#"
import http.server, os, sys, urllib.request
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/crash":
            os._exit(3)
        url = os.environ.get("UPSTREAM_URL")
        body = urllib.request.urlopen(url + self.path).read() if url else os.environ["NAME"].encode()
        self.send_response(200 if self.headers["host"] == os.environ["ALLOWED_HOST"] else 400)
        self.end_headers()
        self.wfile.write(body)
http.server.HTTPServer(("", int(sys.argv[1])), Handler).serve_forever()
"#;

fn build_environment(variables: &[(&str, &str)]) -> BTreeMap<String, String> {
    variables.iter().map(|&(name, value)| (name.into(), value.into())).collect()
}

#[tokio::test]
async fn declared_processes_become_ready_and_restart_with_the_service() {
    let build_process = |command: &[&str]| ProcessConfig {
        command: build_config(command).command,
        ..Default::default()
    };
    let pricing = ProcessConfig {
        port: Some(81),
        addresses: vec!["pricing.test:80".into()],
        readiness_path: Some("/".into()),
        environment: build_environment(&[("ALLOWED_HOST", "pricing.test"), ("UPSTREAM_URL", "")]),
        ..build_process(&[PYTHON, "-c", HOST_CHECKING_SERVER, "81"])
    };
    let jobs = ProcessConfig {
        readiness_output: Some("accepts jobs".into()),
        ..build_process(&["sh", "-c", "sleep 1; echo $NAME accepts jobs; sleep 600"])
    };
    let processes =
        [("pricing", pricing), ("jobs", jobs), ("silent", build_process(&["sleep", "600"]))];
    let config = ServiceConfig {
        environment: build_environment(&[
            ("ALLOWED_HOST", "shop.test"),
            ("NAME", "inherited"),
            ("UPSTREAM_URL", "http://pricing.test"),
        ]),
        processes: processes.map(|(name, process)| (name.into(), process)).into(),
        ..build_config(&[PYTHON, "-c", &HOST_CHECKING_SERVER.replace("\"/crash\"", "None"), "80"])
    };
    let spec = SandboxSpec { service: Some(config.clone()), ..build_sandbox_spec("") };
    let (sandbox, _) = Sandbox::create(spec).await.unwrap();
    let service = Service::start(&sandbox, &config, Vec::new()).await.unwrap();
    for crash_count in 1..=2 {
        assert_contains(&service.take_log_lines().lines.join("\n"), "inherited accepts jobs");
        assert_contains(&request_path(&service, "/").await, "inherited");
        request_path(&service, "/crash").await;
        let mut status = service.subscribe();
        let restart =
            status.wait_for(|status| status.crash_count == crash_count && status.is_ready);
        assert_eq!(
            timeout(TIMEOUT, restart).await.unwrap().unwrap().last_exit.unwrap().code(),
            Some(3)
        );
    }
}

#[tokio::test]
async fn the_readiness_probe_has_the_first_address_as_host_and_reports_its_status() {
    let config = ServiceConfig {
        addresses: vec!["shop.test:443".into()],
        readiness_path: Some("/health".into()),
        environment: build_environment(&[("ALLOWED_HOST", "shop.test"), ("NAME", "")]),
        ..build_config(&[PYTHON, "-c", HOST_CHECKING_SERVER, "80"])
    };
    let spec = SandboxSpec { service: Some(config.clone()), ..build_sandbox_spec("") };
    let (sandbox, _) = Sandbox::create(spec).await.unwrap();
    let service = Service::start(&sandbox, &config, Vec::new()).await.unwrap();
    // This server stays up, so that the probe gets an answer however slowly the next command starts.
    let config = ServiceConfig {
        addresses: Vec::new(),
        command: build_config(&["sleep", "600"]).command,
        startup_timeout: std::time::Duration::from_secs(3),
        ..config
    };
    let error = Service::start(&sandbox, &config, Vec::new()).await.err().unwrap();
    assert_contains(
        &error.to_string(),
        "answered 400 Bad Request to a request with `Host: 127.0.0.1:80`",
    );
    service.stop().await;
}

#[tokio::test]
async fn each_sandbox_has_its_own_redis_and_fails_when_that_ends() {
    let create_sandbox = || Sandbox::create(build_sandbox_spec(REDIS));
    let ((first, _), (second, _)) = tokio::try_join!(create_sandbox(), create_sandbox()).unwrap();
    let script = "test \"$(ip -brief link show up | cut -d' ' -f1)\" = lo && redis-cli -h cache.test -p 7000 incr key && redis-cli -h 192.0.2.7 incr key";
    for (sandbox, expected) in [(&first, "1\n2\n"), (&second, "1\n2\n"), (&first, "3\n4\n")] {
        assert_eq!(
            get_successful_stdout(&run_process(sandbox, build_shell_spec(script)).await),
            expected
        );
    }
    run_process(&first, build_shell_spec("redis-cli shutdown")).await;
    let error = timeout(TIMEOUT, first.wait_for_failure()).await.unwrap();
    assert_contains(&error.to_string(), "egress.service.cache ended");
}

#[tokio::test]
async fn only_its_own_process_sees_a_data_directory() {
    let parent = tempfile::tempdir().unwrap();
    set_mode(parent.path(), 0o700);
    let directory = parent.path().join("data");
    std::fs::create_dir(&directory).unwrap();
    let user = get_sandbox_user();
    std::os::unix::fs::chown(&directory, Some(user.uid), Some(user.gid)).unwrap();
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let spec = ProcessSpec {
        data_directories: vec![DataDirectory {
            source: DataSource::Host(directory.clone()),
            target: "/data".into(),
        }],
        ..build_shell_spec("echo row >/data/table; echo ready; exec sleep 600")
    };
    let mut server = sandbox.spawn_process(spec).await.unwrap();
    server.take_stdout().unwrap().read_u8().await.unwrap();
    assert_eq!(std::fs::read_to_string(directory.join("table")).unwrap(), "row\n");
    let output =
        run_process(&sandbox, build_shell_spec("! ls /data && cat /proc/[0-9]*/comm")).await;
    assert_eq!(get_successful_stdout(&output), "bwrap\nsh\n");
    server.kill().await.unwrap();
}

#[tokio::test]
async fn a_dead_or_stalled_interceptor_fails_the_sandbox() {
    for signal in [Signal::KILL, Signal::STOP] {
        let (sandbox, _events) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
        let output = run_process(&sandbox, build_shell_spec("readlink /proc/self/ns/net")).await;
        let namespace = get_successful_stdout(&output);
        let is_own_interceptor = |process: &ProcessHandle| {
            process.command_line.starts_with("shadowtee sandbox helper interceptor")
                && std::fs::read_link(format!("/proc/{}/ns/net", process.pid))
                    .is_ok_and(|link| link.as_os_str() == namespace.trim())
        };
        let find_interceptor =
            || list_process_tree(std::process::id()).into_iter().find(is_own_interceptor);
        wait_until("the interceptor is listed", find_interceptor).send_signal(signal);
        let error = timeout(TIMEOUT, sandbox.wait_for_failure()).await.unwrap();
        assert_contains(&error.to_string(), "the sandbox is unusable: its interceptor ended");
    }
}

#[tokio::test]
async fn a_sandbox_stays_healthy_over_several_heartbeats() {
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let result = timeout(std::time::Duration::from_secs(13), sandbox.wait_for_failure()).await;
    assert!(result.is_err(), "{result:?}");
}

#[tokio::test]
async fn the_candidate_cannot_reach_the_interceptor_directly_or_change_the_network() {
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let script = "! curl -s http://127.0.0.1:1 && ! ip link set lo down && ! nft flush ruleset && ! unshare --user true";
    get_successful_stdout(&run_process(&sandbox, build_shell_spec(script)).await);
    let expected = KernelRefusal { destination: "127.0.0.1:1".into(), count: 1 };
    assert_eq!(sandbox.take_kernel_refusals().await.unwrap(), [expected]);
}
