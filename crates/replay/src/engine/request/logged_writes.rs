//! Checks the control's writes that have no counterpart against production's change log: those after a timer, and
//! all of a request that had to run on the snapshot's rows. Such a request must also make production's writes.

use std::ops::Range;
use std::time::Duration;

use foldhash::HashSet;
use shadowtee_capture::{RowChange, RowOperation, TableSchema};
use shadowtee_state::{ChangeHistory, State};
use shadowtee_verdict::Side;

use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::Engine;
use crate::engine::pair::{Execution, PairInput};
use crate::engine::patch::{get_row_values, has_key, identify_row, identify_table};
use crate::engine::pool::AllowedHistory;
use crate::engine::shared_rows::split_words;
use crate::engine::words::list_texts;

/// Covers the difference between the clocks of a gateway and of production's database.
const CLOCK_MARGIN: Duration = Duration::from_millis(250);

/// Returns whether one of the transactions at `indexes` that `is_free` accepts may be production's version of the
/// control's `row`. `keys` are the generated keys as production and the control have them.
fn has_logged_change(
    history: &ChangeHistory,
    (row, keys): (&RowChange, Option<&[(String, String)]>),
    indexes: Range<State>,
    is_free: impl Fn(State) -> bool,
) -> bool {
    // Production's key of an inserted row may be another.
    let Some(keys) = keys.filter(|_| row.operation != RowOperation::Insert && has_key(&row.table))
    else {
        return history.list_transactions_on(&row.table, indexes).any(is_free);
    };
    let values = row.table.columns.iter().zip(get_row_values(row)).filter(|it| it.0.is_key);
    let key = Vec::from_iter(values.map(|(_, value)| {
        let pair = keys.iter().find(|pair| Some(&pair.1) == value.as_ref());
        pair.map(|pair| pair.0.clone()).or_else(|| value.clone())
    }));
    history.find_row_changes(&row.table, &key, indexes).into_iter().any(is_free)
}

fn is_visible(history: &ChangeHistory, row: &RowChange) -> bool {
    history.is_logged(&row.table) && row.old_values != row.new_values
}

/// Iterates over the values of the keys and foreign keys of `row`.
pub(super) fn list_references(row: &RowChange) -> impl Iterator<Item = &str> {
    let values = row.table.columns.iter().zip(get_row_values(row));
    values.filter(|it| it.0.is_key || it.0.is_foreign_key).filter_map(|it| it.1.as_deref())
}

impl RequestReplay<'_> {
    /// Whether the control changed a row that production is known to have left alone. Its rows have then led
    /// both sides down another path.
    pub(super) async fn has_write_that_production_lacks(
        &self,
        outcome: &Outcome,
    ) -> Result<bool, ReplayError> {
        if self.has_states {
            let rows = self.list_unlogged_late_rows(outcome);
            return Ok(!rows.is_empty() && Box::pin(self.has_caused_any(outcome, rows)).await?);
        }
        let (subject, session) = (self.subject, self.session.borrow());
        let Some(engine) = &subject.following_engine else { return Ok(false) };
        let end = subject.get_end() + engine.context.run.spec.replay.call_window;
        Ok(engine.production.read_history(|history| {
            let indexes =
                history.find_state(subject.get_start() - CLOCK_MARGIN)..history.find_state(end);
            let rows = outcome.execution.round.control.list_rows();
            rows.filter(|row| is_visible(history, row)).any(|row| {
                let keys = (!session.has_inserted(Side::Control, row)).then_some(&[][..]);
                !has_logged_change(history, (row, keys), indexes.clone(), |_| true)
            })
        }))
    }

    /// Whether the request ran on the snapshot's rows, and the control omitted a write that production made for it.
    /// The candidate's version of that write is then untested.
    pub(super) fn lacks_write_of_production(&self, Outcome { execution, .. }: &Outcome) -> bool {
        let following_engine = self.subject.following_engine.as_ref().filter(|_| !self.has_states);
        let Some(engine) = following_engine else { return false };
        let search = self.create_search_in(engine);
        let written = execution.round.control.list_rows().map(|row| identify_table(&row.table));
        let (written, read) = (HashSet::from_iter(written), execution.list_read_tables());
        engine.production.read_history(|history| {
            let commits = search.first_view().key_sources.iter();
            let commits = commits.filter_map(|&index| history.get_transaction(index));
            let unwritten_tables = Vec::from_iter(commits.map(|commit| {
                let rows =
                    commit.changes.iter().map(|it| &it.row).filter(|it| is_visible(history, it));
                Vec::from_iter(
                    rows.map(|it| identify_table(&it.table)).filter(|it| !written.contains(it)),
                )
            }));
            // Some of the commits may be those of concurrent requests, which write other tables.
            unwritten_tables.iter().flatten().any(|table| read.contains(table))
                || !unwritten_tables.is_empty() && !unwritten_tables.iter().any(Vec::is_empty)
        })
    }

    /// Makes later requests use the snapshot's rows for the tables in which this one, which ran on those, leaves the
    /// candidate other values than production has. `has_passed` says that those are no regression.
    pub(super) fn record_diverged_tables(
        &self,
        Outcome { execution, .. }: &Outcome,
        has_passed: bool,
    ) {
        let is_fixed = self.engine.production.source.is_fixed;
        let Some(engine) = self.subject.following_engine.as_ref().filter(|_| is_fixed) else {
            return;
        };
        let has_accepted_difference =
            has_passed && engine.context.comparator.do_sides_differ(&execution.round);
        let has_added_column = |table: &TableSchema| {
            let original = execution
                .reads
                .tables
                .iter()
                .find(|it| identify_table(it) == identify_table(table));
            let has_column =
                |name: &str| original.is_some_and(|it| it.columns.iter().any(|it| it.name == name));
            !table.columns.iter().all(|column| has_column(&column.name))
        };
        let tables =
            execution.round.list_observations().flat_map(|it| it.list_rows()).map(|it| &it.table);
        let tables = tables.filter(|table| has_accepted_difference || has_added_column(table));
        engine.add_diverged_tables(tables, self.subject.get_end());
    }

    /// Lists the rows that the control has written after a timer, and production has not.
    ///
    /// A branch keeps its state through the call window, while production's late work saw other writers' commits.
    /// Production may have batched that work, so any further change of the row suffices.
    fn list_unlogged_late_rows<'o>(&self, outcome: &'o Outcome) -> Vec<&'o RowChange> {
        let Outcome { view, execution, counterparts, .. } = outcome;
        let effects = &execution.round.control.effects;
        let (prompt, late) = effects.split_at(execution.own_effect_count.min(effects.len()));
        let is_unpaired = |index: &usize| {
            !execution.job_indexes.contains(index)
                && counterparts.pairs.iter().all(|it| it.0 != *index)
        };
        let late = (prompt.len()..).zip(late).filter(|it| is_unpaired(&it.0));
        let mut late_rows = Vec::from_iter(late.flat_map(|it| it.1.as_rows()));
        if late_rows.is_empty() {
            return late_rows;
        }
        let end = self.subject.get_end() + self.engine.context.run.spec.replay.call_window;
        self.engine.production.read_history(|history| {
            let indexes = view.state..history.find_state(end);
            let is_free = |index| counterparts.pairs.iter().all(|pair| pair.1 != index);
            let mut tables = execution.reads.tables.iter();
            // On equal rows, production's write can only have been later.
            let has_other_rows = history.complete_through() >= end
                && tables.any(|it| history.list_transactions_on(it, indexes.clone()).any(is_free));
            late_rows.retain(|row| {
                let keys = Some(&counterparts.keys[..]);
                has_other_rows
                    && is_visible(history, row)
                    && !has_logged_change(history, (row, keys), indexes.clone(), |index| {
                        !counterparts.own.indexes.contains(&index)
                    })
            });
        });
        late_rows
    }

    /// Whether the request has caused one of the control's `late_rows`, and not a job that has not been recognized yet.
    /// It then refers to the row, or the row is written again with the request and not without it.
    async fn has_caused_any(
        &self,
        outcome: &Outcome,
        mut late_rows: Vec<&RowChange>,
    ) -> Result<bool, ReplayError> {
        let Outcome { view, execution, .. } = outcome;
        let texts = list_texts(&self.subject.production);
        let mut own_values = HashSet::from_iter(texts.iter().flat_map(|text| split_words(text)));
        let prompt_effects =
            execution.round.control.effects.iter().take(execution.own_effect_count);
        own_values.extend(prompt_effects.flat_map(|it| it.as_rows()).flat_map(list_references));
        if late_rows.iter().flat_map(|row| list_references(row)).any(|it| own_values.contains(it)) {
            return Ok(true);
        }
        let has_row = |execution: &Execution, row: &RowChange| {
            execution.round.control.list_rows().any(|other| match row.operation {
                RowOperation::Insert => {
                    other.operation == row.operation && other.table == row.table
                }
                _ => identify_row(other) == identify_row(row),
            })
        };
        let repetition = self.execute_again(view, 0, AllowedHistory::Any).await?;
        late_rows.retain(|row| has_row(&repetition, row));
        if late_rows.is_empty() {
            return Ok(false);
        }
        let Engine { pool, production, .. } = self.engine;
        let input = PairInput { sends_request: false, ..self.build_input(view, 0) };
        let observation =
            pool.execute_on_spare_pair(production, AllowedHistory::Any, input).await?;
        Ok(late_rows.iter().any(|row| !has_row(&observation, row)))
    }
}
