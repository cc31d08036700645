//! Decides how many samples one measurement of the clock takes.

use std::ops::ControlFlow;
use std::time::Duration;

use shadowtee_capture::MonotonicTime;

use super::ClockEstimate;
use crate::protocol::TimeSample;

/// Sampling stops at this error bound, in nanoseconds.
const GOOD_PRECISION: u64 = 75_000;
/// The first sample of a round wakes both ends, so the others have shorter round trips.
const MIN_SAMPLE_COUNT: usize = 3;
/// On a busy host few samples are fast. These limit a round that has an offset to fall back on.
const MAX_SAMPLE_COUNT: usize = 24;
const MAX_DURATION: Duration = Duration::from_millis(100);
/// A host's first round lasts this long if its round trips are slow but steady.
const STEADY_FIRST_DURATION: Duration = Duration::from_millis(400);
/// A new timeline has no offset to fall back on. The limit only covers a slower network.
const MAX_NEW_TIMELINE_DURATION: Duration = Duration::from_secs(10);
/// After this many samples, each further one is delayed, to spare the reference.
const UNDELAYED_SAMPLE_COUNT: usize = 400;
const SAMPLE_DELAY: Duration = Duration::from_millis(5);

/// Consecutive samples of the reference.
pub(crate) struct SamplingRound {
    previous: Option<ClockEstimate>,
    max_first_duration: Duration,
    estimate: Option<ClockEstimate>,
    first_received_at: Option<MonotonicTime>,
    /// Nanoseconds, in ascending order.
    round_trips: Vec<u64>,
}

impl SamplingRound {
    pub fn new(previous: Option<ClockEstimate>, max_first_duration: Duration) -> Self {
        let (first_received_at, round_trips) = Default::default();
        Self { previous, max_first_duration, estimate: previous, first_received_at, round_trips }
    }

    /// Returns the round's result, or the delay before the next sample. A round ends when its
    /// interval is about as narrow as this host's usually is, or at its limits.
    pub fn add_sample(
        &mut self,
        sample: TimeSample,
        sent_at: MonotonicTime,
        received_at: MonotonicTime,
    ) -> ControlFlow<ClockEstimate, Duration> {
        self.estimate = ClockEstimate::refine(self.estimate, &[(sample, sent_at, received_at)]);
        let estimate = self.estimate.expect("there is a sample");
        let round_trip = received_at.0 - sent_at.0;
        self.round_trips.insert(self.round_trips.partition_point(|&t| t < round_trip), round_trip);
        let sample_count = self.round_trips.len();
        let started_at = *self.first_received_at.get_or_insert(received_at);
        let elapsed = Duration::from_nanos(received_at.0 - started_at.0);

        let is_at_limit = match self.previous {
            None => {
                // Scheduling delays vary much more than a network's, and they end.
                let is_steady = self.round_trips[sample_count / 2] <= 2 * self.round_trips[0];
                elapsed >= STEADY_FIRST_DURATION
                    && (is_steady || elapsed >= self.max_first_duration)
            }
            Some(previous) if previous.timeline == estimate.timeline => {
                sample_count >= MAX_SAMPLE_COUNT || elapsed >= MAX_DURATION
            }
            Some(_) => elapsed >= MAX_NEW_TIMELINE_DURATION,
        };
        let usual_precision = self.previous.map_or(0, |previous| previous.precision);
        let max_error = GOOD_PRECISION.max(usual_precision + usual_precision / 2);
        let is_precise = estimate.low.abs_diff(estimate.high) / 2 <= max_error;
        if sample_count >= MIN_SAMPLE_COUNT && (is_precise || is_at_limit) {
            ControlFlow::Break(estimate)
        } else if sample_count < UNDELAYED_SAMPLE_COUNT {
            ControlFlow::Continue(Duration::ZERO)
        } else {
            ControlFlow::Continue(SAMPLE_DELAY)
        }
    }
}
