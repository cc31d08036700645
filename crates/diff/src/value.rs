//! The tree into which every format is decoded.

use std::borrow::Cow;
use std::fmt;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A key and its value.
pub(crate) type Member<'a> = (Cow<'a, str>, Value<'a>);

/// The first key of an object in which the order of the members that are no attributes has a meaning.
pub(crate) const ORDERED_KEY: &str = "(ordered)";

/// A decoded value. `==` compares spelling and order too, so it implies equivalence.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Value<'a> {
    Null,
    Bool(bool),
    /// The number as written, so that no precision is lost.
    Number(Cow<'a, str>),
    String(Cow<'a, str>),
    Binary(&'a [u8]),
    Array(Vec<Value<'a>>),
    /// Members in their original order, duplicate keys included.
    Object(Vec<Member<'a>>),
}

impl<'a> Value<'a> {
    pub(crate) fn from_bytes(bytes: &'a [u8]) -> Self {
        std::str::from_utf8(bytes).map_or(Self::Binary(bytes), |text| Self::String(text.into()))
    }

    /// The text of a number or string.
    pub(crate) fn as_text(&self) -> Option<&str> {
        match self {
            Self::Number(text) | Self::String(text) => Some(text),
            _ => None,
        }
    }

    /// Returns a hash that does not depend on the order of members or elements.
    pub(crate) fn compute_hash(&self) -> u64 {
        match self {
            Self::Null => 0,
            Self::Bool(value) => 1 + u64::from(*value),
            Self::Number(text) => Decimal::parse(text).map_or_else(
                || xxh3_64(text.as_bytes()),
                |number| xxh3_64_with_seed(&number.digits, number.to_seed()),
            ),
            Self::String(text) => xxh3_64_with_seed(text.as_bytes(), u64::MAX / 3),
            Self::Binary(bytes) => xxh3_64(bytes),
            Self::Array(elements) => elements.iter().fold(3, |sum: u64, element| {
                sum.wrapping_add(xxh3_64(&element.compute_hash().to_le_bytes()))
            }),
            Self::Object(members) => members.iter().fold(4, |sum: u64, (key, value)| {
                sum.wrapping_add(xxh3_64_with_seed(key.as_bytes(), value.compute_hash()))
            }),
        }
    }

    /// Returns a hash of each member, or of the whole value if it is no object.
    pub(crate) fn list_features(&self) -> Vec<u64> {
        let Self::Object(members) = self else {
            return vec![self.compute_hash()];
        };
        members
            .iter()
            .map(|(key, value)| xxh3_64_with_seed(key.as_bytes(), value.compute_hash()))
            .collect()
    }

    /// Estimates how much two values differ, without aligning arrays. Texts of one length are nearer
    /// than others, because masking keeps lengths.
    pub(crate) fn estimate_distance(&self, other: &Self) -> usize {
        match (self, other) {
            (Self::Array(left), Self::Array(right)) => {
                let pairs = left.iter().zip(right);
                pairs.map(|(left, right)| left.estimate_distance(right)).sum::<usize>()
                    + 2 * left.len().abs_diff(right.len())
            }
            (Self::Object(left), Self::Object(right)) => {
                let distances = left.iter().enumerate().map(|(index, (key, value))| {
                    // Members usually have the same order, so the search starts nearby.
                    let nearby = right.iter().skip(index).chain(right).take(64);
                    let counterpart = nearby.into_iter().find(|member| member.0 == *key);
                    let counterpart = counterpart
                        .or_else(|| right.get(index).filter(|member| member.0.len() == key.len()));
                    counterpart.map_or(2, |member| value.estimate_distance(&member.1))
                });
                distances.sum::<usize>() + 2 * right.len().saturating_sub(left.len())
            }
            _ if self == other => 0,
            _ => 2 - usize::from(self.as_text().map(str::len) == other.as_text().map(str::len)),
        }
    }
}

/// Compact JSON, except that binary data is summarized.
impl fmt::Display for Value<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quote = |text: &str| serde_json::Value::from(text);
        let get_separator = |index| if index == 0 { "" } else { "," };
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Bool(value) => value.fmt(formatter),
            Self::Number(text) => formatter.write_str(text),
            Self::String(text) => quote(text).fmt(formatter),
            Self::Binary(bytes) => {
                write!(formatter, "({} bytes, hash {:016x})", bytes.len(), xxh3_64(bytes))
            }
            Self::Array(elements) => {
                formatter.write_str("[")?;
                for (index, element) in elements.iter().enumerate() {
                    write!(formatter, "{}{element}", get_separator(index))?;
                }
                formatter.write_str("]")
            }
            Self::Object(members) => {
                formatter.write_str("{")?;
                let members = members.iter().filter(|member| member.0 != ORDERED_KEY);
                for (index, (key, value)) in members.enumerate() {
                    write!(formatter, "{}{}:{value}", get_separator(index), quote(key))?;
                }
                formatter.write_str("}")
            }
        }
    }
}

/// An exact decimal number: `digits` times ten to the power of `exponent`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Decimal {
    is_negative: bool,
    /// ASCII digits without leading or trailing zeros. Empty for zero.
    digits: Vec<u8>,
    exponent: i64,
}

impl Decimal {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let all_digits = integer.bytes().chain(fraction.bytes());
        if integer.is_empty() || !all_digits.clone().all(|byte| byte.is_ascii_digit()) {
            return None;
        }
        let mut exponent = exponent.parse::<i64>().ok()?.checked_sub(fraction.len() as i64)?;
        let mut digits: Vec<_> = all_digits.skip_while(|&digit| digit == b'0').collect();
        while digits.pop_if(|digit| *digit == b'0').is_some() {
            exponent = exponent.checked_add(1)?;
        }
        if digits.is_empty() {
            return Some(Self::default());
        }
        Some(Self { is_negative: text.starts_with('-'), digits, exponent })
    }

    /// The significant digits, which are the same for an amount in pounds and in pence.
    pub(crate) fn digits(&self) -> &[u8] {
        &self.digits
    }

    /// Returns `self - other`, or `None` if that needs more than 38 digits.
    pub(crate) fn subtract(&self, other: &Self) -> Option<Self> {
        let exponent = self.exponent.min(other.exponent);
        let difference = self.scale_to(exponent)?.checked_sub(other.scale_to(exponent)?)?;
        Self::parse(&format!("{difference}e{exponent}"))
    }

    /// The nearest floating-point number to the absolute value.
    pub(crate) fn magnitude(&self) -> f64 {
        let text = format!("0{}e{}", String::from_utf8_lossy(&self.digits), self.exponent);
        text.parse().unwrap_or(f64::INFINITY)
    }

    fn scale_to(&self, exponent: i64) -> Option<i128> {
        let factor = 10_i128.checked_pow(self.exponent.checked_sub(exponent)?.try_into().ok()?)?;
        let integer = self.digits.iter().try_fold(0_i128, |sum, digit| {
            sum.checked_mul(10)?.checked_add((digit - b'0').into())
        })?;
        integer.checked_mul(if self.is_negative { -factor } else { factor })
    }

    /// XXH3 combines a short input and its seed by XOR, so small seeds would make 101 and 1070 collide.
    fn to_seed(&self) -> u64 {
        xxh3_64(&(self.exponent << 1 | i64::from(self.is_negative)).to_le_bytes())
    }
}

/// Whether two numbers have the same exact value, however they are written.
pub(crate) fn are_numbers_equal(left: &str, right: &str) -> bool {
    let is_canonical = |text: &str| !text.starts_with('0') && is_digits(text);
    if left == right || (is_canonical(left) && is_canonical(right)) {
        return left == right;
    }
    Decimal::parse(left).is_some_and(|left| Some(left) == Decimal::parse(right))
}

/// Whether `text` is one or more ASCII digits.
pub(crate) fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
