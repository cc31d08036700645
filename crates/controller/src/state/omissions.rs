//! What the captures of each run lack, so that its report lists nothing from outside its range.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, RunId, Timestamp};
use shadowtee_cluster::Run;
use shadowtee_log::ClusterLedger;

use super::drop_history::DropHistory;

/// There is one history for each route, so each is short.
type ShortHistory = DropHistory<256>;

/// What the captures of one run lack.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Omissions {
    pub masking_drops: BTreeMap<String, DropCounts>,
    pub dropped_call_count: u64,
    pub unclassified_fields: Vec<String>,
}

/// The cumulative counts of a [`ClusterLedger`] that changed since the last sample.
#[derive(Debug, Serialize, Deserialize)]
pub struct OmissionSample {
    calls: Option<DropCounts>,
    routes: BTreeMap<String, DropCounts>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct OmissionHistory {
    calls: ShortHistory,
    routes: BTreeMap<String, ShortHistory>,
    /// The omissions of the runs that have ended. They never change.
    pub ended_runs: BTreeMap<RunId, Omissions>,
}

impl OmissionHistory {
    /// Returns what `ledger` has that this history lacks.
    pub fn build_sample(&self, ledger: &ClusterLedger) -> Option<OmissionSample> {
        let is_new = |history: Option<&ShortHistory>, drops: &DropCounts| {
            history.map(|history| history.get_at(Timestamp::MAX)).unwrap_or_default() != *drops
        };
        let calls =
            Some(ledger.calls.dropped.clone()).filter(|drops| is_new(Some(&self.calls), drops));
        let mut routes = ledger.masking_drops.clone();
        routes.retain(|route, drops| is_new(self.routes.get(route), drops));
        (calls.is_some() || !routes.is_empty()).then_some(OmissionSample { calls, routes })
    }

    /// The new drops of `sample` happened after `earliest`.
    pub fn record(&mut self, time: Timestamp, sample: OmissionSample, earliest: Option<Timestamp>) {
        if let Some(drops) = sample.calls {
            self.calls.record(time, drops, earliest);
        }
        for (route, drops) in sample.routes {
            self.routes.entry(route).or_default().record(time, drops, earliest);
        }
    }

    /// Returns the omissions of `run`. Until it has ended, they include `unclassified_fields`.
    pub fn get_omissions(
        &self,
        run: &Run,
        unclassified_fields: Vec<String>,
        closing_lag: Duration,
    ) -> Omissions {
        if let Some(omissions) = self.ended_runs.get(&run.id) {
            return omissions.clone();
        }
        let end = run.end.unwrap_or(Timestamp::MAX);
        let count_drops =
            |history: &ShortHistory| history.count_between(run.start, end, closing_lag);
        let routes =
            self.routes.iter().map(|(route, history)| (route.clone(), count_drops(history)));
        Omissions {
            masking_drops: routes.filter(|(_, drops)| drops.total() > 0).collect(),
            dropped_call_count: count_drops(&self.calls).total(),
            unclassified_fields,
        }
    }
}
