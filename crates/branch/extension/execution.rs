//! Binds a backend's transaction to one generation of its branch, and its statement to one state.

use core::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use crate::connection::{self, Role, with_lock};
use crate::error::require_fallback;
use crate::layout::{BranchMemory, FallbackReason, Log, MAX_ENTRY_COUNT, StatementCounters};
use crate::log::{Entry, Kind};
use crate::support::{Call, ProcessCell, export_sql_function};
use crate::tuples::TupleId;
use crate::{costs, pg, statement_limit};

/// A branch between two resets.
#[derive(Clone, Copy)]
pub struct Execution {
    pub branch: &'static BranchMemory,
    pub log: &'static Log,
    generation: u64,
    /// The state that the current statement reads.
    pub state: u64,
    /// Whether `state` is the early state of a split view.
    pub is_early: bool,
}

/// The execution of the current transaction, once that has used the branch.
static EXECUTION: ProcessCell<Option<Execution>> = ProcessCell::new(None);
static FIRST_ENTRY_INDEX: ProcessCell<Option<u32>> = ProcessCell::new(None);
/// The statement that has made that entry.
static FIRST_WRITER: ProcessCell<Option<&StatementCounters>> = ProcessCell::new(None);
static HAS_REPORTED_ENTRIES: ProcessCell<bool> = ProcessCell::new(false);
static IS_SERIALIZABLE: ProcessCell<bool> = ProcessCell::new(false);
static LAST_STATEMENT_ID: ProcessCell<i64> = ProcessCell::new(0);

/// Returns the running statement's execution, or `None` outside a branch.
#[inline]
pub unsafe fn get_execution() -> Option<Execution> {
    let branch = connection::get_branch()?;
    match EXECUTION.get() {
        Some(execution) if execution.is_current() => Some(execution),
        Some(_) => refuse_open_transaction(),
        None => Some(join_execution(branch)),
    }
}

/// Returns the execution for a statement that is starting. A transaction continues across a reset
/// only if it retains nothing of the earlier generation: no write, lock, snapshot or cursor.
#[inline(never)]
pub unsafe fn join_execution(branch: &'static BranchMemory) -> Execution {
    if let Some(execution) = EXECUTION.get() {
        if execution.is_current() {
            return execution;
        }
        if FIRST_ENTRY_INDEX.get().is_some()
            || pg::XactIsoLevel >= pg::XACT_REPEATABLE_READ as i32
            || get_statement_id() == LAST_STATEMENT_ID.get()
            || !pg::ThereAreNoReadyPortals()
        {
            refuse_open_transaction();
        }
    }
    let is_serializable = pg::XactIsoLevel == pg::XACT_SERIALIZABLE as i32;
    let (execution, serializable_count) = with_lock(branch, || {
        let (generation, state) = (branch.generation.load(Relaxed), branch.state.load(Relaxed));
        let log = branch.get_log();
        let serializable_count =
            branch.serializable_count.fetch_add(is_serializable.into(), Relaxed);
        (Execution { branch, log, generation, state, is_early: false }, serializable_count)
    });
    EXECUTION.set(Some(execution));
    IS_SERIALIZABLE.set(is_serializable);
    if is_serializable {
        // Predicate locks would conflict across branches. Without overlap, none are needed.
        pg::ReleasePredicateLocks(false, false);
        if serializable_count > 0 {
            let detail = format_args!("concurrent SERIALIZABLE transactions");
            require_fallback(FallbackReason::SerializableOverlap, detail);
        }
    }
    execution
}

/// Starts a query that uses tables. The client's statement is counted once, however many queries
/// its functions and triggers run.
pub unsafe fn begin_query(branch: &'static BranchMemory, is_write: bool) -> Execution {
    let mut execution = join_execution(branch);
    let is_new_statement = LAST_STATEMENT_ID.replace(get_statement_id()) != get_statement_id();
    if connection::get_role() == Role::Service {
        if is_new_statement {
            let statement_index = branch.statement_count.fetch_add(1, Relaxed);
            costs::count_statement(&execution);
            statement_limit::wait_for_release(branch, statement_index);
            execution.is_early = statement_index < branch.early_statement_count.load(Relaxed);
        }
        if is_write {
            costs::record_write();
        }
        // A write to the early state would not replace the row's version in the later one.
        if is_write && execution.is_early {
            if !is_new_statement {
                let detail = format_args!("a statement wrote after reading the early state");
                require_fallback(FallbackReason::InvalidSplitView, detail);
            }
            branch.early_statement_count.store(0, Relaxed);
            execution.is_early = false;
        }
        let state = if execution.is_early { &branch.early_state } else { &branch.state };
        execution.state = state.load(Relaxed);
        EXECUTION.set(Some(execution));
    }
    let database_id = pg::MyDatabaseId;
    if database_id != branch.database_id.load(Relaxed) {
        let detail = format_args!("a table of database {database_id}, which is not the branch's");
        require_fallback(FallbackReason::UnsupportedRelation, detail);
    }
    execution.check_horizon();
    execution
}

/// Identifies the client's statement by the arrival time of its `Query` or `Bind` message.
unsafe fn get_statement_id() -> i64 {
    let portal: *mut pg::PortalData = pg::ActivePortal;
    if portal.is_null() { pg::GetCurrentStatementStartTimestamp() } else { (*portal).creation_time }
}

unsafe fn refuse_open_transaction() -> ! {
    let detail = format_args!("a transaction that began in an earlier execution");
    require_fallback(FallbackReason::OpenTransaction, detail)
}

impl Execution {
    #[inline]
    fn is_current(&self) -> bool {
        self.generation == self.branch.generation.load(Acquire)
    }

    pub unsafe fn check_horizon(&self) {
        let horizon = connection::get_header().horizon.load(SeqCst);
        if self.state < horizon.max(1) {
            let detail = format_args!("state {} precedes the horizon {horizon}", self.state);
            require_fallback(FallbackReason::StateExpired, detail);
        }
    }

    /// Calls `action` with the branch's lock held, unless the branch has been reset.
    pub unsafe fn with_lock<T>(&self, action: impl FnOnce() -> T) -> T {
        let result = with_lock(self.branch, || self.is_current().then(action));
        result.unwrap_or_else(|| refuse_open_transaction())
    }

    /// Appends `entry` and returns its index. Returns `None` without appending if the index would
    /// differ from `expected_index`.
    pub unsafe fn append_entry(&self, entry: &Entry, expected_index: Option<u32>) -> Option<u32> {
        let index = self.with_lock(|| {
            if expected_index.is_some_and(|index| index != self.log.get_entry_count()) {
                return None;
            }
            let index = self.log.push_entry(entry);
            if index.is_some() && FIRST_ENTRY_INDEX.get().is_none() {
                FIRST_ENTRY_INDEX.set(index);
                FIRST_WRITER.set(costs::get_statement());
                self.branch.open_write_count.fetch_add(1, Release);
            }
            Some(index)
        })?;
        if index.is_none() {
            let detail = format_args!("more than {MAX_ENTRY_COUNT} row versions and locks");
            require_fallback(FallbackReason::LimitExceeded, detail);
        }
        if entry.kind != Kind::Lock && connection::get_role() == Role::Service {
            HAS_REPORTED_ENTRIES.set(true);
        }
        index
    }
}

export_sql_function!(report_transaction);
/// Makes `read_transactions` return the worker's current transaction, as it does a service's.
unsafe fn report_transaction(_: Call) -> pg::Datum {
    connection::require_role(Role::Worker, "report_transaction");
    HAS_REPORTED_ENTRIES.set(get_execution().is_some());
    0
}

/// Gives the transaction its position in the commit order, or fails it after a reset.
pub unsafe fn prepare_commit() {
    if let Some(link) = FIRST_ENTRY_INDEX.get()
        && let Some(execution) = get_execution()
        && HAS_REPORTED_ENTRIES.get()
    {
        let entry = Entry { link, ..Entry::new(Kind::Commit, TupleId::default(), 0) };
        execution.append_entry(&entry, None);
    }
}

pub fn end_transaction(has_committed: bool) {
    let Some(execution) = EXECUTION.take() else { return };
    let is_reported = HAS_REPORTED_ENTRIES.take() && has_committed;
    let (is_write, is_serializable) = (FIRST_ENTRY_INDEX.take().is_some(), IS_SERIALIZABLE.take());
    LAST_STATEMENT_ID.set(0);
    // SAFETY: A backend has one thread.
    let is_abandoned = is_write && !has_committed && unsafe { pg::proc_exit_inprogress };
    let branch = execution.branch;
    with_lock(branch, || {
        if execution.is_current() {
            if let Some(statement) = FIRST_WRITER.get().filter(|_| is_abandoned) {
                statement.abandoned_write_count.fetch_add(1, Release);
            }
            branch.abandoned_write_count.fetch_add(is_abandoned.into(), Release);
            branch.commit_count.fetch_add(is_reported.into(), Release);
            branch.open_write_count.fetch_sub(is_write.into(), Release);
            branch.serializable_count.fetch_sub(is_serializable.into(), Relaxed);
        }
    });
}
