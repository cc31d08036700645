//! The bounded summary of any number of verdicts.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;

use crate::bounded_map::{MAX_KEY_COUNT, get_entry, limit_key, merge_counts};
use crate::group::EXPIRED_VALUE;
use crate::{
    Comparison, DelayHistogram, DifferenceGroups, InconclusiveReason, OVERFLOW_KEY, RaceSummary,
    RarePaths, RouteCost, RouteSummary, Side, Timeline, UncomparedEffects, UncomparedKind,
    VerdictCounts,
};

/// A summary counts the verdicts of this many routes separately.
pub const MAX_ROUTE_COUNT: usize = 32_768;
/// Later routes have [`RouteSummary::omits_details`].
const MAX_DETAILED_ROUTE_COUNT: usize = 1024;
const MAX_REFUSAL_ROUTE_COUNT: usize = 16;
const MAX_IMAGE_COUNT: usize = 16;

/// Everything that a report shows about a run's verdicts.
///
/// [`add`](Self::add) and [`merge`](Self::merge) are deterministic. Until a limit on keys is
/// reached, the result does not depend on their order either. Counts are always exact.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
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
    /// What the sides did that no verdict covers.
    pub uncompared_effects: UncomparedEffects,
    /// The number of requests to which each rule applied, by its name.
    pub rule_usage: BTreeMap<String, u64>,
    /// Columns that only one side has, and what a migration added.
    pub schema_changes: BTreeSet<String>,
    /// The digests of the images that the workers started for each side.
    pub image_digests: BTreeMap<Side, BTreeSet<String>>,
    /// The race checks, by route.
    pub race_checks: BTreeMap<String, RaceSummary>,
    /// What the requests cost, by route.
    pub costs: BTreeMap<String, RouteCost>,
    /// The time from each capture to the commit of its verdict. Empty unless the run is live.
    pub verdict_delays: DelayHistogram,
    /// The paths that one side alone took in only some executions of a request.
    pub rare_paths: RarePaths,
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

impl RunSummary {
    /// Counts one compared request.
    pub fn add(&mut self, comparison: &Comparison) {
        let verdict = &comparison.verdict;
        self.verdicts.add(verdict.kind);
        self.timeline.add(verdict.timestamp, verdict.kind);
        let route = limit_key(&self.routes, &verdict.route, MAX_ROUTE_COUNT);
        self.get_route_entry(route).add(comparison);
        self.groups.add(route, comparison);
        self.rare_paths.add(route, comparison);
        if let Some(cost) = &comparison.cost {
            get_entry(&mut self.costs, route, MAX_ROUTE_COUNT).add(comparison, cost);
        }
        self.add_rule_usage(&comparison.used_rules);
        self.add_schema_changes(&comparison.schema_changes);
    }

    /// Removes the values of the captures at or before `through`, which must be after the run's start.
    /// A race has no timestamp, so each loses its values.
    pub fn expire_values(&mut self, through: Timestamp) {
        self.groups.expire_examples(through);
        let races = self.race_checks.values_mut().flat_map(|checks| &mut checks.races);
        let values = races.flat_map(|race| [&mut race.serial_value, &mut race.overlapped_value]);
        values.flatten().for_each(|value| *value = EXPIRED_VALUE.into());
    }

    /// Counts one use of each rule in `rule_names`.
    pub fn add_rule_usage(&mut self, rule_names: &[std::sync::Arc<str>]) {
        for rule in rule_names {
            *get_entry(&mut self.rule_usage, rule, MAX_KEY_COUNT) += 1;
        }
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

    /// Counts an effect that no verdict covers. [`UncomparedKind`] says what `name` and `count` are.
    pub fn add_uncompared_effect(
        &mut self,
        side: Side,
        kind: UncomparedKind,
        name: &str,
        count: u64,
    ) {
        self.uncompared_effects.add(side, kind, name, count);
    }

    /// Notes that `side` ran the image with `digest`.
    pub fn add_image_digest(&mut self, side: Side, digest: &str) {
        let digests = self.image_digests.entry(side).or_default();
        if digests.len() < MAX_IMAGE_COUNT {
            digests.insert(digest.into());
        }
    }

    /// Returns the race checks of `route`, to add to them.
    pub fn get_race_entry(&mut self, route: &str) -> &mut RaceSummary {
        get_entry(&mut self.race_checks, route, MAX_ROUTE_COUNT)
    }

    /// Adds everything in `other`.
    pub fn merge(&mut self, other: &Self) {
        self.verdicts.merge(&other.verdicts);
        self.timeline.merge(&other.timeline);
        self.verdict_delays.merge(&other.verdict_delays);
        self.rare_paths.merge(&other.rare_paths);
        for (route, summary) in &other.routes {
            self.get_route_entry(route).merge(summary);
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
        for (side, kind, name, count) in other.uncompared_effects.iter() {
            self.add_uncompared_effect(side, kind, name, count);
        }
        merge_counts(&mut self.rule_usage, &other.rule_usage, MAX_KEY_COUNT);
        self.add_schema_changes(&other.schema_changes);
        for (route, checks) in &other.race_checks {
            self.get_race_entry(route).merge(checks);
        }
        for (route, cost) in &other.costs {
            get_entry(&mut self.costs, route, MAX_ROUTE_COUNT).merge(cost);
        }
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

    fn get_route_entry(&mut self, route: &str) -> &mut RouteSummary {
        let omits_details =
            self.routes.len() >= MAX_DETAILED_ROUTE_COUNT && !self.routes.contains_key(route);
        let summary = get_entry(&mut self.routes, route, MAX_ROUTE_COUNT);
        summary.omits_details |= omits_details;
        summary
    }

    /// Notes changes to the schema that reports list, and that do not fail the release gate.
    pub fn add_schema_changes<'a>(&mut self, changes: impl IntoIterator<Item = &'a String>) {
        for change in changes {
            if self.schema_changes.len() < MAX_KEY_COUNT && !self.schema_changes.contains(change) {
                self.schema_changes.insert(change.clone());
            }
        }
    }
}
