//! Tokenizes several short ASCII words at once.
//!
//! One FF1 encryption is a chain of 11 dependent AES blocks, so the CPU is mostly idle during it.
//! Such a token has the length of its value, so the batch appends a placeholder to the output, and
//! later fills in many tokens whose chains overlap. See `journal/masking-speed.md`.

use smallvec::SmallVec;

use super::ff1::{MAX_BATCH_SIZE, Permutation};
use super::number::{find_band, split_mobile_number};
use super::word::{
    UUID_DIGIT_COUNT, UUID_FIXED_INDEXES, advance_tweak, is_fixed_word, is_hex_word,
};
use super::{SpanKind, Tokenizer, WordCache, WordKey};
use crate::policy::Version;

/// The length of a UUID with its hyphens.
const MAX_LENGTH: usize = 36;
/// A value is split in two halves below 2^57. This many letters fit in one.
const HALF_WORD_LENGTH: usize = 12;
/// A longer integer may be a phone or card number.
const MAX_INTEGER_LENGTH: usize = 10;
/// `ceil(2^63 / radix)`, by which a multiplication divides any number below 2^57.
const RECIPROCALS: [u64; 32] = {
    let (mut reciprocals, mut radix) = ([0; 32], 1);
    while radix < reciprocals.len() {
        reciprocals[radix] = (1_u64 << 63).div_ceil(radix as u64);
        radix += 1;
    }
    reciprocals
};

/// The position of a token in the output, which has the first character of each alphabet there.
struct Placeholder {
    start: usize,
    length: usize,
    /// The size of each position's alphabet, or 1 if its character is kept.
    radixes: [u8; MAX_LENGTH],
    /// Where the low half starts, and the product of the radixes from there on.
    low_half: (usize, u64),
    /// What an integer's band starts with.
    base: u64,
    /// Whether the token of a word must be hexadecimal. `None` if any result is valid.
    is_hex: Option<bool>,
    /// What the token is cached under.
    key: WordKey,
}

/// Tokens that are still to be written to one output. It holds no reference to that output, so
/// every call must pass the same one, and nothing before its end may move until [`Self::flush`].
#[derive(Default)]
pub struct TokenBatch {
    placeholders: SmallVec<[Placeholder; MAX_BATCH_SIZE]>,
    permutations: SmallVec<[Permutation; MAX_BATCH_SIZE]>,
}

impl TokenBatch {
    /// Whether it must be flushed before the next span.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.placeholders.len() >= MAX_BATCH_SIZE
    }

    /// Appends a placeholder for the token of a span, or returns false if it cannot be batched.
    #[inline]
    pub fn try_push(
        &mut self,
        version: Version,
        text: &str,
        kind: SpanKind,
        key: WordKey,
        output: &mut String,
    ) -> bool {
        if text.len() > MAX_LENGTH || text.starts_with('0') || !text.is_ascii() {
            return false;
        }
        match kind {
            SpanKind::Integer
                if text.len() <= MAX_INTEGER_LENGTH
                    && split_mobile_number(text, version).is_none() =>
            {
                self.push_integer(version, text, output)
            }
            SpanKind::Uuid => self.push_word(text, true, true, key, output),
            SpanKind::Word => {
                let is_hex = is_hex_word(text);
                let max_length = if is_hex { UUID_DIGIT_COUNT } else { 2 * HALF_WORD_LENGTH };
                if text.len() > max_length || is_fixed_word(text) {
                    return false;
                }
                self.push_word(text, is_hex, text.len() == UUID_DIGIT_COUNT, key, output);
            }
            _ => return false,
        }
        true
    }

    fn push_integer(&mut self, version: Version, digits: &str, output: &mut String) {
        let value = digits.bytes().fold(0, |sum, digit| sum * 10 + u64::from(digit - b'0'));
        let band = find_band(value.into(), digits.len() as u32, version);
        self.permutations.push(Permutation {
            value: u128::from(value) - band.start,
            domain_size: band.end - band.start,
            tweak: band.start as u64,
        });
        self.placeholders.push(Placeholder {
            start: output.len(),
            length: digits.len(),
            radixes: [10; MAX_LENGTH],
            low_half: (0, u64::MAX),
            base: band.start as u64,
            is_hex: None,
            key: WordKey::default(),
        });
        output.push_str(&"0000000000"[..digits.len()]);
    }

    /// Computes what `Tokenizer::permute_symbols` does for a `word` that does not start with zero.
    fn push_word(
        &mut self,
        word: &str,
        is_hex: bool,
        is_uuid: bool,
        key: WordKey,
        output: &mut String,
    ) {
        let low_start = if word.len() > HALF_WORD_LENGTH { word.len() / 2 } else { 0 };
        let (start, mut radixes) = (output.len(), [1; MAX_LENGTH]);
        let mut tweak = if is_uuid { UUID_DIGIT_COUNT } else { word.len() } as u64;
        let (mut value, mut size, mut high_half) = (0, 1, (0, 1));
        let (letter_count, mut symbol_index) = (if is_hex { 6 } else { 26 }, 0);
        for (index, (byte, stored_radix)) in word.bytes().zip(&mut radixes).enumerate() {
            if index == low_start {
                (high_half, value, size) = ((value, size), 0, 1);
            }
            if is_uuid && (byte == b'-' || UUID_FIXED_INDEXES.contains(&symbol_index)) {
                if byte != b'-' {
                    (tweak, symbol_index) = (advance_tweak(tweak, None), symbol_index + 1);
                }
                output.push((byte & 0x7f).into());
                continue;
            }
            let zero_count = u8::from(index == 0);
            let (first, radix) = std::hint::select_unpredictable(
                byte.is_ascii_digit(),
                (b'0' + zero_count, 10 - zero_count),
                (byte & 0x60 | 1, letter_count),
            );
            value = value * u64::from(radix) + u64::from(byte - first);
            size *= u64::from(radix);
            tweak = advance_tweak(tweak, Some(((first | 0x20).into(), radix.into())));
            (*stored_radix, symbol_index) = (radix, symbol_index + 1);
            output.push((first & 0x7f).into());
        }
        self.permutations.push(Permutation {
            value: u128::from(high_half.0) * u128::from(size) + u128::from(value),
            domain_size: u128::from(high_half.1) * u128::from(size),
            tweak,
        });
        self.placeholders.push(Placeholder {
            start,
            length: word.len(),
            radixes,
            low_half: (low_start, size),
            base: 0,
            is_hex: (!is_uuid).then_some(is_hex),
            key,
        });
    }

    /// Replaces the placeholders in `output` with their tokens, and adds the words to `cache`.
    #[inline]
    pub fn flush(
        &mut self,
        tokenizer: &Tokenizer,
        cache: Option<&mut WordCache>,
        output: &mut String,
    ) {
        if !self.placeholders.is_empty() {
            self.fill_placeholders(tokenizer, cache, output);
        }
    }

    fn fill_placeholders(
        &mut self,
        tokenizer: &Tokenizer,
        mut cache: Option<&mut WordCache>,
        output: &mut String,
    ) {
        tokenizer.cipher.permute_all(&mut self.permutations);
        for (placeholder, permutation) in self.placeholders.iter().zip(&self.permutations) {
            let range = placeholder.start..placeholder.start + placeholder.length;
            let token = &mut output[range.clone()];
            placeholder.fill(permutation.value, token);
            if let Some(is_hex) = placeholder.is_hex
                && (is_hex_word(token) != is_hex || is_fixed_word(token))
            {
                let mut valid_token = String::new();
                tokenizer.permute_word(token, is_hex, &mut valid_token);
                output.replace_range(range.clone(), &valid_token);
            }
            if let Some(cache) = &mut cache {
                cache.insert(placeholder.key, &output[range]);
            }
        }
        self.placeholders.clear();
        self.permutations.clear();
    }
}

impl Placeholder {
    /// Adds the mixed-radix digits of `value` to the characters of `text`.
    #[allow(unsafe_code)]
    fn fill(&self, value: u128, text: &mut str) {
        let (low_start, low_size) = self.low_half;
        let high = if low_start == 0 { 0 } else { value / u128::from(low_size) };
        let mut value = (value - high * u128::from(low_size)) as u64 + self.base;
        // SAFETY: the loop replaces every byte with an ASCII one, and nothing in it can panic.
        let bytes = unsafe { text[..self.length.min(MAX_LENGTH)].as_bytes_mut() };
        for (index, (byte, &radix)) in bytes.iter_mut().zip(&self.radixes).enumerate().rev() {
            let reciprocal = RECIPROCALS[usize::from(radix) % RECIPROCALS.len()];
            let quotient = ((u128::from(value) * u128::from(reciprocal)) >> 63) as u64;
            let digit = value.wrapping_sub(quotient.wrapping_mul(radix.into()));
            *byte = byte.wrapping_add(digit as u8) & 0x7f;
            value = if index == low_start { high as u64 } else { quotient };
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::Key;
    use crate::token::split_spans;

    const SPAN: &str = "[a-gA-F0-9]{1,4}|[a-zA-Z0-9]{1,26}|[y-z]{22,25}|[0-9]{1,11}|[0-9a-fA-F]{1,34}|\
        [7-9]{30}[0-9f]{2}|[0-9a-f]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-f]{12}|[n-t][r-u][lu][el]";

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 3000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default()
        })]

        #[test]
        fn batched_tokens_equal_those_computed_alone(spans in prop::collection::vec(SPAN, 1..40)) {
            let (tokenizer, text) = (Tokenizer::new(&Key::from_bytes([7; 32]), Version::CURRENT), spans.join(","));
            let (mut batch, mut actual, mut expected) = Default::default();
            for (range, kind) in split_spans(&text) {
                tokenizer.write_span(&text[range.clone()], kind, &mut expected);
                if !TokenBatch::try_push(&mut batch, tokenizer.version, &text[range.clone()], kind, WordKey::default(), &mut actual) {
                    tokenizer.write_span(&text[range], kind, &mut actual);
                }
            }
            batch.flush(&tokenizer, None, &mut actual);
            prop_assert_eq!(actual, expected);
        }
    }
}
