//! Aborts and retries a read of production whose locks block another session.
//!
//! PostgreSQL resolves a deadlock by aborting whichever session detects it, and queues every query of
//! a table behind a waiting `ALTER TABLE`. So no lock timeout of the reader protects production.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shadowtee_database::{SqlContext, describe_sql_error};
use tokio::sync::SetOnce;
use tokio_postgres::Client;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Source;
use crate::error::{Result, SnapshotError};

/// The server has the next run of the monitor's statement before one ends.
const QUEUED_STATEMENT_COUNT: usize = 2;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A read is retried for this long after its first conflict.
const RETRY_TIMEOUT: Duration = Duration::from_mins(1);

/// Keeps `lock_monitor.sql` running in production until it is dropped.
pub(crate) struct LockMonitor {
    /// Opens the sessions that are monitored.
    source: Source,
    idle_clients: Mutex<Vec<Arc<Client>>>,
    /// If present, every read uses this session, and none is retried.
    sole_client: Option<Arc<Client>>,
    /// The error that has ended the statement.
    failure: Arc<SetOnce<String>>,
    _stop_guard: DropGuard,
}

impl LockMonitor {
    pub(crate) async fn start(source: &Source) -> Result<Self> {
        let client = source.connect().await?;
        let row = client.query_one("SELECT 'shadowtee-' || pg_backend_pid()", &[]).await;
        let reader_name: String = row.describe_sql("monitor production's locks")?.get(0);
        let statement = include_str!("lock_monitor.sql").replace("READER_NAME", &reader_name);
        let mut source = source.clone();
        source.config.application_name(reader_name);
        let (stop, failure) = (CancellationToken::new(), Arc::new(SetOnce::new()));
        let shared_failure = failure.clone();
        tokio::spawn(stop.clone().run_until_cancelled_owned(async move {
            let runs = stream::repeat_with(|| client.batch_execute(&statement));
            let mut results = runs.buffered(QUEUED_STATEMENT_COUNT);
            while let Some(result) = results.next().await {
                if let Err(error) = result {
                    return drop(shared_failure.set(describe_sql_error(&error)));
                }
            }
        }));
        Ok(Self {
            source,
            idle_clients: Mutex::default(),
            sole_client: None,
            failure,
            _stop_guard: stop.drop_guard(),
        })
    }

    /// Monitors `client`, and runs every read in that session.
    pub(crate) async fn restrict_to_session(self, client: Arc<Client>) -> Result<Self> {
        let reader_name = self.source.config.get_application_name().unwrap_or_default();
        let result = client.batch_execute(&format!("SET application_name = '{reader_name}'")).await;
        result.describe_sql("monitor production's locks")?;
        Ok(Self { sole_client: Some(client), ..self })
    }

    /// Runs `read` in a monitored session, whose transaction state it must restore. If it fails and
    /// the session has ended, it is run again in another one, unless there is a `sole_client`.
    pub(crate) async fn run_read<T, F>(&self, mut read: impl FnMut(Arc<Client>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let retry = async {
            if let Some(client) = &self.sole_client {
                return read(client.clone()).await;
            }
            let mut first_conflict_at = None;
            loop {
                let idle_client = self.idle_clients.lock().pop();
                let client = match idle_client {
                    Some(client) => client,
                    None => Arc::new(self.source.connect_for_rows().await?),
                };
                let error = match read(client.clone()).await {
                    Ok(output) => {
                        self.idle_clients.lock().push(client);
                        return Ok(output);
                    }
                    Err(error) => error,
                };
                if client.batch_execute("ROLLBACK").await.is_ok() {
                    return Err(error);
                }
                if first_conflict_at.get_or_insert_with(Instant::now).elapsed() > RETRY_TIMEOUT {
                    let reason = format!("production has needed the locks for {RETRY_TIMEOUT:?}");
                    return Err(SnapshotError::Lock(format!("{reason}: {error}")));
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        tokio::select! {
            result = retry => result,
            cause = self.failure.wait() => {
                Err(SnapshotError::Lock(format!("the lock monitor has failed: {cause}")))
            }
        }
    }
}
