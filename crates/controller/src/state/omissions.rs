//! What the captures of each run lack, so that its report lists nothing from outside its range.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, RunId, Timestamp};
use shadowtee_cluster::Run;
use shadowtee_log::DropScope;

use super::State;
use super::drop_history::DropHistory;

/// What the captures of a run that has ended lack. Only format 2 has the drops.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Omissions {
    pub masking_drops: Option<BTreeMap<String, DropCounts>>,
    pub dropped_call_count: Option<u64>,
    pub unclassified_fields: Vec<String>,
    /// The reason of a partition's last failure, if the run was cancelled.
    pub failure: Option<String>,
}

/// The cumulative counts that changed since the last sample. Only format 2 has it.
#[derive(Debug, Serialize, Deserialize)]
pub struct OmissionSample {
    calls: Option<DropCounts>,
    routes: BTreeMap<String, DropCounts>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct OmissionHistory {
    calls: DropHistory,
    routes: BTreeMap<String, DropHistory>,
    /// The omissions of the runs that have ended. They never change.
    pub ended_runs: BTreeMap<RunId, Omissions>,
}

impl OmissionHistory {
    /// The new drops of `sample` happened after `earliest`.
    pub fn record(&mut self, time: Timestamp, sample: OmissionSample, earliest: Option<Timestamp>) {
        if let Some(drops) = sample.calls {
            self.calls.record(time, drops, earliest);
        }
        for (route, drops) in sample.routes {
            self.routes.entry(route).or_default().record(time, drops, earliest);
        }
    }
}

impl State {
    /// Returns the unclassified fields of the oldest ended run that has all captures of `run`. They
    /// lack the fields that only later captures have.
    pub fn find_unclassified_fields(&self, run: &Run) -> Option<&Vec<String>> {
        let (range, mut ended_runs) = (run.get_range(), self.omission_history.ended_runs.iter());
        let (_, omissions) = ended_runs.find(|(id, _)| {
            self.runs.get(id).is_some_and(|other| {
                other.policy == run.policy && other.get_range().intersect(range) == range
            })
        })?;
        Some(&omissions.unclassified_fields)
    }

    /// Returns the history of `scope` that formats 1 and 2 recorded.
    pub fn find_drop_history(&self, scope: &DropScope) -> Option<&DropHistory> {
        match scope {
            DropScope::Requests => Some(&self.drop_history),
            DropScope::Calls => Some(&self.omission_history.calls),
            DropScope::Route(route) => self.omission_history.routes.get(route),
        }
    }
}
