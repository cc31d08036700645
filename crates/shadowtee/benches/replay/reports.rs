//! Times the commands and pages that read captures and verdicts, in a real cluster.
//!
//! Run 1 is a real replay. Each later run has its verdicts, and as many synthetic ones as its size
//! needs, which a client with a worker's role commits to the log.

use std::process::Stdio;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::{Value, json};
use shadowtee_capture::{CaptureId, ProducerId, RunId, SessionId, SlotRange, Timestamp};
use shadowtee_config::Config;
use shadowtee_log::{Commit, CommitOutcome, LogClient, PartitionId};
use shadowtee_rpc::{Role, Transport};
use shadowtee_verdict::*;

use crate::cluster::{Cluster, build_command};

const COMMIT_LENGTH: u64 = 10_000;
const ROUTE_COUNT: u64 = 1000;
const FIELD_COUNT: u64 = 4;
const MISMATCH_RATIO: f64 = 0.01;
/// Spreads the bits of a session's number, so that its identifier does not compress.
const SESSION_MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
const REPEAT_COUNT: usize = 3;

/// Measures run 1, whose traffic has been sent, and one run of each of `verdict_counts`.
pub fn measure_reports(cluster: &mut Cluster, verdict_counts: &[u64]) -> Value {
    cluster.start_worker("first");
    cluster.read_output(&["run", "stop", "--wait"]);
    cluster.stop_process("first", Signal::TERM);
    let report = cluster.read_json(&["report"]);
    // By default the export ends at the present, and so waits for `closing_lag`.
    let export_arguments = ["capture", "export", "--to", report["run"]["end"].as_str().unwrap()];
    let mut results = json!({
        "request_count": report["ledger"]["compared"],
        "capture export": measure_command(cluster, &export_arguments),
        "report --format jsonl": measure_command(cluster, &["report", "--format", "jsonl"]),
    });
    eprintln!("{results}");
    let config = Config::load(&cluster.path().join("shadowtee.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for &verdict_count in verdict_counts {
        let id = cluster.read_json(&["run", "start", "--range-of", "1"])["id"].clone();
        let run = serde_json::from_value(id).unwrap();
        runtime.block_on(commit_verdicts(&config, run, verdict_count));
        let result = measure_run(cluster, &config, run);
        eprintln!("{verdict_count} verdicts: {result}");
        results[verdict_count.to_string()] = result;
    }
    results
}

fn measure_run(cluster: &Cluster, config: &Config, run: RunId) -> Value {
    let mut results = json!({ "verdicts": cluster.read_json(&["report"])["verdicts"] });
    for format in ["text", "json", "junit", "html"] {
        results[format] = measure_command(cluster, &["report", "--format", format]);
    }
    results["jsonl --verdicts-only"] =
        measure_command(cluster, &["report", "--format", "jsonl", "--verdicts-only"]);
    let origin = format!("http://{}", config.controllers["only"].ui_listen.unwrap());
    let token = std::fs::read_to_string(cluster.path().join("credentials/ui-read.token")).unwrap();
    let (overview, milliseconds) = fetch_page(&token, &format!("{origin}/runs/{run}"));
    results["overview page"] = json!({ "ms": milliseconds, "bytes": overview.len() });
    let mut links = overview.split('"').filter(|text| text.contains("/difference?"));
    let link = links.find(|link| link.contains("total_cents")).unwrap().replace("&amp;", "&");
    let (page, milliseconds) = fetch_page(&token, &format!("{origin}{link}"));
    assert!(page.contains("verdict mismatch"), "the session timeline has no verdict: {page}");
    results["difference page"] = json!({ "ms": milliseconds });
    results
}

/// Returns the page, and the time of each request for it.
fn fetch_page(token: &str, url: &str) -> (String, [u128; REPEAT_COUNT]) {
    let mut page = Vec::new();
    let milliseconds = [(); REPEAT_COUNT].map(|()| {
        let started_at = Instant::now();
        let arguments =
            ["--silent", "--fail", "--noproxy", "*", "--oauth2-bearer", token.trim(), url];
        let output = build_command("curl").args(arguments).output().unwrap();
        assert!(output.status.success(), "GET {url} failed: {}", output.status);
        page = output.stdout;
        started_at.elapsed().as_millis()
    });
    (String::from_utf8(page).unwrap(), milliseconds)
}

/// Returns the wall time, peak memory and output size of a command. A short one is repeated.
fn measure_command(cluster: &Cluster, arguments: &[&str]) -> Value {
    let (mut milliseconds, mut peak_bytes, mut byte_count) = (Vec::new(), 0, 0);
    while milliseconds.len() < REPEAT_COUNT && milliseconds.iter().sum::<u128>() < 20_000 {
        let mut command = build_command("/usr/bin/time");
        command.args(["--format=%M", env!("CARGO_BIN_EXE_shadowtee")]).args(arguments);
        command.current_dir(cluster.path()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let started_at = Instant::now();
        let mut child = command.spawn().unwrap();
        byte_count = std::io::copy(child.stdout.as_mut().unwrap(), &mut std::io::sink()).unwrap();
        let output = child.wait_with_output().unwrap();
        milliseconds.push(started_at.elapsed().as_millis());
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{arguments:?}: {stderr}");
        peak_bytes = peak_bytes.max(stderr.trim().parse::<u64>().unwrap() << 10);
    }
    json!({ "ms": milliseconds, "peak_mib": peak_bytes >> 20, "bytes": byte_count })
}

async fn commit_verdicts(config: &Config, run: RunId, verdict_count: u64) {
    let transport = Transport::new(Role::Worker, config.cluster.credentials_directory.as_deref());
    let log = LogClient::new(&transport.unwrap(), config);
    let (mut real_verdicts, mut next_page) = (Vec::new(), Some(Default::default()));
    while let Some(token) = next_page {
        let page = log.read_verdicts(RunId(1), token).await.unwrap();
        real_verdicts.extend(page.verdicts);
        next_page = page.next_page;
    }
    let mut real_verdicts = real_verdicts.into_iter().peekable();
    let partition = PartitionId { run, slots: SlotRange::ALL };
    let mut state = loop {
        match log.get_partition(partition).await.unwrap() {
            Some(state) => break state,
            None => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    };
    let commit_count = verdict_count.div_ceil(COMMIT_LENGTH);
    let duration = state.end.unwrap().duration_since(state.cursor).as_nanos() as u64;
    let get_cursor =
        |index: u64| state.cursor + Duration::from_nanos(duration * index / commit_count);
    let (mut random, mut committed_count) = (SmallRng::seed_from_u64(1), 0);
    for index in 0..commit_count {
        let (previous_cursor, cursor) = (get_cursor(index), get_cursor(index + 1));
        let real = std::iter::from_fn(|| real_verdicts.next_if(|next| next.timestamp <= cursor));
        let mut comparisons: Vec<_> = real.map(Comparison::from).collect();
        committed_count += comparisons.len() as u64;
        while committed_count < (index + 1) * COMMIT_LENGTH {
            let timestamp =
                cursor - Duration::from_nanos(random.random_range(0..duration / commit_count));
            comparisons.push(build_comparison(&mut random, committed_count, timestamp));
            committed_count += 1;
        }
        let mut summary = RunSummary::default();
        comparisons.iter().for_each(|comparison| summary.add(comparison));
        let verdicts = comparisons.into_iter().map(|comparison| comparison.verdict).collect();
        let (epoch, drops) = (state.epoch, Default::default());
        let mut commit = Commit {
            partition,
            epoch,
            previous_cursor,
            cursor,
            verdicts,
            attachments: Vec::new(),
            summary,
            drops,
        };
        let mut outcome = log.commit(&commit).await.unwrap();
        // The controller assigns the partition to the stopped worker until that times out.
        while let CommitOutcome::Fenced(epoch) = outcome {
            (state.epoch, commit.epoch) = (epoch, epoch);
            outcome = log.commit(&commit).await.unwrap();
        }
        assert_eq!(outcome, CommitOutcome::Committed);
    }
}

/// The frequency of a route is inverse to its rank.
fn build_comparison(random: &mut SmallRng, sequence: u64, timestamp: Timestamp) -> Comparison {
    let mut draw_ratio = || random.random::<f64>();
    let route = format!("GET /resource-{}/{{id}}", (ROUTE_COUNT as f64).powf(draw_ratio()) as u64);
    let is_mismatch = draw_ratio() < MISMATCH_RATIO;
    let latency = Duration::from_secs_f64(0.001 * 1000_f64.powf(draw_ratio()));
    let difference = is_mismatch.then(|| Difference {
        channel: Channel::Response,
        field: format!("body.field_{}", sequence % FIELD_COUNT),
        kind: DifferenceKind::Changed,
        disposition: Disposition::Regression,
        cause: None,
        production: Some(sequence.to_string()),
        control: Some(sequence.to_string()),
        candidate: Some((sequence + 1).to_string()),
    });
    let verdict = Verdict {
        capture_id: CaptureId::new(ProducerId([1; 8]), sequence),
        session: SessionId(
            u128::from(sequence / 10).wrapping_mul(SESSION_MULTIPLIER).to_le_bytes(),
        ),
        timestamp,
        route,
        kind: if is_mismatch { VerdictKind::Mismatch } else { VerdictKind::Match },
        differences: Vec::from_iter(difference),
    };
    let measurement = Some(Measurement { latency, is_error: false });
    Comparison {
        production: measurement,
        control: measurement,
        candidate: measurement,
        ..verdict.into()
    }
}
