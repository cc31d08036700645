//! The progress of a run, and replays of a finished one.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;
use shadowtee_testing::{assert_contains, run_expecting, wait_until};

use crate::fixture::Fixture;

#[tokio::test]
async fn a_user_follows_a_run_and_replays_its_mismatches() {
    let fixture = Fixture::start().await;
    for (customer, steps) in
        [(1, [10, 30, 11]), (2, [10, 11, 12]), (3, [13, 14, 31]), (4, [5, 6, 7])]
    {
        fixture.send_requests(customer, "/cart", steps);
    }
    fixture.open_page("/").await;
    fixture.sign_in().await;
    check_verdict_delay(&fixture);
    assert_contains(
        &fixture.run_command(2, "run start --mismatches-of 1"),
        "run 1 is still running",
    );
    fixture.run_command(0, "run stop --wait");
    check_unfinished_replay(&fixture).await;
    check_fix(&fixture).await;
    check_replay_against_control(&fixture).await;
    check_read_only_access(&fixture).await;
}

fn check_verdict_delay(fixture: &Fixture) {
    let progress = wait_until("run 1 has its verdicts and their delay", || {
        let progress = fixture.read_json("status")["runs"][0].take();
        let is_idle = progress["settled_count"] == 12 && progress["waiting_for"] == "new requests";
        (is_idle && progress["verdict_delay"].is_object()).then_some(progress)
    });
    // No verdict precedes the `closing_lag` of 3 s.
    for delay in [&progress["verdict_delay"], &fixture.read_json("report")["verdict_delay"]] {
        let [p50, p99] = ["p50_seconds", "p99_seconds"].map(|key| delay[key].as_f64().unwrap());
        assert!((2.0..=p99).contains(&p50), "{delay}");
    }
    let address = fixture.config.controllers["controller-1"].metrics_listen.unwrap();
    let mut command = Command::new("curl");
    command.args(["--silent", "--fail", "--noproxy", "*", &format!("http://{address}/metrics")]);
    let name = r#"shadowtee_run_verdict_delay_seconds{run="1",quantile="0.99"} "#;
    assert_contains(&run_expecting(0, &mut command), name);
}

/// Run 2 cannot finish while the only worker is paused.
async fn check_unfinished_replay(fixture: &Fixture) {
    let (browser, worker) = (&fixture.browser, fixture.find_node("worker-1"));
    worker.send_signal(Signal::STOP);
    fixture.open_page("/runs/1").await;
    browser.click("//button[.='Replay the sessions that mismatched']").await;
    browser.find("//h1[.='Run 2: faulty']").await;
    wait_until("the log has counted the requests of run 2", || {
        (fixture.read_json("status")["runs"][0]["saved_count"] == 12).then_some(())
    });
    fixture.open_page("/runs/2").await;
    assert_eq!(
        browser.read_text("//section[@class='progress']").await,
        "0 of 12 requests settled (0%)\nWaiting for a worker."
    );
    browser.find("//h2[.='Release gate: in progress']").await;
    assert_contains(&fixture.run_command(1, "report --check"), "Release gate: in progress");
    assert_contains(&fixture.run_command(0, "run list"), "0 of 12 requests settled (0%)");
    assert_contains(&fixture.run_command(2, "run delete 1"), "run 2 is replaying the mismatches");
    worker.send_signal(Signal::CONT);
    fixture.run_command(0, "run stop 2 --wait");

    let report = fixture.read_json("report");
    assert_eq!(report["verdicts"], json!({ "match": 4, "mismatch": 2, "inconclusive": 0 }));
    assert_eq!(report["ledger"]["dropped"], json!({ "not_selected": 6 }));
    assert_eq!(report["gate"]["status"], "failed");
    fixture.open_page("/audit").await;
    browser
        .find("//td[starts-with(., 'started run 2 of faulty on the mismatches of run 1')]")
        .await;
}

async fn check_fix(fixture: &Fixture) {
    fixture.run_command(0, "run start --mismatches-of 1 --candidate fixed --wait");
    let report = fixture.read_json("report");
    assert_eq!(report["verdicts"], json!({ "match": 6, "mismatch": 0, "inconclusive": 0 }));
    assert_eq!(report["baseline"]["changes"][0]["status"], "gone");
    assert_contains(&fixture.run_command(1, "report --check"), "Release gate: not decided");
    assert_contains(&fixture.run_command(2, "run start --mismatches-of 3"), "has no mismatch");

    fixture.open_page("/runs/3").await;
    fixture.browser.click("//button[.='Replay all requests']").await;
    fixture.browser.find("//h1[.='Run 4: fixed']").await;
    fixture.run_command(0, "run stop 4 --wait");
    assert_contains(&fixture.run_command(0, "report --check"), "Release gate: passed");
}

/// Runs 4 and 5 have the range of run 1, and no difference.
async fn check_replay_against_control(fixture: &Fixture) {
    let browser = &fixture.browser;
    for (source_id, id, baseline) in [(1, 5, "Run 1: faulty"), (4, 6, "Run 4: fixed")] {
        fixture.open_page(&format!("/runs/{source_id}")).await;
        browser.click("//option[starts-with(., 'correct,')]").await;
        browser.click("//button[.='Replay all requests']").await;
        browser.find(&format!("//h1[.='Run {id}: correct']")).await;
        fixture.run_command(0, &format!("run stop {id} --wait"));
        fixture.open_page(&format!("/runs/{id}")).await;
        browser.find("//h2[.='Release gate: passed']").await;
        assert_eq!(browser.read_text("//a[@aria-current]").await, baseline);
    }
    let note = browser.read_text("//h2[.='Changes since the baseline']/following-sibling::p").await;
    assert_contains(&note, "There are no changes");
}

async fn check_read_only_access(fixture: &Fixture) {
    let (browser, directory) = (&fixture.browser, fixture.directory.path());
    browser.click("//button[.='Sign out']").await;
    let token = fs::read_to_string(directory.join("credentials/ui-read.token")).unwrap();
    fixture.submit_token(token.trim()).await;
    browser.find("//nav//span[.='read-only']").await;
    fixture.open_page("/runs/1").await;
    assert_eq!(browser.count_elements("main form").await, 0);
}
