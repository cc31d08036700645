//! The crate's error type.

use shadowtee_branch::BranchError;
use shadowtee_database::{DatabaseError, StatementError, describe_sql_error};
use shadowtee_overlay::OverlayError;
use shadowtee_sandbox::SandboxError;

use crate::State;

/// A failure of a state server or of one of its branches.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StateError {
    /// This release of PostgreSQL has no library that passes the self-test.
    #[error("the database cannot have branches: {0}")]
    Unsupported(String),
    /// The state is before the horizon, or its transactions have not been read. The branch stays usable.
    #[error("state {0} is not available")]
    StateUnavailable(State),
    /// The image's schema refuses one of production's transactions. Earlier states stay available.
    #[error("the schema refuses production's transaction {index}: {reason}")]
    ChangeRefused {
        /// The index of the transaction, which is also the last available state.
        index: State,
        /// The server's message, without any value.
        reason: String,
    },
    /// The schema or the state refuses an operation of the patch. The branch stays usable.
    #[error("the patch was refused: {0}")]
    PatchRefused(String),
    /// A private database cannot undo DDL or a truncation, so its executor needs a new one.
    #[error("the private database cannot be reset: {0}")]
    Irreversible(String),
    /// The disk is full or has failed.
    #[error("the database's storage failed: {0}")]
    Storage(String),
    /// The server, its sandbox or a connection failed.
    #[error("{0}")]
    Failed(String),
}

pub(crate) type Result<T, E = StateError> = std::result::Result<T, E>;

/// Whether `error` is the schema's or the rows' answer, and not a failure of the server.
pub(crate) fn is_refusal(error: &StatementError) -> bool {
    error.is_schema_conflict() || matches!(error, StatementError::RowCount { .. })
}

impl StateError {
    /// Converts the error of the transaction at `index`.
    pub(crate) fn from_change(index: State, error: StatementError) -> Self {
        match is_refusal(&error) {
            true => Self::ChangeRefused { index, reason: error.to_string() },
            false => error.into(),
        }
    }
}

impl From<DatabaseError> for StateError {
    fn from(error: DatabaseError) -> Self {
        match error {
            DatabaseError::HostFailure(cause) => Self::Storage(cause),
            DatabaseError::Undo(cause) => Self::Irreversible(cause),
            error => Self::Failed(error.to_string()),
        }
    }
}

impl From<BranchError> for StateError {
    fn from(error: BranchError) -> Self {
        Self::Failed(match error {
            BranchError::Postgres(error) => describe_sql_error(&error),
            error => error.to_string(),
        })
    }
}

macro_rules! convert_to_failure {
    ($($source:ty),*) => {$(
        impl From<$source> for StateError {
            fn from(error: $source) -> Self {
                Self::Failed(error.to_string())
            }
        }
    )*};
}

convert_to_failure!(OverlayError, SandboxError, StatementError, std::io::Error);
