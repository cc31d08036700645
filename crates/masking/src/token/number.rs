//! Tokens for digit strings. A phone or card number gets the same digits with or without its
//! punctuation, so a service that normalizes one still finds its row.

use std::fmt::Write;
use std::ops::Range;
use std::sync::LazyLock;

use super::Tokenizer;
use super::card::find_brand_prefix_length;
use super::word::fill_template;
use crate::policy::Version;
use crate::vocabulary::parse_words;

/// The most digits that a `u64` and the next power of ten need.
const MAX_INTEGER_LENGTH: usize = 20;
/// A token is on the same side of each boundary as its value: the limits of latitude, longitude,
/// a byte, the SQL and JavaScript integer types, and their negative minimums.
const BOUNDARIES: &[u128] = &[
    90,
    180,
    256,
    1 << 15,
    (1 << 15) + 1,
    1 << 16,
    1 << 31,
    (1 << 31) + 1,
    1 << 32,
    1 << 53,
    1 << 63,
    (1 << 63) + 1,
    1 << 64,
];
/// Calling codes, with the length of their mobile numbers. An integer of this form has the same
/// token as the phone number with a `+`.
const MOBILE_FORMATS: &[(&str, usize)] = &[
    ("1", 10),
    ("7", 10),
    ("31", 9),
    ("33", 9),
    ("34", 9),
    ("39", 10),
    ("44", 10),
    ("49", 10),
    ("49", 11),
    ("52", 10),
    ("55", 11),
    ("61", 9),
    ("81", 10),
    ("86", 11),
    ("91", 10),
    ("353", 9),
];
/// The further formats of version 5, by calling code and length: a bit for each first digit that a
/// mobile number can have. A token keeps that digit, and other integers keep fewer digits in clear.
static MOBILE_FIRST_DIGITS: LazyLock<Vec<[u16; MAX_NATIONAL_LENGTH + 1]>> = LazyLock::new(|| {
    let mut table = vec![[0; MAX_NATIONAL_LENGTH + 1]; 1000];
    for entry in parse_words(include_str!("../../vocabulary/mobile_formats.txt")) {
        let parts = Vec::from_iter(entry.split(|&byte| byte == b':'));
        table[parse_digits(parts[0])][parse_digits(parts[1])] =
            parts[2].iter().fold(0, |bits, digit| bits | 1 << (digit - b'0'));
    }
    table
});
const MAX_NATIONAL_LENGTH: usize = 12;
/// The E.164 calling codes that have two digits. Codes 1 and 7 have one; the others have three.
const TWO_DIGIT_CALLING_CODES: &[u8] = &[
    20, 27, 30, 31, 32, 33, 34, 36, 39, 40, 41, 43, 44, 45, 46, 47, 48, 49, 51, 52, 53, 54, 55, 56,
    57, 58, 60, 61, 62, 63, 64, 65, 66, 81, 82, 84, 86, 90, 91, 92, 93, 94, 95, 98,
];

impl Tokenizer {
    /// Appends the token of the ASCII `digits`. Leading zeros are kept, so `007` stays equal to 7.
    pub(super) fn write_integer(&self, digits: &str, output: &mut String) {
        let significant = digits.trim_start_matches('0');
        if significant.is_empty() || significant.len() > MAX_INTEGER_LENGTH {
            return self.write_word(digits, output);
        }
        output.push_str(&digits[..digits.len() - significant.len()]);
        if let Some(prefix_length) = find_brand_prefix_length(significant, false) {
            return self.write_card(significant, prefix_length, output);
        }
        if let Some((calling_code, national_number)) =
            split_mobile_number(significant, self.version)
        {
            output.push_str(calling_code);
            return self.write_integer(national_number, output);
        }
        // An invalid card number must not become a valid one.
        self.permute_integer(significant, output, |token| {
            find_brand_prefix_length(token, false).is_none()
                && split_mobile_number(token, self.version).is_none()
        });
    }

    /// Like [`Self::write_integer`], but digits with a card's form are permuted among those, and so stay distinct.
    pub(crate) fn write_identifier(&self, digits: &str, output: &mut String) {
        let significant = digits.trim_start_matches('0');
        let is_card = |digits: &str| find_brand_prefix_length(digits, false).is_some();
        if significant.len() > MAX_INTEGER_LENGTH || !is_card(significant) {
            return self.write_integer(digits, output);
        }
        output.push_str(&digits[..digits.len() - significant.len()]);
        self.permute_integer(significant, output, is_card);
    }

    /// Appends the token of `digits` among the integers of its band that satisfy `is_member`, as `digits`
    /// must, by cycle walking.
    #[inline]
    fn permute_integer(&self, digits: &str, output: &mut String, is_member: impl Fn(&str) -> bool) {
        let value = digits.bytes().fold(0, |sum, digit| sum * 10 + u128::from(digit - b'0'));
        let band = find_band(value, digits.len() as u32, self.version);
        let (start, mut offset) = (output.len(), value - band.start);
        loop {
            offset = self.cipher.permute(offset, band.end - band.start, band.start as u64);
            write!(output, "{}", band.start + offset).expect("writing to a String cannot fail");
            if is_member(&output[start..]) {
                return;
            }
            output.truncate(start);
        }
    }

    /// Appends the token of digits with punctuation: a phone, a card or a national ID.
    pub(super) fn write_grouped_digits(&self, text: &str, output: &mut String) {
        let digits: String = text.chars().filter(char::is_ascii_digit).collect();
        let mut token = String::with_capacity(digits.len());
        let prefix_length = match (text.starts_with('+'), digits.starts_with("00")) {
            (true, _) => get_calling_code_length(&digits),
            (_, true) => 2 + get_calling_code_length(&digits[2..]),
            _ => 0,
        }
        .min(digits.len());
        match find_brand_prefix_length(&digits, true) {
            Some(length) if prefix_length == 0 => self.write_card(&digits, length, &mut token),
            _ => {
                token.push_str(&digits[..prefix_length]);
                self.write_integer(&digits[prefix_length..], &mut token);
            }
        }
        fill_template(text, token.chars(), output);
    }
}

/// Returns the interval that holds `value` and its token. Numbers as long as a phone number keep
/// their first digit; those of ten digits keep their area code and a valid exchange code.
pub fn find_band(value: u128, length: u32, version: Version) -> Range<u128> {
    let keep_prefix = |free_digit_count| {
        let size = 10_u64.pow(free_digit_count);
        let start = u128::from(value as u64 / size * size);
        start..start + u128::from(size)
    };
    let mut band = match length {
        8 | 9 | 11 => keep_prefix(length - 1),
        10 => keep_prefix(7),
        _ => 10_u128.pow(length - 1)..10_u128.pow(length),
    };
    // A calling code and 8 digits can also be a North American number.
    let has_exchange = length == 10 || (length == 8 && version >= Version::V5);
    let first_exchange = has_exchange.then_some(band.start + 2_000_000);
    for boundary in BOUNDARIES.iter().copied().chain(first_exchange) {
        if boundary <= value {
            band.start = band.start.max(boundary);
        } else {
            band.end = band.end.min(boundary);
        }
    }
    band
}

fn parse_digits(digits: &[u8]) -> usize {
    digits.iter().fold(0, |sum, digit| sum * 10 + usize::from(digit - b'0'))
}

pub fn split_mobile_number(digits: &str, version: Version) -> Option<(&str, &str)> {
    if !(10..=13).contains(&digits.len()) {
        return None;
    }
    let (code, national_number) = digits.split_at(get_calling_code_length(digits));
    let is_mobile = MOBILE_FORMATS.contains(&(code, national_number.len()))
        || (version >= Version::V5
            && MOBILE_FIRST_DIGITS[parse_digits(code.as_bytes())][national_number.len()]
                >> (national_number.as_bytes()[0] - b'0')
                & 1
                == 1);
    (is_mobile && !national_number.starts_with('0')).then_some((code, national_number))
}

/// Whether `digits` are a calling code and a national number of that country's usual length. The
/// formats of version 5 do not count, since many of those countries have several lengths.
pub fn is_complete_mobile_number(digits: &str) -> bool {
    split_mobile_number(digits, Version::V4).is_some()
}

/// Returns the length of the calling code that starts `digits`, which has at least 3 digits.
fn get_calling_code_length(digits: &str) -> usize {
    match digits.as_bytes() {
        [b'1' | b'7', ..] => 1,
        [tens, ones, ..]
            if TWO_DIGIT_CALLING_CODES.contains(&((tens - b'0') * 10 + ones - b'0')) =>
        {
            2
        }
        _ => 3,
    }
}
