//! What the gate refuses although every verdict may be a match, and what an acceptance covers.

use shadowtee_capture::{CaptureId, ProducerId, SessionId};
use shadowtee_cluster::Acceptance;
use shadowtee_config::Config;

use super::*;

const CHARGE: &str = "POST pay.test/v1/charges";

fn build_regression(channel: Channel, field: &str, kind: DifferenceKind) -> Difference {
    Difference { channel, kind, ..build_difference(field, Disposition::Regression) }
}

fn build_comparison(session_byte: u8, route: &str, differences: Vec<Difference>) -> Comparison {
    let kind = if differences.is_empty() { VerdictKind::Match } else { VerdictKind::Mismatch };
    let (session, timestamp) = (SessionId([session_byte; 16]), Timestamp(session_byte.into()));
    let capture_id = CaptureId::new(ProducerId([session_byte; 8]), route.len() as u64);
    let route = route.into();
    Verdict { capture_id, session, timestamp, route, kind, differences }.into()
}

/// Parses what a failed gate asks the user to paste, with `reason` filled in.
fn paste_waivers(report: &Report, reason: &str) -> CompareConfig {
    let text = render_gate(report).replace("reason = \"\"", &format!("reason = {reason:?}"));
    let snippet = &text[text.find("[[").unwrap()..text.find("Evaluated with").unwrap()];
    toml::from_str::<Config>(snippet).unwrap().compare
}

/// Returns the report under the rule that is offered for the first group that `selects` accepts.
fn paste_accept_rule(results: &RunReport, selects: impl Fn(&Group) -> bool) -> Report {
    let report = build_report(results, "");
    let mut groups = report.differences.iter().map(|cause| &cause.group);
    let rule = format_accept_rule(groups.find(|group| selects(group)).unwrap());
    let rule = rule.replace("reason = \"\"", "reason = 'Intended'");
    Report::new(results, &toml::from_str::<Config>(&rule).unwrap().compare)
}

fn list_open_fields(report: &Report) -> Vec<String> {
    let groups = report.differences.iter().map(|cause| &cause.group);
    let format_group = |group: &Group| match &group.status_change {
        Some(change) => format!("{} from {change}", group.location.field),
        None => group.location.field.clone(),
    };
    groups.map(format_group).collect()
}

fn add_status_change(results: &mut RunReport, reference: &str, candidate: &str) {
    let (control, candidate) = (Some(reference.into()), Some(candidate.into()));
    let difference = build_difference("status", Disposition::Regression);
    let difference = Difference { control, candidate, ..difference };
    add_verdict(results, CHECKOUT, vec![difference], Evidence::default());
}

#[test]
fn an_accepted_status_covers_no_other_status() {
    let mut results = build_results(10);
    (0..10).for_each(|_| add_status_change(&mut results, "200", "201"));
    add_status_change(&mut results, "200", "500");
    add_status_change(&mut results, "404", "201");
    let by_rule = paste_accept_rule(&results, |group| group.count == 10);
    let other_rule = "rule = [{ action = 'accept', field = '*01', reason = 'r' }]";
    assert!(build_report(&results, other_rule).accepted_differences.is_empty());
    let group = by_rule.accepted_differences[0].group.clone();
    results.run.acceptances.push(Acceptance {
        location: group.location,
        kind: group.kind,
        status_change: group.status_change,
        reason: "Created".into(),
        approver: String::new(),
        time: Timestamp(0),
    });
    for report in [by_rule, build_report(&results, "")] {
        assert_eq!(list_open_fields(&report), ["status from 200 to 500", "status from 404 to 201"]);
        assert!(render_text(&report).contains("status changed from 200 to 201"));
    }
}

#[test]
fn the_rule_for_a_field_with_an_asterisk_accepts_no_other_field() {
    let mut results = build_results(10);
    let fields = ["body.*", "body.a", r"body.b\*", r"body.b\c"];
    let differences = fields.map(|field| build_difference(field, Disposition::Regression));
    add_verdict(&mut results, CHECKOUT, differences.into(), Evidence::default());
    for field in fields {
        let report = paste_accept_rule(&results, |group| group.location.field == field);
        assert_eq!(report.accepted_differences.len(), 1, "{field}");
    }
}

#[test]
fn a_rule_with_a_kind_accepts_no_unlisted_difference_and_ends_with_its_removal() {
    let mut results = build_results(10);
    let differences = ["body.new", OVERFLOW_KEY]
        .map(|field| build_regression(Channel::Response, field, DifferenceKind::Extra));
    add_verdict(&mut results, CHECKOUT, differences.into(), Evidence::default());
    let config = "rule = [{ action = 'accept', field = '*', kind = 'extra', reason = 'r' }]";
    results.run.spec.compare = toml::from_str(config).unwrap();
    assert_eq!(list_open_fields(&build_report(&results, config)), [OVERFLOW_KEY]);
    assert_eq!(list_open_fields(&build_report(&results, "")), ["body.new", OVERFLOW_KEY]);
}

#[test]
fn each_uncompared_effect_of_either_side_fails_the_gate_until_its_waiver_is_pasted() {
    let kinds = UncomparedKind::ALL.iter().filter(|&&kind| kind != UncomparedKind::Telemetry);
    for (&kind, &side) in kinds.flat_map(|kind| [kind; 2]).zip(Side::ALL.iter().cycle()) {
        let (mut results, name) = (build_results(10), r#"a "quoted" \ name"#);
        results.summary.add_uncompared_effect(side, kind, name, 3);
        assert_eq!(list_failed_checks(&results, ""), ["uncompared effects"], "{side} {kind}");
        let report = build_report(&results, "");
        assert!(report.gate.reasons[0].contains(name), "{:?}", report.gate.reasons);
        assert!(paste_waivers(&report, " ").validate().is_err());

        let waivers = paste_waivers(&report, "Checked in staging");
        let report = Report::new(&results, &waivers);
        assert!(report.gate.passed);
        assert!(render_html(&report).contains("Checked in staging"));
        assert_eq!(report.unused_rules, ["ignore body.debug"]);

        let other_side = if side == Side::Control { Side::Candidate } else { Side::Control };
        let other_kind = *UncomparedKind::ALL.iter().find(|&&other| other != kind).unwrap();
        for (side, kind, name) in
            [(other_side, kind, name), (side, other_kind, name), (side, kind, "b")]
        {
            let mut results = build_results(10);
            results.summary.add_uncompared_effect(side, kind, name, 1);
            let report = Report::new(&results, &waivers);
            assert!(!report.gate.passed, "{side} {kind} {name}");
            assert!(report.unused_rules[1].starts_with("waiver of"));
        }
    }
}

#[test]
fn telemetry_is_waived_by_its_declaration_and_listed_in_the_sign_off_report() {
    let (mut results, url) = (build_results(10), "http://collector.test:4318");
    results.summary.add_uncompared_effect(Side::Candidate, UncomparedKind::Telemetry, url, 3);
    let report = build_report(&results, "");
    assert!(report.gate.passed, "{:?}", report.gate.reasons);
    let html = render_html(&report);
    assert!(html.contains(url) && html.contains("receives only telemetry"), "{html}");
}

#[test]
fn one_request_whose_difference_is_unexplained_fails_the_gate() {
    use shadowtee_verdict::InconclusiveReason::{NotReproduced, State};
    for (reason, is_passing) in [(State, true), (NotReproduced, false)] {
        let mut results = build_results(100);
        let route = results.summary.routes.keys().next().unwrap().clone();
        let mut comparison = build_comparison(1, &route, Vec::new());
        comparison.verdict.kind = VerdictKind::Inconclusive(reason);
        results.summary.add(&comparison);
        assert_eq!(build_report(&results, "").gate.passed, is_passing, "{reason}");
    }
}

#[test]
fn a_run_of_a_release_that_replayed_concurrently_fails_the_gate_with_a_request_to_replay() {
    fn get_route(results: &mut RunReport) -> &mut RouteSummary {
        results.summary.routes.get_mut(CHECKOUT).unwrap()
    }
    let changes: [fn(&mut RunReport); 5] = [
        |results| results.run.spec.control = None,
        |results| get_route(results).stages = [(Stage::Concurrent, 10)].into(),
        |results| get_route(results).stages.clear(),
        |results| get_route(results).unreproduced.candidate = 1,
        |results| {
            get_route(results).inconclusive_reasons = [(InconclusiveReason::Budget, 1)].into()
        },
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut results = build_results(10);
        apply_change(&mut results);
        let [reason] = &build_report(&results, "").gate.reasons[..] else { panic!("{index}") };
        assert!(reason.ends_with("replay its range with `run start --range-of 1`"), "{reason}");
    }
}

#[test]
fn a_refusal_of_either_side_is_shown_in_every_format_and_fails_the_gate() {
    for &side in Side::ALL {
        let mut results = build_results(10);
        results.summary.add_refusal(side, "db.production.test:5432", None, Timestamp(1));
        let report = build_report(&results, "");
        let section = render_sections(&report, &["Refused destinations"]).into_string();
        for text in [render_text(&report), render_html(&report), section] {
            let (_, rest) = text.split_once("Refused destinations").expect(&text);
            assert!(rest.contains("db.production.test:5432"), "{text}");
        }
        assert_eq!(list_failed_checks(&results, ""), ["refusals"]);
        assert!(Report::new(&results, &paste_waivers(&report, "Telemetry")).gate.passed);
    }
}

#[test]
fn an_acceptance_covers_one_kind_at_one_location_and_nothing_inside() {
    let repeated = build_regression(Channel::Calls, CHARGE, DifferenceKind::Repeated);
    let location = GroupKey::new(CHECKOUT, &repeated).location;
    let mut results = build_results(10);
    let amount_field = format!("{CHARGE} body.amount");
    for (route, difference) in [
        (CHECKOUT, repeated.clone()),
        ("GET /orders/{id}", repeated),
        (CHECKOUT, build_regression(Channel::Calls, CHARGE, DifferenceKind::Missing)),
        (CHECKOUT, build_regression(Channel::Calls, &amount_field, DifferenceKind::Changed)),
        (CHECKOUT, build_regression(Channel::Calls, &amount_field, DifferenceKind::Repeated)),
    ] {
        add_verdict(&mut results, route, vec![difference], Evidence::default());
    }
    let kind = DifferenceKind::Repeated;
    let by_rule = paste_accept_rule(&results, |it| it.location == location && it.kind == kind);
    let (reason, approver) = ("Retry".into(), "release manager".into());
    results.run.acceptances.push(Acceptance {
        location,
        kind,
        status_change: None,
        reason,
        approver,
        time: Timestamp(0),
    });
    let by_acceptance = build_report(&results, "");
    for report in [&by_rule, &by_acceptance] {
        assert_eq!((report.accepted_differences.len(), report.differences.len()), (1, 4));
        assert_eq!(report.accepted_differences[0].group.kind, kind);
    }
    let html = render_html(&by_acceptance);
    assert!(html.contains("release manager") && html.contains(r#""at">1970-01-01T00:00:00"#));
}

#[test]
fn the_gate_counts_each_of_many_routes_and_says_when_it_cannot() {
    let mut results = build_results(10);
    let add_routes = |results: &mut RunReport, indexes: std::ops::Range<usize>| {
        let routes = indexes.map(|index| format!("GET /r{index}"));
        routes.for_each(|route| results.summary.add(&build_comparison(0, &route, vec![])));
    };
    results.run.policy.text += "[inbound.'GET /r1999']\n";
    add_routes(&mut results, 0..2000);
    assert_eq!(list_failed_checks(&results, "gate.min_comparisons_per_route = 1"), [""; 0]);
    add_routes(&mut results, 2000..MAX_ROUTE_COUNT);
    let [reason] = &build_report(&results, "").gate.reasons[..] else { panic!() };
    assert!(reason.contains("more routes than its summary counts"), "{reason}");
}

#[test]
fn the_report_explains_inconclusive_verdicts_and_separates_matches_by_rule() {
    let mut results = build_results(10);
    let difference = build_difference("body.eta", Disposition::Unattributed(Suspect::Masking));
    let mut masked = build_comparison(0, CHECKOUT, vec![difference]);
    masked.verdict.kind = VerdictKind::Inconclusive(InconclusiveReason::Masking);
    results.summary.add(&Comparison { stage: Stage::Session, ..masked });
    results
        .summary
        .add(&Comparison { relies_on_rule: true, ..build_comparison(0, CHECKOUT, vec![]) });
    let report = build_report(&results, "");
    let text = Vec::from_iter(render_text(&report).split_whitespace()).join(" ");
    let advice = get_advice(InconclusiveReason::Masking);
    let fields = format!("{advice} - POST /checkout response body.eta (1)");
    for expected in [
        &fields,
        "by rule 1 4.55%",
        "matches by rule GET /orders/{id} 10 0 0 POST /checkout 11 1 1",
    ] {
        assert!(text.contains(expected), "{expected} is not in {text}");
    }
}

#[test]
fn the_symptoms_of_one_regression_are_one_finding_and_one_gate_line() {
    let mut results = build_results(10);
    let change = |channel, field| build_regression(channel, field, DifferenceKind::Changed);
    for session in 1..=5 {
        let symptoms = vec![
            change(Channel::Response, "body.order.total"),
            change(Channel::Rows, "orders.subtotal"),
            build_regression(Channel::Calls, CHARGE, DifferenceKind::Repeated),
        ];
        results.summary.add(&build_comparison(session, CHECKOUT, symptoms));
    }
    for (session, field) in [(2, "body.item_count"), (8, "body.data.order.total"), (9, "body.eta")]
    {
        let differences = vec![change(Channel::Response, field)];
        results.summary.add(&build_comparison(session, "GET /orders/{id}", differences));
    }
    let report = build_report(&results, "");
    let expected = [
        "POST /checkout: response: body.order.total changed in 5 requests, and 3 more on 2 routes",
        "POST /checkout: calls: POST pay.test/v1/charges repeated in 5 requests",
        "GET /orders/{id}: response: body.eta changed in 1 request",
    ];
    assert_eq!(report.gate.reasons, expected);
    assert!(render_text(&report).contains("also GET /orders/{id}  response: body.item_count"));
    assert_eq!(report.gate.checks.iter().flat_map(|check| &check.failures).count(), 6);
}

#[test]
fn shared_sessions_combine_rare_differences_but_not_those_of_every_request() {
    for (match_count, expected_count) in [(10, 1), (0, 2)] {
        let mut results = build_results(match_count);
        for (route, field, sessions) in
            [(CHECKOUT, "body.a", 1..4), ("GET /orders/{id}", "body.b", 2..5)]
        {
            for session in sessions {
                let differences = vec![build_difference(field, Disposition::Regression)];
                results.summary.add(&build_comparison(session, route, differences));
            }
        }
        assert_eq!(build_report(&results, "").list_findings().len(), expected_count);
    }
}

#[test]
fn a_message_on_the_wrong_topic_is_one_finding_apart_from_the_rest_of_its_session() {
    let mut results = build_results(10);
    for session in 1..4 {
        let differences = vec![build_difference("body.total", Disposition::Regression)];
        results.summary.add(&build_comparison(session, "GET /orders/{id}", differences));
        let differences = vec![
            build_regression(Channel::Writes, "bus produce orders", DifferenceKind::Missing),
            build_regression(Channel::Writes, "bus produce orders.v2", DifferenceKind::Extra),
        ];
        results.summary.add(&build_comparison(session, CHECKOUT, differences));
    }
    assert_eq!(build_report(&results, "").list_findings().len(), 2);
}

#[test]
fn a_baseline_tells_what_went_away_from_what_was_not_tested() {
    let build = |differences: &[(&str, &str)], config| {
        let mut results = build_results(10);
        for (route, field) in differences {
            let difference = build_difference(field, Disposition::Regression);
            add_verdict(&mut results, route, vec![difference], Evidence::default());
        }
        build_report(&results, config)
    };
    let old = [(CHECKOUT, "a"), (CHECKOUT, "b"), (CHECKOUT, "c"), ("GET /orders/{id}", "d")];
    let accept = "rule = [{ action = 'accept', field = 'c', reason = 'r' }]";
    let mut report = build(&[(CHECKOUT, "b"), (CHECKOUT, "c"), (CHECKOUT, "e")], accept);
    report.compare_with(&build(&old, ""));
    let changes = report.baseline.unwrap().changes.into_iter();
    let changes =
        changes.map(|change| format!("{:?} {}", change.status, &change.description[10..11]));
    assert_eq!(
        Vec::from_iter(changes),
        ["New e", "Remains b", "Unconfirmed d", "Accepted c", "Gone a"]
    );
}

#[test]
fn a_run_whose_totals_may_lack_requests_fails_the_gate() {
    let mut results = build_results(10);
    results.ledger.unreported_estimate = Some(1);
    assert_eq!(list_failed_checks(&results, ""), [""; 0]);
    results.ledger.unreported_estimate = Some(900);
    assert!(build_report(&results, "").gate.reasons[0].contains("about 900 that a silent agent"));
    results.ledger.unreported_estimate = None;
    results.ledger.purged_through = Some(Timestamp(1));
    assert!(build_report(&results, "").gate.reasons[0].contains("retention had purged"));
}

#[test]
fn a_baseline_lists_accepted_differences_and_takes_no_wrong_status_for_a_fix() {
    let config = "rule = [{ action = 'accept', field = 'body.total', reason = 'r' }]";
    let [mut with_total, mut with_status, fixed] = [10, 10, 11].map(build_results);
    let difference = build_difference("body.total", Disposition::Regression);
    add_verdict(&mut with_total, CHECKOUT, vec![difference], Evidence::default());
    add_status_change(&mut with_status, "200", "500");
    let statuses = [&with_total, &with_status, &fixed].map(|results| {
        let mut report = build_report(results, config);
        report.compare_with(&build_report(&with_total, config));
        let mut changes = report.baseline.unwrap().changes.into_iter();
        changes.find(|change| change.description.contains("body.total")).unwrap().status
    });
    assert_eq!(statuses, [ChangeStatus::Accepted, ChangeStatus::Unconfirmed, ChangeStatus::Gone]);
}

#[test]
fn a_baseline_tells_one_change_of_a_status_from_another() {
    let [baseline, mut report] = ["201", "500"].map(|status| {
        let mut results = build_results(10);
        add_status_change(&mut results, "200", status);
        build_report(&results, "")
    });
    report.compare_with(&baseline);
    let changes = report.baseline.unwrap().changes.into_iter();
    assert_eq!(
        Vec::from_iter(changes.map(|change| format!("{:?} {}", change.status, change.description))),
        [
            "New response: status changed from 200 to 500",
            "Gone response: status changed from 200 to 201"
        ]
    );
}

#[test]
fn one_lost_verdict_fails_the_gate() {
    let mut results = build_results(100);
    assert!(build_report(&results, "").gate.passed);
    results.ledger.lost_verdict_count = Some(1);
    assert!(!build_report(&results, "").gate.passed);
}

#[test]
fn pending_requests_fail_the_gate_unless_they_are_the_newest_of_a_healthy_live_run() {
    use shadowtee_cluster::RunState::{Cancelled, Finished, Running};
    for (state, end, problem, is_passed) in [
        (Running, None, "log-2 is unreachable", true),
        (Running, None, "run 1: 1 of 1 partitions make no progress", false),
        (Running, None, "run 1, slots 0..4096: the candidate exited", false),
        (Running, Some(Timestamp(9)), "", false),
        (Cancelled, None, "", false),
        (Finished, Some(Timestamp(9)), "", false),
    ] {
        let mut results = build_results(100);
        (results.run.state, results.run.end) = (state, end);
        (results.ledger.pending, results.problems) = (1, vec![problem.into()]);
        assert_eq!(build_report(&results, "").gate.passed, is_passed, "{state} {end:?} {problem}");
    }
}

#[test]
fn a_race_fails_its_route_until_a_rule_accepts_its_field() {
    let (mut results, mut commit) = (build_results(10), RunSummary::default());
    commit.get_race_entry(CHECKOUT).checked_count = 3;
    results.summary.merge(&commit);
    assert!(list_failed_checks(&results, "gate.optional_routes = ['*']").is_empty());
    commit.get_race_entry(CHECKOUT).add_race(Race {
        channel: Channel::Rows,
        field: "dishes.stock".into(),
        kind: DifferenceKind::Changed,
        serial_value: Some("898".into()),
        overlapped_value: Some("899".into()),
        request_ids: Default::default(),
        other_route: CHECKOUT.into(),
    });
    (0..2).for_each(|_| results.summary.merge(&commit));
    assert_eq!(list_failed_checks(&results, "gate.optional_routes = ['*']"), [CHECKOUT]);
    let report = build_report(&results, "gate.optional_routes = ['*']");
    let ([reason], text) = (&report.gate.reasons[..], render_text(&report)) else {
        panic!("expected one reason in {:?}", report.gate.reasons)
    };
    assert!(reason.contains("concurrency regression: rows dishes.stock changed"), "{reason}");
    assert!(text.contains("Race check") && text.contains("899"), "{text}");
    let config = "gate.optional_routes = ['*']
        rule = [{ action = 'accept', field = 'dishes.stock', kind = 'changed', reason = 'Estimate' }]";
    let report = build_report(&results, config);
    assert!(report.gate.passed, "{:?}", report.gate.reasons);
    assert!(!report.unused_rules.iter().any(|rule| rule.contains("dishes.stock")));
    let route = report.routes.iter().find(|route| route.route == CHECKOUT).unwrap();
    assert_eq!((route.race_check.checked_count, route.has_concurrency_regression), (9, false));
}

#[test]
fn a_route_that_changes_rows_needs_a_checked_pair() {
    use shadowtee_cluster::RunState::{Finished, Running};
    let cases = [
        ("skipped", Running, (2, 2, 0), false),
        ("skipped", Finished, (2, 2, 0), false),
        ("one checked", Finished, (3, 2, 1), true),
        ("no row changed", Finished, (0, 2, 0), true),
    ];
    for (name, state, (planned_write_count, skipped_count, checked_count), expected) in cases {
        let mut results = build_results(10);
        results.run.state = state;
        *results.summary.get_race_entry(CHECKOUT) =
            RaceSummary { planned_write_count, skipped_count, checked_count, races: Vec::new() };
        assert_eq!(build_report(&results, "").gate.passed, expected, "{name}");
    }
}

#[test]
fn skipped_pairs_are_listed_as_untested_if_another_route_that_changes_rows_was_checked() {
    let mut results = build_results(10);
    let checks = RaceSummary { planned_write_count: 2, ..RaceSummary::default() };
    *results.summary.get_race_entry("GET /orders/{id}") =
        RaceSummary { checked_count: 2, ..checks.clone() };
    *results.summary.get_race_entry(CHECKOUT) = RaceSummary { skipped_count: 2, ..checks };
    let report = build_report(&results, "");
    assert!(report.gate.passed);
    let expected = format!("{CHECKOUT} changes rows, and was not checked for races.");
    assert!(report.untested.contains(&expected), "{:?}", report.untested);
}

#[test]
fn a_rare_path_passes_if_the_control_takes_it_too_and_not_significantly_less_often() {
    // The numbers of the candidate's and the control's requests, and of the control's on another route.
    for (channel, counts, is_rare_path, expected) in [
        (Channel::Rows, [1, 0, 0], true, false),
        (Channel::Rows, [2, 1, 0], true, true),
        (Channel::Rows, [2, 1, 0], false, false),
        (Channel::Rows, [2, 0, 1], true, true),
        (Channel::Response, [2, 0, 1], true, false),
        (Channel::Rows, [9, 1, 0], true, false),
        (Channel::Rows, [6, 0, 50], true, false),
    ] {
        let mut results = build_results(10);
        let sources =
            [(Side::Candidate, CHECKOUT), (Side::Control, CHECKOUT), (Side::Control, "GET /b")];
        for ((side, route), count) in sources.into_iter().zip(counts) {
            let mut comparison = build_comparison(0, route, vec![]);
            comparison.rare_paths.push(RarePath { channel, hash: 1, side });
            if side == Side::Candidate {
                comparison.verdict.kind =
                    VerdictKind::Inconclusive(InconclusiveReason::NotReproduced);
                comparison.has_only_rare_paths = is_rare_path;
            }
            (0..count).for_each(|_| results.summary.add(&comparison));
        }
        let failed_checks = list_failed_checks(&results, "gate.optional_routes = ['*']");
        assert_eq!(failed_checks.is_empty(), expected, "{channel} {counts:?} {is_rare_path}");
    }
}

#[test]
fn a_match_without_productions_state_is_not_conclusive_in_a_run_with_a_change_log() {
    use Stage::{LostState, PointInTime, Session, Stalled};
    for (counts, lost_count, is_passed) in [
        ([(Session, 20), (Session, 0)], 0, true),
        ([(PointInTime, 18), (LostState, 2)], 2, true),
        ([(PointInTime, 17), (LostState, 3)], 3, false),
        ([(PointInTime, 17), (Session, 3)], 3, false),
        ([(LostState, 20), (Session, 0)], 20, false),
        ([(PointInTime, 18), (Stalled, 2)], 2, true),
        ([(PointInTime, 10), (Stalled, 10)], 10, false),
        ([(Stalled, 20), (Session, 0)], 20, false),
    ] {
        let mut results = build_results(0);
        for stage in counts.into_iter().flat_map(|(stage, count)| vec![stage; count]) {
            results.summary.add(&Comparison { stage, ..build_comparison(0, CHECKOUT, vec![]) });
            results.ledger.compared += 1;
        }
        let report = build_report(&results, "gate.optional_routes = ['*orders*']");
        assert_eq!(report.gate.passed, is_passed, "{counts:?}: {:?}", report.gate.reasons);
        let sentence = format!("For {lost_count} requests to <code>{CHECKOUT}</code>");
        assert_eq!(render_html(&report).contains(&sentence), lost_count > 0, "{counts:?}");
    }
}
