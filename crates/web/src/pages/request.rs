//! One request: its verdict, its differences, what production did, and its session.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use maud::{Markup, html};
use serde::Deserialize;
use shadowtee_capture::{CaptureId, Headers, Record, RunId, Timestamp};
use shadowtee_log::{LogClient, LogError, TimeRange};
use shadowtee_masking::Direction;
use shadowtee_report::{MaskedValues, get_advice, render_differences, render_masking_note};
use shadowtee_verdict::VerdictKind;

use super::session::{describe_outcome, render_session, render_verdict};
use crate::Backend;
use crate::error::PageError;
use crate::layout::Page;

const MAX_BODY_BYTES: usize = 16 << 10;

#[derive(Deserialize)]
pub struct Selection {
    time: Timestamp,
    capture: CaptureId,
}

pub fn build_request_url(run: RunId, time: Timestamp, capture: CaptureId) -> String {
    format!("/runs/{run}/request?time={}&capture={capture}", time.0)
}

/// A verdict names no slot, so this reads the one instant at which the request was captured.
pub async fn find_record(
    log: &LogClient,
    time: Timestamp,
    id: CaptureId,
) -> Result<Option<Record>, LogError> {
    let range = TimeRange { after: time - Duration::from_nanos(1), through: time };
    let mut reader = log.create_merged_reader(range);
    while let Some(records) = reader.read_records().await? {
        if let Some(record) = records.into_iter().find(|record| record.header.id == id) {
            return Ok(Some(record));
        }
    }
    Ok(None)
}

pub async fn show_request(
    State(backend): State<Arc<Backend>>,
    Path(id): Path<RunId>,
    Query(Selection { time, capture }): Query<Selection>,
) -> Result<Page, PageError> {
    let (log, (results, report)) = (&backend.log, backend.load_report(id).await?);
    let through = results.run.end.unwrap_or(Timestamp::MAX).min(results.created_at);
    let is_in_run = TimeRange { after: results.run.start, through }.contains(time);
    let record = if is_in_run { find_record(log, time, capture).await? } else { None };
    let record = record.ok_or_else(|| {
        let message = format!("Run {id} has no such request, or retention has purged it.");
        PageError::new(StatusCode::NOT_FOUND, message)
    })?;
    let verdict = log.find_verdicts(id, &[record.header]).await?.pop();
    let capture = log.create_decoder().and_then(|mut decoder| decoder.decode(&record));
    let exchange = capture.map_err(LogError::from)?.exchange;
    let (request, outcome) = (&exchange.request, &exchange.outcome);
    let masked_values = MaskedValues::from_exchange(&report.policy, Direction::Inbound, &exchange);
    let title = format!("{} {}", request.method, request.target);
    let content = html! {
        p.muted { a href={ "/runs/" (id) } { "Run " (id) } " · " (time) " · capture " (record.header.id) }
        @if let Some(verdict) = &verdict {
            p { (render_verdict(verdict)) }
            @if let VerdictKind::Inconclusive(reason) = verdict.kind { p { (reason.description()) " " (get_advice(reason)) } }
            pre { (render_differences(&verdict.differences)) }
        } @else {
            p { "The request has no verdict. It is pending, or was dropped." }
        }
        h2 { "Request" }
        (render_masking_note())
        (render_message(&title, &request.headers, &request.body, &masked_values))
        h2 { "Production's response" }
        @match outcome.response() {
            Some(response) => (render_message(&describe_outcome(outcome), &response.headers, &response.body, &masked_values)),
            None => p { (describe_outcome(outcome)) },
        }
        h2 { "Session" }
        (render_session(log, &results, record.header).await?)
    };
    Ok(Page::new(title, content))
}

fn render_message(
    start_line: &str,
    headers: &Headers,
    body: &[u8],
    masked_values: &MaskedValues,
) -> Markup {
    html! {
        pre {
            (masked_values.render_text(start_line)) "\n"
            @for (name, value) in headers.iter() {
                @let value = if name == "authorization" { "(not shown)".into() } else { String::from_utf8_lossy(value) };
                (masked_values.render_text(&format!("{name}: {value}"))) "\n"
            }
            (masked_values.render_excerpt(&String::from_utf8_lossy(body), MAX_BODY_BYTES))
            @if body.len() > MAX_BODY_BYTES { " (" (body.len()) " bytes)" }
        }
    }
}
