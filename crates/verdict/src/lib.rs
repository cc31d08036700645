//! What a run concludes: a [`Verdict`] for each request, and a [`RunSummary`] of all of them.
//!
//! Every type round-trips through postcard and JSON. This crate does no I/O and reads no clock, so
//! a replicated state machine can merge summaries.

mod comparison;
mod difference;
mod group;
mod histogram;
mod summary;
mod timeline;
mod verdict;

pub use comparison::{CallView, Comparison, Evidence, Measurement, MessageView, Side, SideView};
pub use difference::{Channel, Difference, DifferenceKind, Disposition, Location, Suspect};
pub use group::{DifferenceGroup, DifferenceGroups, Example, GroupKey, MAX_EXAMPLE_COUNT};
pub use histogram::LatencyHistogram;
pub use summary::{
    FieldCounts, OVERFLOW_KEY, Occurrences, RefusalSummary, RouteSummary, RunSummary, SideSummary,
};
pub use timeline::Timeline;
pub use verdict::{InconclusiveReason, Verdict, VerdictCounts, VerdictKind};
