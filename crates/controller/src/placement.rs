//! Decides which worker replays which partition. No I/O.

use std::collections::BTreeMap;

use shadowtee_cluster::{Assignment, WorkerId};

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
}

/// Returns the partitions to assign, each with its current epoch and its new owner.
///
/// `workers` are alive. `is_lost` tells whether any other owner has been silent for long enough,
/// which a new leader does not know at first.
pub fn plan_moves<'a>(
    partitions: &[PlacedPartition<'_>],
    workers: &[&'a WorkerId],
    is_lost: impl Fn(&WorkerId) -> bool,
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
        && let Some((&target, target_load)) = loads.iter().min_by_key(|(_, load)| **load)
        && let Some((&source, source_load)) = loads.iter().max_by_key(|(_, load)| **load)
        && source_load - target_load > 1
    {
        let partition = placed.iter().find(|it| it.owner == Some(source) && !it.is_run_ending);
        moves.extend(partition.map(|partition| (partition.assignment, target)));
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
        assert_eq!(get_targets(plan_moves(&partitions, &[&a, &b], |_| false)), ["b", "a", "b"]);
    }

    #[test]
    fn moves_a_silent_owners_partition_only_once_it_is_lost() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let partitions = build_partitions(&[Some(&a), Some(&b)]);
        assert!(plan_moves(&partitions, &[&b], |_| false).is_empty());
        assert_eq!(
            plan_moves(&partitions, &[&b], |worker| *worker == a),
            [(partitions[0].assignment, &b)]
        );
    }

    #[test]
    fn rebalances_one_partition_at_a_time() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let mut partitions = build_partitions(&[Some(&a); 4]);
        assert_eq!(get_targets(plan_moves(&partitions, &[&a, &b], |_| false)), ["b"]);
        partitions[0].owner = Some(&b);
        partitions[0].is_replaying = false;
        assert!(plan_moves(&partitions, &[&a, &b], |_| false).is_empty());
    }

    #[test]
    fn moves_no_partition_to_a_worker_that_has_finished_its_part_of_the_run() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let mut partitions = build_partitions(&[Some(&a); 2]);
        partitions.iter_mut().for_each(|partition| partition.is_run_ending = true);
        assert!(plan_moves(&partitions, &[&a, &b], |_| false).is_empty());
    }

    #[test]
    fn restarts_a_failed_partition_on_another_worker_if_there_is_one() {
        let (a, b) = (build_worker("a"), build_worker("b"));
        let mut partitions = build_partitions(&[Some(&a), Some(&b)]);
        partitions[0].needs_restart = true;
        assert_eq!(get_targets(plan_moves(&partitions, &[&a, &b], |_| false)), ["b"]);
        assert_eq!(get_targets(plan_moves(&partitions[..1], &[&a], |_| false)), ["a"]);
    }
}
