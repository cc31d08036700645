//! Chooses how many partitions a run gets if `replay.sandboxes_per_shard` is 0. No I/O.

use shadowtee_capture::{SlotRange, SlotTable};
use shadowtee_log::{Ledger, MIN_DIVIDED_SLOT_COUNT, ProducerState};

use crate::load::Load;

/// Each partition starts its own services, which fewer saved requests do not repay.
const MIN_REQUEST_COUNT: u64 = 5000;
/// A partition of a new live run gets at least this many requests per second.
const MIN_REQUEST_RATE: u64 = 200;
/// A division leaves each partition at least this many requests per second.
const MIN_DIVIDED_REQUEST_RATE: f64 = 20.0;
/// Partitions are divided once their backlog is this many seconds of traffic. It must have been a fifth of that
/// at the start of the measurement, or else their rate is not their limit.
const MAX_BACKLOG_SECONDS: f64 = 5.0;
/// The new partitions can settle this multiple of the traffic, so that they also clear the backlog.
const HEADROOM: f64 = 2.0;

/// Returns how many partitions the traffic can occupy. A saved range is taken to have all saved requests.
pub fn estimate_demand(ledger: &Ledger, is_live: bool) -> u64 {
    let active = ledger.producers.values().filter(|it| it.state == ProducerState::Active);
    match is_live {
        true => active.map(|producer| producer.request_rate).sum::<u64>() / MIN_REQUEST_RATE,
        false => ledger.cluster.saved / MIN_REQUEST_COUNT,
    }
}

/// Returns the partitions for each shard of `table`: at least 1, and otherwise at most `total_count` in all.
pub fn divide_among_shards(total_count: u64, table: &SlotTable) -> u16 {
    // Each shard can then still be split once.
    let max_count = table.iter_ownerships().map(|it| it.slots.slot_count() / 4).min().unwrap_or(1);
    (total_count / table.shards().count() as u64).min(max_count.into()).max(1) as u16
}

/// Returns into how many parts each of a shard's partitions should be divided, if together they are falling behind.
/// The shard then has at most `max_count`.
pub fn choose_division_factor(loads: &[(SlotRange, Load)], max_count: u64) -> Option<u16> {
    let sum = |get: fn(&Load) -> f64| loads.iter().map(|(_, load)| get(load)).sum::<f64>();
    let (arrival_rate, settlement_rate) = (sum(|it| it.arrival_rate), sum(|it| it.settlement_rate));
    let max_backlog = arrival_rate * MAX_BACKLOG_SECONDS;
    let is_falling_behind = settlement_rate < arrival_rate
        && sum(|it| it.backlog) >= max_backlog
        && sum(|it| it.initial_backlog) >= max_backlog / 5.0;
    let slot_limit =
        loads.iter().map(|(slots, _)| slots.slot_count() / MIN_DIVIDED_SLOT_COUNT).min()?;
    let max_count = max_count.min((arrival_rate / MIN_DIVIDED_REQUEST_RATE) as u64);
    let needed_factor = (HEADROOM * arrival_rate / settlement_rate).ceil() as u64;
    let factor = needed_factor.min(max_count / loads.len() as u64).min(slot_limit.into());
    (is_falling_behind && factor >= 2).then_some(factor as u16)
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{SLOT_COUNT, ShardMap};

    use super::*;

    #[test]
    fn only_a_saved_range_gets_partitions_for_earlier_traffic() {
        let mut ledger = Ledger::default();
        ledger.cluster.saved = 41_000;
        assert_eq!([false, true].map(|is_live| estimate_demand(&ledger, is_live)), [8, 0]);
    }

    #[test]
    fn partitions_are_divided_only_while_a_backlog_grows() {
        let slow = Load {
            arrival_rate: 200.0,
            settlement_rate: 70.0,
            initial_backlog: 300.0,
            backlog: 1600.0,
        };
        for (name, load, max_count, expected) in [
            ("slow", slow, 16, Some(6)),
            ("stalled", Load { settlement_rate: 0.0, ..slow }, 16, Some(10)),
            ("few cores", slow, 3, Some(3)),
            ("no spare core", slow, 1, None),
            ("catching up", Load { settlement_rate: 300.0, ..slow }, 16, None),
            ("small backlog", Load { backlog: 900.0, ..slow }, 16, None),
            ("new backlog", Load { initial_backlog: 0.0, ..slow }, 16, None),
            ("little traffic", Load { arrival_rate: 39.0, settlement_rate: 1.0, ..slow }, 16, None),
            ("no traffic", Load::default(), 16, None),
        ] {
            assert_eq!(
                choose_division_factor(&[(SlotRange::ALL, load)], max_count),
                expected,
                "{name}"
            );
        }
        let halves = Vec::from_iter(SlotRange::ALL.split(2).map(|slots| (slots, slow)));
        assert_eq!(choose_division_factor(&halves, 9), Some(4));
        assert_eq!(choose_division_factor(&[(SlotRange { start: 0, end: 31 }, slow)], 16), None);
    }

    #[test]
    fn each_shard_gets_at_least_one_partition_and_can_still_be_split() {
        let table = SlotTable::from(ShardMap { shard_count: 2 });
        let counts = [0, 17, u64::MAX].map(|count| divide_among_shards(count, &table));
        assert_eq!(counts, [1, 8, SLOT_COUNT / 8]);
    }
}
