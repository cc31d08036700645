//! What may be kept in a route or a table that is named like sensitive data.

use shadowtee_masking::{SafeKind, Sensitivity, identifies_person, split_name_words};

/// The first words of the times that a framework writes in every table.
const BOOKKEEPING_WORDS: &[&str] = &["created", "deleted", "inserted", "modified", "updated"];
/// Words of the amounts of a purchase, which say nothing about a credential or an address.
pub const PURCHASE_WORDS: &[&str] =
    &["fee", "price", "qty", "quantity", "shipping", "subtotal", "total"];
/// A longer number can be one that an authority issued.
const MAX_SERIAL_DIGIT_COUNT: usize = 7;

/// Whether `value` is a small integer, as the keys that a database generates are.
pub fn is_serial(value: &str) -> bool {
    value.len() <= MAX_SERIAL_DIGIT_COUNT && value.parse::<u32>().is_ok()
}

/// Whether the time called `name` is like `created_at`.
pub fn is_bookkeeping_time(name: &str) -> bool {
    let first_word = split_name_words(name).next().unwrap_or_default();
    BOOKKEEPING_WORDS.iter().any(|word| word.eq_ignore_ascii_case(first_word))
}

/// Whether the field at `keys`, which is of `kind`, may be kept in a route or table of `owner`.
/// `keys` has no root. `has_serials` is whether all its values are small integers.
pub fn is_safe_in_owner(
    owner: Sensitivity,
    keys: &[String],
    kind: SafeKind,
    has_serials: bool,
) -> bool {
    let words = Vec::from_iter(
        split_name_words(keys.last().map_or("", |name| name)).map(str::to_lowercase),
    );
    let has_word = |test: fn(&str) -> bool| words.iter().any(|word| test(word));
    let is_own_key = keys.len() == 1 && words.len() == 1;
    match (kind, owner) {
        (_, Sensitivity::Unknown | Sensitivity::Doubtful) => true,
        (SafeKind::Time, _) if keys.last().is_some_and(|name| is_bookkeeping_time(name)) => true,
        (SafeKind::Time, Sensitivity::Personal) => true,
        // A session must expire. A bare `date` can be a date of birth.
        (SafeKind::Time, Sensitivity::Identity) => {
            has_word(|word| word.starts_with("expir") || ["at", "until"].contains(&word))
        }
        (SafeKind::Identifier, Sensitivity::Personal) => true,
        (SafeKind::Identifier, _) if is_own_key => has_serials,
        // A `type_id` of a diagnosis is the diagnosis.
        (SafeKind::Identifier, Sensitivity::SpecialCategory) => {
            has_serials && identifies_person(keys)
        }
        (SafeKind::Identifier, _) => has_serials || identifies_person(keys),
        (SafeKind::Amount, Sensitivity::Personal | Sensitivity::Identity) => {
            has_word(|word| PURCHASE_WORDS.contains(&word))
        }
        // An outbox of tokens has a status.
        (SafeKind::Enum, Sensitivity::Identity) => true,
        (SafeKind::Enum, Sensitivity::Personal) => words == ["status"],
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkout_session_keeps_only_the_amounts_of_a_purchase() {
        let is_safe =
            |owner, name: &str| is_safe_in_owner(owner, &[name.into()], SafeKind::Amount, true);
        let owner = shadowtee_masking::classify_route("/checkout/sessions");
        for name in ["quantity", "price_cents", "total_cents"] {
            assert!(is_safe(owner, name), "{name}");
            assert!(!is_safe(Sensitivity::SpecialCategory, name), "{name}");
        }
        assert!(!is_safe(owner, "year"));
        assert!(!is_safe(shadowtee_masking::classify_route("/salary"), "total_cents"));
    }
}
