//! The options of `report --format jsonl`.

use serde_json::{Value, json};

use crate::fixture::Fixture;

#[test]
fn lines_can_be_limited_to_one_route_and_to_verdicts() {
    let mut fixture = Fixture::start("");
    fixture.cluster.start_worker("first");
    fixture.cluster.read_output(&["run", "start"]);
    fixture.post("counter", "/count", json!({}));
    fixture.post("reader", "/read/1", json!({}));
    fixture.wait_for_report();
    let list_labels = |options: &[&str]| -> Vec<Value> {
        let arguments = [&["report", "--format", "jsonl"], options].concat();
        let lines = fixture.cluster.read_output(&arguments);
        let verdicts = lines.lines().map(|line| line.parse::<Value>().unwrap());
        verdicts.map(|verdict| verdict["headers"]["x-label"].clone()).collect()
    };
    assert_eq!(list_labels(&["--route", "POST /read/{note_id}"]), ["reader"]);
    assert_eq!(list_labels(&["--verdicts-only"]), [Value::Null, Value::Null]);
    assert_eq!(fixture.cluster.run_command(&["report", "--verdicts-only"]).status.code(), Some(2));
}
