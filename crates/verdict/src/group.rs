//! Differences grouped by route, channel, field and first cause.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, SessionId, Timestamp};

use crate::{
    Comparison, Difference, DifferenceKind, Disposition, Evidence, Location, OVERFLOW_KEY,
    Occurrences, StatusChange,
};

/// A group keeps this many examples: its earliest that have not expired.
pub const MAX_EXAMPLE_COUNT: usize = 3;
/// Each route and channel has its own quota, so a frequent difference cannot displace a rare one
/// elsewhere.
const MAX_GROUP_COUNT_PER_CHANNEL: usize = 96;
const MAX_GROUP_COUNT: usize = 4096;
/// With more groups than this, new examples keep their values but not their [`Evidence`].
const MAX_GROUP_COUNT_WITH_EVIDENCE: usize = 256;

/// Replaces each value of a capture that retention has purged.
pub(crate) const EXPIRED_VALUE: &str = "(expired)";

/// What the differences of a group have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupKey {
    /// The route, channel and field.
    pub location: Location,
    /// How the candidate differs.
    pub kind: DifferenceKind,
    /// What the differences mean for their verdicts.
    pub disposition: Disposition,
    /// The first cause, or `None` if these differences are first causes.
    pub cause: Option<Location>,
}

impl GroupKey {
    /// The key of `difference` in a request on `route`.
    pub fn new(route: &str, difference: &Difference) -> Self {
        Self {
            location: Location {
                route: route.into(),
                channel: difference.channel,
                field: difference.field.clone(),
            },
            kind: difference.kind,
            disposition: difference.disposition.clone(),
            cause: difference.cause.clone(),
        }
    }
}

/// All differences with one key and one [`StatusChange`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DifferenceGroup {
    /// What the differences have in common.
    pub key: GroupKey,
    /// How many there are, and when.
    pub occurrences: Occurrences,
    /// The earliest, in order.
    pub examples: Vec<Example>,
}

/// One difference of a group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Example {
    /// The capture's timestamp.
    pub timestamp: Timestamp,
    /// The inbound capture.
    pub capture_id: CaptureId,
    /// The capture's session.
    pub session: SessionId,
    /// Production's value.
    pub production: Option<String>,
    /// The control's value.
    pub control: Option<String>,
    /// The candidate's value.
    pub candidate: Option<String>,
    /// The whole request on all sides.
    pub evidence: Option<Arc<Evidence>>,
}

impl Example {
    /// Whether retention has removed its values.
    pub fn is_expired(&self) -> bool {
        let values = [&self.production, &self.control, &self.candidate];
        values.iter().any(|value| value.as_deref() == Some(EXPIRED_VALUE))
    }
}

/// Groups, sorted by key. Past a limit, new fields are counted under the field [`OVERFLOW_KEY`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DifferenceGroups(Vec<DifferenceGroup>);

impl DifferenceGroups {
    /// Iterates over the groups, ordered by key.
    pub fn iter(&self) -> impl Iterator<Item = &DifferenceGroup> {
        self.0.iter()
    }

    /// Adds the differences of `comparison` under `route`.
    pub(crate) fn add(&mut self, route: &str, comparison: &Comparison) {
        let verdict = &comparison.verdict;
        for difference in &verdict.differences {
            let example = Example {
                timestamp: verdict.timestamp,
                capture_id: verdict.capture_id,
                session: verdict.session,
                production: difference.production.clone(),
                control: difference.control.clone(),
                candidate: difference.candidate.clone(),
                evidence: comparison.evidence.clone(),
            };
            self.insert(DifferenceGroup {
                key: GroupKey::new(route, difference),
                occurrences: Occurrences::at(verdict.timestamp),
                examples: vec![example],
            });
        }
    }

    /// Removes the evidence and the values of the examples at or before `through`. Statuses stay, since
    /// they identify their group.
    pub(crate) fn expire_examples(&mut self, through: Timestamp) {
        for group in &mut self.0 {
            let is_status = group.get_status_change().is_some();
            for example in group.examples.iter_mut().filter(|it| it.timestamp <= through) {
                example.evidence = None;
                let values =
                    [&mut example.production, &mut example.control, &mut example.candidate];
                for value in values.into_iter().flatten().filter(|_| !is_status) {
                    *value = EXPIRED_VALUE.into();
                }
            }
            group.sort_examples();
        }
    }

    /// Adds `group`, or merges it into the group with the same key.
    pub(crate) fn insert(&mut self, mut group: DifferenceGroup) {
        if self.0.len() >= MAX_GROUP_COUNT_WITH_EVIDENCE {
            group.examples.iter_mut().for_each(|example| example.evidence = None);
        }
        if self.find(&group).is_err() && self.is_full(&group.key) {
            group.key.location.field = OVERFLOW_KEY.into();
            group.key.cause = None;
        }
        match self.find(&group) {
            Ok(index) => self.0[index].merge(group),
            Err(index) => self.0.insert(index, group),
        }
    }

    fn find(&self, other: &DifferenceGroup) -> Result<usize, usize> {
        self.0.binary_search_by(|group| {
            let compare_statuses = || group.get_status_change().cmp(&other.get_status_change());
            group.key.cmp(&other.key).then_with(compare_statuses)
        })
    }

    /// Regressions have a separate quota, so other differences cannot displace them.
    fn is_full(&self, key: &GroupKey) -> bool {
        let is_regression = |key: &GroupKey| key.disposition == Disposition::Regression;
        let shares_quota = |group: &&DifferenceGroup| {
            group.key.location.channel == key.location.channel
                && is_regression(&group.key) == is_regression(key)
        };
        let start = self.0.partition_point(|group| group.key.location.route < key.location.route);
        let route_groups = self.0[start..]
            .iter()
            .take_while(|group| group.key.location.route == key.location.route);
        self.0.len() >= MAX_GROUP_COUNT
            || route_groups.filter(shares_quota).count() >= MAX_GROUP_COUNT_PER_CHANNEL
    }
}

impl DifferenceGroup {
    /// Returns the statuses, if the differences are in the response's status.
    pub fn get_status_change(&self) -> Option<StatusChange<'_>> {
        let Example { production, control, candidate, .. } = self.examples.first()?;
        let Location { channel, field, .. } = &self.key.location;
        StatusChange::new(*channel, field, [production, control, candidate])
    }

    fn merge(&mut self, other: Self) {
        self.occurrences.merge(&other.occurrences);
        self.examples.extend(other.examples);
        self.sort_examples();
        self.examples.truncate(MAX_EXAMPLE_COUNT);
    }

    fn sort_examples(&mut self) {
        self.examples.sort_by_key(|it| {
            (it.evidence.is_none(), it.is_expired(), it.timestamp, it.capture_id)
        });
    }
}
