//! Gives the files that root creates to the user that the nodes run as.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Context;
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
