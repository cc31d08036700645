//! The snapshot node's files and the log's copies of them replace each other.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use shadowtee_cluster::Generation;
use shadowtee_config::Config;
use shadowtee_database::SnapshotStore;

use crate::cluster::{find_processes, pause_process, wait_until};
use crate::fixture::wait_until_ok;
use crate::run_fixture::{FOLLOW, RunFixture};

/// Returns the store in `data_directory`, which is relative to the cluster's directory.
pub fn open_store(fixture: &RunFixture, data_directory: &str) -> SnapshotStore {
    let mut config = Config::load(&fixture.cluster.path().join("shadowtee.toml")).unwrap();
    config.cluster.data_directory = fixture.cluster.path().join(data_directory);
    SnapshotStore::new(&config)
}

/// Waits until the change log of `generation` has set the prices `expected`, and continues.
fn wait_for_prices(
    fixture: &RunFixture,
    (store, generation): (&SnapshotStore, &Generation),
    expected: &[&str],
) {
    fixture.runtime.block_on(wait_until_ok(async || {
        let (mut reader, mut prices) = (store.open_change_log_reader(generation).unwrap(), vec![]);
        loop {
            let batch = reader.read_batch().await.map_err(|error| error.to_string())?;
            if batch.transactions.is_empty() {
                let is_expected = prices == expected && !batch.has_ended;
                return is_expected.then_some(()).ok_or(format!("{prices:?}, {batch:?}"));
            }
            let rows = batch.transactions.iter().map(|transaction| &transaction.changes[0].row);
            prices.extend(rows.map(|row| row.new_values[1].clone().unwrap()));
        }
    }));
}

/// Returns a cluster without a run, and its generation as a node without an address registers it.
pub fn start_fixture() -> (RunFixture, Generation) {
    let fixture = RunFixture::start(FOLLOW);
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    let generation = Generation { server_address: None, ..fixture.wait_for_generation(1) };
    fixture.execute("UPDATE items SET price = 1");
    wait_for_prices(&fixture, (&open_store(&fixture, "other"), &generation), &["1"]);
    (fixture, generation)
}

#[test]
fn a_damaged_or_restored_disk_of_the_snapshot_node_loses_and_forks_nothing() {
    let (mut fixture, generation) = start_fixture();
    let [own_store, other_store] = ["data", "other"].map(|name| open_store(&fixture, name));
    let (directory, backup) = (own_store.directory(), fixture.cluster.path().join("backup"));
    assert!(fixture.cluster.stop_process("snapshot", Signal::TERM));
    assert!(Command::new("cp").arg("-a").args([directory, &backup]).status().unwrap().success());
    fixture.start_snapshot_node();
    fixture.execute("UPDATE items SET price = 2");
    wait_for_prices(&fixture, (&other_store, &generation), &["1", "2"]);
    assert!(fixture.cluster.stop_process("snapshot", Signal::TERM));

    let segment_path = directory.join(format!("changes/{}", generation.timestamp.0));
    let mut segment = fs::read(&segment_path).unwrap();
    segment[40] ^= 1;
    fs::write(&segment_path, segment).unwrap();
    wait_for_prices(&fixture, (&own_store, &generation), &["1", "2"]);
    fs::remove_file(generation.directory.join("data/PG_VERSION")).unwrap();
    fixture.runtime.block_on(own_store.get_snapshot(&generation)).unwrap().verify().unwrap();

    fs::remove_dir_all(directory).unwrap();
    fs::rename(&backup, directory).unwrap();
    fixture.start_snapshot_node();
    fixture.execute("UPDATE items SET price = 3");
    for store in [&own_store, &other_store] {
        wait_for_prices(&fixture, (store, &generation), &["1", "2", "3"]);
    }
    assert_eq!(fixture.list_generations().len(), 1);
}

#[test]
fn a_log_that_lacks_a_generation_gets_it_and_deletes_it_without_the_snapshot_node() {
    let (mut fixture, generation) = start_fixture();
    let files_directory = fixture.cluster.path().join("data/log/only/files");
    let log_node = &find_processes(fixture.get_process_id("up"), "log --name")[0];
    pause_process(log_node);
    fs::rename(&files_directory, fixture.cluster.path().join("lost")).unwrap();
    // `up` restarts it.
    log_node.send_signal(Signal::KILL);
    fixture.wait_for_stderr("snapshot", "stored generation 1 in the log");
    fixture.execute("UPDATE items SET price = 2");
    let store = open_store(&fixture, "other");
    wait_for_prices(&fixture, (&store, &generation), &["1", "2"]);
    fixture.cluster.stop_process("snapshot", Signal::KILL);
    fixture.runtime.block_on(store.get_snapshot(&generation)).unwrap().verify().unwrap();

    fixture.cluster.read_output(&["snapshot", "remove", "1", "--config", "workers.toml"]);
    wait_until(|| {
        let entries = walkdir::WalkDir::new(&files_directory).min_depth(2).into_iter().flatten();
        let names = Vec::from_iter(entries.map(|entry| entry.file_name().to_owned()));
        (names == ["state"; 2]).then_some(()).ok_or(format!("{names:?}"))
    });
}
