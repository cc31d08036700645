//! Header values of the form `value; name=value; name="value"`.

use std::ops::Range;

use encoding_rs::Encoding;

use super::Rewriter;
use super::protocol::Grammar;
use crate::error::Result;
use crate::names::is_plain_name;
use crate::walker::Walker;

/// The parameters of a media type that describe its format.
const KEPT_MEDIA_PARAMETERS: &[&str] = &["boundary", "type", "profile"];
const DISPOSITION_TYPES: &[&str] = &["attachment", "file", "form-data", "inline"];

/// Iterates over the parameters of `text`: the name, and the range of the value without quotes.
/// A parameter without `=` is a value with an empty name.
pub fn split_parameters(text: &str) -> impl Iterator<Item = (&str, Range<usize>)> {
    let mut position = 0;
    std::iter::from_fn(move || {
        let name_start = position + text[position..].find(';')? + 1;
        let name_end =
            text[name_start..].find([';', '=']).map_or(text.len(), |index| name_start + index);
        if !text[name_end..].starts_with('=') {
            position = name_end;
            return Some(("", name_start..name_end));
        }
        let is_quoted = text[name_end + 1..].starts_with('"');
        let start = name_end + 1 + usize::from(is_quoted);
        let mut is_escaped = false;
        let length = text[start..].bytes().position(|byte| {
            let is_end = if is_quoted { byte == b'"' && !is_escaped } else { byte == b';' };
            is_escaped = byte == b'\\' && !is_escaped;
            is_end
        });
        position = length.map_or(text.len(), |length| start + length);
        Some((text[name_start..name_end].trim(), start..position))
    })
}

/// Returns the value of the parameter `name` in `text`.
pub fn find_parameter<'t>(text: &'t str, name: &str) -> Option<&'t str> {
    let (_, range) = split_parameters(text).find(|(other, _)| other.eq_ignore_ascii_case(name))?;
    Some(text[range].trim())
}

/// Whether `text` is `TYPE/SUBTYPE` and nothing else.
fn is_media_type(text: &str) -> bool {
    let is_name = |name: &str| {
        name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".+-_*".contains(&byte))
    };
    text.split_once('/').is_some_and(|(main_type, subtype)| is_name(main_type) && is_name(subtype))
}

impl Walker<'_> {
    /// Appends `text` with each parameter's value replaced by `write_value`. Text that is neither a
    /// name nor a value is tokenized, and so is all that precedes the first parameter.
    pub(crate) fn write_parameters(
        &mut self,
        text: &str,
        output: &mut String,
        mut write_value: impl FnMut(&mut Self, &str, &str, &mut String) -> Result<()>,
    ) -> Result<()> {
        let mut copied_length = 0;
        for (name, range) in split_parameters(text) {
            let before = &text[copied_length..range.start];
            let (before, label) = before.split_at(before.rfind(';').unwrap_or(0));
            self.write_text(before, false, output)?;
            self.write_text(label, is_plain_name(name.trim_end_matches('*')), output)?;
            copied_length = range.end;
            write_value(self, &name.to_ascii_lowercase(), &text[range], output)?;
        }
        self.write_text(&text[copied_length..], false, output)
    }

    /// Appends a masked `Content-Disposition`, whose parameters' values `write_value` replaces.
    pub(crate) fn write_disposition(
        &mut self,
        text: &str,
        output: &mut String,
        write_value: impl FnMut(&mut Self, &str, &str, &mut String) -> Result<()>,
    ) -> Result<()> {
        let name = text.split([';', ',']).next().unwrap_or_default();
        let is_known = DISPOSITION_TYPES.iter().any(|it| it.eq_ignore_ascii_case(name.trim()));
        let (name, parameters) = text.split_at(if is_known { name.len() } else { 0 });
        output.push_str(name);
        self.write_parameters(parameters, output, write_value)
    }

    /// Appends a masked `Content-Type`. If `is_now_utf8`, its charset becomes UTF-8.
    pub(crate) fn write_media_type(
        &mut self,
        text: &str,
        is_now_utf8: bool,
        output: &mut String,
    ) -> Result<()> {
        let (essence, parameters) = text.split_at(text.find(';').unwrap_or(text.len()));
        if is_media_type(essence.trim()) {
            self.write_text(essence, true, output)?;
        } else if !self.mask_protocol_text(Grammar::MediaTypes, essence, output)? {
            output.push_str(essence);
        }
        self.write_parameters(parameters, output, |walker, name, value, output| {
            let value = if name == "charset" && is_now_utf8 { "utf-8" } else { value };
            match name {
                "charset" if Encoding::for_label(value.as_bytes()).is_some() => {
                    walker.write_text(value, true, output)
                }
                "charset" | "version" | "v" => walker.write_protocol_words(value, output),
                _ => walker.write_text(value, KEPT_MEDIA_PARAMETERS.contains(&name), output),
            }
        })
    }

    /// Appends a file name as a token, with its extension if that is a common one.
    pub(crate) fn write_file_name(&mut self, name: &str, output: &mut String) -> Result<()> {
        const EXTENSIONS: &[&str] =
            &[".csv", ".jpeg", ".jpg", ".json", ".pdf", ".png", ".txt", ".xml"];
        let extension =
            EXTENSIONS.iter().find(|extension| name.ends_with(**extension)).unwrap_or(&"");
        // RFC 8187 puts the charset before the name.
        let name_start = name
            .find("''")
            .filter(|&index| name[..index].eq_ignore_ascii_case("utf-8"))
            .unwrap_or(0);
        let (name_end, mut rewriter) = (name.len() - extension.len(), Rewriter::new(name, output));
        self.write_text(&name[name_start..name_end], false, rewriter.copy_until(name_start))?;
        rewriter.skip_until(name_end);
        rewriter.finish();
        Ok(())
    }
}
