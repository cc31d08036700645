//! JSON. White space, key order, repeated keys and the text of kept values pass unchanged.

use std::borrow::Cow;

use shadowtee_grpc::Document as DecodedDocument;

use super::Rewriter;
use super::json_reader::{JsonReader, needs_escape, restore_lone_surrogates};
use super::rpc::KeySource;
use crate::Action;
use crate::budget::count_step;
use crate::error::Result;
use crate::policy::{Cursor, KeyKind, Version};
use crate::token::{MIN_CARD_LENGTH, SpanKind, TokenBatch};
use crate::walker::{Walker, may_be_json};

/// The state of one pass over one document.
struct Document<'s> {
    reader: JsonReader<'s>,
    rewriter: Rewriter<'s>,
    /// Has placeholders in the rewriter's output.
    batch: TokenBatch,
    /// Present if the text is that of a call's messages.
    decoded: Option<&'s DecodedDocument>,
}

impl<'a> Walker<'a> {
    /// Appends the masked form of the JSON document `text`.
    pub(crate) fn write_json(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        self.rewrite_json(cursor, text, None, output)
    }

    /// Appends the masked form of the messages in `document`.
    pub(super) fn write_decoded_json(
        &mut self,
        cursor: Cursor<'a>,
        document: &DecodedDocument,
        output: &mut String,
    ) -> Result<()> {
        self.rewrite_json(cursor, &document.json, Some(document), output)
    }

    fn rewrite_json(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        decoded: Option<&DecodedDocument>,
        output: &mut String,
    ) -> Result<()> {
        let mut document = Document {
            reader: JsonReader::new(text),
            rewriter: Rewriter::new(text, output),
            batch: TokenBatch::default(),
            decoded,
        };
        self.visit_json(cursor, &mut document)?;
        if document.reader.peek_byte().is_some() {
            return Err(document.reader.create_error());
        }
        self.flush_batch(&mut document.batch, document.rewriter.output);
        document.rewriter.finish();
        Ok(())
    }

    /// Appends the masked form of JSON Lines, or of a JSON text sequence.
    pub(crate) fn write_json_lines(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        for line in text.split_inclusive('\n') {
            let document = line.trim_start_matches(['\u{1e}', ' ', '\t', '\r', '\n']);
            output.push_str(&line[..line.len() - document.len()]);
            if !document.is_empty() {
                self.write_json(cursor, document, output)?;
            }
        }
        Ok(())
    }

    fn visit_json(&mut self, cursor: Cursor<'a>, document: &mut Document) -> Result<()> {
        let first_byte = document.reader.peek_byte();
        let start = document.reader.index;
        let is_replaced = match first_byte {
            Some(b'{') => {
                return self.descend(|walker| walker.visit_object(cursor.enter_object(), document));
            }
            Some(b'[') => {
                return self.descend(|walker| walker.visit_array(cursor.enter_array(), document));
            }
            Some(b'n') => return document.reader.expect_literal("null").map(drop),
            Some(byte @ (b't' | b'f')) => {
                let literal = if byte == b't' { "true" } else { "false" };
                self.choose_action(cursor, document.reader.expect_literal(literal)?);
                let is_redacted = is_boolean_replaced(cursor);
                if is_redacted {
                    document.rewriter.copy_until(start).push_str("false");
                }
                is_redacted
            }
            Some(b'"') => self.visit_string(cursor, document)?,
            _ => {
                let literal = document.reader.read_number()?;
                let output = document.rewriter.copy_until(start);
                if cursor.get_action() == Action::Tokenize
                    && cursor.get_value_type().is_none()
                    && literal.bytes().all(|byte| byte.is_ascii_digit())
                    && !cursor.clears_number(literal)
                {
                    self.choose_action(cursor, literal);
                    self.queue_span(literal, SpanKind::Integer, &mut document.batch, output);
                    true
                } else {
                    let output_start = output.len();
                    let is_replaced = self.mask_number(cursor, literal, output);
                    if let Some(decoded) = document.decoded
                        && is_replaced
                        && self.tokenizer.version >= Version::V8
                    {
                        decoded.round_float(start, output, output_start);
                    }
                    is_replaced
                }
            }
        };
        if is_replaced {
            document.rewriter.skip_until(document.reader.index);
        }
        count_step(0)
    }

    /// Returns whether the string was replaced.
    fn visit_string(&mut self, cursor: Cursor<'a>, document: &mut Document) -> Result<bool> {
        let output = document.rewriter.copy_until(document.reader.index + 1);
        let (text, output_start) = (document.reader.read_string()?, output.len());
        // Tokens of text without escapes need none, so the output does not move under the batch.
        if let Cow::Borrowed(text) = &text
            && let Some(is_replaced) =
                self.try_queue_value(cursor, text, &mut document.batch, output)?
        {
            if is_replaced {
                output.push('"');
            }
            return Ok(is_replaced);
        }
        let is_replaced = self.mask_value(cursor, &text, output)?;
        if is_replaced {
            close_string(output, output_start, document.reader.has_lone_surrogate);
        }
        Ok(is_replaced)
    }

    /// Reads the next value if `keep` leaves it unchanged, as far as a quick test can tell.
    #[inline(always)]
    fn skip_kept_value(&self, cursor: Cursor<'a>, reader: &mut JsonReader) -> Result<bool> {
        let (first_byte, start) = (reader.peek_byte(), reader.index);
        let is_unchanged = match first_byte {
            Some(b'"') => {
                let text = reader.read_string()?;
                !may_be_json(&text) && self.is_known_clean(&text) && cursor.admits_text(&text)
            }
            Some(b'0'..=b'9') => {
                let literal = reader.read_number()?;
                literal.len() < MIN_CARD_LENGTH && cursor.admits_number(literal)
            }
            _ => false,
        };
        if !is_unchanged {
            reader.index = start;
        }
        Ok(is_unchanged)
    }

    fn visit_array(&mut self, cursor: Cursor<'a>, document: &mut Document) -> Result<()> {
        document.reader.expect_byte(b'[')?;
        if document.reader.take_byte(b']') {
            return Ok(());
        }
        loop {
            self.visit_json(cursor, document)?;
            if !document.reader.take_byte(b',') {
                return document.reader.expect_byte(b']');
            }
        }
    }

    /// Lists and records the cleared booleans that the next object of `document` has only if they are
    /// true. They are omitted, since a stored `false` would show that they were true.
    fn list_omitted_keys<'s>(
        &mut self,
        cursor: Cursor<'a>,
        document: &Document<'s>,
    ) -> Vec<&'s str> {
        let Some(decoded) = document.decoded.filter(|_| self.tokenizer.version >= Version::V5)
        else {
            return Vec::new();
        };
        let (path_length, mut keys) = (self.path.len(), Vec::new());
        for key in decoded.get_implicit_boolean_keys(document.reader.index) {
            let step = KeySource::Schema.adjust_step(cursor, key, self.get_step(&cursor, key));
            let field = cursor.apply_step(step);
            if is_boolean_replaced(field) {
                self.extend_path(step, key);
                self.choose_action(field, "false");
                self.path.truncate(path_length);
                keys.push(key.as_str());
            }
        }
        keys
    }

    #[inline(never)]
    fn visit_object(&mut self, cursor: Cursor<'a>, document: &mut Document) -> Result<()> {
        let (path_length, origin) = (self.path.len(), cursor.get_origin());
        let is_sampling = self.is_sampling;
        let key_source = document.decoded.map_or(KeySource::Text, |decoded| {
            self.get_key_source(cursor, decoded, document.reader.index)
        });
        let omitted_keys = self.list_omitted_keys(cursor, document);
        document.reader.expect_byte(b'{')?;
        // Where the previous member ends, and whether any member is in the output.
        let (mut previous_end, mut has_member) = (document.reader.index, false);
        // The white space before the first member, while that and all later ones have been omitted.
        let mut indentation = None;
        if document.reader.take_byte(b'}') {
            return Ok(());
        }
        loop {
            let reader = &mut document.reader;
            if reader.peek_byte() != Some(b'"') {
                return Err(reader.create_error());
            }
            let key_start = reader.index + 1;
            let predicted = (self.caches.as_mut())
                .and_then(|caches| caches.take_predicted_step(origin, &reader.get_rest()[1..]));
            let decoded_key;
            let (step, key) = match predicted {
                Some((step, key_length)) => {
                    reader.index = key_start + key_length + 1;
                    (step, &document.rewriter.source[key_start..key_start + key_length])
                }
                None => {
                    decoded_key = reader.read_string()?;
                    (self.get_step(&cursor, &decoded_key), &*decoded_key)
                }
            };
            let step = key_source.adjust_step(cursor, key, step);
            let field = cursor.apply_step(step);
            if (field.is_omitted() || omitted_keys.contains(&key))
                && !is_sampling
                && skip_scalar_member(reader)?
            {
                // Neither a comma nor white space may show that the member was there.
                let rewriter = &mut document.rewriter;
                if !has_member {
                    indentation.get_or_insert(&rewriter.source[previous_end..key_start - 1]);
                }
                rewriter.copy_until(previous_end);
                previous_end = reader.index;
                let has_next_member = reader.take_byte(b',');
                if !has_member {
                    reader.peek_byte();
                    previous_end = reader.index;
                }
                rewriter.skip_until(previous_end);
                if has_next_member {
                    continue;
                }
                return reader.expect_byte(b'}');
            }
            if let Some(indentation) = indentation.take() {
                document.rewriter.output.push_str(indentation);
            }
            if step.key_kind != KeyKind::Plain {
                let output = document.rewriter.copy_until(key_start);
                let output_start = output.len();
                if self.mask_key(step.key_kind, key, output)? {
                    close_string(output, output_start, reader.has_lone_surrogate);
                    document.rewriter.skip_until(reader.index);
                }
            }
            reader.expect_byte(b':')?;
            if field.get_action() != Action::Keep
                || is_sampling
                || !self.skip_kept_value(field, reader)?
            {
                self.extend_path(step, key);
                self.visit_json(field, document)?;
                self.path.truncate(path_length);
            }
            (previous_end, has_member) = (document.reader.index, true);
            if !document.reader.take_byte(b',') {
                return document.reader.expect_byte(b'}');
            }
        }
    }
}

/// Reads the colon and the value after a member's key, unless that value is an object or an array.
#[cold]
fn skip_scalar_member(reader: &mut JsonReader) -> Result<bool> {
    let start = reader.index;
    reader.expect_byte(b':')?;
    match reader.peek_byte() {
        Some(b'{' | b'[') => reader.index = start,
        Some(b'"') => drop(reader.read_string()?),
        Some(b't') => _ = reader.expect_literal("true")?,
        Some(b'f') => _ = reader.expect_literal("false")?,
        Some(b'n') => _ = reader.expect_literal("null")?,
        _ => _ = reader.read_number()?,
    }
    Ok(reader.index != start)
}

/// Whether a JSON boolean at `cursor` becomes `false`.
fn is_boolean_replaced(cursor: Cursor) -> bool {
    (cursor.get_action() == Action::Redact && cursor.is_classified()) || cursor.clears_booleans()
}

/// Escapes `output[start..]` as the content of a JSON string, and appends the closing quote.
fn close_string(output: &mut String, start: usize, has_lone_surrogate: bool) {
    if output.as_bytes()[start..].iter().fold(false, |found, &byte| found | needs_escape(byte)) {
        let quoted = serde_json::Value::String(output.split_off(start)).to_string();
        output.push_str(&quoted[1..]);
    } else {
        output.push('"');
    }
    if has_lone_surrogate {
        restore_lone_surrogates(output, start);
    }
}
