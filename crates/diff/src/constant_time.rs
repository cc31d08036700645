//! Recognizes a time that no side has read from its clock, so that no wait explains another value.

use std::time::Duration;

use shadowtee_capture::Timestamp;

use crate::round::Round;
use crate::timestamp::{
    ClockSpan, MAX_UNIX_TIME_DISTANCE, parse_seconds_and_unit, to_unix_seconds,
};

/// The clocks of production and of a side can agree to this unit, and to no smaller one.
const CLOCK_AGREEMENT: Duration = Duration::from_millis(1);
/// A reading in seconds changes at each whole second if it is truncated, and at each half one if it is rounded.
const HALF_SECOND_MS: u128 = 500;
/// An offset of years from the clock, as for a retention period, is a multiple of this in every time zone.
const LONG_OFFSET_UNIT_SECONDS: i64 = 15 * 60;

impl Round {
    /// Whether the control's time `text` is production's too, and cannot follow from a reading within `span`.
    pub(crate) fn is_constant_time(&self, text: &str, span: ClockSpan) -> bool {
        let Some((seconds, unit)) = parse_seconds_and_unit(text) else { return false };
        let now_seconds = to_unix_seconds(self.production.capture.header.timestamp);
        let is_constant = unit < CLOCK_AGREEMENT
            || seconds.is_some_and(|seconds| {
                now_seconds - seconds > MAX_UNIX_TIME_DISTANCE
                    && !self.is_reading_with_offset(seconds, span)
            })
            || (unit >= Duration::from_secs(1) && self.are_readings_in_one_second(span));
        let finder = memchr::memmem::Finder::new(text);
        is_constant
            && self.identifiers.clock_skew.is_zero()
            && self.production.list_masked_texts().iter().any(|it| finder.find(it).is_some())
    }

    /// Whether `seconds` can be a reading within `span`, less a multiple of [`LONG_OFFSET_UNIT_SECONDS`].
    fn is_reading_with_offset(&self, seconds: i64, span: ClockSpan) -> bool {
        let capture = &self.production.capture;
        let end = capture.header.timestamp;
        let [first, last] = [end - capture.latency, end + span.duration].map(to_unix_seconds);
        // A reading may be rounded in either direction.
        (seconds - (first - 1)).rem_euclid(LONG_OFFSET_UNIT_SECONDS) <= last - first + 2
    }

    /// Whether the sides have waited equally long, and all readings within `span` give the same second.
    fn are_readings_in_one_second(&self, span: ClockSpan) -> bool {
        let capture = &self.production.capture;
        // A round starts while production's request was in flight.
        let end = capture.header.timestamp.duration_since(Timestamp(0));
        let times = [
            end.saturating_sub(capture.latency + CLOCK_AGREEMENT),
            end + span.duration + CLOCK_AGREEMENT,
        ];
        let [first, last] = times.map(|time| time.as_millis() / HALF_SECOND_MS);
        first == last && self.virtual_latencies.is_some_and(|[left, right]| left == right)
    }
}
