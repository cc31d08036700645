//! Decodes bodies, so that formatting is not a difference.

mod editable;
mod elide;
mod event_stream;
mod html;
mod json;
mod protobuf;
mod xml;

use shadowtee_capture::Headers;
pub use shadowtee_codec::Format;
use shadowtee_codec::{CodecError, MAX_DEPTH};

pub(crate) use self::editable::EditableBody;
pub(crate) use self::elide::elide_json_bodies;
pub(crate) use self::html::{WHITESPACE_SUFFIX, format_selector, split_element};
pub(crate) use self::json::{parse_json, parse_owned_json};
use crate::value::{Member, Value};

/// Ends the field that says that an XML body is not in the encoding which it declares.
pub(crate) const MISDECLARED_ENCODING: &str = "(misdeclared encoding)";
/// Ends the field that marks an XML document whose declaration follows white space, which XML 1.0 forbids.
pub(crate) const MISPLACED_DECLARATION: &str = "(misplaced declaration)";

/// A body that is not valid in its format.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    /// The body is not UTF-8.
    #[error("not UTF-8 text: {0}")]
    Encoding(#[from] std::str::Utf8Error),
    /// The body is not JSON.
    #[error("invalid JSON: {0}")]
    Json(String),
    /// The body is not XML.
    #[error("invalid XML: {0}")]
    Xml(String),
    /// The body is not valid in its binary format.
    #[error(transparent)]
    Binary(#[from] CodecError),
    /// The body is nested too deeply.
    #[error("nested deeper than the limit of {MAX_DEPTH} levels")]
    TooDeep,
}

/// Decodes `body`, which must be empty or valid in `format`.
pub(crate) fn decode(format: Format, body: &[u8]) -> Result<Value<'_>, DecodeError> {
    let to_text = || std::str::from_utf8(body).map(|text| text.trim_start_matches('\u{feff}'));
    Ok(match format {
        // No document decodes to this, so it differs from `[]`, `""` and `null`.
        Format::Json | Format::Xml if body.trim_ascii().is_empty() => Value::Binary(b""),
        Format::MessagePack if body.is_empty() => Value::Binary(b""),
        Format::Json => parse_json(to_text()?)?,
        Format::JsonLines => {
            let lines = to_text()?.lines().filter(|line| !line.trim().is_empty());
            Value::Array(lines.map(parse_json).collect::<Result<_, _>>()?)
        }
        Format::Form => Value::Object(parse_form(to_text()?.trim_end_matches(['\r', '\n']))),
        Format::Multipart => parse_multipart(body),
        Format::Xml => xml::parse_xml(to_text()?)?,
        Format::Html => html::parse_html(to_text()?),
        Format::EventStream => event_stream::parse_event_stream(to_text()?),
        _ => match format.get_codec() {
            Some(codec) => {
                let mut value = parse_owned_json(&codec.decode(body)?)?;
                if format == Format::Protobuf {
                    protobuf::add_wire_types(&mut value, body);
                }
                value
            }
            None => to_text().map_or(Value::Binary(body), parse_lines),
        },
    })
}

/// Returns the format of the body of an HTTP message.
pub(crate) fn get_message_format(headers: &Headers, body: &[u8]) -> Format {
    let content_type = headers.get("content-type").unwrap_or_default();
    match Format::from_content_type(&String::from_utf8_lossy(content_type)) {
        Format::Text | Format::Binary if matches!(body.first(), Some(b'{' | b'[')) => Format::Json,
        // A decoded call. On the wire, this byte would start a group, which is never stored.
        Format::Protobuf if body.first() == Some(&b'{') => Format::Json,
        format => format,
    }
}

/// Decodes the body of an HTTP message. A body that is invalid in its format is text.
pub(crate) fn decode_message_body<'a>(headers: &Headers, body: &'a [u8]) -> Value<'a> {
    let format = match get_message_format(headers, body) {
        Format::Multipart if !has_declared_boundary(headers, body) => Format::Text,
        format => format,
    };
    decode(format, body).or_else(|_| decode(Format::Text, body)).unwrap_or(Value::Binary(body))
}

/// Returns a member that stands for the byte order mark of `body`, unless its format allows one.
pub(crate) fn describe_byte_order_mark(headers: &Headers, body: &[u8]) -> Option<Member<'static>> {
    let has_mark = body.starts_with("\u{feff}".as_bytes())
        && !matches!(
            get_message_format(headers, body),
            Format::Xml | Format::Html | Format::EventStream
        );
    has_mark.then(|| ("body.(byte order mark)".into(), Value::Bool(true)))
}

/// Returns a member that marks `body` if it is XML, and white space precedes its declaration. Only the sides are
/// compared in it.
pub(crate) fn describe_misplaced_declaration(
    headers: &Headers,
    body: &[u8],
) -> Option<Member<'static>> {
    let content = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let rest = content.trim_ascii_start().strip_prefix(b"<?xml")?;
    let is_misplaced = !content.starts_with(b"<")
        && rest.first().is_some_and(u8::is_ascii_whitespace)
        && matches!(get_message_format(headers, body), Format::Xml);
    is_misplaced.then(|| (format!("body.{MISPLACED_DECLARATION}").into(), Value::Bool(true)))
}

/// Returns a member that stands for what decoding removes from a call's `body`, although its receiver may depend on
/// that. Masking does not keep it, so only the sides are compared in it.
pub(crate) fn describe_call_spelling(headers: &Headers, body: &[u8]) -> Option<Member<'static>> {
    let to_text = || str::from_utf8(body).unwrap_or_default();
    let name = match get_message_format(headers, body) {
        Format::JsonLines if body.ends_with(b"\n") => format!("(last newline).{WHITESPACE_SUFFIX}"),
        Format::Text if to_text().lines().any(|line| line.ends_with(' ')) => {
            format!("(padding).{WHITESPACE_SUFFIX}")
        }
        Format::Xml if has_misdeclared_encoding(headers, to_text()) => MISDECLARED_ENCODING.into(),
        _ => return None,
    };
    Some((format!("body.{name}").into(), Value::Bool(true)))
}

/// Whether the UTF-8 document `text` declares another encoding, which no `charset` in `headers` overrides (RFC 7303).
fn has_misdeclared_encoding(headers: &Headers, text: &str) -> bool {
    let content_type = String::from_utf8_lossy(headers.get("content-type").unwrap_or_default());
    let declaration = text.strip_prefix("<?xml").and_then(|rest| rest.split_once("?>"));
    let declaration = declaration.unwrap_or_default().0.to_ascii_lowercase().replace('-', "");
    declaration.contains("encoding")
        && !declaration.contains("utf8")
        && !text.is_ascii()
        && !content_type.to_ascii_lowercase().contains("charset=")
}

/// Whether the first delimiter of a multipart `body` has the boundary that `Content-Type` declares.
fn has_declared_boundary(headers: &Headers, body: &[u8]) -> bool {
    let content_type = String::from_utf8_lossy(headers.get("content-type").unwrap_or_default());
    let boundary = content_type.split(';').find_map(|parameter| {
        let (name, value) = parameter.split_once('=')?;
        name.trim().eq_ignore_ascii_case("boundary").then(|| value.trim().trim_matches('"'))
    });
    let mut lines = body.split(|&byte| byte == b'\n');
    let delimiter = lines.find_map(|line| line.trim_ascii().strip_prefix(b"--"));
    boundary.is_some_and(|boundary| delimiter == Some(boundary.as_bytes()))
}

/// Decodes a form or a query.
pub(crate) fn parse_form(text: &str) -> Vec<Member<'_>> {
    let pairs = form_urlencoded::parse(text.as_bytes());
    // Decoding replaces invalid UTF-8, which would make different values equal.
    if text.contains('%') && pairs.clone().any(|pair| (pair.0 + pair.1).contains('\u{fffd}')) {
        let raw_pairs = text.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, "")));
        return raw_pairs.map(|(key, value)| (key.into(), Value::String(value.into()))).collect();
    }
    pairs.map(|(key, value)| (key, Value::String(value))).collect()
}

fn parse_lines(text: &str) -> Value<'_> {
    // A trailing tab ends a column.
    let lines = text.trim_end_matches([' ', '\r', '\n']).lines();
    Value::Array(lines.map(|line| Value::String(line.trim_end_matches(' ').into())).collect())
}

/// Splits `body` at each repeat of its first delimiter line, which has the random boundary.
fn parse_multipart(body: &[u8]) -> Value<'_> {
    let mut body = body.trim_ascii_start();
    if !body.starts_with(b"--") {
        // Readers ignore the preamble.
        body = &body[memchr::memmem::find(body, b"\n--").map_or(0, |index| index + 1)..];
    }
    let Some(boundary_length @ 3..) = memchr::memmem::find(body, b"\r\n") else {
        return Value::from_bytes(body);
    };
    let starts: Vec<_> = memchr::memmem::find_iter(body, &body[..boundary_length]).collect();
    if starts.len() < 2 {
        return Value::from_bytes(body);
    }
    let parts = starts.windows(2).map(|bounds| {
        let part = &body[bounds[0] + boundary_length..bounds[1]];
        let head_length = memchr::memmem::find(part, b"\r\n\r\n").map_or(0, |index| index + 4);
        let (head, content) = part.split_at(head_length);
        let content = Value::from_bytes(content.strip_suffix(b"\r\n").unwrap_or(content));
        let head = std::str::from_utf8(head).unwrap_or_default();
        let name = head.split_once(" name=\"").and_then(|(_, rest)| rest.split('"').next());
        let members = vec![("headers".into(), parse_lines(head)), ("content".into(), content)];
        (name.unwrap_or("part").into(), Value::Object(members))
    });
    Value::Object(parts.collect())
}
