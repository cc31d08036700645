//! Recognizes generated values by their shape.

use shadowtee_masking::is_uuid;

use super::FieldName;
use crate::timestamp::Time;
use crate::value::is_digits;

/// A shadow sequence starts at least this far above production's.
const MIN_SHADOW_OFFSET: u64 = 1_000_000;

/// A kind of value that differs between two executions of the same request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Generated {
    /// An integer from a sequence.
    Serial,
    Uuid,
    /// Random text, or a digest of something generated.
    Token,
    /// A time in text.
    Time,
    /// Unix time as a number, with this many units per second.
    UnixTime(u64),
}

impl Generated {
    /// Classifies `actual`, which a side has where its reference has `reference`.
    pub(crate) fn classify(name: FieldName, reference: &str, actual: &str) -> Option<Self> {
        if Time::parse(actual).is_some() {
            return Some(Self::Time);
        }
        if is_uuid(actual) {
            return (reference.len() == actual.len()).then_some(Self::Uuid);
        }
        if actual.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') {
            return Self::classify_number(name, reference, actual);
        }
        (looks_random(actual) && have_similar_lengths(reference, actual)).then_some(Self::Token)
    }

    fn classify_number(name: FieldName, reference: &str, actual: &str) -> Option<Self> {
        if name.is_quantity() {
            return None;
        }
        let get_integer_length = |text: &str| text.find('.').unwrap_or(text.len());
        let lengths = (get_integer_length(reference), get_integer_length(actual));
        if name.is_time() && lengths.0 == lengths.1 {
            let unit_count = 10_u64.checked_pow(lengths.1.checked_sub(10)? as u32)?;
            let seconds = actual.parse::<f64>().ok()? / unit_count as f64;
            return (1.5e9..4e9).contains(&seconds).then_some(Self::UnixTime(unit_count));
        }
        let (reference, actual) = (reference.parse::<u64>().ok()?, actual.parse::<u64>().ok()?);
        // Masking keeps the number of digits, so it cannot be what made the value longer.
        let is_far = reference.abs_diff(actual) >= MIN_SHADOW_OFFSET;
        (is_far && (name.is_identifier() || lengths.1 > lengths.0)).then_some(Self::Serial)
    }

    /// Whether later requests can contain the value.
    pub(crate) fn is_identifier(self) -> bool {
        matches!(self, Self::Serial | Self::Uuid | Self::Token)
    }

    /// Whether `candidate` is the same kind of value as `control`.
    pub(crate) fn accepts(self, control: &str, candidate: &str, tolerance_seconds: u64) -> bool {
        match self {
            _ if control == candidate => true,
            Self::Serial => match (control.parse::<u64>(), candidate.parse::<u64>()) {
                // Sequences run in step. Integers made from a clock or at random do not.
                (Ok(left), Ok(right)) => {
                    left.abs_diff(right) < MIN_SHADOW_OFFSET.min(left / 2).max(1000)
                        || (control.len().abs_diff(candidate.len()) <= 3 && candidate.len() > 12)
                }
                _ => false,
            },
            Self::Uuid => is_uuid(candidate),
            Self::Token => {
                have_similar_lengths(control, candidate)
                    && candidate.contains(' ') == control.contains(' ')
            }
            Self::Time => Time::parse(control)
                .zip(Time::parse(candidate))
                .is_some_and(|(left, right)| left.is_near(right, tolerance_seconds)),
            Self::UnixTime(unit_count) => {
                match (control.parse::<f64>(), candidate.parse::<f64>()) {
                    (Ok(left), Ok(right)) => {
                        (left - right).abs() / unit_count as f64 <= tolerance_seconds as f64
                    }
                    _ => false,
                }
            }
        }
    }
}

fn have_similar_lengths(left: &str, right: &str) -> bool {
    left.len().abs_diff(right.len()) <= left.len() / 4
}

/// Whether `text` has only the characters of base64, a signed value or a password hash.
pub(crate) fn is_opaque(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+/=_-.$:,%|~\"".contains(&byte))
        && !text.contains("://")
}

/// Whether `text` changes between digits, upper case and lower case too often to be words.
pub(crate) fn looks_random(text: &str) -> bool {
    if text.len() < 16 || !is_opaque(text) {
        return false;
    }
    let changes = text.as_bytes().windows(2).filter(|pair| {
        // The digits, the upper-case letters and the lower-case letters are in separate blocks.
        pair.iter().all(u8::is_ascii_alphanumeric) && pair[0] >> 5 != pair[1] >> 5
    });
    let has_digit = text.bytes().any(|byte| byte.is_ascii_digit());
    let min_change_count = if has_digit { (text.len() / 8).max(4) } else { text.len() * 2 / 5 };
    changes.count() >= min_change_count || is_uuid(text)
}

/// Whether two values differ in enough positions to be independent random draws.
pub(crate) fn are_independent(left: &str, right: &str) -> bool {
    let difference_count = left.bytes().zip(right.bytes()).filter(|(left, right)| left != right);
    let is_word = |text: &str| {
        text.len() < 16
            && text.bytes().skip(1).all(|byte| matches!(byte, b'a'..=b'z' | b'_' | b'-'))
    };
    left.len() == right.len()
        && left.len() >= 4
        && difference_count.count() * 3 >= left.len()
        && is_opaque(left)
        && is_opaque(right)
        && !(is_word(left) && is_word(right))
}

/// Whether an object's key is data rather than the name of a field.
pub(crate) fn is_identifier_key(key: &str) -> bool {
    let is_camel_case = || {
        key.bytes().all(|byte| byte.is_ascii_alphabetic())
            && !key.as_bytes().windows(2).any(|pair| pair.iter().all(u8::is_ascii_uppercase))
    };
    is_digits(key)
        || (looks_random(key) && !is_camel_case())
        || key.rfind('@').is_some_and(|index| index > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_of_many_short_words_is_no_identifier_key() {
        assert!(!is_identifier_key("unitPriceWithTax") && !is_identifier_key("addPaymentToOrder"));
        assert!(is_identifier_key("qWeRTyUiOpAsDfGh") && is_identifier_key("a1B2c3D4e5F6g7H8"));
    }
}
