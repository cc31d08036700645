//! The only connection to production's stores.
//!
//! A [`SnapshotBuilder`] streams every table through the masker into a fresh cluster. Unmasked rows
//! exist only in memory, and the cluster runs in a sandbox, so no schema code runs on the host.
//! A [`Generator`] produces a series of snapshots, optionally from a masked follower.

mod build;
mod error;
mod follower;
mod generator;
mod loss;
mod masking;
mod progress;
mod redis;
mod schedule;
mod schema;
mod source;

pub use crate::build::{ClusterClock, FingerprintReader, SnapshotBuilder};
pub use crate::error::SnapshotError;
pub use shadowtee_database::quote_identifier;

pub use crate::follower::preconditions::list_follow_problems;
pub use crate::follower::slot::{drop_slot, has_slot};
pub use crate::generator::Generator;
pub use crate::loss::LossDetector;
pub use crate::progress::{Phase, Progress, ProgressReport};
pub use crate::redis::RedisSource;
pub use crate::schedule::{CutReason, ScheduleInput, find_cut_reason, list_expired_generations};
pub use crate::schema::{
    Column, Constraint, ConstraintKind, DatabaseSchema, NumberType, QualifiedName, Table,
    UnenforcedConstraint, ValueType, list_unenforced_constraints, read_schema,
};
pub use crate::source::Source;
pub use masking::mask_column_values;
