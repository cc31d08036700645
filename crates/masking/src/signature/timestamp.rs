//! The timestamps that signatures cover.

use serde::Deserialize;
use time::format_description::well_known::Rfc3339;
use time::{Duration, OffsetDateTime};

use super::encoding::{Encoding, decode_base64};

const BASE62_DIGITS: &[u8] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
/// The year 2242. A timestamp is stored unmasked, so a larger number is not accepted as one.
const MAX_UNIX_SECONDS: i64 = 1 << 33;

/// How a time is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TimestampEncoding {
    /// Unix seconds in decimal.
    #[default]
    Seconds,
    /// Unix milliseconds in decimal.
    Milliseconds,
    Rfc3339,
    /// Unix seconds as big-endian bytes.
    Base64url,
    /// Unix seconds.
    Base62,
}

impl TimestampEncoding {
    pub fn is_valid(self, text: &str) -> bool {
        self.shift(text, 0).is_some()
    }

    /// Adds `seconds` to the time in `text`. Returns `None` if `text` is not a time.
    pub fn shift(self, text: &str, seconds: i64) -> Option<String> {
        let add = |value: i64, scale: i64| {
            let is_in_range = (0..MAX_UNIX_SECONDS * scale).contains(&value);
            is_in_range.then(|| value.saturating_add(seconds.saturating_mul(scale)).max(0))
        };
        Some(match self {
            Self::Seconds => add(text.parse().ok()?, 1)?.to_string(),
            Self::Milliseconds => add(text.parse().ok()?, 1000)?.to_string(),
            Self::Rfc3339 => {
                let time = OffsetDateTime::parse(text, &Rfc3339).ok()?;
                let shifted =
                    time.checked_add(Duration::seconds(seconds))?.format(&Rfc3339).ok()?;
                // The fraction and the offset keep their spelling.
                let length = "2000-01-01T00:00:00".len();
                [shifted.get(..length)?, text.get(length..)?].concat()
            }
            Self::Base64url => {
                let digits = decode_base64(text)?.into_iter().map(|byte| Some(byte.into()));
                let digits = format_digits(add(parse_digits(digits, 256)?, 1)?, 256);
                Encoding::Base64url.encode(&digits)
            }
            Self::Base62 => {
                let digits = text.bytes().map(|byte| memchr::memchr(byte, BASE62_DIGITS));
                let digits = format_digits(add(parse_digits(digits, 62)?, 1)?, 62);
                digits.iter().map(|&digit| char::from(BASE62_DIGITS[usize::from(digit)])).collect()
            }
        })
    }
}

fn parse_digits(mut digits: impl Iterator<Item = Option<usize>>, radix: i64) -> Option<i64> {
    digits.try_fold(0_i64, |value, digit| value.checked_mul(radix)?.checked_add(digit? as i64))
}

/// Returns the digits of `value`, most significant first.
fn format_digits(value: i64, radix: i64) -> Vec<u8> {
    let quotients =
        std::iter::successors(Some(value), |rest| Some(rest / radix).filter(|&n| n > 0));
    let mut digits: Vec<_> = quotients.map(|quotient| (quotient % radix) as u8).collect();
    digits.reverse();
    digits
}
