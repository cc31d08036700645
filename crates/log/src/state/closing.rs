//! Decides how far the closed timestamp may advance.
//!
//! The closing lag is measured in *available time*: the time during which the shard committed
//! ticks. An election, a paused leader or a lost quorum therefore postpones closing by its own
//! duration, and agents get a whole lag to deliver what they queued meanwhile.
//!
//! A producer that is silent or behind postpones closing further, by at most `max_closing_delay`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{ProducerId, Timestamp};
use shadowtee_config::StorageConfig;

use super::ShardState;
use crate::command::Tick;

/// A longer interval between two ticks counts as this much available time.
const MAX_TICK_CREDIT: Duration = Duration::from_millis(250);
const MAX_EXPECTED_AGE: Duration = Duration::from_hours(24);

/// The ticks that are not closed yet, and the newest one in any case.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ClosingWindow {
    /// The cluster time and the cumulative available time of each tick, oldest first.
    ticks: VecDeque<(Timestamp, Duration)>,
}

impl ClosingWindow {
    fn get_available_time(&self, now: Timestamp) -> Duration {
        self.ticks.back().map_or(Duration::ZERO, |&(previous, available_time)| {
            available_time + now.duration_since(previous).min(MAX_TICK_CREDIT)
        })
    }

    pub fn add_tick(&mut self, now: Timestamp, closed: Timestamp) {
        let available_time = self.get_available_time(now);
        self.ticks.retain(|&(time, _)| closed < time && time < now);
        self.ticks.push_back((now, available_time));
    }

    /// Returns the time of the newest tick that is at least `lag` of available time before `now`.
    fn get_closable(&self, now: Timestamp, lag: Duration) -> Option<Timestamp> {
        let limit = self.get_available_time(now).checked_sub(lag)?;
        let closable = self.ticks.iter().take_while(|&&(_, available)| available <= limit);
        closable.last().map(|&(time, _)| time)
    }
}

/// When the leader learned of each producer that had reached only other shards. It is not replicated.
pub(crate) type ExpectedProducers = BTreeMap<ProducerId, Timestamp>;

impl ShardState {
    /// Keeps `tick` before the captures that `expected` may still deliver, for as long as it would wait
    /// for any other producer. Removes those for which it no longer waits.
    pub fn limit_tick(
        &self,
        tick: Tick,
        expected: &mut ExpectedProducers,
        storage: &StorageConfig,
    ) -> Tick {
        let delay = storage.closing_lag + storage.max_closing_delay.min(storage.producer_timeout);
        let min_closed =
            self.closing_window.get_closable(tick.now, delay).unwrap_or_default().max(self.closed);
        let mut closed = tick.closed;
        expected.retain(|id, since| {
            // A producer's `complete_through` starts at its first append, which may precede a backlog.
            let delivered = self.get_earliest_drop_time(*id).unwrap_or_default().max(*since);
            let has_caught_up = (self.producers.get(id)).is_some_and(|it| {
                it.report.is_final || it.is_fenced || delivered >= it.complete_through
            });
            let limit = delivered - storage.closing_lag / 2;
            if !has_caught_up && limit >= min_closed {
                closed = closed.min(limit);
            }
            // An entry that has expired stays while it may be named again.
            !has_caught_up && tick.now < *since + MAX_EXPECTED_AGE
        });
        Tick { closed, ..tick }
    }

    /// Returns the tick that a leader proposes when its clock reads `now` on `timeline`.
    pub fn build_tick(&self, timeline: u64, now: Timestamp, storage: &StorageConfig) -> Tick {
        let StorageConfig { closing_lag, producer_timeout, max_closing_delay, .. } = *storage;
        let get_closable = |lag| {
            let closable = self.closing_window.get_closable(now, lag);
            closable.filter(|_| timeline == self.timeline).unwrap_or_default().max(self.closed)
        };
        let min_closed = get_closable(closing_lag + max_closing_delay.min(producer_timeout));
        let producers = self.producers.values();
        // A response body that was in transfer at `complete_through` has an earlier timestamp. An
        // idle producer reports four times per lag, so this margin never delays closing by itself.
        let closed = (producers
            .filter(|producer| !producer.is_fenced && !producer.report.is_final))
        .map(|producer| producer.complete_through - closing_lag / 2)
        .filter(|&limit| limit >= min_closed)
        .fold(get_closable(closing_lag), Timestamp::min);
        Tick { timeline, now, closed, producer_timeout }
    }
}
