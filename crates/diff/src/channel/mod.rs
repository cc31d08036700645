//! The three channels. Each builds trees for the walk and hands the deltas to a judgement.

mod calls;
mod message;
mod response;
mod rows;

use shadowtee_masking::split_words;
use shadowtee_verdict::Side;

pub(crate) use self::calls::{compare_calls, format_label, list_changed_terms};
pub(crate) use self::response::compare_responses;
pub(crate) use self::rows::{RowComparison, format_table_name, is_write_race};
use crate::findings::Findings;
use crate::identifier::SessionState;
use crate::walk::{Delta, Walker};
pub use calls::get_idempotency_key;

/// Lists `key` with each subset of its words masked. A side builds `user:TOKEN` from a literal and
/// masked data, and production's key has tokens for both.
fn list_partly_masked_keys(key: &str, mask_word: impl Fn(&str) -> String) -> Vec<String> {
    const MAX_WORD_COUNT: usize = 5;
    let ranges = Vec::from_iter(split_words(key).take(MAX_WORD_COUNT + 1));
    if !(2..=MAX_WORD_COUNT).contains(&ranges.len()) {
        return Vec::new();
    }
    let mut keys = vec![key.to_owned()];
    for range in ranges.into_iter().rev() {
        let token = mask_word(&key[range.clone()]);
        for index in 0..keys.len() {
            keys.push([&keys[index][..range.start], &token, &keys[index][range.end..]].concat());
        }
    }
    keys
}

/// Returns the deltas that `visit` finds between production and `side`.
fn walk_side<'v>(
    findings: &Findings,
    session: &SessionState,
    side: Side,
    visit: impl FnOnce(&mut Walker<'_, 'v>),
) -> Vec<Delta<'v>> {
    let translate_key = |key: &str| {
        let known = session.find_by_side(side, key).map(|mapping| mapping.production());
        let masked = known.clone().chain([key]).map(|key| findings.masker.mask_text(key));
        let partly_masked = list_partly_masked_keys(key, |word| findings.masker.mask_text(word));
        known.map(String::from).chain(masked).chain(partly_masked).collect()
    };
    let mut walker = Walker::new(findings, &translate_key);
    visit(&mut walker);
    walker.finish()
}
