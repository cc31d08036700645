//! Requests whose rows race, or have been changed by others.

use std::time::Duration;

use rustix::process::Signal;
use shadowtee_testing::processes::ProcessHandle;

use crate::cluster::find_processes;
use crate::run_fixture::{FOLLOW, RunFixture, send_request};

#[test]
fn a_replay_finds_which_of_three_concurrent_requests_wrote_an_extra_row() {
    let fixture = RunFixture::start("");
    for path in ["/visit", "/like", "/visit"] {
        ["once", "twice", "again"].iter().for_each(|session| fixture.post(session, &[path]));
    }
    fixture.wait_for_verdicts("1", 9);
    fixture.replay_again("slow_faulty");
    let mut verdicts = fixture.wait_for_verdicts("2", 9);
    verdicts.retain(|verdict| !verdict.ends_with(" match"));
    assert_eq!(verdicts, ["twice mismatch"]);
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
    // On a slow machine, the write can outlast production's think time too.
    let mut verdicts = fixture.wait_for_verdicts("3", 4);
    verdicts.retain(|verdict| verdict != "reader match" && verdict != "reader state");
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

#[test]
fn a_session_continues_with_the_rows_that_another_session_displaced() {
    let fixture = RunFixture::start("");
    fixture.cluster.read_output(&["run", "start", "--candidate", "faulty"]);
    for (count, session) in [(2, "first"), (4, "second")] {
        fixture.post(session, &["/visit", "/total"]);
        fixture.wait_for_verdicts("2", count);
    }
    fixture.post("first", &["/visit", "/visits"]);
    assert_eq!(fixture.wait_for_verdicts("2", 6)[4..], ["first match", "first mismatch"]);
}

#[test]
fn a_retry_that_answers_first_sees_what_the_candidate_wrote_for_the_original() {
    let fixture = RunFixture::start(&format!("{FOLLOW}replay.call_window = '5s'"));
    std::thread::scope(|scope| {
        scope.spawn(|| fixture.post("customer", &["/claim"]));
        let script = "DO $$ BEGIN
            WHILE NOT EXISTS (SELECT FROM blobs) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$";
        fixture.execute(script);
        fixture.post("customer", &["/claim"]);
    });
    fixture.wait_for_verdicts("1", 2);
    fixture.replay_again("faulty");
    assert_eq!(fixture.wait_for_verdicts("2", 2), ["customer mismatch"; 2]);
}

/// Sends `/total` in a new session after each of four price changes that no request makes.
fn read_changing_prices(fixture: &RunFixture) {
    for index in 0..4 {
        fixture.execute("UPDATE items SET price = price * 2");
        fixture.post(&format!("reader{index}"), &["/total"]);
    }
}

fn list_kinds(verdicts: Vec<String>) -> Vec<String> {
    verdicts.iter().map(|verdict| verdict.split_once(' ').unwrap().1.into()).collect()
}

#[test]
fn a_request_has_the_rows_of_another_writer_in_a_live_run_and_in_a_later_replay() {
    let fixture = RunFixture::start(FOLLOW);
    read_changing_prices(&fixture);
    assert_eq!(list_kinds(fixture.wait_for_verdicts("1", 4)), ["match"; 4]);
    fixture.execute("UPDATE items SET price = 1");
    fixture.replay_again("correct");
    assert_eq!(list_kinds(fixture.wait_for_verdicts("2", 4)), ["match"; 4]);
    fixture.replay_again("faulty");
    assert_eq!(list_kinds(fixture.wait_for_verdicts("3", 4)), ["mismatch"; 4]);
}

#[test]
fn a_response_from_a_stale_cache_is_compared_on_the_rows_that_it_came_from() {
    let fixture = RunFixture::start(FOLLOW);
    fixture.execute("UPDATE items SET price = 200");
    // This fills production's cache, and no sandbox's.
    send_request(fixture.service, "GET", "early", "/price");
    fixture.execute("UPDATE items SET price = 300");
    // The ordinary search also tries the states just before a request.
    std::thread::sleep(Duration::from_secs(1));
    fixture.send_requests("GET", "late", &["/price"]);
    assert_eq!(fixture.wait_for_verdicts("1", 1), ["late match"]);
}

#[test]
fn without_a_change_log_the_rows_of_another_writer_are_inconclusive() {
    let fixture = RunFixture::start("");
    read_changing_prices(&fixture);
    assert_eq!(list_kinds(fixture.wait_for_verdicts("1", 4)), ["state"; 4]);
}

#[test]
fn a_request_sees_the_time_at_which_production_got_it() {
    let fixture = RunFixture::start(FOLLOW);
    fixture.execute("INSERT INTO blobs VALUES (2, (now() + interval '3 s')::text)");
    fixture.post("customer", &["/offers"]);
    std::thread::sleep(Duration::from_secs(4));
    fixture.post("customer", &["/offers"]);
    fixture.wait_for_verdicts("1", 2);
    fixture.replay_again("correct");
    assert_eq!(fixture.wait_for_verdicts("2", 2), ["customer match"; 2]);
}

#[test]
fn a_killed_executor_is_replaced_and_causes_no_mismatch() {
    let fixture = RunFixture::start(FOLLOW);
    read_changing_prices(&fixture);
    fixture.wait_for_verdicts("1", 4);
    // An executor's sandboxes are the last that the worker started.
    let interceptors = find_processes(fixture.worker_id, "sandbox helper interceptor");
    interceptors.iter().max_by_key(|process| process.pid).unwrap().send_signal(Signal::KILL);
    read_changing_prices(&fixture);
    let kinds = list_kinds(fixture.wait_for_verdicts("1", 8));
    assert_eq!(kinds, ["match"; 8]);
}

#[test]
fn a_random_value_that_a_service_writes_as_it_starts_is_noise_and_a_constant_is_not() {
    let fixture = RunFixture::start("");
    fixture.post("customer", &["/total"]);
    fixture.wait_for_verdicts("1", 1);
    for (candidate, is_reported) in [("salting", false), ("unsalted", true)] {
        let command =
            format!("run start --range-of 1 --candidate {candidate} --control salting --wait");
        fixture.cluster.read_output(&Vec::from_iter(command.split(' ')));
        let report = fixture.cluster.read_output(&["report"]);
        assert_eq!(report.contains("unowned_rows"), is_reported, "{report}");
    }
}

#[test]
fn a_state_server_that_stays_paused_is_replaced_and_causes_no_mismatch() {
    let fixture = RunFixture::start(&format!("{FOLLOW}replay.request_timeout = '3s'"));
    fixture.cluster.read_output(&["run", "stop", "--wait"]);
    fixture.cluster.read_output(&["run", "start", "--candidate", "lagging"]);
    fixture.post("visitor", &["/visit"]);
    fixture.wait_for_verdicts("2", 1);

    let is_server = |process: &&ProcessHandle| {
        process.command_line.split(' ').next().is_some_and(|path| path.ends_with("/postgres"))
    };
    // The worker's own sessions continue, but the services get no new one.
    let processes = find_processes(fixture.worker_id, "");
    processes.iter().filter(is_server).max_by_key(|it| it.pid).unwrap().send_signal(Signal::STOP);
    fixture.post("visitor", &["/visit"]);
    assert_eq!(fixture.wait_for_verdicts("2", 2), ["visitor match"; 2]);
    fixture.wait_for_stderr("first", "the database accepted no connection");
}
