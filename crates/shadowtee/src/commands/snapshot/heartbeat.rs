//! Tells the controller that the snapshot node runs and what keeps it from working, and learns whether it is active.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shadowtee_cluster::{
    ControllerClient, ControllerError, HEARTBEAT_INTERVAL, HEARTBEAT_TIMEOUT, SnapshotCandidacy,
    SnapshotHeartbeat, SnapshotState,
};
use tokio::sync::watch;

const EXIT_REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// The active node continues while the controller does not answer within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
const HOSTNAME_PATH: &str = "/proc/sys/kernel/hostname";

/// The activities of the node that can have a problem at the same time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProblemKind {
    Scheduling,
    Divergence,
    Stall,
    Upgrade,
    ChangeLogUpload,
    SnapshotUpload,
    FormerSlot,
}

/// The node's current problems, which `shadowtee status` shows. Clones share them.
#[derive(Clone, Default)]
pub struct Problems(Arc<watch::Sender<BTreeMap<ProblemKind, String>>>);

impl Problems {
    /// Replaces the problem of `kind`, and logs it if it is new.
    pub fn set_problem(&self, kind: ProblemKind, problem: Option<String>) {
        self.0.send_modify(|problems| match problem {
            Some(problem) if problems.get(&kind) != Some(&problem) => {
                tracing::warn!("{problem}");
                problems.insert(kind, problem);
            }
            Some(_) => {}
            None => drop(problems.remove(&kind)),
        });
    }

    fn describe_problems(&self) -> Option<String> {
        self.0.borrow().values().cloned().reduce(|list, problem| format!("{list}; {problem}"))
    }
}

/// The controller's last answer.
#[derive(Clone, Copy, Default)]
struct Reply {
    /// Present while this node is active.
    epoch: Option<u64>,
    /// How many heartbeats in a row have been answered without an epoch.
    refusal_count: u32,
}

/// The node's exchange with the controller. Clones share it.
#[derive(Clone)]
pub struct Heartbeats {
    pub problems: Problems,
    controller: ControllerClient,
    incarnation: u64,
    candidacy: Arc<watch::Sender<Option<SnapshotCandidacy>>>,
    reply: Arc<watch::Sender<Reply>>,
}

/// Returns the name under which the controllers know a snapshot node on this host that uses `data_directory`.
pub fn format_node_name(data_directory: &Path) -> std::io::Result<String> {
    let (hostname, path) =
        (std::fs::read_to_string(HOSTNAME_PATH)?, data_directory.canonicalize()?);
    Ok(format!("{}:{}", hostname.trim(), path.display()))
}

impl Heartbeats {
    /// Makes this process a candidate. It must have the serving lock of the store in `data_directory`.
    pub fn apply_for_assignment(&self, data_directory: &Path) -> std::io::Result<()> {
        let name = format_node_name(data_directory)?;
        self.candidacy.send_replace(Some(SnapshotCandidacy { name, ..Default::default() }));
        Ok(())
    }

    /// Gives up `epoch`, and forgets the problems that the node had in it.
    pub fn resign(&self, epoch: u64) {
        self.candidacy
            .send_modify(|it| it.iter_mut().for_each(|it| it.resigned_epoch = Some(epoch)));
        self.problems.0.send_modify(BTreeMap::clear);
        self.set_blocked(false);
    }

    /// Sets [`SnapshotCandidacy::is_blocked`] for the next heartbeats.
    pub fn set_blocked(&self, is_blocked: bool) {
        self.candidacy.send_if_modified(|candidacy| {
            candidacy.iter_mut().for_each(|it| it.is_blocked = is_blocked);
            false
        });
    }

    /// Waits until this node is assigned an epoch that it has not given up.
    pub async fn wait_for_epoch(&self) -> u64 {
        let resigned_epoch = self.candidacy.borrow().as_ref().and_then(|it| it.resigned_epoch);
        let reply = self.wait_for_reply(|epoch| epoch.is_some() && epoch != resigned_epoch).await;
        reply.epoch.unwrap_or_default()
    }

    /// Waits until the controller no longer assigns `epoch` to this node.
    pub async fn wait_for_replacement(&self, epoch: u64) {
        self.wait_for_reply(|current| current != Some(epoch)).await;
    }

    async fn wait_for_reply(&self, is_expected: impl Fn(Option<u64>) -> bool) -> Reply {
        let mut replies = self.reply.subscribe();
        let reply = replies.wait_for(|reply| is_expected(reply.epoch)).await.map(|reply| *reply);
        reply.expect("`self` has the sender")
    }

    /// Whether another node has stayed active for longer than a dead one could.
    pub fn is_standby(&self) -> bool {
        self.reply.borrow().refusal_count * HEARTBEAT_INTERVAL > HEARTBEAT_TIMEOUT * 4 / 3
    }

    /// Asks the controller whether `epoch` has ended. False if it does not answer.
    pub async fn is_replaced(&self, epoch: u64) -> bool {
        let reply = tokio::time::timeout(CONFIRMATION_TIMEOUT, self.send_running_state()).await;
        matches!(reply, Ok(Ok(current)) if current != Some(epoch))
    }

    async fn send_running_state(&self) -> Result<Option<u64>, ControllerError> {
        self.send_state(SnapshotState::Running { problem: self.problems.describe_problems() }).await
    }

    async fn send_state(&self, state: SnapshotState) -> Result<Option<u64>, ControllerError> {
        let (incarnation, candidacy) = (self.incarnation, self.candidacy.borrow().clone());
        self.controller
            .send_snapshot_heartbeat(SnapshotHeartbeat { incarnation, state, candidacy })
            .await
    }

    /// Never returns.
    async fn send_periodically(self) {
        let (mut changes, mut refusal_count) = (self.candidacy.subscribe(), 0);
        loop {
            changes.mark_unchanged();
            if let Ok(epoch) = self.send_running_state().await {
                self.candidacy.send_if_modified(|candidacy| {
                    candidacy.iter_mut().for_each(|it| it.was_active |= epoch.is_some());
                    false
                });
                refusal_count = if epoch.is_some() { 0 } else { refusal_count + 1 };
                self.reply.send_replace(Reply { epoch, refusal_count });
            }
            _ = tokio::time::timeout(HEARTBEAT_INTERVAL, changes.changed()).await;
        }
    }
}

/// Runs `serve` with heartbeats, and reports its result.
pub async fn run_with_heartbeats(
    controller: &ControllerClient,
    serve: impl AsyncFnOnce(&Heartbeats) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (controller, (problems, candidacy, reply)) = (controller.clone(), Default::default());
    let heartbeats =
        Heartbeats { problems, controller, incarnation: rand::random(), candidacy, reply };
    // Its own task, because `serve` may block.
    let task = tokio::spawn(heartbeats.clone().send_periodically());
    let result = serve(&heartbeats).await;
    task.abort();
    let state = match &result {
        Ok(()) => SnapshotState::Stopped,
        Err(error) => SnapshotState::Failed { error: format!("{error:#}") },
    };
    _ = tokio::time::timeout(EXIT_REPORT_TIMEOUT, heartbeats.send_state(state)).await;
    result
}
