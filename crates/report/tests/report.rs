//! The gate, the calibration and each format, from a summary built by hand.

#[path = "report/cost.rs"]
mod cost;
#[path = "report/gate.rs"]
mod gate;
#[path = "report/sign_off.rs"]
mod sign_off;

use serde_json::json;
use shadowtee_capture::{DropReason, Fingerprint, Timestamp};
use shadowtee_cluster::RunReport;
use shadowtee_config::{CompareConfig, ReplayConfig};
use shadowtee_report::*;
use shadowtee_verdict::*;

const CHECKOUT: &str = "POST /checkout";
const POLICY: &str = r#"
[inbound."POST /checkout"]
tokenize = ["request.email", "request.delivery_mode"]
[inbound."* /orders/{id}"]
[outbound."GET rates.test/fees/{zone}"]
tokenize = ["response.fee_cents"]
[table.menu_items]
tokenize = ["name", "price_cents", "code"]
"#;

/// Builds a finished run with `match_count` matches on each route of the policy.
fn build_results(match_count: u64) -> RunReport {
    let describe = |name| json!({ "name": name, "config": { "command": [name], "port": 1 } });
    let spec = json!({
        "candidate": describe("v2"), "control": describe("v1"), "pace": "maximum",
        "replay": ReplayConfig::default(), "egress": {},
        "compare": { "rule": [{ "action": "ignore", "field": "body.debug" }] },
    });
    let run = json!({
        "id": 1, "spec": spec, "policy": { "text": POLICY, "fingerprint": Fingerprint::default() },
        "start": 0, "is_live": false, "accepted_rules": [], "state": "finished", "partitions": [],
    });
    let mut results = RunReport {
        run: serde_json::from_value(run).unwrap(),
        created_at: Timestamp(0),
        replayed_until: Timestamp(0),
        ledger: Default::default(),
        masking_drops: Default::default(),
        dropped_call_count: 0,
        summary: RunSummary::default(),
        unclassified_fields: Vec::new(),
        problems: Vec::new(),
        progress: None,
    };
    for route in [CHECKOUT, "GET /orders/{id}"] {
        (0..match_count)
            .for_each(|_| add_verdict(&mut results, route, Vec::new(), Evidence::default()));
    }
    results
}

fn add_verdict(
    results: &mut RunReport,
    route: &str,
    differences: Vec<Difference>,
    evidence: Evidence,
) {
    let kind = match differences.first().map(|difference| &difference.disposition) {
        None => VerdictKind::Match,
        Some(Disposition::Regression) => VerdictKind::Mismatch,
        Some(_) => VerdictKind::Inconclusive(InconclusiveReason::ControlDiffers),
    };
    let (capture_id, session, timestamp) = Default::default();
    let verdict =
        Verdict { capture_id, session, timestamp, route: route.into(), kind, differences };
    results.summary.add(&Comparison { evidence: Some(evidence.into()), ..verdict.into() });
    let ledger = &mut results.ledger;
    [&mut ledger.copied, &mut ledger.saved, &mut ledger.compared]
        .into_iter()
        .for_each(|count| *count += 1);
}

fn build_difference(field: &str, disposition: Disposition) -> Difference {
    Difference {
        channel: Channel::Response,
        field: field.into(),
        kind: DifferenceKind::Changed,
        disposition,
        cause: None,
        production: Some("1250".into()),
        control: Some("1250".into()),
        candidate: Some("1000".into()),
    }
}

/// Adds a wrong total, and the same total read back.
fn add_wrong_total(results: &mut RunReport) {
    let difference = build_difference("body.total", Disposition::Regression);
    let cause = Some(GroupKey::new(CHECKOUT, &difference).location);
    add_verdict(results, CHECKOUT, vec![difference.clone()], Evidence::default());
    add_verdict(
        results,
        "GET /orders/{id}",
        vec![Difference { cause, ..difference }],
        Evidence::default(),
    );
}

fn build_report(results: &RunReport, config: &str) -> Report {
    Report::new(results, &toml::from_str::<CompareConfig>(config).unwrap())
}

fn list_failed_checks(results: &RunReport, config: &str) -> Vec<String> {
    let gate = build_report(results, config).gate;
    let failed = gate.checks.into_iter().filter(|check| !check.failures.is_empty());
    let names: Vec<_> = failed.map(|check| check.name).collect();
    assert_eq!(gate.passed, names.is_empty());
    names
}

#[test]
fn the_gate_passes_a_covered_run_without_differences() {
    assert_eq!(list_failed_checks(&build_results(10), ""), [""; 0]);
}

#[test]
fn the_gate_fails_without_comparisons_whatever_its_settings() {
    let lenient = "gate = { min_comparisons_per_route = 0, min_compared_ratio = 0.0, optional_routes = ['*'] }";
    assert_eq!(list_failed_checks(&build_results(0), lenient), ["comparisons"]);
    assert_eq!(
        build_report(&build_results(0), "").untested[0],
        "POST /checkout has no conclusive verdict."
    );
}

#[test]
fn the_report_names_the_image_and_the_gate_fails_if_the_candidate_ran_two() {
    let mut results = build_results(10);
    let mut commit = RunSummary::default();
    commit.add_image_digest(Side::Candidate, "sha256:1a");
    commit.add_image_digest(Side::Control, "sha256:2b");
    (0..2).for_each(|_| results.summary.merge(&commit));
    let html = render_html(&build_report(&results, ""));
    assert!(html.contains("v2 (image sha256:1a, v2)") && html.contains("v1 (image sha256:2b, v1)"));
    assert_eq!(list_failed_checks(&results, ""), [""; 0]);
    results.summary.add_image_digest(Side::Candidate, "sha256:3c");
    assert_eq!(list_failed_checks(&results, ""), ["comparisons"]);
}

#[test]
fn the_gate_fails_on_too_little_coverage() {
    assert_eq!(
        list_failed_checks(&build_results(9), "gate.optional_routes = ['GET *']"),
        [CHECKOUT]
    );
    let mut results = build_results(10);
    for _ in 0..2 {
        let difference = build_difference("status", Disposition::Unattributed(Suspect::State));
        add_verdict(&mut results, CHECKOUT, vec![difference], Evidence::default());
    }
    results.ledger.copied += 5;
    results.ledger.dropped.add(DropReason::RingFull, 5);
    assert_eq!(list_failed_checks(&results, ""), ["comparisons", CHECKOUT]);
}

#[test]
fn the_gate_fails_on_one_mismatch_or_refusal_until_a_rule_accepts_it() {
    let mut results = build_results(1000);
    add_wrong_total(&mut results);
    results.summary.add_refusal(Side::Candidate, "a.test:443", None, Timestamp(1));
    assert_eq!(list_failed_checks(&results, ""), ["refusals", "GET /orders/{id}", CHECKOUT]);
    let accept = |field, route| {
        format!("[[rule]]\naction = 'accept'\nfield = '{field}'\nroute = '{route}'\nreason = 'r'\n")
    };
    let partial = accept("body.total", CHECKOUT) + &accept("a.test:443", CHECKOUT);
    assert_eq!(list_failed_checks(&results, &partial), ["refusals", "GET /orders/{id}"]);
    let rules =
        accept("body.total", CHECKOUT) + &accept("a.test:*", "*") + &accept("body.tip", "*");
    let unused_rules = build_report(&results, &rules).unused_rules;
    assert_eq!(unused_rules, ["accept body.tip on *", "ignore body.debug"]);
    assert_eq!(
        list_failed_checks(&results, &(accept("body.total", "*") + &accept("a.test:*", "*"))),
        [""; 0]
    );
}

#[test]
fn every_format_shows_a_follow_on_difference_under_its_cause() {
    let mut results = build_results(10);
    add_wrong_total(&mut results);
    let report = build_report(&results, "");
    let json = serde_json::to_value(&report).unwrap();
    assert_eq!(json["verdicts"], json!({ "match": 20, "mismatch": 2, "inconclusive": 0 }));
    assert_eq!(json["ledger"]["dropped"], json!({}));
    assert_eq!(json["differences"].as_array().map(Vec::len), Some(1));
    assert_eq!(json["differences"][0]["follow_on"][0]["route"], "GET /orders/{id}");
    assert_eq!(json["unused_rules"], json!(["ignore body.debug"]));
    let text = render_text(&report);
    assert!(text.contains("1. POST /checkout  response: body.total changed\n"), "{text}");
    assert!(
        text.contains("leads to GET /orders/{id}  response: body.total changed (1)\n"),
        "{text}"
    );
    assert!(render_html(&report).contains("Leads to GET /orders/{id}"));
    assert!(render_junit(&report).contains(r#"<testsuites tests="4" failures="2""#));
}

#[test]
fn captured_text_stays_text_in_every_format() {
    let markup = "</pre><script>a</script>\"&\u{1b}[2J\n";
    let mut results = build_results(10);
    let difference = Difference {
        candidate: Some(markup.into()),
        ..build_difference(markup, Disposition::Regression)
    };
    let request = MessageView { body: markup.into(), ..MessageView::default() };
    add_verdict(
        &mut results,
        CHECKOUT,
        vec![difference],
        Evidence { request, ..Evidence::default() },
    );
    let report = build_report(&results, "");
    let html = render_html(&report);
    assert!(html.contains("&lt;script&gt;") && !html.contains("<script"));
    assert!(!render_text(&report).contains('\u{1b}') && !render_gate(&report).contains('\u{1b}'));
    let junit = render_junit(&report);
    assert!(!junit.contains('\u{1b}') && !junit.contains("<script"));
    shadowtee_diff::Document::decode(shadowtee_diff::Format::Xml, junit.as_bytes()).unwrap();
}

#[test]
fn a_tokenized_input_that_may_select_a_branch_is_listed_as_untested() {
    let mut results = build_results(10);
    results.unclassified_fields = ["query.coupon", "request.cart_id", "response.label"]
        .map(|selector| format!("{CHECKOUT}: {selector}"))
        .into();
    let untested = build_report(&results, "").untested;
    let expected =
        r#"[inbound."POST /checkout"] did not run: query.coupon, request.delivery_mode."#;
    assert!(untested[1].ends_with(expected), "{untested:?}");
    assert!(untested[3].ends_with(r#"[table."menu_items"] did not run: code, price_cents."#));
}

#[test]
fn requests_that_the_control_did_not_reproduce_are_listed_as_untested() {
    let mut results = build_results(10);
    let route = results.summary.routes.get_mut(CHECKOUT).unwrap();
    route.inconclusive_reasons.insert(InconclusiveReason::UnverifiedRows, 3);
    route.unconfirmed_fields.insert(Channel::Response, [("body.stock".into(), 2)].into());
    let expected = [
        "POST /checkout: the rows were not verified in 3 of its requests (unverified_rows).",
        "POST /checkout: response body.stock equalled the control's but not production's in 2 of its requests.",
    ];
    assert_eq!(build_report(&results, "").untested[1..3], expected);
}

fn propose_change(field: &str, suspect: Suspect, evidence: Evidence) -> String {
    let mut results = build_results(1);
    add_verdict(
        &mut results,
        CHECKOUT,
        vec![build_difference(field, Disposition::Unattributed(suspect))],
        evidence,
    );
    build_report(&results, "").calibration.remove(0).change
}

#[test]
fn calibration_names_the_masked_input_but_never_a_personal_one() {
    let change = propose_change("body.total_cents", Suspect::State, Evidence::default());
    assert!(change.starts_with("[table.\"menu_items\"]\nkeep = [\"price_cents\"]\n"), "{change}");

    let request = MessageView {
        start_line: CHECKOUT.into(),
        headers: vec![("content-type".into(), "application/json".into())],
        body: r#"{"email":"a@b.test","slot":"x","other":1,"ssn":"1","dob":"2","salary":3}"#.into(),
    };
    let body = "invalid slot, email, ssn, dob and salary".into();
    let response = MessageView { body, ..MessageView::default() };
    let control = Some(SideView { response, ..SideView::default() });
    let change = propose_change(
        "status",
        Suspect::Masking,
        Evidence { request, control, ..Evidence::default() },
    );
    assert_eq!(change, "[inbound.\"POST /checkout\"]\nkeep = [\"request.slot\"]\n");
}

#[test]
fn calibration_proposes_no_free_text_credential_or_field_below_a_personal_one() {
    let headers =
        [("content-type", "application/json"), ("baggage", "tier=x"), ("cookie", "state=x")];
    for (key, body) in [
        ("line1", r#"{"address":{"line1":"x"}}"#),
        ("type", r#"{"address":{"type":"x"}}"#),
        ("instructions", r#"{"instructions":"x"}"#),
        ("status", r#"{"status":"xq zk pv"}"#),
        ("lupus_stage", r#"{"lupus_stage":"x"}"#),
        ("tier", "{}"),
        ("state", "{}"),
    ] {
        let request = MessageView {
            start_line: CHECKOUT.into(),
            headers: headers.map(|(name, value)| (name.into(), value.into())).into(),
            body: body.into(),
        };
        let response = MessageView { body: format!("invalid {key}"), ..MessageView::default() };
        let control = Some(SideView { response, ..SideView::default() });
        let evidence = Evidence { request, control, ..Evidence::default() };
        let change = propose_change("status", Suspect::Masking, evidence);
        assert!(!change.contains(key), "{change}");
    }
}

#[test]
fn calibration_names_only_calls_that_the_request_made_and_says_which_rule_to_remove() {
    let propose = |calls| {
        let production = SideView { calls, ..SideView::default() };
        propose_change(
            "body.total_cents",
            Suspect::State,
            Evidence { production, ..Evidence::default() },
        )
    };
    assert!(!propose(Vec::new()).contains("outbound"));
    let start_line = "GET https://rates.test/fees/north?day=1".into();
    let change = propose(vec![CallView { start_line, body: String::new() }]);
    assert!(change.contains(r#"keep = ["response.fee_cents"]"#), "{change}");
    assert!(change.contains(r#"# The policy tokenizes "response.fee_cents" by a rule."#));
    shadowtee_masking::Policy::parse(&change).unwrap();
}

#[test]
fn calibration_starts_with_the_earliest_difference_and_takes_no_clue_from_a_page() {
    let mut results = build_results(1);
    let difference = build_difference("status", Disposition::Unattributed(Suspect::State));
    let response = MessageView { body: "<code></code>".repeat(100), ..MessageView::default() };
    let control = Some(SideView { response, ..SideView::default() });
    let evidence = Some(Evidence { control, ..Evidence::default() }.into());
    for (seconds, route) in [(1, CHECKOUT), (2, "GET /orders/{id}"), (3, "GET /orders/{id}")] {
        let verdict = Verdict {
            capture_id: Default::default(),
            session: Default::default(),
            timestamp: Timestamp(seconds * 1_000_000_000),
            route: route.into(),
            kind: VerdictKind::Inconclusive(InconclusiveReason::ControlDiffers),
            differences: vec![difference.clone()],
        };
        results.summary.add(&Comparison { evidence: evidence.clone(), ..verdict.into() });
    }
    let calibration = build_report(&results, "").calibration;
    assert_eq!(calibration[0].location.route, CHECKOUT);
    assert!(
        calibration.iter().all(|proposal| !proposal.change.contains("table")),
        "{calibration:?}"
    );
}

#[test]
fn calibration_proposes_a_valid_rule_for_stale_state() {
    let mut results = build_results(10);
    let difference = build_difference("body.rating", Disposition::Unattributed(Suspect::State));
    add_verdict(&mut results, "GET /orders/{id}", vec![difference], Evidence::default());
    let change = build_report(&results, "").calibration.remove(0).change;
    let config: shadowtee_config::Config = toml::from_str(&change).unwrap();
    assert_eq!(config.compare.rules[0].to_string(), "use_control body.rating on GET /orders/{id}");
    assert!(!propose_change("status", Suspect::State, Evidence::default()).contains("use_control"));
}

#[test]
fn a_verdict_line_has_the_headers_of_its_request() {
    let (capture_id, session, timestamp) = Default::default();
    let kind = VerdictKind::Inconclusive(InconclusiveReason::SessionGap);
    let verdict = Verdict {
        capture_id,
        session,
        timestamp,
        route: CHECKOUT.into(),
        kind,
        differences: Vec::new(),
    };
    let headers = [("x-request-id", "r1"), ("via", "a"), ("via", "b")].into_iter().collect();
    let request = shadowtee_capture::Request { headers, ..Default::default() };
    let line = json!(VerdictLine::new(&verdict, Some(&request)));
    assert_eq!(line["headers"], json!({ "x-request-id": "r1", "via": "a, b" }));
    assert_eq!([&line["verdict"], &line["reason"]], ["inconclusive", "session_gap"]);
}
