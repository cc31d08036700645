//! The gate on cost, and the latencies of cold requests.

use std::time::Duration;

use shadowtee_config::Config;

use super::*;

const STATEMENT: &str = "SELECT * FROM items WHERE id < ?";

fn add_cost(results: &mut RunReport, cost: RequestCost) {
    let (capture_id, session, timestamp, differences) = Default::default();
    let (route, kind) = (CHECKOUT.into(), VerdictKind::Match);
    let verdict = Verdict { capture_id, session, timestamp, route, kind, differences };
    let measurement = Some(Measurement { latency: Duration::ZERO, is_error: false });
    let mut comparison =
        Comparison { candidate: measurement, control: measurement, ..verdict.into() };
    comparison.set_cost(cost);
    let mut summary = RunSummary::default();
    summary.add(&comparison);
    results.summary.merge(&summary);
}

/// Each of `groups` has a number of requests, and their values on the candidate and on the control.
fn build_costs(metric: CostMetric, groups: &[(usize, [u64; 2])], is_confirmed: bool) -> RunReport {
    let mut results = build_results(10);
    for values in groups.iter().flat_map(|&(count, values)| vec![values; count]) {
        let mut summary = MetricSummary::from_request(metric, values);
        if is_confirmed && metric.is_increase(values) {
            let (request_id, statement) = (Default::default(), Some((STATEMENT.into(), [20, 0])));
            summary.confirmed_increase =
                Some(Box::new(ConfirmedIncrease { request_id, values, statement }));
        }
        add_cost(
            &mut results,
            RequestCost { metrics: vec![(metric, summary)], ..Default::default() },
        );
    }
    results
}

#[test]
fn only_a_confirmed_net_increase_fails_the_gate() {
    use CostMetric::*;
    let cases: [(_, _, &[_], _, _); 9] = [
        ("multiplied", Statements, &[(3, [21, 1])], true, false),
        ("unconfirmed", Statements, &[(50, [21, 1])], false, true),
        ("two requests", Statements, &[(2, [21, 1])], true, true),
        ("a few more", Statements, &[(50, [5, 1])], true, true),
        ("both directions", Statements, &[(30, [21, 1]), (20, [1, 21])], true, true),
        ("a negligible share", Statements, &[(3, [21, 1]), (1000, [1, 1])], true, true),
        ("a scan", RowsRead, &[(3, [5000, 1])], true, false),
        ("a fast route's noise", CpuTime, &[(50, [5000, 500])], true, true),
        ("more computation", CpuTime, &[(50, [50_000, 500])], true, false),
    ];
    for (name, metric, groups, is_confirmed, expected) in cases {
        let report = build_report(&build_costs(metric, groups, is_confirmed), "");
        assert_eq!(report.gate.passed, expected, "{name}");
    }
}

#[test]
fn an_increase_names_its_statement_and_passes_only_with_its_own_waiver() {
    let results = build_costs(CostMetric::Statements, &[(4, [21, 1])], true);
    let report = build_report(&results, "");
    let expected = format!(
        "{CHECKOUT}: the candidate ran 21 instead of 1 SQL statements for one request, and 20 \
         instead of 0 with `{STATEMENT}`"
    );
    assert_eq!(report.gate.reasons, [expected]);
    assert!(render_text(&report).contains("1.0 / 21.0"));
    let waiver = report.gate.missing_waivers[0].replace("reason = \"\"", "reason = 'Measured'");
    let waive =
        |text: &str| Report::new(&results, &toml::from_str::<Config>(text).unwrap().compare);
    let report = waive(&waiver);
    assert!(report.gate.passed);
    assert_eq!(report.unused_rules, ["ignore body.debug"]);
    let html = render_html(&report);
    assert!(html.contains("Measured") && html.contains("id &lt; ?"), "{html}");
    for other in [waiver.replace("statements", "rows_read"), waiver.replace("POST", "GET")] {
        let report = waive(&other);
        assert!(!report.gate.passed && report.unused_rules.len() == 2, "{other}");
    }
}

#[test]
fn a_cold_request_is_in_the_latencies_only_while_its_route_has_no_other() {
    let mut results = build_results(0);
    for (milliseconds, is_cold) in [(3000, true), (10, false)] {
        let latencies = [Duration::from_millis(milliseconds); 2];
        add_cost(&mut results, RequestCost { latencies, is_cold, ..Default::default() });
        let route = &serde_json::to_value(build_report(&results, "")).unwrap()["routes"][0];
        for side in ["candidate", "control"] {
            let ratio = route[side]["p99_ms"].as_f64().unwrap() / milliseconds as f64;
            assert!((0.9..1.1).contains(&ratio), "{route}");
        }
    }
}
