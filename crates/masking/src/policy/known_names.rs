//! The keys and hosts that a policy names, which are therefore not data.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::Version;

/// What the whole policy names. It is the same for every section, so that a key has one spelling
/// in a request, a response and a column.
#[derive(Debug, Default)]
pub struct KnownNames {
    /// The keys of every selector, and every `known_keys`.
    pub keys: FxHashSet<String>,
    /// The result of [`get_key_shape`] for each of `keys` that has a letter.
    pub key_shapes: FxHashSet<String>,
    /// The policy's `strict_keys`.
    pub has_strict_keys: bool,
    /// The routes' hosts and `known_hosts`, in lower case and without ports.
    pub hosts: BTreeSet<String>,
    /// The words of the routes' literal segments, in lower case.
    pub path_words: BTreeSet<String>,
    /// Whether the policy has `known_hosts`, so that other domains are tokenized.
    pub has_host_list: bool,
    /// The algorithm by which other names are judged.
    pub version: Version,
}

/// A number of up to this many digits is an index, and no postcode or one-time code.
const MAX_INDEX_LENGTH: usize = 3;

/// Returns `key` with `0` for each of its numbers, if it has one.
pub(super) fn get_key_shape(key: &str) -> Option<String> {
    let mut shape =
        Vec::from_iter(key.chars().map(|it| if it.is_ascii_digit() { '0' } else { it }));
    shape.dedup_by(|left, right| (*left, *right) == ('0', '0'));
    shape.contains(&'0').then(|| shape.into_iter().collect())
}

impl KnownNames {
    /// Whether `strict_keys` admits `key`: each part between its dots is named, is an index, or differs
    /// from a named key only in its numbers, as `item_12` does from `item_7`.
    pub fn admits_key(&self, key: &str) -> bool {
        let is_listed = |part: &str| {
            self.keys.contains(part)
                || (part.len() <= MAX_INDEX_LENGTH && part.bytes().all(|it| it.is_ascii_digit()))
                || get_key_shape(part).is_some_and(|shape| self.key_shapes.contains(&shape))
        };
        !self.has_strict_keys || is_listed(key) || key.split('.').all(is_listed)
    }

    /// Records `HOST[:PORT]`.
    pub fn add_host(&mut self, authority: &str) {
        let host = authority.rsplit_once(':').map_or(authority, |(host, _)| host);
        self.hosts.insert(host.to_ascii_lowercase());
    }

    pub fn has_path_word(&self, word: &str) -> bool {
        self.path_words.contains(word)
    }

    /// Returns where the longest known domain that ends `host` starts: 0 if `*.DOMAIN` matches.
    pub fn find_known_domain(&self, host: &str) -> Option<usize> {
        if self.hosts.is_empty() {
            return None;
        }
        // A DNS name has at most 127 labels.
        let host = host.to_ascii_lowercase();
        let starts = || host.rmatch_indices('.').take(127).map(|(index, _)| index + 1).chain([0]);
        let mut wildcards = self.hosts.iter().map_while(|known| known.strip_prefix('*'));
        match wildcards.any(|suffix| host.ends_with(suffix)) {
            true => Some(0),
            false => starts().filter(|&start| self.hosts.contains(&host[start..])).last(),
        }
    }
}
