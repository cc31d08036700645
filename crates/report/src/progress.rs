//! The progress of a run and the delay of its verdicts, in words.

use std::time::Duration;

use shadowtee_cluster::RunProgress;
use shadowtee_verdict::DelayQuantiles;

use crate::format_count;

/// Returns `duration` in its two largest units, such as `3 min 20 s`.
pub fn format_duration(duration: Duration) -> String {
    let seconds = duration.as_secs();
    match seconds {
        0..60 => format!("{seconds} s"),
        60..3600 => format!("{} min {} s", seconds / 60, seconds % 60),
        3600..86_400 => format!("{} h {} min", seconds / 3600, seconds % 3600 / 60),
        _ => format!("{} d {} h", seconds / 86_400, seconds % 86_400 / 3600),
    }
}

/// Returns a rate such as `1,200/s` or `0.04/s`.
pub fn format_rate(per_second: f64) -> String {
    match per_second {
        10.0.. => format!("{}/s", format_count(per_second.round() as u64)),
        0.0 => "0/s".into(),
        _ => format!("{per_second:.2}/s"),
    }
}

/// Returns both quantiles, such as `p50 12 s, p99 1 min 5 s`.
pub fn format_delay(delay: DelayQuantiles) -> String {
    let [p50, p99] = [delay.p50_seconds, delay.p99_seconds]
        .map(|seconds| format_duration(Duration::from_secs(seconds.round() as u64)));
    format!("p50 {p50}, p99 {p99}")
}

/// Returns the share done, the rate and the remaining time, as far as they are known.
pub fn describe_progress(progress: &RunProgress) -> String {
    let [settled_count, saved_count] =
        [progress.settled_count, progress.saved_count].map(format_count);
    let mut text = format!("{settled_count} of {saved_count} requests settled");
    text.extend(progress.get_percentage().map(|percentage| format!(" ({percentage}%)")));
    text.extend(progress.settled_per_second.map(|rate| format!(", {}", format_rate(rate))));
    let remaining_time = progress.get_remaining_time().filter(|time| !time.is_zero());
    text.extend(remaining_time.map(|time| format!(", about {} left", format_duration(time))));
    text
}

/// Returns [`describe_progress`] with what the run waits for, and its recent verdict delay.
pub fn format_progress_line(progress: &RunProgress) -> String {
    let mut line = format!("{}; waiting for {}", describe_progress(progress), progress.waiting_for);
    line.extend(progress.verdict_delay.map(|it| format!("; verdict delay {}", format_delay(it))));
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_progress_line_has_only_what_is_known_and_never_rounds_up_to_complete() {
        let progress = RunProgress { waiting_for: "a worker".into(), ..RunProgress::default() };
        assert_eq!(
            format_progress_line(&progress),
            "0 of 0 requests settled; waiting for a worker"
        );
        let progress = RunProgress {
            saved_count: 10_000,
            settled_count: 9_999,
            settled_per_second: Some(0.005_1),
            remaining_seconds: Some(200),
            verdict_delay: Some(DelayQuantiles { p50_seconds: 11.6, p99_seconds: 7300.0 }),
            ..progress
        };
        assert_eq!(
            format_progress_line(&progress),
            "9,999 of 10,000 requests settled (99%), 0.01/s, about 3 min 20 s left; waiting for a \
             worker; verdict delay p50 12 s, p99 2 h 1 min"
        );
    }
}
