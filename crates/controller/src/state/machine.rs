//! The stored form of commands and snapshots: a format version, then JSON.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use shadowtee_replication::{RestoreError, StateMachine};

use super::{Command, Reply, State};

const FORMAT_VERSION: u8 = 1;

fn encode(value: &impl Serialize) -> Bytes {
    let mut bytes = vec![FORMAT_VERSION];
    serde_json::to_writer(&mut bytes, value)
        .expect("the value came from JSON or from the controller");
    bytes.into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, RestoreError> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, json)) => Ok(serde_json::from_slice(json)?),
        _ => Err(format!(
            "unsupported controller format version {:?}; this release reads version {FORMAT_VERSION}",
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

    fn apply(&mut self, _index: u64, command: Bytes) -> Reply {
        self.execute(decode(&command).map_err(|error| error.to_string())?)
    }

    fn snapshot(&self) -> Bytes {
        encode(self)
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), RestoreError> {
        *self = decode(&snapshot)?;
        Ok(())
    }
}
