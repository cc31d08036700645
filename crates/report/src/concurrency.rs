//! Regressions that show only under concurrency.
//!
//! Races between sessions hit the candidate and the control alike, so each request in which only one
//! of them had an unreproduced difference is a fair coin. See `journal/uncompared-effects.md`.

use shadowtee_verdict::UnreproducedCounts;

/// With 1,000 routes, at most one run in 10,000 has a false alarm. The least evidence is 24 to 0.
const SIGNIFICANCE_LEVEL: f64 = 1e-7;

/// Whether a one-sided sign test finds that the candidate has more than the control.
pub(crate) fn is_concurrency_regression(counts: UnreproducedCounts) -> bool {
    counts.candidate > counts.control
        && compute_p_value(counts.candidate, counts.control) < SIGNIFICANCE_LEVEL
}

/// Returns the probability of `failure_count` failures or fewer in that many fair trials.
/// `success_count` must be the greater one.
fn compute_p_value(success_count: u64, failure_count: u64) -> f64 {
    let log_factorial = |count: u64| libm::lgamma(count as f64 + 1.0);
    let trial_count = success_count + failure_count;
    let probabilities = (0..=failure_count).rev().map(|count| {
        let log_combinations =
            log_factorial(trial_count) - log_factorial(count) - log_factorial(trial_count - count);
        (log_combinations - trial_count as f64 * std::f64::consts::LN_2).exp()
    });
    // They decrease, so the rest cannot reach the significance level.
    probabilities.take_while(|&probability| probability > 1e-20).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p_values_equal_the_binomial_tail() {
        // The last two are the normal tails at 2 and 5 standard deviations.
        let cases = [
            (10, 0, 1.0 / 1024.0),
            (8, 2, 56.0 / 1024.0),
            (50_010_000, 49_990_000, 0.02275),
            (50_025_000, 49_975_000, 2.867e-7),
        ];
        for (success_count, failure_count, expected) in cases {
            let p_value = compute_p_value(success_count, failure_count);
            assert!((p_value / expected - 1.0).abs() < 0.002, "{p_value} is not {expected}");
        }
    }
}
