//! Reads one tee's captures and counters, and sends it settings.

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropReason, Outcome, ProducerId, RawCapture, RawOrigin};
use shadowtee_config::CaptureConfig;
use xxhash_rust::xxh3::xxh3_64;

use super::decode::decode_capture;
use crate::memory::{CHUNK_BYTES, Descriptor, MAX_CONFIG_BYTES, Segment};
use crate::{AgentRegion, Direction, DroppedRequest, TeeCounters, handshake, read_monotonic_clock};

/// A position in a tee's queue, with the counts of what precedes it. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    position: u64,
    chunk_count: u64,
    /// Indexed by `Direction`.
    read_counts: [u64; 2],
    undecodable_counts: [u32; 2],
}

impl Cursor {
    /// Encodes the cursor in a fixed size. The default cursor is all zeros.
    pub fn to_bytes(self) -> [u8; 40] {
        let [inbound, calls] = self.undecodable_counts.map(u64::from);
        let [read_inbound, read_calls] = self.read_counts;
        let words =
            [self.position, self.chunk_count, read_inbound, read_calls, inbound | calls << 32];
        std::array::from_fn(|index| words[index / 8].to_le_bytes()[index % 8])
    }

    /// Decodes the result of [`Cursor::to_bytes`].
    pub fn from_bytes(bytes: [u8; 40]) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            position: get_word(0),
            chunk_count: get_word(1),
            read_counts: [get_word(2), get_word(3)],
            undecodable_counts: [get_word(4) as u32, (get_word(4) >> 32) as u32],
        }
    }
}

/// The agent's handle on one tee process. It stays usable after that process has exited.
///
/// Reading frees nothing. The agent reads, commits [`cursor`](Self::cursor) together with its own
/// state, and then calls [`release`](Self::release). After a restart it calls [`seek`](Self::seek)
/// with the committed cursor, and so accounts for every capture exactly once.
pub struct TeeReader {
    connection: OwnedFd,
    segment: Arc<Segment>,
    name: String,
    cursor: Cursor,
    released: Cursor,
    has_exited: bool,
    is_agent_region_mapped: bool,
    scratch: Vec<u8>,
    max_stamp_age: Duration,
}

impl TeeReader {
    pub(super) fn new(connection: OwnedFd, segment: Segment, name: String) -> Self {
        Self {
            connection,
            segment: segment.into(),
            name,
            cursor: Cursor::default(),
            released: Cursor::default(),
            has_exited: false,
            is_agent_region_mapped: false,
            scratch: Vec::new(),
            max_stamp_age: Duration::MAX,
        }
    }

    /// Identifies the tee process. It is the prefix of its capture IDs.
    pub fn producer(&self) -> ProducerId {
        ProducerId(self.segment.header().producer.load(Relaxed).to_be_bytes())
    }

    /// The name that the tee was configured with.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns the time since the tee started.
    pub fn get_age(&self) -> Duration {
        let started_at = self.segment.header().started_at.load(Relaxed);
        Duration::from_nanos(read_monotonic_clock().0.saturating_sub(started_at))
    }

    /// Maps the part of the segment that belongs to the agent. Fails on a second call. Drop the
    /// region no later than the reader, since the tee then passes it to the next reader.
    pub fn map_agent_region(&mut self) -> io::Result<AgentRegion> {
        if std::mem::replace(&mut self.is_agent_region_mapped, true) {
            return Err(io::Error::other("the agent region is already mapped"));
        }
        self.segment.map_agent_region()
    }

    /// The position after the last capture that was read.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Continues reading at `cursor`, which must not precede the last released one.
    pub fn seek(&mut self, cursor: Cursor) {
        self.cursor = cursor;
    }

    /// Lets the tee reuse the memory of every capture before `cursor`. Idempotent.
    pub fn release(&mut self, cursor: Cursor) {
        if cursor.position > self.released.position {
            self.released = cursor;
            self.segment.header().settings.released_position.fetch_max(cursor.position, Release);
        }
    }

    /// Limits how long before the end of its exchange a capture's `responded_at` can be. A slow body
    /// then does not make the capture late, and it still precedes whatever waited for that end.
    pub fn set_max_stamp_age(&mut self, max_stamp_age: Duration) {
        self.max_stamp_age = max_stamp_age;
    }

    /// Returns the next capture, if one is complete.
    ///
    /// An exchange whose method, authority, target or a header name is not UTF-8 is skipped and
    /// counted as `Undecodable`.
    pub fn read_next(&mut self) -> Option<RawCapture> {
        loop {
            let Some(descriptor) = get_published(&self.segment, self.cursor.position) else {
                if !self.has_exited || self.is_finished() {
                    return None;
                }
                // The tee died between reserving this position and publishing it.
                self.cursor.position += 1;
                continue;
            };
            let direction = usize::from(descriptor.direction.load(Relaxed) != 0);
            let byte_count = descriptor.byte_count.load(Relaxed) as usize;
            let first_chunk = descriptor.first_chunk.load(Relaxed);
            self.cursor.position += 1;
            self.cursor.chunk_count += byte_count.div_ceil(CHUNK_BYTES) as u64;
            let capture = decode_capture(&self.segment, first_chunk, byte_count, &mut self.scratch);
            if let Some(mut capture) = capture {
                self.cursor.read_counts[direction] += 1;
                let ended_at = descriptor.published_at.load(Relaxed);
                capture.body_interval = measure_slow_body(&capture, ended_at);
                limit_stamp_age(&mut capture, ended_at, self.max_stamp_age);
                return Some(capture);
            }
            let undecodable_count = &mut self.cursor.undecodable_counts[direction];
            *undecodable_count = undecodable_count.saturating_add(1);
        }
    }

    /// Returns the cumulative counters. Once [`is_finished`](Self::is_finished), they are final,
    /// and exchanges that the tee's exit interrupted are dropped as `Aborted`.
    pub fn read_counters(&self) -> TeeCounters {
        let mut counters = TeeCounters::load(&self.segment);
        let directions = [
            (Direction::Inbound, &mut counters.inbound),
            (Direction::Outbound, &mut counters.calls),
        ];
        for (direction, counters) in directions {
            counters.read = self.cursor.read_counts[direction as usize];
            let undecodable_count = self.cursor.undecodable_counts[direction as usize];
            counters.dropped.add(DropReason::Undecodable, undecodable_count.into());
            if self.is_finished() {
                let settled_count = counters.read + counters.dropped.total();
                let interrupted_count = counters.copied.saturating_sub(settled_count);
                counters.dropped.add(DropReason::Aborted, interrupted_count);
            }
        }
        counters
    }

    /// Returns the dropped request at `position`, which counts from 0, if the tee has published it.
    /// Requests without a session key are not listed.
    pub fn get_dropped_request(&self, position: u64) -> Option<DroppedRequest> {
        self.segment.header().drops.get(position)
    }

    /// Lets the tee reuse the memory of the dropped requests before `position`. Idempotent.
    pub fn release_dropped_requests(&self, position: u64) {
        self.segment.header().drops.released_position.fetch_max(position, Release);
    }

    /// Counts the requests that were dropped, and whose session is unknown.
    pub fn count_untraced_drops(&self) -> u64 {
        let drops = &self.segment.header().drops;
        let mut count = drops.untraced_count.load(Acquire)
            + u64::from(self.cursor.undecodable_counts[Direction::Inbound as usize]);
        if self.is_finished() {
            let counted = TeeCounters::load(&self.segment).inbound.dropped.get(DropReason::Aborted);
            count += self.read_counters().inbound.dropped.get(DropReason::Aborted) - counted;
            count += drops.tail.load(Acquire).saturating_sub(drops.released_position.load(Acquire));
        }
        count
    }

    /// Checks, with one system call, whether the tee has exited.
    pub fn poll_exit(&mut self) -> bool {
        self.has_exited = self.has_exited || handshake::is_closed(&self.connection);
        self.has_exited
    }

    /// Probes the tee, and returns whether its process has not run during the last few calls. A tee
    /// reads one probe in 50 ms, so call it far less often.
    pub fn probe_pause(&self) -> bool {
        handshake::has_unread_probes(&self.connection)
    }

    /// Whether [`poll_exit`](Self::poll_exit) has seen the exit and every capture has been read.
    pub fn is_finished(&self) -> bool {
        let tail = self.segment.header().queue.tail.load(Acquire);
        let pending_count = tail.saturating_sub(self.cursor.position);
        // More pending descriptors than the queue holds means that `tail` is corrupt.
        self.has_exited && (pending_count == 0 || pending_count > self.segment.chunk_count().into())
    }

    /// Sends the configuration, which the tee applies within 100 ms. Until it has one, the tee
    /// counts every exchange as copied and dropped with `NoLease`.
    pub fn set_config(&self, config: &CaptureConfig) {
        self.create_config_writer().set_config(config);
    }

    /// Returns a handle with which another thread can send the configuration.
    pub fn create_config_writer(&self) -> ConfigWriter {
        ConfigWriter(Arc::downgrade(&self.segment))
    }

    /// Tells the tee whether it sees all of the cluster's inbound requests. If so, it continues
    /// the sessions whose cookie a response replaces.
    pub fn set_sole_gateway(&self, is_sole_gateway: bool) {
        self.segment.header().settings.is_sole_gateway.store(is_sole_gateway.into(), Relaxed);
    }

    /// Whether the tee has applied the last configuration that was sent.
    pub fn is_configured(&self) -> bool {
        let header = self.segment.header();
        let applied_hash = header.applied_config_hash.load(Acquire);
        applied_hash != 0 && applied_hash == header.settings.config_hash.load(Relaxed)
    }

    /// Whether the tee's host has declared that it sees no inbound request.
    pub fn is_outbound_only(&self) -> bool {
        self.segment.header().is_outbound_only.load(Relaxed) != 0
    }

    /// Whether the tee copies nothing because its ring could be swapped to disk.
    pub fn is_blocked_by_swap(&self) -> bool {
        self.segment.header().is_blocked_by_swap.load(Relaxed) != 0
    }

    /// Sets the bound on `inbound.copied - inbound.dropped[NoLease]`, which starts at 0. Outbound
    /// calls need no lease.
    pub fn set_lease_limit(&self, limit: u64) {
        self.segment.header().settings.lease_limit.store(limit, Release);
    }

    /// Sets the share of each shard's sampled sessions that the tee keeps, from 0 to 1. It starts at 1.
    pub fn set_keep_ratios(&self, keep_ratios: impl IntoIterator<Item = f64>) {
        let (settings, mut shard_count) = (&self.segment.header().settings, 0);
        for (shed_ratio, keep_ratio) in settings.shed_ratios.iter().zip(keep_ratios) {
            shed_ratio.store(((1.0 - keep_ratio) * f64::from(u16::MAX)) as u16, Relaxed);
            shard_count += 1;
        }
        settings.shard_count.store(shard_count, Relaxed);
    }

    /// Returns the share of the ring that complete, unreleased captures occupy.
    pub fn get_fill_ratio(&self) -> f64 {
        let published_count = self.segment.header().queue.chunk_count.load(Relaxed);
        let used_count = published_count.saturating_sub(self.released.chunk_count);
        (used_count as f64 / f64::from(self.segment.chunk_count())).min(1.0)
    }

    /// Returns how long the next capture has been waiting, or zero if there is none.
    pub fn get_backlog_age(&self) -> Duration {
        get_published(&self.segment, self.cursor.position).map_or(Duration::ZERO, |descriptor| {
            let published_at = descriptor.published_at.load(Relaxed);
            Duration::from_nanos(read_monotonic_clock().0.saturating_sub(published_at))
        })
    }
}

/// Sends one tee its configuration, for as long as its [`TeeReader`] exists.
pub struct ConfigWriter(Weak<Segment>);

impl ConfigWriter {
    /// Whether the reader still exists.
    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Does the same as [`TeeReader::set_config`]. Only one thread may configure a tee.
    pub fn set_config(&self, config: &CaptureConfig) {
        let Some(segment) = self.0.upgrade() else { return };
        let json = serde_json::to_vec(config).ok().filter(|json| json.len() <= MAX_CONFIG_BYTES);
        let Some(json) = json else {
            return tracing::error!("[capture] does not fit in {MAX_CONFIG_BYTES} bytes of JSON");
        };
        let settings = &segment.header().settings;
        settings.config.iter().zip(&json).for_each(|(target, &byte)| target.store(byte, Relaxed));
        settings.config_length.store(json.len() as u64, Relaxed);
        settings.config_hash.store(xxh3_64(&json), Release);
    }
}

fn measure_slow_body(capture: &RawCapture, ended_at: u64) -> Option<Range<Duration>> {
    let [start, end] = [capture.responded_at.0, ended_at]
        .map(|time| Duration::from_nanos(time.saturating_sub(capture.started_at.0)));
    let is_complete_call = !matches!(capture.origin, RawOrigin::Inbound { .. })
        && capture.exchange.outcome.response().is_some();
    (is_complete_call && end >= start + crate::frame::MIN_PAUSE).then_some(start..end)
}

fn limit_stamp_age(capture: &mut RawCapture, ended_at: u64, max_age: Duration) {
    let age = Duration::from_nanos(ended_at.saturating_sub(capture.responded_at.0));
    let excess = age.saturating_sub(max_age);
    capture.responded_at.0 += excess.as_nanos() as u64;
    if let Outcome::Partial(partial) = &mut capture.exchange.outcome {
        partial.body_duration = partial.body_duration.saturating_sub(excess);
    }
}

fn get_published(segment: &Segment, position: u64) -> Option<&Descriptor> {
    let descriptor = segment.get_descriptor(position);
    (descriptor.sequence.load(Acquire) == position + 1).then_some(descriptor)
}
