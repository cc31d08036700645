//! Keeps copies of another node's followers current, so that this node can continue their change logs.

use std::collections::BTreeMap;

use shadowtee_capture::{Fingerprint, GenerationId};
use shadowtee_cluster::Generation;

use crate::SnapshotBuilder;
use crate::error::{Result, SnapshotError};
use crate::follower::Replica;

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
    /// The last generation from which a replica was built, or found impossible.
    generation: Option<GenerationId>,
}

impl StandbyServer {
    /// Builds a replica from `generation`, unless there is one or that generation has been tried.
    pub(crate) async fn load_replica(
        &mut self,
        server: &[SnapshotBuilder],
        generation: &Generation,
    ) -> Result<()> {
        if self.replica.is_none() && self.generation != Some(generation.id) {
            match Box::pin(Replica::load(server, generation)).await {
                Err(SnapshotError::Database(error)) if error.is_snapshot_lost() => {
                    tracing::warn!(
                        "cannot build a follower from generation {}: {error}",
                        generation.id
                    );
                }
                result => self.replica = result?,
            }
            self.generation = Some(generation.id);
        }
        Ok(())
    }

    /// Returns whether the replica, if there is one, is at the end of its logs.
    pub(crate) async fn apply_batches(&mut self) -> Result<bool> {
        let Some(replica) = &mut self.replica else { return Ok(true) };
        match replica.apply_batches().await {
            Err(error @ SnapshotError::Diverged(_)) => {
                tracing::warn!("{error}");
                self.discard_replica().await;
                Ok(true)
            }
            result => result,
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
    /// applies a batch to each. Returns whether all are current. After a cancellation, drop the standby.
    pub async fn apply_changes(
        &mut self,
        builder: &SnapshotBuilder,
        generation: Option<&Generation>,
    ) -> Result<bool> {
        self.discard_if_replaced(builder.masker.fingerprint()).await;
        let (Some(generation), mut is_current) = (generation, true) else { return Ok(true) };
        for server in builder.list_servers() {
            let standby_server = self.get_server(&server);
            standby_server.load_replica(&server, generation).await?;
            is_current &= standby_server.apply_batches().await?;
        }
        Ok(is_current)
    }

    /// Deletes the replicas unless they are masked with `fingerprint`.
    pub async fn discard_if_replaced(&mut self, fingerprint: Fingerprint) {
        if self.fingerprint.replace(fingerprint) != Some(fingerprint) {
            for mut server in std::mem::take(&mut self.servers).into_values() {
                server.discard_replica().await;
            }
        }
    }

    /// Returns how many servers have a replica.
    pub fn count_replicas(&self) -> usize {
        self.servers.values().filter(|server| server.replica.is_some()).count()
    }

    pub(crate) fn get_server(&mut self, server: &[SnapshotBuilder]) -> &mut StandbyServer {
        self.servers.entry(server[0].config.name.clone()).or_default()
    }
}
