//! Aborts and retries a read of production whose locks block another session.
//!
//! PostgreSQL resolves a deadlock by aborting whichever session detects it, and queues every query of
//! a table behind a waiting `ALTER TABLE`. So no lock timeout of the reader protects production.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use shadowtee_database::SqlContext;
use tokio::sync::Mutex;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Statement};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Source;
use crate::error::{Result, SnapshotError};

const CONFLICTS_QUERY: &str = include_str!("lock_conflicts.sql");
/// Far below the default `deadlock_timeout` of 1 s.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A read is retried for this long after its first conflict.
const RETRY_TIMEOUT: Duration = Duration::from_mins(1);

/// Polls production's locks in a task until it is dropped.
pub(crate) struct LockMonitor {
    source: Source,
    /// Locked during each poll, so a terminated session's owner always sees the increment.
    conflict_count: Arc<Mutex<usize>>,
    /// Cancelled when the task has failed.
    stop: CancellationToken,
    /// The task's error, which is set before `stop` is cancelled.
    failure: Arc<OnceLock<String>>,
    _stop_guard: DropGuard,
}

impl LockMonitor {
    pub(crate) async fn start(source: &Source) -> Result<Self> {
        let client = source.connect().await?;
        let (row, statement) = tokio::try_join!(
            client.query_one("SELECT 'shadowtee-' || pg_backend_pid()", &[]),
            client.prepare(CONFLICTS_QUERY),
        )
        .describe_sql("monitor production's locks")?;
        let (application_name, mut source): (String, _) = (row.get(0), source.clone());
        source.config.application_name(&application_name);
        let (conflict_count, stop) = (Arc::new(Mutex::new(0)), CancellationToken::new());
        let (shared_count, task_guard) = (conflict_count.clone(), stop.clone().drop_guard());
        let failure = Arc::new(OnceLock::new());
        let shared_failure = failure.clone();
        tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
            let _task_guard = task_guard;
            loop {
                tokio::time::sleep(POLL_INTERVAL).await;
                let mut count = shared_count.lock().await;
                match resolve_conflicts(&client, &statement, &application_name).await {
                    Ok(conflict_count) => *count += conflict_count,
                    Err(error) => {
                        shared_failure.get_or_init(|| error.to_string());
                        return;
                    }
                }
            }
        }));
        Ok(Self { source, conflict_count, failure, _stop_guard: stop.clone().drop_guard(), stop })
    }

    /// Opens the sessions that are monitored.
    pub(crate) fn source(&self) -> &Source {
        &self.source
    }

    /// Runs `read`, and again if it has failed during a lock conflict of a monitored session.
    pub(crate) async fn run_read<T, F>(&self, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut first_conflict_at = None;
        loop {
            let previous_count = *self.conflict_count.lock().await;
            let error = match self.stop.run_until_cancelled(read()).await {
                None => {
                    let cause = self.failure.get().map_or("its task has ended", String::as_str);
                    return Err(SnapshotError::Lock(format!(
                        "the lock monitor has failed: {cause}"
                    )));
                }
                Some(Ok(output)) => return Ok(output),
                Some(Err(error)) => error,
            };
            if *self.conflict_count.lock().await == previous_count {
                return Err(error);
            }
            if first_conflict_at.get_or_insert_with(Instant::now).elapsed() > RETRY_TIMEOUT {
                let reason = format!("production has needed the locks for {RETRY_TIMEOUT:?}");
                return Err(SnapshotError::Lock(format!("{reason}: {error}")));
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Terminates each session named `application_name` that blocks a lock request, and returns the number
/// of conflicts. `statement` is the prepared [`CONFLICTS_QUERY`].
async fn resolve_conflicts(
    client: &Client,
    statement: &Statement,
    application_name: &str,
) -> Result<usize> {
    let result = client.query(statement, &[&application_name]).await;
    let conflicts = result.describe_sql("monitor production's locks")?;
    // The server checks the privilege on `pg_terminate_backend` even if a query has no row.
    if conflicts.iter().any(|row| row.get("is_blocking")) {
        let query = format!(
            "SELECT pg_terminate_backend(pid) FROM ({CONFLICTS_QUERY}) conflicts WHERE is_blocking"
        );
        let result = client.query_typed(&query, &[(&application_name, Type::TEXT)]).await;
        result.describe_sql("terminate a read that blocks production")?;
    }
    Ok(conflicts.len())
}
