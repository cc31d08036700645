//! JSON. White space, key order, repeated keys and the text of kept values pass unchanged.

use jiter::{Jiter, JiterError, Peek};

use super::Rewriter;
use crate::error::Result;
use crate::policy::Cursor;
use crate::walker::Walker;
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
        self.visit_json(cursor, peek, &mut parser, &mut rewriter)?;
        parser.finish()?;
        rewriter.finish();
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

    fn visit_json(
        &mut self,
        cursor: Cursor<'a>,
        peek: Peek,
        parser: &mut Jiter,
        rewriter: &mut Rewriter,
    ) -> Result<()> {
        let start = parser.current_index();
        let is_replaced = match peek {
            Peek::Object => {
                return self.descend(|walker| walker.visit_object(cursor, parser, rewriter));
            }
            Peek::Array => {
                return self.descend(|walker| {
                    let mut element = parser.known_array()?;
                    while let Some(peek) = element {
                        walker.visit_json(cursor, peek, parser, rewriter)?;
                        element = parser.array_step()?;
                    }
                    Ok(())
                });
            }
            Peek::Null => return Ok(parser.known_null()?),
            Peek::True | Peek::False => {
                let literal = if parser.known_bool(peek)? { "true" } else { "false" };
                let is_redacted = self.choose_action(cursor, literal) == Action::Redact
                    && cursor.get_decision().is_some();
                if is_redacted {
                    rewriter.copy_until(start).push_str("false");
                }
                is_redacted
            }
            Peek::String => {
                let output = rewriter.copy_until(start + 1);
                let output_start = output.len();
                let is_replaced = self.mask_value(cursor, parser.known_str()?, output)?;
                if is_replaced {
                    close_string(output, output_start);
                }
                is_replaced
            }
            _ => {
                parser.known_number_bytes(peek)?;
                let literal = &rewriter.source[start..parser.current_index()];
                self.mask_number(cursor, literal, rewriter.copy_until(start))
            }
        };
        if is_replaced {
            rewriter.skip_until(parser.current_index());
        }
        Ok(())
    }

    fn visit_object(
        &mut self,
        cursor: Cursor<'a>,
        parser: &mut Jiter,
        rewriter: &mut Rewriter,
    ) -> Result<()> {
        let (path_length, source) = (self.path.len(), rewriter.source);
        let mut masked_key = String::new();
        let mut previous_end = parser.current_index();
        let mut next_key = parser.known_object()?;
        while let Some(key) = next_key {
            let is_key_replaced = self.mask_key(cursor, key, &mut masked_key)?;
            let field = self.enter_field(cursor, key);
            if is_key_replaced {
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
            self.visit_json(field, peek, parser, rewriter)?;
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
