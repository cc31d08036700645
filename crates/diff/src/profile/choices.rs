//! Compares how often the sides make each choice from a small set, across requests.
//!
//! One request's rounds can show that the candidate's choice is fixed, but testing each request would cost several
//! rounds. So a field that has passed is tested again only for a value that the candidate has too often.

use super::format::MAX_CHOICE_COUNT;

/// A value's counts are halved once the sides have differed in it this often, so that a late change shows.
const MAX_DIFFERENCE_COUNT: u32 = 128;
const MIN_DIFFERENCE_COUNT: u32 = 8;
/// The square of the number of standard deviations by which a surplus starts tests.
const MIN_SQUARED_DEVIATION: u32 = 4;
/// The interval between tests doubles after this many passed ones. A choice that each process makes once keeps its
/// surplus, and passes every test.
const PASS_COUNT_PER_DOUBLING: u32 = 4;
const MAX_INTERVAL_EXPONENT: u32 = 16;
/// A test that has needed new processes counts as this many.
const RESTART_WEIGHT: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct ChoiceBalance {
    /// The hash of each value, and how often only the control and only the candidate have had it.
    counts: Vec<(u64, [u32; 2])>,
    pass_count: u32,
    /// How many differences must precede the next test.
    remaining_count: u32,
}

fn has_surplus([control, candidate]: [u32; 2]) -> bool {
    let total = control + candidate;
    total >= MIN_DIFFERENCE_COUNT
        && candidate.saturating_sub(control).pow(2) >= MIN_SQUARED_DEVIATION * total
}

impl ChoiceBalance {
    /// Adds a round in which the control and the candidate had the values with different `hashes`.
    pub fn add_difference(&mut self, hashes: [u64; 2]) {
        self.remaining_count = self.remaining_count.saturating_sub(1);
        for (side, hash) in hashes.into_iter().enumerate() {
            if self.counts.len() < MAX_CHOICE_COUNT && self.counts.iter().all(|it| it.0 != hash) {
                self.counts.push((hash, [0; 2]));
            }
            let Some((_, counts)) = self.counts.iter_mut().find(|it| it.0 == hash) else {
                continue;
            };
            counts[side] += 1;
            if counts[0] + counts[1] >= MAX_DIFFERENCE_COUNT {
                *counts = counts.map(|count| count / 2);
                if !self.counts.iter().any(|it| has_surplus(it.1)) {
                    self.pass_count = 0;
                }
            }
        }
    }

    /// Whether to test a request in which only the candidate has the value with `hash`.
    pub fn is_test_due(&self, hash: u64) -> bool {
        self.remaining_count == 0 && self.counts.iter().any(|it| it.0 == hash && has_surplus(it.1))
    }

    pub fn record_pass(&mut self, has_new_processes: bool) {
        let weight = if has_new_processes { RESTART_WEIGHT } else { 1 };
        self.pass_count = self.pass_count.saturating_add(weight);
        let exponent = (self.pass_count / PASS_COUNT_PER_DOUBLING).min(MAX_INTERVAL_EXPONENT);
        self.remaining_count = (1 << exponent) - 1;
    }
}
