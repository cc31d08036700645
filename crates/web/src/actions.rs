//! The forms that change a run. The controller logs each change.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Form;
use axum::extract::{ConnectInfo, FromRequestParts, Path, State};
use axum::http::StatusCode;
use axum::response::Redirect;
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use shadowtee_capture::RunId;
use shadowtee_cluster::{Acceptance, RunChange};
use shadowtee_verdict::{Channel, DifferenceKind, Location};

use crate::Backend;
use crate::error::PageError;

const NOT_CHANGED: &str =
    "Nothing was changed. Submit the form again once the cluster has recovered.";
const MAYBE_CHANGED: &str =
    "The change may not have been made. Check the run once the cluster has recovered.";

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
                .await
                .map_err(|error| PageError::from(error).with_outcome(MAYBE_CHANGED))?;
        }
        Ok(Redirect::to(&format!("/runs/{}", *self.run)))
    }
}

/// Names a difference. The optional fields are needed only where the rest is ambiguous.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DifferenceName {
    pub route: String,
    pub field: String,
    pub channel: Option<Channel>,
    pub kind: Option<DifferenceKind>,
    pub status_change: Option<String>,
}

impl DifferenceName {
    pub fn new(location: &Location, kind: DifferenceKind, status_change: &Option<String>) -> Self {
        let Location { route, channel, field } = location.clone();
        let status_change = status_change.clone();
        Self { route, field, channel: Some(channel), kind: Some(kind), status_change }
    }

    /// Returns one encoded input, because a browser changes the line breaks in a form's values.
    pub fn render_input(&self) -> Markup {
        let value = serde_urlencoded::to_string(self).expect("every field is a scalar");
        html! { input type="hidden" name="difference" value=(value); }
    }

    fn selects(
        &self,
        location: &Location,
        kind: DifferenceKind,
        status_change: &Option<String>,
    ) -> bool {
        (&location.route, &location.field) == (&self.route, &self.field)
            && self.channel.is_none_or(|channel| channel == location.channel)
            && self.kind.is_none_or(|selected| selected == kind)
            && (self.status_change.is_none() || self.status_change == *status_change)
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct DifferenceForm {
    /// An encoded [`DifferenceName`], which replaces `name`.
    difference: Option<String>,
    #[serde(flatten)]
    name: DifferenceName,
    reason: String,
    approver: String,
}

impl DifferenceForm {
    fn take_name(&mut self) -> Result<DifferenceName, PageError> {
        let Some(text) = &self.difference else { return Ok(std::mem::take(&mut self.name)) };
        serde_urlencoded::from_str(text)
            .map_err(|error| PageError::new(StatusCode::BAD_REQUEST, error))
    }
}

pub async fn accept_difference(
    editor: RunEditor,
    Form(mut form): Form<DifferenceForm>,
) -> Result<Redirect, PageError> {
    let selection = form.take_name()?;
    let loaded = editor.backend.load_report(*editor.run).await;
    let (results, report) = loaded.map_err(|error| error.with_outcome(NOT_CHANGED))?;
    let regressions = report.differences.iter().flat_map(|cause| cause.groups());
    let groups = regressions.chain(report.accepted_differences.iter().map(|found| &found.group));
    let keys = groups.map(|group| (&group.location, group.kind, &group.status_change));
    let keys = BTreeSet::from_iter(keys.filter(|key| selection.selects(key.0, key.1, key.2)));
    let [(location, kind, status_change)] = Vec::from_iter(keys)[..] else {
        let message = "The route, channel, field, kind and status_change must name exactly one of \
                       the run's differences.";
        return Err(PageError::new(StatusCode::BAD_REQUEST, message));
    };
    let name = form.approver.trim();
    let acceptance = Acceptance {
        location: location.clone(),
        kind,
        status_change: status_change.clone(),
        reason: form.reason.trim().into(),
        approver: editor.describe_user(name),
        time: results.created_at,
    };
    editor.apply(name, [RunChange::AcceptDifference(acceptance)]).await
}

pub async fn revoke_acceptance(
    editor: RunEditor,
    Form(mut form): Form<DifferenceForm>,
) -> Result<Redirect, PageError> {
    let selection = form.take_name()?;
    let run = editor.backend.controller.get_run(Some(*editor.run)).await;
    let run = run.map_err(|error| PageError::from(error).with_outcome(NOT_CHANGED))?;
    let acceptances = (run.acceptances.into_iter())
        .filter(|it| selection.selects(&it.location, it.kind, &it.status_change))
        .map(|it| RunChange::RevokeAcceptance(it.location, it.kind, it.status_change));
    let rules = (run.accepted_rules.into_iter())
        .filter(|rule| {
            rule.route.as_ref() == Some(&selection.route) && rule.field == selection.field
        })
        .map(RunChange::Revoke);
    editor.apply("", Vec::from_iter(acceptances.chain(rules))).await
}

pub async fn stop_run(editor: RunEditor) -> Result<Redirect, PageError> {
    editor.apply("", [RunChange::Stop]).await
}

pub async fn cancel_run(editor: RunEditor) -> Result<Redirect, PageError> {
    editor.apply("", [RunChange::Cancel]).await
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use axum::response::IntoResponse;

    use super::*;

    #[test]
    fn a_form_names_a_field_with_a_line_break() {
        let (route, field) = ("GET /".into(), "body.a\nb".into());
        let location = Location { route, channel: Channel::Response, field };
        let input = DifferenceName::new(&location, DifferenceKind::Extra, &None).render_input().0;
        let value = input.split('"').nth(5).unwrap().replace("&amp;", "&").replace('\n', "\r\n");
        for fields in [
            vec![("difference", &*value)],
            vec![("route", "GET /"), ("field", "body.a\nb"), ("kind", "extra")],
        ] {
            let body = serde_urlencoded::to_string(fields).unwrap();
            let name = serde_urlencoded::from_str::<DifferenceForm>(&body).unwrap().take_name();
            assert!(name.is_ok_and(|name| name.selects(&location, DifferenceKind::Extra, &None)));
        }
    }

    #[tokio::test]
    async fn the_error_page_of_a_form_states_the_outcome_and_does_not_reload() {
        let error = PageError::new(StatusCode::SERVICE_UNAVAILABLE, "").with_outcome(NOT_CHANGED);
        let body = to_bytes(error.into_response().into_body(), usize::MAX).await.unwrap();
        let page = String::from_utf8_lossy(&body);
        assert!(page.contains(NOT_CHANGED) && !page.contains("refresh"));
    }
}
