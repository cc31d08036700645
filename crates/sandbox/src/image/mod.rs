//! OCI images from a local layout or archive. Nothing is downloaded.

mod layer;
mod layout;

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use self::layout::{Layout, RuntimeConfig};
use crate::error::{Result, SetupContext};

/// Part of an unpacked image's directory name. Raise it when unpacking changes.
const UNPACK_VERSION: u32 = 1;
/// The sandbox mounts its own files over these, which needs them not to be symbolic links.
const REPLACED_PATHS: [&str; 5] =
    ["etc/group", "etc/hosts", "etc/nsswitch.conf", "etc/passwd", "etc/resolv.conf"];

/// An unpacked image.
pub(crate) struct Image {
    pub(crate) root: PathBuf,
    /// The digest of its configuration, which covers every layer.
    pub(crate) digest: String,
    config: RuntimeConfig,
    _temporary_directory: Option<TempDir>,
}

impl Image {
    /// Unpacks the image at `path`, unless `cache_directory` already has it.
    pub(crate) fn unpack(path: &Path, cache_directory: Option<&Path>) -> Result<Self> {
        Self::try_unpack(path, cache_directory)
            .describe(format_args!("unpack the image {}", path.display()))
    }

    fn try_unpack(path: &Path, cache_directory: Option<&Path>) -> std::io::Result<Self> {
        let layout = Layout::open(path)?;
        let manifest = layout.read_manifest()?;
        let config = layout.read_runtime_config(&manifest)?;
        let parent = cache_directory.map_or_else(std::env::temp_dir, Path::to_owned);
        let hash = manifest.config.get_hash()?;
        let cached_root = parent.join(format!("v{UNPACK_VERSION}-{hash}"));
        let digest = format!("sha256:{hash}");
        if cache_directory.is_some() && cached_root.exists() {
            return Ok(Self { root: cached_root, digest, config, _temporary_directory: None });
        }
        fs::create_dir_all(&parent)?;
        let staging_directory = TempDir::with_prefix_in("shadowtee-image-", &parent)?;
        let root = staging_directory.path().canonicalize()?.join("root");
        // A private root is mounted with its owner mapped to the sandbox user.
        fs::DirBuilder::new().mode(0o700).create(&root)?;
        for descriptor in &manifest.layers {
            layout.verify_blob(descriptor)?;
            layer::apply_layer(&root, || layout.open_blob(descriptor))?;
        }
        for path in REPLACED_PATHS {
            layer::remove_entry(&root, Path::new(path))?;
        }
        if cache_directory.is_none() {
            return Ok(Self {
                root,
                digest,
                config,
                _temporary_directory: Some(staging_directory),
            });
        }
        rustix::fs::syncfs(fs::File::open(&root)?)?;
        // The rename fails if another sandbox has unpacked the same image meanwhile.
        match fs::rename(&root, &cached_root) {
            Err(error) if !cached_root.exists() => Err(error),
            _ => Ok(Self { root: cached_root, digest, config, _temporary_directory: None }),
        }
    }

    pub(crate) fn get_command(&self) -> Vec<String> {
        [&self.config.entrypoint, &self.config.cmd]
            .into_iter()
            .flatten()
            .flatten()
            .cloned()
            .collect()
    }

    pub(crate) fn get_environment(&self) -> impl Iterator<Item = (String, String)> {
        let pairs = self.config.env.iter().flatten().filter_map(|entry| entry.split_once('='));
        pairs.map(|(name, value)| (name.into(), value.into()))
    }

    pub(crate) fn get_working_directory(&self) -> Option<PathBuf> {
        self.config.working_dir.clone().filter(|path| path.is_absolute())
    }
}
