//! The snapshot file: a header, then for each key a little-endian `u32` length and a postcard record.

use std::fs::File;
use std::hash::{Hash, Hasher};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use shadowtee_overlay::PathContext;
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Entry, Key, Result};

/// It ends with the format's version.
const HEADER: &[u8] = b"shadowtee redis snapshot 1\n";
const LENGTH_BYTES: usize = size_of::<u32>();

/// Writes a snapshot file. Of two entries with one key, the later one counts.
pub struct SnapshotWriter {
    path: PathBuf,
    file: BufWriter<File>,
}

impl SnapshotWriter {
    /// Creates the file at `path`, which must not exist.
    pub fn create(path: &Path) -> Result<Self> {
        let mut file = BufWriter::new(File::create_new(path).describe_path("create", path)?);
        file.write_all(HEADER).describe_path("write", path)?;
        Ok(Self { path: path.into(), file })
    }

    /// Appends a masked `entry`.
    pub fn write_entry(&mut self, key: &Key, entry: &Entry) -> Result<()> {
        let mut write_record = || {
            let record = postcard::to_stdvec(&(key, entry)).map_err(io::Error::other)?;
            let length = u32::try_from(record.len()).map_err(io::Error::other)?;
            self.file.write_all(&length.to_le_bytes())?;
            self.file.write_all(&record)
        };
        Ok(write_record().describe_path("write", &self.path)?)
    }

    /// Writes what is still buffered.
    pub fn finish(mut self) -> Result<()> {
        Ok(self.file.flush().describe_path("write", &self.path)?)
    }
}

/// A snapshot file with an index in memory, of 24 bytes for each key and 16 more for each expiry.
pub struct SnapshotFile {
    path: PathBuf,
    file: File,
    /// The hash of each key and the offset of its record, sorted.
    offsets_by_hash: Vec<([u64; 2], u64)>,
    /// Each expiry time and the offset of its record, sorted.
    offsets_by_expiry: Vec<(u64, u64)>,
}

fn hash_key(key: &Key) -> [u64; 2] {
    let mut hasher = Xxh3Default::new();
    key.hash(&mut hasher);
    [hasher.finish(), (hasher.digest128() >> 64) as u64]
}

fn decode_record(record: &[u8]) -> io::Result<(Key, Entry)> {
    postcard::from_bytes(record).map_err(io::Error::other)
}

impl SnapshotFile {
    /// Reads the whole file at `path` to index it.
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self::read_index(path).describe_path("read", path)?)
    }

    fn read_index(path: &Path) -> io::Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let mut record = Vec::new();
        reader.by_ref().take(HEADER.len() as u64).read_to_end(&mut record)?;
        if record != HEADER {
            return Err(io::Error::other("it is not a Redis snapshot of format version 1"));
        }
        let (mut offset, mut records) = (HEADER.len() as u64, Vec::new());
        while !reader.fill_buf()?.is_empty() {
            let mut length = [0; LENGTH_BYTES];
            reader.read_exact(&mut length)?;
            record.clear();
            reader.by_ref().take(u32::from_le_bytes(length).into()).read_to_end(&mut record)?;
            let (key, entry) = decode_record(&record)?;
            records.push((hash_key(&key), std::cmp::Reverse(offset), entry.expires_at_ms));
            offset += (LENGTH_BYTES + record.len()) as u64;
        }
        records.sort_unstable();
        records.dedup_by_key(|record| record.0);
        let expiries = records.iter().filter_map(|(_, offset, time)| Some(((*time)?, offset.0)));
        let mut offsets_by_expiry = Vec::from_iter(expiries);
        offsets_by_expiry.sort_unstable();
        let offsets_by_hash = records.iter().map(|(hash, offset, _)| (*hash, offset.0)).collect();
        let file = reader.into_inner();
        Ok(Self { path: path.into(), file, offsets_by_hash, offsets_by_expiry })
    }

    fn read_record(&self, offset: u64) -> Result<(Key, Entry)> {
        let read = || {
            let mut length = [0; LENGTH_BYTES];
            self.file.read_exact_at(&mut length, offset)?;
            let mut record = vec![0; u32::from_le_bytes(length) as usize];
            self.file.read_exact_at(&mut record, offset + LENGTH_BYTES as u64)?;
            decode_record(&record)
        };
        Ok(read().describe_path("read", &self.path)?)
    }

    /// Returns the entry of `key`, expired or not.
    pub fn read_entry(&self, key: &Key) -> Result<Option<Entry>> {
        let index = self.offsets_by_hash.binary_search_by_key(&hash_key(key), |found| found.0);
        index.ok().map(|index| Ok(self.read_record(self.offsets_by_hash[index].1)?.1)).transpose()
    }

    /// Iterates over all entries, in the order of the file.
    pub fn read_entries(&self) -> impl Iterator<Item = Result<(Key, Entry)>> {
        let mut offsets = Vec::from_iter(self.offsets_by_hash.iter().map(|found| found.1));
        offsets.sort_unstable();
        offsets.into_iter().map(|offset| self.read_record(offset))
    }

    /// Iterates over the entries whose `expires_at_ms` is in `range`.
    pub fn read_expiring_entries(
        &self,
        range: std::ops::RangeInclusive<u64>,
    ) -> impl Iterator<Item = Result<(Key, Entry)>> {
        let start = self.offsets_by_expiry.partition_point(|found| found.0 < *range.start());
        let later = self.offsets_by_expiry[start..].iter();
        later
            .take_while(move |found| found.0 <= *range.end())
            .map(|found| self.read_record(found.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Value;

    fn build_record(name: &'static str, content: &'static str, expires_at_ms: u64) -> (Key, Entry) {
        let (value, expires_at_ms) = (Value::String(content.into()), Some(expires_at_ms));
        (Key { database_index: 2, name: name.into() }, Entry::new(value, expires_at_ms))
    }

    #[test]
    fn the_last_entry_of_a_key_counts_and_the_format_is_stable() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let records =
            [build_record("a", "x", 5), build_record("b", "y", 7), build_record("a", "z", 9)];
        let mut writer = SnapshotWriter::create(&path).unwrap();
        records.iter().for_each(|(key, entry)| writer.write_entry(key, entry).unwrap());
        writer.finish().unwrap();
        let content = std::fs::read(&path).unwrap();
        assert!(content.starts_with(&[HEADER, b"\x08\0\0\0\x02\x01a\0\x01x\x01\x05"].concat()));

        let file = SnapshotFile::open(&path).unwrap();
        assert_eq!(file.read_entry(&records[0].0).unwrap().as_ref(), Some(&records[2].1));
        assert_eq!(file.read_entry(&Key { database_index: 0, name: "a".into() }).unwrap(), None);
        assert_eq!(Vec::from_iter(file.read_entries().flatten()), records[1..]);
        assert_eq!(Vec::from_iter(file.read_expiring_entries(5..=7).flatten()), records[1..2]);

        std::fs::write(&path, &content[..content.len() - 1]).unwrap();
        assert!(SnapshotFile::open(&path).is_err());
    }
}
