//! Measures a real worker: compared requests per second of its CPU and its interceptors', and with
//! `--memory` its memory per live session. `--reports` times the readers of its results instead.
//! The last line of the output is JSON.
//!
//!     cargo bench -p shadowtee --bench replay -- [--memory | --reports N...] [--session-count N]

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

#[allow(dead_code)]
#[path = "../../tests/replay/cluster.rs"]
mod cluster;
mod reports;
mod workload;

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use clap::Parser;
use rustix::process::Signal;
use serde_json::{Value, json};
use shadowtee_testing::allocate_address;

use crate::cluster::{Cluster, build_command, find_processes, wait_until};
use crate::workload::{POLICY, Traffic};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How often a long replay prints the cluster's status, which has the reason if it cannot start.
const STATUS_INTERVAL: Duration = Duration::from_mins(1);
const MEMORY_BATCH_COUNT: u64 = 500_000;
const SESSION_LIFETIME: Duration = Duration::from_hours(2);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40_000)]
    session_count: u64,
    /// The rate at which the traffic is captured.
    #[arg(long, default_value_t = 10_000.0)]
    request_rate: f64,
    /// With 1, every request is in one session.
    #[arg(long, default_value_t = 100_000)]
    customer_count: u64,
    /// The items in each response, of about 65 bytes each.
    #[arg(long, default_value_t = 12)]
    item_count: u64,
    /// The items in each request, in its call and in the provider's answer.
    #[arg(long, default_value_t = 0)]
    request_item_count: u64,
    /// Makes the candidate equal to the control, so that no request is a suspect.
    #[arg(long)]
    correct_candidate: bool,
    /// A further line of the configuration, such as "replay.concurrency = 8".
    #[arg(long = "setting", value_name = "LINE")]
    settings: Vec<String>,
    #[arg(long, default_value_t = 3)]
    repeat_count: usize,
    /// Keeps every session live, and reports memory instead of speed.
    #[arg(long)]
    memory: bool,
    /// Times reports, pages and exports over runs with these numbers of verdicts.
    #[arg(long, num_args = 1.., value_name = "VERDICT_COUNT")]
    reports: Vec<u64>,
    /// Other `shadowtee` binaries whose workers are measured in turn with this one.
    #[arg(long)]
    baseline: Vec<String>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
    #[arg(long, hide = true, num_args = 4)]
    serve: Vec<String>,
}

fn main() {
    let arguments = Arguments::parse();
    if !arguments.serve.is_empty() {
        return workload::serve(&arguments.serve);
    }
    let mut cluster = start_cluster(&arguments);
    let traffic = Traffic {
        first_session: 0,
        session_count: arguments.session_count,
        request_rate: arguments.request_rate,
        customer_count: arguments.customer_count,
        item_count: arguments.item_count,
        request_item_count: arguments.request_item_count,
        is_one_request_per_session: arguments.memory,
    };
    if arguments.memory {
        return println!("{}", measure_memory(&mut cluster, traffic));
    }
    cluster.read_output(&["run", "start"]);
    let wrong_count = traffic.send(cluster.gateway);
    let wrong_count = if arguments.correct_candidate { 0 } else { wrong_count };
    if !arguments.reports.is_empty() {
        return println!("{}", reports::measure_reports(&mut cluster, &arguments.reports));
    }
    cluster.read_output(&["run", "stop"]);
    cluster.read_output(&["run", "stop", "--cancel"]);

    let request_count = traffic.session_count * traffic.get_requests_per_session();
    let expected_verdicts =
        json!({ "match": request_count - wrong_count, "mismatch": wrong_count, "inconclusive": 0 });
    let mut rates = Vec::new();
    let own_program = env!("CARGO_BIN_EXE_shadowtee").to_owned();
    for _ in 0..arguments.repeat_count {
        for program in arguments.baseline.iter().chain([&own_program]) {
            let result = measure_speed(&mut cluster, program);
            eprintln!("{program}: {result}");
            assert_eq!(
                result["verdicts"],
                expected_verdicts,
                "{}",
                cluster.read_output(&["ledger"])
            );
            if *program == own_program {
                let rate = result["compared_per_core_second"].as_u64().unwrap();
                rates.push(rate);
            }
        }
    }
    rates.sort_unstable();
    println!("{}", json!({ "compared_per_core_second": rates[rates.len() / 2], "runs": rates }));
}

fn start_cluster(arguments: &Arguments) -> Cluster {
    let mut cluster = Cluster::create();
    let program = std::env::current_exe().unwrap().display().to_string();
    let (service, provider) = (allocate_address(), allocate_address());
    let provider_url = format!("http://{}", cluster.recorder);
    for (name, address) in [("production", service), ("provider", provider)] {
        let arguments = ["--serve", &address.to_string(), &provider_url, "100000", "correct"];
        cluster.spawn(name, build_command(&program).args(arguments));
        wait_until(|| TcpStream::connect(address).map_err(|error| error.to_string()));
    }
    let candidate = if arguments.correct_candidate { "correct" } else { "faulty" };
    let mut settings = format!(
        "cluster.shard_count = 1
         capture.session_key.cookie = 'sid'
         storage.closing_lag = '5s'
         replay.candidate = '{candidate}'
         replay.control = 'correct'
         replay.idle_timeout = '{SESSION_LIFETIME:?}'
         replay.max_age = '{SESSION_LIFETIME:?}'\n",
    );
    settings.extend(arguments.settings.iter().map(|line| format!("{line}\n")));
    if !arguments.reports.is_empty() {
        settings += "cluster.credentials_directory = 'credentials'\n";
        settings += &format!("controller.only.ui_listen = '{}'\n", allocate_address());
    }
    for variant in ["correct", "faulty"] {
        settings += &format!(
            "[service.{variant}]
             command = ['{program}', '--serve', '127.0.0.1:8080', '{provider_url}', '900000000', '{variant}']
             mounts = ['{program}']
             port = 8080\n"
        );
    }
    cluster.start(service, provider, &settings, POLICY);
    cluster
}

/// Returns the user and system time of a process, without that of its children.
fn read_cpu_seconds(process_id: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let fields = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    Some(fields.filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / 100.0)
}

/// Returns a field of `/proc/PID/status` in bytes.
fn read_memory_bytes(process_id: u32, field: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() << 10
}

fn measure_speed(cluster: &mut Cluster, program: &str) -> Value {
    let worker_id = cluster.start_worker_program(program, "first");
    cluster.read_output(&["run", "start", "--range-of", "1", "--control", "correct"]);
    let started_at = Instant::now();
    let (mut interceptor_seconds, mut status_printed_at) = (BTreeMap::new(), started_at);
    // The interceptors end with the run, so their time is sampled while it lasts.
    while cluster.read_json(&["run", "list"]).to_string().contains("running") {
        for id in find_processes(worker_id, "interceptor").iter().map(|process| process.pid) {
            interceptor_seconds.extend(read_cpu_seconds(id).map(|seconds| (id, seconds)));
        }
        if status_printed_at.elapsed() >= STATUS_INTERVAL {
            status_printed_at = Instant::now();
            let mut command = build_command(env!("CARGO_BIN_EXE_shadowtee"));
            let output = command.arg("status").current_dir(cluster.path()).output().unwrap();
            eprintln!("{}", String::from_utf8_lossy(&output.stdout));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    let (elapsed, worker_seconds) = (started_at.elapsed(), read_cpu_seconds(worker_id).unwrap());
    let peak_bytes = read_memory_bytes(worker_id, "VmHWM");
    cluster.stop_process("first", Signal::TERM);
    let report = cluster.read_json(&["report"]);
    let compared_count = report["ledger"]["compared"].as_f64().unwrap();
    let interceptor_seconds: f64 = interceptor_seconds.values().sum();
    let to_microseconds = |seconds: f64| (seconds * 1e7 / compared_count).round() / 10.0;
    json!({
        "compared_per_core_second": (compared_count / (worker_seconds + interceptor_seconds)) as u64,
        "worker_us": to_microseconds(worker_seconds),
        "interceptor_us": to_microseconds(interceptor_seconds),
        "elapsed_seconds": (elapsed.as_secs_f64() * 10.0).round() / 10.0,
        "worker_peak_mib": peak_bytes >> 20,
        "verdicts": report["verdicts"],
    })
}

fn measure_memory(cluster: &mut Cluster, traffic: Traffic) -> Value {
    let worker_id = cluster.start_worker("first");
    let started_at = Instant::now();
    cluster.read_output(&["run", "start"]);
    // Sending in batches keeps the worker from shedding, and replaces the copies that were dropped.
    let (mut first_session, mut session_count, mut report) = (0, 0, Value::Null);
    while session_count < traffic.session_count {
        let batch_count = MEMORY_BATCH_COUNT.min(traffic.session_count - session_count);
        Traffic { first_session, session_count: batch_count, ..traffic }.send(cluster.gateway);
        first_session += batch_count;
        let is_settled = |ledger: &Value| {
            ledger["copied"] == first_session && ledger["pending"] == 0 && ledger["in_flight"] == 0
        };
        while !is_settled(&report["ledger"]) {
            std::thread::sleep(POLL_INTERVAL);
            report = cluster.read_json(&["report"]);
        }
        session_count = report["ledger"]["compared"].as_u64().unwrap();
        eprintln!("{}", report["ledger"]);
    }
    assert!(started_at.elapsed() < SESSION_LIFETIME, "the first sessions have ended");
    let worker_bytes = read_memory_bytes(worker_id, "VmRSS");
    json!({
        "live_session_count": session_count,
        "worker_mib": worker_bytes >> 20,
        "worker_peak_mib": read_memory_bytes(worker_id, "VmHWM") >> 20,
        "worker_bytes_per_session": worker_bytes / session_count,
        "log_mib": read_memory_bytes(find_processes(cluster.get_process_id("up"), " log ")[0].pid, "VmRSS") >> 20,
        "verdicts": report["verdicts"],
    })
}
