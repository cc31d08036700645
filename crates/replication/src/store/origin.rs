//! Records which group a replica has belonged to.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::envelope::{read_value, write_value};
use super::marker::claim_marker;
use crate::disk::{Directory, Disk};

/// Beside the groups' directories. It has an empty file for each group that has had entries here, and
/// so outlasts the loss of a group's directory. No group's name has a period.
const FORMED_DIRECTORY_NAME: &str = "groups.formed";
const INCARNATION_FILE_NAME: &str = "incarnation";

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Origin {
    pub has_formed: bool,
    /// A copy of the state machine's, which after a restart lacks it until a leader is known.
    pub incarnation: Option<u64>,
}

pub(super) struct OriginFiles {
    disk: Arc<dyn Disk>,
    directory: Arc<dyn Directory>,
    formed_directory: Arc<dyn Directory>,
    group: String,
    node_id: u64,
    stored: Mutex<Origin>,
}

impl OriginFiles {
    /// Reads the files, and claims the marker. It changes no file of the group.
    pub fn open(
        disk: Arc<dyn Disk>,
        directory: Arc<dyn Directory>,
        group: &str,
        node_id: u64,
    ) -> io::Result<Self> {
        let formed_directory = disk.open_directory(FORMED_DIRECTORY_NAME)?;
        let has_formed = formed_directory.list_files()?.iter().any(|name| name == group);
        let incarnation = read_value(&*directory, INCARNATION_FILE_NAME)?.into_valid();
        incarnation.inspect(|value| claim_marker(&*disk, group, node_id, *value));
        let stored = Mutex::new(Origin { has_formed, incarnation });
        Ok(Self { disk, directory, formed_directory, group: group.into(), node_id, stored })
    }

    pub fn get_origin(&self) -> Origin {
        *self.stored.lock()
    }

    /// Records that the group has formed.
    pub fn save(&self, incarnation: Option<u64>) -> io::Result<()> {
        if let Some(value) = incarnation {
            claim_marker(&*self.disk, &self.group, self.node_id, value);
            let file = self.directory.open_file(INCARNATION_FILE_NAME, true)?;
            write_value(&*file, &value)?;
            file.sync()?;
            self.directory.sync()?;
        }
        self.formed_directory.open_file(&self.group, true)?;
        self.formed_directory.sync()?;
        *self.stored.lock() = Origin { has_formed: true, incarnation };
        Ok(())
    }
}
