//! Guesses a field's action from its name and its sampled values. In doubt, it is tokenized.

use std::collections::BTreeSet;

use heck::ToSnakeCase;
use shadowtee_masking::{
    Action, has_sensitive_value, is_secret_name, is_sensitive_name, may_be_personal,
};

use crate::sample::ENUM_PLACEHOLDER;

const IDENTIFIER_WORDS: &str = "id ids sku uuid";
const AMOUNT_WORDS: &str = "amount balance cents cost count discount duration fee index length limit minutes month offset page pence points \
    percent position price qty quantity rate rating seconds size stock subtotal tax tip total version year";
const ENUM_WORDS: &str = "brand category channel currency direction error format kind lang language level locale method \
    mode platform role sort state status tier type unit version";
const TIME_WORDS: &str = "at created epoch expires timestamp unix update updated";

/// An action, and the comment that explains it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suggestion(pub Action, pub &'static str);

impl Suggestion {
    /// Whether the field is kept as an enum, by its type, its name or its values.
    pub fn is_enum(self) -> bool {
        self.0 == Action::Keep && self.1.contains("enum")
    }

    /// Whether a type, a constraint or a join may still show that the field must be kept.
    pub fn is_undecided(self) -> bool {
        self == UNKNOWN || self == FREE_TEXT
    }
}

pub const PERSONAL: Suggestion = Suggestion(Action::Tokenize, "named like personal data");
pub const UNKNOWN: Suggestion =
    Suggestion(Action::Tokenize, "unknown: keep it if the service branches on it");

pub const FREE_TEXT: Suggestion = Suggestion(Action::Tokenize, "free text");
pub const FEW_VALUES: Suggestion = Suggestion(Action::Keep, "few distinct values, like an enum");

/// One repeated value may be the sampled user's own, so an enum needs two.
const ENUM_VALUE_COUNTS: std::ops::RangeInclusive<usize> = 2..=12;
const MIN_SAMPLES_PER_ENUM_VALUE: usize = 8;
const MAX_ENUM_VALUE_LENGTH: usize = 24;

/// What the sampled values of a field have in common.
#[derive(Default)]
pub struct ValueSummary {
    /// At most one more than an enum may have.
    distinct_values: BTreeSet<String>,
    value_count: usize,
    number_count: usize,
    boolean_count: usize,
    /// How many of the values equal a redacted value of the same exchange.
    pub secret_count: usize,
    has_enumeration: bool,
    has_sensitive_value: bool,
    has_free_text: bool,
    /// Whether some free text has no digit, and so is not a time.
    has_prose: bool,
}

impl ValueSummary {
    fn has_few_values(&self) -> bool {
        let distinct_count = self.distinct_values.len();
        ENUM_VALUE_COUNTS.contains(&distinct_count)
            && self.value_count >= distinct_count * MIN_SAMPLES_PER_ENUM_VALUE
            && self.distinct_values.iter().all(|value| value.len() <= MAX_ENUM_VALUE_LENGTH)
            && !self.has_free_text
    }

    pub fn add_value(&mut self, value: &str) {
        if !value.is_empty() && self.distinct_values.len() <= *ENUM_VALUE_COUNTS.end() {
            self.distinct_values.insert(value.into());
        }
        self.value_count += usize::from(!value.is_empty());
        self.number_count += usize::from(value.parse::<f64>().is_ok());
        self.boolean_count += usize::from(matches!(value, "true" | "false"));
        self.has_enumeration |= value == ENUM_PLACEHOLDER;
        self.has_sensitive_value |= has_sensitive_value(value);
        let is_free_text = value.len() > 64 || value.trim().contains(' ');
        self.has_free_text |= is_free_text;
        self.has_prose |= is_free_text && !value.bytes().any(|byte| byte.is_ascii_digit());
    }
}

/// Suggests the action on the field at `keys`.
pub fn classify_field(keys: &[String], values: ValueSummary) -> Suggestion {
    let name = keys.last().map_or("", String::as_str);
    let (snake_name, snake_path) = (name.to_snake_case(), keys.join("_").to_snake_case());
    let last_word = snake_name.rsplit('_').next().unwrap_or_default();
    let is_listed = |list: &str, word: &str| list.split(' ').any(|listed| listed == word);
    let keep = |reason| Suggestion(Action::Keep, reason);

    if values.boolean_count > 0 && values.boolean_count == values.value_count {
        keep("boolean")
    } else if is_secret_name(name) || snake_name.ends_with("api_key") {
        Suggestion(Action::Redact, "named like a secret")
    } else if values.secret_count * 2 > values.value_count {
        Suggestion(Action::Redact, "repeats a secret")
    } else if values.has_sensitive_value {
        Suggestion(Action::Tokenize, "a detector matched its values")
    } else if is_sensitive_name(&snake_path) || snake_name == "tax_id" {
        PERSONAL
    } else if values.has_enumeration {
        keep("enum")
    } else if is_listed(IDENTIFIER_WORDS, last_word) && !values.has_free_text {
        keep("identifier")
    } else if is_listed(AMOUNT_WORDS, last_word) && values.number_count == values.value_count {
        keep("amount")
    } else if is_listed(ENUM_WORDS, last_word)
        && !values.has_free_text
        && !snake_path.contains("address")
    {
        keep("named like an enum")
    } else if is_listed(TIME_WORDS, last_word) && !values.has_prose {
        keep("timestamp")
    } else if may_be_personal(&snake_path) {
        PERSONAL
    } else if values.has_few_values() && keys[0] != "cookie" {
        FEW_VALUES
    } else if values.has_free_text {
        FREE_TEXT
    } else {
        UNKNOWN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_personal_field_with_few_values_is_not_kept() {
        let classify = |name: &str| {
            let mut values = ValueSummary::default();
            ["a1", "b2"]
                .repeat(MIN_SAMPLES_PER_ENUM_VALUE)
                .iter()
                .for_each(|it| values.add_value(it));
            classify_field(&["request".into(), name.into()], values)
        };
        assert_eq!(classify("slot"), FEW_VALUES);
        for name in ["zipcode", "birthdate", "pin", "otp", "tel"] {
            assert_eq!(classify(name), PERSONAL, "{name}");
        }
    }
}
