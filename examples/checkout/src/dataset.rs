//! Synthetic customers and restaurants. Each is a function of its ID, so the seeder, the traffic
//! generator and the checks agree on the data without sharing any state.

pub const MENU_LENGTH: i64 = 12;
/// The payment provider declines a card with this suffix.
pub const DECLINED_CARD_SUFFIX: &str = "0002";

#[derive(Clone, Copy, clap::Args)]
pub struct DatasetSize {
    /// The number of customers.
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(i64).range(1..10_000_000))]
    pub customer_count: i64,
    /// The number of restaurants.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(i64).range(1..))]
    pub restaurant_count: i64,
}

/// A customer's personal values. None of them may reach the shadow's storage.
pub struct Customer {
    pub name: String,
    pub email: String,
    pub phone: String,
    pub address: String,
    pub card_number: String,
}

impl Customer {
    pub fn new(id: i64) -> Self {
        let family_name = build_name(id, "sdottir");
        Self {
            name: format!("{} {family_name}", ["Ada", "Zoë", "Kenji", "Omar"][id as usize % 4]),
            email: format!("{}@mail.test", family_name.to_lowercase()),
            phone: format!("+1555{id:07}"),
            address: format!("{} {} Road", id % 190 + 1, build_name(id, "brook")),
            card_number: build_card_number(id),
        }
    }
}

/// Spells the digits of `id` as syllables, so that names are distinct and unlike any other text.
fn build_name(id: i64, suffix: &str) -> String {
    const SYLLABLES: [&str; 10] = ["ba", "de", "fi", "go", "ku", "la", "me", "ni", "ro", "tu"];
    let digits = format!("{id:04}").into_bytes().into_iter();
    let stem: String = digits.map(|digit| SYLLABLES[usize::from(digit - b'0')]).collect();
    format!("V{stem}{suffix}")
}

/// Builds a Luhn-valid card number. One customer in 40 has a card that is declined.
fn build_card_number(id: i64) -> String {
    let suffix = if id % 40 == 7 { DECLINED_CARD_SUFFIX } else { "4242" };
    (0..10)
        .map(|digit| format!("4000{id:07}{digit}{suffix}"))
        .find(|number| is_luhn_valid(number))
        .expect("one of ten digits satisfies the Luhn check")
}

pub fn is_luhn_valid(number: &str) -> bool {
    let weighted_digits = number.chars().rev().enumerate().map(|(index, character)| {
        let product = character.to_digit(10)? * (1 + index as u32 % 2);
        Some(product / 10 + product % 10)
    });
    weighted_digits.sum::<Option<u32>>().is_some_and(|sum| sum.is_multiple_of(10))
}

pub fn get_delivery_fee_cents(restaurant_id: i64) -> i64 {
    199 + restaurant_id % 5 * 50
}

pub fn get_menu_item_id(restaurant_id: i64, menu_index: i64) -> i64 {
    restaurant_id * 100 + menu_index
}

pub fn get_price_cents(menu_item_id: i64) -> i64 {
    450 + menu_item_id * 37 % 29 * 55
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn luhn_check_accepts_only_valid_numbers() {
        assert!(is_luhn_valid("4242424242424242"));
        assert!(!is_luhn_valid("4242424242424241"));
        assert!(!is_luhn_valid("42424242x4242424"));
    }
}
