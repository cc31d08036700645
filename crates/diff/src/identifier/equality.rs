//! Compares two texts byte by byte, modulo known identifiers.
//!
//! Most responses differ from production's only in such identifiers, and then need no decoding.

use super::rewrite::is_term_byte;
use crate::text::get_common_length;

/// Whether `actual` is `reference`, except for terms that `is_mapped` accepts.
pub(crate) fn is_equal_modulo_terms<'a>(
    mut reference: &'a [u8],
    mut actual: &'a [u8],
    is_mapped: impl Fn(&str, &str) -> bool,
) -> bool {
    loop {
        let common_length = get_common_length(reference, actual);
        if common_length == reference.len().max(actual.len()) {
            return true;
        }
        let shared_bytes = reference[..common_length].iter().rev();
        let start = common_length - shared_bytes.take_while(is_value_byte).count();
        let terms = [&mut reference, &mut actual].map(|text| {
            let length = text[start..].iter().take_while(is_value_byte).count();
            let (term, rest) = text[start..].split_at(length);
            *text = rest;
            std::str::from_utf8(term).ok().filter(|term| !term.is_empty())
        });
        if !matches!(terms, [Some(left), Some(right)] if is_mapped(left, right)) {
            return false;
        }
    }
}

/// A decimal point and the sign of an exponent count, so that no part of a number is a term.
fn is_value_byte(byte: &&u8) -> bool {
    is_term_byte(**byte) || matches!(byte, b'.' | b'+')
}
