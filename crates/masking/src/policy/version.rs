//! The version of the masking algorithm under which a policy was activated.
//!
//! It is a comment in the stored text, so that every node derives the same fingerprint from that
//! text, and a range that an earlier release saved keeps its own tokens.

/// Add a variant whenever a token, or what is masked, changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    /// A stored text without a marker. It is masked as under [`Self::V4`].
    V3 = 3,
    V4,
    V5,
    V6,
    V7,
    #[default]
    V8,
}

/// The version under which this release activates a policy.
pub const ALGORITHM_VERSION: u32 = Version::CURRENT as u32;
const CURRENT_MARKER: &str = "\n# shadowtee algorithm version 8\n";
const MARKERS: [(Version, &str); 5] = [
    (Version::V4, "\n# shadowtee algorithm version 4\n"),
    (Version::V5, "\n# shadowtee algorithm version 5\n"),
    (Version::V6, "\n# shadowtee algorithm version 6\n"),
    (Version::V7, "\n# shadowtee algorithm version 7\n"),
    (Version::CURRENT, CURRENT_MARKER),
];

impl Version {
    pub const CURRENT: Self = Self::V8;
}

fn split_marker(text: &str) -> (&str, Version) {
    let split = |&(version, marker)| Some((text.strip_suffix::<&str>(marker)?, version));
    MARKERS.iter().find_map(split).unwrap_or((text, Version::V3))
}

/// Returns the version of a stored policy's `text`.
pub fn read_version(text: &str) -> Version {
    split_marker(text).1
}

/// Returns `text` as this release stores it.
pub fn add_marker(text: &str) -> String {
    [remove_marker(text), CURRENT_MARKER].concat()
}

pub fn remove_marker(text: &str) -> &str {
    split_marker(text).0
}
