//! An inverted index from hashes to the transactions that have them.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::State;

/// Old entries are removed a segment at a time. An offset within a segment fits a `u16`.
const SEGMENT_LENGTH: usize = 4096;

/// The ascending offsets of the transactions with each hash.
type Segment = HashMap<u64, SmallVec<[u16; 8]>>;

#[derive(Default)]
pub(super) struct Index {
    first_segment_number: usize,
    segments: VecDeque<Segment>,
}

impl Index {
    /// `index` is at least that of every earlier call.
    pub fn insert(&mut self, hash: u64, index: State) {
        let (number, offset) = (index / SEGMENT_LENGTH, (index % SEGMENT_LENGTH) as u16);
        let position = number - self.first_segment_number;
        if position >= self.segments.len() {
            self.segments.resize_with(position + 1, Segment::default);
        }
        let offsets = self.segments[position].entry(hash).or_default();
        if offsets.last() != Some(&offset) {
            offsets.push(offset);
        }
    }

    /// Frees most entries before `index`. No later call of `insert` is for one of those.
    pub fn remove_before(&mut self, index: State) {
        let count = index / SEGMENT_LENGTH - self.first_segment_number;
        self.segments.drain(..count.min(self.segments.len()));
        self.first_segment_number += count;
    }

    /// Iterates over the segments that overlap `indexes`: the first index and the offsets of `hash`.
    fn list_offsets(
        &self,
        hash: u64,
        indexes: &Range<State>,
    ) -> impl DoubleEndedIterator<Item = (State, &[u16])> + use<'_> {
        let numbers = indexes.start / SEGMENT_LENGTH..indexes.end.div_ceil(SEGMENT_LENGTH);
        numbers.filter_map(move |number| {
            let segment = self.segments.get(number.checked_sub(self.first_segment_number)?)?;
            Some((number * SEGMENT_LENGTH, &segment.get(&hash)?[..]))
        })
    }

    /// Iterates in ascending order over those of `indexes` that have `hash`.
    pub fn list_indexes(
        &self,
        hash: u64,
        indexes: Range<State>,
    ) -> impl DoubleEndedIterator<Item = State> {
        self.list_offsets(hash, &indexes).flat_map(move |(base, offsets)| {
            let to_index = move |offset: &u16| base + usize::from(*offset);
            let start = offsets.partition_point(|offset| to_index(offset) < indexes.start);
            let end = offsets.partition_point(|offset| to_index(offset) < indexes.end);
            offsets[start..end.max(start)].iter().map(to_index)
        })
    }

    /// Counts the transactions with `hash` in the segments that overlap `indexes`.
    pub fn count_nearby(&self, hash: u64, indexes: &Range<State>) -> usize {
        self.list_offsets(hash, indexes).map(|(_, offsets)| offsets.len()).sum()
    }
}
