//! The append-only record of an overlay's metadata.
//!
//! A frame is a little-endian `u16` length, a `u32` checksum and a `postcard` value. The first frame
//! is the header. Nothing is flushed to disk, so a journal outlives its process but not its boot.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::Path;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::tree::Inode;

const FILE_NAME: &str = "journal";
const FORMAT_VERSION: u32 = 1;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const FRAME_HEADER_BYTES: usize = 6;

#[derive(Serialize, Deserialize)]
struct Header {
    format_version: u32,
    boot_id: String,
    image_digest: u64,
}

/// A name in a directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EntryName {
    pub(super) parent: Inode,
    pub(super) name: OsString,
}

/// A change of the directory tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum TreeChange {
    /// The new node has the next inode number.
    Create {
        entry: EntryName,
        is_directory: bool,
    },
    Remove {
        entry: EntryName,
    },
    Rename {
        source: EntryName,
        target: EntryName,
    },
}

/// A change of one file's metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ContentChange {
    /// The file has a sparse file of its own, which gives its length.
    Materialize,
    /// These blocks are in the file's own sparse file.
    CopyBlocks(Range<u64>),
    /// The file was truncated, so only this many bytes of the image's file remain visible.
    LimitLower(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Record {
    Tree(TreeChange),
    Content(Inode, ContentChange),
}

pub(super) struct Journal {
    /// `None` after a failed write, since recovery would ignore whatever follows a partial frame.
    file: Mutex<Option<File>>,
}

impl Journal {
    pub(super) fn create(directory: &Path, image_digest: u64) -> io::Result<Self> {
        let mut file =
            File::options().append(true).create_new(true).open(directory.join(FILE_NAME))?;
        let boot_id = std::fs::read_to_string(BOOT_ID_PATH)?;
        file.write_all(&encode_frame(&Header {
            format_version: FORMAT_VERSION,
            boot_id,
            image_digest,
        })?)?;
        Ok(Self { file: Mutex::new(Some(file)) })
    }

    /// Opens an existing journal and returns its records.
    pub(super) fn open(directory: &Path, image_digest: u64) -> io::Result<(Self, Vec<Record>)> {
        let mut file = File::options().read(true).append(true).open(directory.join(FILE_NAME))?;
        let mut encoded = Vec::new();
        file.read_to_end(&mut encoded)?;
        let mut remaining = encoded.as_slice();
        let header: Option<Header> = take_frame(&mut remaining)?;
        let header = header.filter(|header| header.format_version == FORMAT_VERSION);
        let header = header.ok_or_else(|| {
            io::Error::other(format!("its journal is not of format version {FORMAT_VERSION}"))
        })?;
        if header.boot_id != std::fs::read_to_string(BOOT_ID_PATH)? {
            return Err(io::Error::other("the host has restarted, so writes may be missing"));
        }
        if header.image_digest != image_digest {
            return Err(io::Error::other("it belongs to another image"));
        }
        let records = std::iter::from_fn(|| take_frame(&mut remaining).transpose())
            .collect::<io::Result<_>>()?;
        file.set_len((encoded.len() - remaining.len()) as u64)?;
        Ok((Self { file: Mutex::new(Some(file)) }, records))
    }

    pub(super) fn append(&self, record: &Record) -> io::Result<()> {
        let frame = encode_frame(record)?;
        let mut slot = self.file.lock();
        let mut file = slot.take().ok_or_else(|| io::Error::other("the journal has failed"))?;
        file.write_all(&frame)?;
        *slot = Some(file);
        Ok(())
    }
}

fn encode_frame(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let body = postcard::to_stdvec(value).map_err(io::Error::other)?;
    let length = u16::try_from(body.len()).map_err(io::Error::other)?;
    Ok([&length.to_le_bytes()[..], &compute_checksum(&body), &body].concat())
}

fn compute_checksum(body: &[u8]) -> [u8; 4] {
    (xxh3_64(body) as u32).to_le_bytes()
}

/// Returns `None` at the end, which a kill can leave in the middle of a frame.
fn take_frame<T: DeserializeOwned>(remaining: &mut &[u8]) -> io::Result<Option<T>> {
    let Some((header, rest)) = remaining.split_first_chunk::<FRAME_HEADER_BYTES>() else {
        return Ok(None);
    };
    let length = u16::from_le_bytes([header[0], header[1]]);
    let Some((body, rest)) = rest.split_at_checked(length.into()) else { return Ok(None) };
    if header[2..] != compute_checksum(body) {
        return Err(io::Error::other("its journal is corrupt"));
    }
    *remaining = rest;
    postcard::from_bytes(body).map(Some).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_torn_tail_and_refuses_other_damage() {
        let directory = tempfile::tempdir().unwrap();
        let (directory, path) = (directory.path(), directory.path().join(FILE_NAME));
        let record = Record::Content(2, ContentChange::CopyBlocks(3..5));
        let journal = Journal::create(directory, 7).unwrap();
        (0..2).for_each(|_| journal.append(&record).unwrap());
        let mut encoded = std::fs::read(&path).unwrap();

        std::fs::write(&path, &encoded[..encoded.len() - 1]).unwrap();
        let (journal, records) = Journal::open(directory, 7).unwrap();
        assert_eq!(records, std::slice::from_ref(&record));
        journal.append(&record).unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), encoded);

        let get_error = |digest| Journal::open(directory, digest).err().unwrap().to_string();
        assert_eq!(get_error(8), "it belongs to another image");
        *encoded.last_mut().unwrap() ^= 1;
        std::fs::write(&path, encoded).unwrap();
        assert_eq!(get_error(7), "its journal is corrupt");
        let header =
            Header { format_version: FORMAT_VERSION, boot_id: "other".into(), image_digest: 7 };
        std::fs::write(&path, encode_frame(&header).unwrap()).unwrap();
        assert!(get_error(7).starts_with("the host has restarted"));
    }
}
