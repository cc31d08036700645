//! Discards the deltas that only the masking of production's side explains.
//!
//! A page has one for each literal in a tokenized field, and most of them repeat. Removing them
//! first spares the judgement. See `journal/comparison-speed.md`.

use std::collections::HashMap;

use shadowtee_verdict::{Channel, Side};

use super::variation::is_long_cookie;
use super::{Control, Judge};
use crate::findings::Findings;
use crate::identifier::SessionState;
use crate::input::Production;
use crate::timestamp::Time;
use crate::walk::Delta;

/// Further texts are masked at each occurrence.
const MAX_CACHE_LENGTH: usize = 4096;

/// Removes from both sorted lists each delta in which the sides have the same text, and production
/// has each of its terms or that term's token. `control` is `None` without a usable control.
pub(crate) fn remove_masked_literals<'a>(
    findings: &Findings,
    production: &Production,
    candidate: &mut Vec<Delta<'a>>,
    control: Option<&mut Vec<Delta<'a>>>,
) {
    let (production, channel) = (Some(production), Channel::Response);
    let judge = Judge { findings, production, channel, control: Control::Absent };
    let mut cache = HashMap::<_, bool>::new();
    let witnesses = control.as_deref().unwrap_or(candidate);
    let mut is_removed = [candidate.len(), witnesses.len()].map(|length| vec![false; length]);
    let mut remaining = witnesses.iter().enumerate().peekable();
    for (index, delta) in candidate.iter().enumerate() {
        while remaining.next_if(|(_, witness)| witness.position < delta.position).is_some() {}
        let Some((texts, &(witness_index, witness))) = delta.as_texts().zip(remaining.peek())
        else {
            continue;
        };
        // A generated time and a cookie are recorded even if they are equal on both sides.
        if witness.position != delta.position
            || witness.as_texts() != Some(texts)
            || texts.0.len() != texts.1.len()
            || Time::parse_prefix(texts.1).is_some()
            || is_long_cookie(delta)
        {
            continue;
        }
        let key = (&*delta.field, texts);
        let is_literal = cache.get(&key).copied().unwrap_or_else(|| {
            let is_literal =
                judge.resolve(&SessionState::default(), delta, Side::Candidate, false).is_empty();
            if cache.len() < MAX_CACHE_LENGTH {
                cache.insert(key, is_literal);
            }
            is_literal
        });
        (is_removed[0][index], is_removed[1][witness_index]) = (is_literal, is_literal);
    }
    for (deltas, is_removed) in [Some(candidate), control].into_iter().flatten().zip(is_removed) {
        let mut is_removed = is_removed.into_iter();
        deltas.retain(|_| is_removed.next() == Some(false));
    }
}
