//! The log's nodes and storage, and the agents that append to it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Deserialize;

/// `[log.NAME]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogNodeConfig {
    /// `HOST:PORT` at which other nodes reach this log node.
    pub address: String,
    /// The address to bind, if it differs from `address`.
    pub listen: Option<SocketAddr>,
}

/// `[agent.NAME]`
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AgentConfig {
    /// The unix socket on which the agent accepts tees. Default: `tee.sock` in its data directory.
    pub socket: Option<PathBuf>,
}

/// `[storage]`
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// How far the closed timestamp trails cluster time. It must exceed the longest captured body
    /// transfer plus a leader election and a retry.
    #[serde(with = "humantime_serde")]
    pub closing_lag: Duration,
    /// Captures older than this are purged.
    #[serde(with = "humantime_serde")]
    pub retention_age: Duration,
    /// The oldest captures of a shard are purged when one replica of it exceeds this size.
    pub retention_bytes: ByteSize,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            closing_lag: Duration::from_secs(10),
            retention_age: Duration::from_hours(8 * 24),
            retention_bytes: ByteSize::gib(100),
        }
    }
}
