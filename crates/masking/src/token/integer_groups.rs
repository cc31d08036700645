//! Integers that are written like a date or a time and are none, such as `45:10` or `1234-56-78`.
//! Each has its usual token, unless those would form a date or a time, which is another's token.

use super::Tokenizer;
use super::datetime::DateTime;
use super::local_date::LocalDate;
use super::span::{has_shape, is_word_end};

/// Returns the length of the groups of two digits between colons that start `text`, if there are several.
pub fn match_colon_groups(text: &str) -> Option<usize> {
    const GROUP: &str = ":00";
    let mut length = has_shape(text, "00").then_some(2)?;
    while has_shape(&text[length..], GROUP) && is_word_end(text, length + GROUP.len()) {
        length += GROUP.len();
    }
    (length > 2).then_some(length)
}

/// Returns the length of the integers that start `text`, if they have the shape of a date.
pub fn match_date_groups(text: &str) -> Option<usize> {
    const ISO_SHAPE: &str = "0000-00-00";
    let iso_length = has_shape(text, ISO_SHAPE).then_some(ISO_SHAPE.len());
    iso_length.or_else(|| LocalDate::match_shape(text)).filter(|&length| is_word_end(text, length))
}

fn is_date_or_time(text: &str) -> bool {
    DateTime::parse(text).is_some_and(|parsed| parsed.length == text.len())
        || LocalDate::parse(text).is_some()
}

impl Tokenizer {
    pub(super) fn write_integer_groups(&self, text: &str, output: &mut String) {
        let mut token = text.to_owned();
        // Cycle walking.
        loop {
            self.write_words(&std::mem::take(&mut token), &mut token);
            if is_date_or_time(&token) == is_date_or_time(text) {
                return output.push_str(&token);
            }
        }
    }
}
