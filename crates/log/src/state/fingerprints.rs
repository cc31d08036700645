//! The active masking fingerprint, and the periods of the earlier ones.

use super::ShardState;
use crate::{ActiveFingerprint, FingerprintPeriod, ShardHistory, TimeRange};

impl ShardState {
    pub(super) fn activate_fingerprint(&mut self, new: ActiveFingerprint) {
        let previous = self.active_fingerprint;
        if previous.is_some_and(|previous| previous.version >= new.version) {
            return;
        }
        self.active_fingerprint = Some(new);
        let periods = &mut self.fingerprint_periods;
        // An earlier release recorded no period, but no fingerprint precedes that of version 1.
        let first =
            previous.map_or(Some(new), |previous| (previous.version == 1).then_some(previous));
        if let Some(ActiveFingerprint { fingerprint, .. }) = first.filter(|_| periods.is_empty()) {
            periods.push(FingerprintPeriod { fingerprint, range: TimeRange::ALL });
        }
        if previous.is_some_and(|previous| previous.fingerprint != new.fingerprint) {
            // Captures between `closed` and `newest` may have either fingerprint.
            periods.last_mut().into_iter().for_each(|period| period.range.through = self.closed);
            let range = TimeRange { after: self.newest.max(self.closed), ..TimeRange::ALL };
            periods.push(FingerprintPeriod { fingerprint: new.fingerprint, range });
        }
    }

    pub fn get_history(&self) -> ShardHistory {
        ShardHistory {
            deleted_runs: self.deleted_runs.clone(),
            fingerprint_periods: self.fingerprint_periods.clone(),
        }
    }
}
