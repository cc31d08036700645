//! Another snapshot node, or another process of the same one, continues the change log.

use std::fs;

use rustix::process::Signal;
use shadowtee_cluster::Generation;
use shadowtee_database::{ChangeLogReader, LoggedTransaction};

use crate::cluster::{find_processes, pause_process};
use crate::durable_copies::{open_store, start_fixture};
use crate::fixture::{allocate_address, query_text, wait_until_ok};
use crate::run_fixture::RunFixture;

const STANDBY_MESSAGE: &str = "standing by with a copy of 1";

/// A reader that stays open, and the transactions that it has returned.
struct Observer {
    reader: ChangeLogReader,
    transactions: Vec<LoggedTransaction>,
}

impl Observer {
    fn open(fixture: &RunFixture, data_directory: &str, generation: &Generation) -> Self {
        let _runtime_guard = fixture.runtime.enter();
        // The original's directory would lead every reader to the snapshot node's own files.
        let generation =
            &Generation { directory: "/missing/original".into(), ..generation.clone() };
        let reader = open_store(fixture, data_directory).open_change_log_reader(generation);
        Self { reader: reader.unwrap(), transactions: Vec::new() }
    }

    /// Reads until the log has set the prices from 1 to `last_price`, each once and in order.
    fn expect_prices(&mut self, fixture: &RunFixture, last_price: usize) {
        fixture.runtime.block_on(wait_until_ok(async || {
            let batch = self.reader.read_batch().await.map_err(|error| error.to_string())?;
            assert!(!batch.has_ended, "the log has ended");
            let transactions = batch.transactions.into_iter();
            self.transactions
                .extend(transactions.filter(|it| it.changes[0].row.table.name == "items"));
            let count = self.transactions.len();
            (count >= last_price)
                .then_some(())
                .ok_or(format!("{count} of {last_price} transactions"))
        }));
        for (price, transaction) in (1..).zip(&self.transactions) {
            let row = &transaction.changes[0].row;
            assert_eq!(row.new_values[1], Some(price.to_string()));
            // The old value is the follower's own.
            assert!(price == 1 || row.old_values[1] == Some((price - 1).to_string()), "{row:?}");
        }
        assert_eq!(self.transactions.len(), last_price);
        assert!(self.transactions.is_sorted_by_key(|transaction| transaction.timestamp));
    }
}

/// Returns the new price.
fn raise_price(fixture: &RunFixture) -> usize {
    fixture.runtime.block_on(async {
        let query = "UPDATE items SET price = price + 1 RETURNING price";
        query_text(&fixture.production.connect().await, query).await.parse().unwrap()
    })
}

/// Starts a snapshot node as if it were on another machine, with the data directory `name`.
fn start_node(fixture: &mut RunFixture, name: &str) {
    let config = fs::read_to_string(fixture.path().join("shadowtee.toml")).unwrap();
    let settings = format!(
        "cluster.data_directory = '{name}'\ndatabase.snapshot.listen = '{}'\n",
        allocate_address()
    );
    let file_name = format!("{name}.toml");
    fs::write(fixture.path().join(&file_name), settings + &config).unwrap();
    let mut command = fixture.build_own_command(&["snapshot", "serve", "--config", &file_name]);
    fixture.cluster.spawn(name, &mut command);
}

/// Keeps raising the price until the node `name` has written `message`, and returns the last price.
fn raise_price_until(fixture: &RunFixture, name: &str, message: &str) -> usize {
    shadowtee_testing::wait_until(&format!("{name} writes {message:?}"), || {
        Some(raise_price(fixture)).filter(|_| fixture.read_stderr(name).contains(message))
    })
}

#[test]
fn a_standby_continues_the_log_of_a_node_that_is_killed_or_paused() {
    let (mut fixture, generation) = start_fixture();
    start_node(&mut fixture, "second");
    let mut observers = ["data", "other"].map(|name| Observer::open(&fixture, name, &generation));
    raise_price_until(&fixture, "second", STANDBY_MESSAGE);

    fixture.send_signal("snapshot", Signal::STOP);
    let price = raise_price_until(&fixture, "second", "continuing the change log");
    observers.iter_mut().for_each(|observer| observer.expect_prices(&fixture, price));
    fixture.send_signal("snapshot", Signal::CONT);
    start_node(&mut fixture, "third");
    raise_price_until(&fixture, "snapshot", STANDBY_MESSAGE);
    raise_price_until(&fixture, "third", STANDBY_MESSAGE);
    assert!(fixture.cluster.stop_process("third", Signal::TERM));

    fixture.cluster.stop_process("second", Signal::KILL);
    fs::rename(fixture.path().join("second"), fixture.path().join("lost")).unwrap();
    raise_price_until(&fixture, "snapshot", "continuing the change log");
    let price = raise_price(&fixture);
    observers.iter_mut().for_each(|observer| observer.expect_prices(&fixture, price));
    assert_eq!(fixture.list_generations().len(), 1);

    fixture.read_output(&["snapshot", "create"]);
    let price = raise_price(&fixture);
    Observer::open(&fixture, "other", &generation).expect_prices(&fixture, price);
}

/// Kills the snapshot node while a reader on its machine is ahead of the durable log. Production then executes
/// `script`, and the node `successor_name` or else the same one continues. With `Signal::CONT` as `log_signal`,
/// the paused log node then gets the dead node's uploads. `Signal::KILL` discards them, and `up` restarts it.
fn check_reader_ahead_of_log(script: &str, successor_name: Option<&str>, log_signal: Signal) {
    let (mut fixture, generation) = start_fixture();
    let mut local = Observer::open(&fixture, "data", &generation);
    fixture.execute("CREATE TABLE obsolete (id int PRIMARY KEY); INSERT INTO obsolete VALUES (1)");
    // The first prices must be durable before the log node stops.
    let durable_price = raise_price(&fixture);
    Observer::open(&fixture, "other", &generation).expect_prices(&fixture, durable_price);
    let log_node = &find_processes(fixture.get_process_id("up"), "log --name")[0];
    pause_process(log_node);
    let price = (0..3).map(|_| raise_price(&fixture)).max().unwrap();
    local.expect_prices(&fixture, price);
    fixture.cluster.stop_process("snapshot", Signal::KILL);
    log_node.send_signal(log_signal);
    let mut remote = Observer::open(&fixture, "other", &generation);
    if log_signal == Signal::KILL {
        remote.expect_prices(&fixture, durable_price);
    }

    fixture.execute(script);
    let price = raise_price(&fixture);
    match successor_name {
        Some(name) => start_node(&mut fixture, name),
        None => fixture.start_snapshot_node(),
    }
    [local, remote].iter_mut().for_each(|observer| observer.expect_prices(&fixture, price));
}

#[test]
fn a_reader_that_is_ahead_of_the_durable_log_gets_no_transaction_twice() {
    check_reader_ahead_of_log(
        "CREATE TABLE events (id int PRIMARY KEY)",
        Some("second"),
        Signal::KILL,
    );
}

#[test]
fn a_dead_nodes_late_uploads_give_no_reader_a_transaction_twice() {
    check_reader_ahead_of_log(
        "CREATE TABLE events (id int PRIMARY KEY)",
        Some("second"),
        Signal::CONT,
    );
}

#[test]
fn a_reader_that_is_ahead_of_the_durable_log_continues_after_a_table_is_dropped() {
    check_reader_ahead_of_log("DROP TABLE obsolete", Some("second"), Signal::KILL);
}

#[test]
fn a_restarted_node_keeps_what_its_readers_have_although_a_table_is_dropped() {
    check_reader_ahead_of_log("DROP TABLE obsolete", None, Signal::KILL);
}

#[test]
fn a_restarted_node_repeats_the_changes_of_the_schema_that_the_log_has() {
    let (mut fixture, generation) = start_fixture();
    let mut observer = Observer::open(&fixture, "other", &generation);
    fixture.execute(
        "CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1);
         ALTER TABLE items ADD stock int DEFAULT 5",
    );
    observer.expect_prices(&fixture, raise_price(&fixture));
    fixture.cluster.stop_process("snapshot", Signal::KILL);
    fixture.start_snapshot_node();
    fixture.execute("UPDATE events SET id = 2");
    observer.expect_prices(&fixture, raise_price(&fixture));
}

#[test]
fn the_log_continues_after_the_server_of_the_follower_is_killed() {
    let (fixture, generation) = start_fixture();
    let mut observers = ["data", "other"].map(|name| Observer::open(&fixture, name, &generation));
    let backends = find_processes(fixture.get_process_id("snapshot"), "shadowtee_admin shop");
    backends.first().expect("the follower has no backend").send_signal(Signal::KILL);
    let price = raise_price_until(&fixture, "snapshot", "continuing the change log");
    observers.iter_mut().for_each(|observer| observer.expect_prices(&fixture, price));
    assert_eq!(fixture.list_generations().len(), 1);
}

#[test]
fn a_restarted_node_replaces_its_corrupt_copy_of_the_generation() {
    let (mut fixture, generation) = start_fixture();
    let mut observer = Observer::open(&fixture, "other", &generation);
    fixture.cluster.stop_process("snapshot", Signal::KILL);
    let path = generation.directory.join("data/PG_VERSION");
    fs::write(&path, Vec::from_iter(fs::read(&path).unwrap().iter().map(|byte| !byte))).unwrap();
    let price = raise_price(&fixture);
    fixture.start_snapshot_node();
    observer.expect_prices(&fixture, price);
}
