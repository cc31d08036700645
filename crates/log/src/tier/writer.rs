//! Builds an object in memory. Every method compresses, so none may run on the async runtime.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use shadowtee_capture::{PayloadDecoder, Record, RunId, Slot, SlotRange, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::block::{decode_block, encode_block};
use super::object::{CommitBlock, Footer, KeyBucket, Section, compress_value};
use super::{Item, Location, ObjectInfo, StoredCommit, TierError};
use crate::index::get_bucket;
use crate::protocol::LookupKey;
use crate::{SessionGap, TimeRange};

/// The decompressed size of a block, which is the least that a read decompresses.
const BLOCK_BYTES: usize = 4 << 20;
const COMMIT_BLOCK_BYTES: usize = 1 << 20;
/// A larger payload gains little from its neighbors, and would make its block slow to read.
const MAX_DECOMPRESSED_BYTES: usize = 1 << 20;
const KEYS_PER_BUCKET: usize = 16 << 10;

pub(crate) struct ObjectWriter {
    decoder: PayloadDecoder,
    pub block_bytes: usize,
    bytes: Vec<u8>,
    footer: Footer,
    /// The next block, and its size.
    items: (Vec<Item>, usize),
    commits: (Vec<StoredCommit>, usize),
    /// Each key hash, with the index of its block.
    keys: Vec<(u32, u32)>,
    /// Of the next block.
    inbound_counts: BTreeMap<Slot, u32>,
    oldest: Option<Timestamp>,
    has_context_free_call: bool,
}

fn list_runs(runs: impl Iterator<Item = RunId>) -> Vec<RunId> {
    runs.collect::<BTreeSet<_>>().into_iter().collect()
}

impl ObjectWriter {
    pub fn new(decoder: PayloadDecoder) -> Self {
        Self {
            decoder,
            block_bytes: BLOCK_BYTES,
            bytes: Vec::new(),
            footer: Footer::default(),
            items: Default::default(),
            commits: Default::default(),
            keys: Vec::new(),
            inbound_counts: BTreeMap::new(),
            oldest: None,
            has_context_free_call: false,
        }
    }

    /// Adds `records` and `gaps`, which may be in any order but must be later than all earlier ones.
    pub fn add_page(
        &mut self,
        records: Vec<Record>,
        gaps: Vec<SessionGap>,
    ) -> Result<(), TierError> {
        let mut items: Vec<_> = records
            .into_iter()
            .map(Item::Verbatim)
            .chain(gaps.into_iter().map(Item::Gap))
            .collect();
        items.sort_by_key(|item| item.get_position().0);
        items.into_iter().try_for_each(|item| self.add_item(item))
    }

    fn add_item(&mut self, item: Item) -> Result<(), TierError> {
        let (timestamp, slot) = item.get_position();
        let (items, size) = &self.items;
        if *size >= self.block_bytes && items[items.len() - 1].get_position().0 < timestamp {
            self.flush_items()?;
        }
        self.oldest.get_or_insert(timestamp);
        if item.is_inbound_in(SlotRange::ALL) {
            *self.inbound_counts.entry(slot).or_default() += 1;
        }
        if let Some(key) = LookupKey::from_item(&item.as_batch_item()) {
            self.has_context_free_call |= key == LookupKey::ContextFree;
            self.keys.push((LookupKey::get_hash(Some(key)), self.footer.blocks.len() as u32));
        }
        let item = self.decompress_item(item);
        self.items.1 += item.get_size();
        self.items.0.push(item);
        Ok(())
    }

    fn decompress_item(&mut self, item: Item) -> Item {
        if let Item::Verbatim(record) = &item
            && record.get_decoded_size().is_some_and(|size| size <= MAX_DECOMPRESSED_BYTES)
            && let Ok(payload) = self.decoder.decompress(record)
        {
            return Item::Decompressed(record.header, Bytes::copy_from_slice(payload));
        }
        item
    }

    fn flush_items(&mut self) -> Result<(), TierError> {
        let (items, _) = std::mem::take(&mut self.items);
        let Some(last) = items.last() else { return Ok(()) };
        let block = encode_block(&items)?;
        // The object replaces every other copy, and a checksum would not reveal a wrong encoding.
        if decode_block(&block)? != items {
            return Err(TierError::from_format("a block does not decode to its records"));
        }
        let section = self.add_section(&block);
        self.footer.blocks.push((section, last.get_position().0));
        self.footer
            .inbound_counts
            .push(std::mem::take(&mut self.inbound_counts).into_iter().collect());
        Ok(())
    }

    /// Adds `commit`, which must be later in the log than all earlier ones.
    pub fn add_commit(&mut self, commit: StoredCommit) -> Result<(), TierError> {
        let verdicts = zstd::decode_all(&commit.verdicts[..]).map_err(TierError::from_format)?;
        self.commits.1 += size_of::<StoredCommit>() + verdicts.len();
        self.commits.0.push(StoredCommit { verdicts: verdicts.into(), ..commit });
        if self.commits.1 >= COMMIT_BLOCK_BYTES.min(self.block_bytes) {
            self.flush_commits()?;
        }
        Ok(())
    }

    fn flush_commits(&mut self) -> Result<(), TierError> {
        let (commits, _) = std::mem::take(&mut self.commits);
        let Some(last) = commits.last() else { return Ok(()) };
        let block = CommitBlock {
            section: self.add_section(&compress_value(&commits)?),
            last_entry_index: last.entry_index,
            runs: list_runs(commits.iter().map(|commit| commit.partition.run)),
        };
        self.footer.commit_blocks.push(block);
        Ok(())
    }

    fn add_key_buckets(&mut self) -> Result<(), TierError> {
        self.keys.sort_unstable();
        self.keys.dedup();
        let bucket_count = self.keys.len().div_ceil(KEYS_PER_BUCKET).max(1);
        let mut buckets: Vec<_> = (0..bucket_count).map(|_| (KeyBucket::default(), 0)).collect();
        for &(hash, block_index) in &self.keys {
            let (bucket, previous_hash) = &mut buckets[get_bucket(hash, bucket_count)];
            bucket.hash_deltas.push(hash - std::mem::replace(previous_hash, hash));
            bucket.block_indexes.push(block_index);
        }
        for (bucket, _) in buckets {
            let section = self.add_section(&compress_value(&bucket)?);
            self.footer.key_buckets.push(section);
        }
        Ok(())
    }

    fn add_section(&mut self, bytes: &[u8]) -> Section {
        let offset = self.bytes.len() as u64;
        self.bytes.extend_from_slice(bytes);
        Section { offset, length: bytes.len() as u32, checksum: xxh3_64(bytes) }
    }

    /// Completes the object of the records in `range` and the commits in `entry_indexes`.
    pub fn finish(
        mut self,
        range: TimeRange,
        entry_indexes: Range<u64>,
        location: Location,
    ) -> Result<(ObjectInfo, Bytes), TierError> {
        self.flush_items()?;
        self.flush_commits()?;
        self.add_key_buckets()?;
        let footer = self.add_section(&self.footer.encode()?);
        self.bytes.extend(footer.length.to_le_bytes());
        let Footer { inbound_counts, commit_blocks, .. } = &self.footer;
        let info = ObjectInfo {
            range,
            entry_indexes,
            location,
            checksum: xxh3_64(&self.bytes),
            length: self.bytes.len() as u64,
            footer,
            oldest: self.oldest,
            inbound_count: inbound_counts
                .iter()
                .flatten()
                .map(|&(_, count)| u64::from(count))
                .sum(),
            has_context_free_call: self.has_context_free_call,
            runs: list_runs(commit_blocks.iter().flat_map(|block| block.runs.iter().copied())),
        };
        Ok((info, self.bytes.into()))
    }
}
