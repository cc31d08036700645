//! Bounds the memory of the versions that are not the last of their keys. It does no I/O.

use std::collections::BTreeMap;
use std::rc::Rc;

use super::{StoreKey, Version};

/// The limit of each size class. Each version of a long queue is a whole copy, and must not displace other keys'.
pub(super) const MAX_CLASS_BYTES: usize = 96 << 20;
const MIN_LARGE_BYTES: usize = 16 << 10;

#[derive(Default)]
struct SizeClass {
    /// By [`Version::replaced_at`].
    versions: BTreeMap<u64, (StoreKey, Rc<Version>)>,
    byte_count: usize,
}

/// The small versions and the large ones.
#[derive(Default)]
pub(super) struct ReplacedVersions([SizeClass; 2]);

impl ReplacedVersions {
    fn get_class(&mut self, version: &Version) -> &mut SizeClass {
        &mut self.0[usize::from(version.byte_count >= MIN_LARGE_BYTES)]
    }

    /// Adds `version` of `key`, which the write with the number `sequence` has replaced.
    pub fn add_version(&mut self, key: &StoreKey, version: &Rc<Version>, sequence: u64) {
        version.replaced_at.set(sequence);
        let class = self.get_class(version);
        class.versions.insert(sequence, (key.clone(), version.clone()));
        class.byte_count += version.byte_count;
    }

    pub fn remove_version(&mut self, version: &Version) {
        let class = self.get_class(version);
        class.versions.remove(&version.replaced_at.get());
        class.byte_count -= version.byte_count;
    }

    /// Removes and returns the version that was replaced first, in a class that exceeds its limit.
    pub fn take_excess(&mut self) -> Option<(StoreKey, Rc<Version>)> {
        let class = self.0.iter_mut().find(|class| class.byte_count > MAX_CLASS_BYTES)?;
        let (_, (key, version)) = class.versions.pop_first()?;
        class.byte_count -= version.byte_count;
        Some((key, version))
    }
}
