//! Chooses a field's action. It is kept only if its name is known to be safe and its sampled values
//! agree with that name. How few distinct values it has says nothing: so has a diagnosis.

use std::collections::BTreeSet;

use heck::ToSnakeCase;
use shadowtee_masking::{
    Action, SafeKind, Sensitivity, classify_path, exceeds_degrees, find_safe_kind, fits_kind,
    has_only_state_words, has_precise_number, has_sensitive_value, identifies_person,
    is_common_name, is_label, is_plain_name, is_secret_name, is_uuid, split_name_words,
};

use crate::owners::{is_safe_in_owner, is_serial};
use crate::sample::{ENUM_PLACEHOLDERS, TEXT_PLACEHOLDER};
use crate::subject::{Subject, is_state_label};

const COORDINATE_WORDS: &[&str] =
    &["coordinates", "coords", "lat", "latitude", "latlng", "lng", "lon", "longitude"];

/// An action, and the comment that explains it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suggestion(pub Action, pub &'static str);

impl Suggestion {
    /// Whether the field is kept as an enum, by its type, its name or its values.
    pub fn is_enum(self) -> bool {
        self.0 == Action::Keep && self.1.contains("enum")
    }

    /// Whether a constraint or a join may still show that the field must be kept.
    pub fn is_undecided(self) -> bool {
        self == UNKNOWN || self == NEUTRAL
    }
}

pub const API_KEY: Suggestion = Suggestion(Action::Redact, "named like an API key");
pub const COORDINATE: Suggestion = Suggestion(Action::Generalize, "a coordinate, to about 1 km");
pub const IDENTIFIER: Suggestion = Suggestion(Action::Keep, "identifier");
pub const TIMESTAMP: Suggestion = Suggestion(Action::Keep, "timestamp");
pub const PERSONAL: Suggestion = Suggestion(Action::Tokenize, "named like personal data");
pub const SENSITIVE: Suggestion =
    Suggestion(Action::Tokenize, "named like a credential, an identity or special-category data");
pub const NEUTRAL: Suggestion =
    Suggestion(Action::Tokenize, "keep it if the service branches on it");
pub const UNKNOWN: Suggestion = Suggestion(
    Action::Tokenize,
    "unknown: keep it if it is not personal and the service branches on it",
);
pub const REFERENCE: Suggestion =
    Suggestion(Action::Keep, "a code or a number in a table that is not about people");
pub const USER_NAME: Suggestion = Suggestion(Action::Tokenize, "its values are like user names");
pub const AMOUNT: Suggestion = Suggestion(Action::Keep, "amount");
pub const MISFIT: Suggestion = Suggestion(Action::Tokenize, "its values do not fit its name");
const UNKNOWN_SUBJECT: Suggestion = Suggestion(
    Action::Tokenize,
    "its subject is unknown: keep it if it says nothing about a person",
);
const SPECIAL_BOOLEAN: Suggestion = Suggestion(Action::Redact, "special-category data");
const FREE_TEXT: Suggestion = Suggestion(Action::Tokenize, "free text");

/// A field with more distinct values than this is no enum.
const MAX_ENUM_VALUE_COUNT: usize = 256;
/// Past this many distinct values, those of an enum repeat.
const MAX_UNREPEATED_VALUE_COUNT: usize = 32;
/// A field such as `reason` needs this many values to show that it is not free text.
const MIN_LABEL_SAMPLE_COUNT: usize = 8;
/// A shorter word of an identifier is a prefix, or part of random text.
const MIN_NAME_LENGTH: usize = 5;
/// More labels than this that hardly repeat must be words, and not generated codes.
const MAX_ARBITRARY_LABEL_COUNT: usize = 8;

/// What the sampled values of a field have in common.
#[derive(Default)]
pub struct ValueSummary {
    /// At most one more than an enum may have.
    distinct_values: BTreeSet<String>,
    /// The kind that the field's name promises, and that name.
    promise: Option<(SafeKind, String)>,
    /// How many of the values, other than placeholders for text, are not of that kind.
    misfit_count: usize,
    serial_count: usize,
    has_precise_number: bool,
    /// Whether some value is a number that is too large to be in degrees.
    pub exceeds_degrees: bool,
    value_count: usize,
    placeholder_count: usize,
    number_count: usize,
    boolean_count: usize,
    /// How many of the values are UUIDs or small integers, as generated keys are.
    generated_key_count: usize,
    /// How many of the values equal a redacted value of the same exchange.
    pub secret_count: usize,
    /// How many of the values are URLs of the service.
    pub link_count: usize,
    /// How many of the values have a word that can be a person's name.
    name_count: usize,
    /// Whether a schema lists its values.
    pub has_enumeration: bool,
    /// Whether some value or declared label is a state, and whether some is none.
    has_state_label: bool,
    has_other_label: bool,
    has_sensitive_value: bool,
    has_non_label: bool,
    /// Whether some value is more than words and numbers that punctuation joins.
    has_non_code: bool,
    has_free_text: bool,
    /// Whether some free text has no digit, and so is not a time.
    has_prose: bool,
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
            self.distinct_values.insert(value.into());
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
        self.number_count += usize::from(value.parse::<f64>().is_ok());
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

    /// Records a value, or a label that the schema allows.
    pub fn add_label(&mut self, label: &str) {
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

    /// Whether some value is a number.
    pub fn has_numbers(&self) -> bool {
        self.number_count > 0
    }

    /// Whether the identifier at `keys` is one that people choose, as a `user_id` of `ann.lee` is.
    pub fn has_user_names(&self, keys: &[String]) -> bool {
        self.name_count * 2 > self.value_count && identifies_person(keys)
    }

    /// Returns the distinct values other than numbers, unless they are too many for an enum.
    pub fn list_labels(&self) -> BTreeSet<String> {
        let is_label = |value: &&String| {
            self.distinct_values.len() <= MAX_ENUM_VALUE_COUNT
                && value.starts_with(|first: char| first.is_alphabetic() || first == '_')
                && !["true", "false", TEXT_PLACEHOLDER].contains(&value.as_str())
                && !ENUM_PLACEHOLDERS.contains(&value.as_str())
        };
        self.distinct_values.iter().filter(is_label).cloned().collect()
    }

    fn has_only_labels(&self) -> bool {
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
            && self.distinct_values.iter().all(|value| {
                value
                    .split([',', '.', ':', '_', '-'])
                    .all(|word| !word.contains(char::is_alphabetic) || is_common_name(word))
            })
    }
}

/// Keeps less in a route or table of addresses, credentials or diagnoses. `keys` has no root.
pub fn restrict_by_owner(
    owner: Sensitivity,
    keys: &[String],
    values: &ValueSummary,
    suggestion: Suggestion,
) -> Suggestion {
    let kind = match suggestion {
        IDENTIFIER => SafeKind::Identifier,
        TIMESTAMP => SafeKind::Time,
        AMOUNT => SafeKind::Amount,
        _ if suggestion.is_enum() => SafeKind::Enum,
        _ => SafeKind::Other,
    };
    let has_serials = values.value_count > 0 && values.serial_count == values.value_count;
    let is_boolean = values.value_count > 0 && values.boolean_count == values.value_count;
    match owner {
        Sensitivity::SpecialCategory if is_boolean => SPECIAL_BOOLEAN,
        _ if suggestion.0 > Action::Generalize && !suggestion.is_undecided() => suggestion,
        _ if is_safe_in_owner(owner, keys, kind, has_serials) => suggestion,
        Sensitivity::Personal if suggestion == COORDINATE => suggestion,
        Sensitivity::Personal => PERSONAL,
        _ => SENSITIVE,
    }
}

/// Keeps less in a route or table whose `subject` can be a person's health or the like. `keys` has no root.
pub fn restrict_by_subject(
    subject: Subject,
    keys: &[String],
    values: &ValueSummary,
    suggestion: Suggestion,
) -> Suggestion {
    use SafeKind::{AmountOrEnum, Enum, EnumOrText};
    // A field that is `NEUTRAL` is kept later if it is like an enum elsewhere.
    let is_label = suggestion.is_enum()
        || (suggestion == NEUTRAL
            && matches!(values.promise, Some((Enum | EnumOrText | AmountOrEnum, _))));
    let has_generated_keys =
        values.generated_key_count + values.placeholder_count == values.value_count;
    let is_restricted = match suggestion {
        _ if is_label => {
            subject.requires_state_labels(keys)
                && (values.has_other_label || !values.has_state_label)
        }
        IDENTIFIER => {
            subject.may_describe_person(keys) && !has_generated_keys && !identifies_person(keys)
        }
        AMOUNT | TIMESTAMP => subject.may_describe_person(keys),
        _ => false,
    };
    if is_restricted { UNKNOWN_SUBJECT } else { suggestion }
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

/// Suggests the action on a boolean at `keys`. It has no token, so it stays or becomes false.
pub fn classify_boolean(keys: &[String]) -> Suggestion {
    match classify_path(keys) {
        Sensitivity::SpecialCategory => SPECIAL_BOOLEAN,
        _ if !keys.iter().all(|key| has_only_state_words(key)) => Suggestion(
            Action::Tokenize,
            "a boolean, which becomes false: keep it if it is not personal",
        ),
        _ if find_safe_kind(keys, |_| false).is_some() => Suggestion(Action::Keep, "boolean"),
        _ => Suggestion(
            Action::Tokenize,
            "a boolean, which stays as it is: redact it if it is personal",
        ),
    }
}

/// Suggests the action on the field at `keys`. `nouns` are the words of the service's paths and
/// tables, in lower case and without a plural's `s`.
pub fn classify_field(
    keys: &[String],
    values: &ValueSummary,
    nouns: &BTreeSet<String>,
) -> Suggestion {
    let name = keys.last().map_or("", String::as_str);
    let last_word = split_name_words(name).last().unwrap_or_default().to_lowercase();
    let is_all = |count: usize| count > 0 && count == values.value_count;
    let is_known_word = |word: &str| {
        is_all(values.generated_key_count)
            || nouns.contains(word.to_lowercase().trim_end_matches('s'))
    };
    let (sensitivity, kind) = (classify_path(keys), find_safe_kind(keys, is_known_word));
    let is_number = values.number_count == values.value_count;
    let has_enough_labels = values.value_count - values.placeholder_count >= MIN_LABEL_SAMPLE_COUNT;
    let is_coordinate = COORDINATE_WORDS.contains(&last_word.as_str());
    // A word of the vocabulary, as in `sort.created_at = "desc"`, can still be an enum's value.
    let may_be_enum = values.number_count == 0 && values.has_only_common_words();
    let keep = |reason| Suggestion(Action::Keep, reason);
    match kind {
        _ if is_all(values.boolean_count) => classify_boolean(keys),
        _ if is_secret_name(name) => Suggestion(Action::Redact, "named like a secret"),
        _ if name.to_snake_case().ends_with("api_key") => API_KEY,
        _ if values.secret_count * 2 > values.value_count => {
            Suggestion(Action::Redact, "repeats a secret")
        }
        _ if values.has_sensitive_value => {
            Suggestion(Action::Tokenize, "a detector matched its values")
        }
        _ if sensitivity >= Sensitivity::Identity => SENSITIVE,
        _ if is_all(values.link_count) => Suggestion(Action::MaskAsUrl, "a link to this service"),
        _ if is_coordinate && values.exceeds_degrees => MISFIT,
        _ if is_coordinate && !values.has_prose => COORDINATE,
        None if sensitivity > Sensitivity::Unknown => PERSONAL,
        Some(_) if values.has_enumeration => keep("enum"),
        Some(SafeKind::Time | SafeKind::Amount) if values.misfit_count > 0 && !values.has_prose => {
            if may_be_enum {
                NEUTRAL
            } else {
                MISFIT
            }
        }
        Some(_) if values.misfit_count > 0 && values.has_precise_number => MISFIT,
        Some(SafeKind::Identifier) if values.has_user_names(keys) => USER_NAME,
        Some(SafeKind::Identifier) if !values.has_free_text => IDENTIFIER,
        Some(SafeKind::Amount | SafeKind::AmountOrEnum) if is_number => AMOUNT,
        Some(SafeKind::Enum | SafeKind::AmountOrEnum) if values.has_only_labels() => {
            keep("named like an enum")
        }
        Some(SafeKind::EnumOrText) if values.has_only_labels() && has_enough_labels => {
            keep("its name and its values are like an enum's")
        }
        Some(SafeKind::Time)
            if values.misfit_count == 0 && values.value_count > values.placeholder_count =>
        {
            TIMESTAMP
        }
        _ if values.has_prose || (values.has_free_text && values.has_non_label) => FREE_TEXT,
        Some(_) => NEUTRAL,
        None => UNKNOWN,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn classify(path: &str, values: &[&str]) -> Suggestion {
        let keys = Vec::from_iter(path.split('.').map(String::from));
        let mut summary = ValueSummary::new(&keys);
        values.repeat(MIN_LABEL_SAMPLE_COUNT).iter().for_each(|value| summary.add_value(value));
        classify_field(&keys, &summary, &BTreeSet::from(["gizmo".into()]))
    }

    #[test]
    fn a_personal_or_unknown_field_is_not_kept_whatever_its_values() {
        let paths = "zipcode birthdate pin otp tel hiv_status HIVStatus lupus_stage race blood_type \
            sexualOrientation customer_tax_id ownerTaxId tax.id born_at arrested_at cd4_count \
            heart_rate salary_cents address.type shipping_address.id medical.level passport.id \
            reset_code code session.state owner query baggage.tier";
        for path in paths.split_ascii_whitespace() {
            for values in [["a1", "b2"], ["1", "2"], ["2026-01-31", "2026-02-01"]] {
                assert_ne!(classify(&format!("request.{path}"), &values).0, Action::Keep, "{path}");
            }
        }
        assert_eq!(classify("request.state", &["Jq8x1Zk3Lm9Pv2Rt7Yw4"]).0, Action::Tokenize);
        assert_eq!(classify("request.user_id", &["margaret.lee"]), USER_NAME);
        assert_eq!(classify("request.user_id", &["usr_17", "customer-9"]), IDENTIFIER);
        assert_eq!(classify("request.is_pregnant", &["true"]).0, Action::Redact);
    }

    #[test]
    fn a_field_whose_values_do_not_fit_its_name_is_not_kept() {
        for (paths, values) in [
            ("gift_from ordered_for name.first start", &["Jowan", "Elowen"][..]),
            ("pickup_at route.start shipped_from", &["14 Harbour Road, Gullane"]),
            ("route.end view place_id size", &["56.031217,-2.821243"]),
            ("route.end courier.position points bounds.max", &["55.971229", "-2.811257"]),
            ("position lat end", &["55971234"]),
            ("created_at", &["2026-01-31", "Jowan"]),
            ("created_at", &[TEXT_PLACEHOLDER]),
        ] {
            for path in paths.split(' ') {
                assert_eq!(
                    classify(&format!("request.{path}"), values).0,
                    Action::Tokenize,
                    "{path}"
                );
            }
        }
        assert_eq!(classify("response.code", &["GC-1F3A-77B0", "483920"]), UNKNOWN);
        assert_eq!(classify("request.coordinates", &["348213.5"]), MISFIT);
        assert_eq!(classify("request.coordinates", &["-2.81", "POINT(-2.81 55.97)"]), COORDINATE);
    }

    #[test]
    fn a_time_is_kept_in_each_usual_notation() {
        let times = [
            "2026-01-31T12:00:00.123456+01:00",
            "2026-01-31 12:00:00 +0100",
            "2026-01-31",
            "20260131",
            "31/01/2026",
            "Sat, 31 Jan 2026 12:00:00 GMT",
            "9:30 am",
            "1769860800",
            "1769860800123",
            "1769860800.123456",
            "0",
            "30",
            "86400",
            "infinity",
        ];
        for time in times {
            assert_eq!(classify("request.expires_at", &[time]), TIMESTAMP, "{time}");
        }
    }

    #[test]
    fn a_field_whose_name_and_values_are_safe_is_kept() {
        for (paths, value) in [
            ("slot paymentStatus error.code currency_code __typename statuses reason", "late"),
            ("id menu_item_id gizmo_id orderIDs message_id", "x-12"),
            ("sprocket_id sprocket_price_cents stockOnHand page_size amount_refunded", "12"),
            ("created_at deliveryDate valid_from", "2026-01-31 12:00:00"),
        ] {
            for path in paths.split(' ') {
                assert_eq!(
                    classify(&format!("request.{path}"), &[value]).0,
                    Action::Keep,
                    "{path}"
                );
            }
        }
        assert_eq!(classify("request.sprocket_id", &["A123456789"]), UNKNOWN);
    }
}
