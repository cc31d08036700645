//! Finds the requests of a run by route, time, verdict, difference or header.

mod period;
mod scan;

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use shadowtee_capture::RunId;
use shadowtee_report::{Group, Report, format_quantity};
use shadowtee_verdict::{Channel, DifferenceKind};

use self::scan::{Search, SearchResult};
use super::request::build_request_url;
use super::session::render_verdict;
use crate::Backend;
use crate::error::PageError;
use crate::layout::{Page, render_table};

/// The form as it was submitted. An empty value selects everything.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Filter {
    route: String,
    /// A verdict, or the reason of an inconclusive one.
    verdict: String,
    channel: String,
    field: String,
    kind: String,
    from: String,
    to: String,
    /// `NAME: VALUE`
    header: String,
    /// The encoded parts of one group of differences.
    group: String,
    /// Where the previous page ended, encoded.
    position: String,
}

impl Filter {
    fn build_url(&self, run: RunId) -> String {
        let query = serde_urlencoded::to_string(self).expect("every field is a string");
        format!("/runs/{run}/requests?{query}")
    }
}

/// Returns the URL that lists every request with the difference of `group`.
pub fn build_search_url(run: RunId, group: &Group) -> String {
    let location = group.location.clone();
    let (channel, kind) = (location.channel.to_string(), group.kind.to_string());
    let (route, field) = (location.route, location.field);
    let group =
        serde_json::to_string(&(&group.status_change, &group.parts)).expect("no key is a map");
    Filter { route, channel, field, kind, group, ..Filter::default() }.build_url(run)
}

/// Returns the URL that lists the requests on `route` with `verdict`. Either may be empty.
pub fn build_verdict_url(run: RunId, route: &str, verdict: &str) -> String {
    Filter { route: route.into(), verdict: verdict.into(), ..Filter::default() }.build_url(run)
}

pub async fn show_search(
    State(backend): State<Arc<Backend>>,
    Path(id): Path<RunId>,
    Query(filter): Query<Filter>,
) -> Result<Response, PageError> {
    let (results, report) = backend.load_report(id).await?;
    let (status, result) = match Search::parse(&filter) {
        Ok(search) => (
            StatusCode::OK,
            render_result(id, &filter, search.execute(&backend.log, &results).await?),
        ),
        Err(message) => (StatusCode::BAD_REQUEST, html! { p.problem role="alert" { (message) } }),
    };
    let content = html! {
        p.muted { a href={ "/runs/" (id) } { "Run " (id) } }
        (render_form(&report, &filter))
        (result)
    };
    Ok((status, Page::new(format!("Requests of run {id}"), content)).into_response())
}

fn render_form(report: &Report, filter: &Filter) -> Markup {
    let render_select = |name, selected: &str, values: Vec<&str>| {
        html! {
            select name=(name) {
                option value="" { "any" }
                @for &value in &values { option value=(value) selected[value == selected] { (value) } }
                @if !selected.is_empty() && !values.contains(&selected) { option selected { (selected) } }
            }
        }
    };
    let routes = report.routes.iter().map(|route| route.route.as_str());
    let reasons = report.inconclusive_reasons.keys().map(|reason| reason.as_str());
    let verdicts = ["match", "mismatch", "inconclusive"].into_iter().chain(reasons);
    let channels = Channel::ALL.iter().map(|channel| channel.as_str());
    let kinds = DifferenceKind::ALL.iter().map(|kind| kind.as_str());
    html! {
        form.filters role="search" {
            label { "Route" (render_select("route", &filter.route, routes.collect())) }
            label { "Verdict" (render_select("verdict", &filter.verdict, verdicts.collect())) }
            label { "Channel" (render_select("channel", &filter.channel, channels.collect())) }
            label { "Field" input name="field" value=(filter.field) placeholder="Any part of its name"; }
            label { "Kind" (render_select("kind", &filter.kind, kinds.collect())) }
            label { "From" input name="from" value=(filter.from) placeholder=(report.run.start); }
            label { "To" input name="to" value=(filter.to) placeholder=[&report.run.end]; }
            label { "Header that the policy keeps" input name="header" value=(filter.header) placeholder="x-request-id: 7f3a"; }
            button { "Search" }
        }
    }
}

fn render_result(run: RunId, filter: &Filter, result: SearchResult) -> Markup {
    let rows = result.verdicts.iter().map(|verdict| {
        html! {
            td { a href=(build_request_url(run, verdict.timestamp, verdict.capture_id)) { (verdict.timestamp) } }
            td { (verdict.route) }
            td { (render_verdict(verdict)) }
        }
    });
    let next_url = result.next_position.map(|position| {
        let position = serde_json::to_string(&position).expect("a position has no map");
        Filter { position, ..filter.clone() }.build_url(run)
    });
    html! {
        p.muted { (result.verdicts.len()) " found among " (format_quantity(result.scanned_count as u64, "request")) ", oldest first." }
        (render_table(&["time", "route", "verdict"], rows, ""))
        @if let Some(url) = next_url { p { a href=(url) rel="next" { "Search further" } } }
    }
}
