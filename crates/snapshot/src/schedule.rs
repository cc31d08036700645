//! Decides when a generation is cut and when one is removed. It does no I/O.

use std::time::Duration;

use shadowtee_capture::{Fingerprint, GenerationId, Timestamp};
use shadowtee_cluster::{Generation, PartitionStatus};
use shadowtee_config::SnapshotConfig;

/// Why a generation is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CutReason {
    /// No generation has the active fingerprint.
    #[error("there is none for the active key and policy")]
    Missing,
    /// The newest generation's files are missing or damaged.
    #[error("the newest one is missing or damaged")]
    Loss,
    /// `up` needs one for its run, or the node has started and has no change log.
    #[error("one is needed for a new run or a new change log")]
    Request,
    /// The newest generation is older than `interval`.
    #[error("database.snapshot.interval has passed")]
    Interval,
    /// An overlay on the newest generation has exceeded its quota.
    #[error("an overlay has exceeded database.overlay_quota")]
    Quota,
    /// The follower could not repeat a change of production's schema, or the replication slot is lost.
    #[error("the follower has diverged")]
    Divergence,
    /// The follower has repeated a change of production's schema.
    #[error("production's schema has changed")]
    Schema,
}

/// What the decision depends on.
pub struct ScheduleInput<'a> {
    /// The cluster time.
    pub now: Timestamp,
    /// The active fingerprint.
    pub fingerprint: Fingerprint,
    /// Every generation, oldest first.
    pub generations: &'a [Generation],
    /// The partitions of the workers that are alive.
    pub partitions: Vec<&'a PartitionStatus>,
    /// [`Generator::has_diverged`](crate::Generator::has_diverged).
    pub has_diverged: bool,
    /// [`Generator::has_new_schema`](crate::Generator::has_new_schema).
    pub has_new_schema: bool,
    /// [`Generator::has_incompatible_schema`](crate::Generator::has_incompatible_schema).
    pub has_incompatible_schema: bool,
    /// The time since the last cut that a change of the schema caused, if this process has made one.
    pub last_schema_cut_age: Option<Duration>,
    /// The time since the last cut that a divergence caused, if this process has made one.
    pub last_reload_age: Option<Duration>,
    /// Whether a generation is needed regardless of `min_interval`.
    pub is_requested: bool,
    /// A generation that this node cannot serve.
    pub lost_generation: Option<GenerationId>,
}

/// Returns why a generation should be cut now, if it should.
pub fn find_cut_reason(config: &SnapshotConfig, input: &ScheduleInput<'_>) -> Option<CutReason> {
    let newest =
        input.generations.iter().rfind(|generation| generation.fingerprint == input.fingerprint);
    let Some(newest) = newest else { return Some(CutReason::Missing) };
    // A partition that has not reached the newest generation gains nothing from another one.
    let is_over_quota = |partition: &&PartitionStatus| {
        partition.is_over_quota && partition.generations.contains(&newest.id)
    };
    let [may_reload, may_cut_early] = [input.last_reload_age, input.last_schema_cut_age]
        .map(|age| age.is_none_or(|age| age >= config.min_interval));
    match input.now.duration_since(newest.timestamp) {
        _ if input.lost_generation == Some(newest.id) => Some(CutReason::Loss),
        _ if input.is_requested => Some(CutReason::Request),
        age if age >= config.interval => Some(CutReason::Interval),
        // Every request loses its state until then, so only a repeated reload waits.
        _ if input.has_diverged && may_reload => Some(CutReason::Divergence),
        _ if input.has_incompatible_schema && may_cut_early => Some(CutReason::Schema),
        age if age < config.min_interval => None,
        _ if input.has_new_schema => Some(CutReason::Schema),
        _ => input.partitions.iter().any(is_over_quota).then_some(CutReason::Quota),
    }
}

/// Returns the generations that no capture after `purged_through` can be replayed on. A session
/// stays on its generation for at most `max_session_age` after the next one appears.
pub fn list_expired_generations(
    generations: &[Generation],
    purged_through: Timestamp,
    max_session_age: Duration,
) -> impl Iterator<Item = &Generation> {
    let pairs = generations.iter().zip(generations.iter().skip(1));
    pairs
        .filter(move |(_, next)| next.timestamp + max_session_age <= purged_through)
        .map(|pair| pair.0)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const FINGERPRINT: Fingerprint = Fingerprint([1; 16]);

    fn to_timestamp(minute: u64) -> Timestamp {
        Timestamp(0) + Duration::from_mins(minute)
    }

    fn create_generations() -> Vec<Generation> {
        let create = |(id, minute)| {
            let generation = json!({
                "id": id, "timestamp": to_timestamp(minute), "fingerprint": FINGERPRINT,
                "directory": "", "size_bytes": 0,
            });
            serde_json::from_value(generation).unwrap()
        };
        [(1, 0), (2, 100), (3, 200)].map(create).into()
    }

    #[test]
    fn cuts_on_schedule_and_early_only_after_the_minimum_interval() {
        let (config, generations) = (SnapshotConfig::default(), create_generations());
        let find = |minute, fingerprint, over_quota_generation: u64, reload: Option<_>| {
            let partition = serde_json::from_value(json!({
                "assignment": { "run": 1, "slots": shadowtee_capture::SlotRange::ALL, "epoch": 1 },
                "phase": "replaying", "generations": [over_quota_generation], "is_over_quota": true,
            }));
            let (now, partition) = (to_timestamp(minute), partition.unwrap());
            let input = ScheduleInput {
                now,
                fingerprint,
                generations: &generations,
                partitions: vec![&partition],
                has_diverged: reload.is_some(),
                has_new_schema: false,
                has_incompatible_schema: false,
                last_schema_cut_age: None,
                last_reload_age: reload.flatten().map(Duration::from_mins),
                is_requested: false,
                lost_generation: Some(GenerationId(2)),
            };
            find_cut_reason(&config, &input)
        };
        assert_eq!(find(201, Fingerprint::default(), 2, None), Some(CutReason::Missing));
        assert_eq!(find(201, FINGERPRINT, 2, Some(None)), Some(CutReason::Divergence));
        assert_eq!(find(209, FINGERPRINT, 3, Some(Some(9))), None);
        assert_eq!(find(210, FINGERPRINT, 3, None), Some(CutReason::Quota));
        assert_eq!(find(210, FINGERPRINT, 2, Some(Some(10))), Some(CutReason::Divergence));
        assert_eq!(find(200 + 1439, FINGERPRINT, 2, None), None);
        assert_eq!(find(200 + 1440, FINGERPRINT, 2, None), Some(CutReason::Interval));
    }

    #[test]
    fn cuts_at_once_for_an_incompatible_schema_but_only_once_in_the_minimum_interval() {
        let (config, generations) = (SnapshotConfig::default(), create_generations());
        let find = |has_incompatible_schema, last_cut_minutes: Option<u64>| {
            let input = ScheduleInput {
                now: to_timestamp(201),
                fingerprint: FINGERPRINT,
                generations: &generations,
                partitions: Vec::new(),
                has_diverged: false,
                has_new_schema: true,
                has_incompatible_schema,
                last_schema_cut_age: last_cut_minutes.map(Duration::from_mins),
                last_reload_age: None,
                is_requested: false,
                lost_generation: None,
            };
            find_cut_reason(&config, &input)
        };
        assert_eq!([find(false, None), find(true, Some(9))], [None; 2]);
        assert_eq!([find(true, None), find(true, Some(10))], [Some(CutReason::Schema); 2]);
    }

    #[test]
    fn keeps_a_generation_while_a_retained_session_may_be_on_it() {
        let generations = create_generations();
        let count_expired = |minute| {
            list_expired_generations(&generations, to_timestamp(minute), Duration::from_mins(30))
                .count()
        };
        assert_eq!([129, 130, 229, 230, 10_000].map(count_expired), [0, 1, 1, 2, 2]);
    }
}
