//! A copy of another node's follower, which is built from a generation and its change log.

use futures::future::join_all;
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

/// No call may be cancelled, unless the replica is then dropped. A call that has failed can be repeated, unless
/// the error says that the [replica is lost](SnapshotError::is_follower_lost).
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

/// Prefers an error after which the replica is lost, since its caller must not repeat the call.
fn collect_results<T>(mut results: Vec<Result<T>>) -> Result<Vec<T>> {
    if let Some(index) =
        results.iter().position(|it| it.as_ref().is_err_and(SnapshotError::is_follower_lost))
    {
        results.swap(0, index);
    }
    results.into_iter().collect()
}

/// Returns a tail that has read the start of the change log of `generation`.
async fn probe_change_log(
    builder: &SnapshotBuilder,
    generation: &Generation,
) -> Result<ChangeLogTail> {
    let mut probe = builder.store.open_change_log_tail(generation)?;
    probe.read_transactions().await?;
    Ok(probe)
}

/// Makes this node responsible for the slots that the former writer of the change log of `server` has recorded.
/// Without a `replica`, those are the slots at the start of `generation`. Returns false if that log has no
/// checkpoint.
pub(crate) async fn adopt_slots(
    server: &[SnapshotBuilder],
    replica: Option<&Replica>,
    generation: &Generation,
) -> Result<bool> {
    let tail = replica.map(|replica| &replica.databases[0].tail);
    let tail = match tail.filter(|tail| tail.checkpoint().is_some()) {
        Some(tail) => tail,
        None => &probe_change_log(&server[0], generation).await?,
    };
    let Some(state) = tail.checkpoint().and_then(State::from_checkpoint) else { return Ok(false) };
    for SnapshotBuilder { config, store, .. } in server {
        store.create_slot_marker(&config.snapshot.slot_name)?;
    }
    state
        .slot_records
        .iter()
        .try_for_each(|it| slot_records::write_record(&server[0].store, it))?;
    Ok(true)
}

impl ReplicaDatabase {
    /// Applies one batch. Returns whether the database has the log's last checkpoint.
    async fn apply_batch(&mut self) -> Result<bool> {
        let result = self.tail.read_transactions().await;
        if self.tail.has_ended() {
            return Err(to_divergence("it has ended"));
        }
        let transactions = result?;
        self.writer.apply_logged(&transactions).await.map_err(SnapshotError::from_statement)?;
        let Some(script) = self.tail.take_migration() else { return Ok(transactions.is_empty()) };
        self.target.execute_migration(&script).await?;
        let connect = async {
            Result::<_>::Ok(RowWriter::create_for_standby(self.target.connect().await?).await?)
        };
        self.writer = connect.await.map_err(SnapshotError::from_connection)?;
        Ok(false)
    }

    async fn catch_up(&mut self) -> Result<()> {
        while !self.apply_batch().await? {}
        Ok(())
    }

    /// Returns the state at which the previous writer has stopped.
    async fn fence_writers(&mut self, epoch: u64) -> Result<State> {
        self.catch_up().await?;
        while !self.tail.fence_writers(epoch).await? {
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
        let probe = probe_change_log(first, generation).await?;
        if probe.has_ended() || probe.checkpoint().is_none() {
            return Ok(None);
        }
        let snapshot = match first.store.get_verified_snapshot(generation).await {
            Err(error) if error.is_snapshot_lost() => return Err(to_divergence(error)),
            result => result?,
        };
        let description = snapshot.manifest().description.clone();
        let Some(cluster) = description.get_cluster(name.as_deref()) else { return Ok(None) };
        let (bin_directory, versions) =
            (first.config.bin_directory.clone(), cluster.major_version..=cluster.major_version);
        server.iter().try_for_each(|builder| builder.store.end_paused_changes())?;
        let storage = replace_directory(first).await?;
        let data_directory = storage.path().join(DATA_DIRECTORY);
        let programs = run_blocking(move || {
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
        let results = join_all(self.databases.iter_mut().map(|it| it.apply_batch())).await;
        Ok(!collect_results(results)?.contains(&false))
    }

    /// Whether the log of a database has ended.
    pub(crate) fn has_log_ended(&self) -> bool {
        self.databases.iter().any(|database| database.tail.has_ended())
    }

    /// Fences the previous writer, continues its change logs for `databases`, and then takes the replica out of
    /// `slot`.
    pub(crate) async fn promote(
        slot: &mut Option<Self>,
        databases: &[SnapshotBuilder],
        stop: &CancellationToken,
    ) -> Result<Follower> {
        let Self { databases: replicas, target, .. } =
            slot.as_mut().expect("the caller has loaded the replica");
        if !replicas.iter().map(|it| &it.name).eq(databases.iter().map(|it| &it.config.name)) {
            return Err(to_divergence("the set of followed databases has changed"));
        }
        let (programs, tables) = read_production(databases, stop).await?;
        let epoch = databases[0].store.epoch();
        let fences = join_all(replicas.iter_mut().map(|it| it.fence_writers(epoch)));
        let states = stop.run_until_cancelled(fences).await.ok_or(SnapshotError::Cancelled)?;
        let mut streams = Vec::new();
        for (((builder, replica), state), tables) in
            databases.iter().zip(replicas).zip(collect_results(states)?).zip(&tables)
        {
            slot_records::add_record(&builder.store, &builder.config, &state.wal_identity)?;
            builder.check_empty_tables(&tables.schema, &state.list_table_names())?;
            if !state.is_resumable(builder, &programs, &tables.versions) {
                return Err(to_divergence("production's tables or release have changed"));
            }
            let log = stop.run_until_cancelled(replica.tail.open_successor(epoch)).await;
            let log = log.ok_or(SnapshotError::Cancelled)??;
            let log = log.ok_or_else(|| to_divergence("it has no checkpoint to start at"))?;
            streams.push(DatabaseStream::resume(builder, state, tables, target, Some(log))?);
        }
        let Self { target, storage, .. } = slot.take().expect("it was borrowed above");
        Ok(Follower { streams, target, storage })
    }

    /// Kills the cluster and deletes it.
    pub(crate) async fn discard(self) {
        let Self { target, storage, .. } = self;
        Follower { streams: Vec::new(), target, storage }.discard().await;
    }
}
