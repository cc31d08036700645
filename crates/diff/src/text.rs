//! Aligns two strings term by term.
//!
//! A term is a time, or a run of letters, digits, `_` and `-` with any decimal points. So a UUID, a
//! URL-safe token and an amount are one term each.

use std::ops::Range;

use shadowtee_masking::{is_symbol, is_uuid};

use crate::timestamp::Time;
use crate::value::is_digits;

const UUID_LENGTH: usize = 36;

/// Iterates over the two `terms`, and then over the differing UUIDs inside them, as in `order-UUID`.
pub(crate) fn list_value_pairs(terms: [&str; 2]) -> impl Iterator<Item = [&str; 2]> {
    let has_uuid_parts = terms[0].len() == terms[1].len() && terms[0].len() > UUID_LENGTH;
    let start_count = if has_uuid_parts { terms[0].len() - UUID_LENGTH + 1 } else { 0 };
    let uuid_pairs = (0..start_count).filter_map(move |start| {
        let get_uuid =
            |index: usize| terms[index].get(start..start + UUID_LENGTH).filter(|it| is_uuid(it));
        Some([get_uuid(0)?, get_uuid(1)?]).filter(|[left, right]| left != right)
    });
    std::iter::once(terms).chain(uuid_pairs)
}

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

pub(crate) fn is_separator(character: char) -> bool {
    !(character.is_alphanumeric() || matches!(character, '_' | '-'))
}

/// Returns the length of the term at the start of `text`, which is 0 at a separator.
fn get_term_length(text: &str) -> usize {
    // Masking gives a run of emoji one token.
    if text.starts_with(is_symbol) {
        return text.find(|character| !is_symbol(character)).unwrap_or(text.len());
    }
    let bytes = text.as_bytes();
    let is_digit_at = |index: usize| bytes.get(index).is_some_and(u8::is_ascii_digit);
    let is_end = |&(index, character): &(usize, char)| match character {
        '.' => !(is_digit_at(index.wrapping_sub(1)) && is_digit_at(index + 1)),
        _ => is_separator(character),
    };
    text.char_indices().find(is_end).map_or(text.len(), |(index, _)| index)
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

/// Returns the parts that differ between two texts. `aligned` is the result of [`align_terms`], and
/// `is_token` says that they may be one random value each, such as a password hash.
///
/// The separators of base64 fall anywhere, so its pieces are one term. The terms that both texts have
/// are no part of a random value, and a candidate must have them too.
pub(crate) fn join_pieces<'t>(
    reference: &'t str,
    actual: &'t str,
    aligned: Option<Vec<Term<'t>>>,
    is_token: bool,
) -> Vec<Term<'t>> {
    let has_term = |text: &str| text.contains(|character: char| character.is_alphanumeric());
    let build_term = |range: Range<usize>, actual_range: Range<usize>, previous_word| Term {
        reference: &reference[range.clone()],
        actual: &actual[actual_range.clone()],
        range,
        actual_start: actual_range.start,
        previous_word,
    };
    let get_actual_end = |term: &Term| term.actual_start + term.actual.len();
    let (mut terms, may_be_whole) = (Vec::<Term>::new(), is_token || aligned.is_none());
    for term in aligned.unwrap_or_else(|| vec![trim_shared_terms(reference, actual)]) {
        let is_piece_of = |last: &mut Term| {
            let gap = &reference[last.range.end..term.range.start];
            let pieces = [last.actual, term.actual];
            !pieces.iter().any(|piece| is_uuid(piece))
                && match is_token {
                    true => !has_term(gap),
                    false => matches!(gap, "+" | "/") && !pieces.iter().any(|it| is_digits(it)),
                }
        };
        let last = terms.pop_if(is_piece_of);
        terms.push(match last {
            Some(last) => build_term(
                last.range.start..term.range.end,
                last.actual_start..get_actual_end(&term),
                last.previous_word,
            ),
            None => term,
        });
    }
    match &terms[..] {
        [only]
            if may_be_whole
                && !has_term(&reference[..only.range.start])
                && !has_term(&reference[only.range.end..]) =>
        {
            vec![Term::from_whole(reference, actual)]
        }
        _ => terms,
    }
}

/// Returns what lies between the terms with which two texts both start, and both end.
fn trim_shared_terms<'t>(reference: &'t str, actual: &'t str) -> Term<'t> {
    let is_boundary = |byte: &u8| byte.is_ascii() && is_separator(char::from(*byte));
    let (left, right) = (reference.as_bytes(), actual.as_bytes());
    let shared = &left[..get_common_length(left, right)];
    let start = shared.iter().rposition(is_boundary).map_or(0, |index| index + 1);
    let (left, right) = (&reference[start..], &actual[start..]);
    let pairs = left.bytes().rev().zip(right.bytes().rev());
    let shared_length = pairs.take_while(|pair| pair.0 == pair.1).count();
    let shared = &left.as_bytes()[left.len() - shared_length..];
    let end_length = shared.iter().position(is_boundary).map_or(0, |index| shared_length - index);
    let mut words = reference[..start].rsplit(is_separator);
    Term {
        range: start..reference.len() - end_length,
        actual_start: start,
        reference: &left[..left.len() - end_length],
        actual: &right[..right.len() - end_length],
        previous_word: words.find(|word| word.starts_with(char::is_alphabetic)).unwrap_or_default(),
    }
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
