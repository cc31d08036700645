//! The leader's part of a split, and the checks that keep outdated clients from missing records.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shadowtee_capture::{ShardId, SlotRange, Timestamp};
use shadowtee_replication::Member;
use shadowtee_rpc::Status;
use tokio::time::{Instant, sleep};

use super::shard::Shard;
use crate::command::Command;
use crate::protocol::{self, MOVED_PREFIX};
use crate::state::{FUTURE_TOLERANCE, ShardState, SplitStep};
use crate::topology::Topology;
use crate::{AppendHeader, AppendReply, LogClient};

const STEP_INTERVAL: Duration = Duration::from_millis(200);
const CHILD_TIMEOUT: Duration = Duration::from_secs(2);
/// An agent appends at least every 5 s.
const OUTDATED_AGENT_LIFETIME: Duration = Duration::from_secs(10);

/// What a replica knows about the obstacles to a split. It is not replicated.
#[derive(Default)]
pub(super) struct SplitObstacles {
    last_error: Mutex<Option<String>>,
    /// When an agent of release version 1 or 2 last appended.
    outdated_append_at: Mutex<Option<Instant>>,
    /// The last term that this replica led, and when it replaced a leader that such an agent may
    /// have appended to.
    takeover: Mutex<(u64, Option<Instant>)>,
}

impl SplitObstacles {
    /// Records that this replica leads `term` at `now`. Only the first call in a term has an effect.
    fn record_leadership(&self, term: u64, state: &ShardState, now: Instant) {
        let mut takeover = self.takeover.lock();
        if takeover.0 != term {
            let must_wait = state.get_planned_split().is_some() || !state.producers.is_empty();
            *takeover = (term, must_wait.then_some(now));
        }
    }

    /// Fails if an agent of release version 1 or 2 may still be appending at `now`.
    fn check_agents(&self, now: Instant) -> Result<(), &'static str> {
        let is_recent = |time: Instant| now - time < OUTDATED_AGENT_LIFETIME;
        if self.outdated_append_at.lock().is_some_and(is_recent) {
            return Err("waiting until every agent is upgraded");
        }
        if self.takeover.lock().1.is_some_and(is_recent) {
            return Err("waiting until every agent has appended to the new leader");
        }
        Ok(())
    }
}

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
                "{MOVED_PREFIX} {} to shard {} at {}; a client of an earlier release must be upgraded",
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

    /// Serves an agent of release version 1 or 2, which cannot follow a split.
    pub async fn append_for_outdated_agent(
        &self,
        header: AppendHeader,
        batch: Bytes,
    ) -> Result<AppendReply, Status> {
        *self.split_obstacles.outdated_append_at.lock() = Some(Instant::now());
        let reply = self.append(header, batch).await?;
        if reply.splits.is_empty() {
            return Ok(reply);
        }
        Err(Status::Rejected("the shard was split, so this agent must be upgraded".into()))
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
        let obstacle = self.split_obstacles.last_error.lock().clone();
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
            let term = self.leadership.borrow().term;
            self.group.read_state(|state| {
                self.split_obstacles.record_leadership(term, state, Instant::now())
            });
            self.repeat_lost_splits(&log).await;
            let result = self.advance_split(&log).await;
            *self.split_obstacles.last_error.lock() = result.err().map(|error| error.to_string());
            sleep(STEP_INTERVAL).await;
        }
    }

    async fn advance_split(
        &self,
        log: &LogClient,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        self.group.read_state(|state| log.merge_topology(&state.splits.topology))?;
        if let Some(split) = self.group.read_state(ShardState::get_planned_split) {
            self.split_obstacles.check_agents(Instant::now())?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::replica::{Replica, build_header};
    use crate::tests::split::plan_split;

    #[test]
    fn a_new_leader_waits_for_outdated_agents_before_it_commits_a_split() {
        let [unused, mut planned, mut appended] = [(); 3].map(|()| Replica::new(ShardId(0)));
        plan_split(&mut planned);
        appended.append(build_header(0, 0), &[]);
        for (replica, expects_wait) in [(unused, false), (planned, true), (appended, true)] {
            let (obstacles, mut now) = (SplitObstacles::default(), Instant::now());
            for term in [2, 4] {
                for (is_blocked, step) in [(expects_wait, 0), (expects_wait, 1), (false, 1)] {
                    now += OUTDATED_AGENT_LIFETIME / 2 * step;
                    obstacles.record_leadership(term, &replica.state, now);
                    assert_eq!(obstacles.check_agents(now).is_err(), is_blocked, "term {term}");
                }
            }
        }
    }
}
