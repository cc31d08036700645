//! Chooses what is kept in a table of a catalog or of settings.

use shadowtee_masking::{
    ColumnType, Sensitivity, classify_path, find_safe_kind, is_dictionary_name, split_name_words,
};
use shadowtee_snapshot::Column;

use super::draft::{Draft, Field};
use super::value_summary::ValueSummary;
use crate::database::{TableSample, get_scalar_type};

/// Parts of the names of tables whose codes are credentials.
const REDEEMABLE_WORDS: &[&str] =
    &["card", "coupon", "credit", "discount", "gift", "invit", "promo", "reward", "voucher"];
/// Words of the names of numbers that can be credentials.
const CODE_WORDS: &[&str] = &["code", "key", "number"];

/// Whether `field` is the value in a list of names and values.
pub fn is_setting(field: &Field) -> bool {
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

/// Whether `field` of a reference table has booleans, numbers, times or a program's constants.
pub fn is_reference_data(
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
    let has_safe_name = find_safe_kind(&field.keys, |_| false).is_some();
    let may_be_code =
        split_name_words(name).any(|word| CODE_WORDS.contains(&&*word.to_lowercase()));
    match classify_path(&field.keys) {
        Sensitivity::Unknown | Sensitivity::Doubtful if column_type == ColumnType::Boolean => true,
        Sensitivity::Unknown if column_type == ColumnType::DateTime => true,
        Sensitivity::Unknown if is_number => {
            has_safe_name
                || (values.has_only_words() || !(may_be_code || values.has_precise_number))
        }
        Sensitivity::Unknown if values.has_only(|url| is_outbound_route(url, draft)) => true,
        Sensitivity::Unknown if name == "code" && !has_safe_name => {
            has_only_names && !is_redeemable()
        }
        // An unknown word can be a password or a user name.
        Sensitivity::Unknown if is_setting(field) => {
            let has_constants = values.has_only_codes() && values.has_only_common_words();
            // The type `word` masks the other values of a column.
            let has_words = field.keys.len() == 1 && values.has_mostly_words();
            (has_constants || has_words) && !has_sensitive_key()
        }
        Sensitivity::Unknown if has_safe_name => values.has_only_codes(),
        Sensitivity::Unknown => values.has_only_words() && !may_be_code && !values.has_free_text,
        // A column `name` can be a sole trader's. In a document, it names a parameter.
        Sensitivity::Doubtful if name == "key" || (name == "name" && field.keys.len() > 1) => {
            has_only_names
        }
        _ => false,
    }
}
