//! The crate's error type.

use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

/// The result of this crate's operations.
pub type Result<T> = std::result::Result<T, BranchError>;

/// A failure to install or control branches.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum BranchError {
    #[error(
        "{0:?} does not support branches. Install PostgreSQL 14.18, 15.13, 16.9, 17.5, 18.0 or a \
         later minor release of one of these"
    )]
    UnsupportedVersion(String),
    #[error("state {state} is not among the readable states {readable_states:?}")]
    StateUnavailable { state: u64, readable_states: RangeInclusive<u64> },
    #[error("{name} exceeds the limit of {limit}")]
    LimitExceeded { name: &'static str, limit: usize },
    #[error("a server process has held the lock of branch {index} for {timeout:?}")]
    LockTimeout { index: usize, timeout: Duration },
    #[error("the branch extension returned malformed transactions")]
    MalformedTransactions,
    #[error("the branch extension failed its self-test: {0}")]
    SelfTest(String),
    #[error("cannot {action}: {source}")]
    Io { action: String, source: io::Error },
    #[error("{}", .0.as_db_error().map_or_else(|| .0.to_string(), ToString::to_string))]
    Postgres(#[from] tokio_postgres::Error),
}

impl From<bytes::TryGetError> for BranchError {
    fn from(_: bytes::TryGetError) -> Self {
        Self::MalformedTransactions
    }
}
