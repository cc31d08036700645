//! The version of the masking algorithm under which a policy was activated.
//!
//! It is a comment in the stored text, so that every node derives the same fingerprint from that
//! text, and a range that an earlier release saved keeps its own.

/// Increment this whenever a token, or what is masked, changes.
pub const ALGORITHM_VERSION: u32 = 4;
/// The version of a stored text without a marker. Its tokens are those of version 4, which masks more.
const UNMARKED_VERSION: u32 = 3;
const MARKER: &str = "\n# shadowtee algorithm version 4\n";

/// Returns the version of a stored policy's `text`.
pub fn read_version(text: &str) -> u32 {
    if text.ends_with(MARKER) { ALGORITHM_VERSION } else { UNMARKED_VERSION }
}

/// Returns `text` as this release stores it.
pub fn add_marker(text: &str) -> String {
    [remove_marker(text), MARKER].concat()
}

pub fn remove_marker(text: &str) -> &str {
    text.strip_suffix(MARKER).unwrap_or(text)
}
