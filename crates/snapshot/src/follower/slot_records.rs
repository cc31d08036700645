//! Remembers which server has the replication slot, so that a change of `source_url` leaves none behind.
//!
//! A record is the file `.slot-HASH` in the snapshot store. It has no credentials. The change log's checkpoints
//! pass the records to the node that takes over.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use shadowtee_config::DatabaseConfig;
use shadowtee_database::SnapshotStore;
use shadowtee_database::replication::WalIdentity;
use shadowtee_overlay::PathContext;
use xxhash_rust::xxh3::xxh3_64;

use super::{confirmation, flush_path, slot};
use crate::error::{Result, SnapshotError};
use crate::source::SourceLocation;
use crate::{Source, list_source_servers};

const RECORD_PREFIX: &str = ".slot-";
const TEMPORARY_PREFIX: &str = ".slot.new-";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SlotRecord {
    format_version: u32,
    slot_name: String,
    location: SourceLocation,
    /// The server's system identifier.
    system: Option<String>,
}

fn get_record_path(store: &SnapshotStore, location: &SourceLocation, slot_name: &str) -> PathBuf {
    let hash = xxh3_64(format!("{location} {slot_name}").as_bytes());
    store.directory().join(format!("{RECORD_PREFIX}{hash:016x}"))
}

/// Records, durably, that the source of `config` may have its slot.
pub(super) fn add_record(
    store: &SnapshotStore,
    config: &DatabaseConfig,
    identity: &Option<WalIdentity>,
) -> Result<()> {
    let system = identity.as_ref().map(|identity| identity.system.clone());
    let (slot_name, location) =
        (config.snapshot.slot_name.clone(), Source::new(config)?.get_location());
    store.create_slot_marker(&slot_name)?;
    write_record(store, &SlotRecord { format_version: FORMAT_VERSION, slot_name, location, system })
}

pub(super) fn write_record(store: &SnapshotStore, record: &SlotRecord) -> Result<()> {
    let SlotRecord { slot_name, location, .. } = record;
    let (path, temporary_path) = (
        get_record_path(store, location, slot_name),
        store.directory().join(format!("{TEMPORARY_PREFIX}{slot_name}")),
    );
    let write = || {
        fs::write(&temporary_path, serde_json::to_vec(record)?)?;
        flush_path(&temporary_path)?;
        fs::rename(&temporary_path, &path).and_then(|()| flush_path(store.directory()))
    };
    Ok(write().describe_path("write", &path)?)
}

fn list_record_paths(store: &SnapshotStore) -> Vec<PathBuf> {
    let entries = fs::read_dir(store.directory()).into_iter().flatten().flatten();
    let records = entries.filter(|it| it.file_name().to_string_lossy().starts_with(RECORD_PREFIX));
    records.map(|entry| entry.path()).collect()
}

fn read_record(path: &Path) -> Result<SlotRecord> {
    let record = fs::read(path).and_then(|encoded| match serde_json::from_slice(&encoded)? {
        record @ SlotRecord { format_version: FORMAT_VERSION, .. } => Ok(record),
        _ => Err(std::io::Error::other(format!("its format version is not {FORMAT_VERSION}"))),
    });
    Ok(record.describe_path("read", path)?)
}

/// Omits a record that cannot be read, which [`drop_former_slots`] reports.
pub(super) fn list_records(store: &SnapshotStore) -> Vec<SlotRecord> {
    list_record_paths(store).iter().filter_map(|path| read_record(path).ok()).collect()
}

/// Deletes the records of the slot of the database in `config`.
pub(crate) fn forget_slot(store: &SnapshotStore, config: &DatabaseConfig) -> Result<()> {
    let location = Source::new(config)?.get_location();
    remove_record(&get_record_path(store, &location, &store.read_slot_name(config)?))?;
    confirmation::forget_position(store);
    Ok(store.remove_slot_marker()?)
}

pub(super) fn remove_record(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => Ok(result.describe_path("remove", path)?),
    }
}

/// Drops the slots that the followers of `store` have created, and that no database of `config` uses.
pub async fn drop_former_slots(config: &DatabaseConfig, store: &SnapshotStore) -> Result<()> {
    let databases = list_source_servers(config).concat();
    let get_path = |config: &DatabaseConfig| {
        let location = Source::new(config).ok()?.get_location();
        Some(get_record_path(store, &location, &config.snapshot.slot_name))
    };
    let (current_paths, mut result) =
        (Vec::from_iter(databases.iter().filter_map(get_path)), Ok(()));
    for path in list_record_paths(store).into_iter().filter(|it| !current_paths.contains(it)) {
        result = result.and(drop_former_slot(&databases, path).await);
    }
    result
}

async fn drop_former_slot(databases: &[DatabaseConfig], path: PathBuf) -> Result<()> {
    let SlotRecord { slot_name, location, system, .. } = read_record(&path)?;
    let result = slot::drop_unused_slot(databases, &location, system.as_deref(), &slot_name).await;
    result.map_err(|error| {
        SnapshotError::Refused(format!(
            "{location} may still have the replication slot {slot_name}, which retains WAL. Drop it \
             there unless that server is gone, and then delete {}: {error}",
            path.display()
        ))
    })?;
    remove_record(&path)
}
