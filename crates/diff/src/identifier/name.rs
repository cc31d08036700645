//! What the name of a field says about its value.

use crate::walk::KEY_FIELD;

const IDENTIFIER_WORDS: &[&str] = &["id", "ids", "pk", "uuid", "guid"];
const QUANTITY_WORDS: &[&str] = &[
    "amount", "balance", "cents", "cost", "count", "discount", "fee", "pence", "points", "price",
    "quantity", "size", "subtotal", "sum", "tax", "tip", "total",
];
const TIME_WORDS: &[&str] = &[
    "at",
    "created",
    "date",
    "epoch",
    "exp",
    "expires",
    "expiry",
    "iat",
    "modified",
    "ms",
    "nbf",
    "time",
    "timestamp",
    "ts",
    "unix",
    "until",
    "updated",
];
const SECRET_WORDS: &[&str] =
    &["code", "hash", "key", "nonce", "otp", "password", "pin", "salt", "secret", "token"];
/// Keys that wrap a resource without naming it.
const ENVELOPE_WORDS: &[&str] = &["attributes", "body", "data", "result", "results", "value", "{}"];

/// The kind of entity that an identifier names, such as `order`: a hash of the singular name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Namespace(pub(crate) u32);

impl Namespace {
    /// Returns the same namespace for `menu_items`, `menuItemId` and `x-menu-item-id`.
    pub(crate) fn from_name(name: &str) -> Self {
        let name = name.strip_prefix("x-").unwrap_or(name);
        let (head, last_word) = split_last_word(name);
        let name = if is_among(last_word, IDENTIFIER_WORDS) { head } else { name };
        // Removing these letters makes `address` equal `addresses`, and `entry` equal `entries`.
        let stem = name.trim_end_matches(['_', '-', 's', 'e', 'i', 'y', 'S', 'E', 'I', 'Y']);
        let letters = stem.bytes().filter(u8::is_ascii_alphanumeric);
        Self(letters.fold(0, |hash: u32, byte| {
            (hash ^ u32::from(byte.to_ascii_lowercase())).wrapping_mul(0x0100_0193)
        }))
    }
}

/// Splits `name` before its last word, in snake, kebab or camel case.
fn split_last_word(name: &str) -> (&str, &str) {
    let bytes = name.as_bytes();
    let is_word_start = |&index: &usize| {
        matches!(bytes[index - 1], b'_' | b'-')
            || (bytes[index - 1].is_ascii_lowercase() && bytes[index].is_ascii_uppercase())
    };
    name.split_at((1..bytes.len()).rev().find(is_word_start).unwrap_or(0))
}

/// Iterates over the words of `name`, in snake, kebab or camel case, last first.
pub fn split_name(mut name: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let (head, word) = split_last_word(name.trim_end_matches(['_', '-']));
        name = head;
        (!word.is_empty()).then_some(word)
    })
}

/// Whether `name` is that of an amount or a count.
pub fn is_quantity_name(name: &str) -> bool {
    FieldName::from_word(name).is_quantity()
}

fn is_among(word: &str, words: &[&str]) -> bool {
    words.iter().any(|other| other.eq_ignore_ascii_case(word))
}

/// The name of a value: the last key of its field, or the word before it in text.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FieldName<'a> {
    name: &'a str,
    /// The enclosing key, which says what a bare `id` identifies.
    parent: &'a str,
}

impl<'a> FieldName<'a> {
    pub(crate) fn from_word(word: &'a str) -> Self {
        Self { name: word, parent: "" }
    }

    pub(crate) fn from_field(field: &'a str) -> Self {
        let mut keys = field
            .rsplit(['.', ' ', '[', ']', '@'])
            .filter(|key| !key.is_empty() && *key != "#text");
        let name = keys.next().unwrap_or_default();
        Self { name, parent: keys.next().unwrap_or_default() }
    }

    /// Returns the field's name for a whole value, and the previous word for a term inside one.
    pub(crate) fn from_term(field: &'a str, previous_word: &'a str, is_whole: bool) -> Self {
        match is_whole || previous_word.is_empty() {
            true => Self::from_field(field),
            false => Self::from_word(previous_word),
        }
    }

    fn ends_with(self, words: &[&str]) -> bool {
        is_among(split_last_word(self.name).1, words)
    }

    pub(crate) fn is_identifier(self) -> bool {
        self.ends_with(IDENTIFIER_WORDS) || self.name == KEY_FIELD
    }

    /// Whether the name is `id` alone, so that it identifies the enclosing resource.
    pub(crate) fn is_bare_identifier(self) -> bool {
        is_among(self.name, IDENTIFIER_WORDS) || self.name == KEY_FIELD
    }

    pub(crate) fn is_quantity(self) -> bool {
        self.ends_with(QUANTITY_WORDS)
    }

    pub(crate) fn is_time(self) -> bool {
        self.ends_with(TIME_WORDS)
    }

    pub(crate) fn is_secret(self) -> bool {
        self.ends_with(SECRET_WORDS)
    }

    /// Returns the namespace, or `None` for a bare `id` that no key encloses.
    pub(crate) fn get_namespace(self) -> Option<Namespace> {
        let name = if self.is_bare_identifier() { self.parent } else { self.name };
        (!name.is_empty() && !is_among(name, ENVELOPE_WORDS)).then(|| Namespace::from_name(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_entity_share_a_namespace() {
        let get_namespace = |field| FieldName::from_field(field).get_namespace();
        for field in ["body.menuItemId", "body.menu_items[].id", "headers.x-menu-item-id"] {
            assert_eq!(get_namespace(field), get_namespace("menu_item_id"), "{field}");
        }
        assert_eq!(get_namespace("body.entries[].id"), get_namespace("body.entry_ids[]"));
        assert_ne!(get_namespace("body.items[].id"), get_namespace("menu_item_id"));
        assert_eq!(get_namespace("body.data.id"), None);
    }
}
