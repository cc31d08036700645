//! Reads the tokens of JSON text. It handles the common forms itself, and passes escapes, signs,
//! fractions and exponents to `jiter`. See `journal/masking-speed.md`.

use std::borrow::Cow;
use std::fmt::Write;

use jiter::{Jiter, JiterError};

use crate::MaskError;
use crate::error::Result;

/// A lone surrogate is read as the private-use character at this distance from it.
const SURROGATE_OFFSET: u32 = 0x10_f800 - 0xd800;
const ESCAPE_LENGTH: usize = r"\u0000".len();

pub struct JsonReader<'s> {
    source: &'s str,
    /// The index of the next byte.
    pub index: usize,
    /// Whether a string has been read with [`substitute_lone_surrogates`].
    pub has_lone_surrogate: bool,
}

impl<'s> JsonReader<'s> {
    pub fn new(source: &'s str) -> Self {
        Self { source, index: 0, has_lone_surrogate: false }
    }

    /// The bytes that have not been read.
    #[inline(always)]
    pub fn get_rest(&self) -> &'s [u8] {
        &self.source.as_bytes()[self.index..]
    }

    #[cold]
    pub fn create_error(&self) -> Box<MaskError> {
        MaskError::undecodable(format!("invalid JSON at byte {}", self.index))
    }

    /// Skips white space, and returns the next byte without reading it.
    #[inline(always)]
    pub fn peek_byte(&mut self) -> Option<u8> {
        loop {
            let byte = *self.source.as_bytes().get(self.index)?;
            if byte > b' ' || !matches!(byte, b' ' | b'\t' | b'\r' | b'\n') {
                return Some(byte);
            }
            self.index += 1;
        }
    }

    /// Reads `expected` if it is the next byte after white space.
    #[inline(always)]
    pub fn take_byte(&mut self, expected: u8) -> bool {
        let is_next = self.peek_byte() == Some(expected);
        self.index += usize::from(is_next);
        is_next
    }

    #[inline(always)]
    pub fn expect_byte(&mut self, expected: u8) -> Result<()> {
        if self.take_byte(expected) { Ok(()) } else { Err(self.create_error()) }
    }

    #[inline(always)]
    pub fn expect_literal(&mut self, literal: &'static str) -> Result<&'static str> {
        if !self.get_rest().starts_with(literal.as_bytes()) {
            return Err(self.create_error());
        }
        self.index += literal.len();
        Ok(literal)
    }

    /// Reads the string that starts at the next byte. It is borrowed if it has no escapes.
    #[inline(always)]
    pub fn read_string(&mut self) -> Result<Cow<'s, str>> {
        let start = self.index + 1;
        let end = start + count_literal_bytes(&self.source.as_bytes()[start..]);
        if self.source.as_bytes().get(end) != Some(&b'"') {
            return self.read_escaped_string().map(Cow::Owned);
        }
        self.index = end + 1;
        Ok(self.source[start..end].into())
    }

    #[inline(never)]
    fn read_escaped_string(&mut self) -> Result<String> {
        self.read_with_jiter(|parser| Ok(parser.known_str()?.to_owned())).or_else(|error| {
            let mut is_escaped = false;
            let length = self.get_rest()[1..].iter().position(|&byte| {
                let is_end = byte == b'"' && !is_escaped;
                is_escaped = byte == b'\\' && !is_escaped;
                is_end
            });
            let end = self.index + length.ok_or_else(|| error.clone())? + 2;
            let literal = substitute_lone_surrogates(&self.source[self.index..end]);
            let text = serde_json::from_str(&literal).map_err(|_| error)?;
            (self.index, self.has_lone_surrogate) = (end, true);
            Ok(text)
        })
    }

    /// Reads the number, `NaN` or `Infinity` that starts at the next byte.
    #[inline(always)]
    pub fn read_number(&mut self) -> Result<&'s str> {
        let (start, rest) = (self.index, self.get_rest());
        let length = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let is_plain_integer = length > 0
            && (length == 1 || rest[0] != b'0')
            && !matches!(rest.get(length), Some(b'.' | b'e' | b'E'));
        if is_plain_integer {
            self.index += length;
        } else {
            self.read_with_jiter(|parser| parser.next_number_bytes().map(drop))?;
        }
        Ok(&self.source[start..self.index])
    }

    #[inline(never)]
    fn read_with_jiter<T>(
        &mut self,
        read: impl FnOnce(&mut Jiter) -> std::result::Result<T, JiterError>,
    ) -> Result<T> {
        let mut parser = Jiter::new(self.get_rest()).with_allow_inf_nan();
        let value = read(&mut parser).map_err(|_| self.create_error())?;
        self.index += parser.current_index();
        Ok(value)
    }
}

/// Replaces each escape of a lone surrogate in `json` with a private-use character. JavaScript
/// writes one for text that was cut inside an emoji, and a Rust string cannot hold it.
pub fn substitute_lone_surrogates(json: &str) -> Cow<'_, str> {
    let parse_unit = |index: usize| {
        let digits = json.get(index..index + ESCAPE_LENGTH)?.strip_prefix("\\u")?;
        u32::from_str_radix(digits, 16).ok()
    };
    let (mut substituted, mut copied_length, mut escape_end) = (String::new(), 0, 0);
    for index in memchr::memchr_iter(b'\\', json.as_bytes()) {
        if index < escape_end {
            continue;
        }
        escape_end = match (parse_unit(index), parse_unit(index + ESCAPE_LENGTH)) {
            (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => index + 2 * ESCAPE_LENGTH,
            (Some(unit @ 0xd800..0xe000), _) => {
                substituted.push_str(&json[copied_length..index]);
                substituted.extend(char::from_u32(unit + SURROGATE_OFFSET));
                copied_length = index + ESCAPE_LENGTH;
                copied_length
            }
            _ => index + 2,
        };
    }
    if copied_length == 0 { json.into() } else { (substituted + &json[copied_length..]).into() }
}

/// Undoes [`substitute_lone_surrogates`] in `output[start..]`.
pub fn restore_lone_surrogates(output: &mut String, start: usize) {
    for character in output.split_off(start).chars() {
        match u32::from(character).checked_sub(SURROGATE_OFFSET) {
            Some(unit @ 0xd800..) => {
                write!(output, "\\u{unit:04x}").expect("writing to a String cannot fail");
            }
            _ => output.push(character),
        }
    }
}

/// Whether `byte` must be escaped in a JSON string.
#[inline(always)]
pub fn needs_escape(byte: u8) -> bool {
    (byte < b' ') | (byte == b'"') | (byte == b'\\')
}

/// Returns the index of the first byte of `bytes` that [`needs_escape`], or their length.
#[inline(always)]
fn count_literal_bytes(bytes: &[u8]) -> usize {
    const ONES: u64 = u64::MAX / 0xff;
    // A borrow can set a flag only above a true one, so the lowest flag is exact.
    let flag_bytes_below =
        |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word & (ONES << 7);
    let (words, tail) = bytes.as_chunks::<8>();
    for (word_index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        let flags = flag_bytes_below(word, b' ')
            | flag_bytes_below(word ^ (ONES * u64::from(b'"')), 1)
            | flag_bytes_below(word ^ (ONES * u64::from(b'\\')), 1);
        if flags != 0 {
            return word_index * 8 + flags.trailing_zeros() as usize / 8;
        }
    }
    words.len() * 8 + tail.iter().take_while(|&&byte| !needs_escape(byte)).count()
}
