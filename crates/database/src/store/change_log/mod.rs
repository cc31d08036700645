//! The masked transactions that production committed after each generation.
//!
//! A segment is the file `changes/TIMESTAMP`, where `TIMESTAMP` is its generation's. It holds the
//! transactions that the generation lacks, and its last record can name the next segment. A record
//! is its payload's length, the payload's XXH3-64, and the payload: a format version and postcard.
//!
//! A segment can grow only while its writer holds a lock on it, or while the file
//! `changes/TIMESTAMP.paused` says that a stopped follower will continue it. So whatever ends the
//! writer, a crash included, ends the log.

mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use shadowtee_capture::{ColumnValue, RowChange, RowOperation, TableSchema, Timestamp};
use shadowtee_overlay::PathContext;
use xxhash_rust::xxh3::xxh3_64;

pub use self::reader::ChangeLogReader;
pub(super) use self::reader::add_read_method;
pub use self::writer::ChangeLogWriter;
use super::{SnapshotStore, get_name, list_directory};
use crate::TriggerName;
use crate::error::{DatabaseError, Result};

pub(super) const CHANGES_DIRECTORY: &str = "changes";
const PAUSED_EXTENSION: &str = "paused";
const FORMAT_VERSION: u8 = 2;
/// Version 1 has statements for only some tables, which cannot bring an overlay up to date.
const STATEMENT_FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 12;

/// What the change log of a snapshot covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeLogDescription {
    /// The unquoted schema and name of each logged table. For a partitioned one, the root's.
    pub tables: Vec<(String, String)>,
    /// Production's triggers, whose effects the log includes.
    pub triggers: Vec<TriggerName>,
}

/// One of production's transactions. One of several MiB is split into consecutive parts with the
/// same `timestamp`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedTransaction {
    /// The cluster time of its commit, or of an earlier commit in the WAL if that is greater.
    pub timestamp: Timestamp,
    /// A bound on the error in the offset between production's clock and cluster time.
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

fn get_segment_path(segment: Timestamp) -> PathBuf {
    Path::new(CHANGES_DIRECTORY).join(segment.0.to_string())
}

fn to_error(segment: Timestamp, reason: impl std::fmt::Display) -> DatabaseError {
    DatabaseError::ChangeLog { path: get_segment_path(segment), reason: reason.to_string() }
}

impl SnapshotStore {
    /// Deletes the segments that precede the generation at `oldest_timestamp`.
    pub fn remove_changes_before(&self, oldest_timestamp: Timestamp) -> Result<()> {
        self.remove_change_files(|name| {
            name.parse().is_ok_and(|time| Timestamp(time) < oldest_timestamp)
        })
    }

    /// Deletes the segment of the generation at `timestamp`.
    pub(super) fn remove_segment(&self, timestamp: Timestamp) -> Result<()> {
        self.remove_change_files(|name| name.split('.').next() == Some(&timestamp.0.to_string()))
    }

    /// Ends every segment that a stopped follower was to continue.
    pub fn end_paused_changes(&self) -> Result<()> {
        self.remove_change_files(|name| name.ends_with(PAUSED_EXTENSION))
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
