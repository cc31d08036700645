//! Sessions that use two hosts whose clocks disagree.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use shadowtee_config::Config;
use shadowtee_testing::allocate_address;

use crate::cluster::{build_command, wait_until};
use crate::fixture::{Fixture, send_post};

/// The remote host's timestamps are early by half of this, and their error bound is as large.
const REPLY_DELAY: Duration = Duration::from_millis(600);

/// Relays connections to `server`, and delays what it sends by [`REPLY_DELAY`].
fn start_asymmetric_link(server: String) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(&server).unwrap();
            relay_stream(client.try_clone().unwrap(), server.try_clone().unwrap(), Duration::ZERO);
            relay_stream(server, client, REPLY_DELAY);
        }
    });
    address
}

fn relay_stream(mut source: TcpStream, mut sink: TcpStream, delay: Duration) {
    sink.set_nodelay(true).unwrap();
    let (sender, receiver) = std::sync::mpsc::sync_channel(1024);
    std::thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = source.read(&mut buffer) {
            _ = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
        }
    });
    std::thread::spawn(move || {
        receiver.into_iter().try_for_each(|(due_at, bytes)| {
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            sink.write_all(&bytes)
        })
    });
}

/// Starts a gateway and an agent with a monotonic clock of their own. Returns the gateway's address.
fn start_remote_host(fixture: &mut Fixture) -> SocketAddr {
    let cluster = &mut fixture.cluster;
    let (path, gateway) = (cluster.path().join("shadowtee.toml"), allocate_address());
    let log = Config::load(&path).unwrap().log_nodes["only"].address.clone();
    let config = (std::fs::read_to_string(&path).unwrap())
        .replace(&log, &start_asymmetric_link(log.clone()).to_string())
        .replace(&cluster.gateway.to_string(), &gateway.to_string())
        .replace("gateway.edge", "gateway.remote")
        .replace("agent.host", "agent.remote")
        .replace("'host'", "'remote'");
    let path = cluster.path().join("remote.toml");
    std::fs::write(&path, config).unwrap();
    for role in ["agent", "gateway"] {
        let mut command = build_command("unshare");
        command.args(["--time", "--monotonic=7000", env!("CARGO_BIN_EXE_shadowtee"), role]);
        cluster.spawn(role, command.args(["--name", "remote", "--config"]).arg(&path));
    }
    wait_until(|| {
        let output = cluster.run_command(&["status", "--json"]);
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let mut agents = status["agents"].as_array().unwrap().iter();
        let is_copying = agents.any(|agent| agent["name"] == "remote" && agent["tee_count"] == 1);
        is_copying.then_some(()).ok_or(status.to_string())
    });
    gateway
}

#[test]
fn a_session_that_clock_errors_have_reversed_is_inconclusive() {
    let settings = "storage.max_clock_error = '2s'\nstorage.closing_lag = '6s'";
    let mut fixture = Fixture::start_with_settings(settings, "");
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start", "--candidate", "faulty"]);
    let (local, remote) = (fixture.cluster.gateway, start_remote_host(&mut fixture));
    // The remote timestamps must be after the start of the run.
    std::thread::sleep(REPLY_DELAY);
    let post = |gateway, session: &str, label, path, body: Value| {
        let headers = [("cookie", &*format!("sid={session}")), ("x-label", label)];
        send_post(gateway, path, &headers, &body.to_string());
    };
    // A pair that a busy machine has delayed keeps its order, so it is repeated in a new session.
    let mut ordered_count = 0;
    loop {
        let (session, started_at) = (format!("reversed{ordered_count}"), Instant::now());
        post(local, &session, "pair", "/count", json!({}));
        post(remote, &session, "pair", "/count", json!({}));
        if started_at.elapsed() < REPLY_DELAY / 8 {
            break;
        }
        ordered_count += 1;
        assert!(ordered_count < 200, "no pair was sent within {:?}", REPLY_DELAY / 8);
    }
    // The candidate is still blamed in a session on one host, and in one with a long interval.
    let repeat_charge = json!({ "has_context": true, "fault": "repeat" });
    post(remote, "distant", "distant", "/count", json!({}));
    post(local, "local", "local", "/count", json!({}));
    post(local, "local", "local", "/pay", repeat_charge.clone());
    std::thread::sleep(Duration::from_secs(4));
    post(local, "distant", "distant", "/pay", repeat_charge);

    let check_verdicts = |fixture: &Fixture| {
        let mut verdicts = fixture.list_verdicts(6 + 2 * ordered_count);
        verdicts.retain(|verdict| verdict != "pair match");
        verdicts.dedup();
        let expected = ["distant match", "distant mismatch", "local match", "local mismatch"];
        assert_eq!(verdicts, [&expected[..], &["pair inconclusive uncertain_order"]].concat());
    };
    check_verdicts(&fixture);
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    fixture.cluster.read_output(&["run", "start", "--range-of", "1", "--candidate", "faulty"]);
    check_verdicts(&fixture);
}
