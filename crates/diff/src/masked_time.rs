//! Compares a side's time with the token of production's.
//!
//! Tokens do not keep distances, so each time within `clock_tolerance` is masked in turn.

use shadowtee_capture::Timestamp;

use crate::scope::Scope;
use crate::timestamp::{Time, parse_unix_time};
use crate::value::is_digits;

/// A greater `clock_tolerance` is not searched in full.
const MAX_SEARCHED_SECONDS: u64 = 600;
const UNIX_SECONDS_LENGTH: usize = 10;

impl Scope<'_> {
    /// Whether `token` may stand for a time within `clock_tolerance` of the time `actual`.
    pub(crate) fn is_token_of_near_time(&self, token: &str, actual: &str) -> bool {
        let tolerance = self.settings.tolerance_seconds.min(MAX_SEARCHED_SECONDS) as i64;
        let mut offsets = (0..=tolerance).flat_map(|offset| [offset, -offset]);
        let mask = |text: &str| self.masker().mask_text(text);
        let time = Time::parse(actual);
        if let Some(time) = time.filter(|time| time.has_iso_time_of_day()) {
            let Some(token) = Time::parse(token) else { return false };
            // An instant has one token in every notation.
            let mask_instant = |seconds: i64| {
                let instant = Timestamp(u64::try_from(seconds).ok()?.checked_mul(1_000_000_000)?);
                Time::parse(&mask(&instant.to_string()))
                    .map(|masked| time.wrap_seconds(masked.seconds))
            };
            return token.compute_distance(time).is_some()
                && offsets.any(|offset| {
                    mask_instant(time.wrap_seconds(time.seconds + offset)) == Some(token.seconds)
                });
        }
        if actual.len() == UNIX_SECONDS_LENGTH && is_digits(actual) {
            let seconds = actual.parse::<i64>().unwrap_or_default();
            return offsets.any(|offset| mask(&(seconds + offset).to_string()) == token);
        }
        // Other notations have too many values. The request's own time is the likely one.
        let seconds =
            time.map(|time| time.seconds as f64).or(parse_unix_time(actual, self.now_seconds));
        seconds.is_some_and(|seconds| (seconds - self.now_seconds as f64).abs() <= tolerance as f64)
    }
}
