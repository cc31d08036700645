//! The list of runs, and the audit log.

use std::sync::Arc;

use axum::extract::State;
use futures::future::join_all;
use maud::{Markup, html};
use shadowtee_capture::RunId;
use shadowtee_cluster::Run;

use super::nodes::render_problems;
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
    let gates = join_all(gated_runs.map(|run| render_gate_result(&backend, run.id))).await;
    let rows = runs.iter().enumerate().map(|(index, run)| {
        let is_failing = status.failures.iter().any(|failure| failure.assignment.run == run.id);
        html! {
            td { a href={ "/runs/" (run.id) } { "Run " (run.id) } }
            @if is_failing && run.is_running() { td.problem { "failing" } } @else { td { (run.state) } }
            td { @if let Some(gate) = gates.get(index) { (gate) } }
            td { (run.spec.candidate.name) }
            td { (run.spec.control.as_ref().map_or("none", |control| &control.name)) }
            td { (run.start) }
            td { @if let Some(end) = run.end { (end) } @else { "live" } }
        }
    });
    let headers = ["run", "state", "gate", "candidate", "control", "from", "to"];
    let table = render_table(&headers, rows, "There is no run yet. Use shadowtee run start.");
    let page = Page::new("Runs", html! { (render_problems(&status.problems)) (table) });
    Ok(page.with_refresh(!status.problems.is_empty() || runs.iter().any(Run::is_running)))
}

async fn render_gate_result(backend: &Backend, id: RunId) -> Markup {
    match backend.load_report(id).await.map(|(_, report)| report.gate) {
        Ok(gate) if gate.passed => html! { span.verdict.match { "passed" } },
        Ok(gate) => {
            html! { span.verdict.mismatch title=(gate.reasons.join("\n")) { "failed" } " (" (gate.reasons.len()) ")" }
        }
        Err(error) => html! { span.muted title=(error.message) { "unknown" } },
    }
}

pub async fn show_audit_log(State(backend): State<Arc<Backend>>) -> Result<Page, PageError> {
    let entries = backend.controller.get_audit_log().await?;
    let rows = entries
        .iter()
        .rev()
        .map(|entry| html! { td { (entry.time) } td { (entry.actor) } td { (entry.action) } });
    Ok(Page::new(
        "Audit log",
        render_table(&["time", "from", "change"], rows, "Nothing has been changed."),
    ))
}
