//! The questions that precede a change of a run that cannot be undone.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use maud::html;
use shadowtee_capture::RunId;
use shadowtee_cluster::Run;

use crate::Backend;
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

/// Fails unless an admin asks about an existing run for which `is_applicable` is true.
async fn check_run(
    backend: &Backend,
    access: Access,
    id: RunId,
    is_applicable: fn(&Run) -> bool,
    objection: &str,
) -> Result<(), PageError> {
    if access != Access::Admin {
        return Err(PageError::for_missing_admin_token());
    }
    let run = backend.controller.get_run(Some(id)).await.map_err(PageError::from_lookup)?;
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
