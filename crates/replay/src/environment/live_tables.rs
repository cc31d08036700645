//! Applies production's changes of `database.snapshot.live_tables` to both sides' overlays.
//!
//! A change is applied before the first request that started after it in production, while no
//! request is in flight, and to both sides or to neither. Whatever prevents that only leaves the
//! tables stale, as they are without `live_tables`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::fmt::Display;
use std::time::{Duration, Instant};

use futures::future::join_all;
use shadowtee_capture::{Capture, RowChange, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_database::{
    ChangeLogReader, LiveTable, LoggedTransaction, MaskedStatement, StatementExecutor,
};
use shadowtee_verdict::Side;
use tokio::sync::{Mutex, RwLock, RwLockReadGuard};

use super::{Environment, Instance};
use crate::ReplayError;
use crate::context::RunContext;

/// How often the end of the change log is checked. A live run trails it by `call_window`.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a change waits for the requests in flight before it is postponed.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Waiting takes at most one part in this many of the replay's time, averaged over `BUDGET_WINDOW`.
const WAIT_COST_FACTOR: u32 = 5;
const BUDGET_WINDOW: Duration = Duration::from_secs(10);

/// A token bucket for the time in which requests are held back without progress.
#[derive(Default)]
struct WaitBudget {
    /// When the waits so far have been paid for.
    refilled_at: Option<Instant>,
}

impl WaitBudget {
    fn is_exhausted(&self, now: Instant) -> bool {
        self.refilled_at.is_some_and(|time| time > now + BUDGET_WINDOW)
    }

    fn charge(&mut self, started_at: Instant, ended_at: Instant) {
        let start = self.refilled_at.map_or(started_at, |time| time.max(started_at));
        self.refilled_at = Some(start + (ended_at - started_at) * WAIT_COST_FACTOR);
    }
}

pub(super) struct LiveTables {
    tables: Vec<LiveTable>,
    /// Requests pass through this lock in order, so none overtakes a change.
    applier: Mutex<Applier>,
    /// Held for reading by each request in flight.
    request_lock: RwLock<()>,
    has_applied: Cell<bool>,
    /// When changes were committed to the overlays, since the oldest request without a verdict.
    commit_times: RefCell<VecDeque<Instant>>,
    is_stopped: Cell<bool>,
}

struct Applier {
    reader: ChangeLogReader,
    /// Indexed by side.
    executors: Vec<StatementExecutor>,
    /// Read but not applied.
    transactions: VecDeque<LoggedTransaction>,
    /// When a read last reached the end of the log, or failed.
    polled_at: Option<Instant>,
    has_read_failed: bool,
    budget: WaitBudget,
}

impl LiveTables {
    /// Returns `None` if `generation` has no live tables, or if the run cannot use them.
    pub(super) async fn start(
        context: &RunContext,
        generation: Option<&Generation>,
        instances: &[Instance],
    ) -> Result<Option<Self>, ReplayError> {
        let tables = instances[0].get_database().map_or(&[][..], |side| side.live_tables());
        let is_disabled = !context.applies_live_tables.get()
            || context.host.live_table_writers.lock().contains(&context.run.id);
        let Some(generation) = generation.filter(|_| !tables.is_empty() && !is_disabled) else {
            return Ok(None);
        };
        let (mut executors, mut trigger_lists) = (Vec::new(), Vec::new());
        for instance in instances {
            let database = instance.get_database().expect("both sides have a database");
            let result = database.open_live_table_session().await;
            let session = result.map_err(|error| to_error(context, instance.side, &error))?;
            executors.push(session.executor);
            trigger_lists.push(session.triggers);
        }
        // The changes run no triggers, so a table that a new trigger maintains would fall behind.
        if trigger_lists.iter().any(|triggers| *triggers != trigger_lists[0]) {
            warn_of_stop(&"the sides have different triggers on them");
            return Ok(None);
        }
        let reader = context.host.snapshots.open_change_log_reader(generation);
        let applier = Applier {
            reader: reader.map_err(|error| to_error(context, Side::Candidate, &error))?,
            executors,
            transactions: VecDeque::new(),
            polled_at: None,
            has_read_failed: false,
            budget: WaitBudget::default(),
        };
        Ok(Some(Self {
            tables: tables.to_vec(),
            applier: Mutex::new(applier),
            request_lock: RwLock::new(()),
            has_applied: Cell::new(false),
            commit_times: RefCell::default(),
            is_stopped: Cell::new(false),
        }))
    }

    /// Applies the changes that precede `capture`, and holds back later ones while the guard lives.
    pub(super) async fn admit_request(
        &self,
        environment: &Environment,
        capture: &Capture,
    ) -> Result<RwLockReadGuard<'_, ()>, ReplayError> {
        let started_at = capture.header.timestamp - capture.latency;
        let mut applier = self.applier.lock().await;
        if !self.is_stopped.get()
            && !applier.budget.is_exhausted(Instant::now())
            && applier.has_due_transaction(started_at).await
        {
            let wait_started_at = Instant::now();
            let drain = async {
                let guard = self.request_lock.write().await;
                environment.wait_for_all_late_calls(capture).await;
                guard
            };
            let guard = tokio::time::timeout(DRAIN_TIMEOUT, drain).await;
            applier.budget.charge(wait_started_at, Instant::now());
            if let Ok(_guard) = guard {
                self.apply_transactions(&environment.context, &mut applier, started_at).await?;
            }
        }
        Ok(self.request_lock.read().await)
    }

    async fn apply_transactions(
        &self,
        context: &RunContext,
        applier: &mut Applier,
        through: Timestamp,
    ) -> Result<(), ReplayError> {
        while applier.has_due_transaction(through).await && !self.is_stopped.get() {
            let Applier { executors, transactions, budget, .. } = &mut *applier;
            let due_count = transactions.iter().take_while(|due| due.timestamp <= through).count();
            let statements: Vec<MaskedStatement> =
                transactions.range(..due_count).flat_map(|due| due.statements.clone()).collect();
            let started_at = Instant::now();
            let results =
                join_all(executors.iter_mut().map(|side| side.execute(&statements))).await;
            let failure = (Side::ALL.iter().zip(results))
                .find_map(|(side, result)| Some((side, result.err()?)));
            let commits = failure.is_none() && !self.is_stopped.get();
            if commits {
                self.has_applied.set(true);
                self.commit_times.borrow_mut().push_back(Instant::now());
                transactions.drain(..due_count);
            }
            for (&side, executor) in Side::ALL.iter().zip(executors) {
                let result =
                    if commits { executor.commit().await } else { executor.roll_back().await };
                result.map_err(|error| to_error(context, side, &error))?;
            }
            match failure {
                Some((_, error)) if error.is_lock_timeout() => {
                    budget.charge(started_at, Instant::now());
                    break;
                }
                Some((side, error)) => {
                    self.stop(&context.scrub_text(&format!("on the {side}, {error}")));
                }
                None => {}
            }
        }
        Ok(())
    }

    /// Checks rows that a service has committed. If it writes a live table, the log has production's
    /// version of its own writes, so overlays that got any change must be discarded.
    pub(super) fn check_service_rows(
        &self,
        context: &RunContext,
        side: Side,
        rows: &[RowChange],
    ) -> Result<(), ReplayError> {
        let is_written = |table: &&LiveTable| {
            rows.iter().any(|row| row.table.name == table.name && row.table.schema == table.schema)
        };
        let Some(table) = self.tables.iter().find(is_written) else { return Ok(()) };
        context.host.live_table_writers.lock().insert(context.run.id);
        let error = ReplayError::LiveTableWritten { side, table: table.name.clone() };
        self.stop(&error);
        if self.has_applied.get() { Err(error) } else { Ok(()) }
    }

    /// Whether a change was committed after `start` and before `end`. `start` must not decrease
    /// between calls.
    pub(super) fn was_changed_between(&self, start: Instant, end: Option<Instant>) -> bool {
        let mut commit_times = self.commit_times.borrow_mut();
        while commit_times.pop_front_if(|time| *time < start).is_some() {}
        commit_times.front().is_some_and(|&time| Some(time) < end)
    }

    fn stop(&self, reason: &dyn Display) {
        if !self.is_stopped.replace(true) {
            warn_of_stop(reason);
        }
    }
}

impl Environment {
    /// Whether the overlays have had a change of a live table.
    pub fn has_live_table_changes(&self) -> bool {
        self.live_tables.get().is_some_and(|tables| tables.has_applied.get())
    }
}

impl Applier {
    /// Whether the next transaction committed by `through`. Reads the log if it has to.
    async fn has_due_transaction(&mut self, through: Timestamp) -> bool {
        let started_at = Instant::now();
        if self.transactions.is_empty()
            && self.polled_at.is_none_or(|time| started_at - time >= POLL_INTERVAL)
        {
            let result = Box::pin(self.reader.read_transactions()).await;
            let had_read_failed = std::mem::replace(&mut self.has_read_failed, result.is_err());
            match result {
                Ok(transactions) => self.transactions = transactions.into(),
                Err(error) if !had_read_failed => tracing::warn!("live_tables are stale: {error}"),
                Err(_) => {}
            }
            self.polled_at = self.transactions.is_empty().then(Instant::now);
            self.polled_at.inspect(|&now| self.budget.charge(started_at, now));
        }
        self.transactions.front().is_some_and(|next| next.timestamp <= through)
    }
}

fn warn_of_stop(reason: &dyn Display) {
    tracing::warn!("live_tables are not updated on this generation, because {reason}");
}

fn to_error(context: &RunContext, side: Side, cause: &dyn Display) -> ReplayError {
    ReplayError::Environment { side, cause: context.scrub_text(&cause.to_string()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_that_always_time_out_take_a_fifth_of_the_time() {
        let (start, mut budget) = (Instant::now(), WaitBudget::default());
        let (mut now, mut wait_time) = (start, Duration::ZERO);
        while now - start < Duration::from_secs(1000) {
            if !budget.is_exhausted(now) {
                budget.charge(now, now + DRAIN_TIMEOUT);
                (now, wait_time) = (now + DRAIN_TIMEOUT, wait_time + DRAIN_TIMEOUT);
            }
            now += Duration::from_millis(10);
        }
        assert!((200..=204).contains(&wait_time.as_secs()), "{wait_time:?}");
    }
}
