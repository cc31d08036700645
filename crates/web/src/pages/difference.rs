//! One group of differences, with an example on all three sides.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use shadowtee_capture::RunId;
use shadowtee_report::{
    Group, describe_group, explain_group, format_accept_rule, format_quantity, render_evidence,
    render_masking_note, render_values,
};
use shadowtee_verdict::{Channel, DifferenceKind};

use super::request::find_record;
use super::search::build_search_url;
use super::session::render_session;
use crate::Backend;
use crate::actions::DifferenceName;
use crate::auth::Access;
use crate::error::PageError;
use crate::layout::Page;

/// Names a group by content, so that a link stays valid while a live run adds groups.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Selection {
    route: String,
    channel: Channel,
    field: String,
    kind: DifferenceKind,
    status_change: Option<String>,
    /// Tells apart the groups at one location that have different causes.
    first_time: String,
    example: usize,
}

impl Selection {
    fn new(group: &Group, example: usize) -> Self {
        let (location, first_time) = (group.location.clone(), group.first_time.clone());
        Self {
            route: location.route,
            channel: location.channel,
            field: location.field,
            kind: group.kind,
            status_change: group.status_change.clone(),
            first_time,
            example,
        }
    }

    fn has_location_of(&self, group: &Group) -> bool {
        let location = &group.location;
        (&location.route, location.channel, &location.field, group.kind)
            == (&self.route, self.channel, &self.field, self.kind)
            && (self.status_change.is_none() || self.status_change == group.status_change)
    }
}

pub fn build_difference_url(run: RunId, group: &Group, example_index: usize) -> String {
    let query = serde_urlencoded::to_string(Selection::new(group, example_index))
        .expect("every field is a scalar");
    format!("/runs/{run}/difference?{query}")
}

pub async fn show_difference(
    State(backend): State<Arc<Backend>>,
    Extension(access): Extension<Access>,
    Path(id): Path<RunId>,
    Query(selection): Query<Selection>,
) -> Result<Page, PageError> {
    let (results, report) = backend.load_report(id).await?;
    let regressions = report.differences.iter().flat_map(|cause| cause.groups());
    let accepted = report.accepted_differences.iter().map(|accepted| &accepted.group);
    let groups = regressions
        .map(|group| (group, true))
        .chain(accepted.chain(&report.unattributed_differences).map(|group| (group, false)));
    let (group, is_regression) = groups
        .filter(|(group, _)| selection.has_location_of(group))
        .min_by_key(|(group, _)| group.first_time != selection.first_time)
        .ok_or_else(|| {
            PageError::new(StatusCode::NOT_FOUND, format!("Run {id} has no such difference."))
        })?;

    let mut content = html! {
        p.muted {
            a href={ "/runs/" (id) } { "Run " (id) } " · " (group.first_time) " to " (group.last_time)
            " · " a href=(build_search_url(id, group)) { "List all" }
        }
        @match group.suspect {
            Some(suspect) => p { (group.location.route) ", " (format_quantity(group.count, "request")) ". This is not blamed on the candidate. " (suspect.description()) },
            None => p { (explain_group(&report, group)) },
        }
        @if let Some(accepted) = report.accepted_differences.iter().find(|it| std::ptr::eq(&it.group, group)) {
            p { "Accepted by " (accepted.approval.approver.as_deref().unwrap_or("a rule")) ": " q { (accepted.approval.reason) } }
        }
        @if is_regression && access == Access::Admin { (render_acceptance_form(id, group)) }
        h2 { "Examples" }
        @for (index, example) in group.examples.iter().enumerate() {
            p.selected[index == selection.example] {
                a.value href=(build_difference_url(id, group, index)) { (example.timestamp) }
                (render_values(example))
            }
        }
    };
    if let Some(example) = group.examples.get(selection.example) {
        let session = async {
            match find_record(&backend.log, example.timestamp, example.capture_id).await? {
                Some(record) => render_session(&backend.log, &results, record.header).await,
                None => Ok(html! { p.muted { "Retention has purged the session's captures." } }),
            }
        };
        let session = session.await.unwrap_or_else(|error| html! { p.problem { (error) } });
        content = html! {
            (content)
            @if example.evidence.is_some() { h2 { "Request" } (render_masking_note()) (render_evidence(&report, &group.location, example)) }
            h2 { "Session" }
            (session)
        };
    }
    Ok(Page::new(describe_group(group), content))
}

fn render_acceptance_form(run: RunId, group: &Group) -> Markup {
    html! {
        form.actions method="post" action={ "/runs/" (run) "/accept" } {
            (DifferenceName::new(&group.location, group.kind, &group.status_change).render_input())
            input name="reason" aria-label="Reason" placeholder="Why this difference is intended" size="50" required pattern=".*\\S.*" title="Why this difference is intended";
            input name="approver" aria-label="Your name" placeholder="Your name" autocomplete="name";
            button { "Accept" }
        }
        details.muted {
            summary { "This accepts only this difference, in this run. For every run, add a rule." }
            pre { (format_accept_rule(group)) }
        }
    }
}
