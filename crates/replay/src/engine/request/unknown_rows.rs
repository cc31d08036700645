//! Withholds a mismatch that can come from a value which only the candidate writes, and which no executed request
//! has supplied. Its writer may have responded after this request, may not have been copied, or may
//! be outside a test file.
//!
//! Nothing proves that there was such a writer, so the verdict is `not_reproduced`, which fails the gate.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use shadowtee_capture::{
    ColumnSchema, ColumnValue, RowChange, RowOperation, TableSchema, Timestamp,
};
use shadowtee_diff::{OTHER_PATH_DISTANCE, Reexecution, is_safe_method};
use shadowtee_state::{Assignment, PatchOperation, State};
use shadowtee_verdict::{InconclusiveReason, Side};
use tokio::time::{Instant, sleep};

use super::late_rows::Fields;
use super::{Outcome, RequestReplay};
use crate::ReplayError;
use crate::engine::Engine;
use crate::engine::pair::Execution;
use crate::engine::patch::{has_key, identify_row, identify_table};
use crate::engine::pool::AllowedHistory;
use crate::engine::search::View;
use crate::engine::shared_rows::{Selection, split_words};
use crate::engine::words::list_texts;

/// How many rows of one table get substitutes for being mentioned, and how many for a write of production.
const MAX_KEY_COUNT: usize = 128;
/// A transaction is recent for this long, since its request may not have responded yet.
const MAX_RESPONSE_DELAY: Duration = Duration::from_secs(2);
/// How long a request waits for the differences of such a request, and how often it looks for them.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(3);
const OVERLAP_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_FAILED_WAIT_COUNT: u8 = 2;

/// Returns two values of the type of `column`. One of them differs from the value that a row has.
pub(super) fn list_substitutes(column: &ColumnSchema) -> Option<[&'static str; 2]> {
    Some(match column.type_name.split([' ', '(']).next()? {
        _ if column.type_name.ends_with("[]") => ["{}", "{NULL}"],
        "smallint" | "integer" | "bigint" | "numeric" | "real" | "double" | "text"
        | "character" | "json" | "jsonb" => ["1", "2"],
        "boolean" => ["t", "f"],
        "date" | "timestamp" => ["2001-01-01", "2101-01-01"],
        "uuid" => ["00000000-0000-4000-8000-000000000001", "00000000-0000-4000-8000-000000000002"],
        _ => return None,
    })
}

fn is_valid_key(column: &ColumnSchema, word: &str) -> bool {
    match &*column.type_name {
        "smallint" => word.parse::<i16>().is_ok(),
        "integer" => word.parse::<i32>().is_ok(),
        "bigint" => word.parse::<i64>().is_ok(),
        "uuid" => {
            let lengths =
                word.split('-').map(|it| it.bytes().take_while(u8::is_ascii_hexdigit).count());
            word.len() == 36 && lengths.eq([8, 4, 4, 4, 12])
        }
        name => name == "text" || name.starts_with("character"),
    }
}

impl Engine {
    /// Whether it executes only some sessions, outside a run, although others may have written what the
    /// candidate's migration adds.
    pub(super) fn lacks_other_sessions(&self) -> bool {
        self.context.slots.get().is_none()
            && !self.context.run.spec.candidate.config.migration_command.is_empty()
    }

    /// Whether the candidate may have written rows to `table` that it lacks. The control has not read that table.
    fn may_lack_rows(&self, table: &TableSchema) -> bool {
        match self.lacks_other_sessions() {
            true => !self.production.read_history(|history| history.is_logged(table)),
            false => {
                !self.has_all_differences()
                    && self.shared_rows.borrow().has_table(identify_table(table))
            }
        }
    }

    /// Whether it gets the shared differences of all requests of the run since its generation.
    fn has_all_differences(&self) -> bool {
        let generation = self.production.generation.as_ref();
        self.shared_rows.borrow().has_all_sessions()
            && generation.is_some_and(|it| self.context.run.start <= it.timestamp)
    }
}

impl RequestReplay<'_> {
    /// Whether the candidate has not executed one of the session's writes. `discontinuity` is the session's.
    pub(super) fn has_gap(&self, discontinuity: Option<InconclusiveReason>) -> bool {
        discontinuity == Some(InconclusiveReason::SessionGap)
            || self.session.borrow().has_skipped_write
    }

    /// Records whether the sides have skipped production's write in `best`, because a call's recording was dropped.
    pub(super) fn record_skipped_write(&self, best: &Outcome) {
        let round = &best.execution.round;
        self.session.borrow_mut().has_skipped_write |= best.distance >= OTHER_PATH_DISTANCE
            && !is_safe_method(&round.production.capture.exchange.request.method)
            && round.has_unrecorded_call();
    }

    /// Lists the keys of the rows of `table` that the request mentions.
    fn list_mentioned_keys(&self, table: &TableSchema) -> Vec<Vec<ColumnValue>> {
        let [key] = Vec::from_iter(table.columns.iter().filter(|it| it.is_key))[..] else {
            return Vec::new();
        };
        let texts = list_texts(&self.subject.production);
        let words = texts.iter().flat_map(|text| split_words(text));
        let words = words.filter(|word| is_valid_key(key, word)).take(MAX_KEY_COUNT);
        words.map(|word| vec![Some(word.into())]).collect()
    }

    /// Lists the keys of the rows of `table` that production wrote from `time` on until `view`, newest first, each with the
    /// state after that write. A patched row counts only for an update with which the candidate writes an added column.
    fn list_written_keys(
        &self,
        table: &TableSchema,
        time: Timestamp,
        view: &View,
    ) -> Vec<(Vec<ColumnValue>, State)> {
        let (production, shared) = (&self.engine.production, self.engine.shared_rows.borrow());
        let [own, shared] =
            [&self.rows.patches, &shared.patches].map(|it| &it[Side::Candidate as usize]);
        let may_change_added_column = |row: &RowChange| {
            let id = identify_row(row);
            !own.has_row(id) && !shared.has_row(id) || shared.is_extended_update(row)
        };
        production.read_history(|history| {
            let first = history.find_state(time.max(production.get_horizon()));
            let indexes = history.list_transactions_on(table, first..view.state).rev();
            let rows = indexes.flat_map(|index| {
                let changes = history.get_transaction(index).into_iter().flat_map(|it| &it.changes);
                changes.map(move |change| (&change.row, index + 1))
            });
            let rows = rows.filter(|it| identify_table(&it.0.table) == identify_table(table));
            let rows = rows.filter(|it| may_change_added_column(it.0));
            let list_key = |row: &RowChange| {
                let values = row.table.columns.iter().zip(&row.new_values);
                Vec::from_iter(values.filter(|it| it.0.is_key).map(|it| it.1.clone()))
            };
            rows.map(|(row, state)| (list_key(row), state)).filter(|it| !it.0.is_empty()).collect()
        })
    }

    /// Returns for each choice of substitutes the updates that give them to the columns that `table` has and
    /// `original` lacks, in the rows whose last writer may be unknown. `has_gap` says that the session lacks a request.
    fn list_substitutions(
        &self,
        [table, original]: [&Arc<TableSchema>; 2],
        view: &View,
        has_gap: bool,
    ) -> [Vec<PatchOperation>; 2] {
        let is_added = |it: &ColumnSchema| original.columns.iter().all(|old| old.name != it.name);
        let added = table.columns.iter().enumerate().filter(|it| is_added(it.1));
        let added = Vec::from_iter(added.filter_map(|it| Some((it.0, list_substitutes(it.1)?))));
        if added.is_empty() || !has_key(table) {
            return Default::default();
        }
        let shared = self.engine.shared_rows.borrow();
        let may_lack_writer = has_gap
            || shared.has_table(identify_table(table))
            || !self.engine.has_all_differences();
        let create_row = |key: Vec<ColumnValue>| {
            let mut key = key.into_iter();
            let values = table.columns.iter().map(|it| it.is_key.then(|| key.next()?).flatten());
            let row = RowChange::without_values(table.clone(), RowOperation::Delete);
            RowChange { old_values: values.collect(), ..row }
        };
        let patches = [&self.rows.patches, &shared.patches].map(|it| &it[Side::Candidate as usize]);
        // An executed request leaves a difference in each patched row that it updates, even if it changes none.
        let is_unknown = |(row, state): &(RowChange, State)| {
            !patches.iter().any(|it| it.has_difference_since(identify_row(row), *state))
        };
        let start = match may_lack_writer {
            true => Timestamp::default(),
            false => self.subject.get_start() - MAX_RESPONSE_DELAY,
        };
        let written = self.list_written_keys(original, start, view).into_iter();
        let written = written.map(|(key, state)| (create_row(key), state)).filter(is_unknown);
        let (mut ids, mut written) = (HashSet::default(), Vec::from_iter(written.map(|it| it.0)));
        let mentioned = self.list_mentioned_keys(table).into_iter().map(create_row);
        let mentioned = Vec::from_iter(mentioned.filter(|row| {
            may_lack_writer
                && (has_gap
                    || !patches.iter().any(|it| it.has_row(identify_row(row)))
                    || written.iter().any(|other| other.old_values == row.old_values))
        }));
        written.truncate(MAX_KEY_COUNT);
        let rows = mentioned.into_iter().chain(written);
        let rows = Vec::from_iter(rows.filter(|row| ids.insert(identify_row(row))));
        [0, 1].map(|choice| {
            let assignments = added
                .iter()
                .map(|(index, values)| (*index, Assignment::Value(Some(values[choice].into()))));
            Vec::from_iter(rows.iter().map(|row| PatchOperation::Update {
                table: table.clone(),
                old_values: row.old_values.clone(),
                assignments: assignments.clone().collect(),
            }))
        })
    }

    /// Whether the mismatch in `rounds` can come from a value or a row that the candidate lacks.
    async fn may_lack_value(
        &self,
        rounds: &Reexecution,
        Outcome { view, execution, .. }: &Outcome,
        fields: &Fields,
        has_gap: bool,
    ) -> Result<bool, ReplayError> {
        let engine @ Engine { context, pool, production, .. } = self.engine;
        let own_patch = self.session.borrow().list_operations(
            Side::Candidate,
            &self.select_own_rows().patches,
            self.get_position(view),
        );
        let mut substitutions = [Vec::new(), Vec::new()];
        let needs_substitution = self.use_dependence(|it| it.needs_substitution(fields));
        for table in &execution.candidate_tables {
            let id = identify_table(table);
            if let Some(original) =
                execution.reads.tables.iter().find(|it| identify_table(it) == id)
            {
                // Listing them visits each of production's retained writes to the table.
                let updates = needs_substitution
                    .then(|| self.list_substitutions([table, original], view, has_gap));
                substitutions
                    .iter_mut()
                    .zip(updates.unwrap_or_default())
                    .for_each(|(all, updates)| all.extend(updates));
            } else if has_gap
                && (engine.shared_rows.borrow().has_table(id)
                    || !production.read_history(|history| history.is_logged(table)))
                || engine.may_lack_rows(table)
                    && own_patch.iter().all(|operation| identify_table(operation.table()) != id)
                    && execution
                        .round
                        .candidate
                        .list_rows()
                        .all(|row| identify_table(&row.table) != id)
            {
                return Ok(true);
            }
        }
        if substitutions[0].is_empty() {
            return Ok(false);
        }
        let mut is_sensitive = false;
        for updates in substitutions {
            let mut input = self.build_input(view, 0);
            input.branches[Side::Candidate as usize].patch.extend(updates);
            let mut other =
                pool.execute_on_spare_pair(production, AllowedHistory::Any, input).await?;
            self.remove_job_effects(view, &mut other).await?;
            if !other.has_refused_patch && rounds.is_changed_in(&context.comparator, &other.round) {
                // The spare pair may lack the difference without any substitute.
                let plain = self.execute_again(view, 0, AllowedHistory::Any).await?;
                is_sensitive = !rounds.is_changed_in(&context.comparator, &plain.round);
                break;
            }
        }
        self.use_dependence(|it| it.record_substitution(fields, is_sensitive));
        Ok(is_sensitive)
    }

    /// `rounds` are a mismatch in `fields`. Returns an execution with other differences if a writer in flight supplies the missing value.
    pub(super) async fn check_unknown_rows(
        &mut self,
        rounds: &mut Reexecution,
        best: &Outcome,
        fields: &Fields,
        has_gap: bool,
    ) -> Result<Option<Execution>, ReplayError> {
        let may_lack_value = self.may_lack_value(rounds, best, fields, has_gap).await?;
        if self.engine.difference_feed.is_some()
            && self.use_dependence(|it| {
                (may_lack_value || it.has_dependent_field(fields))
                    && it.failed_wait_count < MAX_FAILED_WAIT_COUNT
            })
        {
            let deadline = Instant::now() + OVERLAP_TIMEOUT;
            while Instant::now() < deadline {
                sleep(OVERLAP_POLL_INTERVAL).await;
                if let Some(other) = self.try_selection(best, Selection::Recent).await? {
                    self.use_dependence(|it| it.failed_wait_count = 0);
                    return Ok(Some(other));
                }
            }
            self.use_dependence(|it| it.failed_wait_count = it.failed_wait_count.saturating_add(1));
        }
        if may_lack_value {
            rounds.withhold_verdict(InconclusiveReason::NotReproduced);
        }
        Ok(None)
    }
}
