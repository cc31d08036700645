//! Takes a replica from a recovered store to full participation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::SnapshotPolicy;
use tokio::time::{Instant, sleep};

use crate::applier::Applier;
use crate::log_storage::LogStorage;
use crate::peer::PeerFactory;
use crate::rejoin::{
    Decision, Floor, PeerReport, decide_rejoin, find_lost_commit, find_membership,
    has_running_quorum,
};
use crate::replica::Replica;
use crate::types::{Entry, LogId, Membership, Raft, Vote, get_node_id};
use crate::{GroupIdentity, Member, ReplicaPhase};

const HEARTBEAT_INTERVAL_MS: u64 = 100;

/// A follower that has acknowledged a request this recently needs no heartbeat.
const HEARTBEAT_SUPPRESSION_MS: u64 = 190;

/// A follower campaigns after the leader's lease, which equals the maximum, plus a random time in
/// this range: 0.9 to 1.2 s after the last heartbeat.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 300..600;

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const REPORT_RETRY_DELAY: Duration = Duration::from_millis(50);
const CONFLICT_RETRY_DELAY: Duration = Duration::from_secs(1);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// How long a replica that may trust its disk still waits for its peers.
pub(crate) const TRUST_DELAY: Duration = Duration::from_secs(1);

/// How long the replica of an unused group waits for more than a majority.
const UNUSED_GROUP_DELAY: Duration = Duration::from_secs(5);

/// The peer that defined the floor may lose its own disk, so an unreached floor is measured again.
const FLOOR_LIFETIME: Duration = Duration::from_secs(3);

/// Fails if every replica has lost an entry that may have been acknowledged, until an operator
/// accepts that.
fn check_commits(reports: &BTreeMap<u64, PeerReport>) -> Result<(), String> {
    match find_lost_commit(reports) {
        Some(LogId { index, .. }) if !reports.values().any(|it| it.accepts_loss) => Err(format!(
            "the committed entry at index {index} is corrupt or missing on every replica; restore a \
             backup, or accept the loss by starting one replica with --trust-disk"
        )),
        _ => Ok(()),
    }
}

impl Replica {
    /// Starts Raft after consulting the peers. Only a sole voter with a current disk needs none.
    pub async fn start_raft(self: &Arc<Self>) -> Result<&Raft, String> {
        let floor = match self.store.is_current && self.store.is_sole_voter() {
            true => Floor::default(),
            false => self.consult_peers().await,
        };
        self.truncate_if_removed().await;
        if floor.term > self.store.tail.lock().vote.term {
            let vote = Vote { term: floor.term, node_id: Vote::NOBODY, is_elected: false };
            self.store.save_vote(vote).await;
        }
        *self.floor.lock() = Some(floor);
        let config = openraft::Config {
            cluster_name: self.options.name.clone(),
            heartbeat_interval: HEARTBEAT_INTERVAL_MS,
            heartbeat_min_interval: Some(HEARTBEAT_SUPPRESSION_MS),
            election_timeout_min: ELECTION_TIMEOUT_MS.start,
            election_timeout_max: ELECTION_TIMEOUT_MS.end,
            install_snapshot_timeout: 60_000,
            max_payload_entries: 4096,
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: self.options.catch_up_entry_count,
            backoff: Some("10ms 20ms ...200ms".into()),
            enable_elect: false,
            enable_pre_vote: Some(true),
            enable_leader_restore: Some(false),
            allow_log_reversion: Some(true),
            ..Default::default()
        };
        let replica = Arc::downgrade(self);
        let (peers, storage) = (PeerFactory(replica.clone()), LogStorage(replica.clone()));
        let raft =
            Raft::new(self.node_id, Arc::new(config), peers, storage, Applier(replica)).await;
        let raft = raft.map_err(|error| error.to_string())?;
        Ok(self.raft.get_or_init(|| raft))
    }

    /// Waits until the log has reached the floor, then lets the replica vote freely and campaign.
    pub async fn catch_up(&self, raft: &Raft) {
        let reach_floor = async {
            let get_last_id = || self.store.tail.lock().outline.last_id;
            let get_floor = || self.floor.lock().unwrap_or_default();
            while get_last_id().is_none() || !get_floor().admits(get_last_id()) {
                sleep(CATCH_UP_POLL_INTERVAL).await;
            }
        };
        let renew_floor = async {
            loop {
                sleep(FLOOR_LIFETIME).await;
                if self.get_phase() == ReplicaPhase::Idle {
                    continue;
                }
                let renewed = self.consult_peers().await;
                if let Some(floor) = &mut *self.floor.lock() {
                    floor.last_id = floor.last_id.min(renewed.last_id);
                }
            }
        };
        tokio::select! {
            biased;
            () = reach_floor => {}
            () = renew_floor => {}
        }
        self.store.enable_marker().await;
        *self.floor.lock() = None;
        raft.runtime_config().elect(true);
        self.state_changed.notify_one();
        tracing::info!("the replica is active");
    }

    /// Collects reports until they settle the floor, and forms the group if it is new.
    async fn consult_peers(&self) -> Floor {
        let mut error_time = Instant::now();
        loop {
            match self.collect_reports().await {
                Ok(floor) => return floor,
                Err(conflict) if Instant::now() >= error_time => {
                    tracing::error!("cannot join the group: {conflict}");
                    error_time = Instant::now() + WARNING_INTERVAL;
                }
                Err(_) => {}
            }
            sleep(CONFLICT_RETRY_DELAY).await;
        }
    }

    /// Fails if the reports that it needs come from two groups, or show that a commit is lost.
    async fn collect_reports(&self) -> Result<Floor, String> {
        let known_nodes: Vec<&Member> = self.options.list_known_nodes().collect();
        let known_ids = self.options.list_configured_ids();
        let mut reports = BTreeMap::from([(self.node_id, self.build_report().await)]);
        let own_identity = self.get_identity();
        let mut identities = BTreeMap::from([("this node".to_owned(), own_identity.clone())]);
        let mut contacted_nodes = BTreeMap::new();
        let mut requests = FuturesUnordered::new();
        let may_trust_disk =
            self.options.should_trust_disk && reports[&self.node_id].last_id.is_some();
        let has_lost_group = self.store.has_formed()
            && reports[&self.node_id].last_id.is_none()
            && !self.options.should_trust_disk;
        let start_time = Instant::now();
        let mut warning_time = start_time + WARNING_INTERVAL;
        loop {
            let members = find_membership(&reports).into_iter().flat_map(|it| it.members.values());
            for node in known_nodes.iter().copied().chain(members) {
                let id = get_node_id(&node.name);
                if id != self.node_id && contacted_nodes.insert(id, node.clone()).is_none() {
                    requests.push(self.request_report(node.clone(), Duration::ZERO));
                }
            }
            let get_name =
                |id: &u64| contacted_nodes.get(id).map_or("this node", |node| node.name.as_str());
            let is_voter = match find_membership(&reports) {
                Some(membership) => membership.is_voter(self.node_id),
                None => reports[&self.node_id].initial_membership.is_voter(self.node_id),
            };
            self.is_outsider.store(!is_voter, Ordering::Relaxed);
            let obstacle = match decide_rejoin(self.node_id, &known_ids, &reports) {
                Decision::Join(floor) if is_voter || floor.term > 0 => {
                    return check_commits(&reports).map(|()| floor);
                }
                Decision::Form if is_voter && has_lost_group => {
                    "this node has held the group, and no node has its entries any more; restore a \
                     backup, or accept the loss by starting this node with --trust-disk"
                        .into()
                }
                Decision::Form if is_voter => return Ok(self.form_group().await),
                // A non-member stores a term as proof that the group exists.
                Decision::Join(_) | Decision::Form => "the group has had no election yet".into(),
                Decision::Orphaned(id) => format!(
                    "{} has seen this group, but no configured node holds it; restore its members to the configuration",
                    get_name(&id)
                ),
                Decision::Wait(_)
                    if self.store.is_current
                        && start_time.elapsed() >= TRUST_DELAY
                        && (self.store.disk.can_detect_restore()
                            || has_running_quorum(self.node_id, &reports)) =>
                {
                    return Ok(Floor::from_reports(&reports));
                }
                Decision::Wait(_) if may_trust_disk && start_time.elapsed() >= TRUST_DELAY => {
                    tracing::warn!("trusting the local disk without consulting every replica");
                    return Ok(Floor::from_reports(&reports));
                }
                Decision::Wait(_)
                    if start_time.elapsed() >= UNUSED_GROUP_DELAY
                        && self.can_start_unused(&reports) =>
                {
                    tracing::warn!("starting the unused group without every member");
                    let floor = Floor::from_reports(&reports);
                    let is_new = floor.term == 0 && reports[&self.node_id].last_id.is_none();
                    return Ok(if is_new { self.form_group().await } else { floor });
                }
                Decision::Wait(ids) => {
                    format!("no answer from {:?}", ids.iter().map(get_name).collect::<Vec<_>>())
                }
                Decision::Mismatch(id) => {
                    format!("{} is configured with other initial members", get_name(&id))
                }
            };
            if Instant::now() >= warning_time {
                tracing::warn!("cannot confirm that the local disk is current: {obstacle}");
                warning_time = Instant::now() + WARNING_INTERVAL;
            }
            let (node, response) = tokio::select! { biased;
            Some(response) = requests.next() => response,
            () = sleep(TRUST_DELAY) => continue, };
            let (report, identity) = response.unzip();
            let identity = identity.unwrap_or_default();
            let is_member = find_membership(&reports)
                .is_some_and(|it| it.members.contains_key(&get_node_id(&node.name)));
            if own_identity.conflicts_with(&identity) && (self.store.is_current || !is_member) {
                requests.push(self.request_report(node, CONFLICT_RETRY_DELAY));
                continue;
            }
            identities.insert(node.name.clone(), identity);
            let replicas: Vec<_> =
                identities.iter().map(|(name, it)| (name.as_str(), it)).collect();
            GroupIdentity::describe_conflict(&self.options.name, &replicas).map_or(Ok(()), Err)?;
            // An empty peer is asked again, because it may form the group or be reconfigured.
            if report.as_ref().is_none_or(|report| report.last_id.is_none() || report.term == 0) {
                requests.push(self.request_report(node.clone(), REPORT_RETRY_DELAY));
            }
            reports.extend(report.map(|report| (get_node_id(&node.name), report)));
        }
    }

    fn can_start_unused(&self, reports: &BTreeMap<u64, PeerReport>) -> bool {
        let founders = &reports[&self.node_id].initial_membership;
        self.is_unused.load(Ordering::Relaxed)
            && founders.is_voter(self.node_id)
            && founders.has_quorum(|id| reports.contains_key(&id))
    }

    pub async fn request_report(
        &self,
        node: Member,
        delay: Duration,
    ) -> (Member, Option<(PeerReport, GroupIdentity)>) {
        sleep(delay).await;
        let result = match self.call_peer(&node, self.methods.report, (), REPORT_TIMEOUT).await {
            Ok(report) => self.fetch_identity(&node).await.map(|identity| (report, identity)),
            Err(error) => Err(error),
        };
        let response = result.inspect_err(|error| tracing::debug!(%error, "no report")).ok();
        (node, response)
    }

    /// Writes the group's first entry, which is the same on every initial member.
    async fn form_group(&self) -> Floor {
        let membership = Membership::from_voters(&self.options.initial_members);
        if self.raft.get().is_none() {
            tracing::info!("forming the group");
            let entry = Entry::from_membership(LogId { term: 0, index: 0 }, &membership);
            self.store.append_entries(vec![entry], || {});
            self.store.flush().await;
        }
        Floor::default()
    }
}
