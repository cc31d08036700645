//! Produces one snapshot after another, by the configured method.

mod server;

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_config::SnapshotMethod;
use shadowtee_database::Snapshot;
use tokio_util::sync::CancellationToken;

use self::server::FollowedServer;
use crate::build::UnfollowedStores;
use crate::error::{Result, SnapshotError};
use crate::follower::{self, ClusterCopy, Follower};
use crate::{SnapshotBuilder, Standby};

const PRECONDITION_TIMEOUT: Duration = Duration::from_secs(30);

/// Owns the follower of each server that is followed. Only one may use a store.
pub struct Generator {
    builder: SnapshotBuilder,
    servers: Vec<FollowedServer>,
}

fn list_followers<'a>(
    servers: impl IntoIterator<Item = &'a mut FollowedServer>,
) -> Vec<&'a mut Follower> {
    servers.into_iter().filter_map(|server| server.follower.as_mut()).collect()
}

impl Generator {
    /// Resumes the followers that an earlier [`stop`](Self::stop) left. With the method `follow`, it
    /// refuses a production that cannot be followed safely.
    pub async fn start(builder: SnapshotBuilder) -> Result<Self> {
        Self::start_unless_cancelled(builder, &CancellationToken::new()).await
    }

    /// Like [`start`](Self::start), but does not wait for production once `stop` is cancelled. Unlike
    /// dropping the future, that keeps the followers.
    pub async fn start_unless_cancelled(
        builder: SnapshotBuilder,
        stop: &CancellationToken,
    ) -> Result<Self> {
        Self::take_over(builder, &mut Standby::default(), None, stop).await
    }

    /// Like [`start_unless_cancelled`](Self::start_unless_cancelled). A server without a stopped follower
    /// continues the change log of `generation`, the newest one, from the replica in `standby` or a new one.
    pub async fn take_over(
        builder: SnapshotBuilder,
        standby: &mut Standby,
        generation: Option<&Generation>,
        stop: &CancellationToken,
    ) -> Result<Self> {
        standby.discard_if_replaced(&builder.store, builder.masker.fingerprint()).await?;
        let names = Vec::from_iter(builder.config.named_databases.keys().map(String::as_str));
        builder.store.remove_other_followers(&names)?;
        let is_required = builder.config.snapshot.method == Some(SnapshotMethod::Follow);
        let (mut servers, mut selections) = (Vec::new(), Vec::new());
        for mut server in builder.list_servers().into_iter().map(FollowedServer::new) {
            let result = stop.run_until_cancelled(server.select_databases(is_required)).await;
            selections.push(result.ok_or(SnapshotError::Cancelled)??);
            servers.push(server);
        }
        for (index, databases) in selections.iter().enumerate() {
            let standby_server = standby.get_server(&servers[index].databases);
            if let Err(error) =
                servers[index].start(databases, (standby_server, generation), stop).await
            {
                // The next start resumes them.
                join_all(servers[..index].iter_mut().map(FollowedServer::stop)).await;
                return Err(error);
            }
        }
        Ok(Self { builder, servers })
    }

    /// Whether a change log has ended since the last snapshot, and a new one would continue it.
    pub fn has_diverged(&self) -> bool {
        self.servers
            .iter()
            .any(|server| server.has_diverged || server.describe_divergence().is_some())
    }

    /// Returns the failure that has ended a change log, while a new snapshot would continue it.
    pub fn describe_divergence(&self) -> Option<&str> {
        self.servers.iter().find_map(FollowedServer::describe_divergence)
    }

    /// Returns why a server has no follower, although it should have one and no generation is due for that.
    pub fn describe_missing_follower(&self) -> Option<&str> {
        self.servers.iter().find_map(FollowedServer::describe_missing_follower)
    }

    /// Whether a change log has ended because this process could not continue the follower of an earlier one.
    pub fn has_diverged_at_start(&self) -> bool {
        self.servers.iter().any(FollowedServer::has_diverged_at_start)
    }

    /// Whether production's schema has yet to be compared with a follower that an earlier process has saved.
    pub fn has_unverified_follower(&self) -> bool {
        self.servers.iter().flat_map(|server| &server.follower).any(Follower::is_unverified)
    }

    /// Returns why a follower, whose change log continues, has got no changes for some time.
    pub fn describe_stall(&self) -> Option<String> {
        self.servers.iter().flat_map(|server| &server.follower).find_map(Follower::describe_stall)
    }

    /// Whether the last snapshot lacks a change of production's schema that a follower has repeated.
    pub fn has_new_schema(&self) -> bool {
        self.servers
            .iter()
            .flat_map(|server| &server.follower)
            .any(Follower::is_generation_outdated)
    }

    /// Whether the last snapshot also has a definition that production has altered or removed, so that it can
    /// refuse production's changes or answer differently.
    pub fn has_incompatible_schema(&self) -> bool {
        let mut followers = self.servers.iter().flat_map(|server| &server.follower);
        followers.any(Follower::is_generation_incompatible)
    }

    /// Whether a follower's last snapshot is not among `generations`.
    pub fn is_missing_from(&self, generations: &[Generation]) -> bool {
        let mut timestamps = self.servers.iter().filter_map(|server| server.last_timestamp);
        timestamps.any(|last| generations.iter().all(|it| it.timestamp != last))
    }

    /// Like [`Self::is_missing_from`], for the running followers. A removal or a restore of the catalog causes that.
    pub fn has_unlisted_follower(&self, generations: &[Generation]) -> bool {
        let followed = self.servers.iter().filter(|server| server.follower.is_some());
        let mut timestamps = followed.filter_map(|server| server.last_timestamp);
        timestamps.any(|last| generations.iter().all(|it| it.timestamp != last))
    }

    /// Whether the generation at `timestamp` is newer than a follower's, and so lacks its change log.
    pub fn is_superseded_by(&self, timestamp: Timestamp) -> bool {
        let followed = self.servers.iter().filter(|server| server.follower.is_some());
        followed.filter_map(|server| server.last_timestamp).any(|last| last < timestamp)
    }

    /// Uses `builder`, which has the same stores, from now on. A new key or policy discards the followers.
    pub async fn replace_builder(&mut self, builder: SnapshotBuilder) {
        self.discard_if_replaced(builder.masker.fingerprint()).await;
        for (server, databases) in self.servers.iter_mut().zip(builder.list_servers()) {
            server.databases = databases;
        }
        self.builder = builder;
    }

    /// Discards the followers, or what a cancelled load has left, unless they mask with `fingerprint`.
    pub async fn discard_if_replaced(&mut self, fingerprint: Fingerprint) {
        if self.builder.masker.fingerprint() != fingerprint {
            for server in &mut self.servers {
                server.discard_replaced_follower().await;
            }
        }
    }

    /// Keeps the followers current while `future` runs. If this is cancelled, they reconnect.
    pub async fn follow_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        let (_, output) =
            follower::follow_during(&mut list_followers(&mut self.servers), future).await;
        self.handle_divergences().await;
        output
    }

    /// Makes [`has_diverged`](Self::has_diverged) true if a server that is copied for a failed precondition can be
    /// followed again. It asks production at most once in `min_interval`.
    pub async fn check_preconditions(&mut self) {
        let checks =
            Vec::from_iter(self.servers.iter_mut().map(FollowedServer::check_preconditions));
        let mut checks =
            std::pin::pin!(tokio::time::timeout(PRECONDITION_TIMEOUT, join_all(checks)));
        // Nearly every call has nothing to wait for.
        let results = match checks.as_mut().now_or_never() {
            Some(results) => results,
            None => self.follow_during(checks).await,
        };
        for (server, is_met) in self.servers.iter_mut().zip(results.unwrap_or_default()) {
            if is_met {
                server.request_follower().await;
            }
        }
    }

    /// Discards the followers that have diverged, and returns whether there was one.
    async fn handle_divergences(&mut self) -> bool {
        join_all(self.servers.iter_mut().map(FollowedServer::handle_divergence))
            .await
            .contains(&true)
    }

    /// Adds a snapshot of the current state to the store.
    pub async fn create_snapshot(&mut self) -> Result<Snapshot> {
        self.servers.iter_mut().for_each(|server| server.has_tried_load = false);
        let (builder, result) = (self.builder.clone(), Box::pin(self.copy_followers()).await);
        self.servers.iter_mut().for_each(|server| server.has_tried_load = false);
        let snapshot = match result? {
            None => builder.create_snapshot().await?,
            Some((timestamp, copies, stores)) => {
                self.servers.iter_mut().for_each(|server| server.record_cut(timestamp));
                self.follow_during(Box::pin(builder.publish_snapshot(timestamp, copies, stores)))
                    .await?
            }
        };
        let timestamp = snapshot.manifest().description.timestamp;
        self.servers.iter_mut().for_each(|server| server.record_snapshot(timestamp));
        Ok(snapshot)
    }

    /// Loads each missing follower at most once. Returns `None` if no server can be followed at present.
    async fn copy_followers(
        &mut self,
    ) -> Result<Option<(Timestamp, Vec<ClusterCopy>, UnfollowedStores)>> {
        loop {
            self.load_followers().await?;
            let mut followers = list_followers(&mut self.servers);
            if followers.is_empty() {
                return Ok(None);
            }
            let error = match Box::pin(follower::copy_clusters(&self.builder, &mut followers)).await
            {
                Ok(copies) => return Ok(Some(copies)),
                Err(error) => error,
            };
            if self.handle_divergences().await {
                continue;
            }
            let is_new =
                |server: &&mut FollowedServer| server.has_tried_load && server.follower.is_some();
            let new_servers = self.servers.iter_mut().filter(is_new);
            if join_all(new_servers.map(|server| server.handle_failed_load(&error)))
                .await
                .is_empty()
            {
                return Err(error);
            }
        }
    }

    /// The other followers keep following meanwhile.
    async fn load_followers(&mut self) -> Result<()> {
        while self.servers.iter().any(FollowedServer::needs_load) {
            let (missing, others): (Vec<_>, Vec<_>) =
                self.servers.iter_mut().partition(|server| server.needs_load());
            let loads = join_all(missing.into_iter().map(FollowedServer::load_follower));
            let (_, results) = follower::follow_during(&mut list_followers(others), loads).await;
            self.handle_divergences().await;
            results.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    /// Stops the followers and keeps them, with their slots, for the next start.
    pub async fn stop(mut self) -> Result<()> {
        join_all(self.servers.iter_mut().map(FollowedServer::stop)).await.into_iter().collect()
    }

    /// Deletes the followers, and keeps their slots for the next epoch.
    pub async fn delete_followers(mut self) {
        join_all(self.servers.iter_mut().map(FollowedServer::delete_follower)).await;
    }

    /// Deletes the followers, and leaves their slots to the node that has taken over.
    pub async fn abandon(mut self) -> Result<()> {
        let results = join_all(self.servers.iter_mut().map(FollowedServer::abandon_follower)).await;
        results.into_iter().collect()
    }
}
