//! Decides what a verdict may rest on if no attempt has reproduced production.

use shadowtee_diff::OTHER_PATH_DISTANCE;
use shadowtee_state::ChangeHistory;

use super::{Attempt, StateSearch};

impl StateSearch {
    /// Iterates over the attempts on other rows than the best one's in which the control took the same path.
    fn list_comparable_attempts(&self) -> impl Iterator<Item = &Attempt> {
        let get_path = |it: &Attempt| (it.distance / OTHER_PATH_DISTANCE, it.is_read_only());
        let best = self.get_best();
        let attempts = self.attempts.iter().filter(move |it| !it.view.has_rows_of(&best.view));
        attempts.filter(move |it| get_path(it) == get_path(best))
    }

    /// Lists the captured fields in which the best attempt may differ from production because its state is wrong. Those
    /// depend on the state, or a limit has kept the search from states that could show that.
    pub fn list_unsettled_fields(&self, history: &ChangeHistory) -> Vec<&String> {
        let (best, is_truncated) = (self.get_best(), self.find_other_state(history).is_some());
        let fields = best.unreproduced_fields.iter().filter(|&(field, hash)| {
            is_truncated
                || self
                    .list_comparable_attempts()
                    .any(|it| it.unreproduced_fields.get(field) != Some(hash))
        });
        fields.map(|entry| entry.0).collect()
    }

    /// Whether the candidate would differ in `field` on production's state too, as far as the attempts show.
    pub fn supports_blame(&self, history: &ChangeHistory, field: &String) -> bool {
        let unsettled_fields = self.list_unsettled_fields(history);
        unsettled_fields.is_empty() && !self.get_best().commits.has_unmatched_write
            || !unsettled_fields.contains(&field)
                && self.list_comparable_attempts().all(|it| it.regressions.contains(field))
    }
}
