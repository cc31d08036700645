//! The masked transactions that production committed on the live tables after each generation.
//!
//! A segment is the file `changes/TIMESTAMP`, where `TIMESTAMP` is its generation's. It holds the
//! transactions that the generation lacks, and its last record names the next segment. A record is
//! its payload's length, the payload's XXH3-64, and the payload: a format version and postcard.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use shadowtee_capture::Timestamp;
use shadowtee_cluster::Generation;
use shadowtee_overlay::PathContext;
use shadowtee_rpc::Client;
use xxhash_rust::xxh3::xxh3_64;

use super::SnapshotStore;
use super::transfer::{CHUNK_BYTES, ChunkRequest, READ_CHUNK, read_chunk};
use crate::error::{DatabaseError, Result};
use crate::{MaskedStatement, run_blocking};

const CHANGES_DIRECTORY: &str = "changes";
const FORMAT_VERSION: u8 = 1;
const HEADER_BYTES: usize = 12;
/// Requests wait for a read, so it is not retried.
const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// One of production's transactions, without its changes of other tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedTransaction {
    /// The cluster time of its commit.
    pub timestamp: Timestamp,
    /// Its changes, in order.
    pub statements: Vec<MaskedStatement>,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Transaction(LoggedTransaction),
    NextSegment(Timestamp),
}

fn get_segment_path(segment: Timestamp) -> PathBuf {
    Path::new(CHANGES_DIRECTORY).join(segment.0.to_string())
}

fn to_error(segment: Timestamp, reason: impl std::fmt::Display) -> DatabaseError {
    DatabaseError::ChangeLog { path: get_segment_path(segment), reason: reason.to_string() }
}

impl SnapshotStore {
    /// Opens the segment of the generation at `segment` for appending, after creating it if needed.
    pub fn open_change_log_writer(&self, segment: Timestamp) -> Result<ChangeLogWriter> {
        let path = self.directory.join(get_segment_path(segment));
        let file = fs::create_dir_all(self.directory.join(CHANGES_DIRECTORY))
            .and_then(|()| File::options().create(true).append(true).open(&path));
        Ok(ChangeLogWriter { segment, file: file.describe_path("open", &path)? })
    }

    /// Returns a reader of the transactions that follow `generation`.
    pub fn open_change_log_reader(&self, generation: &Generation) -> Result<ChangeLogReader> {
        let is_local = self.directory.join(get_segment_path(generation.timestamp)).exists();
        let source = match &generation.server_address {
            _ if is_local => Source::Directory(self.directory.clone()),
            None => Source::Directory(generation.directory.with_file_name("")),
            Some(address) => Source::Server(
                self.create_client(address)
                    .map_err(|error| to_error(generation.timestamp, error))?,
            ),
        };
        let segment = generation.timestamp;
        Ok(ChangeLogReader { source, segment, offset: 0, buffer: BytesMut::new() })
    }

    /// Deletes the segments that precede the generation at `oldest_timestamp`.
    pub fn remove_changes_before(&self, oldest_timestamp: Timestamp) -> Result<()> {
        for path in super::list_directory(&self.directory.join(CHANGES_DIRECTORY))? {
            if super::get_name(&path).parse().is_ok_and(|time| Timestamp(time) < oldest_timestamp) {
                fs::remove_file(&path).describe_path("remove", &path)?;
            }
        }
        Ok(())
    }
}

/// Appends to one segment. After an error it must be dropped, which leaves a valid prefix.
pub struct ChangeLogWriter {
    segment: Timestamp,
    file: File,
}

impl ChangeLogWriter {
    /// The timestamp of the segment's generation.
    pub fn segment(&self) -> Timestamp {
        self.segment
    }

    /// Makes `transaction` visible to readers.
    pub fn append_transaction(&mut self, transaction: LoggedTransaction) -> Result<()> {
        self.append_record(&Record::Transaction(transaction))
    }

    /// Ends the segment, so that its readers continue in `next`.
    pub fn link_to(mut self, next: &Self) -> Result<()> {
        self.append_record(&Record::NextSegment(next.segment))?;
        self.flush()
    }

    /// Flushes the segment to disk.
    pub fn flush(&self) -> Result<()> {
        self.file.sync_all().map_err(|error| to_error(self.segment, error))
    }

    fn append_record(&mut self, record: &Record) -> Result<()> {
        let payload = postcard::to_stdvec(&(FORMAT_VERSION, record))
            .map_err(|error| to_error(self.segment, error))?;
        let mut encoded = Vec::with_capacity(HEADER_BYTES + payload.len());
        encoded.put_u32(payload.len().try_into().map_err(|error| to_error(self.segment, error))?);
        encoded.put_u64(xxh3_64(&payload));
        encoded.put_slice(&payload);
        self.file.write_all(&encoded).map_err(|error| to_error(self.segment, error))
    }
}

enum Source {
    /// A store's directory on this machine.
    Directory(PathBuf),
    Server(Client),
}

/// Returns each transaction that a generation lacks once, in commit order.
pub struct ChangeLogReader {
    source: Source,
    segment: Timestamp,
    /// Where `buffer` ends in the segment.
    offset: u64,
    buffer: BytesMut,
}

impl ChangeLogReader {
    /// Returns about 1 MiB of further transactions at most, or none at the current end of the log.
    /// It can be called again after an error, and never skips a damaged record.
    pub async fn read_transactions(&mut self) -> Result<Vec<LoggedTransaction>> {
        let (mut transactions, mut is_at_end) = (Vec::new(), false);
        loop {
            match self.take_record() {
                Ok(Some(Record::Transaction(transaction))) => transactions.push(transaction),
                Ok(Some(Record::NextSegment(segment))) => {
                    (self.segment, self.offset, is_at_end) = (segment, 0, false);
                    self.buffer.clear();
                }
                _ if !transactions.is_empty() => return Ok(transactions),
                Ok(None) if is_at_end => return Ok(transactions),
                Ok(None) => {
                    let chunk = self.read_chunk().await?;
                    is_at_end = (chunk.len() as u64) < CHUNK_BYTES;
                    self.offset += chunk.len() as u64;
                    self.buffer.extend_from_slice(&chunk);
                }
                Err(reason) => return Err(to_error(self.segment, reason)),
            }
        }
    }

    async fn read_chunk(&self) -> Result<Bytes> {
        let request = ChunkRequest { path: get_segment_path(self.segment), offset: self.offset };
        match &self.source {
            Source::Directory(directory) => {
                let directory = directory.clone();
                let result = run_blocking(move || read_chunk(&directory, &request)).await;
                result.map_err(|error| to_error(self.segment, error))
            }
            Source::Server(client) => {
                let result = client.call(READ_CHUNK, &request, READ_TIMEOUT).await;
                let mut response = result.map_err(|error| to_error(self.segment, error))?;
                Ok(response.payloads.pop().unwrap_or_default())
            }
        }
    }

    /// Removes the first record from the buffer, if it is complete.
    fn take_record(&mut self) -> Result<Option<Record>, String> {
        let Some((mut header, rest)) = self.buffer.split_at_checked(HEADER_BYTES) else {
            return Ok(None);
        };
        let (length, checksum) = (header.get_u32() as usize, header.get_u64());
        let Some(payload) = rest.get(..length) else { return Ok(None) };
        let record = match payload {
            _ if xxh3_64(payload) != checksum => {
                return Err("a record does not match its checksum".into());
            }
            [FORMAT_VERSION, record @ ..] => {
                postcard::from_bytes(record).map_err(|error| error.to_string())?
            }
            _ => return Err(format!("a record does not have format version {FORMAT_VERSION}")),
        };
        self.buffer.advance(HEADER_BYTES + length);
        Ok(Some(record))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use shadowtee_capture::{Fingerprint, GenerationId};

    use super::*;
    use crate::statements::TextParameter;

    fn create_transaction(time: u64, byte_count: usize) -> LoggedTransaction {
        let statement = MaskedStatement { text: "x".repeat(byte_count), ..Default::default() };
        LoggedTransaction { timestamp: Timestamp(time), statements: vec![statement] }
    }

    fn open_reader(store: &SnapshotStore, time: u64) -> ChangeLogReader {
        let generation = Generation {
            id: GenerationId(1),
            timestamp: Timestamp(time),
            fingerprint: Fingerprint::default(),
            directory: store.directory.join("name"),
            server_address: None,
            size_bytes: 0,
        };
        store.open_change_log_reader(&generation).unwrap()
    }

    async fn read_times(reader: &mut ChangeLogReader) -> Vec<u64> {
        let mut times = Vec::new();
        while let transactions @ [_, ..] = &reader.read_transactions().await.unwrap()[..] {
            times.extend(transactions.iter().map(|transaction| transaction.timestamp.0));
        }
        times
    }

    #[tokio::test]
    async fn reads_a_segment_of_format_1() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1");
        let store = SnapshotStore { directory, credentials_directory: None };
        let statement = MaskedStatement {
            text: "UPDATE items SET price = $1, note = $2".into(),
            parameters: vec![TextParameter(Some("7".into())), TextParameter(None)],
            changes_one_row: true,
        };
        let expected = LoggedTransaction { timestamp: Timestamp(21), statements: vec![statement] };
        assert_eq!(open_reader(&store, 10).read_transactions().await.unwrap(), [expected]);
    }

    #[tokio::test]
    async fn reads_across_chunks_and_segments_and_stops_at_a_torn_or_damaged_record() {
        let directory = tempfile::tempdir().unwrap();
        let store =
            SnapshotStore { directory: directory.path().into(), credentials_directory: None };
        let mut first = store.open_change_log_writer(Timestamp(10)).unwrap();
        let mut reader = open_reader(&store, 10);
        assert_eq!(read_times(&mut reader).await, [0; 0]);
        for (time, byte_count) in [(11, 10), (12, 3 << 20), (13, 10)] {
            first.append_transaction(create_transaction(time, byte_count)).unwrap();
        }
        let mut second = store.open_change_log_writer(Timestamp(20)).unwrap();
        first.link_to(&second).unwrap();
        for time in [21, 22, 23] {
            second.append_transaction(create_transaction(time, 10)).unwrap();
        }

        let path = directory.path().join("changes/20");
        let (content, file) = (fs::read(&path).unwrap(), File::create(&path).unwrap());
        file.write_all_at(&content[..content.len() - 1], 0).unwrap();
        assert_eq!(read_times(&mut reader).await, [11, 12, 13, 21, 22]);
        file.write_all_at(&content, 0).unwrap();
        assert_eq!(read_times(&mut reader).await, [23]);

        store.remove_changes_before(Timestamp(20)).unwrap();
        assert!(open_reader(&store, 10).read_transactions().await.is_err());
        file.write_all_at(b"y", content.len() as u64 * 2 / 3 - 5).unwrap();
        let mut reader = open_reader(&store, 20);
        assert_eq!(reader.read_transactions().await.unwrap(), [create_transaction(21, 10)]);
        for _ in 0..2 {
            let error = reader.read_transactions().await.unwrap_err().to_string();
            assert!(error.contains("does not match its checksum"), "{error}");
        }
    }
}
