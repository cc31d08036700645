//! Every log host reboots while all hosts are overloaded, and later the reference fails.
//!
//! All times are nanoseconds of true time.

use std::ops::{ControlFlow, Range};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_capture::{MonotonicTime, Timestamp};

use super::clock::HostClock;
use super::replica::START;
use crate::ClockEstimate;
use crate::clock::SamplingRound;
use crate::protocol::TimeSample;

const MILLISECOND: u64 = 1_000_000;
const SECOND: u64 = 1_000 * MILLISECOND;
const REBOOT_TIME: u64 = 3 * SECOND;
const END_TIME: u64 = 24 * SECOND;
/// The distance of two consecutive requests of the session.
const REQUEST_INTERVAL: u64 = 400_000;
/// A quarter of the default closing lag.
const MAX_FIRST_DURATION: Duration = Duration::from_millis(2_500);

/// Returns the reference's sample at a time.
type Reference<'a> = &'a dyn Fn(u64) -> TimeSample;
/// Each estimate of a host, and when its round ended.
type History = Vec<(u64, ClockEstimate)>;

struct Scenario {
    random: StdRng,
    overload: Range<u64>,
}

impl Scenario {
    fn create_clock(&mut self) -> HostClock {
        let origin = self.random.random_range(0..1 << 50);
        HostClock { origin, drift_ppm: self.random.random_range(-45..=45) }
    }

    /// Measures once a second during `period`. In the overload, one direction takes 1 to 30 ms.
    fn measure(&mut self, clock: HostClock, period: Range<u64>, reference: Reference) -> History {
        let (mut history, mut time) = (History::new(), period.start);
        let slow_direction = self.random.random_range(0..2);
        let mut round = SamplingRound::new(None, MAX_FIRST_DURATION);
        while time < period.end {
            let mut delays = [(); 2].map(|()| self.random.random_range(30_000..70_000));
            if self.overload.contains(&time) {
                delays[slow_direction] += self.random.random_range(MILLISECOND..30 * MILLISECOND);
            }
            let (sent_at, sample) = (clock.read(time), reference(time + delays[0]));
            time += delays[0] + delays[1];
            match round.add_sample(sample, sent_at, clock.read(time)) {
                ControlFlow::Continue(delay) => time += delay.as_nanos() as u64,
                ControlFlow::Break(estimate) => {
                    history.push((time, estimate));
                    round = SamplingRound::new(Some(estimate), MAX_FIRST_DURATION);
                    time += SECOND;
                }
            }
        }
        history
    }

    /// Returns each request's timestamp and error bound, if this host stamps it on timeline 2. The
    /// agent drains every 100 ms, and every 3 s in the overload.
    fn stamp(&self, clock: HostClock, history: &History) -> Vec<Option<(Timestamp, Duration)>> {
        let (mut stamps, mut in_use, mut latest) = (Vec::new(), None, MonotonicTime(0));
        let mut time = history[0].0;
        while time < END_TIME {
            let newest = history[history.partition_point(|&(ended_at, _)| ended_at <= time) - 1].1;
            let estimate = *in_use.insert(newest.slew_from(in_use, latest));
            while (stamps.len() as u64) < time / REQUEST_INTERVAL {
                let request_time = stamps.len() as u64 * REQUEST_INTERVAL;
                latest = clock.read(request_time);
                let is_saved = estimate.timeline() == 2 && request_time >= REBOOT_TIME;
                stamps
                    .push(is_saved.then(|| (estimate.convert(latest), estimate.get_error(latest))));
            }
            time += if self.overload.contains(&time) { 3 * SECOND } else { 100 * MILLISECOND };
        }
        stamps
    }

    /// Returns how many requests are stamped after their successor on another host. Panics if the
    /// order on one host changes, or if two timestamps are further off than their error bounds.
    fn count_reversals(mut self, failover_time: u64, seed: u64) -> usize {
        let [first_clock, second_clock] = [(); 2].map(|()| self.create_clock());
        let first_reference = |time| {
            let timeline = if time < REBOOT_TIME { 1 } else { 2 };
            let estimate = ClockEstimate::define(timeline, START, first_clock.read(0));
            estimate.redefine(first_clock.read(time), false).take_sample(first_clock.read(time))
        };
        let follower = self.measure(second_clock, REBOOT_TIME..failover_time, &first_reference);
        let successor = follower.last().unwrap().1.redefine(second_clock.read(failover_time), true);
        let reference = |time| {
            let now = second_clock.read(time);
            let sample = successor.redefine(now, false).take_sample(now);
            if time < failover_time { first_reference(time) } else { sample }
        };
        // The second agent starts with the log, and the third never reaches the second reference.
        let hosts =
            [0..END_TIME, REBOOT_TIME..END_TIME, REBOOT_TIME..failover_time].map(|period| {
                let clock = self.create_clock();
                let history = self.measure(clock, period, &reference);
                self.stamp(clock, &history)
            });
        let (mut pair_count, mut reversal_count) = (0, 0);
        for (host_index, next_index) in (0..3).flat_map(|host| (0..3).map(move |next| (host, next)))
        {
            for pair in hosts[host_index].iter().zip(&hosts[next_index][1..]) {
                let (&Some((time, error)), &Some((next_time, next_error))) = pair else { continue };
                let distance_error = (time.0 + REQUEST_INTERVAL).abs_diff(next_time.0);
                assert!(Duration::from_nanos(distance_error) <= error + next_error, "seed {seed}");
                assert!(time < next_time || host_index != next_index, "seed {seed}: one host");
                pair_count += 1;
                reversal_count += usize::from(time >= next_time);
            }
        }
        assert!(pair_count > 100_000, "seed {seed}: only {pair_count} pairs were saved");
        reversal_count
    }
}

#[test]
fn an_overload_of_two_seconds_reverses_no_request() {
    for seed in 0..10 {
        let overload = REBOOT_TIME..REBOOT_TIME + 2 * SECOND;
        let scenario = Scenario { random: StdRng::seed_from_u64(seed), overload };
        assert_eq!(scenario.count_reversals(20 * SECOND, seed), 0, "seed {seed}");
    }
}

#[test]
fn a_longer_overload_reverses_requests_only_between_hosts_and_within_their_error_bounds() {
    let counts = (0..20).map(|seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let overload = REBOOT_TIME..random.random_range(7 * SECOND..20 * SECOND);
        let failover_time = random.random_range(6 * SECOND..20 * SECOND);
        Scenario { random, overload }.count_reversals(failover_time, seed)
    });
    assert!(counts.sum::<usize>() > 0, "the overload is too light to test the bounds");
}
