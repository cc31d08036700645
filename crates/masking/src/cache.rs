//! What a masker remembers between values. All of it can be recomputed, and it is bounded.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::json_reader::needs_escape;
use crate::format::protocol::Grammar;
use crate::policy::{Cursor, Origin, Step};
use crate::sensitivity::{SafeKind, find_safe_kind};
use crate::token::{TokenCache, WordCache};

const MAX_STEP_COUNT: usize = 3584;
const MAX_KEY_LENGTH: usize = 64;
const PATTERN_LENGTH: usize = 32;
const CLEAN_TEXT_COUNT: usize = 256;
const MAX_CLEAN_TEXT_LENGTH: usize = 512;

struct StepEntry {
    origin: Origin,
    key: SmallVec<[u8; 24]>,
    /// The key and its closing quote as JSON has them, and the bits of those bytes. If the key is
    /// too long or needs escapes, no text matches.
    json_pattern: [u64; PATTERN_LENGTH / 8],
    json_mask: [u64; PATTERN_LENGTH / 8],
    step: Step,
    /// The entry that was used after this one, the last time.
    next_index: usize,
}

impl StepEntry {
    fn new(origin: Origin, key: &[u8], step: Step, next_index: usize) -> Self {
        let (mut pattern, mut mask) = ([0; PATTERN_LENGTH], [0; PATTERN_LENGTH]);
        if key.len() < PATTERN_LENGTH && !key.iter().copied().any(needs_escape) {
            pattern[..key.len()].copy_from_slice(key);
            pattern[key.len()] = b'"';
            mask[..=key.len()].fill(0xff);
        } else {
            pattern[0] = 1;
        }
        let [json_pattern, json_mask] = [&pattern, &mask].map(convert_to_words);
        Self { origin, key: key.into(), json_pattern, json_mask, step, next_index }
    }

    #[inline(always)]
    fn is_match(&self, origin: Origin, key: &str) -> bool {
        self.origin == origin && *self.key == *key.as_bytes()
    }
}

/// The caches of one key and policy. They hold unmasked values.
#[derive(Default)]
pub struct Caches {
    pub tokens: TokenCache,
    pub words: WordCache,
    steps: Vec<StepEntry>,
    /// Indexes of `steps`, by a hash of the origin and the key.
    step_indexes: FxHashMap<u64, usize>,
    /// The entry that was used last, and the one that is expected next.
    last_index: usize,
    predicted_index: usize,
    /// Kept texts in which the detectors found nothing.
    pub clean_texts: TextSet,
    /// The results of [`find_safe_kind`] for the paths of GraphQL arguments.
    argument_kinds: FxHashMap<String, Option<SafeKind>>,
    /// Protocol headers' values that need no masking, by [`Grammar`].
    pub clean_headers: [TextSet; Grammar::COUNT],
}

impl Caches {
    /// Returns the kind of the GraphQL argument at `keys`.
    pub fn get_argument_kind(&mut self, keys: &[&str]) -> Option<SafeKind> {
        let (path, classify) = (keys.join("."), || find_safe_kind(keys, |_| false));
        if path.len() > MAX_CLEAN_TEXT_LENGTH {
            return classify();
        }
        if self.argument_kinds.len() == MAX_STEP_COUNT {
            self.argument_kinds.clear();
        }
        *self.argument_kinds.entry(path).or_insert_with(classify)
    }

    /// Does the same as [`Cursor::compute_step`].
    #[inline(always)]
    pub fn get_step(&mut self, parent: &Cursor, key: &str) -> Step {
        // A route's messages have the same keys in the same order.
        if let Some(entry) = self.steps.get(self.predicted_index)
            && entry.is_match(parent.get_origin(), key)
        {
            (self.last_index, self.predicted_index) = (self.predicted_index, entry.next_index);
            return entry.step;
        }
        self.find_step(*parent, key)
    }

    /// Returns the expected step and the length of its key, if `json` starts with that key and a quote.
    #[inline(always)]
    pub fn take_predicted_step(&mut self, origin: Origin, json: &[u8]) -> Option<(Step, usize)> {
        let (entry, words) =
            (self.steps.get(self.predicted_index)?, convert_to_words(json.first_chunk()?));
        let difference = (0..words.len()).fold(0, |difference, index| {
            difference | ((words[index] & entry.json_mask[index]) ^ entry.json_pattern[index])
        });
        if difference != 0 || entry.origin != origin {
            return None;
        }
        (self.last_index, self.predicted_index) = (self.predicted_index, entry.next_index);
        Some((entry.step, entry.key.len()))
    }

    #[inline(never)]
    fn find_step(&mut self, parent: Cursor, key: &str) -> Step {
        if key.len() > MAX_KEY_LENGTH {
            return parent.compute_step(key);
        }
        let origin = parent.get_origin();
        let hash = FxBuildHasher.hash_one((origin, key));
        let known_index = self.step_indexes.get(&hash).copied();
        let index = known_index.filter(|&index| self.steps[index].is_match(origin, key));
        let index = index.unwrap_or_else(|| {
            if self.steps.len() == MAX_STEP_COUNT {
                self.steps.clear();
                self.step_indexes.clear();
            }
            let (index, step) = (self.steps.len(), parent.compute_step(key));
            self.steps.push(StepEntry::new(origin, key.as_bytes(), step, index));
            self.step_indexes.insert(hash, index);
            index
        });
        if let Some(last) = self.steps.get_mut(self.last_index) {
            last.next_index = index;
        }
        (self.last_index, self.predicted_index) = (index, self.steps[index].next_index);
        self.steps[index].step
    }
}

/// A direct-mapped set of recent texts.
#[derive(Default)]
pub struct TextSet(Vec<String>);

impl TextSet {
    pub fn contains(&self, text: &str) -> bool {
        text.len() <= MAX_CLEAN_TEXT_LENGTH
            && self.0.get(get_clean_text_index(text)).is_some_and(|clean| clean == text)
    }

    pub fn insert(&mut self, text: &str) {
        if text.len() <= MAX_CLEAN_TEXT_LENGTH {
            self.0.resize(CLEAN_TEXT_COUNT, String::new());
            text.clone_into(&mut self.0[get_clean_text_index(text)]);
        }
    }
}

fn get_clean_text_index(text: &str) -> usize {
    xxh3_64(text.as_bytes()) as usize % CLEAN_TEXT_COUNT
}

#[inline(always)]
fn convert_to_words(bytes: &[u8; PATTERN_LENGTH]) -> [u64; PATTERN_LENGTH / 8] {
    std::array::from_fn(|index| u64::from_ne_bytes(bytes.as_chunks().0[index]))
}
