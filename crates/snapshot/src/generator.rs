//! Produces one snapshot after another, by the configured method.

use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_config::SnapshotMethod;
use shadowtee_database::{Snapshot, run_blocking};
use shadowtee_overlay::OwnedDirectory;
use tokio_util::sync::CancellationToken;

use crate::build::NamedStores;
use crate::error::{Result, SnapshotError};
use crate::follower::{ClusterCopy, Follower, slot};
use crate::{SnapshotBuilder, list_follow_problems};

/// After this many failed loads in a row, the next one waits for a generation that is due anyway.
const MAX_FAILED_LOAD_COUNT: u32 = 3;

/// Owns the follower, if production is followed. Only one may use a store.
pub struct Generator {
    builder: SnapshotBuilder,
    follower: Option<Follower>,
    has_diverged: bool,
    /// Since the last load that succeeded.
    failed_load_count: u32,
    /// Of the follower's last snapshot.
    last_timestamp: Option<Timestamp>,
}

/// Reads the named stores, and then copies the cluster of `follower`, which fixes the timestamp.
async fn copy_stores(
    builder: &SnapshotBuilder,
    follower: &mut Follower,
) -> Result<(ClusterCopy, NamedStores)> {
    let (result, stores) = follower.follow_during(Box::pin(builder.read_named_stores())).await;
    let stores = result.and(stores)?;
    Ok((follower.copy_cluster().await?, stores))
}

impl Generator {
    /// Resumes the follower that an earlier [`stop`](Self::stop) left. With the method `follow`, it
    /// refuses a production that cannot be followed safely.
    pub async fn start(builder: SnapshotBuilder) -> Result<Self> {
        Self::start_unless_cancelled(builder, &CancellationToken::new()).await
    }

    /// Like [`start`](Self::start), but does not wait for production once `stop` is cancelled. Unlike
    /// dropping the future, that keeps the follower.
    pub async fn start_unless_cancelled(
        builder: SnapshotBuilder,
        stop: &CancellationToken,
    ) -> Result<Self> {
        let mut generator = Self {
            builder,
            follower: None,
            failed_load_count: 0,
            has_diverged: false,
            last_timestamp: None,
        };
        let is_required = generator.builder.config.snapshot.method == Some(SnapshotMethod::Follow);
        let result = stop.run_until_cancelled(generator.check_preconditions(is_required)).await;
        let result = result.ok_or(SnapshotError::Cancelled)?;
        if let Ok(true) = result {
            if let Some((follower, timestamp)) = Follower::resume(&generator.builder, stop).await? {
                (generator.follower, generator.last_timestamp) = (Some(follower), timestamp);
            }
            generator.has_diverged = generator.follower.is_none();
        }
        if generator.follower.is_none() && matches!(result, Ok(_) | Err(SnapshotError::Refused(_)))
        {
            generator.discard_follower().await;
        }
        result.map(|_| generator)
    }

    /// Returns whether production is to be followed. With `is_required`, an obstacle is an error.
    async fn check_preconditions(&self, is_required: bool) -> Result<bool> {
        let SnapshotBuilder { config, masker, .. } = &self.builder;
        if config.snapshot.method == Some(SnapshotMethod::Copy) || !config.has_unnamed_database() {
            return Ok(false);
        }
        let problems = list_follow_problems(config, masker).await?;
        let list = problems.join("\n  - ");
        match (problems.is_empty(), is_required) {
            (true, _) => {}
            (false, true) => {
                return Err(SnapshotError::Refused(format!(
                    "database.snapshot.method = \"follow\" is refused. Use \"copy\", or fix this in production:\n  - {list}"
                )));
            }
            (false, false) => {
                tracing::warn!("generations are copied without a change log, because:\n  - {list}");
            }
        }
        Ok(problems.is_empty())
    }

    /// Whether the change log has ended since the last snapshot, and a new one would continue it.
    pub fn has_diverged(&self) -> bool {
        self.has_diverged || self.follower.as_ref().is_some_and(Follower::is_log_interrupted)
    }

    /// Whether the generation at `timestamp` is newer than the follower's, and so has no change log.
    pub fn is_superseded_by(&self, timestamp: Timestamp) -> bool {
        self.follower.is_some() && self.last_timestamp.is_some_and(|last| last < timestamp)
    }

    /// Uses `builder` from now on. A new key or policy discards the follower.
    pub async fn replace_builder(&mut self, builder: SnapshotBuilder) {
        self.discard_if_replaced(builder.masker.fingerprint()).await;
        self.builder = builder;
    }

    /// Discards the follower, or what a cancelled load has left, unless it masks with `fingerprint`.
    pub async fn discard_if_replaced(&mut self, fingerprint: Fingerprint) {
        if self.builder.masker.fingerprint() != fingerprint {
            self.has_diverged |= self.follower.is_some();
            self.discard_follower().await;
        }
    }

    /// Keeps the follower current while `future` runs. If this is cancelled, the follower reconnects.
    pub async fn follow_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        let Some(follower) = &mut self.follower else { return future.await };
        let (result, output) = follower.follow_during(future).await;
        if let Err(error) = result {
            self.handle_divergence(&error).await;
        }
        output
    }

    /// Adds a snapshot of the current state to the store.
    pub async fn create_snapshot(&mut self) -> Result<Snapshot> {
        let builder = self.builder.clone();
        let Some((copy, stores)) = self.copy_follower().await? else {
            let snapshot = builder.create_snapshot().await?;
            self.has_diverged = (1..MAX_FAILED_LOAD_COUNT).contains(&self.failed_load_count);
            return Ok(snapshot);
        };
        self.last_timestamp = Some(copy.timestamp);
        let snapshot = self.follow_during(Box::pin(builder.publish_copy(copy, stores))).await?;
        self.has_diverged = self.follower.is_none();
        Ok(snapshot)
    }

    /// Returns `None` if production cannot be followed at present.
    async fn copy_follower(&mut self) -> Result<Option<(ClusterCopy, NamedStores)>> {
        if let Some(follower) = &mut self.follower {
            let result = Box::pin(copy_stores(&self.builder, follower)).await;
            match result {
                Err(error @ SnapshotError::Diverged(_)) => self.handle_divergence(&error).await,
                result => return result.map(Some),
            }
        }
        if !self.check_preconditions(false).await? {
            self.failed_load_count = 0;
            // Production may have been unreachable when the follower was discarded.
            self.discard_follower().await;
            return Ok(None);
        }
        let load = async {
            let mut follower = Follower::load(&self.builder).await?;
            Result::<_>::Ok((copy_stores(&self.builder, &mut follower).await?, follower))
        };
        match Box::pin(load).await {
            Ok((copy, follower)) => {
                (self.follower, self.failed_load_count) = (Some(follower), 0);
                Ok(Some(copy))
            }
            Err(error) => {
                tracing::warn!("this generation is copied without the follower: {error}");
                self.failed_load_count += 1;
                self.discard_follower().await;
                Ok(None)
            }
        }
    }

    async fn handle_divergence(&mut self, error: &SnapshotError) {
        tracing::warn!("{error}");
        self.has_diverged = true;
        self.discard_follower().await;
    }

    /// Also drops the slot, which would otherwise make production keep WAL for nothing.
    async fn discard_follower(&mut self) {
        if let Some(follower) = self.follower.take() {
            follower.discard().await;
        }
        let SnapshotBuilder { config, store, .. } = &self.builder;
        if !store.may_have_slot() {
            return;
        }
        let _ = store.end_paused_changes().inspect_err(|error| tracing::warn!("{error}"));
        // The directory of an earlier release is its only marker.
        let _ = store
            .create_slot_marker(&config.snapshot.slot_name)
            .inspect_err(|error| tracing::warn!("{error}"));
        let directory = store.get_follower_directory();
        run_blocking(move || drop(OwnedDirectory::adopt(directory))).await;
        let result = slot::drop_recorded_slot(&self.builder).await;
        let _ = result.inspect_err(|error| tracing::warn!("{error}"));
    }

    /// Stops the follower and keeps it, with its slot, for the next start.
    pub async fn stop(mut self) -> Result<()> {
        let result = match self.follower.take() {
            Some(follower) => match follower.stop().await {
                Ok(()) => return Ok(()),
                Err(error) => Err(error),
            },
            None => Ok(()),
        };
        self.discard_follower().await;
        result
    }
}
