//! When the drops before saving happened. A drop's time is committed in the same entry as its count.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropReason, ProducerId, RunId, Timestamp};

use super::ShardState;
use crate::drops::{DropScope, DropSource, ScopedDrops, ShardDrops, list_new_drops};
use crate::{ProducerReport, TimeRange};

const MAX_REQUEST_SAMPLE_COUNT: usize = 8192;
/// There is a series for each route, so these are shorter.
const MAX_OTHER_SAMPLE_COUNT: usize = 512;
/// The samples of one tick are merged at this resolution.
const MIN_RESOLUTION: Duration = Duration::from_millis(100);

type SeriesKey = (DropSource, DropScope, DropReason);

/// `count` drops happened at unknown times within `range`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Sample {
    range: TimeRange,
    count: u64,
}

/// Its default is encoded as zero bytes only, which is how earlier snapshots are extended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct DropHistory {
    /// Each series is in the order in which its drops were counted.
    series: BTreeMap<SeriesKey, Vec<Sample>>,
    /// The samples since the last tick. The next tick ends their ranges.
    open_samples: BTreeMap<SeriesKey, Vec<Sample>>,
    /// Each producer's drops that the shard has not counted yet happened after this time.
    pub counted_through: BTreeMap<ProducerId, Timestamp>,
}

/// The sorted starts and ends of the open runs.
struct RunBounds {
    starts: Vec<Timestamp>,
    ends: Vec<Timestamp>,
}

impl DropHistory {
    /// Returns the history of a shard that continues with the same producers.
    pub fn fork_child(&self) -> Self {
        Self { counted_through: self.counted_through.clone(), ..Self::default() }
    }

    /// Records one refused record, which was copied after `after`.
    pub fn add_refusals(
        &mut self,
        scope: DropScope,
        reason: DropReason,
        count: u64,
        after: Timestamp,
    ) {
        self.add_sample((DropSource::Shard, scope, reason), count, after);
    }

    /// Records the drops that `report` has and `previous` lacks, which happened after `after`.
    pub fn add_report(
        &mut self,
        previous: &ProducerReport,
        report: &ProducerReport,
        after: Timestamp,
    ) {
        for (scope, drops) in list_new_drops(previous, report) {
            for (reason, count) in drops.iter() {
                self.add_sample((DropSource::Producer, scope.clone(), reason), count, after);
            }
        }
    }

    fn add_sample(&mut self, key: SeriesKey, count: u64, after: Timestamp) {
        let samples = self.open_samples.entry(key).or_default();
        match samples.last_mut().filter(|last| last.range.after == after) {
            Some(last) => last.count += count,
            None => samples.push(Sample { range: TimeRange { after, ..TimeRange::ALL }, count }),
        }
    }

    fn count_drops(&self, range: TimeRange) -> BTreeMap<DropSource, ScopedDrops> {
        let mut sources = BTreeMap::<_, ScopedDrops>::new();
        for ((source, scope, reason), samples) in self.series.iter().chain(&self.open_samples) {
            let samples = samples.iter().filter(|it| !it.range.intersect(range).is_empty());
            if let count @ 1.. = samples.map(|sample| sample.count).sum() {
                let scopes = sources.entry(*source).or_default();
                scopes.entry(scope.clone()).or_default().add(*reason, count);
            }
        }
        sources
    }
}

/// Merges the samples whose ranges are equal at `resolution` and overlap the same runs. So no merge
/// changes the drops of a run that is open.
fn merge_samples(samples: &[Sample], resolution: Duration, bounds: &RunBounds) -> Vec<Sample> {
    let mut groups = BTreeMap::<_, Sample>::new();
    for &sample in samples {
        let TimeRange { after, through } = sample.range;
        let key = (
            [through, after].map(|time| u128::from(time.0) / resolution.as_nanos()),
            bounds.starts.partition_point(|&start| start < through),
            bounds.ends.partition_point(|&end| end <= after),
        );
        let group = groups.entry(key).or_insert(Sample { count: 0, ..sample });
        group.range.after = group.range.after.min(after);
        group.range.through = group.range.through.max(through);
        group.count += sample.count;
    }
    groups.into_values().collect()
}

/// Shortens a series of more than `max_count` samples. The newest quarter keeps its resolution,
/// because the start or end of a run reaches the shard some time after it was chosen.
fn compact_series(series: &mut Vec<Sample>, max_count: usize, bounds: &RunBounds) {
    // The bound of a run separates a few samples that can never be merged.
    let max_count = max_count + 16 * bounds.starts.len();
    if series.len() <= max_count {
        return;
    }
    let newest = series.split_off(series.len() - max_count / 4);
    let mut resolution = MIN_RESOLUTION;
    while series.len() > max_count / 2 && resolution.as_nanos() <= u64::MAX.into() {
        resolution *= 2;
        *series = merge_samples(series, resolution, bounds);
    }
    series.extend(newest);
}

impl ShardState {
    /// Returns a time before every drop of `producer` that the shard has not counted yet.
    pub(super) fn get_earliest_drop_time(&self, producer: ProducerId) -> Option<Timestamp> {
        let counted_through = self.drop_history.counted_through.get(&producer).copied();
        counted_through.or(Some(self.producers.get(&producer)?.complete_through))
    }

    /// Ends the ranges of the drops that were counted since the previous tick.
    pub(super) fn close_drop_samples(&mut self) {
        if self.drop_history.open_samples.is_empty() {
            return;
        }
        let ranges = self.runs.values().map(|run| run.get_range());
        let (starts, ends) = ranges.map(|range| (range.after, range.through)).unzip();
        let mut bounds = RunBounds { starts, ends };
        bounds.starts.sort();
        bounds.ends.sort();
        for (key, mut samples) in std::mem::take(&mut self.drop_history.open_samples) {
            for Sample { range, .. } in &mut samples {
                // An agent's clock may be ahead, or on an earlier timeline.
                let after = range.after.min(self.now - Duration::from_nanos(1));
                *range = TimeRange { after, through: self.now };
            }
            let max_count = match key.1 {
                DropScope::Requests => MAX_REQUEST_SAMPLE_COUNT,
                DropScope::Calls | DropScope::Route(_) => MAX_OTHER_SAMPLE_COUNT,
            };
            let series = self.drop_history.series.entry(key).or_default();
            series.extend(merge_samples(&samples, MIN_RESOLUTION, &bounds));
            compact_series(series, max_count, &bounds);
        }
    }

    /// Returns what the shard knows about the drops of `run`, whose range is `range`.
    pub fn get_drops(&self, run: RunId, range: TimeRange) -> ShardDrops {
        ShardDrops {
            in_range: self.drop_history.count_drops(range),
            dated: self.drop_history.count_drops(TimeRange::ALL),
            purged_through: self.purged_run_starts.get(&run).copied(),
        }
    }
}
