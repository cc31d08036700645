//! Repairs, verifies and deletes objects in the background.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use shadowtee_capture::Timestamp;
use shadowtee_replication::ReplicaPhase;
use shadowtee_rpc::Status;
use tokio::time::{Instant, sleep};

use super::RETENTION_STEP_COUNT;
use super::objects::PEER_TIMEOUT;
use super::shard::Shard;
use crate::tier::{Location, ObjectId, ObjectInfo, TierError};
use crate::{LogClient, TimeRange, protocol};

const UPKEEP_INTERVAL: Duration = Duration::from_millis(600);
/// One object is verified in this time, or in `tier_after`.
const MAX_SCRUB_INTERVAL: Duration = Duration::from_secs(10);
/// The object store is listed once in this time, or in a step of retention.
const MAX_LISTING_INTERVAL: Duration = Duration::from_mins(1);

impl Shard {
    /// Keeps the replica's directory equal to the catalog.
    pub async fn run_directory_upkeep(self: Arc<Self>, log: LogClient) {
        let scrub_interval = MAX_SCRUB_INTERVAL.min(self.storage.tier_after);
        let (mut scrub_time, mut scrub_position) = (Instant::now(), Timestamp::MAX);
        let mut has_failed = false;
        loop {
            self.group.schedule().create_timer(UPKEEP_INTERVAL).await;
            self.tier.expire_entries(self.group.read_state(|state| state.purged_through)).await;
            if scrub_time.elapsed() >= scrub_interval {
                scrub_position = self.scrub_object(scrub_position).await;
                scrub_time = Instant::now();
            }
            let result = self.update_directory(&log).await;
            if let Err(error) = &result
                && !has_failed
            {
                tracing::warn!(shard = %self.id, %error, "cannot update the objects yet; retrying");
            }
            has_failed = result.is_err();
        }
    }

    async fn update_directory(&self, log: &LogClient) -> Result<(), TierError> {
        if self.objects.node.object_store.is_some() {
            self.objects.save_prefix().await?;
        }
        let ids: Vec<_> = self.objects.copies.lock().keys().copied().collect();
        if self.group.get_status().phase == ReplicaPhase::Idle {
            let name = self.objects.node.name.clone();
            if ids.is_empty() || log.call(self.id, protocol::CHECK_REPLICAS, name).await.is_err() {
                return Ok(());
            }
            return self.delete_copies(ids).await;
        }
        self.delete_copies(self.select_garbage(ids)).await?;
        // An object that nobody can supply must not block the others.
        let (mut result, mut lost_ids) = (Ok(()), BTreeSet::new());
        for object in self.objects.list_missing_objects() {
            let acquired = self.objects.acquire_object(&object).await;
            if let Err(TierError::Damaged { .. }) = acquired {
                lost_ids.insert(object.id());
            }
            result = result.and(acquired);
        }
        *self.objects.lost_ids.lock() = lost_ids;
        result
    }

    async fn delete_copies(&self, ids: Vec<ObjectId>) -> Result<(), TierError> {
        self.objects.directory.delete_objects(ids.clone()).await?;
        let mut copies = self.objects.copies.lock();
        for id in &ids {
            copies.remove(id);
        }
        Ok(())
    }

    /// Returns the objects that were purged, or that can no longer be committed because the log
    /// starts later. Both stay true, so a stale state is safe.
    fn select_garbage(&self, mut ids: Vec<ObjectId>) -> Vec<ObjectId> {
        let (catalog, log_start) =
            self.group.read_state(|state| (state.catalog.clone(), state.get_log_start()));
        ids.retain(|&id| id.after < log_start && catalog.find_object(id).is_none());
        ids
    }

    /// Verifies the newest copy at or before `through`, and returns where to continue next time. A
    /// pass in the other direction would never end while objects are added as fast.
    async fn scrub_object(&self, through: Timestamp) -> Timestamp {
        let catalog = self.group.read_state(|state| state.catalog.clone());
        let objects = catalog.get_objects(TimeRange { through, ..TimeRange::ALL });
        let Some(object) = objects.iter().rfind(|it| it.location == Location::Replicas) else {
            return Timestamp::MAX;
        };
        if let Err(error) = self.objects.directory.verify_object(object).await {
            self.objects.mark_damaged(object.id(), &error);
        }
        object.range.after
    }

    /// Keeps the indexes of the objects in the store that a live run searches for each new session, so that such a run
    /// continues while the store is down. Any replica can become the leader then.
    pub async fn run_index_pinning(self: Arc<Self>) {
        loop {
            sleep(UPKEEP_INTERVAL).await;
            let (catalog, closed) =
                self.group.read_state(|state| (state.catalog.clone(), state.closed));
            let range = TimeRange { after: closed - self.session_search_time, ..TimeRange::ALL };
            let is_stored =
                |it: &&ObjectInfo| it.location != Location::Replicas && it.oldest.is_some();
            let objects = Vec::from_iter(catalog.get_objects(range).iter().filter(is_stored));
            if let Err(error) = self.tier.pin_indexes(&objects).await {
                tracing::debug!(shard = %self.id, %error, "cannot read an object's index");
            }
        }
    }

    /// Deletes the garbage in `[storage.object_store]` while this replica leads.
    pub async fn run_store_upkeep(self: Arc<Self>) {
        let interval = MAX_LISTING_INTERVAL
            .min(self.storage.retention_age / RETENTION_STEP_COUNT)
            .min(self.storage.tier_after);
        loop {
            self.wait_for_leadership().await;
            sleep(interval).await;
            let Ok(store) = self.objects.get_object_store() else { continue };
            let delete = async {
                let ids = store.list_objects().await?.into_iter().map(|(id, _)| id).collect();
                store.delete_objects(self.select_garbage(ids)).await
            };
            let problem =
                delete.await.err().map(|error| format!("cannot delete expired objects: {error}"));
            self.report_tier_problem(|problems| &mut problems.deletion, problem);
        }
    }

    /// Fails unless every member has every object, and the node `removed_name` is not a member.
    pub async fn check_replicas(self: Arc<Self>, removed_name: String) -> Result<(), Status> {
        let request = (self.id, self.read_latest(|state| state.catalog.through).await?);
        let members = self.objects.list_members();
        if members.iter().any(|member| member.name == removed_name) {
            return Err(Status::Rejected(format!("{removed_name} is a member")));
        }
        let calls = members.iter().map(async |member| {
            self.objects.connect(member).call(protocol::CHECK_COPIES, &request, PEER_TIMEOUT).await
        });
        let result = try_join_all(calls.collect::<Vec<_>>()).await;
        result.map(drop).map_err(|error| Status::Rejected(error.to_string()))
    }

    /// Fails unless this replica has every object through `through`.
    pub async fn check_copies(self: Arc<Self>, through: Timestamp) -> Result<(), Status> {
        let is_current = self.group.read_state(|state| state.catalog.through >= through);
        let is_complete = is_current && self.objects.list_missing_objects().is_empty();
        is_complete
            .then_some(())
            .ok_or(Status::Rejected(format!("objects through {through} are missing")))
    }
}
