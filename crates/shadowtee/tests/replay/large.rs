//! Exchanges and calls whose bodies are nearly `capture.max_body_bytes`.

use serde_json::{Value, json};

use crate::cluster::wait_until;
use crate::fixture::Fixture;

const MAX_BODY_BYTES: usize = 8 << 20;
/// The size of one line as Python formats it, with its separator.
const LINE_BYTES: usize = 129;

#[test]
fn compares_the_largest_requests_responses_and_calls_to_their_last_value() {
    let mut fixture = Fixture::start_with_settings("storage.closing_lag = '15s'", "");
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start", "--candidate", "faulty"]);
    let build_line =
        |index| json!({ "count": 100_000 + index, "text": "soup ".repeat(19) + "now" });
    let lines: Value = (0..MAX_BODY_BYTES / LINE_BYTES - 1).map(build_line).collect();
    for (index, fault) in ["call", "none", "response"].into_iter().enumerate() {
        let response = fixture.post(fault, "/relay", json!({ "fault": fault, "lines": lines }));
        assert!(response["lines"] == lines);
        fixture.post("small", "/count", json!({}));
        // The four bodies fill half of the agent's ring.
        wait_until(|| {
            let ledger = fixture.cluster.read_json(&["report"])["ledger"].take();
            (ledger["copied"] == 2 * (index + 1) && ledger["in_flight"] == 0)
                .then_some(())
                .ok_or(ledger.to_string())
        });
    }
    let expected = ["call mismatch", "none match", "response mismatch"];
    assert_eq!(fixture.list_verdicts(6), [expected, ["small match"; 3]].concat());
    let report = fixture.cluster.read_output(&["report"]);
    for field in ["body.lines[].count", "/provider/message"] {
        shadowtee_testing::assert_contains(&report, field);
    }
}
