//! What a run concludes: a [`Verdict`] for each request, and a [`RunSummary`] of all of them.
//!
//! Every type round-trips through postcard and JSON. This crate does no I/O and reads no clock, so
//! a replicated state machine can merge summaries.

mod bounded_map;
mod comparison;
mod cost;
mod difference;
mod format;
mod group;
mod histogram;
mod race;
mod rare_paths;
mod route;
mod summary;
mod timeline;
mod uncompared;
mod verdict;

pub use bounded_map::OVERFLOW_KEY;
pub use comparison::{
    CallView, Comparison, Evidence, Measurement, MessageView, Side, SideView, Stage,
};
pub use cost::{ConfirmedIncrease, CostMetric, MetricSummary, RequestCost, RouteCost};
pub use difference::{
    Channel, Difference, DifferenceKind, Disposition, Location, StatusChange, Suspect,
};
pub use group::{DifferenceGroup, DifferenceGroups, Example, GroupKey, MAX_EXAMPLE_COUNT};
pub use histogram::{DelayHistogram, DelayQuantiles, LatencyHistogram};
pub use race::{Race, RaceSummary};
pub use rare_paths::{PathCounts, RarePath, RarePaths};
pub use route::{FieldCounts, RouteSummary, SideSummary, UnreproducedCounts};
pub use summary::{MAX_ROUTE_COUNT, Occurrences, RefusalSummary, RunSummary};
pub use timeline::Timeline;
pub use uncompared::{LEAKED_CONNECTION_PREFIX, UncomparedEffects, UncomparedKind};
pub use verdict::{InconclusiveReason, Verdict, VerdictCounts, VerdictKind};
