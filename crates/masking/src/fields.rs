//! Records the fields that the walker visits, and judges their names.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Action;
use crate::policy::format_selector;

/// Separates the keys of a field path.
pub const KEY_SEPARATOR: char = '\0';
const MAX_UNCLASSIFIED_FIELD_COUNT: usize = 1024;
const MAX_KEY_LENGTH: usize = 48;
const MAX_REPORTED_DEPTH: usize = 12;
/// Endings of names of secrets, in lower case and without punctuation.
const SECRET_NAME_SUFFIXES: &[&str] = &[
    "password",
    "passwd",
    "passphrase",
    "passwordhash",
    "passworddigest",
    "passwordconfirm",
    "passwordconfirmation",
    "privatekey",
    "cvc",
    "cvv",
    "cvc2",
    "cvv2",
    "securitycode",
];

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
    unclassified: FxHashMap<u64, UnclassifiedField>,
    /// Collects every leaf if present.
    pub samples: Option<Vec<FieldSample>>,
}

impl FieldLog {
    #[inline]
    pub fn record(&mut self, path: &str, value: &str, action: Action, is_classified: bool) {
        if let Some(samples) = &mut self.samples {
            let keys = path.split(KEY_SEPARATOR).skip(1).map(str::to_owned).collect();
            samples.push(FieldSample { keys, value: value.into(), action, is_classified });
        } else if !is_classified {
            self.count_unclassified(path);
        }
    }

    fn count_unclassified(&mut self, path: &str) {
        let route_hash = xxh3_64(self.route.as_bytes());
        let hash_path = |path: &str| xxh3_64_with_seed(path.as_bytes(), route_hash);
        if let Some(field) = self.unclassified.get_mut(&hash_path(path)) {
            field.value_count += 1;
            return;
        }
        let keys: Vec<_> =
            path.split(KEY_SEPARATOR).take(MAX_REPORTED_DEPTH).map(scrub_key).collect();
        let hash = hash_path(&keys.join("\0"));
        if let Some(field) = self.unclassified.get_mut(&hash) {
            field.value_count += 1;
        } else if self.unclassified.len() < MAX_UNCLASSIFIED_FIELD_COUNT {
            let selector = format_selector(keys.into_iter().skip(1));
            self.unclassified.insert(
                hash,
                UnclassifiedField { route: self.route.clone(), selector, value_count: 1 },
            );
        }
    }

    pub fn list_unclassified(&self) -> Vec<UnclassifiedField> {
        let mut fields: Vec<_> = self.unclassified.values().cloned().collect();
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
        && !crate::has_sensitive_value(name);
    if is_identifier { key } else { "*" }
}

/// Whether the last key of `path` names a password or a card security code.
pub fn is_secret_name(path: &str) -> bool {
    // Every suffix has one of these letters near its end, and most names have none.
    let tail = path.bytes().rev().take(20).take_while(|&byte| byte != 0);
    if !tail.map(|byte| byte | 0x20).any(|byte| matches!(byte, b'w' | b'v' | b'y' | b'h')) {
        return false;
    }
    let mut ending = [0; 24];
    let symbols =
        path.bytes().rev().take_while(|&byte| byte != 0).filter(u8::is_ascii_alphanumeric);
    for (slot, symbol) in ending.iter_mut().rev().zip(symbols) {
        *slot = symbol.to_ascii_lowercase();
    }
    SECRET_NAME_SUFFIXES.iter().any(|suffix| ending.ends_with(suffix.as_bytes()))
}
