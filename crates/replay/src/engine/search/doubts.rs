//! Decides whether an attempt that reproduces production may still be on a wrong state.
//!
//! Its state may have one of the request's own commits, which an idempotent service then skips. Or the control may have
//! stored another value than production, because production read a row before another writer's commit.

use shadowtee_capture::RowOperation;
use shadowtee_diff::OTHER_PATH_DISTANCE;
use shadowtee_state::{ChangeHistory, State};

use super::{Attempt, StateSearch, UNIQUE_VALUE_SCORE, View, list_tables};
use crate::engine::patch::{TableId, identify_table};
use crate::routes::hash_value;

/// A value identifies a request if fewer nearby transactions than this have it, besides the request's own.
const MAX_SHARING_COUNT: usize = 4;

/// A reason for further attempts that is usually unfounded, so that its route decides whether to make them. It is the
/// [`TableId`] of a table from which a commit in the state has removed a row version, or the hash of a field in which
/// the control's rows differ from their counterparts.
pub(in crate::engine) type Doubt = u64;

impl Attempt {
    fn list_field_doubts(&self) -> impl Iterator<Item = Doubt> {
        self.commits.differing_fields.iter().map(hash_value)
    }

    fn has_read(&self, table: TableId) -> bool {
        self.reads.tables.iter().any(|it| identify_table(it) == table)
    }
}

impl StateSearch {
    /// Lists the doubts about the best attempt that no proposed view has covered.
    pub fn list_doubts(&self, history: &ChangeHistory) -> Vec<Doubt> {
        let best = self.get_best();
        if !best.is_reproduced() {
            return Vec::new();
        }
        let commits = self.list_untested_commits(history, best);
        let mut doubts =
            Vec::from_iter(commits.flat_map(|it| list_removal_tables(history, best, it)));
        if !best.commits.differing_fields.is_empty() && self.find_other_state(history).is_some() {
            doubts.extend(best.list_field_doubts());
        }
        doubts.sort_unstable();
        doubts.dedup();
        doubts
    }

    /// Makes the search propose the views that resolve `doubts`.
    pub fn pursue_doubts(&mut self, doubts: Vec<Doubt>) {
        self.doubts = doubts;
    }

    pub(super) fn has_doubted_field(&self, attempt: &Attempt) -> bool {
        attempt.list_field_doubts().any(|doubt| self.doubts.contains(&doubt))
    }

    /// Returns the last state before that of `best` on which the control has left production's path. Production's request
    /// has seen the commit that follows it, or a later one.
    fn find_diverging_state(&self, best: &Attempt) -> Option<State> {
        let attempts = self
            .attempts
            .iter()
            .filter(|it| it.distance >= OTHER_PATH_DISTANCE && it.view.early_view.is_none());
        attempts.map(|it| it.view.state).filter(|&state| state < best.view.state).max()
    }

    /// Lists in commit order the transactions that can be the request's own by their time, and that every attempt on
    /// production's path has had in its state.
    fn list_untested_commits(
        &self,
        history: &ChangeHistory,
        best: &Attempt,
    ) -> impl Iterator<Item = State> {
        let start = self.find_diverging_state(best).map_or(0, |state| state + 1).max(self.earliest);
        let attempts = self.attempts.iter().filter(|it| it.distance < OTHER_PATH_DISTANCE);
        let end = attempts.map(|it| it.view.state).min();
        // Most reads of a busy row have a commit in flight, and `lazy_writes` finds a read's only transaction.
        let end = end.filter(|_| !(self.has_safe_method && best.is_read_only())).unwrap_or(start);
        (start.max(history.first_state())..end)
            .filter(|index| !self.claimed_indexes.contains(index))
    }

    /// Whether the transaction at `index` shares rare values with the request, and is unlikely to be a concurrent request's
    /// version of the only transaction in which the request writes `table`.
    fn has_rare_values(
        &self,
        history: &ChangeHistory,
        best: &Attempt,
        index: State,
        table: TableId,
    ) -> bool {
        let own_indexes = &best.commits.indexes;
        let writes = own_indexes.iter().filter(|&&it| list_tables(history, it).contains(&table));
        let min_score = match writes.take(2).count() {
            1 => UNIQUE_VALUE_SCORE,
            _ => 1.0 / (MAX_SHARING_COUNT + own_indexes.len()) as f32,
        };
        let mut entries = self.ranking.iter().chain(&self.lower_ranking);
        entries.any(|entry| entry.0 == index && entry.1 >= min_score)
    }

    /// Returns an untested view before the commits in the state of `best` that may be the request's own. A service
    /// skips such a write because it fetches a row version that the commit has added, or misses one that it has removed.
    pub(super) fn find_view_before_own_commits(
        &self,
        history: &ChangeHistory,
        best: &Attempt,
    ) -> Option<View> {
        let own_indexes = &best.commits.indexes;
        // Such an attempt can lack the keys of the further transactions, or another writer's earlier commit.
        let mut longer = self.attempts.iter().filter_map(|Attempt { commits, .. }| {
            let has_more =
                commits.indexes.len() > own_indexes.len() && commits.indexes[0] < best.view.state;
            has_more.then(|| self.create_view_before(history, commits))
        });
        if let Some(view) = longer.find(|view| !self.is_covered(history, view)) {
            return Some(view);
        }
        let first_unchanged = best.reads.unchanged_states.as_ref().map_or(0, |it| *it.start());
        let may_be_own = |&index: &State| {
            let mut tables =
                list_tables(history, index).into_iter().filter(|&it| best.has_read(it));
            tables.any(|table| {
                index < first_unchanged || self.has_rare_values(history, best, index, table)
            }) || list_removal_tables(history, best, index).any(|it| self.doubts.contains(&it))
        };
        let indexes = Vec::from_iter(self.list_untested_commits(history, best).filter(may_be_own));
        // A bisection finds the first state on production's path.
        let position =
            if self.find_diverging_state(best).is_some() { indexes.len() / 2 } else { 0 };
        let mut views =
            indexes[position..].iter().map(|&it| self.create_view(history, it, own_indexes));
        views.find(|view| self.attempts.iter().all(|it| it.view != *view))
    }
}

/// Iterates over the tables that `attempt` has read, and in which the transaction at `index` deletes or updates a row. No
/// execution reports such a row if it no longer has the indexed values that a statement looks for.
fn list_removal_tables(
    history: &ChangeHistory,
    attempt: &Attempt,
    index: State,
) -> impl Iterator<Item = TableId> {
    let changes = history.get_transaction(index).into_iter().flat_map(|it| &it.changes);
    let removals = changes.filter(|change| change.row.operation != RowOperation::Insert);
    removals
        .map(|change| identify_table(&change.row.table))
        .filter(|&table| attempt.has_read(table))
}
