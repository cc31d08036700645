//! Checks that the random values of one request are related alike on both sides.

use std::borrow::Cow;

use foldhash::HashMap;
use xxhash_rust::xxh3::xxh3_64;

/// A shorter value can occur inside another by chance.
const MIN_CONTAINED_LENGTH: usize = 8;
/// Each further value is searched for only in this many, and they in it.
const MAX_CONTAINER_COUNT: usize = 64;
const MAX_CONTAINER_LENGTH: usize = 1024;
const UUID_DIGIT_COUNT: usize = 32;

/// Returns `value` in lower case and without hyphens, if it is long enough to contain a UUID.
fn normalize_spelling(value: &str) -> Cow<'_, str> {
    match value.len() {
        UUID_DIGIT_COUNT..=MAX_CONTAINER_LENGTH => {
            value.replace('-', "").to_ascii_lowercase().into()
        }
        _ => value.into(),
    }
}

#[derive(Default)]
pub(crate) struct ValueRelations {
    /// Maps a side's index and the hash of its value to the hash of the other side's value.
    counterparts: HashMap<(usize, u64), u64>,
    long_values: Vec<[String; 2]>,
}

impl ValueRelations {
    /// Adds the two sides' `values` of one field. Returns false if only one of them equals an earlier value
    /// of its side, contains it or is contained in it, as a token is in `order-TOKEN`.
    pub(crate) fn add_values(&mut self, values: [&str; 2]) -> bool {
        let values = values.map(normalize_spelling);
        let values = values.each_ref().map(|value| &**value);
        let hashes = values.map(|value| xxh3_64(value.as_bytes()));
        let has_same_counterpart = |side: usize| {
            let other = hashes[1 - side];
            *self.counterparts.entry((side, hashes[side])).or_insert(other) == other
        };
        if !(0..2).all(has_same_counterpart) {
            return false;
        }
        let lengths = MIN_CONTAINED_LENGTH..=MAX_CONTAINER_LENGTH;
        if !values.iter().all(|value| lengths.contains(&value.len())) {
            return true;
        }
        let is_consistent = self.long_values.iter().all(|known| {
            let is_related = |side: usize| {
                values[side].contains(&known[side]) || known[side].contains(values[side])
            };
            is_related(0) == is_related(1)
        });
        if self.long_values.len() < MAX_CONTAINER_COUNT {
            self.long_values.push(values.map(String::from));
        }
        is_consistent
    }
}
