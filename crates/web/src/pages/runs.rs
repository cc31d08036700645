//! The list of runs, and the audit log.

use std::sync::Arc;

use axum::extract::State;
use maud::html;

use super::nodes::render_problems;
use crate::Backend;
use crate::error::PageError;
use crate::layout::{Page, render_table};

pub async fn show_runs(State(backend): State<Arc<Backend>>) -> Result<Page, PageError> {
    let (runs, status) =
        tokio::try_join!(backend.controller.list_runs(), backend.controller.get_status())?;
    let rows = runs.iter().rev().map(|run| {
        html! {
            td { a href={ "/runs/" (run.id) } { "Run " (run.id) } }
            td { (run.state) }
            td { (run.spec.candidate.name) }
            td { (run.spec.control.as_ref().map_or("none", |control| &control.name)) }
            td { (run.start) }
            td { @if let Some(end) = run.end { (end) } @else { "live" } }
        }
    });
    let headers = ["run", "state", "candidate", "control", "from", "to"];
    let table = render_table(&headers, rows, "There is no run yet. Use shadowtee run start.");
    Ok(Page::new("Runs", html! { (render_problems(&status.problems)) (table) }))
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
