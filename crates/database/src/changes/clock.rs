//! Converts PostgreSQL's wall-clock commit times to the monotonic clock.

use std::time::{Duration, Instant, SystemTime};

/// A sample whose two monotonic readings are further apart than this was preempted.
const MAX_SAMPLE_WIDTH: Duration = Duration::from_micros(5);
const MAX_SAMPLE_ATTEMPT_COUNT: usize = 10;

/// Both clocks at one moment.
#[derive(Clone, Copy)]
struct Sample {
    wall_time: SystemTime,
    instant: Instant,
}

impl Sample {
    fn take() -> Self {
        let mut attempt_count = 0;
        loop {
            let (before, wall_time, instant) = (Instant::now(), SystemTime::now(), Instant::now());
            attempt_count += 1;
            if instant - before <= MAX_SAMPLE_WIDTH || attempt_count == MAX_SAMPLE_ATTEMPT_COUNT {
                return Self { wall_time, instant };
            }
        }
    }

    fn convert_time(self, time: SystemTime) -> Option<Instant> {
        match time.duration_since(self.wall_time) {
            Ok(elapsed) => self.instant.checked_add(elapsed),
            Err(earlier) => self.instant.checked_sub(earlier.duration()),
        }
    }
}

/// Samples from before and after the commits that are being read. The two clocks run at the same
/// rate, so the samples disagree only if the wall clock was stepped between them.
pub(super) struct ClockSamples {
    older: Sample,
    newer: Sample,
}

impl ClockSamples {
    pub(super) fn new() -> Self {
        let sample = Sample::take();
        Self { older: sample, newer: sample }
    }

    pub(super) fn take_sample(&mut self) {
        self.newer = Sample::take();
    }

    pub(super) fn discard_older_sample(&mut self) {
        self.older = self.newer;
    }

    /// Uses the sample that puts `time` nearest to the interval between the two.
    pub(super) fn convert_time(&self, time: SystemTime) -> Instant {
        let (start, end) = (self.older.instant, self.newer.instant);
        let get_distance = |instant: &Instant| (start - *instant).max(*instant - end);
        let instants = [self.newer, self.older].map(|sample| sample.convert_time(time));
        instants
            .into_iter()
            .flatten()
            .min_by_key(get_distance)
            .map_or(end, |instant| instant.min(end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_commits_on_both_sides_of_a_wall_clock_step() {
        let (millisecond, step) = (Duration::from_millis(1), Duration::from_secs(3600));
        let older = Sample::take();
        for stepped_time in [older.wall_time + step, older.wall_time - step] {
            let newer = Sample {
                wall_time: stepped_time + 100 * millisecond,
                instant: older.instant + 100 * millisecond,
            };
            let samples = ClockSamples { older, newer };
            let before_step = samples.convert_time(older.wall_time + 10 * millisecond);
            let after_step = samples.convert_time(stepped_time + 90 * millisecond);
            assert_eq!(before_step, older.instant + 10 * millisecond);
            assert_eq!(after_step, older.instant + 90 * millisecond);
        }
    }
}
