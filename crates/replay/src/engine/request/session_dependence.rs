//! Measures whether a service's results depend on what its processes remember of a session.
//!
//! Repeating a session costs an execution for each of its requests, and most services keep nothing in memory. A
//! repetition can also help by chance, so what one has shown expires unless it is shown again.

use foldhash::HashMap;

use super::RequestReplay;
use crate::ReplayError;
use crate::profile::attribute_to;
use crate::routes::{Backoff, hash_value};

/// Each proof multiplies by this how many moved sessions are repeated without a further one.
const CREDIT_FACTOR: u64 = 8;
/// Further kinds of result are always checked.
const MAX_KIND_COUNT: usize = 1 << 16;

/// What the partitions of one run on one host know about its sessions' memory.
#[derive(Default)]
pub(crate) struct SessionDependence {
    /// By a hash of a route and of how its result deviated.
    checks: HashMap<u64, Backoff>,
    /// How many further moved sessions are repeated on their new serving pairs.
    credit: u64,
    /// The `credit` that the last proof gave.
    last_credit: u64,
    /// Whether a request has written a random value to Redis, which its session may read.
    pub(super) has_random_key: bool,
}

impl SessionDependence {
    /// Records that a moved session has needed its earlier requests.
    pub(super) fn record_proof(&mut self) {
        if self.credit <= self.last_credit / 2 {
            self.last_credit = self.last_credit.max(1).saturating_mul(CREDIT_FACTOR);
        }
        self.credit = self.last_credit;
    }

    /// Returns whether to repeat a moved session before its next request.
    pub(super) fn take_credit(&mut self) -> bool {
        let has_credit = self.credit > 0;
        self.credit -= u64::from(has_credit);
        has_credit
    }

    fn get_backoff(&mut self, kind: u64) -> Option<&mut Backoff> {
        let has_entry = self.checks.len() < MAX_KIND_COUNT || self.checks.contains_key(&kind);
        has_entry.then(|| self.checks.entry(kind).or_default())
    }

    /// Returns whether to repeat a session for a result of `kind`.
    fn try_acquire(&mut self, kind: u64) -> bool {
        self.credit > 0 || self.get_backoff(kind).is_none_or(Backoff::try_acquire)
    }
}

impl RequestReplay<'_> {
    /// Returns the result of `check`, which repeats the session to explain a `deviation`, and gives `None` if that
    /// does not. It skips ever more checks of a deviation that the route's sessions have not explained.
    pub(super) async fn check_history<T>(
        &self,
        deviation: impl std::hash::Hash,
        check: impl Future<Output = Result<Option<T>, ReplayError>>,
    ) -> Result<Option<T>, ReplayError> {
        let measurements = &self.engine.context.measurements;
        let kind = hash_value(("history", self.subject.route, deviation));
        // Concurrent requests would all repeat their sessions before the first has a result.
        let _guard = attribute_to("wait_history_check", measurements.lock_kind(kind)).await;
        if !measurements.session_dependence.lock().try_acquire(kind) {
            return Ok(None);
        }
        let result = Box::pin(check).await?;
        if let Some(backoff) = measurements.session_dependence.lock().get_backoff(kind) {
            backoff.record_attempt(result.is_some());
        }
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_repeated_sessions(dependence: &mut SessionDependence) -> usize {
        std::iter::from_fn(|| dependence.take_credit().then_some(())).count()
    }

    #[test]
    fn a_proof_expires_and_each_further_one_lasts_longer() {
        let mut dependence = SessionDependence::default();
        assert_eq!(count_repeated_sessions(&mut dependence), 0);
        for expected_count in [8, 64, 512] {
            // The sessions of one failover count as one proof.
            (0..10).for_each(|_| dependence.record_proof());
            assert_eq!(count_repeated_sessions(&mut dependence), expected_count);
        }
    }

    #[test]
    fn a_useless_check_is_skipped_only_for_its_kind_and_only_without_a_proof() {
        let mut dependence = SessionDependence::default();
        (0..10).for_each(|_| dependence.get_backoff(1).unwrap().record_attempt(false));
        assert!(!dependence.try_acquire(1) && dependence.try_acquire(2));
        dependence.record_proof();
        assert!(dependence.try_acquire(1));
    }
}
