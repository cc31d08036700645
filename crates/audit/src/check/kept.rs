//! Finds the fields that a policy keeps although they are personal.

use shadowtee_masking::{
    Policy, SafeKind, Sensitivity, classify_path, find_safe_kind, fits_kind, format_selector,
    has_precise_number, is_label, is_time, is_uuid, split_name_words,
};

use super::{Finding, FindingKind};
use crate::owners::{is_safe_in_owner, is_serial};

/// Fields with these last words hold what a person typed.
const FREE_TEXT_WORDS: &[&str] =
    &["bio", "comment", "comments", "feedback", "instructions", "memo", "note", "notes", "remarks"];
/// These fields of an address say little about a person.
const COARSE_WORDS: &[&str] = &["country", "currency", "id"];
/// Credentials that services store in tables of their own.
const RECORD_WORDS: &[&str] = &["credential", "device", "key", "session", "token"];
const ADVICE: &str = "Remove it from `keep`, or move it to `keep_sensitive` if it is not personal";

/// Whether the column `name` is like `api_key_id`, which usually refers to a credential's row.
pub fn is_credential_reference(name: &str) -> bool {
    let words = Vec::from_iter(split_name_words(name).map(str::to_lowercase));
    matches!(&words[..], [.., record, id] if id == "id" && RECORD_WORDS.contains(&&**record))
        && classify_path(&[name]) == Sensitivity::Identity
}

fn build_finding(is_error: bool, subject: &str, problem: &str) -> Finding {
    let kind = if is_error { FindingKind::KeptSensitiveData } else { FindingKind::DoubtfulKeep };
    Finding { kind, message: format!("{subject} is kept, but {problem}. {ADVICE}") }
}

/// Judges the name of a kept field. `keys` starts with a root or a column.
fn check_name(subject: &str, keys: &[impl AsRef<str>], is_column: bool) -> Option<Finding> {
    let name = keys.last()?.as_ref();
    match classify_path(keys) {
        Sensitivity::SpecialCategory => {
            Some(build_finding(true, subject, "it is named like special-category data"))
        }
        // A bare token can be a public one, and `has_password` is a flag.
        Sensitivity::Identity => {
            let first_word = split_name_words(name).next().unwrap_or_default();
            let is_ambiguous = name == "token"
                || (is_column && is_credential_reference(name))
                || ["has", "is"].contains(&first_word)
                || (find_safe_kind(&[name], |_| false).is_some() && keys.len() > 1 && name != "id");
            let problem = "it is named like a credential, an identity number or a date of birth";
            Some(build_finding(!is_ambiguous, subject, problem))
        }
        _ => None,
    }
}

/// Judges the selectors under `keep`, which needs no sample.
pub fn check_keep_rules(policy: &Policy) -> impl Iterator<Item = Finding> {
    policy.list_kept_fields().filter_map(|(section, keys)| {
        let subject = format!("`{}` in [{section}]", format_selector(keys.iter().copied()));
        check_name(&subject, &keys, section.starts_with("table"))
    })
}

/// Judges a sampled `value` of the kept field at `keys`. `owner` is that of its route or table.
pub fn check_kept_value(
    subject: &str,
    owner: Sensitivity,
    is_column: bool,
    keys: &[String],
    value: &str,
) -> Option<Finding> {
    let words = Vec::from_iter(split_name_words(keys.last()?).map(str::to_lowercase));
    let has_word = |list: &[&str]| words.iter().any(|word| list.contains(&word.as_str()));
    let is_number = value.parse::<f64>().is_ok() || is_uuid(value);
    let is_note = words.last().is_some_and(|word| FREE_TEXT_WORDS.contains(&word.as_str()));
    let is_prose =
        value.split_whitespace().filter(|word| word.contains(char::is_alphabetic)).count() >= 3;
    let kind = match find_safe_kind(keys, |_| true) {
        Some(SafeKind::AmountOrEnum | SafeKind::EnumOrText) if !is_number => Some(SafeKind::Enum),
        Some(SafeKind::Other) | None if is_time(value) && !is_number => Some(SafeKind::Time),
        kind => kind,
    };
    let own_keys = &keys[usize::from(!is_column)..];
    let is_safe =
        is_safe_in_owner(owner, own_keys, kind.unwrap_or(SafeKind::Other), is_serial(value));
    match classify_path(keys) {
        // A wildcard can select what `check_keep_rules` does not see in the selector.
        Sensitivity::SpecialCategory => check_name(subject, keys, is_column),
        _ if matches!(value, "" | "true" | "false") => None,
        Sensitivity::Identity => check_name(subject, keys, is_column),
        Sensitivity::Personal if is_number && has_word(&["id"]) => None,
        Sensitivity::Personal => Some(build_finding(
            !has_word(COARSE_WORDS),
            subject,
            "it is named like personal data, or is below such a field",
        )),
        _ if !is_safe && (owner != Sensitivity::Personal || !has_word(COARSE_WORDS)) => {
            // A number or a UUID can be a foreign key, under any name.
            let is_error =
                !is_number || (owner == Sensitivity::Identity && words == ["id"] && !is_column);
            let owner_name = if is_column { "table" } else { "route" };
            Some(build_finding(
                is_error,
                subject,
                &format!("its {owner_name} is named like personal data or a credential"),
            ))
        }
        _ if is_prose => Some(build_finding(is_note, subject, "it holds free text")),
        _ if kind.is_some_and(|kind| {
            (matches!(kind, SafeKind::Time) || has_precise_number(value))
                && !fits_kind(kind, &keys[keys.len() - 1], value)
        }) =>
        {
            Some(build_finding(false, subject, "a value does not fit its name"))
        }
        _ if keys[0] == "cookie" && !is_label(value) => {
            Some(build_finding(false, subject, "its value is like a credential"))
        }
        _ => None,
    }
}
