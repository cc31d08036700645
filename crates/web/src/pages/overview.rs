//! A run's overview, and its sign-off report.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, State};
use axum::response::Html;
use maud::{Markup, html};
use shadowtee_capture::RunId;
use shadowtee_cluster::{ReportLedger, Run, RunReport};
use shadowtee_report::{
    Group, Report, describe_group, format_count, format_ratio, render_sections,
};

use super::difference::build_difference_url;
use crate::Backend;
use crate::auth::Access;
use crate::charts::{
    render_bar, render_latency, render_legend, render_timeline, render_verdict_bar,
};
use crate::error::PageError;
use crate::layout::{Page, render_table};

/// Only the busiest routes get a latency plot.
const MAX_PLOT_COUNT: usize = 24;

pub async fn show_sign_off(
    State(backend): State<Arc<Backend>>,
    Path(id): Path<RunId>,
) -> Result<Html<String>, PageError> {
    let results = backend.controller.get_report(Some(id)).await?;
    Ok(Html(shadowtee_report::render_html(&Report::new(&results, &backend.compare))))
}

pub async fn show_overview(
    State(backend): State<Arc<Backend>>,
    Extension(access): Extension<Access>,
    Path(id): Path<RunId>,
) -> Result<Page, PageError> {
    let results = backend.controller.get_report(Some(id)).await?;
    let (run, report) = (&results.run, Report::new(&results, &backend.compare));
    let mut routes: Vec<_> = results.summary.routes.iter().collect();
    routes.sort_by_key(|(_, summary)| std::cmp::Reverse(summary.verdicts.total()));
    let unattributed_rows =
        report.unattributed_differences.iter().map(|group| render_group(id, group));
    let content = html! {
        (render_description(run, access))
        (super::nodes::render_problems(&results.problems))
        (render_tiles(&results, &report))
        div.columns {
            section { h2 { "Verdicts over time" } (render_timeline(&results.summary.timeline)) }
            section { h2 { "Ledger" } (render_flow(&results.ledger)) }
        }
        h2 { "Differences, by first cause" }
        (render_differences(id, &report))
        (render_sections(&report, &["Refused destinations", "Accepted differences"]))
        @if access == Access::Admin { (render_revocations(run)) }
        h2 { "Coverage" }
        (render_coverage(&report))
        h2 { "Latency" }
        (render_legend(&["production", "control", "candidate"]))
        div.plots { @for (route, summary) in routes.iter().take(MAX_PLOT_COUNT) { (render_latency(route, summary)) } }
        h2 { "Differences that are not blamed on the candidate" }
        (render_table(&GROUP_HEADERS, unattributed_rows, "None."))
        (render_sections(&report, &["Verdicts", "Schema changes", "Untested", "Unused rules"]))
    };
    Ok(Page::new(format!("Run {id}: {}", run.spec.candidate.name), content)
        .with_refresh(run.is_running()))
}

fn render_description(run: &Run, access: Access) -> Markup {
    html! {
        div.muted {
            (run.state) " · control " (run.spec.control.as_ref().map_or("none", |control| &control.name))
            " · " (run.start) " to " @if let Some(end) = run.end { (end) } @else { "now" }
            " · " a href={ "/runs/" (run.id) "/sign-off.html" } { "Sign-off report" } " "
            @if access == Access::Admin && run.end.is_none() {
                form method="post" action={ "/runs/" (run.id) "/stop" } { button { "Stop the run" } }
            }
        }
    }
}

fn render_tiles(results: &RunReport, report: &Report) -> Markup {
    let verdicts = report.verdicts;
    let counts = [
        ("match", verdicts.matches),
        ("mismatch", verdicts.mismatches),
        ("inconclusive", verdicts.inconclusive),
    ];
    html! {
        div.tiles {
            div class={ "tile " @if report.gate.passed { "match" } @else { "mismatch" } } {
                strong { @if report.gate.passed { "Passed" } @else { "Failed" } } "release gate"
            }
            @for (name, count) in counts {
                div class={ "tile " (name) } {
                    strong { (format_count(count)) }
                    (name) ", " (format_ratio(count as f64 / verdicts.total().max(1) as f64))
                }
            }
            div.tile { strong { (results.get_lag().as_secs()) " s" } "lag" }
        }
    }
}

/// Shows each term where it leaves the flow from copied to compared.
fn render_flow(ledger: &ReportLedger) -> Markup {
    let (before_saving, after_saving): (Vec<_>, Vec<_>) =
        ledger.dropped.iter().partition(|(reason, _)| !reason.is_after_saving());
    let build_drop_terms = |drops: Vec<(shadowtee_capture::DropReason, u64)>| {
        drops
            .into_iter()
            .map(|(reason, count)| (reason.as_str(), reason.description(), "dropped", count))
    };
    let terms = [("copied", "Eligible requests.", "kept", ledger.copied)]
        .into_iter()
        .chain(build_drop_terms(before_saving))
        .chain([
            ("in flight", "On the way to the log.", "waiting", ledger.in_flight),
            ("saved", "On two of three replicas.", "kept", ledger.saved),
        ])
        .chain(build_drop_terms(after_saving))
        .chain([
            ("pending", "Not replayed yet.", "waiting", ledger.pending),
            ("compared", "With a verdict.", "kept", ledger.compared),
        ]);
    let mut remaining_count = 0;
    let rows = terms.map(|(name, description, class, count)| {
        let is_stage = class == "kept";
        remaining_count = if is_stage { count } else { remaining_count.saturating_sub(count) };
        html! {
            tr.follow-on[!is_stage] title=(description) {
                td { (name) }
                td.figure { (format_count(count)) }
                td { (render_bar(&[(class, count)], if is_stage { 0 } else { remaining_count }, ledger.copied)) }
            }
        }
    });
    html! { table.flow { @for row in rows { (row) } } }
}

const GROUP_HEADERS: [&str; 4] = ["difference", "route", "requests", "last seen"];

fn render_group(run: RunId, group: &Group) -> Markup {
    html! {
        td { a href=(build_difference_url(run, group, 0)) { (describe_group(group)) } }
        td { (group.location.route) }
        td.figure { (format_count(group.count)) }
        td.muted { (group.last_time) }
    }
}

fn render_differences(run: RunId, report: &Report) -> Markup {
    html! {
        @if report.differences.is_empty() {
            p.muted { "None found." }
        } @else {
            table {
                tr { @for header in GROUP_HEADERS { th { (header) } } }
                @for cause in &report.differences {
                    tr { (render_group(run, &cause.group)) }
                    @for group in &cause.follow_on { tr.follow-on.muted { (render_group(run, group)) } }
                }
            }
        }
    }
}

fn render_revocations(run: &Run) -> Markup {
    html! {
        @for rule in &run.accepted_rules {
            div {
                form method="post" action={ "/runs/" (run.id) "/revoke" } {
                    input type="hidden" name="route" value=[&rule.route];
                    input type="hidden" name="field" value=(rule.field);
                    input type="hidden" name="reason" value=[&rule.reason];
                    button { "Revoke" } code { (rule) }
                }
            }
        }
    }
}

fn render_coverage(report: &Report) -> Markup {
    let rows = report.routes.iter().map(|route| {
        let verdicts = route.verdicts;
        let check = report.gate.checks.iter().find(|check| check.name == route.route);
        html! {
            td { (route.route) }
            @for count in [verdicts.matches, verdicts.mismatches, verdicts.inconclusive] { td.figure { (format_count(count)) } }
            td { (render_verdict_bar(verdicts)) }
            @match check.filter(|check| !check.failures.is_empty()) {
                Some(check) => td.problem title=(check.failures.join("\n")) { "fails" },
                None => td { "passes" },
            }
        }
    });
    render_table(
        &["route", "match", "mismatch", "inconclusive", "", "gate"],
        rows,
        "No route is declared.",
    )
}
