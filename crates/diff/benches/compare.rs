//! The time to rewrite, compare and summarize one request: `cargo bench -p shadowtee-diff`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shadowtee_capture::*;
use shadowtee_config::CompareConfig;
use shadowtee_diff::*;
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_verdict::{RunSummary, VerdictKind};

const ITERATION_COUNT: u32 = 20_000;
const ROUND_COUNT: usize = 7;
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

fn build_capture(outcome: Outcome) -> Capture {
    let headers =
        [("accept", "application/json"), ("x-customer-id", "77"), ("x-request-id", "r1-4711-3")];
    let request = Request {
        method: "GET".into(),
        target: "/orders/1001".into(),
        headers: Headers::from_iter(headers),
        ..Request::default()
    };
    let kind = CaptureKind::Inbound { session: SessionId::default(), call_slot: Slot::default() };
    let header = RecordHeader {
        timestamp: Timestamp(1),
        clock_error_us: 0,
        id: CaptureId::default(),
        slot: Slot::default(),
        kind,
    };
    Capture {
        header,
        route: "/orders/{order_id}".into(),
        latency: Duration::ZERO,
        exchange: Exchange { request, outcome },
    }
}

/// Prints the least and the greatest time per request over the rounds.
fn measure(name: &str, [production, control, candidate]: [Outcome; 3], expected: VerdictKind) {
    let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::default());
    let comparator = Comparator::new(&CompareConfig::default(), Arc::new(masker));
    let (capture, effects) = (build_capture(production), Effects::default());
    let (mut session, mut summary) = (SessionState::default(), RunSummary::default());
    let reply =
        |outcome: &Outcome| Reply { outcome: outcome.clone(), latency: Duration::ZERO, calls: &[] };
    let rounds = [(); ROUND_COUNT].map(|()| {
        let started_at = Instant::now();
        for _ in 0..ITERATION_COUNT {
            black_box(comparator.rewrite_request(&mut session, &capture));
            let production = Production { capture: capture.clone(), calls: Vec::new() };
            let pending = comparator.compare_responses(
                &mut session,
                production,
                reply(&candidate),
                Some(reply(&control)),
            );
            let comparison = comparator.finish(
                &mut session,
                pending,
                &effects,
                Some(&effects),
                Caveats::default(),
            );
            assert_eq!(comparison.verdict.kind, expected);
            summary.add(&comparison);
        }
        started_at.elapsed() / ITERATION_COUNT
    });
    println!(
        "{name:32} {:.2?} to {:.2?}",
        rounds.iter().min().unwrap(),
        rounds.iter().max().unwrap()
    );
}

fn main() {
    measure("equal bodies", [0; 3].map(|_| build_outcome(1001, 0, 9000)), VerdictKind::Match);
    let build_sides = |totals: [u64; 3]| {
        [0, 1, 2].map(|side| build_outcome(ORDER_IDS[side], 10 * side, totals[side]))
    };
    measure("generated identifier and time", build_sides([9000; 3]), VerdictKind::Match);
    measure("wrong total", build_sides([9000, 9000, 8750]), VerdictKind::Mismatch);
}
