//! Chooses a body's decoder by its media type, and converts its charset.

use bytes::Bytes;
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};
use shadowtee_codec::Format;

use super::charset::decode_mislabeled_utf8;
use super::parameters::find_parameter;
use crate::budget::count_step;
use crate::error::Result;
use crate::policy::Cursor;
use crate::walker::{Walker, get_constant};
use crate::{MAX_BODY_BYTES, MaskError, REDACTED_TEXT};

/// A masked body, without content coding.
#[derive(Default)]
pub struct MaskedBody {
    pub bytes: Bytes,
    /// Whether the declared charset lacks a character of a token, so that the body is now UTF-8.
    pub is_transcoded: bool,
}

impl From<Vec<u8>> for MaskedBody {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes: bytes.into(), is_transcoded: false }
    }
}

/// Returns the complete documents with which the truncated body `content` starts. The rest cannot be
/// masked, because no detector recognizes the first half of a card number or an email address.
pub(crate) fn find_complete_prefix<'b>(content: &'b [u8], content_type: &str) -> &'b [u8] {
    let find_end = |separator: &[u8]| {
        memchr::memmem::rfind(content, separator).map_or(0, |index| index + separator.len())
    };
    // A number may have more digits to come.
    let is_json_complete = || {
        matches!(content.trim_ascii_end().last(), Some(b'}' | b']'))
            && serde_json::from_slice::<serde::de::IgnoredAny>(content).is_ok()
    };
    let length = match Format::from_content_type(content_type) {
        Format::Json if is_json_complete() => content.len(),
        Format::JsonLines => find_end(b"\n"),
        Format::EventStream => find_end(b"\n\n").max(find_end(b"\n\r\n")),
        _ => 0,
    };
    &content[..length]
}

impl<'a> Walker<'a> {
    /// Masks the `content` of a message or part, which has no content coding.
    pub(crate) fn mask_body(
        &mut self,
        cursor: Cursor<'a>,
        content: &[u8],
        content_type: &str,
    ) -> Result<MaskedBody> {
        if content.is_empty() {
            return Ok(MaskedBody::default());
        }
        count_step(content.len())?;
        let result = self.descend(|walker| {
            let masked = walker.mask_content(cursor, content, content_type)?;
            check_masked_size(masked.bytes.len()).map(|()| masked)
        });
        if result.is_err() && self.is_redacted(cursor) {
            self.check_nested_bytes()?;
            self.choose_action(cursor, "");
            return Ok(Vec::from(get_constant(cursor).unwrap_or(REDACTED_TEXT)).into());
        }
        match (&result, &mut self.log) {
            (Err(error), Some(log)) if self.is_sampling => {
                log.record_undecodable_field(&self.path, &error.detail);
                Ok(MaskedBody::default())
            }
            _ => result,
        }
    }

    fn mask_content(
        &mut self,
        cursor: Cursor<'a>,
        content: &[u8],
        content_type: &str,
    ) -> Result<MaskedBody> {
        let format = Format::from_content_type(content_type);
        if let Some(codec) = format.get_codec() {
            return self.mask_with_codec(cursor, codec, content).map(Into::into);
        }
        if format == Format::Binary {
            return self.mask_image(cursor, content).map(Into::into);
        }
        if format == Format::Multipart {
            return self.mask_multipart(cursor, content, content_type).map(Into::into);
        }
        let (encoding, mark_length) = find_encoding(content, content_type, format)?;
        let utf8_text = decode_mislabeled_utf8(content, encoding, self.tokenizer.version);
        let encoding = if utf8_text.is_some() { UTF_8 } else { encoding };
        let text = utf8_text
            .or_else(|| {
                encoding
                    .decode_without_bom_handling_and_without_replacement(&content[mark_length..])
            })
            .ok_or_else(|| {
                MaskError::undecodable(format!("the body is not valid {}", encoding.name()))
            })?;
        let mut output = String::with_capacity(text.len() + 32);
        if mark_length > 0 {
            output.push('\u{feff}');
        }
        // `curl --data` labels JSON and XML as a form.
        match format {
            Format::Json | Format::Form | Format::Text
                if self.mask_graphql_json(cursor, &text, &mut output)? => {}
            Format::Json => self.write_json(cursor, &text, &mut output)?,
            Format::JsonLines => self.write_json_lines(cursor, &text, &mut output)?,
            Format::Xml => self.write_xml(cursor, &text, &mut output)?,
            _ if has_binary_bytes(&text) => {
                return Err(MaskError::undecodable("the body is binary, not text"));
            }
            Format::EventStream => self.write_event_stream(cursor, &text, &mut output)?,
            Format::GraphQl => self.write_graphql(cursor, &text, None, &mut output)?,
            Format::Form if !text.trim_ascii_start().starts_with(['{', '[', '<']) => {
                if self.write_form_body(cursor, &text, encoding.output_encoding(), &mut output)? {
                    return Ok(MaskedBody { bytes: output.into(), is_transcoded: true });
                }
            }
            _ => self.write_value(cursor, &text, &mut output)?,
        }
        Ok(encode_text(output, encoding, format))
    }
}

/// Refuses a masked body of `byte_count` bytes that its readers would refuse.
pub(super) fn check_masked_size(byte_count: usize) -> Result<()> {
    match byte_count > MAX_BODY_BYTES {
        true => {
            Err(MaskError::over_limit(format!("the masked body exceeds {MAX_BODY_BYTES} bytes")))
        }
        false => Ok(()),
    }
}

/// It does not stop at the first such byte, so that the compiler vectorizes it.
fn has_binary_bytes(text: &str) -> bool {
    text.bytes().fold(false, |found, byte| found | (byte <= 8) | (0x0e..=0x1a).contains(&byte))
}

/// Returns the encoding of `content`, and the length of its byte order mark.
fn find_encoding(
    content: &[u8],
    content_type: &str,
    format: Format,
) -> Result<(&'static Encoding, usize)> {
    if let Some(marked) = Encoding::for_bom(content) {
        return Ok(marked);
    }
    let declared_label = find_parameter(content_type, "charset").map(str::as_bytes).or_else(|| {
        let declaration = content.strip_prefix(b"<?xml").filter(|_| format == Format::Xml)?;
        declaration.first().filter(|byte| b" \t\r\n".contains(byte))?;
        let declaration = declaration.split(|&byte| byte == b'>').next()?;
        let attribute = &declaration[memchr::memmem::find(declaration, b"encoding")?..];
        attribute.split(|byte| b"\"'".contains(byte)).nth(1)
    });
    let encoding = declared_label.map_or(Some(UTF_8), Encoding::for_label_no_replacement);
    Ok((encoding.ok_or_else(|| MaskError::undecodable("the charset is unknown"))?, 0))
}

fn encode_text(text: String, encoding: &'static Encoding, format: Format) -> MaskedBody {
    if encoding == UTF_8 {
        return text.into_bytes().into();
    }
    if encoding == UTF_16LE || encoding == UTF_16BE {
        let to_bytes = if encoding == UTF_16LE { u16::to_le_bytes } else { u16::to_be_bytes };
        return text.encode_utf16().flat_map(to_bytes).collect::<Vec<_>>().into();
    }
    // The encoder writes a missing character as a character reference, which only XML reads.
    match encoding.encode(&text) {
        (_, _, true) if format != Format::Xml => {
            MaskedBody { bytes: text.into(), is_transcoded: true }
        }
        (bytes, ..) => bytes.into_owned().into(),
    }
}
