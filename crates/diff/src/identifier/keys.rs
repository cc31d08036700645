//! The keys that two databases generated for the same rows.

use foldhash::HashSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Between this many and twice as many of the newest hashes are remembered, two for each key.
const GENERATION_LENGTH: usize = 1 << 17;

/// Maps the control's generated keys to the candidate's. The sequences of two tables can yield equal
/// values, so a key can have several counterparts. It holds the hash of each key and of each pair.
#[derive(Clone, Debug, Default)]
pub struct KeyMap {
    generations: [HashSet<u64>; 2],
    /// Those that the control and the candidate have committed in one execution.
    transaction_ids: [Vec<u32>; 2],
}

impl KeyMap {
    /// Makes each of the `control`'s transaction IDs a counterpart of each of the `candidate`'s. Each side's server has
    /// its own counter, which a service can read as `xmin` or `txid_current()`.
    pub fn set_transaction_ids(&mut self, control: Vec<u32>, candidate: Vec<u32>) {
        self.transaction_ids = [control, candidate];
    }

    pub(crate) fn are_transaction_ids(&self, reference: &str, actual: &str) -> bool {
        let mut sides = self.transaction_ids.iter().zip([reference, actual]);
        sides.all(|(ids, text)| text.parse::<u64>().is_ok_and(|id| ids.contains(&(id as u32))))
    }

    pub(crate) fn insert(&mut self, reference: &str, actual: &str) {
        if self.generations[0].len() >= GENERATION_LENGTH {
            self.generations = [HashSet::default(), std::mem::take(&mut self.generations[0])];
        }
        let hash = xxh3_64(reference.as_bytes());
        self.generations[0].extend([hash, xxh3_64_with_seed(actual.as_bytes(), hash)]);
    }

    /// Whether `actual` is a counterpart of `reference`, or `None` if that has no counterpart.
    pub(crate) fn check_counterpart(&self, reference: &str, actual: &str) -> Option<bool> {
        if self.generations[0].is_empty() {
            return None;
        }
        let contains = |hash| self.generations.iter().any(|hashes| hashes.contains(&hash));
        let hash = xxh3_64(reference.as_bytes());
        contains(hash).then(|| contains(xxh3_64_with_seed(actual.as_bytes(), hash)))
    }

    pub(crate) fn extend(&mut self, keys: &[(String, String)]) {
        keys.iter().for_each(|(reference, actual)| self.insert(reference, actual));
    }
}
