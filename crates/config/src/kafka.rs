//! A Kafka cluster that the service publishes to.

use serde::{Deserialize, Serialize};

use crate::{Endpoint, InvalidValue};

/// `[egress.kafka.NAME]`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KafkaConfig {
    /// The service's bootstrap servers, each as `HOST:PORT`.
    pub addresses: Vec<String>,
    /// How many partitions each topic has.
    pub partition_count: u8,
}

impl Default for KafkaConfig {
    fn default() -> Self {
        Self { addresses: Vec::new(), partition_count: 1 }
    }
}

impl KafkaConfig {
    pub(crate) fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        InvalidValue::check(
            !self.addresses.is_empty()
                && self.addresses.iter().all(|address| Endpoint::parse(address, None).is_some()),
            format_args!("{key}.addresses"),
            &self.addresses,
            "it must list at least one HOST:PORT",
        )?;
        InvalidValue::check(
            self.partition_count > 0,
            format_args!("{key}.partition_count"),
            self.partition_count,
            "it must be from 1 to 255",
        )
    }
}
