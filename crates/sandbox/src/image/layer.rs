//! Applies one layer to a root directory, without following a link out of it.

use std::fs;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Component, Path, PathBuf};

use tar::{Archive, EntryType};

const WHITEOUT_PREFIX: &str = ".wh.";
const OPAQUE_WHITEOUT: &str = ".wh..wh..opq";

/// `root` is canonical. Whiteouts apply only to lower layers, so they get a pass of their own.
pub(super) fn apply_layer<R: Read + 'static>(
    root: &Path,
    open_blob: impl Fn() -> io::Result<R>,
) -> io::Result<()> {
    for entry in open_archive(open_blob()?)?.entries()? {
        let path = to_relative_path(&entry?.path()?)?;
        match get_whiteout_name(&path) {
            Some(OPAQUE_WHITEOUT) => clear_directory(root, path.parent().unwrap_or(Path::new("")))?,
            Some(name) => remove_entry(root, &path.with_file_name(&name[WHITEOUT_PREFIX.len()..]))?,
            None => {}
        }
    }
    for entry in open_archive(open_blob()?)?.entries()? {
        let mut entry = entry?;
        let (path, entry_type) = (to_relative_path(&entry.path()?)?, entry.header().entry_type());
        let is_special = matches!(entry_type, EntryType::Block | EntryType::Char | EntryType::Fifo);
        if is_special || path.file_name().is_none() || get_whiteout_name(&path).is_some() {
            continue;
        }
        let is_directory =
            |path: &Path| path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir());
        let destination = root.join(&path);
        if !(entry_type.is_dir() && is_directory(&destination)) {
            remove_entry(root, &path)?;
        }
        entry.unpack_in(root)?;
        // One user owns every file, and must be able to read it and to apply later layers.
        if entry_type.is_dir() || entry_type.is_file() {
            let owner_bits = if entry_type.is_dir() { 0o700 } else { 0o400 };
            let mode = entry.header().mode()? & 0o777 | owner_bits;
            fs::set_permissions(&destination, fs::Permissions::from_mode(mode))?;
        }
    }
    Ok(())
}

fn open_archive(blob: impl Read + 'static) -> io::Result<Archive<Box<dyn Read>>> {
    let mut blob = BufReader::new(blob);
    Ok(Archive::new(match blob.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(blob)),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => Box::new(zstd::Decoder::with_buffer(blob)?),
        _ => Box::new(blob),
    }))
}

fn get_whiteout_name(path: &Path) -> Option<&str> {
    path.file_name()?.to_str().filter(|name| name.starts_with(WHITEOUT_PREFIX))
}

fn to_relative_path(path: &Path) -> io::Result<PathBuf> {
    if path.components().any(|component| component == Component::ParentDir) {
        return Err(io::Error::other(format!(
            "a layer has the path {path:?}, which contains `..`"
        )));
    }
    Ok(path.components().filter(|component| matches!(component, Component::Normal(_))).collect())
}

/// Returns `None` if `directory` does not exist, and an error if it leads out of `root`.
fn resolve_directory(root: &Path, directory: &Path) -> io::Result<Option<PathBuf>> {
    match root.join(directory).canonicalize() {
        Ok(resolved) if resolved.starts_with(root) => Ok(Some(resolved)),
        Ok(_) => Err(io::Error::other(format!("the path {directory:?} leads out of the image"))),
        Err(_) => Ok(None),
    }
}

/// Removes `path`, relative to `root`, if it exists. A symbolic link is removed, not followed.
pub(super) fn remove_entry(root: &Path, path: &Path) -> io::Result<()> {
    let (Some(parent), Some(name)) = (path.parent(), path.file_name()) else { return Ok(()) };
    let Some(path) = resolve_directory(root, parent)?.map(|parent| parent.join(name)) else {
        return Ok(());
    };
    match path.symlink_metadata() {
        Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(path),
        Ok(_) => fs::remove_file(path),
        Err(_) => Ok(()),
    }
}

fn clear_directory(root: &Path, directory: &Path) -> io::Result<()> {
    let Some(resolved) = resolve_directory(root, directory)?.filter(|path| path.is_dir()) else {
        return Ok(());
    };
    for entry in fs::read_dir(resolved)? {
        remove_entry(root, &directory.join(entry?.file_name()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An entry whose content starts with `->` is a symbolic link.
    fn apply_entries(root: &Path, entries: &[(&str, &str)]) -> io::Result<()> {
        let mut builder = tar::Builder::new(Vec::new());
        for (path, content) in entries {
            let mut header = tar::Header::new_gnu();
            header.set_mode(0o644);
            if let Some(target) = content.strip_prefix("->") {
                header.set_entry_type(EntryType::Symlink);
                header.set_size(0);
                builder.append_link(&mut header, path, target)?;
            } else {
                header.set_size(content.len() as u64);
                builder.append_data(&mut header, path, content.as_bytes())?;
            }
        }
        let layer = builder.into_inner()?;
        apply_layer(&root.canonicalize()?, || Ok(io::Cursor::new(layer.clone())))
    }

    #[test]
    fn whiteouts_remove_only_what_lower_layers_added() {
        let root = tempfile::tempdir().unwrap();
        apply_entries(root.path(), &[("a/old", "1"), ("b/old", "1"), ("b/kept", "1")]).unwrap();
        apply_entries(root.path(), &[("a/new", "2"), ("a/.wh..wh..opq", ""), ("b/.wh.old", "")])
            .unwrap();
        let existing =
            ["a/new", "a/old", "b/kept", "b/old"].map(|path| root.path().join(path).exists());
        assert_eq!(existing, [true, false, true, false]);
    }

    #[test]
    fn a_layer_cannot_change_files_outside_the_root() {
        let outside = tempfile::tempdir().unwrap();
        let canary = outside.path().join("canary");
        fs::write(&canary, "intact").unwrap();
        let root = tempfile::tempdir().unwrap();
        let links = [outside.path(), &canary].map(|target| format!("->{}", target.display()));
        apply_entries(root.path(), &[("link", &links[0]), ("file", &links[1])]).unwrap();
        for path in ["link/canary", "link/.wh.canary", "link/.wh..wh..opq", "link/new/file"] {
            assert!(apply_entries(root.path(), &[(path, "changed")]).is_err(), "{path}");
        }
        apply_entries(root.path(), &[("file", "changed"), (".wh...", "")]).unwrap();
        assert_eq!(fs::read_to_string(&canary).unwrap(), "intact");
        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 1);
    }
}
