//! Text encodings of signatures, digests and cookie values.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, STANDARD_NO_PAD, URL_SAFE, URL_SAFE_NO_PAD};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use serde::Deserialize;

const RESERVED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_');

/// How bytes are written as text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Encoding {
    #[default]
    Hex,
    Base64,
    Base64Unpadded,
    Base64url,
    Base64urlPadded,
}

impl Encoding {
    pub fn encode(self, bytes: &[u8]) -> String {
        match self {
            Self::Hex => hex::encode(bytes),
            Self::Base64 => STANDARD.encode(bytes),
            Self::Base64Unpadded => STANDARD_NO_PAD.encode(bytes),
            Self::Base64url => URL_SAFE_NO_PAD.encode(bytes),
            Self::Base64urlPadded => URL_SAFE.encode(bytes),
        }
    }
}

/// Decodes base64 in either alphabet, with or without padding.
pub fn decode_base64(text: &str) -> Option<Vec<u8>> {
    let text = text.trim_end_matches('=');
    STANDARD_NO_PAD.decode(text).or_else(|_| URL_SAFE_NO_PAD.decode(text)).ok()
}

/// How a cookie's value is escaped in a header.
#[derive(Clone, Copy)]
pub enum Quoting {
    None,
    Percent,
    /// Double quotes, with the backslash and octal escapes of Python's `http.cookies`.
    Quotes,
}

impl Quoting {
    /// Returns the quoting of the cookie value `raw`, and the value without it.
    pub fn decode(raw: &str, is_percent_encoded: bool) -> Option<(Self, Cow<'_, str>)> {
        match raw.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted) => Some((Self::Quotes, decode_backslash_escapes(quoted)?.into())),
            None if is_percent_encoded => {
                Some((Self::Percent, percent_decode_str(raw).decode_utf8().ok()?))
            }
            None => Some((Self::None, raw.into())),
        }
    }

    pub fn encode(self, value: &str) -> String {
        match self {
            Self::None => value.into(),
            Self::Percent => utf8_percent_encode(value, RESERVED_CHARACTERS).to_string(),
            Self::Quotes => {
                let escape = |symbol| match symbol {
                    '"' | '\\' => format!("\\{symbol}"),
                    ',' | ';' | '\0'..' ' | '\x7f'..='\u{ff}' => format!("\\{:03o}", symbol as u32),
                    _ => symbol.into(),
                };
                format!("\"{}\"", String::from_iter(value.chars().map(escape)))
            }
        }
    }
}

fn decode_backslash_escapes(mut text: &str) -> Option<String> {
    let mut decoded = String::new();
    while let Some((before, after)) = text.split_once('\\') {
        let octal = after.get(..3).and_then(|digits| u8::from_str_radix(digits, 8).ok());
        let symbol = octal.map(char::from).or(after.chars().next())?;
        decoded.push_str(before);
        decoded.push(symbol);
        text = &after[octal.map_or(symbol.len_utf8(), |_| 3)..];
    }
    Some(decoded + text)
}
