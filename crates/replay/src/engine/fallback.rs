//! Moves a request that a branch of production's state cannot serve to another source of state.
//!
//! Each source has an engine of its own, which starts at its first use. It executes the request from the
//! beginning and on both sides, and nothing of the abandoned execution counts.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{TableSchema, Timestamp};
use shadowtee_state::{StaleTable, StateError};
use shadowtee_verdict::Side;
use tokio::sync::OnceCell;

use super::executor::{Executor, SideResult};
use super::pair::Execution;
use super::patch::{TableId, identify_table};
use super::pool::ExecutorPool;
use super::production::ProductionState;
use super::{Engine, SessionMemory};
use crate::ReplayError;
use crate::context::RunContext;
use crate::routes::RouteKey;
use crate::subject::Subject;

/// How often a request is executed again on branches after a [`Fallback::StaleTransaction`].
const MAX_STALE_COUNT: usize = 3;

/// Where an engine's executors get their rows. The default is a branch of production's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct StateSource {
    /// Each executor has a whole PostgreSQL.
    pub is_private: bool,
    /// The change log is not used.
    pub is_fixed: bool,
}

/// Why an execution needs another source of state. Each has a scrubbed cause.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Fallback {
    /// The service did what only a private database can do.
    #[error("a branch does not support {0}")]
    Unsupported(String),
    /// A transaction that an earlier execution left open has failed in this one.
    #[error("a branch does not support a transaction that outlasts an execution")]
    StaleTransaction,
    /// The migrated schema of a side refuses one of production's changes.
    #[error("the {0}'s schema refuses a change of production: {1}")]
    ChangeRefused(Side, String),
    /// The execution has used a table that lacks production's changes since the schema of a side refused one.
    #[error("the {0}'s schema refuses a change of production: {1}")]
    StaleTable(Side, String),
    /// It has used one of [`Fallbacks::diverged_tables`].
    #[error("a table lacks the candidate's writes on the snapshot's rows")]
    DivergedTable,
}

impl RunContext {
    /// `cause` is what a service has tried, and a branch does not support.
    pub fn to_fallback_error(&self, cause: &str) -> ReplayError {
        ReplayError::Fallback(Fallback::Unsupported(self.scrub_text(cause)))
    }
}

impl Fallback {
    pub(super) fn find(context: &RunContext, side: Side, result: &SideResult) -> Option<Self> {
        if let Some(StateError::ChangeRefused { reason, .. }) = &result.state_error {
            return Some(Self::ChangeRefused(side, context.scrub_text(reason)));
        }
        if result.report.has_stale_transaction {
            return Some(Self::StaleTransaction);
        }
        result.report.unsupported.as_ref().map(|cause| Self::Unsupported(context.scrub_text(cause)))
    }

    /// Fails if either of the `results` depends on a table that is stale in either of the `executors`.
    pub(super) fn check_stale_tables(
        context: &RunContext,
        executors: &[Executor; 2],
        results: &[SideResult; 2],
    ) -> Result<(), ReplayError> {
        let [candidate, control] = results.each_ref().map(|it| &it.report.reads.tables);
        let has_own_table = || {
            candidate
                .iter()
                .any(|table| control.iter().all(|it| identify_table(it) != identify_table(table)))
        };
        let is_used = |stale: &StaleTable| {
            candidate.iter().chain(control).any(|table| stale.is_table(table))
                || stale.may_have_moved && has_own_table()
        };
        for (&side, executor) in Side::ALL.iter().zip(executors) {
            let branches = executor.instance.stores.branches.iter();
            if let Some(stale) = branches.flat_map(|it| it.list_stale_tables()).find(is_used) {
                return Err(ReplayError::Fallback(Self::StaleTable(
                    side,
                    context.scrub_text(&stale.reason),
                )));
            }
        }
        Ok(())
    }
}

/// A session as the snapshot's rows have it. Its other requests continue on production's rows, which have its writes.
#[derive(Default)]
pub(super) struct SnapshotSession {
    memory: RefCell<SessionMemory>,
    /// `memory` has the requests that production answered until this time.
    executed_through: Cell<Timestamp>,
}

/// The other sources of the engine that a partition has started.
#[derive(Default)]
pub(super) struct Fallbacks {
    /// Indexed by `is_private` and by `is_fixed`.
    engines: [[OnceCell<Box<Engine>>; 2]; 2],
    private_routes: RefCell<HashSet<RouteKey>>,
    /// The requests that production answered from this time on run on the fixed snapshot.
    fixed_from: Cell<Option<Timestamp>>,
    /// The tables in which requests on the snapshot have left the candidate values that production's rows lack.
    diverged_tables: RefCell<HashSet<TableId>>,
    /// By the end of such a request, its tables, until they are attached to its verdict for other partitions.
    pub unsaved_tables: RefCell<HashMap<Timestamp, Vec<Arc<TableSchema>>>>,
    /// The causes of the refused changes that the summary has.
    reported_causes: RefCell<HashSet<String>>,
}

/// Starts the executors at `time`, with private databases if a service needs one as it starts.
pub(super) async fn start_pool(
    context: &Rc<RunContext>,
    production: &mut ProductionState,
    time: Timestamp,
) -> Result<ExecutorPool, ReplayError> {
    match ExecutorPool::start(context, production, time).await {
        Err(ReplayError::Fallback(cause)) if !production.source.is_private => {
            tracing::warn!("each executor gets a private database: {cause}");
            production.source.is_private = true;
            production.record_private_cause(&cause);
            Box::pin(ExecutorPool::start(context, production, time)).await
        }
        result => result,
    }
}

impl Engine {
    /// Lists this engine and those that it has started for other sources.
    pub(super) fn list_engines(&self) -> impl Iterator<Item = &Self> {
        let others = self.fallbacks.engines.iter().flatten().filter_map(OnceCell::get);
        std::iter::once(self).chain(others.map(|engine| &**engine))
    }

    /// Returns the engine for `source`, which it starts if necessary.
    pub(super) async fn get_engine(&self, source: StateSource) -> Result<&Self, ReplayError> {
        let production = &self.production;
        if source == production.source {
            return Ok(self);
        }
        let start = async || {
            let (generation, cursor) = (production.generation.as_ref(), production.get_cursor());
            let start = Self::start_on_source(self.context.clone(), generation, cursor, source);
            let (keys, races) = (self.keys.clone(), self.races.clone());
            Box::pin(start).await.map(|engine| Box::new(Self { keys, races, ..engine }))
        };
        let cell =
            &self.fallbacks.engines[usize::from(source.is_private)][usize::from(source.is_fixed)];
        Ok(cell.get_or_try_init(start).await?)
    }

    /// Adds to [`Fallbacks::diverged_tables`] the `tables` of the request that ended at `time`.
    pub(super) fn add_diverged_tables<'a>(
        &self,
        tables: impl Iterator<Item = &'a Arc<TableSchema>>,
        time: Timestamp,
    ) {
        let tables = HashMap::from_iter(tables.map(|table| (identify_table(table), table)));
        for (id, table) in tables {
            self.fallbacks.diverged_tables.borrow_mut().insert(id);
            self.fallbacks.unsaved_tables.borrow_mut().entry(time).or_default().push(table.clone());
        }
    }

    /// Fails if `execution` has used one of [`Fallbacks::diverged_tables`], or of those of another engine.
    pub(super) fn check_diverged_tables(&self, execution: &Execution) -> Result<(), ReplayError> {
        let tables = execution.reads.tables.iter().chain(&execution.candidate_tables);
        self.check_diverged_ids(tables.map(|table| identify_table(table)))
    }

    pub(super) fn check_diverged_ids(
        &self,
        ids: impl Iterator<Item = TableId> + Clone,
    ) -> Result<(), ReplayError> {
        let own = self.fallbacks.diverged_tables.borrow();
        let others = self.difference_feed.as_ref().map(|feed| feed.diverged_tables.borrow());
        let has_used = |diverged: &HashSet<TableId>| {
            !diverged.is_empty() && ids.clone().any(|id| diverged.contains(&id))
        };
        match has_used(&own) || others.is_some_and(|others| has_used(&others)) {
            true => Err(ReplayError::Fallback(Fallback::DivergedTable)),
            false => Ok(()),
        }
    }

    fn report_refusal(&self, cause: &Fallback, affected_requests: &str) {
        if self.fallbacks.reported_causes.borrow_mut().insert(cause.to_string()) {
            tracing::warn!("{affected_requests} run on the snapshot's rows: {cause}");
            self.context.summary.borrow_mut().add_schema_changes([&cause.to_string()]);
        }
    }

    /// Returns the version of `session` on this engine's fixed rows, with all of its requests before `subject`.
    async fn prepare_snapshot_session(
        &self,
        subject: &Subject,
        session: &RefCell<SessionMemory>,
    ) -> Result<Rc<SnapshotSession>, ReplayError> {
        let mut own = session.borrow_mut().on_snapshot.get_or_insert_default().clone();
        let time = subject.get_end();
        // The session has continued while the window of `subject` was open.
        if own.executed_through.get() >= time {
            own = Rc::default();
        }
        let mut requests = self.fetch_earlier_requests(subject).await?;
        requests.retain(|request| request.timestamp() > own.executed_through.get());
        self.repeat_requests((&requests, time), &own.memory, None).await?;
        own.executed_through.set(time);
        Ok(own)
    }

    /// Calls `execute` with the engine that `subject` needs and its version of `session`, and again with another
    /// one after a fallback.
    pub(super) async fn execute_with_fallback<T>(
        &self,
        subject: &Subject,
        session: &RefCell<SessionMemory>,
        execute: impl AsyncFn(&Self, &RefCell<SessionMemory>) -> Result<T, ReplayError>,
    ) -> Result<T, ReplayError> {
        let Fallbacks { private_routes, fixed_from, .. } = &self.fallbacks;
        let (route, time) = (subject.route, subject.get_end());
        let (mut stale_count, mut needs_snapshot, mut on_snapshot) = (0, false, None);
        loop {
            let source = StateSource {
                is_private: self.production.source.is_private
                    || private_routes.borrow().contains(&route),
                is_fixed: self.production.source.is_fixed
                    || needs_snapshot
                    || fixed_from.get().is_some_and(|from| from <= time),
            };
            let engine = self.get_engine(source).await?;
            if needs_snapshot && on_snapshot.is_none() {
                on_snapshot =
                    Some(Box::pin(engine.prepare_snapshot_session(subject, session)).await?);
            }
            match execute(engine, on_snapshot.as_ref().map_or(session, |it| &it.memory)).await {
                Err(ReplayError::Fallback(Fallback::DivergedTable)) if !source.is_fixed => {
                    needs_snapshot = true
                }
                Err(ReplayError::Fallback(cause @ Fallback::StaleTable(..)))
                    if !source.is_fixed =>
                {
                    self.report_refusal(&cause, "the requests that use one table");
                    needs_snapshot = true;
                }
                // The branches of the other routes still have production's rows.
                Err(ReplayError::Fallback(cause @ Fallback::ChangeRefused(..)))
                    if !source.is_fixed && source != self.production.source =>
                {
                    self.report_refusal(&cause, "the routes with private databases");
                    needs_snapshot = true;
                }
                // That is no property of the request, unless each of its executions leaves another.
                Err(ReplayError::Fallback(Fallback::StaleTransaction))
                    if stale_count < MAX_STALE_COUNT =>
                {
                    stale_count += 1;
                }
                Err(ReplayError::Fallback(
                    cause @ (Fallback::Unsupported(_) | Fallback::StaleTransaction),
                )) if !source.is_private => {
                    if private_routes.borrow_mut().insert(route) {
                        let name = &subject.production.capture.route;
                        tracing::warn!("the route {name} gets private databases: {cause}");
                        self.production.record_private_cause(&cause);
                    }
                }
                Err(ReplayError::Fallback(cause @ Fallback::ChangeRefused(..)))
                    if !source.is_fixed =>
                {
                    self.report_refusal(&cause, "later requests");
                    fixed_from.update(|from| Some(from.map_or(time, |from| from.min(time))));
                }
                result => return result,
            }
        }
    }
}
