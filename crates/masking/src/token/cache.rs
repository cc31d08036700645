//! Remembers recent tokens: a response repeats its request, and a column repeats its values.

use xxhash_rust::xxh3::xxh3_64;

use super::{SpanKind, Tokenizer};

const ENTRY_COUNT: usize = 512;

#[derive(Clone, Default)]
struct Entry {
    kind: Option<SpanKind>,
    value_length: usize,
    /// The value, then its token.
    text: String,
}

/// A direct-mapped cache of one [`Tokenizer`]'s results. It holds unmasked values.
#[derive(Default)]
pub struct TokenCache(Vec<Entry>);

impl TokenCache {
    const MAX_VALUE_LENGTH: usize = 64;

    /// Does the same as [`Tokenizer::write_span`].
    #[inline]
    pub fn write_span(
        &mut self,
        tokenizer: &Tokenizer,
        value: &str,
        kind: SpanKind,
        output: &mut String,
    ) {
        if value.len() > Self::MAX_VALUE_LENGTH {
            return tokenizer.write_span(value, kind, output);
        }
        if self.0.is_empty() {
            self.0.resize_with(ENTRY_COUNT, Entry::default);
        }
        let entry = &mut self.0[xxh3_64(value.as_bytes()) as usize % ENTRY_COUNT];
        if entry.kind != Some(kind) || entry.text[..entry.value_length] != *value {
            // If the tokenizer panics, the entry stays invalid.
            (entry.kind, entry.value_length) = (None, value.len());
            value.clone_into(&mut entry.text);
            tokenizer.write_span(value, kind, &mut entry.text);
            entry.kind = Some(kind);
        }
        output.push_str(&entry.text[entry.value_length..]);
    }
}
