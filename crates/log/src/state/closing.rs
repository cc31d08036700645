//! Decides how far the closed timestamp may advance.
//!
//! The closing lag is measured in *available time*: the time during which the shard committed
//! ticks. An election, a paused leader or a lost quorum therefore postpones closing by its own
//! duration, and agents get a whole lag to deliver what they queued meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;

use super::ShardState;
use crate::command::Tick;

/// A longer interval between two ticks counts as this much available time.
const MAX_TICK_CREDIT: Duration = Duration::from_millis(250);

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

impl ShardState {
    /// Returns the tick that a leader proposes when its clock reads `now` on `timeline`.
    pub fn build_tick(
        &self,
        timeline: u64,
        now: Timestamp,
        closing_lag: Duration,
        producer_timeout: Duration,
    ) -> Tick {
        let closable = self.closing_window.get_closable(now, closing_lag);
        let closable = closable.filter(|_| timeline == self.timeline);
        let closed = closable.map_or(self.closed, |closable| closable.max(self.closed));
        Tick { timeline, now, closed, producer_timeout }
    }
}
