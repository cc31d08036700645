//! A run's overview, and its sign-off report.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::response::Html;
use maud::{Markup, html};
use serde::Deserialize;
use shadowtee_capture::RunId;
use shadowtee_cluster::{Run, RunState};
use shadowtee_report::{
    GateStatus, Group, Report, describe_group, explain_group, format_count, format_delay,
    format_ratio, render_gate_html, render_sections,
};

use super::acceptances::render_acceptances;
use super::difference::build_difference_url;
use super::ledger::render_ledger;
use super::nodes::render_problems;
use super::progress::render_progress;
use super::replay::render_replay_form;
use super::search::build_verdict_url;
use crate::Backend;
use crate::auth::Access;
use crate::charts::{render_latency, render_legend, render_timeline, render_verdict_bar};
use crate::error::PageError;
use crate::layout::{Page, render_table};

/// Only the busiest routes get a latency plot.
const MAX_PLOT_COUNT: usize = 24;
/// A finding lists this many differences without a click.
const MAX_EXPANDED_GROUP_COUNT: usize = 5;

/// Only this many runs, the newest, are offered as the baseline.
const MAX_BASELINE_COUNT: usize = 8;

#[derive(Deserialize)]
pub struct OverviewOptions {
    /// The run to compare with. Default: see [`load_default_baseline`].
    baseline: Option<RunId>,
    /// Whether each finding lists all its differences.
    #[serde(default)]
    is_expanded: bool,
}

pub async fn show_sign_off(
    State(backend): State<Arc<Backend>>,
    Path(id): Path<RunId>,
) -> Result<Html<String>, PageError> {
    Ok(Html(shadowtee_report::render_html(&backend.load_report(id).await?.1)))
}

/// Returns the report of the newest earlier run that covers the range of `run` and has verdicts. The
/// run that it replays is the first choice, and a cancelled or partial run is the last.
async fn load_default_baseline(
    backend: &Backend,
    run: &Run,
    runs: &[Run],
) -> Result<Option<Report>, PageError> {
    let range = run.get_range();
    let covers = |other: &&Run| other.id < run.id && other.get_range().intersect(range) == range;
    let mut candidates = Vec::from_iter(runs.iter().rev().filter(covers));
    candidates.sort_by_key(|other| {
        let is_incomplete =
            other.state == RunState::Cancelled || other.spec.mismatches_of.is_some();
        (
            run.spec.mismatches_of != Some(other.id),
            is_incomplete,
            run.spec.range_of != Some(other.id),
        )
    });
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
    let baseline_query = options.baseline.map(|baseline| format!("&baseline={baseline}"));
    let expansion_url = format!("?is_expanded=true{}", baseline_query.unwrap_or_default());
    let content = html! {
        (render_description(run, access))
        @if let Some(progress) = &results.progress { (render_progress(progress)) }
        (render_problems(&results.problems))
        (render_gate_html(&report))
        (render_tiles(&report))
        (render_sections(&report, &["Changes since the baseline"]))
        (render_baseline_links(id, &runs, baseline.map(|baseline| baseline.run.id)))
        h2 { "Differences, by first cause" }
        (render_differences(&report, (!options.is_expanded).then_some(&*expansion_url)))
        (render_sections(&report, &["Refused destinations", "Uncompared effects", "Cost of a request", "Race check"]))
        (render_acceptances(run, &report, access))
        @if access == Access::Admin && !run.is_running() { (render_replay_form(&results, &runs)) }
        div.columns {
            section { h2 { "Verdicts over time" } (render_timeline(&results.summary.timeline)) }
            section { h2 { "Ledger" } (render_ledger(&results.ledger)) }
        }
        h2 { "Coverage" }
        (render_coverage(&report))
        (render_sections(&report, &["Inconclusive verdicts"]))
        h2 { "Latency" }
        (render_legend(&["production", "control", "candidate"]))
        div.plots { @for (route, summary) in routes.iter().take(MAX_PLOT_COUNT) { (render_latency(route, summary, results.summary.costs.get(*route))) } }
        h2 { "Differences that are not blamed on the candidate" }
        (render_table(&GROUP_HEADERS, unattributed_rows, "None."))
        (render_sections(&report, &["Verdicts", "Schema changes", "How verdicts were reached", "Untested", "Unused rules"]))
    };
    Ok(Page::new(format!("Run {id}: {}", run.spec.candidate.name), content)
        .with_refresh(run.is_running()))
}

fn render_description(run: &Run, access: Access) -> Markup {
    html! {
        div.muted.description {
            (run.describe_state()) " · control " (run.spec.control.as_ref().map_or("none", |control| &control.name))
            " · " (run.start) " to " @if let Some(end) = run.end { (end) } @else { "now" }
            @if let Some(id) = run.spec.mismatches_of { " · only the sessions that mismatched in " a href={ "/runs/" (id) } { "run " (id) } }
            " · " a href={ "/runs/" (run.id) "/requests" } { "Search requests" }
            " · " a href={ "/runs/" (run.id) "/sign-off.html" } { "Sign-off report" } " "
            @if access == Access::Admin && !run.is_running() { "· " a href="#replay" { "Replay" } }
            @if access == Access::Admin && run.end.is_none() {
                form action={ "/runs/" (run.id) "/stop" } { button { "Stop…" } }
            }
            @if access == Access::Admin && run.is_running() {
                form action={ "/runs/" (run.id) "/cancel" } { button { "Cancel…" } }
            }
        }
    }
}

/// Links keep their choice in the URL, where a reload cannot reset it.
fn render_baseline_links(id: RunId, runs: &[Run], baseline: Option<RunId>) -> Markup {
    let others = runs.iter().rev().filter(|run| run.id != id).enumerate();
    let others =
        others.filter(|(index, run)| *index < MAX_BASELINE_COUNT || baseline == Some(run.id));
    html! {
        @if runs.len() > 1 {
            p.muted {
                "Compare with"
                @for (_, run) in others {
                    " · " a href={ "?baseline=" (run.id) } aria-current=[(baseline == Some(run.id)).then_some("true")] { "Run " (run.id) ": " (run.spec.candidate.name) }
                }
            }
        }
    }
}

fn render_tiles(report: &Report) -> Markup {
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
                    @if report.run.state == RunState::Running { " so far" }
                    @if name == "match" && report.rule_dependent_matches > 0 {
                        ", " (format_count(report.rule_dependent_matches)) " by rule"
                    }
                }
            }
            @if let Some(delay) = report.verdict_delay { div.tile { strong.delay { (format_delay(delay)) } "verdict delay" } }
        }
    }
}

const GROUP_HEADERS: [&str; 4] = ["difference", "route", "requests", "last seen"];
const RELATED_GROUP_HEADERS: [&str; 4] = ["related difference", "route", "requests", "last seen"];

fn render_group(run: RunId, group: &Group) -> Markup {
    html! {
        td.text { a href=(build_difference_url(run, group, 0)) { (describe_group(group)) } }
        td { (group.location.route) }
        td.figure { (format_count(group.count)) }
        td.muted { (group.last_time) }
    }
}

/// `expansion_url` is the page with every related difference, unless this is that page.
fn render_differences(report: &Report, expansion_url: Option<&str>) -> Markup {
    let max_count = if expansion_url.is_some() { MAX_EXPANDED_GROUP_COUNT } else { usize::MAX };
    html! {
        @if report.differences.is_empty() { p.muted { (report.describe_absence_of_findings()) } }
        @for finding in report.list_findings() {
            @let (group, other_count) = (finding.main_group(), finding.groups().count() - 1);
            @let others = finding.groups().skip(1).take(max_count).map(|group| render_group(report.run.id, group));
            article {
                h3 { (finding.number) ". " a href=(build_difference_url(report.run.id, group, 0)) { (describe_group(group)) } }
                p { (explain_group(report, group)) }
                p.muted { "Last seen " (group.last_time) }
                @if other_count > 0 { (render_table(&RELATED_GROUP_HEADERS, others, "")) }
                @if other_count > max_count { p { a href=[expansion_url] { "Show all " (other_count) " related differences" } } }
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
                _ if report.gate.status == GateStatus::InProgress && verdicts.mismatches == 0 => td.muted { "in progress" },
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
