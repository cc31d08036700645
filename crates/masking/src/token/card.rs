//! Payment card numbers. A token is the brand prefix, hash digits, a tag, a Luhn digit and the
//! last four digits. Thousands of cards share each token, so the key does not reverse it.

use std::fmt::Write;
use std::ops::RangeInclusive;

use super::Tokenizer;

pub const MIN_CARD_LENGTH: usize = 14;
const KEPT_SUFFIX_LENGTH: usize = 4;
/// The digits of a keyed hash of the rest of the token, by which `scan` tells tokens from cards.
const TAG_LENGTH: usize = 4;

/// Prefixes, and the usual length of a number that has one.
const BRANDS: &[(RangeInclusive<u32>, usize)] = &[
    (4..=4, 16),
    (51..=55, 16),
    (2221..=2720, 16),
    (2200..=2204, 16),
    (34..=34, 15),
    (37..=37, 15),
    (6011..=6011, 16),
    (644..=649, 16),
    (62..=63, 16),
    (65..=65, 16),
    (67..=67, 16),
    (50..=50, 16),
    (56..=58, 16),
    (3528..=3589, 16),
    (300..=305, 14),
    (36..=36, 14),
    (38..=39, 14),
];

/// Returns the length of the brand prefix if the ASCII `digits` are a card number. Lengths other
/// than the brand's usual one count only if `is_grouped`: bare, they are 64-bit IDs or barcodes.
pub fn find_brand_prefix_length(digits: &str, is_grouped: bool) -> Option<usize> {
    if !(MIN_CARD_LENGTH..=19).contains(&digits.len()) {
        return None;
    }
    let first_four: u32 = digits[..4].parse().ok()?;
    let prefix_length = BRANDS.iter().find_map(|(prefixes, length)| {
        let prefix_length = prefixes.start().ilog10() + 1;
        let has_length = digits.len() == *length || (is_grouped && digits.len() > *length);
        (has_length && prefixes.contains(&(first_four / 10_u32.pow(4 - prefix_length))))
            .then_some(prefix_length as usize)
    })?;
    is_luhn_valid(digits).then_some(prefix_length)
}

fn is_luhn_valid(digits: &str) -> bool {
    let values = digits.bytes().rev().map(|digit| u32::from(digit - b'0')).enumerate();
    let sum: u32 = values
        .map(|(index, value)| if index % 2 == 0 { value } else { value * 2 % 10 + value / 5 })
        .sum();
    sum.is_multiple_of(10)
}

impl Tokenizer {
    pub(super) fn write_card(&self, digits: &str, prefix_length: usize, output: &mut String) {
        let start = output.len();
        let suffix = &digits[digits.len() - KEPT_SUFFIX_LENGTH..];
        let hash_length = digits.len() - prefix_length - TAG_LENGTH - 1 - KEPT_SUFFIX_LENGTH;
        output.push_str(&digits[..prefix_length]);
        self.write_hash_digits(digits, hash_length, output);
        let tagged_text = format!("{}:{suffix}", &output[start..]);
        self.write_hash_digits(&tagged_text, TAG_LENGTH, output);
        let luhn_index = output.len();
        for luhn_digit in '0'..='9' {
            output.truncate(luhn_index);
            output.push(luhn_digit);
            output.push_str(suffix);
            if is_luhn_valid(&output[start..]) {
                break;
            }
        }
    }

    /// Whether the card number `digits` is a token of this key. One real card in 10,000 passes.
    pub(crate) fn is_card_token(&self, digits: &str) -> bool {
        let (head, suffix) = digits.split_at(digits.len() - KEPT_SUFFIX_LENGTH);
        let (prefix, tag) = head[..head.len() - 1].split_at(head.len() - 1 - TAG_LENGTH);
        let mut expected_tag = String::new();
        self.write_hash_digits(&format!("{prefix}:{suffix}"), TAG_LENGTH, &mut expected_tag);
        tag == expected_tag
    }

    fn write_hash_digits(&self, input: &str, digit_count: usize, output: &mut String) {
        let hash = u128::from_le_bytes(self.compute_hash(input.as_bytes()));
        let digits = hash % 10_u128.pow(digit_count as u32);
        write!(output, "{digits:0digit_count$}").expect("writing to a String cannot fail");
    }
}
