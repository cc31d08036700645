//! The replicated list of a shard's objects.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{RunId, Timestamp};

use super::object::Section;
use crate::TimeRange;

const OBJECT_SUFFIX: &str = ".object";

/// An object's name. Two uploads with one name have the same content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ObjectId {
    pub after: Timestamp,
    pub checksum: u64,
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:020}-{:016x}{OBJECT_SUFFIX}", self.after.0, self.checksum)
    }
}

impl ObjectId {
    pub fn parse(name: &str) -> Option<Self> {
        let (after, checksum) = name.strip_suffix(OBJECT_SUFFIX)?.split_once('-')?;
        let checksum = u64::from_str_radix(checksum, 16).ok()?;
        Some(Self { after: Timestamp(after.parse().ok()?), checksum })
    }
}

/// Where an object is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Location {
    /// In the directory of every replica.
    Replicas,
    /// In `[storage.object_store]`.
    ObjectStore,
}

/// What every replica knows about an object without reading it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ObjectInfo {
    /// The object has every record and gap in this range.
    pub range: TimeRange,
    /// It has every commit in these entries.
    pub entry_indexes: Range<u64>,
    pub location: Location,
    /// The XXH3 of the whole object.
    pub checksum: u64,
    pub length: u64,
    pub footer: Section,
    pub oldest: Option<Timestamp>,
    pub inbound_count: u64,
    pub has_context_free_call: bool,
    /// The runs of its commits.
    pub runs: Vec<RunId>,
}

impl ObjectInfo {
    pub fn id(&self) -> ObjectId {
        ObjectId { after: self.range.after, checksum: self.checksum }
    }
}

/// The retained objects. A clone is cheap, and does not change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Catalog {
    /// The end of the newest object, even if that has been purged.
    pub through: Timestamp,
    /// Adjacent time ranges, oldest first.
    objects: Arc<Vec<ObjectInfo>>,
}

impl Catalog {
    pub fn objects(&self) -> &[ObjectInfo] {
        &self.objects
    }

    pub fn push(&mut self, object: ObjectInfo) {
        self.through = object.range.through;
        Arc::make_mut(&mut self.objects).push(object);
    }

    /// Removes the objects that end at or before `through`.
    pub fn purge(&mut self, through: Timestamp) {
        let purged_count = self.objects.partition_point(|object| object.range.through <= through);
        if purged_count > 0 {
            Arc::make_mut(&mut self.objects).drain(..purged_count);
        }
    }

    /// Returns the objects that overlap `range`.
    pub fn get_objects(&self, range: TimeRange) -> &[ObjectInfo] {
        if range.is_empty() {
            return &[];
        }
        let start = self.objects.partition_point(|object| object.range.through <= range.after);
        let end = self.objects.partition_point(|object| object.range.after < range.through);
        &self.objects[start..end]
    }

    /// Returns the objects that have the entry at `first_index` or a later one.
    pub fn get_objects_from_entry(&self, first_index: u64) -> &[ObjectInfo] {
        let is_earlier = |object: &ObjectInfo| object.entry_indexes.end <= first_index;
        &self.objects[self.objects.partition_point(is_earlier)..]
    }

    pub fn find_object(&self, id: ObjectId) -> Option<&ObjectInfo> {
        let index = self.objects.binary_search_by_key(&id, ObjectInfo::id).ok()?;
        Some(&self.objects[index])
    }

    /// Returns the end of the newest object that retention must purge: one that ends at or before
    /// `cutoff`, or whose removal is needed to bring the objects down to `max_bytes`.
    pub fn find_expired_end(&self, cutoff: Timestamp, max_bytes: u64) -> Option<Timestamp> {
        let mut byte_count = 0;
        let expired = self.objects.iter().rev().find(|object| {
            byte_count += object.length;
            byte_count > max_bytes || object.range.through <= cutoff
        });
        expired.map(|object| object.range.through)
    }
}
