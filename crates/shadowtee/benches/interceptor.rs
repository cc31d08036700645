//! The CPU time of one answered call on kept-alive connections, in a real sandbox.
//!
//! Run `cargo bench -p shadowtee --bench interceptor [-- CASE_FILTER]`. The client is curl, whose time
//! is excluded. The last line of output is JSON.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

use std::time::{Duration, Instant};

use shadowtee_capture::*;
use shadowtee_config::EgressConfig;
use shadowtee_interceptor::{InterceptorEvent, InterceptorEvents, find_recording};
use shadowtee_sandbox::{ProcessSpec, Sandbox, SandboxSpec};

const CALL_COUNT: usize = 20_000;
const REPEAT_COUNT: usize = 5;
const REQUEST_HEADERS: [&str; 5] = [
    "authorization: Bearer sk_test_0123456789abcdefghijklmn",
    "baggage: shadowtee=07070707070707070707070707070707-12",
    "content-type: application/json",
    "idempotency-key: 5b0e2f0e-6f0c-4a3b-9d55-0c1d2e3f4a5b",
    "traceparent: 00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01",
];
/// `(name, scheme, curl's options)`
const CASES: [(&str, &str, &str); 6] = [
    ("http1_serial", "http", "--http1.1"),
    ("http1_tls_serial", "https", "--http1.1"),
    ("http2_tls_serial", "https", "--http2"),
    ("http1_16_connections", "http", "--http1.1 --parallel --parallel-immediate --parallel-max 16"),
    (
        "http1_tls_16_connections",
        "https",
        "--http1.1 --parallel --parallel-immediate --parallel-max 16",
    ),
    ("http2_tls_16_streams", "https", "--http2 --parallel --parallel-max 16"),
];

fn build_body(field_count: usize) -> String {
    let fields: Vec<_> =
        (0..field_count).map(|index| format!("\"field_{index}\":\"value_{index:010}\"")).collect();
    format!("{{{}}}", fields.join(","))
}

/// A request's three calls, of which one is on the route that the client calls.
fn build_recordings(scheme: Scheme) -> [Capture; 3] {
    ["/v1/customers", "/v1/refunds", "/v1/charges"].map(|route| {
        let request = Request {
            method: "POST".into(),
            scheme,
            authority: "pay.test".into(),
            target: route.into(),
            body: build_body(10).into(),
            ..Request::default()
        };
        let headers =
            (0..8).map(|index| (format!("x-field-{index}"), "0123456789abcdef")).collect();
        let response =
            Response { status: 200, headers, body: build_body(34).into(), ..Response::default() };
        let (id, slot) = (CaptureId::default(), Slot::default());
        Capture {
            header: RecordHeader {
                timestamp: Timestamp(0),
                clock_error_us: 0,
                id,
                slot,
                kind: CaptureKind::Call { parent: id },
            },
            route: route.into(),
            latency: Duration::ZERO,
            exchange: Exchange { request, outcome: Outcome::Response(response) },
        }
    })
}

/// Returns the CPU time of a process's main thread, in microseconds.
fn read_cpu_time(pid: u32) -> f64 {
    let statistics = std::fs::read_to_string(format!("/proc/{pid}/schedstat")).unwrap();
    statistics.split(' ').next().unwrap().parse::<f64>().unwrap() / 1000.0
}

async fn run_calls(sandbox: &Sandbox, events: &mut InterceptorEvents, scheme: &str, options: &str) {
    let recordings = build_recordings(if scheme == "https" { Scheme::Https } else { Scheme::Http });
    let headers: String = REQUEST_HEADERS.map(|header| format!(" -H '{header}'")).concat();
    let url = format!("{scheme}://pay.test/v1/charges?index=[1-{CALL_COUNT}]");
    let curl = format!(
        "curl --no-progress-meter --fail {options}{headers} -d '{}' '{url}'",
        build_body(10)
    );
    let script = format!("test $({curl} | wc -c) = {}", CALL_COUNT * build_body(34).len());
    let spec =
        ProcessSpec { command: vec!["sh".into(), "-c".into(), script], ..ProcessSpec::default() };
    let mut client = sandbox.spawn_process(spec).await.unwrap();
    for _ in 0..CALL_COUNT {
        let call = loop {
            match events.receive().await {
                Some(InterceptorEvent::Call(call)) => break call,
                // The self-check sends some.
                Some(InterceptorEvent::PacketRefused(_)) => {}
                event => panic!("expected a call, not {event:?}"),
            }
        };
        let index = find_recording(
            &call.request,
            recordings.iter().map(|recording| (recording, false)),
            &mut Default::default(),
        );
        let recording = &recordings[index.unwrap()];
        call.responder.answer(recording.header.id, &recording.exchange.outcome, Duration::ZERO);
    }
    assert!(client.wait().await.unwrap().success(), "the client did not get every answer");
}

async fn run_benchmark() {
    let origins = vec!["http://pay.test".into(), "https://pay.test".into()];
    let spec = SandboxSpec {
        helper_program: env!("CARGO_BIN_EXE_shadowtee").into(),
        egress: EgressConfig { origins, ..EgressConfig::default() },
        ..SandboxSpec::default()
    };
    let start_time = Instant::now();
    let (sandbox, mut events) = Sandbox::create(spec).await.unwrap();
    let mut results = serde_json::json!({"create_sandbox_ms": start_time.elapsed().as_millis()});
    let interceptor = shadowtee_testing::processes::find_process(
        std::process::id(),
        "shadowtee sandbox helper interceptor",
    );
    let pids = [interceptor.unwrap().pid, std::process::id()];
    println!(
        "{:26} {:>11} {:>7} {:>7} {:>7}  (µs of CPU per call)",
        "", "interceptor", "worker", "total", "worst"
    );
    let filter =
        std::env::args().skip(1).find(|argument| argument != "--bench").unwrap_or_default();
    for (name, scheme, options) in CASES.into_iter().filter(|case| case.0.contains(&filter)) {
        let mut samples = Vec::new();
        for _ in 0..REPEAT_COUNT {
            let initial_times = pids.map(read_cpu_time);
            run_calls(&sandbox, &mut events, scheme, options).await;
            let [server_time, worker_time] = [0, 1].map(|index| {
                (read_cpu_time(pids[index]) - initial_times[index]) / CALL_COUNT as f64
            });
            samples.push((server_time + worker_time, server_time, worker_time));
        }
        samples.sort_by(|left, right| left.0.total_cmp(&right.0));
        let ((total, server_time, worker_time), worst) =
            (samples[REPEAT_COUNT / 2], samples[REPEAT_COUNT - 1].0);
        println!("{name:26} {server_time:11.1} {worker_time:7.1} {total:7.1} {worst:7.1}");
        results[format!("{name}_cpu_us")] = total.round().into();
    }
    println!("{results}");
}

fn main() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::spawn(run_benchmark()).await.unwrap() });
}
