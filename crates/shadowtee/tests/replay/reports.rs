//! Replays of a saved range, and what `shadowtee report` says about them.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use shadowtee_testing::assert_contains;

use crate::cluster::wait_until;
use crate::fixture::Fixture;
use crate::oci_layout::{compute_digest, write_layout};

/// Starts a live run of the correct version. `settings` continues the `[replay]` table.
fn start_live_run(settings: &str) -> Fixture {
    let mut fixture = Fixture::start(settings);
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start"]);
    fixture
}

/// Replays the captures of run 1, and returns the new run's report.
fn replay_again(fixture: &Fixture, arguments: &[&str]) -> Value {
    let command = [&["run", "start", "--range-of", "1", "--wait"], arguments].concat();
    fixture.cluster.read_output(&command);
    fixture.wait_for_report()
}

/// Returns the exit status of the release gate, and its JUnit document.
fn check_gate(fixture: &Fixture) -> (Option<i32>, String) {
    let output = fixture.cluster.run_command(&["report", "--check", "--format", "junit"]);
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn the_gate_passes_only_a_covered_run_whose_mismatches_are_accepted() {
    let mut fixture = start_live_run(
        "[compare]
         gate = { min_comparisons_per_route = 3, optional_routes = ['POST /read/*'] }
         rule = [{ action = 'ignore', field = 'body.debug' }]\n",
    );
    let assert_failure = |fixture: &Fixture, expected: &str| {
        let (status, junit) = check_gate(fixture);
        assert!(status == Some(1) && junit.contains(expected), "{status:?} {junit}");
    };
    assert_failure(&fixture, "no request has a conclusive verdict");
    fixture.post("a", "/notify", json!({ "fault": "omit" }));
    fixture.post("a", "/count", json!({}));
    fixture.wait_for_report();
    assert_failure(&fixture, "min_comparisons_per_route is 3");
    fixture.post("b", "/count", json!({}));
    let report = fixture.wait_for_report();
    assert_eq!(report["unused_rules"], json!(["ignore body.debug"]));
    assert_eq!(report["untested"][0], "POST /read/{note_id} has no conclusive verdict.");
    let (status, junit) = check_gate(&fixture);
    assert!(
        status == Some(0) && junit.contains(r#"failures="0" errors="0" skipped="1""#),
        "{junit}"
    );

    replay_again(&fixture, &["--candidate", "faulty"]);
    assert_failure(&fixture, "/provider/message missing in 1 ");
    let path = fixture.cluster.path().join("shadowtee.toml");
    let rule = "{ action = 'accept', field = 'POST */provider/message', reason = 'Moved' }";
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, config.replace("rule = [", &format!("rule = [{rule}, "))).unwrap();
    assert_eq!(check_gate(&fixture).0, Some(0));

    // The slow version is busy for 500 ms in two of the three requests.
    let report = replay_again(&fixture, &["--candidate", "slow"]);
    let route = &report["routes"][0];
    assert!(route["candidate"]["p50_ms"].as_f64().unwrap() >= 450.0, "{route}");
    assert!(route["control"]["p50_ms"].as_f64() < route["candidate"]["p50_ms"].as_f64(), "{route}");
    assert_eq!([&route["control"]["error_ratio"], &route["candidate"]["error_ratio"]], [0.0; 2]);
}

#[test]
fn a_replay_keeps_a_multiple_of_the_recorded_pace() {
    let mut fixture = start_live_run("");
    let send_times = Vec::from_iter((0..9).map(|_| {
        std::thread::sleep(Duration::from_secs(1));
        fixture.post("a", "/interval", json!({}));
        Instant::now()
    }));
    let mut intervals = Vec::from_iter(send_times.windows(2).map(|pair| pair[1] - pair[0]));
    intervals.sort();
    let recorded_seconds = intervals[intervals.len() / 2].as_secs_f64();
    fixture.wait_for_report();
    // A loaded machine can delay single requests, which does not move the median.
    let measure_interval = |arguments: &[&str]| {
        let report = replay_again(&fixture, &[&["--candidate", "slow"], arguments].concat());
        let [candidate_ms, control_ms] = ["candidate", "control"]
            .map(|side| report["routes"][0][side]["p50_ms"].as_f64().unwrap());
        (candidate_ms - control_ms) / 100.0
    };
    for speed in [0.5, 2.0] {
        let seconds = measure_interval(&["--speed", &speed.to_string()]);
        let ratio = seconds * speed / recorded_seconds;
        assert!((0.75..1.33).contains(&ratio), "{seconds} s at {speed}, for {recorded_seconds} s");
    }
    assert!(measure_interval(&[]) < recorded_seconds / 2.0);
}

#[test]
fn calibration_names_a_tokenized_input_that_disables_a_branch() {
    let mut fixture = start_live_run("");
    fixture.post("a", "/quote", json!({ "delivery_mode": "express", "email": "ada@example.test" }));
    assert_eq!(fixture.list_non_matches(), ["a inconclusive"]);
    let calibration = fixture.cluster.read_output(&["report", "--calibration"]);
    assert!(calibration.contains("body.count changed"), "{calibration}");
    assert!(calibration.contains(r#"keep = ["request.delivery_mode""#), "{calibration}");
    assert!(!calibration.contains("request.email"), "{calibration}");
    wait_until(|| {
        let untested = fixture.cluster.read_json(&["report"])["untested"].to_string();
        let is_listed = untested.contains("the path that production took did not run in 1 of")
            && untested.contains("request.delivery_mode");
        if is_listed { Ok(()) } else { Err(untested) }
    });
}

#[test]
fn the_sign_off_report_names_the_image_that_ran() {
    let layout = tempfile::tempdir().unwrap();
    let mut command = Command::new("tar");
    let layer = command.args(["-C", "/", "-chf", "-", "bin/busybox"]).output().unwrap().stdout;
    let config = json!({"config": {"Entrypoint": ["/bin/busybox", "httpd", "-f"]}});
    write_layout(layout.path(), &[layer], &config);
    let service = format!("service.packaged = {{ image = {:?}, port = 80 }}", layout.path());
    let mut fixture = Fixture::start_with_settings(&service, "");
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start", "--candidate", "packaged"]);
    fixture.post("a", "/count", json!({}));
    fixture.wait_for_report();
    let expected = format!("packaged (image {}", compute_digest(config.to_string().as_bytes()));
    assert_contains(&fixture.cluster.read_output(&["report", "--format", "html"]), &expected);
}
