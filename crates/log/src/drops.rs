//! The drops before saving that belong to a time range.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, ProducerId, Timestamp};

use crate::{ProducerReport, ProducerStatus, ShardStatus, TimeRange};

/// What a drop count refers to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DropScope {
    /// Inbound requests.
    Requests,
    /// Outbound calls.
    Calls,
    /// The requests and calls of one `METHOD template` that the masker dropped.
    Route(String),
}

/// Drop counts by scope. A scope without drops is absent.
pub type ScopedDrops = BTreeMap<DropScope, DropCounts>;

/// Who counted a drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DropSource {
    /// A tee or an agent, which reports it to every shard.
    Producer,
    /// The one shard that refused the record.
    Shard,
}

/// One shard's part of [`RunDrops`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShardDrops {
    pub in_range: BTreeMap<DropSource, ScopedDrops>,
    pub dated: BTreeMap<DropSource, ScopedDrops>,
    pub purged_through: Option<Timestamp>,
}

/// The requests of a run's time range that the run cannot replay, except `gateway_lost`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RunDrops {
    /// The drops before saving that can have happened in the range.
    pub in_range: ScopedDrops,
    /// Every drop whose time the log knows. It lacks those that a release before version 3 counted.
    pub dated: ScopedDrops,
    /// Set if retention had purged the range through this timestamp when the run was opened.
    pub purged_through: Option<Timestamp>,
    /// The part of `in_range` that producers reported to each shard, by shard index.
    reported: Vec<ScopedDrops>,
}

impl RunDrops {
    pub(crate) fn sum_shards(shards: &[ShardDrops]) -> Self {
        let get_reported = |shard: &ShardDrops| shard.in_range.get(&DropSource::Producer).cloned();
        Self {
            in_range: sum_sources(shards.iter().map(|shard| &shard.in_range)),
            dated: sum_sources(shards.iter().map(|shard| &shard.dated)),
            purged_through: shards.iter().filter_map(|shard| shard.purged_through).max(),
            reported: shards.iter().map(|shard| get_reported(shard).unwrap_or_default()).collect(),
        }
    }

    /// Raises `in_range` if no shard has the reports of every producer, as while agents reach
    /// different shards. `shards` are all shards by index, of which the first `initial_count` were
    /// not added by a split.
    ///
    /// A shard's own count, plus what only other shards know and can have happened in `range`, is an
    /// upper bound. The lowest bound counts.
    pub fn add_partial_reports(
        &mut self,
        shards: &[ShardStatus],
        initial_count: usize,
        range: TimeRange,
    ) {
        let mut latest_views = BTreeMap::<ProducerId, &ProducerStatus>::new();
        for (&id, view) in shards.iter().flat_map(|shard| &shard.producers) {
            let latest = latest_views.entry(id).or_insert(view);
            *latest = std::cmp::max_by_key(*latest, view, |view| view.report.version);
        }
        // Some shards may still list the producers that others have retired.
        latest_views.retain(|id, _| shards.iter().all(|shard| !shard.retired.latest.contains(id)));
        let build_bound = |(shard, reported): (&ShardStatus, &ScopedDrops)| {
            let mut bound = reported.clone();
            for (id, latest) in &latest_views {
                let unknown = ProducerStatus::default();
                let known = shard.producers.get(id).unwrap_or(&unknown);
                let period = TimeRange { after: known.complete_through, through: latest.last_seen };
                if !period.intersect(range).is_empty() {
                    for (scope, drops) in list_new_drops(&known.report, &latest.report) {
                        bound.entry(scope).or_default().merge(&drops);
                    }
                }
            }
            bound
        };
        let bounds =
            Vec::from_iter(shards.iter().zip(&self.reported).take(initial_count).map(build_bound));
        for (scope, drops) in bounds.first().into_iter().flatten() {
            for (reason, _) in drops.iter() {
                let get_count =
                    |scopes: &ScopedDrops| scopes.get(scope).map_or(0, |it| it.get(reason));
                let bound = bounds.iter().map(get_count).min().unwrap_or(0);
                let counted = self.reported.iter().map(get_count).max().unwrap_or(0);
                if bound > counted {
                    self.in_range.entry(scope.clone()).or_default().add(reason, bound - counted);
                }
            }
        }
    }
}

/// Returns the drops that `report` has and `previous` lacks.
pub(crate) fn list_new_drops(
    previous: &ProducerReport,
    report: &ProducerReport,
) -> Vec<(DropScope, DropCounts)> {
    let routes = report.masking_drops.iter().filter_map(|(route, drops)| {
        let new_drops =
            previous.masking_drops.get(route).map_or(drops.clone(), |it| drops.subtract(it));
        (new_drops.total() > 0).then(|| (DropScope::Route(route.clone()), new_drops))
    });
    let totals = [
        (DropScope::Requests, report.dropped.subtract(&previous.dropped)),
        (DropScope::Calls, report.calls_dropped.subtract(&previous.calls_dropped)),
    ];
    totals.into_iter().chain(routes).collect()
}

/// Adds the sum of the shards' refusals to the highest count that the producers reported to any.
fn sum_sources<'a>(
    shards: impl Iterator<Item = &'a BTreeMap<DropSource, ScopedDrops>>,
) -> ScopedDrops {
    let (mut reported, mut sum) = (ScopedDrops::new(), ScopedDrops::new());
    for (source, scopes) in shards.flatten() {
        for (scope, drops) in scopes {
            match source {
                DropSource::Producer => reported.entry(scope.clone()).or_default().raise(drops),
                DropSource::Shard => sum.entry(scope.clone()).or_default().merge(drops),
            }
        }
    }
    reported.into_iter().for_each(|(scope, drops)| sum.entry(scope).or_default().merge(&drops));
    sum
}
