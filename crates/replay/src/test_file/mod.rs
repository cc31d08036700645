//! Test files: sessions of a run with all that a replay without a cluster or a masking key needs.
//!
//! An `export` executes the sessions to find the tables that they read and the `tokens` of the service's own
//! texts. The `replay` of a file restores its rows as a snapshot, and gives its requests to the engine.
//! See `journal/test-files.md`.

mod export;
mod format;
mod replay;
mod tokens;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Capture, CaptureId, RunId, Timestamp};
use shadowtee_cluster::{Acceptance, ActivePolicy, WithdrawnRoutes};
use shadowtee_database::{DatabaseError, SnapshotExtract};

pub use self::export::{Export, ExportRequest, export_sessions};
pub(crate) use self::replay::LocalInputs;
pub use self::replay::{RequestOutcome, TestResults, replay_test_file};
use self::tokens::TokenTable;
use crate::ReplayError;

/// The content of a test file. Everything in it is masked.
#[derive(Serialize, Deserialize)]
pub struct TestFile {
    #[serde(with = "format::json_text")]
    origin: Origin,
    traffic: Traffic,
    /// Absent for a service without a store.
    extract: Option<SnapshotExtract>,
    tokens: TokenTable,
    /// The requests in which the control did not match itself on this file.
    unverifiable_requests: BTreeSet<CaptureId>,
}

/// What a file keeps of its run. That includes no command, path or environment.
#[derive(Serialize, Deserialize)]
struct Origin {
    run: RunId,
    start: Timestamp,
    policy: ActivePolicy,
    acceptances: Vec<Acceptance>,
    withdrawn_routes: WithdrawnRoutes,
    /// By the name of the cluster.
    kafka_topics: BTreeMap<String, BTreeMap<String, u16>>,
}

#[derive(Serialize, Deserialize)]
struct Traffic {
    /// The requests of each session, in order.
    sessions: Vec<Vec<StoredRequest>>,
    /// The context-free and the uncorrelated calls, in order.
    shared_calls: Vec<Capture>,
}

#[derive(Serialize, Deserialize)]
struct StoredRequest {
    capture: Capture,
    calls: Vec<Capture>,
    /// Retention had purged the calls up to this timestamp.
    purged_through: Timestamp,
}

/// Why a test file cannot be created or replayed.
#[derive(Debug, thiserror::Error)]
pub enum TestFileError {
    /// The file cannot be read or written.
    #[error("cannot {action} the test file {}: {reason}", path.display())]
    File {
        /// `read` or `write`.
        action: &'static str,
        /// The file.
        path: PathBuf,
        /// What is wrong.
        reason: String,
    },
    /// The sessions, the file or the configuration cannot give a useful test.
    #[error("{0}")]
    Refused(String),
    /// Rows cannot be exported or restored.
    #[error(transparent)]
    Database(#[from] DatabaseError),
    /// A replay has failed.
    #[error(transparent)]
    Replay(#[from] ReplayError),
}

impl TestFile {
    /// The number of its sessions.
    pub fn session_count(&self) -> usize {
        self.traffic.sessions.len()
    }

    /// Returns the number of its inbound requests.
    pub fn count_requests(&self) -> usize {
        self.traffic.iter_requests().count()
    }

    /// The number of its requests that are skipped if they are inconclusive.
    pub fn unverifiable_count(&self) -> usize {
        self.unverifiable_requests.len()
    }

    /// Returns the tables whose rows it lacks.
    pub fn list_omitted_tables(&self) -> Vec<&str> {
        self.extract.iter().flat_map(|it| it.omitted_tables.keys()).map(String::as_str).collect()
    }
}

impl Traffic {
    fn iter_requests(&self) -> impl Iterator<Item = &StoredRequest> {
        self.sessions.iter().flatten()
    }
}
