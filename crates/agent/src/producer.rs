//! Everything that the agent does for one tee process.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use shadowtee_capture::{
    DropReason, Fingerprint, MonotonicTime, ProducerId, RawCapture, RawOrigin, RecordHeader,
    SLOT_COUNT, SessionHash, ShardId, ShardMap, SlotTable, Split, Timestamp,
};
use shadowtee_log::{
    AppendHeader, AppendReply, ClockEstimate, LogError, ProducerReport, SessionGap, encode_gap,
};
use shadowtee_tee::{AgentRegion, DroppedRequest, TeeReader, read_monotonic_clock};

use crate::attempts::AttemptTracker;
use crate::encoder::{EncodeError, Encoder};
use crate::large::{LargeCaptureThread, LargeResult, MAIN_THREAD_LIMITS, is_large};
use crate::outbox::Outbox;
use crate::queues::FULL_QUEUE_ERROR;
use crate::report::{Accounts, Occasion, PendingCapture, Reporter};
use crate::scheduling::yield_expired_slice;
use crate::sender::Sender;

/// One drain ends after this many captures or record bytes, so that replies are not kept waiting.
const MAX_DRAIN_COUNT: usize = 256;
const MAX_DRAIN_BYTES: usize = 512 << 10;
/// A queue with this many bytes is sent without waiting for the next flush.
const FULL_BATCH_BYTES: usize = 128 << 10;
const BACKLOG_ERROR: EncodeError = EncodeError { reason: DropReason::MaskingBacklog, route: None };

/// An append to start.
pub(crate) struct Append {
    pub tee: ProducerId,
    pub shard: ShardId,
    pub header: AppendHeader,
    pub batch: Bytes,
}

/// An append that ended.
pub(crate) struct AppendResult {
    pub producer: ProducerId,
    pub shard: ShardId,
    /// The version of the report that it carried.
    pub report_version: Option<u64>,
    pub reply: Result<AppendReply, LogError>,
}

pub(crate) struct Producer {
    // Dropped before `reader`, whose connection guarantees exclusive access to the region.
    outbox: Outbox<AgentRegion, Accounts>,
    pub reader: TeeReader,
    shard_map: ShardMap,
    closing_lag: Duration,
    reporter: Reporter,
    /// One for each shard of the routing's table.
    senders: BTreeMap<ShardId, Sender>,
    /// Every request that the tee had finished or dropped by this time is queued or counted.
    complete_through: Timestamp,
    /// The latest report has every drop until this time, which is at most `complete_through`.
    reported_through: Timestamp,
    /// One for each of `Accounts::deferred`.
    large_results: VecDeque<Receiver<LargeResult>>,
    attempts: AttemptTracker,
}

impl Producer {
    /// Continues from the state that an earlier agent committed, if there was one. On failure it
    /// returns the reader, which must be kept or else the tee connects again.
    pub fn attach(
        mut reader: TeeReader,
        shard_map: ShardMap,
        closing_lag: Duration,
        heartbeat_interval: Duration,
    ) -> Result<Self, Box<(TeeReader, String)>> {
        let shard_count = shard_map.shard_count.into();
        let outbox =
            reader.map_agent_region().map_err(|error| error.to_string()).and_then(|region| {
                Outbox::<_, Accounts>::open(region, shard_count).map_err(|error| error.to_string())
            });
        let mut outbox = match outbox {
            Ok(outbox) => outbox,
            Err(reason) => return Err(Box::new((reader, reason))),
        };
        // The other half is for the way to the log.
        reader.set_max_stamp_age(closing_lag / 2);
        reader.seek(outbox.state.cursor);
        reader.release(outbox.state.cursor);
        reader.release_dropped_requests(outbox.state.dropped_position);
        let mut producer = Self {
            // What an earlier agent was masking is lost, which a closed channel expresses.
            large_results: outbox.state.deferred.iter().map(|_| sync_channel(1).1).collect(),
            attempts: AttemptTracker::new(outbox.get_scratch_bytes()),
            outbox,
            reader,
            shard_map,
            closing_lag,
            reporter: Reporter::new(Instant::now(), heartbeat_interval),
            senders: BTreeMap::new(),
            complete_through: Timestamp(0),
            reported_through: Timestamp(0),
        };
        if !producer.outbox.check_shard_map(shard_map) {
            producer.reset();
        }
        producer.add_senders();
        Ok(producer)
    }

    /// Continues as a new producer, because the log that had the earlier copies was removed.
    fn reset(&mut self) {
        tracing::info!(tee = self.reader.name(), "the log was replaced; counting from zero");
        self.outbox.state.reset(self.reader.read_counters(), self.shard_map);
        self.outbox.reset(self.shard_map.shard_count.into());
        self.senders.clear();
        self.add_senders();
        self.large_results.clear();
        self.reporter.reset();
    }

    fn add_senders(&mut self) {
        for shard in self.outbox.state.routing.table.shards() {
            self.senders.entry(shard).or_insert_with(|| Sender::new(self.closing_lag));
        }
    }

    fn add_split(&mut self, split: Split) {
        if self.outbox.add_split(split) {
            self.add_senders();
            self.reporter.reset();
        }
    }

    /// Continues with the `kept_splits` of `parent`, because a restore has undone its others.
    fn remove_splits(&mut self, parent: ShardId, kept_splits: &[Split]) {
        tracing::warn!(tee = self.reader.name(), %parent, "a restore has undone a split");
        self.outbox.remove_splits(parent, kept_splits, read_monotonic_clock());
        let shards = Vec::from_iter(self.outbox.state.routing.table.shards());
        self.senders.retain(|shard, _| *shard != parent && shards.contains(shard));
        self.add_senders();
        self.reporter.reset();
    }

    /// Follows the splits in `table` whose parent has no queued record, and so need not be asked.
    pub fn follow_splits(&mut self, table: &SlotTable) {
        for &split in table.splits() {
            if self.senders.contains_key(&split.parent)
                && self.outbox.get_queued_bytes(split.parent.0.into()) == 0
            {
                self.add_split(split);
            }
        }
    }

    /// Returns the shards to which the producer appends.
    pub fn list_shards(&self) -> Vec<ShardId> {
        self.senders.keys().copied().collect()
    }

    /// Whether no append can start before the next [`Producer::update_report`].
    pub fn needs_report(&self) -> bool {
        self.reporter.latest().version == 0
    }

    fn get_id(&self) -> ProducerId {
        self.outbox.state.get_producer_id(self.reader.producer())
    }

    /// Whether the tee's counters include requests that belong to a log that was removed.
    pub fn was_reset(&self) -> bool {
        self.outbox.state.was_reset()
    }

    /// Masks and queues some captures in one commit. Returns whether more are waiting.
    pub fn drain(
        &mut self,
        encoder: &mut Encoder,
        large_thread: &LargeCaptureThread,
        estimate: &ClockEstimate,
        queue_capacity: usize,
    ) -> bool {
        let clock = &self.outbox.state.update_clock(*estimate);
        self.outbox.capacity = queue_capacity;
        self.collect_large_results(encoder, clock);
        let started_at = read_monotonic_clock();
        let mut dropped_position = self.outbox.state.dropped_position;
        while let Some(request) = self.reader.get_dropped_request(dropped_position) {
            self.stage_gap(build_gap(request, encoder, clock));
            dropped_position += 1;
        }
        let (mut capture_count, mut byte_count, mut jobs) = (0, 0, Vec::new());
        let has_more = loop {
            if capture_count == MAX_DRAIN_COUNT || byte_count >= MAX_DRAIN_BYTES {
                break true;
            }
            let Some(capture) = self.reader.read_next() else { break false };
            capture_count += 1;
            yield_expired_slice();
            self.outbox.state.record_stamp(capture.responded_at);
            if let Some(marker) = build_rotation_marker(&capture, encoder, clock) {
                self.stage_gap(marker);
            }
            if !is_large(&capture) {
                match self.mask_small_capture(&capture, encoder, clock) {
                    Ok(record_bytes) => {
                        byte_count += record_bytes;
                        continue;
                    }
                    // It has used up the main thread's limits, and so ends the drain.
                    Err(EncodeError { reason: DropReason::MaskingLimit, .. }) => {
                        byte_count = MAX_DRAIN_BYTES
                    }
                    Err(error) => {
                        self.count_drop(describe_capture(&capture, encoder, clock), error);
                        continue;
                    }
                }
            }
            let pending = describe_capture(&capture, encoder, clock);
            match large_thread.create_job(capture, encoder, *clock) {
                Some((job, receiver)) => {
                    self.outbox.state.deferred.push_back(pending);
                    self.large_results.push_back(receiver);
                    jobs.push(job);
                }
                None => self.count_drop(pending, BACKLOG_ERROR),
            }
        };
        let cursor = self.reader.cursor();
        let (backlog_age, now) = (self.reader.get_backlog_age(), read_monotonic_clock());
        let oldest_unread = MonotonicTime(now.0.saturating_sub(backlog_age.as_nanos() as u64));
        self.complete_through = clock.convert(started_at).min(clock.convert(oldest_unread));
        let state = &mut self.outbox.state;
        let deferred_times = state.deferred.iter().map(|capture| capture.timestamp);
        self.complete_through = deferred_times.fold(self.complete_through, Timestamp::min);
        if (cursor, dropped_position) != (state.cursor, state.dropped_position) {
            (state.cursor, state.dropped_position) = (cursor, dropped_position);
            self.outbox.enqueue_records(encoder.get_stamp(clock), now, self.complete_through);
            self.outbox.commit();
            self.reader.release(cursor);
            self.reader.release_dropped_requests(dropped_position);
        }
        // After the commit, so that no agent reads a capture again whose masking ends the process.
        jobs.into_iter().for_each(|job| large_thread.submit(job));
        has_more
    }

    /// Masks and stages `capture` within the main thread's limits. Returns the size of its record.
    fn mask_small_capture(
        &mut self,
        capture: &RawCapture,
        encoder: &mut Encoder,
        clock: &ClockEstimate,
    ) -> Result<usize, EncodeError> {
        let scratch = self.outbox.get_scratch_bytes();
        let result = (self.attempts).run_attempt(scratch, capture.id, || {
            encoder.encode(capture, clock, MAIN_THREAD_LIMITS)
        });
        let (header, record) = result.ok_or(BACKLOG_ERROR)??;
        self.stage_record(header, record).map(|()| record.len())
    }

    /// Queues or counts each large capture that is finished, in a commit of its own.
    fn collect_large_results(&mut self, encoder: &mut Encoder, clock: &ClockEstimate) {
        while let Some(result) = self.large_results.front().map(Receiver::try_recv)
            && !matches!(result, Err(TryRecvError::Empty))
            && let Some(pending) = self.outbox.state.deferred.pop_front()
        {
            self.large_results.pop_front();
            let (stamp, record) = match result {
                Ok(result) => {
                    encoder.join(&result.encoder);
                    (result.stamp, result.record)
                }
                Err(_) => (encoder.get_stamp(clock), Err(BACKLOG_ERROR)),
            };
            if let Err(error) =
                record.and_then(|(header, record)| self.stage_record(header, &record))
            {
                self.count_drop(pending, error);
            }
            self.outbox.enqueue_records(stamp, read_monotonic_clock(), self.complete_through);
            self.outbox.commit();
        }
    }

    fn stage_record(&mut self, header: RecordHeader, record: &[u8]) -> Result<(), EncodeError> {
        self.outbox.stage_record(header.into(), record).then_some(()).ok_or(FULL_QUEUE_ERROR)
    }

    fn count_drop(&mut self, capture: PendingCapture, error: EncodeError) {
        self.outbox.state.count_drop(capture.is_inbound, error);
        if let Some(gap) = capture.gap {
            self.stage_gap(gap);
        }
    }

    fn stage_gap(&mut self, gap: SessionGap) {
        let mut record = Vec::new();
        encode_gap(gap, &mut record);
        self.outbox.stage_record(gap.into(), &record);
    }

    /// Builds a new report if one is due.
    pub fn update_report(
        &mut self,
        node_name: &str,
        fingerprint: Option<Fingerprint>,
        now: Instant,
        occasion: Occasion,
    ) {
        let current = ProducerReport {
            node_name: node_name.into(),
            tee_name: self.reader.name().into(),
            fingerprint,
            enqueued: self.outbox.count_enqueued_requests(),
            is_final: self.reader.is_finished()
                && self.outbox.is_empty()
                && self.large_results.is_empty(),
            ..self.outbox.state.build_counters(self.reader.read_counters())
        };
        let has_drops = self.reporter.has_drops(&current);
        let is_reported = self.reporter.update(current, &mut self.outbox.state, now, occasion);
        if is_reported {
            self.commit_lease();
        }
        if has_drops || is_reported {
            self.reported_through = self.complete_through;
        }
    }

    /// Commits the accounts, and lets the tee copy up to their lease.
    fn commit_lease(&mut self) {
        self.outbox.commit();
        if let Some(limit) = self.outbox.state.get_tee_lease_limit() {
            self.reader.set_lease_limit(limit);
        }
    }

    /// Returns the append that is due for `shard`. `is_flush` sends even a small queue.
    pub fn start_append(&mut self, shard: ShardId, now: Instant, is_flush: bool) -> Option<Append> {
        if self.needs_report() {
            return None;
        }
        let shard_index = usize::from(shard.0);
        let (sender, report) = (self.senders.get_mut(&shard)?, self.reporter.latest());
        let needs_report = sender.reported_version < report.version;
        let min_bytes =
            if is_flush { 1 } else { FULL_BATCH_BYTES.min(sender.get_max_batch_bytes()) };
        let is_due = needs_report || self.outbox.get_queued_bytes(shard_index) >= min_bytes;
        if !is_due || !sender.is_ready(now) {
            return None;
        }
        sender.is_in_flight = true;
        let batch =
            self.outbox.build_batch(shard, sender.get_max_batch_bytes(), self.complete_through);
        sender.shedder.is_batch_whole_queue = batch.is_whole_queue;
        let header = AppendHeader {
            producer: self.get_id(),
            known_timeline: self.outbox.state.known_timeline,
            stamp: batch.stamp,
            first_sequence: batch.first_sequence,
            inbound_sequence: batch.inbound_sequence,
            complete_through: batch.complete_through.unwrap_or_default().min(self.reported_through),
            untraced_drop_count: self.reader.count_untraced_drops()
                + self.outbox.count_untraced_drops(shard),
            tee_age: self.reader.get_age(),
            report: needs_report.then(|| report.clone()),
            last_split_time: self.outbox.state.routing.table.get_last_split_time(shard),
            origin_time: self.outbox.state.routing.table.get_origin(shard).map(|it| it.after),
            ..AppendHeader::default()
        };
        Some(Append { tee: self.reader.producer(), shard, header, batch: batch.records.into() })
    }

    pub fn finish_append(&mut self, result: AppendResult, now: Instant) {
        if result.producer != self.get_id() {
            return;
        }
        let (shard, shard_index) = (result.shard, usize::from(result.shard.0));
        let Some(sender) = self.senders.get_mut(&shard) else { return };
        let reply = match result.reply {
            Ok(reply) if reply.is_from_previous_log => return self.reset(),
            Ok(reply) if reply.has_undone_split => return self.remove_splits(shard, &reply.splits),
            Ok(reply) => reply,
            Err(error) => {
                if sender.error.is_none() {
                    tracing::warn!(tee = self.reader.name(), %error, "append failed; retrying");
                }
                return sender.record_failure(now, error.to_string(), error.is_transient());
            }
        };
        // The shard has applied neither the records nor the report of such an append.
        let is_outdated = !reply.splits.is_empty();
        let queued_bytes = self.outbox.get_queued_bytes(shard_index);
        let moved_drop_counts = &mut self.outbox.state.routing.moved_drop_counts;
        if reply.moved_drop_count > moved_drop_counts.get(&shard).copied().unwrap_or(0) {
            moved_drop_counts.insert(shard, reply.moved_drop_count);
        }
        let acknowledged_at = read_monotonic_clock();
        let acknowledgement =
            self.outbox.settle_records(shard, reply.next_sequence, acknowledged_at);
        let delay = acknowledgement.oldest_enqueued_at.map_or(Duration::ZERO, |enqueued_at| {
            Duration::from_nanos(acknowledged_at.0.saturating_sub(enqueued_at.0))
        });
        let remaining_bytes = self.outbox.get_queued_bytes(shard_index);
        let byte_count = queued_bytes - remaining_bytes;
        sender.shedder.record_acknowledgement(now, delay, byte_count, remaining_bytes);
        sender.record_success(reply.max_batch_bytes);
        if reply.is_fenced || is_outdated {
            sender.reported_version = 0;
        } else if let Some(version) = result.report_version {
            sender.reported_version = version;
        }
        // A child must not receive a request that the newest report has in the parent's queue.
        if acknowledgement.has_redirected {
            self.reporter.reset();
        }
        reply.splits.into_iter().for_each(|split| self.add_split(split));
        if !is_outdated && self.outbox.state.known_timeline < Some(reply.timeline) {
            self.outbox.state.known_timeline = Some(reply.timeline);
            self.commit_lease();
        }
    }

    /// Returns the memory that the queues occupy.
    pub fn get_used_bytes(&self) -> usize {
        self.outbox.get_used_bytes()
    }

    pub fn count_load_bound_queues(&self, now: Instant) -> usize {
        self.senders.values().filter(|sender| sender.shedder.is_queue_load_bound(now)).count()
    }

    /// Returns how close the ring or the queues' shared memory is to losing copies, which begins at 1.
    pub fn get_pressure(&self, now: Instant) -> f64 {
        let queued_bytes: usize = (self.senders.iter())
            .filter(|(_, sender)| sender.shedder.is_queue_load_bound(now))
            .map(|(shard, _)| self.outbox.get_queued_bytes(shard.0.into()))
            .sum();
        let queue_fill =
            queued_bytes as f64 / (queued_bytes + self.outbox.get_free_bytes() + 1) as f64;
        let lateness = self.reader.get_backlog_age().div_duration_f64(self.closing_lag);
        self.reader.get_fill_ratio().max(queue_fill).max(lateness)
    }

    /// Makes the tee keep `host_ratio` of the sessions, and fewer of an overloaded shard's.
    pub fn set_keep_ratio(&self, host_ratio: f64) {
        let get_ratio = |sender: &Sender| sender.shedder.keep_ratio().min(host_ratio);
        let table = &self.outbox.state.routing.table;
        // The tee divides the slots evenly among the ratios, which splits do not.
        if table.splits().is_empty() || self.senders.values().all(|it| get_ratio(it) == host_ratio)
        {
            return self.reader.set_keep_ratios(self.senders.values().map(get_ratio));
        }
        let mut slot_ratios = vec![host_ratio; SLOT_COUNT.into()];
        for ownership in table.iter_current_ownerships() {
            let slot_indexes = usize::from(ownership.slots.start)..ownership.slots.end.into();
            slot_ratios[slot_indexes].fill(get_ratio(&self.senders[&ownership.shard]));
        }
        self.reader.set_keep_ratios(slot_ratios);
    }

    /// Whether the log has heard of the tee, and it is not a recorder.
    pub fn is_known_gateway(&self) -> bool {
        let accounts = &self.outbox.state;
        accounts.known_timeline.is_some()
            && !accounts.build_counters(self.reader.read_counters()).is_from_recorder()
    }

    /// Whether the tee has its configuration and a lease.
    pub fn is_copying(&self) -> bool {
        self.senders.values().any(|sender| sender.reported_version > 0)
            && self.reader.is_configured()
            && !self.reader.is_finished()
    }

    /// Whether every shard has committed every queued record and the latest report.
    pub fn is_flushed(&self) -> bool {
        let version = self.reporter.latest().version;
        self.outbox.is_empty()
            && self.large_results.is_empty()
            && self
                .senders
                .values()
                .all(|sender| !sender.is_in_flight && sender.reported_version == version)
    }

    /// Whether the tee has exited and the log has its final counters.
    pub fn is_complete(&self) -> bool {
        self.reporter.latest().is_final && self.is_flushed()
    }

    /// Returns why an append failed, if the last one to any shard did.
    pub fn get_append_error(&self) -> Option<&str> {
        self.senders.values().find_map(|sender| sender.error.as_deref())
    }
}

/// Builds the record that the session of `request` lacks it.
fn build_gap(request: DroppedRequest, encoder: &Encoder, clock: &ClockEstimate) -> SessionGap {
    let DroppedRequest { session, started_at } = request;
    SessionGap {
        timestamp: clock.convert(started_at) - clock.get_error(started_at),
        slot: session.slot(),
        session: encoder.masker().derive_session_id(session),
    }
}

/// Builds the record by which the previous session of `capture` leads to it.
fn build_rotation_marker(
    capture: &RawCapture,
    encoder: &Encoder,
    clock: &ClockEstimate,
) -> Option<SessionGap> {
    let session = encoder.find_previous_session(capture)?;
    Some(SessionGap {
        timestamp: clock.convert(capture.responded_at),
        slot: session.slot(),
        session: SessionGap::derive_rotation_marker(encoder.masker().derive_session_id(session)),
    })
}

fn describe_capture(
    capture: &RawCapture,
    encoder: &Encoder,
    clock: &ClockEstimate,
) -> PendingCapture {
    let gap = match capture.origin {
        RawOrigin::Inbound { session, .. } if session != SessionHash::from_key(&capture.id.0) => {
            Some(build_gap(
                DroppedRequest { session, started_at: capture.started_at },
                encoder,
                clock,
            ))
        }
        _ => None,
    };
    PendingCapture {
        is_inbound: matches!(capture.origin, RawOrigin::Inbound { .. }),
        gap,
        timestamp: clock.convert(capture.responded_at),
    }
}
