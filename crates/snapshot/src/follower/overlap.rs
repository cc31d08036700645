//! Checks that production's WAL still has the history that the follower has applied. It does no I/O.
//!
//! After a crash or a restore, the slot is behind the follower, and the stream starts there. It then
//! repeats the follower's last commit, unless production has lost that.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use shadowtee_database::replication::Lsn;

use crate::error::{Result, SnapshotError};

/// Identifies one of production's commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CommitId {
    /// The end of its record.
    pub(super) position: Lsn,
    /// On production's clock.
    pub(super) time: SystemTime,
}

/// The part of the stream up to the applied position.
pub(super) struct Overlap {
    /// The last applied commit, until the stream has repeated it.
    expected_commit: Option<CommitId>,
    applied_position: Lsn,
    /// Whether the stream has reached `applied_position`.
    pub(super) is_passed: bool,
}

pub(super) fn create_restore_error() -> SnapshotError {
    SnapshotError::Diverged("production has failed over or was restored".into())
}

impl Overlap {
    pub(super) fn new(start: Lsn, applied_position: Lsn, last_commit: Option<CommitId>) -> Self {
        let expected_commit = last_commit.filter(|commit| commit.position > start);
        Self { expected_commit, applied_position, is_passed: start >= applied_position }
    }

    /// Whether the stream's current transaction has been applied already.
    pub(super) fn is_repeating(&self) -> bool {
        self.expected_commit.is_some()
    }

    pub(super) fn add_commit(&mut self, commit: CommitId) -> Result<()> {
        if !self.is_repeating() && commit.position <= self.applied_position {
            return Err(create_restore_error());
        }
        self.expected_commit.take_if(|expected| *expected == commit);
        self.advance(commit.position)
    }

    /// The stream has had every commit through `position`.
    pub(super) fn advance(&mut self, position: Lsn) -> Result<()> {
        if self.expected_commit.is_some_and(|expected| expected.position <= position) {
            return Err(create_restore_error());
        }
        self.is_passed |= position >= self.applied_position;
        Ok(())
    }
}
