//! Chooses how many partitions a run gets if `replay.sandboxes_per_shard` is 0. No I/O.

use shadowtee_capture::SlotTable;
use shadowtee_log::{Ledger, ProducerState};

/// Each partition starts its own services, which fewer saved requests do not repay.
const MIN_REQUEST_COUNT: u64 = 5000;
/// A partition of a live run gets at least this many requests per second.
const MIN_REQUEST_RATE: u64 = 200;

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
    fn each_shard_gets_at_least_one_partition_and_can_still_be_split() {
        let table = SlotTable::from(ShardMap { shard_count: 2 });
        let counts = [0, 17, u64::MAX].map(|count| divide_among_shards(count, &table));
        assert_eq!(counts, [1, 8, SLOT_COUNT / 8]);
    }
}
