//! Production's stores and their copies.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{Endpoint, InvalidValue, RedisConfig};

const MAX_NAME_LENGTH: usize = 63;
const MAX_STREAM_COUNT: usize = 64;
/// Each needs one of the 10 replication slots of a shadow server, and a standby needs another.
const MAX_DATABASES_PER_SERVER: usize = 8;

/// `[database]`, which describes one PostgreSQL database unless it has only named stores, or
/// `[database.postgresql.NAME]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DatabaseConfig {
    /// The `NAME` of a named database. [`Self::list_servers`] sets it.
    #[serde(skip)]
    pub name: Option<String>,
    /// The connection URL that snapshots are read from. It is never sent to another node.
    #[serde(skip_serializing)]
    pub source_url: Option<String>,
    /// If `source_url` names a standby, the connection URL of its primary, from which only the WAL
    /// position is read. It is never sent to another node.
    #[serde(skip_serializing)]
    pub primary_url: Option<String>,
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
    #[serde(serialize_with = "crate::size::serialize_exactly")]
    pub overlay_quota: ByteSize,
    /// Server parameters of each shadow database, such as `shared_buffers`.
    pub settings: BTreeMap<String, String>,
    /// `[database.snapshot]`. It is never sent to another node.
    #[serde(skip_serializing)]
    pub snapshot: SnapshotConfig,
    /// `[database.postgresql.NAME]`: further databases. Those with equal `addresses` share a server.
    #[serde(rename = "postgresql", skip_serializing_if = "BTreeMap::is_empty")]
    pub named_databases: BTreeMap<String, DatabaseConfig>,
    /// `[database.redis.NAME]`
    #[serde(rename = "redis", skip_serializing_if = "BTreeMap::is_empty")]
    pub redis_stores: BTreeMap<String, RedisConfig>,
}

impl Default for DatabaseConfig {
    fn default() -> Self {
        Self {
            name: None,
            source_url: None,
            primary_url: None,
            addresses: Vec::new(),
            replica_addresses: Vec::new(),
            bin_directory: None,
            overlay_backend: None,
            overlay_quota: ByteSize::gib(20),
            settings: BTreeMap::new(),
            snapshot: SnapshotConfig::default(),
            named_databases: BTreeMap::new(),
            redis_stores: BTreeMap::new(),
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

pub(crate) fn validate_addresses(key: &str, addresses: &[String]) -> Result<(), InvalidValue> {
    let requirement = "it must list the HOST:PORT at which the service reaches its database";
    InvalidValue::check(!addresses.is_empty(), key, addresses, requirement)?;
    for address in addresses {
        let is_valid = Endpoint::parse(address, None).is_some();
        InvalidValue::check(is_valid, key, address, "it must be HOST:PORT")?;
    }
    Ok(())
}

impl DatabaseConfig {
    /// Returns the configuration key of `key` in this section.
    pub fn format_key(&self, key: &str) -> String {
        match &self.name {
            Some(name) => format!("database.postgresql.{name}.{key}"),
            None => format!("database.{key}"),
        }
    }

    /// Whether `[database]` itself describes a database.
    pub fn has_unnamed_database(&self) -> bool {
        self.source_url.is_some()
            || !self.addresses.is_empty()
            || (self.named_databases.is_empty() && self.redis_stores.is_empty())
    }

    /// Returns the databases of each PostgreSQL server, starting with the unnamed one. A server has the
    /// name and the settings of its first database.
    pub fn list_servers(&self) -> Vec<Vec<Self>> {
        let mut servers = Vec::from_iter(self.has_unnamed_database().then(|| vec![self.clone()]));
        for (name, config) in &self.named_databases {
            let config = Self {
                name: Some(name.clone()),
                bin_directory: config.bin_directory.clone().or(self.bin_directory.clone()),
                overlay_backend: config.overlay_backend.or(self.overlay_backend),
                ..config.clone()
            };
            let has_address = |server: &&mut Vec<Self>| {
                config.addresses.iter().any(|address| server[0].addresses.contains(address))
            };
            match servers.iter_mut().find(has_address) {
                Some(server) => server.push(config),
                None => servers.push(vec![config]),
            }
        }
        servers
    }

    /// Returns the configuration key and the value of each list of addresses that leads to one server.
    pub fn list_addresses(&self) -> BTreeMap<String, Vec<String>> {
        let servers = self.list_servers().into_iter().flat_map(|mut server| {
            let first = server.swap_remove(0);
            let keys = ["addresses", "replica_addresses"].map(|key| first.format_key(key));
            keys.into_iter().zip([first.addresses, first.replica_addresses])
        });
        let redis_stores = (self.redis_stores.iter()).map(|(name, store)| {
            (RedisConfig::format_addresses_key(name), store.addresses.clone())
        });
        servers.chain(redis_stores).collect()
    }

    pub(crate) fn host_paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let named = self.named_databases.values_mut().flat_map(|named| &mut named.bin_directory);
        let programs = self.redis_stores.values_mut().flat_map(|store| &mut store.program);
        self.bin_directory.iter_mut().chain(named).chain(programs)
    }

    pub(crate) fn validate(&self) -> Result<(), InvalidValue> {
        let postgresql_names = self.named_databases.keys().map(|name| ("postgresql", name));
        for (kind, name) in postgresql_names.chain(self.redis_stores.keys().map(|it| ("redis", it)))
        {
            InvalidValue::check(
                is_identifier(name)
                    && !(self.named_databases.contains_key(name)
                        && self.redis_stores.contains_key(name)),
                format_args!("database.{kind}"),
                name,
                format_args!(
                    "a store's name must be unique, and 1 to {MAX_NAME_LENGTH} lower-case letters, \
                     digits and underscores"
                ),
            )?;
        }
        for server in self.list_servers() {
            server.iter().try_for_each(Self::validate_database)?;
            server[1..].iter().try_for_each(|further| further.validate_sharing(&server))?;
        }
        self.redis_stores.iter().try_for_each(|(name, store)| store.validate(name))?;
        self.snapshot.validate(self)
    }

    fn validate_database(&self) -> Result<(), InvalidValue> {
        validate_addresses(&self.format_key("addresses"), &self.addresses)?;
        for address in &self.replica_addresses {
            InvalidValue::check(
                Endpoint::parse(address, None).is_some() && !self.addresses.contains(address),
                self.format_key("replica_addresses"),
                address,
                format_args!(
                    "it must be a HOST:PORT that is not in {}",
                    self.format_key("addresses")
                ),
            )?;
        }
        for name in self.settings.keys() {
            InvalidValue::check(
                name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_.".contains(&byte)),
                self.format_key("settings"),
                name,
                "it must be the name of a PostgreSQL parameter",
            )?;
        }
        let Some(name) = &self.name else { return Ok(()) };
        let SnapshotConfig { stream_count, empty_tables, continued_sequences, .. } =
            self.snapshot.clone();
        let own_keys = SnapshotConfig {
            stream_count,
            empty_tables,
            continued_sequences,
            ..Default::default()
        };
        InvalidValue::check(
            self.snapshot == own_keys
                && self.named_databases.is_empty()
                && self.redis_stores.is_empty(),
            "database.postgresql",
            name,
            "it can contain no other store, and its `snapshot` only stream_count, empty_tables and \
             continued_sequences",
        )?;
        self.snapshot.validate(self)
    }

    /// Checks a database that is not the first of its `server`.
    fn validate_sharing(&self, server: &[Self]) -> Result<(), InvalidValue> {
        let (first, first_key) = (&server[0], server[0].format_key("addresses"));
        InvalidValue::check(
            self.addresses.iter().all(|address| first.addresses.contains(address))
                && self.replica_addresses.iter().all(|it| first.replica_addresses.contains(it))
                && self
                    .settings
                    .iter()
                    .all(|(name, value)| first.settings.get(name) == Some(value))
                && server.len() <= MAX_DATABASES_PER_SERVER,
            self.format_key("addresses"),
            &self.addresses,
            format_args!(
                "it shares a server with {first_key}, so that section must have all of its addresses, \
                 replica_addresses and settings. At most {MAX_DATABASES_PER_SERVER} databases can \
                 share a server"
            ),
        )
    }
}

fn is_identifier(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
    (1..=MAX_NAME_LENGTH).contains(&name.len()) && name.bytes().all(is_allowed)
}

impl SnapshotConfig {
    /// Returns the shortest time between two generations.
    pub fn get_min_interval(&self) -> Duration {
        self.min_interval.min(self.interval)
    }

    fn validate(&self, database: &DatabaseConfig) -> Result<(), InvalidValue> {
        InvalidValue::check(
            is_identifier(&self.slot_name),
            "database.snapshot.slot_name",
            &self.slot_name,
            format_args!(
                "it must be 1 to {MAX_NAME_LENGTH} lower-case letters, digits and underscores"
            ),
        )?;
        InvalidValue::check(
            (1..=MAX_STREAM_COUNT).contains(&self.stream_count),
            database.format_key("snapshot.stream_count"),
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

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_section(text: &str) -> Result<DatabaseConfig, String> {
        let config: DatabaseConfig = toml::from_str(text).map_err(|error| error.to_string())?;
        config.validate().map(|()| config).map_err(|error| error.to_string())
    }

    #[test]
    fn databases_with_a_common_address_share_a_server_and_no_url_is_serialized() {
        let config = parse_section(
            "addresses = ['a:1', 'b:1']
             postgresql.near = { addresses = ['b:1'], source_url = 'secret' }
             postgresql.far.addresses = ['c:1']
             redis.cache = { addresses = ['d:1'], source_url = 'secret' }",
        );
        let config = config.unwrap();
        let servers = config.list_servers().into_iter();
        let names = servers.map(|server| Vec::from_iter(server.into_iter().map(|it| it.name)));
        assert_eq!(
            Vec::from_iter(names),
            [vec![None, Some("near".into())], vec![Some("far".into())]]
        );
        assert!(!toml::to_string(&config).unwrap().contains("secret"));
    }

    #[test]
    fn names_the_key_of_an_invalid_store() {
        for (text, expected) in [
            ("", "`database.addresses`"),
            ("source_url = 'x'\nredis.a.addresses = ['a:1']", "`database.addresses`"),
            ("redis.a = {}", "`database.redis.a.addresses`"),
            ("redis.'../a'.addresses = ['a:1']", "`database.redis`"),
            (
                "redis.a = { addresses = ['a:1'], max_read_rate = 0 }",
                "`database.redis.a.max_read_rate`",
            ),
            (
                "redis.a = { addresses = ['a:1'], settings.b = \"c\\nd\" }",
                "`database.redis.a.settings`",
            ),
            ("redis.a.addresses = ['a:1']\npostgresql.a.addresses = ['b:1']", "must be unique"),
            (
                "postgresql.a = { addresses = ['a:1'], snapshot.method = 'follow' }",
                "`database.postgresql`",
            ),
            (
                "addresses = ['a:1']\npostgresql.a.addresses = ['a:1', 'b:1']",
                "`database.postgresql.a.addresses`",
            ),
        ] {
            let message = parse_section(text).unwrap_err();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
