//! Whatever stops verdicts is shown with its cause.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};
use shadowtee_testing::{allocate_address, assert_contains, write_fixed_key};

use crate::cluster::{Cluster, build_command, find_processes, wait_until};
use crate::fixture::Fixture;

const BINARY: &str = env!("CARGO_BIN_EXE_shadowtee");

fn wait_for_text(mut read_text: impl FnMut() -> String, expected: &str) {
    wait_until(|| {
        let text = read_text();
        text.contains(expected).then_some(()).ok_or(format!("no {expected:?} in {text}"))
    });
}

fn wait_for_output(cluster: &Cluster, arguments: &[&str], expected: &str) {
    let read_output = || String::from_utf8(cluster.run_command(arguments).stdout).unwrap();
    wait_for_text(read_output, expected);
}

fn fetch_page(address: SocketAddr, path: &str, token: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    let headers = format!("host: {address}\r\nauthorization: Bearer {token}\r\nconnection: close");
    write!(stream, "GET {path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn every_interface_shows_a_run_that_makes_no_progress() {
    let (ui, metrics) = (allocate_address(), allocate_address());
    let settings = format!(
        "cluster.credentials_directory = 'credentials'
         controller.only.ui_listen = '{ui}'
         controller.only.metrics_listen = '{metrics}'
         service.hung = {{ command = ['sleep', '600'], port = 8080, startup_timeout = '10m' }}"
    );
    let mut fixture = Fixture::start_with_settings(&settings, "");
    let mut command = build_command(BINARY);
    command.args(["run", "start", "--candidate", "hung", "--wait"]).stdout(Stdio::null());
    command.current_dir(fixture.cluster.path());
    fixture.cluster.spawn("wait", &mut command);
    wait_for_output(&fixture.cluster, &["status"], "run 1: no worker is running");
    fixture.post("session", "/count", json!({}));
    fixture.cluster.start_worker("first");

    let (cluster, cause) = (&fixture.cluster, "their sandboxes are not ready on worker first");
    for command in ["status", "doctor", "report"] {
        wait_for_output(cluster, &[command], cause);
    }
    let token = std::fs::read_to_string(cluster.path().join("credentials/ui-read.token")).unwrap();
    for (address, path) in [(metrics, "/healthz"), (ui, "/"), (ui, "/runs/1"), (ui, "/nodes")] {
        assert_contains(&fetch_page(address, path, token.trim()), cause);
    }
    for name in ["up", "wait"] {
        wait_for_text(|| cluster.read_stderr(name), cause);
    }
    assert_contains(&cluster.read_stderr("wait"), "Run 1: 0 of 1 requests settled");

    let controller = &find_processes(cluster.get_process_id("up"), " controller ")[0];
    controller.send_signal(Signal::STOP);
    wait_for_output(cluster, &["doctor"], "no controller leads");
    controller.send_signal(Signal::CONT);
}

#[test]
fn up_is_not_ready_if_no_sandbox_starts() {
    let mut cluster = Cluster::create();
    let config = format!(
        "log.only.address = '{}'
         controller.only.address = '{}'
         worker.only = {{}}
         replay = {{ candidate = 'shop', control = 'shop' }}
         service.shop = {{ command = ['sleep', '600'], port = 8080, working_directory = 'absent' }}",
        allocate_address(),
        allocate_address(),
    );
    std::fs::write(cluster.path().join("shadowtee.toml"), config).unwrap();
    cluster.read_output(&["init"]);
    write_fixed_key(cluster.path());
    let mut command = build_command(BINARY);
    command.args(["up", "--json"]).current_dir(cluster.path()).stdout(Stdio::piped());
    let stdout = cluster.spawn("up", &mut command).stdout.take().unwrap();
    let line: Value = BufReader::new(stdout).lines().next().unwrap().unwrap().parse().unwrap();
    assert_contains(&line["problems"].to_string(), "run 1");
    wait_for_text(|| cluster.read_stderr("up"), "/absent");
    assert!(!cluster.read_stderr("up").contains("Ready"));
}

#[test]
fn a_snapshot_node_that_exits_in_a_loop_is_a_problem() {
    // Its key is missing on the snapshot node's host.
    let fixture = Fixture::start_with_settings(
        "database = { source_url = 'postgres://reader@127.0.0.1:1/shop', addresses = ['db.test:5432'] }",
        "",
    );
    let cluster = &fixture.cluster;
    let config = std::fs::read_to_string(cluster.path().join("shadowtee.toml")).unwrap();
    let config = format!("masking.key_file = 'absent.key'\n{config}");
    std::fs::write(cluster.path().join("snapshot.toml"), config).unwrap();
    wait_until(|| {
        assert!(
            !cluster
                .run_command(&["snapshot", "serve", "--config", "snapshot.toml"])
                .status
                .success()
        );
        let text = String::from_utf8(cluster.run_command(&["status", "--json"]).stdout).unwrap();
        let causes = ["snapshot node: it exited with an error", "absent.key", "it has restarted"];
        causes.iter().all(|cause| text.contains(cause)).then_some(()).ok_or(text)
    });
}

#[test]
fn a_run_counts_the_drops_that_are_reported_after_its_end() {
    let mut fixture = Fixture::start_with_settings(
        "storage = { closing_lag = '1s', max_closing_delay = '0s' }",
        "",
    );
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start"]);
    let agent = &find_processes(fixture.cluster.get_process_id("up"), " agent ")[0];
    agent.send_signal(Signal::STOP);
    (0..20).for_each(|_| drop(fixture.post("session", "/count", json!({}))));
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    agent.send_signal(Signal::CONT);
    wait_until(|| {
        let ledger = fixture.cluster.read_json(&["report"])["ledger"].take();
        (ledger["dropped"] == json!({ "late": 20 })).then_some(()).ok_or(ledger.to_string())
    });
}
