//! Decides which files a sandboxed process sees.

use std::fmt::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::error::{Result, SandboxError, SetupContext};
use crate::image::Image;
use crate::namespace::{Namespace, make_absolute};
use crate::network_plan::DNS_ADDRESS;
use crate::{DataDirectory, DataSource, GeneratedFile, ProcessSpec};

/// The user and group ID that a process sees.
pub(crate) const INNER_ID: u32 = 1000;
pub(crate) const HOSTNAME: &str = "shadowtee";

/// What the dynamic linker needs.
const LIBRARY_PATHS: [&str; 7] =
    ["/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/etc/ld.so.cache"];
/// The entries of `/etc` that runtimes need and that hold no secret. `*` matches any suffix.
const ETC_ENTRIES: [&str; 13] = [
    "alternatives",
    "crypto-policies",
    "fonts",
    "java*",
    "locale.alias",
    "localtime",
    "mime.types",
    "os-release",
    "perl",
    "protocols",
    "python3*",
    "services",
    "timezone",
];
const OPENSSL_CONFIG_PATH: &str = "/etc/ssl/openssl.cnf";
const KERNEL_DIRECTORIES: [&str; 3] = ["/dev", "/proc", "/sys"];

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Filesystem {
    /// Parents come before their children.
    pub(crate) mounts: Vec<Mount>,
    /// `(link, target)`
    pub(crate) symlinks: Vec<(PathBuf, PathBuf)>,
    pub(crate) data_directories: Vec<DataDirectory>,
    pub(crate) files: Vec<GeneratedFile>,
}

/// A host directory behind an overlay, or a read-only regular file behind one or copied.
#[derive(Serialize, Deserialize)]
pub(crate) struct Mount {
    /// Canonical.
    pub(crate) source: PathBuf,
    pub(crate) target: PathBuf,
    /// Whether the configuration asked for it, as opposed to being a system directory.
    pub(crate) is_declared: bool,
    /// Paths relative to `source` that do not exist in the sandbox.
    pub(crate) hidden_paths: Vec<PathBuf>,
    /// Files, relative to `source`, that have other content in the sandbox.
    pub(crate) replaced_files: Vec<GeneratedFile>,
}

impl Filesystem {
    pub(crate) fn for_helper(hidden_paths: &[PathBuf], mounts: &[PathBuf]) -> Result<Self> {
        let mut filesystem = Self::default();
        filesystem.add_libraries()?;
        for path in mounts {
            filesystem.add_mount(path, path, true)?;
        }
        filesystem.hide_paths(&resolve_hidden_paths(hidden_paths)?);
        Ok(filesystem)
    }

    pub(crate) fn for_command(
        namespace: &Namespace,
        spec: &ProcessSpec,
        image: Option<&Image>,
    ) -> Result<Self> {
        let mut filesystem = Self::default();
        match image {
            Some(image) => filesystem.add_mount(&image.root, Path::new("/"), true)?,
            None => {
                filesystem.add_libraries()?;
                filesystem.add_etc_entries()?;
            }
        }
        let hidden_paths = resolve_hidden_paths(&namespace.spec.hidden_paths)?;
        for path in &spec.mounts {
            let path = make_absolute(path)?;
            filesystem.add_mount(&path, &normalize_path(&path), true)?;
            filesystem.mounts.last().map_or(Ok(()), |mount| check_mount(mount, &hidden_paths))?;
        }
        filesystem.mounts.sort_by(|left, right| left.target.cmp(&right.target));
        filesystem.hide_paths(&hidden_paths);
        for mut directory in spec.data_directories.iter().cloned() {
            if let DataSource::Host(path) | DataSource::ReadOnlyHost(path) = &mut directory.source {
                *path = make_absolute(path)?;
            }
            filesystem.data_directories.push(directory);
        }
        filesystem.files = build_system_files(namespace);
        filesystem.files.extend(spec.files.iter().cloned());
        Ok(filesystem)
    }

    fn add_mount(&mut self, source: &Path, target: &Path, is_declared: bool) -> Result<()> {
        self.mounts.push(Mount {
            source: source.canonicalize().describe(format_args!("mount {}", source.display()))?,
            target: target.into(),
            is_declared,
            hidden_paths: Vec::new(),
            replaced_files: Vec::new(),
        });
        Ok(())
    }

    fn add_libraries(&mut self) -> Result<()> {
        for path in LIBRARY_PATHS.map(Path::new) {
            match path.read_link() {
                Ok(target) if path != Path::new("/usr") => {
                    self.symlinks.push((path.into(), target))
                }
                _ if path.exists() => self.add_mount(path, path, false)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn add_etc_entries(&mut self) -> Result<()> {
        let is_allowed = |name: &str| {
            ETC_ENTRIES.iter().any(|pattern| match pattern.strip_suffix('*') {
                Some(prefix) => name.starts_with(prefix),
                None => name == *pattern,
            })
        };
        let entries = std::fs::read_dir("/etc").describe("list /etc")?.flatten();
        let allowed_entries =
            entries.filter(|entry| entry.file_name().to_str().is_some_and(is_allowed));
        for path in allowed_entries.map(|entry| entry.path()).chain([OPENSSL_CONFIG_PATH.into()]) {
            if path.exists() {
                self.add_mount(&path, &path, false)?;
            }
        }
        Ok(())
    }

    /// `hidden_paths` is sorted, so a path inside an earlier one is already covered.
    fn hide_paths(&mut self, hidden_paths: &[PathBuf]) {
        for mount in &mut self.mounts {
            for path in hidden_paths.iter().filter_map(|path| path.strip_prefix(&mount.source).ok())
            {
                if !mount.hidden_paths.iter().any(|parent| path.starts_with(parent)) {
                    mount.hidden_paths.push(path.into());
                }
            }
        }
    }
}

fn check_mount(mount: &Mount, hidden_paths: &[PathBuf]) -> Result<()> {
    let paths = [&mount.source, &mount.target];
    let is_kernel_path =
        |path: &&PathBuf| KERNEL_DIRECTORIES.iter().any(|directory| path.starts_with(directory));
    let problem = if let Some(parent) =
        hidden_paths.iter().find(|path| mount.source.starts_with(path))
    {
        format!("{} holds shadowtee's secrets or data and stays hidden", parent.display())
    } else if paths.iter().any(|path| path.parent().is_none()) || paths.iter().any(is_kernel_path) {
        "/, /dev, /proc and /sys cannot be mounted; mount the service's own directories".into()
    } else {
        return Ok(());
    };
    Err(SandboxError::InvalidSpec(format!(
        "`mounts` has {}, but {problem}",
        mount.target.display()
    )))
}

/// Resolves symbolic links as far as each path exists, and sorts the paths. Refuses a file with a second
/// hard link, which a mount could have.
fn resolve_hidden_paths(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut resolved_paths = Vec::new();
    for path in paths {
        let path = make_absolute(path)?;
        if path.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.nlink() > 1) {
            return Err(SandboxError::InvalidSpec(format!(
                "{} must stay hidden from sandboxes, but it has another hard link: replace that with a copy",
                path.display()
            )));
        }
        resolved_paths.extend(path.ancestors().find_map(|ancestor| {
            let remainder = path.strip_prefix(ancestor).ok()?;
            Some(normalize_path(&ancestor.canonicalize().ok()?.join(remainder)))
        }));
    }
    resolved_paths.sort();
    Ok(resolved_paths)
}

/// Removes `.`, `..` and a trailing slash without reading the disk.
fn normalize_path(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        match component {
            Component::ParentDir => drop(normalized.pop()),
            _ => normalized.push(component),
        }
    }
    normalized
}

fn build_system_files(namespace: &Namespace) -> Vec<GeneratedFile> {
    let mut hosts = format!("127.0.0.1 localhost {HOSTNAME}\n");
    for (name, address) in namespace.plan.destinations.hosts() {
        if !address.is_loopback() {
            let _ = writeln!(hosts, "{address} {name}");
        }
    }
    let passwd = format!(
        "root:x:0:0::/root:/bin/sh\nshadowtee:x:{INNER_ID}:{INNER_ID}::/tmp:/bin/sh\n\
         nobody:x:65534:65534::/:/bin/false\n"
    );
    vec![
        GeneratedFile::new(
            "/etc/group",
            format!("root:x:0:\nshadowtee:x:{INNER_ID}:\nnogroup:x:65534:\n"),
        ),
        GeneratedFile::new("/etc/hosts", hosts),
        GeneratedFile::new("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n"),
        GeneratedFile::new("/etc/passwd", passwd),
        GeneratedFile::new("/etc/resolv.conf", format!("nameserver {DNS_ADDRESS}\n")),
    ]
}
