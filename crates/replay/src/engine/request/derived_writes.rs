//! Makes a write wait for all earlier ones if it derives a value that only the candidate stores from the old one.
//!
//! Such a value is shared as it was written, so an execution that lacked another session's write would undo that. Most
//! writes assign their values or add to a counter, and need not wait. To tell them apart, a route's first requests are
//! executed again with other old values.

use std::rc::Rc;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{ColumnValue, RowChange, RowOperation, Timestamp};
use shadowtee_diff::Round;
use shadowtee_state::{Assignment, PatchOperation};
use shadowtee_verdict::Side;

use super::deferred_rows::list_added_columns;
use super::logged_writes::list_references;
use super::session_rows::LoadedRows;
use super::unmentioned_rows::alter_value;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::differences::generates_key;
use crate::engine::pair::Execution;
use crate::engine::patch::{RowId, has_key, identify_row, identify_table, subtract_values};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::shared_rows::Selection;
use crate::routes::hash_value;

/// A kind of write is not tested again once this many tests have shown no dependence.
const TEST_COUNT: u8 = 3;

#[derive(Clone, Copy, Default)]
struct TestResults {
    test_count: u8,
    is_derived: bool,
}

/// What the tests of one route have shown, by [`OwnValue::identify_kind`].
#[derive(Default)]
pub(super) struct DerivedWrites(HashMap<u64, TestResults>);

/// A column of one row that only the candidate has written.
struct OwnValue {
    /// From the row before the request to the row after it.
    change: Rc<RowChange>,
    index: usize,
}

/// Returns the net change of each row that the candidate has written, if it has a key.
fn merge_changes(round: &Round) -> HashMap<RowId, RowChange> {
    let mut changes = HashMap::<_, RowChange>::default();
    for row in round.candidate.list_rows().filter(|row| has_key(&row.table)) {
        changes
            .entry(identify_row(row))
            .and_modify(|change| change.new_values.clone_from(&row.new_values))
            .or_insert_with(|| row.clone());
    }
    changes
}

/// Lists the updated values of added columns, and all values in the tables that the control has not written. No other
/// session can have written a row that the control inserts too, or that has a generated key.
fn list_own_values(round: &Round) -> Vec<OwnValue> {
    let mut values = Vec::new();
    for change in merge_changes(round).into_values().map(Rc::new) {
        let indexes = match (list_added_columns(round, &change), change.operation) {
            (Some(indexes), RowOperation::Update) => Vec::from_iter(indexes),
            (None, _) if !generates_key(&change) => Vec::from_iter(0..change.new_values.len()),
            _ => continue,
        };
        let is_written = |&index: &usize| {
            !change.table.columns[index].is_key
                && change
                    .new_values
                    .get(index)
                    .is_some_and(|it| change.old_values.get(index) != Some(it))
        };
        let indexes = indexes.into_iter().filter(is_written);
        values.extend(indexes.map(|index| OwnValue { change: change.clone(), index }));
    }
    values
}

impl OwnValue {
    /// An insert or the replacement of `NULL` may be the first step of a counter, whose further ones need no wait.
    fn identify_kind(&self) -> u64 {
        let (RowChange { table, old_values, .. }, index) = (&*self.change, self.index);
        hash_value((identify_table(table), index, old_values.get(index).map(Option::is_some)))
    }

    fn get_new_value(&self) -> &ColumnValue {
        &self.change.new_values[self.index]
    }

    /// Returns another value than the written one, unless the row is new.
    fn create_substitute(&self) -> Option<ColumnValue> {
        self.change.old_values.get(self.index)?;
        Some(Some(alter_value(&self.change.table.columns[self.index], self.get_new_value())?))
    }

    /// Returns the operation after which the row has `value`.
    fn create_operation(&self, value: ColumnValue) -> PatchOperation {
        let RowChange { table, operation, old_values, new_values } = (*self.change).clone();
        let assignments = vec![(self.index, Assignment::Value(value))];
        match operation {
            RowOperation::Insert => PatchOperation::Upsert { table, values: new_values },
            _ => PatchOperation::Update { table, old_values, assignments },
        }
    }

    /// Whether `changes` leave the same value, or add as much, in a row that had `old_value`.
    fn is_repeated(
        &self,
        changes: &HashMap<RowId, RowChange>,
        old_value: Option<&ColumnValue>,
    ) -> bool {
        let Some(other) = changes.get(&identify_row(&self.change)) else {
            return old_value == Some(self.get_new_value());
        };
        let step = subtract_values(&self.change, self.index);
        other.new_values.get(self.index) == Some(self.get_new_value())
            || step.is_some() && step == subtract_values(other, self.index)
    }
}

impl RequestReplay<'_> {
    /// Returns the candidate's changes on `view` and `operations`, unless its database refuses those.
    async fn execute_after(
        &self,
        view: &View,
        operations: Vec<PatchOperation>,
    ) -> Result<Option<HashMap<RowId, RowChange>>, ReplayError> {
        let (engine, view) = (self.engine, View { early_view: None, ..view.clone() });
        let mut input = self.build_input(&view, 0);
        input.branches[Side::Candidate as usize].patch.extend(operations);
        let execute =
            engine.pool.execute_on_spare_pair(&engine.production, AllowedHistory::Any, input);
        let other = Box::pin(execute).await?;
        Ok((!other.has_refused_patch).then(|| merge_changes(&other.round)))
    }

    /// Records which of `values` depend on their old ones. Those are first the written ones, and then substitutes.
    async fn test_values(&self, view: &View, values: &[&OwnValue]) -> Result<(), ReplayError> {
        let mut changed_values = Vec::new();
        for has_substitutes in [false, true] {
            let old_values =
                Vec::from_iter(values.iter().filter_map(|&it| match has_substitutes {
                    false => Some((it, it.get_new_value().clone())),
                    true => Some((it, it.create_substitute()?)),
                }));
            let mut operations =
                Vec::from_iter(old_values.iter().map(|(it, old)| it.create_operation(old.clone())));
            operations.dedup();
            if !operations.is_empty()
                && let Some(changes) = self.execute_after(view, operations).await?
            {
                let changed =
                    old_values.iter().filter(|(it, old)| !it.is_repeated(&changes, Some(old)));
                changed_values.extend(changed.map(|it| it.0));
            }
        }
        // A random value changes on equal rows too.
        if !changed_values.is_empty() {
            let changes = self.execute_after(view, Vec::new()).await?.unwrap_or_default();
            changed_values.retain(|value| value.is_repeated(&changes, None));
        }
        self.use_dependence(|dependence| {
            let kinds = HashSet::from_iter(values.iter().map(|it| it.identify_kind()));
            for kind in kinds {
                let results = dependence.derived_writes.0.entry(kind).or_default();
                results.test_count = results.test_count.saturating_add(1);
                results.is_derived |= changed_values.iter().any(|it| it.identify_kind() == kind);
            }
        });
        Ok(())
    }

    /// Whether a request that was answered after `time` may have written a row of `values`. If the control's rows in
    /// `best` refer to a row's key, production's rows of such a request do so too.
    fn may_have_writer(&self, best: &Outcome, values: &[OwnValue], time: Timestamp) -> bool {
        let references =
            HashSet::from_iter(best.execution.round.control.list_rows().flat_map(list_references));
        let mut keys = HashSet::default();
        for OwnValue { change, .. } in values {
            let columns = change.table.columns.iter().zip(&change.new_values);
            let mut own_keys = columns.filter(|it| it.0.is_key).filter_map(|it| it.1.as_deref());
            let Some(key) = own_keys.find(|key| references.contains(key)) else { return true };
            keys.insert(key);
        }
        // Its commit precedes its response.
        let (production, margin) =
            (&self.engine.production, self.engine.context.run.spec.replay.call_window);
        let start = time.max(production.get_horizon() + margin) - margin;
        production.read_history(|history| {
            let indexes = history.find_state(start)..best.view.state;
            let changes =
                indexes.filter_map(|it| history.get_transaction(it)).flat_map(|it| &it.changes);
            changes.flat_map(|change| list_references(&change.row)).any(|it| keys.contains(it))
        })
    }

    /// If `best` has a derived write, waits for the requests that may have written its rows before it. Returns an
    /// execution on their rows, if it lacks any.
    pub(super) async fn order_derived_writes(
        &mut self,
        best: &Outcome,
    ) -> Result<Option<Execution>, ReplayError> {
        let (engine, subject) = (self.engine, self.subject);
        let feed = engine.difference_feed.as_deref().filter(|feed| feed.may_share_rows);
        let Some(feed) = feed else { return Ok(None) };
        let values = list_own_values(&best.execution.round);
        let get_results = |value: &OwnValue| {
            self.use_dependence(|it| it.derived_writes.0.get(&value.identify_kind()).copied())
                .unwrap_or_default()
        };
        let untested = values.iter().filter(|it| get_results(it).test_count < TEST_COUNT);
        let (untested, is_derived) =
            (Vec::from_iter(untested), || values.iter().any(|it| get_results(it).is_derived));
        if !untested.is_empty() && !is_derived() {
            self.test_values(&best.view, &untested).await?;
        }
        if !is_derived() {
            return Ok(None);
        }
        let end = subject.get_end();
        engine.wait_for_writes(subject, subject.phases.writing.wait_for_earlier(end)).await;
        let must_wait = || {
            !feed.is_complete_before(end)
                && self.may_have_writer(best, &values, feed.get_complete_time())
        };
        while must_wait() && !feed.is_stalled() {
            feed.wait_for_poll().await;
        }
        subject
            .has_missed_writes
            .update(|has_missed| has_missed || feed.is_stalled() && must_wait());
        engine.resolve_shared_differences().await?;
        let mut rows =
            LoadedRows::select(engine, subject, &self.session.borrow(), Selection::Related);
        {
            // No message need mention the written rows.
            let ids = Vec::from_iter(values.iter().map(|value| identify_row(&value.change)));
            let shared = engine.shared_rows.borrow();
            let patches = self.session.borrow().collect_rows(&shared, &ids);
            rows.keep_rows_of(&LoadedRows { patches, ..LoadedRows::default() }, &shared);
            rows.keep_rows_of(&self.rows, &shared);
        }
        if !self.has_other_rows(&rows, &best.view, &best.execution) {
            return Ok(None);
        }
        self.try_rows(&best.view, (self.rate_outcome(best), &best.execution), rows).await
    }
}
