//! One database of a PostgreSQL store: its change stream, and the sessions that undo its rows.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::Arc;

use shadowtee_capture::{RowChange, TableSchema};
use shadowtee_database::{
    ChangeStream, DatabaseError, DatabaseEvent, LoggedTransaction, LogicalDatabase, RowWriter,
    SequenceValues, SetupSession, StatementError,
};
use shadowtee_diff::{Effect, RowPatch, StoreWrite, WriteValue};
use shadowtee_masking::qualify_schema;
use tokio::sync::{Mutex, OnceCell};

use crate::instance::store::{Commits, StoreError};

/// A background job can change a row while it is being written.
pub(crate) const MAX_WRITE_ATTEMPT_COUNT: usize = 4;

/// The sessions that prepare an execution and undo it.
struct Sessions {
    writer: Mutex<RowWriter>,
    setup: SetupSession,
}

pub(super) struct Database {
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
    unreported_commits: RefCell<Commits>,
    /// The DDL statements since the baseline, and those before it.
    schema_changes: RefCell<BTreeSet<String>>,
    startup_schema_changes: RefCell<BTreeSet<String>>,
}

fn replace_schema(table: &TableSchema, schema: String) -> Arc<TableSchema> {
    Arc::new(TableSchema { schema, ..table.clone() })
}

fn convert_event(DatabaseEvent { operation, target, payload }: DatabaseEvent) -> Effect {
    let payload = payload.map_or(WriteValue::Null, |text| bytes::Bytes::from(text).into());
    let (source, parts) = ("database".into(), vec![("payload".into(), payload)]);
    let operation = operation.into();
    Effect::Write(
        StoreWrite { source, operation, target, key: None, parts, is_no_op: false }.into(),
    )
}

impl Database {
    pub async fn open(database: LogicalDatabase<'_>) -> Result<Self, DatabaseError> {
        Ok(Self {
            prefix: database.name.map(|name| qualify_schema(name, "")).unwrap_or_default(),
            changes: Mutex::new(database.open_change_stream().await?),
            sessions: OnceCell::new(),
            written_rows: RefCell::default(),
            applied_rows: RefCell::default(),
            unreported_commits: RefCell::default(),
            schema_changes: RefCell::default(),
            startup_schema_changes: RefCell::default(),
        })
    }

    pub async fn open_sessions(&self, database: LogicalDatabase<'_>) -> Result<(), DatabaseError> {
        let open = async || {
            let writer = Mutex::new(database.open_row_writer().await?);
            Ok(Sessions { writer, setup: database.open_setup_session().await? })
        };
        self.sessions.get_or_try_init(open).await.map(drop)
    }

    pub fn is_named(&self) -> bool {
        !self.prefix.is_empty()
    }

    fn get_sessions(&self) -> &Sessions {
        self.sessions.get().expect("the store has a baseline")
    }

    /// Returns `table` as this database names it, or `None` if it has another database's prefix.
    fn strip_prefix(&self, table: &Arc<TableSchema>) -> Option<Arc<TableSchema>> {
        match self.is_named() {
            false => (!table.schema.contains(':')).then(|| table.clone()),
            true => Some(replace_schema(table, table.schema.strip_prefix(&self.prefix)?.into())),
        }
    }

    pub async fn read_commits(&self, commits: &mut Commits) -> Result<(), DatabaseError> {
        let Commits { effects, schema_changes } = self.unreported_commits.take();
        commits.effects.extend(effects);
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
                let rows = Some(transaction.changes).filter(|rows| !rows.is_empty());
                commits.effects.extend(rows.map(Effect::Transaction));
            }
            commits.effects.extend(batch.events.into_iter().map(convert_event));
            if batch.is_caught_up {
                return Ok(());
            }
        }
    }

    /// Makes the writes that have been read a part of the baseline.
    pub fn clear_writes(&self) {
        self.written_rows.take();
        self.startup_schema_changes.borrow_mut().extend(self.schema_changes.take());
    }

    pub fn keep_startup_schema(&self) {
        let known = self.startup_schema_changes.borrow();
        self.schema_changes.borrow_mut().retain(|statement| !known.contains(statement));
    }

    pub fn has_writes(&self) -> bool {
        !self.written_rows.borrow().is_empty()
    }

    pub async fn undo_writes(&self) -> Result<(), StoreError> {
        if !self.schema_changes.borrow().is_empty() {
            let cause = "the service changed the schema, which cannot be undone";
            return Err(StoreError::Failed(cause.into()));
        }
        let (mut writer, rows) =
            (self.get_sessions().writer.lock().await, self.written_rows.take());
        if rows.is_empty() || writer.undo_rows(&rows).await.is_ok() {
            return Ok(());
        }
        // A background job has changed one of the rows since, or had changed one that is gone by now.
        let mut failure_count = 0;
        self.written_rows.replace(rows);
        self.read_commits(&mut Commits::default()).await?;
        let pop_row = || self.written_rows.borrow_mut().pop();
        while let Some(row) = pop_row() {
            match writer.undo_rows(std::slice::from_ref(&row)).await {
                Ok(()) | Err(StatementError::RowCount { .. }) => {}
                Err(error) if failure_count == MAX_WRITE_ATTEMPT_COUNT => {
                    return Err(StoreError::Failed(format!("cannot undo its writes: {error}")));
                }
                Err(_) => {
                    failure_count += 1;
                    self.written_rows.borrow_mut().push(row);
                    self.read_commits(&mut Commits::default()).await?;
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
        transactions: &[LoggedTransaction],
    ) -> Result<(), StatementError> {
        let (mut writer, rows) = (self.get_sessions().writer.lock().await, self.get_written_rows());
        writer.undo_and_apply(&rows, transactions).await?;
        self.written_rows.borrow_mut().drain(..rows.len());
        Ok(())
    }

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

    pub async fn reverse_applied(&self, label: usize) -> Result<(), StoreError> {
        if !self.applied_rows.borrow().contains_key(&label) {
            let mut commits = Commits::default();
            self.read_commits(&mut commits).await?;
            self.unreported_commits.replace(commits);
        }
        // The stream omits a transaction that has changed no row.
        let rows = self.applied_rows.borrow().get(&label).cloned().unwrap_or_default();
        let result = self.get_sessions().writer.lock().await.undo_rows(&rows).await;
        result.map_err(StoreError::from_cause)?;
        self.applied_rows.borrow_mut().remove(&label);
        Ok(())
    }

    /// Returns those of the reported `rows` that are this database's, as it names them.
    pub fn select_rows(&self, rows: &[RowChange]) -> Vec<RowChange> {
        let select = |row: &RowChange| {
            Some(RowChange { table: self.strip_prefix(&row.table)?, ..row.clone() })
        };
        rows.iter().filter_map(select).collect()
    }

    /// Writes `rows` until the next undo.
    pub async fn write_rows(&self, rows: Vec<RowChange>) -> Result<(), StatementError> {
        self.get_sessions().writer.lock().await.write_rows(&rows).await?;
        self.written_rows.borrow_mut().extend(rows);
        Ok(())
    }

    /// Returns what the next undo reverses.
    pub fn get_written_rows(&self) -> Vec<RowChange> {
        self.written_rows.borrow().clone()
    }

    /// Does nothing if `patch` is another database's.
    pub async fn apply_patch(&self, patch: &RowPatch) -> Result<(), DatabaseError> {
        let RowPatch { table, key, control, candidate, .. } = patch;
        let Some(table) = self.strip_prefix(table) else { return Ok(()) };
        self.get_sessions().setup.update_column(&table, key, control.as_ref(), candidate).await
    }

    pub async fn read_sequences(&self, values: &mut SequenceValues) -> Result<(), DatabaseError> {
        let own_values = self.get_sessions().setup.read_sequences().await?.into_iter();
        values.extend(own_values.map(|(name, value)| (format!("{}\0{name}", self.prefix), value)));
        Ok(())
    }

    pub async fn set_sequences(
        &self,
        values: &SequenceValues,
        step_count: i64,
    ) -> Result<(), DatabaseError> {
        let own_values = values.iter().filter_map(|(name, &value)| {
            Some((name.strip_prefix(&self.prefix)?.strip_prefix('\0')?.into(), value))
        });
        self.get_sessions().setup.set_sequences(&own_values.collect(), step_count).await
    }
}
