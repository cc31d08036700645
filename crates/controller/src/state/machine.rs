//! The stored form of commands and snapshots: a format version, then JSON.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_replication::{RestoreError, StateMachine};

use super::{Command, Reply, State};

/// Versions 2 to 6 add commands, and fields that have defaults.
const FORMAT_VERSION: u8 = 6;

fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = vec![FORMAT_VERSION];
    serde_json::to_writer(&mut bytes, value)
        .expect("the value came from JSON or from the controller");
    bytes.into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, RestoreError> {
    match bytes.split_first() {
        Some((1..=FORMAT_VERSION, json)) => Ok(serde_json::from_slice(json)?),
        _ => Err(format!(
            "unsupported controller format version {:?}; this release reads up to version {FORMAT_VERSION}",
            bytes.first()
        )
        .into()),
    }
}

impl Command {
    pub fn encode(&self) -> Bytes {
        encode(self)
    }
}

impl StateMachine for State {
    type Reply = Reply;

    fn apply(&mut self, index: u64, command: Bytes) -> Reply {
        // Skipping a committed command would lose it, and make this replica diverge.
        self.execute(decode(&command).unwrap_or_else(|error| panic!("entry {index}: {error}")))
    }

    fn snapshot(&self) -> Bytes {
        encode(self)
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), RestoreError> {
        *self = decode(&snapshot)?;
        Ok(())
    }

    /// The first fingerprint depends on the cluster's masking key.
    fn get_incarnation(&self) -> Option<u64> {
        Some(u64::from_le_bytes(*self.policy_periods.first()?.policy.fingerprint.0.first_chunk()?))
    }
}
