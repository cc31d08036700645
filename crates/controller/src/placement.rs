//! Decides which worker replays which partition. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use shadowtee_cluster::{Assignment, WorkerId};

/// A move costs the start of new sandboxes and the uncommitted work, which a shorter backlog does not repay.
const MIN_RELIEF_BACKLOG_TIME: Duration = Duration::from_secs(20);

/// A partition that is not finished.
pub struct PlacedPartition<'a> {
    pub assignment: Assignment,
    pub owner: Option<&'a WorkerId>,
    /// Whether it must start over under a new epoch, even if its owner is alive.
    pub needs_restart: bool,
    /// Whether it is replaying. A move rebuilds its live sessions, so only one partition moves for
    /// balance at a time, and only while all are replaying.
    pub is_replaying: bool,
    /// Whether its run has an end that another partition has reached. It is not moved for balance then,
    /// since it would lose its executions without a verdict, and all that it has measured.
    pub is_run_ending: bool,
    /// How long its backlog would take at its current rate. `None` until that is measured, or if it must not move for speed.
    pub backlog_time: Option<Duration>,
}

/// Returns the partitions to assign, each with its current epoch and its new owner.
///
/// `workers` are alive. `is_lost` tells whether any other owner has been silent for long enough,
/// which a new leader does not know at first. No partition moves for balance to a worker that `is_slow`.
pub fn plan_moves<'a>(
    partitions: &[PlacedPartition<'_>],
    workers: &[&'a WorkerId],
    is_lost: impl Fn(&WorkerId) -> bool,
    is_slow: impl Fn(&WorkerId) -> bool,
) -> Vec<(Assignment, &'a WorkerId)> {
    let (unplaced, placed): (Vec<_>, Vec<_>) = partitions
        .iter()
        .partition(|partition| partition.needs_restart || partition.owner.is_none_or(&is_lost));
    let count_partitions = |worker: &WorkerId| {
        placed.iter().filter(|partition| partition.owner == Some(worker)).count()
    };
    let mut loads: BTreeMap<_, _> =
        workers.iter().map(|&worker| (worker, count_partitions(worker))).collect();

    let mut moves = Vec::new();
    for partition in &unplaced {
        // A partition that failed prefers another worker, whose host may not have the problem.
        let least_loaded = loads
            .iter_mut()
            .min_by_key(|(worker, load)| (partition.owner == Some(**worker), **load));
        if let Some((&worker, load)) = least_loaded {
            *load += 1;
            moves.push((partition.assignment, worker));
        }
    }
    if unplaced.is_empty()
        && placed.iter().all(|partition| partition.is_replaying)
        && let Some((&target, target_load)) =
            loads.iter().filter(|it| !is_slow(it.0)).min_by_key(|(_, load)| **load)
        && let Some((&source, source_load)) = loads.iter().max_by_key(|(_, load)| **load)
        && source_load - target_load > 1
    {
        let partition = placed.iter().find(|it| it.owner == Some(source) && !it.is_run_ending);
        moves.extend(partition.map(|partition| (partition.assignment, target)));
    }
    moves
}

/// Returns moves from the workers that are behind to those that are not, each as its source, partition and target.
///
/// A worker is behind if more than half of its partitions are, and then loses half. One partition alone may have a
/// busy session, which would follow it, so only a worker that `is_slow` loses its last. A target gets one at a time.
pub fn plan_relief<'a>(
    partitions: &[PlacedPartition<'_>],
    workers: &[&'a WorkerId],
    is_slow: impl Fn(&WorkerId) -> bool,
) -> Vec<(&'a WorkerId, Assignment, &'a WorkerId)> {
    // The measured workers, each with its partitions by ascending backlog time.
    let mut measured = Vec::from_iter(workers.iter().filter_map(|&worker| {
        let own = partitions.iter().filter(|partition| partition.owner == Some(worker));
        let own = own.map(|partition| Some((partition.backlog_time?, partition.assignment)));
        let mut own = own.collect::<Option<Vec<_>>>()?;
        own.sort_unstable();
        let median_time =
            own.get(own.len().saturating_sub(1) / 2).map_or(Duration::ZERO, |it| it.0);
        Some((median_time, worker, own))
    }));
    measured.sort_by_key(|(median_time, _, own)| (*median_time, own.len()));
    // If most workers are behind, the cause is not a host.
    let typical_time =
        measured.get(measured.len().saturating_sub(1) / 2).map_or(Duration::ZERO, |it| it.0);
    let mut targets = measured.iter().filter(|(_, worker, _)| !is_slow(worker));
    let mut moves = Vec::new();
    let sources = measured.iter().rev().filter(|(_, worker, own)| own.len() > 1 || is_slow(worker));
    for (median_time, source, own) in sources {
        for &(_, assignment) in own.iter().rev().take(own.len().div_ceil(2)) {
            let Some((_, target, _)) = targets.next().filter(|(target_time, ..)| {
                *median_time >= MIN_RELIEF_BACKLOG_TIME + typical_time.max(*target_time) * 2
            }) else {
                return moves;
            };
            moves.push((*source, assignment, *target));
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{Epoch, RunId, SlotRange};

    use super::*;

    fn build_worker(name: &str) -> WorkerId {
        WorkerId { name: name.into(), incarnation: 1 }
    }

    fn build_partitions<'a>(owners: &[Option<&'a WorkerId>]) -> Vec<PlacedPartition<'a>> {
        let ranges = SlotRange::ALL.split(owners.len() as u16);
        ranges
            .zip(owners)
            .map(|(slots, &owner)| PlacedPartition {
                assignment: Assignment { run: RunId(1), slots, epoch: Epoch(1) },
                owner,
                needs_restart: false,
                is_replaying: true,
                is_run_ending: false,
                backlog_time: None,
            })
            .collect()
    }

    fn get_targets(moves: Vec<(Assignment, &WorkerId)>) -> Vec<&str> {
        moves.iter().map(|(_, worker)| worker.name.as_str()).collect()
    }

    #[test]
    fn spreads_new_partitions_evenly() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let partitions = build_partitions(&[Some(&a), None, None, None]);
        assert_eq!(
            get_targets(plan_moves(&partitions, &[&a, &b], |_| false, |_| false)),
            ["b", "a", "b"]
        );
    }

    #[test]
    fn moves_a_silent_owners_partition_only_once_it_is_lost() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let partitions = build_partitions(&[Some(&a), Some(&b)]);
        assert!(plan_moves(&partitions, &[&b], |_| false, |_| false).is_empty());
        assert_eq!(
            plan_moves(&partitions, &[&b], |worker| *worker == a, |_| false),
            [(partitions[0].assignment, &b)]
        );
    }

    #[test]
    fn rebalances_one_partition_at_a_time() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let mut partitions = build_partitions(&[Some(&a); 4]);
        assert_eq!(get_targets(plan_moves(&partitions, &[&a, &b], |_| false, |_| false)), ["b"]);
        partitions[0].owner = Some(&b);
        partitions[0].is_replaying = false;
        assert!(plan_moves(&partitions, &[&a, &b], |_| false, |_| false).is_empty());
    }

    #[test]
    fn moves_no_partition_to_a_worker_that_has_finished_its_part_of_the_run() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let mut partitions = build_partitions(&[Some(&a); 2]);
        partitions.iter_mut().for_each(|partition| partition.is_run_ending = true);
        assert!(plan_moves(&partitions, &[&a, &b], |_| false, |_| false).is_empty());
    }

    #[test]
    fn moves_partitions_off_a_worker_only_if_most_of_them_trail_the_others() {
        let (a, b, c) = (build_worker("a"), build_worker("b"), build_worker("c"));
        let mut partitions = build_partitions(&[&a, &a, &a, &b, &b, &c].map(Some));
        for (name, seconds, expected) in [
            ("slow worker", [40, 90, 50, 9, 9, 2], vec![(1, "c"), (2, "b")]),
            ("busy session", [0, 900, 0, 0, 0, 0], vec![]),
            ("all are behind", [150, 150, 150, 100, 100, 100], vec![]),
            ("short backlog", [15, 15, 15, 0, 0, 0], vec![]),
            ("only partition", [0, 0, 0, 0, 0, 900], vec![]),
            ("most are behind", [40, 40, 41, 90, 80, 0], vec![]),
            ("far behind", [40, 40, 41, 190, 180, 0], vec![(3, "c")]),
        ] {
            for (partition, seconds) in partitions.iter_mut().zip(seconds) {
                partition.backlog_time = Some(Duration::from_secs(seconds));
            }
            let moves = plan_relief(&partitions, &[&a, &b, &c], |_| false);
            let actual =
                moves.iter().map(|(_, assignment, target)| (*assignment, target.name.as_str()));
            let expected =
                expected.iter().map(|&(index, target)| (partitions[index].assignment, target));
            assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected), "{name}");
        }
        // Neither a slow worker nor an unmeasured one is a target.
        let expected = [(&b, partitions[3].assignment, &a)];
        assert_eq!(plan_relief(&partitions, &[&a, &b, &c], |worker| *worker == c), expected);
        partitions[5].backlog_time = None;
        assert_eq!(plan_relief(&partitions, &[&a, &b, &c], |_| false), expected);
    }

    #[test]
    fn a_worker_that_is_known_to_be_slow_loses_its_last_partition() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let mut partitions = build_partitions(&[Some(&a)]);
        partitions[0].backlog_time = Some(Duration::from_secs(60));
        assert_eq!(
            plan_relief(&partitions, &[&a, &b], |worker| *worker == a),
            [(&a, partitions[0].assignment, &b)]
        );
    }

    #[test]
    fn does_not_rebalance_toward_a_slow_worker() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let partitions = build_partitions(&[&a, &b, &b, &b].map(Some));
        assert_eq!(get_targets(plan_moves(&partitions, &[&a, &b], |_| false, |_| false)), ["a"]);
        assert!(plan_moves(&partitions, &[&a, &b], |_| false, |worker| *worker == a).is_empty());
    }

    #[test]
    fn restarts_a_failed_partition_on_another_worker_if_there_is_one() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let mut partitions = build_partitions(&[Some(&a), Some(&b)]);
        partitions[0].needs_restart = true;
        assert_eq!(get_targets(plan_moves(&partitions, &[&a, &b], |_| false, |_| false)), ["b"]);
        assert_eq!(get_targets(plan_moves(&partitions[..1], &[&a], |_| false, |_| false)), ["a"]);
    }
}
