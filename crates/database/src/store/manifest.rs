//! The file that describes a complete snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, Timestamp};
use shadowtee_config::DatabaseConfig;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::ChangeLogDescription;

const FORMAT_VERSION: u32 = 4;
/// The version of a snapshot without a change log.
const NAMED_STORE_FORMAT_VERSION: u32 = 3;
/// The version of a snapshot without a change log or named stores.
const SINGLE_DATABASE_FORMAT_VERSION: u32 = 2;
const READ_BUFFER_BYTES: usize = 1 << 20;

/// What a snapshot was taken from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotDescription {
    /// No write that started after this cluster time is in the snapshot.
    pub timestamp: Timestamp,
    /// The key and policy that masked it.
    pub fingerprint: Fingerprint,
    /// The server of the unnamed database. Versions 1 and 2 have it and nothing else.
    #[serde(flatten)]
    pub cluster: Option<ClusterDescription>,
    /// The other PostgreSQL servers, by the name of their first database in the configuration.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub named_clusters: BTreeMap<String, ClusterDescription>,
    /// The names of the Redis stores.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub redis_stores: BTreeSet<String>,
}

impl SnapshotDescription {
    /// Returns the server whose first database has the configured `name`, or none.
    pub fn get_cluster(&self, name: Option<&str>) -> Option<&ClusterDescription> {
        name.map_or(self.cluster.as_ref(), |name| self.named_clusters.get(name))
    }

    /// Whether it has anything but the unnamed database.
    fn has_named_stores(&self) -> bool {
        self.cluster.as_ref().is_none_or(|cluster| !cluster.further_databases.is_empty())
            || !self.named_clusters.is_empty()
            || !self.redis_stores.is_empty()
    }

    /// Returns the `addresses` key of a store in `config` that the snapshot lacks.
    pub fn find_missing_store(&self, config: &DatabaseConfig) -> Option<String> {
        let find_database = |server: Vec<DatabaseConfig>| {
            let cluster = self.get_cluster(server[0].name.as_deref());
            let is_missing = |&(index, database): &(usize, &DatabaseConfig)| {
                let name = database.name.as_deref().unwrap_or_default();
                cluster.is_none_or(|it| index > 0 && !it.further_databases.contains_key(name))
            };
            Some(server.iter().enumerate().find(is_missing)?.1.format_key("addresses"))
        };
        config.list_servers().into_iter().find_map(find_database).or_else(|| {
            let name = config.redis_stores.keys().find(|name| !self.redis_stores.contains(*name));
            Some(shadowtee_config::RedisConfig::format_addresses_key(name?))
        })
    }

    pub(super) fn get_format_version(&self) -> u32 {
        match !self.list_change_logs().is_empty() {
            true => FORMAT_VERSION,
            false if self.has_named_stores() => NAMED_STORE_FORMAT_VERSION,
            false => SINGLE_DATABASE_FORMAT_VERSION,
        }
    }

    /// Returns the configured name of each database that has a change log, and what that covers.
    pub fn list_change_logs(&self) -> Vec<(Option<String>, &ChangeLogDescription)> {
        let named = self.named_clusters.iter().map(|(name, cluster)| (Some(name), cluster));
        let clusters = self.cluster.iter().map(|cluster| (None, cluster)).chain(named);
        let logs = clusters.flat_map(|(name, cluster)| {
            let further = cluster.further_change_logs.iter().map(|(name, log)| (Some(name), log));
            cluster.change_log.iter().map(move |log| (name, log)).chain(further)
        });
        logs.map(|(name, log)| (name.cloned(), log)).collect()
    }
}

/// One PostgreSQL server of a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterDescription {
    /// The name of its first database in production.
    pub database_name: String,
    /// The major version of PostgreSQL that can run it.
    pub major_version: u32,
    /// Production's server parameters that change the results of SQL statements.
    pub settings: BTreeMap<String, String>,
    /// Present if the first database's later changes are in the change log. Version 1 lacks it.
    pub change_log: Option<ChangeLogDescription>,
    /// The name in production of each further database, by its name in the configuration.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub further_databases: BTreeMap<String, String>,
    /// The same as `change_log` for those further databases that have one. Versions 1 to 3 lack it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub further_change_logs: BTreeMap<String, ChangeLogDescription>,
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

    /// Returns the start of each file and the end of the last, if they are concatenated from `start`.
    pub(super) fn list_file_offsets(&self, start: u64) -> Vec<u64> {
        let ends = self.files.iter().scan(start, |end, file| {
            *end += file.size;
            Some(*end)
        });
        std::iter::once(start).chain(ends).collect()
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
        assert_eq!(manifest.get_size(), 3);
        assert_eq!(manifest.description.find_missing_store(&DatabaseConfig::default()), None);
        let cluster = manifest.description.cluster.unwrap();
        assert_eq!((cluster.database_name.as_str(), cluster.change_log), ("shop", None));
    }
}
