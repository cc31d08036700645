//! The built-in policies. A preset that has routes applies its shared rules only to them.

use std::path::Path;

use shadowtee_config::parse_toml;

use super::file::PolicyFile;
use super::version::{Version, read_version};

/// Ends a text of algorithm version 3 that has the current presets.
const VERSION_MARKER: &str = "\n# shadowtee presets version 2\n";

/// Which files the providers' presets have. A fingerprint covers their rules, so the ranges that a
/// cluster saved need the version that masked them.
#[derive(Clone, Copy, PartialEq)]
pub enum PresetVersion {
    /// Their routes match every host.
    First,
    Current,
}

impl PresetVersion {
    /// Returns the version of a stored policy's `text`.
    pub fn read_marker(text: &str) -> Self {
        let is_current = read_version(text) >= Version::V4 || text.ends_with(VERSION_MARKER);
        if is_current { Self::Current } else { Self::First }
    }

    pub fn load_preset(self, name: &str) -> Option<PolicyFile> {
        let text = match (name, self) {
            ("http", _) => include_str!("../../presets/http.toml"),
            ("stripe", Self::Current) => include_str!("../../presets/stripe.toml"),
            ("twilio", Self::Current) => include_str!("../../presets/twilio.toml"),
            ("stripe", Self::First) => include_str!("../../presets/version-1/stripe.toml"),
            ("twilio", Self::First) => include_str!("../../presets/version-1/twilio.toml"),
            _ => return None,
        };
        Some(parse_toml(Path::new(name), text).expect("the presets are valid"))
    }
}
