//! The time to compare one request with a 1 KB response: `cargo bench -p shadowtee-diff --bench compare`.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

mod support;

use std::time::Duration;

use shadowtee_capture::{Headers, Outcome, Response};
use shadowtee_verdict::VerdictKind;
use support::{Benchmark, build_capture, create_masker};

const BATCH_DURATION: Duration = Duration::from_millis(150);
const BATCH_COUNT: usize = 7;
/// An order's identifier in production, the control and the candidate.
const ORDER_IDS: [u64; 3] = [1001, 1_000_000_001, 1_000_000_002];

/// Builds a response of about 1 KB.
fn build_outcome(order_id: u64, second: usize, total: u64) -> Outcome {
    let items = (0..10).map(|index| {
        format!(r#"{{"menu_item_id":{index},"name":"Xqzvbn wkrtp {index}","quantity":2,"price_cents":450,"note":"qwk zzr"}}"#)
    });
    let body = format!(
        r#"{{"order_id":{order_id},"status":"paid","items":[{}],"total_cents":{total},"created_at":"2027-01-07T12:00:{second:02}.123456Z"}}"#,
        items.collect::<Vec<_>>().join(",")
    );
    let date = format!("Thu, 07 Jan 2027 12:00:{:02} GMT", order_id % 60);
    let headers = Headers::from_iter([
        ("content-type", "application/json"),
        ("cache-control", "no-store"),
        ("date", &date),
    ]);
    Outcome::Response(Response { status: 200, headers, body: body.into(), ..Response::default() })
}

/// Prints the least and the greatest time per request over the batches.
fn measure(
    name: &str,
    [production, control, repetition, candidate]: [Outcome; 4],
    expected: VerdictKind,
) {
    let benchmark =
        Benchmark { capture: build_capture(production), control, candidate, repetition, expected };
    let times = benchmark.measure_batches(create_masker(""), "", BATCH_DURATION, BATCH_COUNT);
    println!("{name:32} {:.2?} to {:.2?}", times[0], times[BATCH_COUNT - 1]);
}

fn main() {
    measure("equal bodies", [0; 4].map(|_| build_outcome(1001, 0, 9000)), VerdictKind::Match);
    let build_sides = |candidate_total| {
        [(0, 9000), (1, 9000), (2, 9000), (2, candidate_total)]
            .map(|(side, total)| build_outcome(ORDER_IDS[side], 10 * side, total))
    };
    let sides = [0, 1, 2, 2].map(|side| build_outcome(ORDER_IDS[side], 0, 9000));
    measure("known identifier", sides, VerdictKind::Match);
    measure("generated identifier and time", build_sides(9000), VerdictKind::Match);
    measure("wrong total", build_sides(8750), VerdictKind::Mismatch);
}
