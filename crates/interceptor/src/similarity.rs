//! How much two calls have in common, whatever the format of their bodies.

use shadowtee_capture::Request;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Only this prefix of a body is compared, which bounds the cost of matching.
const MAX_COMPARED_BYTES: usize = 64 << 10;
const MIN_IDENTIFIER_LENGTH: usize = 6;
const MAX_IDENTIFIER_COUNT: usize = 256;
/// Fields that describe the transport or the trace, and are equal only by accident.
const IGNORED_HEADERS: [&str; 6] =
    ["baggage", "connection", "content-length", "date", "traceparent", "tracestate"];

/// Greater is more similar.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Similarity {
    shared_word_count: usize,
    is_identical: bool,
    shared_header_count: usize,
}

/// The sorted hashes of a call's words, of pairs of adjacent words, and of its header fields. A
/// pair ties a value to its key in JSON, forms and XML alike.
pub(crate) struct Features {
    words: Vec<u64>,
    headers: Vec<u64>,
}

impl Features {
    pub(crate) fn extract(request: &Request) -> Self {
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

    pub(crate) fn compare(&self, other: &Self) -> Similarity {
        Similarity {
            shared_word_count: count_shared(&self.words, &other.words),
            is_identical: self.words == other.words,
            shared_header_count: count_shared(&self.headers, &other.headers),
        }
    }
}

/// A word that may name an entity: long, with a digit or an `@`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Identifier {
    pub(crate) hash: u64,
    /// Whether it is an email address or an international phone number. Those are never generated.
    pub(crate) is_contact: bool,
}

impl Identifier {
    /// Returns `None` if `word` cannot name an entity.
    pub(crate) fn from_word(word: &str) -> Option<Self> {
        let is_phone = word
            .strip_prefix('+')
            .is_some_and(|digits| digits.bytes().all(|byte| byte.is_ascii_digit()));
        let is_contact = is_phone || word.contains('@');
        let is_identifier = word.len() >= MIN_IDENTIFIER_LENGTH
            && (is_contact || word.contains(|character: char| character.is_ascii_digit()));
        is_identifier.then(|| Self { hash: xxh3_64(word.as_bytes()), is_contact })
    }
}

/// Returns the distinct identifiers among the first [`MAX_IDENTIFIER_COUNT`] that `convert` makes
/// of the call's decoded words.
pub(crate) fn extract_identifiers(
    request: &Request,
    convert: impl Fn(&str) -> Option<Identifier>,
) -> Vec<Identifier> {
    let is_form = request
        .headers
        .get("content-type")
        .is_some_and(|value| value.starts_with(b"application/x-www-form"));
    let body = &request.body[..request.body.len().min(MAX_COMPARED_BYTES)];
    let mut text = Vec::with_capacity(request.target.len() + 1 + body.len());
    for (part, is_plus_a_space) in [(request.target.as_bytes(), true), (body, is_form)] {
        for piece in part.split(|&byte| is_plus_a_space && byte == b'+') {
            text.extend(percent_encoding::percent_decode(piece).chain(*b" "));
        }
    }
    let words = text.split(is_separator).filter_map(|word| std::str::from_utf8(word).ok());
    let mut identifiers: Vec<_> = words.filter_map(convert).take(MAX_IDENTIFIER_COUNT).collect();
    identifiers.sort_unstable();
    identifiers.dedup();
    identifiers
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
