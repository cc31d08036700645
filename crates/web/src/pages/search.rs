//! Finds the requests of a run by route, time, verdict, difference or header.

use std::collections::HashSet;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, Headers, RunId, ShardId, Timestamp};
use shadowtee_log::{LogClient, LogError, VerdictPageToken};
use shadowtee_report::{Group, Report, format_count};
use shadowtee_verdict::{
    Channel, Difference, DifferenceKind, Disposition, Location, Verdict, VerdictKind,
};

use super::request::build_request_url;
use super::session::render_verdict;
use crate::Backend;
use crate::error::PageError;
use crate::layout::{Page, render_table};

const MAX_RESULT_COUNT: usize = 100;
/// A search that has taken this long shows what it has found, with a link that continues it.
const SCAN_TIMEOUT: Duration = Duration::from_secs(3);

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
    /// An encoded [`GroupParts`].
    group: String,
    /// Where the previous page ended, as an encoded [`Position`].
    position: String,
}

/// What tells one group from the others of its field and kind: its change of status, and its
/// dispositions and causes.
type GroupParts = (Option<String>, Vec<(Disposition, Option<Location>)>);

/// A page of the log's verdicts, and an index in it.
type Position = (VerdictPageToken, usize);

/// A [`Filter`] with its values parsed.
struct Search<'a> {
    filter: &'a Filter,
    from: Timestamp,
    to: Timestamp,
    header: Option<(String, &'a str)>,
    group: Option<GroupParts>,
    position: Position,
}

#[derive(Default)]
struct SearchResult {
    verdicts: Vec<Verdict>,
    scanned_count: usize,
    next_position: Option<Position>,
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

impl<'a> Search<'a> {
    fn parse(filter: &'a Filter) -> Result<Self, String> {
        let parse_time = |name, text: &str, default| match text.trim() {
            "" => Ok(default),
            text => Timestamp::from_str(text).map_err(|_| {
                format!("{name} must be a time in UTC, such as 2027-01-07T12:00:00Z.")
            }),
        };
        let header = match filter.header.split_once(':') {
            Some((name, value)) => Some((name.trim().to_ascii_lowercase(), value.trim())),
            None if filter.header.trim().is_empty() => None,
            None => return Err("Header must be NAME: VALUE, such as x-request-id: 7f3a.".into()),
        };
        let position = match filter.position.as_str() {
            "" => Position::default(),
            text => serde_json::from_str(text).map_err(|_| "The link is damaged.")?,
        };
        let from = parse_time("From", &filter.from, Timestamp(0))?;
        // Pages show times in whole milliseconds.
        let to = parse_time("To", &filter.to, Timestamp::MAX)? + Duration::from_nanos(999_999);
        let group = match filter.group.as_str() {
            "" => None,
            text => Some(serde_json::from_str(text).map_err(|_| "The link is damaged.")?),
        };
        Ok(Self { filter, from, to, header, group, position })
    }

    /// Checks everything but the header.
    fn selects(&self, verdict: &Verdict) -> bool {
        let Filter { route, verdict: name, channel, field, kind, .. } = self.filter;
        let matches = |expected: &str, actual: &str| expected.is_empty() || expected == actual;
        let selects_difference = |difference: &Difference| {
            matches(channel, difference.channel.as_str())
                && (matches(field.trim(), &difference.field) || *field == difference.field)
                && self.group.as_ref().is_none_or(|group| is_in_group(difference, group))
                && matches(kind, difference.kind.as_str())
        };
        let has_reason =
            matches!(verdict.kind, VerdictKind::Inconclusive(reason) if reason.as_str() == name);
        matches(route, &verdict.route)
            && (self.from..=self.to).contains(&verdict.timestamp)
            && (matches(name, verdict.kind.as_str()) || has_reason)
            && ([channel, field, kind].iter().all(|value| value.is_empty())
                || verdict.differences.iter().any(selects_difference))
    }

    /// Scans the run's verdicts in the order of the log, which later commits do not change.
    async fn execute(&self, log: &LogClient, run: RunId) -> Result<SearchResult, LogError> {
        let deadline = Instant::now() + SCAN_TIMEOUT;
        let mut result = SearchResult { next_position: Some(self.position), ..Default::default() };
        while let Some((token, start)) = result.next_position.filter(|_| Instant::now() < deadline)
        {
            let page = log.read_verdicts(run, token).await?;
            let verdicts = page.verdicts.get(start..).unwrap_or_default();
            let mut found =
                Vec::from_iter((start..).zip(verdicts).filter(|pair| self.selects(pair.1)));
            if let Some((name, value)) = &self.header {
                let verdicts = found.iter().map(|pair| pair.1.clone()).collect();
                let ids = find_by_header(log, token.shard(), verdicts, name, value).await?;
                found.retain(|(_, verdict)| ids.contains(&verdict.capture_id));
            }
            for (index, verdict) in found {
                if result.verdicts.len() == MAX_RESULT_COUNT {
                    result.scanned_count += index - start;
                    return Ok(SearchResult { next_position: Some((token, index)), ..result });
                }
                result.verdicts.push(verdict.clone());
            }
            result.scanned_count += verdicts.len();
            result.next_position = page.next_page.map(|token| (token, 0));
        }
        Ok(result)
    }
}

fn is_in_group(difference: &Difference, (status_change, parts): &GroupParts) -> bool {
    difference.get_status_change().map(|change| change.to_string()) == *status_change
        && parts
            .iter()
            .any(|part| (&part.0, &part.1) == (&difference.disposition, &difference.cause))
}

/// Whether `value` is one value of the header `name`, or all of them as a report joins them.
fn has_header(headers: &Headers, name: &str, value: &str) -> bool {
    let values = headers.iter().filter(|header| header.0 == name);
    let values = Vec::from_iter(values.map(|header| String::from_utf8_lossy(header.1)));
    values.iter().any(|it| it == value) || (values.len() > 1 && values.join(", ") == value)
}

/// Returns those of `verdicts` whose masked request has the header `name` with `value`.
async fn find_by_header(
    log: &LogClient,
    shard: ShardId,
    verdicts: Vec<Verdict>,
    name: &str,
    value: &str,
) -> Result<HashSet<CaptureId>, LogError> {
    let (mut join, mut decoder) = (log.join_verdicts(shard, verdicts), log.create_decoder()?);
    let mut ids = HashSet::new();
    while let Some(pairs) = join.read_pairs().await? {
        for (verdict, record) in pairs {
            let headers = decoder.decode(&record)?.exchange.request.headers;
            if has_header(&headers, name, value) {
                ids.insert(verdict.capture_id);
            }
            // The controller's own tasks share this thread.
            tokio::task::coop::consume_budget().await;
        }
    }
    Ok(ids)
}

pub async fn show_search(
    State(backend): State<Arc<Backend>>,
    Path(id): Path<RunId>,
    Query(filter): Query<Filter>,
) -> Result<Response, PageError> {
    let (_, report) = backend.load_report(id).await?;
    let (status, result) = match Search::parse(&filter) {
        Ok(search) => {
            (StatusCode::OK, render_result(id, &filter, search.execute(&backend.log, id).await?))
        }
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
            label { "Field" input name="field" value=(filter.field) placeholder="body.total"; }
            label { "Kind" (render_select("kind", &filter.kind, kinds.collect())) }
            label { "From" input name="from" value=(filter.from) placeholder=(report.run.start); }
            label { "To" input name="to" value=(filter.to) placeholder=[&report.run.end]; }
            label { "Header that the policy keeps" input name="header" value=(filter.header) placeholder="x-request-id: 7f3a"; }
            button { "Search" }
        }
    }
}

fn render_result(run: RunId, filter: &Filter, mut result: SearchResult) -> Markup {
    result.verdicts.sort_by_key(|verdict| verdict.timestamp);
    let rows = result.verdicts.iter().map(|verdict| {
        html! {
            td { a href=(build_request_url(run, verdict.timestamp, verdict.capture_id)) { (verdict.timestamp) } }
            td { (verdict.route) }
            td { (render_verdict(verdict)) }
        }
    });
    let next_url = result.next_position.map(|position| {
        let position = serde_json::to_string(&position).expect("a position has only integers");
        Filter { position, ..filter.clone() }.build_url(run)
    });
    html! {
        p.muted { (result.verdicts.len()) " found among " (format_count(result.scanned_count as u64)) " requests." }
        (render_table(&["time", "route", "verdict"], rows, ""))
        @if let Some(url) = next_url { p { a href=(url) rel="next" { "Search further" } } }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use shadowtee_capture::SessionId;

    use super::*;

    fn build_verdict(disposition: Disposition) -> Verdict {
        let difference = json!({ "channel": "response", "field": "body.total", "kind": "changed", "disposition": disposition });
        Verdict {
            capture_id: CaptureId([0; 16]),
            session: SessionId([0; 16]),
            timestamp: Timestamp(1_800_000_000_000_456_789),
            route: "GET /".into(),
            kind: VerdictKind::Mismatch,
            differences: vec![serde_json::from_value(difference).unwrap()],
        }
    }

    #[test]
    fn a_request_is_found_by_what_the_pages_and_reports_show() {
        let verdict = build_verdict(Disposition::Regression);
        let (time, field) = (verdict.timestamp.to_string(), "body.total ".into());
        let filter = Filter { from: time.clone(), to: time, field, ..Filter::default() };
        assert!(Search::parse(&filter).unwrap().selects(&verdict));
        let headers = Headers::from_iter([("x-tag", "a"), ("x-tag", "b")]);
        assert_eq!(
            ["b", "a, b", "c"].map(|value| has_header(&headers, "x-tag", value)),
            [true, true, false]
        );
    }

    #[test]
    fn the_list_of_a_group_has_no_other_group_of_its_field() {
        let group = json!([null, [["regression", null]]]).to_string();
        let filter = Filter { field: "body.total".into(), group, ..Filter::default() };
        let verdicts =
            [Disposition::Regression, Disposition::Accepted(String::new())].map(build_verdict);
        assert_eq!(verdicts.map(|it| Search::parse(&filter).unwrap().selects(&it)), [true, false]);
    }
}
