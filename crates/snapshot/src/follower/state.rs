//! What a follower needs to continue, in its state file and in the checkpoints of its change log.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_database::replication::WalIdentity;
use shadowtee_database::{Checkpoint, Programs, Segment, SnapshotStore};
use shadowtee_overlay::PathContext;

use super::applier::AppliedState;
use super::flush_path;
use super::history::SchemaHistory;
use super::slot_records::SlotRecord;
use super::table_versions::TableVersions;
use crate::SnapshotBuilder;
use crate::build::SchemaObjects;
use crate::error::Result;
use crate::schema::QualifiedName;

/// Exists only while the cluster is cleanly stopped and on disk.
const STATE_FILE: &str = "state.json";
pub(super) const STATE_FORMAT_VERSION: u32 = 6;
/// From this version, each check, default and `NOT NULL` is an entry of `objects`.
pub(super) const MIN_OBJECTS_VERSION: u32 = 6;

/// What identifies the content of one of the follower's databases.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct State {
    pub(super) format_version: u32,
    pub(super) fingerprint: Fingerprint,
    pub(super) major_version: u32,
    /// Of production's schema, roles and parameters.
    pub(super) definition_digest: u64,
    /// The file node of each copied table. A rewrite changes it, and is not in the WAL stream.
    pub(super) file_nodes: BTreeMap<u32, u32>,
    /// Versions 1 and 2 lack it.
    #[serde(default)]
    pub(super) table_versions: TableVersions,
    pub(super) settings: BTreeMap<String, String>,
    /// Version 1 lacks it.
    pub(super) wal_identity: Option<WalIdentity>,
    /// Current only in the file.
    pub(super) applied: AppliedState,
    /// Where the change log continues. Present only in a file, from version 2.
    pub(super) log_segment: Option<Timestamp>,
    /// The index of that segment. Versions 1 to 3 lack it.
    #[serde(default)]
    pub(super) log_segment_index: u64,
    /// In the file, the states of the cluster's further databases, by name. Versions 1 to 3 lack it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) further_states: BTreeMap<String, State>,
    /// What `definition_digest` consists of. Versions 1 to 3 lack it, and the fields that follow.
    pub(super) objects: Option<SchemaObjects>,
    /// Of the names and types of the tables and columns.
    pub(super) layout_digest: Option<u64>,
    #[serde(default)]
    pub(super) history: SchemaHistory,
    /// The slots that the node may have in production, of all databases. Versions 1 to 4 lack it.
    #[serde(default)]
    pub(super) slot_records: Vec<SlotRecord>,
}

impl State {
    /// Returns the state of each of `databases` in the file in `directory`, if it has exactly those.
    pub(super) fn read_file(directory: &Path, databases: &[SnapshotBuilder]) -> Option<Vec<Self>> {
        let mut first = Self::read_first(directory)?;
        let further_states = std::mem::take(&mut first.further_states);
        let names = databases[1..].iter().filter_map(|builder| builder.config.name.as_ref());
        names
            .eq(further_states.keys())
            .then(|| [first].into_iter().chain(further_states.into_values()).collect())
    }

    /// Returns the state of the first database in the file in `directory`.
    pub(super) fn read_first(directory: &Path) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(directory.join(STATE_FILE)).ok()?).ok()
    }

    pub(super) fn remove_file(directory: &Path) -> Result<()> {
        let path = directory.join(STATE_FILE);
        match std::fs::remove_file(&path).and_then(|()| flush_path(directory)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => Ok(result.describe_path("remove", &path)?),
        }
    }

    /// Flushes `directory`, and then adds the file.
    pub(super) fn write_file(&self, directory: &Path) -> Result<()> {
        shadowtee_overlay::flush_directory(directory)?;
        let (path, encoded) = (directory.join(STATE_FILE), self.encode());
        let result = std::fs::write(&path, encoded).and_then(|()| flush_path(&path));
        Ok(result.describe_path("write", &path)?)
    }

    pub(super) fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a state is valid JSON").into()
    }

    pub(super) fn from_checkpoint(checkpoint: &Checkpoint) -> Option<Self> {
        let context: Self = serde_json::from_slice(&checkpoint.context).ok()?;
        Some(Self { applied: AppliedState::decode(&checkpoint.progress)?, ..context })
    }

    pub(super) fn get_log_segment(&self, store: &SnapshotStore) -> Option<Segment> {
        Some(Segment {
            index: self.log_segment_index,
            ..store.get_first_segment(self.log_segment?)
        })
    }

    /// Lists the tables that it has, or has had since its load.
    pub(super) fn list_table_names(&self) -> Vec<QualifiedName> {
        let tables = self.objects.iter().flat_map(|objects| objects.tables.values());
        let names = tables.map(|table| &table.name).chain(&self.history.ignored_names);
        names.cloned().map(|(schema, name)| QualifiedName { schema, name }).collect()
    }

    /// Whether `builder` can continue from this state, while production has `table_versions`.
    pub(super) fn is_resumable(
        &self,
        builder: &SnapshotBuilder,
        programs: &Programs,
        table_versions: &TableVersions,
    ) -> bool {
        (1..=STATE_FORMAT_VERSION).contains(&self.format_version)
            && !self.applied.is_uncertain
            && (self.objects.is_some() || self.table_versions == *table_versions)
            && (self.fingerprint, self.major_version)
                == (builder.masker.fingerprint(), programs.major_version)
    }
}
