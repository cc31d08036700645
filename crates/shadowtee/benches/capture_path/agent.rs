//! One agent, fed by a tee in this process with captures that never repeat.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use shadowtee_capture::{Exchange, Headers, Record, Timestamp};
use shadowtee_log::TimeRange;
use shadowtee_tee::{Direction, RequestHead, Tee};

use crate::cluster::Cluster;
use crate::corpus::generate_capture;
use crate::process::{read_cpu_us, read_memory_mib, round};
use crate::{Options, create_trained_masker};

/// The record's header, its index row and its key.
const RECORD_OVERHEAD_BYTES: usize = 53 + 24 + 8;

fn list_headers(headers: &Headers) -> std::vec::IntoIter<(&[u8], &[u8])> {
    headers.iter().map(|(name, value)| (name.as_bytes(), value)).collect::<Vec<_>>().into_iter()
}

fn copy_exchange(tee: &Tee, exchange: &Exchange) {
    let (request, response) = (&exchange.request, exchange.outcome.response().unwrap());
    let head = RequestHead {
        method: request.method.as_bytes(),
        scheme: request.scheme,
        authority: request.authority.as_bytes(),
        target: request.target.as_bytes(),
        headers: list_headers(&request.headers),
        is_upgrade: false,
    };
    let mut copy = tee.start_copy(Direction::Inbound, head);
    copy.push_request_body(&request.body);
    copy.end_request();
    copy.set_response_head(response.status, list_headers(&response.headers));
    copy.push_response_body(&response.body);
    copy.end_response();
}

/// Copies requests through each of `tees` in turn, and returns their number.
pub fn generate_load(tees: &[Tee], rate: u64, is_stopped: &AtomicBool) -> u64 {
    let (start, mut random, mut request_count) = (Instant::now(), StdRng::seed_from_u64(2), 0);
    while !is_stopped.load(Relaxed) {
        if request_count as f64 > start.elapsed().as_secs_f64() * rate as f64 {
            std::thread::sleep(Duration::from_micros(500));
            continue;
        }
        let tee = &tees[request_count as usize % tees.len()];
        copy_exchange(tee, &generate_capture(&mut random).exchange);
        request_count += 1;
    }
    request_count
}

/// Returns the CPU time of masking and compression alone, in a hot loop: the agent's lower bound.
fn measure_masker_us(cluster: &Cluster) -> f64 {
    let (mut masker, mut random) = (create_trained_masker(cluster), StdRng::seed_from_u64(4));
    let captures: Vec<_> = (0..20_000).map(|_| generate_capture(&mut random)).collect();
    let read_thread_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_thread_time();
    for capture in &captures {
        std::hint::black_box(masker.mask_capture(capture, Timestamp(0)).unwrap());
    }
    (read_thread_time() - start).as_secs_f64() * 1e6 / captures.len() as f64
}

pub async fn measure_agent(cluster: &mut Cluster, options: &Options) -> Value {
    let rate = options.rate.unwrap_or(1333);
    let tee = cluster.start_host("agent-1").await;
    let is_stopped = Arc::new(AtomicBool::new(false));
    let (load_tee, load_is_stopped) = (tee.clone(), is_stopped.clone());
    let load = std::thread::spawn(move || generate_load(&[load_tee], rate, &load_is_stopped));

    // The steady state begins when the agent has a dictionary.
    let mut reader = cluster.log.create_merged_reader(TimeRange::ALL);
    let stored_sizes = loop {
        let mut records = reader.read_records().await.unwrap().unwrap();
        records.retain(|record| record.get_dictionary_id().is_some());
        if records.len() >= 20 {
            let get_size = |record: &Record| RECORD_OVERHEAD_BYTES + record.payload.len();
            break records.iter().map(get_size).collect::<Vec<_>>();
        }
    };
    let process_id = cluster.get_process_id("agent-1");
    let read_totals = || (read_cpu_us(process_id), tee.read_counters().inbound.copied);
    let (start_cpu_us, start_count) = read_totals();
    options.wait_and_inject_fault(cluster).await;
    let (end_cpu_us, end_count) = read_totals();

    is_stopped.store(true, Relaxed);
    let ledger = cluster.wait_for_requests(load.join().unwrap()).await.cluster;
    json!({
        "masker_cpu_us_per_capture": round(measure_masker_us(cluster)),
        "agent_captures_per_second": (end_count - start_count) / options.seconds,
        "agent_cpu_us_per_capture": round((end_cpu_us - start_cpu_us) / (end_count - start_count) as f64),
        "stored_bytes_per_capture": stored_sizes.iter().sum::<usize>() / stored_sizes.len(),
        "agent_peak_resident_mib": read_memory_mib(process_id, "VmHWM"),
        "agent_heap_mib": read_memory_mib(process_id, "RssAnon"),
        "agent_copied": ledger.copied,
        "agent_dropped": ledger.dropped,
    })
}
