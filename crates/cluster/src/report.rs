//! The results of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, DropReason, Timestamp};
use shadowtee_log::RunLedger;
use shadowtee_verdict::RunSummary;

use crate::{Run, RunProgress};

/// Everything that is known about a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunReport {
    /// The run.
    pub run: Run,
    /// The cluster time at which the report was made.
    pub created_at: Timestamp,
    /// The earliest cursor of the run's partitions.
    pub replayed_until: Timestamp,
    /// The requests in the run's time range.
    pub ledger: ReportLedger,
    /// The masker's drops of requests and calls in the run's time range, by `METHOD template`.
    pub masking_drops: BTreeMap<String, DropCounts>,
    /// The number of production's outbound calls that were dropped in the run's time range.
    pub dropped_call_count: u64,
    /// The verdicts.
    pub summary: RunSummary,
    /// The fields that agents have seen under the run's policy until it ended, and that no rule selects.
    #[serde(default)]
    pub unclassified_fields: Vec<String>,
    /// While the run is running, the cluster's problems except those of other runs. For a cancelled run, the
    /// last failure of a partition.
    #[serde(default)]
    pub problems: Vec<String>,
    /// Present while the run is running.
    #[serde(default)]
    pub progress: Option<RunProgress>,
}

impl RunReport {
    /// Returns how far the run's cursor trails the part of its range that has passed, or zero once it has ended.
    pub fn get_lag(&self) -> Duration {
        if !self.run.is_running() {
            return Duration::ZERO;
        }
        let range_end = self.run.end.unwrap_or(Timestamp::MAX).min(self.created_at);
        range_end.duration_since(self.replayed_until)
    }
}

/// The two ledgers joined for one run: `copied = compared + dropped + pending + in_flight`.
///
/// A request that was dropped before saving has no timestamp. It belongs to the run if it was
/// counted after the run's start, and its agent had not reported past the run's end before.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportLedger {
    /// `saved`, `in_flight`, and the requests dropped before saving.
    pub copied: u64,
    /// In the log.
    pub saved: u64,
    /// With a verdict.
    pub compared: u64,
    /// Saved and not yet settled.
    pub pending: u64,
    /// Copied and not yet saved. Zero once the run's range has closed.
    pub in_flight: u64,
    /// Dropped before or after saving. `gateway_lost` is an estimate.
    pub dropped: DropCounts,
    /// The upper bound on `gateway_lost`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway_lost_bound: Option<u64>,
    /// The likely requests of tees that are silent or behind. No other term has them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreported_estimate: Option<u64>,
    /// Set if retention had purged the range through this timestamp before the run started. No
    /// term has those requests.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purged_through: Option<Timestamp>,
    /// The part of `log_lost` that is saved, and whose verdicts a restore of the log has removed. It is zero
    /// if the restore has removed the end of a finished run with its captures.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_verdict_count: Option<u64>,
}

impl ReportLedger {
    /// Joins a run's ledger with what happened before saving in its time range.
    pub fn new(run: &RunLedger, dropped_before_saving: &DropCounts, in_flight: u64) -> Self {
        let mut dropped = run.dropped.clone();
        dropped.merge(dropped_before_saving);
        Self {
            copied: run.saved + dropped_before_saving.total() + in_flight,
            saved: run.saved,
            compared: run.compared,
            pending: run.pending,
            in_flight,
            dropped,
            lost_verdict_count: Some(run.dropped.get(DropReason::LogLost))
                .filter(|&count| count > 0),
            ..Self::default()
        }
    }

    /// Whether the terms reconcile.
    pub fn is_balanced(&self) -> bool {
        self.copied == self.compared + self.dropped.total() + self.pending + self.in_flight
    }
}
