//! The keys that two databases generated for the same rows.

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64;

/// Between this many and twice as many of the newest keys are remembered.
const GENERATION_LENGTH: usize = 1 << 16;

/// Maps the control's generated keys to the candidate's, by their hashes.
#[derive(Clone, Debug, Default)]
pub struct KeyMap([HashMap<u64, u64>; 2]);

impl KeyMap {
    pub(crate) fn insert(&mut self, reference: &str, actual: &str) {
        if self.0[0].len() >= GENERATION_LENGTH {
            self.0 = [HashMap::default(), std::mem::take(&mut self.0[0])];
        }
        self.0[0].insert(xxh3_64(reference.as_bytes()), xxh3_64(actual.as_bytes()));
    }

    /// Whether the counterpart of `reference` is `actual`, or `None` if it has no counterpart.
    pub(crate) fn check_counterpart(&self, reference: &str, actual: &str) -> Option<bool> {
        if self.0[0].is_empty() {
            return None;
        }
        let hash = xxh3_64(reference.as_bytes());
        let counterpart = self.0.iter().find_map(|keys| keys.get(&hash))?;
        Some(*counterpart == xxh3_64(actual.as_bytes()))
    }

    pub(crate) fn extend(&mut self, keys: &[(String, String)]) {
        keys.iter().for_each(|(reference, actual)| self.insert(reference, actual));
    }
}
