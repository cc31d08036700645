//! Changes a group's members and hands over its leadership.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::ChangeMembers;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use tokio::time::timeout;

use crate::replica::Replica;
use crate::types::{Membership, Raft};
use crate::{GroupIdentity, Member, MembershipError, ProposeError};

const STEP_TIMEOUT: Duration = Duration::from_secs(5);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(1);

/// No change leaves a group with fewer voters than this, unless it already has fewer.
const MIN_VOTER_COUNT: usize = 3;

/// A follower is in sync if it answered this recently and lags by at most this many entries.
const MAX_SILENCE: Duration = Duration::from_millis(500);
const MAX_LAG_ENTRY_COUNT: u64 = 4096;

impl Replica {
    /// Returns the followers that are in sync, the most up to date first.
    fn list_synchronized_followers(&self, raft: &Raft) -> Vec<u64> {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        let is_responsive = |id: &u64| {
            let time = metrics.heartbeat.as_ref().and_then(|times| *times.get(id)?);
            time.is_some_and(|time| openraft::Instant::elapsed(&*time) < MAX_SILENCE)
        };
        let mut followers: Vec<_> = (metrics.replication.iter().flatten())
            .filter_map(|(id, matched)| {
                Some((metrics.last_log_index?.saturating_sub((*matched)?.index), *id))
            })
            .filter(|(lag, id)| {
                *lag <= MAX_LAG_ENTRY_COUNT && *id != self.node_id && is_responsive(id)
            })
            .collect();
        followers.sort();
        followers.into_iter().map(|(_, id)| id).collect()
    }

    /// Returns the voters that could take over the leadership at once.
    pub fn list_successors(&self, raft: &Raft) -> Vec<u64> {
        let membership = self.get_membership();
        let mut ids = self.list_synchronized_followers(raft);
        ids.retain(|id| membership.is_voter(*id) && self.can_lead(*id));
        ids
    }

    fn can_lead(&self, follower_id: u64) -> bool {
        let condition = self.get_follower_condition(follower_id);
        condition.may_campaign && !condition.is_disk_full
    }

    /// Makes a successor that `is_eligible` the leader, if this replica leads and has one.
    pub async fn hand_over_leadership(&self, is_eligible: impl Fn(&u64) -> bool) {
        let Some(raft) = self.raft.get() else { return };
        if let Some(id) = self.list_successors(raft).into_iter().find(is_eligible) {
            let _ = timeout(HANDOVER_TIMEOUT, async {
                let _ = raft.trigger().transfer_leader(id).await;
                let mut leadership = self.leadership.subscribe();
                let _ = leadership.wait_for(|it| !it.is_leader && it.leader.is_some()).await;
            })
            .await;
        }
    }

    /// Takes the steps toward `voters` that are possible now.
    pub async fn change_members(&self, voters: &[Member]) -> Result<(), MembershipError> {
        let target = Membership::from_voters(voters);
        if voters.is_empty() || target.members.len() != voters.len() {
            return Err(MembershipError::Invalid(
                "the members must be one or more distinct nodes".into(),
            ));
        }
        let raft = self.wait_for_read_barrier().await?;
        let current = self.get_membership();
        let required_count =
            current.voter_sets.iter().map(BTreeSet::len).fold(MIN_VOTER_COUNT, usize::min);
        if voters.len() < required_count {
            let names: Vec<_> = current.members.values().map(|it| it.name.as_str()).collect();
            return Err(MembershipError::Invalid(format!(
                "only {} of {required_count} replicas would remain; the configuration must list all \
                 nodes, and the current members are {}",
                voters.len(),
                names.join(", ")
            )));
        }
        for (_, member) in target.members.iter().filter(|(id, _)| !current.is_voter(**id)) {
            self.check_identity(member).await?;
        }
        if target.members.iter().any(|(id, member)| current.members.get(id) != Some(member)) {
            self.commit_change(raft, ChangeMembers::SetNodes(target.members.clone())).await?;
        }
        if current.voter_sets != target.voter_sets {
            self.check_replicas_complete(raft, &target).await?;
            let voter_ids = target.voter_sets[0].clone();
            // A leader that is leaving stays as a learner until it has handed over.
            self.commit_change(raft, ChangeMembers::ReplaceAllVoters(voter_ids)).await?;
        }
        if !target.is_voter(self.node_id) {
            self.hand_over_leadership(|id| target.is_voter(*id)).await;
            return Err(self.build_not_leader_error().into());
        }
        let current_ids = self.get_membership().members.into_keys();
        let leaving_ids: BTreeSet<u64> = current_ids.filter(|id| !target.is_voter(*id)).collect();
        if !leaving_ids.is_empty() {
            self.commit_change(raft, ChangeMembers::RemoveNodes(leaving_ids)).await?;
        }
        Ok(())
    }

    /// Fails unless `member` is empty, or holds a replica of this group.
    async fn check_identity(&self, member: &Member) -> Result<(), MembershipError> {
        let name = member.name.as_str();
        let identity = (self.fetch_identity(member).await).map_err(|error| {
            MembershipError::Pending(format!("{name} does not answer: {error}"))
        })?;
        let replicas = [("the leader", &self.get_identity()), (name, &identity)];
        let conflict = GroupIdentity::describe_conflict(&self.options.name, &replicas);
        conflict.map_or(Ok(()), |conflict| Err(MembershipError::Invalid(conflict)))
    }

    /// Fails unless every member of `target` is in sync and holds every retained entry.
    async fn check_replicas_complete(
        &self,
        raft: &Raft,
        target: &Membership,
    ) -> Result<(), MembershipError> {
        // A voter that stays may be out of disk space, which the change is meant to cure.
        let (current, mut synchronized_ids) =
            (self.get_membership(), self.list_synchronized_followers(raft));
        synchronized_ids.retain(|id| current.is_voter(*id) || self.can_lead(*id));
        for (id, member) in &target.members {
            let name = &member.name;
            let missing_count = if *id == self.node_id {
                Ok(self.count_missing_entries())
            } else {
                self.call_peer(member, self.methods.count_missing, (), STEP_TIMEOUT).await
            };
            let obstacle = match missing_count {
                Err(error) => format!("{name} does not answer: {error}"),
                Ok(count @ 1..) => format!("{name} has {count} entries left to copy"),
                Ok(0) if *id != self.node_id && !synchronized_ids.contains(id) => {
                    format!("{name} is catching up")
                }
                Ok(0) => continue,
            };
            return Err(MembershipError::Pending(obstacle));
        }
        Ok(())
    }

    async fn commit_change(
        &self,
        raft: &Raft,
        change: ChangeMembers<u64, Member>,
    ) -> Result<(), MembershipError> {
        match timeout(STEP_TIMEOUT, raft.change_membership(change, true)).await {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(RaftError::APIError(ClientWriteError::ChangeMembershipError(error)))) => {
                Err(MembershipError::Pending(error.to_string()))
            }
            _ => Err(ProposeError::OutcomeUnknown.into()),
        }
    }

    /// Returns Raft once this replica has proved its leadership and applied what was committed.
    pub async fn wait_for_read_barrier(&self) -> Result<&Raft, ProposeError> {
        if let Some(raft) = self.raft.get()
            && let Ok(Ok(_)) =
                timeout(STEP_TIMEOUT, raft.ensure_linearizable(openraft::ReadPolicy::ReadIndex))
                    .await
        {
            return Ok(raft);
        }
        Err(self.build_not_leader_error())
    }
}
