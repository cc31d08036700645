//! The forms that change a run. The controller logs each change.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Form;
use axum::extract::{ConnectInfo, FromRequestParts, Path, State};
use axum::http::StatusCode;
use axum::response::Redirect;
use serde::Deserialize;
use shadowtee_capture::RunId;
use shadowtee_cluster::{Acceptance, RunChange};
use shadowtee_verdict::{Channel, DifferenceKind, Location};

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
    /// `name` is what the user entered, since a token identifies no person.
    fn describe_user(&self, name: &str) -> String {
        let user = format!("the UI's admin at {}", self.client.ip());
        if name.is_empty() { user } else { format!("{name}, as {user}") }
    }

    async fn apply(
        self,
        name: &str,
        changes: impl IntoIterator<Item = RunChange>,
    ) -> Result<Redirect, PageError> {
        for change in changes {
            self.backend
                .controller
                .change_run_for(self.describe_user(name), *self.run, change)
                .await?;
        }
        Ok(Redirect::to(&format!("/runs/{}", *self.run)))
    }
}

/// Names a difference. `channel` and `kind` are needed only where the rest is ambiguous.
#[derive(Deserialize)]
pub struct DifferenceForm {
    route: String,
    field: String,
    channel: Option<Channel>,
    kind: Option<DifferenceKind>,
    #[serde(default)]
    reason: String,
    #[serde(default)]
    approver: String,
}

impl DifferenceForm {
    fn selects(&self, location: &Location, kind: DifferenceKind) -> bool {
        (&location.route, &location.field) == (&self.route, &self.field)
            && self.channel.is_none_or(|channel| channel == location.channel)
            && self.kind.is_none_or(|selected| selected == kind)
    }
}

pub async fn accept_difference(
    editor: RunEditor,
    Form(form): Form<DifferenceForm>,
) -> Result<Redirect, PageError> {
    let (results, report) = editor.backend.load_report(*editor.run).await?;
    let regressions = report.differences.iter().flat_map(|cause| cause.groups());
    let groups = regressions.chain(report.accepted_differences.iter().map(|found| &found.group));
    let keys = groups.map(|group| (&group.location, group.kind));
    let keys = BTreeSet::from_iter(keys.filter(|&(location, kind)| form.selects(location, kind)));
    let [(location, kind)] = Vec::from_iter(keys)[..] else {
        let message =
            "The route, channel, field and kind must name exactly one of the run's differences.";
        return Err(PageError::new(StatusCode::BAD_REQUEST, message));
    };
    let name = form.approver.trim();
    let acceptance = Acceptance {
        location: location.clone(),
        kind,
        reason: form.reason.trim().into(),
        approver: editor.describe_user(name),
        time: results.created_at,
    };
    editor.apply(name, [RunChange::AcceptDifference(acceptance)]).await
}

pub async fn revoke_acceptance(
    editor: RunEditor,
    Form(form): Form<DifferenceForm>,
) -> Result<Redirect, PageError> {
    let run = editor.backend.controller.get_run(Some(*editor.run)).await?;
    let acceptances = (run.acceptances.into_iter())
        .filter(|acceptance| form.selects(&acceptance.location, acceptance.kind))
        .map(|acceptance| RunChange::RevokeAcceptance(acceptance.location, acceptance.kind));
    let rules = (run.accepted_rules.into_iter())
        .filter(|rule| rule.route.as_ref() == Some(&form.route) && rule.field == form.field)
        .map(RunChange::Revoke);
    editor.apply("", Vec::from_iter(acceptances.chain(rules))).await
}

pub async fn stop_run(editor: RunEditor) -> Result<Redirect, PageError> {
    editor.apply("", [RunChange::Stop]).await
}

pub async fn cancel_run(editor: RunEditor) -> Result<Redirect, PageError> {
    editor.apply("", [RunChange::Cancel]).await
}
