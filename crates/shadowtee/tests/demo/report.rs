use serde_json::{Value, json};
use shadowtee_testing::wait_until;

use crate::support::Demo;

#[test]
fn demo_finds_the_three_regressions_and_blames_nothing_else() {
    let mut demo = Demo::start(&["--duration", "6s", "--json"]);
    let status = wait_until("the demo exits", || demo.process.0.try_wait().unwrap());
    let output = demo.read_output("stdout");
    assert!(status.success(), "{}{output}", demo.read_output("stderr"));
    let report: Value = serde_json::from_str(&output).unwrap();

    let ledger = &report["ledger"];
    assert!(ledger["copied"].as_u64().unwrap() > 500, "{ledger}");
    assert_eq!([&ledger["saved"], &ledger["compared"]], [&ledger["copied"]; 2], "{ledger}");
    assert_eq!(ledger["dropped"], json!({}));
    assert_eq!(report["verdicts"]["inconclusive"], 0, "{}", report["unattributed_differences"]);
    for side in ["candidate", "control"] {
        let connections = &report["database_connections"][side];
        assert!(connections["checkout@postgres"].as_u64() > Some(0), "{side}: {connections}");
    }

    let payment_address = demo.load_config().recorders["payment"].listen;
    let describe = |cause: &Value| {
        ["route", "field", "kind"].map(|key| cause[key].as_str().unwrap()).join(" | ")
    };
    let mut causes: Vec<_> =
        report["differences"].as_array().unwrap().iter().map(describe).collect();
    causes.sort();
    assert_eq!(
        causes,
        [
            format!(
                "POST /carts/{{cart_id}}/checkout | POST {payment_address}/v1/charges | repeated"
            ),
            "POST /carts/{cart_id}/checkout | analytics.vendor.test:80 | refused".into(),
            "POST /carts/{cart_id}/checkout | body.total_cents | changed".into(),
        ]
    );
}
