//! Small files that hold one postcard value.
//!
//! | Bytes | Field |
//! |---|---|
//! | 0..4 | CRC-32C of everything after it |
//! | 4..8 | format version |
//! | 8..12 | length of the value |
//! | 12.. | the value, then zero padding that the checksum does not cover |

use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::Buf;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::compute_checksum;
use crate::disk::{Directory, File};

const FORMAT_VERSION: u32 = 1;
const HEADER_BYTES: usize = 12;

/// Short values are padded to one length, so that overwriting one needs no new disk space.
const MIN_FILE_BYTES: usize = 128;

pub(super) enum Stored<T> {
    Absent,
    Corrupt,
    Valid(T),
}

impl<T> Stored<T> {
    pub fn into_valid(self) -> Option<T> {
        match self {
            Self::Valid(value) => Some(value),
            _ => None,
        }
    }
}

/// A file, and the value that is durable in it.
pub(super) struct SyncedValue<T> {
    pub file: Arc<dyn File>,
    pub value: T,
}

impl<T: PartialEq + Serialize> SyncedValue<T> {
    /// Makes `value` durable, unless it is already.
    pub fn update(&mut self, value: T) -> io::Result<()> {
        if value != self.value {
            // The caller has completed its operation, so no error may look retryable.
            write_value(&*self.file, &value).map_err(io::Error::other)?;
            self.file.sync()?;
            self.value = value;
        }
        Ok(())
    }
}

pub(super) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![0; HEADER_BYTES]).expect("serializable value");
    let length = (bytes.len() - HEADER_BYTES) as u32;
    bytes[4..8].copy_from_slice(&FORMAT_VERSION.to_le_bytes());
    bytes[8..12].copy_from_slice(&length.to_le_bytes());
    let checksum = compute_checksum(&[&bytes[4..]]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    bytes.resize(bytes.len().max(MIN_FILE_BYTES), 0);
    bytes
}

/// Overwrites the value in `file`, without syncing it.
pub(super) fn write_value(file: &dyn File, value: &impl Serialize) -> io::Result<()> {
    file.write_at(0, &mut [IoSlice::new(&encode_value(value))])
}

/// Reads the file `name`. An intact file of another format version is an error.
pub(super) fn read_value<T: DeserializeOwned>(
    directory: &dyn Directory,
    name: &str,
) -> io::Result<Stored<T>> {
    let file = match directory.open_file(name, false) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Stored::Absent),
        result => result?,
    };
    let bytes = match file.get_length()? as usize {
        0 => return Ok(Stored::Absent),
        1..HEADER_BYTES => return Ok(Stored::Corrupt),
        length => file.read_at(0, length)?,
    };
    let mut header = &bytes[..HEADER_BYTES];
    let (checksum, version) = (header.get_u32_le(), header.get_u32_le());
    let end = HEADER_BYTES + header.get_u32_le() as usize;
    if end > bytes.len() || compute_checksum(&[&bytes[4..end]]) != checksum {
        return Ok(Stored::Corrupt);
    }
    if version != FORMAT_VERSION {
        let message = format!("{name} has format version {version}, expected {FORMAT_VERSION}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    Ok(postcard::from_bytes(&bytes[HEADER_BYTES..end]).map_or(Stored::Corrupt, Stored::Valid))
}
