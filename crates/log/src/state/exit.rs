//! Settles a producer whose tee exited without an agent.

use std::time::Duration;

use shadowtee_capture::DropReason;

use super::ShardState;
use super::append::MAX_APPEND_DELAY;
use crate::producer::EXIT_VERSION;
use crate::{ExitReport, MIN_LEASE_SIZE, ProducerStatus};

/// After a power loss, a counter file lacks what the kernel had not written back yet.
const MAX_COUNTER_FILE_AGE: Duration = Duration::from_secs(35);

impl ShardState {
    /// Fences the producer, and replaces its lease with the counters in `exit`. What it had copied
    /// and not delivered then counts as `gateway_lost`.
    pub(super) fn apply_exit(&mut self, exit: ExitReport) {
        let is_added = self.slot_table().get_origin(self.shard).is_some();
        let drops_after = (self.get_earliest_drop_time(exit.producer))
            .unwrap_or(self.now - exit.tee_age - MAX_APPEND_DELAY);
        let producer = self.producers.entry(exit.producer).or_insert_with(|| ProducerStatus {
            complete_through: drops_after,
            ..ProducerStatus::default()
        });
        let report = &mut producer.report;
        if report.is_final || report.is_from_exit() {
            return;
        }
        let previous_report = report.clone();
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
        // `exit` has only the tee's own drops.
        report.dropped.raise(&exit.dropped);
        report.calls_dropped.raise(&exit.calls_dropped);
        self.drop_history.add_report(&previous_report, report, drops_after);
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
        (producer.is_fenced, producer.last_seen) = (true, self.now);
        if has_unsaved_request && !report.is_from_recorder() {
            let complete_through = producer.complete_through;
            self.add_untraced_gap(complete_through);
        }
    }
}
