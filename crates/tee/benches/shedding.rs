//! Measures how many ten-request sessions stay complete at 3x overload, with whole-session shedding
//! and with drops at a full ring. The rings and controllers are real; the clock is simulated.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shadowtee_tee::{Direction, ShedController};
use support::{TestAgent, build_config, copy_exchange};

const GATEWAY_COUNT: usize = 3;
const RING_BYTES: u64 = 16 << 20;
const STEP: Duration = Duration::from_millis(20);
const STEP_COUNT: usize = 6000;
/// What each agent reads in a step, on average.
const CAPACITY: usize = 27;
const OVERLOAD_RATIO: usize = 3;
const SESSION_LENGTH: u8 = 10;
const LIVE_SESSION_COUNT: usize = 10_000;

/// Returns the share of requests that were read, and of ended sessions that were read completely.
fn simulate_overload(is_shedding: bool) -> (f64, f64) {
    let mut rng = StdRng::seed_from_u64(1);
    let mut agent = TestAgent::start();
    let mut hosts: Vec<_> = (0..GATEWAY_COUNT)
        .map(|_| (agent.start_tee(&build_config(), RING_BYTES), ShedController::default()))
        .collect();
    let mut live_sessions: Vec<usize> = (0..LIVE_SESSION_COUNT).collect();
    let (mut sent_counts, mut read_counts) =
        (vec![0; LIVE_SESSION_COUNT], vec![0; LIVE_SESSION_COUNT]);
    let mut now = Instant::now();
    for step_index in 0..=STEP_COUNT {
        for _ in 0..GATEWAY_COUNT * CAPACITY * OVERLOAD_RATIO {
            let session = &mut live_sessions[rng.random_range(0..LIVE_SESSION_COUNT)];
            let ((tee, _), _) = &hosts[rng.random_range(0..GATEWAY_COUNT)];
            let key = session.to_string();
            copy_exchange(tee, Direction::Inbound, &key, &[("x-customer", &key)], b"");
            sent_counts[*session] += 1;
            if sent_counts[*session] == SESSION_LENGTH {
                *session = sent_counts.len();
                sent_counts.push(0);
                read_counts.push(0);
            }
        }
        now += STEP;
        for ((_, reader), controller) in &mut hosts {
            if is_shedding {
                reader.set_keep_ratios([controller.update(now, reader.get_fill_ratio())]);
            }
            let limit = if step_index == STEP_COUNT {
                usize::MAX
            } else {
                rng.random_range(0..=2 * CAPACITY)
            };
            for capture in std::iter::from_fn(|| reader.read_next()).take(limit) {
                read_counts[capture.exchange.request.target.parse::<usize>().unwrap()] += 1;
            }
            reader.release(reader.cursor());
        }
    }
    let sum = |counts: &[u8]| counts.iter().copied().map(f64::from).sum::<f64>();
    let count_full =
        |counts: &[u8]| counts.iter().filter(|&&count| count == SESSION_LENGTH).count() as f64;
    (sum(&read_counts) / sum(&sent_counts), count_full(&read_counts) / count_full(&sent_counts))
}

fn main() {
    let [shed_ratio, random_ratio] = [true, false].map(|is_shedding| {
        let (read_ratio, complete_ratio) = simulate_overload(is_shedding);
        println!("shedding {is_shedding}: {read_ratio:.4} of requests read, {complete_ratio:.5} of sessions complete");
        complete_ratio
    });
    println!(
        "{{\"complete_session_ratio\": {shed_ratio:.4}, \"complete_session_ratio_without_shedding\": {random_ratio:.5}}}"
    );
}
