//! Splits text into the units that are tokenized independently. This needs no key.

use std::net::Ipv4Addr;
use std::ops::Range;

use super::card::find_brand_prefix_length;
use super::datetime::DateTime;
use super::integer_groups::{match_colon_groups, match_date_groups};
use super::local_date::LocalDate;
use super::number::is_complete_mobile_number;
use super::prefix::match_constant_prefix;
use super::symbol::is_symbol;
use super::word::{UUID_DIGIT_COUNT, compute_iban_remainder, is_hex_word};
use crate::jwt;
use crate::policy::Version;

/// Digit groups that are one number. `-` stands for the first separator that the text uses.
const CARD_SHAPES: &[&str] =
    &["0000-0000-0000-0000", "0000-000000-00000", "0000-000000-0000", "0000-0000-0000-000"];
const CARD_SEPARATORS: &str = " -_/\t\n\u{a0}\u{2009}\u{202f}\u{2011}\u{2013}";
const LONG_CARD_SHAPE: &str = "0000-0000-0000-0000-000";
/// North American phone numbers and social security numbers.
const NATIONAL_SHAPES: &[&str] = &[
    "000-000-0000",
    "000.000.0000",
    "000 000 0000",
    "000) 000-0000",
    "000)000-0000",
    "000) 000 0000",
    "000) 000.0000",
    "000) 0000000",
    "000)-000-0000",
    "000 000-0000",
    "000/000-0000",
    "000 00 0000",
    "000-00-0000",
    "1-000-000-0000",
    "1 (000) 000-0000",
];
const UUID_SHAPE: &str = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
/// Prefixes of well-known API credentials.
const SECRET_PREFIXES: &[&str] = &[
    "sk_live_",
    "sk_test_",
    "rk_live_",
    "rk_test_",
    "whsec_",
    "ghp_",
    "gho_",
    "ghs_",
    "ghu_",
    "ghr_",
    "sk-ant-",
    "sk-proj-",
    "shpat_",
    "github_pat_",
    "glpat-",
    "xoxb-",
    "xoxp-",
    "xoxa-",
    "xapp-",
    "AKIA",
    "ASIA",
    "AIza",
];
const MIN_SECRET_LENGTH: usize = 16;
const AWS_KEY_LENGTH: usize = 20;
/// With spaces, and one more character so that a longer word is not cut to fit.
const MAX_IBAN_LENGTH: usize = 48;
/// Each country that has IBANs, and their length.
const IBAN_FORMATS: &str = "AD24 AE23 AL28 AT20 AZ28 BA20 BE16 BG22 BH22 BI27 BR29 BY28 CH21 CR22 CY28 \
    CZ24 DE22 DJ27 DK18 DO28 EE20 EG29 ES24 FI18 FK18 FO18 FR27 GB22 GE22 GI23 GL18 GR27 GT28 HN28 \
    HR21 HU28 IE22 IL23 IQ23 IS26 IT27 JO30 KW30 KZ20 LB28 LC32 LI21 LT20 LU20 LV21 LY25 MC27 MD24 \
    ME22 MK19 MN20 MR27 MT31 MU30 NI28 NL18 NO15 OM23 PK24 PL28 PS29 PT25 QA29 RO24 RS22 RU33 SA24 \
    SC31 SD18 SE24 SI19 SK24 SM27 SO23 ST25 SV28 TL23 TN24 TR26 UA29 VA22 VG24 XK20 YE30";
const MAX_LOCAL_PART_LENGTH: usize = 128;
const MAX_PHONE_DIGIT_COUNT: usize = 15;

/// What a span is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpanKind {
    Word,
    Integer,
    Decimal,
    Uuid,
    DateTime,
    /// A date that is not written as in ISO 8601.
    LocalDate,
    /// Integers with the shape of a date or a time, which they are not.
    IntegerGroups,
    Ipv4,
    /// A run of emoji or other symbols.
    Symbols,
    /// The shape of a card number, with a wrong prefix or check digit.
    GroupedDigits,
    /// A word that contains a card number.
    WordWithCard,
    Card,
    Phone,
    Email,
    Iban,
    Jwt,
    Secret,
}

impl SpanKind {
    /// Whether a span of this kind is tokenized even in a kept value.
    pub fn is_sensitive(self) -> bool {
        use SpanKind::*;
        matches!(self, WordWithCard | Card | Phone | Email | Iban | Jwt | Secret)
    }
}

/// Returns the byte ranges of the units that are tokenized independently: words, and whole cards,
/// phones, emails, UUIDs, dates, decimals and runs of emoji. The text between them is never changed.
/// It includes the constant prefix of an opaque value.
pub fn split_words(text: &str) -> impl Iterator<Item = Range<usize>> {
    split_spans(text).map(|(range, _)| range)
}

pub fn split_spans(text: &str) -> Spans<'_> {
    split_versioned_spans(text, Version::CURRENT)
}

pub fn split_versioned_spans(text: &str, version: Version) -> Spans<'_> {
    let has_at_sign = memchr::memchr(b'@', text.as_bytes()).is_some();
    Spans { text, version, has_at_sign, position: 0, symbols_end: 0, next_jwt_start: 0 }
}

/// Iterates over the spans of a text, each with its kind.
pub struct Spans<'t> {
    text: &'t str,
    version: Version,
    /// Whether any word can be part of an email address.
    pub has_at_sign: bool,
    /// Where the last span ended, other than a run of symbols.
    position: usize,
    /// Where the last run of symbols ended. To the span after it, that run is punctuation.
    symbols_end: usize,
    next_jwt_start: usize,
}

impl Spans<'_> {
    /// Continues after a word that ends at `index`, which the caller has tokenized.
    #[inline]
    pub fn skip_until(&mut self, index: usize) {
        self.position = index;
    }
}

impl Iterator for Spans<'_> {
    type Item = (Range<usize>, SpanKind);

    fn next(&mut self) -> Option<Self::Item> {
        let text = self.text;
        let is_start = |character: char| character.is_alphanumeric() || is_symbol(character);
        let start = loop {
            let search_start = self.position.max(self.symbols_end);
            let start = search_start + text[search_start..].find(is_start)?;
            let rest = &text[start..];
            match match_constant_prefix(rest, self.version) {
                Some(length) if !self.has_at_sign || match_email(rest).is_none() => {
                    self.position = start + length
                }
                _ => break start,
            }
        };
        let rest = &text[start..];
        if rest.starts_with(is_symbol) {
            self.symbols_end = start + get_prefix(rest, is_symbol).len();
            return Some((start..self.symbols_end, SpanKind::Symbols));
        }
        let preceding = &text.as_bytes()[self.position..start];
        let email_length = self.has_at_sign.then(|| match_email(rest)).flatten();
        if email_length.is_none()
            && matches!(preceding, [.., b'+'] | [.., b'+', b'(' | b' '])
            && let Some(length) = match_phone_digits(rest, true, self.version)
        {
            self.position = start + length;
            let plus_index = text[..start].rfind('+')?;
            return Some((plus_index..self.position, SpanKind::Phone));
        }
        if email_length.is_none() && start >= self.next_jwt_start {
            match jwt::match_jwt(rest) {
                Ok(length) => {
                    self.position = start + length;
                    return Some((start..self.position, SpanKind::Jwt));
                }
                Err(length) => self.next_jwt_start = start + length,
            }
        }
        let is_after_dot = preceding == b"." && self.position > 0;
        let (length, kind) = match email_length {
            Some(length) => (length, SpanKind::Email),
            None => match_span(rest, is_after_dot, self.version),
        };
        self.position = start + length;
        Some((start..self.position, kind))
    }
}

/// Whether `text` is a UUID.
pub fn is_uuid(text: &str) -> bool {
    text.len() == UUID_SHAPE.len() && starts_with_uuid(text)
}

/// Splits `email` before its top-level domain, which a token keeps.
pub fn split_email(email: &str) -> (&str, &str) {
    email.split_at(email.rfind('.').unwrap_or(email.len()))
}

/// Iterates over the words of `text` without the detectors, each with its kind and the punctuation
/// that follows it. The first word may be empty.
pub fn split_plain_words(mut text: &str) -> impl Iterator<Item = (&str, SpanKind, &str)> {
    std::iter::from_fn(move || {
        let word = get_word((!text.is_empty()).then_some(text)?);
        let separator = get_prefix(&text[word.len()..], |symbol| !symbol.is_alphanumeric());
        text = &text[word.len() + separator.len()..];
        let is_integer = count_digits(word) == word.len();
        Some((word, if is_integer { SpanKind::Integer } else { SpanKind::Word }, separator))
    })
}

/// Splits `word` into runs of ASCII digits and runs of other characters.
pub fn split_at_digits(mut word: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let is_digit = word.chars().next()?.is_ascii_digit();
        let run = get_prefix(word, |character| character.is_ascii_digit() == is_digit);
        word = &word[run.len()..];
        Some(run)
    })
}

/// Whether `text` starts with a UUID. It has no branch per byte, so it is vectorized.
fn starts_with_uuid(text: &str) -> bool {
    let Some(bytes) = text.as_bytes().first_chunk::<{ UUID_SHAPE.len() }>() else {
        return false;
    };
    let hex_count: u8 = bytes.iter().map(|byte| u8::from(byte.is_ascii_hexdigit())).sum();
    usize::from(hex_count) == UUID_DIGIT_COUNT
        && [8, 13, 18, 23].iter().all(|&index| bytes[index] == b'-')
}

/// Whether `text` starts with `shape`, in which `0` is a digit.
pub fn has_shape(text: &str, shape: &str) -> bool {
    has_separated_shape(text, shape, b'-')
}

fn has_separated_shape(text: &str, shape: &str, separator: u8) -> bool {
    text.len() >= shape.len()
        && text.bytes().zip(shape.bytes()).all(|(byte, expected)| match expected {
            b'0' => byte.is_ascii_digit(),
            b'-' => byte == separator,
            _ => byte == expected,
        })
}

pub fn is_word_end(text: &str, index: usize) -> bool {
    !text[index..].starts_with(char::is_alphanumeric)
}

fn count_digits(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_digit).count()
}

#[inline]
fn get_prefix(text: &str, is_member: impl Fn(char) -> bool) -> &str {
    &text[..text.find(|character| !is_member(character)).unwrap_or(text.len())]
}

/// Returns the alphanumeric characters that start `text`.
#[inline]
fn get_word(text: &str) -> &str {
    // Without a branch per range, which would be mispredicted.
    let is_alphanumeric =
        |byte: u8| (byte.wrapping_sub(b'0') < 10) | ((byte | 0x20).wrapping_sub(b'a') < 26);
    let length = text.bytes().take_while(|&byte| is_alphanumeric(byte)).count();
    match text.as_bytes().get(length) {
        Some(0x80..) => get_prefix(text, char::is_alphanumeric),
        _ => &text[..length],
    }
}

/// Matches the span that starts `text`, whose first character is alphanumeric.
fn match_span(text: &str, is_after_dot: bool, version: Version) -> (usize, SpanKind) {
    let word = get_word(text);
    if word.len() == 8 && starts_with_uuid(text) && is_word_end(text, UUID_SHAPE.len()) {
        return (UUID_SHAPE.len(), SpanKind::Uuid);
    }
    if word.bytes().fold(true, |is_number, byte| is_number & byte.is_ascii_digit()) {
        return match_number(text, word, is_after_dot, version);
    }
    if let Some(length) = match_secret(text, word) {
        return (length, SpanKind::Secret);
    }
    if let Some(length) =
        match_iban(text, word).or_else(|| match_informal_iban(text, word, version))
    {
        return (length, SpanKind::Iban);
    }
    let has_card = word.len() > 14
        && !is_hex_word(word)
        && word
            .split(|character: char| !character.is_ascii_digit())
            .any(|digits| find_brand_prefix_length(digits, false).is_some());
    (word.len(), if has_card { SpanKind::WordWithCard } else { SpanKind::Word })
}

/// Matches the span that starts `text`, whose first word is `digits`.
fn match_number(
    text: &str,
    digits: &str,
    is_after_dot: bool,
    version: Version,
) -> (usize, SpanKind) {
    if find_brand_prefix_length(digits, false).is_some() {
        return (digits.len(), SpanKind::Card);
    }
    let is_whole = |length| is_word_end(text, length);
    // Every shape below has a digit within 10 bytes after its first group.
    let rest = &text.as_bytes()[digits.len()..];
    let has_groups = rest.iter().take(10).any(u8::is_ascii_digit);
    let has_group_spans = has_groups && version >= Version::V5;
    if has_groups {
        let time_length = DateTime::parse(text).map(|it| it.length).filter(|&it| is_whole(it));
        // A time does not start a longer run, such as a MAC address.
        let run_length = has_group_spans.then(|| match_colon_groups(text)).flatten();
        if let Some(length) = run_length.filter(|_| run_length > time_length) {
            return (length, SpanKind::IntegerGroups);
        }
        if let Some(length) = time_length {
            return (length, SpanKind::DateTime);
        }
        if let Some(span) = match_grouped_card(text).or_else(|| match_irregular_card(text)) {
            return span;
        }
        if let Some(shape) =
            NATIONAL_SHAPES.iter().find(|shape| has_shape(text, shape) && is_whole(shape.len()))
        {
            return (shape.len(), SpanKind::Phone);
        }
    }
    if digits.len() > 1
        && let Some(length) =
            text.starts_with('0').then(|| match_phone_digits(text, false, version)).flatten()
    {
        return (length, SpanKind::Phone);
    }
    if !is_after_dot
        && has_shape(&text[digits.len()..], ".0")
        && let Some(dotted) = match_dotted_digits(text)
    {
        if is_whole(dotted.len()) && dotted.parse::<Ipv4Addr>().is_ok() {
            return (dotted.len(), SpanKind::Ipv4);
        }
        if is_whole(dotted.len()) && !dotted[digits.len() + 1..].contains('.') {
            return (dotted.len(), SpanKind::Decimal);
        }
    }
    match has_group_spans.then(|| match_date_groups(text)).flatten() {
        Some(length) if LocalDate::parse(text).is_some() => (length, SpanKind::LocalDate),
        Some(length) => (length, SpanKind::IntegerGroups),
        None => (digits.len(), SpanKind::Integer),
    }
}

/// Returns the run of digits and dots that starts `text`, without its last dots, if it has at most
/// four groups between single dots. It reads no further, so a long run takes linear time.
fn match_dotted_digits(text: &str) -> Option<&str> {
    let mut length = count_digits(text);
    for _ in 1..4 {
        if has_shape(&text[length..], ".0") {
            length += 1 + count_digits(&text[length + 1..]);
        }
    }
    (!has_shape(text[length..].trim_start_matches('.'), "0")).then(|| &text[..length])
}

fn match_grouped_card(text: &str) -> Option<(usize, SpanKind)> {
    let separator = *text.as_bytes().get(4).filter(|byte| b" -.".contains(byte))?;
    let is_match = |shape: &&&str| {
        has_separated_shape(text, shape, separator) && is_word_end(text, shape.len())
    };
    let is_card = |shape: &str| {
        let digits: String = text[..shape.len()].chars().filter(char::is_ascii_digit).collect();
        find_brand_prefix_length(&digits, true).is_some()
    };
    match CARD_SHAPES.iter().chain([&LONG_CARD_SHAPE]).filter(is_match).find(|shape| is_card(shape))
    {
        Some(shape) => Some((shape.len(), SpanKind::Card)),
        // In `2024 4111 1111 1111 1111`, the card starts at the second group.
        None if has_separated_shape(text, "0000-0000-0000-0000-0000", separator) => None,
        None => {
            CARD_SHAPES.iter().find(is_match).map(|shape| (shape.len(), SpanKind::GroupedDigits))
        }
    }
}

/// Matches a card of three or more groups of any lengths, between any of the usual separators.
fn match_irregular_card(text: &str) -> Option<(usize, SpanKind)> {
    if count_digits(text) != 4 || !matches!(text.as_bytes()[0], b'2'..=b'6') {
        return None;
    }
    let (mut digits, mut position) = (String::new(), 0);
    for group_count in 1.. {
        let group = &text[position..position + count_digits(&text[position..])];
        if !(2..=8).contains(&group.len()) || digits.len() + group.len() > 16 {
            break;
        }
        digits.push_str(group);
        position += group.len();
        if group_count >= 3
            && is_word_end(text, position)
            && find_brand_prefix_length(&digits, false).is_some()
        {
            return Some((position, SpanKind::Card));
        }
        let separator = get_prefix(&text[position..], |symbol| CARD_SEPARATORS.contains(symbol));
        if !(1..=3).contains(&separator.chars().take(4).count()) {
            break;
        }
        position += separator.len();
    }
    None
}

/// Matches the digit groups of a phone number: after a `+`, or from its leading zero.
fn match_phone_digits(text: &str, is_after_plus: bool, version: Version) -> Option<usize> {
    let is_international = is_after_plus || text.starts_with("00");
    let mut digits = String::new();
    let (mut position, mut group_count, mut matched_length) = (0, 0, None);
    loop {
        let group = &text[position..position + count_digits(&text[position..])];
        if group.is_empty() || digits.len() + group.len() > MAX_PHONE_DIGIT_COUNT {
            return matched_length;
        }
        digits.push_str(group);
        (position, group_count) = (position + group.len(), group_count + 1);
        let significant = digits.trim_start_matches('0');
        let is_complete = match (is_after_plus, digits.len() - significant.len()) {
            (true, 0) | (false, 2) => is_complete_mobile_number(significant),
            (false, 1) => significant.len() == 10 || (significant.len() == 9 && group_count > 2),
            _ => return None,
        };
        let is_plausible = is_complete
            || (is_after_plus && digits.len() >= 8)
            || (group_count > 1 && (10..=11).contains(&significant.len()));
        if is_plausible && is_word_end(text, position) {
            matched_length = Some(position);
            if is_complete || (is_international && group_count == 1) {
                return matched_length;
            }
        }
        // A slash follows an area code, as in `0151/12345678`.
        let allows_slash = version >= Version::V5
            && group_count == 1 + usize::from(is_international)
            && (3..=5).contains(&group.len());
        let separator = get_prefix(&text[position..], |symbol| {
            " -.()\u{a0}\u{202f}\u{2011}\u{2013}".contains(symbol)
                || (allows_slash && symbol == '/')
        });
        // `+51.50735` is a decimal, and `01.02.2024 10` is a date.
        let is_decimal =
            separator == "." && group_count == 1 && count_digits(&text[position + 1..]) > 3;
        let is_date =
            !is_international && group_count == 3 && digits.len() == 8 && group.len() == 4;
        if !(1..=3).contains(&separator.chars().count()) || is_decimal || is_date {
            return matched_length;
        }
        position += separator.len();
    }
}

fn match_email(text: &str) -> Option<usize> {
    let is_local = |character: char| character.is_alphanumeric() || "._%+-'".contains(character);
    let mut characters = text.char_indices().take(MAX_LOCAL_PART_LENGTH);
    let (at_index, '@') = characters.find(|(_, character)| !is_local(*character))? else {
        return None;
    };
    let domain = get_prefix(&text[at_index + 1..], |symbol| {
        symbol.is_alphanumeric() || ".-".contains(symbol)
    });
    // The address ends at its last alphabetic label, as in `ann@example.test-2`.
    let mut labels = domain.rmatch_indices('.').filter(|(index, _)| *index > 0);
    labels.find_map(|(dot_index, _)| {
        let label = get_prefix(&domain[dot_index + 1..], char::is_alphanumeric);
        (label.len() >= 2 && label.chars().all(char::is_alphabetic))
            .then_some(at_index + 1 + dot_index + 1 + label.len())
    })
}

fn match_secret(text: &str, word: &str) -> Option<usize> {
    if !text.starts_with('A') && !matches!(text.as_bytes().get(word.len()), Some(b'_' | b'-')) {
        return None;
    }
    let prefix = SECRET_PREFIXES.iter().find(|prefix| text.starts_with(**prefix))?;
    if prefix.ends_with("IA") {
        return (get_prefix(text, char::is_alphanumeric).len() == AWS_KEY_LENGTH)
            .then_some(AWS_KEY_LENGTH);
    }
    let secret = get_prefix(text, |symbol| symbol.is_alphanumeric() || "_-".contains(symbol));
    (secret.len() >= MIN_SECRET_LENGTH).then_some(secret.len())
}

/// Matches an IBAN, in one word or in groups of four, that starts with `word`.
fn match_iban(text: &str, word: &str) -> Option<usize> {
    let [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', ..] = word.as_bytes() else {
        return None;
    };
    if find_iban_length(&word[..2]).is_none() || !(2..=98).contains(&word[2..4].parse::<u8>().ok()?)
    {
        return None;
    }
    let (mut length, mut symbol_count) = (0, 0);
    for group in text[..text.floor_char_boundary(MAX_IBAN_LENGTH)]
        .split(' ')
        .map(|group| get_prefix(group, char::is_alphanumeric))
    {
        if group.is_empty() || !group.bytes().all(|byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9'))
        {
            break;
        }
        (length, symbol_count) = (length + group.len(), symbol_count + group.len());
        if (15..=34).contains(&symbol_count) && compute_iban_remainder(&text[..length]) == 1 {
            return Some(length);
        }
        if group.len() != 4 || !text[length..].starts_with(' ') {
            break;
        }
        length += 1;
    }
    None
}

fn find_iban_length(country: &str) -> Option<usize> {
    IBAN_FORMATS.split(' ').find(|format| format[..2].eq_ignore_ascii_case(country))?[2..]
        .parse()
        .ok()
}

/// Matches an IBAN in any letter case, with spaces or hyphens between any groups. Identifiers have
/// such shapes too, so it needs its country's length.
fn match_informal_iban(text: &str, word: &str, version: Version) -> Option<usize> {
    let [first, second, b'0'..=b'9', b'0'..=b'9', account @ ..] = word.as_bytes() else {
        return None;
    };
    let is_hash = is_hex_word(word) && !account.iter().all(u8::is_ascii_digit);
    if version < Version::V5
        || !first.is_ascii_alphabetic()
        || !second.is_ascii_alphabetic()
        || is_hash
    {
        return None;
    }
    word[2..4].parse().ok().filter(|check: &u8| (2..=98).contains(check))?;
    let (mut missing_count, mut length) = (find_iban_length(&word[..2])?, 0);
    loop {
        let group = get_word(&text[length..]);
        missing_count = missing_count.checked_sub(group.len()).filter(|_| group.is_ascii())?;
        length += group.len();
        if missing_count == 0 {
            return (compute_iban_remainder(&text[..length]) == 1).then_some(length);
        }
        length += (!group.is_empty() && text[length..].starts_with([' ', '-'])).then_some(1)?;
    }
}
