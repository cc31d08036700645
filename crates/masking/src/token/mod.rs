//! The token function. A token depends on the key and the value alone.

mod alphabet;
mod batch;
mod cache;
mod card;
mod datetime;
mod ff1;
mod integer_groups;
mod interval;
mod local_date;
mod number;
mod prefix;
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
pub(crate) use span::{
    SpanKind, split_email, split_plain_words, split_spans, split_versioned_spans,
};
pub use span::{is_uuid, split_words};
pub use symbol::is_symbol;
pub(crate) use word::is_hex_word;
pub(crate) use word_cache::{WordCache, WordKey};

use crate::Key;
use crate::policy::Version;

/// What `redact` writes in place of text. It passes the usual rules for a password.
pub const REDACTED_TEXT: &str = "Redacted-0000";
const IPV4_TWEAK: u64 = 4;
const GENERIC_DOMAINS: &[&str] = &[
    "app", "biz", "com", "dev", "edu", "email", "example", "gov", "info", "internal", "invalid",
    "local", "name", "net", "online", "org", "shop", "store", "test", "xyz",
];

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
    pub version: Version,
}

impl Tokenizer {
    pub fn new(key: &Key, version: Version) -> Self {
        Self {
            cipher: Ff1::new(&key.derive_subkey("shadowtee token cipher").as_chunks().0[0]),
            hash_key: key.derive_subkey("shadowtee token hash"),
            version,
        }
    }

    /// Splits `text` into the spans that have one token each.
    #[inline]
    pub fn split_spans<'t>(&self, text: &'t str) -> span::Spans<'t> {
        split_versioned_spans(text, self.version)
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
            SpanKind::LocalDate => self.write_local_date(text, output),
            SpanKind::IntegerGroups => self.write_integer_groups(text, output),
            SpanKind::Iban => self.write_iban(text, output),
            SpanKind::Jwt | SpanKind::Secret => self.write_words(text, output),
            SpanKind::Card | SpanKind::Phone | SpanKind::GroupedDigits => {
                self.write_grouped_digits(text, output);
            }
            SpanKind::Decimal => self.write_number(text, output),
            SpanKind::Email => {
                let (name, top_level_domain) = split_email(text);
                self.write_words(name, output);
                self.write_top_level_domain(top_level_domain, output);
            }
            SpanKind::Ipv4 => {
                let address: Ipv4Addr = text.parse().expect("the splitter parsed this text");
                let token = self.cipher.permute(address.to_bits().into(), 1 << 32, IPV4_TWEAK);
                output.push_str(&Ipv4Addr::from_bits(token as u32).to_string());
            }
        }
    }

    /// Appends the dot and the last label of an email address. Only a country's or a usual one is kept.
    pub fn write_top_level_domain(&self, suffix: &str, output: &mut String) {
        let is_kept = |suffix: &str| {
            (suffix.len() == ".uk".len() && suffix.is_ascii())
                || GENERIC_DOMAINS.iter().any(|domain| domain.eq_ignore_ascii_case(&suffix[1..]))
        };
        let mut token = suffix.to_owned();
        if self.version >= Version::V5 && !is_kept(suffix) {
            // Cycle walking keeps the token distinct from a kept label.
            loop {
                self.write_words(&std::mem::take(&mut token), &mut token);
                if !is_kept(&token) {
                    break;
                }
            }
        }
        output.push_str(&token);
    }

    /// Returns the text whose token is `text`, if that has only words, numbers and times.
    pub fn invert_text(&self, text: &str) -> Option<String> {
        let (mut inverse, mut output, mut copied_length) = (self.clone(), String::new(), 0);
        inverse.cipher.is_inverse = true;
        for (range, kind) in self.split_spans(text) {
            use SpanKind::{DateTime, Decimal, Integer, IntegerGroups, LocalDate, Uuid, Word};
            matches!(kind, Word | Integer | IntegerGroups | Decimal | DateTime | LocalDate | Uuid)
                .then_some(())?;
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
