//! A Kafka cluster that the service publishes to.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::InvalidValue;
use crate::egress::validate_addresses;

/// `[egress.kafka.NAME]`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KafkaConfig {
    /// The service's bootstrap servers, each as `HOST:PORT`.
    pub addresses: Vec<String>,
    /// A broker of production, whose topics are read when a run starts. It is never sent to another node.
    #[serde(skip_serializing)]
    pub source_url: Option<String>,
    /// The partition count of each of production's topics.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub topics: BTreeMap<String, u16>,
    /// How many partitions every other topic has.
    pub partition_count: u8,
}

impl Default for KafkaConfig {
    fn default() -> Self {
        Self {
            addresses: Vec::new(),
            source_url: None,
            topics: BTreeMap::new(),
            partition_count: 1,
        }
    }
}

impl KafkaConfig {
    pub(crate) fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        validate_addresses(key, &self.addresses)?;
        for (topic, count) in &self.topics {
            let key = format_args!("{key}.topics.{topic}");
            InvalidValue::check(*count > 0, key, count, "it must be from 1 to 65535")?;
        }
        InvalidValue::check(
            self.partition_count > 0,
            format_args!("{key}.partition_count"),
            self.partition_count,
            "it must be from 1 to 255",
        )
    }
}
