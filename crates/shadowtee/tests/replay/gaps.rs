//! Sessions with a request that was dropped before it was saved.

use serde_json::json;

use crate::cluster::wait_until;
use crate::fixture::Fixture;

#[test]
fn a_dropped_request_excuses_only_the_rest_of_its_own_session() {
    let mut fixture = Fixture::start("");
    let arguments = ["run", "start", "--candidate", "faulty"];
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&arguments);
    let repeat_charge = json!({ "has_context": true, "fault": "repeat" });
    fixture.post("tee", "/pay", repeat_charge.clone());
    // A gap is dated early by its clock error, which is at most 50 ms.
    std::thread::sleep(std::time::Duration::from_millis(50));
    // The tee drops the first of these as `body_too_large`, and the agent the second as
    // `undeclared_route`.
    fixture.post("tee", "/count", json!({ "padding": "x".repeat(9 << 20) }));
    fixture.post("agent", "/count/undeclared", json!({}));
    wait_until(|| {
        let ledger = fixture.cluster.read_json(&["ledger"]).to_string();
        if ledger.contains("undeclared_route") { Ok(()) } else { Err(ledger) }
    });
    for session in ["tee", "agent"] {
        fixture.post(session, "/count", json!({}));
    }
    fixture.post("complete", "/pay", repeat_charge);
    let gap_verdicts = ["agent inconclusive session_gap", "tee inconclusive session_gap"];
    assert_eq!(
        fixture.list_verdicts(4),
        [gap_verdicts[0], "complete mismatch", gap_verdicts[1], "tee mismatch"]
    );

    // A later run finds the gaps when it rebuilds the sessions.
    fixture.cluster.read_output(&["run", "stop"]);
    fixture.cluster.read_output(&arguments);
    for session in ["tee", "agent"] {
        fixture.post(session, "/count", json!({}));
    }
    assert_eq!(fixture.list_verdicts(2), gap_verdicts);
}

#[test]
fn a_write_that_failed_only_in_production_excuses_the_rest_of_its_session() {
    let mut fixture = Fixture::start("");
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start"]);
    let headers = [("cookie", "sid=outage"), ("x-label", "outage")];
    fixture.send_request_with_status("/count", &headers, json!({ "fault": "outage" }), 503);
    fixture.post("outage", "/count", json!({}));
    assert_eq!(fixture.list_non_matches(), ["outage inconclusive"; 2]);
}
