//! Maps with a limit on the number of their keys.

use std::collections::BTreeMap;

/// The key under which a map counts all keys past its limit.
pub const OVERFLOW_KEY: &str = "(other)";
/// The default limit.
pub(crate) const MAX_KEY_COUNT: usize = 1024;

/// Returns `key`, or [`OVERFLOW_KEY`] if `key` is new and `map` has `max_key_count` keys.
pub(crate) fn limit_key<'a, V>(
    map: &BTreeMap<String, V>,
    key: &'a str,
    max_key_count: usize,
) -> &'a str {
    if map.len() < max_key_count || map.contains_key(key) { key } else { OVERFLOW_KEY }
}

/// Like `entry().or_default()` after [`limit_key`], but allocates only for a new key.
pub(crate) fn get_entry<'a, V: Default>(
    map: &'a mut BTreeMap<String, V>,
    key: &str,
    max_key_count: usize,
) -> &'a mut V {
    let key = limit_key(map, key, max_key_count);
    if !map.contains_key(key) {
        map.insert(key.into(), V::default());
    }
    map.get_mut(key).expect("the key was inserted above")
}

pub(crate) fn merge_counts(
    map: &mut BTreeMap<String, u64>,
    other: &BTreeMap<String, u64>,
    limit: usize,
) {
    other.iter().for_each(|(key, count)| *get_entry(map, key, limit) += count);
}
