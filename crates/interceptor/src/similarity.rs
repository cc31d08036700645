//! How much two calls have in common, whatever the format of their bodies.

use std::collections::{BTreeSet, HashMap};

use shadowtee_capture::Request;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Only this prefix of a body is compared, which bounds the cost of matching.
const MAX_COMPARED_BYTES: usize = 64 << 10;
/// Fields that describe the transport or the trace, and are equal only by accident.
const IGNORED_HEADERS: [&str; 6] =
    ["baggage", "connection", "content-length", "date", "traceparent", "tracestate"];

/// A `FeatureCache` stops growing at this size. Further recordings are parsed for each call.
const MAX_CACHE_BYTES: usize = 32 << 20;
/// A word that more recordings have is common, and selects none.
const MAX_HOLDER_COUNT: usize = 8;
/// The index of words stops growing at this many, which is about 32 MiB.
const MAX_INDEXED_WORD_COUNT: usize = 1 << 18;

#[cfg(test)]
thread_local! {
    pub(crate) static EXTRACTION_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    pub(crate) static COMPARISON_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Greater is more similar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Similarity {
    pub(crate) shared_word_count: usize,
    is_identical: bool,
    shared_header_count: usize,
}

/// The sorted hashes of a call's words, of pairs of adjacent words, and of its header fields. A
/// pair ties a value to its key in JSON, forms and XML alike.
pub struct Features {
    words: Vec<u64>,
    headers: Vec<u64>,
}

impl Features {
    /// Extracts the features of a call.
    pub fn extract(request: &Request) -> Self {
        #[cfg(test)]
        EXTRACTION_COUNT.set(EXTRACTION_COUNT.get() + 1);
        let mut words = Vec::new();
        let mut previous_word: &[u8] = b"";
        for word in split_words(request) {
            let hash = xxh3_64(word);
            words.extend([hash, xxh3_64_with_seed(previous_word, hash)]);
            previous_word = word;
        }
        let mut headers: Vec<_> = (request.headers.iter())
            .filter(|(name, _)| !IGNORED_HEADERS.contains(name))
            .map(|(name, value)| xxh3_64_with_seed(value, xxh3_64(name.as_bytes())))
            .collect();
        words.sort_unstable();
        headers.sort_unstable();
        Self { words, headers }
    }

    /// Returns how much the two calls have in common.
    pub fn compare(&self, other: &Self) -> Similarity {
        #[cfg(test)]
        COMPARISON_COUNT.set(COMPARISON_COUNT.get() + 1);
        Similarity {
            shared_word_count: count_shared(&self.words, &other.words),
            is_identical: self.words == other.words,
            shared_header_count: count_shared(&self.headers, &other.headers),
        }
    }

    fn get_byte_count(&self) -> usize {
        (self.words.capacity() + self.headers.capacity()) * size_of::<u64>()
    }
}

/// The features of one request's recordings, by index. Each is extracted when it is first compared.
#[derive(Default)]
pub struct FeatureCache {
    entries: Vec<Option<Features>>,
    byte_count: usize,
    /// By word, the indexes of the first recordings that have it, up to one more than `MAX_HOLDER_COUNT`.
    holders: HashMap<u64, Vec<usize>>,
    is_indexed: Vec<bool>,
}

impl FeatureCache {
    /// Returns how much `features` has in common with `request`, the call of the recording at `index`.
    pub(crate) fn compare(
        &mut self,
        features: &Features,
        index: usize,
        request: &Request,
    ) -> Similarity {
        if let Some(Some(cached)) = self.entries.get(index) {
            return features.compare(cached);
        }
        let extracted = Features::extract(request);
        let similarity = features.compare(&extracted);
        if self.byte_count < MAX_CACHE_BYTES {
            self.byte_count += extracted.get_byte_count();
            self.entries.resize_with(self.entries.len().max(index + 1), || None);
            self.entries[index] = Some(extracted);
        }
        similarity
    }

    /// Returns the indexes of the recordings that share a rare word with `features`, and the number of
    /// words that any other of `recordings` shares at most. Returns `None` if they have too many words.
    pub(crate) fn find_holders(
        &mut self,
        features: &Features,
        recordings: &[(usize, &Request)],
    ) -> Option<(BTreeSet<usize>, usize)> {
        for &(index, request) in recordings {
            self.is_indexed.resize(self.is_indexed.len().max(index + 1), false);
            if !self.is_indexed[index] {
                self.index_words(index, request)?;
            }
        }
        let (common, rare): (Vec<_>, Vec<_>) = (features.words.iter())
            .filter_map(|word| self.holders.get(word))
            .partition(|holders| holders.len() > MAX_HOLDER_COUNT);
        Some((rare.into_iter().flatten().copied().collect(), common.len()))
    }

    fn index_words(&mut self, index: usize, request: &Request) -> Option<()> {
        (self.holders.len() < MAX_INDEXED_WORD_COUNT).then_some(())?;
        for word in Features::extract(request).words {
            let holders = self.holders.entry(word).or_default();
            if holders.len() <= MAX_HOLDER_COUNT && holders.last() != Some(&index) {
                holders.push(index);
            }
        }
        self.is_indexed[index] = true;
        Some(())
    }

    /// Frees the features of the recording at `index`.
    pub fn remove(&mut self, index: usize) {
        if let Some(features) = self.entries.get_mut(index).and_then(Option::take) {
            self.byte_count -= features.get_byte_count();
        }
    }
}

/// Hashes the target and the body.
pub(crate) fn hash_content(request: &Request) -> u64 {
    xxh3_64_with_seed(&request.body, xxh3_64(request.target.as_bytes()))
}

fn is_separator(byte: &u8) -> bool {
    *byte <= b' ' || b"\"&,/:;<=>?[]{}".contains(byte)
}

fn split_words(request: &Request) -> impl Iterator<Item = &[u8]> {
    let body = &request.body[..request.body.len().min(MAX_COMPARED_BYTES)];
    [request.target.as_bytes(), body]
        .into_iter()
        .flat_map(move |bytes| bytes.split(is_separator))
        .filter(|word| !word.is_empty())
}

/// Returns the size of the intersection of two sorted multisets.
fn count_shared(mut left: &[u64], mut right: &[u64]) -> usize {
    let mut shared_count = 0;
    while let (Some(&left_hash), Some(&right_hash)) = (left.first(), right.first()) {
        shared_count += usize::from(left_hash == right_hash);
        left = &left[usize::from(left_hash <= right_hash)..];
        right = &right[usize::from(right_hash <= left_hash)..];
    }
    shared_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_cache_stops_growing_and_gives_the_same_similarity() {
        let request =
            Request { body: "a ".repeat(MAX_COMPARED_BYTES / 2).into(), ..Request::default() };
        let (features, mut cache) = (Features::extract(&request), FeatureCache::default());
        let recording_count = MAX_CACHE_BYTES / features.get_byte_count() + 3;
        for index in 0..recording_count {
            assert_eq!(cache.compare(&features, index, &request), features.compare(&features));
        }
        assert!(cache.entries.len() < recording_count);
        (0..recording_count).for_each(|index| cache.remove(index));
        assert_eq!(cache.byte_count, 0);
    }
}
