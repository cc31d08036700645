//! Moves a private database between production's states, in either direction.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use shadowtee_database::{ChangeLogReader, LoggedTransaction, UndoableDatabase};

use crate::error::{Result, is_refusal};
use crate::follower::Follower;
use crate::router::DatabaseRouter;
use crate::{ChangeHistory, ChangeLogOpener, State, StateError};

/// How many transactions are applied together.
const MAX_STEP_LENGTH: usize = 1024;

pub(super) struct Position {
    state: State,
    follower: Arc<Follower>,
    change_log: Option<ChangeLogOpener>,
    router: DatabaseRouter,
    /// For the transactions that the history no longer has.
    reader: Option<ChangeLogReader>,
    /// The last transactions that `reader` has returned, and the state after them.
    read_transactions: VecDeque<LoggedTransaction>,
    read_state: State,
}

impl Position {
    pub fn new(
        follower: Arc<Follower>,
        change_log: Option<ChangeLogOpener>,
        router: DatabaseRouter,
    ) -> Self {
        let (state, reader, read_transactions, read_state) = Default::default();
        Self { state, follower, change_log, router, reader, read_transactions, read_state }
    }

    pub fn state(&self) -> State {
        self.state
    }

    pub fn get_first_state(&self) -> State {
        self.follower.read_history(ChangeHistory::first_state)
    }

    /// Whether a transaction between `target` and the current state cannot be reversed.
    pub fn has_passed_irreversibly(&self, target: State) -> bool {
        let transactions = self.find_in_history(target..self.state).unwrap_or_default();
        !transactions.iter().all(|transaction| transaction.is_reversible())
    }

    /// `databases` are those of the server.
    pub async fn move_to(&mut self, databases: &[&UndoableDatabase], target: State) -> Result<()> {
        if target < self.state {
            let transactions = self.find_in_history(target..self.state);
            let transactions = transactions.ok_or(StateError::StateUnavailable(target))?;
            for (index, run) in self.router.split_by_database(&transactions).into_iter().rev() {
                match index {
                    Some(index) => self.reverse_transactions(databases[index], run).await?,
                    None => self.state -= run.len(),
                }
            }
        }
        while self.state < target {
            let end = target.min(self.state + MAX_STEP_LENGTH);
            let (transactions, is_in_history) = match self.find_in_history(self.state..end) {
                Some(transactions) => (transactions, true),
                None => (self.read_log(end.min(self.get_first_state())).await?, false),
            };
            for (index, run) in self.router.split_by_database(&transactions) {
                match index {
                    Some(index) if is_in_history => {
                        self.apply_reversibly(databases[index], run).await?
                    }
                    Some(index) => self.apply_transactions(databases[index], run).await?,
                    None => self.state += run.len(),
                }
            }
        }
        Ok(())
    }

    fn find_in_history(&self, indexes: Range<State>) -> Option<Vec<Arc<LoggedTransaction>>> {
        self.follower
            .read_history(|it| indexes.map(|index| it.get_transaction(index).cloned()).collect())
    }

    /// Returns at least one of the transactions from the current state to `end`.
    async fn read_log(&mut self, end: State) -> Result<Vec<Arc<LoggedTransaction>>> {
        while self.read_state <= self.state {
            let reader = match (&mut self.reader, &self.change_log) {
                (Some(reader), _) => reader,
                (reader, Some(open_reader)) => reader.insert(open_reader()?),
                (None, None) => return Err(StateError::StateUnavailable(end)),
            };
            self.read_transactions = reader.read_batch().await?.transactions.into();
            self.read_state += self.read_transactions.len();
            if self.read_transactions.is_empty() {
                return Err(StateError::StateUnavailable(end));
            }
        }
        let skipped_count = self.read_transactions.len() - (self.read_state - self.state);
        let transactions = self.read_transactions.range(skipped_count..).take(end - self.state);
        Ok(transactions.cloned().map(Arc::new).collect())
    }

    async fn apply_transactions(
        &mut self,
        database: &UndoableDatabase,
        transactions: &[Arc<LoggedTransaction>],
    ) -> Result<()> {
        match database.apply_logged(transactions).await {
            Ok(()) => self.state += transactions.len(),
            Err(error) if !is_refusal(&error) => return Err(error.into()),
            Err(_) => {
                for transaction in transactions.chunks(1) {
                    let result = database.apply_logged(transaction).await;
                    result.map_err(|error| StateError::from_change(self.state, error))?;
                    self.state += 1;
                }
            }
        }
        Ok(())
    }

    /// Keeps the written rows of each transaction that its own images could not undo.
    async fn apply_reversibly(
        &mut self,
        database: &UndoableDatabase,
        transactions: &[Arc<LoggedTransaction>],
    ) -> Result<()> {
        let mut applied_count = 0;
        for (offset, transaction) in transactions.iter().enumerate() {
            // Applying the transaction reports an error again.
            if database.needs_stored_rows(transaction).await.unwrap_or(true) {
                self.apply_transactions(database, &transactions[applied_count..offset]).await?;
                let result = database
                    .apply_reversibly(transaction, self.state, self.get_first_state())
                    .await;
                result.map_err(|error| StateError::from_change(self.state, error))?;
                (self.state, applied_count) = (self.state + 1, offset + 1);
            }
        }
        self.apply_transactions(database, &transactions[applied_count..]).await
    }

    async fn reverse_transactions(
        &mut self,
        database: &UndoableDatabase,
        transactions: &[Arc<LoggedTransaction>],
    ) -> Result<()> {
        if !transactions.iter().all(|transaction| transaction.is_reversible()) {
            return Err(StateError::StateUnavailable(self.state - transactions.len()));
        }
        let mut reversals = Vec::new();
        for transaction in transactions.iter().rev() {
            if database.needs_stored_rows(transaction).await? {
                self.apply_reversals(database, std::mem::take(&mut reversals)).await?;
                database.reverse_applied(self.state - 1).await?;
                self.state -= 1;
            } else {
                reversals.push(transaction.to_reversed());
            }
        }
        self.apply_reversals(database, reversals).await
    }

    async fn apply_reversals(
        &mut self,
        database: &UndoableDatabase,
        reversals: Vec<LoggedTransaction>,
    ) -> Result<()> {
        database.apply_logged(&reversals).await?;
        self.state -= reversals.len();
        Ok(())
    }
}
