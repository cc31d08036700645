//! The list of runs, and the audit log.

use std::sync::Arc;

use axum::extract::State;
use futures::future::join_all;
use maud::{Markup, html};
use shadowtee_cluster::Run;
use shadowtee_report::describe_progress;

use super::nodes::render_problems;
use super::progress::render_progress_bar;
use crate::Backend;
use crate::error::PageError;
use crate::layout::{Page, render_table};

/// The list evaluates the gate of this many runs, the newest. Each needs its whole report.
const MAX_GATED_RUN_COUNT: usize = 20;

pub async fn show_runs(State(backend): State<Arc<Backend>>) -> Result<Page, PageError> {
    let (mut runs, status) =
        tokio::try_join!(backend.controller.list_runs(), backend.controller.get_status())?;
    runs.reverse();
    let has_log = status.shards.iter().all(Option::is_some);
    let gated_runs = runs.iter().take(if has_log { MAX_GATED_RUN_COUNT } else { 0 });
    let gates = join_all(gated_runs.map(|run| render_gate_result(&backend, run))).await;
    let rows = runs.iter().enumerate().map(|(index, run)| {
        let is_failing = status.failures.iter().any(|failure| failure.assignment.run == run.id);
        html! {
            td { a href={ "/runs/" (run.id) } { "Run " (run.id) } }
            @if is_failing && run.is_running() { td.problem { "failing" } } @else { td { (run.describe_state()) } }
            td.text {
                @if let Some(gate) = gates.get(index) { (gate) }
                @if let Some(progress) = status.runs.iter().find(|progress| progress.run == run.id) {
                    (render_progress_bar(progress))
                    div.muted { (describe_progress(progress)) }
                }
            }
            td { (run.spec.candidate.name) }
            td { (run.spec.control.as_ref().map_or("none", |control| &control.name)) }
            td { (run.start) }
            td { @if let Some(end) = run.end { (end) } @else { "live" } }
        }
    });
    let headers = ["run", "state", "gate", "candidate", "control", "from", "to"];
    let table = render_table(&headers, rows, "There is no run yet. Use shadowtee run start.");
    let page =
        Page::new("Runs", html! { (render_problems(&status.problems)) div.runs { (table) } });
    Ok(page.with_refresh(!status.problems.is_empty() || runs.iter().any(Run::is_running)))
}

async fn render_gate_result(backend: &Backend, run: &Run) -> Markup {
    load_gate_result(backend, run)
        .await
        .unwrap_or_else(|error| html! { span.muted title=(error.message) { "unknown" } })
}

async fn load_gate_result(backend: &Backend, run: &Run) -> Result<Markup, PageError> {
    let compare = backend.load_compare_config().await?;
    if let Some(result) = backend.gate_cache.find_result(run, &compare) {
        return Ok(result);
    }
    let (results, report) = backend.build_report(run.id, compare.clone()).await?;
    let (gate, text) = (&report.gate, report.describe_result().to_lowercase());
    let result =
        html! { span.verdict.(gate.status.get_class()) title=[gate.reasons.first()] { (text) } };
    backend.gate_cache.store_result(results.run, compare, result.clone());
    Ok(result)
}

pub async fn show_audit_log(State(backend): State<Arc<Backend>>) -> Result<Page, PageError> {
    let entries = backend.controller.get_audit_log().await?;
    let rows = entries.iter().rev().map(
        |entry| html! { td.muted { (entry.time) } td { (entry.actor) } td.text { (entry.action) } },
    );
    let table = render_table(&["time", "from", "change"], rows, "Nothing has been changed.");
    Ok(Page::new("Audit log", html! { div.audit { (table) } }))
}
