//! Recognizes UTF-8 that is labeled as a single-byte charset, or has a few invalid bytes.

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
