//! GraphQL executable documents, as a flat list of the ranges that can hold data.

mod lexer;
mod parser;

use std::ops::Range;

pub use self::lexer::{decode_string, is_name};
use crate::CodecError;

const SYNTAX_ERROR: CodecError = CodecError::Invalid("GraphQL");

/// What a range of a document is. The text between ranges is punctuation, keywords and white space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The name of a field, argument, input field, directive or defined variable. The items up to
    /// the matching [`Role::End`] are below it.
    Field,
    /// Ends the last [`Role::Field`]. Its range is empty.
    End,
    /// Any other name: an alias, operation, fragment, type or variable.
    Name,
    /// A string, with its quotes.
    String,
    /// An integer or a float.
    Number,
    /// An enum value.
    Enum,
    /// `true` or `false`.
    Boolean,
    /// A comment, without its `#`.
    Comment,
}

/// A parsed document.
#[derive(Debug, Default)]
pub struct Document<'t> {
    /// In order of position.
    pub items: Vec<(Role, Range<usize>)>,
    /// The name of each operation, or else of its first root field.
    pub operation_names: Vec<&'t str>,
}

impl<'t> Document<'t> {
    /// Parses `text`, which must have at least one operation.
    pub fn parse(text: &'t str) -> Result<Self, CodecError> {
        parser::parse_document(text)
    }
}

/// Returns the tokens of the document `text` with one separator between them, or `None` if it is no document.
pub fn normalize_document(text: &str) -> Option<String> {
    Document::parse(text).ok()?;
    let (mut output, mut rest) = (String::with_capacity(text.len()), lexer::skip_ignored(text));
    while let Some((kind, length)) = lexer::match_token(rest) {
        let separator = if kind == lexer::TokenKind::Comment { "\n" } else { " " };
        output.extend([&rest[..length], separator]);
        rest = lexer::skip_ignored(&rest[length..]);
    }
    output.pop();
    Some(output)
}

/// Whether `text` starts as a document does, and has a selection set.
pub fn resembles_document(text: &str) -> bool {
    let keywords = ["{", "#", "query", "mutation", "subscription", "fragment"];
    let text = lexer::skip_ignored(text);
    keywords.iter().any(|keyword| text.starts_with(keyword)) && text.contains(['{', '('])
}
