//! The token function. A token depends on the key and the value alone.

mod alphabet;
mod batch;
mod cache;
mod card;
mod datetime;
mod ff1;
mod number;
mod span;
mod symbol;
mod word;
mod word_cache;

use std::net::Ipv4Addr;

pub(crate) use batch::TokenBatch;
pub(crate) use cache::TokenCache;
pub(crate) use card::MIN_CARD_LENGTH;
use ff1::Ff1;
use span::split_at_digits;
pub(crate) use span::{SpanKind, split_email, split_plain_words, split_spans};
pub use span::{is_uuid, split_words};
pub use symbol::is_symbol;
pub(crate) use word::is_hex_word;
pub(crate) use word_cache::{WordCache, WordKey};

use crate::Key;

/// What `redact` writes in place of text. It passes the usual rules for a password.
pub const REDACTED_TEXT: &str = "Redacted-0000";
const IPV4_TWEAK: u64 = 4;

/// Returns the constant that `redact` writes in place of `value`: `111` or `1111` for a CVC or
/// PIN, nothing for an empty value, and otherwise [`REDACTED_TEXT`].
pub fn redact_text(value: &str) -> &'static str {
    match value.len() {
        0 => "",
        length @ (3 | 4) if value.bytes().all(|byte| byte.is_ascii_digit()) => &"1111"[..length],
        _ => REDACTED_TEXT,
    }
}

/// The keyed primitives.
#[derive(Clone)]
pub(crate) struct Tokenizer {
    cipher: Ff1,
    hash_key: [u8; 32],
}

impl Tokenizer {
    pub fn new(key: &Key) -> Self {
        Self {
            cipher: Ff1::new(&key.derive_subkey("shadowtee token cipher").as_chunks().0[0]),
            hash_key: key.derive_subkey("shadowtee token hash"),
        }
    }

    /// Appends the token of one span. A JWT needs the policy, so callers mask it per claim and
    /// pass it here only if that fails.
    pub fn write_span(&self, text: &str, kind: SpanKind, output: &mut String) {
        match kind {
            SpanKind::Word => self.write_word(text, output),
            SpanKind::WordWithCard => {
                for piece in split_at_digits(text) {
                    self.write_words(piece, output);
                }
            }
            SpanKind::Symbols => self.write_symbols(text, output),
            SpanKind::Integer => self.write_integer(text, output),
            SpanKind::Uuid => self.write_uuid(text, output),
            SpanKind::DateTime => self.write_date_time(text, output),
            SpanKind::Iban => self.write_iban(text, output),
            SpanKind::Jwt | SpanKind::Secret => self.write_words(text, output),
            SpanKind::Card | SpanKind::Phone | SpanKind::GroupedDigits => {
                self.write_grouped_digits(text, output);
            }
            SpanKind::Decimal => self.write_number(text, output),
            SpanKind::Email => {
                let (name, top_level_domain) = split_email(text);
                self.write_words(name, output);
                output.push_str(top_level_domain);
            }
            SpanKind::Ipv4 => {
                let address: Ipv4Addr = text.parse().expect("the splitter parsed this text");
                let token = self.cipher.permute(address.to_bits().into(), 1 << 32, IPV4_TWEAK);
                output.push_str(&Ipv4Addr::from_bits(token as u32).to_string());
            }
        }
    }

    /// Returns the text whose token is `text`, if that has only words, numbers and times.
    pub fn invert_text(&self, text: &str) -> Option<String> {
        let (mut inverse, mut output, mut copied_length) = (self.clone(), String::new(), 0);
        inverse.cipher.is_inverse = true;
        for (range, kind) in split_spans(text) {
            use SpanKind::{DateTime, Decimal, Integer, Uuid, Word};
            matches!(kind, Word | Integer | Decimal | DateTime | Uuid).then_some(())?;
            output.push_str(&text[copied_length..range.start]);
            copied_length = range.end;
            inverse.write_span(&text[range], kind, &mut output);
        }
        Some(output + &text[copied_length..])
    }

    /// Appends the token of a number literal. Its sign and exponent are kept, and so are `NaN` and
    /// `Infinity`.
    pub fn write_number(&self, literal: &str, output: &mut String) {
        let is_digit = |character: char| character.is_ascii_digit();
        let (sign, magnitude) = literal.split_at(literal.find(is_digit).unwrap_or(literal.len()));
        let rest = magnitude.trim_start_matches(is_digit);
        output.push_str(sign);
        self.write_integer(&magnitude[..magnitude.len() - rest.len()], output);
        let Some(fraction) = rest.strip_prefix('.') else {
            return output.push_str(rest);
        };
        let exponent = fraction.trim_start_matches(is_digit);
        output.push('.');
        self.write_fraction(&fraction[..fraction.len() - exponent.len()], output);
        output.push_str(exponent);
    }

    /// Tokenizes each alphanumeric run of `text`, without the detectors.
    pub fn write_words(&self, text: &str, output: &mut String) {
        for (word, kind, separator) in split_plain_words(text) {
            self.write_span(word, kind, output);
            output.push_str(separator);
        }
    }

    /// Applies a keyed permutation of `0..count`.
    pub fn permute_index(&self, index: usize, count: usize) -> usize {
        self.cipher.permute(index as u128, count as u128, count as u64) as usize
    }

    /// Returns a keyed hash of `input`.
    pub fn compute_hash(&self, input: &[u8]) -> [u8; 16] {
        let hash = blake3::keyed_hash(&self.hash_key, input);
        *hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes")
    }

    /// Replaces `bytes` with a keyed hash of the same length.
    pub fn hash_in_place(&self, bytes: &mut [u8]) {
        blake3::Hasher::new_keyed(&self.hash_key).update(bytes).finalize_xof().fill(bytes);
    }
}
