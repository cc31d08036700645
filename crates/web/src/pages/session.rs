//! The timeline of the session around one request, with production's responses and the verdicts.

use std::time::Duration;

use maud::{Markup, html};
use shadowtee_capture::{Outcome, Slot};
use shadowtee_cluster::RunReport;
use shadowtee_log::{LogClient, LogError, TimeRange};
use shadowtee_verdict::{Example, Verdict, VerdictKind};

use crate::layout::render_table;

/// The timeline shows this many requests on each side of the example.
const NEIGHBOR_COUNT: usize = 15;
const WINDOW: Duration = Duration::from_mins(10);

pub async fn render_session(
    log: &LogClient,
    results: &RunReport,
    example: &Example,
) -> Result<Markup, LogError> {
    let Some(slot) = find_slot(log, example).await? else {
        return Ok(html! { p.muted { "Retention has purged the session's captures." } });
    };
    // A lookup waits until its range is closed, and the cursor never passes the closed timestamp.
    let through = (example.timestamp + WINDOW).min(results.replayed_until).max(example.timestamp);
    let range = TimeRange { after: example.timestamp - WINDOW, through };
    let records = log.get_session_captures(&[(slot, example.session)], range).await?.records;
    let example_index =
        records.iter().position(|record| record.header.id == example.capture_id).unwrap_or(0);

    let end_index = records.len().min(example_index + NEIGHBOR_COUNT + 1);
    let records = &records[example_index.saturating_sub(NEIGHBOR_COUNT)..end_index];
    let headers: Vec<_> = records.iter().map(|record| record.header).collect();
    let verdicts = log.find_verdicts(results.run.id, &headers).await?;

    let mut decoder = log.create_decoder()?;
    let mut rows = Vec::new();
    for record in records {
        let verdict = verdicts.iter().find(|verdict| verdict.capture_id == record.header.id);
        let capture = decoder.decode(record)?;
        let (request, is_example) =
            (&capture.exchange.request, record.header.id == example.capture_id);
        rows.push(html! {
            td.selected[is_example] { (record.header.timestamp) }
            td.selected[is_example] { code { (request.method) " " (request.target) } }
            td {
                @match &capture.exchange.outcome {
                    Outcome::Response(response) => (response.status),
                    Outcome::Failure(failure) => (format!("{failure:?}")),
                    Outcome::Partial(partial) => (partial.response.status),
                }
            }
            td.figure { (format!("{:.1?}", capture.latency)) }
            td { @if let Some(verdict) = verdict { (render_verdict(verdict)) } @else { span.muted { "none" } } }
        });
    }
    Ok(render_table(&["time", "request", "production", "latency", "verdict"], rows, "None."))
}

fn render_verdict(verdict: &Verdict) -> Markup {
    html! {
        span.verdict.(verdict.kind.as_str()) { (verdict.kind.as_str()) }
        @if let VerdictKind::Inconclusive(reason) = verdict.kind { " (" (reason) ")" }
        @if let Some(first) = verdict.differences.first() {
            " " code { (first.field) " " (first.kind) }
            @if verdict.differences.len() > 1 { " and " (verdict.differences.len() - 1) " more" }
        }
    }
}

/// An example names no slot, so this reads the one instant at which it was captured.
async fn find_slot(log: &LogClient, example: &Example) -> Result<Option<Slot>, LogError> {
    let range = TimeRange {
        after: example.timestamp - Duration::from_nanos(1),
        through: example.timestamp,
    };
    let mut reader = log.create_merged_reader(range);
    while let Some(records) = reader.read_records().await? {
        if let Some(record) = records.iter().find(|record| record.header.id == example.capture_id) {
            return Ok(Some(record.header.slot));
        }
    }
    Ok(None)
}
