//! Controls one branch.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::time::{Duration, Instant, SystemTime};

use tokio_postgres::{Client, Row, Statement};

use crate::error::{BranchError, Result};
use crate::extension::Extension;
use crate::layout::{
    BranchMemory, MAX_RELATION_COUNT, MAX_SEQUENCE_VALUE_COUNT, MAX_WATCHED_READ_COUNT,
};
use crate::summary::Summary;
use crate::transaction::{Change, Transaction, decode_transactions, decode_watched_rows};

/// Only a stopped or killed backend holds a branch's lock for long.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// A state of the shared tables, as `shadowtee_branch.mark_state()` returns it. IDs never decrease
/// and never wrap around, and they have gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StateId(pub u64);

/// The shared rows that an execution reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View {
    /// The state of every statement that `split` does not cover.
    pub state: StateId,
    /// An earlier state for the first statements.
    pub split: Option<SplitView>,
}

/// Reproduces another transaction's commit between two statements of an execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SplitView {
    /// The state that the first statements read.
    pub early_state: StateId,
    /// Their number. A statement that writes or locks rows ends the early state sooner.
    pub statement_count: u32,
}

impl From<StateId> for View {
    fn from(state: StateId) -> Self {
        Self { state, split: None }
    }
}

/// One branch, with the worker's connection to it.
pub struct Branch {
    extension: Arc<Extension>,
    index: usize,
    client: Client,
    read_statement: Statement,
    read_commit_count: u32,
    first_unread_entry_index: u32,
    watched_rows_statement: Statement,
    taken_row_count: usize,
}

impl Branch {
    pub(crate) async fn new(
        extension: Arc<Extension>,
        index: usize,
        client: Client,
    ) -> Result<Self> {
        let (read_statement, watched_rows_statement) = tokio::try_join!(
            client.prepare("SELECT shadowtee_branch.read_transactions($1)"),
            client.prepare("SELECT shadowtee_branch.read_watched_rows($1)")
        )?;
        Ok(Self {
            extension,
            index,
            client,
            read_statement,
            read_commit_count: 0,
            first_unread_entry_index: 0,
            watched_rows_statement,
            taken_row_count: 0,
        })
    }

    /// Discards the branch's writes, supplied sequence values, statement limit and summary, and moves it to `view`.
    ///
    /// A transaction that has written or locked rows, or holds a snapshot, fails when it continues.
    pub async fn reset(&mut self, view: View) -> Result<()> {
        let split = view.split.unwrap_or(SplitView { early_state: view.state, statement_count: 0 });
        let header = self.extension.get_header();
        let readable_states = header.horizon.load(SeqCst).max(1)..=header.newest_state.load(SeqCst);
        for StateId(state) in [view.state, split.early_state] {
            if !readable_states.contains(&state) {
                return Err(BranchError::StateUnavailable { state, readable_states });
            }
        }
        while !self.with_lock(|memory| {
            start_generation(memory, view.state, split, *readable_states.end())
        })? {
            // No transaction has this index, so the call only discards the previous log's tuples.
            self.client.execute(&self.read_statement, &[&i32::MAX]).await?;
        }
        (self.read_commit_count, self.first_unread_entry_index, self.taken_row_count) = (0, 0, 0);
        self.extension.set_statement_limit(self.index, None);
        Ok(())
    }

    /// Returns the worker's connection, on which triggers and foreign keys are disabled. What it
    /// commits is the branch's patch: the service reads it, and no transaction or summary has it.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Freezes the wall clock that SQL shows at `time`, or with `None` restores the real one. An
    /// open transaction keeps its `now()`.
    pub fn set_clock(&self, time: Option<SystemTime>) {
        self.extension.set_clock(self.index, time);
    }

    /// Sets what `nextval` returns once the supplied values are used up. Each of `ranges` has a sequence's OID,
    /// its first value, and the count at which its offset wraps around.
    pub fn set_sequence_ranges(&self, ranges: &[(u32, i64, u64)]) -> Result<()> {
        self.set_sequence_offset(0)?;
        self.with_lock(|memory| {
            memory.sequence_ranges.clear();
            ranges.iter().all(|&(sequence_id, first_value, offset_count)| {
                let index = memory.sequence_ranges.push(|range| {
                    range.sequence_id.store(sequence_id, Relaxed);
                    range.first_value.store(first_value, Relaxed);
                    range.offset_count.store(offset_count, Relaxed);
                });
                index.is_some()
            })
        })?
        .then_some(())
        .ok_or(BranchError::LimitExceeded {
            name: "the number of sequences",
            limit: MAX_RELATION_COUNT,
        })
    }

    /// Positions every sequence after the first `offset` values of its range, in constant time. Each draw from
    /// the range advances the position by the sequence's increment, and a reset keeps it.
    pub fn set_sequence_offset(&self, offset: u64) -> Result<()> {
        self.with_lock(|memory| {
            memory.sequence_offset.store(offset, Relaxed);
            memory.sequence_positions.clear();
        })
    }

    /// Adds `values` to those that `nextval` returns first, until the next reset.
    pub fn supply_sequence_values(&self, sequence_id: u32, values: &[i64]) -> Result<()> {
        self.with_lock(|memory| {
            values.iter().all(|&value| memory.supplied_values.push_value(sequence_id, value, true))
        })?
        .then_some(())
        .ok_or(BranchError::LimitExceeded {
            name: "the number of supplied values",
            limit: MAX_SEQUENCE_VALUE_COUNT,
        })
    }

    /// Returns whether [`Self::read_transactions`] may have something to return.
    pub fn has_unread_commits(&self) -> bool {
        self.get_memory().commit_count.load(Acquire) != self.read_commit_count
    }

    /// Returns whether a transaction that has written or locked rows since the reset is still open.
    pub fn has_open_write_transaction(&self) -> bool {
        self.extension.has_open_write_transaction(self.index)
    }

    /// Returns the service's transactions that have committed since the last call or reset, in
    /// commit order. The result can be incomplete if [`Self::get_summary`] then has a fallback.
    pub async fn read_transactions(&mut self) -> Result<Vec<Transaction>> {
        let commit_count = self.get_memory().commit_count.load(Acquire);
        if commit_count == self.read_commit_count {
            return Ok(Vec::new());
        }
        let first_index = self.first_unread_entry_index as i32;
        let transactions = match self.query_records(&self.read_statement, first_index).await? {
            Some(row) => decode_transactions(row.try_get(0)?, &mut self.first_unread_entry_index)?,
            None => Vec::new(),
        };
        self.read_commit_count = commit_count;
        Ok(transactions)
    }

    /// Records the rows that the service fetches from the table `table_id` until the next reset, whether or not
    /// they satisfy a statement's conditions. Returns false if too many tables are watched. The view must not be split.
    pub fn watch_table(&self, table_id: u32) -> Result<bool> {
        self.with_lock(|memory| {
            memory.watched_table_ids.push(|id| id.store(table_id, Relaxed)).is_some()
        })
    }

    /// Returns the rows of watched tables that the service has fetched since the last call or reset, as deletions.
    /// Returns `None` if some are unknown, because they are too many or [`Self::get_summary`] has a fallback.
    pub async fn take_watched_rows(&mut self) -> Result<Option<Vec<Change>>> {
        match self.get_memory().watched_reads.as_slice().len() {
            MAX_WATCHED_READ_COUNT => return Ok(None),
            row_count if row_count == self.taken_row_count => return Ok(Some(Vec::new())),
            _ => {}
        }
        let first_index = self.taken_row_count as i32;
        let Some(row) = self.query_records(&self.watched_rows_statement, first_index).await? else {
            return Ok(None);
        };
        let rows = decode_watched_rows(row.try_get(0)?)?;
        self.taken_row_count += rows.len();
        Ok((self.taken_row_count < MAX_WATCHED_READ_COUNT).then_some(rows))
    }

    /// Returns `None` if `statement` has failed, and the summary has a fallback.
    async fn query_records(&self, statement: &Statement, first_index: i32) -> Result<Option<Row>> {
        match self.client.query_one(statement, &[&first_index]).await {
            Err(error) if error.code().is_some() && self.get_summary().fallback.is_some() => {
                Ok(None)
            }
            result => Ok(Some(result?)),
        }
    }

    /// Returns what the service has done since the reset, apart from its writes.
    pub fn get_summary(&self) -> Summary {
        Summary::read(self.extension.get_header(), self.get_memory())
    }

    fn get_memory(&self) -> &BranchMemory {
        self.extension.get_branch_memory(self.index)
    }

    fn with_lock<T>(&self, action: impl FnOnce(&BranchMemory) -> T) -> Result<T> {
        let memory = self.get_memory();
        let mut start_time = None;
        while !memory.try_lock() {
            if start_time.get_or_insert_with(Instant::now).elapsed() > LOCK_TIMEOUT {
                return Err(BranchError::LockTimeout { index: self.index, timeout: LOCK_TIMEOUT });
            }
            std::thread::yield_now();
        }
        let result = action(memory);
        memory.unlock();
        Ok(result)
    }
}

/// Returns false, and changes nothing, if both logs have tuples to discard.
fn start_generation(
    memory: &BranchMemory,
    state: StateId,
    split: SplitView,
    newest_state: u64,
) -> bool {
    if memory.get_log().has_tuples.load(Acquire) != 0 {
        if memory.get_previous_log().has_tuples.load(Acquire) != 0 {
            return false;
        }
        memory.log_index.fetch_xor(1, Relaxed);
    }
    memory.generation.fetch_add(1, SeqCst);
    memory.get_log().clear();
    memory.state.store(state.0, Relaxed);
    memory.early_state.store(split.early_state.0, Relaxed);
    memory.early_statement_count.store(split.statement_count, Relaxed);
    memory.first_unchanged_state.store(0, Relaxed);
    memory.last_unchanged_state.store(newest_state, Relaxed);
    for count in [
        &memory.statement_count,
        &memory.open_write_count,
        &memory.abandoned_write_count,
        &memory.commit_count,
        &memory.serializable_count,
    ] {
        count.store(0, Relaxed);
    }
    memory.fallback_reason.store(0, Release);
    memory.fallback_detail.clear();
    memory.read_table_ids.clear();
    memory.split_table_ids.clear();
    memory.watched_table_ids.clear();
    memory.watched_reads.clear();
    memory.statements.clear();
    memory.supplied_values.clear();
    memory.sequence_draws.clear();
    true
}
