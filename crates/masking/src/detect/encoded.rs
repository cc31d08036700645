//! Looks inside base64 and hexadecimal, and inside the compressed data that cookies often hold.

use std::io::Read;
use std::ops::Range;

use base64::Engine;
use base64::engine::{GeneralPurpose, GeneralPurposeConfig};

use super::Nesting;
use crate::format::coding::create_decoder;
use crate::policy::Version;
use crate::token::is_hex_word;

/// A shorter word decodes to printable text by chance.
pub const MIN_ENCODED_LENGTH: usize = 12;
/// Only this many bytes of an encoded word are decoded.
const MAX_ENCODED_LENGTH: usize = 64 << 10;
/// A shorter run cannot hold a compressed value or a serialized object.
const MIN_RUN_LENGTH: usize = 24;
/// Data that expands more than this is not examined, and counts as sensitive.
const MAX_EXPANSION_RATIO: usize = 16;
/// Shorter text occurs in binary data by chance.
const MIN_TEXT_LENGTH: usize = 10;

const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new()
        .with_decode_allow_trailing_bits(true)
        .with_decode_padding_mode(base64::engine::DecodePaddingMode::Indifferent),
);

/// Returns the text that `word` encodes in hexadecimal or base64, if it is printable.
pub fn decode_word(word: &str) -> Option<String> {
    if word.len() < MIN_ENCODED_LENGTH {
        return None;
    }
    let digits = &word.as_bytes()[..word.len().min(MAX_ENCODED_LENGTH)];
    let bytes = match is_hex_word(word) {
        true => hex::decode(digits).ok()?,
        false => BASE64.decode(digits).ok()?,
    };
    let is_printable = |text: &String| {
        text.chars().all(|symbol| !symbol.is_control() || symbol.is_ascii_whitespace())
            && text.bytes().filter(u8::is_ascii).count() * 4 >= text.len() * 3
    };
    String::from_utf8(bytes).ok().filter(is_printable)
}

/// Iterates over the runs of hexadecimal or of either base64 alphabet in `text` that encode a sensitive value.
pub(super) fn find_sensitive_runs(
    text: &str,
    nesting: Nesting,
    version: Version,
) -> impl Iterator<Item = Range<usize>> {
    let is_member = |byte: &u8| byte.is_ascii_alphanumeric() || b"+/-_".contains(byte);
    let mut start = 0;
    text.as_bytes().split(move |byte| !is_member(byte)).filter_map(move |run| {
        let range = start..start + run.len();
        start = range.end + 1;
        (run.len() >= MIN_RUN_LENGTH && is_sensitive_run(run, nesting, version)).then_some(range)
    })
}

fn is_sensitive_run(run: &[u8], nesting: Nesting, version: Version) -> bool {
    // The codecs write binary data in hexadecimal, and it can be a serialized message.
    let digits = &run[..run.len().min(MAX_ENCODED_LENGTH)];
    if nesting == Nesting::Outer && digits.iter().all(u8::is_ascii_hexdigit) {
        return hex::decode(digits).is_ok_and(|bytes| has_sensitive_text(&bytes, version));
    }
    // A run includes the `x` of the prefixes `0x` and `\x`.
    if let ([b'0', b'x', digits @ ..] | [b'x', digits @ ..], Nesting::Outer) = (run, nesting)
        && hex::decode(&digits[..digits.len().min(MAX_ENCODED_LENGTH)])
            .is_ok_and(|bytes| has_sensitive_text(&bytes, version))
    {
        return true;
    }
    let has_sensitive_digits = |word: &[u8]| {
        let digits = word.rsplit(|byte| b"xX".contains(byte)).next().unwrap_or(word);
        digits.len() >= MIN_RUN_LENGTH
            && hex::decode(&digits[..digits.len().min(MAX_ENCODED_LENGTH)])
                .is_ok_and(|bytes| has_sensitive_text(&bytes, version))
    };
    // It also continues past punctuation, as in `0X616e6e-1`.
    if version >= Version::V5
        && nesting == Nesting::Outer
        && run.split(|byte| !byte.is_ascii_alphanumeric()).any(has_sensitive_digits)
    {
        return true;
    }
    // Base64 of this length has both cases. A path, a slug or a hexadecimal ID has one.
    if !run.iter().any(u8::is_ascii_uppercase) || !run.iter().any(u8::is_ascii_lowercase) {
        return false;
    }
    let convert_digit = |digit: &u8| match digit {
        b'-' => b'+',
        b'_' => b'/',
        _ => *digit,
    };
    let length = (run.len() - usize::from(run.len() % 4 == 1)).min(MAX_ENCODED_LENGTH);
    let digits: Vec<_> = run[..length].iter().map(convert_digit).collect();
    let Ok(bytes) = BASE64.decode(digits) else { return false };
    let (coding, has_signature) = match bytes[..] {
        [0x1f, 0x8b, 8, ..] => ("gzip", true),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => ("zstd", true),
        [0x78, 0x01 | 0x5e | 0x9c | 0xda, ..] => ("deflate", true),
        _ => ("deflate", false),
    };
    if nesting == Nesting::Inner {
        return has_signature;
    }
    let limit = (bytes.len() * MAX_EXPANSION_RATIO).max(1 << 10);
    let mut content = Vec::new();
    // A signature may follow the stream, so an error leaves what was decoded before it.
    let result = create_decoder(coding, &bytes)
        .map(|decoder| decoder.take(limit as u64).read_to_end(&mut content));
    let is_unexamined = content.len() == limit || run.len() > MAX_ENCODED_LENGTH;
    (has_signature && (is_unexamined || (content.is_empty() && !matches!(result, Some(Ok(_))))))
        || has_sensitive_text(&content, version)
        || has_sensitive_text(&bytes, version)
}

/// Whether the text among `bytes`, which may be a pickle or the like, has a sensitive value.
fn has_sensitive_text(bytes: &[u8], version: Version) -> bool {
    let is_binary = |symbol: char| symbol.is_control() && !symbol.is_ascii_whitespace();
    let mut texts = bytes.utf8_chunks().flat_map(|chunk| chunk.valid().split(is_binary));
    texts.any(|text| {
        text.len() >= MIN_TEXT_LENGTH
            && super::find_spans(text, Nesting::Inner, version).next().is_some()
    })
}
