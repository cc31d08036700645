//! The state machine's snapshot. It is stored twice, because without it the entries after a purged
//! prefix are useless.

use std::io::{self, IoSlice};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::envelope::{Stored, encode_value, read_value};
use super::segment::TEMPORARY_SUFFIX;
use crate::disk::{Directory, is_out_of_space};
use crate::types::LogOutline;

const FILE_NAMES: [&str; 2] = ["checkpoint-a", "checkpoint-b"];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    /// Describes the entries that `state` reflects. They are all committed.
    pub outline: LogOutline,
    pub state: Bytes,
}

impl Checkpoint {
    /// Returns the newest intact copy and the number of corrupt ones.
    pub(super) fn read(directory: &dyn Directory) -> io::Result<(Self, u64)> {
        let (mut newest, mut corrupt_count) = (Self::default(), 0);
        for name in FILE_NAMES {
            match read_value::<Self>(directory, name)? {
                Stored::Valid(copy) if copy.outline.last_id > newest.outline.last_id => {
                    newest = copy;
                }
                Stored::Corrupt => corrupt_count += 1,
                _ => {}
            }
        }
        Ok((newest, corrupt_count))
    }

    /// Succeeds without the second copy if the disk is full, because the purge that frees it waits for
    /// this checkpoint.
    pub(super) fn write(&self, directory: &dyn Directory) -> io::Result<()> {
        let bytes = encode_value(self);
        let temporary_name = format!("checkpoint{TEMPORARY_SUFFIX}");
        for name in FILE_NAMES {
            let file = directory.open_file(&temporary_name, true)?;
            file.set_length(0)?;
            if let Err(error) = file.write_at(0, &mut [IoSlice::new(&bytes)]) {
                directory.remove_file(&temporary_name)?;
                if name == FILE_NAMES[0] || !is_out_of_space(&error) {
                    return Err(error);
                }
                break;
            }
            file.sync()?;
            directory.rename_file(&temporary_name, name)?;
        }
        directory.sync()
    }
}
