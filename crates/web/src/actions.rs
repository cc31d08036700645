//! The forms that change a run. The controller logs each change.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Form;
use axum::extract::{ConnectInfo, FromRequestParts, Path, State};
use axum::response::Redirect;
use serde::Deserialize;
use shadowtee_capture::RunId;
use shadowtee_cluster::RunChange;
use shadowtee_config::{CompareRule, RuleAction};

use crate::Backend;
use crate::error::PageError;

/// The run in the path, and who asks to change it.
#[derive(FromRequestParts)]
#[from_request(state(Arc<Backend>))]
pub struct RunEditor {
    backend: State<Arc<Backend>>,
    run: Path<RunId>,
    client: ConnectInfo<SocketAddr>,
}

impl RunEditor {
    async fn apply(self, change: RunChange) -> Result<Redirect, PageError> {
        let user = format!("the UI's admin at {}", self.client.ip());
        self.backend.controller.change_run_for(user, *self.run, change).await?;
        Ok(Redirect::to(&format!("/runs/{}", *self.run)))
    }
}

#[derive(Deserialize)]
pub struct AcceptanceForm {
    route: String,
    field: String,
    reason: String,
}

impl From<AcceptanceForm> for CompareRule {
    fn from(AcceptanceForm { route, field, reason }: AcceptanceForm) -> Self {
        Self {
            action: RuleAction::Accept,
            field,
            route: Some(route),
            tolerance: None,
            reason: Some(reason),
        }
    }
}

pub async fn accept_difference(
    editor: RunEditor,
    Form(form): Form<AcceptanceForm>,
) -> Result<Redirect, PageError> {
    editor.apply(RunChange::Accept(form.into())).await
}

pub async fn revoke_acceptance(
    editor: RunEditor,
    Form(form): Form<AcceptanceForm>,
) -> Result<Redirect, PageError> {
    editor.apply(RunChange::Revoke(form.into())).await
}

pub async fn stop_run(editor: RunEditor) -> Result<Redirect, PageError> {
    editor.apply(RunChange::Stop).await
}
