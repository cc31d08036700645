//! Production's past states, for executors.
//!
//! A [`StateServer`] is one PostgreSQL that applies production's change log. Each executor has a
//! [`Branch`] of it, which shows one recent [`State`] and keeps the executor's writes private. The
//! [`ChangeHistory`] has the transactions between those states.

mod branch;
mod error;
mod fetched_rows;
mod follower;
mod history;
mod holds;
mod patches;
mod private;
mod router;
mod sequences;
mod server;
mod shared;
mod spec;
mod stale_tables;
mod startup;

pub use shadowtee_branch::StatementCost;
pub use shadowtee_database::{Assignment, PatchOperation};

pub use crate::branch::Branch;
pub use crate::error::StateError;
pub use crate::fetched_rows::FetchedRows;
pub use crate::history::{ChangeHistory, Coverage};
pub use crate::holds::HistoryHold;
pub use crate::server::{ServerStatistics, StateServer};
pub use crate::shared::{MAX_SLOT_COUNT, check_branch_support};
pub use crate::spec::{
    BranchCommits, BranchSpec, ChangeLogOpener, GeneratedKey, StateServerSpec, UnlikelyRows,
    intersect_states,
};
pub use crate::stale_tables::StaleTable;
pub use crate::startup::convert_rows;

/// How many of production's logged transactions follow the generation. The transaction at index `i`
/// leads from state `i` to state `i + 1`.
pub type State = usize;
