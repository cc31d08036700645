//! The only connection to production's database.
//!
//! A [`SnapshotBuilder`] streams every table through the masker into a fresh cluster. Unmasked rows
//! exist only in memory, and the cluster runs in a sandbox, so no schema code runs on the host.

mod build;
mod error;
mod masking;
mod progress;
mod schema;
mod source;

pub use crate::build::{ClusterClock, SnapshotBuilder};
pub use crate::error::SnapshotError;
pub use crate::progress::{Phase, Progress, ProgressReport};
pub use crate::schema::{
    Column, Constraint, ConstraintKind, DatabaseSchema, QualifiedName, Table, ValueType,
    quote_identifier, read_schema,
};
pub use crate::source::Source;
