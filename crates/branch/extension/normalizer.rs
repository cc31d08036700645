//! Reduces a statement's text to a short form without values. It uses nothing of PostgreSQL.

use crate::layout::MAX_TEXT_BYTES;

/// The text before the outermost `FROM` is truncated to this length, so that the table's name fits.
const MAX_SELECT_LIST_BYTES: usize = 80;

/// A statement without comments, in which `?` replaces each literal, parameter, and list of those.
pub struct NormalizedText {
    bytes: [u8; MAX_TEXT_BYTES],
    length: usize,
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

fn count_prefix(text: &[u8], is_member: impl Fn(u8) -> bool) -> usize {
    text.iter().position(|&byte| !is_member(byte)).unwrap_or(text.len())
}

/// Returns the length of the quoted token at the start of `text`.
fn measure_quoted(text: &[u8], has_escapes: bool) -> usize {
    let mut index = 1;
    while let Some(&byte) = text.get(index) {
        if byte == text[0] && text.get(index + 1) != Some(&byte) {
            return index + 1;
        }
        index += if byte == text[0] || (has_escapes && byte == b'\\') { 2 } else { 1 };
    }
    text.len()
}

/// Returns the length of the parameter or dollar-quoted string at the start of `text`.
fn measure_dollar_token(text: &[u8]) -> usize {
    let name_end = 1 + count_prefix(&text[1..], |byte| is_word_byte(byte) && byte != b'$');
    let Some((tag @ [.., b'$'], rest)) = text.split_at_checked(name_end + 1) else {
        return name_end;
    };
    let end = rest.windows(tag.len()).position(|window| window == tag);
    end.map_or(text.len(), |end| end + 2 * tag.len())
}

/// Returns the length of the block comment at the start of `text`. Such comments nest.
fn measure_comment(text: &[u8]) -> usize {
    let (mut index, mut depth) = (2, 1);
    while depth > 0 && index < text.len() {
        (index, depth) = match text[index..] {
            [b'/', b'*', ..] => (index + 2, depth + 1),
            [b'*', b'/', ..] => (index + 2, depth - 1),
            _ => (index + 1, depth),
        };
    }
    index
}

/// Returns the length of the first token of `text`, and its replacement if it has one.
fn read_token(text: &[u8]) -> (usize, Option<u8>) {
    match text {
        [b'-', b'-', ..] => (count_prefix(text, |byte| byte != b'\n'), Some(b' ')),
        [b'/', b'*', ..] => (measure_comment(text), Some(b' ')),
        [byte, ..] if byte.is_ascii_whitespace() => (1, Some(b' ')),
        [b'"', ..] => (measure_quoted(text, false), None),
        [b'\'', ..] => (measure_quoted(text, false), Some(b'?')),
        [b'E' | b'e', b'\'', ..] => (1 + measure_quoted(&text[1..], true), Some(b'?')),
        [b'$', ..] => (measure_dollar_token(text), Some(b'?')),
        [b'0'..=b'9', ..] | [b'-' | b'.', b'0'..=b'9', ..] => {
            (1 + count_prefix(&text[1..], |byte| is_word_byte(byte) || byte == b'.'), Some(b'?'))
        }
        _ => {
            let word = &text[..count_prefix(text, is_word_byte).max(1)];
            let is_boolean =
                word.eq_ignore_ascii_case(b"true") || word.eq_ignore_ascii_case(b"false");
            (word.len(), is_boolean.then_some(b'?'))
        }
    }
}

impl NormalizedText {
    pub fn new(mut text: &[u8]) -> Self {
        let mut result = Self { bytes: [0; MAX_TEXT_BYTES], length: 0 };
        let (mut depth, mut has_from) = (0_isize, false);
        while !(text.is_empty() || has_from && result.length == MAX_TEXT_BYTES) {
            let (length, replacement) = read_token(text);
            let (token, rest) = text.split_at(length);
            text = rest;
            depth += isize::from(token == b"(") - isize::from(token == b")");
            if depth == 0 && !has_from && token.eq_ignore_ascii_case(b"from") {
                has_from = true;
                if result.length > MAX_SELECT_LIST_BYTES {
                    result.length = MAX_SELECT_LIST_BYTES;
                    result.append(b"... ");
                }
            }
            match replacement {
                Some(b' ') if matches!(result.as_bytes(), [] | [.., b' ']) => {}
                Some(byte) => result.append(&[byte]),
                None => result.append(token),
            }
            if replacement == Some(b'?') || token == b")" {
                result.remove_repetition();
            }
        }
        result
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    /// Returns its FNV-1a hash.
    pub fn compute_hash(&self) -> u64 {
        let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        self.as_bytes().iter().fold(0xcbf2_9ce4_8422_2325, mix)
    }

    fn append(&mut self, bytes: &[u8]) {
        let length = bytes.len().min(MAX_TEXT_BYTES - self.length);
        self.bytes[self.length..][..length].copy_from_slice(&bytes[..length]);
        self.length += length;
    }

    /// Makes the text independent of the length of a list of values or rows.
    fn remove_repetition(&mut self) {
        self.length -= match self.as_bytes() {
            [.., b'?', b',', b'?'] => 2,
            [.., b'?', b',', b' ', b'?'] => 3,
            text if text.ends_with(b"(?),(?)") => 4,
            text if text.ends_with(b"(?), (?)") => 5,
            _ => 0,
        };
    }
}
