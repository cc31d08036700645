//! Small files whose content can be learned again: a version byte, a postcard value and a checksum.

use std::io;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::command::{decode_versioned, encode_versioned};

/// Returns `None` if the file is missing, damaged or of a later version.
pub(crate) fn load<T: DeserializeOwned>(path: &Path, max_version: u8) -> Option<T> {
    let bytes = std::fs::read(path).ok()?;
    let (content, checksum) = bytes.split_last_chunk()?;
    let is_valid = xxh3_64(content).to_le_bytes() == *checksum;
    is_valid.then(|| Some(decode_versioned(max_version, content).ok()?.0))?
}

pub(crate) fn encode(version: u8, value: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode_versioned(version, value, 8);
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// Replaces the file atomically.
pub(crate) async fn save(path: &Path, version: u8, value: &impl Serialize) -> io::Result<()> {
    let bytes = encode(version, value);
    let temporary_path = path.with_extension("new");
    tokio::fs::write(&temporary_path, bytes).await?;
    tokio::fs::rename(&temporary_path, path).await
}
