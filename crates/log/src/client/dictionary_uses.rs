//! Finds the cached dictionaries whose records retention has purged. The log renews its dictionary
//! many times in each retention period, so a reader that runs for weeks must release the old ones.

use std::collections::{BTreeMap, VecDeque};

use shadowtee_capture::{DictionaryId, ShardId, Timestamp};

/// The most recently used dictionaries always stay, since a caller may still be decoding records
/// that were purged after it read them.
const MIN_DICTIONARY_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct DictionaryUses {
    /// The most recently used is first. For each shard, the end of the newest page that used it.
    entries: VecDeque<(DictionaryId, BTreeMap<ShardId, Timestamp>)>,
}

impl DictionaryUses {
    pub(super) fn record_use(&mut self, id: DictionaryId, shard: ShardId, timestamp: Timestamp) {
        let index = self.entries.iter().position(|entry| entry.0 == id);
        let mut entry =
            index.and_then(|index| self.entries.remove(index)).unwrap_or((id, [].into()));
        let newest = entry.1.entry(shard).or_default();
        *newest = timestamp.max(*newest);
        self.entries.push_front(entry);
    }

    /// Notes that `shard` has purged through `purged_through`, and returns the dictionaries that no
    /// retained record of any shard has used.
    pub(super) fn take_unused(
        &mut self,
        shard: ShardId,
        purged_through: Timestamp,
    ) -> Vec<DictionaryId> {
        let (mut unused_ids, mut visit_count) = (Vec::new(), 0);
        self.entries.retain_mut(|(id, uses)| {
            uses.retain(|&used_by, newest| used_by != shard || *newest > purged_through);
            visit_count += 1;
            let is_unused = uses.is_empty() && visit_count > MIN_DICTIONARY_COUNT;
            unused_ids.extend(is_unused.then_some(*id));
            !is_unused
        });
        unused_ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dictionary_is_released_once_every_shard_has_purged_its_records() {
        let to_id = |number: u32| DictionaryId::new(number).unwrap();
        let mut uses = DictionaryUses::default();
        for number in 1..=11 {
            uses.record_use(to_id(number), ShardId(0), Timestamp(u64::from(number) * 10));
        }
        uses.record_use(to_id(2), ShardId(1), Timestamp(25));
        for number in 4..=11 {
            uses.record_use(to_id(number), ShardId(0), Timestamp(1));
        }
        assert_eq!(uses.take_unused(ShardId(0), Timestamp(29)), [to_id(1)]);
        assert_eq!(uses.take_unused(ShardId(0), Timestamp(500)), [to_id(3)]);
        assert_eq!(uses.take_unused(ShardId(1), Timestamp(24)), []);
        assert_eq!(uses.take_unused(ShardId(1), Timestamp(25)), [to_id(2)]);
        assert_eq!(uses.entries.len(), MIN_DICTIONARY_COUNT);
    }
}
