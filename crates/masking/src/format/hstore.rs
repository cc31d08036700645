//! PostgreSQL's `hstore`, as the server writes it: `"color"=>"red", "size"=>NULL`. It is masked as a JSON object.

use crate::MaskError;
use crate::error::Result;
use crate::policy::{Cursor, Version};
use crate::walker::Walker;

/// Returns the quoted string that starts `text`, without its escapes, and the rest of `text`.
fn split_string(text: &str) -> Option<(String, &str)> {
    let (mut characters, mut string) = (text.strip_prefix('"')?.chars(), String::new());
    loop {
        match characters.next()? {
            '"' => return Some((string, characters.as_str())),
            '\\' => string.push(characters.next()?),
            character => string.push(character),
        }
    }
}

/// Returns the key and the value of the pair that starts `text`, and the later pairs.
fn split_pair(text: &str) -> Option<(String, Option<String>, &str)> {
    let (key, rest) = split_string(text)?;
    let rest = rest.strip_prefix("=>")?;
    match rest.strip_prefix("NULL") {
        Some(rest) => Some((key, None, rest)),
        None => split_string(rest).map(|(value, rest)| (key, Some(value), rest)),
    }
}

/// Whether a rule selects one of the keys or fields of the `hstore` value `text` at `cursor`.
pub(crate) fn has_field_rule(cursor: Cursor<'_>, mut text: &str, version: Version) -> bool {
    while let Some((key, _, rest)) = split_pair(text) {
        let is_selected = || cursor.tokenizes_keys() || cursor.step(&key).is_classified();
        if cursor.has_rule_for(&key) || (version >= Version::V8 && is_selected()) {
            return true;
        }
        text = rest.trim_start_matches(", ");
    }
    false
}

fn write_string(text: &str, output: &mut String) {
    output.extend(["\"", &text.replace('\\', "\\\\").replace('"', "\\\""), "\""]);
}

impl<'a> Walker<'a> {
    /// Appends the masked form of the `hstore` value `text`.
    pub(crate) fn write_hstore(
        &mut self,
        cursor: Cursor<'a>,
        mut text: &str,
        output: &mut String,
    ) -> Result<()> {
        while !text.is_empty() {
            let (key, value, rest) = split_pair(text)
                .ok_or_else(|| MaskError::undecodable("a value is not an hstore"))?;
            self.descend(|walker| {
                let (field, key_kind) = walker.enter_key(cursor.enter_object(), &key);
                let mut masked = String::new();
                if walker.write_key(key_kind, &key, &mut masked).is_err() {
                    masked.clear();
                    walker.tokenizer.write_words(&key, &mut masked);
                }
                write_string(&std::mem::take(&mut masked), output);
                output.push_str("=>");
                match value {
                    Some(value) => {
                        walker.write_stored_value(field, &value, &mut masked);
                        write_string(&masked, output);
                    }
                    None => output.push_str("NULL"),
                }
                Ok(())
            })?;
            text = rest.trim_start_matches(", ");
            output.push_str(&rest[..rest.len() - text.len()]);
        }
        Ok(())
    }
}
