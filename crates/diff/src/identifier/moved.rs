//! The integer keys of one request's new rows that differ between the sides.
//!
//! Both sides draw from equal sequences, so an equal number can name another row.

use std::borrow::Cow;

use crate::value::Value;

/// By the reference's key of a new row, the other key that this row has on the actual side.
#[derive(Default)]
pub(crate) struct MovedKeys(foldhash::HashMap<String, String>);

fn is_boundary(character: char) -> bool {
    !character.is_alphanumeric()
}

impl MovedKeys {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn insert(&mut self, reference: &str, actual: &str) {
        self.0.insert(reference.into(), actual.into());
    }

    pub(crate) fn remove(&mut self, reference: &str) {
        self.0.remove(reference);
    }

    /// Whether the text `actual` has a key of `reference` in place of that key's counterpart.
    pub(crate) fn has_wrong_reference(&self, reference: &str, actual: &str) -> bool {
        let is_in_actual = |key: &str| actual.split(is_boundary).any(|term| term == key);
        reference.split(is_boundary).filter_map(|term| self.0.get_key_value(term)).any(
            |(key, counterpart)| {
                reference == actual || (is_in_actual(key) && !is_in_actual(counterpart))
            },
        )
    }

    /// Returns the reference's `text` with the actual side's keys.
    pub(crate) fn translate_text(&self, text: &str) -> String {
        let pieces = text.split_inclusive(is_boundary).flat_map(|piece| {
            let (term, boundary) = piece.split_at(piece.trim_end_matches(is_boundary).len());
            [self.0.get(term).map_or(term, String::as_str), boundary]
        });
        pieces.collect()
    }

    /// Returns the reference's `value` with the actual side's keys.
    pub(crate) fn translate_value<'v>(&self, value: &Value<'v>) -> Value<'v> {
        let translate = |text: &str| Cow::Owned(self.translate_text(text));
        match value {
            Value::Number(text) => Value::Number(translate(text)),
            Value::String(text) => Value::String(translate(text)),
            Value::Array(elements) => {
                Value::Array(elements.iter().map(|it| self.translate_value(it)).collect())
            }
            Value::Object(members) => Value::Object(
                members.iter().map(|it| (translate(&it.0), self.translate_value(&it.1))).collect(),
            ),
            _ => value.clone(),
        }
    }
}
