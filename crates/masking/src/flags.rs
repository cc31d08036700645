//! Booleans. Two values have no token that hides them, so one that may be personal becomes false.

use crate::token::split_plain_words;
use crate::vocabulary::split_name_words;

/// Last words of names under which `1` is a key and not a flag.
const KEY_WORDS: &[&str] = &["code", "id", "ids", "no", "number", "patient"];

/// Whether `1` means true in a field called `name`, whose booleans are cleared.
pub fn has_numeric_flags(name: &str, is_special_category: bool) -> bool {
    let is_any = |word: Option<&str>, list: &[&str]| {
        word.is_some_and(|word| list.iter().any(|other| other.eq_ignore_ascii_case(word)))
    };
    (is_special_category || is_any(split_name_words(name).next(), &["has", "is"]))
        && !is_any(split_name_words(name).last(), KEY_WORDS)
}

/// Whether `text` has no other words than `true` and `false`, and at least one.
#[inline]
pub fn is_boolean_text(text: &str) -> bool {
    let is_boolean =
        |word: &str| ["", "true", "false"].iter().any(|it| it.eq_ignore_ascii_case(word));
    matches!(text.as_bytes().trim_ascii_start(), [b't' | b'T' | b'f' | b'F', ..])
        && split_plain_words(text).all(|(word, ..)| is_boolean(word))
}

/// Returns `text` with `false` for each word `true`, which is its own token.
pub fn clear_booleans(text: &str) -> String {
    let clear_word = |word| if str::eq_ignore_ascii_case(word, "true") { "false" } else { word };
    split_plain_words(text).flat_map(|(word, _, separator)| [clear_word(word), separator]).collect()
}
