//! Recognizes keys that are postcodes. They are short enough to pass for identifiers or indexes.

use crate::vocabulary::split_name_words;

/// Patterns have `A` for a letter and `9` for a digit. These are the United Kingdom's.
const UK_PATTERNS: &[&str] = &["A99AA", "A999AA", "AA99AA", "AA999AA", "A9A9AA", "AA9A9AA"];
/// No postcode of the United Kingdom ends with these letters, as `p99ms` does.
const UK_EXCLUDED_LETTERS: &[u8] = b"CIKMOV";
const CANADIAN_PATTERN: &str = "A9A9A9";
const DUTCH_PATTERN: &str = "9999AA";
/// The characters of an Irish postcode.
const EIRCODE_ALPHABET: &[u8] = b"0123456789ACDEFHKNPRTVWXY";
/// With one separator.
const POSTCODE_LENGTHS: std::ops::RangeInclusive<usize> = 5..=8;
const MAX_INDEX_DIGIT_COUNT: usize = 3;
/// In lower case and without punctuation.
const POSTCODE_NAMES: &[&str] = &["postalcode", "postcode", "zip", "zipcode"];

/// Whether `key` has the format of a postcode with letters. One of only digits looks like an ID.
pub fn has_postcode_format(key: &str) -> bool {
    if !POSTCODE_LENGTHS.contains(&key.len()) || !key.bytes().any(|byte| byte.is_ascii_digit()) {
        return false;
    }
    let bytes = || key.bytes().filter(|byte| !b"-_".contains(byte));
    let pattern = String::from_iter(bytes().map(|byte| match byte {
        b'0'..=b'9' => '9',
        b'A'..=b'Z' | b'a'..=b'z' => 'A',
        _ => '?',
    }));
    let is_excluded = |letter: u8| UK_EXCLUDED_LETTERS.contains(&letter.to_ascii_uppercase());
    pattern == CANADIAN_PATTERN
        || (UK_PATTERNS.contains(&&*pattern) && !bytes().rev().take(2).any(is_excluded))
        // In lower case it is a quantity, such as `1080px`.
        || (pattern == DUTCH_PATTERN && !bytes().any(|byte| byte.is_ascii_lowercase()))
        || (pattern.len() == 7
            && pattern.starts_with("A99")
            && bytes().all(|byte| EIRCODE_ALPHABET.contains(&byte)))
}

/// Whether an object called `name` is keyed by postcodes, as `zipCodes`, `orders_by_postcode` or
/// `postcode_map` is.
pub fn is_keyed_by_postcodes(name: &str) -> bool {
    let is_stem =
        |window: &[u8]| [b"zip", b"pos"].iter().any(|it| window.eq_ignore_ascii_case(*it));
    if !name.as_bytes().windows(3).any(is_stem) {
        return false;
    }
    let words = Vec::from_iter(split_name_words(name));
    // The longest suffix is like `by_postal_code`.
    (words.len().saturating_sub(3)..words.len()).any(|index| {
        let suffix = words[index..].concat().to_ascii_lowercase();
        let noun = (suffix.strip_prefix("by").or(suffix.strip_prefix("per")))
            .or(suffix.strip_suffix("map"))
            .or(suffix.strip_suffix('s'));
        noun.is_some_and(|noun| POSTCODE_NAMES.contains(&noun))
    })
}

/// Whether `key` is a postcode, in an object for which [`is_keyed_by_postcodes`] is `is_postcode_map`.
pub fn is_postcode_key(key: &str, is_postcode_map: bool) -> bool {
    let digit_count = key.bytes().filter(u8::is_ascii_digit).count();
    // A form writes an array as `zip_codes[0]`.
    let is_array_index = digit_count == key.len() && digit_count <= MAX_INDEX_DIGIT_COUNT;
    has_postcode_format(key) || (is_postcode_map && digit_count > 0 && !is_array_index)
}
