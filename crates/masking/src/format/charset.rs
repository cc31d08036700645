//! Recognizes UTF-8 that is labeled as a single-byte charset, or has a few invalid bytes.

use std::borrow::Cow;

use encoding_rs::{Encoding, WINDOWS_1252};

use crate::policy::Version;

/// Whether most of the non-ASCII `bytes` are in valid UTF-8 sequences. In a single-byte charset
/// those are mostly punctuation, which no token changes, and real text has almost none by chance.
pub fn is_mostly_utf8(bytes: &[u8]) -> bool {
    let (mut valid_count, mut invalid_count) = (0, 0);
    for chunk in bytes.utf8_chunks() {
        valid_count += chunk.valid().bytes().filter(|byte| !byte.is_ascii()).count();
        invalid_count += chunk.invalid().len();
    }
    valid_count > invalid_count
}

/// Whether text in `encoding` is unlikely to have the bytes of the non-ASCII `run` by chance.
fn is_foreign_run(run: &str, encoding: &'static Encoding, version: Version) -> bool {
    const MIN_SEQUENCE_COUNT: usize = 3;
    if version < Version::V5 {
        return run.chars().count() >= MIN_SEQUENCE_COUNT;
    }
    run.len() >= 2 * MIN_SEQUENCE_COUNT
        || encoding.decode_without_bom_handling(run.as_bytes()).0.contains(char::is_control)
}

/// Returns the text of `bytes` if they are UTF-8 although their label is the single-byte `encoding`.
/// Bytes outside valid sequences are decoded with `encoding`.
pub fn decode_mislabeled_utf8<'b>(
    bytes: &'b [u8],
    encoding: &'static Encoding,
    version: Version,
) -> Option<Cow<'b, str>> {
    if !encoding.is_single_byte() || !is_mostly_utf8(bytes) {
        return None;
    }
    if let Ok(text) = str::from_utf8(bytes) {
        return Some(text.into());
    }
    // ISO-8859-1 is the default label of many servers, and other labels are usually correct.
    let mut runs =
        bytes.utf8_chunks().flat_map(|chunk| chunk.valid().split(|symbol: char| symbol.is_ascii()));
    if encoding != WINDOWS_1252 && !runs.any(|run| is_foreign_run(run, encoding, version)) {
        return None;
    }
    let mut text = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        text.push_str(chunk.valid());
        text.push_str(&encoding.decode_without_bom_handling(chunk.invalid()).0);
    }
    Some(text.into())
}
