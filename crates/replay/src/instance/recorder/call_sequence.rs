//! Finds the retries of one execution that ignore a `Retry-After` which production obeyed. It does no I/O.

use std::time::Duration;

use shadowtee_capture::Capture;

use super::has_same_content;
use crate::answer_delays::ROUNDING_MARGIN;

/// Only about this many of the latest rejections are remembered.
const MAX_REJECTION_COUNT: usize = 16;
/// Production has obeyed `Retry-After` if it waited for at most this much longer.
const RETRY_MARGIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CallSequence {
    /// The recordings with `Retry-After`, each with the end of its answer.
    rejections: Vec<(usize, Duration)>,
}

fn get_retry_delay(call: &Capture) -> Option<Duration> {
    let response = call.exchange.outcome.response().filter(|it| matches!(it.status, 429 | 503))?;
    let seconds: u32 = str::from_utf8(response.headers.get("retry-after")?).ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds.into()))
}

/// Whether `retry` repeats `rejected` after its `Retry-After` in production, and the side has waited for less than half of that.
fn is_early_retry(rejected: &Capture, retry: &Capture, wait: Duration) -> bool {
    get_retry_delay(rejected).is_some_and(|delay| {
        let recorded_wait =
            (retry.header.timestamp - retry.latency).duration_since(rejected.header.timestamp);
        wait < delay / 2
            && (delay - ROUNDING_MARGIN..=delay + RETRY_MARGIN).contains(&recorded_wait)
            && has_same_content(&rejected.exchange.request, &retry.exchange.request)
    })
}

impl CallSequence {
    /// Adds a call that arrives at `now`, and that `recordings[index]` answers after `delay`. Returns whether it is an
    /// early retry.
    pub fn add_call(
        &mut self,
        recordings: &[Capture],
        index: usize,
        now: Duration,
        delay: Duration,
    ) -> bool {
        let recording = &recordings[index];
        let is_early = self.rejections.iter().any(|&(rejected_index, answered_at)| {
            is_early_retry(&recordings[rejected_index], recording, now.saturating_sub(answered_at))
        });
        if get_retry_delay(recording).is_some() {
            self.rejections.drain(..self.rejections.len().saturating_sub(MAX_REJECTION_COUNT));
            self.rejections.push((index, now + delay));
        }
        is_early
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{
        CaptureKind, Exchange, Outcome, RecordHeader, Request, Response, Timestamp,
    };

    use super::*;

    /// Returns a `POST` with a latency of 1 ms, which ends at `end_ms`.
    fn create_call(route: &str, body: &'static str, end_ms: u64) -> Capture {
        let (method, target) = ("POST".into(), route.into());
        let request = Request { method, target, body: body.into(), ..Request::default() };
        Capture {
            header: RecordHeader {
                timestamp: Timestamp(end_ms * 1_000_000),
                clock_error_us: 0,
                id: Default::default(),
                slot: Default::default(),
                kind: CaptureKind::UncorrelatedCall,
            },
            route: route.into(),
            latency: Duration::from_millis(1),
            exchange: Exchange { request, outcome: Outcome::Response(Response::default()) },
        }
    }

    #[test]
    fn a_retry_is_early_only_if_production_obeyed_retry_after() {
        let mut rejected = create_call("/send", "", 5);
        let headers = [("retry-after", "2")].into_iter().collect();
        rejected.exchange.outcome =
            Outcome::Response(Response { status: 429, headers, ..Response::default() });
        for (end_ms, wait_ms, expected) in
            [(2010, 2, true), (2010, 2000, false), (500, 2, false), (9000, 2, false)]
        {
            let recordings = [rejected.clone(), create_call("/send", "", end_ms)];
            let mut sequence = CallSequence::default();
            assert!(!sequence.add_call(&recordings, 0, Duration::ZERO, Duration::ZERO));
            let is_early =
                sequence.add_call(&recordings, 1, Duration::from_millis(wait_ms), Duration::ZERO);
            assert_eq!(is_early, expected, "{end_ms} {wait_ms}");
        }
    }
}
