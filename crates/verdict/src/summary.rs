//! The bounded summary of any number of verdicts.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;

use crate::{
    Channel, Comparison, DifferenceGroups, Disposition, InconclusiveReason, LatencyHistogram,
    Measurement, Side, Timeline, VerdictCounts, VerdictKind,
};

/// The key under which a map counts all keys past its limit.
pub const OVERFLOW_KEY: &str = "(other)";
const MAX_KEY_COUNT: usize = 1024;
const MAX_FIELD_COUNT: usize = 64;
const MAX_REFUSAL_ROUTE_COUNT: usize = 16;
const MAX_IMAGE_COUNT: usize = 16;

/// Counts of requests by channel and field.
pub type FieldCounts = BTreeMap<Channel, BTreeMap<String, u64>>;

/// Everything that a report shows about a run's verdicts.
///
/// [`add`](Self::add) and [`merge`](Self::merge) are deterministic. Until a limit on keys is
/// reached, the result does not depend on their order either. Counts are always exact.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSummary {
    /// All verdicts.
    pub verdicts: VerdictCounts,
    /// Verdicts by capture time.
    pub timeline: Timeline,
    /// By `METHOD template`.
    pub routes: BTreeMap<String, RouteSummary>,
    /// The differences.
    pub groups: DifferenceGroups,
    /// Refused attempts to leave the sandbox, by side and destination.
    pub refusals: BTreeMap<Side, BTreeMap<String, RefusalSummary>>,
    /// Connections to production's database addresses, all of which led to the overlay, by side
    /// and `ROLE@DATABASE`.
    pub database_connections: BTreeMap<Side, BTreeMap<String, u64>>,
    /// Row changes that belong to no request, by side and table.
    pub unattributed_rows: BTreeMap<Side, BTreeMap<String, u64>>,
    /// The number of requests to which each rule applied, by its name.
    pub rule_usage: BTreeMap<String, u64>,
    /// Columns that only one side has.
    pub schema_changes: BTreeSet<String>,
    /// The digests of the images that the workers started for each side.
    pub image_digests: BTreeMap<Side, BTreeSet<String>>,
}

/// The verdicts of one route.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteSummary {
    /// The route's verdicts.
    pub verdicts: VerdictCounts,
    /// The number of matches that have an accepted difference.
    pub accepted_count: u64,
    /// Inconclusive verdicts by reason.
    pub inconclusive_reasons: BTreeMap<InconclusiveReason, u64>,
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
}

/// The responses of one side on one route.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SideSummary {
    /// The latency of every response and failure.
    pub latency: LatencyHistogram,
    /// The number of failures, and of responses with a status of 500 or above.
    pub error_count: u64,
}

/// The refused attempts to reach one destination.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusalSummary {
    /// All attempts.
    pub occurrences: Occurrences,
    /// The attempts that belong to a request, by its route.
    pub routes: BTreeMap<String, u64>,
    /// The diagnoses other than an undeclared destination, such as a rejected TLS handshake.
    pub causes: BTreeSet<String>,
}

/// How often something happened, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occurrences {
    /// The number of occurrences.
    pub count: u64,
    /// The earliest.
    pub first: Timestamp,
    /// The latest.
    pub last: Timestamp,
}

impl Occurrences {
    pub(crate) fn at(timestamp: Timestamp) -> Self {
        Self { count: 1, first: timestamp, last: timestamp }
    }

    /// Adds the occurrences of `other`, which must not be empty.
    pub fn merge(&mut self, other: &Self) {
        self.first = if self.count == 0 { other.first } else { self.first.min(other.first) };
        self.last = self.last.max(other.last);
        self.count += other.count;
    }
}

/// Returns `key`, or [`OVERFLOW_KEY`] if `key` is new and `map` has `max_key_count` keys.
fn limit_key<'a, V>(map: &BTreeMap<String, V>, key: &'a str, max_key_count: usize) -> &'a str {
    if map.len() < max_key_count || map.contains_key(key) { key } else { OVERFLOW_KEY }
}

/// Like `entry().or_default()` after [`limit_key`], but allocates only for a new key.
fn get_entry<'a, V: Default>(
    map: &'a mut BTreeMap<String, V>,
    key: &str,
    max_key_count: usize,
) -> &'a mut V {
    let key = limit_key(map, key, max_key_count);
    if !map.contains_key(key) {
        map.insert(key.into(), V::default());
    }
    map.get_mut(key).expect("the key was inserted above")
}

fn merge_counts(map: &mut BTreeMap<String, u64>, other: &BTreeMap<String, u64>, limit: usize) {
    other.iter().for_each(|(key, count)| *get_entry(map, key, limit) += count);
}

fn count_fields(counts: &mut FieldCounts, fields: &[(Channel, String)]) {
    for (channel, field) in fields {
        *get_entry(counts.entry(*channel).or_default(), field, MAX_FIELD_COUNT) += 1;
    }
}

fn merge_field_counts(counts: &mut FieldCounts, other: &FieldCounts) {
    for (&channel, fields) in other {
        merge_counts(counts.entry(channel).or_default(), fields, MAX_FIELD_COUNT);
    }
}

impl RunSummary {
    /// Counts one compared request.
    pub fn add(&mut self, comparison: &Comparison) {
        let verdict = &comparison.verdict;
        self.verdicts.add(verdict.kind);
        self.timeline.add(verdict.timestamp, verdict.kind);
        let route = limit_key(&self.routes, &verdict.route, MAX_KEY_COUNT);
        get_entry(&mut self.routes, route, MAX_KEY_COUNT).add(comparison);
        self.groups.add(route, comparison);
        for rule in &comparison.used_rules {
            *get_entry(&mut self.rule_usage, rule, MAX_KEY_COUNT) += 1;
        }
        self.add_schema_changes(&comparison.schema_changes);
    }

    /// Counts one refusal. `route` is that of the request to which it belongs, if that is known.
    ///
    /// [`add`](Self::add) counts no refusals, so call this for attributed ones too.
    pub fn add_refusal(
        &mut self,
        side: Side,
        destination: &str,
        route: Option<&str>,
        timestamp: Timestamp,
    ) {
        let refusal = get_entry(self.refusals.entry(side).or_default(), destination, MAX_KEY_COUNT);
        refusal.occurrences.merge(&Occurrences::at(timestamp));
        if let Some(route) = route {
            *get_entry(&mut refusal.routes, route, MAX_REFUSAL_ROUTE_COUNT) += 1;
        }
    }

    /// Notes why `destination` was refused. `cause` is one of a few fixed texts.
    pub fn add_refusal_cause(&mut self, side: Side, destination: &str, cause: &str) {
        let refusal = get_entry(self.refusals.entry(side).or_default(), destination, MAX_KEY_COUNT);
        refusal.causes.insert(cause.into());
    }

    /// Counts connections that `side` made to its overlay. `login` is `ROLE@DATABASE`.
    pub fn add_database_connections(&mut self, side: Side, login: &str, connection_count: u64) {
        *get_entry(self.database_connections.entry(side).or_default(), login, MAX_KEY_COUNT) +=
            connection_count;
    }

    /// Counts changes to `table` that belong to no request.
    pub fn add_unattributed_rows(&mut self, side: Side, table: &str, row_count: u64) {
        *get_entry(self.unattributed_rows.entry(side).or_default(), table, MAX_KEY_COUNT) +=
            row_count;
    }

    /// Notes that `side` ran the image with `digest`.
    pub fn add_image_digest(&mut self, side: Side, digest: &str) {
        let digests = self.image_digests.entry(side).or_default();
        if digests.len() < MAX_IMAGE_COUNT {
            digests.insert(digest.into());
        }
    }

    /// Adds everything in `other`.
    pub fn merge(&mut self, other: &Self) {
        self.verdicts.merge(&other.verdicts);
        self.timeline.merge(&other.timeline);
        for (route, summary) in &other.routes {
            get_entry(&mut self.routes, route, MAX_KEY_COUNT).merge(summary);
        }
        for mut group in other.groups.iter().cloned() {
            if !self.routes.contains_key(&group.key.location.route) {
                group.key.location.route = OVERFLOW_KEY.into();
            }
            self.groups.insert(group);
        }
        for (&side, destinations) in &other.refusals {
            for (destination, summary) in destinations {
                let refusal =
                    get_entry(self.refusals.entry(side).or_default(), destination, MAX_KEY_COUNT);
                // A cause can be committed before the request that it belongs to.
                if summary.occurrences.count > 0 {
                    refusal.occurrences.merge(&summary.occurrences);
                }
                refusal.causes.extend(summary.causes.iter().cloned());
                merge_counts(&mut refusal.routes, &summary.routes, MAX_REFUSAL_ROUTE_COUNT);
            }
        }
        for (&side, logins) in &other.database_connections {
            merge_counts(self.database_connections.entry(side).or_default(), logins, MAX_KEY_COUNT);
        }
        for (&side, tables) in &other.unattributed_rows {
            merge_counts(self.unattributed_rows.entry(side).or_default(), tables, MAX_KEY_COUNT);
        }
        merge_counts(&mut self.rule_usage, &other.rule_usage, MAX_KEY_COUNT);
        self.add_schema_changes(&other.schema_changes);
        for (&side, digests) in &other.image_digests {
            digests.iter().for_each(|digest| self.add_image_digest(side, digest));
        }
    }

    /// Returns the inconclusive verdicts of all routes by reason.
    pub fn count_inconclusive_reasons(&self) -> BTreeMap<InconclusiveReason, u64> {
        let mut counts = BTreeMap::new();
        for (&reason, count) in self.routes.values().flat_map(|route| &route.inconclusive_reasons) {
            *counts.entry(reason).or_default() += count;
        }
        counts
    }

    fn add_schema_changes<'a>(&mut self, changes: impl IntoIterator<Item = &'a String>) {
        for change in changes {
            if self.schema_changes.len() < MAX_KEY_COUNT && !self.schema_changes.contains(change) {
                self.schema_changes.insert(change.clone());
            }
        }
    }
}

impl RouteSummary {
    fn add(&mut self, comparison: &Comparison) {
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
            }
            VerdictKind::Mismatch => {}
        }
        self.production.add(comparison.production);
        self.control.add(comparison.control);
        self.candidate.add(comparison.candidate);
        count_fields(&mut self.noise, &comparison.noise);
        count_fields(&mut self.unconfirmed_fields, &comparison.unconfirmed_fields);
    }

    fn merge(&mut self, other: &Self) {
        self.verdicts.merge(&other.verdicts);
        self.accepted_count += other.accepted_count;
        for (&reason, count) in &other.inconclusive_reasons {
            *self.inconclusive_reasons.entry(reason).or_default() += count;
        }
        self.production.merge(&other.production);
        self.control.merge(&other.control);
        self.candidate.merge(&other.candidate);
        merge_field_counts(&mut self.noise, &other.noise);
        merge_field_counts(&mut self.unconfirmed_fields, &other.unconfirmed_fields);
    }
}

impl SideSummary {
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
