//! Finds the spans that are tokenized even in a kept value. This needs no key.
//!
//! A span is sensitive by its own shape, as a card is, or by its context, as the value in
//! `phone=4155552671` is. Either way it gets the token that it has in a tokenized value.

mod encoded;

use std::ops::Range;

pub use encoded::decode_word;
use encoded::{MIN_ENCODED_LENGTH, find_sensitive_runs};

use crate::names::{NameClass, classify_name};
use crate::policy::Version;
use crate::sensitivity::is_listed;
use crate::token::{SpanKind, is_uuid, split_versioned_spans};

const MIN_CREDENTIAL_LENGTH: usize = 16;
const MIN_PHONE_DIGIT_COUNT: usize = 7;
const MAX_PHONE_LENGTH: usize = 30;
/// Words after which a number is a phone number or a national ID.
const CUE_WORDS: &[&str] =
    &["call", "cell", "fax", "mobile", "phone", "sms", "ssn", "tel", "telephone", "whatsapp"];
/// The most bytes between a cue word and its number, as in `call me back on 4155552671`.
const MAX_CUE_DISTANCE: usize = 16;
const MAX_LABEL_LENGTH: usize = 32;
const MAX_USER_INFO_LENGTH: usize = 256;
const PASSWORD_HASH_PREFIXES: &[&str] =
    &["$2a$", "$2b$", "$2y$", "$5$", "$6$", "$argon2", "$pbkdf2", "$scrypt$"];

/// What one byte contributes to [`may_be_sensitive`].
#[derive(Clone, Copy)]
struct ByteClass {
    weight: u8,
    /// All ones for a letter, digit, `_` or `-`, and otherwise zero.
    run_mask: u8,
}

static BYTE_CLASSES: [ByteClass; 256] = {
    let (mut classes, mut byte) = ([ByteClass { weight: 0, run_mask: 0 }; 256], 0_u8);
    while byte < 0x80 {
        let (weight, run_mask) = match byte {
            b'0'..=b'9' => (1, 0xff),
            b'a'..=b'z' | b'A'..=b'Z' | b'_' | b'-' => (0, 0xff),
            b'@' | b'%' | b'&' | b'\\' | b'=' | b':' | b'$' => (MIN_PHONE_DIGIT_COUNT as u8, 0),
            _ => (0, 0),
        };
        classes[byte as usize] = ByteClass { weight, run_mask };
        byte += 1;
    }
    classes
};

/// A quick test that is true for every text with a sensitive span: it has 7 digits, a long word,
/// or the punctuation of an email address, an escape, a label or a password hash.
#[inline]
pub fn may_be_sensitive(text: &str) -> bool {
    if text.len() < "pin=1".len() || is_uuid(text) {
        return false;
    }
    // It has no branch per byte. `long_run_flags` gets bit 4 once a run reaches its threshold.
    let (mut weight, mut run_length, mut long_run_flags) = (0, 0_usize, 0);
    for byte in text.bytes() {
        let class = BYTE_CLASSES[usize::from(byte)];
        weight += usize::from(class.weight);
        run_length = (run_length + 1) & usize::from(class.run_mask);
        long_run_flags |= run_length + 16 - MIN_ENCODED_LENGTH;
    }
    weight >= MIN_PHONE_DIGIT_COUNT || long_run_flags >= 16
}

/// Whether a detector finds a card, email, phone, IBAN or credential in `text`.
pub fn has_sensitive_value(text: &str) -> bool {
    may_be_sensitive(text) && find_sensitive_spans(text, Version::CURRENT).next().is_some()
}

/// Whether a text was itself decompressed. It is not decompressed again, which bounds the work.
#[derive(Clone, Copy, PartialEq)]
enum Nesting {
    Outer,
    Inner,
}

/// Iterates over the sensitive spans of `text`.
pub fn find_sensitive_spans(
    text: &str,
    version: Version,
) -> impl Iterator<Item = (Range<usize>, SpanKind)> {
    find_spans(text, Nesting::Outer, version)
}

fn find_spans(
    text: &str,
    nesting: Nesting,
    version: Version,
) -> impl Iterator<Item = (Range<usize>, SpanKind)> {
    let mut marked = find_marked_value(text, 0, version);
    let mut runs = find_sensitive_runs(text, nesting, version).peekable();
    let (mut cue_end, mut sensitive_end) = (None, 0);
    split_versioned_spans(text, version).filter(move |(range, kind)| {
        while let Some(passed) = marked.as_ref().filter(|value| value.end <= range.start) {
            marked = find_marked_value(text, passed.end, version);
        }
        while runs.next_if(|run| run.end <= range.start).is_some() {}
        let span = &text[range.clone()];
        if *kind == SpanKind::Word {
            if CUE_WORDS.iter().any(|cue| cue.eq_ignore_ascii_case(span)) {
                cue_end = Some(range.end);
            } else if span.eq_ignore_ascii_case("bearer") {
                sensitive_end = range.end + match_bearer_token(&text[range.end..]);
                return false;
            }
        } else if matches!(
            kind,
            SpanKind::Integer | SpanKind::Decimal | SpanKind::IntegerGroups | SpanKind::LocalDate
        ) && cue_end.is_some_and(|end| range.start - end <= MAX_CUE_DISTANCE)
        {
            sensitive_end = sensitive_end.max(range.start + match_phone(&text[range.start..]));
        }
        kind.is_sensitive()
            || range.start < sensitive_end
            || (marked.as_ref().is_some_and(|value| value.start < range.end)
                && (version < Version::V5 || !is_tag_name(text, range)))
            || runs.peek().is_some_and(|run| run.start < range.end)
            || (*kind == SpanKind::Word
                && decode_word(span).is_some_and(|decoded| {
                    may_be_sensitive(&decoded)
                        && find_spans(&decoded, nesting, version).next().is_some()
                }))
    })
}

/// Whether the word at `range` names an HTML element, as it does in `Password:</label><input>`.
fn is_tag_name(text: &str, range: &Range<usize>) -> bool {
    const NAMES: &str = "a b br button code dd div dl dt em fieldset form h1 h2 h3 h4 h5 h6 i input \
        label legend li p select small span strong table tbody td textarea th thead tr ul";
    let before = &text[..range.start];
    (before.ends_with('<') || before.ends_with("</")) && is_listed(NAMES, &text[range.clone()])
}

/// Returns the length of the space and the credential that start `text`, or 0.
fn match_bearer_token(text: &str) -> usize {
    let is_member = |byte: &u8| byte.is_ascii_alphanumeric() || b"-._~+/".contains(byte);
    let token = text.strip_prefix(' ').unwrap_or_default();
    let length = token.bytes().take_while(is_member).count();
    let is_parameter = token[length..].starts_with("=\"");
    if length >= MIN_CREDENTIAL_LENGTH && !is_parameter { length + 1 } else { 0 }
}

/// Returns the length of the digit groups that start `text` if they can be a phone number, or 0.
fn match_phone(text: &str) -> usize {
    let is_member = |byte: &u8| byte.is_ascii_digit() || b"+ -.()".contains(byte);
    let length = text.bytes().take(MAX_PHONE_LENGTH).take_while(is_member).count();
    let digit_count = text.bytes().take(length).filter(u8::is_ascii_digit).count();
    if digit_count >= MIN_PHONE_DIGIT_COUNT { length } else { 0 }
}

/// Returns the first range at or after `start` that punctuation marks as sensitive.
fn find_marked_value(text: &str, start: usize, version: Version) -> Option<Range<usize>> {
    let bytes = text.as_bytes();
    (start..text.len()).filter(|&index| b"=:$-".contains(&bytes[index])).find_map(|index| {
        let (before, rest) = text.split_at(index);
        let value = match bytes[index] {
            b'-' => match_private_key(before, rest),
            b'$' => match_password_hash(rest),
            _ => match_user_info(rest)
                .or_else(|| match_labelled_value(before, rest))
                .or_else(|| match_php_member(before, rest).filter(|_| version >= Version::V5)),
        };
        value.filter(|value| !value.is_empty()).map(|value| index + value.start..index + value.end)
    })
}

/// Matches the content of a PEM private key. `text` starts after `-----BEGIN PRIVATE KEY`.
fn match_private_key(before: &str, text: &str) -> Option<Range<usize>> {
    const DASHES: &str = "-----";
    let content = text.strip_prefix(DASHES).filter(|_| before.ends_with("PRIVATE KEY"))?;
    let line = &before[before.floor_char_boundary(before.len().saturating_sub(MAX_LABEL_LENGTH))..];
    let length = line.contains("BEGIN").then(|| content.find(DASHES).unwrap_or(content.len()))?;
    Some(DASHES.len()..DASHES.len() + length)
}

fn match_password_hash(text: &str) -> Option<Range<usize>> {
    let prefix = PASSWORD_HASH_PREFIXES.iter().find(|prefix| text.starts_with(**prefix))?;
    let is_member = |byte: &u8| byte.is_ascii_alphanumeric() || b"$./+=,-".contains(byte);
    let length = text.bytes().take_while(is_member).count();
    (length >= MIN_CREDENTIAL_LENGTH).then_some(prefix.len()..length)
}

/// Matches `user:password` in a `text` that starts with `://user:password@`.
fn match_user_info(text: &str) -> Option<Range<usize>> {
    let authority = text.strip_prefix("://")?.bytes().take(MAX_USER_INFO_LENGTH);
    let (length, end) = authority.enumerate().find(|(_, byte)| b"@/?#\" ".contains(byte))?;
    (end == b'@').then_some(3..3 + length)
}

/// Returns the identifier that ends `label`.
fn get_last_name(label: &str) -> &str {
    let is_member = |byte: &u8| byte.is_ascii_alphanumeric() || b"_-".contains(byte);
    let name_length = label.bytes().rev().take(MAX_LABEL_LENGTH).take_while(is_member).count();
    &label[label.len() - name_length..]
}

/// Matches the value of a sensitive name in PHP's `"NAME";s:LENGTH:"VALUE"`, `"NAME";i:VALUE` or a
/// session's `NAME|s:LENGTH:"VALUE"`. `text` starts at the colon after the letter of the type.
fn match_php_member(before: &str, text: &str) -> Option<Range<usize>> {
    let label = before.strip_suffix(['s', 'i'])?;
    let label = label.strip_suffix("\";").or_else(|| label.strip_suffix('|'))?;
    let digits_end = 1 + text.strip_prefix(':')?.bytes().take_while(u8::is_ascii_digit).count();
    if classify_name(get_last_name(label)) == NameClass::Ordinary {
        return None;
    }
    let Some(value) = text[digits_end..].strip_prefix(":\"") else {
        return before.ends_with('i').then_some(1..digits_end);
    };
    let start = text.len() - value.len();
    Some(start..start + value.floor_char_boundary(text[1..digits_end].parse().ok()?))
}

/// Matches the value after the `=` or `:` that starts `text`, if `before` ends with a sensitive name.
fn match_labelled_value(before: &str, text: &str) -> Option<Range<usize>> {
    const QUOTES: [char; 2] = ['"', '\''];
    let label = before.strip_suffix(QUOTES).unwrap_or(before);
    let label = label.strip_suffix(['\\', ']', ' ']).unwrap_or(label);
    let name = get_last_name(label);
    // Each colon of a time has digits before it.
    if name.bytes().rev().take(2).all(|byte| byte.is_ascii_digit())
        || classify_name(name) == NameClass::Ordinary
    {
        return None;
    }
    let value = text[1..].strip_prefix(' ').unwrap_or(&text[1..]);
    let value = value.strip_prefix('\\').unwrap_or(value);
    let start = text.len() - value.len();
    let length = match value.chars().next()? {
        quote @ ('"' | '\'') => value[1..].find(quote).map_or(value.len(), |index| index + 1),
        '{' | '[' => 0,
        _ => {
            let is_end = |symbol: char| symbol.is_whitespace() || "&;,".contains(symbol);
            let word = &value[..value.find(is_end).unwrap_or(value.len())];
            // `invalid token: expired` is a sentence, and `token: a8f3` is a label and its value.
            let is_sentence = text.starts_with(": ")
                && word.trim_end_matches('.').bytes().all(|byte| byte.is_ascii_lowercase());
            if is_sentence { 0 } else { word.len().max(match_phone(value)) }
        }
    };
    Some(start..start + length)
}

/// Replaces the `\uXXXX` escapes and numeric character references of `@`, `+`, `.`, `-`, letters and
/// digits, which JSON and HTML encoders may write and readers decode. Returns `None` if it has none.
pub fn decode_character_escapes(text: &str) -> Option<String> {
    let (mut decoded, mut copied_length) = (String::new(), 0);
    for index in memchr::memchr2_iter(b'\\', b'&', text.as_bytes()) {
        let rest = &text[index..];
        let escape = match rest.strip_prefix("&#") {
            Some(reference) => {
                reference.bytes().take(8).position(|byte| byte == b';').and_then(|length| {
                    let code = match reference[..length].strip_prefix(['x', 'X']) {
                        Some(digits) => u32::from_str_radix(digits, 16),
                        None => reference[..length].parse(),
                    };
                    Some((code.ok()?, length + 3))
                })
            }
            None => (rest.strip_prefix("\\u").and_then(|digits| digits.get(..4)))
                .and_then(|digits| Some((u32::from_str_radix(digits, 16).ok()?, 6))),
        };
        if let Some((code, length)) = escape
            && let Some(symbol) = char::from_u32(code)
            && (symbol.is_alphanumeric() || "@+.-".contains(symbol))
        {
            decoded.push_str(&text[copied_length..index]);
            decoded.push(symbol);
            copied_length = index + length;
        }
    }
    (copied_length > 0).then(|| decoded + &text[copied_length..])
}
