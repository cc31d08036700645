//! JSON, with numbers kept as written and strings borrowed where they have no escape.

use std::borrow::Cow;

use jiter::{Jiter, JiterError, Peek};
use shadowtee_masking::substitute_lone_surrogates;

use super::{DecodeError, MAX_DEPTH};
use crate::value::Value;

pub(crate) fn parse_json(text: &str) -> Result<Value<'_>, DecodeError> {
    parse_source(text, text).or_else(|error| match substitute_lone_surrogates(text) {
        Cow::Owned(source) => parse_source(text, &source),
        Cow::Borrowed(_) => Err(error),
    })
}

/// Parses `source`, which is `text` or a copy of it.
fn parse_source<'a>(text: &'a str, source: &str) -> Result<Value<'a>, DecodeError> {
    let mut parser = Parser { text, source, jiter: Jiter::new(source.as_bytes()) };
    parser.parse_document().map_err(|error| match error {
        ParseError::Syntax(error) => DecodeError::Json(error.description(&parser.jiter)),
        ParseError::TooDeep => DecodeError::TooDeep,
    })
}

/// Like [`parse_json`], for a `text` that does not outlive the call.
pub(crate) fn parse_owned_json(text: &str) -> Result<Value<'static>, DecodeError> {
    parse_json(text).map(copy_value)
}

fn copy_value(value: Value<'_>) -> Value<'static> {
    let copy_text = |text: Cow<str>| Cow::Owned(text.into_owned());
    match value {
        Value::Bool(value) => Value::Bool(value),
        Value::Number(text) => Value::Number(copy_text(text)),
        Value::String(text) => Value::String(copy_text(text)),
        Value::Array(elements) => Value::Array(elements.into_iter().map(copy_value).collect()),
        Value::Object(members) => Value::Object(
            members.into_iter().map(|(key, value)| (copy_text(key), copy_value(value))).collect(),
        ),
        // JSON has no binary values.
        Value::Null | Value::Binary(_) => Value::Null,
    }
}

enum ParseError {
    Syntax(JiterError),
    TooDeep,
}

impl From<JiterError> for ParseError {
    fn from(error: JiterError) -> Self {
        Self::Syntax(error)
    }
}

struct Parser<'a, 's> {
    text: &'a str,
    source: &'s str,
    jiter: Jiter<'s>,
}

/// Returns `decoded` with the lifetime of `text` if it is a part of `text`, and a copy otherwise.
fn borrow_from<'a>(text: &'a str, decoded: &str) -> Cow<'a, str> {
    let start = decoded.as_ptr().addr().wrapping_sub(text.as_ptr().addr());
    let part = text.get(start..start.wrapping_add(decoded.len()));
    part.map_or_else(|| Cow::Owned(decoded.into()), Cow::Borrowed)
}

impl<'a> Parser<'a, '_> {
    fn parse_document(&mut self) -> Result<Value<'a>, ParseError> {
        let peek = self.jiter.peek()?;
        let value = self.parse_value(peek, 0)?;
        self.jiter.finish()?;
        Ok(value)
    }

    fn parse_value(&mut self, peek: Peek, depth: usize) -> Result<Value<'a>, ParseError> {
        let text = self.text;
        Ok(match peek {
            Peek::Array | Peek::Object if depth == MAX_DEPTH => return Err(ParseError::TooDeep),
            Peek::Null => self.jiter.known_null().map(|()| Value::Null)?,
            Peek::True | Peek::False => Value::Bool(self.jiter.known_bool(peek)?),
            Peek::String => Value::String(borrow_from(text, self.jiter.known_str()?)),
            Peek::Array => {
                let mut elements = Vec::new();
                let mut next = self.jiter.known_array()?;
                while let Some(peek) = next {
                    elements.push(self.parse_value(peek, depth + 1)?);
                    next = self.jiter.array_step()?;
                }
                Value::Array(elements)
            }
            Peek::Object => {
                let mut members = Vec::with_capacity(if depth == 0 { 16 } else { 4 });
                let mut next = self.jiter.known_object()?.map(|key| borrow_from(text, key));
                while let Some(key) = next {
                    let peek = self.jiter.peek()?;
                    members.push((key, self.parse_value(peek, depth + 1)?));
                    next = self.jiter.next_key()?.map(|key| borrow_from(text, key));
                }
                Value::Object(members)
            }
            _ => {
                let length = self.jiter.known_number_bytes(peek)?.len();
                let end = self.jiter.current_index();
                Value::Number(borrow_from(text, &self.source[end - length..end]))
            }
        })
    }
}
