//! The encodings of a signed cookie's payload.

use std::fmt::Write;
use std::io::Read;

use flate2::Compression;
use flate2::bufread::{ZlibDecoder, ZlibEncoder};
use serde::{Deserialize, Serialize};

use super::encoding::{Encoding, decode_base64};
use super::timestamp::TimestampEncoding;

/// A cookie has at most 4 KiB, so only crafted input decompresses to more than this.
const MAX_DECOMPRESSED_BYTES: u64 = 256 << 10;
/// Marks a JSON value in a cookie of Express.
const JSON_PREFIX: &str = "j:";

/// How a payload is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PayloadEncoding {
    #[default]
    Text,
    /// JSON in padded base64.
    Base64,
    /// JSON in unpadded base64url. A leading `.` marks zlib compression.
    Base64url,
    /// JSON in base64, optionally in the metadata envelope of `ActiveSupport::MessageVerifier`.
    Rails,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct RailsEnvelope {
    #[serde(rename = "_rails")]
    metadata: RailsMetadata,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct RailsMetadata {
    message: String,
    #[serde(rename = "exp")]
    expiry: Option<String>,
    #[serde(rename = "pur")]
    purpose: Option<String>,
}

/// A decoded payload.
pub struct Payload {
    pub content: String,
    encoding: PayloadEncoding,
    prefix: &'static str,
    /// Whether the JSON escapes all other characters. Django reads it as Latin-1.
    is_ascii: bool,
    envelope: Option<RailsEnvelope>,
}

impl Payload {
    /// Returns `None` if `text`, the payload of the cookie `cookie_name`, is not in `encoding`.
    pub fn decode(text: &str, encoding: PayloadEncoding, cookie_name: &str) -> Option<Self> {
        let prefix = match encoding {
            PayloadEncoding::Text if text.starts_with(JSON_PREFIX) => JSON_PREFIX,
            PayloadEncoding::Base64url if text.starts_with('.') => ".",
            _ => "",
        };
        let (text, mut content, mut envelope) = (&text[prefix.len()..], String::new(), None);
        if encoding == PayloadEncoding::Text {
            content.push_str(text);
        } else if prefix.is_empty() {
            content = decode_base64_text(text)?;
        } else {
            let compressed = decode_base64(text)?;
            let mut decoder = ZlibDecoder::new(&compressed[..]).take(MAX_DECOMPRESSED_BYTES);
            decoder.read_to_string(&mut content).ok().filter(|_| decoder.limit() > 0)?;
        }
        if encoding == PayloadEncoding::Rails && content.starts_with(r#"{"_rails":"#) {
            let RailsEnvelope { metadata } = envelope.insert(serde_json::from_str(&content).ok()?);
            // The envelope is stored unmasked, so it may hold only what is known.
            let is_own_purpose = |text: &String| text.strip_prefix("cookie.") == Some(cookie_name);
            let is_time = |text: &String| TimestampEncoding::Rfc3339.is_valid(text);
            if !(metadata.purpose.iter().all(is_own_purpose) && metadata.expiry.iter().all(is_time))
            {
                return None;
            }
            content = decode_base64_text(&metadata.message)?;
        }
        let is_ascii = encoding == PayloadEncoding::Base64url && content.is_ascii();
        Some(Self { content, encoding, prefix, is_ascii, envelope })
    }

    pub fn is_json(&self) -> bool {
        self.encoding != PayloadEncoding::Text
    }

    /// Adds `seconds` to the expiry in the payload's envelope. Returns false if it has none.
    pub fn shift_expiry(&mut self, seconds: i64) -> bool {
        let Some(RailsEnvelope { metadata }) = &mut self.envelope else { return false };
        let shift = |text: &String| TimestampEncoding::Rfc3339.shift(text, seconds);
        metadata.expiry = metadata.expiry.as_ref().and_then(shift);
        metadata.expiry.is_some()
    }

    pub fn encode(self) -> String {
        let mut content = self.content;
        if self.is_ascii && !content.is_ascii() {
            content = escape_non_ascii(&content);
        }
        if let Some(mut envelope) = self.envelope {
            envelope.metadata.message = Encoding::Base64.encode(content.as_bytes());
            content = serde_json::to_string(&envelope).expect("strings can be serialized");
        }
        let encoded = match self.encoding {
            PayloadEncoding::Text => content,
            PayloadEncoding::Base64 | PayloadEncoding::Rails => {
                Encoding::Base64.encode(content.as_bytes())
            }
            PayloadEncoding::Base64url if self.prefix.is_empty() => {
                Encoding::Base64url.encode(content.as_bytes())
            }
            PayloadEncoding::Base64url => {
                let mut compressed = Vec::new();
                ZlibEncoder::new(content.as_bytes(), Compression::default())
                    .read_to_end(&mut compressed)
                    .expect("compression in memory cannot fail");
                Encoding::Base64url.encode(&compressed)
            }
        };
        [self.prefix, &encoded].concat()
    }
}

fn decode_base64_text(text: &str) -> Option<String> {
    String::from_utf8(decode_base64(text)?).ok()
}

fn escape_non_ascii(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for unit in json.encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte) if byte.is_ascii() => escaped.push(byte.into()),
            _ => write!(escaped, "\\u{unit:04x}").expect("writing to a String cannot fail"),
        }
    }
    escaped
}
