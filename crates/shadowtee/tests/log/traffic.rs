//! Numbered requests through tees in this process, and the check of what the log saved.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::JoinHandle;
use std::time::Duration;

use shadowtee_capture::{Capture, CaptureKind, Scheme};
use shadowtee_log::TimeRange;
use shadowtee_tee::{Direction, ExchangeCopy, RequestHead, Tee};
use shadowtee_testing::wait_until_ok;

use crate::cluster::Cluster;

pub const POLICY: &str = "[inbound.'POST /orders/{number}']\nkeep = ['path.number']\n";
pub const SESSION_COUNT: u64 = 49;
/// Every request contains this, and no file of the cluster may.
pub const PLANTED_EMAIL: &str = "morag.planted@example.test";

pub async fn start_cluster(settings: &str) -> Cluster {
    let mut cluster = Cluster::create(settings, POLICY);
    cluster.start().await;
    cluster
}

pub fn build_cookie(number: u64) -> String {
    format!("session=customer{}", number % SESSION_COUNT)
}

fn build_body(number: u64) -> String {
    let get_word =
        |index: u64| format!("{:x}", (number * 20 + index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let note: Vec<_> = (0..20).map(get_word).collect();
    format!(
        r#"{{"customer_email":"{PLANTED_EMAIL}","delivery_instructions":"{}","currency":"GBP"}}"#,
        note.join(" ")
    )
}

pub fn start_copy(
    tee: &Tee,
    direction: Direction,
    target: &str,
    header: (&str, &[u8]),
) -> ExchangeCopy {
    let headers =
        [(&b"content-type"[..], &b"application/json"[..]), (header.0.as_bytes(), header.1)];
    let head = RequestHead {
        method: b"POST",
        scheme: Scheme::Http,
        authority: b"shop.test",
        target: target.as_bytes(),
        headers: headers.into_iter(),
        is_upgrade: false,
    };
    tee.start_copy(direction, head)
}

fn finish_copy(mut copy: ExchangeCopy, body: &str) {
    copy.push_request_body(body.as_bytes());
    copy.end_request();
    copy.set_response_head(200, std::iter::empty());
    copy.end_response();
}

/// Copies request `number`, which makes `call_count` outbound calls.
pub fn copy_request(tee: &Tee, number: u64, call_count: usize) {
    let cookie = build_cookie(number);
    let target = format!("/orders/{number}");
    let copy = start_copy(tee, Direction::Inbound, &target, ("cookie", cookie.as_bytes()));
    for _ in 0..call_count {
        copy_call(tee, "/charges", &copy.build_baggage(std::iter::empty()));
    }
    finish_copy(copy, &build_body(number));
}

/// Copies request 0 with the given JSON bodies.
pub fn copy_exchange(tee: &Tee, request_body: &str, response_body: &str) {
    let mut copy = start_copy(tee, Direction::Inbound, "/orders/0", ("accept", b"*/*"));
    copy.push_request_body(request_body.as_bytes());
    copy.end_request();
    copy.set_response_head(200, [(&b"content-type"[..], &b"application/json"[..])].into_iter());
    copy.push_response_body(response_body.as_bytes());
    copy.end_response();
}

pub fn copy_call(tee: &Tee, target: &str, baggage: &[u8]) {
    finish_copy(start_copy(tee, Direction::Outbound, target, ("baggage", baggage)), "{}");
}

pub fn copy_undeclared_request(tee: &Tee) {
    finish_copy(start_copy(tee, Direction::Inbound, "/admin/7", ("accept", b"*/*")), "{}");
}

/// Copies requests 0, 1, 2... on a thread, in turn through each tee.
pub struct Traffic {
    request_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Traffic {
    /// Sends at most `requests_per_10_ms` every 10 ms. A slow machine sends fewer.
    pub fn start(tees: &[Tee], requests_per_10_ms: u64) -> Self {
        let (request_count, is_stopped) =
            (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let (tees, count, stop) = (tees.to_vec(), request_count.clone(), is_stopped.clone());
        let thread = std::thread::spawn(move || {
            while !stop.load(SeqCst) {
                for _ in 0..requests_per_10_ms {
                    let number = count.fetch_add(1, SeqCst);
                    copy_request(&tees[number as usize % tees.len()], number, 0);
                }
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        Self { request_count, is_stopped, thread }
    }

    /// Waits until `count` more requests were sent, and returns the total.
    pub async fn send_more(&self, count: u64) -> u64 {
        let target = self.request_count.load(SeqCst) + count;
        let has_sent = || self.request_count.load(SeqCst) >= target;
        wait_until_ok(async || has_sent().then_some(target).ok_or("the traffic stopped".into()))
            .await
    }

    /// Waits until `count` more requests were sent, and as many as the total have an outcome.
    pub async fn save_more(&self, cluster: &Cluster, count: u64) {
        let target = self.send_more(count).await;
        cluster
            .wait_for_ledger(|ledger| ledger.cluster.copied - ledger.cluster.in_flight >= target)
            .await;
    }

    /// Returns the number of requests.
    pub fn stop(self) -> u64 {
        self.is_stopped.store(true, SeqCst);
        self.thread.join().unwrap();
        self.request_count.load(SeqCst)
    }
}

/// Returns every retained capture up to the present, in the log's order.
pub async fn read_captures(cluster: &Cluster) -> Vec<Capture> {
    let log = cluster.log.with_timeout(Duration::from_secs(120));
    let through = log.get_cluster_time().await.unwrap();
    let mut reader = log.create_merged_reader(TimeRange { through, ..TimeRange::ALL });
    let (mut decoder, mut captures) = (log.create_decoder().unwrap(), Vec::new());
    while let Some(records) = reader.read_records().await.unwrap() {
        captures.extend(records.iter().map(|record| decoder.decode(record).unwrap()));
    }
    captures
}

/// Returns the numbers of the inbound requests, sorted, after checking the order of each session.
pub fn get_request_numbers(captures: &[Capture]) -> Vec<u64> {
    let (mut numbers, mut last_numbers) = (Vec::new(), BTreeMap::new());
    for capture in captures {
        let CaptureKind::Inbound { session, .. } = capture.header.kind else { continue };
        let number: u64 = capture.exchange.request.target["/orders/".len()..].parse().unwrap();
        let previous = last_numbers.insert(session, number);
        assert!(previous < Some(number), "request {number} is ordered after {previous:?}");
        numbers.push(number);
    }
    numbers.sort_unstable();
    numbers
}

/// Asserts that requests `0..request_count` are each saved once, in session order.
pub async fn assert_all_saved(cluster: &Cluster, request_count: u64) -> Vec<Capture> {
    let ledger = cluster.wait_for_requests(request_count).await;
    assert_eq!(ledger.cluster.saved, request_count, "{ledger:#?}");
    let captures = read_captures(cluster).await;
    let numbers = get_request_numbers(&captures);
    assert!(numbers.iter().copied().eq(0..request_count), "{} of {request_count}", numbers.len());
    captures
}

/// Returns the content of every regular file under `directory`.
pub fn read_files(directory: &std::path::Path) -> Vec<Vec<u8>> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let read = |path: std::path::PathBuf| match path.is_dir() {
        true => read_files(&path),
        false => std::fs::read(path).into_iter().collect(),
    };
    entries.flat_map(|entry| read(entry.path())).collect()
}
