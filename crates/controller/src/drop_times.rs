//! Estimates how long ago the drops happened that the ledger has just counted.

use std::collections::BTreeMap;
use std::time::Duration;

use shadowtee_capture::{DropCounts, ProducerId, Timestamp};
use shadowtee_log::Ledger;

/// Each producer's drops and `complete_through`, as of the last recorded ledger.
#[derive(Default)]
pub struct DropTimes(BTreeMap<ProducerId, (DropCounts, Timestamp)>);

impl DropTimes {
    pub fn from_ledger(ledger: &Ledger) -> Self {
        let producers = ledger.producers.iter();
        Self(
            producers
                .map(|(&id, it)| (id, (it.ledger.dropped.clone(), it.complete_through)))
                .collect(),
        )
    }

    /// Returns a time before every drop that is in `ledger` and was not in the last recorded one.
    pub fn find_earliest(&self, ledger: &Ledger, closing_lag: Duration) -> Option<Timestamp> {
        let times = ledger.producers.iter().filter_map(|(id, producer)| match self.0.get(id) {
            Some((drops, _)) if *drops == producer.ledger.dropped => None,
            // An agent reports drops with its next flush, which comes within a fifth of the lag.
            Some((_, complete_through)) => Some(*complete_through - closing_lag / 5),
            None if producer.ledger.dropped.total() == 0 => None,
            None => Some(producer.complete_through - closing_lag),
        });
        times.min()
    }
}
