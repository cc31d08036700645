//! The types that a section's `types` table declares. A value's text alone cannot show them.

use serde::Deserialize;

use super::Version;
use crate::names::{
    has_dictionary_words, has_only_state_words, is_dictionary_label, is_state_phrase,
};
use crate::{is_time, is_uuid};

const MAX_LABEL_BYTES: usize = 128;

/// Of several types that select one field, the last variant applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValueType {
    /// An object whose keys are generated IDs.
    IdMap,
    /// Digits that are no card number, even if they have a card's prefix and checksum.
    Id,
    /// A phone number that starts with its calling code, with or without `+`.
    Phone,
    /// A code or an identifier.
    Label,
    /// A date, a time of day or a number.
    Time,
    /// A UUID or a number.
    Uuid,
    Number,
    /// Dictionary words, as a program's constants have them.
    Word,
    /// A field that is present only when it is true.
    Flag,
}

impl ValueType {
    /// Returns its key in the `types` table.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::IdMap => "id_map",
            Self::Id => "id",
            Self::Phone => "phone",
            Self::Label => "label",
            Self::Time => "time",
            Self::Uuid => "uuid",
            Self::Number => "number",
            Self::Word => "word",
            Self::Flag => "flag",
        }
    }

    /// Whether `keep` applies to `text`. Words such as `all` or `in progress` are valid in any field.
    pub fn admits_text(self, text: &str, version: Version) -> bool {
        let is_current = version >= Version::V7;
        let is_number = || !text.contains(char::is_alphabetic) || text.parse::<f64>().is_ok();
        let is_label = || {
            text.len() <= MAX_LABEL_BYTES
                && text.trim().bytes().all(|it| it.is_ascii_graphic())
                && !(is_current && text.contains('%') && text.contains("%20"))
        };
        let is_valid = match self {
            Self::Number => is_number(),
            Self::Time => has_iso_time_symbols(text) || is_number() || is_time(text),
            Self::Uuid => is_uuid(text) || is_number(),
            Self::Id if !is_current => true,
            Self::Id | Self::Label => is_label() || (is_current && is_time(text)),
            Self::Word if is_current => return is_dictionary_label(text),
            Self::Word => return has_dictionary_words(text),
            Self::IdMap | Self::Phone | Self::Flag => true,
        };
        is_valid
            || match is_current {
                true => is_state_phrase(text),
                false => text.is_ascii() && has_only_state_words(text),
            }
    }
}

/// A quick test that is true for `2026-01-31T12:00:00Z`.
fn has_iso_time_symbols(text: &str) -> bool {
    text.bytes().all(|byte| matches!(byte, b'0'..=b':' | b'+' | b'-' | b'.' | b'T' | b'Z'))
}
