//! The summary of one route.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::bounded_map::{get_entry, merge_counts};
use crate::{
    Channel, Comparison, Disposition, InconclusiveReason, LatencyHistogram, Measurement, Stage,
    VerdictCounts, VerdictKind,
};

const MAX_FIELD_COUNT: usize = 64;

/// Counts of requests by channel and field.
pub type FieldCounts = BTreeMap<Channel, BTreeMap<String, u64>>;

/// The verdicts of one route.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteSummary {
    /// The route's verdicts.
    pub verdicts: VerdictCounts,
    /// The number of matches that have an accepted difference.
    pub accepted_count: u64,
    /// The number of matches that rest on an `ignore` or `use_control` rule.
    pub rule_dependent_count: u64,
    /// Inconclusive verdicts by reason.
    pub inconclusive_reasons: BTreeMap<InconclusiveReason, u64>,
    /// Verdicts by the execution that decided them. [`Stage::LostState`] and [`Stage::Stalled`] count only the
    /// conclusive ones, and [`Stage::Session`] the others. Version 1 did not record it.
    pub stages: BTreeMap<Stage, u64>,
    /// The differences that appeared only under concurrency. Only the stored runs of earlier releases have any.
    pub unreproduced: UnreproducedCounts,
    /// Whether the run has too many routes to keep the fields below for this one.
    pub omits_details: bool,
    /// Production's responses.
    pub production: SideSummary,
    /// The control's responses.
    pub control: SideSummary,
    /// The candidate's responses.
    pub candidate: SideSummary,
    /// The fields that differed only in a generated value.
    pub noise: FieldCounts,
    /// The fields in which the candidate equalled only the control, and which counted as equal.
    pub unconfirmed_fields: FieldCounts,
    /// The fields that differed in inconclusive verdicts, by the verdict's reason.
    pub inconclusive_fields: BTreeMap<InconclusiveReason, FieldCounts>,
}

/// The responses of one side on one route.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SideSummary {
    /// The latency of every response and failure.
    pub latency: LatencyHistogram,
    /// The number of failures, and of responses with a status of 500 or above.
    pub error_count: u64,
}

/// Counts of requests by the sides that differed from production only under concurrency.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreproducedCounts {
    /// Only the candidate differed.
    pub candidate: u64,
    /// Only the control differed.
    pub control: u64,
    /// Both sides differed.
    pub both: u64,
}

fn count_field(counts: &mut FieldCounts, channel: Channel, field: &str) {
    *get_entry(counts.entry(channel).or_default(), field, MAX_FIELD_COUNT) += 1;
}

fn merge_field_counts(counts: &mut FieldCounts, other: &FieldCounts) {
    for (&channel, fields) in other {
        merge_counts(counts.entry(channel).or_default(), fields, MAX_FIELD_COUNT);
    }
}

fn merge_enum_counts<K: Copy + Ord>(counts: &mut BTreeMap<K, u64>, other: &BTreeMap<K, u64>) {
    other.iter().for_each(|(&key, count)| *counts.entry(key).or_default() += count);
}

impl RouteSummary {
    pub(crate) fn add(&mut self, comparison: &Comparison) {
        let verdict = &comparison.verdict;
        self.verdicts.add(verdict.kind);
        match verdict.kind {
            VerdictKind::Inconclusive(reason) => {
                *self.inconclusive_reasons.entry(reason).or_default() += 1;
            }
            VerdictKind::Match => {
                let mut dispositions = verdict.differences.iter().map(|found| &found.disposition);
                self.accepted_count +=
                    u64::from(dispositions.any(|found| matches!(found, Disposition::Accepted(_))));
                self.rule_dependent_count += u64::from(comparison.relies_on_rule);
            }
            VerdictKind::Mismatch => {}
        }
        let stage = match (comparison.stage, verdict.kind) {
            (Stage::LostState | Stage::Stalled, VerdictKind::Inconclusive(_)) => Stage::Session,
            (stage, _) => stage,
        };
        *self.stages.entry(stage).or_default() += 1;
        if !self.omits_details {
            self.add_details(comparison);
        }
    }

    fn add_details(&mut self, comparison: &Comparison) {
        self.production.add(comparison.production);
        self.control.add(comparison.control);
        self.candidate.add(comparison.candidate);
        for (channel, field) in &comparison.noise {
            count_field(&mut self.noise, *channel, field);
        }
        for (channel, field) in &comparison.unconfirmed_fields {
            count_field(&mut self.unconfirmed_fields, *channel, field);
        }
        if let VerdictKind::Inconclusive(reason) = comparison.verdict.kind {
            let differences = comparison.verdict.differences.iter();
            let fields: BTreeSet<_> = differences
                .filter(|found| !matches!(found.disposition, Disposition::Accepted(_)))
                .map(|found| (found.channel, &found.field))
                .collect();
            for (channel, field) in fields {
                count_field(self.inconclusive_fields.entry(reason).or_default(), channel, field);
            }
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.verdicts.merge(&other.verdicts);
        self.accepted_count += other.accepted_count;
        self.rule_dependent_count += other.rule_dependent_count;
        merge_enum_counts(&mut self.inconclusive_reasons, &other.inconclusive_reasons);
        merge_enum_counts(&mut self.stages, &other.stages);
        self.unreproduced.merge(&other.unreproduced);
        if self.omits_details {
            return;
        }
        self.production.merge(&other.production);
        self.control.merge(&other.control);
        self.candidate.merge(&other.candidate);
        merge_field_counts(&mut self.noise, &other.noise);
        merge_field_counts(&mut self.unconfirmed_fields, &other.unconfirmed_fields);
        for (&reason, fields) in &other.inconclusive_fields {
            merge_field_counts(self.inconclusive_fields.entry(reason).or_default(), fields);
        }
    }
}

impl SideSummary {
    /// Returns the latencies without `cold_latencies`, unless there are no others.
    pub fn get_warm_latencies(&self, cold_latencies: &LatencyHistogram) -> LatencyHistogram {
        let warm_latencies = self.latency.subtract(cold_latencies);
        if warm_latencies.count() > 0 { warm_latencies } else { self.latency.clone() }
    }

    fn add(&mut self, measurement: Option<Measurement>) {
        if let Some(measurement) = measurement {
            self.latency.add(measurement.latency);
            self.error_count += u64::from(measurement.is_error);
        }
    }

    fn merge(&mut self, other: &Self) {
        self.latency.merge(&other.latency);
        self.error_count += other.error_count;
    }
}

impl UnreproducedCounts {
    fn merge(&mut self, other: &Self) {
        self.candidate += other.candidate;
        self.control += other.control;
        self.both += other.both;
    }
}
