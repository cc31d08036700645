//! Chooses what is kept in a table of a catalog or of settings.
//!
//! Such a table is recognized by its names, which prove nothing about a column that the vocabulary lacks. So a
//! field needs a known name and values that are too short to be personal, and is then listed in a decision.

use shadowtee_masking::{
    ColumnType, SafeKind, Sensitivity, classify_path, find_safe_kind, has_only_state_words,
    is_common_name, is_dictionary_name, names_people, split_name_words,
};
use shadowtee_snapshot::Column;

use super::classify::{
    BOOLEAN, CATALOG_BOOLEAN, CATALOG_NAME, CLEARED_BOOLEAN, PERSONAL, REFERENCE, SETTING,
    Suggestion,
};
use super::draft::{Draft, Field};
use super::value_summary::ValueSummary;
use crate::database::{TableSample, get_scalar_type};

/// Parts of the names of tables whose codes are credentials.
const REDEEMABLE_WORDS: &[&str] =
    &["card", "coupon", "credit", "discount", "gift", "invit", "promo", "reward", "voucher"];
/// Words of the names of secrets that the vocabulary takes for ordinary ones.
const SECRET_WORDS: &[&str] = &["access", "auth", "code", "key", "number", "pass", "pw", "verify"];

/// Whether a number or a word in `field` can be a secret.
pub fn may_be_secret(field: &Field) -> bool {
    split_name_words(field.get_name()).any(|word| SECRET_WORDS.contains(&&*word.to_lowercase()))
}

/// Whether `field` is the value in a list of names and values.
fn is_setting(field: &Field) -> bool {
    split_name_words(field.get_name()).any(|word| word.eq_ignore_ascii_case("value"))
}

/// Whether `field` is called `name`, and each of its values is one dictionary word.
pub fn is_catalog_name(field: &Field, values: &ValueSummary) -> bool {
    field.get_name() == "name"
        && classify_path(&field.keys) == Sensitivity::Doubtful
        && values.has_only(|value| {
            value.bytes().all(|it| it.is_ascii_alphabetic()) && is_dictionary_name(value)
        })
}

/// Whether `url` is exactly the host and path of an outbound route, which the policy names anyway.
fn is_outbound_route(url: &str, draft: &Draft) -> bool {
    let suffix = url.split_once("://").map(|(_, rest)| format!(" {rest}\""));
    let mut routes = draft.sections.keys().filter(|section| section.starts_with("outbound"));
    suffix.is_some_and(|suffix| routes.any(|route| route.ends_with(&suffix)))
}

/// Returns the suggestion for `field` of a reference table, which any other table would tokenize for the
/// reason of `suggestion`.
pub fn classify_reference_data(
    sample: &TableSample,
    column: &Column,
    field: &Field,
    values: &ValueSummary,
    suggestion: Suggestion,
    draft: &Draft,
) -> Suggestion {
    let sensitivity = classify_path(&field.keys);
    let is_text =
        matches!(get_scalar_type(&column.value_type), ColumnType::Text { .. } | ColumnType::Json);
    match suggestion {
        _ if field.keys.iter().flat_map(|key| split_name_words(key)).any(names_people) => {
            suggestion
        }
        CLEARED_BOOLEAN => {
            let model_name = sample.get_model_name();
            let is_catalog = is_common_name(model_name.rsplit('.').next().unwrap_or_default());
            let has_words = field.keys.iter().all(|key| is_dictionary_name(key));
            let is_kept = is_catalog && has_words && sensitivity <= Sensitivity::Doubtful;
            if is_kept { CATALOG_BOOLEAN } else { suggestion }
        }
        _ if suggestion.is_boolean() && sensitivity <= Sensitivity::Doubtful => BOOLEAN,
        // Any setting can be a password, and a password can be a word.
        _ if is_text && field.is_column() && is_setting(field) => {
            if values.has_mostly_words() {
                SETTING
            } else {
                suggestion
            }
        }
        _ if is_reference_data(sample, column, field, values, draft) => REFERENCE,
        // A service can sort by it.
        PERSONAL if is_catalog_name(field, values) => CATALOG_NAME,
        _ => suggestion,
    }
}

/// Whether `field` of a reference table has a known name, and small numbers, times or a program's constants.
fn is_reference_data(
    sample: &TableSample,
    column: &Column,
    field: &Field,
    values: &ValueSummary,
    draft: &Draft,
) -> bool {
    let (name, column_type) = (field.get_name(), get_scalar_type(&column.value_type));
    let is_number = matches!(column_type, ColumnType::Integer | ColumnType::Numeric);
    // In a list of settings, only the neighboring key says that a value is a password.
    let has_sensitive_key = || {
        let texts = sample.values.iter().flatten().flatten();
        let mut words =
            texts.flat_map(|text| text.split(|it: char| !it.is_alphanumeric() && it != '_'));
        words.any(|word| classify_path(&[word]) > Sensitivity::Doubtful)
    };
    // Whoever knows the code of a voucher can spend it.
    let is_redeemable = || {
        let mut words = split_name_words(&sample.table.name.name).map(str::to_lowercase);
        words.any(|word| REDEEMABLE_WORDS.iter().any(|other| word.contains(other)))
    };
    // A number can be a one-time code or a PIN.
    let has_only_names = values.has_only_codes() && !values.has_numbers();
    let has_safe_name =
        find_safe_kind(&field.keys, |_| false).is_some_and(|it| it != SafeKind::Other);
    let may_be_code = may_be_secret(field);
    match classify_path(&field.keys) {
        Sensitivity::Unknown if values.has_only(|url| is_outbound_route(url, draft)) => true,
        _ if !has_only_state_words(name) => false,
        Sensitivity::Unknown if column_type == ColumnType::DateTime => true,
        Sensitivity::Unknown if is_number || values.has_only_numbers() && !is_setting(field) => {
            values.has_only_small_numbers() && !may_be_code
        }
        Sensitivity::Unknown if name == "code" && !has_safe_name => {
            has_only_names && !is_redeemable()
        }
        // An unknown word can be a password or a user name.
        Sensitivity::Unknown if is_setting(field) => {
            values.has_only_codes() && values.has_only_common_words() && !has_sensitive_key()
        }
        Sensitivity::Unknown if has_safe_name || name == "slug" => {
            has_only_names || values.has_only_words()
        }
        Sensitivity::Unknown => values.has_only_words() && !may_be_code && !values.has_free_text,
        // A column `name` can be a sole trader's. In a document, it names a parameter.
        Sensitivity::Doubtful if name == "key" || (name == "name" && field.keys.len() > 1) => {
            has_only_names
        }
        _ => false,
    }
}
