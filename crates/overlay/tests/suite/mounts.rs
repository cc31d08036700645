//! Filesystems for the tests. No mount is in the host's namespace, so none outlives a test.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::mount::*;
use shadowtee_config::OverlayBackend;
use shadowtee_overlay::{DirectReads, Image, MountSource, Overlay, Owner, open_image};
use tempfile::TempDir;

pub const OWNER: Owner = Owner { uid: 0, gid: 0 };
/// Mounts a new XFS at `$1/mount`, and keeps it until standard input is closed.
const XFS_SCRIPT: &str = r#"cd "$1" && truncate -s 400M image && mkfs.xfs -q image && mkdir mount &&
    mount -o loop image mount && echo mounted && read -r line"#;

/// A directory on a filesystem that supports one backend.
pub struct Workspace {
    backend: OverlayBackend,
    root: PathBuf,
    path_count: AtomicU64,
    mount_holder: Option<Child>,
    _directory: TempDir,
}

impl Workspace {
    pub fn create(backend: OverlayBackend) -> Self {
        let directory = TempDir::with_prefix("shadowtee-overlay-").unwrap();
        let mut root = directory.path().to_owned();
        let mount_holder = (backend == OverlayBackend::Reflink).then(|| {
            let mut command = Command::new("unshare");
            command.args(["--mount", "sh", "-c", XFS_SCRIPT, "sh"]).arg(&root);
            let mut holder = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            let output = BufReader::new(holder.stdout.take().unwrap()).lines().next();
            assert!(output.is_some(), "cannot mount XFS on a loop device");
            root = format!("/proc/{}/root{}/mount", holder.id(), root.display()).into();
            holder
        });
        let workspace = Self {
            backend,
            root,
            path_count: AtomicU64::new(0),
            mount_holder,
            _directory: directory,
        };
        fs::create_dir(workspace.get_base_directory()).unwrap();
        workspace
    }

    pub fn get_base_directory(&self) -> PathBuf {
        self.root.join("base")
    }

    /// Returns a path that does not exist yet.
    pub fn create_path(&self) -> PathBuf {
        self.root.join(self.path_count.fetch_add(1, Ordering::Relaxed).to_string())
    }

    pub fn open_image(&self) -> Arc<dyn Image> {
        let image = open_image(&self.get_base_directory(), &self.root, Some(self.backend)).unwrap();
        assert_eq!(image.backend(), self.backend);
        image
    }

    pub fn mount(&self, image: &Arc<dyn Image>) -> Mounted {
        Mounted::new(image.clone().create_overlay(&self.create_path(), OWNER).unwrap())
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        if let Some(holder) = &mut self.mount_holder {
            // This closes its standard input first.
            holder.wait().unwrap();
        }
    }
}

/// An overlay and a path at which this process sees it.
pub struct Mounted {
    pub path: PathBuf,
    pub direct_reads: Option<DirectReads>,
    _detached_mount: Option<OwnedFd>,
    pub overlay: Box<dyn Overlay>,
}

impl Mounted {
    pub fn new(overlay: Box<dyn Overlay>) -> Self {
        let mut direct_reads = None;
        let (path, detached_mount) = match overlay.get_mount_source() {
            MountSource::Directory(path) => (path.to_owned(), None),
            MountSource::Fuse(server) => {
                direct_reads = Some(server.enable_direct_reads("/mount".as_ref()).unwrap());
                let device = File::options().read(true).write(true).open("/dev/fuse").unwrap();
                let context = fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC).unwrap();
                let descriptor = device.as_raw_fd().to_string();
                for (name, value) in [
                    ("fd", &*descriptor),
                    ("rootmode", "40000"),
                    ("user_id", "0"),
                    ("group_id", "0"),
                ] {
                    fsconfig_set_string(&context, name, value).unwrap();
                }
                fsconfig_create(&context).unwrap();
                let mount =
                    fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())
                        .unwrap();
                server.serve(device.into()).unwrap();
                (format!("/proc/self/fd/{}/.", mount.as_raw_fd()).into(), Some(mount))
            }
        };
        Self { path, direct_reads, _detached_mount: detached_mount, overlay }
    }

    pub fn unmount(self) -> Box<dyn Overlay> {
        self.overlay
    }
}
