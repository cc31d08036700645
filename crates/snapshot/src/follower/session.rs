//! One replication connection. It masks a batch of changes while the previous one is applied.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use shadowtee_database::DatabaseError;
use shadowtee_database::decoding::{Message, parse_message};
use shadowtee_database::replication::{Lsn, ReplicationConnection, ReplicationEvent};
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

use super::applier::{Applier, Batch, Commit};
use super::changes::ChangeMasker;
use super::sampler::{SAMPLE_INTERVAL, Sample, Sampler};
use super::watermark::Watermark;
use crate::error::{Result, SnapshotError};

/// Of decoded changes. A transaction that is larger is applied and logged in parts.
const BATCH_BYTES: usize = 1 << 20;
/// How often production may recycle the applied WAL.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);
/// The server answers each request, so this much silence means that the connection is broken.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Session {
    connection: ReplicationConnection,
    sampler: Sampler,
    sample: Sample,
    watermark: Watermark,
    /// The complete transactions that have not been passed on, and their decoded size.
    batch: (Batch, usize),
    /// The same for the transaction that is being received.
    transaction: Option<(Batch, usize)>,
    /// The position after the last complete transaction that was received.
    received_position: Lsn,
    /// In the last keepalive. It precedes `received_position` while the server seeks to that.
    server_position: Lsn,
    is_awaiting_keepalive: bool,
    last_event_at: Instant,
    confirmed_at: Instant,
}

/// When [`Session::apply_changes`] returns. It returns only between production's transactions.
pub(super) enum StopCondition<'a> {
    Cancelled(&'a CancellationToken),
    /// Everything that production could decode at this instant is applied.
    CaughtUp(Instant),
}

impl Session {
    /// `connection` must be streaming from `position`.
    pub(super) async fn create(
        connection: ReplicationConnection,
        mut sampler: Sampler,
        position: Lsn,
    ) -> Result<Self> {
        Ok(Self {
            connection,
            sample: sampler.get_sample().await?,
            sampler,
            watermark: Watermark::default(),
            batch: Default::default(),
            transaction: None,
            received_position: position,
            server_position: Lsn::default(),
            is_awaiting_keepalive: false,
            last_event_at: Instant::now(),
            confirmed_at: Instant::now(),
        })
    }

    /// After an error or a cancellation, the session must be dropped.
    pub(super) async fn apply_changes(
        &mut self,
        masker: &mut ChangeMasker,
        applier: &mut Applier,
        stop: &StopCondition<'_>,
    ) -> Result<()> {
        let (sender, mut receiver) = mpsc::channel(1);
        let applied_position = AtomicU64::new(applier.applied.position.0);
        let apply = async {
            while let Some(batch) = receiver.recv().await {
                applier.apply_batch(batch).await?;
                applied_position.store(applier.applied.position.0, Ordering::Relaxed);
            }
            Ok(())
        };
        // The batches that precede a broken connection are still applied.
        let receive =
            async { Ok(self.receive_batches(masker, sender, &applied_position, stop).await) };
        tokio::try_join!(apply, receive).and_then(|((), result)| result)
    }

    async fn receive_batches(
        &mut self,
        masker: &mut ChangeMasker,
        sender: mpsc::Sender<Batch>,
        applied_position: &AtomicU64,
        stop: &StopCondition<'_>,
    ) -> Result<()> {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut is_batch_due = false;
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    self.handle_tick(Lsn(applied_position.load(Ordering::Relaxed))).await?;
                    is_batch_due = true;
                }
                event = self.connection.read_event() => self.handle_event(event?, masker)?,
            }
            let is_part_due = self.transaction.as_ref().is_some_and(|part| part.1 >= BATCH_BYTES);
            // A batch without commits would end a transaction of which parts have been applied.
            let can_end_batch = self.transaction.is_none() || !self.batch.0.commits.is_empty();
            if can_end_batch && (is_batch_due || is_part_due || self.batch.1 >= BATCH_BYTES) {
                self.watermark.advance(self.received_position);
                let end = Some((self.received_position, self.watermark.complete_through));
                // The receiver is dropped only together with this future.
                let _ = sender.send(Batch { end, ..std::mem::take(&mut self.batch).0 }).await;
                let is_stopped = match stop {
                    StopCondition::Cancelled(token) => token.is_cancelled(),
                    StopCondition::CaughtUp(time) => self.watermark.caught_up_at >= Some(*time),
                };
                if is_stopped && self.transaction.is_none() {
                    return Ok(());
                }
                is_batch_due = is_stopped;
            }
            if let Some(part) = self.transaction.as_mut().filter(|_| is_part_due) {
                let _ = sender.send(std::mem::take(part).0).await;
            }
        }
    }

    async fn handle_tick(&mut self, applied_position: Lsn) -> Result<()> {
        self.sample = self.sampler.get_sample().await?;
        let Sample { taken_at, decodable, written, .. } = self.sample;
        self.watermark.add_sample(taken_at, decodable, written);
        if self.last_event_at.elapsed() > SILENCE_TIMEOUT {
            let reason = format!("production has sent nothing for {SILENCE_TIMEOUT:?}");
            return Err(DatabaseError::Replication(reason).into());
        }
        // Only a client that has reported a flush position can be a synchronous standby. So this
        // reports one only after a recent check of the setting, and withdraws it in the same packet.
        let is_confirmation_due = self.confirmed_at.elapsed() >= CONFIRMATION_INTERVAL;
        if is_confirmation_due {
            if taken_at > self.confirmed_at {
                self.connection.queue_status(self.received_position, Some(applied_position), false);
            }
            self.connection.queue_status(self.received_position, None, false);
            self.confirmed_at = Instant::now();
        }
        if !std::mem::replace(&mut self.is_awaiting_keepalive, true) {
            if self.transaction.is_none() {
                self.watermark.record_answer(Instant::now());
            }
            self.connection.queue_status(self.received_position, None, true);
        }
        Ok(self.connection.flush().await?)
    }

    fn handle_event(&mut self, event: ReplicationEvent, masker: &mut ChangeMasker) -> Result<()> {
        self.last_event_at = Instant::now();
        match event {
            ReplicationEvent::Data { position, content } => {
                self.watermark.record_progress();
                self.handle_message(position, &content, masker).map_err(SnapshotError::Diverged)
            }
            ReplicationEvent::Keepalive { position, requests_reply } => {
                self.is_awaiting_keepalive = false;
                if std::mem::replace(&mut self.server_position, position) != position {
                    self.watermark.record_progress();
                }
                if self.transaction.is_none() {
                    self.received_position = self.received_position.max(position);
                }
                if requests_reply {
                    self.connection.queue_status(self.received_position, None, false);
                }
                Ok(())
            }
        }
    }

    fn handle_message(
        &mut self,
        position: Lsn,
        content: &Bytes,
        masker: &mut ChangeMasker,
    ) -> Result<(), String> {
        // Only the content of another application's logical message can be invalid UTF-8.
        let text =
            str::from_utf8(content).map_or_else(|_| String::from_utf8_lossy(content), Into::into);
        let message = parse_message(&text).map_err(|error| error.to_string())?;
        if matches!(message, Message::Marker { .. }) {
            return Ok(());
        }
        let (transaction, byte_count) = self.transaction.get_or_insert_default();
        *byte_count += content.len();
        match message {
            Message::Begin | Message::Marker { .. } => {}
            Message::Row(row) => transaction.changes.extend(masker.mask_row(&row)?),
            Message::Truncate(names) => {
                let (changes, oids) = masker.convert_truncation(&names)?;
                transaction.changes.extend(changes);
                transaction.truncated_tables.extend(oids);
            }
            Message::Commit { time, .. } => {
                let (batch, batch_bytes) = &mut self.batch;
                let (timestamp, time_error) = self.sample.convert_time(time);
                let change_count = transaction.changes.len();
                batch.commits.push(Commit { position, change_count, timestamp, time_error });
                batch.changes.append(&mut transaction.changes);
                batch.truncated_tables.append(&mut transaction.truncated_tables);
                *batch_bytes += *byte_count;
                (self.transaction, self.received_position) = (None, position);
            }
        }
        Ok(())
    }
}
