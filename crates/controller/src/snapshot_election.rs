//! Decides which snapshot node is active. Nothing here is replicated, and the caller supplies the time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shadowtee_cluster::{HEARTBEAT_TIMEOUT, SnapshotHeartbeat, SnapshotState};

/// A standby replaces an active node that has been blocked for this long.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// A node that was blocked replaces no other for this long. The cause may be common to all, and each change costs a
/// rebuild of the follower.
const BLOCK_MEMORY: Duration = Duration::from_mins(10);

/// The process that follows production and cuts generations.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotAssignment {
    pub name: String,
    pub incarnation: u64,
    /// Rises by 1 with each assignment.
    pub epoch: u64,
}

struct Candidate {
    heartbeat: SnapshotHeartbeat,
    heard_at: Instant,
    /// The start of its unbroken series of heartbeats. Silence from all nodes at once may be this controller's
    /// own outage, so only silence within a series counts.
    heard_since: Instant,
    /// The first and the last heartbeat of the last series in which it was blocked.
    blocked_period: Option<(Instant, Instant)>,
}

impl Candidate {
    fn is_running(&self) -> bool {
        matches!(self.heartbeat.state, SnapshotState::Running { .. })
    }

    fn get_blocked_since(&self) -> Option<Instant> {
        Some(self.blocked_period.filter(|period| period.1 == self.heard_at)?.0)
    }

    /// Whether it should replace `holder`, which runs.
    fn can_relieve(&self, holder: &Self, now: Instant) -> bool {
        holder.get_blocked_since().is_some_and(|start| now - start >= BLOCK_TIMEOUT)
            && matches!(self.heartbeat.state, SnapshotState::Running { problem: None })
            && self.blocked_period.is_none_or(|period| now - period.1 >= BLOCK_MEMORY)
    }
}

/// The snapshot nodes that report to this leader, by incarnation.
#[derive(Default)]
pub struct SnapshotElection(BTreeMap<u64, Candidate>);

impl SnapshotElection {
    /// Returns the assignment that is to replace `current`, if `heartbeat` calls for one.
    pub fn record_heartbeat(
        &mut self,
        heartbeat: &SnapshotHeartbeat,
        current: Option<&SnapshotAssignment>,
        now: Instant,
    ) -> Option<SnapshotAssignment> {
        let (candidacy, incarnation) = (heartbeat.candidacy.as_ref()?, heartbeat.incarnation);
        self.0.retain(|_, candidate| now - candidate.heard_at < 10 * HEARTBEAT_TIMEOUT);
        let previous = self.0.get(&incarnation);
        // A periodic heartbeat may arrive after the last one of its process.
        if previous.is_some_and(|candidate| !candidate.is_running()) {
            return None;
        }
        let unbroken = previous.filter(|it| now - it.heard_at < HEARTBEAT_TIMEOUT / 2);
        let heard_since = unbroken.map_or(now, |candidate| candidate.heard_since);
        let blocked_period = match candidacy.is_blocked {
            true => Some((unbroken.and_then(Candidate::get_blocked_since).unwrap_or(now), now)),
            false => previous.and_then(|candidate| candidate.blocked_period),
        };
        self.0.insert(
            incarnation,
            Candidate { heartbeat: heartbeat.clone(), heard_at: now, heard_since, blocked_period },
        );
        let is_vacant = current.is_none_or(|current| {
            let has_resigned = |holder: &Candidate| {
                let candidacy = holder.heartbeat.candidacy.as_ref();
                candidacy.is_some_and(|it| it.resigned_epoch == Some(current.epoch))
            };
            // What made it resign may last, so a standby has the first turn.
            if current.incarnation == incarnation {
                let is_standby = |it: &Candidate| {
                    it.heartbeat.candidacy.as_ref().is_some_and(|other| other.name != current.name)
                        && it.is_running()
                        && now - it.heard_at < HEARTBEAT_TIMEOUT / 2
                };
                return has_resigned(&self.0[&incarnation]) && !self.0.values().any(is_standby);
            }
            let holder = self.0.get(&current.incarnation);
            let silent_since = holder.map_or(heard_since, |it| it.heard_at.max(heard_since));
            // A new process has the lock of its data directory, so the earlier one has ended.
            current.name == candidacy.name && !candidacy.was_active
                || holder.is_some_and(|holder| !holder.is_running())
                || current.name != candidacy.name && holder.is_some_and(has_resigned)
                || holder.is_some_and(|holder| self.0[&incarnation].can_relieve(holder, now))
                || now - silent_since >= HEARTBEAT_TIMEOUT
        });
        (is_vacant && self.0[&incarnation].is_running()).then(|| SnapshotAssignment {
            name: candidacy.name.clone(),
            incarnation,
            epoch: current.map_or(0, |current| current.epoch) + 1,
        })
    }

    /// Lists the names of the nodes that are running.
    pub fn list_running_names(&self, now: Instant) -> Vec<String> {
        let running =
            self.0.values().filter(|it| it.is_running() && now - it.heard_at < HEARTBEAT_TIMEOUT);
        running.filter_map(|it| Some(it.heartbeat.candidacy.as_ref()?.name.clone())).collect()
    }

    /// Returns the problems that the nodes other than `current` have reported recently.
    pub fn list_standby_problems(
        &self,
        current: Option<&SnapshotAssignment>,
        now: Instant,
    ) -> Vec<String> {
        let describe = |Candidate { heartbeat, heard_at, .. }: &Candidate| {
            let SnapshotState::Running { problem: Some(problem) } = &heartbeat.state else {
                return None;
            };
            let is_standby = current.is_some_and(|it| it.incarnation != heartbeat.incarnation);
            let name = &heartbeat.candidacy.as_ref()?.name;
            (is_standby && now - *heard_at < HEARTBEAT_TIMEOUT)
                .then(|| format!("standby snapshot node {name}: {problem}"))
        };
        self.0.values().filter_map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_cluster::SnapshotCandidacy;

    use super::*;

    fn build_heartbeat(name: &str, incarnation: u64) -> SnapshotHeartbeat {
        let candidacy = SnapshotCandidacy { name: name.into(), ..Default::default() };
        let state = SnapshotState::Running { problem: None };
        SnapshotHeartbeat { incarnation, state, candidacy: Some(candidacy) }
    }

    #[test]
    fn a_standby_takes_over_only_after_silence_while_it_is_heard() {
        let (mut election, start) = (SnapshotElection::default(), Instant::now());
        let first = election.record_heartbeat(&build_heartbeat("a", 1), None, start).unwrap();
        let mut record = |second| {
            let now = start + Duration::from_secs(second);
            election
                .record_heartbeat(&build_heartbeat("b", 2), Some(&first), now)
                .map(|it| it.epoch)
        };
        // The controller was paused for half a minute.
        let end = 30 + HEARTBEAT_TIMEOUT.as_secs();
        assert_eq!([0].into_iter().chain(30..end).find_map(&mut record), None);
        assert_eq!(record(end), Some(2));
    }

    #[test]
    fn a_standby_relieves_a_blocked_node_unless_it_was_blocked_itself() {
        let (mut election, start) = (SnapshotElection::default(), Instant::now());
        let mut current = election.record_heartbeat(&build_heartbeat("a", 1), None, start).unwrap();
        let mut change_times = Vec::new();
        for second in 0..700 {
            for (name, incarnation) in [("a", 1), ("b", 2)] {
                let mut heartbeat = build_heartbeat(name, incarnation);
                heartbeat.candidacy.as_mut().unwrap().is_blocked = current.name == name;
                let now = start + Duration::from_secs(second);
                if let Some(next) = election.record_heartbeat(&heartbeat, Some(&current), now) {
                    current = next;
                    change_times.push(second);
                }
            }
        }
        assert_eq!(change_times, [30, 630]);
    }

    #[test]
    fn a_node_that_has_ended_or_resigned_is_replaced_at_once() {
        let (mut election, now) = (SnapshotElection::default(), Instant::now());
        let mut heartbeat = build_heartbeat("a", 1);
        let first = election.record_heartbeat(&heartbeat, None, now).unwrap();
        let mut is_assigned = |heartbeat: &SnapshotHeartbeat| {
            election.record_heartbeat(heartbeat, Some(&first), now).is_some()
        };
        assert!(!is_assigned(&heartbeat));
        heartbeat.candidacy.as_mut().unwrap().resigned_epoch = Some(first.epoch);
        assert!(is_assigned(&heartbeat));
        let mut namesake = build_heartbeat("a", 2);
        assert!(is_assigned(&namesake));
        namesake.candidacy.as_mut().unwrap().was_active = true;
        assert!(!is_assigned(&namesake));
        assert!(!is_assigned(&SnapshotHeartbeat {
            state: SnapshotState::Stopped,
            ..heartbeat.clone()
        }));
        assert!(!is_assigned(&heartbeat));
        assert!(is_assigned(&build_heartbeat("b", 3)));
    }
}
