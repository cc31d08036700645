//! Settings of the whole cluster, and its controller nodes.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::Deserialize;
use shadowtee_capture::ShardMap;

/// `[cluster]`
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterConfig {
    /// Each node keeps its data in `ROLE/NAME` under this directory.
    pub data_directory: PathBuf,
    /// The certificates for mutual TLS. Without them, nodes bind only to loopback.
    pub credentials_directory: Option<PathBuf>,
    /// The number of log shards with which the cluster is created. It cannot change once the cluster
    /// has data; `shadowtee shard split` adds more.
    pub shard_count: u16,
}

impl ClusterConfig {
    /// The mapping of slots to shards before the first split.
    pub fn shard_map(&self) -> ShardMap {
        ShardMap { shard_count: self.shard_count }
    }
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self { data_directory: "data".into(), credentials_directory: None, shard_count: 2 }
    }
}

/// `[masking]`
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MaskingConfig {
    /// The masking key. Only agents, workers and the snapshot tool read it.
    pub key_file: PathBuf,
    /// The masking policy. Nodes get the active policy from the controller, not from this file.
    pub policy_file: PathBuf,
}

impl Default for MaskingConfig {
    fn default() -> Self {
        Self { key_file: "masking.key".into(), policy_file: "policy.toml".into() }
    }
}

/// `[controller.NAME]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControllerConfig {
    /// `HOST:PORT` at which other nodes and the CLI reach this controller.
    pub address: String,
    /// The address to bind, if it differs from `address`.
    pub listen: Option<SocketAddr>,
    /// The loopback address of the web UI. Default: no UI.
    pub ui_listen: Option<SocketAddr>,
    /// The address of `/metrics`, `/healthz` and `/livez`, which need no token. Default: none.
    pub metrics_listen: Option<SocketAddr>,
}
