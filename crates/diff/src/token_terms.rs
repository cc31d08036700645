//! Recognizes the token of the control's value in the candidate's.
//!
//! The candidate then has read from masked data what the control has as a constant, as after production has applied
//! the candidate's migration. That data has the control's value in production.

use crate::input::TextMasker;
use crate::text::Term;

/// A wrong value equals the token by chance at most once in this many values.
const MIN_TOKEN_COUNT: u64 = 10_000;

/// Returns how many tokens have the shape of `text`, at least.
fn count_tokens(text: &str) -> u64 {
    let alphabet_sizes = text.chars().map(|character| match character {
        _ if character.is_ascii_digit() => 10,
        _ if character.is_alphabetic() => 26,
        _ => 1,
    });
    alphabet_sizes.fold(1, u64::saturating_mul)
}

/// Removes the `terms` whose actual text is the token of their reference, unless together they can be so by chance.
pub(crate) fn remove_token_terms(masker: &dyn TextMasker, terms: &mut Vec<Term>) {
    let is_token = |term: &Term| {
        term.reference.chars().count() == term.actual.chars().count()
            && masker.mask_text(term.reference) == term.actual
    };
    // Repetitions of a term add no evidence.
    let tokens = foldhash::HashSet::from_iter(
        terms.iter().filter(|term| is_token(term)).map(|term| (term.reference, term.actual)),
    );
    let counts = tokens.iter().map(|(reference, _)| count_tokens(reference));
    if counts.fold(1, u64::saturating_mul) >= MIN_TOKEN_COUNT {
        terms.retain(|term| !tokens.contains(&(term.reference, term.actual)));
    }
}
