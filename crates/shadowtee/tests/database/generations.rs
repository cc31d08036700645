//! Generations during a run, with every node as a real process.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use shadowtee_config::Config;
use shadowtee_database::{ChangeLogBatch, SnapshotStore};
use shadowtee_log::{FileClient, LogClient};
use shadowtee_rpc::{Role, Transport};

use crate::cluster::{find_processes, wait_until};
use crate::fixture::{assert_contains, find_files_containing, query_text, wait_until_ok};
use crate::run_fixture::{FOLLOW, RunFixture};

const RAISE_PRICES: &str = "UPDATE items SET price = price + 10";

#[test]
fn the_quota_cuts_a_generation_and_each_session_keeps_its_own_in_a_later_replay_too() {
    let fixture = RunFixture::start("database.overlay_quota = '3 MB'");
    fixture.post("old", &["/visit", "/total"]);
    fixture.wait_for_verdicts("1", 2);
    assert_eq!(fixture.list_generations().len(), 1);

    fixture.execute(RAISE_PRICES);
    fixture.post("old", &["/fill"]);
    fixture.wait_until_generation_is_used(2);
    fixture.wait_for_stderr("snapshot", "an overlay has exceeded database.overlay_quota");
    fixture.post("old", &["/visit", "/total"]);
    fixture.post("new", &["/total"]);
    // Only generation 2 has the new price.
    let expected = [["old match"; 4].as_slice(), &["old state", "new match"]].concat();
    assert_eq!(fixture.wait_for_verdicts("1", 6), expected);
    fixture.replay_again("correct");
    assert_eq!(fixture.wait_for_verdicts("2", 6), expected);
    // The exceeded quota of generation 1 causes no further generation.
    assert_eq!(fixture.list_generations().len(), 2);
}

#[test]
fn a_generation_expires_with_its_captures() {
    let fixture = RunFixture::start(&format!(
        "{FOLLOW}
         storage.retention_age = '10s'
         replay.idle_timeout = '1s'
         replay.max_age = '2s'"
    ));
    let first = fixture.wait_for_generation(1);
    let name = first.directory.file_name().unwrap().to_str().unwrap();
    let paths = [
        format!("data/snapshots/{name}"),
        format!("data/snapshots/changes/{}", first.timestamp.0),
        format!("worker-data/snapshots/{name}"),
    ];
    let find_paths = || paths.each_ref().map(|path| fixture.cluster.path().join(path).exists());
    // The newest generation never expires.
    fixture.wait_for_stderr("first", "generation 1 is ready");
    assert_eq!(find_paths(), [true; 3]);

    fixture.execute(&format!("ALTER TABLE items ADD stock int; {RAISE_PRICES}"));
    fixture.wait_for_generation(2);
    wait_until(|| {
        fixture.post("probe", &["/total"]);
        std::thread::sleep(std::time::Duration::from_millis(500));
        let found = find_paths();
        (found == [false; 3]).then_some(()).ok_or(format!("{found:?}"))
    });

    // No request gets a verdict while sandboxes take longer to start than `retention_age`.
    // `up` restarts the log node, which then reads the new value.
    let config_path = fixture.cluster.path().join("shadowtee.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    fs::write(config_path, config.replace("retention_age = '10s'", "retention_age = '1h'"))
        .unwrap();
    find_processes(fixture.get_process_id("up"), "log --name")[0].send_signal(Signal::TERM);
    wait_until(|| {
        let path = fixture.cluster.path().join("data/output/log.only.log");
        let output = fs::read_to_string(path).unwrap();
        (output.matches("the replica is active").count() > 1).then_some(()).ok_or(output)
    });
    // A request is dropped as late if the restart outlasts `closing_lag`.
    wait_until(|| {
        fixture.post("later", &["/total"]);
        std::thread::sleep(std::time::Duration::from_millis(500));
        let verdicts = fixture.list_verdicts("1");
        let has_new_price = verdicts.last().is_some_and(|verdict| verdict == "later match");
        has_new_price.then_some(()).ok_or(format!("{verdicts:?}"))
    });
    assert_eq!(find_paths(), [false; 3]);
    assert_eq!(fixture.list_generations().iter().map(|kept| kept.id.0).collect::<Vec<_>>(), [2]);
}

#[test]
fn a_replaced_candidate_keeps_its_results_and_its_successor_continues_the_sessions() {
    let fixture = RunFixture::start("");
    fixture.post("shopper", &["/visit", "/total"]);
    fixture.cluster.read_output(&["run", "start", "--replace", "1", "--candidate", "faulty"]);
    fixture.post("shopper", &["/visit", "/total", "/visit"]);
    let expected = ["shopper match", "shopper mismatch", "shopper match"];
    assert_eq!(fixture.wait_for_verdicts("2", 3), expected);
    assert_eq!(fixture.wait_for_verdicts("1", 2), ["shopper match"; 2]);
    for (run, expected) in [("1", "correct"), ("2", "faulty")] {
        let report = fixture.cluster.read_json(&["report", "--run", run]);
        assert_eq!(report["run"]["candidate"]["name"], expected);
    }
}

#[test]
fn a_run_outlasts_a_lost_slot_and_a_schema_change_and_teardown_removes_everything() {
    let mut fixture = RunFixture::start(&format!("{FOLLOW} replay.idle_timeout = '1s'"));
    fixture.post("first", &["/total"]);
    fixture.cluster.send_signal("snapshot", Signal::STOP);
    fixture.execute(&format!(
        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots;
         SELECT pg_drop_replication_slot('shadowtee'); {RAISE_PRICES}"
    ));
    fixture.cluster.send_signal("snapshot", Signal::CONT);
    fixture.wait_until_generation_is_used(2);
    fixture.post("second", &["/total"]);

    fixture.execute(&format!(
        "ALTER TABLE items ADD buyer text DEFAULT 'Qui' || 'xote'; {RAISE_PRICES};
                              ALTER TABLE items ALTER buyer DROP DEFAULT"
    ));
    fixture.wait_until_generation_is_used(3);
    fixture.post("third", &["/total"]);
    assert_eq!(fixture.wait_for_verdicts("1", 3), ["first match", "second match", "third match"]);
    fixture.wait_for_stderr("first", "generation 1 has drained");

    for name in ["first", "snapshot", "up"] {
        assert!(fixture.cluster.stop_process(name, Signal::TERM));
    }
    assert_eq!(find_files_containing(fixture.cluster.path(), "Quixote").len(), 0);
    let removed = fixture.cluster.read_output(&["teardown", "--yes"])
        + &fixture.cluster.read_output(&["teardown", "--yes", "--config", "workers.toml"]);
    for expected in ["replication slot", "captures", "snapshots", "overlays"] {
        assert_contains(&removed, expected);
    }
    for directory in ["data", "worker-data"] {
        assert_eq!(fixture.list_directory(directory), [""; 0].map(std::path::PathBuf::from));
    }
    let slots = fixture.runtime.block_on(async {
        query_text(&fixture.production.connect().await, "TABLE pg_replication_slots").await
    });
    assert_eq!(slots, "");
}

#[test]
fn a_run_continues_after_a_generation_is_lost_on_the_snapshot_node_and_in_the_log() {
    let mut fixture = RunFixture::start("");
    let directory = fixture.cluster.path().to_owned();
    let restart_node = |fixture: &mut RunFixture, damage: &dyn Fn()| {
        assert!(fixture.cluster.stop_process("snapshot", Signal::TERM));
        damage();
        fixture.start_snapshot_node();
    };
    let remove_store = |name| fs::remove_dir_all(directory.join(name).join("snapshots")).unwrap();
    let config = Config::load(&directory.join("shadowtee.toml")).unwrap();
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref());
    let delete_replicas = |fixture: &RunFixture| {
        let generations = fixture.list_generations();
        fixture.runtime.block_on(async {
            let client = FileClient::new(&LogClient::new(transport.as_ref().unwrap(), &config));
            for generation in generations {
                client.delete_file(&format!("{}.snapshot", generation.timestamp.0)).await.unwrap();
            }
        });
    };
    fixture.wait_for_stderr("first", "generation 1 is ready");

    // The worker has a copy of generation 1. It cannot get generation 2, which has a damaged file.
    restart_node(&mut fixture, &|| remove_store("data"));
    fixture.cluster.stop_process("first", Signal::KILL);
    let second = fixture.wait_for_generation(2);
    fixture.post("older", &["/visit", "/visit"]);
    delete_replicas(&fixture);
    let damaged_path = second.directory.join("data/PG_VERSION");
    restart_node(&mut fixture, &|| fs::write(&damaged_path, "99\n").unwrap());
    fixture.wait_for_generation(3);
    fixture.cluster.start_worker("second");
    assert_eq!(fixture.wait_for_verdicts("1", 2), ["older match"; 2]);
    fixture.wait_for_stderr("second", "generation 2 is lost");

    // No machine has a generation that precedes this session.
    assert!(fixture.cluster.stop_process("second", Signal::TERM));
    fixture.post("orphan", &["/visit", "/visit"]);
    delete_replicas(&fixture);
    restart_node(&mut fixture, &|| ["data", "worker-data"].into_iter().for_each(remove_store));
    fixture.cluster.start_worker("first");
    fixture.wait_for_generation(4);
    fixture.post("newer", &["/visit"]);
    fixture.wait_for_verdicts("1", 3);
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    let ledger = &fixture.cluster.read_json(&["report"])["ledger"];
    assert_eq!(
        (&ledger["compared"], &ledger["dropped"]),
        (&json!(3), &json!({ "overlay_lost": 2 }))
    );
    assert_eq!(fixture.list_verdicts("1").last().unwrap(), "newer match");
    assert_eq!(fixture.list_generations().len(), 4);
}

#[test]
fn a_migration_runs_once_per_generation_although_the_sandboxes_are_replaced() {
    let fixture = RunFixture::start("");
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    fixture.cluster.read_output(&["run", "start", "--candidate", "constrained"]);
    let count_migrations =
        || fixture.cluster.read_stderr("first").matches("ran the migration").count();
    fixture.post("shopper", &["/visit"]);
    fixture.wait_for_verdicts("2", 1);
    let worker_id = fixture.cluster.get_process_id("first");
    // The state servers' sandboxes, which make no calls, precede the executors'.
    let interceptors = find_processes(worker_id, "sandbox helper interceptor");
    interceptors.iter().max_by_key(|process| process.pid).unwrap().send_signal(Signal::KILL);
    fixture.wait_for_stderr("first", "starting again on new overlays");
    fixture.post("shopper", &["/visit"]);
    assert_eq!(fixture.wait_for_verdicts("2", 2), ["shopper match"; 2]);
    assert_eq!(count_migrations(), 1);

    fixture.cluster.read_output(&["snapshot", "create"]);
    fixture.wait_until_generation_is_used(2);
    assert_eq!(count_migrations(), 2);
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    wait_until(|| {
        let paths = fixture.list_directory("worker-data/worker/first/overlays");
        paths.is_empty().then_some(()).ok_or(format!("{paths:?} remain"))
    });
    let report = fixture.cluster.read_json(&["report"]);
    assert_eq!(report["uncompared_effects"][0]["count"], 1);
    let expected = "the candidate's migration added constraint items_price_check on table items";
    shadowtee_testing::assert_contains(&report["gate"]["reasons"].to_string(), expected);
}

#[test]
fn another_machine_reads_the_change_log_across_a_restart_and_a_crash_of_the_snapshot_node() {
    let mut fixture = RunFixture::start(FOLLOW);
    let config = Config::load(&fixture.cluster.path().join("workers.toml")).unwrap();
    let generation = fixture.wait_for_generation(1);
    let store = SnapshotStore::new(&config);
    let mut reader =
        fixture.runtime.block_on(async { store.open_change_log_reader(&generation) }).unwrap();
    let mut wait_for_batch = |fixture: &RunFixture, is_expected: fn(&ChangeLogBatch) -> bool| {
        fixture.runtime.block_on(wait_until_ok(async || {
            let batch = reader.read_batch().await.map_err(|error| error.to_string())?;
            is_expected(&batch).then_some(()).ok_or(format!("{batch:?}"))
        }))
    };
    assert!(fixture.cluster.stop_process("snapshot", Signal::TERM));
    fixture.execute(RAISE_PRICES);
    fixture.start_snapshot_node();
    wait_for_batch(&fixture, |batch| batch.transactions.len() == 1 && !batch.has_ended);
    assert_eq!(fixture.list_generations().len(), 1);

    fixture.cluster.stop_process("snapshot", Signal::KILL);
    fixture.execute(RAISE_PRICES);
    fixture.start_snapshot_node();
    wait_for_batch(&fixture, |batch| batch.transactions.len() == 1 && !batch.has_ended);
    assert_eq!(fixture.list_generations().len(), 1);
}

#[test]
fn a_replaced_policy_ends_the_follower_while_capturing_is_disabled() {
    let fixture = RunFixture::start(FOLLOW);
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    fixture.cluster.read_output(&["apply", "--disable"]);
    let path = fixture.cluster.path().join("policy.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("'label', ", "")).unwrap();
    fixture.cluster.read_output(&["apply"]);
    fixture.runtime.block_on(wait_until_ok(async || {
        let slots =
            query_text(&fixture.production.connect().await, "TABLE pg_replication_slots").await;
        slots.is_empty().then_some(()).ok_or(slots)
    }));
    assert!(!fixture.cluster.path().join("data/snapshots/.follower").exists());
}
