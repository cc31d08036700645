//! What a shard remembers of the controller's changes. It outlasts the controllers' own state.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Fingerprint, RunId};

use crate::TimeRange;

/// A range in which a shard saved only the captures with one fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FingerprintPeriod {
    /// The fingerprint.
    pub fingerprint: Fingerprint,
    /// The range. That of the active fingerprint has no end.
    pub range: TimeRange,
}

/// One shard's record of past runs and fingerprints.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardHistory {
    /// The runs that can never be opened again.
    pub deleted_runs: BTreeSet<RunId>,
    /// Oldest first. It lacks the periods that began under a release before version 3.
    pub fingerprint_periods: Vec<FingerprintPeriod>,
}
