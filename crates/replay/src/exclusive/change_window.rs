//! The part of production's change log around the request that a lane executes.
//!
//! A state is the number of transactions that have been applied since the lane's generation.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use shadowtee_capture::{RowChange, RowOperation, Timestamp};
use shadowtee_database::{ChangeLogBatch, LoggedChange, LoggedTransaction};

use super::state_search::StateRange;
use crate::values::Values;

/// A lane can go back this far, for a request that is suspected later than its successors.
const RETENTION: Duration = Duration::from_secs(60);
/// Older transactions are dropped sooner above this size.
const MAX_RETAINED_BYTES: usize = 32 << 20;
/// Nothing further is read above this size.
const MAX_BYTES: usize = 128 << 20;
/// A commit's timestamp precedes its flush and its replication, so a read can miss it for this long.
const MAX_VISIBILITY_DELAY: Duration = Duration::from_millis(250);

/// How many transactions are searched for the update that a stale read missed, and for how many values.
const MAX_STALE_COUNT: usize = 1 << 14;
const MAX_STALE_VALUE_COUNT: usize = 16;
/// How many transactions are searched for a request's identifiers, and how many of them are returned.
const MAX_LINK_SEARCH_COUNT: usize = 1024;
const MAX_LINKED_COUNT: usize = 3;

pub(super) type State = usize;

pub(super) struct ChangeWindow {
    transactions: VecDeque<LoggedTransaction>,
    /// The state before the first of `transactions`, and a time by which production had reached it.
    first_state: State,
    first_timestamp: Timestamp,
    byte_count: usize,
    /// Every transaction up to this time has been added.
    complete_through: Timestamp,
    has_ended: bool,
}

fn estimate_size(transaction: &LoggedTransaction) -> usize {
    let rows = transaction.changes.iter().map(|change| &change.row);
    let values = rows.flat_map(|row| row.old_values.iter().chain(&row.new_values));
    values.map(|value| size_of_val(value) + value.as_ref().map_or(0, String::len)).sum::<usize>()
        + transaction.changes.len() * size_of::<LoggedChange>()
}

fn is_reversible(transaction: &LoggedTransaction) -> bool {
    let mut operations = transaction.changes.iter().map(|change| change.row.operation);
    !operations.any(|operation| matches!(operation, RowOperation::Truncate | RowOperation::Omitted))
}

fn reverse_transaction(transaction: &LoggedTransaction) -> LoggedTransaction {
    let changes =
        transaction.changes.iter().rev().cloned().map(|LoggedChange { row, unchanged_columns }| {
            let operation = match row.operation {
                RowOperation::Insert => RowOperation::Delete,
                RowOperation::Delete => RowOperation::Insert,
                operation => operation,
            };
            let (old_values, new_values) = (row.new_values, row.old_values);
            LoggedChange {
                row: RowChange { table: row.table, operation, old_values, new_values },
                unchanged_columns,
            }
        });
    LoggedTransaction { changes: changes.collect(), ..*transaction }
}

impl ChangeWindow {
    pub fn new(generation_timestamp: Timestamp) -> Self {
        Self {
            transactions: VecDeque::new(),
            first_state: 0,
            first_timestamp: generation_timestamp,
            byte_count: 0,
            complete_through: generation_timestamp,
            has_ended: false,
        }
    }

    pub fn add_batch(&mut self, batch: ChangeLogBatch) {
        self.byte_count += batch.transactions.iter().map(estimate_size).sum::<usize>();
        // A later transaction has at least the timestamp of the last.
        let newest = batch.transactions.last().map(|last| last.timestamp - Duration::from_nanos(1));
        self.complete_through =
            self.complete_through.max(batch.complete_through).max(newest.unwrap_or_default());
        self.has_ended = batch.has_ended;
        self.transactions.extend(batch.transactions);
    }

    /// Whether further batches are needed and can be held for a request that may commit until `time`.
    pub fn needs_batch(&self, time: Timestamp) -> bool {
        self.complete_through < time && !self.has_ended && self.byte_count < MAX_BYTES
    }

    pub fn complete_through(&self) -> Timestamp {
        self.complete_through
    }

    /// Returns the state that production had at `time`.
    pub fn find_state(&self, time: Timestamp) -> State {
        self.first_state
            + self.transactions.partition_point(|transaction| transaction.timestamp <= time)
    }

    /// Returns when production reached `state`.
    pub fn get_timestamp(&self, state: State) -> Timestamp {
        let index = state.checked_sub(self.first_state + 1);
        index.map_or(self.first_timestamp, |index| self.transactions[index].timestamp)
    }

    /// Returns the oldest state that is worth keeping for a request that started at `start`.
    pub fn find_oldest_needed(&self, start: Timestamp) -> State {
        let retention =
            if self.byte_count > MAX_RETAINED_BYTES { MAX_VISIBILITY_DELAY * 4 } else { RETENTION };
        self.find_state(start - retention)
    }

    /// Drops the transactions before `state`, all of which have been applied.
    pub fn remove_before(&mut self, state: State) {
        self.first_timestamp = self.get_timestamp(state);
        let removed = self.transactions.drain(..state - self.first_state);
        self.byte_count -= removed.map(|transaction| estimate_size(&transaction)).sum::<usize>();
        self.first_state = state;
    }

    /// Returns the states that a request in flight during `interval` can have seen, or `None` if the
    /// window lacks some. Its session's last write was answered at `written_at`. The lane is at `current_state`.
    pub fn find_states(
        &self,
        interval: Range<Timestamp>,
        written_at: Timestamp,
        clock_error: Duration,
        current_state: State,
    ) -> Option<StateRange> {
        let nearby = self.find_state(interval.start).saturating_sub(self.first_state + 1);
        let errors =
            self.transactions.range(nearby..).take(2).map(|transaction| transaction.time_error);
        let error = clock_error + errors.max().unwrap_or_default();
        let (start, end) = (interval.start - error, interval.end + error);
        let (oldest, latest) =
            (self.find_state(start - MAX_VISIBILITY_DELAY), self.find_state(end));
        // The search may go back from any state that the lane has reached.
        let mut passed = self.list_transactions(oldest..current_state.max(latest)).rev();
        let barrier = passed.find(|found| !is_reversible(found.1));
        let states = StateRange {
            oldest: barrier.map_or(oldest, |(state, _)| state + 1),
            earliest: self.find_state(start),
            nominal: self.find_state(interval.start),
            after_session: self.find_state((written_at + error).clamp(start, end)),
            latest,
        };
        (self.first_timestamp <= start
            && end <= self.complete_through
            && states.oldest <= states.earliest)
            .then_some(states)
    }

    /// Returns the states before the transactions in `states` that share the most of `values`.
    pub fn find_linked_states(&self, states: Range<State>, values: &Values) -> Vec<State> {
        let count_shared = |(state, transaction): (State, &LoggedTransaction)| {
            let mut own = Values::default();
            own.add_rows(transaction.changes.iter().map(|change| &change.row));
            let count = own.iter().filter(|&hash| values.contains(hash)).count();
            (count > 0).then_some((count, state))
        };
        let transactions = self.list_transactions(states).rev().take(MAX_LINK_SEARCH_COUNT);
        let mut linked = Vec::from_iter(transactions.filter_map(count_shared));
        linked.sort_unstable();
        linked.into_iter().rev().take(MAX_LINKED_COUNT).map(|found| found.1).collect()
    }

    /// Returns the newest state before `state` that lacks an update from the first to the second of each
    /// of `values`.
    pub fn find_state_before_updates(
        &self,
        state: State,
        mut values: Vec<(String, String)>,
    ) -> Option<State> {
        if values.is_empty() || values.len() > MAX_STALE_VALUE_COUNT {
            return None;
        }
        let earlier = self.list_transactions(self.first_state..state).rev().take(MAX_STALE_COUNT);
        let mut reversible = earlier.take_while(|found| is_reversible(found.1));
        let found = reversible.find(|(_, transaction)| {
            let rows = transaction.changes.iter().map(|change| &change.row);
            for (old, new) in rows.flat_map(|row| row.old_values.iter().zip(&row.new_values)) {
                values.retain(|value| {
                    (Some(&value.0), Some(&value.1)) != (old.as_ref(), new.as_ref())
                });
            }
            values.is_empty()
        });
        found.map(|(state, _)| state)
    }

    /// Iterates over the transactions that lead through `states`, each with the state before it.
    pub fn list_transactions(
        &self,
        states: Range<State>,
    ) -> impl DoubleEndedIterator<Item = (State, &LoggedTransaction)> {
        let transactions =
            self.transactions.range(states.start - self.first_state..states.end - self.first_state);
        states.zip(transactions)
    }

    /// The oldest state that a lane can go back to.
    pub fn first_state(&self) -> State {
        self.first_state
    }

    /// Whether a lane that has moved from `origin` to `target` can go back.
    pub fn can_return(&self, origin: State, target: State) -> bool {
        self.list_transactions(origin..target.max(origin)).all(|found| is_reversible(found.1))
    }

    /// Returns the transactions that lead from one state to another, in either direction.
    pub fn plan_transition(&self, from: State, to: State) -> Vec<LoggedTransaction> {
        match from <= to {
            true => self.list_transactions(from..to).map(|found| found.1.clone()).collect(),
            false => self
                .list_transactions(to..from)
                .rev()
                .map(|found| reverse_transaction(found.1))
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_state_before_a_truncation_is_searched_after_one_behind_it() {
        let to_timestamp = |milliseconds| Timestamp(0) + Duration::from_millis(milliseconds);
        let row = RowChange::without_values(Default::default(), RowOperation::Truncate);
        let changes = vec![LoggedChange { row, unchanged_columns: Vec::new() }];
        let (timestamp, time_error) = (to_timestamp(900), Duration::ZERO);
        let mut window = ChangeWindow::new(Timestamp(0));
        window.add_batch(ChangeLogBatch {
            transactions: vec![LoggedTransaction { timestamp, time_error, changes }],
            complete_through: to_timestamp(9000),
            has_ended: false,
        });
        let find_oldest = |start, end, state| {
            let interval = to_timestamp(start)..to_timestamp(end);
            window
                .find_states(interval, Timestamp(0), Duration::ZERO, state)
                .map(|states| states.oldest)
        };
        assert_eq!([0, 1].map(|state| find_oldest(1000, 1100, state)), [Some(1); 2]);
        assert_eq!([0, 1].map(|state| find_oldest(700, 800, state)), [Some(0), None]);
        assert_eq!(find_oldest(800, 1000, 0), None);
    }
}
