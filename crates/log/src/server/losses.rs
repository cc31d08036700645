//! What a replica has found of the entries whose loss an operator accepted with `--trust-disk`.
//!
//! Reads skip them. Their rows stay in the index, so the ledger of a run over them does not reconcile.

use std::collections::BTreeSet;

use shadowtee_capture::Timestamp;

use crate::{RangeSet, TimeRange};

#[derive(Default)]
pub(super) struct Losses {
    entry_indexes: BTreeSet<u64>,
    /// Any session may lack a request in these periods.
    pub periods: RangeSet,
}

impl Losses {
    pub fn add_entry(&mut self, entry_index: u64) {
        self.entry_indexes.insert(entry_index);
    }

    pub fn add_record(&mut self, entry_index: u64, timestamp: Timestamp) {
        self.add_entry(entry_index);
        let after = Timestamp(timestamp.0.saturating_sub(1));
        self.periods.insert(TimeRange { after, through: timestamp });
    }

    /// Describes the lost entries from `first_index` on.
    pub fn describe_problem(&self, first_index: u64) -> Option<String> {
        let entry_count = self.entry_indexes.range(first_index..).count();
        (entry_count > 0).then(|| {
            format!("at least {entry_count} entries are lost, with their captures and verdicts")
        })
    }
}
