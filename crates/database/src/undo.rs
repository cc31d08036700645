//! One database of a shadow server: its change stream, and the sessions that undo its rows.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shadowtee_capture::{RowChange, RowOperation, TableSchema};
use tokio::sync::{Mutex, OnceCell};

use crate::changes::{is_large_object_marker, mark_transaction_ids};
use crate::{
    ChangeStream, DatabaseError, DatabaseEvent, LoggedTransaction, LogicalDatabase, RowWriter,
    SetupSession, StatementError,
};

/// What a service has committed.
#[derive(Default)]
pub struct DatabaseCommits {
    /// The changes of each transaction, in commit order.
    pub transactions: Vec<Vec<RowChange>>,
    /// Notifications and similar effects.
    pub events: Vec<DatabaseEvent>,
    /// DDL statements.
    pub schema_changes: Vec<String>,
}

/// A background job can change a row while it is being written.
const MAX_WRITE_ATTEMPT_COUNT: usize = 4;

/// The sessions that prepare an execution and undo it.
struct Sessions {
    writer: Mutex<RowWriter>,
    setup: SetupSession,
}

/// Reports what a service writes to one database, and returns that database to its baseline.
pub struct UndoableDatabase {
    /// Precedes the schema of each table and sequence outside this type. Empty for the unnamed database.
    prefix: String,
    changes: Mutex<ChangeStream>,
    /// Present once there is a baseline.
    sessions: OnceCell<Sessions>,
    /// What has been written since the baseline.
    written_rows: RefCell<Vec<RowChange>>,
    /// What each call of `apply_reversibly` has written, by its label.
    applied_rows: RefCell<BTreeMap<usize, Vec<RowChange>>>,
    /// What `reverse_applied` has read for the next `read_commits`.
    unreported_commits: RefCell<DatabaseCommits>,
    /// The DDL statements since the baseline, and those before it.
    schema_changes: RefCell<BTreeSet<String>>,
    startup_schema_changes: RefCell<BTreeSet<String>>,
}

fn replace_schema(table: &TableSchema, schema: String) -> Arc<TableSchema> {
    Arc::new(TableSchema { schema, ..table.clone() })
}

impl UndoableDatabase {
    /// Call it before the service starts. `prefix` precedes the schema of each reported table.
    pub async fn open(
        database: LogicalDatabase<'_>,
        prefix: String,
    ) -> Result<Self, DatabaseError> {
        Ok(Self {
            prefix,
            changes: Mutex::new(database.open_change_stream().await?),
            sessions: OnceCell::new(),
            written_rows: RefCell::default(),
            applied_rows: RefCell::default(),
            unreported_commits: RefCell::default(),
            schema_changes: RefCell::default(),
            startup_schema_changes: RefCell::default(),
        })
    }

    /// Starts the baseline, which every method that writes needs. A second call does nothing.
    pub async fn open_sessions(&self, database: LogicalDatabase<'_>) -> Result<(), DatabaseError> {
        let open = async || {
            let writer = Mutex::new(database.open_row_writer().await?);
            Ok(Sessions { writer, setup: database.open_setup_session().await? })
        };
        self.sessions.get_or_try_init(open).await.map(drop)
    }

    /// Whether the database has a prefix.
    fn is_named(&self) -> bool {
        !self.prefix.is_empty()
    }

    fn get_sessions(&self) -> &Sessions {
        self.sessions.get().expect("the store has a baseline")
    }

    /// Appends to `commits` what has been committed since the last call.
    pub async fn read_commits(&self, commits: &mut DatabaseCommits) -> Result<(), DatabaseError> {
        let DatabaseCommits { transactions, events, schema_changes } =
            self.unreported_commits.take();
        commits.transactions.extend(transactions);
        commits.events.extend(events);
        commits.schema_changes.extend(schema_changes);
        loop {
            let batch = self.changes.lock().await.read_committed().await?;
            for mut transaction in batch.transactions {
                if let Some(label) = transaction.label {
                    self.applied_rows.borrow_mut().insert(label, transaction.changes);
                    continue;
                }
                if self.sessions.initialized() {
                    self.written_rows.borrow_mut().extend_from_slice(&transaction.changes);
                    self.schema_changes.borrow_mut().extend(transaction.schema_changes.clone());
                }
                let statements = transaction.schema_changes.iter();
                commits
                    .schema_changes
                    .extend(statements.map(|text| format!("{}{text}", self.prefix)));
                if self.is_named() {
                    for rows in
                        transaction.changes.chunk_by_mut(|a, b| Arc::ptr_eq(&a.table, &b.table))
                    {
                        let schema = format!("{}{}", self.prefix, rows[0].table.schema);
                        let table = replace_schema(&rows[0].table, schema);
                        rows.iter_mut().for_each(|row| row.table = table.clone());
                    }
                }
                mark_transaction_ids(&mut transaction.changes, transaction.id);
                let rows = Some(transaction.changes).filter(|rows| !rows.is_empty());
                commits.transactions.extend(rows);
            }
            commits.events.extend(batch.events);
            if batch.is_caught_up {
                return Ok(());
            }
        }
    }

    /// Removes the rows that stand for large objects from `commits`, and from what an undo reverses.
    /// Returns whether `commits` had any.
    pub fn remove_large_object_markers(&self, commits: &mut DatabaseCommits) -> bool {
        let has_markers = commits.transactions.iter().flatten().any(is_large_object_marker);
        if has_markers {
            self.written_rows.borrow_mut().retain(|row| !is_large_object_marker(row));
            commits.transactions.retain_mut(|rows| {
                rows.retain(|row| !is_large_object_marker(row));
                !rows.is_empty()
            });
        }
        has_markers
    }

    /// Makes the writes that have been read a part of the baseline.
    pub fn clear_writes(&self) {
        self.written_rows.take();
        self.startup_schema_changes.borrow_mut().extend(self.schema_changes.take());
    }

    /// Lets the next undo succeed if all DDL since the baseline has also preceded that.
    pub fn keep_startup_schema(&self) {
        let known = self.startup_schema_changes.borrow();
        self.schema_changes.borrow_mut().retain(|statement| !known.contains(statement));
    }

    /// Whether the writes that have been read have no DDL, truncation or omitted row.
    pub fn can_undo_writes(&self) -> bool {
        let has_values = |row: &RowChange| {
            !matches!(row.operation, RowOperation::Truncate | RowOperation::Omitted)
        };
        self.schema_changes.borrow().is_empty() && self.written_rows.borrow().iter().all(has_values)
    }

    /// Undoes the writes that have been read.
    pub async fn undo_writes(&self) -> Result<(), DatabaseError> {
        if !self.schema_changes.borrow().is_empty() {
            let cause = "the service changed the schema, which cannot be undone";
            return Err(DatabaseError::Undo(cause.into()));
        }
        let (mut writer, rows) =
            (self.get_sessions().writer.lock().await, self.written_rows.take());
        if rows.is_empty() || writer.undo_rows(&rows).await.is_ok() {
            return Ok(());
        }
        // A background job has changed one of the rows since, or had changed one that is gone by now.
        let mut failure_count = 0;
        self.written_rows.replace(rows);
        self.read_commits(&mut DatabaseCommits::default()).await?;
        let pop_row = || self.written_rows.borrow_mut().pop();
        while let Some(row) = pop_row() {
            match writer.undo_rows(std::slice::from_ref(&row)).await {
                Ok(()) | Err(StatementError::RowCount { .. }) => {}
                Err(error) if failure_count == MAX_WRITE_ATTEMPT_COUNT => {
                    return Err(DatabaseError::Undo(format!("cannot undo its writes: {error}")));
                }
                Err(_) => {
                    failure_count += 1;
                    self.written_rows.borrow_mut().push(row);
                    self.read_commits(&mut DatabaseCommits::default()).await?;
                }
            }
        }
        Ok(())
    }

    /// Whether any database of the server has one.
    pub async fn has_uncommitted_write(&self) -> Result<bool, DatabaseError> {
        self.get_sessions().setup.has_uncommitted_write().await
    }

    /// Undoes the writes that have been read in the same transaction.
    pub async fn apply_logged(
        &self,
        transactions: &[impl std::borrow::Borrow<LoggedTransaction>],
    ) -> Result<(), StatementError> {
        let (mut writer, rows) = (self.get_sessions().writer.lock().await, self.get_written_rows());
        writer.undo_and_apply(&rows, transactions).await?;
        self.written_rows.borrow_mut().drain(..rows.len());
        Ok(())
    }

    /// Whether any trigger fires for production's rows.
    pub async fn has_triggers(&self) -> Result<bool, StatementError> {
        self.get_sessions().writer.lock().await.has_triggers().await
    }

    /// Whether only [`reverse_applied`](Self::reverse_applied) can undo `transaction`.
    pub async fn needs_stored_rows(
        &self,
        transaction: &LoggedTransaction,
    ) -> Result<bool, StatementError> {
        let mut writer = self.get_sessions().writer.lock().await;
        Ok(writer.has_triggers().await? || writer.deletes_added_columns(transaction).await?)
    }

    /// Labels below `oldest_label` can no longer be reversed.
    pub async fn apply_reversibly(
        &self,
        transaction: &LoggedTransaction,
        label: usize,
        oldest_label: usize,
    ) -> Result<(), StatementError> {
        self.applied_rows.replace_with(|rows| rows.split_off(&oldest_label));
        self.get_sessions().writer.lock().await.apply_labeled(transaction, label).await
    }

    /// Undoes the last call of `apply_reversibly` that has not been undone, which had `label`.
    pub async fn reverse_applied(&self, label: usize) -> Result<(), DatabaseError> {
        if !self.applied_rows.borrow().contains_key(&label) {
            let mut commits = DatabaseCommits::default();
            self.read_commits(&mut commits).await?;
            self.unreported_commits.replace(commits);
        }
        // The stream omits a transaction that has changed no row.
        let rows = self.applied_rows.borrow().get(&label).cloned().unwrap_or_default();
        let result = self.get_sessions().writer.lock().await.undo_rows(&rows).await;
        result.map_err(|error| DatabaseError::Undo(error.to_string()))?;
        self.applied_rows.borrow_mut().remove(&label);
        Ok(())
    }

    /// Returns what the next undo reverses.
    pub fn get_written_rows(&self) -> Vec<RowChange> {
        self.written_rows.borrow().clone()
    }
}
