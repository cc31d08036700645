//! The state of one producer's appends to one shard. At most one is in flight.

use std::time::{Duration, Instant};

/// After a refusal that a retry cannot fix by itself, the next attempt waits this long.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// The limit on a batch until the shard has stated one.
const INITIAL_BATCH_BYTES: usize = 8 << 10;
/// A transient failure delays the next attempt by a random time up to this, to spread the agents.
const MAX_RETRY_JITTER: Duration = Duration::from_millis(100);
/// The queueing delay is the minimum over a window of this length, as in CoDel. The backlog of an
/// election drains within one window, so it is not mistaken for overload.
const DELAY_WINDOW: Duration = Duration::from_secs(1);
/// A shard that has not answered for this long is down, and shedding sessions would not help it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub(crate) struct Sender {
    pub is_in_flight: bool,
    /// The newest report that the shard has committed.
    pub reported_version: u64,
    /// Why the last append failed.
    pub error: Option<String>,
    retry_at: Option<Instant>,
    /// The limit in the shard's last reply.
    pub max_batch_bytes: Option<usize>,
    acknowledged_at: Option<Instant>,
    /// The start of the current window, and the lowest delay in it.
    window: Option<(Instant, Duration)>,
    /// The bytes that were acknowledged in the current window.
    window_bytes: usize,
    standing_delay: Duration,
    /// The acknowledged bytes per second, if a standing queue grew in the last window.
    overloaded_rate: Option<f64>,
}

impl Sender {
    pub fn is_ready(&self, now: Instant) -> bool {
        !self.is_in_flight && self.retry_at.is_none_or(|retry_at| now >= retry_at)
    }

    pub fn get_max_batch_bytes(&self) -> usize {
        self.max_batch_bytes.unwrap_or(INITIAL_BATCH_BYTES)
    }

    /// `delay` is how long the oldest acknowledged record was queued.
    pub fn record_success(&mut self, now: Instant, delay: Duration, byte_count: usize) {
        (self.is_in_flight, self.error, self.acknowledged_at) = (false, None, Some(now));
        let (start, lowest_delay) = self.window.get_or_insert((now, delay));
        *lowest_delay = delay.min(*lowest_delay);
        self.window_bytes += byte_count;
        let elapsed = now.duration_since(*start);
        if elapsed >= DELAY_WINDOW {
            let is_growing = (DELAY_WINDOW..*lowest_delay).contains(&self.standing_delay);
            let rate = std::mem::take(&mut self.window_bytes) as f64 / elapsed.as_secs_f64();
            self.overloaded_rate = (is_growing && rate > 0.0).then_some(rate);
            self.standing_delay = *lowest_delay;
            self.window = Some((now, delay));
        }
    }

    pub fn record_failure(&mut self, now: Instant, error: String, is_transient: bool) {
        (self.is_in_flight, self.error) = (false, Some(error));
        let delay =
            if is_transient { MAX_RETRY_JITTER.mul_f64(rand::random()) } else { REFUSAL_DELAY };
        self.retry_at = Some(now + delay);
    }

    /// Returns the delay that every recent record had, or `None` if the shard is down. In a growing
    /// queue the newest record will wait longer than the oldest did, and its delay is returned.
    pub fn get_standing_delay(&self, now: Instant, queued_bytes: usize) -> Option<Duration> {
        let is_up =
            self.acknowledged_at.is_some_and(|at| now.duration_since(at) < RESPONSE_TIMEOUT);
        let drain_seconds = self.overloaded_rate.map_or(0.0, |rate| queued_bytes as f64 / rate);
        is_up.then_some(self.standing_delay.max(Duration::from_secs_f64(drain_seconds)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use shadowtee_tee::ShedController;

    use super::*;

    /// Returns the highest standing delay after acknowledgements at `(time, delay)` milliseconds.
    fn get_peak_delay(acknowledgements: impl Iterator<Item = (u64, u64)>) -> Duration {
        let (mut sender, start) = (Sender::default(), Instant::now());
        let delays = acknowledgements.map(|(time, delay)| {
            let now = start + Duration::from_millis(time);
            sender.record_success(now, Duration::from_millis(delay), 0);
            sender.get_standing_delay(now, 0).unwrap()
        });
        delays.max().unwrap()
    }

    #[test]
    fn shedding_starts_before_a_growing_queue_makes_records_late() {
        const STEP: Duration = Duration::from_millis(100);
        const CLOSING_LAG: Duration = Duration::from_secs(10);
        for offered_count in [160.0, 200.0, 250.0] {
            let (mut sender, mut controller) = (Sender::default(), ShedController::default());
            let (mut queue, mut now, mut keep_ratio) = (VecDeque::new(), Instant::now(), 1.0);
            for _ in 0..1200 {
                queue.extend(std::iter::repeat_n(now, (offered_count * keep_ratio) as usize));
                now += STEP;
                // The shard saves 100 records of one byte per step, and is never idle.
                let delay = now - queue.drain(..100).next().unwrap();
                assert!(delay < CLOSING_LAG, "late with {offered_count} records per step");
                sender.record_success(now, delay, 100);
                let delay = sender.get_standing_delay(now, queue.len()).unwrap();
                keep_ratio = controller.update(now, delay.div_duration_f64(CLOSING_LAG).min(1.0));
            }
        }
    }

    #[test]
    fn an_election_is_not_overload_but_a_growing_queue_is() {
        let steady = |start: u64| (0..20).map(move |index| (start + index * 200, 200));
        let backlog = [(6000, 2200), (6010, 1500), (6020, 700)];
        let election = steady(0).chain(backlog).chain(steady(6200));
        assert_eq!(get_peak_delay(election), Duration::from_millis(200));
        let overload = (0..50).map(|index| (index * 200, index * 100));
        assert!(get_peak_delay(overload) >= Duration::from_secs(4));
    }
}
