//! How far a running run is, and what it waits for.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::RunId;
use shadowtee_verdict::{DelayHistogram, DelayQuantiles};

/// What a worker has done with a partition under its current assignment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartitionActivity {
    /// The requests that have got a verdict or were dropped.
    pub settled_count: u64,
    /// Those of them whose commit waits for an earlier request.
    pub uncommitted_count: u64,
    /// The delays of the verdicts that were committed in the last one or two minutes of a live run.
    pub recent_delays: DelayHistogram,
}

/// The progress of a run that is running.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunProgress {
    /// The run.
    pub run: RunId,
    /// The requests that are saved in the run's range so far.
    pub saved_count: u64,
    /// Those of them with a committed verdict or drop.
    pub settled_count: u64,
    /// The growth of `settled_count` in the last minute. Absent until the replay has begun, and zero in a stall.
    pub settled_per_second: Option<f64>,
    /// An estimate. Absent for a live run, and while requests are pending and the rate is not steady.
    pub remaining_seconds: Option<u64>,
    /// The object of "waiting for", such as `the sandboxes to start on worker w1`.
    pub waiting_for: String,
    /// The delay of a live run's recent verdicts.
    pub verdict_delay: Option<DelayQuantiles>,
}

impl RunProgress {
    /// Returns the share of the saved requests that are settled, rounded down. `None` without a request.
    pub fn get_percentage(&self) -> Option<u64> {
        (self.settled_count * 100).checked_div(self.saved_count)
    }

    /// Returns the remaining time, if it can be estimated.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        self.remaining_seconds.map(Duration::from_secs)
    }
}
