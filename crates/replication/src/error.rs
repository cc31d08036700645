//! Failures that the user of a group handles.

use std::io;
use std::path::PathBuf;

use shadowtee_rpc::Status;

use crate::{MAX_COMMAND_BYTES, Member};

/// A node or a group could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The data directory is unusable.
    #[error("cannot use {path}: {source}")]
    Storage {
        /// The directory.
        path: PathBuf,
        /// The underlying error.
        source: io::Error,
    },
    /// The options are invalid, or Raft refused to start.
    #[error("cannot start the group {group}: {reason}")]
    Invalid {
        /// The group's name.
        group: String,
        /// What is wrong.
        reason: String,
    },
}

/// Why a proposal or a read barrier failed. Only [`ProposeError::OutcomeUnknown`] leaves open
/// whether the command was committed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// This replica is not the leader, or cannot reach a quorum.
    #[error("not the leader (leader: {})", leader.as_ref().map_or("unknown", |leader| &leader.name))]
    NotLeader {
        /// The member that this replica believes to be the leader.
        leader: Option<Member>,
    },
    /// Too many bytes are waiting to be committed.
    #[error("too many uncommitted proposals")]
    Overloaded,
    /// This replica, or so many others that no quorum remains, is out of disk space.
    #[error("the disk is full")]
    DiskFull,
    /// The command is longer than [`MAX_COMMAND_BYTES`].
    #[error("a command of {length} bytes exceeds the limit of {MAX_COMMAND_BYTES} bytes")]
    TooLarge {
        /// The command's length.
        length: usize,
    },
    /// The command entered the log, but this replica lost its leadership, timed out or stopped.
    #[error("the command may or may not be committed")]
    OutcomeUnknown,
}

impl From<ProposeError> for Status {
    fn from(error: ProposeError) -> Self {
        match error {
            ProposeError::NotLeader { leader } => {
                Self::NotLeader { leader_address: leader.map(|leader| leader.address) }
            }
            ProposeError::Overloaded | ProposeError::DiskFull => {
                Self::Unavailable(error.to_string())
            }
            ProposeError::TooLarge { .. } => Self::Rejected(error.to_string()),
            ProposeError::OutcomeUnknown => Self::OutcomeUnknown(error.to_string()),
        }
    }
}

/// Why stored entries could not be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The start of the range has been purged.
    #[error("the entries before index {first_index} have been purged")]
    Purged {
        /// The first retained index.
        first_index: u64,
    },
    /// This replica's copy is corrupt or not backfilled yet, and no peer supplied one. A retry may
    /// succeed.
    #[error("no reachable replica has an intact copy of the entry at index {index}")]
    Unavailable {
        /// The first index that could not be read.
        index: u64,
    },
    /// Every member has answered that it lacks the entry.
    #[error(
        "no replica has an intact copy of the entry at index {index}; restore a backup, or accept \
         the loss by starting one of them with --trust-disk"
    )]
    Lost {
        /// The first index that could not be read.
        index: u64,
    },
}

impl From<ReadError> for Status {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Purged { .. } => Self::Rejected(error.to_string()),
            ReadError::Unavailable { .. } | ReadError::Lost { .. } => {
                Self::Unavailable(error.to_string())
            }
        }
    }
}

/// Why a membership change failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    /// The change could not be committed. Repeating it is safe.
    #[error(transparent)]
    Propose(#[from] ProposeError),
    /// The change cannot complete yet, for example because the new member is still catching up.
    #[error("{0}")]
    Pending(String),
    /// The change is invalid.
    #[error("{0}")]
    Invalid(String),
}
