//! Finds a request that makes shadowtee's own parts fail, such as one that crashes PostgreSQL, so
//! that it cannot stall the run.
//!
//! A request that ran just before two failures is a suspect. The next attempt at the partition runs
//! each suspect alone and checks the environment after it. One that causes a failure then is a
//! poison request, and is skipped.

use std::collections::BTreeSet;

use foldhash::HashMap;
use shadowtee_capture::CaptureId;

#[derive(Default)]
pub(super) struct Suspects {
    /// The requests that no health check has followed yet, each with whether it has ended.
    unchecked: HashMap<CaptureId, bool>,
    /// The requests that were unchecked at the last failure.
    previously_unchecked: BTreeSet<CaptureId>,
    suspects: BTreeSet<CaptureId>,
    pub running_alone: Option<CaptureId>,
    poison_requests: BTreeSet<CaptureId>,
}

impl Suspects {
    pub fn record_start(&mut self, id: CaptureId) {
        self.unchecked.insert(id, false);
    }

    pub fn record_end(&mut self, id: CaptureId) {
        self.unchecked.insert(id, true);
        self.suspects.remove(&id);
    }

    /// Returns the requests that a later successful health check clears.
    pub fn get_ended(&self) -> Vec<CaptureId> {
        self.unchecked.iter().filter(|entry| *entry.1).map(|entry| *entry.0).collect()
    }

    pub fn clear(&mut self, ids: &[CaptureId]) {
        for id in ids {
            self.unchecked.remove(id);
        }
    }

    /// Ends an attempt. Returns whether it has identified a poison request.
    pub fn end_attempt(&mut self, has_environment_failed: bool) -> bool {
        let (unchecked, running_alone) =
            (std::mem::take(&mut self.unchecked), self.running_alone.take());
        if !has_environment_failed {
            return false;
        }
        self.poison_requests.extend(running_alone);
        let unchecked: BTreeSet<_> = unchecked.into_keys().collect();
        self.suspects.extend(unchecked.intersection(&self.previously_unchecked));
        self.previously_unchecked = unchecked;
        running_alone.is_some()
    }

    pub fn is_suspect(&self, id: CaptureId) -> bool {
        self.suspects.contains(&id)
    }

    pub fn is_poison(&self, id: CaptureId) -> bool {
        self.poison_requests.contains(&id)
    }
}
