//! One executor's database.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use shadowtee_capture::{RowChange, TableSchema, Timestamp};
use shadowtee_database::PatchOperation;
use shadowtee_sandbox::Sandbox;

use crate::error::Result;
use crate::private::PrivateBranch;
use crate::shared::SharedBranch;
use crate::startup::{MAX_STARTUP_ROW_COUNT, convert_rows, is_repeatable};
use crate::{
    BranchCommits, BranchSpec, ChangeHistory, FetchedRows, StaleTable, State, StateError,
    StateServer,
};

/// The database that one executor sees. It is used from one thread, and keeps its server running.
pub struct Branch {
    kind: BranchKind,
    server: StateServer,
    /// Present while the service starts: what it has written so far.
    startup_rows: RefCell<Option<Vec<RowChange>>>,
    /// What each reset writes before the patch.
    startup_patch: RefCell<Rc<[PatchOperation]>>,
}

pub(crate) enum BranchKind {
    Shared(SharedBranch),
    Private(RefCell<Rc<PrivateBranch>>),
}

/// Returns the current database of a [`BranchKind::Private`], without borrowing `cell`.
fn get_current(cell: &RefCell<Rc<PrivateBranch>>) -> Rc<PrivateBranch> {
    cell.borrow().clone()
}

impl Branch {
    pub(crate) fn new(kind: BranchKind, server: StateServer) -> Self {
        Self { kind, server, startup_rows: RefCell::default(), startup_patch: RefCell::default() }
    }

    /// Whether this is a [private database](StateServer::to_private).
    pub fn is_private(&self) -> bool {
        matches!(self.kind, BranchKind::Private(_))
    }

    /// Discards all writes, including those of an earlier start. What the service writes until the next
    /// reset, and [`take_commits`](Self::take_commits) returns, is then a part of every state, except
    /// where production has another value for the same row or column.
    pub async fn begin_startup(&self) -> Result<()> {
        self.startup_patch.take();
        self.startup_rows.replace(Some(Vec::new()));
        match &self.kind {
            BranchKind::Shared(branch) => {
                self.server.check_result(branch.begin_startup().await).await
            }
            BranchKind::Private(cell) => get_current(cell).begin_startup().await,
        }
    }

    /// Discards the branch's writes, waits until the state has been applied, and loads the patch.
    pub async fn reset(&self, spec: &BranchSpec) -> Result<()> {
        if spec.state > self.server.read_history(ChangeHistory::last_state) {
            return Err(StateError::StateUnavailable(spec.state));
        }
        if let Some(rows) = self.startup_rows.take().filter(|rows| is_repeatable(rows)) {
            self.startup_patch.replace(convert_rows(rows).into());
        }
        let startup_patch = self.startup_patch.borrow().clone();
        match &self.kind {
            BranchKind::Shared(branch) => {
                self.server.check_result(branch.reset(spec, &startup_patch).await).await
            }
            BranchKind::Private(cell) => get_current(cell).reset(spec, &startup_patch).await,
        }
    }

    /// Replaces a private database that has executed what no reset to `state` can undo, and returns whether
    /// it did. That ends the service's connections, and discards what it wrote as it started.
    pub async fn replace_if_irreversible(&self, sandbox: &Sandbox, state: State) -> Result<bool> {
        let BranchKind::Private(cell) = &self.kind else { return Ok(false) };
        let old_branch = get_current(cell);
        if old_branch.can_reset(state).await {
            return Ok(false);
        }
        old_branch.discard().await;
        cell.replace(Rc::new(self.server.start_private_database(sandbox).await?));
        self.startup_patch.take();
        Ok(true)
    }

    /// Returns the oldest state that a reset can have.
    pub fn get_first_state(&self) -> State {
        self.server.read_history(ChangeHistory::first_state)
    }

    /// Freezes `now()` and the server's other clocks at `time`. A private database has its sandbox's clock.
    pub fn set_time(&self, time: Timestamp) {
        if let BranchKind::Shared(branch) = &self.kind {
            branch.set_time(time);
        }
    }

    /// Makes the clock of [`Self::set_time`] advance with each reading, until that is called again.
    pub fn start_clock(&self) {
        if let BranchKind::Shared(branch) = &self.kind {
            branch.start_clock();
        }
    }

    /// Returns what the executor has done. Fails if the server or its disk has failed.
    pub async fn take_commits(&self) -> Result<BranchCommits> {
        let mut commits = match &self.kind {
            BranchKind::Shared(branch) => {
                self.server.check_result(branch.take_commits().await).await?
            }
            BranchKind::Private(cell) => get_current(cell).take_commits().await?,
        };
        // A private database keeps the writes of a start that has DDL.
        if !commits.schema_changes.is_empty() {
            self.startup_rows.take();
        }
        if let Some(rows) = &mut *self.startup_rows.borrow_mut() {
            rows.extend(commits.transactions.iter().flatten().cloned());
            if !self.is_private() && !is_repeatable(rows) {
                let cause = format!("a start that writes more than {MAX_STARTUP_ROW_COUNT} rows");
                commits.unsupported.get_or_insert(cause);
            }
        }
        Ok(commits)
    }

    /// Whether a migration has added a trigger or a cascade, which acts on production's changes too.
    pub async fn has_triggers(&self) -> bool {
        match &self.kind {
            BranchKind::Shared(branch) => branch.has_triggers(),
            BranchKind::Private(cell) => get_current(cell).has_triggers().await,
        }
    }

    /// Writes `rows`, which are inserts, updates and deletes of production, as the server does for its later states.
    /// Returns the changes, with those of the [triggers](Self::has_triggers), or none if the schema refuses one.
    pub async fn apply_with_triggers(&self, rows: Vec<RowChange>) -> Result<Vec<RowChange>> {
        let operations = convert_rows(rows);
        match &self.kind {
            BranchKind::Shared(branch) => {
                self.server.check_result(branch.apply_with_triggers(&operations).await).await?
            }
            BranchKind::Private(cell) => get_current(cell).apply_with_triggers(&operations).await?,
        }
        Ok(self.take_commits().await?.transactions.concat())
    }

    /// Returns the deletes that have the effect of truncating `table`, or `None` if they exceed `max_bytes`. There are
    /// none unless this is a private database with that table, since no other can truncate it.
    pub async fn list_deletes(
        &self,
        table: &Arc<TableSchema>,
        max_bytes: usize,
    ) -> Result<Option<Vec<RowChange>>> {
        let BranchKind::Private(cell) = &self.kind else { return Ok(Some(Vec::new())) };
        get_current(cell).list_deletes(table, max_bytes).await
    }

    /// Whether [`take_commits`](Self::take_commits) has found that the execution may have read one of
    /// [`BranchSpec::unlikely_rows`] that the reset has omitted. Its results are then invalid. No later reset of a
    /// branch of this server omits a row of that table for that group.
    pub fn has_read_omitted_row(&self) -> bool {
        matches!(&self.kind, BranchKind::Shared(branch) if branch.has_read_omitted_row.get())
    }

    /// Returns the rows that the execution had fetched at the last call of [`take_commits`](Self::take_commits), from
    /// the tables in which its group has had [`BranchSpec::unlikely_rows`].
    pub fn get_fetched_rows(&self) -> FetchedRows {
        let BranchKind::Shared(branch) = &self.kind else { return FetchedRows::default() };
        branch.fetched_rows.borrow().clone()
    }

    /// Lists the tables that lack production's changes in the current state. A private database has none, because
    /// its reset fails instead.
    pub fn list_stale_tables(&self) -> Vec<StaleTable> {
        let BranchKind::Shared(branch) = &self.kind else { return Vec::new() };
        branch.list_stale_tables()
    }

    /// Returns what the executor has tried since the last reset that only a private database can do.
    pub async fn find_unsupported(&self) -> Option<String> {
        let BranchKind::Shared(branch) = &self.kind else { return None };
        branch.find_unsupported().await
    }

    /// Returns rows of one column each: `false` for each boolean column, `0` for each numeric one, and a
    /// sample of the texts that contain `false`. The first call for a server reads them.
    pub async fn list_false_values(&self) -> Result<&[RowChange]> {
        let read = async || match &self.kind {
            BranchKind::Shared(branch) => branch.sample_false_values().await,
            BranchKind::Private(cell) => get_current(cell).sample_false_values().await,
        };
        Ok(self.server.false_values().get_or_try_init(read).await?)
    }

    /// Whether a private database is executing `pg_sleep`, for which its sandbox does not count as busy.
    /// The next call of [`take_commits`](Self::take_commits) reports a failure.
    pub async fn has_sleeping_statement(&self) -> bool {
        let BranchKind::Private(cell) = &self.kind else { return false };
        get_current(cell).has_sleeping_statement().await
    }

    /// Makes each further statement wait for [`Self::release_statement`], or releases all. A private
    /// database holds none.
    pub fn hold_statements(&self, is_enabled: bool) {
        if let BranchKind::Shared(branch) = &self.kind {
            branch.hold_statements(is_enabled);
        }
    }

    /// Returns how many statements wait for [`Self::release_statement`].
    pub fn count_held_statements(&self) -> u32 {
        match &self.kind {
            BranchKind::Shared(branch) => branch.count_held_statements(),
            BranchKind::Private { .. } => 0,
        }
    }

    /// Releases the oldest held statement of one database. Returns false if there is none.
    pub fn release_statement(&self) -> bool {
        matches!(&self.kind, BranchKind::Shared(branch) if branch.release_statement())
    }

    /// Lists the service's statements since the last reset, by database. A private database reports none.
    pub fn list_statement_costs(&self) -> Vec<crate::StatementCost> {
        let BranchKind::Shared(branch) = &self.kind else { return Vec::new() };
        branch.list_statement_costs()
    }

    /// Returns how many connections the service has open. A private database reports none.
    pub fn count_connections(&self) -> usize {
        let BranchKind::Shared(branch) = &self.kind else { return 0 };
        branch.count_connections()
    }

    /// Whether a transaction has written or locked a row, and is still open.
    pub fn has_open_write(&self) -> bool {
        match &self.kind {
            BranchKind::Shared(branch) => branch.has_open_write(),
            BranchKind::Private(cell) => cell.borrow().has_open_write(),
        }
    }

    /// Returns a number that grows in an execution when a client disconnects with such a transaction.
    pub fn count_abandoned_writes(&self) -> u32 {
        match &self.kind {
            BranchKind::Shared(branch) => branch.count_abandoned_writes(),
            BranchKind::Private(cell) => cell.borrow().count_abandoned_writes(),
        }
    }
}
