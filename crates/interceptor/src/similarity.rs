//! How much two calls have in common, whatever the format of their bodies.

use shadowtee_capture::Request;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Only this prefix of a body is compared, which bounds the cost of matching.
const MAX_COMPARED_BYTES: usize = 64 << 10;
/// Fields that describe the transport or the trace, and are equal only by accident.
const IGNORED_HEADERS: [&str; 6] =
    ["baggage", "connection", "content-length", "date", "traceparent", "tracestate"];

/// Greater is more similar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Similarity {
    shared_word_count: usize,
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
        Similarity {
            shared_word_count: count_shared(&self.words, &other.words),
            is_identical: self.words == other.words,
            shared_header_count: count_shared(&self.headers, &other.headers),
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
