//! The active masking fingerprint, and the periods of the earlier ones.

use shadowtee_capture::Timestamp;

use super::{FUTURE_TOLERANCE, ShardState};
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
            self.end_earlier_periods(Timestamp(self.newest.max(self.now).0 + 1));
            let periods = &mut self.fingerprint_periods;
            // The first capture with the new fingerprint may be older, and then shortens this period.
            let through = self.newest.max(self.now + FUTURE_TOLERANCE);
            periods.last_mut().into_iter().for_each(|period| period.range.through = through);
            let range = TimeRange { after: self.newest.max(self.closed), ..TimeRange::ALL };
            periods.push(FingerprintPeriod { fingerprint: new.fingerprint, range });
        }
    }

    /// Ends the periods of the earlier fingerprints before `timestamp`.
    pub(super) fn end_earlier_periods(&mut self, timestamp: Timestamp) {
        let earlier_periods = self.fingerprint_periods.iter_mut().rev().skip(1);
        for period in earlier_periods.take_while(|period| period.range.through >= timestamp) {
            period.range.through = Timestamp(timestamp.0 - 1);
        }
    }

    pub fn get_history(&self) -> ShardHistory {
        ShardHistory {
            deleted_runs: self.deleted_runs.clone(),
            fingerprint_periods: self.fingerprint_periods.clone(),
        }
    }
}
