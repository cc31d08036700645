//! The tokens of fields whose declared type contradicts what their text looks like.

use crate::Action;
use crate::policy::{Cursor, ValueType, Version};
use crate::token::SpanKind;
use crate::walker::Walker;

/// A calling code and the shortest national number.
const MIN_PHONE_LENGTH: usize = 7;

impl<'a> Walker<'a> {
    /// Appends the masked `text`, if the type at `cursor` decides it. Returns whether it has.
    pub(crate) fn write_typed_value(
        &self,
        cursor: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> bool {
        let is_digits = || !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        let is_phone_number = || {
            !text.starts_with('0')
                && (text.len() >= MIN_PHONE_LENGTH || self.tokenizer.version < Version::V7)
        };
        match (cursor.get_value_type(), cursor.get_action()) {
            (Some(ValueType::Id), Action::Keep) if is_digits() => output.push_str(text),
            (Some(ValueType::Id), Action::Tokenize) if is_digits() => {
                self.tokenizer.write_identifier(text, output);
            }
            (Some(ValueType::Phone), Action::Tokenize) if is_digits() && is_phone_number() => {
                let mut token = String::new();
                self.tokenizer.write_span(&format!("+{text}"), SpanKind::Phone, &mut token);
                output.push_str(token.trim_start_matches('+'));
            }
            _ => return false,
        }
        true
    }
}
