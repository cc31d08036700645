//! Rows that no value ties to one of several concurrent requests, and rows that race with one.

use std::time::Duration;

use crate::run_fixture::RunFixture;

#[test]
fn a_serial_replay_finds_which_of_three_concurrent_requests_wrote_an_extra_row() {
    let fixture = RunFixture::start("replay.reorder_window = '1m'");
    for path in ["/visit", "/like", "/visit"] {
        ["once", "twice", "again"].iter().for_each(|session| fixture.post(session, &[path]));
    }
    fixture.wait_for_verdicts("1", 9);
    fixture.replay_again("slow_faulty");
    let mut verdicts = fixture.wait_for_verdicts("2", 9);
    verdicts.retain(|verdict| !verdict.ends_with(" match"));
    assert_eq!(verdicts, ["twice mismatch"]);
    fixture.wait_for_stderr("first", "ambiguous verdicts were settled by a serial replay");
}

#[test]
fn a_request_that_overtakes_a_late_write_is_replayed_with_its_think_time() {
    let fixture = RunFixture::start("replay.call_window = '2s'");
    fixture.post("reader", &["/audit"]);
    std::thread::sleep(Duration::from_secs(1));
    // The control's write is complete after the first of these, and the candidate's is not.
    fixture.post("reader", &["/audits", "/audits", "/audits"]);
    fixture.wait_for_verdicts("1", 4);
    fixture.replay_again("lagging");
    assert_eq!(fixture.wait_for_verdicts("2", 4), ["reader match"; 4]);
    // Both sides are read before their writes, so they agree with each other and not with production.
    let command = "run start --range-of 1 --candidate delayed --control delayed --wait";
    fixture.cluster.read_output(&Vec::from_iter(command.split(' ')));
    // On a slow machine, the write can outlast the serial replay's think time too.
    let mut verdicts = fixture.wait_for_verdicts("3", 4);
    verdicts.retain(|verdict| verdict != "reader match" && verdict != "reader replay_race");
    assert_eq!(verdicts, [""; 0]);
}

#[test]
fn a_late_write_that_commits_after_the_next_write_causes_no_mismatch() {
    let fixture = RunFixture::start("replay.call_window = '5s'");
    fixture.post("writer2041", &["/note"]);
    std::thread::sleep(Duration::from_secs(1));
    // The candidate commits the first note during /hold, and only /first reads the order. The
    // second note is the only one that commits while no request is in flight.
    fixture.post("writer2041", &["/mark", "/hold", "/first", "/note"]);
    fixture.wait_for_verdicts("1", 5);
    fixture.replay_again("lagging");
    assert_eq!(fixture.wait_for_verdicts("2", 5), ["writer2041 match"; 5]);
}

#[test]
fn a_counter_that_sessions_change_in_another_order_is_no_mismatch_and_a_wrong_one_is() {
    let fixture = RunFixture::start("replay.call_window = '2s'");
    fixture.post("alone", &["/buy"]);
    std::thread::sleep(Duration::from_secs(2));
    fixture.post("first", &["/buy"]);
    // The replay keeps this interval, which the candidate's first request outlasts.
    std::thread::sleep(Duration::from_millis(800));
    fixture.post("second", &["/buy"]);
    fixture.wait_for_verdicts("1", 3);
    fixture.replay_again("slow_faulty");
    let mut verdicts = fixture.wait_for_verdicts("2", 3);
    verdicts.retain(|verdict| verdict.ends_with(" mismatch"));
    assert_eq!(verdicts, ["alone mismatch"]);
}
