//! The types that a section's `types` table declares. A value's text alone cannot show them.

use serde::Deserialize;

use crate::names::{has_only_state_words, is_dictionary_label};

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
            Self::Number => "number",
            Self::Word => "word",
            Self::Flag => "flag",
        }
    }

    /// Whether `keep` applies to `text`. Words such as `all` or `in progress` are valid in any field.
    pub fn admits_text(self, text: &str) -> bool {
        let is_valid = match self {
            Self::Number => text.parse::<f64>().is_ok() || !text.contains(char::is_alphabetic),
            Self::Label => {
                text.len() <= MAX_LABEL_BYTES && text.trim().bytes().all(|it| it.is_ascii_graphic())
            }
            Self::Word => return is_dictionary_label(text),
            Self::IdMap | Self::Id | Self::Phone | Self::Flag => true,
        };
        is_valid || (text.is_ascii() && has_only_state_words(text))
    }
}
