//! When each of two requests is sent. It does no I/O.

use std::collections::BTreeSet;
use std::time::Duration;

/// How long each database statement takes in a trial.
pub(super) const STATEMENT_LATENCY: Duration = Duration::from_millis(2);
/// Puts a step of one request between two of the other.
const HALF_STEP_MS: i64 = STATEMENT_LATENCY.as_millis() as i64 / 2;
/// Further steps of a request are no reference for an offset.
pub(super) const MAX_STEP_COUNT: usize = 256;
/// The candidate is not preempted at further messages to Redis.
const MAX_PREEMPTION_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Schedule {
    /// The request with this index is first, and the other is sent after its response.
    Serial(usize),
    /// Request 1 is sent this many milliseconds of virtual time after request 0, or before it.
    Offset(i64),
    /// Both are sent at once, so that they also overlap where neither can be held. Writes to Redis wait
    /// until neither request can continue.
    Simultaneous,
    /// Request 0 sends this many messages to Redis. Its next one is held while request 1 is executed.
    Preempted(usize),
}

impl Schedule {
    /// Two requests of one route then take turns in each step.
    pub const LOCKSTEP: Self = Self::Offset(HALF_STEP_MS);

    pub fn list_preemptions() -> impl Iterator<Item = Self> {
        (1..=MAX_PREEMPTION_COUNT).map(Self::Preempted)
    }

    pub fn get_first_index(self) -> usize {
        match self {
            Self::Serial(index) => index,
            Self::Offset(milliseconds) => usize::from(milliseconds < 0),
            Self::Simultaneous | Self::Preempted(_) => 0,
        }
    }

    /// Returns the virtual time between the two requests, unless the second waits for the first.
    pub fn get_delay(self) -> Option<Duration> {
        match self {
            Self::Serial(_) | Self::Preempted(_) => None,
            Self::Offset(milliseconds) => Some(Duration::from_millis(milliseconds.unsigned_abs())),
            Self::Simultaneous => Some(Duration::ZERO),
        }
    }
}

/// Lists the offsets that put a step of one request just after a step of the other, while both are in flight.
/// Each request's `step_times` are those since it was sent, from that through its response.
pub(super) fn list_offsets(step_times: &[Vec<Duration>; 2]) -> Vec<i64> {
    let [first, second] = step_times
        .each_ref()
        .map(|times| BTreeSet::from_iter(times.iter().map(|time| time.as_millis() as i64)));
    let range = -second.last().unwrap_or(&0)..*first.last().unwrap_or(&0);
    let offsets =
        first.iter().flat_map(|left| second.iter().map(move |it| left - it + HALF_STEP_MS));
    BTreeSet::from_iter(offsets.filter(|offset| range.contains(offset))).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_millisecond_offsets(times: [&[u64]; 2]) -> Vec<i64> {
        list_offsets(&times.map(|it| it.iter().copied().map(Duration::from_millis).collect()))
    }

    #[test]
    fn each_step_of_one_request_falls_into_each_wait_of_the_other() {
        assert_eq!(list_millisecond_offsets([&[0, 2, 52], &[0, 2]]), [-1, 1, 3, 51]);
        assert_eq!(list_millisecond_offsets([&[0], &[0, 10]]), [-9]);
        assert_eq!(list_millisecond_offsets([&[0], &[0]]), [0; 0]);
    }
}
