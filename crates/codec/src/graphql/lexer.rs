//! The tokens of a document.

use std::borrow::Cow;

const BLOCK_QUOTES: &str = "\"\"\"";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TokenKind {
    Punctuator,
    Name,
    Number,
    String,
    Comment,
}

fn is_ignored(symbol: char) -> bool {
    matches!(symbol, ' ' | '\t' | '\r' | '\n' | ',' | '\u{feff}')
}

/// Returns `text` without the ignored characters at its start.
#[inline]
pub fn skip_ignored(text: &str) -> &str {
    match text.as_bytes() {
        [b'!'..=b'+' | b'-'..=b'~', ..] => text,
        _ => text.trim_start_matches(is_ignored),
    }
}

fn count_name_bytes(bytes: &[u8]) -> usize {
    bytes.iter().take_while(|&&byte| byte.is_ascii_alphanumeric() || byte == b'_').count()
}

/// Whether `text` is a GraphQL name.
pub fn is_name(text: &str) -> bool {
    match_token(text) == Some((TokenKind::Name, text.len()))
}

/// Returns the kind and the length of the token with which `text` starts.
#[inline]
pub fn match_token(text: &str) -> Option<(TokenKind, usize)> {
    let bytes = text.as_bytes();
    Some(match *bytes.first()? {
        b'!' | b'$' | b'(' | b')' | b':' | b'=' | b'@' | b'[' | b']' | b'{' | b'}' => {
            (TokenKind::Punctuator, 1)
        }
        b'.' if text.starts_with("...") => (TokenKind::Punctuator, 3),
        b'a'..=b'z' | b'A'..=b'Z' | b'_' => (TokenKind::Name, count_name_bytes(bytes)),
        b'-' | b'0'..=b'9' => {
            let is_part = |byte: &&u8| byte.is_ascii_alphanumeric() || b"+-._".contains(byte);
            let length = bytes.iter().take_while(is_part).count();
            if bytes[0] == b'0' || !bytes[..length].iter().all(u8::is_ascii_digit) {
                text[..length].parse::<serde_json::Number>().ok()?;
            }
            (TokenKind::Number, length)
        }
        b'"' if text.starts_with(BLOCK_QUOTES) => {
            let mut ends = text[3..].match_indices(BLOCK_QUOTES).map(|(index, _)| index + 3);
            (TokenKind::String, ends.find(|&index| bytes[index - 1] != b'\\')? + 3)
        }
        b'"' => {
            let mut index = 1;
            loop {
                index += memchr::memchr2(b'"', b'\\', bytes.get(index..)?)?;
                if bytes[index] == b'"' {
                    break;
                }
                index += 2;
            }
            memchr::memchr2(b'\r', b'\n', &bytes[..index]).is_none().then_some(())?;
            (TokenKind::String, index + 1)
        }
        b'#' => (TokenKind::Comment, memchr::memchr2(b'\r', b'\n', bytes).unwrap_or(bytes.len())),
        _ => return None,
    })
}

/// Returns the value of the string `literal`, or `None` if it has an invalid escape.
pub fn decode_string(literal: &str) -> Option<Cow<'_, str>> {
    if let Some(block) = literal.strip_prefix(BLOCK_QUOTES) {
        let content = block.strip_suffix(BLOCK_QUOTES)?.replace("\\\"\"\"", BLOCK_QUOTES);
        return Some(remove_indentation(&content).into());
    }
    match memchr::memchr(b'\\', literal.as_bytes()).is_some() {
        true => serde_json::from_str(&literal.replace('\t', "\\t")).ok().map(Cow::Owned),
        false => literal.get(1..literal.len().checked_sub(1)?).map(Cow::Borrowed),
    }
}

/// The specification's `BlockStringValue`.
fn remove_indentation(content: &str) -> String {
    let content = content.replace("\r\n", "\n");
    let lines = content.split(['\r', '\n']);
    let find_text = |line: &str| line.find(|symbol| symbol != ' ' && symbol != '\t');
    let indentation = lines.clone().skip(1).filter_map(find_text).min().unwrap_or(0);
    let (mut value, mut text_end) = (String::new(), 0);
    for (index, line) in lines.enumerate().skip_while(|(_, line)| find_text(line).is_none()) {
        value.extend((text_end > 0).then_some('\n'));
        value.push_str(line.get(if index == 0 { 0 } else { indentation }..).unwrap_or_default());
        if find_text(line).is_some() {
            text_end = value.len();
        }
    }
    value.truncate(text_end);
    value
}
