//! Decides when a node that may have been restored knows every split of its log.
//!
//! Only the nodes of the child may remember a split that the backup lacks. A child's captures are on a
//! quorum of its replicas, so the search waits while that many nodes are silent, unless a node answers
//! that has finished its own search.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use shadowtee_replication::Member;
use shadowtee_rpc::{Role, Status};
use tokio::time::sleep;

use super::REPLICA_COUNT;
use super::objects::NodeContext;
use super::shard_set::load_topology;
use crate::protocol;

pub(super) const QUORUM_SIZE: usize = REPLICA_COUNT / 2 + 1;
/// Exists while the search is due, so that a restart of the process does not skip it.
const FLAG_FILE_NAME: &str = "splits-unconfirmed";
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct SplitSearch {
    flag_path: PathBuf,
    /// Why the search has not finished.
    obstacle: Mutex<Option<String>>,
}

impl SplitSearch {
    pub fn new(node_directory: &Path) -> Self {
        let obstacle = Some("the node is comparing its splits with the other nodes'".into());
        Self { flag_path: node_directory.join(FLAG_FILE_NAME), obstacle: obstacle.into() }
    }

    /// Records that the node's disk may be old.
    pub fn require_answers(&self) -> io::Result<()> {
        std::fs::File::create(&self.flag_path).map(drop)
    }

    pub fn check_finished(&self) -> Result<(), Status> {
        self.obstacle.lock().clone().map_or(Ok(()), |obstacle| Err(Status::Unavailable(obstacle)))
    }
}

impl NodeContext {
    /// Merges the splits of the other nodes. With a current disk, it waits for none that is silent.
    pub async fn search_splits(self, is_disk_current: bool) {
        let search = &self.split_search;
        let must_wait = (!is_disk_current || search.flag_path.exists()) && !self.should_trust_disk;
        let mut silent_nodes =
            Vec::from_iter(self.log_nodes.iter().filter(|it| it.name != self.name));
        loop {
            let answers = join_all(silent_nodes.iter().map(|node| self.merge_splits(node))).await;
            let mut remaining_answers = answers.iter();
            silent_nodes.retain(|_| remaining_answers.next() == Some(&None));
            if !must_wait || silent_nodes.len() < QUORUM_SIZE || answers.contains(&Some(true)) {
                break;
            }
            let names = Vec::from_iter(silent_nodes.iter().map(|node| node.name.as_str()));
            *search.obstacle.lock() = Some(format!(
                "waiting for {}, which may hold a shard that {} does not know; start them, or start \
                 one log node with --trust-disk",
                names.join(", "),
                self.name
            ));
            sleep(RETRY_DELAY).await;
        }
        *search.obstacle.lock() = None;
        // The next process must not forget a split that only the search has found.
        while !load_topology(&self.directory).includes(&self.log.get_topology()) {
            sleep(RETRY_DELAY).await;
        }
        _ = std::fs::remove_file(&search.flag_path);
    }

    /// Returns whether `node` has finished its own search, or `None` if it does not answer.
    async fn merge_splits(&self, node: &Member) -> Option<bool> {
        let client = self.transport.get_client(Role::Log, &node.address);
        let response = client.call(protocol::GET_KNOWN_TOPOLOGY, &(), CALL_TIMEOUT).await;
        let (is_confirmed, topology) = response.ok()?;
        Some(self.log.merge_topology(&topology).is_ok() && is_confirmed)
    }
}
