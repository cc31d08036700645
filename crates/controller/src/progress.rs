//! Detects that captures or verdicts have stopped although no node reports a failure. Nothing here
//! is replicated, and the caller supplies the time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use shadowtee_capture::{DropCounts, DropReason, RunId, SlotRange, Timestamp};
use shadowtee_cluster::{ClusterStatus, Pace, Run, RunProgress};
use shadowtee_log::{Ledger, ShardStatus};

use crate::run_progress::{OLDEST_REQUEST_DELAY, RateMeter, RunObservation};

/// A partition is stalled after this long without progress, beyond the waits that are configured.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A partition that settles later requests is stalled once its oldest has taken this long.
const OLDEST_REQUEST_TIMEOUT: Duration = Duration::from_mins(5);
/// Drops without any success are a problem if they span this long, and the last one is this recent.
const MIN_DROP_DURATION: Duration = Duration::from_secs(5);
const MAX_DROP_AGE: Duration = Duration::from_secs(30);
/// A loss of saved captures is reported for this long.
const MAX_LOSS_AGE: Duration = Duration::from_hours(1);

/// The outcomes of one step: saving for the cluster, or comparing for a run.
#[derive(Default)]
struct Outcomes {
    success_count: u64,
    drops_at_last_success: DropCounts,
    drops: DropCounts,
    /// When the first and the last drop since the last success were seen.
    drop_times: Option<(Instant, Instant)>,
}

impl Outcomes {
    fn new(success_count: u64, drops: &DropCounts) -> Self {
        let (drops_at_last_success, drops) = (drops.clone(), drops.clone());
        Self { success_count, drops_at_last_success, drops, drop_times: None }
    }

    fn update(&mut self, success_count: u64, drops: &DropCounts, now: Instant) {
        if success_count != self.success_count {
            *self = Self::new(success_count, drops);
        } else if drops.total() > self.drops.total() {
            self.drop_times = Some((self.drop_times.map_or(now, |(first, _)| first), now));
        }
        self.drops.clone_from(drops);
    }

    fn describe_drops(&self, now: Instant) -> Option<String> {
        self.drop_times.filter(|&(first, last)| {
            last - first >= MIN_DROP_DURATION && now - last <= MAX_DROP_AGE
        })?;
        let counts = (self.drops.iter()).map(|(reason, count)| {
            (count.saturating_sub(self.drops_at_last_success.get(reason)), reason)
        });
        let counts: Vec<_> = counts.collect();
        let (_, reason) = counts.iter().max()?;
        Some(format!(
            "all of the last {} requests were dropped, most as {reason}: {}",
            counts.iter().map(|(count, _)| count).sum::<u64>(),
            reason.description()
        ))
    }
}

/// A partition that has work, and whose cursor has not moved.
struct Wait {
    cursor: Timestamp,
    started_at: Instant,
    /// The highest count of settled requests that an owner has reported at `cursor`.
    settled_count: Option<u64>,
    /// When `cursor` or `settled_count` last changed.
    changed_at: Instant,
    timeout: Duration,
}

impl Wait {
    fn is_stalled(&self, now: Instant) -> bool {
        now - self.changed_at >= self.timeout
            || now - self.started_at >= self.timeout + OLDEST_REQUEST_TIMEOUT
    }
}

#[derive(Default)]
pub struct ProgressMonitor {
    /// By run, and for the cluster under `None`.
    outcomes: BTreeMap<Option<RunId>, Outcomes>,
    waits: BTreeMap<(RunId, SlotRange), Wait>,
    /// Of the runs that have had a replaying partition.
    rates: BTreeMap<RunId, RateMeter>,
    /// The count of `log_lost`, and when this controller first saw it.
    log_loss: Option<(u64, Instant)>,
}

impl ProgressMonitor {
    /// Records the counters of `ledger`, which must be the sum of every shard.
    pub fn record_ledger(&mut self, ledger: &Ledger, runs: &[&Run], now: Instant) {
        self.outcomes.retain(|id, _| id.is_none_or(|id| runs.iter().any(|run| run.id == id)));
        let cluster_drops = ledger.estimate_drops();
        let lost_count = cluster_drops.get(DropReason::LogLost);
        if self.log_loss.is_none_or(|(count, _)| count != lost_count) {
            self.log_loss = Some((lost_count, now));
        }
        self.rates.retain(|id, _| runs.iter().any(|run| run.id == *id));
        for (id, meter) in &mut self.rates {
            if let Some(counts) = ledger.runs.get(id) {
                meter.record_count(counts.saved.saturating_sub(counts.pending), now);
            }
        }
        let run_counts = runs.iter().filter_map(|run| {
            let counts = ledger.runs.get(&run.id)?;
            let success_count = counts.compared + counts.dropped.get(DropReason::NotSelected);
            Some((Some(run.id), success_count, &counts.dropped))
        });
        for (id, success_count, drops) in
            run_counts.chain([(None, ledger.cluster.saved, &cluster_drops)])
        {
            let outcomes = self.outcomes.entry(id);
            let outcomes = outcomes.or_insert_with(|| Outcomes::new(success_count, drops));
            outcomes.update(success_count, drops, now);
        }
    }

    /// Records the cursors of the running `runs`. `get_settled_count` returns `None` for a partition
    /// that is not replaying.
    pub fn record_cursors(
        &mut self,
        shards: &[ShardStatus],
        runs: &[&Run],
        closing_lag: Duration,
        get_settled_count: impl Fn(&Run, SlotRange) -> Option<u64>,
        now: Instant,
    ) {
        let previous_waits = std::mem::take(&mut self.waits);
        for (shard, run) in shards.iter().flat_map(|shard| runs.iter().map(move |run| (shard, run)))
        {
            let call_window = run.spec.replay.call_window;
            let due_slots: BTreeSet<_> = run.iter_due_partitions().map(|it| it.slots).collect();
            for partition in shard.runs.get(&run.id).iter().flat_map(|status| &status.partitions) {
                let (key, cursor) = ((run.id, partition.slots), partition.state.cursor);
                let has_due_request = partition.pending > 0
                    && cursor + call_window < shard.health.closed
                    && run.spec.pace == Pace::Maximum;
                let settled_count = get_settled_count(run, partition.slots);
                if settled_count.is_some() {
                    self.rates.entry(run.id).or_default();
                }
                let timeout = match settled_count.is_some() {
                    _ if partition.state.is_finished() || !due_slots.contains(&partition.slots) => {
                        continue;
                    }
                    false => STALL_TIMEOUT,
                    true if has_due_request => STALL_TIMEOUT + closing_lag + call_window,
                    true => continue,
                };
                let previous = previous_waits.get(&key).filter(|wait| wait.cursor == cursor);
                let started_at = previous.map_or(now, |wait| wait.started_at);
                // A restart of the partition resets its count, which is no progress.
                let unchanged =
                    previous.filter(|wait| settled_count <= wait.settled_count.max(Some(0)));
                let changed_at = unchanged.map_or(now, |wait| wait.changed_at);
                let settled_count = settled_count.max(previous.and_then(|wait| wait.settled_count));
                self.waits
                    .insert(key, Wait { cursor, started_at, settled_count, changed_at, timeout });
            }
        }
    }

    /// Returns the stalled partitions of `run`, each with the time since its last progress.
    pub fn list_stalls(&self, run: RunId, now: Instant) -> Vec<(SlotRange, Duration)> {
        let waits = self.waits.iter().filter(|((id, _), _)| *id == run);
        let stalls = waits.filter(|(_, wait)| wait.is_stalled(now));
        stalls.map(|(&(_, slots), wait)| (slots, now - wait.started_at)).collect()
    }

    /// Returns the progress of the running `run`. `shards` must be every shard.
    pub fn build_run_progress(
        &self,
        run: &Run,
        shards: &[ShardStatus],
        status: &ClusterStatus,
        now: Instant,
    ) -> RunProgress {
        let waits = self.waits.iter().filter(|((id, _), _)| *id == run.id).map(|(_, wait)| wait);
        let blocked = waits.filter(|wait| now - wait.started_at >= OLDEST_REQUEST_DELAY);
        let blocked_cursor = blocked.map(|wait| wait.cursor).min();
        let meter = self.rates.get(&run.id);
        RunObservation { run, shards, status, meter, blocked_cursor }.build_progress()
    }

    /// Describes the saved captures that the log has lost, while their count is recent.
    pub fn describe_log_loss(&self, now: Instant) -> Option<String> {
        let (count, _) =
            self.log_loss.filter(|&(count, time)| count > 0 && now - time <= MAX_LOSS_AGE)?;
        Some(format!("cluster: the log has lost {count} saved captures"))
    }

    /// Describes the drops of `run`, or those before saving, if no recent request has got further.
    pub fn describe_drops(&self, run: Option<RunId>, now: Instant) -> Option<String> {
        self.outcomes.get(&run)?.describe_drops(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_of_saved_captures_is_a_problem_for_an_hour() {
        let (mut monitor, mut ledger, start) =
            (ProgressMonitor::default(), Ledger::default(), Instant::now());
        for (minute, lost_count, is_expected) in
            [(0, 0, false), (1, 5, true), (61, 0, true), (62, 0, false)]
        {
            let now = start + Duration::from_mins(minute);
            ledger.cluster.dropped.add(DropReason::LogLost, lost_count);
            monitor.record_ledger(&ledger, &[], now);
            assert_eq!(monitor.describe_log_loss(now).is_some(), is_expected, "minute {minute}");
        }
    }

    #[test]
    fn a_partition_that_settles_later_requests_stalls_only_after_a_longer_timeout() {
        let (started_at, timeout) = (Instant::now(), STALL_TIMEOUT);
        for (changed_second, second, is_expected) in
            [(0, 14, false), (0, 15, true), (60, 74, false), (60, 75, true), (315, 315, true)]
        {
            let [changed_at, now] =
                [changed_second, second].map(|second| started_at + Duration::from_secs(second));
            let (cursor, settled_count) = (Timestamp(0), Some(1));
            let wait = Wait { cursor, started_at, settled_count, changed_at, timeout };
            assert_eq!(wait.is_stalled(now), is_expected, "second {second}");
        }
    }

    #[test]
    fn drops_are_a_problem_only_while_nothing_is_saved() {
        let (mut monitor, mut ledger, start) =
            (ProgressMonitor::default(), Ledger::default(), Instant::now());
        let mut record = |second, saved_count, drop_count| {
            let now = start + Duration::from_secs(second);
            ledger.cluster.saved += saved_count;
            ledger.cluster.dropped.add(DropReason::UndeclaredRoute, drop_count);
            monitor.record_ledger(&ledger, &[], now);
            monitor.describe_drops(None, now)
        };
        assert_eq!([record(0, 0, 50), record(1, 1, 50), record(9, 1, 50)], [None, None, None]);
        assert_eq!(record(10, 0, 3), None);
        let problem = record(15, 0, 4).unwrap();
        assert!(problem.contains("last 7 requests were dropped, most as undeclared_route"));
        assert_eq!(record(46, 0, 0), None);
        assert!(record(47, 0, 1).is_some());
        assert_eq!(record(48, 1, 1), None);
    }
}
