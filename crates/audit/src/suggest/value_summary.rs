//! Summarizes the sampled values of one field.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_masking::{
    SafeKind, exceeds_degrees, find_safe_kind, fits_kind, has_precise_number, has_sensitive_value,
    identifies_person, is_common_name, is_dictionary_label, is_label, is_plain_name, is_time,
    is_uuid, split_name_words,
};

use crate::owners::is_serial;
use crate::sample::{ENUM_PLACEHOLDERS, TEXT_PLACEHOLDER};
use crate::subject::is_state_label;

/// Shorter numbers are often equal by chance.
const MIN_JOINED_NUMBER_LENGTH: usize = 4;
/// A field with more distinct values than this is no enum.
const MAX_ENUM_VALUE_COUNT: usize = 256;
/// Past this many distinct values, those of an enum repeat.
const MAX_UNREPEATED_VALUE_COUNT: usize = 32;
/// A shorter word of an identifier is a prefix, or part of random text.
const MIN_NAME_LENGTH: usize = 5;
/// More labels than this that hardly repeat must be words, and not generated codes.
const MAX_ARBITRARY_LABEL_COUNT: usize = 8;
/// The limit of the type `label`.
const MAX_LABEL_TYPE_BYTES: usize = 128;
/// A number of four digits can be a PIN.
const MIN_CODE_NUMBER: f64 = 1000.0;

/// What the sampled values of a field have in common.
#[derive(Default)]
pub struct ValueSummary {
    /// At most one more than an enum may have.
    distinct_values: BTreeMap<String, usize>,
    /// Whether some value is from traffic or a table, and not a description's placeholder.
    pub is_observed: bool,
    /// The kind that the field's name promises, and that name.
    pub promise: Option<(SafeKind, String)>,
    /// How many of the values, other than placeholders for text, are not of that kind.
    pub misfit_count: usize,
    pub serial_count: usize,
    pub has_precise_number: bool,
    /// Whether some value is a number that is too large to be in degrees.
    pub exceeds_degrees: bool,
    pub value_count: usize,
    pub placeholder_count: usize,
    pub number_count: usize,
    pub boolean_count: usize,
    uuid_count: usize,
    /// How many of the values are times other than numbers.
    time_count: usize,
    /// How many of the values are UUIDs or small integers, as generated keys are.
    pub generated_key_count: usize,
    /// How many of the values equal a redacted value of the same exchange.
    pub secret_count: usize,
    /// How many of the values are URLs of the service.
    pub link_count: usize,
    /// How many of the values have a word that can be a person's name.
    name_count: usize,
    /// Whether a schema lists its values.
    pub has_enumeration: bool,
    /// Whether some value or declared label is a state, and whether some is none.
    pub has_state_label: bool,
    pub has_other_label: bool,
    /// The labels that a column's schema allows.
    pub declared_labels: BTreeSet<String>,
    pub has_sensitive_value: bool,
    pub has_non_label: bool,
    /// Whether some value is more than words and numbers that punctuation joins.
    has_non_code: bool,
    pub has_free_text: bool,
    /// Whether some free text has no digit, and so is not a time.
    pub has_prose: bool,
}

impl ValueSummary {
    /// Starts the summary of the field at `keys`.
    pub fn new(keys: &[String]) -> Self {
        // Whatever is above the field can make it unsafe, but does not change its kind.
        let name = keys.last().cloned().unwrap_or_default();
        Self {
            promise: find_safe_kind(&[&name], |_| true).map(|kind| (kind, name)),
            ..Self::default()
        }
    }

    pub fn add_value(&mut self, value: &str) {
        if value.is_empty() {
            return;
        }
        if self.distinct_values.len() <= MAX_ENUM_VALUE_COUNT {
            *self.distinct_values.entry(value.into()).or_default() += 1;
        }
        let is_misfit = |(kind, name): &(SafeKind, String)| {
            value != TEXT_PLACEHOLDER && !fits_kind(*kind, name, value)
        };
        self.misfit_count += usize::from(self.promise.as_ref().is_some_and(is_misfit));
        self.serial_count += usize::from(is_serial(value));
        self.has_precise_number |= has_precise_number(value);
        self.exceeds_degrees |= exceeds_degrees(value);
        self.value_count += 1;
        self.placeholder_count += usize::from(value == TEXT_PLACEHOLDER);
        let is_number = value.parse::<f64>().is_ok();
        self.number_count += usize::from(is_number);
        self.uuid_count += usize::from(is_uuid(value));
        self.time_count += usize::from(!is_number && !is_uuid(value) && is_time(value));
        self.boolean_count += usize::from(matches!(value, "true" | "false"));
        self.generated_key_count += usize::from(is_serial(value) || is_uuid(value));
        self.has_enumeration |= ENUM_PLACEHOLDERS.contains(&value);
        self.add_label(value);
        self.has_sensitive_value |= has_sensitive_value(value);
        self.name_count += usize::from(has_unknown_word(value));
        self.has_non_label |= !is_label(value);
        self.has_non_code |= !is_code(value);
        let is_free_text = value.len() > 64 || value.trim().contains(' ') || !value.is_ascii();
        self.has_free_text |= is_free_text;
        self.has_prose |= is_free_text && !value.bytes().any(|byte| byte.is_ascii_digit());
    }

    /// Records a label that the schema allows.
    pub fn declare_label(&mut self, label: &str) {
        self.declared_labels.insert(label.into());
        self.add_label(label);
    }

    /// Whether the type `label` would tokenize some declared label.
    pub fn exceeds_label_type(&self) -> bool {
        !self.declared_labels.iter().all(|label| fits_label_type(label))
    }

    /// Records whether a value or a declared label is a state.
    fn add_label(&mut self, label: &str) {
        if label != TEXT_PLACEHOLDER {
            let is_state = is_state_label(label);
            self.has_state_label |= is_state;
            self.has_other_label |= !is_state;
        }
    }

    pub fn count_distinct_values(&self) -> usize {
        self.distinct_values.len()
    }

    /// Whether there are values, and each is a number, a time, or words as a program has them.
    pub fn has_only_codes(&self) -> bool {
        self.value_count > 0 && !self.has_non_code && !self.has_sensitive_value
    }

    /// Whether there are values, and each is a serial or a UUID.
    pub fn has_only_generated_keys(&self) -> bool {
        self.value_count > 0 && self.generated_key_count == self.value_count
    }

    /// Returns the narrowest key of `types` that admits the values, if there is one.
    pub fn find_value_type(&self) -> Option<&'static str> {
        match self.value_count {
            count if count == self.number_count => Some("number"),
            count if count == self.boolean_count => Some("word"),
            count if count == self.number_count + self.uuid_count => Some("uuid"),
            count if count == self.number_count + self.time_count => Some("time"),
            _ => self.list_values().all(fits_label_type).then_some("label"),
        }
    }

    /// Whether there are values, and each has under a million possible tokens: 4 letters, or 5 digits.
    pub fn has_small_domain(&self) -> bool {
        let count_tokens = |value: &str| {
            let symbols = value.chars().filter(|symbol| symbol.is_alphanumeric());
            symbols.map(|symbol| if symbol.is_ascii_digit() { 10.0 } else { 26.0 }).product::<f64>()
        };
        self.value_count > self.placeholder_count
            && self.list_values().all(|value| count_tokens(value) < 1e6)
    }

    /// Whether there are values, and each is a number.
    pub fn has_only_numbers(&self) -> bool {
        self.value_count > 0 && self.number_count == self.value_count
    }

    /// Whether some value is a number.
    pub fn has_numbers(&self) -> bool {
        self.number_count > 0
    }

    /// Whether the identifier at `keys` is one that people choose, as a `user_id` of `ann.lee` is.
    pub fn has_user_names(&self, keys: &[String]) -> bool {
        self.name_count * 2 > self.value_count && identifies_person(keys)
    }

    /// Iterates over the distinct values, each with its frequency.
    pub fn list_value_counts(&self) -> impl Iterator<Item = (&str, usize)> {
        self.distinct_values.iter().map(|(value, &count)| (value.as_str(), count))
    }

    pub fn list_values(&self) -> impl Iterator<Item = &str> {
        self.distinct_values.keys().map(String::as_str)
    }

    /// Whether there are values, and `test` accepts each.
    pub fn has_only(&self, test: impl Fn(&str) -> bool) -> bool {
        self.value_count > 0 && self.list_values().all(test)
    }

    /// Iterates over the values other than numbers, times, booleans and placeholders.
    pub fn list_texts(&self) -> impl Iterator<Item = &str> {
        self.list_values().filter(|&value| {
            !["true", "false", TEXT_PLACEHOLDER].contains(&value)
                && !ENUM_PLACEHOLDERS.contains(&value)
                && value.parse::<f64>().is_err()
                && !is_time(value)
        })
    }

    /// Iterates over the texts, and the numbers that are long enough to be codes.
    pub fn list_joinable_values(&self) -> impl Iterator<Item = &str> {
        let is_code = |value: &&str| {
            value.len() >= MIN_JOINED_NUMBER_LENGTH && value.bytes().all(|it| it.is_ascii_digit())
        };
        self.list_texts().chain(self.list_values().filter(is_code))
    }

    /// Whether a value or a description shows text other than a UUID.
    pub fn has_text(&self) -> bool {
        self.placeholder_count > 0 || self.list_texts().any(|text| !is_uuid(text))
    }

    /// Whether there are values, and the type `word` admits each.
    pub fn has_only_words(&self) -> bool {
        self.distinct_values.len() <= MAX_ENUM_VALUE_COUNT && self.has_only(is_dictionary_label)
    }

    /// Whether each value is a number that is too small to be a PIN.
    pub fn has_only_small_numbers(&self) -> bool {
        let is_small =
            |value: &str| value.parse::<f64>().is_ok_and(|it| it.abs() < MIN_CODE_NUMBER);
        self.has_only(is_small) && !self.has_precise_number
    }

    /// Whether the type `word` admits more than half of the distinct values.
    pub fn has_mostly_words(&self) -> bool {
        self.list_values().filter(|value| is_dictionary_label(value)).count() * 2
            > self.distinct_values.len()
    }

    /// Whether the values are words, or a few labels or numbers that repeat, and masking changes one.
    pub fn may_select_branch(&self) -> bool {
        let has_few_values = self.distinct_values.len() <= MAX_ARBITRARY_LABEL_COUNT;
        let is_own_token = |value: &str| value.parse() == Ok(0.0);
        self.is_observed
            && self.has_only_labels()
            && !self.has_precise_number
            && !self.has_only(is_own_token)
            && (self.has_only_words()
                || (has_few_values && self.distinct_values.len() * 2 <= self.value_count))
    }

    pub fn has_only_labels(&self) -> bool {
        let distinct_count = self.distinct_values.len();
        let has_only_words = !self.has_non_code && self.number_count == self.serial_count;
        let max_unrepeated_count =
            if has_only_words { MAX_UNREPEATED_VALUE_COUNT } else { MAX_ARBITRARY_LABEL_COUNT };
        !self.has_non_label
            && distinct_count <= MAX_ENUM_VALUE_COUNT
            && (distinct_count <= max_unrepeated_count || distinct_count * 2 <= self.value_count)
    }

    /// Whether every value is a word of the vocabulary, or words such as `flat-rate`.
    pub fn has_only_common_words(&self) -> bool {
        self.distinct_values.len() <= MAX_ENUM_VALUE_COUNT
            && self.list_values().all(|value| {
                value
                    .split([',', '.', ':', '_', '-'])
                    .all(|word| !word.contains(char::is_alphabetic) || is_common_name(word))
            })
    }
}

/// Whether `value` has a word that is neither a program's, nor random, nor a prefix as in `cus_7`.
fn has_unknown_word(value: &str) -> bool {
    let pieces = value.split(|symbol: char| !symbol.is_alphanumeric());
    let mut words = pieces.filter(|piece| is_plain_name(piece)).flat_map(split_name_words);
    value != TEXT_PLACEHOLDER
        && !ENUM_PLACEHOLDERS.contains(&value)
        && words.any(|word| word.len() >= MIN_NAME_LENGTH && !is_common_name(word))
}

/// Whether `value` is like `flat-rate`, `Read,Update` or `2.50`. A password mixes letters and digits.
fn is_code(value: &str) -> bool {
    let is_word = |word: &str| {
        word.bytes().all(|byte| byte.is_ascii_digit())
            || (word.bytes().all(|byte| byte.is_ascii_alphabetic()) && is_plain_name(word))
    };
    value.split([',', '.', ':', '_', '-']).all(is_word)
        || (is_label(value) && value.starts_with(char::is_numeric) && value.contains(':'))
}

/// Whether the type `label` admits `value`. A list of permissions can be too long for it.
fn fits_label_type(value: &str) -> bool {
    (value.len() <= MAX_LABEL_TYPE_BYTES && value.bytes().all(|byte| byte.is_ascii_graphic()))
        || is_time(value)
        || is_dictionary_label(value)
}
