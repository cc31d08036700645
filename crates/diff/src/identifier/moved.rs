//! The integer keys of one request's new rows that differ between the sides.
//!
//! Both sides draw from equal sequences, so an equal number can name another row.

use std::borrow::Cow;

use crate::value::{Value, is_digits};

/// By the reference's key of a new row, the other key that this row has on the actual side.
#[derive(Default)]
pub(crate) struct MovedKeys(foldhash::HashMap<String, String>);

fn is_boundary(character: char) -> bool {
    !character.is_alphanumeric()
}

/// Splits a `term` such as `G0004005` into its letters, its zeros and its number. Returns `None` for a plain number.
pub(crate) fn split_formatted_key(term: &str) -> Option<[&str; 3]> {
    let digits = term.trim_start_matches(|it: char| it.is_ascii_alphabetic());
    let number = digits.trim_start_matches('0');
    let (letters, padded) = term.split_at(term.len() - digits.len());
    (is_digits(number) && number.len() < term.len()).then_some([
        letters,
        &padded[..padded.len() - number.len()],
        number,
    ])
}

impl MovedKeys {
    /// Returns the actual side's key in the format of `term`, if that is one of the reference's keys.
    fn translate_term(&self, term: &str) -> Option<Cow<'_, str>> {
        let Some([letters, zeros, number]) = split_formatted_key(term) else {
            return self.0.get(term).map(Cow::from);
        };
        let width = if zeros.is_empty() { 0 } else { zeros.len() + number.len() };
        Some(format!("{letters}{:0>width$}", self.0.get(number)?).into())
    }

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
        reference.split(is_boundary).any(|term| {
            self.translate_term(term).is_some_and(|counterpart| {
                reference == actual || (is_in_actual(term) && !is_in_actual(&counterpart))
            })
        })
    }

    /// Returns the reference's `text` with the actual side's keys.
    pub(crate) fn translate_text(&self, text: &str) -> String {
        let pieces = text.split_inclusive(is_boundary).flat_map(|piece| {
            let (term, boundary) = piece.split_at(piece.trim_end_matches(is_boundary).len());
            [self.translate_term(term).unwrap_or(term.into()), boundary.into()]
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
