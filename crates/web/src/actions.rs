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
use shadowtee_capture::{RunId, Timestamp};
use shadowtee_cluster::{Acceptance, ControllerError, ReplayRequest, Run, RunChange};
use shadowtee_config::CompareRule;
use shadowtee_verdict::{Channel, DifferenceKind, Location};

use crate::Backend;
use crate::error::PageError;

/// Follows a run's ID in [`ReplayForm::spec_of`].
pub const CONTROL_SUFFIX: &str = ":control";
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

    async fn apply_change(&self, name: &str, change: RunChange) -> Result<(), PageError> {
        let controller = &self.backend.controller;
        let result = controller.change_run_for(self.describe_user(name), *self.run, change).await;
        result.map_err(|error| self.convert_error(error, MAYBE_CHANGED))
    }

    async fn get_run(&self, outcome: &'static str) -> Result<Run, PageError> {
        let result = self.backend.controller.get_run(Some(*self.run)).await;
        result.map_err(|error| self.convert_error(error, outcome))
    }

    fn convert_error(&self, error: ControllerError, outcome: &'static str) -> PageError {
        PageError::from(error).with_outcome(outcome).with_run(*self.run)
    }
}

fn redirect_to_run(id: RunId) -> Redirect {
    Redirect::to(&format!("/runs/{id}"))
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
    /// For a revocation, the time of the acceptance that the user saw.
    pub accepted_at: Option<Timestamp>,
}

impl DifferenceName {
    pub fn new(location: &Location, kind: DifferenceKind, status_change: &Option<String>) -> Self {
        let Location { route, channel, field } = location.clone();
        let status_change = status_change.clone();
        Self {
            route,
            field,
            channel: Some(channel),
            kind: Some(kind),
            status_change,
            accepted_at: None,
        }
    }

    /// Returns one encoded input, because a browser changes the line breaks in a form's values.
    pub fn render_input(&self) -> Markup {
        let value = serde_urlencoded::to_string(self).expect("every field is a scalar");
        html! { input type="hidden" name="difference" value=(value); }
    }

    /// Returns the acceptances and rules of `run` that a revocation of this difference removes.
    pub fn list_revoked<'a>(
        &self,
        run: &'a Run,
    ) -> Result<(Vec<&'a Acceptance>, Vec<&'a CompareRule>), PageError> {
        let acceptances = run.acceptances.iter();
        let acceptances = Vec::from_iter(
            acceptances.filter(|it| self.selects(&it.location, it.kind, &it.status_change)),
        );
        let result = acceptances.iter().try_for_each(|it| it.check_revocation(self.accepted_at));
        result.map_err(|message| PageError::new(StatusCode::CONFLICT, message).with_run(run.id))?;
        let rules = (run.accepted_rules.iter())
            .filter(|rule| rule.route.as_ref() == Some(&self.route) && rule.field == self.field);
        Ok((acceptances, rules.collect()))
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
    pub fn take_name(&mut self) -> Result<DifferenceName, PageError> {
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
    if form.reason.trim().is_empty() {
        let message = "Nothing was accepted. Go back, and enter why this difference is intended.";
        return Err(PageError::new(StatusCode::BAD_REQUEST, message).with_run(*editor.run));
    }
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
    editor.apply_change(name, RunChange::AcceptDifference(acceptance.clone())).await?;
    // The controller keeps the first acceptance of a difference.
    let mut acceptances = editor.get_run(MAYBE_CHANGED).await?.acceptances.into_iter();
    match acceptances.find(|it| it.covers(location, kind, status_change.as_deref())) {
        Some(Acceptance { reason, approver, time, .. })
            if (&reason, &approver) != (&acceptance.reason, &acceptance.approver) =>
        {
            let message = format!(
                "Already accepted at {time} by {approver}, with the reason “{reason}”. Your reason was \
                 not saved. To replace the acceptance, revoke it first."
            );
            Err(PageError::new(StatusCode::CONFLICT, message).with_run(*editor.run))
        }
        _ => Ok(redirect_to_run(*editor.run)),
    }
}

pub async fn revoke_acceptance(
    editor: RunEditor,
    Form(mut form): Form<DifferenceForm>,
) -> Result<Redirect, PageError> {
    let selection = form.take_name()?;
    let run = editor.get_run(NOT_CHANGED).await?;
    let (acceptances, rules) = selection.list_revoked(&run)?;
    let acceptances = acceptances.into_iter().cloned().map(|it| {
        RunChange::RevokeAcceptance(it.location, it.kind, it.status_change, Some(it.time))
    });
    let rules = rules.into_iter().cloned().map(RunChange::Revoke);
    for change in Vec::from_iter(acceptances.chain(rules)) {
        editor.apply_change(form.approver.trim(), change).await?;
    }
    Ok(redirect_to_run(run.id))
}

pub async fn stop_run(editor: RunEditor) -> Result<Redirect, PageError> {
    editor.apply_change("", RunChange::Stop).await?;
    Ok(redirect_to_run(*editor.run))
}

pub async fn cancel_run(editor: RunEditor) -> Result<Redirect, PageError> {
    editor.apply_change("", RunChange::Cancel).await?;
    Ok(redirect_to_run(*editor.run))
}

#[derive(Deserialize)]
pub struct ReplayForm {
    /// Chosen when the form was rendered, so that a second submission starts no second run.
    request_id: u64,
    /// The run whose settings are used, and `:control` after it if its control is the candidate.
    spec_of: String,
    is_mismatches_only: bool,
}

pub async fn replay_run(
    editor: RunEditor,
    Form(ReplayForm { request_id, spec_of, is_mismatches_only }): Form<ReplayForm>,
) -> Result<Redirect, PageError> {
    let (range_of, user) = (*editor.run, editor.describe_user(""));
    let control_of = spec_of.strip_suffix(CONTROL_SUFFIX);
    let (is_control_candidate, spec_of) = (control_of.is_some(), control_of.unwrap_or(&spec_of));
    let spec_of: RunId = spec_of.parse().map_err(|error| {
        PageError::new(StatusCode::BAD_REQUEST, format!("spec_of is not a run's ID: {error}"))
    })?;
    // Each choice in one form is a request of its own.
    let choice =
        spec_of.0 << 2 | u64::from(is_control_candidate) << 1 | u64::from(is_mismatches_only);
    let request_id = request_id ^ choice;
    let request = ReplayRequest {
        request_id,
        range_of,
        spec_of,
        is_control_candidate,
        is_mismatches_only,
        user,
    };
    let result = editor.backend.controller.replay_run(request).await;
    Ok(redirect_to_run(result.map_err(|error| editor.convert_error(error, MAYBE_CHANGED))?.id))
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
