//! Records the fields that the walker visits.

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::names::is_data_like;
use crate::policy::format_selector;
use crate::{Action, has_sensitive_value};

/// Separates the keys of a field path.
pub const KEY_SEPARATOR: char = '\0';
const MAX_UNCLASSIFIED_FIELD_COUNT: usize = 1024;
/// An object with more unclassified keys than this is reported as a map, with `*` for its keys.
const MAX_SIBLING_COUNT: usize = 64;
const MAX_KEY_LENGTH: usize = 48;
const MAX_REPORTED_DEPTH: usize = 12;

/// A field that no rule selects.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UnclassifiedField {
    /// `METHOD template`.
    pub route: String,
    /// A selector for the field, with `*` in place of each key that looks like data.
    pub selector: String,
    /// How many values the field had.
    pub value_count: u64,
}

/// One unmasked leaf, for the set-up tools. It implements neither `Debug` nor `Serialize`.
#[derive(Clone)]
pub struct FieldSample {
    /// The keys from the root, such as `request`, or from the column.
    pub keys: Vec<String>,
    /// The decoded text, or the literal of a number or boolean.
    pub value: String,
    /// What the policy does with it.
    pub action: Action,
    /// Whether a rule selects it.
    pub is_classified: bool,
}

#[derive(Clone, Default)]
pub struct FieldLog {
    /// `METHOD template` of the exchange being masked.
    pub route: String,
    /// Each field and its scrubbed path, by the hash of that path.
    unclassified: FxHashMap<u64, (String, UnclassifiedField)>,
    /// The hashes of the reported keys of each object, by the hash of its path. Empty for a map.
    siblings: FxHashMap<u64, FxHashSet<u64>>,
    /// Collects every leaf if present.
    pub samples: Option<Vec<FieldSample>>,
}

impl FieldLog {
    #[inline(always)]
    pub fn record(&mut self, path: &str, value: &str, action: Action, is_classified: bool) {
        if !is_classified || self.samples.is_some() {
            self.record_leaf(path, value, action, is_classified);
        }
    }

    fn record_leaf(&mut self, path: &str, value: &str, action: Action, is_classified: bool) {
        if let Some(samples) = &mut self.samples {
            let keys = path.split(KEY_SEPARATOR).skip(1).map(str::to_owned).collect();
            samples.push(FieldSample { keys, value: value.into(), action, is_classified });
        } else {
            self.count_unclassified(path);
        }
    }

    fn count_unclassified(&mut self, path: &str) {
        let path = &path[..path.floor_char_boundary(MAX_REPORTED_DEPTH * (MAX_KEY_LENGTH + 2))];
        let route_hash = xxh3_64(self.route.as_bytes());
        let hash_path = |path: &str| xxh3_64_with_seed(path.as_bytes(), route_hash);
        if let Some((_, field)) = self.unclassified.get_mut(&hash_path(path)) {
            field.value_count += 1;
            return;
        }
        let is_full = self.unclassified.len() >= MAX_UNCLASSIFIED_FIELD_COUNT
            || self.siblings.len() >= MAX_UNCLASSIFIED_FIELD_COUNT * MAX_REPORTED_DEPTH;
        let mut scrubbed = String::new();
        for key in path.split(KEY_SEPARATOR).take(MAX_REPORTED_DEPTH).skip(1) {
            let (mut key, parent_hash) = (scrub_key(key), hash_path(&scrubbed));
            scrubbed.push(KEY_SEPARATOR);
            let key_hash = xxh3_64(key.as_bytes());
            match self.siblings.get_mut(&parent_hash) {
                Some(keys) if keys.is_empty() => key = "*",
                Some(keys) if keys.len() == MAX_SIBLING_COUNT && !keys.contains(&key_hash) => {
                    (*keys, key) = (FxHashSet::default(), "*");
                    self.unclassified.retain(|_, (path, field)| {
                        field.route != self.route || !path.starts_with(&scrubbed)
                    });
                }
                Some(keys) => _ = keys.insert(key_hash),
                None if is_full => return,
                None => _ = self.siblings.insert(parent_hash, FxHashSet::from_iter([key_hash])),
            }
            scrubbed.push_str(key);
        }
        if let Some((_, field)) = self.unclassified.get_mut(&hash_path(&scrubbed)) {
            field.value_count += 1;
        } else if self.unclassified.len() < MAX_UNCLASSIFIED_FIELD_COUNT {
            let selector = format_selector(scrubbed.split(KEY_SEPARATOR).skip(1));
            let field = UnclassifiedField { route: self.route.clone(), selector, value_count: 1 };
            self.unclassified.insert(hash_path(&scrubbed), (scrubbed, field));
        }
    }

    /// Adds the unclassified fields of `other`, with one value each.
    pub fn merge_unclassified(&mut self, other: &Self) {
        for (path, field) in other.unclassified.values() {
            self.route.clone_from(&field.route);
            self.count_unclassified(path);
        }
    }

    pub fn list_unclassified(&self) -> Vec<UnclassifiedField> {
        let mut fields: Vec<_> =
            self.unclassified.values().map(|(_, field)| field.clone()).collect();
        fields.sort();
        fields
    }
}

/// Returns `key` if it looks like an identifier in a program, and otherwise `*`.
pub fn scrub_key(key: &str) -> &str {
    let name = key.strip_prefix(['@', '$']).unwrap_or(key);
    let is_identifier = name.len() <= MAX_KEY_LENGTH
        && !name.starts_with(|first: char| first.is_ascii_digit())
        && name.bytes().filter(u8::is_ascii_digit).count() <= 3
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
        && !is_data_like(name)
        && !has_sensitive_value(name);
    if is_identifier { key } else { "*" }
}
