//! Opens host paths as detached mounts, which need no access to their parents later.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::fs::{AtFlags, CWD, FileType, Stat, fstat, statat};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, OpenTreeFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen, open_tree,
};

use super::{find_program, syscalls};
use crate::error::{Result, SandboxError, SetupContext};
use crate::filesystem::{Filesystem, Mount};
use crate::{DataSource, get_sandbox_user};

/// One detached mount for each entry of a [`Filesystem`], in the same order.
pub(super) struct HostTrees {
    pub(super) mounts: Vec<MountTrees>,
    pub(super) data_directories: Vec<OwnedFd>,
    pub(super) fuse_device: Option<OwnedFd>,
}

/// The detached mounts of one [`Mount`].
pub(super) struct MountTrees {
    pub(super) source: OwnedFd,
    /// The directory of a declared file, unless it cannot be cloned or the file is a mount point.
    pub(super) parent: Option<OwnedFd>,
}

impl HostTrees {
    /// `is_privileged` means that the caller is root and not yet in the sandbox's user namespace.
    pub(super) fn open(filesystem: &Filesystem, is_privileged: bool) -> Result<Self> {
        let mut trees =
            Self { mounts: Vec::new(), data_directories: Vec::new(), fuse_device: None };
        for mount in &filesystem.mounts {
            trees.mounts.push(open_mount(mount, is_privileged)?);
        }
        for directory in &filesystem.data_directories {
            trees.data_directories.push(match &directory.source {
                DataSource::Host(path) | DataSource::ReadOnlyHost(path) => clone_tree(path)?,
                DataSource::Fuse if trees.fuse_device.is_some() => {
                    return Err(SandboxError::InvalidSpec(
                        "a process can have only one FUSE directory".into(),
                    ));
                }
                DataSource::Fuse => {
                    let (tree, device) = mount_fuse().describe_with_fix(
                        "mount a FUSE filesystem",
                        "Give this user access to /dev/fuse, or use another overlay backend",
                    )?;
                    trees.fuse_device = Some(device);
                    tree
                }
            });
        }
        Ok(trees)
    }
}

fn clone_tree(path: &Path) -> Result<OwnedFd> {
    let action = format_args!("mount {}", path.display());
    let tree = match open_tree(
        CWD,
        path,
        OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC,
    ) {
        Err(rustix::io::Errno::INVAL) => Err("it contains another mount point").describe_with_fix(
            action,
            "Mount its subdirectories instead, or run the worker as root",
        ),
        result => result.describe(action),
    }?;
    syscalls::configure_tree(tree.as_fd(), None).describe("call mount_setattr (Linux 5.12)")?;
    Ok(tree)
}

fn open_mount(mount: &Mount, is_privileged: bool) -> Result<MountTrees> {
    let path = mount.source.display();
    let tree = clone_tree(&mount.source)?;
    let status = fstat(&tree).describe(format_args!("inspect {path}"))?;
    if !matches!(
        FileType::from_raw_mode(status.st_mode),
        FileType::Directory | FileType::RegularFile
    ) {
        let message =
            format!("`mounts` has {path}, but only directories and regular files can be mounted");
        return Err(SandboxError::InvalidSpec(message));
    }
    if is_privileged && mount.is_declared && is_private(&status) {
        map_owner(&tree, &status, &mount.source)?;
    }
    let needs_parent = mount.is_declared && FileType::from_raw_mode(status.st_mode).is_file();
    let parent = needs_parent.then(|| open_parent(&mount.source, &status, is_privileged));
    Ok(MountTrees { source: tree, parent: parent.flatten() })
}

/// Returns a tree of the directory that has the file at `path`, whose status is `file_status`.
fn open_parent(path: &Path, file_status: &Stat, is_privileged: bool) -> Option<OwnedFd> {
    let tree = clone_tree(path.parent()?).ok()?;
    let entry = statat(&tree, path.file_name()?, AtFlags::SYMLINK_NOFOLLOW).ok()?;
    if (entry.st_dev, entry.st_ino) != (file_status.st_dev, file_status.st_ino) {
        return None;
    }
    let statuses = [file_status, &fstat(&tree).ok()?];
    if is_privileged && let Some(status) = statuses.into_iter().find(|status| is_private(status)) {
        map_owner(&tree, status, path).ok()?;
    }
    Some(tree)
}

/// Gives the sandbox user the access of the owner in `status` to `tree`, which has `path`.
fn map_owner(tree: &OwnedFd, status: &Stat, path: &Path) -> Result<()> {
    let action = format_args!("give uid {} access to {}", get_sandbox_user().uid, path.display());
    let namespace = create_owner_mapping(status)?.describe(action)?;
    syscalls::configure_tree(tree.as_fd(), Some(namespace.as_fd())).describe_with_fix(
        action,
        "Its filesystem has no ID-mapped mounts, so make it readable by all users \
         (chmod -R o+rX), or run the worker as an ordinary user",
    )
}

/// Whether the sandbox user could not use the mount at all. Only then is its owner mapped: a
/// private file in a public directory stays private.
fn is_private(status: &Stat) -> bool {
    let owner_access = (status.st_mode >> 6) & 0o5;
    status.st_uid != get_sandbox_user().uid && status.st_mode & owner_access != owner_access
}

/// Creates a user namespace that maps the owner in `status` to the sandbox user.
fn create_owner_mapping(status: &Stat) -> Result<io::Result<File>> {
    let mut command = Command::new(find_program("cat", "the package coreutils")?);
    syscalls::start_in_user_namespace(command.stdin(Stdio::piped()));
    Ok(command.spawn().and_then(|mut child| {
        let (directory, user) = (format!("/proc/{}", child.id()), get_sandbox_user());
        let namespace =
            fs::write(format!("{directory}/uid_map"), format!("{} {} 1", status.st_uid, user.uid))
                .and_then(|()| {
                    fs::write(
                        format!("{directory}/gid_map"),
                        format!("{} {} 1", status.st_gid, user.gid),
                    )
                })
                .and_then(|()| File::open(format!("{directory}/ns/user")));
        child.wait()?;
        namespace
    }))
}

/// Returns the mount and the device that serves it. Nothing here waits for the server.
fn mount_fuse() -> io::Result<(OwnedFd, OwnedFd)> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?;
    let user = get_sandbox_user();
    let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?;
    for (name, value) in [
        ("source", "shadowtee".into()),
        ("fd", device.as_raw_fd().to_string()),
        ("rootmode", format!("{:o}", libc::S_IFDIR)),
        ("user_id", user.uid.to_string()),
        ("group_id", user.gid.to_string()),
    ] {
        fsconfig_set_string(&context, name, value)?;
    }
    fsconfig_set_flag(&context, "default_permissions")?;
    fsconfig_create(&context)?;
    let attributes = MountAttrFlags::MOUNT_ATTR_NOSUID
        | MountAttrFlags::MOUNT_ATTR_NODEV
        | MountAttrFlags::MOUNT_ATTR_NOATIME;
    Ok((fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?, device.into()))
}
