//! Measures each partition's backlog, and the rates at which its requests arrive and are settled. Nothing
//! here is replicated, and the caller supplies the time.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use shadowtee_cluster::{Assignment, PartitionActivity, WorkerId};
use shadowtee_log::{PartitionStatus, ShardHealth};

/// A load is measured over this long, under one assignment.
const WINDOW: Duration = Duration::from_secs(10);
/// A worker that has lost partitions for being slow gets none back for this long.
const SLOW_WORKER_LIFETIME: Duration = Duration::from_mins(10);
/// A smaller backlog does not repay the start of new sandboxes, however slowly it shrinks.
const MIN_BACKLOG_COUNT: f64 = 100.0;

/// The counts of one partition at one time.
#[derive(Clone, Copy)]
pub struct LoadSample {
    time: Instant,
    settled_count: u64,
    /// The saved requests that have no outcome yet, committed or not.
    unsettled_count: u64,
    /// The share of the partition's requests after its cursor that the log has released.
    released_ratio: f64,
    /// The settled requests whose commit waits for an earlier one.
    uncommitted_count: u64,
}

impl LoadSample {
    pub fn new(
        status: &PartitionStatus,
        health: &ShardHealth,
        call_window: Duration,
        activity: &PartitionActivity,
        time: Instant,
    ) -> Self {
        let end = status.state.end.map_or(health.now, |end| end.min(health.now));
        let [released_seconds, seconds] = [(health.closed - call_window).min(end), end]
            .map(|through| through.duration_since(status.state.cursor).as_secs_f64());
        let uncommitted_count = activity.uncommitted_count.min(status.pending);
        Self {
            time,
            settled_count: activity.settled_count,
            unsettled_count: status.pending - uncommitted_count,
            released_ratio: if seconds > 0.0 { released_seconds / seconds } else { 0.0 },
            uncommitted_count,
        }
    }

    /// Estimates the unsettled requests that the worker could execute now, for even traffic.
    fn estimate_backlog(&self) -> f64 {
        let pending_count = (self.unsettled_count + self.uncommitted_count) as f64;
        (pending_count * self.released_ratio - self.uncommitted_count as f64).max(0.0)
    }
}

/// The load of one or more partitions over the last [`WINDOW`]. Rates are in requests per second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    pub arrival_rate: f64,
    pub settlement_rate: f64,
    /// The requests that wait only for the worker, at the start of the window and now.
    pub initial_backlog: f64,
    pub backlog: f64,
}

impl Load {
    /// Returns how long the backlog would take at the current rate, or zero if it is small or new.
    pub fn estimate_backlog_time(&self) -> Duration {
        if self.backlog.min(self.initial_backlog) < MIN_BACKLOG_COUNT {
            return Duration::ZERO;
        }
        Duration::from_secs_f64(self.backlog / self.settlement_rate.max(1.0))
    }
}

#[derive(Default)]
pub struct LoadMonitor {
    /// Each partition's owner and its samples, oldest first.
    windows: BTreeMap<Assignment, (WorkerId, VecDeque<LoadSample>)>,
    /// When each last lost partitions for being slow.
    slow_workers: BTreeMap<WorkerId, Instant>,
}

impl LoadMonitor {
    /// Adds `samples`, and forgets the assignments that have none.
    pub fn record_samples(
        &mut self,
        samples: Vec<(Assignment, &WorkerId, LoadSample)>,
        now: Instant,
    ) {
        self.slow_workers.retain(|_, time| now - *time < SLOW_WORKER_LIFETIME);
        let mut previous_windows = std::mem::take(&mut self.windows);
        for (assignment, owner, sample) in samples {
            let mut window =
                previous_windows.remove(&assignment).map(|it| it.1).unwrap_or_default();
            // A restart of the partition resets its count.
            if window.back().is_some_and(|last| sample.settled_count < last.settled_count) {
                window.clear();
            }
            window.push_back(sample);
            while window.get(1).is_some_and(|second| sample.time - second.time >= WINDOW) {
                window.pop_front();
            }
            self.windows.insert(assignment, (owner.clone(), window));
        }
    }

    /// Returns `None` until `assignment` has been sampled for a whole [`WINDOW`].
    pub fn get_load(&self, assignment: Assignment) -> Option<Load> {
        let (_, window) = self.windows.get(&assignment)?;
        let (first, last) = window.front().zip(window.back())?;
        let seconds = Some(last.time - first.time).filter(|&it| it >= WINDOW)?.as_secs_f64();
        let settled_count = last.settled_count - first.settled_count;
        let arrival_count =
            (settled_count + last.unsettled_count).saturating_sub(first.unsettled_count);
        Some(Load {
            arrival_rate: arrival_count as f64 / seconds,
            settlement_rate: settled_count as f64 / seconds,
            initial_backlog: first.estimate_backlog(),
            backlog: last.estimate_backlog(),
        })
    }

    /// Marks `source` as slow. Both workers are measured anew, since a move changes their rates.
    pub fn record_relief(&mut self, source: &WorkerId, target: &WorkerId, now: Instant) {
        self.slow_workers.insert(source.clone(), now);
        self.windows.retain(|_, (owner, _)| owner != source && owner != target);
    }

    pub fn is_slow(&self, worker: &WorkerId) -> bool {
        self.slow_workers.contains_key(worker)
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{Epoch, RunId, SlotRange};

    use super::*;

    const ASSIGNMENT: Assignment =
        Assignment { run: RunId(1), slots: SlotRange::ALL, epoch: Epoch(1) };

    /// Samples once a second a partition that gets 200 requests/s, each of which is released after 15 s.
    /// `get_counts` returns the settled and the committed requests at a second.
    fn measure_load(end_second: u64, get_counts: impl Fn(u64) -> (u64, u64)) -> Option<Load> {
        let (mut monitor, start) = (LoadMonitor::default(), Instant::now());
        let worker = WorkerId { name: "a".into(), incarnation: 1 };
        for second in 15..=end_second {
            let (settled_count, committed_count) = get_counts(second);
            let pending_count = 200 * second - committed_count;
            let uncommitted_count = settled_count - committed_count;
            let sample = LoadSample {
                time: start + Duration::from_secs(second),
                settled_count,
                unsettled_count: pending_count - uncommitted_count,
                released_ratio: (pending_count - 3000) as f64 / pending_count as f64,
                uncommitted_count,
            };
            monitor.record_samples(vec![(ASSIGNMENT, &worker, sample)], sample.time);
        }
        monitor.get_load(ASSIGNMENT)
    }

    #[test]
    fn a_load_needs_a_whole_window_and_has_both_rates() {
        let get_counts = |second| (50 * (second - 15), 50 * (second - 15));
        assert_eq!(measure_load(24, get_counts), None);
        let load = measure_load(35, get_counts).unwrap();
        let values = [load.arrival_rate, load.settlement_rate, load.initial_backlog, load.backlog];
        assert_eq!(values.map(f64::round), [200.0, 50.0, 1500.0, 3000.0]);
        assert_eq!(load.estimate_backlog_time().as_secs_f64().round(), 60.0);
    }

    #[test]
    fn results_that_wait_for_a_commit_are_no_backlog() {
        let load = measure_load(60, |second| (200 * (second - 15), 0)).unwrap();
        assert_eq!((load.backlog.round(), load.estimate_backlog_time()), (0.0, Duration::ZERO));
    }

    #[test]
    fn a_restart_begins_a_new_window() {
        assert_eq!(measure_load(35, |second| (second % 30, 0)), None);
    }
}
