//! A Redis or Valkey server of production, and its copies.

use std::collections::BTreeMap;
use std::path::PathBuf;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::InvalidValue;
use crate::database::validate_addresses;

/// `[database.redis.NAME]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RedisConfig {
    /// The URL that snapshots are read from. Without it, each copy starts empty. It is never sent to
    /// another node.
    #[serde(skip_serializing)]
    pub source_url: Option<String>,
    /// The numbered databases that are copied. Default: the one in `source_url`.
    #[serde(skip_serializing)]
    pub database_indexes: Vec<u8>,
    /// How many replies and elements per second a snapshot reads from production, at most.
    #[serde(skip_serializing)]
    pub max_read_rate: u32,
    /// Each `HOST:PORT` at which the service reaches the server in production.
    pub addresses: Vec<String>,
    /// Whether the service connects with TLS.
    pub tls: bool,
    /// The server that runs in a sandbox. Default: `valkey-server` or `redis-server` in `PATH`.
    pub program: Option<PathBuf>,
    /// The memory limit of each copy.
    #[serde(serialize_with = "crate::size::serialize_exactly")]
    pub max_memory: ByteSize,
    /// Directives of each copy's configuration file, such as `requirepass`.
    pub settings: BTreeMap<String, String>,
}

impl Default for RedisConfig {
    fn default() -> Self {
        Self {
            source_url: None,
            database_indexes: Vec::new(),
            max_read_rate: 50_000,
            addresses: Vec::new(),
            tls: false,
            program: None,
            max_memory: ByteSize::gib(4),
            settings: BTreeMap::new(),
        }
    }
}

impl RedisConfig {
    /// Returns the configuration key of the `addresses` of the store `name`.
    pub fn format_addresses_key(name: &str) -> String {
        format!("database.redis.{name}.addresses")
    }

    pub(crate) fn validate(&self, name: &str) -> Result<(), InvalidValue> {
        validate_addresses(&Self::format_addresses_key(name), &self.addresses)?;
        let format_key = |key| format!("database.redis.{name}.{key}");
        for (key, value) in
            [("max_read_rate", self.max_read_rate.into()), ("max_memory", self.max_memory.as_u64())]
        {
            InvalidValue::check(value > 0, format_key(key), value, "it must be positive")?;
        }
        for (directive, value) in &self.settings {
            InvalidValue::check(
                !directive.is_empty()
                    && directive.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
                    && !value.contains(char::is_control),
                format_key("settings"),
                directive,
                "it must be the name of a directive, with a value on one line",
            )?;
        }
        Ok(())
    }
}
