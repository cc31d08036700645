//! Three log nodes under simulated agents that batch as real ones do: one append in flight per
//! shard, every 500 ms, with a report every second. Every capture starts a new session.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, join3};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use shadowtee_capture::{
    CaptureId, CaptureKind, Headers, Outcome, ProducerId, RecordHeader, Response, SessionId,
    ShardId, Slot, SlotRange, Timestamp,
};
use shadowtee_log::{
    AppendHeader, ClockEstimate, LogClient, ProducerReport, Stamp, TimeRange, encode_record,
};
use shadowtee_masking::MaskedCapture;
use shadowtee_rpc::Role;
use shadowtee_tee::read_monotonic_clock;
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Cluster, LOG_NODES, create_client};
use crate::corpus::generate_capture;
use crate::process::{read_cpu_us, read_memory_mib, round};
use crate::{Options, create_trained_masker};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_BATCH_BYTES: usize = 1 << 20;
const PAYLOAD_COUNT: usize = 4096;
const MAX_PAYLOAD_BYTES: usize = 16 << 20;
const LOOKUP_COUNT: usize = 2048;
const MEMORY_SAMPLE_COUNT: u32 = 10;

/// What all simulated agents share.
struct Load {
    payloads: Vec<MaskedCapture>,
    clock: ClockEstimate,
    start: Instant,
    duration: Duration,
    flush_interval: Duration,
    /// The records of one producer for one shard.
    record_count: u64,
}

/// With `body_bytes`, each capture is a request with a random body, of about that size when stored.
fn build_payloads(cluster: &Cluster, body_bytes: Option<usize>) -> Vec<MaskedCapture> {
    let (mut masker, mut random) = (create_trained_masker(cluster), StdRng::seed_from_u64(4));
    let build_payload = |_| {
        let mut capture = generate_capture(&mut random);
        if let Some(body_bytes) = body_bytes {
            // A letter or digit has three quarters of a byte of entropy.
            let mut build_word = |_| Alphanumeric.sample_string(&mut random, 32);
            let words: Vec<_> = (0..body_bytes.div_ceil(24)).map(&mut build_word).collect();
            let (request_words, response_words) = words.split_at(words.len() / 2);
            let [request_body, response_body] = [request_words, response_words]
                .map(|words| json!(words.join(" ")).to_string().into());
            let headers = Headers::from_iter([("content-type", "application/json")]);
            capture.exchange.request.headers = headers.clone();
            capture.exchange.request.body = request_body;
            capture.exchange.outcome = Outcome::Response(Response {
                status: 200,
                headers,
                body: response_body,
                ..Response::default()
            });
        }
        masker.mask_capture(&capture, Timestamp(0)).unwrap()
    };
    let count = (MAX_PAYLOAD_BYTES / body_bytes.unwrap_or(1)).clamp(1, PAYLOAD_COUNT);
    (0..count).map(build_payload).collect()
}

/// Sends one producer's records for one shard. Returns each append's latency from its due time.
async fn send_records(
    load: Arc<Load>,
    log: LogClient,
    producer_index: u64,
    shard: ShardId,
) -> Vec<Duration> {
    let producer = ProducerId(producer_index.to_be_bytes());
    let (slots, shard_count) = (
        log.get_slot_table().initial_map().get_slots(shard),
        log.get_slot_table().initial_map().shard_count,
    );
    let start =
        load.start + load.flush_interval.mul_f64(StdRng::seed_from_u64(producer_index).random());
    let mut random = StdRng::seed_from_u64(producer_index << 16 | u64::from(shard.0));
    let stamp =
        Stamp { fingerprint: load.payloads[0].fingerprint(), timeline: load.clock.timeline() };
    let (mut sent_count, mut due_at, mut latencies) = (0, start, Vec::new());
    let mut reported_at = None::<Instant>;
    while sent_count < load.record_count {
        due_at += load.flush_interval;
        sleep_until(due_at).await;
        let progress = start.elapsed().div_duration_f64(load.duration).min(1.0);
        let copied_count = (progress * load.record_count as f64) as u64;
        let mut end_sequence = copied_count;
        let (now, mut batch) = (load.clock.convert(read_monotonic_clock()), Vec::new());
        for sequence in sent_count..copied_count {
            let offset = load.duration.mul_f64(sequence as f64 / load.record_count as f64);
            let slot = Slot::from_hash(random.random_range(slots.start..slots.end).into());
            let mut capture = load.payloads[random.random_range(0..load.payloads.len())].clone();
            capture.set_header(RecordHeader {
                timestamp: now - (start + offset).elapsed(),
                clock_error_us: 100,
                id: CaptureId::new(producer, sequence << 16 | u64::from(shard.0)),
                slot,
                kind: CaptureKind::Inbound { session: SessionId(random.random()), call_slot: slot },
            });
            encode_record(&capture, &mut batch);
            if batch.len() >= MAX_BATCH_BYTES {
                end_sequence = sequence + 1;
                break;
            }
        }
        let is_report_due = reported_at.is_none_or(|at| due_at - at >= REPORT_INTERVAL);
        let report = (is_report_due || end_sequence == load.record_count).then(|| {
            reported_at = Some(due_at);
            ProducerReport {
                version: 1 + copied_count,
                node_name: format!("agent-{producer_index}"),
                copied: copied_count * u64::from(shard_count),
                enqueued: vec![copied_count; shard_count.into()],
                ..ProducerReport::default()
            }
        });
        let (first_sequence, inbound_sequence) = (sent_count, end_sequence);
        let header = AppendHeader {
            producer,
            stamp,
            first_sequence,
            inbound_sequence,
            complete_through: now,
            report,
            ..AppendHeader::default()
        };
        sent_count = log.append(shard, header, batch.into()).await.unwrap().next_sequence;
        latencies.push(due_at.elapsed());
    }
    latencies
}

/// Reads `slots` until all partitions together have read `total_count` records.
async fn follow_partition(
    log: LogClient,
    slots: SlotRange,
    total_count: u64,
    count: Arc<AtomicU64>,
) {
    let mut reader = log.create_reader(slots, TimeRange::ALL);
    while count.load(Relaxed) < total_count {
        count.fetch_add(reader.read_chunk().await.unwrap().records.len() as u64, Relaxed);
    }
}

pub async fn measure_log(cluster: &Cluster, options: &Options) -> Value {
    let stream_count = options.producer_count * u64::from(options.shard_count);
    let record_count = options.rate.unwrap_or(300_000) * options.seconds / stream_count;
    let create_agent_client =
        |_| create_client(&cluster.config, Role::Agent).with_timeout(Duration::from_secs(60));
    let clients: Vec<_> = (0..options.producer_count).map(create_agent_client).collect();
    let clock = clients[0].measure_clock(ShardId(0), None, Duration::ZERO).await.unwrap();
    // Opens the connections, and finds the leaders.
    join_all(clients.iter().map(async |log| {
        for shard in log.get_slot_table().shards() {
            log.append(shard, AppendHeader::default(), Default::default()).await.unwrap();
        }
    }))
    .await;
    let load = Arc::new(Load {
        payloads: build_payloads(cluster, options.capture_bytes),
        clock,
        start: Instant::now(),
        duration: Duration::from_secs(options.seconds),
        flush_interval: Duration::from_millis(options.flush_ms),
        record_count,
    });

    let process_ids = LOG_NODES.map(|name| cluster.get_process_id(name));
    let read_total_cpu_us = || process_ids.map(read_cpu_us).iter().sum::<f64>();
    let start_cpu_us = read_total_cpu_us();
    let (mut tasks, followed_count) = (Vec::new(), Arc::new(AtomicU64::new(0)));
    for (producer_index, log) in (1..).zip(&clients) {
        let spawn =
            |shard| tokio::spawn(send_records(load.clone(), log.clone(), producer_index, shard));
        tasks.extend(log.get_slot_table().shards().map(spawn));
    }
    let shard_map = cluster.log.get_slot_table().initial_map();
    let partitions = shard_map
        .shards()
        .flat_map(|shard| shard_map.get_slots(shard).split(options.partition_count));
    let follow = |slots| {
        tokio::spawn(follow_partition(
            cluster.log.clone(),
            slots,
            record_count * stream_count,
            followed_count.clone(),
        ))
    };
    let followers: Vec<_> = partitions.map(follow).collect();
    let sample_memory = async {
        let mut samples = Vec::new();
        for index in 1..=MEMORY_SAMPLE_COUNT {
            sleep_until(load.start + load.duration * index / MEMORY_SAMPLE_COUNT).await;
            samples.extend(process_ids.map(|id| read_memory_mib(id, "RssAnon")).into_iter().max());
        }
        samples
    };
    let (results, (), heap_mib) =
        join3(join_all(tasks), options.wait_and_inject_fault(cluster), sample_memory).await;
    // The last producer starts up to one flush interval late.
    let elapsed = (load.start.elapsed() - load.flush_interval).max(load.duration);
    let mut latencies: Vec<_> = results.into_iter().flat_map(Result::unwrap).collect();
    latencies.sort();
    let get_latency_ms = |quantile: f64| {
        round(latencies[((latencies.len() - 1) as f64 * quantile) as usize].as_secs_f64() * 1e3)
    };
    let capture_count = record_count * stream_count;
    let ledger = cluster.wait_for_requests(capture_count).await.cluster;

    // The cost includes closing and indexing, which end one closing lag after the last append.
    let through = cluster.log.get_cluster_time().await.unwrap();
    for shard in cluster.log.get_slot_table().shards() {
        cluster.log.get_context_free_calls(shard, through, 1).await.unwrap();
    }
    join_all(followers).await.into_iter().for_each(Result::unwrap);
    let append_cpu_us = read_total_cpu_us() - start_cpu_us;
    let peak_resident_mib = process_ids.map(|id| read_memory_mib(id, "VmHWM")).into_iter().max();

    let range = TimeRange { through, ..TimeRange::ALL };
    let (read_count, sessions) = read_back(&cluster.log, range, ledger.saved).await;
    assert_eq!(read_count, ledger.saved);
    let read_cpu_us = read_total_cpu_us() - start_cpu_us - append_cpu_us;
    let lookup_start = Instant::now();
    let found = cluster.log.get_session_captures(&sessions, range).await.unwrap();
    assert_eq!(found.records.len(), sessions.len());
    json!({
        "log_saved_per_second": (ledger.saved as f64 / elapsed.as_secs_f64()) as u64,
        "log_cpu_us_per_capture": round(append_cpu_us / capture_count as f64),
        "log_read_cpu_us_per_capture": round(read_cpu_us / read_count as f64),
        "session_lookups_per_second": (sessions.len() as f64 / lookup_start.elapsed().as_secs_f64()) as u64,
        "append_latency_ms": {"p50": get_latency_ms(0.5), "p99": get_latency_ms(0.99), "max": get_latency_ms(1.0)},
        "payload_bytes": load.payloads[0].record().payload.len(),
        "captures_per_append": capture_count / latencies.len() as u64,
        "log_peak_resident_mib": peak_resident_mib,
        "log_heap_mib_over_time": heap_mib,
        "log_saved": ledger.saved,
        "log_dropped": ledger.dropped,
    })
}

/// Returns the number of records in `range`, and an even sample of their sessions.
async fn read_back(log: &LogClient, range: TimeRange, saved: u64) -> (u64, Vec<(Slot, SessionId)>) {
    let (mut reader, mut read_count, mut sessions) =
        (log.create_merged_reader(range), 0, Vec::new());
    while let Some(records) = reader.read_records().await.unwrap() {
        for RecordHeader { slot, kind, .. } in records.iter().map(|record| record.header) {
            read_count += 1;
            if let CaptureKind::Inbound { session, .. } = kind
                && read_count % saved.div_ceil(LOOKUP_COUNT as u64) == 0
            {
                sessions.push((slot, session));
            }
        }
    }
    (read_count, sessions)
}
