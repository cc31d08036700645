//! Decides which pairs of requests get a race check, for all partitions of a run on one host. It does no I/O.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::routes::RouteKey;

/// The pairs of one class are checked at the powers of this.
pub(super) const GROWTH_FACTOR: u64 = 3;
/// Classes of two routes are numerous. They get this many checks, and one more for so many requests.
const INITIAL_MIXED_COUNT: u64 = 8;
const REQUESTS_PER_MIXED_CHECK: u64 = 200;
/// A check that has more trials than this counts as several.
const TRIALS_PER_MIXED_CHECK: u64 = 4;
const MAX_CLASS_COUNT: usize = 1 << 16;

/// What two requests have in common. Each is sampled separately, so that a frequent one hides no rare one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Relation {
    Unrelated,
    /// They write one stored row, or are writes with one target and body.
    Conflict,
    /// Both name a row that one of them writes. The other takes another path, and has this status.
    Contest(u16),
}

/// The sorted routes of two requests, and their relation.
pub(super) type Class = ([RouteKey; 2], Relation);

#[derive(Default)]
struct ClassCounts {
    pair_count: u64,
    check_count: u32,
}

#[derive(Default)]
pub(crate) struct RaceCounts {
    classes: HashMap<Class, ClassCounts>,
    request_count: u64,
    /// How many of the initial checks of two routes there have been.
    initial_count: u64,
    /// The further such checks, and those that their trials count as.
    mixed_count: u64,
}

/// Adds one engine's pairs and checks to the shared counts.
///
/// An engine that ends early may not have committed its results. So dropping this makes its checks due again.
#[derive(Default)]
pub(super) struct CheckCounter {
    shared: Arc<Mutex<RaceCounts>>,
    own_check_counts: HashMap<Class, u32>,
    own_initial_count: u64,
    own_mixed_count: u64,
}

impl CheckCounter {
    pub fn new(shared: Arc<Mutex<RaceCounts>>) -> Self {
        Self {
            shared,
            own_check_counts: HashMap::default(),
            own_initial_count: 0,
            own_mixed_count: 0,
        }
    }

    pub fn count_request(&self) {
        self.shared.lock().request_count += 1;
    }

    /// Returns the index of the check if this pair of `class` gets one.
    pub fn count_pair(&mut self, class: Class) -> Option<u32> {
        let RaceCounts { classes, request_count, initial_count, mixed_count } =
            &mut *self.shared.lock();
        if classes.len() == MAX_CLASS_COUNT && !classes.contains_key(&class) {
            return None;
        }
        let (counts, is_mixed) = (classes.entry(class).or_default(), class.0[0] != class.0[1]);
        counts.pair_count += 1;
        let is_initial = is_mixed && *initial_count < INITIAL_MIXED_COUNT;
        let is_further = is_mixed && !is_initial;
        if counts.pair_count < GROWTH_FACTOR.saturating_pow(counts.check_count)
            || (is_further && *mixed_count >= *request_count / REQUESTS_PER_MIXED_CHECK)
        {
            return None;
        }
        *initial_count += u64::from(is_initial);
        self.own_initial_count += u64::from(is_initial);
        *mixed_count += u64::from(is_further);
        self.own_mixed_count += u64::from(is_further);
        *self.own_check_counts.entry(class).or_default() += 1;
        counts.check_count += 1;
        Some(counts.check_count - 1)
    }

    /// Delays the next checks of two routes if one has had many trials.
    pub fn count_mixed_trials(&mut self, trial_count: u64) {
        let count = trial_count.saturating_sub(1) / TRIALS_PER_MIXED_CHECK;
        self.shared.lock().mixed_count += count;
        self.own_mixed_count += count;
    }

    /// Makes the checks so far count for good.
    pub fn keep_counts(&mut self) {
        (self.own_check_counts, self.own_initial_count, self.own_mixed_count) = Default::default();
    }
}

impl Drop for CheckCounter {
    fn drop(&mut self) {
        let mut shared = self.shared.lock();
        shared.initial_count -= self.own_initial_count;
        shared.mixed_count -= self.own_mixed_count;
        for (class, count) in &self.own_check_counts {
            shared.classes.entry(*class).and_modify(|counts| counts.check_count -= count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLASS: Class = ([1, 1], Relation::Unrelated);

    fn count_checks(counter: &mut CheckCounter, pair_count: usize) -> usize {
        (0..pair_count).filter_map(|_| counter.count_pair(CLASS)).count()
    }

    #[test]
    fn a_partition_repeats_only_the_checks_of_one_that_ended_early() {
        for (has_finished, expected_count) in [(true, 0), (false, 3)] {
            let shared = Arc::default();
            let [mut first, mut second] = [0, 1].map(|_| CheckCounter::new(Arc::clone(&shared)));
            assert_eq!([count_checks(&mut first, 9), count_checks(&mut second, 9)], [3, 0]);
            if has_finished {
                first.keep_counts();
            }
            drop(first);
            assert_eq!(count_checks(&mut second, 8), expected_count);
        }
    }
}
