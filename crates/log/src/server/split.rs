//! The leader's part of a split, and the checks that keep outdated clients from missing records.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{ShardId, SlotRange, Timestamp};
use shadowtee_replication::Member;
use shadowtee_rpc::Status;
use tokio::time::sleep;

use super::shard::Shard;
use crate::LogClient;
use crate::command::Command;
use crate::protocol::{self, MOVED_PREFIX};
use crate::state::{FUTURE_TOLERANCE, ShardState, SplitStep};
use crate::topology::Topology;

const STEP_INTERVAL: Duration = Duration::from_millis(200);
const CHILD_TIMEOUT: Duration = Duration::from_secs(2);

impl Shard {
    /// Whether the shard has its first state. Until then, an added shard only elects a leader.
    pub fn is_active(&self) -> bool {
        self.id.0 < self.initial_map.shard_count
            || self.group.read_state(|state| state.timeline > 0)
    }

    pub fn check_active(&self) -> Result<(), Status> {
        if self.is_active() {
            return Ok(());
        }
        self.check_leader()?;
        Err(Status::Unavailable("the split that adds this shard has not finished".into()))
    }

    /// Fails if a split has moved a part of `slots` before `through`. Call it after the read, since
    /// a split is applied before its timestamp closes.
    pub fn check_ownership(&self, slots: SlotRange, through: Timestamp) -> Result<(), Status> {
        let split = self.group.read_state(|state| {
            let mut splits = state.slot_table().iter_splits(self.id);
            splits.find(|split| split.after < through && split.slots.overlaps(slots)).copied()
        });
        split.map_or(Ok(()), |split| {
            Err(Status::Rejected(format!(
                "{MOVED_PREFIX} {} to shard {} at {}",
                split.slots, split.child, split.after
            )))
        })
    }

    pub async fn get_topology(self: Arc<Self>, (): ()) -> Result<Topology, Status> {
        self.group.wait_for_read_barrier().await?;
        self.check_lost_splits()?;
        Ok(self.read_topology())
    }

    /// It has the initial shard count even before a split, so that a client can check its own.
    pub fn read_topology(&self) -> Topology {
        let mut topology = Topology { table: self.initial_map.into(), members: [].into() };
        self.group.read_state(|state| topology.merge(&state.splits.topology));
        topology
    }

    /// Plans the split that follows the table of `topology`. Returns what it waits for, or `None`
    /// once the child is active.
    pub async fn request_split(
        self: Arc<Self>,
        (topology, members): (Topology, Vec<Member>),
    ) -> Result<Option<String>, Status> {
        self.check_leader_with_time()?;
        if topology.table.initial_map() != self.initial_map {
            return Err(Status::Rejected("the slot table has another cluster.shard_count".into()));
        }
        let voters = self.group.get_status().members.into_iter().filter(|it| it.is_voter);
        let required_count = voters.count().min(super::REPLICA_COUNT);
        if members.len() < required_count {
            return Err(Status::Rejected(format!(
                "the new shard would have only {} of {required_count} replicas; the configuration \
                 must list all log nodes",
                members.len()
            )));
        }
        let child = ShardId(topology.table.shard_count());
        if !self.group.read_state(|state| state.splits.topology.members.contains_key(&child)) {
            self.propose_split_step(SplitStep::Plan(topology, members)).await?;
        }
        let is_finished = self.read_latest(|state| {
            state.slot_table().get_origin(child).is_some()
                && !state.splits.child_snapshots.contains_key(&child)
        });
        let is_finished = is_finished.await?;
        let obstacle = self.split_error.lock().clone();
        Ok((!is_finished).then(|| obstacle.unwrap_or_else(|| "waiting for its replicas".into())))
    }

    /// Without a snapshot, only confirms that the shard is unused, and has a leader and a quorum.
    pub async fn activate(self: Arc<Self>, snapshot: Option<Bytes>) -> Result<(), Status> {
        match snapshot {
            Some(snapshot) => self.propose_split_step(SplitStep::Activate(snapshot)).await,
            None if self.read_latest(|state| state.timeline == 0).await? => Ok(()),
            None => Err(Status::Rejected(
                "it has the data of a split that its parent lacks; restore all log nodes from the \
                 same backup"
                    .into(),
            )),
        }
    }

    /// Completes each planned split, whichever replica leads and whether or not a caller waits.
    pub async fn run_splits(self: Arc<Self>, log: LogClient) {
        let log = log.with_timeout(CHILD_TIMEOUT);
        loop {
            self.wait_for_leadership().await;
            self.repeat_lost_splits(&log).await;
            let result = self.advance_split(&log).await;
            *self.split_error.lock() = result.err().map(|error| error.to_string());
            sleep(STEP_INTERVAL).await;
        }
    }

    async fn advance_split(
        &self,
        log: &LogClient,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        self.group.read_state(|state| log.merge_topology(&state.splits.topology))?;
        if let Some(split) = self.group.read_state(ShardState::get_planned_split) {
            log.call(split.child, protocol::ACTIVATE, None).await?;
            let after = self.clock.take_sample()?.time + FUTURE_TOLERANCE;
            self.propose_split_step(SplitStep::Commit(split.child, after)).await?;
        }
        for (child, snapshot) in self.group.read_state(|state| state.splits.child_snapshots.clone())
        {
            log.call(child, protocol::ACTIVATE, Some(snapshot)).await?;
            self.propose_split_step(SplitStep::Finish(child)).await?;
            tracing::info!(parent = %self.id, %child, "split a shard");
        }
        Ok(())
    }

    pub async fn propose_split_step(&self, step: SplitStep) -> Result<(), Status> {
        self.propose(Command::Split(Box::new(step))).await
    }
}
