//! The settings of a group.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Member;
use crate::types::get_node_id;

/// Record offsets are 32 bits wide, and recovery reads the open segment into memory.
const MAX_SEGMENT_BYTES: u64 = 1 << 30;

/// The settings of one group.
#[derive(Clone, Debug)]
pub struct GroupOptions {
    /// Identifies the group on every node, and names its subdirectory.
    pub name: String,
    /// The members with which the group forms, once they and `other_nodes` have all started with an
    /// empty disk. Afterwards they are only peers to ask for the current membership.
    pub initial_members: Vec<Member>,
    /// Every other node that starts this group. Asking them too keeps a changed `initial_members`
    /// from forming the group a second time.
    pub other_nodes: Vec<Member>,
    /// The names of the `initial_members` that this node's configuration lacks. Once the group has
    /// formed, a replica waits for them only while they are voters.
    pub unconfigured_names: Vec<String>,
    /// The name of the voter that gets the leadership whenever it is healthy.
    pub preferred_leader: Option<String>,
    /// Under load, proposals wait up to this long to share one round of messages and fsyncs, and
    /// followers learn of a commit with the next round or heartbeat. Zero gives the lowest latency.
    /// Set it where CPU matters more; `journal/log-throughput.md` has the figures.
    pub commit_interval: Duration,
    /// A segment is sealed at this size. Disk space is freed in whole segments.
    pub segment_bytes: u64,
    /// A segment is also sealed at this age, so that its entries do not outlast a purge for long.
    pub segment_duration: Duration,
    /// The most that is kept in memory of the entries that are on disk.
    pub cache_bytes: usize,
    /// An entry leaves memory this long after it was applied, so that the cache follows the rate of
    /// writes and does not grow with uptime.
    pub cache_duration: Duration,
    /// The state machine is checkpointed after this much log, which a restart has to replay.
    pub checkpoint_interval_bytes: u64,
    /// A follower that is further than this behind the leader's checkpoint gets the checkpoint and
    /// the newest entries first, and the older ones in the background.
    pub catch_up_entry_count: u64,
    /// The pause between the checksum verifications of two segments.
    pub scrub_interval: Duration,
    /// Skips waiting for unreachable voters after a reboot. It restores service when one replica is
    /// lost for good and another has rebooted. It is off because it loses acknowledged entries if
    /// this disk is old or damaged; see `journal/rejoin.md`. It also lets a group's only voter start
    /// without the entries that it has lost, and gives up the entries that no member has.
    pub should_trust_disk: bool,
}

impl GroupOptions {
    /// Returns the default settings.
    pub fn new(name: impl Into<String>, initial_members: Vec<Member>) -> Self {
        Self {
            name: name.into(),
            initial_members,
            other_nodes: Vec::new(),
            unconfigured_names: Vec::new(),
            preferred_leader: None,
            commit_interval: Duration::ZERO,
            segment_bytes: 64 << 20,
            segment_duration: Duration::MAX,
            cache_bytes: 32 << 20,
            cache_duration: Duration::from_secs(1),
            checkpoint_interval_bytes: 256 << 20,
            catch_up_entry_count: 100_000,
            scrub_interval: Duration::from_secs(60),
            should_trust_disk: false,
        }
    }

    pub(crate) fn list_known_nodes(&self) -> impl Iterator<Item = &Member> {
        self.initial_members.iter().chain(&self.other_nodes)
    }

    pub(crate) fn list_configured_ids(&self) -> Vec<u64> {
        let nodes =
            self.list_known_nodes().filter(|it| !self.unconfigured_names.contains(&it.name));
        nodes.map(|node| get_node_id(&node.name)).collect()
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        let is_name_character = |it: char| it.is_ascii_alphanumeric() || matches!(it, '-' | '_');
        let ids: BTreeSet<u64> = self.list_known_nodes().map(|it| get_node_id(&it.name)).collect();
        if self.name.is_empty() || !self.name.chars().all(is_name_character) {
            Err("its name must consist of letters, digits, '-' and '_'".into())
        } else if self.initial_members.is_empty() {
            Err("initial_members is empty".into())
        } else if ids.len() != self.list_known_nodes().count() {
            Err("initial_members and other_nodes must have distinct names".into())
        } else if self.segment_bytes > MAX_SEGMENT_BYTES {
            Err(format!(
                "segment_bytes is {}; the limit is {MAX_SEGMENT_BYTES}",
                self.segment_bytes
            ))
        } else {
            Ok(())
        }
    }
}
