//! Workers that die, pause, join, or cannot do their job.
//!
//! `/count` returns how often its session has called it, so it matches only if the sandbox has
//! executed each of the session's earlier requests exactly once.

use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use shadowtee_capture::{RunId, ShardId, SlotRange};
use shadowtee_config::Config;
use shadowtee_log::LogClient;
use shadowtee_rpc::{Role, Transport};
use shadowtee_testing::PYTHON;

use crate::cluster::{find_processes, wait_until};
use crate::fixture::{Fixture, SERVICE_PATH};

const SESSION_COUNT: usize = 16;

/// Sends a request that depends on the session's history, and one with a recorded call, in each
/// session.
fn send_round(fixture: &mut Fixture) {
    for session in (0..SESSION_COUNT).map(|index| format!("session-{index}")) {
        fixture.post(&session, "/count", json!({}));
        fixture.post(&session, "/pay", json!({ "fault": "none", "has_context": true }));
    }
}

fn wait_for_stderr(fixture: &Fixture, name: &str, expected: &str) {
    wait_until(|| {
        let stderr = fixture.cluster.read_stderr(name);
        if stderr.contains(expected) { Ok(()) } else { Err(stderr) }
    });
}

#[test]
fn sessions_keep_their_state_across_a_crash_a_join_and_a_pause() {
    let mut fixture = Fixture::start("");
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start"]);
    let note = fixture.post("notes", "/create", json!({ "text": "Ring twice" }));
    let note_path = format!("/read/{}", note["note_id"].as_str().unwrap());
    send_round(&mut fixture);
    fixture.wait_for_report();

    send_round(&mut fixture);
    fixture.cluster.stop_process("first", Signal::KILL);
    fixture.cluster.start_worker("first");
    fixture.cluster.start_worker("second");
    send_round(&mut fixture);
    fixture.post("notes", &note_path, json!({}));
    wait_for_stderr(&fixture, "second", "replaying from");
    fixture.wait_for_report();

    send_round(&mut fixture);
    fixture.cluster.send_signal("second", Signal::STOP);
    fixture.wait_for_report();
    fixture.cluster.send_signal("second", Signal::CONT);
    send_round(&mut fixture);
    fixture.post("notes", &note_path, json!({}));
    assert_eq!(fixture.list_non_matches(), [""; 0]);
    let stderr = ["first", "second"].map(|name| fixture.cluster.read_stderr(name)).concat();
    assert!(!stderr.contains("failed: epoch"), "a move was reported as a failure:\n{stderr}");
}

#[test]
fn sessions_keep_their_state_while_the_shards_double_and_in_a_later_replay() {
    let mut fixture = Fixture::start("");
    fixture.cluster.start_worker("first");
    fixture.cluster.start_worker("second");
    fixture.cluster.read_output(&["run", "start"]);
    send_round(&mut fixture);
    let mut command = fixture.cluster.build_own_command(&["shard", "split", "--shard-count", "4"]);
    let mut split = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| {
        send_round(&mut fixture);
        sleep(Duration::from_millis(500));
        let stderr = ["first", "second"].map(|name| fixture.cluster.read_stderr(name)).concat();
        let has_started = |slots: SlotRange| stderr.contains(&format!("slots={slots} "));
        SlotRange::ALL.split(4).all(has_started).then_some(()).ok_or(stderr)
    });
    assert!(split.wait().unwrap().success());
    send_round(&mut fixture);
    assert_eq!(fixture.list_non_matches(), [""; 0]);

    fixture.cluster.read_output(&["run", "stop"]);
    fixture.cluster.read_output(&["run", "start", "--range-of", "1", "--wait"]);
    assert_eq!(fixture.list_non_matches(), [""; 0]);
}

#[test]
fn sessions_keep_their_state_when_a_partition_is_divided_and_then_its_shard_is_split() {
    let mut fixture = Fixture::start("");
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start"]);
    send_round(&mut fixture);
    fixture.wait_for_report();

    send_round(&mut fixture);
    let config = Config::load(&fixture.cluster.path().join("shadowtee.toml")).unwrap();
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref());
    let log = LogClient::new(&transport.unwrap(), &config).with_timeout(Duration::from_secs(60));
    let division = log.divide_partitions(ShardId(0), RunId(1), 1, 2);
    tokio::runtime::Runtime::new().unwrap().block_on(division).unwrap();
    send_round(&mut fixture);
    wait_for_stderr(&fixture, "first", "slots=1024..2048 ");
    fixture.wait_for_report();

    fixture.cluster.read_output(&["shard", "split", "--shard-count", "3"]);
    wait_for_stderr(&fixture, "first", "slots=1536..2048 ");
    send_round(&mut fixture);
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    assert_eq!(fixture.list_non_matches(), [""; 0]);
}

#[test]
fn a_failed_sandbox_is_replaced_and_never_blamed_on_the_candidate() {
    let mut fixture = Fixture::start("");
    let worker_id = fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start"]);
    send_round(&mut fixture);
    fixture.wait_for_report();

    send_round(&mut fixture);
    find_processes(worker_id, "interceptor")[0].send_signal(Signal::KILL);
    send_round(&mut fixture);
    assert_eq!(fixture.list_non_matches(), [""; 0]);
    wait_for_stderr(&fixture, "first", "starting again on new overlays");

    let processes = find_processes(worker_id, "");
    assert!(fixture.cluster.stop_process("first", Signal::TERM));
    wait_until(|| {
        let running = processes.iter().find(|process| !process.has_exited());
        running.map_or(Ok(()), |process| Err(format!("`{}` is left", process.command_line)))
    });
}

#[test]
fn a_wall_clock_step_changes_no_verdict() {
    let mut fixture = Fixture::start("");
    fixture.cluster.start_worker_with_own_clock("first");
    fixture.cluster.read_output(&["run", "start"]);
    send_round(&mut fixture);
    fixture.wait_for_report();

    send_round(&mut fixture);
    fixture.cluster.set_clock_offset("-0.05");
    send_round(&mut fixture);
    assert_eq!(fixture.list_non_matches(), [""; 0]);
}

#[test]
fn a_request_that_breaks_the_sandbox_every_time_is_dropped_and_the_run_continues() {
    let mut fixture = Fixture::start(&format!(
        "[egress.service.cache]
         command = ['{PYTHON}', '{SERVICE_PATH}']
         mounts = ['{SERVICE_PATH}']
         port = 9090
         addresses = ['127.0.0.1:9090']
         environment = {{ LISTEN_ADDRESS = '127.0.0.1:9090', VARIANT = 'faulty' }}"
    ));
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start", "--candidate", "faulty"]);
    for path in ["/count", "/poison", "/count"] {
        fixture.post("session", path, json!({}));
    }
    let report = fixture.wait_for_report();
    assert_eq!(report["ledger"]["dropped"], json!({ "unreplayable": 1 }));
    assert_eq!(report["verdicts"]["match"], 2);
}

#[test]
fn a_run_that_retention_has_overtaken_gets_ahead_of_it() {
    let mut fixture = Fixture::start_with_settings(
        "storage.retention_age = '20s'",
        &format!(
            "[service.slow_to_start]
             command = ['sh', '-c', 'sleep 4; exec {PYTHON} {SERVICE_PATH}']
             mounts = ['{SERVICE_PATH}']
             port = 8080
             environment.LISTEN_ADDRESS = '127.0.0.1:8080'"
        ),
    );
    fixture.cluster.read_output(&["run", "start", "--candidate", "slow_to_start"]);
    let send_and_check = |fixture: &mut Fixture, pointer: &str| {
        fixture.send_request("/count", &[], json!({}));
        let report = fixture.cluster.read_json(&["report"]);
        let count = report.pointer(pointer).and_then(|count| count.as_u64());
        count.filter(|&count| count > 0).ok_or(report["ledger"].to_string())
    };
    wait_until(|| send_and_check(&mut fixture, "/ledger/dropped/retention_expired"));
    fixture.cluster.start_worker("first");
    wait_until(|| send_and_check(&mut fixture, "/ledger/compared"));
    let ledger = &fixture.wait_for_report()["ledger"];
    let counts = [&ledger["compared"], &ledger["dropped"]["retention_expired"]];
    let total: u64 = counts.iter().map(|count| count.as_u64().unwrap()).sum();
    assert_eq!(ledger["saved"], total, "{ledger}");
}

#[test]
fn status_names_a_candidate_that_does_not_start_and_a_wrong_key() {
    let mut fixture = Fixture::start("");
    fixture.cluster.start_worker("first");
    let wait_for_status = |fixture: &Fixture, expected: &str| {
        wait_until(|| {
            let status =
                String::from_utf8(fixture.cluster.run_command(&["status"]).stdout).unwrap();
            if status.contains(expected) { Ok(()) } else { Err(status) }
        });
    };
    fixture.cluster.read_output(&["run", "start", "--candidate", "broken"]);
    wait_for_status(&fixture, "cannot start the candidate `broken`");
    wait_for_status(&fixture, "no such table");

    fixture.cluster.stop_process("first", Signal::TERM);
    std::fs::remove_file(fixture.cluster.path().join("masking.key")).unwrap();
    fixture.cluster.read_output(&["key", "generate", "masking.key"]);
    fixture.cluster.start_worker("second");
    wait_for_status(&fixture, "copy the cluster's key file");
}
