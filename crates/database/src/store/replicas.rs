//! The durable copies of snapshots and change logs, which are replicated files of the log.
//!
//! `SEGMENT.changes` has the bytes of `changes/SEGMENT`. `TIMESTAMP.snapshot` has the
//! length of the manifest, the manifest, and then the content of each file in the manifest's order.

use std::sync::OnceLock;

use bytes::{Buf, Bytes};
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use shadowtee_capture::Timestamp;
use shadowtee_config::Config;
use shadowtee_log::{FILE_BLOCK_BYTES, FileClient, FileError, LogClient};
use shadowtee_rpc::{Role, Transport};

use super::Segment;

/// The size of the manifest's length.
pub(super) const SNAPSHOT_HEADER_BYTES: u64 = 8;
const CACHED_BLOCK_COUNT: u64 = 24;

/// The name of a replicated file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum ReplicaName {
    /// With the timestamp of its generation.
    Snapshot(Timestamp),
    Segment(Segment),
}

impl ReplicaName {
    pub(super) fn parse(name: &str) -> Option<Self> {
        match name.split_once('.')? {
            (stem, "snapshot") => Some(Self::Snapshot(Timestamp(stem.parse().ok()?))),
            (stem, "changes") => Segment::parse(stem).map(Self::Segment),
            _ => None,
        }
    }
}

impl std::fmt::Display for ReplicaName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Snapshot(timestamp) => write!(formatter, "{}.snapshot", timestamp.0),
            Self::Segment(segment) => formatter.write_str(&segment.format_replica_name()),
        }
    }
}

/// Reads with the worker's role. It loads those credentials at first use, since not every host has them.
pub(super) struct ReplicaConnector {
    config: Config,
    client: OnceLock<FileClient>,
}

impl std::fmt::Debug for ReplicaConnector {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.config.log_nodes.keys()).finish()
    }
}

impl ReplicaConnector {
    /// Returns `None` if `config` has no log node.
    pub(super) fn from_config(config: &Config) -> Option<Self> {
        let create = || Self { config: config.clone(), client: OnceLock::new() };
        (!config.log_nodes.is_empty()).then(create)
    }

    /// Returns a connector that uses the role of `log`.
    pub(super) fn with_log(&self, log: &LogClient) -> Self {
        Self { config: self.config.clone(), client: FileClient::new(log).into() }
    }

    pub(super) fn get_client(&self) -> Result<FileClient, String> {
        if let Some(client) = self.client.get() {
            return Ok(client.clone());
        }
        let credentials = self.config.cluster.credentials_directory.as_deref();
        let transport = Transport::new(Role::Worker, credentials).map_err(|it| it.to_string())?;
        let connect = || FileClient::new(&LogClient::new(&transport, &self.config));
        Ok(self.client.get_or_init(connect).clone())
    }
}

/// Reads a snapshot's replicated file. Many small files share a block, so it caches the recent ones.
pub(super) struct ReplicatedSnapshot {
    client: FileClient,
    name: String,
    blocks: Cache<u64, Bytes>,
}

impl ReplicatedSnapshot {
    /// Fails with [`FileError::Unavailable`] while the upload is incomplete.
    pub(super) async fn open(client: FileClient, timestamp: Timestamp) -> Result<Self, FileError> {
        let name = ReplicaName::Snapshot(timestamp).to_string();
        // A read past the end gets the state from a majority.
        if !client.read_chunk(&name, u64::MAX, 0).await?.state.is_sealed {
            return Err(FileError::Unavailable(format!("the upload of {name} is incomplete")));
        }
        let cache = Cache::builder().eviction_policy(EvictionPolicy::lru());
        Ok(Self { client, name, blocks: cache.max_capacity(CACHED_BLOCK_COUNT).build() })
    }

    pub(super) async fn read_manifest(&self) -> Result<Bytes, FileError> {
        let length = self.read_range(0, SNAPSHOT_HEADER_BYTES).await?.get_u64();
        self.read_range(SNAPSHOT_HEADER_BYTES, length).await
    }

    pub(super) async fn read_range(&self, start: u64, length: u64) -> Result<Bytes, FileError> {
        let mut content = Vec::new();
        while let remaining_length @ 1.. = length as usize - content.len() {
            let offset = start + content.len() as u64;
            let block = self.read_block(offset - offset % FILE_BLOCK_BYTES).await?;
            match block.get((offset % FILE_BLOCK_BYTES) as usize..) {
                None | Some([]) => {
                    return Err(FileError::Missing(format!("byte {offset} of {}", self.name)));
                }
                Some(bytes) => content.extend(&bytes[..bytes.len().min(remaining_length)]),
            }
        }
        Ok(content.into())
    }

    async fn read_block(&self, start: u64) -> Result<Bytes, FileError> {
        let read = async {
            // A replica with a damaged block returns only its intact prefix.
            let mut content = Vec::new();
            while let max_length @ 1.. = FILE_BLOCK_BYTES as u32 - content.len() as u32 {
                let offset = start + content.len() as u64;
                match self.client.read_chunk(&self.name, offset, max_length).await?.bytes {
                    bytes if bytes.is_empty() => break,
                    bytes => content.extend_from_slice(&bytes),
                }
            }
            Ok(content.into())
        };
        self.blocks.try_get_with(start, Box::pin(read)).await.map_err(|it| FileError::clone(&it))
    }
}
