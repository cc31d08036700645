//! A busy-polling HTTP/1.1 client. At a fixed rate, latency counts from the scheduled send time.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

use crate::workload::{Sample, build_samples};

/// A request that is unanswered this long after the end of the run is an error.
const COMPLETION_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_SLEEP: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub struct Options {
    address: SocketAddr,
    /// Requests per second. Without it, each connection sends as soon as it has a response.
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long)]
    seconds: f64,
    /// Requests that start in this period before `seconds` count only toward errors and the total.
    #[arg(long, default_value_t = 0.3)]
    warmup_seconds: f64,
    #[arg(long, default_value_t = 1024)]
    body_bytes: usize,
    #[arg(long, default_value_t = 64)]
    connections: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// The Zipf rank of the busiest customer, who sends 5% of the requests at 1 and 0.014% at 1000.
    #[arg(long, default_value_t = 1.0)]
    first_rank: f64,
    /// How long a customer keeps one session key. Default: for the whole run.
    #[arg(long)]
    session_seconds: Option<f64>,
    /// Also reports the latencies of each period of this length, under `segments`.
    #[arg(long)]
    segment_seconds: Option<f64>,
    /// Sleeps between events, which adds up to 1 ms to each latency. For a machine without a free
    /// core for each thread.
    #[arg(long)]
    blocking: bool,
}

struct Connection<'a> {
    stream: TcpStream,
    /// The request in flight, and when it was due.
    request: Option<(&'a Sample, Instant)>,
    head: Vec<u8>,
    /// How much of the head and the body has been written.
    sent_byte_count: usize,
    input: Vec<u8>,
}

#[derive(Default)]
struct Totals {
    /// Indexed by segment.
    latencies: Vec<Vec<Duration>>,
    due_count: u64,
    correct_count: u64,
}

impl Totals {
    fn get_segment_mut(&mut self, index: usize) -> &mut Vec<Duration> {
        self.latencies.resize_with(self.latencies.len().max(index + 1), Vec::new);
        &mut self.latencies[index]
    }
}

impl Connection<'_> {
    /// Makes progress. Returns the due time of a request once its correct response is complete.
    fn advance(&mut self, is_readable: bool, scratch: &mut [u8]) -> io::Result<Option<Instant>> {
        let Some((sample, due_time)) = self.request else { return Ok(None) };
        while self.sent_byte_count < self.head.len() + sample.body.len() {
            let mut unsent = &mut [IoSlice::new(&self.head), IoSlice::new(&sample.body)][..];
            IoSlice::advance_slices(&mut unsent, self.sent_byte_count);
            self.sent_byte_count += self.stream.write_vectored(unsent)?;
        }
        let mut has_input = is_readable;
        while has_input {
            let length = self.stream.read(scratch)?;
            if length == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.input.extend_from_slice(&scratch[..length]);
            let expected_body = &sample.body;
            let head_end = memchr::memmem::find(&self.input, b"\r\n\r\n");
            let body = head_end.map_or(&[][..], |index| &self.input[index + 4..]);
            if body.len() >= expected_body.len() {
                let is_correct = self.input.starts_with(b"HTTP/1.1 200") && body == expected_body;
                self.request = None;
                self.input.clear();
                return if is_correct {
                    Ok(Some(due_time))
                } else {
                    Err(ErrorKind::InvalidData.into())
                };
            }
            has_input = length == scratch.len();
        }
        Ok(None)
    }
}

/// Reusing connections in the order of their responses would sort them by the server's thread, and
/// load one thread at a time. See `journal/gateway-benchmark.md`.
fn remove_random(indexes: &mut Vec<usize>) -> Option<usize> {
    (!indexes.is_empty()).then(|| indexes.swap_remove(rand::random_range(0..indexes.len())))
}

/// A connection that fails is not used again, and its request is not counted as correct.
fn run_thread(options: &Options, samples: &[Sample]) -> io::Result<Totals> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(256));
    let connect = |index| {
        let stream = std::net::TcpStream::connect(options.address)?;
        stream.set_nodelay(true)?;
        stream.set_nonblocking(true)?;
        let mut stream = TcpStream::from_std(stream);
        poll.registry().register(
            &mut stream,
            Token(index),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        Ok(Connection {
            stream,
            request: None,
            head: Vec::new(),
            sent_byte_count: 0,
            input: Vec::new(),
        })
    };
    let connection_count = options.connections / options.threads;
    let mut connections = (0..connection_count).map(connect).collect::<io::Result<Vec<_>>>()?;
    let mut idle_indexes: Vec<_> = (0..connection_count).collect();
    let (mut totals, mut scratch) = (Totals::default(), vec![0; 256 << 10]);
    let mut samples = samples.iter().cycle().skip(rand::random_range(0..samples.len()));
    let interval = options.rate.map(|rate| Duration::from_secs_f64(options.threads as f64 / rate));
    let mut next_due_time = Instant::now();
    let start = next_due_time + Duration::from_secs_f64(options.warmup_seconds);
    let end = start + Duration::from_secs_f64(options.seconds);
    loop {
        let now = Instant::now();
        let due_time = interval.map_or(now, |_| next_due_time);
        let is_complete = due_time >= end && idle_indexes.len() == connection_count;
        if is_complete || now > end + COMPLETION_TIMEOUT {
            let unsent_time = end.saturating_duration_since(next_due_time);
            totals.due_count +=
                interval.map_or(0, |interval| unsent_time.div_duration_f64(interval) as u64);
            return Ok(totals);
        }
        if due_time <= now
            && due_time < end
            && let Some(index) = remove_random(&mut idle_indexes)
            && let Some(sample) = samples.next()
        {
            next_due_time += interval.unwrap_or_default();
            totals.due_count += 1;
            let connection = &mut connections[index];
            (connection.request, connection.sent_byte_count) = (Some((sample, due_time)), 0);
            connection.head.clear();
            sample.write_head(options.session_seconds, &mut connection.head);
            let _ = connection.advance(false, &mut scratch);
            if interval.is_none() {
                continue;
            }
        }
        let timeout = match options.blocking {
            true if due_time >= end || idle_indexes.is_empty() => MAX_SLEEP,
            true => next_due_time.saturating_duration_since(now),
            false => Duration::ZERO,
        };
        poll.poll(&mut events, Some(timeout))?;
        for event in &events {
            let Token(index) = event.token();
            if let Ok(Some(due_time)) =
                connections[index].advance(event.is_readable(), &mut scratch)
            {
                totals.correct_count += 1;
                if let Some(offset) = due_time.checked_duration_since(start) {
                    let segment =
                        offset.as_secs_f64() / options.segment_seconds.unwrap_or(f64::MAX);
                    totals.get_segment_mut(segment as usize).push(due_time.elapsed());
                }
                idle_indexes.push(index);
            }
        }
    }
}

pub fn run(options: &Options) -> anyhow::Result<()> {
    let samples = build_samples(options.body_bytes, options.first_rank);
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..options.threads).map(|_| scope.spawn(|| run_thread(options, &samples))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a load thread panicked")).collect()
    });
    let mut totals = Totals::default();
    for result in results {
        let Totals { latencies, due_count, correct_count } = result?;
        for (index, segment) in latencies.into_iter().enumerate() {
            totals.get_segment_mut(index).extend(segment);
        }
        totals.due_count += due_count;
        totals.correct_count += correct_count;
    }
    let latencies = totals.latencies.concat();
    let rate = latencies.len() as f64 / options.seconds;
    let mut result = summarize_latencies(latencies);
    result["request_count"] = totals.due_count.into();
    result["error_count"] = (totals.due_count - totals.correct_count).into();
    result["rate"] = rate.into();
    if options.segment_seconds.is_some() {
        result["segments"] = totals.latencies.into_iter().map(summarize_latencies).collect();
    }
    println!("{result}");
    Ok(())
}

fn summarize_latencies(mut latencies: Vec<Duration>) -> serde_json::Value {
    latencies.sort_unstable();
    let to_ms = |latency: &Duration| latency.as_secs_f64() * 1e3;
    let get_quantile_ms =
        |quantile: f64| latencies.get((latencies.len() as f64 * quantile) as usize).map(to_ms);
    serde_json::json!({
        "p50_ms": get_quantile_ms(0.5),
        "p99_ms": get_quantile_ms(0.99),
        "p999_ms": get_quantile_ms(0.999),
        "max_ms": latencies.last().map(to_ms),
    })
}
