//! A run's overview, and its sign-off report.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::response::Html;
use maud::{Markup, html};
use serde::Deserialize;
use shadowtee_capture::RunId;
use shadowtee_cluster::{Run, RunReport, RunState};
use shadowtee_report::{
    Group, Report, describe_difference, describe_group, format_count, format_ratio,
    format_status_change, render_gate_html, render_sections,
};

use super::difference::build_difference_url;
use super::ledger::render_ledger;
use super::nodes::render_problems;
use super::search::build_verdict_url;
use crate::Backend;
use crate::actions::DifferenceName;
use crate::auth::Access;
use crate::charts::{render_latency, render_legend, render_timeline, render_verdict_bar};
use crate::error::PageError;
use crate::layout::{Page, render_table};

/// Only the busiest routes get a latency plot.
const MAX_PLOT_COUNT: usize = 24;
/// A finding lists this many differences without a click.
const MAX_EXPANDED_GROUP_COUNT: usize = 5;

#[derive(Deserialize)]
pub struct OverviewOptions {
    /// The run to compare with. Default: the newest earlier one with verdicts on the same range.
    baseline: Option<RunId>,
}

pub async fn show_sign_off(
    State(backend): State<Arc<Backend>>,
    Path(id): Path<RunId>,
) -> Result<Html<String>, PageError> {
    Ok(Html(shadowtee_report::render_html(&backend.load_report(id).await?.1)))
}

/// Returns the report of the newest earlier run that covers the range of `run` and has verdicts. A
/// run that was cancelled is the last choice.
async fn load_default_baseline(
    backend: &Backend,
    run: &Run,
    runs: &[Run],
) -> Result<Option<Report>, PageError> {
    let range = run.get_range();
    let covers = |other: &&Run| other.id < run.id && other.get_range().intersect(range) == range;
    let mut candidates = Vec::from_iter(runs.iter().rev().filter(covers));
    candidates.sort_by_key(|other| other.state == RunState::Cancelled);
    for candidate in candidates {
        let (_, report) = backend.load_report(candidate.id).await?;
        if report.verdicts.conclusive() > 0 {
            return Ok(Some(report));
        }
    }
    Ok(None)
}

pub async fn show_overview(
    State(backend): State<Arc<Backend>>,
    Extension(access): Extension<Access>,
    Path(id): Path<RunId>,
    Query(options): Query<OverviewOptions>,
) -> Result<Page, PageError> {
    let (results, mut report) = backend.load_report(id).await?;
    let (run, runs) = (&results.run, backend.controller.list_runs().await?);
    let baseline = match options.baseline {
        Some(baseline) => Some(backend.load_report(baseline).await?.1),
        None => load_default_baseline(&backend, run, &runs).await?,
    };
    baseline.iter().for_each(|baseline| report.compare_with(baseline));
    let mut routes: Vec<_> = results.summary.routes.iter().collect();
    routes.sort_by_key(|(_, summary)| std::cmp::Reverse(summary.verdicts.total()));
    let unattributed_rows =
        report.unattributed_differences.iter().map(|group| render_group(id, group));
    let content = html! {
        (render_description(run, access))
        (render_problems(&results.problems))
        (render_gate_html(&report))
        (render_tiles(&results, &report))
        (render_sections(&report, &["Changes since the baseline"]))
        (render_baseline_form(id, &runs, baseline.map(|baseline| baseline.run.id)))
        div.columns {
            section { h2 { "Verdicts over time" } (render_timeline(&results.summary.timeline)) }
            section { h2 { "Ledger" } (render_ledger(&results.ledger)) }
        }
        h2 { "Differences, by first cause" }
        (render_differences(id, &report))
        (render_sections(&report, &["Refused destinations", "Uncompared effects", "Differences under concurrency"]))
        (render_sections(&report, &["Accepted differences"]))
        @if access == Access::Admin { (render_revocations(run)) }
        h2 { "Coverage" }
        (render_coverage(&report))
        (render_sections(&report, &["Inconclusive verdicts"]))
        h2 { "Latency" }
        (render_legend(&["production", "control", "candidate"]))
        div.plots { @for (route, summary) in routes.iter().take(MAX_PLOT_COUNT) { (render_latency(route, summary)) } }
        h2 { "Differences that are not blamed on the candidate" }
        (render_table(&GROUP_HEADERS, unattributed_rows, "None."))
        (render_sections(&report, &["Verdicts", "Schema changes", "How verdicts were reached", "Untested", "Unused rules"]))
    };
    Ok(Page::new(format!("Run {id}: {}", run.spec.candidate.name), content)
        .with_refresh(run.is_running()))
}

fn render_description(run: &Run, access: Access) -> Markup {
    html! {
        div.muted {
            (run.state) " · control " (run.spec.control.as_ref().map_or("none", |control| &control.name))
            " · " (run.start) " to " @if let Some(end) = run.end { (end) } @else { "now" }
            " · " a href={ "/runs/" (run.id) "/requests" } { "Search requests" }
            " · " a href={ "/runs/" (run.id) "/sign-off.html" } { "Sign-off report" } " "
            @if access == Access::Admin && run.end.is_none() {
                form action={ "/runs/" (run.id) "/stop" } { button { "Stop…" } }
            }
            @if access == Access::Admin && run.is_running() {
                form action={ "/runs/" (run.id) "/cancel" } { button { "Cancel…" } }
            }
        }
    }
}

fn render_baseline_form(id: RunId, runs: &[Run], baseline: Option<RunId>) -> Markup {
    html! {
        @if runs.len() > 1 {
            form {
                select name="baseline" aria-label="Baseline" {
                    @for run in runs.iter().rev().filter(|run| run.id != id) {
                        option value=(run.id) selected[baseline == Some(run.id)] { "Run " (run.id) ": " (run.spec.candidate.name) }
                    }
                }
                button { "Compare" }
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
            @for (name, count) in counts {
                div class={ "tile " (name) } {
                    strong { (format_count(count)) }
                    a href=(build_verdict_url(report.run.id, "", name)) { (name) }
                    ", " (format_ratio(count as f64 / verdicts.total().max(1) as f64))
                    @if name == "match" && report.rule_dependent_matches > 0 {
                        ", " (format_count(report.rule_dependent_matches)) " by rule"
                    }
                }
            }
            div.tile { strong { (results.get_lag().as_secs()) " s" } "lag" }
        }
    }
}

const GROUP_HEADERS: [&str; 4] = ["difference", "route", "requests", "last seen"];

fn render_group(run: RunId, group: &Group) -> Markup {
    html! {
        td { a href=(build_difference_url(run, group, 0)) { (describe_group(group)) } (format_status_change(&group.status_change)) }
        td { (group.location.route) }
        td.figure { (format_count(group.count)) }
        td.muted { (group.last_time) }
    }
}

fn render_differences(run: RunId, report: &Report) -> Markup {
    html! {
        @if report.differences.is_empty() {
            p.muted { @if report.verdicts.conclusive() == 0 { "No request has a conclusive verdict." } @else { "None found." } }
        }
        @for finding in report.list_findings() {
            @let group = finding.main_group();
            @let others = Vec::from_iter(finding.groups().skip(1).map(|group| render_group(run, group)));
            article {
                h3 { (finding.number) ". " a href=(build_difference_url(run, group, 0)) { (describe_group(group)) } (format_status_change(&group.status_change)) }
                p.muted { (group.location.route) " · " (format_count(group.count)) " requests · last seen " (group.last_time) }
                @if !others.is_empty() {
                    details open[others.len() <= MAX_EXPANDED_GROUP_COUNT] {
                        summary { (others.len()) " related differences" }
                        (render_table(&GROUP_HEADERS, others, ""))
                    }
                }
            }
        }
    }
}

fn render_revocations(run: &Run) -> Markup {
    html! {
        @for acceptance in &run.acceptances {
            div {
                form method="post" action={ "/runs/" (run.id) "/revoke" } {
                    (DifferenceName::new(&acceptance.location, acceptance.kind, &acceptance.status_change).render_input())
                    button { "Revoke" } (acceptance.location.route) " "
                    code { (describe_difference(&acceptance.location, acceptance.kind)) (format_status_change(&acceptance.status_change)) }
                }
            }
        }
        @for rule in &run.accepted_rules {
            div {
                form method="post" action={ "/runs/" (run.id) "/revoke" } {
                    input type="hidden" name="route" value=[&rule.route];
                    input type="hidden" name="field" value=(rule.field);
                    button { "Revoke" } code { (rule) }
                }
            }
        }
    }
}

fn render_coverage(report: &Report) -> Markup {
    let checks: HashMap<_, _> =
        report.gate.checks.iter().map(|check| (&check.name, check)).collect();
    let rows = report.routes.iter().map(|route| {
        let (verdicts, check) = (route.verdicts, checks.get(&route.route));
        html! {
            td { a href=(build_verdict_url(report.run.id, &route.route, "")) { (route.route) } }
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
