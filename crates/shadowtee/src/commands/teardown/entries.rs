//! Tells shadowtee's entries in `cluster.data_directory` from those of other programs, and removes them.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use bytesize::ByteSize;
use shadowtee_cluster::CONTROLLER_GROUP;
use shadowtee_config::Config;
use shadowtee_database::SnapshotStore;
use shadowtee_logging::print_diagnostic;

use crate::commands::calibrate::OVERLAY_PREFIX;

/// The directories in which shadowtee keeps data. Each may be a symbolic link or a mount point, and
/// may also hold the files of other programs.
pub const SUBDIRECTORIES: [(&str, &str); 8] = [
    ("log", "captures and verdicts"),
    ("snapshots", "snapshots"),
    ("worker", "overlays and the services' output"),
    ("calibrate", "files of an interrupted calibration"),
    ("replay", "overlays of an interrupted `shadowtee replay`"),
    ("controller", "runs and settings"),
    ("agent", "agents' sockets"),
    ("output", "nodes' output"),
];

/// Each role, and the files that identify the directory of a node that the configuration lacks.
const ROLE_FILES: [(&str, &[&str]); 6] = [
    ("log", &["shard-count"]),
    ("worker", &["lock", "overlays"]),
    ("controller", &[CONTROLLER_GROUP]),
    ("agent", &["running", "settings.json"]),
    ("gateway", &[]),
    ("recorder", &[]),
];

fn is_own_entry(config: &Config, subdirectory: &str, path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    match subdirectory {
        "snapshots" => SnapshotStore::is_own_entry(name),
        "calibrate" | "replay" => name.starts_with(OVERLAY_PREFIX),
        "output" => {
            let node = name.strip_suffix(".log").and_then(|stem| stem.split_once('.'));
            let has_role = |(role, _)| ROLE_FILES.iter().any(|&(known, _)| known == role);
            name == "snapshot.log" || node.is_some_and(has_role)
        }
        role => {
            let has_files = |&(known, files): &(&str, &[&str])| {
                known == role && files.iter().all(|file| path.join(file).exists())
            };
            config.list_nodes().any(|node| node == (role, name)) || ROLE_FILES.iter().any(has_files)
        }
    }
}

/// Returns the size of shadowtee's entries in `subdirectory`, or `None` if it has none. Only with
/// `removes` does it remove them.
pub fn remove_own_entries(
    config: &Config,
    subdirectory: &str,
    removes: bool,
) -> anyhow::Result<Option<ByteSize>> {
    let (directory, mut size) = (config.cluster.data_directory.join(subdirectory), None);
    for entry in fs::read_dir(&directory)? {
        let path = entry?.path();
        if !is_own_entry(config, subdirectory, &path) {
            print_diagnostic!("{} is left alone, because it is not shadowtee's.", path.display());
        } else if path.is_dir() {
            *size.get_or_insert(0) += shadowtee_overlay::get_directory_size(&path.canonicalize()?)?;
            removes.then(|| clear_directory(&path)).transpose()?;
        } else {
            *size.get_or_insert(0) += path.symlink_metadata()?.len();
            removes.then(|| fs::remove_file(&path)).transpose()?;
        }
    }
    removes.then(|| remove_plain_directory(&directory)).transpose()?;
    Ok(size.map(ByteSize))
}

/// Removes the content of `directory`, which may be a symbolic link, and follows no link inside it.
fn clear_directory(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    remove_plain_directory(directory)
}

/// Keeps a symbolic link, a mount point, and a directory that is not empty.
fn remove_plain_directory(directory: &Path) -> io::Result<()> {
    use ErrorKind::{DirectoryNotEmpty, NotADirectory, ResourceBusy};
    fs::remove_dir(directory).or_else(|error| match error.kind() {
        NotADirectory | ResourceBusy | DirectoryNotEmpty => Ok(()),
        _ => Err(error),
    })
}
