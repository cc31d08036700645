//! Masks large captures on a second thread, so that small ones do not wait behind them.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use shadowtee_capture::{Headers, RawCapture, RecordHeader};
use shadowtee_log::{ClockEstimate, Stamp};
use shadowtee_masking::CaptureLimits;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::encoder::{EncodeError, Encoder};

/// Masking this many bytes takes a few milliseconds.
const MIN_LARGE_BYTES: usize = 256 << 10;
/// A body with a content coding is assumed to grow by this factor.
const ASSUMED_COMPRESSION_RATIO: usize = 8;
/// The bodies that wait for the thread, or are being masked: three exchanges with two bodies of the
/// default `max_body_bytes`, and a little more. A larger exchange is accepted if it is alone.
const MAX_QUEUED_BYTES: usize = 52 << 20;

/// What the main thread spends on a capture before it passes it to the second one.
pub(crate) const MAIN_THREAD_LIMITS: CaptureLimits = CaptureLimits {
    max_decompressed_bytes: 8 * MIN_LARGE_BYTES,
    max_nested_bytes: 8 * MIN_LARGE_BYTES,
    max_cpu_time: Duration::from_millis(200),
};

/// The masking of one capture, for which the queue has room.
pub(crate) type Job = Box<dyn FnOnce() + Send>;

/// What the thread made of one capture.
pub(crate) struct LargeResult {
    pub record: Result<(RecordHeader, Vec<u8>), EncodeError>,
    pub stamp: Stamp,
    /// Has the capture's unclassified fields.
    pub encoder: Encoder,
    _memory: OwnedSemaphorePermit,
}

/// The main thread's end. Dropping it stops the thread.
pub(crate) struct LargeCaptureThread {
    jobs: SyncSender<Job>,
    memory: Arc<Semaphore>,
}

/// Sums `measure` over the headers and body of each message of `capture`.
fn sum_messages(capture: &RawCapture, measure: impl Fn(&Headers, &[u8]) -> usize) -> usize {
    let (request, response) =
        (&capture.exchange.request, capture.exchange.outcome.received_response());
    measure(&request.headers, &request.body)
        + response.map_or(0, |response| measure(&response.headers, &response.body))
}

/// Whether masking `capture` would hold up the main thread.
pub(crate) fn is_large(capture: &RawCapture) -> bool {
    let estimate_size = |headers: &Headers, body: &[u8]| {
        let decoded_size = body.len() * ASSUMED_COMPRESSION_RATIO;
        let is_compressed =
            decoded_size >= MIN_LARGE_BYTES && headers.get("content-encoding").is_some();
        if is_compressed { decoded_size } else { body.len() }
    };
    sum_messages(capture, estimate_size) >= MIN_LARGE_BYTES
}

impl LargeCaptureThread {
    /// The thread inherits the caller's scheduling policy.
    pub fn start() -> io::Result<Self> {
        let (jobs, receiver) = sync_channel::<Job>(MAX_QUEUED_BYTES / MIN_LARGE_BYTES);
        let run_jobs = move || receiver.into_iter().for_each(|job| job());
        std::thread::Builder::new().name("large-captures".into()).spawn(run_jobs)?;
        Ok(Self { jobs, memory: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)) })
    }

    /// Returns the job that masks `capture` with a copy of `encoder`, or `None` if the queue is full.
    pub fn create_job(
        &self,
        capture: RawCapture,
        encoder: &Encoder,
        clock: ClockEstimate,
    ) -> Option<(Job, Receiver<LargeResult>)> {
        let byte_count = sum_messages(&capture, |_, body| body.len());
        let permit_count = byte_count.clamp(MIN_LARGE_BYTES, MAX_QUEUED_BYTES) as u32;
        let memory = self.memory.clone().try_acquire_many_owned(permit_count).ok()?;
        let (mut encoder, (sender, receiver)) = (encoder.fork(), sync_channel(1));
        let job = move || {
            let header =
                encoder.encode(&capture, &clock, CaptureLimits::FULL).map(|(header, _)| header);
            let record = header.map(|header| (header, encoder.take_record()));
            let stamp = encoder.get_stamp(&clock);
            // The receiver is gone if the tee has connected again, and the capture was counted.
            _ = sender.send(LargeResult { record, stamp, encoder, _memory: memory });
        };
        Some((Box::new(job), receiver))
    }

    /// Queues `job`. If the thread has exited, the job's channel closes.
    pub fn submit(&self, job: Job) {
        _ = self.jobs.send(job);
    }
}
