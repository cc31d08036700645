//! Counts what one attempt at a partition has settled, and measures the delay of its verdicts.

use std::time::{Duration, Instant, SystemTime};

use shadowtee_capture::Timestamp;
use shadowtee_cluster::PartitionActivity;
use shadowtee_log::Commit;
use shadowtee_verdict::DelayHistogram;

/// The recent delays are those of the current interval and the previous one.
const DELAY_INTERVAL: Duration = Duration::from_mins(1);

pub(super) struct Activity {
    /// A capture of a saved range is as old as the range, which says nothing about the replay.
    is_live: bool,
    settled_count: u64,
    committed_count: u64,
    interval_start: Instant,
    previous_delays: DelayHistogram,
    current_delays: DelayHistogram,
}

impl Activity {
    pub fn new(is_live: bool) -> Self {
        Self {
            is_live,
            settled_count: 0,
            committed_count: 0,
            interval_start: Instant::now(),
            previous_delays: DelayHistogram::default(),
            current_delays: DelayHistogram::default(),
        }
    }

    pub fn record_settlement(&mut self) {
        self.settled_count += 1;
    }

    /// Counts the outcomes of `commit`, and adds the delays of its verdicts to its summary.
    pub fn record_commit(&mut self, commit: &mut Commit) {
        self.committed_count += commit.verdicts.len() as u64 + commit.drops.total();
        if self.is_live {
            let (now, delays) =
                (Timestamp::from(SystemTime::now()), &mut commit.summary.verdict_delays);
            commit.verdicts.iter().for_each(|it| delays.add(now.duration_since(it.timestamp)));
            self.current_delays.merge(delays);
        }
    }

    pub fn build_status(&mut self) -> PartitionActivity {
        if self.interval_start.elapsed() >= DELAY_INTERVAL {
            self.interval_start = Instant::now();
            self.previous_delays = std::mem::take(&mut self.current_delays);
        }
        let mut recent_delays = self.previous_delays.clone();
        recent_delays.merge(&self.current_delays);
        let uncommitted_count = self.settled_count.saturating_sub(self.committed_count);
        PartitionActivity { settled_count: self.settled_count, uncommitted_count, recent_delays }
    }
}
