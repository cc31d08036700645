//! The crate's error type.

use shadowtee_database::{DatabaseError, StatementError, describe_sql_error, is_server_failure};
use shadowtee_overlay::OverlayError;
use shadowtee_sandbox::SandboxError;

/// The SQLSTATE prefixes of a broken connection, a full disk, a shutdown and an I/O error.
const HOST_FAILURE_STATES: [&str; 4] = ["08", "53100", "57P", "58030"];

/// A failure to read production or to build a snapshot. It never contains an unmasked value.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    /// The configuration or production's database does not meet a requirement.
    #[error("{0}")]
    Refused(String),
    /// Production cannot be reached.
    #[error("cannot connect to {key} at {address}: {cause}")]
    Connect {
        /// The configuration key of the URL.
        key: String,
        /// The host and port.
        address: String,
        /// What failed.
        cause: String,
    },
    /// A table's rows or a Redis store's keys could not be read, masked or loaded.
    #[error("cannot copy {table}: {cause}")]
    Table {
        /// The table or the store.
        table: String,
        /// What failed.
        cause: String,
    },
    /// No follower can get production's content from the change log and the slot, for this reason. This is the
    /// only error that ends a change log.
    #[error("the follower has diverged: {0}")]
    Diverged(String),
    /// The follower's own server or disk has failed, so it must be rebuilt from its change log.
    #[error("the follower's server has failed: {cause}")]
    FollowerFailed {
        /// What failed.
        cause: String,
        /// Whether the server has answered a statement with an error that is not of its connection or disk.
        is_server_healthy: bool,
    },
    /// The follower's stream cannot continue with the schema that the follower has.
    #[error("production's schema has changed: {0:?}")]
    SchemaChanged(SchemaConflict),
    /// The follower's source is on another timeline than its stream.
    #[error("a standby of production has been promoted")]
    Promoted,
    /// A read that locks production's tables was given up, for this reason.
    #[error("cannot read production without blocking it: {0}")]
    Lock(String),
    /// The only session that could read a standby's transaction snapshot has ended, with this error.
    #[error(
        "the standby ended the snapshot's session, as a lock conflict with DDL or VACUUM does: {0}"
    )]
    SessionEnded(String),
    /// A snapshot of the source would lack commits that precede its timestamp.
    #[error("the standby at {key} is stale: {cause}")]
    StaleStandby {
        /// The configuration key of the URL.
        key: String,
        /// What shows that.
        cause: String,
    },
    /// The cluster's clock is unavailable.
    #[error("cannot read the cluster time: {0}")]
    Clock(String),
    /// The follower's key and policy may have been replaced.
    #[error("the cluster has not confirmed that the follower's key and policy are active")]
    UnconfirmedPolicy,
    /// The caller has stopped the operation.
    #[error("the start was cancelled")]
    Cancelled,
    /// A statement, a program or the store failed.
    #[error(transparent)]
    Database(#[from] DatabaseError),
}

/// How a change in the stream differs from the follower's schema.
#[derive(Clone, Debug)]
pub enum SchemaConflict {
    /// It is of an unknown relation, with this unquoted schema and name.
    Relation((String, String)),
    /// It has other columns than its table.
    Columns {
        /// The table's OID.
        oid: u32,
        /// The names of its fields that the table lacks.
        unknown_names: Vec<String>,
        /// The names of the table's columns that its new row lacks.
        missing_names: Vec<String>,
    },
    /// It has a value that may be of a dropped column with the same name, as this text says.
    DoubtfulValue(String),
    /// The catalog has another function, view, policy or enum.
    Definition,
    /// The catalog shows a change that the follower may not have to repeat.
    Catalog,
    /// The follower diverges for this reason, unless it can repeat a change of the schema.
    Mismatch(String),
}

pub(crate) type Result<T, E = SnapshotError> = std::result::Result<T, E>;

impl SnapshotError {
    /// Converts the error of a statement that repeats a change of production on the follower.
    pub(crate) fn from_statement(error: StatementError) -> Self {
        match &error {
            StatementError::Sql(cause) if is_server_failure(cause) => {
                let is_server_healthy = cause.code().is_some_and(|state| {
                    !HOST_FAILURE_STATES.iter().any(|prefix| state.code().starts_with(prefix))
                });
                Self::FollowerFailed { cause: describe_sql_error(cause), is_server_healthy }
            }
            _ => Self::Diverged(error.to_string()),
        }
    }

    /// Converts the error of a connection to the follower.
    pub(crate) fn from_connection(error: impl std::fmt::Display) -> Self {
        Self::FollowerFailed { cause: error.to_string(), is_server_healthy: false }
    }

    /// Whether the follower or replica that has returned it must be discarded.
    pub(crate) fn is_follower_lost(&self) -> bool {
        matches!(self, Self::Diverged(_) | Self::FollowerFailed { .. })
    }
}

impl From<OverlayError> for SnapshotError {
    fn from(error: OverlayError) -> Self {
        Self::Database(error.into())
    }
}

impl From<SandboxError> for SnapshotError {
    fn from(error: SandboxError) -> Self {
        Self::Database(error.into())
    }
}
