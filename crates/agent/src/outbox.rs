//! One producer's unacknowledged records and accounting state, in memory that outlives the agent.
//!
//! The region holds two state slots, a table of page links, and the pages. Each shard's queue is a
//! chain of pages. Changes touch only bytes that the committed state does not refer to, and take
//! effect together when [`Outbox::commit`] writes the other slot. A slot counts only if its
//! checksum matches, so a kill at any instruction leaves either the old state or the new one.

use std::ops::{DerefMut, Range};
use std::sync::atomic::{Ordering, fence};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{MonotonicTime, Timestamp};
use shadowtee_log::Stamp;
use xxhash_rust::xxh3::xxh3_64;

/// Version 2 appends fields to the state, whose defaults are encoded as zero bytes.
const FORMAT_VERSION: u32 = 2;
pub(crate) const STATE_PADDING: [u8; 16] = [0; 16];
const SLOT_BYTES: usize = 256 << 10;
/// The checksum of the rest of the slot, then the length of the state.
const SLOT_HEADER_BYTES: usize = 12;
/// The end of the second slot, which no state reaches.
pub(crate) const SCRATCH_BYTES: usize = 32;
const PAGE_BYTES: usize = 8 << 10;
const LINK_BYTES: usize = 4;
const LINKS_OFFSET: usize = 2 * SLOT_BYTES;
const MAX_PAGE_COUNT: usize = 8192;
pub(crate) const PAGES_OFFSET: usize = LINKS_OFFSET + MAX_PAGE_COUNT * LINK_BYTES;
const SEGMENT_HEADER_BYTES: usize = 80;
/// A queue may grow to this multiple of the free space, so a stalled shard leaves room for others.
const QUEUE_TO_FREE_RATIO: usize = 4;

/// The region was written by an agent with another format.
#[derive(Debug, thiserror::Error)]
#[error("{0}; restart the process that contains the tee")]
pub(crate) struct IncompatibleRegion(String);

/// Precedes the records that one drain added to a queue.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SegmentHeader {
    stamp: Stamp,
    byte_count: usize,
    record_count: u64,
    inbound_sequence: u64,
    enqueued_at: u64,
    complete_through: Timestamp,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Position {
    page: u32,
    /// Equal to the page size at the end of a page, which may have no successor yet.
    offset: usize,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Queue {
    /// `head` and `tail` are meaningful only while `byte_count` is not 0.
    head: Position,
    tail: Position,
    byte_count: usize,
    /// The sequence number of the first queued record.
    first_sequence: u64,
    /// Every inbound request that was ever queued.
    inbound_count: u64,
}

/// Records that are not in their queue yet.
#[derive(Clone, Default)]
struct Staged {
    bytes: Vec<u8>,
    record_count: u64,
    inbound_count: u64,
}

/// The oldest records of a queue.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    pub stamp: Stamp,
    pub first_sequence: u64,
    pub inbound_sequence: u64,
    /// `None` if the batch is the whole queue.
    pub complete_through: Option<Timestamp>,
    pub is_whole_queue: bool,
    pub records: Vec<u8>,
}

pub(crate) struct Outbox<Region, State> {
    region: Region,
    /// Committed together with the queues.
    pub state: State,
    /// Limits the bytes in use below the size of the region.
    pub capacity: usize,
    page_count: usize,
    generation: u64,
    queues: Vec<Queue>,
    staged: Vec<Staged>,
    /// The free space that the staged records may need.
    reserved_bytes: usize,
    /// A stack, so that the pages in use stay few and in the cache.
    free_pages: Vec<u32>,
    /// Pages that the committed state still refers to.
    released_pages: Vec<u32>,
}

/// Returns the state in `slot`, if it was written completely.
fn read_slot(slot: &[u8]) -> Option<&[u8]> {
    let (checksum, rest) = slot.split_first_chunk()?;
    let checked = rest.get(..4 + u32::from_le_bytes(*rest.first_chunk()?) as usize)?;
    (xxh3_64(checked).to_le_bytes() == *checksum).then_some(&checked[4..])
}

impl<Region, State> Outbox<Region, State>
where
    Region: DerefMut<Target = [u8]>,
    State: Default + Serialize + DeserializeOwned,
{
    /// Recovers the last committed state of `region`, which is zero-filled at first. Only a new
    /// outbox is certain to have `shard_count` queues.
    pub fn open(region: Region, shard_count: usize) -> Result<Self, IncompatibleRegion> {
        let slots = region[..LINKS_OFFSET].chunks(SLOT_BYTES).filter_map(read_slot);
        let slots = slots.filter_map(|slot| postcard::take_from_bytes::<(u64, u32)>(slot).ok());
        let (generation, (queues, state)): (_, (Vec<Queue>, _)) = match slots.max() {
            None => (0, (vec![Queue::default(); shard_count], State::default())),
            Some(((generation, version), content)) => {
                let content = postcard::from_bytes(&[content, &STATE_PADDING].concat()).ok();
                let content = content.filter(|_| (1..=FORMAT_VERSION).contains(&version));
                let reason = || format!("cannot read agent state of version {version}");
                (generation, content.ok_or_else(|| IncompatibleRegion(reason()))?)
            }
        };
        let page_count = ((region.len() - PAGES_OFFSET) / PAGE_BYTES).min(MAX_PAGE_COUNT);
        let mut outbox = Self {
            region,
            state,
            capacity: usize::MAX,
            page_count,
            generation,
            staged: vec![Staged::default(); queues.len()],
            queues,
            reserved_bytes: 0,
            free_pages: Vec::new(),
            released_pages: Vec::new(),
        };
        let mut is_free = vec![true; page_count];
        for queue in &outbox.queues {
            outbox.walk(queue.head, queue.byte_count, |page, _| is_free[page as usize] = false);
        }
        outbox.free_pages =
            (0..page_count as u32).rev().filter(|&page| is_free[page as usize]).collect();
        Ok(outbox)
    }

    /// Discards every record, restarts the sequence numbers of `shard_count` queues, and commits.
    pub fn reset(&mut self, shard_count: usize) {
        (0..self.queues.len()).for_each(|shard| _ = self.acknowledge(shard, u64::MAX));
        self.queues = vec![Queue::default(); shard_count];
        self.staged = vec![Staged::default(); shard_count];
        self.commit();
    }

    /// Adds empty queues until there are at least `shard_count`.
    pub fn add_queues(&mut self, shard_count: usize) {
        self.queues.resize(shard_count.max(self.queues.len()), Queue::default());
        self.staged.resize(self.queues.len(), Staged::default());
    }

    /// Restarts the sequence numbers of the empty queues `shards`, and keeps `shard_count` queues.
    pub fn remove_queues(&mut self, shards: impl Iterator<Item = usize>, shard_count: usize) {
        shards.for_each(|shard| self.queues[shard] = Queue::default());
        self.queues.truncate(shard_count);
        self.staged.truncate(shard_count);
    }

    /// Adds `record` to the next [`Outbox::enqueue_staged`]. Returns false if there is no room.
    pub fn stage(&mut self, shard: usize, record: &[u8], is_inbound: bool) -> bool {
        let free_bytes = self.get_free_bytes();
        let staged = &mut self.staged[shard];
        let overhead = if staged.record_count == 0 { SEGMENT_HEADER_BYTES + PAGE_BYTES } else { 0 };
        let Some(remaining_bytes) = free_bytes.checked_sub(record.len() + overhead) else {
            return false;
        };
        if self.queues[shard].byte_count + staged.bytes.len()
            > remaining_bytes * QUEUE_TO_FREE_RATIO
        {
            return false;
        }
        self.reserved_bytes += record.len() + overhead;
        staged.bytes.extend_from_slice(record);
        staged.record_count += 1;
        staged.inbound_count += u64::from(is_inbound);
        true
    }

    /// Moves the staged records, which were all built under `stamp`, to their queues. Every
    /// request of a shard that the tee had finished by its `get_complete_through` must be queued then.
    pub fn enqueue_staged(
        &mut self,
        stamp: Stamp,
        now: MonotonicTime,
        get_complete_through: impl Fn(&State, usize) -> Timestamp,
    ) {
        for shard in 0..self.queues.len() {
            if self.staged[shard].record_count == 0 {
                continue;
            }
            let Staged { mut bytes, record_count, inbound_count } =
                std::mem::take(&mut self.staged[shard]);
            self.queues[shard].inbound_count += inbound_count;
            let header = SegmentHeader {
                stamp,
                byte_count: bytes.len(),
                record_count,
                inbound_sequence: self.queues[shard].inbound_count,
                enqueued_at: now.0,
                complete_through: get_complete_through(&self.state, shard),
            };
            let mut encoded_header = [0; SEGMENT_HEADER_BYTES];
            postcard::to_slice(&header, &mut encoded_header).expect("the largest header fits");
            self.write(shard, &encoded_header);
            self.write(shard, &bytes);
            bytes.clear();
            bytes.shrink_to(4 * PAGE_BYTES);
            self.staged[shard].bytes = bytes;
        }
        self.reserved_bytes = 0;
    }

    /// Makes every change so far permanent, atomically. Nothing may be staged.
    pub fn commit(&mut self) {
        debug_assert_eq!(self.reserved_bytes, 0);
        self.generation += 1;
        // The pages must be complete before a slot refers to them.
        fence(Ordering::SeqCst);
        let slot = &mut self.region[(self.generation % 2) as usize * SLOT_BYTES..][..SLOT_BYTES];
        let content = (self.generation, FORMAT_VERSION, &self.queues, &self.state);
        let encoded =
            postcard::to_slice(&content, &mut slot[SLOT_HEADER_BYTES..SLOT_BYTES - SCRATCH_BYTES]);
        let length = encoded.expect("the state is bounded below the slot size").len();
        slot[8..SLOT_HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        let checksum = xxh3_64(&slot[8..SLOT_HEADER_BYTES + length]);
        slot[..8].copy_from_slice(&checksum.to_le_bytes());
        // The slot must be complete before a released page or the tee's ring is overwritten.
        fence(Ordering::SeqCst);
        self.free_pages.append(&mut self.released_pages);
    }

    /// Copies the oldest records of `shard` that have one stamp, up to about `max_bytes`.
    pub fn read_batch(&self, shard: usize, max_bytes: usize) -> Batch {
        let Queue { head: mut position, mut byte_count, first_sequence, .. } = self.queues[shard];
        let records = Vec::with_capacity(byte_count.min(max_bytes));
        let mut batch = Batch { first_sequence, records, ..Batch::default() };
        while byte_count > 0 {
            let (header, records_position) = self.read_segment_header(position);
            let is_continuation =
                header.stamp == batch.stamp && batch.records.len() + header.byte_count <= max_bytes;
            if !batch.records.is_empty() && !is_continuation {
                break;
            }
            (batch.stamp, batch.inbound_sequence) = (header.stamp, header.inbound_sequence);
            position = self.walk(records_position, header.byte_count, |_, range| {
                batch.records.extend_from_slice(&self.region[range]);
            });
            byte_count -= SEGMENT_HEADER_BYTES + header.byte_count;
            batch.complete_through = (byte_count > 0).then_some(header.complete_through);
        }
        Batch { is_whole_queue: byte_count == 0, ..batch }
    }

    /// Removes the records of `shard` before `next_sequence`. Returns when the oldest was queued.
    pub fn acknowledge(&mut self, shard: usize, next_sequence: u64) -> Option<MonotonicTime> {
        let (mut queue, mut oldest) = (self.queues[shard], None);
        let mut released_pages = std::mem::take(&mut self.released_pages);
        while queue.byte_count > 0 {
            let (header, _) = self.read_segment_header(queue.head);
            if queue.first_sequence + header.record_count > next_sequence {
                break;
            }
            let (segment_bytes, mut current_page) =
                (SEGMENT_HEADER_BYTES + header.byte_count, queue.head.page);
            queue.head = self.walk(queue.head, segment_bytes, |page, _| {
                if page != current_page {
                    released_pages.push(std::mem::replace(&mut current_page, page));
                }
            });
            queue.byte_count -= segment_bytes;
            queue.first_sequence += header.record_count;
            if queue.byte_count == 0 {
                released_pages.push(current_page);
            } else if queue.head.offset == PAGE_BYTES {
                released_pages.push(current_page);
                queue.head = Position { page: self.get_link(current_page), offset: 0 };
            }
            oldest.get_or_insert(MonotonicTime(header.enqueued_at));
        }
        (self.queues[shard], self.released_pages) = (queue, released_pages);
        oldest
    }

    /// Returns the sequence numbers of the queued records of `shard`.
    pub fn get_sequences(&self, shard: usize) -> Range<u64> {
        let Queue { head: mut position, mut byte_count, first_sequence, .. } = self.queues[shard];
        let mut sequences = first_sequence..first_sequence;
        while byte_count > 0 {
            let (header, records_position) = self.read_segment_header(position);
            position = self.walk(records_position, header.byte_count, |_, _| {});
            byte_count -= SEGMENT_HEADER_BYTES + header.byte_count;
            sequences.end += header.record_count;
        }
        sequences
    }

    /// Returns bytes that outlive the agent without a commit. They are zero at first.
    pub fn get_scratch_bytes(&mut self) -> &mut [u8; SCRATCH_BYTES] {
        self.region[..LINKS_OFFSET].last_chunk_mut().expect("a slot is larger")
    }

    pub fn get_queued_bytes(&self, shard: usize) -> usize {
        self.queues[shard].byte_count
    }

    pub fn get_used_bytes(&self) -> usize {
        (self.page_count - self.free_pages.len()) * PAGE_BYTES + self.reserved_bytes
    }

    pub fn get_free_bytes(&self) -> usize {
        self.capacity.min(self.page_count * PAGE_BYTES).saturating_sub(self.get_used_bytes())
    }

    /// Returns what a new agent would find.
    #[cfg(test)]
    pub fn copy_region(&self) -> Vec<u8> {
        self.region.to_vec()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.byte_count == 0)
    }

    /// Returns the number of inbound requests that were ever queued, by shard.
    pub fn get_inbound_counts(&self) -> Vec<u64> {
        self.queues.iter().map(|queue| queue.inbound_count).collect()
    }

    fn get_link(&self, page: u32) -> u32 {
        u32::from_le_bytes(self.region[LINKS_OFFSET..].as_chunks().0[page as usize])
    }

    /// Visits the page and the region's byte range of each part of `byte_count` queued bytes.
    /// Returns the position after them.
    fn walk(
        &self,
        mut position: Position,
        mut byte_count: usize,
        mut visit: impl FnMut(u32, Range<usize>),
    ) -> Position {
        while byte_count > 0 {
            if position.offset == PAGE_BYTES {
                position = Position { page: self.get_link(position.page), offset: 0 };
            }
            let range = position.advance(byte_count);
            byte_count -= range.len();
            visit(position.page, range);
        }
        position
    }

    fn read_segment_header(&self, position: Position) -> (SegmentHeader, Position) {
        let (mut bytes, mut length) = ([0; SEGMENT_HEADER_BYTES], 0);
        let end = self.walk(position, SEGMENT_HEADER_BYTES, |_, range| {
            let part = &self.region[range];
            bytes[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        });
        (postcard::from_bytes(&bytes).expect("only enqueue_staged writes a header"), end)
    }

    fn write(&mut self, shard: usize, mut bytes: &[u8]) {
        let queue = &mut self.queues[shard];
        while !bytes.is_empty() {
            if queue.byte_count == 0 || queue.tail.offset == PAGE_BYTES {
                let page = self.free_pages.pop().expect("stage reserved the space");
                if queue.byte_count == 0 {
                    queue.head = Position { page, offset: 0 };
                } else {
                    let links = self.region[LINKS_OFFSET..].as_chunks_mut().0;
                    links[queue.tail.page as usize] = page.to_le_bytes();
                }
                queue.tail = Position { page, offset: 0 };
            }
            let range = queue.tail.advance(bytes.len());
            let (part, rest) = bytes.split_at(range.len());
            self.region[range].copy_from_slice(part);
            queue.byte_count += part.len();
            bytes = rest;
        }
    }
}

impl Position {
    /// Moves up to `byte_count` bytes within the page, and returns their range in the region.
    fn advance(&mut self, byte_count: usize) -> Range<usize> {
        let start = PAGES_OFFSET + self.page as usize * PAGE_BYTES + self.offset;
        let length = byte_count.min(PAGE_BYTES - self.offset);
        self.offset += length;
        start..start + length
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SHARD_COUNT: usize = 3;
    type TestOutbox = Outbox<Vec<u8>, u64>;
    /// The first sequence number and the records of each queue.
    type Model = Vec<(u64, VecDeque<Vec<u8>>)>;

    fn create_outbox(page_count: usize) -> TestOutbox {
        Outbox::open(vec![0; PAGES_OFFSET + page_count * PAGE_BYTES], SHARD_COUNT).unwrap()
    }

    fn assert_matches_model(outbox: &TestOutbox, model: &Model, seed: u64) {
        for (shard, (first_sequence, records)) in model.iter().enumerate() {
            let batch = outbox.read_batch(shard, usize::MAX);
            assert_eq!(batch.first_sequence, *first_sequence, "seed {seed}");
            assert!(batch.records == Vec::from(records.clone()).concat(), "seed {seed}");
        }
    }

    fn change_at_random(outbox: &mut TestOutbox, model: &mut Model, random: &mut StdRng) {
        let shard = random.random_range(0..SHARD_COUNT);
        let (first_sequence, records) = &mut model[shard];
        if random.random_bool(0.3) {
            let count = random.random_range(0..=records.len());
            *first_sequence += records.drain(..count).len() as u64;
            outbox.acknowledge(shard, *first_sequence);
            return;
        }
        let length = match random.random_range(0..3) {
            0 => PAGE_BYTES - SEGMENT_HEADER_BYTES,
            _ => random.random_range(1..3 * PAGE_BYTES),
        };
        let record = vec![random.random(); length];
        if outbox.stage(shard, &record, true) {
            records.push_back(record);
        }
        outbox.enqueue_staged(Stamp::default(), MonotonicTime(u64::MAX), |_, _| Timestamp::MAX);
    }

    #[test]
    fn recovers_the_last_complete_commit_and_leaks_no_page() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut outbox = create_outbox(24);
            let mut committed: Model = vec![Default::default(); SHARD_COUNT];
            for _ in 0..200 {
                let (mut model, committed_state) = (committed.clone(), outbox.state);
                (0..4).for_each(|_| change_at_random(&mut outbox, &mut model, &mut random));
                outbox.state += 1;
                let slot_offset = (outbox.generation as usize + 1) % 2 * SLOT_BYTES;
                let old_checksum = outbox.region[slot_offset..][..8].to_vec();
                outbox.commit();
                if random.random_bool(0.3) {
                    // The agent was killed before the commit's last store.
                    outbox.region[slot_offset..][..8].copy_from_slice(&old_checksum);
                    outbox = Outbox::open(outbox.region, SHARD_COUNT).unwrap();
                    assert_eq!(outbox.state, committed_state, "seed {seed}");
                } else {
                    committed = model;
                }
                assert_matches_model(&outbox, &committed, seed);
            }
            (0..SHARD_COUNT).for_each(|shard| _ = outbox.acknowledge(shard, u64::MAX));
            outbox.commit();
            assert_eq!(outbox.get_free_bytes(), 24 * PAGE_BYTES, "seed {seed}");
        }
    }

    #[test]
    fn a_stalled_shard_leaves_room_for_the_others() {
        let mut outbox = create_outbox(100);
        while outbox.stage(0, &[0; 600], true) {
            outbox.enqueue_staged(Stamp::default(), MonotonicTime(0), |_, _| Timestamp(7));
        }
        assert!(outbox.get_queued_bytes(0) > 70 * PAGE_BYTES);
        assert!(outbox.stage(1, &[0; 10 * PAGE_BYTES], true));
    }

    #[test]
    fn a_batch_has_one_stamp() {
        let mut outbox = create_outbox(4);
        for timeline in [1, 1, u64::MAX] {
            assert!(outbox.stage(0, b"record", true));
            outbox.enqueue_staged(
                Stamp { timeline, ..Stamp::default() },
                MonotonicTime(0),
                |_, _| Timestamp(7),
            );
        }
        let batch = outbox.read_batch(0, usize::MAX);
        assert_eq!((batch.records.as_slice(), batch.inbound_sequence), (&b"recordrecord"[..], 2));
        assert_eq!(batch.complete_through, Some(Timestamp(7)));
        outbox.acknowledge(0, 2);
        assert_eq!(outbox.read_batch(0, usize::MAX).stamp.timeline, u64::MAX);
    }

    #[test]
    fn a_reset_changes_the_shard_count_and_frees_every_page() {
        let mut outbox = create_outbox(4);
        assert!(outbox.stage(2, b"record", true));
        outbox.enqueue_staged(Stamp::default(), MonotonicTime(0), |_, _| Timestamp(0));
        outbox.commit();
        let mut outbox = TestOutbox::open(outbox.region, 5).unwrap();
        assert_eq!(outbox.get_inbound_counts(), [0, 0, 1]);
        outbox.reset(5);
        assert_eq!(outbox.get_free_bytes(), 4 * PAGE_BYTES);
        assert_eq!(TestOutbox::open(outbox.region, 5).unwrap().get_inbound_counts(), [0; 5]);
    }
}
