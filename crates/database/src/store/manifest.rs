//! The file that describes a complete snapshot.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, Timestamp};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::ChangeLogDescription;

pub(super) const FORMAT_VERSION: u32 = 2;
const READ_BUFFER_BYTES: usize = 1 << 20;

/// What a snapshot was taken from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotDescription {
    /// No write that started after this cluster time is in the snapshot.
    pub timestamp: Timestamp,
    /// The key and policy that masked it.
    pub fingerprint: Fingerprint,
    /// The name of production's database.
    pub database_name: String,
    /// The major version of PostgreSQL that can run it.
    pub major_version: u32,
    /// Production's server parameters that change the results of SQL statements.
    pub settings: BTreeMap<String, String>,
    /// Present if production's later changes are in the change log. Version 1 lacks it.
    pub change_log: Option<ChangeLogDescription>,
}

/// The content of `manifest.json`. Its checksum is part of the snapshot's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of this format.
    pub format_version: u32,
    /// What the snapshot was taken from.
    pub description: SnapshotDescription,
    /// Every directory, relative to the data directory, parents first.
    pub directories: Vec<PathBuf>,
    /// Every file.
    pub files: Vec<ManifestFile>,
}

/// One file of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestFile {
    /// Relative to the data directory.
    pub path: PathBuf,
    /// The length in bytes.
    pub size: u64,
    /// XXH3-128, in hexadecimal.
    pub checksum: String,
}

impl Manifest {
    /// Returns the total length of the files.
    pub fn get_size(&self) -> u64 {
        self.files.iter().map(|file| file.size).sum()
    }

    /// Returns the file's content and the snapshot's name.
    pub(super) fn encode(&self) -> io::Result<(Vec<u8>, String)> {
        let encoded = serde_json::to_vec_pretty(self)?;
        let mut time = self.description.timestamp.to_string().replace(['-', ':'], "");
        time.truncate("YYYYMMDDTHHMMSS".len());
        let name = format!("{time}Z-{}", compute_name_suffix(&encoded));
        Ok((encoded, name))
    }

    /// Parses the manifest of the snapshot called `name`. The error is the reason for refusing it.
    pub(super) fn decode(encoded: &[u8], name: &str) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        if !name.ends_with(&compute_name_suffix(encoded)) {
            return Err("its manifest does not match the checksum in its name".into());
        }
        let describe_error = |error| format!("its manifest is malformed: {error}");
        let Header { format_version } = serde_json::from_slice(encoded).map_err(describe_error)?;
        if !(1..=FORMAT_VERSION).contains(&format_version) {
            return Err(format!(
                "it has format version {format_version}, and this build reads 1 to {FORMAT_VERSION}"
            ));
        }
        let manifest: Self = serde_json::from_slice(encoded).map_err(describe_error)?;
        let mut paths = manifest.files.iter().map(|file| &file.path).chain(&manifest.directories);
        match paths.find(|path| !is_below_root(path)) {
            Some(path) => Err(format!("its manifest has the path {path:?}")),
            None => Ok(manifest),
        }
    }
}

pub(super) fn is_below_root(path: &Path) -> bool {
    path.components().all(|component| matches!(component, Component::Normal(_)))
}

fn compute_name_suffix(encoded: &[u8]) -> String {
    format!("{:016x}", xxh3_64(encoded))
}

/// Reads `file` to its end, and returns its length and checksum.
pub(super) fn compute_checksum(mut file: &File) -> io::Result<(u64, String)> {
    let buffer_bytes = file.metadata()?.len().clamp(1, READ_BUFFER_BYTES as u64);
    let (mut hasher, mut size, mut buffer) = (Xxh3::new(), 0, vec![0; buffer_bytes as usize]);
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
        size += length as u64;
    }
    Ok((size, format!("{:032x}", hasher.digest128())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_a_manifest_of_format_1_as_a_snapshot_without_a_change_log() {
        let encoded = serde_json::to_vec(&serde_json::json!({
            "format_version": 1,
            "description": {
                "timestamp": Timestamp(7), "fingerprint": Fingerprint::default(),
                "database_name": "shop", "major_version": 15, "settings": {},
                "live_tables": [{ "schema": "public", "name": "items" }],
            },
            "directories": ["base"],
            "files": [{ "path": "PG_VERSION", "size": 3, "checksum": "0" }],
        }));
        let encoded = encoded.unwrap();
        let manifest = Manifest::decode(&encoded, &compute_name_suffix(&encoded)).unwrap();
        assert_eq!((manifest.get_size(), manifest.description.change_log), (3, None));
    }
}
