//! The crate's error type.

use std::error::Error;
use std::fmt::Display;
use std::path::PathBuf;

use shadowtee_overlay::OverlayError;
use shadowtee_sandbox::SandboxError;

/// A failure of a snapshot's files or of a PostgreSQL server.
#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    /// A file, directory or overlay failed.
    #[error(transparent)]
    Storage(#[from] OverlayError),
    /// The sandbox failed.
    #[error(transparent)]
    Sandbox(#[from] SandboxError),
    /// No suitable PostgreSQL is installed.
    #[error("{0}")]
    MissingPrograms(String),
    /// A PostgreSQL program failed or ended.
    #[error("{program} {outcome}:\n{output}")]
    Program {
        /// The program's name.
        program: &'static str,
        /// How it ended.
        outcome: String,
        /// The end of its output.
        output: String,
    },
    /// A database cannot return to its baseline.
    #[error("{0}")]
    Undo(String),
    /// A statement or connection failed.
    #[error("cannot {action}: {cause}")]
    Sql {
        /// What was attempted.
        action: String,
        /// The server's or client's message.
        cause: String,
    },
    /// A statement failed because of the host, so the overlay may lack a write.
    #[error("the shadow database's host made a statement fail: {0}")]
    HostFailure(String),
    /// A replication connection failed.
    #[error("logical decoding failed: {0}")]
    Replication(String),
    /// The server cannot decode a change, for a reason that is not transient.
    #[error("logical decoding failed: {0}")]
    Decoding(String),
    /// A snapshot is incomplete, corrupt or of another format version.
    #[error("the snapshot in {directory} is unusable: {reason}")]
    InvalidSnapshot {
        /// The snapshot's directory.
        directory: PathBuf,
        /// What is wrong.
        reason: String,
    },
    /// An extract of a snapshot is too large or invalid.
    #[error("{0}")]
    Extract(String),
    /// The log of production's changes could not be read or written.
    #[error("cannot use the change log {path}: {reason}")]
    ChangeLog {
        /// The segment, relative to the snapshot store.
        path: PathBuf,
        /// What failed.
        reason: String,
    },
    /// The snapshot's source does not have it, or has a damaged copy, so a retry would not help.
    #[error("cannot get the snapshot {name}: {reason}")]
    MissingSnapshot {
        /// The snapshot's name.
        name: String,
        /// What the source answered.
        reason: String,
    },
    /// The log's copy of a snapshot or of the change log could not be changed.
    #[error("cannot update the copies on the log nodes: {0}")]
    Replicas(shadowtee_log::FileError),
    /// A snapshot could not be fetched from another machine.
    #[error("cannot fetch the snapshot {name}: {reason}")]
    Fetch {
        /// The snapshot's name.
        name: String,
        /// What failed.
        reason: String,
    },
}

impl From<shadowtee_log::FileError> for DatabaseError {
    fn from(error: shadowtee_log::FileError) -> Self {
        Self::Replicas(error)
    }
}

impl DatabaseError {
    /// Whether a snapshot is missing or damaged, rather than unreachable.
    pub fn is_snapshot_lost(&self) -> bool {
        matches!(self, Self::InvalidSnapshot { .. } | Self::MissingSnapshot { .. })
    }
}

pub(crate) type Result<T, E = DatabaseError> = std::result::Result<T, E>;

/// Returns the server's message without its detail and context, which can quote a row.
pub fn describe_sql_error(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(server_error), _) => server_error.message().into(),
        (None, Some(source)) => format!("{error}: {source}"),
        (None, None) => error.to_string(),
    }
}

/// Whether the SQLSTATE `code` reports a failure of the connection, the server or its host, and so says
/// nothing about the statement.
pub(crate) fn is_transient_state(code: &str) -> bool {
    ["08", "40", "53", "55", "57", "58", "XX001", "XX002"].iter().any(|it| code.starts_with(it))
}

/// Whether the statement that has failed with `error` could succeed on an intact server with the same content.
pub fn is_server_failure(error: &tokio_postgres::Error) -> bool {
    error.is_closed()
        || error.source().is_some_and(|source| source.is::<std::io::Error>())
        || error.code().is_some_and(|state| is_transient_state(state.code()))
}

/// Adds the attempted action to a PostgreSQL error.
pub trait SqlContext<T> {
    /// Describes the error as "cannot `action`".
    fn describe_sql(self, action: impl Display) -> Result<T>;
}

impl<T> SqlContext<T> for Result<T, tokio_postgres::Error> {
    fn describe_sql(self, action: impl Display) -> Result<T> {
        self.map_err(|error| DatabaseError::Sql {
            action: action.to_string(),
            cause: describe_sql_error(&error),
        })
    }
}
