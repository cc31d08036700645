//! Settles a producer whose tee exited without an agent.

use std::time::Duration;

use shadowtee_capture::{DropCounts, DropReason};

use super::ShardState;
use super::append::MAX_APPEND_DELAY;
use crate::producer::EXIT_VERSION;
use crate::{ExitReport, MIN_LEASE_SIZE, ProducerStatus};

/// After a power loss, a counter file lacks what the kernel had not written back yet.
const MAX_COUNTER_FILE_AGE: Duration = Duration::from_secs(35);

/// Raises each count of `drops` to that in `newer`, which has only the tee's own drops.
fn raise_drops(drops: &mut DropCounts, newer: &DropCounts) {
    for (reason, count) in newer.iter() {
        drops.add(reason, count.saturating_sub(drops.get(reason)));
    }
}

impl ShardState {
    /// Fences the producer, and replaces its lease with the counters in `exit`. What it had copied
    /// and not delivered then counts as `gateway_lost`.
    pub(super) fn apply_exit(&mut self, exit: ExitReport) {
        let is_added = self.slot_table().get_origin(self.shard).is_some();
        let producer = self.producers.entry(exit.producer).or_insert_with(|| ProducerStatus {
            complete_through: self.now - exit.tee_age - MAX_APPEND_DELAY,
            last_seen: self.now,
            ..ProducerStatus::default()
        });
        let report = &mut producer.report;
        if report.is_final || report.is_from_exit() {
            return;
        }
        let has_unsaved_request =
            !exit.is_exact || report.in_tee > 0 || exit.copied > report.copied || {
                let enqueued = report.enqueued.get(usize::from(self.shard.0));
                // An agent that does not know of an added shard queues its records for the parent.
                enqueued.map_or(is_added, |&count| count > producer.inbound_sequence)
            };
        (report.node_name, report.tee_name) = (exit.node_name, exit.tee_name);
        report.version += EXIT_VERSION;
        report.copied = report.copied.max(exit.copied);
        report.calls_copied = report.calls_copied.max(exit.calls_copied);
        raise_drops(&mut report.dropped, &exit.dropped);
        raise_drops(&mut report.calls_dropped, &exit.calls_dropped);
        for (reason, count) in exit.ineligible {
            let total = report.ineligible.entry(reason).or_default();
            *total = count.max(*total);
        }
        let settled_count = report.dropped.total() + report.enqueued.iter().sum::<u64>();
        report.in_tee = report.copied.saturating_sub(settled_count);

        let activity = self.activity.remove(&exit.producer).unwrap_or_default();
        let unknown_count = match exit.is_exact || report.is_from_recorder() {
            true => 0,
            false => MIN_LEASE_SIZE.max(activity.estimate_requests(MAX_COUNTER_FILE_AGE)),
        };
        let leased_count = report.copied.saturating_sub(report.dropped.get(DropReason::NoLease));
        report.lease_limit = leased_count + unknown_count;
        producer.is_fenced = true;
        if has_unsaved_request && !report.is_from_recorder() {
            let complete_through = producer.complete_through;
            self.add_untraced_gap(complete_through);
        }
    }
}
