//! Writes row changes to a database without repeating the effects of its triggers.
//!
//! The follower's [`SourceWriter`] and an overlay's [`RowWriter`] share the statements.

mod executor;
mod locations;
mod lookup;
mod patch;
mod patch_sql;
mod plan;
mod source;
mod sql;
mod target;
mod triggers;

use std::borrow::Borrow;
use std::sync::Arc;

use shadowtee_capture::{RowChange, RowOperation, Timestamp};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use self::executor::Executor;
pub use self::lookup::{FoundRows, RowLookup};
pub use self::patch::{Assignment, PatchOperation, PatchWriter, Precedence};
use self::plan::{Group, UpdateScope, Write, plan_batches, plan_serially};
pub use self::source::{SourceWriter, StoredRows};
use self::sql::Output;
use self::target::Target;
pub(crate) use self::triggers::SUPPRESS_TRIGGERS;
use self::triggers::{BEGIN_WITH_TRIGGERS, FiringTriggers, prepare_triggers};
pub use self::triggers::{TriggerName, list_triggers};
use crate::changes::LABEL_PREFIX;
use crate::error::{Result, SqlContext};
use crate::{LoggedTransaction, LogicalDatabase, describe_sql_error};

/// Exempts the superuser from each check that is `NOT VALID`. It locks their tables exclusively, once.
pub(crate) const RELAX_CONSTRAINTS: &str = include_str!("constraints.sql");
/// The statements before and after the writes of a transaction that the change stream omits.
const HIDDEN: (&str, &str) = ("BEGIN", "COMMIT");
/// Hides the session's transactions from the change stream again.
const RESTORE_ORIGIN: &str = "SELECT pg_replication_origin_session_setup('shadowtee_writer_' || \
    pg_backend_pid()) WHERE NOT pg_replication_origin_session_is_setup()";

/// Why a change was not applied.
#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    /// The server refused it, or the connection failed.
    #[error("a change was refused: {}", describe_sql_error(.0))]
    Sql(#[from] tokio_postgres::Error),
    /// The table does not have the rows that the changes were made to.
    #[error("{operation:?} of {expected_count} rows of {table} affected {row_count}")]
    RowCount {
        /// What the statement did.
        operation: RowOperation,
        /// The quoted name of the table.
        table: String,
        /// How many changes the statement had.
        expected_count: usize,
        /// How many rows it affected.
        row_count: usize,
    },
    /// The change does not fit the schema, or has no row images.
    #[error("a change cannot be written: {0}")]
    Incompatible(String),
    /// The rows that several changes replace are too large to hold in memory together.
    #[error("the row images of a batch exceed their size limit")]
    ImagesTooLarge,
}

impl StatementError {
    /// Whether the statement only waited too long for a lock, and may succeed later.
    pub fn is_lock_timeout(&self) -> bool {
        matches!(self, Self::Sql(error) if error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE))
    }

    /// Whether a type, a constraint, a trigger or a missing object refuses the change.
    pub fn is_schema_conflict(&self) -> bool {
        match self {
            Self::Sql(error) => error.code().is_some_and(|state| {
                ["22", "23", "42", "P0"].iter().any(|class| state.code().starts_with(class))
            }),
            error => matches!(error, Self::Incompatible(_)),
        }
    }
}

/// Writes rows to a shadow database. Its change stream omits them.
///
/// Each call is one transaction, and takes one round trip once its statements are prepared. A call
/// that fails has no effect. One that is cancelled has its whole effect or none. A wait for a lock
/// fails after 200 ms.
pub struct RowWriter {
    executor: Executor,
    /// Unknown until the first call.
    triggers: Option<FiringTriggers>,
    /// The SQL function that sets the session's clock to its argument, in microseconds since 1970.
    clock_function: Option<&'static str>,
    /// A cancelled call may have left its transaction open.
    is_interrupted: bool,
}

impl RowWriter {
    pub(crate) async fn create(
        database: LogicalDatabase<'_>,
        keeps_past_states: bool,
    ) -> Result<Self> {
        let (client, change_log) =
            (database.connect_as_admin().await?, database.change_log.cloned());
        let settings = if keeps_past_states {
            "SET synchronous_commit = off;"
        } else {
            include_str!("origin.sql")
        };
        let script = format!("{settings}{SUPPRESS_TRIGGERS}");
        client.batch_execute(&script).await.describe_sql("prepare the session of a row writer")?;
        let mut executor = Executor::create(client, Output::CheckedCount).await?;
        executor.replaces_truncations = keeps_past_states;
        executor.row_locations = keeps_past_states.then(Default::default);
        executor.schema_prefix = crate::format_schema_prefix(database.name);
        executor.change_log = change_log;
        Ok(Self { executor, triggers: None, clock_function: None, is_interrupted: false })
    }

    /// Creates a writer for a copy of the follower, in which no trigger fires and nothing is altered.
    /// `client` must be a superuser's.
    pub async fn create_for_standby(client: Client) -> Result<Self> {
        let executor = Executor::create(client, Output::CheckedCount).await?;
        let triggers = Some(FiringTriggers::default());
        Ok(Self { executor, triggers, clock_function: None, is_interrupted: false })
    }

    /// Makes defaults and triggers see the time of production's commit. The SQL function `name` sets the
    /// session's clock to its argument, in microseconds since 1970, and returns NULL.
    pub fn set_clock_function(&mut self, name: &'static str) {
        self.clock_function = Some(name);
    }

    /// The writer's session.
    pub fn client(&self) -> &Client {
        &self.executor.client
    }

    /// Applies production's `transactions`. An update sets only the columns that it changed, and
    /// columns that production lacks get their defaults. The only triggers that fire are those that
    /// were added to this database before the writer's first call.
    pub async fn apply_logged(
        &mut self,
        transactions: &[impl Borrow<LoggedTransaction>],
    ) -> Result<(), StatementError> {
        self.undo_and_apply(&[], transactions).await
    }

    /// Like [`undo_rows`](Self::undo_rows) and then [`apply_logged`](Self::apply_logged), in one
    /// transaction, so that no background job sees the state in between. Added triggers fire for both.
    pub async fn undo_and_apply(
        &mut self,
        undone_rows: &[RowChange],
        transactions: &[impl Borrow<LoggedTransaction>],
    ) -> Result<(), StatementError> {
        let changes = transactions.iter().flat_map(|transaction| &transaction.borrow().changes);
        let rows = (undone_rows.iter().rev().map(|row| (row, &[][..])))
            .chain(changes.map(|change| (&change.row, &change.unchanged_columns[..])));
        let writes = self.convert_rows(rows.collect(), undone_rows.len()).await?;
        if self.needs_boundaries(&writes) {
            return self.apply_in_parts(undone_rows, transactions, None).await.map(drop);
        }
        let groups = plan_batches(&writes, &self.executor.targets, UpdateScope::ChangedColumns);
        match self.execute_transaction(HIDDEN, &groups, &writes).await {
            Err(error) if !error.is_lock_timeout() => self.execute_serially(HIDDEN, &writes).await,
            result => result,
        }
    }

    /// Like [`apply_logged`](Self::apply_logged), but the change stream reports the rows, with those of
    /// the triggers, as a transaction with `label`.
    pub async fn apply_labeled(
        &mut self,
        transaction: &LoggedTransaction,
        label: usize,
    ) -> Result<(), StatementError> {
        let rows = transaction.changes.iter().map(|it| (&it.row, &it.unchanged_columns[..]));
        let writes = self.convert_rows(rows.collect(), 0).await?;
        let prologue = format!(
            "SELECT pg_replication_origin_session_reset(); {BEGIN_WITH_TRIGGERS}; \
             SELECT pg_logical_emit_message(true, '{LABEL_PREFIX}', text '{label}')"
        );
        self.execute_serially((&prologue, &format!("COMMIT; {RESTORE_ORIGIN}")), &writes).await
    }

    /// Like [`apply_logged`](Self::apply_logged), with a subtransaction for each of `transactions`.
    /// Returns the value of `query` after each.
    pub async fn apply_in_subtransactions(
        &mut self,
        transactions: &[Arc<LoggedTransaction>],
        query: &str,
    ) -> Result<Vec<String>, StatementError> {
        self.apply_in_parts(&[], transactions, Some(query)).await
    }

    /// Whether any trigger fires for production's rows.
    pub async fn has_triggers(&mut self) -> Result<bool, StatementError> {
        if let Some(triggers) = &self.triggers {
            return Ok(triggers.is_any);
        }
        let Executor { client, change_log, .. } = &self.executor;
        client.batch_execute(RELAX_CONSTRAINTS).await?;
        Ok(self.triggers.insert(prepare_triggers(client, change_log.as_deref()).await?).is_any)
    }

    /// Whether `transaction` deletes from a table that has more columns here than in production, so that
    /// its own images could not restore the rows.
    pub async fn deletes_added_columns(
        &mut self,
        transaction: &LoggedTransaction,
    ) -> Result<bool, StatementError> {
        let rows = transaction.changes.iter().map(|change| &change.row);
        let deletes = rows.filter(|row| row.operation == RowOperation::Delete);
        let indexes =
            self.executor.resolve_targets(deletes.map(|row| &row.table).collect()).await?;
        Ok(indexes.into_iter().any(|index| self.executor.targets[index].has_added_column))
    }

    /// Undoes `rows`, which this database's change stream has reported, from the last to the first.
    /// It fails if they include a `Truncate` or an `Omitted`.
    pub async fn undo_rows(&mut self, rows: &[RowChange]) -> Result<(), StatementError> {
        let reversed_rows = rows.iter().rev().map(|row| (row, &[][..])).collect();
        let writes = self.convert_rows(reversed_rows, rows.len()).await?;
        self.execute_serially(HIDDEN, &writes).await
    }

    /// Each of `rows` is a change and its unchanged columns. The first `reversed_count` are reversed.
    async fn convert_rows<'a>(
        &mut self,
        rows: Vec<(&'a RowChange, &'a [u16])>,
        reversed_count: usize,
    ) -> Result<Vec<Write<'a>>, StatementError> {
        if self.is_interrupted {
            self.executor.client.batch_execute(&format!("ROLLBACK; {RESTORE_ORIGIN}")).await?;
            self.is_interrupted = false;
        }
        self.has_triggers().await?;
        let executor = &mut self.executor;
        let indexes =
            executor.resolve_targets(rows.iter().map(|row| &row.0.table).collect()).await?;
        let mut writes = Vec::with_capacity(rows.len());
        for (position, ((row, unchanged_columns), index)) in
            rows.into_iter().zip(indexes).enumerate()
        {
            let write = Write::new(index, row, unchanged_columns);
            let write = if position < reversed_count { write.reverse() } else { write };
            write.validate(&executor.targets[index])?;
            writes.extend(write.split_identity_change(&executor.targets[index]));
        }
        Ok(writes)
    }

    async fn execute_serially(
        &mut self,
        delimiters: (&str, &str),
        writes: &[Write<'_>],
    ) -> Result<(), StatementError> {
        let groups = plan_serially(writes, &self.executor.targets, UpdateScope::ChangedColumns);
        let result = self.execute_transaction(delimiters, &groups, writes).await;
        // The service may have altered the table.
        result.inspect_err(|_| self.executor.clear_caches())
    }

    /// Whether the result of `writes` can depend on where production's transactions end, or on their times.
    fn needs_boundaries(&self, writes: &[Write<'_>]) -> bool {
        let reads_clock = |write: &Write| {
            write.operation == RowOperation::Insert
                && self.executor.targets[write.target_index].has_variable_default
        };
        self.triggers.as_ref().is_some_and(|triggers| triggers.is_any)
            || self.clock_function.is_some() && writes.iter().any(reads_clock)
    }

    /// Undoes `undone_rows`, and applies each of `transactions` by itself, all in one transaction. With `query`, each
    /// has a subtransaction, and the result has the value of `query` after each.
    async fn apply_in_parts(
        &mut self,
        undone_rows: &[RowChange],
        transactions: &[impl Borrow<LoggedTransaction>],
        query: Option<&str>,
    ) -> Result<Vec<String>, StatementError> {
        let mut parts = Vec::with_capacity(transactions.len() + 1);
        if !undone_rows.is_empty() {
            let rows = undone_rows.iter().rev().map(|row| (row, &[][..])).collect();
            parts.push((None, self.convert_rows(rows, undone_rows.len()).await?));
        }
        for LoggedTransaction { timestamp, changes, .. } in transactions.iter().map(Borrow::borrow)
        {
            let rows = changes.iter().map(|it| (&it.row, &it.unchanged_columns[..]));
            let writes = self.convert_rows(rows.collect(), 0).await?;
            parts.push((self.needs_boundaries(&writes).then_some(*timestamp), writes));
        }
        // A trigger can read any row, so it needs production's order.
        if !self.has_triggers().await?
            && let Ok(values) = self.execute_parts(&parts, plan_batches, query).await
        {
            return Ok(values);
        }
        let result = self.execute_parts(&parts, plan_serially, query).await;
        // The service may have altered the table.
        result.inspect_err(|_| self.executor.clear_caches())
    }

    /// Each of `parts` has the time that it sees, if that can matter.
    async fn execute_parts(
        &mut self,
        parts: &[(Option<Timestamp>, Vec<Write<'_>>)],
        plan_groups: fn(&[Write<'_>], &[Target], UpdateScope) -> Vec<Group>,
        query: Option<&str>,
    ) -> Result<Vec<String>, StatementError> {
        let commit_script = self.triggers.as_ref().map_or("", |it| &it.commit_script);
        let (begin, end) = match query {
            Some(query) => ("SAVEPOINT part;", format!("{commit_script} RELEASE part; {query};")),
            None => ("", commit_script.into()),
        };
        let targets = &self.executor.targets;
        let plans = parts.iter().map(|it| plan_groups(&it.1, targets, UpdateScope::ChangedColumns));
        let (plans, mut steps) = (Vec::from_iter(plans), Vec::with_capacity(parts.len()));
        for (groups, (time, writes)) in plans.iter().zip(parts) {
            let mut script = format!("{}{begin}", if steps.is_empty() { "" } else { &end });
            if let Some((name, time)) = self.clock_function.zip(*time) {
                script +=
                    &format!("SELECT {name}({})", time.duration_since(Timestamp(0)).as_micros());
            }
            steps.push((script, self.executor.prepare_groups(groups, writes).await?));
        }
        let epilogue = format!("{}COMMIT", if steps.is_empty() { "" } else { &end });
        self.is_interrupted = true;
        let result = self.executor.execute_parts(&steps, &epilogue).await;
        self.is_interrupted = false;
        result
    }

    async fn execute_transaction(
        &mut self,
        (prologue, epilogue): (&str, &str),
        groups: &[Group],
        writes: &[Write<'_>],
    ) -> Result<(), StatementError> {
        if groups.is_empty() {
            return Ok(());
        }
        let executions = self.executor.prepare_groups(groups, writes).await?;
        self.is_interrupted = true;
        // After an error, the server takes COMMIT as ROLLBACK.
        let result =
            self.executor.execute_pipeline(prologue, &executions, epilogue, usize::MAX).await;
        self.is_interrupted = false;
        result.map(drop)
    }
}
