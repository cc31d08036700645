//! Finds a request that makes shadowtee's own parts fail, such as one that crashes PostgreSQL, so
//! that it cannot stall the run.
//!
//! A request that ran just before two failures is a suspect. The next attempt at the partition runs
//! each suspect alone and checks the environment after it. A failure then may still be an earlier
//! suspect's, so the last few run alone again with a longer wait. One that causes a failure then is a
//! poison request, and is skipped.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_capture::{CaptureId, Timestamp};
use shadowtee_verdict::Side;

use crate::ReplayError;

/// How long a failure that a request has caused usually takes to be noticed, at most.
const USUAL_DETECTION_TIME: Duration = Duration::from_millis(250);
/// The same on a host that is slow to end a process, as when its disk is busy.
const SLOW_DETECTION_TIME: Duration = Duration::from_secs(2);
/// By this attempt at one cursor, a failure that is noticed in the usual time has a suspect.
const FIRST_ISOLATING_ATTEMPT: u32 = 3;

#[derive(Default)]
pub(super) struct PoisonDetector {
    /// The requests that no health check has followed yet, each with the time of its end.
    unchecked: HashMap<CaptureId, Option<Instant>>,
    /// How long after its end a request stays unchecked.
    check_delay: Duration,
    /// The requests that were unchecked at the last failure.
    previously_unchecked: BTreeSet<CaptureId>,
    suspects: BTreeSet<CaptureId>,
    /// The suspects that have run alone in this attempt, each with the time of its end.
    isolated: Vec<(CaptureId, Instant)>,
    /// The timestamp of the newest request that has started, and its value at the last failure.
    last_started_at: [Timestamp; 2],
    pub running_alone: Option<CaptureId>,
    /// Each with the side whose service did not start again after it, if that was the failure.
    poison_requests: HashMap<CaptureId, Option<Side>>,
}

impl PoisonDetector {
    /// `attempt_count` counts the attempts at one cursor. If their failures had no request in
    /// common, they were noticed too late, so requests now stay unchecked for longer.
    pub fn begin_attempt(&mut self, attempt_count: u32) {
        if attempt_count < FIRST_ISOLATING_ATTEMPT {
            self.check_delay = Duration::ZERO;
        } else if self.suspects.is_empty() {
            self.check_delay = SLOW_DETECTION_TIME;
        }
    }

    /// Returns how long to wait for a failure after a suspect has run alone.
    pub fn get_detection_time(&self) -> Duration {
        self.check_delay.max(USUAL_DETECTION_TIME)
    }

    pub fn record_start(&mut self, id: CaptureId) {
        self.unchecked.insert(id, None);
    }

    pub fn record_timestamp(&mut self, timestamp: Timestamp) {
        self.last_started_at[0] = self.last_started_at[0].max(timestamp);
    }

    /// Returns a timestamp that no suspect exceeds, if there is one.
    pub fn get_last_suspect_time(&self) -> Option<Timestamp> {
        (!self.suspects.is_empty()).then_some(self.last_started_at[1])
    }

    pub fn list_poison_requests(&self) -> Vec<CaptureId> {
        self.poison_requests.keys().copied().collect()
    }

    /// Returns how long a failure can still be that of a request which has not run alone.
    pub fn get_remaining_detection_time(&self) -> Duration {
        let is_isolated = |id: &CaptureId| self.isolated.iter().any(|entry| entry.0 == *id);
        match self.unchecked.keys().all(is_isolated) {
            true => Duration::ZERO,
            false => self.get_detection_time(),
        }
    }

    pub fn record_end(&mut self, id: CaptureId) {
        self.unchecked.insert(id, Some(Instant::now()));
        self.isolated.extend(self.suspects.take(&id).map(|id| (id, Instant::now())));
    }

    /// Returns the requests that a later successful health check clears.
    pub fn get_ended(&self, now: Instant) -> Vec<CaptureId> {
        let is_due = |ended_at: Instant| ended_at + self.check_delay <= now;
        self.unchecked
            .iter()
            .filter(|entry| entry.1.is_some_and(is_due))
            .map(|entry| *entry.0)
            .collect()
    }

    pub fn clear(&mut self, ids: &[CaptureId]) {
        for id in ids {
            self.unchecked.remove(id);
        }
    }

    /// Ends an attempt with `error`. Returns whether it has identified a poison request.
    pub fn end_attempt(&mut self, error: &ReplayError) -> bool {
        let (unchecked, running_alone) =
            (std::mem::take(&mut self.unchecked), self.running_alone.take());
        let isolated = std::mem::take(&mut self.isolated);
        self.last_started_at[1] = self.last_started_at[0];
        if !error.is_environment_failure() {
            return false;
        }
        let poison_request = running_alone.filter(|_| self.check_delay == SLOW_DETECTION_TIME);
        let side = match error {
            ReplayError::Restart { side, .. } | ReplayError::Environment { side, .. } => {
                Some(*side)
            }
            _ => None,
        };
        self.poison_requests.extend(poison_request.map(|id| (id, side)));
        if poison_request.is_none() && (running_alone.is_some() || !isolated.is_empty()) {
            let recent = isolated.iter().filter(|entry| entry.1.elapsed() < SLOW_DETECTION_TIME);
            self.suspects.extend(recent.map(|entry| entry.0));
            self.check_delay = SLOW_DETECTION_TIME;
        }
        let unchecked: BTreeSet<_> = unchecked.into_keys().collect();
        if running_alone.is_none() && isolated.is_empty() && !self.suspects.is_empty() {
            // The failure came before any suspect, so it was noticed too late.
            self.check_delay = SLOW_DETECTION_TIME;
        }
        self.suspects.extend(unchecked.intersection(&self.previously_unchecked));
        self.previously_unchecked = unchecked;
        poison_request.is_some()
    }

    pub fn is_suspect(&self, id: CaptureId) -> bool {
        self.suspects.contains(&id)
    }

    pub fn is_poison(&self, id: CaptureId) -> bool {
        self.poison_requests.contains_key(&id)
    }

    pub fn get_crashing_side(&self, id: CaptureId) -> Option<Side> {
        *self.poison_requests.get(&id)?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_that_is_noticed_during_the_next_suspect_is_not_blamed_on_that_one() {
        let (mut detector, ids) = (PoisonDetector::default(), [1, 2].map(|id| CaptureId([id; 16])));
        for attempt_count in 1..=3 {
            detector.begin_attempt(attempt_count);
            detector.record_start(ids[0]);
            detector.record_end(ids[0]);
            detector.record_start(ids[1]);
            detector.running_alone = detector.is_suspect(ids[1]).then_some(ids[1]);
            assert!(!detector.end_attempt(&ReplayError::Panicked));
        }
        detector.begin_attempt(4);
        assert!(detector.is_suspect(ids[0]));
        assert_eq!(detector.get_detection_time(), SLOW_DETECTION_TIME);
        detector.running_alone = Some(ids[0]);
        assert!(detector.end_attempt(&ReplayError::Panicked));
        assert_eq!(ids.map(|id| detector.is_poison(id)), [true, false]);
    }

    #[test]
    fn finds_a_request_whose_failure_is_noticed_after_a_health_check() {
        let (mut detector, id) = (PoisonDetector::default(), CaptureId([1; 16]));
        for attempt_count in 1..=4 {
            detector.begin_attempt(attempt_count);
            detector.record_start(id);
            detector.record_end(id);
            let checked = detector.get_ended(Instant::now() + Duration::from_millis(600));
            detector.clear(&checked);
            detector.end_attempt(&ReplayError::Panicked);
        }
        detector.begin_attempt(5);
        assert!(detector.is_suspect(id));
        assert_eq!(detector.get_detection_time(), SLOW_DETECTION_TIME);
    }
}
