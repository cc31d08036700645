//! Aligns two strings term by term.
//!
//! A term is a time, or a run of letters, digits, `_` and `-` with any decimal points. So a UUID, a
//! URL-safe token and an amount are one term each.

use std::ops::Range;

use shadowtee_masking::is_symbol;

use crate::timestamp::Time;

/// A term of the reference, and the different term that the actual side has there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Term<'t> {
    /// Where the term is in the reference.
    pub(crate) range: Range<usize>,
    /// Where the term starts in the actual text.
    pub(crate) actual_start: usize,
    pub(crate) reference: &'t str,
    pub(crate) actual: &'t str,
    /// The word before the term in the actual text, which often names it.
    pub(crate) previous_word: &'t str,
}

impl<'t> Term<'t> {
    pub(crate) fn from_whole(reference: &'t str, actual: &'t str) -> Self {
        Self { range: 0..reference.len(), actual_start: 0, reference, actual, previous_word: "" }
    }
}

/// Returns the length of the longest prefix that `left` and `right` share.
pub(crate) fn get_common_length(left: &[u8], right: &[u8]) -> usize {
    let (left_blocks, right_blocks) = (left.as_chunks::<16>().0, right.as_chunks::<16>().0);
    let start =
        16 * left_blocks.iter().zip(right_blocks).take_while(|(left, right)| left == right).count();
    start
        + left[start..]
            .iter()
            .zip(&right[start..])
            .take_while(|(left, right)| left == right)
            .count()
}

/// Returns the length of the term at the start of `text`, which is 0 at a separator.
fn get_term_length(text: &str) -> usize {
    // Masking gives a run of emoji one token.
    if text.starts_with(is_symbol) {
        return text.find(|character| !is_symbol(character)).unwrap_or(text.len());
    }
    let bytes = text.as_bytes();
    let is_digit_at = |index: usize| bytes.get(index).is_some_and(u8::is_ascii_digit);
    let is_separator = |&(index, character): &(usize, char)| match character {
        '.' => !(is_digit_at(index.wrapping_sub(1)) && is_digit_at(index + 1)),
        _ => !(character.is_alphanumeric() || matches!(character, '_' | '-')),
    };
    text.char_indices().find(is_separator).map_or(text.len(), |(index, _)| index)
}

/// Returns the length of the counterpart of `actual_time` at the start of `reference`. Masking may
/// have turned the counterpart into something that has only the shape of a time.
fn get_time_length(reference: &str, actual_time: &str) -> usize {
    if let Some(time) = Time::parse_prefix(reference) {
        return time.length;
    }
    let mut space_count = actual_time.matches(' ').count();
    let is_separator = |character: char| match character {
        ' ' | ',' if space_count > 0 => {
            space_count -= usize::from(character == ' ');
            false
        }
        _ => !(character.is_ascii_alphanumeric() || ":.+-".contains(character)),
    };
    let length = reference.find(is_separator).unwrap_or(reference.len());
    reference[..length].trim_end_matches([':', '.', '+', '-']).len()
}

/// Returns the terms that differ and that `is_equivalent` rejects, or `None` if the two strings do
/// not have the same separators. A term that `is_token` accepts is not split into words.
pub(crate) fn align_terms<'t>(
    reference: &'t str,
    actual: &'t str,
    is_token: impl Fn(&Term) -> bool,
    is_equivalent: &mut impl FnMut(&Term<'t>) -> bool,
) -> Option<Vec<Term<'t>>> {
    let mut terms = Vec::new();
    let (mut start, mut actual_start, mut previous_word) = (0, 0, "");
    while let Some(character) = actual[actual_start..].chars().next() {
        let (left, right) = (&reference[start..], &actual[actual_start..]);
        let time = Time::parse_prefix(right);
        let lengths = match time {
            Some(time) => (get_time_length(left, &right[..time.length]), time.length),
            None => (get_term_length(left), get_term_length(right)),
        };
        match lengths {
            (0, 0) if left.starts_with(character) => {
                start += character.len_utf8();
                actual_start += character.len_utf8();
                continue;
            }
            (0, _) | (_, 0) => return None,
            _ => {}
        }
        let term = Term {
            range: start..start + lengths.0,
            actual_start,
            reference: &left[..lengths.0],
            actual: &right[..lengths.1],
            previous_word,
        };
        (start, actual_start) = (term.range.end, actual_start + lengths.1);
        if character.is_alphabetic() && term.actual != "is" {
            previous_word = term.actual;
        }
        if term.reference != term.actual && !is_equivalent(&term) {
            match time.is_none().then(|| align_words(&term, is_equivalent)).flatten() {
                Some(words) if words.is_empty() || !is_token(&term) => terms.extend(words),
                _ => terms.push(term),
            }
        }
    }
    (start == reference.len()).then_some(terms)
}

/// Like [`align_terms`], for the words of a compound term such as `order-1001`.
fn align_words<'t>(
    term: &Term<'t>,
    is_equivalent: &mut impl FnMut(&Term<'t>) -> bool,
) -> Option<Vec<Term<'t>>> {
    const JOINERS: [char; 2] = ['_', '-'];
    if !term.actual.contains(JOINERS)
        || !term.reference.matches(JOINERS).eq(term.actual.matches(JOINERS))
    {
        return None;
    }
    let (mut words, mut has_shared_word) = (Vec::new(), false);
    let (mut start, mut actual_start, mut previous_word) =
        (term.range.start, term.actual_start, term.previous_word);
    for (reference, actual) in term.reference.split(JOINERS).zip(term.actual.split(JOINERS)) {
        let range = start..start + reference.len();
        let word = Term { range, actual_start, reference, actual, previous_word };
        (start, actual_start) = (word.range.end + 1, actual_start + actual.len() + 1);
        if actual.starts_with(char::is_alphabetic) {
            previous_word = actual;
        }
        if reference != actual && !is_equivalent(&word) {
            words.push(word);
        } else {
            has_shared_word |= actual.len() > 1;
        }
    }
    // Two random tokens can have the same joiners by chance.
    (has_shared_word || words.is_empty()).then_some(words)
}
