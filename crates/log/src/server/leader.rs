//! What a shard's leader proposes by itself: ticks and purges.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::Timestamp;
use shadowtee_rpc::Status;

use super::shard::Shard;
use crate::TimeRange;
use crate::command::{Command, Purge};
use crate::retention::find_expiry;
use crate::tier::TierError;

/// A tick costs a round of messages and fsyncs on an idle shard, and a read for each partition.
const TICK_INTERVAL: Duration = Duration::from_millis(200);
/// A closing lag below `SHORT_CLOSING_LAG` needs finer steps.
const SHORT_TICK_INTERVAL: Duration = Duration::from_millis(100);
const SHORT_CLOSING_LAG: Duration = Duration::from_secs(4);
const RETENTION_INTERVAL: Duration = Duration::from_millis(600);

impl Shard {
    pub async fn wait_for_leadership(&self) {
        if self.leadership.clone().wait_for(|leadership| leadership.is_leader).await.is_err() {
            // The group has stopped.
            std::future::pending().await
        }
    }

    pub async fn run_ticks(self: Arc<Self>) {
        let is_short = self.storage.closing_lag < SHORT_CLOSING_LAG;
        let interval = if is_short { SHORT_TICK_INTERVAL } else { TICK_INTERVAL };
        loop {
            self.wait_for_leadership().await;
            let next_tick = self.group.schedule().create_timer(interval);
            if let Err(error) = self.propose_tick().await {
                tracing::debug!(shard = %self.id, %error, "skipped a tick");
            }
            next_tick.await;
        }
    }

    async fn propose_tick(&self) -> Result<(), Status> {
        self.check_active()?;
        self.check_lost_splits()?;
        let clock = self.clock.take_sample()?;
        let tick = {
            let mut expected = self.expected_producers.lock();
            self.group.read_state(|state| {
                let tick = state.build_tick(clock.timeline, clock.time, &self.storage);
                state.limit_tick(tick, &mut expected, &self.storage)
            })
        };
        self.propose(Command::Tick(tick)).await?;
        self.index_demand.notify_one();
        Ok(())
    }

    pub async fn run_retention(self: Arc<Self>) {
        loop {
            self.wait_for_leadership().await;
            self.group.schedule().create_timer(RETENTION_INTERVAL).await;
            if let Err(error) = self.propose_purge().await {
                tracing::debug!(shard = %self.id, %error, "postponed a purge");
            }
        }
    }

    /// Returns the time from which ages are measured. A shard without disk space may commit no ticks,
    /// so its state's time stands still.
    pub fn get_expiry_time(&self) -> Timestamp {
        let (timeline, now) = self.group.read_state(|state| (state.timeline, state.now));
        match self.clock.take_sample() {
            Ok(clock) if clock.timeline >= timeline && !self.group.has_disk_space() => clock.time,
            _ => now,
        }
    }

    async fn propose_purge(&self) -> Result<(), Status> {
        self.check_leader()?;
        let index = self.index.read().await;
        let now = self.get_expiry_time();
        let (expired, log_start, catalog) = self.group.read_state(|state| {
            (
                find_expiry(state, &index, &self.storage, now),
                state.get_log_start(),
                state.catalog.clone(),
            )
        });
        drop(index);
        let Some((through, first_retained_index)) = expired else { return Ok(()) };
        let ranges = self.group.read_state(|state| state.get_purged_ranges(through));
        let mut counts =
            self.query_index(log_start, move |index| index.count_purged(log_start, ranges)).await?;
        for (ranges, counts) in &mut counts {
            let id = ranges.partition;
            let passed = TimeRange { through: ranges.pending.after, ..ranges.saved };
            let passed_count = match self.tier.count_inbound(&catalog, id.slots, passed).await {
                // The next purge finds `passed` counted.
                Err(TierError::Damaged { .. }) => return self.propose_damaged_counts(id.run).await,
                result => result?,
            };
            let pending_count = self.count_expiring(&catalog, id, ranges.pending).await?;
            counts.saved += passed_count + pending_count;
            counts.pending += pending_count;
        }
        self.propose(Command::Purge(Purge { through, first_retained_index, counts })).await
    }
}
