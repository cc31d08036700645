//! Query strings and `application/x-www-form-urlencoded` bodies.

use super::percent::{Dialect, write_encoded};
use crate::error::Result;
use crate::policy::{Cursor, KeyKind};
use crate::walker::Walker;

impl<'a> Walker<'a> {
    pub(crate) fn write_form(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        dialect: Dialect,
        output: &mut String,
    ) -> Result<()> {
        for (index, pair) in text.split('&').enumerate() {
            if index > 0 {
                output.push('&');
            }
            self.descend(|walker| {
                let mut field = cursor;
                let Some((name, value)) = pair.split_once('=') else {
                    // A bare word is a flag if a rule selects it. Otherwise it may be data.
                    return write_encoded(pair, dialect, output, |word, output| {
                        let is_flag = cursor
                            .step(word)
                            .get_decision()
                            .is_some_and(|rule| rule.action == crate::Action::Keep);
                        walker.mask_text(word, is_flag, output)
                    });
                };
                write_encoded(name, dialect, output, |name, output| {
                    field = walker.write_field_name(cursor, name, output)?;
                    Ok(true)
                })?;
                output.push('=');
                write_encoded(value, dialect, output, |value, output| {
                    walker.mask_value(field, value, output)
                })
            })?;
        }
        Ok(())
    }

    /// Appends the masked form of a name such as `items[0][id]`, and enters that field.
    pub(crate) fn write_field_name(
        &mut self,
        mut cursor: Cursor<'a>,
        name: &str,
        output: &mut String,
    ) -> Result<Cursor<'a>> {
        for piece in name.split_inclusive(['[', ']']) {
            let key = piece.trim_end_matches(['[', ']']);
            let key_kind = self.get_key_kind(cursor, key);
            self.write_key(key_kind, key, output)?;
            output.push_str(&piece[key.len()..]);
            if !key.is_empty() && key_kind != KeyKind::Plain {
                cursor = self.enter_field(cursor, key);
                continue;
            }
            let is_array_index = |key: &str| key.bytes().all(|byte| byte.is_ascii_digit());
            for key in key.split('.').filter(|key| !is_array_index(key)) {
                cursor = self.enter_field(cursor, key);
            }
        }
        Ok(cursor)
    }
}
