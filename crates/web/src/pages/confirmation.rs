//! The questions that precede a change of a run. These pages do not reload.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use maud::html;
use shadowtee_capture::RunId;
use shadowtee_cluster::Run;

use super::acceptances::render_difference;
use crate::Backend;
use crate::actions::DifferenceForm;
use crate::auth::Access;
use crate::error::PageError;
use crate::layout::Page;

pub async fn confirm_stop(
    State(backend): State<Arc<Backend>>,
    Extension(access): Extension<Access>,
    Path(id): Path<RunId>,
) -> Result<Page, PageError> {
    check_run(&backend, access, id, |run| run.end.is_none(), "is not live").await?;
    let consequence = "Its range ends now, and what was captured until now is still replayed.";
    Ok(render_confirmation(id, "Stop", consequence))
}

pub async fn confirm_cancel(
    State(backend): State<Arc<Backend>>,
    Extension(access): Extension<Access>,
    Path(id): Path<RunId>,
) -> Result<Page, PageError> {
    check_run(&backend, access, id, Run::is_running, "has already ended").await?;
    let consequence = "Replay ends at once. Its verdicts stay, and its pending requests get none.";
    Ok(render_confirmation(id, "Cancel", consequence))
}

pub async fn confirm_revocation(
    State(backend): State<Arc<Backend>>,
    Extension(access): Extension<Access>,
    Path(id): Path<RunId>,
    Query(mut form): Query<DifferenceForm>,
) -> Result<Page, PageError> {
    let name = form.take_name()?;
    let run = get_editable_run(&backend, access, id).await?;
    let (acceptances, rules) = name.list_revoked(&run)?;
    if acceptances.is_empty() && rules.is_empty() {
        let message = "This difference is not accepted, so there is nothing to revoke.";
        return Err(PageError::new(StatusCode::CONFLICT, message).with_run(id));
    }
    let content = html! {
        @for it in acceptances {
            p { (render_difference(it)) " was accepted at " (it.time) " by " (it.approver) ": " q { (it.reason) } }
        }
        @for rule in rules { p { code { (rule) } } }
        form.actions method="post" action={ "/runs/" (id) "/revoke" } {
            (name.render_input())
            input name="approver" aria-label="Your name" placeholder="Your name" autocomplete="name";
            button { "Revoke" }
            a href={ "/runs/" (id) } { "Keep it" }
        }
    };
    Ok(Page::new(format!("Revoke an acceptance of run {id}?"), content))
}

async fn get_editable_run(backend: &Backend, access: Access, id: RunId) -> Result<Run, PageError> {
    if access != Access::Admin {
        return Err(PageError::for_missing_admin_token());
    }
    backend.controller.get_run(Some(id)).await.map_err(PageError::from_lookup)
}

/// Fails unless an admin asks about an existing run for which `is_applicable` is true.
async fn check_run(
    backend: &Backend,
    access: Access,
    id: RunId,
    is_applicable: fn(&Run) -> bool,
    objection: &str,
) -> Result<(), PageError> {
    let run = get_editable_run(backend, access, id).await?;
    let build_error = || PageError::new(StatusCode::CONFLICT, format!("Run {id} {objection}."));
    if is_applicable(&run) { Ok(()) } else { Err(build_error().with_run(id)) }
}

fn render_confirmation(id: RunId, action: &str, consequence: &str) -> Page {
    let content = html! {
        p { (consequence) " A run cannot be resumed." }
        form method="post" action={ "/runs/" (id) "/" (action.to_lowercase()) } {
            button { (action) " the run" }
            a href={ "/runs/" (id) } { "Keep it running" }
        }
    };
    Page::new(format!("{action} run {id}?"), content)
}
