//! A copy of another node's follower, which is built from a generation and its change log.

use std::time::Duration;

use shadowtee_cluster::Generation;
use shadowtee_database::{ChangeLogTail, RowWriter, SqlContext, find_programs, run_blocking};
use shadowtee_overlay::OwnedDirectory;
use tokio_util::sync::CancellationToken;

use super::state::State;
use super::stream::DatabaseStream;
use super::{
    DATA_DIRECTORY, Follower, read_production, replace_directory, slot_records, start_target,
};
use crate::build::{Target, TargetDatabase};
use crate::error::{Result, SnapshotError};
use crate::{SnapshotBuilder, quote_identifier};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// No call may be cancelled, unless the replica is then dropped. A [`SnapshotError::Diverged`] is final.
pub(crate) struct Replica {
    databases: Vec<ReplicaDatabase>,
    target: Target,
    storage: OwnedDirectory,
}

struct ReplicaDatabase {
    name: Option<String>,
    tail: ChangeLogTail,
    target: TargetDatabase,
    writer: RowWriter,
}

fn to_divergence(reason: impl std::fmt::Display) -> SnapshotError {
    SnapshotError::Diverged(format!("its change log cannot be continued: {reason}"))
}

impl ReplicaDatabase {
    /// Applies one batch. Returns whether the database has the log's last checkpoint.
    async fn apply_batch(&mut self) -> Result<bool> {
        let result = self.tail.read_transactions().await;
        if self.tail.has_ended() {
            return Err(to_divergence("it has ended"));
        }
        let transactions = result?;
        self.writer.apply_logged(&transactions).await.map_err(to_divergence)?;
        let Some(script) = self.tail.take_migration() else { return Ok(transactions.is_empty()) };
        self.target.execute_migration(&script).await.map_err(to_divergence)?;
        let connect = async {
            Result::<_>::Ok(RowWriter::create_for_standby(self.target.connect().await?).await?)
        };
        self.writer = connect.await.map_err(to_divergence)?;
        Ok(false)
    }

    /// Waits for the log nodes if they are unavailable.
    async fn catch_up(&mut self) -> Result<()> {
        loop {
            match self.apply_batch().await {
                Ok(true) => return Ok(()),
                Ok(false) => {}
                Err(error @ SnapshotError::Diverged(_)) => return Err(error),
                Err(error) => {
                    tracing::warn!("waiting to continue the change log: {error}");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Returns the state at which the previous writer has stopped.
    async fn fence_writers(&mut self, epoch: u64) -> Result<State> {
        self.catch_up().await?;
        while !self.tail.fence_writers(epoch).await.map_err(to_divergence)? {
            self.catch_up().await?;
        }
        let state = self.tail.checkpoint().and_then(State::from_checkpoint);
        state.ok_or_else(|| to_divergence("it has no checkpoint"))
    }
}

impl Replica {
    /// Starts on the cluster of `server` in `generation`. Returns `None` if that has no change log.
    pub(crate) async fn load(
        server: &[SnapshotBuilder],
        generation: &Generation,
    ) -> Result<Option<Self>> {
        let (first, name) = (&server[0], server[0].config.name.clone());
        // This finds an ended log before a snapshot of any size is read.
        let mut probe = first.store.open_change_log_tail(generation)?;
        probe.read_transactions().await?;
        if probe.has_ended() || probe.checkpoint().is_none() {
            return Ok(None);
        }
        let snapshot = first.store.get_snapshot(generation).await?;
        let description = snapshot.manifest().description.clone();
        let Some(cluster) = description.get_cluster(name.as_deref()) else { return Ok(None) };
        let (bin_directory, versions) =
            (first.config.bin_directory.clone(), cluster.major_version..=cluster.major_version);
        server.iter().try_for_each(|builder| builder.store.end_paused_changes())?;
        let storage = replace_directory(first).await?;
        let data_directory = storage.path().join(DATA_DIRECTORY);
        let programs = run_blocking(move || {
            snapshot.verify()?;
            snapshot.copy_cluster(name.as_deref(), &data_directory)?;
            find_programs(bin_directory.as_deref(), Some(versions))
        });
        let mut target = start_target(first, programs.await?, storage.path()).await?;
        target.restart_as_follower().await?;
        let mut database_names = vec![(first.config.name.clone(), &cluster.database_name)];
        for (name, database_name) in &cluster.further_databases {
            if cluster.further_change_logs.contains_key(name) {
                database_names.push((Some(name.clone()), database_name));
            } else {
                // Each generation copies it again.
                let statement = format!("DROP DATABASE {}", quote_identifier(database_name));
                let client = target.connector().connect("template1").await?;
                client.batch_execute(&statement).await.describe_sql("drop a database")?;
            }
        }
        let mut databases = Vec::new();
        for (name, database_name) in database_names {
            let client = target.select_database(database_name).connect().await?;
            databases.push(ReplicaDatabase {
                tail: first.store.for_database(name.as_deref()).open_change_log_tail(generation)?,
                writer: RowWriter::create_for_standby(client).await?,
                target: target.select_database(database_name),
                name,
            });
        }
        Ok(Some(Self { databases, target, storage }))
    }

    /// Applies a batch of each database. Returns whether all are at the end of their logs.
    pub(crate) async fn apply_batches(&mut self) -> Result<bool> {
        let results =
            futures::future::join_all(self.databases.iter_mut().map(|it| it.apply_batch()));
        results.await.into_iter().try_fold(true, |is_current, result| Ok(result? && is_current))
    }

    /// Takes the replica out of `slot`, fences the previous writer, and continues its change logs for
    /// `databases`. An error leaves the replica there only if production could not be read.
    pub(crate) async fn promote(
        slot: &mut Option<Self>,
        databases: &[SnapshotBuilder],
        stop: &CancellationToken,
    ) -> Result<Follower> {
        let (programs, tables) = read_production(databases, stop).await?;
        let Self { databases: mut replicas, target, storage } =
            slot.take().expect("the caller has loaded the replica");
        if !replicas.iter().map(|it| &it.name).eq(databases.iter().map(|it| &it.config.name)) {
            return Err(to_divergence("the set of followed databases has changed"));
        }
        let epoch = databases[0].store.epoch();
        let fences =
            futures::future::try_join_all(replicas.iter_mut().map(|it| it.fence_writers(epoch)));
        let states = stop.run_until_cancelled(fences).await.ok_or(SnapshotError::Cancelled)??;
        let mut streams = Vec::new();
        for (((builder, replica), state), tables) in
            databases.iter().zip(replicas).zip(states).zip(&tables)
        {
            slot_records::add_record(&builder.store, &builder.config, &state.wal_identity)?;
            if !state.is_resumable(builder, &programs, &tables.versions) {
                return Err(to_divergence("production's tables or release have changed"));
            }
            let log = stop.run_until_cancelled(replica.tail.open_successor(epoch)).await;
            let log = log.ok_or(SnapshotError::Cancelled)?.map_err(to_divergence)?;
            streams.push(DatabaseStream::resume(builder, state, tables, &target, Some(log))?);
        }
        Ok(Follower { streams, target, storage })
    }

    /// Kills the cluster and deletes it.
    pub(crate) async fn discard(self) {
        let Self { target, storage, .. } = self;
        Follower { streams: Vec::new(), target, storage }.discard().await;
    }
}
