//! The drops before saving that belong to a time range.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, Timestamp};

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
}

impl RunDrops {
    pub(crate) fn sum_shards(shards: &[ShardDrops]) -> Self {
        Self {
            in_range: sum_sources(shards.iter().map(|shard| &shard.in_range)),
            dated: sum_sources(shards.iter().map(|shard| &shard.dated)),
            purged_through: shards.iter().filter_map(|shard| shard.purged_through).max(),
        }
    }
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
