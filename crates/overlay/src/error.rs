//! The crate's error type.

use std::io;
use std::path::{Path, PathBuf};

use shadowtee_config::OverlayBackend;

/// A failed operation on an image, an overlay or a directory.
#[derive(Debug, thiserror::Error)]
pub enum OverlayError {
    /// A system call failed.
    #[error("cannot {action} {path}: {cause}")]
    Io {
        /// What was attempted.
        action: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The system's error.
        cause: io::Error,
    },
    /// The configured backend does not work on this host.
    #[error("database.overlay_backend = \"{backend}\" does not work here: {cause}")]
    Unavailable {
        /// The backend.
        backend: OverlayBackend,
        /// The failed check.
        cause: Box<OverlayError>,
    },
    /// A copy would not fit.
    #[error(
        "{path} has {available_bytes} bytes free, but the copy needs {required_bytes}. Free some \
         space, or set cluster.data_directory to a larger filesystem"
    )]
    InsufficientSpace {
        /// A directory on the filesystem.
        path: PathBuf,
        /// The size of the copy plus a reserve.
        required_bytes: u64,
        /// The free space.
        available_bytes: u64,
    },
}

/// Adds the action and the path to an I/O error.
pub trait PathContext<T> {
    /// Describes the error as "cannot `action` `path`".
    fn describe_path(self, action: &'static str, path: &Path) -> Result<T, OverlayError>;
}

impl<T, E: Into<io::Error>> PathContext<T> for Result<T, E> {
    fn describe_path(self, action: &'static str, path: &Path) -> Result<T, OverlayError> {
        self.map_err(|cause| OverlayError::Io { action, path: path.into(), cause: cause.into() })
    }
}
