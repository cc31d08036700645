//! Production's PostgreSQL database and its copies.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{Endpoint, InvalidValue};

const MAX_NAME_LENGTH: usize = 63;
const MAX_STREAM_COUNT: usize = 64;

/// `[database]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DatabaseConfig {
    /// The connection URL that snapshots are read from. It is never sent to another node.
    #[serde(skip_serializing)]
    pub source_url: Option<String>,
    /// Each `HOST:PORT` at which the service reaches its database in production. In the sandbox
    /// they lead to the overlay.
    pub addresses: Vec<String>,
    /// Each `HOST:PORT` of a read replica. In the sandbox they lead to a hot standby of the overlay.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub replica_addresses: Vec<String>,
    /// The directory of PostgreSQL's programs. Default: an installed release with production's
    /// major version, or else the next newer one.
    pub bin_directory: Option<PathBuf>,
    /// How an overlay is stored. Default: the best backend that works on the host.
    pub overlay_backend: Option<OverlayBackend>,
    /// An overlay that has grown by this much causes a new generation.
    pub overlay_quota: ByteSize,
    /// Server parameters of each shadow database, such as `shared_buffers`.
    pub settings: BTreeMap<String, String>,
    /// `[database.snapshot]`. It is never sent to another node.
    #[serde(skip_serializing)]
    pub snapshot: SnapshotConfig,
}

impl Default for DatabaseConfig {
    fn default() -> Self {
        Self {
            source_url: None,
            addresses: Vec::new(),
            replica_addresses: Vec::new(),
            bin_directory: None,
            overlay_backend: None,
            overlay_quota: ByteSize::gib(20),
            settings: BTreeMap::new(),
            snapshot: SnapshotConfig::default(),
        }
    }
}

/// An implementation of overlays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OverlayBackend {
    /// A block-level copy-on-write filesystem. Needs access to `/dev/fuse`.
    Fuse,
    /// Cloned files. Needs XFS or Btrfs.
    Reflink,
    /// Copied files.
    Copy,
}

impl fmt::Display for OverlayBackend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Fuse => "fuse",
            Self::Reflink => "reflink",
            Self::Copy => "copy",
        })
    }
}

/// `[database.snapshot]`
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SnapshotConfig {
    /// The number of parallel `COPY` streams, each with one connection to production.
    pub stream_count: usize,
    /// Tables that are created without their rows, as `SCHEMA.TABLE` or `SCHEMA.*`.
    pub empty_tables: Vec<String>,
    /// Sequences that continue from production's value instead of moving to a disjoint range, as
    /// `SCHEMA.SEQUENCE` or `SCHEMA.*`.
    pub continued_sequences: Vec<String>,
    /// `HOST:PORT` at which workers on other machines reach `snapshot serve`.
    pub address: Option<String>,
    /// The address to bind, if it differs from `address`.
    pub listen: Option<SocketAddr>,
    /// How often `snapshot serve` cuts a generation.
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
    /// The overlay quota and a diverged follower cause a generation at most this often.
    #[serde(with = "humantime_serde")]
    pub min_interval: Duration,
    /// How `snapshot serve` gets the rows of a new generation. Default: `follow` while production
    /// meets every precondition, and otherwise `copy`.
    pub method: Option<SnapshotMethod>,
    /// The follower's replication slot. Clusters that follow one server need different names.
    pub slot_name: String,
    /// A removed setting. It is read only to refuse a list that is not empty.
    #[serde(rename = "live_tables")]
    pub removed_live_tables: Vec<String>,
}

impl Default for SnapshotConfig {
    fn default() -> Self {
        Self {
            stream_count: 4,
            empty_tables: Vec::new(),
            continued_sequences: Vec::new(),
            address: None,
            listen: None,
            interval: Duration::from_hours(24),
            min_interval: Duration::from_mins(10),
            method: None,
            slot_name: "shadowtee".into(),
            removed_live_tables: Vec::new(),
        }
    }
}

/// The source of a generation's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SnapshotMethod {
    /// Reads every table again.
    Copy,
    /// Keeps a masked follower current through one logical replication slot, and logs its changes.
    Follow,
}

impl DatabaseConfig {
    pub(crate) fn validate(&self) -> Result<(), InvalidValue> {
        InvalidValue::check(
            !self.addresses.is_empty(),
            "database.addresses",
            &self.addresses,
            "it must list the HOST:PORT at which the service reaches its database",
        )?;
        for address in &self.addresses {
            let is_valid = Endpoint::parse(address, None).is_some();
            InvalidValue::check(is_valid, "database.addresses", address, "it must be HOST:PORT")?;
        }
        for address in &self.replica_addresses {
            InvalidValue::check(
                Endpoint::parse(address, None).is_some() && !self.addresses.contains(address),
                "database.replica_addresses",
                address,
                "it must be a HOST:PORT that is not in database.addresses",
            )?;
        }
        for name in self.settings.keys() {
            InvalidValue::check(
                name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_.".contains(&byte)),
                "database.settings",
                name,
                "it must be the name of a PostgreSQL parameter",
            )?;
        }
        self.snapshot.validate()
    }
}

impl SnapshotConfig {
    /// Returns the shortest time between two generations.
    pub fn get_min_interval(&self) -> Duration {
        self.min_interval.min(self.interval)
    }

    fn validate(&self) -> Result<(), InvalidValue> {
        let is_allowed =
            |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
        InvalidValue::check(
            (1..=MAX_NAME_LENGTH).contains(&self.slot_name.len())
                && self.slot_name.bytes().all(is_allowed),
            "database.snapshot.slot_name",
            &self.slot_name,
            format_args!(
                "it must be 1 to {MAX_NAME_LENGTH} lower-case letters, digits and underscores"
            ),
        )?;
        InvalidValue::check(
            (1..=MAX_STREAM_COUNT).contains(&self.stream_count),
            "database.snapshot.stream_count",
            self.stream_count,
            format_args!("it must be from 1 to {MAX_STREAM_COUNT}"),
        )?;
        InvalidValue::check(
            self.removed_live_tables.is_empty(),
            "database.snapshot.live_tables",
            &self.removed_live_tables,
            "it was removed, because the follower now logs the changes of every table. Delete the key",
        )?;
        InvalidValue::check(
            !self.interval.is_zero(),
            "database.snapshot.interval",
            self.interval,
            "it must be positive",
        )
    }
}
