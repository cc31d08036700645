//! What a reader sees: the gate's status, the first page of the sign-off report, and masked values.

use shadowtee_capture::{DropReason, RunId, Timestamp};
use shadowtee_cluster::{RunReport, RunState};
use shadowtee_report::*;
use shadowtee_verdict::*;

use super::{
    CHECKOUT, add_verdict, add_wrong_total, build_difference, build_report, build_results,
};

/// Returns the text of the sign-off report before its signature line.
fn read_first_page(report: &Report) -> String {
    let html = render_html(report);
    let page = &html[html.find("<main").unwrap()..html.find(r#"<p class="signature">"#).unwrap()];
    page.split('<').filter_map(|part| Some(part.split_once('>')?.1)).collect()
}

fn add_regression(results: &mut RunReport, channel: Channel, field: &str, kind: DifferenceKind) {
    let difference =
        Difference { channel, kind, ..build_difference(field, Disposition::Regression) };
    add_verdict(results, CHECKOUT, vec![difference], Evidence::default());
}

#[test]
fn a_running_run_with_an_end_is_in_progress_and_never_passes() {
    for pending_count in [0, 5] {
        let mut results = build_results(100);
        (results.run.state, results.run.end) = (RunState::Running, Some(Timestamp(9)));
        results.ledger.pending = pending_count;
        let report = build_report(&results, "");
        assert_eq!((report.gate.passed, report.gate.status), (false, GateStatus::InProgress));
        assert!(render_gate(&report).starts_with("Release gate: in progress\n"));
        assert!(render_junit(&report).contains("the run has not finished"));
        add_wrong_total(&mut results);
        let result = build_report(&results, "").describe_result();
        assert_eq!(result, "in progress, with 1 finding so far");
    }
}

#[test]
fn a_replay_of_mismatches_never_passes_and_shows_what_is_gone() {
    let mut baseline = build_results(10);
    add_wrong_total(&mut baseline);
    let mut results = build_results(1);
    (results.run.id, results.run.spec.mismatches_of) = (RunId(2), Some(RunId(1)));
    results.ledger.dropped.add(DropReason::NotSelected, 20);
    (results.ledger.copied, results.ledger.saved) = (22, 22);
    let list_statuses = |results: &RunReport| {
        let mut report = build_report(results, "");
        report.compare_with(&build_report(&baseline, ""));
        Vec::from_iter(report.baseline.unwrap().changes.iter().map(|change| change.status))
    };
    let gate = build_report(&results, "").gate;
    assert_eq!((gate.passed, gate.status, gate.reasons.len()), (false, GateStatus::Partial, 1));
    assert_eq!(list_statuses(&results), [ChangeStatus::Gone; 2]);
    results.ledger.saved += 1;
    assert_eq!(list_statuses(&results), [ChangeStatus::Unconfirmed; 2]);
}

#[test]
fn the_first_page_says_in_words_what_happened_and_how_often() {
    use {Channel::*, DifferenceKind::*};
    for (channel, field, kind, expected) in [
        (Calls, "POST pay.test/charges", Repeated, "repeated the call POST pay.test/charges"),
        (
            Calls,
            "POST pay.test/charges body.cents",
            Missing,
            "omitted cents from the call POST pay.test/charges",
        ),
        (Calls, "a.test:80", Refused, "tried to contact the undeclared destination a.test:80"),
        (Response, "status", Changed, "answered with status 1000 instead of 1250"),
        (Response, "body.tip", Extra, "added tip to its response"),
        (Rows, "orders insert", Missing, "omitted the database insert on the table orders"),
        (Rows, "orders.total", Changed, "had a different orders.total in the database"),
        (Writes, "bus produce paid", Extra, "made an additional write bus produce paid"),
    ] {
        let mut results = build_results(10);
        add_regression(&mut results, channel, field, kind);
        let page = read_first_page(&build_report(&results, ""));
        assert!(
            page.contains(&format!("v2 {expected} in 1 of 11 requests to {CHECKOUT}.")),
            "{page}"
        );
    }
}

#[test]
fn the_first_page_is_dated_and_has_acceptances_and_untested_inputs_but_no_setting() {
    let mut results = build_results(9);
    results.created_at = "2027-01-07T12:00:00.5Z".parse().unwrap();
    add_regression(&mut results, Channel::Response, "body.tip", DifferenceKind::Extra);
    let rule =
        "rule = [{ action = 'accept', field = 'body.tip', kind = 'extra', reason = 'Tips' }]";
    let page = read_first_page(&build_report(&results, rule));
    for expected in [
        "Issued 2027-01-07 12:00:00 UTC",
        "Too few requests had a clear result on GET /orders/{id}. A route needs one for at least 10 requests, and for 90.00% of its requests.",
        "Accepted by a rule: Tips",
        "was not tested: POST /checkout (field delivery_mode), ",
    ] {
        assert!(page.contains(expected), "no {expected} in {page}");
    }
    assert!(!page.contains("min_"), "{page}");
    results.run.end = Some(results.created_at);
    let report = build_report(&results, &format!("{rule}\ngate.optional_routes = ['*']"));
    assert_eq!(report.describe_result(), "passed with 1 accepted difference");
    assert!(!render_text(&report).contains("None found"));
}

#[test]
fn the_first_page_says_how_many_requests_were_compared_and_why_the_others_were_not() {
    let mut results = build_results(15);
    (0..5).for_each(|_| add_wrong_total(&mut results));
    results.ledger.dropped.add(DropReason::UndeclaredRoute, 7);
    (results.ledger.copied, results.ledger.saved, results.ledger.pending) = (50, 43, 3);
    results.run.state = RunState::Running;
    results.problems = vec!["run 1: v2 exited\nloading\nno CURRENCY".into()];
    let page = read_first_page(&build_report(&results, ""));
    for expected in [
        "50 requests that production served",
        "40 of them were sent again",
        "30Same result75.00% of those compared10Different result25.00% of those compared",
        "10 of the 50 copied requests (20.00%) had no comparison: 7 dropped because the masking policy \
         declares no route for the request; 3 not replayed.",
        "run 1: v2 exited no CURRENCY",
    ] {
        assert!(page.contains(expected), "no {expected} in {page}");
    }
    (results.run.state, results.ledger.pending) = (RunState::Finished, 0);
    let page = read_first_page(&build_report(&results, ""));
    assert!(page.contains("80.00% of copied requests were compared, and 90.00% are required."));
}

#[test]
fn a_refusal_that_is_gone_is_listed_once() {
    let (mut baseline, destination) = (build_results(10), "a.test:80");
    add_regression(&mut baseline, Channel::Calls, destination, DifferenceKind::Refused);
    baseline.summary.add_refusal(Side::Candidate, destination, Some(CHECKOUT), Timestamp(1));
    let mut results = build_results(1);
    (results.run.id, results.run.spec.mismatches_of) = (RunId(2), Some(RunId(1)));
    let mut report = build_report(&results, "");
    report.compare_with(&build_report(&baseline, ""));
    let statuses = report.baseline.unwrap().changes.into_iter().map(|change| change.status);
    assert_eq!(Vec::from_iter(statuses), [ChangeStatus::Gone]);
}

#[test]
fn a_short_token_is_marked_only_in_its_own_field() {
    let mut results = build_results(10);
    results.run.policy.text += "[shared]\nkeep = ['body.count', 'header.x-step']";
    let headers = [("content-type", "application/json"), ("x-step", "5"), ("x-customer-id", "5")];
    let request = MessageView {
        start_line: "POST /orders/7?shop=8".into(),
        headers: headers.map(|(name, value)| (name.into(), value.into())).into(),
        body: r#"{"count":7,"user":5,"ids":[8,5]}"#.into(),
    };
    let difference = build_difference("body.total", Disposition::Regression);
    add_verdict(
        &mut results,
        CHECKOUT,
        vec![difference],
        Evidence { request, ..Evidence::default() },
    );
    let html = render_html(&build_report(&results, "")).replace("&quot;", "'");
    let html = html.replace(r#"<span class="masked" title="masked">"#, "«").replace("</span>", "»");
    for expected in [
        "POST /orders/«7»?shop=«8»",
        "x-step: 5\nx-customer-id: «5»",
        "{'count':7,'user':«5»,'ids':[«8»,«5»]}",
    ] {
        assert!(html.contains(expected), "no {expected} in {html}");
    }
}

#[test]
fn a_token_is_marked_wherever_it_appears_and_a_kept_value_is_not() {
    let mut results = build_results(10);
    results.run.policy.text +=
        "[shared]\nkeep = ['body.currency']\n[table.orders]\nkeep = ['state']";
    let request = MessageView {
        start_line: CHECKOUT.into(),
        headers: vec![("content-type".into(), "application/json".into())],
        body: r#"{"email":"xq@zk.test","currency":"gbp"}"#.into(),
    };
    let rows = vec!["INSERT orders state=paid, owner=Sqyq Ksch".into()];
    let evidence = Evidence {
        request,
        candidate: SideView { rows, ..SideView::default() },
        ..Evidence::default()
    };
    let difference = build_difference("body.email", Disposition::Regression);
    let difference = Difference { candidate: Some(r#""to xq@zk.test""#.into()), ..difference };
    add_verdict(&mut results, CHECKOUT, vec![difference], evidence);
    let html = render_html(&build_report(&results, ""));
    let html = html.replace(r#"<span class="masked" title="masked">"#, "«").replace("</span>", "»");
    for expected in [
        "<mark>&quot;to «xq@zk.test»&quot;</mark>",
        "&quot;gbp&quot;",
        "state=paid, owner=«Sqyq Ksch»",
    ] {
        assert!(html.contains(expected), "no {expected} in {html}");
    }
}

#[test]
fn a_refusal_and_an_added_column_are_each_listed_once() {
    let (mut results, destination) = (build_results(10), "a.test:80");
    add_regression(&mut results, Channel::Calls, destination, DifferenceKind::Refused);
    results.summary.add_refusal(Side::Candidate, destination, Some(CHECKOUT), Timestamp(1));
    let changes = ["added column a.b", "the candidate's migration added column a.b"];
    results.summary.add_schema_changes(&changes.map(String::from));
    let report = build_report(&results, "");
    let text = render_text(&report);
    assert_eq!([destination, changes[0]].map(|it| text.matches(it).count()), [1, 1], "{text}");
    assert_eq!((report.gate.reasons.len(), report.gate.missing_waivers.len()), (1, 1));
    // An attempt outside any request is part of no finding.
    results.summary.add_refusal(Side::Candidate, destination, None, Timestamp(2));
    let reasons = build_report(&results, "").gate.reasons;
    assert_eq!(reasons[1], "refusals: a.test:80 was refused 1 times");
}

#[test]
fn the_overflow_of_differences_neither_heads_a_finding_nor_joins_two() {
    let mut results = build_results(10);
    for route in [CHECKOUT, "GET /orders/{id}"] {
        let differences = [OVERFLOW_KEY.into(), format!("body.total_{}", route.len())]
            .map(|field| build_difference(&field, Disposition::Regression));
        let verdict = Verdict {
            capture_id: shadowtee_capture::CaptureId([route.len() as u8; 16]),
            session: shadowtee_capture::SessionId([route.len() as u8; 16]),
            timestamp: Timestamp(0),
            route: route.into(),
            kind: VerdictKind::Mismatch,
            differences: differences.into(),
        };
        results.summary.add(&verdict.into());
    }
    let report = build_report(&results, "");
    let fields = report.list_findings().into_iter().map(|it| &it.main_group().location.field);
    assert_eq!(Vec::from_iter(fields), ["body.total_16", "body.total_14"]);
}
