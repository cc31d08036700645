//! Decides which share of one shard's sessions a producer keeps. See `journal/shedding.md`.
//!
//! The share is the shard's acknowledged rate over the offered rate, corrected so that the queue's
//! delay approaches a target. So an overloaded shard stays busy, and affects no other shard.

use std::time::{Duration, Instant};

/// Rates are measured, and the share is changed, once per window of at least this length. A queue
/// is standing if every record of a window waited this long, as in CoDel. The backlog of an election
/// drains sooner.
const WINDOW: Duration = Duration::from_secs(1);
/// A shard that has not answered for this long is down, and shedding sessions would not help it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The target delay, as a share of the closing lag. The rest is for stalls of the shard.
const TARGET_DELAY_RATIO: f64 = 0.3;
/// The time constants of the two rates. Every session in the band through which the share moves is
/// incomplete, so the queue absorbs faster changes.
const ACKNOWLEDGED_RATE_SECONDS: f64 = 6.0;
const OFFERED_RATE_SECONDS: f64 = 2.0;
/// The correction for a long queue is limited to this factor.
const MIN_CORRECTION: f64 = 0.5;
const MIN_KEEP_RATIO: f64 = 0.01;
/// Without a queue the shard's capacity is unknown, and the share rises at this rate.
const RECOVERY_PER_SECOND: f64 = 0.2;

#[derive(Clone, Copy, Debug)]
struct Window {
    started_at: Instant,
    initial_queued_bytes: usize,
    acknowledged_at: Instant,
    acknowledged_bytes: usize,
    lowest_delay: Duration,
}

/// One producer's controller for one shard.
#[derive(Clone, Debug)]
pub(crate) struct ShardShedder {
    closing_lag: Duration,
    keep_ratio: f64,
    window: Option<Window>,
    /// Bytes per second. `offered_rate` includes the sessions that are shed.
    acknowledged_rate: f64,
    offered_rate: f64,
    /// Whether the queue grew in the previous window.
    was_growing: bool,
    /// Whether the queue is the backlog of an outage, and has not kept growing since.
    is_recovering: bool,
    /// Whether the latest batch was the whole queue. The delay is then the shard's latency, as with a
    /// slow fsync, and fewer sessions would not lower it.
    pub is_batch_whole_queue: bool,
}

impl ShardShedder {
    pub fn new(closing_lag: Duration) -> Self {
        let (window, acknowledged_rate, offered_rate, was_growing) = Default::default();
        Self {
            closing_lag,
            keep_ratio: 1.0,
            window,
            acknowledged_rate,
            offered_rate,
            was_growing,
            is_recovering: false,
            is_batch_whole_queue: false,
        }
    }

    pub fn keep_ratio(&self) -> f64 {
        self.keep_ratio
    }

    /// Whether the queue's length results from the load, so that shedding would shorten it.
    pub fn is_queue_load_bound(&self, now: Instant) -> bool {
        self.is_shard_up(now) && !self.is_recovering
    }

    fn is_shard_up(&self, now: Instant) -> bool {
        self.window.is_some_and(|window| now - window.acknowledged_at < RESPONSE_TIMEOUT)
    }

    /// Records a reply that removed `byte_count` bytes from the queue and left `queued_bytes`. The
    /// oldest of them had waited for `delay`.
    pub fn record_acknowledgement(
        &mut self,
        now: Instant,
        delay: Duration,
        byte_count: usize,
        queued_bytes: usize,
    ) {
        match self.window.filter(|_| self.is_shard_up(now)) {
            Some(mut window) => {
                window.acknowledged_at = now;
                window.acknowledged_bytes += byte_count;
                window.lowest_delay = window.lowest_delay.min(delay);
                if now - window.started_at < WINDOW {
                    self.window = Some(window);
                    return;
                }
                self.finish_window(window, queued_bytes);
            }
            None => (self.was_growing, self.is_recovering) = (false, true),
        }
        self.window = Some(Window {
            started_at: now,
            initial_queued_bytes: queued_bytes,
            acknowledged_at: now,
            acknowledged_bytes: 0,
            lowest_delay: delay,
        });
    }

    fn finish_window(&mut self, window: Window, queued_bytes: usize) {
        let seconds = (window.acknowledged_at - window.started_at).as_secs_f64();
        let smooth = |average: f64, value: f64, time_constant: f64| {
            average + (value - average) * seconds / (seconds + time_constant)
        };
        let (is_standing, is_shedding) = (window.lowest_delay >= WINDOW, self.keep_ratio < 1.0);
        let rate = window.acknowledged_bytes as f64 / seconds;
        let average_rate = smooth(self.acknowledged_rate, rate, ACKNOWLEDGED_RATE_SECONDS);
        // Until the shard is the bottleneck, a rate is only a lower bound on its capacity.
        self.acknowledged_rate = if is_shedding { average_rate } else { average_rate.max(rate) };
        let growth_rate = (queued_bytes as f64 - window.initial_queued_bytes as f64) / seconds;
        let offered_rate = (rate + growth_rate) / self.keep_ratio;
        let time_constant = if is_shedding { OFFERED_RATE_SECONDS } else { 0.0 };
        self.offered_rate = smooth(self.offered_rate, offered_rate, time_constant);

        let drain_seconds = queued_bytes as f64 / self.acknowledged_rate.max(1.0);
        let excess_ratio = drain_seconds / self.closing_lag.as_secs_f64() - TARGET_DELAY_RATIO;
        let is_growing = growth_rate > 0.0;
        let was_growing = std::mem::replace(&mut self.was_growing, is_growing);
        self.is_recovering &= is_standing && !(was_growing && is_growing);
        let is_backlog_growing = is_standing && was_growing && is_growing;
        let is_overloaded = is_backlog_growing && excess_ratio > 0.0 && !self.is_batch_whole_queue;
        let sustainable_ratio = self.acknowledged_rate / self.offered_rate.max(1.0);
        let keep_ratio = if is_overloaded || (is_shedding && is_standing) {
            sustainable_ratio * (1.0 - excess_ratio).max(MIN_CORRECTION)
        } else {
            self.keep_ratio + RECOVERY_PER_SECOND * seconds
        };
        self.keep_ratio = keep_ratio.clamp(MIN_KEEP_RATIO, 1.0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const STEP: Duration = Duration::from_millis(100);
    const CLOSING_LAG: Duration = Duration::from_secs(10);

    /// Simulates a queue of one-byte records. Each step has the records that are offered, and the
    /// shard's capacity. Returns each step's keep ratio, and the share of the capacity that was used.
    fn simulate_queue(steps: impl Iterator<Item = (f64, f64)>) -> (Vec<f64>, f64) {
        let (mut shedder, mut queue) = (ShardShedder::new(CLOSING_LAG), VecDeque::new());
        let (mut now, mut saved_count, mut total_capacity) = (Instant::now(), 0, 0.0);
        let mut outage = Duration::ZERO;
        let keep_ratios = steps.map(|(offered_count, capacity)| {
            queue.extend(std::iter::repeat_n(now, (offered_count * shedder.keep_ratio()) as usize));
            now += STEP;
            let count = queue.len().min(capacity as usize);
            (saved_count, total_capacity) = (saved_count + count, total_capacity + capacity);
            let oldest = queue.drain(..count).next();
            if let Some(queued_at) = oldest {
                assert!(now - queued_at < CLOSING_LAG + outage, "a record is late");
                shedder.record_acknowledgement(now, now - queued_at, count, queue.len());
            } else {
                // Closing stands still while a shard commits nothing.
                outage += STEP;
            }
            shedder.keep_ratio()
        });
        (keep_ratios.collect(), saved_count as f64 / total_capacity)
    }

    #[test]
    fn shedding_starts_before_a_growing_queue_makes_records_late() {
        for offered_count in [160.0, 200.0, 250.0, 400.0] {
            let (keep_ratios, _) =
                simulate_queue(std::iter::repeat_n((offered_count, 100.0), 1200));
            assert!((keep_ratios[1199] * offered_count - 100.0).abs() < 2.0, "{offered_count}");
        }
    }

    #[test]
    fn a_shard_with_varying_capacity_stays_busy_at_a_steady_threshold() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let seconds = (0..120)
                .map(|_| (random.random_range(180.0..220.0), random.random_range(40.0..160.0)));
            let (keep_ratios, busy_ratio) = simulate_queue(seconds.flat_map(|second| [second; 10]));
            assert!(busy_ratio > 0.97, "seed {seed}: {busy_ratio}");
            // A session is complete if it is kept at the lowest ratio of its 10 s.
            let sessions = keep_ratios[200..].windows(100);
            let whole: f64 =
                sessions.map(|ratios| ratios.iter().copied().fold(1.0, f64::min)).sum();
            let whole_ratio = whole / keep_ratios[250..1151].iter().sum::<f64>();
            assert!(whole_ratio > 0.7, "seed {seed}: {whole_ratio}");
        }
    }

    #[test]
    fn the_backlog_of_an_election_or_a_pause_sheds_nothing() {
        for (load, outage_step_count) in [(50.0, 20), (90.0, 20), (50.0, 100), (90.0, 100)] {
            let get_capacity =
                |step| if (50..50 + outage_step_count).contains(&step) { 0.0 } else { 100.0 };
            let (keep_ratios, _) = simulate_queue((0..600).map(|step| (load, get_capacity(step))));
            assert!(keep_ratios.iter().all(|&ratio| ratio == 1.0), "{load}, {outage_step_count}");
        }
    }

    #[test]
    fn a_rising_latency_sheds_only_if_a_batch_cannot_take_the_whole_queue() {
        for is_batch_whole_queue in [false, true] {
            let (mut shedder, mut now) = (ShardShedder::new(CLOSING_LAG / 2), Instant::now());
            shedder.is_batch_whole_queue = is_batch_whole_queue;
            // One byte is queued in each millisecond.
            for (previous_ms, latency_ms) in [(1000, 1500), (1500, 2000), (2000, 2500)] {
                now += Duration::from_millis(latency_ms);
                let delay = Duration::from_millis(previous_ms + latency_ms);
                shedder.record_acknowledgement(
                    now,
                    delay,
                    previous_ms as usize,
                    latency_ms as usize,
                );
            }
            assert_eq!(shedder.keep_ratio() == 1.0, is_batch_whole_queue);
        }
    }

    #[test]
    fn the_backlog_of_an_outage_is_load_bound_only_if_it_keeps_growing() {
        for growth_bytes in [-100, 100] {
            let (mut shedder, mut now) = (ShardShedder::new(CLOSING_LAG), Instant::now());
            let mut queued_bytes = 100_000_usize;
            for step in 0..50 {
                // Acknowledgements come in batches, so even a draining queue grows in some steps.
                let jitter_bytes = if step % 2 == 0 { 300 } else { -300 };
                queued_bytes = queued_bytes.saturating_add_signed(growth_bytes + jitter_bytes);
                now += STEP;
                shedder.record_acknowledgement(now, 9 * CLOSING_LAG, 1000, queued_bytes);
                assert_eq!(shedder.is_queue_load_bound(now), growth_bytes > 0 && step >= 20);
            }
            for _ in 0..11 {
                now += STEP;
                shedder.record_acknowledgement(now, STEP, 1000, 0);
            }
            assert!(shedder.is_queue_load_bound(now));
        }
    }

    #[test]
    fn every_session_is_kept_again_soon_after_an_overload() {
        let loads = std::iter::repeat_n(300.0, 300).chain(std::iter::repeat_n(50.0, 80));
        let (keep_ratios, _) = simulate_queue(loads.map(|load| (load, 100.0)));
        assert!(keep_ratios[299] < 0.4 && keep_ratios[379] == 1.0, "{keep_ratios:?}");
    }
}
