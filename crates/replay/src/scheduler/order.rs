//! Pacing, and the order of requests across sessions.

use std::time::{Duration, Instant};

use shadowtee_capture::Timestamp;

/// A wait is split into steps of at most this length, which keeps `Instant` arithmetic in range.
const MAX_WAIT: Duration = Duration::from_hours(1);

/// Delays a request that is ahead of its pace, or too far ahead of an unexecuted request.
///
/// Sessions share rows, so a request should not overtake one that preceded it in production by
/// more than `reorder_window`. A slow request or a hot session must not stall the others, however.
/// So while the window blocks, it also slides at the recorded pace: keeping the order never makes
/// a replay slower than production was.
pub(crate) struct OrderGate {
    reorder_window: Duration,
    /// The multiple of the recorded pace, or `None` for no pacing.
    speed: Option<f64>,
    pace_origin: Option<(Timestamp, Instant)>,
    /// Requests up to this timestamp may start.
    horizon: Timestamp,
    blocked_since: Option<Instant>,
}

impl OrderGate {
    pub fn new(reorder_window: Duration, speed: Option<f64>) -> Self {
        Self {
            reorder_window,
            speed,
            pace_origin: None,
            horizon: Timestamp(0),
            blocked_since: None,
        }
    }

    /// Fails with the time at which to check again, if the request at `timestamp` must wait.
    pub(super) fn check(
        &mut self,
        timestamp: Timestamp,
        oldest_unexecuted: Timestamp,
        now: Instant,
    ) -> Result<(), Instant> {
        if let Some(blocked_since) = self.blocked_since.take() {
            self.horizon = self.horizon + now.duration_since(blocked_since);
        }
        self.horizon = self.horizon.max(oldest_unexecuted + self.reorder_window);
        let order_delay = timestamp.duration_since(self.horizon);
        if !order_delay.is_zero() {
            self.blocked_since = Some(now);
        }
        match order_delay.max(self.get_pace_delay(timestamp, now)) {
            Duration::ZERO => Ok(()),
            delay => Err(now + delay.min(MAX_WAIT)),
        }
    }

    fn get_pace_delay(&mut self, timestamp: Timestamp, now: Instant) -> Duration {
        let Some(speed) = self.speed else { return Duration::ZERO };
        let (first_timestamp, started_at) = *self.pace_origin.get_or_insert((timestamp, now));
        let offset_seconds = timestamp.duration_since(first_timestamp).as_secs_f64() / speed;
        let offset = Duration::try_from_secs_f64(offset_seconds).unwrap_or(Duration::MAX);
        offset.saturating_sub(now.duration_since(started_at))
    }
}
