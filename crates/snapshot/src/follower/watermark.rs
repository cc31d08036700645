//! Decides up to which cluster time the received WAL has every commit. It does no I/O.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_database::replication::Lsn;

use super::sampler::WalBound;

/// A follower that lags by more samples than this skips the newer ones.
const MAX_PENDING_COUNT: usize = 10_000;
/// The first answers can have been sent before the request that they seem to answer.
const DRAINED_ANSWER_COUNT: usize = 4;
const NANOSECOND: Duration = Duration::from_nanos(1);

/// Gives commits timestamps that never decrease, and that are above the published watermark.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct LogTime {
    last_timestamp: Timestamp,
    pub(super) complete_through: Timestamp,
}

impl LogTime {
    /// A commit takes its time before its place in the WAL, and is visible only after both. So the
    /// commits that follow it in the WAL were not visible before `timestamp`.
    ///
    /// Returns the commit's timestamp in the log and its error, which grows by as much as the commit is moved. An earlier
    /// commit's timestamp may have had a larger error.
    pub(super) fn add_commit(
        &mut self,
        timestamp: Timestamp,
        error: Duration,
    ) -> (Timestamp, Duration) {
        self.last_timestamp =
            timestamp.max(self.last_timestamp).max(self.complete_through + NANOSECOND);
        self.advance_to(timestamp - error - NANOSECOND);
        (self.last_timestamp, error + self.last_timestamp.duration_since(timestamp))
    }

    pub(super) fn advance_to(&mut self, timestamp: Timestamp) {
        self.complete_through = self.complete_through.max(timestamp);
    }
}

/// Compares the stream's position with samples of production's.
#[derive(Default)]
pub(super) struct Watermark {
    decodable_bounds: VecDeque<(Instant, WalBound)>,
    written_bounds: VecDeque<WalBound>,
    /// Since when the server has sent nothing new, and how many requests it has answered since.
    silence: Option<(Instant, usize)>,
    /// Everything that the server could decode at this instant has been received.
    pub(super) caught_up_at: Option<Instant>,
    pub(super) complete_through: Timestamp,
}

impl Watermark {
    pub(super) fn add_sample(
        &mut self,
        taken_at: Instant,
        decodable: WalBound,
        written: Option<WalBound>,
    ) {
        let is_new = self.decodable_bounds.back().is_none_or(|last| last.0 < taken_at);
        if is_new && self.decodable_bounds.len() < MAX_PENDING_COUNT {
            self.decodable_bounds.push_back((taken_at, decodable));
        }
        if is_new && self.written_bounds.len() < MAX_PENDING_COUNT {
            self.written_bounds.extend(written);
        }
    }

    /// The server has sent a change or another position.
    pub(super) fn record_progress(&mut self) {
        self.silence = None;
    }

    /// The server has answered the last request for its position, and gets another `now`.
    ///
    /// The flushed WAL can end inside a record, so that the stream never reaches its end. A server
    /// that repeats its position several times has sent all that it can.
    pub(super) fn record_answer(&mut self, now: Instant) {
        let (started_at, answer_count) = self.silence.get_or_insert((now, 0));
        *answer_count += 1;
        if *answer_count > DRAINED_ANSWER_COUNT {
            self.caught_up_at = self.caught_up_at.max(Some(*started_at));
            self.silence = Some((now, 1));
        }
    }

    /// Every transaction that committed before `position` has been received.
    pub(super) fn advance(&mut self, position: Lsn) {
        let caught_up_at = self.caught_up_at;
        while let Some((taken_at, bound)) =
            (self.decodable_bounds).pop_front_if(|(taken_at, bound)| {
                bound.position <= position || Some(*taken_at) <= caught_up_at
            })
        {
            self.caught_up_at = self.caught_up_at.max(Some(taken_at));
            self.complete_through = self.complete_through.max(bound.timestamp);
        }
        let complete_through = self.complete_through;
        while let Some(bound) = (self.written_bounds)
            .pop_front_if(|bound| bound.position <= position || bound.timestamp <= complete_through)
        {
            self.complete_through = self.complete_through.max(bound.timestamp);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_bound(position: u64, time: u64) -> WalBound {
        WalBound { position: Lsn(position), timestamp: Timestamp(time) }
    }

    #[test]
    fn timestamps_never_decrease_and_stay_above_the_watermark() {
        let (mut time, error) = (LogTime::default(), Duration::from_nanos(5));
        let timestamps = [100, 90, 120].map(|commit| time.add_commit(Timestamp(commit), error).0.0);
        assert_eq!((timestamps, time.complete_through), ([100, 100, 120], Timestamp(114)));
        time.advance_to(Timestamp(200));
        assert_eq!(time.add_commit(Timestamp(199), error).0, Timestamp(201));
    }

    #[test]
    fn the_error_covers_a_commit_that_follows_an_inaccurate_one() {
        let mut time = LogTime::default();
        time.add_commit(Timestamp(1400), Duration::from_nanos(400));
        assert_eq!(
            time.add_commit(Timestamp(1010), Duration::from_nanos(5)),
            (Timestamp(1400), Duration::from_nanos(395))
        );
    }

    #[test]
    fn a_sample_counts_once_its_position_is_reached_or_the_server_has_no_more() {
        let (mut watermark, start) = (Watermark::default(), Instant::now());
        watermark.add_sample(start, create_bound(10, 400), Some(create_bound(20, 1000)));
        let mut advance = |position| {
            watermark.advance(Lsn(position));
            watermark.complete_through.0
        };
        assert_eq!([9, 10, 19, 20].map(&mut advance), [0, 400, 400, 1000]);

        let now = start + Duration::from_secs(1);
        watermark.add_sample(now, create_bound(30, 1400), Some(create_bound(40, 2000)));
        for index in 0..=2 * DRAINED_ANSWER_COUNT {
            if index == DRAINED_ANSWER_COUNT {
                watermark.record_progress();
            }
            assert_eq!(watermark.complete_through, Timestamp(1000));
            watermark.record_answer(now);
            watermark.advance(Lsn(29));
        }
        assert_eq!(watermark.complete_through, Timestamp(1400));
    }
}
