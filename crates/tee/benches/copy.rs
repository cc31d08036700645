//! Times the tee on the request thread for a 2.5 KB exchange, while a reader drains the ring.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

#[path = "../tests/support/mod.rs"]
mod support;

use std::hint::{black_box, spin_loop};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use shadowtee_config::DEFAULT_RING_BYTES;
use shadowtee_tee::Direction;
use support::{TestAgent, build_config, copy_exchange, drain_captures};

const DURATION: Duration = Duration::from_secs(3);
const READ_INTERVAL: Duration = Duration::from_millis(20);
const BODY: [u8; 1024] = [b'x'; 1024];
const EXCHANGE_BYTES: usize = 2560;

type Headers<'a> = [(&'a str, &'a str)];

/// Returns the time of each call of `copy`, including two clock reads.
fn time_copies(rate: u32, mut copy: impl FnMut(&Headers)) -> Vec<Duration> {
    let start = Instant::now();
    let time_copy = |index: u32| {
        let customer = index.to_string();
        let headers = [
            ("user-agent", "shop-app/5.2 (Android 15; Pixel 9)"),
            ("accept", "application/json"),
            ("accept-language", "en-GB"),
            ("content-type", "application/json"),
            ("content-length", "1024"),
            ("traceparent", "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"),
            ("x-customer", &customer),
        ];
        while start.elapsed() < Duration::from_secs(1) * index / rate {
            spin_loop();
        }
        let copy_start = Instant::now();
        copy(&headers);
        copy_start.elapsed()
    };
    (0..rate * DURATION.as_secs() as u32).map(time_copy).collect()
}

/// Prints the quantiles and returns the p99 in microseconds.
fn report_times(label: &str, mut times: Vec<Duration>) -> f64 {
    times.sort_unstable();
    let [p50, p99, p999] = [0.5, 0.99, 0.999]
        .map(|quantile| times[(times.len() as f64 * quantile) as usize].as_secs_f64() * 1e6);
    println!("{label}: p50 {p50:.2} us, p99 {p99:.2} us, p99.9 {p999:.2} us");
    p99
}

/// Only writes as many bytes to a private buffer, which shows the machine's own tail latency.
fn measure_control(rate: u32) -> f64 {
    let (source, mut buffer) = ([b'x'; EXCHANGE_BYTES], vec![[1; EXCHANGE_BYTES]; 128]);
    let mut indexes = (0..buffer.len()).cycle();
    let copy = |_: &Headers| *black_box(&mut buffer[indexes.next().unwrap()]) = *black_box(&source);
    report_times(&format!("1 x {rate}/s, memcpy only"), time_copies(rate, copy))
}

fn measure_case(thread_count: usize, rate: u32, is_draining: bool) -> f64 {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), DEFAULT_RING_BYTES);
    let is_running = AtomicBool::new(is_draining);
    let copy = |headers: &Headers| {
        let copy = copy_exchange(&tee, Direction::Inbound, "/carts/1/checkout", headers, &BODY);
        black_box(copy.build_baggage(std::iter::empty()));
    };
    let times = thread::scope(|scope| {
        scope.spawn(|| {
            while is_running.load(Ordering::Relaxed) {
                drain_captures(&mut reader);
                thread::sleep(READ_INTERVAL);
            }
        });
        let threads: Vec<_> =
            (0..thread_count).map(|_| scope.spawn(|| time_copies(rate, copy))).collect();
        let times = threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect();
        is_running.store(false, Ordering::Relaxed);
        times
    });
    let dropped_count = tee.read_counters().inbound.dropped.total();
    let label =
        format!("{thread_count} x {rate}/s, draining {is_draining}, {dropped_count} dropped");
    report_times(&label, times)
}

fn main() {
    let mut rounds = [(); 3].map(|()| (measure_case(1, 4000, true), measure_control(4000)));
    rounds.sort_by(|left, right| left.0.total_cmp(&right.0));
    let (p99, control_p99) = rounds[1];
    measure_case(8, 500, true);
    measure_case(1, 50_000, true);
    measure_case(8, 20_000, true);
    measure_case(1, 50_000, false);
    println!("{{\"tee_p99_us\": {p99:.2}, \"memcpy_p99_us\": {control_p99:.2}}}");
}
