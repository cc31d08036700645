//! Queries over objects, through a cache of their decoded sections.

use std::any::Any;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use moka::future::Cache;
use parking_lot::Mutex;
use shadowtee_capture::{RunId, SlotRange, Timestamp};

use super::block::decode_block;
use super::object::{Footer, KeyBucket, Section, decompress_value};
use super::{Catalog, Item, ObjectId, ObjectInfo, StoredCommit, TierError, run_blocking};
use crate::TimeRange;
use crate::index::{KeySet, Selection, get_bucket};

/// The decoded sections of all shards of a node.
const CACHE_BYTES: u64 = 256 << 20;
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The footers and key buckets that one shard keeps for an outage of the object store.
const MAX_PINNED_BYTES: usize = 64 << 20;
/// An ordered read starts to load this many later blocks, which hides the store's latency.
const READ_AHEAD_BLOCK_COUNT: usize = 6;
/// A page ends with the block in which it reaches one of these limits.
const PAGE_BYTES: usize = 3 << 20;
const MAX_PAGE_BLOCK_COUNT: usize = 8;
const MAX_PAGE_OBJECT_COUNT: usize = 32;
const MAX_CONCURRENT_FOOTER_COUNT: usize = 32;

/// Reads the sections of one shard's objects.
pub(crate) trait ObjectSource: Send + Sync {
    /// Returns the bytes of `section`, which match its checksum.
    fn read_section<'a>(
        &'a self,
        object: &'a ObjectInfo,
        section: Section,
    ) -> BoxFuture<'a, Result<Bytes, TierError>>;
}

/// An object, and a section's offset in it.
pub(crate) type SectionKey = (ObjectId, u64);
/// Each decoded section, and its size.
pub(crate) type SectionCache = Cache<SectionKey, (Arc<dyn Any + Send + Sync>, usize)>;
/// The footer and the key buckets of one object, by their offsets.
type ObjectIndex = HashMap<u64, (Arc<dyn Any + Send + Sync>, usize)>;
/// Returns a section's value and its size in memory.
type Decoder<T> = fn(&[u8]) -> Result<(T, usize), TierError>;

#[derive(Clone)]
pub(crate) struct TierReader {
    source: Arc<dyn ObjectSource>,
    sections: SectionCache,
    /// They never expire by themselves.
    pinned_indexes: Arc<Mutex<HashMap<ObjectId, ObjectIndex>>>,
    /// Every status request counts each run's pending captures again.
    inbound_counts: Arc<Mutex<HashMap<(ObjectId, SlotRange), u64>>>,
}

impl TierReader {
    pub fn create_cache() -> SectionCache {
        Cache::builder()
            .max_capacity(CACHE_BYTES)
            .weigher(|_, &(_, size): &(_, usize)| size.try_into().unwrap_or(u32::MAX))
            .eviction_policy(moka::policy::EvictionPolicy::lru())
            .time_to_idle(CACHE_IDLE_TIMEOUT)
            .build()
    }

    pub fn new(source: Arc<dyn ObjectSource>, sections: SectionCache) -> Self {
        Self { source, sections, pinned_indexes: Arc::default(), inbound_counts: Arc::default() }
    }

    /// Frees idle sections, and the counts of the objects that end at or before `purged_through`.
    pub async fn expire_entries(&self, purged_through: Timestamp) {
        self.inbound_counts.lock().retain(|(id, _), _| id.after >= purged_through);
        self.sections.run_pending_tasks().await;
    }

    /// Keeps the footers and key buckets of the newest of `objects` in memory, and those of no other object. A search
    /// for a key that they lack then needs no read.
    pub async fn pin_indexes(&self, objects: &[&ObjectInfo]) -> Result<(), TierError> {
        let (mut kept_ids, mut byte_count, mut result) = (BTreeSet::new(), 0, Ok(()));
        for &object in objects.iter().rev() {
            if byte_count >= MAX_PINNED_BYTES {
                break;
            }
            if result.is_ok() && !self.pinned_indexes.lock().contains_key(&object.id()) {
                let index = self.load_index(object).await;
                result =
                    index.map(|index| _ = self.pinned_indexes.lock().insert(object.id(), index));
            }
            let indexes = self.pinned_indexes.lock();
            let sections = indexes.get(&object.id()).into_iter().flat_map(HashMap::values);
            byte_count += sections.map(|section| section.1).sum::<usize>();
            kept_ids.insert(object.id());
        }
        self.pinned_indexes.lock().retain(|id, _| kept_ids.contains(id));
        result
    }

    async fn load_index(&self, object: &ObjectInfo) -> Result<ObjectIndex, TierError> {
        let footer = self.load_footer(object).await?;
        let mut index = ObjectIndex::new();
        for &section in &footer.key_buckets {
            let bucket = self.load_section(object, section, decode_key_bucket).await?;
            let byte_count = size_of_val(&bucket[..]);
            index.insert(section.offset, (bucket, byte_count));
        }
        let byte_count = estimate_footer_size(&footer);
        index.insert(object.footer.offset, (footer, byte_count));
        Ok(index)
    }

    /// Concurrent loads share one read. It outlives a canceled request, so that a retry gains from
    /// it however slow the store is.
    async fn load_section<T: Send + Sync + 'static>(
        &self,
        object: &ObjectInfo,
        section: Section,
        decode: Decoder<T>,
    ) -> Result<Arc<T>, TierError> {
        let key = (object.id(), section.offset);
        let pinned = self.pinned_indexes.lock().get(&key.0).and_then(|it| it.get(&key.1).cloned());
        let (value, _) = match pinned.or(self.sections.get(&key).await) {
            Some(cached) => cached,
            None => {
                let (reader, object) = (self.clone(), object.clone());
                let load = tokio::spawn(async move {
                    let read = async {
                        let bytes = reader.source.read_section(&object, section).await?;
                        let (value, size) = run_blocking(move || decode(&bytes)).await?;
                        Ok::<_, TierError>((Arc::new(value) as Arc<dyn Any + Send + Sync>, size))
                    };
                    reader.sections.try_get_with(key, read).await
                });
                load.await.map_err(TierError::from_format)?.map_err(Arc::unwrap_or_clone)?
            }
        };
        Ok(value.downcast().expect("a section has one type"))
    }

    async fn load_footer(&self, object: &ObjectInfo) -> Result<Arc<Footer>, TierError> {
        self.load_section(object, object.footer, |bytes| {
            let footer = Footer::decode(bytes)?;
            let size = estimate_footer_size(&footer) + bytes.len();
            Ok((footer, size))
        })
        .await
    }

    async fn load_block(
        &self,
        object: &ObjectInfo,
        section: Section,
    ) -> Result<Arc<Vec<Item>>, TierError> {
        self.load_section(object, section, |bytes| {
            let items = decode_block(bytes)?;
            let size = items.iter().map(Item::get_size).sum();
            Ok((items, size))
        })
        .await
    }

    /// Returns the blocks of `object` that can have an item in `range` with one of `keys`.
    async fn find_blocks(
        &self,
        object: &ObjectInfo,
        keys: Option<&KeySet>,
        range: TimeRange,
    ) -> Result<Vec<(Section, Timestamp)>, TierError> {
        let footer = self.load_footer(object).await?;
        let block_indexes = footer.find_blocks(range);
        let Some(keys) = keys.filter(|_| !block_indexes.is_empty()) else {
            return Ok(footer.blocks[block_indexes].to_vec());
        };
        let bucket_count = footer.key_buckets.len();
        let groups = keys
            .hashes()
            .chunk_by(|&a, &b| get_bucket(a, bucket_count) == get_bucket(b, bucket_count));
        let loads = groups.clone().map(|hashes| {
            let section = footer.key_buckets[get_bucket(hashes[0], bucket_count)];
            self.load_section(object, section, decode_key_bucket)
        });
        let mut found_indexes = BTreeSet::new();
        for (bucket, hashes) in try_join_all(loads.collect::<Vec<_>>()).await?.iter().zip(groups) {
            for &hash in hashes {
                let rest = &bucket[bucket.partition_point(|&(other, _)| other < hash)..];
                let matches = rest.iter().take_while(|&&(other, _)| other == hash);
                found_indexes.extend(matches.map(|&(_, block_index)| block_index as usize));
            }
        }
        Ok(found_indexes.range(block_indexes).map(|&index| footer.blocks[index]).collect())
    }

    /// Returns the first items of `selection` in `range` that match, and the timestamp through which
    /// they are complete. `range` must start before `catalog.through`.
    pub async fn select(
        &self,
        catalog: &Catalog,
        selection: &Selection,
        range: TimeRange,
        is_match: impl Fn(&Item) -> bool,
    ) -> Result<(Vec<Item>, Timestamp), TierError> {
        let objects = catalog.get_objects(range);
        let (keys, slots, object_count) = match selection {
            Selection::Slots(slots) => (None, *slots, 1),
            Selection::Keys(keys) => (Some(keys), SlotRange::ALL, MAX_PAGE_OBJECT_COUNT),
        };
        // An object without records needs no read.
        let mut objects = objects.iter().filter(|object| object.oldest.is_some());
        let page_objects: Vec<_> = objects.by_ref().take(object_count).collect();
        let end = objects.next().map_or(catalog.through, |next| next.range.after);
        let searches = page_objects.iter().map(|object| self.find_blocks(object, keys, range));
        let blocks = try_join_all(searches.collect::<Vec<_>>()).await?;
        let blocks: Vec<_> = (page_objects.iter().zip(blocks))
            .flat_map(|(&object, blocks)| blocks.into_iter().map(move |block| (object, block)))
            .collect();

        let (mut items, mut byte_count) = (Vec::new(), 0);
        for (index, &(object, (section, last))) in blocks.iter().enumerate() {
            if keys.is_none() {
                self.start_read_ahead(catalog, TimeRange { after: last, ..range });
            } else if let Some(&(object, (section, _))) = blocks.get(index + 1) {
                self.start_block_load(object, section);
            }
            let block = self.load_block(object, section).await?;
            for item in
                get_items(&block, range).iter().filter(|it| it.is_read_by(slots) && is_match(it))
            {
                byte_count += item.get_size();
                items.push(item.clone());
            }
            let is_full = byte_count >= PAGE_BYTES || index + 1 >= MAX_PAGE_BLOCK_COUNT;
            if is_full && index + 1 < blocks.len() {
                return Ok((items, last));
            }
        }
        Ok((items, end))
    }

    fn start_block_load(&self, object: &ObjectInfo, section: Section) {
        if !self.sections.contains_key(&(object.id(), section.offset)) {
            let (reader, object) = (self.clone(), object.clone());
            tokio::spawn(async move { reader.load_block(&object, section).await.map(drop) });
        }
    }

    fn start_read_ahead(&self, catalog: &Catalog, range: TimeRange) {
        let (reader, catalog) = (self.clone(), catalog.clone());
        tokio::spawn(async move {
            let mut remaining_count = READ_AHEAD_BLOCK_COUNT;
            for object in catalog.get_objects(range).iter().filter(|object| object.oldest.is_some())
            {
                let Ok(blocks) = reader.find_blocks(object, None, range).await else { return };
                for (section, _) in blocks {
                    reader.start_block_load(object, section);
                    remaining_count -= 1;
                    if remaining_count == 0 {
                        return;
                    }
                }
            }
        });
    }

    /// Returns the newest items in `range` with one of `keys` that match, newest first. It stops at
    /// `max_count` items, or after `max_bytes`.
    pub async fn select_newest(
        &self,
        objects: Vec<&ObjectInfo>,
        keys: &KeySet,
        range: TimeRange,
        (max_count, max_bytes): (usize, usize),
        is_match: impl Fn(&Item) -> bool,
    ) -> Result<Vec<Item>, TierError> {
        let (mut items, mut byte_count) = (Vec::new(), 0);
        for object in objects.into_iter().rev().filter(|_| max_count > 0 && max_bytes > 0) {
            for (section, _) in self.find_blocks(object, Some(keys), range).await?.into_iter().rev()
            {
                let block = self.load_block(object, section).await?;
                for item in get_items(&block, range).iter().rev().filter(|item| is_match(item)) {
                    byte_count += item.get_size();
                    items.push(item.clone());
                    if items.len() >= max_count || byte_count >= max_bytes {
                        return Ok(items);
                    }
                }
            }
        }
        Ok(items)
    }

    /// Counts the inbound captures of `slots` in `range` that are in objects.
    pub async fn count_inbound(
        &self,
        catalog: &Catalog,
        slots: SlotRange,
        range: TimeRange,
    ) -> Result<u64, TierError> {
        self.count_or_estimate_inbound(catalog, slots, range, |_| None).await
    }

    /// Like [`Self::count_inbound`], but a damaged object contributes the result of `estimate`,
    /// unless that is `None`.
    pub async fn count_or_estimate_inbound(
        &self,
        catalog: &Catalog,
        slots: SlotRange,
        range: TimeRange,
        estimate: impl Fn(&ObjectInfo) -> Option<u64>,
    ) -> Result<u64, TierError> {
        let (mut count, mut loads) = (0, Vec::new());
        {
            let known_counts = self.inbound_counts.lock();
            for object in catalog.get_objects(range).iter().filter(|it| it.inbound_count > 0) {
                let is_whole = range.intersect(object.range) == object.range;
                match known_counts.get(&(object.id(), slots)).filter(|_| is_whole) {
                    Some(known_count) => count += known_count,
                    None => {
                        let fallback_count = estimate(object);
                        loads.push(async move {
                            match self.count_in_object(object, slots, range).await {
                                Err(error @ TierError::Damaged { .. }) => {
                                    fallback_count.ok_or(error)
                                }
                                result => result,
                            }
                        });
                    }
                }
            }
        }
        let counts = stream::iter(loads).buffer_unordered(MAX_CONCURRENT_FOOTER_COUNT);
        Ok(count + counts.try_collect::<Vec<_>>().await?.iter().sum::<u64>())
    }

    async fn count_in_object(
        &self,
        object: &ObjectInfo,
        slots: SlotRange,
        range: TimeRange,
    ) -> Result<u64, TierError> {
        let footer = self.load_footer(object).await?;
        let sum_counts = |counts: &[(_, u32)]| {
            let counts = counts.iter().filter(|(slot, _)| slots.contains(*slot));
            counts.map(|&(_, count)| u64::from(count)).sum::<u64>()
        };
        let block_counts = &footer.inbound_counts;
        let total_count = block_counts.iter().map(|counts| sum_counts(counts)).sum();
        self.inbound_counts.lock().insert((object.id(), slots), total_count);
        let mut count = 0;
        for index in footer.find_blocks(range) {
            let (section, last) = footer.blocks[index];
            let after = index.checked_sub(1).map_or(object.range.after, |i| footer.blocks[i].1);
            count += if range.after <= after && last <= range.through {
                sum_counts(&block_counts[index])
            } else {
                let block = self.load_block(object, section).await?;
                get_items(&block, range).iter().filter(|it| it.is_inbound_in(slots)).count() as u64
            };
        }
        Ok(count)
    }

    /// Returns the first `max_count` commits of `run` from the entry at `first_index` on, or fewer
    /// if their block ends. Their verdicts are decompressed.
    pub async fn find_commits(
        &self,
        catalog: &Catalog,
        run: RunId,
        first_index: u64,
        max_count: usize,
    ) -> Result<Vec<StoredCommit>, TierError> {
        let objects = catalog.get_objects_from_entry(first_index);
        for object in objects.iter().filter(|object| object.runs.contains(&run)) {
            for block in &self.load_footer(object).await?.commit_blocks {
                if block.last_entry_index < first_index || !block.runs.contains(&run) {
                    continue;
                }
                let commits = self.load_section(object, block.section, decode_commits).await?;
                let is_match = |commit: &&StoredCommit| {
                    commit.partition.run == run && commit.entry_index >= first_index
                };
                let found: Vec<_> =
                    commits.iter().filter(is_match).take(max_count).cloned().collect();
                if !found.is_empty() {
                    return Ok(found);
                }
            }
        }
        Ok(Vec::new())
    }
}

fn estimate_footer_size(footer: &Footer) -> usize {
    let count_sizes = footer.inbound_counts.iter().map(|counts| size_of_val(&counts[..]));
    count_sizes.sum::<usize>() + size_of_val(&footer.blocks[..]) + size_of::<Footer>()
}

fn get_items(block: &[Item], range: TimeRange) -> &[Item] {
    let items = &block[..block.partition_point(|item| item.get_position().0 <= range.through)];
    &items[items.partition_point(|item| item.get_position().0 <= range.after)..]
}

fn decode_key_bucket(bytes: &[u8]) -> Result<(Vec<(u32, u32)>, usize), TierError> {
    let KeyBucket { hash_deltas, block_indexes } = decompress_value(bytes)?;
    let hashes = hash_deltas.into_iter().scan(0_u32, |hash, delta| {
        *hash = hash.wrapping_add(delta);
        Some(*hash)
    });
    let keys: Vec<_> = hashes.zip(block_indexes).collect();
    let size = size_of_val(&keys[..]);
    Ok((keys, size))
}

fn decode_commits(bytes: &[u8]) -> Result<(Vec<StoredCommit>, usize), TierError> {
    let commits: Vec<StoredCommit> = decompress_value(bytes)?;
    let size = commits.iter().map(|commit| size_of_val(commit) + commit.verdicts.len()).sum();
    Ok((commits, size))
}
