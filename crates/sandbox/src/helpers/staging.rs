//! Assembles a process's mounts on one size-limited tmpfs in the launcher's mount namespace.

use std::ffi::CString;
use std::fs;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, FileType, Mode, fstat, mknodat};
use rustix::mount::{MountFlags, MoveMountFlags, mount, move_mount};
use serde::{Deserialize, Serialize};

use super::host_trees::{HostTrees, MountTrees};
use crate::DataSource;
use crate::error::{Result, SetupContext};
use crate::filesystem::{Filesystem, Mount};

/// The tmpfs covers the host's `/tmp`, which exists everywhere and is no longer needed.
const STAGING_DIRECTORY: &str = "/tmp";
/// A tmpfs for copies of host files, which do not count as written files.
const COPY_DIRECTORY: &str = "/tmp/copies";
const BYTES_PER_INODE: u64 = 4096;

/// A staged path and its place in the sandbox.
#[derive(Serialize, Deserialize)]
pub(super) struct Binding {
    pub(super) source: PathBuf,
    pub(super) target: PathBuf,
    pub(super) is_writable: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Bindings {
    /// An empty directory, or an image's overlay.
    pub(super) root: PathBuf,
    /// In mount order.
    pub(super) others: Vec<Binding>,
}

pub(super) fn stage_filesystem(
    filesystem: &Filesystem,
    trees: HostTrees,
    scratch_bytes: u64,
) -> Result<Bindings> {
    rustix::process::umask(0o022.into());
    let options = format!(
        "size={scratch_bytes},nr_inodes={},mode=700",
        1024 + scratch_bytes / BYTES_PER_INODE
    );
    mount_filesystem("tmpfs", Path::new(STAGING_DIRECTORY), options)
        .and_then(|()| fs::create_dir(COPY_DIRECTORY))
        .and_then(|()| mount_filesystem("tmpfs", Path::new(COPY_DIRECTORY), "mode=700".into()))
        .describe("mount the scratch tmpfs")?;
    let mut paths = (0..).map(|index| Path::new(STAGING_DIRECTORY).join(index.to_string()));
    let mut allocate_path = || paths.next().unwrap_or_default();

    let mut bindings = Bindings { root: allocate_path(), others: Vec::new() };
    let shared_memory = allocate_path();
    fs::create_dir(&bindings.root)
        .and_then(|()| fs::create_dir(&shared_memory))
        .describe("stage the root")?;
    bindings.others.push(Binding {
        source: shared_memory,
        target: "/dev/shm".into(),
        is_writable: true,
    });
    for (mount, tree) in filesystem.mounts.iter().zip(trees.mounts) {
        let binding = stage_mount(mount, &tree, allocate_path())?;
        if mount.target == Path::new("/") {
            bindings.root = binding.source;
        } else {
            bindings.others.push(binding);
        }
    }
    for (directory, tree) in filesystem.data_directories.iter().zip(trees.data_directories) {
        let (source, target) = (allocate_path(), directory.target.clone());
        fs::create_dir(&source)
            .and_then(|()| attach_tree(&tree, &source))
            .describe(format_args!("stage {}", target.display()))?;
        let is_writable = !matches!(directory.source, DataSource::ReadOnlyHost(_));
        bindings.others.push(Binding { source, target, is_writable });
    }
    for file in &filesystem.files {
        let (source, target) = (allocate_path(), file.path.clone());
        write_file(&source, &file.contents).describe(format_args!("stage {}", target.display()))?;
        bindings.others.push(Binding { source, target, is_writable: false });
    }
    Ok(bindings)
}

/// A read-only bind mount would not do: it still lets a process lock a file against production, and
/// connect to the unix sockets and FIFOs in a directory.
fn stage_mount(mount: &Mount, trees: &MountTrees, path: PathBuf) -> Result<Binding> {
    let action = format_args!("stage {}", mount.source.display());
    let is_directory =
        FileType::from_raw_mode(fstat(&trees.source).describe(action)?.st_mode).is_dir();
    let source = if is_directory {
        mount_overlay(mount, &trees.source, &path)?
    } else if let Some(file_path) = stage_file_in_overlay(mount, trees, &path) {
        file_path
    } else {
        copy_file(&trees.source, &path).describe(action)?
    };
    Ok(Binding { source, target: mount.target.clone(), is_writable: is_directory })
}

/// Returns the file's path in an overlay of its directory, which costs no memory. The sandbox sees
/// no other entry of that directory.
fn stage_file_in_overlay(mount: &Mount, trees: &MountTrees, path: &Path) -> Option<PathBuf> {
    let merged = mount_overlay(mount, trees.parent.as_ref()?, path).ok()?;
    Some(merged.join(mount.source.file_name()?)).filter(|path| fs::File::open(path).is_ok())
}

/// Returns the path of a copy of the file that `tree` has. An unreadable file cannot be locked, and
/// may be executable, so it is attached instead.
fn copy_file(tree: &OwnedFd, path: &Path) -> io::Result<PathBuf> {
    let copy_path = Path::new(COPY_DIRECTORY).join(path.file_name().unwrap_or_default());
    let original_path = path.with_extension("original");
    write_file(&original_path, b"").and_then(|()| attach_tree(tree, &original_path))?;
    let mut original = match fs::File::open(&original_path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(original_path),
        result => result?,
    };
    let (mut copy, metadata) = (fs::File::create_new(&copy_path)?, original.metadata()?);
    io::copy(&mut original, &mut copy)?;
    copy.set_permissions(metadata.permissions())?;
    copy.set_modified(metadata.modified()?)?;
    Ok(copy_path)
}

/// Mounts an overlay of the directory `tree` below `path`, and returns its mount point.
fn mount_overlay(mount: &Mount, tree: &OwnedFd, path: &Path) -> Result<PathBuf> {
    let action = format_args!("stage {}", mount.source.display());
    let [lower, upper, work, merged] =
        ["lower", "upper", "work", "merged"].map(|name| path.join(name));
    [&lower, &upper, &work, &merged]
        .into_iter()
        .try_for_each(fs::create_dir_all)
        .and_then(|()| attach_tree(tree, &lower))
        .and_then(|()| populate_upper_directory(mount, &upper))
        .describe(action)?;
    fs::read_dir(&lower).describe_with_fix(
        format_args!("read {} as uid {}", mount.source.display(), crate::get_sandbox_user().uid),
        "Make it readable by that user, or run the worker as its owner",
    )?;
    let [lower, upper, work] = [&lower, &upper, &work].map(|path| path.display());
    mount_filesystem(
        "overlay",
        &merged,
        format!("lowerdir={lower},upperdir={upper},workdir={work},userxattr"),
    )
    .describe_with_fix(
        format_args!("mount an overlay of {}", mount.source.display()),
        "The sandbox needs Linux 5.12 or later with the overlay module loaded",
    )?;
    Ok(merged)
}

/// A whiteout hides a path even if the host creates it later.
fn populate_upper_directory(mount: &Mount, upper: &Path) -> io::Result<()> {
    let create_parent = |path: &Path| path.parent().map_or(Ok(()), fs::create_dir_all);
    for path in mount.hidden_paths.iter().map(|path| upper.join(path)) {
        create_parent(&path)?;
        mknodat(CWD, path, FileType::CharacterDevice, Mode::empty(), 0)?;
    }
    for file in &mount.replaced_files {
        let path = upper.join(&file.path);
        create_parent(&path)?;
        write_file(&path, &file.contents)?;
    }
    Ok(())
}

fn attach_tree(tree: &OwnedFd, path: &Path) -> io::Result<()> {
    Ok(move_mount(tree, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

fn mount_filesystem(kind: &str, path: &Path, options: String) -> io::Result<()> {
    Ok(mount(
        kind,
        path,
        kind,
        MountFlags::NOSUID | MountFlags::NODEV,
        CString::new(options)?.as_c_str(),
    )?)
}

fn write_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    fs::File::options().write(true).create_new(true).mode(0o600).open(path)?.write_all(contents)
}
