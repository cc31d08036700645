//! Percent-encoding. A token is escaped at the same positions as its value.

use std::borrow::Cow;
use std::fmt::Write;

use encoding_rs::{Encoding, UTF_8, UTF_8_INIT, WINDOWS_1252};

use super::charset::is_mostly_utf8;
use crate::error::Result;

/// How a component is encoded.
#[derive(Clone, Copy)]
pub struct Dialect {
    pub is_plus_space: bool,
    pub encoding: &'static Encoding,
}

impl Dialect {
    pub const PATH: Self = Self { is_plus_space: false, encoding: &UTF_8_INIT };
    pub const QUERY: Self = Self { is_plus_space: true, encoding: &UTF_8_INIT };
}

/// Whether `text` has percent escapes. Unless `allows_invalid_utf8`, they must decode to UTF-8.
#[inline]
pub fn has_escapes(text: &str, allows_invalid_utf8: bool) -> bool {
    text.as_bytes().contains(&b'%') && {
        let decoded = Cow::from(percent_encoding::percent_decode_str(text));
        decoded.len() < text.len() && (allows_invalid_utf8 || str::from_utf8(&decoded).is_ok())
    }
}

/// Iterates over the decoded bytes of `raw`, each with the text that encodes it.
fn split_units(raw: &[u8], dialect: Dialect) -> impl Iterator<Item = (u8, &[u8])> {
    let parse_digit = |digit: &u8| char::from(*digit).to_digit(16);
    let mut rest = raw;
    std::iter::from_fn(move || {
        let (byte, length) = match rest {
            [] => return None,
            [b'%', high, low, ..] => match parse_digit(high).zip(parse_digit(low)) {
                Some((high, low)) => ((high * 16 + low) as u8, 3),
                None => (b'%', 1),
            },
            [b'+', ..] if dialect.is_plus_space => (b' ', 1),
            [byte, ..] => (*byte, 1),
        };
        rest.split_off(..length).map(|unit| (byte, unit))
    })
}

/// Decodes `raw`, passes it to `mask`, and appends the encoded result if `mask` returns true.
/// Bytes that are invalid in the dialect's encoding are read as Windows-1252, unless most are UTF-8.
pub fn mask_encoded(
    raw: &str,
    dialect: Dialect,
    output: &mut String,
    mask: impl FnOnce(&str, &mut String) -> Result<bool>,
) -> Result<bool> {
    if !raw.contains(['%', '+']) {
        let start = output.len();
        let is_replaced = mask(raw, output)?;
        if is_replaced
            && !output[start..].bytes().all(|byte| byte.is_ascii_alphanumeric())
            && !output[start..].chars().all(allow_literals_of(raw))
        {
            let masked = output.split_off(start);
            write_escaped(&masked, raw, dialect, output);
        }
        return Ok(is_replaced);
    }
    let (raw_bytes, ..) = dialect.encoding.encode(raw);
    let bytes: Vec<_> = split_units(&raw_bytes, dialect).map(|(byte, _)| byte).collect();
    let (decoded, encoding) =
        match dialect.encoding.decode_without_bom_handling_and_without_replacement(&bytes) {
            Some(decoded) if !dialect.encoding.is_single_byte() => (decoded, dialect.encoding),
            _ if is_mostly_utf8(&bytes) => (String::from_utf8_lossy(&bytes), UTF_8),
            Some(decoded) => (decoded, dialect.encoding),
            None => (WINDOWS_1252.decode_without_bom_handling(&bytes).0, WINDOWS_1252),
        };
    let mut masked = String::with_capacity(decoded.len());
    if !mask(&decoded, &mut masked)? {
        return Ok(false);
    }
    let (masked_bytes, _, is_unmappable) = encoding.encode(&masked);
    if is_unmappable || masked_bytes.len() != bytes.len() || !raw.is_ascii() {
        let encoding = if is_unmappable { UTF_8 } else { encoding };
        write_escaped(&masked, raw, Dialect { encoding, ..dialect }, output);
        return Ok(true);
    }
    for (&byte, (original, unit)) in masked_bytes.iter().zip(split_units(raw.as_bytes(), dialect)) {
        match unit {
            _ if byte == original => output.extend(unit.iter().copied().map(char::from)),
            [_] if byte.is_ascii_alphanumeric() => output.push(byte.into()),
            _ => write_escape(byte, output),
        }
    }
    Ok(true)
}

/// Like [`mask_encoded`], but appends `raw` itself if `mask` returns false.
pub fn write_encoded(
    raw: &str,
    dialect: Dialect,
    output: &mut String,
    mask: impl FnOnce(&str, &mut String) -> Result<bool>,
) -> Result<()> {
    if !mask_encoded(raw, dialect, output, mask)? {
        output.push_str(raw);
    }
    Ok(())
}

/// Returns the form `text`, whose escapes are in the encoding `from`, with escapes in `to`. Returns
/// `None` if they are not in `from`, or `to` lacks a character.
pub fn transcode_form(
    text: &str,
    from: &'static Encoding,
    to: &'static Encoding,
) -> Option<String> {
    let mut output = String::with_capacity(text.len());
    for piece in text.split_inclusive(['&', '=']) {
        let raw = piece.trim_end_matches(['&', '=']);
        let bytes = Vec::from_iter(split_units(&from.encode(raw).0, Dialect::QUERY).map(|it| it.0));
        if bytes.is_ascii() {
            output.push_str(piece);
            continue;
        }
        let decoded = from.decode_without_bom_handling_and_without_replacement(&bytes)?;
        if to.encode(&decoded).2 || (from.is_single_byte() && is_mostly_utf8(&bytes)) {
            return None;
        }
        for word in decoded.split_inclusive(' ') {
            let has_plus = word.ends_with(' ') && raw.contains('+');
            let dialect = Dialect { encoding: to, ..Dialect::QUERY };
            write_escaped(&word[..word.len() - usize::from(has_plus)], raw, dialect, &mut output);
            output.extend(has_plus.then_some('+'));
        }
        output.push_str(&piece[raw.len()..]);
    }
    Some(output)
}

/// Returns a test of whether a character may appear unescaped in place of the component `raw`.
fn allow_literals_of(raw: &str) -> impl Fn(char) -> bool + use<> {
    let ascii_set = raw.bytes().filter(u8::is_ascii).fold(0_u128, |set, byte| set | 1 << byte);
    let has_non_ascii = !raw.is_ascii();
    move |symbol| match symbol {
        _ if !symbol.is_ascii() => has_non_ascii,
        '%' => false,
        '-' | '.' | '_' | '~' => true,
        _ => symbol.is_ascii_alphanumeric() || ascii_set >> u32::from(symbol) & 1 == 1,
    }
}

fn write_escaped(text: &str, raw: &str, dialect: Dialect, output: &mut String) {
    let is_literal_allowed = allow_literals_of(raw);
    for symbol in text.chars() {
        if is_literal_allowed(symbol) && !(symbol == '+' && dialect.is_plus_space) {
            output.push(symbol);
        } else {
            let mut buffer = [0; 4];
            let (bytes, ..) = dialect.encoding.encode(symbol.encode_utf8(&mut buffer));
            bytes.iter().for_each(|&byte| write_escape(byte, output));
        }
    }
}

fn write_escape(byte: u8, output: &mut String) {
    write!(output, "%{byte:02X}").expect("writing to a String cannot fail");
}
