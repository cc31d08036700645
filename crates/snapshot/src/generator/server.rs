//! Owns the follower of one of production's servers, and its replication slots.

use std::time::Instant;

use shadowtee_capture::Timestamp;
use shadowtee_cluster::Generation;
use shadowtee_config::SnapshotMethod;
use shadowtee_database::run_blocking;
use shadowtee_overlay::OwnedDirectory;
use tokio_util::sync::CancellationToken;

use crate::error::{Result, SnapshotError};
use crate::follower::{Follower, Replica, adopt_slots, slot, slot_records};
use crate::standby::StandbyServer;
use crate::{SnapshotBuilder, list_server_problems};

/// After this many failed loads in a row, the next one waits for a generation that is due anyway.
const MAX_FAILED_LOAD_COUNT: u32 = 3;

pub(super) struct FollowedServer {
    /// One for each of the server's databases.
    pub(super) databases: Vec<SnapshotBuilder>,
    pub(super) follower: Option<Follower>,
    pub(super) has_diverged: bool,
    /// Why the follower was lost or could not be loaded, until a snapshot has a change log again.
    divergence_cause: Option<String>,
    /// Whether the follower is one that this process has loaded, or has compared with production. It keeps its
    /// value once the follower is lost.
    is_verified: bool,
    /// Since the last load that succeeded.
    failed_load_count: u32,
    /// Whether the snapshot that is being created has tried to load the follower.
    pub(super) has_tried_load: bool,
    /// When production last failed a precondition, unless it has met them since.
    refused_at: Option<Instant>,
    /// The configured names of the databases that failed it.
    refused_names: Vec<Option<String>>,
    /// Of the follower's last snapshot.
    pub(super) last_timestamp: Option<Timestamp>,
}

impl FollowedServer {
    pub(super) fn new(databases: Vec<SnapshotBuilder>) -> Self {
        Self {
            databases,
            follower: None,
            has_diverged: false,
            divergence_cause: None,
            is_verified: false,
            failed_load_count: 0,
            has_tried_load: false,
            refused_at: None,
            refused_names: Vec::new(),
            last_timestamp: None,
        }
    }

    /// Returns the databases that are to be followed. With `is_required`, an obstacle in the unnamed one is
    /// an error, which discards the follower.
    pub(super) async fn select_databases(
        &mut self,
        is_required: bool,
    ) -> Result<Vec<SnapshotBuilder>> {
        let first = &self.databases[0];
        if first.config.snapshot.method == Some(SnapshotMethod::Copy) {
            return Ok(Vec::new());
        }
        let configs = Vec::from_iter(self.databases.iter().map(|it| it.config.clone()));
        let mut selected = Vec::new();
        let problem_lists = list_server_problems(&configs, &first.masker).await?;
        for (builder, problems) in self.databases.clone().iter().zip(problem_lists) {
            let list = problems.join("\n  - ");
            match &builder.config.name {
                _ if problems.is_empty() => selected.push(builder.clone()),
                None if is_required => {
                    self.discard_follower().await;
                    return Err(SnapshotError::Refused(format!(
                        "database.snapshot.method = \"follow\" is refused. Use \"copy\", or fix this in production:\n  - {list}"
                    )));
                }
                None => tracing::warn!(
                    "generations are copied without a change log, because:\n  - {list}"
                ),
                Some(name) => {
                    tracing::warn!("{name} is copied without a change log, because:\n  - {list}")
                }
            }
        }
        self.refused_names = self.databases.iter().map(|it| it.config.name.clone()).collect();
        self.refused_names.retain(|name| selected.iter().all(|it| it.config.name != *name));
        self.refused_at = (!self.refused_names.is_empty()).then(Instant::now);
        Ok(selected)
    }

    /// Returns whether production has failed a precondition, was last asked `min_interval` ago, and now has more
    /// databases that meet all.
    pub(super) fn check_preconditions(&mut self) -> impl Future<Output = bool> + use<> {
        let first = self.databases[0].clone();
        let interval = first.config.snapshot.get_min_interval();
        let refused_at = self.refused_at.as_mut().filter(|it| it.elapsed() >= interval);
        let is_due = refused_at.map(|instant| *instant = Instant::now()).is_some();
        let configs =
            is_due.then(|| Vec::from_iter(self.databases.iter().map(|it| it.config.clone())));
        let refused_count = self.refused_names.len();
        async move {
            let Some(configs) = configs else { return false };
            let lists = list_server_problems(&configs, &first.masker).await;
            lists.is_ok_and(|it| it.iter().filter(|list| !list.is_empty()).count() < refused_count)
        }
    }

    /// Makes a generation with a follower due, since production meets its preconditions again.
    pub(super) async fn request_follower(&mut self) {
        // The server's databases are loaded together.
        if self.follower.is_some() {
            self.discard_follower().await;
        }
        (self.refused_at, self.has_diverged) = (None, true);
        self.divergence_cause = Some("production did not meet the follower's preconditions".into());
    }

    /// Resumes the stopped follower of `databases`, or else continues the change log of `generation`.
    pub(super) async fn start(
        &mut self,
        databases: &[SnapshotBuilder],
        (standby, generation): (&mut StandbyServer, Option<&Generation>),
        stop: &CancellationToken,
    ) -> Result<()> {
        if !databases.is_empty() && standby.replica.is_none() {
            self.follower = Box::pin(Follower::resume(databases, stop)).await?;
        }
        if let (Some(generation), None) = (generation, &self.follower) {
            match Box::pin(self.take_over(databases, standby, generation, stop)).await {
                Ok(None) if !databases.is_empty() && self.databases[0].store.may_have_slot() => {
                    self.divergence_cause = Some("the stopped follower cannot be resumed".into());
                }
                Ok(follower) => self.follower = follower,
                Err(error @ SnapshotError::Diverged(_)) => {
                    tracing::warn!("the change log of generation {} ends: {error}", generation.id);
                    self.divergence_cause = Some(error.to_string());
                }
                Err(error) => return Err(error),
            }
        }
        standby.discard_replica().await;
        self.has_diverged = !databases.is_empty() && self.follower.is_none();
        self.last_timestamp = self.follower.as_ref().and_then(Follower::get_log_timestamp);
        if self.follower.is_none() {
            self.discard_follower().await;
        }
        Ok(())
    }

    /// Returns `None` if there is no change log to continue. Only a divergence says that it cannot be continued,
    /// and the call must be repeated after any other error.
    async fn take_over(
        &self,
        databases: &[SnapshotBuilder],
        standby: &mut StandbyServer,
        generation: &Generation,
        stop: &CancellationToken,
    ) -> Result<Option<Follower>> {
        let prepare = async {
            let adoption = adopt_slots(&self.databases, standby.replica.as_ref(), generation).await;
            // A lost slot ends the wait for a log that cannot be read.
            if !matches!(adoption, Ok(false)) {
                for builder in databases {
                    slot::check_slot(&builder.config).await?;
                }
            }
            adoption
        };
        let has_checkpoint =
            stop.run_until_cancelled(prepare).await.ok_or(SnapshotError::Cancelled)??;
        if databases.is_empty() || !has_checkpoint {
            return Ok(None);
        }
        loop {
            // An earlier replica can be damaged, or on a log that has ended before `generation`.
            let is_new = standby.replica.is_none();
            if is_new {
                let load = stop.run_until_cancelled(Replica::load(&self.databases, generation));
                standby.replica = Box::pin(load).await.ok_or(SnapshotError::Cancelled)??;
            }
            if standby.replica.is_none() {
                return Ok(None);
            }
            match Replica::promote(&mut standby.replica, databases, stop).await {
                Ok(follower) => {
                    tracing::info!("continuing the change log of generation {}", generation.id);
                    return Ok(Some(follower));
                }
                Err(error) if error.is_follower_lost() => {
                    standby.discard_replica().await;
                    if is_new {
                        return Err(error);
                    }
                    tracing::warn!("building the follower again: {error}");
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the failure that has ended the change log, while a new snapshot would continue it.
    pub(super) fn describe_divergence(&self) -> Option<&str> {
        let has_gap = |timestamp| self.databases[0].store.has_change_log_gap(timestamp);
        if self.follower.is_some() && self.last_timestamp.is_some_and(has_gap) {
            return Some("the log nodes have lost a part of it, as after a restore");
        }
        if self.follower.as_ref().is_some_and(Follower::is_log_interrupted) {
            return Some(
                "the follower cannot append to it, or production has removed a large partition or replaced a definition",
            );
        }
        self.divergence_cause.as_deref().filter(|_| self.has_diverged)
    }

    /// Returns why a server that was followed, or that meets the preconditions, is copied until further notice.
    pub(super) fn describe_missing_follower(&self) -> Option<&str> {
        let was_followed = || {
            let segments = self.databases[0].store.list_segments().unwrap_or_default();
            segments.iter().any(|segment| self.refused_names.contains(&segment.database))
        };
        if self.follower.is_none() && self.failed_load_count >= MAX_FAILED_LOAD_COUNT {
            self.divergence_cause.as_deref()
        } else {
            (self.refused_at.is_some() && was_followed()).then_some(
                "production no longer meets the follower's preconditions. `doctor` lists them. To do \
                 without a change log, set database.snapshot.method = \"copy\"",
            )
        }
    }

    pub(super) fn has_diverged_at_start(&self) -> bool {
        !self.is_verified && self.describe_divergence().is_some()
    }

    pub(super) fn needs_load(&self) -> bool {
        self.follower.is_none() && !self.has_tried_load
    }

    /// Leaves the server without a follower if it cannot be followed at present.
    pub(super) async fn load_follower(&mut self) -> Result<()> {
        let databases = self.select_databases(false).await?;
        // A copy in its place would pass for a production that is never followed.
        for builder in &databases {
            slot::check_slot_owner(builder).await?;
        }
        (self.has_tried_load, self.is_verified) = (true, true);
        if databases.is_empty() {
            self.failed_load_count = 0;
        }
        // Production may have been unreachable when the follower was discarded.
        self.discard_follower().await;
        if !databases.is_empty() {
            match Box::pin(Follower::load(&databases)).await {
                Ok(follower) => self.follower = Some(follower),
                Err(error) => self.handle_failed_load(&error).await,
            }
        }
        Ok(())
    }

    pub(super) async fn handle_failed_load(&mut self, error: &SnapshotError) {
        tracing::warn!("this generation is copied without the follower: {error}");
        self.failed_load_count += 1;
        self.divergence_cause = Some(format!("cannot load the follower: {error}"));
        self.discard_follower().await;
    }

    /// Discards the follower if it has diverged, and returns whether it had.
    pub(super) async fn handle_divergence(&mut self) -> bool {
        let Some(follower) = &self.follower else { return false };
        self.is_verified |= !follower.is_unverified() && !follower.is_log_interrupted();
        let Some(error) = follower.find_divergence() else { return false };
        if self.has_tried_load {
            self.handle_failed_load(&error).await;
        } else {
            tracing::warn!("{error}");
            (self.has_diverged, self.divergence_cause) = (true, Some(error.to_string()));
            self.discard_follower().await;
        }
        true
    }

    /// The follower, if there is one, has been copied at `timestamp`.
    pub(super) fn record_cut(&mut self, timestamp: Timestamp) {
        if self.follower.is_some() {
            (self.last_timestamp, self.failed_load_count) = (Some(timestamp), 0);
        }
    }

    /// The snapshot at `timestamp` is in the store.
    pub(super) fn record_snapshot(&mut self, timestamp: Timestamp) {
        self.has_diverged = match self.last_timestamp == Some(timestamp) {
            true => self.follower.is_none(),
            false => (1..MAX_FAILED_LOAD_COUNT).contains(&self.failed_load_count),
        };
        self.divergence_cause.take_if(|_| self.follower.is_some());
    }

    /// Ends the change log for a new key or policy.
    pub(super) async fn discard_replaced_follower(&mut self) {
        if self.follower.is_some() {
            self.has_diverged = true;
            self.divergence_cause = Some("the masking key or policy has changed".into());
        }
        self.discard_follower().await;
    }

    /// Also drops the slots, which would otherwise make production keep WAL for nothing.
    pub(super) async fn discard_follower(&mut self) {
        self.delete_follower().await;
        for builder in self.databases.iter().filter(|builder| builder.store.may_have_slot()) {
            let result = slot::drop_recorded_slot(builder).await;
            let _ = result.inspect_err(|error| tracing::warn!("{error}"));
        }
    }

    /// Deletes the follower, and leaves its slots to the node that has taken over.
    pub(super) async fn abandon_follower(&mut self) -> Result<()> {
        self.delete_follower().await;
        self.databases.iter().try_for_each(|it| slot_records::forget_slot(&it.store, &it.config))
    }

    pub(super) async fn delete_follower(&mut self) {
        if let Some(follower) = self.follower.take() {
            follower.discard().await;
        }
        for SnapshotBuilder { config, store, .. } in &self.databases {
            if store.may_have_slot() {
                // The directory of an earlier release is its only marker.
                let result = store
                    .end_paused_changes()
                    .and(store.create_slot_marker(&config.snapshot.slot_name));
                let _ = result.inspect_err(|error| tracing::warn!("{error}"));
                let directory = store.get_follower_directory();
                run_blocking(move || drop(OwnedDirectory::adopt(directory))).await;
            }
        }
    }

    /// Stops the follower and keeps it, with its slots, for the next start.
    pub(super) async fn stop(&mut self) -> Result<()> {
        let result = match self.follower.take() {
            Some(follower) => match follower.stop(&self.databases[0].store).await {
                Ok(()) => return Ok(()),
                Err(error) => Err(error),
            },
            None => Ok(()),
        };
        self.discard_follower().await;
        result
    }
}
