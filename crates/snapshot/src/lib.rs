//! The only connection to production's stores.
//!
//! A [`SnapshotBuilder`] streams every table through the masker into a fresh cluster. Unmasked rows
//! exist only in memory, and the cluster runs in a sandbox, so no schema code runs on the host.
//! A [`Generator`] produces a series of snapshots, optionally from a masked follower.

mod build;
mod error;
mod follower;
mod generator;
mod kafka;
mod loss;
mod masking;
mod progress;
mod redis;
mod schedule;
mod schema;
mod source;
mod standby;

pub use crate::build::{ClusterClock, FingerprintReader, SnapshotBuilder, list_source_servers};
pub use crate::error::{SchemaConflict, SnapshotError};
pub use shadowtee_database::quote_identifier;

pub use crate::follower::has_earlier_follower;
pub use crate::follower::preconditions::{
    find_empty_table_problem, list_follow_problems, list_server_problems,
};
pub use crate::follower::slot::{drop_slot, has_slot, is_slot_taken_over};
pub use crate::follower::slot_records::drop_former_slots;
pub use crate::follower::withdrawal::remove_withdrawn_segments;
pub use crate::generator::Generator;
pub use crate::kafka::read_kafka_topics;
pub use crate::loss::LossDetector;
pub use crate::progress::{Phase, Progress, ProgressReport};
pub use crate::redis::RedisSource;
pub use crate::schedule::{CutReason, ScheduleInput, find_cut_reason, list_expired_generations};
pub use crate::schema::{
    Column, Constraint, ConstraintKind, DatabaseSchema, NumberType, QualifiedName, Table,
    UnenforcedConstraint, ValueType, list_unenforced_constraints, read_schema,
};
pub use crate::source::Source;
pub use crate::source::standby::find_standby_problem;
pub use crate::standby::Standby;
pub use masking::mask_column_values;
