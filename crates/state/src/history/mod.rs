//! Production's transactions between the available states. It does no I/O.

mod index;
mod terms;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{ColumnValue, TableSchema, Timestamp};
use shadowtee_database::{ChangeLogBatch, ChangeLogDescription, LoggedChange, LoggedTransaction};

use self::index::Index;
use crate::State;

/// A ranking considers at most this many transactions, which are those with the rarest values.
const MAX_CANDIDATE_COUNT: usize = 512;
/// An estimate of the index's memory for one value.
const INDEX_BYTES_PER_VALUE: usize = 32;
/// The log has split transactions at 1 MiB of unmasked changes, and splits them at 32 MiB now. Such a part is taken to
/// have at least this estimated size once it is masked.
const MIN_PART_BYTES: usize = 64 << 10;

/// How much of the change log has been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the history has every transaction through `at`")]
pub enum Coverage {
    /// The history has every transaction through the requested time.
    Complete,
    /// The log ends before that time, or there is none.
    Ended { at: Timestamp },
    /// The log has not grown or could not be read, or the history is at its size limit until a hold
    /// advances.
    Stalled { at: Timestamp },
}

/// The transactions that have been read, from the horizon on. A range of indexes may extend beyond them.
pub struct ChangeHistory {
    first_state: State,
    transactions: VecDeque<Arc<LoggedTransaction>>,
    byte_count: usize,
    index: Index,
    /// The transactions from this index on are not in `index` yet.
    indexed_state: State,
    logged_tables: HashSet<u64>,
    complete_through: Timestamp,
    has_ended: bool,
}

pub(crate) fn estimate_size(transaction: &LoggedTransaction) -> usize {
    let rows = transaction.changes.iter().map(|change| &change.row);
    let values = rows.flat_map(|row| row.old_values.iter().chain(&row.new_values));
    let sizes = values.map(|value| {
        size_of_val(value) + value.as_ref().map_or(0, |text| INDEX_BYTES_PER_VALUE + 2 * text.len())
    });
    sizes.sum::<usize>() + transaction.changes.len() * size_of::<LoggedChange>()
}

impl ChangeHistory {
    /// Without `change_log`, the history has ended.
    pub fn new(generation_timestamp: Timestamp, change_log: Option<&ChangeLogDescription>) -> Self {
        let tables = change_log.iter().flat_map(|description| description.tables.clone());
        let hash_table =
            |(schema, name)| terms::hash_table(&TableSchema { schema, name, ..Default::default() });
        Self {
            first_state: 0,
            transactions: VecDeque::new(),
            byte_count: 0,
            index: Index::default(),
            indexed_state: 0,
            logged_tables: tables.map(hash_table).collect(),
            complete_through: generation_timestamp,
            has_ended: change_log.is_none(),
        }
    }

    /// Appends the next batch of the log.
    pub fn add_batch(&mut self, batch: ChangeLogBatch) {
        self.add_unindexed(batch);
        self.update_index();
    }

    /// Call [`update_index`](Self::update_index) before the next search.
    pub(crate) fn add_unindexed(&mut self, batch: ChangeLogBatch) {
        self.byte_count += batch.transactions.iter().map(estimate_size).sum::<usize>();
        // A later transaction has at least the timestamp of the last.
        let newest = batch.transactions.last().map(|last| last.timestamp - Duration::from_nanos(1));
        self.complete_through =
            self.complete_through.max(batch.complete_through).max(newest.unwrap_or_default());
        self.has_ended = batch.has_ended;
        self.transactions.extend(batch.transactions.into_iter().map(Arc::new));
    }

    pub(crate) fn update_index(&mut self) {
        for index in self.indexed_state.max(self.first_state)..self.last_state() {
            for change in &self.transactions[index - self.first_state].changes {
                terms::visit_row(&change.row, |hash| self.index.insert(hash, index));
            }
        }
        self.indexed_state = self.last_state();
    }

    /// Makes the state at `time` the first. Returns the timestamp of the last removed transaction.
    pub(crate) fn remove_through(&mut self, time: Timestamp) -> Option<Timestamp> {
        let (state, mut last_timestamp) = (self.find_state(time), None);
        for transaction in self.transactions.drain(..state - self.first_state) {
            self.byte_count -= estimate_size(&transaction);
            last_timestamp = Some(transaction.timestamp);
        }
        self.first_state = state;
        self.index.remove_before(state);
        last_timestamp
    }

    /// An estimate of its memory.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Whether nothing follows in the log.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Every transaction up to this time has been read.
    pub fn complete_through(&self) -> Timestamp {
        self.complete_through
    }

    /// The oldest available state.
    pub fn first_state(&self) -> State {
        self.first_state
    }

    /// The state after the last transaction that has been read.
    pub fn last_state(&self) -> State {
        self.first_state + self.transactions.len()
    }

    /// Returns the state that production had at `time`, or the nearest one that the history has.
    pub fn find_state(&self, time: Timestamp) -> State {
        self.first_state
            + self.transactions.partition_point(|transaction| transaction.timestamp <= time)
    }

    /// Returns the transaction that leads from the state `index` to the next.
    pub fn get_transaction(&self, index: State) -> Option<&Arc<LoggedTransaction>> {
        self.transactions.get(index.checked_sub(self.first_state)?)
    }

    /// Whether `state` may be inside a transaction that the log has in parts. No record says so, and different
    /// transactions can share a timestamp too, but then neither has waited for the other.
    fn is_partial(&self, state: State) -> bool {
        let previous = state.checked_sub(1).and_then(|index| self.get_transaction(index));
        previous.zip(self.get_transaction(state)).is_some_and(|(previous, next)| {
            previous.timestamp == next.timestamp && estimate_size(previous) >= MIN_PART_BYTES
        })
    }

    /// Returns the indexes that may be parts of one transaction with `index`. Production has had the states at both
    /// ends of the range.
    pub fn find_parts(&self, index: State) -> Range<State> {
        let start = (0..=index).rfind(|&state| !self.is_partial(state));
        let end = (index + 1..).find(|&state| !self.is_partial(state));
        start.unwrap_or(index)..end.unwrap_or(index + 1)
    }

    fn clamp_indexes(&self, indexes: Range<State>) -> Range<State> {
        indexes.start.max(self.first_state)..indexes.end.min(self.last_state())
    }

    /// Returns up to `limit` of `indexes` whose rows have any of `values` or of the words in them, with the
    /// highest score first and then in commit order. A value that `n` nearby transactions have adds `1 / n`.
    pub fn rank_transactions(
        &self,
        indexes: Range<State>,
        values: &[&str],
        limit: usize,
    ) -> Vec<(State, f32)> {
        let (indexes, mut counted_hashes) = (self.clamp_indexes(indexes), Vec::new());
        for value in values {
            terms::visit_text(value, |hash| {
                let count = self.index.count_nearby(hash, &indexes);
                counted_hashes.extend((count > 0).then_some((count, hash)));
            });
        }
        counted_hashes.sort_unstable();
        counted_hashes.dedup();
        let mut scores = HashMap::<State, f32>::default();
        for (count, hash) in counted_hashes {
            let weight = 1.0 / count as f32;
            let mut matches = self.index.list_indexes(hash, indexes.clone());
            for index in matches.by_ref().take(MAX_CANDIDATE_COUNT - scores.len()) {
                *scores.entry(index).or_default() += weight;
            }
            let Some(first_unvisited) = matches.next() else { continue };
            for (&index, score) in scores.iter_mut().filter(|entry| *entry.0 >= first_unvisited) {
                if self.index.list_indexes(hash, index..index + 1).next().is_some() {
                    *score += weight;
                }
            }
        }
        let mut ranking = Vec::from_iter(scores);
        ranking.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
        ranking.truncate(limit);
        ranking
    }

    /// Iterates in commit order over those of `indexes` that change `table`.
    pub fn list_transactions_on(
        &self,
        table: &TableSchema,
        indexes: Range<State>,
    ) -> impl DoubleEndedIterator<Item = State> + use<'_> {
        self.index.list_indexes(terms::hash_table(table), self.clamp_indexes(indexes))
    }

    /// Returns in commit order those of `indexes` that change the row with `key`, or truncate `table`.
    /// `key` has the values of the columns with `is_key` in their order, or all values if there is none.
    pub fn find_row_changes(
        &self,
        table: &TableSchema,
        key: &[ColumnValue],
        indexes: Range<State>,
    ) -> Vec<State> {
        let (table_hash, indexes) = (terms::hash_table(table), self.clamp_indexes(indexes));
        let hashes = [key, &[]].into_iter().map(|key| terms::hash_row(table_hash, key.iter()));
        let mut changes =
            Vec::from_iter(hashes.flat_map(|hash| self.index.list_indexes(hash, indexes.clone())));
        changes.sort_unstable();
        changes.dedup();
        changes
    }

    /// Whether the log has production's changes of `table`.
    pub fn is_logged(&self, table: &TableSchema) -> bool {
        self.logged_tables.contains(&terms::hash_table(table))
    }
}
