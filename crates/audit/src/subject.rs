//! What may be kept in a route or a table whose name does not show that its subject is harmless.
//!
//! `type` and `level` take their meaning from what they describe. No list has every sensitive
//! subject, so under an unknown one the values themselves must be known to say nothing.

use shadowtee_masking::{has_only_state_words, names_people, split_name_words};

use crate::owners::{PURCHASE_WORDS, is_bookkeeping_time, is_serial};

/// Besides the words for a person, these make a route's resource the user's own.
const OWN_RESOURCE_WORDS: &[&str] = &["account", "accounts", "me", "my", "profile", "profiles"];
/// Last words of labels that mean the same under any subject.
const ABSOLUTE_LABEL_WORDS: &[&str] = &[
    "country", "cuisine", "currency", "encoding", "expand", "format", "lang", "language", "locale",
    "sort", "timezone", "typename", "tz", "unit", "version",
];
/// Last words of labels that say what their subject is.
const DEFINING_LABEL_WORDS: &[&str] = &["category", "class", "kind", "topic", "type"];
/// Words of numbers that are money, or that describe a response and not its subject.
const PLAIN_NUMBER_WORDS: &[&str] =
    &["cents", "cost", "limit", "offset", "page", "pence", "version"];

/// What the names of a route or a table say about its records.
#[derive(Clone, Copy, Default)]
pub struct Subject {
    /// Whether a word of the name is not in the vocabulary.
    has_unknown_word: bool,
    /// Whether the last word, which names the records, is such a word.
    has_unknown_noun: bool,
    /// Whether each record belongs to a person.
    is_personal: bool,
}

fn has_word(name: &str, list: &[&str]) -> bool {
    split_name_words(name).any(|word| list.iter().any(|other| other.eq_ignore_ascii_case(word)))
}

/// Whether `value` is a small integer, or has only words such as `out_for_delivery`.
pub fn is_state_label(value: &str) -> bool {
    is_serial(value)
        || (has_only_state_words(value) && split_name_words(value).any(|word| word.len() > 1))
}

impl Subject {
    /// Judges the section whose TOML key is `section`. `field_names` are those of its fields or columns.
    pub fn from_section<'a>(section: &str, mut field_names: impl Iterator<Item = &'a str>) -> Self {
        let name = match section.split_once('.') {
            Some(("table", name)) => name.into(),
            Some((_, route)) => {
                let template = route.split_once('/').map_or("", |(_, template)| template);
                Vec::from_iter(template.split(['{', '}']).step_by(2)).join("/")
            }
            None => return Self::default(),
        };
        let refers_to_person =
            |name: &str| names_people(name.trim_end_matches("_id").trim_end_matches("Id"));
        Self {
            has_unknown_word: !has_only_state_words(&name),
            has_unknown_noun: !split_name_words(&name).last().is_none_or(has_only_state_words),
            is_personal: has_word(&name, OWN_RESOURCE_WORDS)
                || split_name_words(&name).any(names_people)
                || field_names.any(refers_to_person),
        }
    }

    /// Whether the label at `keys`, which has no root, may be kept only if it is a state.
    pub fn requires_state_labels(self, keys: &[String]) -> bool {
        let Some((name, parents)) = keys.split_last() else { return false };
        let last_word = split_name_words(name).last().unwrap_or_default();
        let is_defining = last_word == name && has_word(name, DEFINING_LABEL_WORDS);
        let is_personal = self.is_personal || parents.iter().any(|key| names_people(key));
        !has_word(
            name.trim_end_matches("_code").rsplit('_').next().unwrap_or(name),
            ABSOLUTE_LABEL_WORDS,
        ) && (self.has_unknown_word
            || !parents.iter().all(|key| has_only_state_words(key))
            || (is_personal && is_defining))
    }

    /// Whether the number, time or identifier at `keys` can be a measurement or an event of a person.
    pub fn may_describe_person(self, keys: &[String]) -> bool {
        let Some((name, parents)) = keys.split_last() else { return false };
        let has_unknown_noun = match parents.last() {
            Some(parent) if !has_only_state_words(parent) => true,
            _ => self.has_unknown_noun,
        };
        self.is_personal
            && has_unknown_noun
            && !(is_bookkeeping_time(name)
                || has_word(name, PURCHASE_WORDS)
                || has_word(name, PLAIN_NUMBER_WORDS))
    }
}
