//! The crate's error type.

use std::path::PathBuf;

use shadowtee_capture::{Epoch, Fingerprint, FormatError, GenerationId, RunId, Timestamp};
use shadowtee_config::ConfigError;
use shadowtee_log::LogError;
use shadowtee_masking::KeyError;
use shadowtee_verdict::Side;

use crate::credentials::KeyGenerationError;

/// Why a worker or one of its partitions cannot proceed. Text from a sandbox is scrubbed.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// The configuration has no such worker.
    #[error("the configuration has no [worker.{0}] section")]
    UnknownWorker(String),
    /// The worker's directory cannot be prepared.
    #[error("cannot prepare the directory {}", path.display())]
    Directory {
        /// The directory.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// Another process has locked the worker's directory.
    #[error("another worker uses the directory {}; give each worker its own name", .0.display())]
    DirectoryInUse(PathBuf),
    /// The masking key cannot be read.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// The run's masking policy is invalid for this release.
    #[error(transparent)]
    Policy(#[from] ConfigError),
    /// The worker's key or masking algorithm is not the run's.
    #[error(
        "the key in {} gives the masking fingerprint {actual}, but the run has {expected}; \
         copy the cluster's key file to this host, and run the same release on all nodes",
        key_file.display()
    )]
    FingerprintMismatch {
        /// The worker's key file.
        key_file: PathBuf,
        /// The worker's fingerprint.
        actual: Fingerprint,
        /// The run's fingerprint.
        expected: Fingerprint,
    },
    /// `run start` had another key than the worker.
    #[error(
        "the key in {} does not decrypt the run's value of {variable}; \
         start the run on a host that has the cluster's key file",
        key_file.display()
    )]
    EnvironmentKey {
        /// The worker's key file.
        key_file: PathBuf,
        /// The name of the variable.
        variable: String,
    },
    /// The keys for JSON Web Tokens cannot be generated.
    #[error(transparent)]
    SigningKeys(#[from] KeyGenerationError),
    /// The sandboxes' certificate authority cannot be generated.
    #[error("cannot generate the sandboxes' certificate authority: {0}")]
    Authority(String),
    /// A decoder cannot be allocated.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// The log refused a request.
    #[error(transparent)]
    Log(#[from] LogError),
    /// The log does not have the run.
    #[error("run {0} is not open in the log")]
    UnknownRun(RunId),
    /// An earlier release started the run without a control.
    #[error(
        "run {0} has no control: set replay.control to the version that production runs, then run \
         `shadowtee run stop {0} --cancel` and `shadowtee run start --range-of {0}`"
    )]
    NoControl(RunId),
    /// The run has a database but no snapshot.
    #[error("no snapshot has the run's masking fingerprint; run `shadowtee snapshot create`")]
    NoGeneration,
    /// A generation's snapshot is missing or damaged, here and at its source.
    #[error("generation {generation} is lost: {cause}")]
    GenerationLost {
        /// The generation.
        generation: GenerationId,
        /// Why the snapshot is unusable.
        cause: String,
    },
    /// The partition has a new owner.
    #[error("epoch {own} is fenced by epoch {current}")]
    Fenced {
        /// This worker's epoch.
        own: Epoch,
        /// The log's epoch.
        current: Epoch,
    },
    /// Retention, or the end of the run, overtook the replay.
    #[error("the log moved the partition's cursor or end to {0}")]
    CursorMoved(Timestamp),
    /// A sandbox, database, migration or service did not start.
    #[error("cannot start the {side} `{service}`: {cause}")]
    Startup {
        /// Which side it is.
        side: Side,
        /// The name of its `[service.NAME]` section.
        service: String,
        /// What failed, with the last output.
        cause: String,
    },
    /// A service crashed and does not start again on the same overlay.
    #[error("cannot restart the {side} `{service}`: {cause}")]
    Restart {
        /// Which side it is.
        side: Side,
        /// The name of its `[service.NAME]` section.
        service: String,
        /// What failed.
        cause: String,
    },
    /// A sandbox, interceptor or database failed during the replay.
    #[error("the {side}'s sandbox failed: {cause}")]
    Environment {
        /// Which side it is.
        side: Side,
        /// What failed.
        cause: String,
    },
    /// The disk under an overlay is full or has failed.
    #[error("the {side}'s overlay lost a write: {cause}; check the worker's disk")]
    Storage {
        /// Which side it is.
        side: Side,
        /// The database's message.
        cause: String,
    },
    /// An execution needs another source of state.
    #[error(transparent)]
    Fallback(crate::engine::Fallback),
    /// A task panicked.
    #[error("a replay task panicked; see the worker's log")]
    Panicked,
}

impl ReplayError {
    /// Whether a replayed request may have caused the error.
    pub(crate) fn is_environment_failure(&self) -> bool {
        matches!(self, Self::Environment { .. } | Self::Restart { .. } | Self::Panicked)
    }

    /// Whether to start the partition again at once, on new overlays.
    pub(crate) fn is_recoverable(&self) -> bool {
        self.is_environment_failure() || matches!(self, Self::CursorMoved(_) | Self::Storage { .. })
    }
}

/// Returns the messages of `error` and its causes.
pub(crate) fn format_error_chain(error: &dyn std::error::Error) -> String {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    causes.fold(error.to_string(), |message, cause| format!("{message}: {cause}"))
}
