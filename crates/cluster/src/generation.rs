//! The catalog of snapshots.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, GenerationId, Timestamp};

/// A complete, masked snapshot of production's database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    /// Assigned by the controller, above the value that it is sent.
    pub id: GenerationId,
    /// The cluster time at which the snapshot is consistent.
    pub timestamp: Timestamp,
    /// The key and policy that masked it.
    pub fingerprint: Fingerprint,
    /// Its directory on the host that created it.
    pub directory: PathBuf,
    /// `HOST:PORT` from which other hosts can fetch it.
    pub server_address: Option<String>,
    /// Its size on disk.
    pub size_bytes: u64,
}
