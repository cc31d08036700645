//! Chooses a field's action. It is kept only if its name is known to be safe and its sampled values
//! agree with that name. How few distinct values it has says nothing: so has a diagnosis.

use std::collections::BTreeSet;

use heck::ToSnakeCase;
use shadowtee_masking::{
    Action, SafeKind, Sensitivity, classify_path, find_safe_kind, has_only_state_words,
    identifies_person, is_secret_name, split_name_words,
};

use super::identifiers::find_identifier_name;
use super::value_summary::ValueSummary;
use crate::owners::is_safe_in_owner;
use crate::subject::Subject;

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

    pub fn is_boolean(self) -> bool {
        self.1.contains("boolean")
    }

    /// Whether the field is kept because of a key or a constraint of its table.
    pub fn is_required(self) -> bool {
        self == CONSTRAINED || self == FOREIGN_KEY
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
pub const UNKNOWN_SUBJECT: Suggestion = Suggestion(
    Action::Tokenize,
    "its subject is unknown: keep it if it says nothing about a person",
);
pub const CATALOG_NAME: Suggestion =
    Suggestion(Action::Tokenize, "a word that names a catalog's row");
pub const SETTING: Suggestion = Suggestion(Action::Tokenize, "a setting, which can be a password");
pub const COUNTRY: Suggestion = Suggestion(Action::Keep, "the code of an address's country");
pub const BOOLEAN: Suggestion = Suggestion(Action::Keep, "boolean");
pub const CATALOG_BOOLEAN: Suggestion = Suggestion(Action::Keep, "a boolean of a catalog's row");
pub const CLEARED_BOOLEAN: Suggestion =
    Suggestion(Action::Tokenize, "a boolean, which becomes false");
/// Such a column has no entry in `Draft::summaries`.
pub const MIGRATION_HISTORY: Suggestion = Suggestion(Action::Keep, "migration history");
pub const FOREIGN_KEY: Suggestion = Suggestion(Action::Keep, "foreign key");
pub const CONSTRAINED: Suggestion = Suggestion(Action::Keep, "tokens violate its constraint");
pub const GRAPHQL_DOCUMENT: Suggestion =
    Suggestion(Action::Keep, "the names in a GraphQL document");
const SPECIAL_BOOLEAN: Suggestion = Suggestion(Action::Redact, "special-category data");
const SMALL_DOMAIN: Suggestion = Suggestion(
    Action::Redact,
    "special-category data with so few possible values that tokens can be guessed",
);
const FREE_TEXT: Suggestion = Suggestion(Action::Tokenize, "free text");

/// A field such as `reason` needs this many values to show that it is not free text.
const MIN_LABEL_SAMPLE_COUNT: usize = 8;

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

/// Suggests the action on a boolean at `keys`. It has no token, so it stays or becomes false.
pub fn classify_boolean(keys: &[String]) -> Suggestion {
    match classify_path(keys) {
        Sensitivity::SpecialCategory => SPECIAL_BOOLEAN,
        _ if !keys.iter().all(|key| has_only_state_words(key)) => CLEARED_BOOLEAN,
        _ if find_safe_kind(keys, |_| false).is_some() => BOOLEAN,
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
    // A word of the vocabulary, as in `since = "today"`, can still be an enum's value.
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
        _ if sensitivity == Sensitivity::SpecialCategory
            && values.has_small_domain()
            && find_identifier_name(keys).is_none() =>
        {
            SMALL_DOMAIN
        }
        _ if sensitivity >= Sensitivity::Identity => SENSITIVE,
        _ if is_all(values.link_count) => Suggestion(Action::MaskAsUrl, "a link to this service"),
        _ if is_coordinate && values.exceeds_degrees => MISFIT,
        _ if is_coordinate && !values.has_prose => COORDINATE,
        None if sensitivity > Sensitivity::Unknown => PERSONAL,
        // In `sort.created_at = "desc"`, the name is that of another field.
        _ if values.has_only(|value| ["asc", "desc"].contains(&&*value.to_lowercase())) => {
            keep("enum")
        }
        Some(_) if values.has_enumeration => keep("enum"),
        Some(SafeKind::Time | SafeKind::Amount) if values.misfit_count > 0 && !values.has_prose => {
            if may_be_enum {
                NEUTRAL
            } else {
                MISFIT
            }
        }
        Some(_) if values.misfit_count > 0 && values.has_precise_number => MISFIT,
        Some(SafeKind::Enum | SafeKind::EnumOrText) if values.has_precise_number => MISFIT,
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
    use crate::sample::TEXT_PLACEHOLDER;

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
            (
                "route.end courier.position points bounds.max pickup_zone",
                &["55.971229", "-2.811257"],
            ),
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
            ("sort.createdAt orderBy.sprocket", "DESC"),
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
