//! Recognizes a field in which a service reports how long it took.
//!
//! Such a value changes with the candidate's speed, which the control's executions cannot show. The
//! latencies do: the two values differ by as much as the two sides' latencies.

use std::time::Duration;

use super::Variation;
use crate::deviation::Deviation;
use crate::round::{Round, RoundResult};
use crate::scope::Scope;

/// The least latency of this many rounds is hardly affected by load.
const MIN_ROUND_COUNT: usize = 6;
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

/// Each sample has the control's and the candidate's value, and their latencies.
fn follows_latency(samples: &[([f64; 2], [Duration; 2])], units_per_second: f64) -> bool {
    // For each side, the least reported time, and the least time that is not reported.
    let [control, candidate] = [0, 1].map(|side| {
        samples.iter().fold([f64::INFINITY; 2], |least, (values, latencies)| {
            let seconds = values[side] / units_per_second;
            [least[0].min(seconds), least[1].min(latencies[side].as_secs_f64() - seconds)]
        })
    });
    let change = (control[0] - candidate[0]).abs();
    // A duration that is rounded up can exceed the latency.
    let rounding_error = (0.5 / units_per_second).min(0.0005);
    [control[1], candidate[1]].iter().all(|rest| (-rounding_error..change).contains(rest))
        && (control[1] - candidate[1]).abs() < change / 2.0
}

impl Scope<'_> {
    /// Learns the random fields in which the sides of `rounds` differ as their latencies do.
    pub(crate) fn learn_durations(&self, rounds: &[Round], results: &[RoundResult]) {
        let Some(last) = results.last().filter(|_| results.len() >= MIN_ROUND_COUNT) else {
            return;
        };
        for deviation in &last.candidate {
            let samples = rounds.iter().zip(results).map(|(round, result)| {
                let found = result.candidate.iter().find(|other| other.is_at(deviation))?;
                let latencies = [round.control.as_ref()?.latency, round.candidate.latency];
                Some((parse_quantities(found)?, latencies))
            });
            let samples = Vec::from_iter(samples.flatten());
            let mut profile = self.settings.profile.borrow_mut();
            if profile.get_variation(self.route, &deviation.field) == Some(Variation::Random)
                && samples.len() >= MIN_ROUND_COUNT
                && UNITS_PER_SECOND.iter().any(|&units| follows_latency(&samples, units))
            {
                for route in [self.route, ""] {
                    profile.update_field(route, &deviation.field, |it| it.is_duration = true);
                }
                profile.version += 1;
            }
        }
    }
}
