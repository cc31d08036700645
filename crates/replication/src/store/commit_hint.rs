//! An entry that is known to be committed. A gap up to it was not left by a torn write.
//!
//! The file is never synced, because every earlier value stays true.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::envelope::{read_value, write_value};
use crate::disk::Directory;
use crate::types::LogId;

const FILE_NAME: &str = "committed";

pub(crate) struct CommitHint {
    directory: Arc<dyn Directory>,
    id: Mutex<Option<LogId>>,
}

impl CommitHint {
    pub(super) fn open(directory: Arc<dyn Directory>) -> io::Result<Self> {
        let id = Mutex::new(read_value(&*directory, FILE_NAME)?.into_valid());
        Ok(Self { directory, id })
    }

    pub fn get_id(&self) -> Option<LogId> {
        *self.id.lock()
    }

    pub(super) fn save(&self, id: LogId) -> io::Result<()> {
        write_value(&*self.directory.open_file(FILE_NAME, true)?, &id)?;
        *self.id.lock() = Some(id);
        Ok(())
    }
}
