//! Compares two texts byte by byte, modulo the identifiers that a session knows.
//!
//! Most responses differ from production's only in such identifiers, and then need no decoding. See
//! `journal/comparison-speed.md`.

use shadowtee_verdict::Side;

use super::SessionState;
use super::rewrite::is_term_byte;
use crate::text::get_common_length;

impl SessionState {
    /// Whether `actual` is `reference`, with any of production's identifiers replaced by `side`'s.
    pub(crate) fn is_equal_modulo_identifiers<'a>(
        &self,
        side: Side,
        mut reference: &'a [u8],
        mut actual: &'a [u8],
    ) -> bool {
        if self.mapping_count() == 0 {
            return reference == actual;
        }
        loop {
            let common_length = get_common_length(reference, actual);
            if common_length == reference.len().max(actual.len()) {
                return true;
            }
            let shared_bytes = reference[..common_length].iter().rev();
            let start = common_length - shared_bytes.take_while(is_value_byte).count();
            let [production, shadow] = [&mut reference, &mut actual].map(|text| {
                let length = text[start..].iter().take_while(is_value_byte).count();
                let (term, rest) = text[start..].split_at(length);
                *text = rest;
                term
            });
            let is_mapped = std::str::from_utf8(shadow).is_ok_and(|shadow| {
                let mut mappings = self.find_by_side(side, shadow);
                mappings.any(|mapping| mapping.production().as_bytes() == production)
            });
            if !is_mapped || production.is_empty() {
                return false;
            }
        }
    }
}

/// A decimal point and the sign of an exponent count, so that no part of a number is a term.
fn is_value_byte(byte: &&u8) -> bool {
    is_term_byte(**byte) || matches!(byte, b'.' | b'+')
}
