//! Recognizes a field in which a service reports how long it took.
//!
//! Such a value changes with the candidate's speed, which the control's executions cannot show. The
//! latencies do: the two values differ by as much as the two sides' latencies. In virtual time that holds exactly,
//! so a value that is constant in the control must fit the virtual latencies up to its rounding.

use std::time::Duration;

use super::Variation;
use crate::deviation::Deviation;
use crate::round::{Round, RoundResult};
use crate::scope::Scope;

/// The least latency of this many rounds is hardly affected by load.
const MIN_ROUND_COUNT: usize = 6;
/// The latencies of equal code differ by less than this, so they fit a smaller change of a constant by chance.
/// That holds in virtual time too, where each event loop rounds its timeouts to a millisecond in its own phase.
const MIN_CONSTANT_CHANGE_SECONDS: f64 = 0.01;
/// A value that is a small part of its latency must change by as much as that, within this share.
const MAX_RELATIVE_ERROR: f64 = 0.1;
/// A value must fit the virtual latencies in this many rounds. A busy sandbox can add time to the others.
const MIN_EXACT_ROUND_COUNT: usize = 3;
/// Rounding excuses at most this share of a change.
const MAX_ROUNDING_SHARE: f64 = 0.2;
/// A service can read a clock that is this much ahead of the virtual time.
const CLOCK_ERROR_SECONDS: f64 = 50e-6;
const UNITS_PER_SECOND: [f64; 4] = [1.0, 1e3, 1e6, 1e9];

/// Parses an unsigned decimal number, which a unit such as `ms` may follow.
pub(super) fn parse_quantity(text: &str) -> Option<f64> {
    let number = text.trim_end_matches(char::is_alphabetic);
    let is_plain = number.starts_with(|character: char| character.is_ascii_digit())
        && text.len() - number.len() <= "µs".len();
    number.parse().ok().filter(|_| is_plain)
}

/// Returns the control's and the candidate's number, if they are all in which `deviation` differs.
pub(super) fn parse_quantities(deviation: &Deviation) -> Option<[f64; 2]> {
    let [term] = &deviation.terms[..] else { return None };
    Some([parse_quantity(&term.reference)?, parse_quantity(&term.actual)?])
}

/// Returns the seconds by which a duration that is rounded up can exceed the latency.
fn compute_rounding_error(units_per_second: f64) -> f64 {
    (0.5 / units_per_second).min(0.0005)
}

/// Whether a value of `deviation` is longer than its side took in `round` by the virtual clock.
fn exceeds_virtual_latency(round: &Round, deviation: &Deviation, units_per_second: f64) -> bool {
    let error = compute_rounding_error(units_per_second) + CLOCK_ERROR_SECONDS;
    round.virtual_latencies.zip(parse_quantities(deviation)).is_some_and(|(latencies, values)| {
        (0..2).any(|side| values[side] / units_per_second > latencies[side].as_secs_f64() + error)
    })
}

/// Each sample has the control's and the candidate's value, and their latencies.
fn follows_latency(
    samples: &[([f64; 2], [Duration; 2])],
    units_per_second: f64,
    min_change: f64,
) -> bool {
    // For each side, the least reported time, and the least time that is not reported.
    let [control, candidate] = [0, 1].map(|side| {
        samples.iter().fold([f64::INFINITY; 2], |least, (values, latencies)| {
            let seconds = values[side] / units_per_second;
            [least[0].min(seconds), least[1].min(latencies[side].as_secs_f64() - seconds)]
        })
    });
    let change = (control[0] - candidate[0]).abs();
    let rounding_error = compute_rounding_error(units_per_second);
    let (rests, error) = ([control[1], candidate[1]], (control[1] - candidate[1]).abs());
    let is_main_part = rests.iter().all(|&rest| rest < change) && error < change / 2.0;
    let is_close = change >= MIN_CONSTANT_CHANGE_SECONDS && error < change * MAX_RELATIVE_ERROR;
    change >= min_change
        && rests.iter().all(|&rest| rest >= -rounding_error)
        && (is_main_part || is_close)
}

/// Whether the two values of `deviation` differ as the sides' virtual `latencies` do, up to their rounding.
fn follows_virtual_latency(
    deviation: &Deviation,
    latencies: [Duration; 2],
    units_per_second: f64,
) -> bool {
    let Some(values) = parse_quantities(deviation) else { return false };
    let term = &deviation.terms[0];
    let decimal_counts = [&term.reference, &term.actual].map(|text| {
        text.split_once('.').map_or(0, |(_, it)| it.bytes().take_while(u8::is_ascii_digit).count())
    });
    let resolution =
        0.1_f64.powi(decimal_counts[0].min(decimal_counts[1]) as i32) / units_per_second;
    let change = latencies[0].abs_diff(latencies[1]).as_secs_f64();
    let tolerance = (resolution + CLOCK_ERROR_SECONDS).min(change * MAX_ROUNDING_SHARE);
    let rests = [0, 1].map(|side| latencies[side].as_secs_f64() - values[side] / units_per_second);
    (rests[0] - rests[1]).abs() < tolerance && rests.iter().all(|&rest| rest > -tolerance)
}

/// Whether `deviation` is between the durations that a service has measured in two executions with virtual `latencies`.
pub(crate) fn is_changed_duration(deviation: &Deviation, latencies: [Duration; 2]) -> bool {
    latencies[0].abs_diff(latencies[1]).as_secs_f64() >= MIN_CONSTANT_CHANGE_SECONDS
        && UNITS_PER_SECOND
            .iter()
            .any(|&units| follows_virtual_latency(deviation, latencies, units))
}

impl Scope<'_> {
    /// Learns the fields in which the sides of `rounds` differ as their latencies do.
    pub(crate) fn learn_durations(&self, rounds: &[Round], results: &[RoundResult]) {
        let Some(last) = results.last().filter(|_| results.len() >= MIN_ROUND_COUNT) else {
            return;
        };
        for deviation in &last.candidate {
            let differences = rounds.iter().zip(results).filter_map(|(round, result)| {
                Some((round, result.candidate.iter().find(|other| other.is_at(deviation))?))
            });
            let samples = Vec::from_iter(differences.clone().filter_map(|(round, found)| {
                Some((parse_quantities(found)?, [round.control.latency, round.candidate.latency]))
            }));
            let is_random = self.profile().get_variation(self.route, &deviation.field)
                == Some(Variation::Random);
            let min_change = if is_random { 0.0 } else { MIN_CONSTANT_CHANGE_SECONDS };
            let is_duration = |&units: &f64| {
                let exact_rounds = differences.clone().filter(|(round, found)| {
                    round.virtual_latencies.is_some_and(|it| {
                        it[0].abs_diff(it[1]).as_secs_f64() >= min_change
                            && follows_virtual_latency(found, it, units)
                    })
                });
                // A value that is not from the service's clock fits a small change of the real latencies by chance.
                let has_other_source = self.settings.has_virtual_clock
                    && differences
                        .clone()
                        .any(|(round, found)| exceeds_virtual_latency(round, found, units));
                let min_real_change =
                    if has_other_source { MIN_CONSTANT_CHANGE_SECONDS } else { min_change };
                exact_rounds.count() >= MIN_EXACT_ROUND_COUNT
                    || ((is_random || !self.settings.has_virtual_clock)
                        && follows_latency(&samples, units, min_real_change))
            };
            if samples.len() >= MIN_ROUND_COUNT && UNITS_PER_SECOND.iter().any(is_duration) {
                let mut profile = self.settings.profile.write();
                // In virtual time, the control reports the same duration in each execution.
                for route in [self.route, ""] {
                    profile.record_variation(route, deviation, Variation::Random);
                    profile.update_field(route, &deviation.field, |it| it.is_duration = true);
                }
                profile.version += 1;
            }
        }
    }
}
