//! A state machine that remembers which command it applied at every index.

use std::collections::BTreeMap;

use bytes::Bytes;
use shadowtee_replication::{RestoreError, StateMachine};

/// After this command, the snapshot exceeds the size limit of a request.
pub const LARGE_STATE_SERIAL: u64 = 1 << 31;
const PADDING_BYTES: usize = 65 << 20;

/// The serial number of the command at each index.
#[derive(Default)]
pub struct History(pub BTreeMap<u64, u64>);

/// Returns a command whose length and content follow from `serial`.
pub fn build_command(serial: u64) -> Bytes {
    serial.to_le_bytes().repeat(1 + (serial * 37 % 61) as usize).into()
}

impl StateMachine for History {
    /// The command's index.
    type Reply = u64;

    fn apply(&mut self, index: u64, command: Bytes) -> u64 {
        let serial = u64::from_le_bytes(command[..8].try_into().unwrap());
        assert_eq!(command, build_command(serial), "a corrupt command was applied at {index}");
        assert!(self.0.last_key_value().is_none_or(|(last_index, _)| *last_index < index));
        self.0.insert(index, serial);
        index
    }

    fn snapshot(&self) -> Bytes {
        let mut bytes = postcard::to_stdvec(&self.0).unwrap();
        if self.0.values().next_back() == Some(&LARGE_STATE_SERIAL) {
            bytes.splice(..0, vec![0; PADDING_BYTES]);
        }
        bytes.into()
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), RestoreError> {
        self.0 = postcard::from_bytes(snapshot.get(PADDING_BYTES..).unwrap_or(&snapshot))?;
        Ok(())
    }

    /// Only a test that needs one starts with such a serial number, which must be unique on the host.
    fn get_incarnation(&self) -> Option<u64> {
        self.0.values().next().copied().filter(|serial| *serial > u32::MAX.into())
    }
}
