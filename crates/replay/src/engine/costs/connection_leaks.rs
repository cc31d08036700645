//! Tells a leak of database connections from a pool that fills slowly. It does no I/O.

use crate::engine::pair::Execution;
use crate::routes::Backoff;

/// PostgreSQL's default `max_connections`.
const LEAKED_CONNECTION_COUNT: i64 = 100;
/// A leak has grown in this many executions, since each of a service's processes can open a whole pool at once.
const MIN_GROWTH_COUNT: usize = 50;
/// A route is tested once its requests have a total surplus of this many connections.
const MIN_SUSPECT_SURPLUS: i64 = 3;
/// A test ends after this many consecutive executions without a new maximum.
const MAX_STABLE_EXECUTION_COUNT: usize = 3;

/// Returns how many more connections `execution` has added to the candidate's open ones than to the control's.
pub(in crate::engine) fn get_connection_surplus(execution: &Execution) -> i64 {
    let [candidate, control] = &execution.costs;
    candidate.connection_growth - control.connection_growth
}

/// What an engine's requests have shown about one route.
#[derive(Default)]
pub(in crate::engine) struct LeakHistory {
    /// The sum since the last test.
    surplus: i64,
    /// Whether a test is running or has found a leak.
    is_claimed: bool,
    attempts: Backoff,
}

impl LeakHistory {
    /// Adds a request with `surplus`, and returns whether to test it. Call [`Self::record_attempt`] afterwards.
    pub fn add_request(&mut self, surplus: i64) -> bool {
        self.surplus = (self.surplus + surplus).max(0);
        let is_due = surplus > 0
            && self.surplus >= MIN_SUSPECT_SURPLUS
            && !self.is_claimed
            && self.attempts.try_acquire();
        self.is_claimed |= is_due;
        is_due
    }

    pub fn record_attempt(&mut self, is_leak: bool) {
        (self.surplus, self.is_claimed) = (0, is_leak);
        self.attempts.record_attempt(is_leak);
    }
}

/// The repetitions of one request on one pair.
#[derive(Default)]
pub(in crate::engine) struct LeakTest {
    surplus: i64,
    pub max_surplus: i64,
    growth_count: usize,
    stable_count: usize,
}

impl LeakTest {
    /// Adds an execution with `surplus`. Returns whether the request leaks, once that is decided.
    pub fn add_execution(&mut self, surplus: i64) -> Option<bool> {
        self.surplus += surplus;
        if self.surplus <= self.max_surplus {
            self.stable_count += 1;
            return (self.stable_count >= MAX_STABLE_EXECUTION_COUNT).then_some(false);
        }
        (self.max_surplus, self.stable_count) = (self.surplus, 0);
        self.growth_count += 1;
        (self.surplus >= LEAKED_CONNECTION_COUNT && self.growth_count >= MIN_GROWTH_COUNT)
            .then_some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_connections_that_grow_without_a_bound_are_a_leak() {
        type GetSurplus = fn(usize) -> i64;
        let cases: [(GetSurplus, _); 7] = [
            (|_| 1, (100, true)),
            (|_| 10, (50, true)),
            (|index| if index < 8 { 20 } else { 0 }, (11, false)),
            (|index| (index % 3 == 2).into(), (300, true)),
            (|index| (index < 60).into(), (63, false)),
            (|index| if index == 0 { 200 } else { 0 }, (4, false)),
            (|index| if index % 2 == 0 { 1 } else { -1 }, (4, false)),
        ];
        for (get_surplus, expected) in cases {
            let mut test = LeakTest::default();
            let add_execution = |index| Some((index + 1, test.add_execution(get_surplus(index))?));
            assert_eq!((0..1000).find_map(add_execution), Some(expected));
        }
    }

    #[test]
    fn a_route_is_tested_after_a_net_growth_and_not_after_a_leak() {
        let mut history = LeakHistory::default();
        assert!(![1, -1, 1, -1, 1, 1, 0].into_iter().any(|it| history.add_request(it)));
        assert!(history.add_request(1));
        history.record_attempt(true);
        assert!(!(0..10).any(|_| history.add_request(1)));
    }
}
