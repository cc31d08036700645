//! The masked transactions that production committed after each generation.
//!
//! A [`Segment`] is a file in `changes`. It holds the transactions of one database that a generation
//! lacks, and its last record can name the next generation's segment. After a failover, a segment with a
//! higher index continues it. A record is its payload's length, the payload's XXH3-64, and the payload: a
//! format version and postcard.
//!
//! A segment on this machine can grow only while its writer holds a lock on it, or while the file
//! `SEGMENT.paused` says that a stopped follower will continue it. The log ends once the
//! [`ChangeLogUploader`] has sealed the durable copy of a segment that has no successor. It seals none after a
//! [failure of this machine](SnapshotStore::abandon_change_log), which so has the same effect as a crash.

mod abandonment;
mod merge;
mod projection;
mod reader;
mod segment;
mod tail;
#[cfg(test)]
mod tests;
mod upload;
mod writer;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use shadowtee_capture::{ColumnValue, RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_overlay::PathContext;
use xxhash_rust::xxh3::xxh3_64;

pub(super) use self::abandonment::StatementFailures;
pub use self::merge::ChangeLogReader;
pub(super) use self::reader::add_read_method;
pub use self::segment::Segment;
pub use self::tail::{ChangeLogTail, Checkpoint};
pub use self::upload::ChangeLogUploader;
pub(super) use self::upload::UploadProgress;
pub use self::writer::ChangeLogWriter;
use super::{SnapshotStore, get_name, list_directory};
use crate::TriggerName;
use crate::error::{DatabaseError, Result};

pub(super) const CHANGES_DIRECTORY: &str = "changes";
const PAUSED_EXTENSION: &str = "paused";
const FORMAT_VERSION: u8 = 3;
/// Version 2 has the records up to [`Record::NextSegment`].
const MIN_FORMAT_VERSION: u8 = 2;
/// Version 1 has statements for only some tables, which cannot bring an overlay up to date.
const STATEMENT_FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 12;

/// What the change log of a snapshot covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeLogDescription {
    /// The unquoted schema and name of each logged table. For a partitioned one, the root's.
    pub tables: Vec<(String, String)>,
    /// The columns of each of `tables`. Manifests before version 4 lack them.
    #[serde(default)]
    pub columns: Vec<Vec<String>>,
    /// Production's triggers, whose effects the log includes.
    pub triggers: Vec<TriggerName>,
}

impl ChangeLogDescription {
    /// Returns the names of the logged columns of `table`, or none if they are unknown.
    pub(crate) fn get_columns(&self, table: &TableSchema) -> &[String] {
        let index =
            self.tables.iter().position(|it| (&it.0, &it.1) == (&table.schema, &table.name));
        index.and_then(|index| self.columns.get(index)).map_or(&[], Vec::as_slice)
    }
}

/// One of production's transactions. One above 32 MiB is split into consecutive parts with the
/// same `timestamp`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedTransaction {
    /// The cluster time of its commit, or of an earlier commit in the WAL if that is greater.
    pub timestamp: Timestamp,
    /// A bound on the distance between `timestamp` and the cluster time of its commit.
    pub time_error: Duration,
    /// Its changes, in order.
    pub changes: Vec<LoggedChange>,
}

/// One masked change of production.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedChange {
    /// The change as a shadow database's change stream would report it, with whole old and new rows.
    pub row: RowChange,
    /// The indexes of large values that an update did not change. They are `None` in both rows.
    pub unchanged_columns: Vec<u16>,
}

/// The result of [`ChangeLogReader::read_batch`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangeLogBatch {
    /// In commit order.
    pub transactions: Vec<LoggedTransaction>,
    /// Every commit that was visible by this cluster time has been returned, and each later
    /// transaction has a greater `timestamp`.
    pub complete_through: Timestamp,
    /// Nothing follows for this generation.
    pub has_ended: bool,
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// Gives `index` a meaning for the records that follow.
    Table {
        index: usize,
        table: TableSchema,
    },
    /// `changes` is a `Vec<StoredChange>` in postcard.
    Transaction {
        timestamp: Timestamp,
        time_error: Duration,
        changes: Bytes,
    },
    CompleteThrough(Timestamp),
    NextSegment(Timestamp),
    /// Starts a segment with the epoch of its writer.
    Epoch(u64),
    /// The records that follow continue the log after this many `Transaction` records of the generation.
    Continuation {
        transaction_count: u64,
    },
    Context(Bytes),
    Checkpoint(Bytes),
    /// SQL that has changed the follower's schema. An empty one precedes transactions that another writer may
    /// not have logged alike.
    Migration(String),
}

/// `Values` is a list of [`ColumnValue`]s.
#[derive(Serialize, Deserialize)]
struct StoredChange<Values = Vec<ColumnValue>> {
    table_index: usize,
    operation: RowOperation,
    old_values: Values,
    new_values: Values,
    unchanged_columns: Vec<u16>,
}

impl Record {
    fn encode(&self, output: &mut Vec<u8>) -> Result<(), String> {
        let payload =
            postcard::to_stdvec(&(FORMAT_VERSION, self)).map_err(|error| error.to_string())?;
        output.put_u32(u32::try_from(payload.len()).map_err(|error| error.to_string())?);
        output.put_u64(xxh3_64(&payload));
        output.put_slice(&payload);
        Ok(())
    }
}

/// Removes the first record's payload from `buffer`, if it is complete.
fn take_payload(buffer: &mut BytesMut) -> Result<Option<Bytes>, String> {
    let Some((mut header, rest)) = buffer.split_at_checked(HEADER_BYTES) else { return Ok(None) };
    let (length, checksum) = (header.get_u32() as usize, header.get_u64());
    let Some(payload) = rest.get(..length) else { return Ok(None) };
    if xxh3_64(payload) != checksum {
        return Err("a record does not match its checksum".into());
    }
    buffer.advance(HEADER_BYTES);
    Ok(Some(buffer.split_to(length).freeze()))
}

fn to_error(segment: &Segment, reason: impl std::fmt::Display) -> DatabaseError {
    DatabaseError::ChangeLog { path: segment.get_path(), reason: reason.to_string() }
}

impl SnapshotStore {
    /// Deletes the segments that precede the generation at `oldest_timestamp`.
    pub fn remove_changes_before(&self, oldest_timestamp: Timestamp) -> Result<()> {
        self.remove_segments(|segment| segment.timestamp < oldest_timestamp)
    }

    /// Returns the first segment of this store's database for the generation at `timestamp`.
    pub fn get_first_segment(&self, timestamp: Timestamp) -> Segment {
        Segment { timestamp, index: 0, database: self.database.clone() }
    }

    pub(super) fn remove_segments(&self, is_removed: impl Fn(&Segment) -> bool) -> Result<()> {
        self.remove_change_files(|name| {
            let stem = name.split_once('.').map_or(name, |parts| parts.0);
            Segment::parse(stem).is_some_and(|segment| is_removed(&segment))
        })
    }

    /// Whether a follower may continue `segment`.
    pub fn is_segment_paused(&self, segment: &Segment) -> bool {
        self.directory.join(segment.get_path()).with_extension(PAUSED_EXTENSION).exists()
    }

    /// Ends every segment of this store's database that a stopped follower was to continue.
    pub fn end_paused_changes(&self) -> Result<()> {
        self.remove_change_files(|name| {
            let stem = name.strip_suffix(PAUSED_EXTENSION).and_then(|it| it.strip_suffix('.'));
            stem.and_then(Segment::parse).is_some_and(|it| it.database == self.database)
        })
    }

    fn remove_change_files(&self, is_removed: impl Fn(&str) -> bool) -> Result<()> {
        for path in list_directory(&self.directory.join(CHANGES_DIRECTORY))? {
            if is_removed(get_name(&path)) {
                // `snapshot remove` and the snapshot node can delete the same file.
                match fs::remove_file(&path) {
                    Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                    result => result.describe_path("remove", &path)?,
                }
            }
        }
        Ok(())
    }
}
