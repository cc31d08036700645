//! Keeps copies of another node's followers current, so that this node can continue their change logs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shadowtee_capture::{Fingerprint, GenerationId};
use shadowtee_cluster::Generation;
use shadowtee_database::SnapshotStore;

use crate::SnapshotBuilder;
use crate::error::Result;
use crate::follower::{Replica, remove_replaced_followers};

/// A replica that could not be built, or has failed, is built again after this time.
const REBUILD_INTERVAL: Duration = Duration::from_secs(10);

/// The replicas of a snapshot node that is not active. It does not connect to production.
#[derive(Default)]
pub struct Standby {
    fingerprint: Option<Fingerprint>,
    /// By the name of each server's first database.
    servers: BTreeMap<Option<String>, StandbyServer>,
}

#[derive(Default)]
pub(crate) struct StandbyServer {
    pub(crate) replica: Option<Replica>,
    /// The last generation from which a replica was built, or was to be.
    generation: Option<GenerationId>,
    /// When that generation is tried again. Absent if its log has ended.
    rebuild_at: Option<Instant>,
    /// Why there is no replica, or why it is behind, until it has reached the end of its logs.
    problem: Option<String>,
}

impl StandbyServer {
    /// Applies a batch, after building the replica from `generation` if that is due. Returns whether there is
    /// nothing further to apply.
    async fn apply_batches(
        &mut self,
        server: &[SnapshotBuilder],
        generation: &Generation,
    ) -> Result<bool> {
        let is_due = self.generation != Some(generation.id)
            || self.rebuild_at.is_some_and(|instant| instant <= Instant::now());
        if self.replica.is_none() && is_due {
            let result = Box::pin(Replica::load(server, generation)).await;
            (self.generation, self.rebuild_at) =
                (Some(generation.id), Some(Instant::now() + REBUILD_INTERVAL));
            self.replica = result?;
            self.problem.take_if(|_| self.replica.is_none());
        }
        let Some(replica) = &mut self.replica else { return Ok(true) };
        match replica.apply_batches().await {
            Ok(false) => Ok(false),
            Err(error) if !replica.has_log_ended() => {
                if error.is_follower_lost() {
                    self.discard_replica().await;
                    self.rebuild_at = Some(Instant::now() + REBUILD_INTERVAL);
                }
                Err(error)
            }
            result => {
                // The active node reports the end of its log.
                if let Err(error) = result {
                    tracing::warn!("{error}");
                    self.discard_replica().await;
                    self.rebuild_at = None;
                }
                self.problem = None;
                Ok(true)
            }
        }
    }

    pub(crate) async fn discard_replica(&mut self) {
        if let Some(replica) = self.replica.take() {
            replica.discard().await;
        }
    }
}

impl Standby {
    /// Builds the missing replicas from `generation`, the newest that has the fingerprint of `builder`, and
    /// applies a batch to each. Returns whether there is nothing further to apply. After a cancellation, drop
    /// the standby.
    pub async fn apply_changes(
        &mut self,
        builder: &SnapshotBuilder,
        generation: Option<&Generation>,
    ) -> Result<bool> {
        self.discard_if_replaced(&builder.store, builder.masker.fingerprint()).await?;
        let (Some(generation), mut is_current) = (generation, true) else { return Ok(true) };
        for server in builder.list_servers() {
            let standby_server = self.get_server(&server);
            match standby_server.apply_batches(&server, generation).await {
                Ok(is_at_end) => is_current &= is_at_end,
                Err(error) => standby_server.problem = Some(error.to_string()),
            }
        }
        Ok(is_current)
    }

    /// Returns why a server has no replica or one that is behind, although its change log continues.
    pub fn find_problem(&self) -> Option<&str> {
        self.servers.values().find_map(|server| server.problem.as_deref())
    }

    /// Deletes the replicas, and the stopped followers in `store`, unless they are masked with `fingerprint`.
    pub async fn discard_if_replaced(
        &mut self,
        store: &SnapshotStore,
        fingerprint: Fingerprint,
    ) -> Result<()> {
        if self.fingerprint != Some(fingerprint) {
            for mut server in std::mem::take(&mut self.servers).into_values() {
                server.discard_replica().await;
            }
            remove_replaced_followers(store, fingerprint).await?;
            self.fingerprint = Some(fingerprint);
        }
        Ok(())
    }

    /// Returns how many servers have a replica.
    pub fn count_replicas(&self) -> usize {
        self.servers.values().filter(|server| server.replica.is_some()).count()
    }

    pub(crate) fn get_server(&mut self, server: &[SnapshotBuilder]) -> &mut StandbyServer {
        self.servers.entry(server[0].config.name.clone()).or_default()
    }
}
