//! Recursive descent over the grammar of executable documents.

use std::ops::Range;

use super::lexer::{TokenKind, match_token, skip_ignored};
use super::{Document, Role, SYNTAX_ERROR};
use crate::{CodecError, increment_depth};

type Result<T = ()> = std::result::Result<T, CodecError>;

/// Bounds the memory of a document's items, each of which can be a byte of its text.
const MAX_ITEM_COUNT: usize = 1 << 20;

struct Parser<'t> {
    text: &'t str,
    /// The next token. At the end of the text, an empty punctuator.
    token: (TokenKind, Range<usize>),
    depth: usize,
    document: Document<'t>,
}

pub fn parse_document(text: &str) -> Result<Document<'_>> {
    let document = Document { items: Vec::with_capacity(64), ..Document::default() };
    let mut parser = Parser { text, token: (TokenKind::Punctuator, 0..0), depth: 0, document };
    parser.advance()?;
    while !parser.peek_text().is_empty() {
        parser.parse_definition()?;
    }
    Some(parser.document).filter(|found| !found.operation_names.is_empty()).ok_or(SYNTAX_ERROR)
}

impl<'t> Parser<'t> {
    #[inline]
    fn peek_text(&self) -> &'t str {
        &self.text[self.token.1.clone()]
    }

    /// Moves to the next token, and records the comments before it.
    fn advance(&mut self) -> Result {
        loop {
            if self.document.items.len() + self.document.operation_names.len() > MAX_ITEM_COUNT {
                return Err(CodecError::OverLimit("1,048,576 items in a GraphQL document"));
            }
            let rest = skip_ignored(&self.text[self.token.1.end..]);
            let start = self.text.len() - rest.len();
            let end_token = rest.is_empty().then_some((TokenKind::Punctuator, 0));
            let (kind, length) = match_token(rest).or(end_token).ok_or(SYNTAX_ERROR)?;
            self.token = (kind, start..start + length);
            if kind != TokenKind::Comment {
                return Ok(());
            }
            self.document.items.push((Role::Comment, start + 1..start + length));
        }
    }

    /// Reads the punctuator or keyword `expected` if it is next.
    #[inline(always)]
    fn take_token(&mut self, expected: &str) -> Result<bool> {
        if self.text.as_bytes()[self.token.1.clone()] == *expected.as_bytes() {
            self.advance().map(|()| true)
        } else {
            Ok(false)
        }
    }

    #[inline(always)]
    fn expect_token(&mut self, expected: &str) -> Result {
        self.take_token(expected)?.then_some(()).ok_or(SYNTAX_ERROR)
    }

    /// Records the next token as `role`, and returns the index of its item.
    fn record_token(&mut self, role: Role) -> Result<usize> {
        let index = self.document.items.len();
        self.document.items.push((role, self.token.1.clone()));
        self.advance().map(|()| index)
    }

    fn parse_name(&mut self, role: Role) -> Result<usize> {
        if self.token.0 == TokenKind::Name { self.record_token(role) } else { Err(SYNTAX_ERROR) }
    }

    fn end_field(&mut self) {
        self.document.items.push((Role::End, self.token.1.start..self.token.1.start));
    }

    /// If `opening` is next, parses elements up to `closing`. Returns whether it was.
    #[inline(always)]
    fn parse_list(
        &mut self,
        [opening, closing]: [&str; 2],
        parse_element: fn(&mut Self) -> Result,
    ) -> Result<bool> {
        if !self.take_token(opening)? {
            return Ok(false);
        }
        self.depth = increment_depth(self.depth)?;
        while !self.take_token(closing)? {
            parse_element(self)?;
        }
        self.depth -= 1;
        Ok(true)
    }

    fn parse_definition(&mut self) -> Result {
        if self.take_token("fragment")? {
            self.parse_name(Role::Name)?;
            self.expect_token("on")?;
            self.parse_name(Role::Name)?;
            return self.parse_directives().and_then(|()| self.parse_selections());
        }
        let mut name = None;
        if matches!(self.peek_text(), "query" | "mutation" | "subscription") {
            self.advance()?;
            if self.token.0 == TokenKind::Name {
                name = Some(self.peek_text());
                self.record_token(Role::Name)?;
            }
            self.parse_list(["(", ")"], Self::parse_variable_definition)?;
            self.parse_directives()?;
        }
        let first_index = self.document.items.len();
        self.parse_selections()?;
        let mut items = self.document.items[first_index..].iter();
        let first_field = items.find(|(role, _)| *role == Role::Field);
        let name = name.or(first_field.map(|(_, range)| &self.text[range.clone()]));
        self.document.operation_names.push(name.unwrap_or_default());
        Ok(())
    }

    fn parse_variable_definition(&mut self) -> Result {
        self.expect_token("$")?;
        self.parse_name(Role::Field)?;
        self.expect_token(":")?;
        self.parse_type()?;
        if self.take_token("=")? {
            self.parse_value()?;
        }
        self.parse_directives().map(|()| self.end_field())
    }

    fn parse_type(&mut self) -> Result {
        if !self.parse_list(["[", "]"], Self::parse_type)? {
            self.parse_name(Role::Name)?;
        }
        self.take_token("!").map(drop)
    }

    fn parse_selections(&mut self) -> Result {
        self.parse_list(["{", "}"], Self::parse_selection)?.then_some(()).ok_or(SYNTAX_ERROR)
    }

    fn parse_selection(&mut self) -> Result {
        if self.take_token("...")? {
            let has_type = self.take_token("on")?;
            let is_spread = !has_type && self.token.0 == TokenKind::Name;
            if has_type || is_spread {
                self.parse_name(Role::Name)?;
            }
            self.parse_directives()?;
            return if is_spread { Ok(()) } else { self.parse_selections() };
        }
        let index = self.parse_name(Role::Field)?;
        if self.take_token(":")? {
            self.document.items[index].0 = Role::Name;
            self.parse_name(Role::Field)?;
        }
        self.parse_list(["(", ")"], Self::parse_argument)?;
        self.parse_directives()?;
        self.parse_list(["{", "}"], Self::parse_selection).map(|_| self.end_field())
    }

    fn parse_directives(&mut self) -> Result {
        while self.take_token("@")? {
            self.parse_name(Role::Field)?;
            self.parse_list(["(", ")"], Self::parse_argument)?;
            self.end_field();
        }
        Ok(())
    }

    fn parse_argument(&mut self) -> Result {
        self.parse_name(Role::Field)?;
        self.expect_token(":")?;
        self.parse_value().map(|()| self.end_field())
    }

    fn parse_value(&mut self) -> Result {
        let role = match (self.token.0, self.peek_text()) {
            (TokenKind::String, _) => Role::String,
            (TokenKind::Number, _) => Role::Number,
            (TokenKind::Name, "null") => return self.advance(),
            (TokenKind::Name, "true" | "false") => Role::Boolean,
            (TokenKind::Name, _) => Role::Enum,
            (_, "$") => return self.advance().and_then(|()| self.parse_name(Role::Name).map(drop)),
            (_, "[") => return self.parse_list(["[", "]"], Self::parse_value).map(drop),
            (_, "{") => return self.parse_list(["{", "}"], Self::parse_argument).map(drop),
            _ => return Err(SYNTAX_ERROR),
        };
        self.record_token(role).map(drop)
    }
}
