//! Relates the wall clock, which PostgreSQL's commit times use, to the monotonic clock.
//!
//! The two run at the same rate, so one reading converts every time until the wall clock is stepped.

use std::time::{Duration, Instant, SystemTime};

/// A reading of this process's clock that took longer was preempted.
const MAX_READING_WIDTH: Duration = Duration::from_micros(5);
const MAX_LOCAL_ATTEMPT_COUNT: usize = 10;
/// The fastest of this many round trips measures a server's clock.
const SERVER_READING_COUNT: usize = 200;
/// Covers the rounding of PostgreSQL's times to microseconds.
const TOLERANCE: Duration = Duration::from_micros(2);

/// A wall clock's time, and the interval of the monotonic clock in which it was read.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    wall_time: SystemTime,
    started_at: Instant,
    width: Duration,
}

impl ClockReading {
    /// Reads this process's wall clock.
    pub fn take() -> Self {
        let read_clock = || {
            let (started_at, wall_time) = (Instant::now(), SystemTime::now());
            Self { wall_time, started_at, width: started_at.elapsed() }
        };
        std::iter::repeat_with(read_clock)
            .take(MAX_LOCAL_ATTEMPT_COUNT - 1)
            .find(|reading| reading.width <= MAX_READING_WIDTH)
            .unwrap_or_else(read_clock)
    }

    /// Reads the wall clock of the server that `query_time` asks. It is this process's, which can be
    /// read more precisely, unless a preloaded library gives one of them another time.
    pub(super) async fn take_from_server<E, F: Future<Output = Result<SystemTime, E>>>(
        query_time: impl Fn() -> F,
    ) -> Result<Self, E> {
        let read_clock = || async {
            let started_at = Instant::now();
            let wall_time = query_time().await?;
            Ok(Self { wall_time, started_at, width: started_at.elapsed() })
        };
        let (local, mut narrowest) = (Self::take(), read_clock().await?);
        if local.find_step(&narrowest).is_none() {
            return Ok(local);
        }
        for _ in 1..SERVER_READING_COUNT {
            narrowest = std::cmp::min_by_key(narrowest, read_clock().await?, |it| it.width);
        }
        Ok(narrowest)
    }

    /// Returns the least size of the wall clock's step, in either direction, between this reading
    /// and `later`. Returns `None` if they agree.
    pub fn find_step(&self, later: &Self) -> Option<Duration> {
        let shortest = later.started_at - (self.started_at + self.width);
        let longest = (later.started_at + later.width) - self.started_at;
        let step = match later.wall_time.duration_since(self.wall_time) {
            Ok(elapsed) => shortest.saturating_sub(elapsed).max(elapsed.saturating_sub(longest)),
            Err(backward) => shortest + backward.duration(),
        };
        (step > TOLERANCE).then_some(step)
    }

    /// Converts a wall-clock `time` that is between this reading and now.
    pub(super) fn convert_time(&self, time: SystemTime) -> Instant {
        let elapsed = time.duration_since(self.wall_time).unwrap_or_default();
        (self.started_at + self.width / 2 + elapsed).min(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROSECOND: Duration = Duration::from_micros(1);
    const HOUR: Duration = Duration::from_hours(1);

    #[test]
    fn finds_small_and_large_steps_in_both_directions() {
        let first = ClockReading { width: 3 * MICROSECOND, ..ClockReading::take() };
        let interval = Duration::from_millis(100);
        let find_step = |wall_time| {
            let started_at = first.started_at + interval;
            first.find_step(&ClockReading { wall_time, started_at, ..first })
        };
        let unstepped_time = first.wall_time + interval;
        assert_eq!(find_step(unstepped_time + 3 * MICROSECOND), None);
        assert_eq!(find_step(unstepped_time - 3 * MICROSECOND), None);
        for step in [20 * MICROSECOND, interval / 2, HOUR] {
            assert_eq!(find_step(unstepped_time + step), Some(step - first.width));
            assert_eq!(find_step(unstepped_time - step), Some(step - first.width));
        }
    }

    #[tokio::test]
    async fn converts_the_times_of_a_server_whose_clock_differs() {
        let clocks: [fn() -> SystemTime; 3] =
            [SystemTime::now, || SystemTime::now() + HOUR, || SystemTime::now() - HOUR];
        for read_clock in clocks {
            let query_time = || std::future::ready(Ok::<_, ()>(read_clock()));
            let reading = ClockReading::take_from_server(query_time).await.unwrap();
            std::thread::sleep(Duration::from_millis(5));
            let (before, time, after) = (Instant::now(), read_clock(), Instant::now());
            std::thread::sleep(Duration::from_millis(5));
            let expected_range = before - reading.width..=after + reading.width;
            assert!(expected_range.contains(&reading.convert_time(time)));
        }
    }
}
