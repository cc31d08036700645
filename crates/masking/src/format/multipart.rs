//! `multipart/*` bodies. The preamble and the epilogue are omitted.

use memchr::memmem;

use super::coding::decode_content;
use super::parameters::find_parameter;
use crate::MaskError;
use crate::error::Result;
use crate::names::is_plain_name;
use crate::policy::Cursor;
use crate::walker::Walker;

const IDENTITY_TRANSFER_ENCODINGS: &[&str] = &["", "7bit", "8bit", "binary"];
const MAX_PART_HEADER_COUNT: usize = 256;

fn create_syntax_error(detail: &str) -> Box<MaskError> {
    MaskError::undecodable(format!("invalid multipart body: {detail}"))
}

/// Splits `bytes` after its first line. The line is returned without its LF or CRLF.
fn split_line(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (line, rest) = bytes.split_at(memchr::memchr(b'\n', bytes)?);
    Some((line.strip_suffix(b"\r").unwrap_or(line), &rest[1..]))
}

impl<'a> Walker<'a> {
    pub(super) fn mask_multipart(
        &mut self,
        cursor: Cursor<'a>,
        body: &[u8],
        content_type: &str,
    ) -> Result<Vec<u8>> {
        let boundary =
            find_parameter(content_type, "boundary").filter(|boundary| !boundary.is_empty());
        let boundary = boundary.ok_or_else(|| create_syntax_error("no boundary parameter"))?;
        let delimiter = format!("--{boundary}");
        // The detectors change the boundary in `Content-Type` in the same way.
        let mut masked_delimiter = "--".to_owned();
        self.write_text(boundary, true, &mut masked_delimiter)?;

        let mut output = Vec::with_capacity(body.len());
        let mut part_start = None;
        for index in memmem::find_iter(body, &delimiter)
            .filter(|&index| index == 0 || body[index - 1] == b'\n')
        {
            let after = &body[index + delimiter.len()..];
            let is_last = after.starts_with(b"--");
            let padding_length = after.iter().take_while(|byte| b" \t\r".contains(byte)).count();
            if !is_last && after.get(padding_length) != Some(&b'\n') {
                continue;
            }
            if let Some(start) = part_start {
                let part = &body[start..index];
                self.descend(|walker| walker.write_part(cursor, part, &mut output))?;
            }
            output.extend_from_slice(masked_delimiter.as_bytes());
            if is_last {
                output.extend_from_slice(b"--\r\n");
                return Ok(output);
            }
            output.extend_from_slice(b"\r\n");
            part_start = Some(body.len() - after.len() + padding_length + 1);
        }
        Err(create_syntax_error("no closing delimiter"))
    }

    /// Masks `part`, which includes the line break before the next delimiter.
    fn write_part(&mut self, cursor: Cursor<'a>, part: &[u8], output: &mut Vec<u8>) -> Result<()> {
        let mut headers = Vec::new();
        let mut content = part;
        while let Some((line, rest)) = split_line(content) {
            content = rest;
            if line.is_empty() {
                break;
            }
            if headers.len() == MAX_PART_HEADER_COUNT {
                let detail = format!("a part has more than {MAX_PART_HEADER_COUNT} headers");
                return Err(MaskError::over_limit(detail));
            }
            let header = str::from_utf8(line).ok().and_then(|line| line.split_once(':'));
            let header = header.filter(|(name, _)| {
                name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
            });
            headers
                .push(header.ok_or_else(|| create_syntax_error("a part has a malformed header"))?);
        }
        let content =
            content.strip_suffix(b"\r\n").or(content.strip_suffix(b"\n")).unwrap_or(content);
        let get_header = |expected: &str| {
            headers
                .iter()
                .find(|(name, _)| name.eq_ignore_ascii_case(expected))
                .map_or("", |(_, value)| value.trim())
        };

        let (mut field, mut masked_name) = (cursor, None);
        if let Some(name) = find_parameter(get_header("content-disposition"), "name") {
            field = self.write_field_name(cursor, name, masked_name.insert(String::new()))?;
        }
        let transfer_encoding = get_header("content-transfer-encoding").to_ascii_lowercase();
        if !IDENTITY_TRANSFER_ENCODINGS.contains(&transfer_encoding.as_str()) {
            return Err(create_syntax_error("a part has a Content-Transfer-Encoding"));
        }
        let content = decode_content(content, get_header("content-encoding"))?;
        self.count_nested_bytes(content.len())?;
        let body = self.mask_body(field, &content, get_header("content-type"))?;

        let mut head = String::new();
        for (name, value) in headers {
            let lowercase_name = name.to_ascii_lowercase();
            if matches!(lowercase_name.as_str(), "content-length" | "content-encoding") {
                continue;
            }
            self.write_text(name, is_plain_name(name), &mut head)?;
            head.push(':');
            match lowercase_name.as_str() {
                "content-type" => self.write_media_type(value, body.is_transcoded, &mut head)?,
                "content-transfer-encoding" => head.push_str(&format!(" {transfer_encoding}")),
                "content-disposition" => {
                    self.write_disposition(value, &mut head, |walker, name, value, head| {
                        match masked_name.take_if(|_| name == "name") {
                            Some(masked_name) => head.push_str(&masked_name),
                            None => walker.write_file_name(value, head)?,
                        }
                        Ok(())
                    })?
                }
                _ => self.write_text(value, false, &mut head)?,
            }
            head.push_str("\r\n");
        }
        for piece in [head.as_bytes(), b"\r\n", &body.bytes, b"\r\n"] {
            output.extend_from_slice(piece);
        }
        Ok(())
    }
}
