//! JSON. White space, key order, repeated keys and the text of kept values pass unchanged.

use jiter::{Jiter, JiterError, Peek};

use super::Rewriter;
use crate::error::Result;
use crate::policy::Cursor;
use crate::token::{MIN_CARD_LENGTH, SpanKind, TokenBatch, split_spans};
use crate::walker::{Walker, may_be_json};
use crate::{Action, MaskError};

impl From<JiterError> for Box<MaskError> {
    #[cold]
    fn from(error: JiterError) -> Self {
        MaskError::undecodable(format!("invalid JSON at byte {}", error.index))
    }
}

impl<'a> Walker<'a> {
    /// Appends the masked form of the JSON document `text`.
    pub(crate) fn write_json(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        let mut parser = Jiter::new(text.as_bytes()).with_allow_inf_nan();
        let mut rewriter = Rewriter::new(text, output);
        let peek = parser.peek()?;
        let mut batch = TokenBatch::default();
        self.visit_json(cursor, peek, &mut parser, &mut rewriter, &mut batch)?;
        parser.finish()?;
        rewriter.finish();
        batch.flush(self.tokenizer, output);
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

    #[inline(always)]
    fn visit_json(
        &mut self,
        cursor: Cursor<'a>,
        peek: Peek,
        parser: &mut Jiter,
        rewriter: &mut Rewriter,
        batch: &mut TokenBatch,
    ) -> Result<()> {
        let start = parser.current_index();
        let is_replaced = match peek {
            Peek::Object => {
                return self.descend(|walker| walker.visit_object(cursor, parser, rewriter, batch));
            }
            Peek::Array => {
                return self.descend(|walker| walker.visit_array(cursor, parser, rewriter, batch));
            }
            Peek::Null => return Ok(parser.known_null()?),
            Peek::True | Peek::False => {
                let literal = if parser.known_bool(peek)? { "true" } else { "false" };
                let is_redacted =
                    self.choose_action(cursor, literal) == Action::Redact && cursor.is_classified();
                if is_redacted {
                    rewriter.copy_until(start).push_str("false");
                }
                is_redacted
            }
            Peek::String => {
                let text = parser.known_str()?;
                let is_leaf = !may_be_json(text);
                if is_leaf && cursor.get_action() == Action::Keep && self.is_known_clean(text) {
                    self.choose_action(cursor, text);
                    return Ok(());
                }
                // The parser returns a slice of the source if the string has no escapes.
                let is_verbatim =
                    std::ptr::eq(text.as_ptr(), rewriter.source[start + 1..].as_ptr());
                let output = rewriter.copy_until(start + 1);
                let output_start = output.len();
                if is_leaf
                    && is_verbatim
                    && cursor.get_action() == Action::Tokenize
                    && !text.as_bytes().contains(&b'%')
                {
                    self.choose_action(cursor, text);
                    let is_replaced = self.queue_spans(text, split_spans(text), batch, output)?;
                    output.extend(is_replaced.then_some('"'));
                    is_replaced
                } else {
                    let is_replaced = self.mask_value(cursor, text, output)?;
                    if is_replaced {
                        close_string(output, output_start);
                    }
                    is_replaced
                }
            }
            _ => {
                parser.known_number_bytes(peek)?;
                let literal = &rewriter.source[start..parser.current_index()];
                match cursor.get_action() {
                    Action::Keep if literal.len() < MIN_CARD_LENGTH => {
                        self.choose_action(cursor, literal);
                        false
                    }
                    Action::Tokenize if literal.bytes().all(|byte| byte.is_ascii_digit()) => {
                        self.choose_action(cursor, literal);
                        self.queue_span(
                            literal,
                            SpanKind::Integer,
                            batch,
                            rewriter.copy_until(start),
                        );
                        true
                    }
                    _ => self.mask_number(cursor, literal, rewriter.copy_until(start)),
                }
            }
        };
        if is_replaced {
            rewriter.skip_until(parser.current_index());
        }
        Ok(())
    }

    #[inline(never)]
    fn visit_array(
        &mut self,
        cursor: Cursor<'a>,
        parser: &mut Jiter,
        rewriter: &mut Rewriter,
        batch: &mut TokenBatch,
    ) -> Result<()> {
        let mut element = parser.known_array()?;
        while let Some(peek) = element {
            self.visit_json(cursor, peek, parser, rewriter, batch)?;
            element = parser.array_step()?;
        }
        Ok(())
    }

    #[inline(never)]
    fn visit_object(
        &mut self,
        cursor: Cursor<'a>,
        parser: &mut Jiter,
        rewriter: &mut Rewriter,
        batch: &mut TokenBatch,
    ) -> Result<()> {
        let (path_length, source) = (self.path.len(), rewriter.source);
        let mut masked_key = String::new();
        let mut previous_end = parser.current_index();
        let mut next_key = parser.known_object()?;
        while let Some(key) = next_key {
            let (field, key_kind) = self.enter_key(cursor, key);
            if self.mask_key(key_kind, key, &mut masked_key)? {
                // Only punctuation and white space surround the key in this range.
                let text = &source[previous_end..parser.current_index()];
                let [open, close] = [text.find('"'), text.rfind('"')]
                    .map(|index| previous_end + index.unwrap_or(0));
                close_string(&mut masked_key, 0);
                rewriter.copy_until(open + 1).push_str(&masked_key);
                rewriter.skip_until(close + 1);
                masked_key.clear();
            }
            let peek = parser.peek()?;
            self.visit_json(field, peek, parser, rewriter, batch)?;
            self.path.truncate(path_length);
            previous_end = parser.current_index();
            next_key = parser.next_key()?;
        }
        Ok(())
    }
}

/// Escapes `output[start..]` as the content of a JSON string, and appends the closing quote.
fn close_string(output: &mut String, start: usize) {
    let needs_escape = |byte: u8| (byte < b' ') | (byte == b'"') | (byte == b'\\');
    if output.as_bytes()[start..].iter().fold(false, |found, &byte| found | needs_escape(byte)) {
        let quoted = serde_json::Value::String(output.split_off(start)).to_string();
        output.push_str(&quoted[1..]);
    } else {
        output.push('"');
    }
}
