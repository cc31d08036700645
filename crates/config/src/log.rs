//! The log's nodes and storage, and the agents that append to it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Deserialize;

use crate::{InvalidValue, ObjectStoreConfig};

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
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AgentConfig {
    /// The unix socket on which the agent accepts tees. Default: `tee.sock` in its data directory.
    pub socket: Option<PathBuf>,
    /// Masks under `SCHED_IDLE`, only when a core has nothing else to run. Without it, an agent on
    /// a gateway's cores can add over 1 ms to p99. With it, a host without idle time drops copies.
    pub idle_priority: bool,
}

impl Default for AgentConfig {
    fn default() -> Self {
        Self { socket: None, idle_priority: true }
    }
}

/// `[storage]`
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// How far the closed timestamp trails cluster time. It must exceed the longest captured body
    /// transfer plus a leader election and a retry.
    #[serde(with = "humantime_serde")]
    pub closing_lag: Duration,
    /// How much longer than `closing_lag` a shard waits for an agent that is silent or behind. Verdicts
    /// wait as long. A value above `producer_timeout` acts like that.
    #[serde(with = "humantime_serde")]
    pub max_closing_delay: Duration,
    /// Captures older than this are purged.
    #[serde(with = "humantime_serde")]
    pub retention_age: Duration,
    /// The oldest captures of a shard are purged when one copy of it, in both tiers, exceeds this size.
    pub retention_bytes: ByteSize,
    /// A producer that no shard has heard from for this long, plus `closing_lag`, is fenced, and
    /// the rest of its lease is written off as `gateway_lost`.
    #[serde(with = "humantime_serde")]
    pub producer_timeout: Duration,
    /// An agent drops captures as `clock_unsynced` while its clock's error bound exceeds this.
    #[serde(with = "humantime_serde")]
    pub max_clock_error: Duration,
    /// Captures older than this are recompressed and moved from the Raft log into objects.
    #[serde(with = "humantime_serde")]
    pub tier_after: Duration,
    /// Where new objects are stored. Without it, each replica has them in its own directory.
    pub object_store: Option<ObjectStoreConfig>,
}

impl StorageConfig {
    pub(crate) fn validate(&self) -> Result<(), InvalidValue> {
        let durations = [
            ("closing_lag", self.closing_lag, Duration::from_millis(500)),
            ("retention_age", self.retention_age, self.closing_lag),
            ("producer_timeout", self.producer_timeout, Duration::from_secs(1)),
            ("tier_after", self.tier_after, Duration::from_secs(1)),
            ("max_clock_error", self.max_clock_error, Duration::from_micros(100)),
        ];
        for (key, value, minimum) in durations {
            InvalidValue::check(
                value >= minimum,
                format_args!("storage.{key}"),
                value,
                format_args!("it must be at least {minimum:?}"),
            )?;
        }
        self.object_store.iter().try_for_each(ObjectStoreConfig::validate)?;
        InvalidValue::check(
            self.retention_bytes >= ByteSize::mib(1),
            "storage.retention_bytes",
            self.retention_bytes,
            "it must be at least 1 MiB",
        )
    }
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            closing_lag: Duration::from_secs(10),
            max_closing_delay: Duration::from_secs(30),
            retention_age: Duration::from_hours(8 * 24),
            retention_bytes: ByteSize::gib(100),
            producer_timeout: Duration::from_secs(30),
            max_clock_error: Duration::from_millis(50),
            tier_after: Duration::from_hours(2),
            object_store: None,
        }
    }
}
