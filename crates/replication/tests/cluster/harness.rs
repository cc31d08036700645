//! Nodes in this process, on real sockets and files, with mutual TLS.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use shadowtee_replication::{
    Group, GroupOptions, Member, MembershipError, Node, ReplicaPhase, StartError,
};
use shadowtee_rpc::{Credentials, Network, Role, Router, Server, Stream, TcpNetwork, Transport};
use shadowtee_testing::{TIMEOUT, wait_until_ok};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::history::{History, build_command};

pub async fn wait_until<T>(description: &str, mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    wait_until_ok(async || poll().await.ok_or(format!("waiting until {description}"))).await
}

/// Maps node names to the ephemeral ports on which the nodes listen at present.
#[derive(Default)]
struct NameService(RwLock<BTreeMap<String, String>>);

impl Network for NameService {
    fn connect<'a>(
        &'a self,
        name: &'a str,
    ) -> futures::future::BoxFuture<'a, std::io::Result<Box<dyn Stream>>> {
        let address = self.0.read().get(name).cloned();
        Box::pin(async {
            TcpNetwork.connect(&address.ok_or(std::io::ErrorKind::ConnectionRefused)?).await
        })
    }
}

pub fn get_member(index: usize) -> Member {
    Member { name: format!("node-{index}"), address: format!("node-{index}") }
}

pub struct Cluster {
    nodes: BTreeMap<usize, (Node, Group<History>, Option<Server>)>,
    directory: TempDir,
    names: Arc<NameService>,
    pub options: GroupOptions,
    /// The serial number of every acknowledged command, by index.
    pub acknowledged: BTreeMap<u64, u64>,
    pub next_serial: u64,
    /// Ends the name of the data directory of each node that starts.
    pub directory_suffix: &'static str,
}

impl Cluster {
    /// Configures `node_count` nodes, of which the first `member_count` form the group.
    pub fn new(member_count: usize, node_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        shadowtee_rpc::write_credentials_directory(&directory.path().join("credentials")).unwrap();
        let options = GroupOptions {
            other_nodes: (member_count..node_count).map(get_member).collect(),
            segment_bytes: 16 << 10,
            cache_bytes: 4 << 10,
            checkpoint_interval_bytes: 64 << 10,
            catch_up_entry_count: 50,
            scrub_interval: Duration::ZERO,
            ..GroupOptions::new("group", (0..member_count).map(get_member).collect())
        };
        let (nodes, names, acknowledged) = Default::default();
        Self {
            nodes,
            directory,
            names,
            options,
            acknowledged,
            next_serial: 0,
            directory_suffix: "",
        }
    }

    pub async fn start(member_count: usize, node_count: usize) -> Self {
        let mut cluster = Self::new(member_count, node_count);
        for index in 0..node_count {
            cluster.start_node(index).await;
        }
        for index in 0..node_count {
            cluster.wait_until_active(index).await;
        }
        cluster
    }

    pub fn get_group_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(get_member(index).name + self.directory_suffix).join("group")
    }

    pub fn create_transport(&self, role: Role) -> Transport {
        let credentials =
            Credentials::load(&self.directory.path().join("credentials"), role).unwrap();
        Transport::with_network(role, Some(credentials), self.names.clone())
    }

    pub async fn start_node(&mut self, index: usize) {
        self.try_start_node(index).await.unwrap();
    }

    pub async fn try_start_node(&mut self, index: usize) -> Result<(), StartError> {
        let name = get_member(index).name;
        let transport = self.create_transport(Role::Log);
        let directory = self.directory.path().join(name.clone() + self.directory_suffix);
        let open_node = async || Node::open(&name, &directory, &transport).ok();
        let node = wait_until("the previous instance has released its lock", open_node).await;
        let group = node.start_group(self.options.clone(), History::default()).await?;
        let mut router = Router::new();
        node.add_methods(&mut router);
        let server = transport.bind("127.0.0.1:0").await.unwrap().serve(router);
        self.names.0.write().insert(name, server.local_address().to_string());
        self.nodes.insert(index, (node, group, Some(server)));
        Ok(())
    }

    pub async fn stop_node(&mut self, index: usize) {
        self.nodes[&index].0.shutdown().await;
        self.stop_server(index).await;
        self.nodes.remove(&index);
    }

    /// Leaves the node with only the connections that it opens itself.
    pub async fn stop_server(&mut self, index: usize) {
        self.names.0.write().remove(&get_member(index).name);
        self.nodes.get_mut(&index).unwrap().2.take().unwrap().shutdown().await;
    }

    /// Repeats a change of the voters to the nodes at `indexes` until it has succeeded or is refused.
    pub async fn change_members(&self, indexes: Range<usize>) -> Result<(), String> {
        let members: Vec<_> = indexes.map(get_member).collect();
        wait_until("the change has ended", async || {
            match self.get_group(self.wait_for_leader().await).change_members(&members).await {
                Ok(()) => Some(Ok(())),
                Err(MembershipError::Invalid(reason)) => Some(Err(reason)),
                Err(_) => None,
            }
        })
        .await
    }

    pub fn get_group(&self, index: usize) -> &Group<History> {
        &self.nodes[&index].1
    }

    pub async fn wait_until_active(&self, index: usize) {
        let is_active = || {
            matches!(
                self.get_group(index).get_status().phase,
                ReplicaPhase::Active | ReplicaPhase::Idle
            )
        };
        wait_until("the replica is active", async || is_active().then_some(())).await;
    }

    pub async fn wait_for_leader(&self) -> usize {
        let is_leader =
            |index: &usize| self.get_group(*index).watch_leadership().borrow().is_leader;
        wait_until("there is a leader", async || self.nodes.keys().copied().find(is_leader)).await
    }

    /// Commits `count` more commands, ten at a time.
    pub async fn write_commands(&mut self, count: usize) {
        let (expected_count, deadline) =
            (self.acknowledged.len() + count, Instant::now() + TIMEOUT);
        while self.acknowledged.len() < expected_count {
            assert!(Instant::now() < deadline, "timed out while writing");
            let group = self.get_group(self.wait_for_leader().await).clone();
            let serials = self.next_serial..self.next_serial + 10;
            self.next_serial = serials.end;
            let proposals: Vec<_> =
                serials.map(|it| (it, group.start_proposal(build_command(it)))).collect();
            for (serial, proposal) in proposals {
                match async { proposal?.wait_for_reply().await }.await {
                    Ok(index) => assert_eq!(self.acknowledged.insert(index, serial), None),
                    Err(_) => sleep(Duration::from_millis(5)).await,
                }
            }
        }
    }

    /// Waits until the replica needs no peer, then checks its state and every retained entry.
    pub async fn assert_complete(&self, index: usize) {
        let group = self.get_group(index);
        let end_index = self.acknowledged.last_key_value().unwrap().0 + 1;
        let status = wait_until("the replica is complete", async || {
            let status = group.get_status();
            (status.applied_end_index >= end_index && status.missing_entry_count == 0)
                .then_some(status)
        })
        .await;
        let mut stored = BTreeMap::new();
        let mut next_index = status.first_index;
        while next_index < end_index {
            let entries = group.read_entries(next_index..end_index, 3000).await.unwrap();
            next_index = entries.last().unwrap().index + 1;
            stored.extend(entries.into_iter().map(|entry| (entry.index, entry.command)));
        }
        for (entry_index, serial) in &self.acknowledged {
            assert_eq!(
                group.read_state(|history| history.0.get(entry_index).copied()),
                Some(*serial)
            );
            if *entry_index >= status.first_index {
                assert_eq!(stored.get(entry_index), Some(&build_command(*serial)));
            }
        }
    }

    /// Returns the files of a replica whose names end in `suffix`, in order.
    pub fn list_files(&self, index: usize, suffix: &str) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.get_group_directory(index)).unwrap();
        let mut paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| path.to_str().unwrap().ends_with(suffix));
        paths.sort();
        paths
    }
}
