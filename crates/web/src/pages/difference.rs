//! One group of differences, with an example on all three sides.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use shadowtee_capture::RunId;
use shadowtee_report::{Group, Report, describe_group, format_count, list_values, render_evidence};
use shadowtee_verdict::{Channel, DifferenceKind};

use super::session::render_session;
use crate::Backend;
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
            first_time,
            example,
        }
    }

    fn has_location_of(&self, group: &Group) -> bool {
        let location = &group.location;
        (&location.route, location.channel, &location.field, group.kind)
            == (&self.route, self.channel, &self.field, self.kind)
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
    let results = backend.controller.get_report(Some(id)).await?;
    let report = Report::new(&results, &backend.compare);
    let regressions = report.differences.iter().flat_map(|cause| cause.groups());
    let accepted = report.accepted_differences.iter().map(|accepted| &accepted.group);
    let groups = regressions
        .map(|group| (group, true))
        .chain(accepted.chain(&report.unattributed_differences).map(|group| (group, false)));
    let (group, is_regression) = groups
        .filter(|(group, _)| selection.has_location_of(group))
        .min_by_key(|(group, _)| group.first_time != selection.first_time)
        .ok_or_else(|| {
            PageError(StatusCode::NOT_FOUND, format!("Run {id} has no such difference."))
        })?;

    let mut content = html! {
        p.muted {
            a href={ "/runs/" (id) } { "Run " (id) } " · " (group.location.route) " · "
            (format_count(group.count)) " requests, " (group.first_time) " to " (group.last_time)
        }
        @if let Some(suspect) = group.suspect { p { "This is not blamed on the candidate. " (suspect.description()) } }
        @if is_regression && access == Access::Admin { (render_acceptance_form(id, group)) }
        h2 { "Examples" }
        @for (index, example) in group.examples.iter().enumerate() {
            p.selected[index == selection.example] {
                a.value href=(build_difference_url(id, group, index)) { (example.timestamp) }
                @for (side, value) in list_values(example) { span.value.(side) { (side) " " code { (value) } } }
            }
        }
    };
    if let Some(example) = group.examples.get(selection.example) {
        let session = render_session(&backend.log, &results, example).await;
        content = html! {
            (content)
            @if let Some(evidence) = &example.evidence { h2 { "Request" } (render_evidence(evidence)) }
            h2 { "Session" }
            p { code { "shadowtee replay --run " (id) " --session " (example.session) } }
            (session.unwrap_or_else(|error| html! { p.problem { (error) } }))
        };
    }
    Ok(Page::new(describe_group(group), content))
}

fn render_acceptance_form(run: RunId, group: &Group) -> Markup {
    html! {
        form method="post" action={ "/runs/" (run) "/accept" } {
            input type="hidden" name="route" value=(group.location.route);
            input type="hidden" name="field" value=(group.location.field);
            input name="reason" aria-label="Reason" placeholder="Why this difference is intended" size="60" required;
            button { "Accept" }
        }
    }
}
