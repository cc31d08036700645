//! Limits the bytes that all producers together have in flight to a shard.
//!
//! The limit is what the shard committed in the last half second. So however many producers have a
//! backlog, and however slow the leader's link or disk is, an append and Raft's messages on that link
//! wait about that long. See `journal/flow-control.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const TARGET_DELAY: Duration = Duration::from_millis(500);
const MIN_IN_FLIGHT_BYTES: u64 = 1 << 20;
const MAX_IN_FLIGHT_BYTES: u64 = 32 << 20;
const MIN_BATCH_BYTES: u64 = 2 << 10;
const MAX_BATCH_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FlowControl {
    /// The size of the committed batches, decayed with the time constant [`TARGET_DELAY`].
    recent_bytes: u64,
    /// Each producer's share at the last tick.
    share_bytes: u64,
}

impl FlowControl {
    pub fn add_batch(&mut self, byte_count: usize) {
        self.recent_bytes += byte_count as u64;
    }

    pub fn add_tick(&mut self, elapsed: Duration, producer_count: u64) {
        let decayed = u128::from(self.recent_bytes) * TARGET_DELAY.as_nanos()
            / (TARGET_DELAY + elapsed).as_nanos();
        self.recent_bytes = decayed as u64;
        self.share_bytes = self.recent_bytes.clamp(MIN_IN_FLIGHT_BYTES, MAX_IN_FLIGHT_BYTES)
            / producer_count.max(1);
    }

    pub fn get_max_batch_bytes(&self) -> usize {
        self.share_bytes.clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_in_flight_follow_the_capacity_of_the_link() {
        let mut flow = FlowControl::default();
        for bytes_per_second in [40_000_000, 4_000_000, 20_000_000] {
            // 300 producers with a backlog fill their share twice per tick, if the link lets them.
            for _ in 0..50 {
                flow.add_batch((600 * flow.get_max_batch_bytes()).min(bytes_per_second / 10));
                flow.add_tick(Duration::from_millis(100), 300);
            }
            let delay = (300 * flow.get_max_batch_bytes()) as f64 / bytes_per_second as f64;
            assert!((0.49..0.51).contains(&delay), "{delay} s at {bytes_per_second}");
        }
    }
}
