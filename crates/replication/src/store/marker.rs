//! A copy, in volatile storage, of the position that a replica has promised to its peers.
//!
//! An old disk is locally indistinguishable from a current one. After a process restart the marker
//! tells them apart, so the replica need not wait for its peers. After a reboot there is no marker.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::envelope::{read_value, write_value};
use crate::disk::{Directory, Disk, File};
use crate::types::LogId;

/// What is durable on a replica's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub last_id: Option<LogId>,
}

pub(super) struct Marker {
    directory: Option<Arc<dyn Directory>>,
    name: String,
    /// Set once the disk is known to be current.
    file: Option<Arc<dyn File>>,
}

fn get_file_name(group: &str) -> String {
    format!("{group}.marker")
}

/// Removes the markers of the other directories that this node has used for the group, and this
/// directory's marker if it describes another node or incarnation.
pub(super) fn claim_marker(disk: &dyn Disk, group: &str, node_id: u64, incarnation: u64) {
    let owner = format!("{node_id:016x} {incarnation:016x}");
    if let Err(error) = disk.claim_volatile_file(&get_file_name(group), &owner) {
        tracing::warn!(%error, group, "cannot record the owner of the restart marker");
    }
}

impl Marker {
    pub fn new(directory: Option<Arc<dyn Directory>>, group: &str) -> Self {
        Self { directory, name: get_file_name(group), file: None }
    }

    pub fn read_position(&self) -> Option<Position> {
        read_value(self.directory.as_deref()?, &self.name).ok()?.into_valid()
    }

    /// Starts to track `position`.
    pub fn enable(&mut self, position: Position) {
        self.file = self.directory.as_ref().and_then(|root| root.open_file(&self.name, true).ok());
        self.update(position);
    }

    /// Records `position`, which must be durable and not yet acknowledged.
    pub fn update(&mut self, position: Position) {
        if self.file.as_deref().is_some_and(|file| write_value(file, &position).is_err()) {
            self.remove();
        }
    }

    pub fn remove(&mut self) {
        self.file = None;
        if let Some(directory) = &self.directory {
            let _ = directory.remove_file(&self.name);
        }
    }
}
