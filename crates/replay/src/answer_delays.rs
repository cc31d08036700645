//! How long a recorded answer waits in virtual time, so that a timeout below production's latency shows.

use std::time::Duration;

use shadowtee_capture::{Capture, Failure, Outcome};
use shadowtee_diff::MIN_REPLAYED_LATENCY;
use shadowtee_interceptor::server::TIMEOUT_MARGIN;

/// The interceptor's runtime rounds a wait up by at most 2 ms, and the virtual timers by 1 ms. A delay is
/// shorter by this much, so that it never exceeds production's.
pub(crate) const ROUNDING_MARGIN: Duration = Duration::from_millis(3);
/// Covers the delay between the head of a partial response and its stall.
const STALL_MARGIN: Duration = Duration::from_millis(50);

/// How long an answer's head waits, and how long its body takes after that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AnswerDelay {
    pub head: Duration,
    pub body: Duration,
}

impl AnswerDelay {
    /// Returns production's durations for `recording`. The interceptor adds the stall of a timeout.
    pub fn from_recording(recording: &Capture) -> Self {
        let interval = match &recording.exchange.outcome {
            Outcome::Failure(Failure::Timeout) => return Self::default(),
            outcome => outcome.response().and_then(|response| response.get_body_interval()),
        };
        let interval = interval.unwrap_or(recording.latency..recording.latency);
        let is_fast = interval.start < MIN_REPLAYED_LATENCY;
        let head = if is_fast { Duration::ZERO } else { interval.start - ROUNDING_MARGIN };
        Self { head, body: interval.end.saturating_sub(interval.start) }
    }
}

/// Returns how long the interceptor keeps a call open after the head of its answer from `recording`, so that the
/// client's own timeout expires first.
pub(crate) fn get_stall_duration(recording: &Capture) -> Duration {
    let recorded = match &recording.exchange.outcome {
        Outcome::Failure(Failure::Timeout) => recording.latency,
        Outcome::Partial(partial) => partial.body_duration,
        _ => return Duration::ZERO,
    };
    recorded + TIMEOUT_MARGIN + STALL_MARGIN
}
