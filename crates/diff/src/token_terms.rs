//! Recognizes the token of the control's value in the candidate's.
//!
//! The candidate then has read from masked data what the control has as a constant, as after production has applied
//! the candidate's migration. That data has the control's value in production.

use crate::input::TextMasker;
use crate::text::Term;

/// A wrong word of this many letters equals the token once in 17,576 times. Digits do not count, since a wrong
/// amount must never match.
const MIN_LETTER_COUNT: usize = 3;

fn count_letters(text: &str) -> usize {
    text.chars().filter(|character| character.is_alphabetic()).count()
}

/// Removes the `terms` whose actual text is the token of their reference, unless together they can be so by chance.
pub(crate) fn remove_token_terms(masker: &dyn TextMasker, terms: &mut Vec<Term>) {
    let is_token = |term: &Term| {
        count_letters(term.reference) > 0
            && term.reference.chars().count() == term.actual.chars().count()
            && masker.mask_text(term.reference) == term.actual
    };
    // Repetitions of a term add no evidence.
    let tokens = foldhash::HashSet::from_iter(
        terms.iter().filter(|term| is_token(term)).map(|term| (term.reference, term.actual)),
    );
    let counts = tokens.iter().map(|(reference, _)| count_letters(reference));
    if counts.sum::<usize>() >= MIN_LETTER_COUNT {
        terms.retain(|term| !tokens.contains(&(term.reference, term.actual)));
    }
}
