//! Proposes views in which other writers commit between two of the request's statements.

use shadowtee_diff::OTHER_PATH_DISTANCE;
use shadowtee_state::{ChangeHistory, State};

use super::{Attempt, StateSearch, View};

/// Another's commit is tried after each of this many first statements.
const MAX_EARLY_STATEMENT_COUNT: u32 = 12;
/// Further pairs of attempts rarely differ from the first ones.
const MAX_PAIR_COUNT: usize = 2;

/// Iterates over `view` with each number of first statements of `attempt` on `early_state`.
fn list_splits(
    view: View,
    early_state: State,
    attempt: &Attempt,
) -> impl Iterator<Item = View> + use<> {
    let end = attempt.reads.statement_count.min(MAX_EARLY_STATEMENT_COUNT + 1);
    (1..end).map(move |count| View { early_view: Some((early_state, count)), ..view.clone() })
}

impl StateSearch {
    /// Lists the views that join two attempts' states, of which each reproduces the fields that the other does not.
    pub(super) fn list_combined_views(&self) -> impl Iterator<Item = View> {
        let attempts = self.attempts.iter().filter(|it| {
            it.view.early_view.is_none()
                && it.view.state >= self.oldest
                && it.distance < OTHER_PATH_DISTANCE
                && !it.unreproduced_fields.is_empty()
        });
        // The writes see the later state, which must be the one just before production's commit.
        let late_attempts = attempts
            .clone()
            .filter(|it| it.commits.indexes.first().is_none_or(|&index| index == it.view.state));
        let pairs = late_attempts.filter_map(move |late| {
            let is_complement = |early: &&Attempt| {
                early.view.state < late.view.state
                    && early
                        .unreproduced_fields
                        .keys()
                        .all(|it| !late.unreproduced_fields.contains_key(it))
            };
            Some((attempts.clone().find(is_complement)?, late))
        });
        pairs
            .take(MAX_PAIR_COUNT)
            .flat_map(|(early, late)| list_splits(late.view.clone(), early.view.state, late))
    }

    /// Lists the views from the request's first state to its last, or to that before the commits of `attempt`.
    pub(super) fn list_split_views(
        &self,
        history: &ChangeHistory,
        attempt: &Attempt,
    ) -> impl Iterator<Item = View> {
        let view = self.create_view_before(history, &attempt.commits);
        let has_change =
            [self.earliest, view.state].iter().any(|&it| !attempt.covers_state(history, it));
        let is_useful = has_change && self.earliest < view.state;
        list_splits(view, self.earliest, attempt).filter(move |_| is_useful)
    }
}
