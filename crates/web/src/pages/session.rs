//! The requests of one session, with production's responses and the verdicts.

use std::collections::HashMap;
use std::time::Duration;

use maud::{Markup, html};
use shadowtee_capture::{CaptureKind, Outcome, Record, RecordHeader, SessionId};
use shadowtee_cluster::RunReport;
use shadowtee_log::{LogClient, LogError, TimeRange};
use shadowtee_verdict::{Verdict, VerdictKind};

use super::request::build_request_url;
use crate::layout::render_table;

/// A page shows this many requests on each side of the selected one, and says if there are more.
const MAX_NEIGHBOR_COUNT: usize = 250;
/// The first mismatch is searched for among this many earlier requests.
const MAX_EARLIER_COUNT: usize = 4096;
/// Each lookup covers four times the time of the previous one, so a busy session is not read whole.
const FIRST_WINDOW: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Earlier,
    Later,
}

/// Returns the session of the `selected` request, which is an inbound capture.
pub async fn render_session(
    log: &LogClient,
    results: &RunReport,
    selected: RecordHeader,
) -> Result<Markup, LogError> {
    let CaptureKind::Inbound { session, .. } = selected.kind else { return Ok(html! {}) };
    let (run, time) = (&results.run, selected.timestamp);
    // A lookup waits until its range is closed, and the cursor never passes the closed timestamp.
    let earlier_range = TimeRange { after: run.start, through: time };
    let later_range = TimeRange { after: time, through: results.replayed_until };
    let ((mut records, is_cut_off), (later_records, has_later)) = tokio::try_join!(
        read_neighbors(log, selected, session, earlier_range, Direction::Earlier),
        read_neighbors(log, selected, session, later_range, Direction::Later),
    )?;
    let hidden_count = records.len().saturating_sub(MAX_NEIGHBOR_COUNT);
    records.extend(later_records);
    let headers: Vec<_> = records.iter().map(|record| record.header).collect();
    let verdicts = log.find_verdicts(run.id, &headers).await?;
    let verdicts = HashMap::<_, _>::from_iter(verdicts.iter().map(|it| (it.capture_id, it)));
    let find_verdict = |header: &RecordHeader| verdicts.get(&header.id);
    let first_mismatch = headers.iter().enumerate().find(|(_, header)| {
        find_verdict(header).is_some_and(|verdict| verdict.kind == VerdictKind::Mismatch)
    });

    let mut decoder = log.create_decoder()?;
    let mut rows = Vec::new();
    for record in &records[hidden_count..] {
        let (header, capture) = (&record.header, decoder.decode(record)?);
        let (request, is_selected) = (&capture.exchange.request, header.id == selected.id);
        rows.push(html! {
            td.selected[is_selected] { a href=(build_request_url(run.id, header.timestamp, header.id)) { (header.timestamp) } }
            td.selected[is_selected] { code { (request.method) " " (request.target) } }
            td { (describe_outcome(&capture.exchange.outcome)) }
            td.figure { (format!("{:.1?}", capture.latency)) }
            td { @if let Some(verdict) = find_verdict(header) { (render_verdict(verdict)) } @else { span.muted { "none" } } }
        });
    }
    Ok(html! {
        p {
            (records.len()) " requests" @if is_cut_off { ", not counting the earliest" } ". "
            @if let Some((index, header)) = first_mismatch {
                a href=(build_request_url(run.id, header.timestamp, header.id)) { "The first mismatch" @if is_cut_off { " among them" } " is request " (index + 1) } ". "
            }
            code { "shadowtee replay --run " (run.id) " --session " (session) }
        }
        @if hidden_count > 0 { p.problem { "The session has earlier requests. Open the first one below to see them." } }
        (render_table(&["time", "request", "production", "latency", "verdict"], rows, "None."))
        @if has_later { p.problem { "The session has later requests. Open the last one above to see them." } }
    })
}

/// Returns the session's captures in `range` that are nearest to `selected`, and whether there are more.
async fn read_neighbors(
    log: &LogClient,
    selected: RecordHeader,
    session: SessionId,
    mut range: TimeRange,
    direction: Direction,
) -> Result<(Vec<Record>, bool), LogError> {
    let (mut records, mut window) = (Vec::new(), FIRST_WINDOW);
    let max_count =
        if direction == Direction::Earlier { MAX_EARLIER_COUNT } else { MAX_NEIGHBOR_COUNT };
    while !range.is_empty() && records.len() <= max_count {
        let mut part = range;
        if direction == Direction::Earlier {
            part.after = range.after.max(range.through - window);
            range.through = part.after;
        } else {
            part.through = range.through.min(range.after + window);
            range.after = part.through;
        }
        records.extend(log.get_session_captures(&[(selected.slot, session)], part).await?.records);
        window *= 4;
    }
    records.sort_by_key(|record| (record.header.timestamp, record.header.id));
    let excess_count = records.len().saturating_sub(max_count);
    if direction == Direction::Earlier {
        records.drain(..excess_count);
    }
    records.truncate(max_count);
    Ok((records, excess_count > 0))
}

pub fn describe_outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Response(response) => response.status.to_string(),
        Outcome::Failure(failure) => format!("{failure:?}"),
        Outcome::Partial(partial) => partial.response.status.to_string(),
    }
}

pub fn render_verdict(verdict: &Verdict) -> Markup {
    html! {
        span.verdict.(verdict.kind.as_str()) { (verdict.kind.as_str()) }
        @if let VerdictKind::Inconclusive(reason) = verdict.kind { " (" (reason) ")" }
        @if let Some(first) = verdict.differences.first() {
            " " code { (first.field) " " (first.kind) }
            @if verdict.differences.len() > 1 { " and " (verdict.differences.len() - 1) " more" }
        }
    }
}
