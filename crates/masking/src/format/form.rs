//! Query strings and `application/x-www-form-urlencoded` bodies.

use encoding_rs::{Encoding, UTF_8};

use super::percent::{Dialect, transcode_form, write_encoded};
use crate::budget::count_step;
use crate::error::Result;
use crate::policy::{Cursor, KeyKind};
use crate::token::TokenBatch;
use crate::walker::Walker;

impl<'a> Walker<'a> {
    /// Masks a form whose escapes are in `encoding`. Returns whether they are now UTF-8, because
    /// `encoding` lacks a character of a token.
    pub(crate) fn write_form_body(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        encoding: &'static Encoding,
        output: &mut String,
    ) -> Result<bool> {
        let is_legacy = encoding != UTF_8 && encoding.is_ascii_compatible();
        let Some(form) = is_legacy.then(|| transcode_form(text, encoding, UTF_8)).flatten() else {
            let dialect = Dialect { encoding, ..Dialect::QUERY };
            return self.write_form(cursor, text, dialect, output).map(|()| false);
        };
        self.count_nested_bytes(form.len())?;
        let mut masked = String::new();
        self.write_form(cursor, &form, Dialect::QUERY, &mut masked)?;
        let restored = transcode_form(&masked, UTF_8, encoding);
        output.push_str(restored.as_ref().unwrap_or(&masked));
        Ok(restored.is_none())
    }

    pub(crate) fn write_form(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        dialect: Dialect,
        output: &mut String,
    ) -> Result<()> {
        let (mut batch, mut decoded) = (TokenBatch::default(), String::new());
        let mut has_pair = false;
        for pair in text.split('&') {
            let (pair_start, mut is_omitted) = (output.len(), false);
            if has_pair {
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
                is_omitted = field.is_omitted() && !walker.is_sampling;
                if is_omitted {
                    output.truncate(pair_start);
                    return Ok(());
                }
                output.push('=');
                let start = output.len();
                if decode_plain_words(value, dialect, &mut decoded)
                    && walker.find_query_call(field, name, value).is_none()
                    && walker.try_queue_value(field, &decoded, &mut batch, output)? == Some(true)
                {
                    memchr::memchr_iter(b'+', value.as_bytes())
                        .for_each(|index| output.replace_range(start + index..=start + index, "+"));
                    return Ok(());
                }
                write_encoded(value, dialect, output, |value, output| {
                    Ok(walker.mask_query_message(field, name, value, output)?
                        || walker.mask_value(field, value, output)?)
                })
            })?;
            has_pair |= !is_omitted;
        }
        // An empty query string would show that a flag was omitted.
        if !has_pair && output.ends_with('?') {
            output.pop();
        }
        self.flush_batch(&mut batch, output);
        Ok(())
    }

    /// Appends the masked form of a name such as `items[0][id]`, and enters that field.
    pub(crate) fn write_field_name(
        &mut self,
        mut cursor: Cursor<'a>,
        name: &str,
        output: &mut String,
    ) -> Result<Cursor<'a>> {
        if name.starts_with(|first: char| first.is_ascii_alphabetic())
            && !name.bytes().any(|byte| matches!(byte, b'[' | b']' | b'.'))
        {
            let (field, key_kind) = self.enter_key(cursor, name);
            return self.write_key(key_kind, name, output).map(|()| field);
        }
        for (index, piece) in name.split_inclusive(['[', ']']).enumerate() {
            count_step(piece.len())?;
            cursor = if index > 0 { cursor.enter_brackets() } else { cursor };
            let key = piece.trim_end_matches(['[', ']']);
            let key_kind = self.get_key_kind(cursor, key);
            self.write_key(key_kind, key, output)?;
            output.push_str(&piece[key.len()..]);
            let is_whole =
                key_kind != KeyKind::Plain || (key.contains('.') && cursor.has_rule_for(key));
            if !key.is_empty() && is_whole {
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

/// Decodes `value` into `decoded` if it is only ASCII words, whose tokens have their lengths and
/// need no escapes. It has at least one.
fn decode_plain_words(value: &str, dialect: Dialect, decoded: &mut String) -> bool {
    let is_plain = |byte: u8| {
        byte.is_ascii_alphanumeric()
            | (byte == b'-')
            | (byte == b'_')
            | ((byte == b'+') & dialect.is_plus_space)
    };
    let has_only_words = value.bytes().fold(true, |all, byte| all & is_plain(byte))
        && value.bytes().any(|byte| byte.is_ascii_alphanumeric());
    if has_only_words {
        decoded.clear();
        decoded.extend(
            value.bytes().map(|byte| char::from(if byte == b'+' { b' ' } else { byte & 0x7f })),
        );
    }
    has_only_words
}
