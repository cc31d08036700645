use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_capture::{MonotonicTime, Timestamp};

use super::replica::START;
use crate::ClockEstimate;
use crate::clock::SamplingRound;
use crate::protocol::TimeSample;

/// A host's monotonic clock, as a function of true time in nanoseconds.
#[derive(Clone, Copy)]
pub(super) struct HostClock {
    pub origin: u64,
    pub drift_ppm: i64,
}

impl HostClock {
    pub fn read(self, time: u64) -> MonotonicTime {
        let drift = time as i64 * self.drift_ppm / 1_000_000;
        MonotonicTime((self.origin + time).saturating_add_signed(drift))
    }
}

const REFERENCE: HostClock = HostClock { origin: 5_000_000_000_000, drift_ppm: 0 };

/// Takes three samples from `time` on, with one-way delays of up to `max_delay` nanoseconds.
fn measure(
    previous: Option<ClockEstimate>,
    host: HostClock,
    time: &mut u64,
    max_delay: u64,
    random: &mut StdRng,
) -> ClockEstimate {
    let samples = [(); 3].map(|()| {
        let sent_at = host.read(*time);
        *time += random.random_range(20_000..max_delay);
        let now = REFERENCE.read(*time);
        let sample = ClockEstimate::define(1, Timestamp(START.0 + *time), now).take_sample(now);
        *time += random.random_range(20_000..max_delay);
        (sample, sent_at, host.read(*time))
    });
    ClockEstimate::refine(previous, &samples).unwrap().slew_from(previous, host.read(*time))
}

#[test]
fn the_error_bound_holds_and_time_never_goes_back() {
    for seed in 0..50 {
        let mut random = StdRng::seed_from_u64(seed);
        let host = HostClock {
            origin: random.random_range(0..1 << 50),
            drift_ppm: random.random_range(-95..=95),
        };
        let (mut time, mut estimate, mut previous_timestamp) = (0, None, Timestamp(0));
        for _ in 0..200 {
            let max_delay = [100_000, 2_000_000, 20_000_000][random.random_range(0..3)];
            let current =
                *estimate.insert(measure(estimate, host, &mut time, max_delay, &mut random));
            for step in [0, 1_000, random.random_range(0..5_000_000_000)] {
                time += step;
                let timestamp = current.convert(host.read(time));
                let error = Duration::from_nanos(timestamp.0.abs_diff(START.0 + time));
                assert!(error <= current.get_error(host.read(time)), "seed {seed}");
                assert!(timestamp >= previous_timestamp, "seed {seed}");
                previous_timestamp = timestamp;
            }
        }
    }
}

#[test]
fn is_exact_on_the_host_of_the_reference_however_slow_the_round_trip() {
    let mut time = 0;
    let estimate = measure(None, REFERENCE, &mut time, 20_000_000, &mut StdRng::seed_from_u64(0));
    assert_eq!(estimate.convert(REFERENCE.read(time)), Timestamp(START.0 + time));
}

#[test]
fn follows_only_a_newer_timeline() {
    let now = MonotonicTime(1_000);
    let estimate = Some(ClockEstimate::define(2, START, now));
    for (timeline, expected) in [(1, START), (3, START + Duration::from_millis(1))] {
        let other = ClockEstimate::define(timeline, START + Duration::from_millis(1), now);
        let refined = ClockEstimate::refine(estimate, &[(other.take_sample(now), now, now)]);
        assert_eq!(refined.unwrap().convert(now), expected);
    }
}

#[test]
fn a_new_timeline_is_used_only_at_the_usual_precision() {
    let take_sample = |timeline| {
        let now = MonotonicTime(1 << 40);
        ClockEstimate::define(timeline, START, now).take_sample(now)
    };
    let previous =
        ClockEstimate::refine(None, &[(take_sample(1), MonotonicTime(0), MonotonicTime(400_000))]);
    let ends_round = |round_trip: u64, seconds: u64| {
        let mut round = SamplingRound::new(previous, Duration::ZERO);
        (0..=1_000).any(|index| {
            let sent_at = MonotonicTime(1_000_000 + index * seconds * 1_000_000);
            let sample = TimeSample { time: Timestamp(START.0 + sent_at.0), ..take_sample(2) };
            round.add_sample(sample, sent_at, MonotonicTime(sent_at.0 + round_trip)).is_break()
        })
    };
    assert!(!ends_round(14_000_000, 5));
    assert!(ends_round(500_000, 0));
    assert!(ends_round(14_000_000, 10));
}

#[test]
fn slow_replies_do_not_displace_a_precise_estimate() {
    let (host, mut time) = (HostClock { origin: 77, drift_ppm: 0 }, 0);
    let mut estimate = measure(None, host, &mut time, 40_000, &mut StdRng::seed_from_u64(0));
    for _ in 0..30 {
        time += 1_000_000_000;
        let now = REFERENCE.read(time);
        let sample = ClockEstimate::define(1, Timestamp(START.0 + time), now).take_sample(now);
        let samples = [(sample, host.read(time - 30_000), host.read(time + 4_000_000))];
        estimate = ClockEstimate::refine(Some(estimate), &samples).unwrap();
        let later = time + 900_000_000;
        assert!(estimate.convert(host.read(later)).0.abs_diff(START.0 + later) < 100_000);
    }
}

#[tokio::test]
async fn a_saved_estimate_loads_only_while_it_is_intact() {
    let directory = tempfile::tempdir().unwrap();
    let (path, estimate) =
        (directory.path().join("clock"), ClockEstimate::define(1, START, MonotonicTime(5)));
    estimate.save(&path).await;
    assert_eq!(ClockEstimate::load(&path), Some(estimate));
    let mut bytes = std::fs::read(&path).unwrap();
    let index = bytes.len() - 10;
    bytes[index] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert_eq!(ClockEstimate::load(&path), None);
}

#[test]
fn a_widened_bound_covers_the_distance_to_a_second_reference() {
    let (host, mut time) = (HostClock { origin: 77, drift_ppm: 0 }, 0);
    let estimate = measure(None, host, &mut time, 100_000, &mut StdRng::seed_from_u64(1));
    let (now, distance) = (host.read(time), Duration::from_millis(7));
    assert!(estimate.get_error(now) < distance / 2);
    for other_time in [estimate.convert(now) - distance, estimate.convert(now) + distance] {
        let other = ClockEstimate::define(1, other_time, now).redefine(now, true);
        let widened = estimate.widen(other.take_sample(now), now, now);
        assert_eq!(widened.convert(now), estimate.convert(now));
        assert!(widened.get_error(now) >= distance);
    }
}

#[test]
fn an_imprecise_handover_starts_a_timeline_on_which_agents_are_precise_again() {
    let (max_error, mut random) = (Duration::from_millis(50), StdRng::seed_from_u64(2));
    for (round_trip_ms, is_replaced) in [(1, false), (60, false), (140, true), (300, true)] {
        let sample = ClockEstimate::define(1, START, MonotonicTime(1 << 50));
        let (sent_at, now) = (MonotonicTime(0), MonotonicTime(round_trip_ms * 1_000_000));
        let samples = [(sample.take_sample(MonotonicTime(1 << 50)), sent_at, now)];
        let successor = ClockEstimate::refine(None, &samples).unwrap().redefine(now, true);
        let replacement = successor.replace_imprecise_timeline(now, max_error);
        assert_eq!(replacement.is_some(), is_replaced, "{round_trip_ms} ms");

        let reference = replacement.unwrap_or(successor);
        assert!(reference.convert(now) >= successor.convert(now));
        let old = measure(None, REFERENCE, &mut 0, 100_000, &mut random);
        let agent_time = REFERENCE.read(1_000_000);
        let samples = [(reference.take_sample(now), agent_time, agent_time)];
        let agent = ClockEstimate::refine(Some(old), &samples).unwrap();
        assert!(agent.get_error(agent_time) < max_error, "{round_trip_ms} ms");
    }
}

/// B3 in `journal/open-bugs.md`.
#[test]
#[should_panic(expected = "the timestamps are reversed")]
fn requests_of_two_hosts_are_ordered_despite_asymmetric_delays() {
    let reference = ClockEstimate::define(1, START, REFERENCE.read(0));
    let host = HostClock { origin: 0, drift_ppm: 0 };
    let read_clock = |milliseconds: u64| host.read(milliseconds * 1_000_000);
    let [first_host, second_host] = [(0, 10), (10, 20)].map(|(sent_at, received_at)| {
        let sample = reference.take_sample(REFERENCE.read(10_000_000));
        let samples = [(sample, read_clock(sent_at), read_clock(received_at))];
        ClockEstimate::refine(None, &samples).unwrap()
    });
    let is_ordered = first_host.convert(read_clock(30)) < second_host.convert(read_clock(31));
    assert!(is_ordered, "the timestamps are reversed");
}
