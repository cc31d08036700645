//! The tools around the masker: `setup`, `calibrate`, `policy suggest`, `policy check` and `scan`.
//!
//! They read unmasked data. None of it is stored, and none appears in a result or an error.

mod calibrate;
mod check;
mod database;
mod editing;
mod escapes;
mod joins;
mod migration_history;
mod owners;
mod reference_tables;
mod sample;
mod scan;
mod setup;
mod snapshots;
mod subject;
mod suggest;

use std::path::PathBuf;

pub use calibrate::{Candidate, InputField, Trial, keep_fields, list_candidates};
pub use check::{Finding, FindingKind, check_policy};
pub use database::DatabaseSample;
pub use editing::append_rule;
pub use sample::{Sample, read_har, read_openapi};
pub use scan::{Leak, Scanner};
pub use setup::{complete_config, link_sessions, list_variables};
pub use suggest::{PolicyDraft, draft_policy, suggest_policy};

/// An input that cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// A file, directory or socket cannot be read.
    #[error("cannot read {}", path.display())]
    Read {
        /// The file, directory or socket.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// A file has the wrong format.
    #[error("{}: {message}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// The position and the requirement.
        message: String,
    },
    /// A stored snapshot cannot be opened or queried.
    #[error("cannot search the rows of the snapshot {}", path.display())]
    Rows {
        /// The snapshot's directory.
        path: PathBuf,
        /// The cause.
        source: shadowtee_database::DatabaseError,
    },
    /// Production's schema cannot be read.
    #[error(transparent)]
    Snapshot(#[from] shadowtee_snapshot::SnapshotError),
    /// A query on production failed.
    #[error(transparent)]
    Database(#[from] shadowtee_database::DatabaseError),
}

/// Reads a UTF-8 file, without its byte order mark.
fn read_text(path: &std::path::Path) -> Result<String, AuditError> {
    let text = std::fs::read_to_string(path)
        .map_err(|source| AuditError::Read { path: path.into(), source })?;
    Ok(text.trim_start_matches('\u{feff}').into())
}
