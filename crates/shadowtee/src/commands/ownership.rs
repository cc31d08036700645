//! Keeps root from leaving files that the nodes' user cannot use.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, bail};
use rustix::fs::{AtFlags, Gid, Uid, chownat};

/// If this process is root, gives `path` the owner and the group of its parent directory.
pub fn inherit_owner(path: &Path) -> anyhow::Result<()> {
    let change_owner = || {
        let path = std::path::absolute(path)?;
        let Some((parent_path, name)) = path.parent().zip(path.file_name()) else { return Ok(()) };
        // One descriptor serves both calls, because the parent's owner can replace it with a link.
        let parent = File::open(parent_path)?;
        let metadata = parent.metadata()?;
        if metadata.uid() != 0 {
            let (owner, group) = (Uid::from_raw(metadata.uid()), Gid::from_raw(metadata.gid()));
            chownat(&parent, name, Some(owner), Some(group), AtFlags::SYMLINK_NOFOLLOW)?;
        }
        std::io::Result::Ok(())
    };
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    change_owner().with_context(|| format!("cannot change the owner of {}", path.display()))
}

/// Fails for root if the nodes in `data_directory` run as another user, who could not use its files.
pub fn check_user(data_directory: &Path) -> anyhow::Result<()> {
    let mut paths =
        ["snapshots", "worker", "log", ""].map(|name| data_directory.join(name)).into_iter();
    if let Some((owner_id @ 1.., path)) =
        paths.find_map(|path| Some((path.metadata().ok()?.uid(), path)))
        && rustix::process::geteuid().is_root()
    {
        bail!(
            "{} belongs to user {owner_id}, who cannot use the files of root: run the command as that user",
            path.display()
        );
    }
    Ok(())
}
