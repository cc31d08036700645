//! Other services' changes reach both sides' overlays once, at their time, or not at all.
//!
//! `/total` sums the prices, so it matches only if the overlay has exactly the earlier changes.

use rustix::process::Signal;

use crate::fixture::{assert_contains, find_files_containing};
use crate::run_fixture::{FOLLOW_ITEMS, RunFixture};

/// It fails if it is applied twice, and then no later change is applied.
const ADD_ITEM: &str = "INSERT INTO items (price, supplier) VALUES (7, 'Zebediah')";

#[test]
fn changes_are_applied_once_across_restarts_and_in_a_later_replay() {
    let mut fixture = RunFixture::start(FOLLOW_ITEMS);
    fixture.post("shopper", &["/total", "/visit"]);
    // Production's own `/visit` is not applied, even in a transaction with a live table.
    fixture.change_live_table(&format!("{ADD_ITEM}; UPDATE visits SET id = id + 1000"));
    fixture.post("shopper", &["/total", "/visit"]);
    fixture.wait_for_verdicts("1", 4);

    fixture.cluster.stop_process("first", Signal::KILL);
    fixture.change_live_table("UPDATE items SET price = price * 2");
    fixture.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
    fixture.post("shopper", &["/total"]);
    assert!(fixture.cluster.stop_process("snapshot", Signal::TERM));
    let previous_size = fixture.get_change_log_size();
    fixture.execute(&format!("{ADD_ITEM}; DELETE FROM items WHERE id = 1"));
    fixture.start_snapshot_node();
    fixture.wait_for_change_log(previous_size);
    fixture.post("shopper", &["/total", "/visit"]);
    fixture.change_live_table(&format!("TRUNCATE items; {ADD_ITEM}"));
    fixture.post("shopper", &["/total"]);
    fixture.cluster.start_worker("second");
    assert_eq!(fixture.wait_for_verdicts("1", 8), ["shopper match"; 8]);
    assert_eq!(fixture.list_generations().len(), 1);

    fixture.replay_again("faulty");
    let [total, visit] = ["shopper mismatch", "shopper match"];
    let expected = [total, visit, total, visit, total, total, visit, total];
    assert_eq!(fixture.wait_for_verdicts("2", 8), expected);
    // It exits with 0 only if every request matches.
    fixture.cluster.read_output(&["replay", "--run", "1", "--session-key", "shopper"]);
    // A change that counted as a service's own row would have stopped the updates.
    assert!(!fixture.cluster.read_stderr("second").contains("live_tables are not updated"));
    let directory = fixture.cluster.path().join("data/snapshots/changes");
    assert_eq!(find_files_containing(&directory, "supplier").len(), 1);
    assert_eq!(find_files_containing(&directory, "Zebediah").len(), 0);
}

#[test]
fn a_change_waits_for_the_requests_in_flight_and_goes_to_both_sides_or_neither() {
    let fixture = RunFixture::start(FOLLOW_ITEMS);
    fixture.post("holder", &["/hold"]);
    fixture.change_live_table(ADD_ITEM);
    fixture.post("shopper", &["/total"]);
    fixture.change_live_table("UPDATE items SET price = 5000");
    fixture.post("shopper", &["/total"]);
    assert_eq!(
        fixture.wait_for_verdicts("1", 3),
        ["holder match", "shopper match", "shopper match"]
    );

    // This candidate is still in `/hold` when the first change is due.
    fixture.replay_again("slow");
    assert_eq!(fixture.wait_for_verdicts("2", 3)[0], "holder match");

    // This candidate's migration refuses the second change. The control alone would match with it.
    fixture.replay_again("constrained");
    let expected = ["holder match", "shopper match", "shopper control_differs"];
    assert_eq!(fixture.wait_for_verdicts("3", 3), expected);
    assert_contains(&fixture.cluster.read_stderr("first"), "violates check constraint");

    fixture.replay_again("triggered");
    let expected = ["holder match", "shopper control_differs", "shopper control_differs"];
    assert_eq!(fixture.wait_for_verdicts("4", 3), expected);
    assert_contains(&fixture.cluster.read_stderr("first"), "different triggers");
}

#[test]
fn a_table_that_the_service_writes_never_gets_its_writes_twice() {
    let fixture = RunFixture::start(FOLLOW_ITEMS);
    fixture.change_live_table("UPDATE items SET price = price + 1");
    fixture.post("clerk", &["/stock"]);
    // The worker reads the service's rows at intervals, so this may precede the detection.
    fixture.change_live_table("UPDATE items SET price = price + 1");
    fixture.post("clerk", &["/stock", "/stock"]);
    assert_eq!(fixture.wait_for_verdicts("1", 3), ["clerk match"; 3]);
    fixture.replay_again("correct");
    assert_eq!(fixture.wait_for_verdicts("2", 3), ["clerk match"; 3]);
    let stderr = fixture.cluster.read_stderr("first");
    assert_contains(&stderr, "wrote to items, which is in database.snapshot.live_tables");
}

#[test]
fn a_transaction_above_the_limit_ends_the_log_and_causes_a_generation() {
    let fixture = RunFixture::start(&FOLLOW_ITEMS.replace("'items'", "'items', 'blobs'"));
    fixture.execute(&format!(
        "{ADD_ITEM}; INSERT INTO blobs SELECT n, repeat('x', 1 << 20) FROM generate_series(1, 33) n"
    ));
    fixture.wait_for_stderr("snapshot", "and the limit is 33554432");
    fixture.wait_until_generation_is_used(2);
    assert_eq!(fixture.get_change_log_size(), 0);
    fixture.change_live_table(ADD_ITEM);
    fixture.post("shopper", &["/total"]);
    assert_eq!(fixture.wait_for_verdicts("1", 1), ["shopper match"]);
}

#[test]
fn background_work_that_spans_a_change_is_not_a_mismatch() {
    let fixture = RunFixture::start(&format!("{FOLLOW_ITEMS} replay.call_window = '4s'"));
    fixture.post("auditor", &["/audit"]);
    fixture.change_live_table(ADD_ITEM);
    fixture.post("shopper", &["/total"]);
    // The control's task reads before the change and the candidate's after it, unless load delays one.
    let command = "run start --range-of 1 --candidate slow --speed 2 --wait";
    fixture.cluster.read_output(&Vec::from_iter(command.split(' ')));
    let verdicts = fixture.wait_for_verdicts("2", 2);
    eprintln!("{verdicts:?}");
    assert_ne!(verdicts[0], "auditor mismatch");
    assert_eq!(verdicts[1], "shopper match");
}

#[test]
fn a_cache_that_the_sides_refresh_at_different_times_is_not_a_mismatch() {
    let fixture = RunFixture::start(FOLLOW_ITEMS);
    fixture.change_live_table(ADD_ITEM);
    fixture.post("shopper", &["/cached"]);
    fixture.change_live_table(ADD_ITEM);
    // Production and the control refresh their caches in the second of these.
    fixture.post("shopper", &["/cached"; 3]);
    let [matched, stale] = ["shopper match", "shopper stale_state"];
    assert_eq!(fixture.wait_for_verdicts("1", 4), [matched; 4]);

    // Every request of this regression follows a change.
    fixture.replay_again("faulty");
    assert_eq!(fixture.wait_for_verdicts("2", 4), ["shopper mismatch"; 4]);
    fixture.replay_again("early_refresh");
    assert_eq!(fixture.wait_for_verdicts("3", 4), [matched, stale, matched, matched]);
    fixture.replay_again("late_refresh");
    assert_eq!(fixture.wait_for_verdicts("4", 4), [matched, matched, stale, matched]);
}

#[test]
fn a_lock_on_one_side_postpones_a_change_on_both() {
    let fixture = RunFixture::start(FOLLOW_ITEMS);
    fixture.post("shopper", &["/lock"]);
    fixture.change_live_table(ADD_ITEM);
    fixture.post("shopper", &["/total", "/unlock", "/total"]);
    assert_eq!(fixture.wait_for_verdicts("1", 4), ["shopper match"; 4]);

    fixture.replay_again("locking");
    let expected = ["shopper match", "shopper control_differs", "shopper match", "shopper match"];
    assert_eq!(fixture.wait_for_verdicts("2", 4), expected);
    assert!(!fixture.cluster.read_stderr("first").contains("live_tables are not updated"));
}
