//! Records the fields that the walker visits.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::names::is_plain_name;
use crate::policy::format_selector;
use crate::postcode::has_postcode_format;
use crate::{Action, has_sensitive_value};

/// Separates the keys of a field path.
pub const KEY_SEPARATOR: char = '\0';
/// Starts a key that is tokenized, in the path of a sample. Any other path has `*` for such a key.
pub const DATA_KEY_MARKER: char = '\u{1}';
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
    /// The keys from the root, such as `request`, or from the column. A tokenized key is `*`.
    pub keys: Vec<String>,
    /// The same keys, unmasked.
    pub raw_keys: Vec<String>,
    /// The decoded text, or the literal of a number or boolean.
    pub value: String,
    /// What the policy does with it.
    pub action: Action,
    /// Whether a rule selects it.
    pub is_classified: bool,
}

/// The unmasked fields of an exchange or a column's value.
#[derive(Clone, Default)]
pub struct SampledFields {
    /// The leaves, in order.
    pub leaves: Vec<FieldSample>,
    /// The unmasked keys of every field, also of objects, empty arrays and nulls.
    pub key_paths: BTreeSet<Vec<String>>,
    /// The unmasked keys of each field that holds a GraphQL document.
    pub document_paths: Vec<Vec<String>>,
    /// The unmasked keys of each body or part for which an agent drops the exchange, and why.
    pub undecodable_fields: Vec<(Vec<String>, String)>,
}

fn split_raw_keys(path: &str) -> Vec<String> {
    let keys = path.split(KEY_SEPARATOR).skip(1);
    keys.map(|key| key.strip_prefix(DATA_KEY_MARKER).unwrap_or(key).into()).collect()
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
    pub samples: Option<SampledFields>,
    /// If present, collects the paths of the booleans that may have been cleared, and no other field is recorded.
    pub cleared_paths: Option<BTreeSet<String>>,
}

impl FieldLog {
    #[inline(always)]
    pub fn record(&mut self, path: &str, value: &str, action: Action, is_classified: bool) {
        if !is_classified || self.samples.is_some() {
            self.record_leaf(path, value, action, is_classified);
        }
    }

    pub fn record_key_path(&mut self, path: &str) {
        if let Some(samples) = &mut self.samples {
            samples.key_paths.insert(split_raw_keys(path));
        }
    }

    pub fn record_document(&mut self, path: &str) {
        if let Some(samples) = &mut self.samples {
            samples.document_paths.push(split_raw_keys(path));
        }
    }

    pub fn record_undecodable_field(&mut self, path: &str, detail: &str) {
        if let Some(samples) = &mut self.samples {
            samples.undecodable_fields.push((split_raw_keys(path), detail.into()));
        }
    }

    fn record_leaf(&mut self, path: &str, value: &str, action: Action, is_classified: bool) {
        if let Some(samples) = &mut self.samples {
            let hide = |key: &str| if key.starts_with(DATA_KEY_MARKER) { "*" } else { key }.into();
            let keys = path.split(KEY_SEPARATOR).skip(1).map(hide).collect();
            let (raw_keys, value) = (split_raw_keys(path), value.into());
            samples.leaves.push(FieldSample { keys, raw_keys, value, action, is_classified });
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
    let is_identifier = key.len() <= MAX_KEY_LENGTH
        && !key.starts_with(|first: char| first.is_ascii_digit())
        && key.bytes().filter(u8::is_ascii_digit).count() <= 3
        && key.bytes().all(|byte| byte.is_ascii_graphic())
        && is_plain_name(key)
        && !has_postcode_format(key)
        && !has_sensitive_value(key);
    if is_identifier { key } else { "*" }
}
