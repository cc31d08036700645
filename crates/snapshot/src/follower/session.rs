//! One replication connection. Receiving, masking, applying and logging work on one batch each.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use shadowtee_database::decoding::{Message, parse_message};
use shadowtee_database::replication::{Lsn, ReplicationConnection, ReplicationEvent};
use shadowtee_database::{DatabaseError, run_blocking};
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

use super::applier::Applier;
use super::batch::{Batch, Commit};
use super::changes::ChangeMasker;
use super::confirmation::{CONFIRMATION_INTERVAL, Confirmation};
use super::overlap::{CommitId, Overlap, create_restore_error};
use super::sampler::{SAMPLE_INTERVAL, Sample, Sampler};
use super::table_versions::VersionChecker;
use super::watermark::Watermark;
use crate::error::{Result, SnapshotError};

/// Of decoded changes. A transaction that is larger is applied and logged in parts.
const BATCH_BYTES: usize = 1 << 20;
/// The server answers each request, so this much silence means that the connection is broken.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Session {
    connection: ReplicationConnection,
    sampler: Sampler,
    sample: Sample,
    /// When the session began. A promotion starts another timeline.
    was_standby: bool,
    version_checker: Arc<VersionChecker>,
    overlap: Overlap,
    confirmation: Confirmation,
    watermark: Watermark,
    /// The complete transactions that have not been passed on, and their decoded size.
    batch: (Batch<Bytes>, usize),
    /// The same for the transaction that is being received.
    transaction: Option<(Batch<Bytes>, usize)>,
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
    /// `connection` must be streaming from the start of `overlap`, which ends at `position`.
    pub(super) async fn create(
        connection: ReplicationConnection,
        mut sampler: Sampler,
        version_checker: VersionChecker,
        overlap: Overlap,
        confirmation: Confirmation,
        position: Lsn,
    ) -> Result<Self> {
        let sample = sampler.get_sample().await?;
        // A standby replays its WAL again after a restart.
        if !sample.is_standby && sample.decodable.position < position {
            return Err(create_restore_error());
        }
        Ok(Self {
            connection,
            was_standby: sample.is_standby,
            sample,
            overlap,
            confirmation,
            sampler,
            version_checker: Arc::new(version_checker),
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
        masker: &Arc<Mutex<ChangeMasker>>,
        applier: &mut Applier,
        stop: &StopCondition<'_>,
    ) -> Result<()> {
        let (sender, mut received_batches) = mpsc::channel::<Batch<Bytes>>(1);
        let (masked_sender, mut masked_batches) = mpsc::channel(1);
        let version_checker = self.version_checker.clone();
        let mask = async move {
            while let Some(batch) = received_batches.recv().await {
                let masker = masker.clone();
                let ((batch, result), writes) = run_blocking(move || {
                    let mut masker = masker.lock();
                    (batch.mask_changes(&mut masker), masker.take_summary())
                })
                .await;
                // The transactions that precede an error are still applied.
                if let Some(batch) = batch {
                    let _ =
                        masked_sender.send(version_checker.check_batch(batch, &writes).await).await;
                }
                if let Err(error) = result {
                    let _ = masked_sender.send(Err(error)).await;
                }
            }
            Ok(())
        };
        let logged_position = AtomicU64::new(applier.logged_position.0);
        let applied = CancellationToken::new();
        let apply = async {
            let _applied_guard = applied.drop_guard_ref();
            while let Some(batch) = masked_batches.recv().await {
                applier.apply_batch(batch?).await?;
                logged_position.store(applier.logged_position.0, Ordering::Relaxed);
            }
            applier.wait_for_log().await;
            Ok(())
        };
        // The batches that precede a broken connection are still applied.
        let receive = async {
            Ok(match self.receive_batches(sender, &logged_position, stop).await {
                Ok(()) => self.send_status_during(applied.cancelled()).await,
                Err(error) => Err(error),
            })
        };
        tokio::try_join!(apply, mask, receive).and_then(|((), (), result)| result)
    }

    async fn receive_batches(
        &mut self,
        sender: mpsc::Sender<Batch<Bytes>>,
        logged_position: &AtomicU64,
        stop: &StopCondition<'_>,
    ) -> Result<()> {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut is_batch_due, mut sent_at) = (true, Instant::now());
        loop {
            tokio::select! {
                biased;
                _ = ticks.tick() => {
                    self.handle_tick(Lsn(logged_position.load(Ordering::Relaxed))).await?;
                    // After a wait for the later stages, a nearly empty batch would leave one idle.
                    is_batch_due |= sent_at.elapsed() >= SAMPLE_INTERVAL / 2;
                }
                event = self.connection.read_event() => self.handle_event(event?)?,
            }
            let is_part_due = self.transaction.as_ref().is_some_and(|part| part.1 >= BATCH_BYTES);
            // A batch without commits would end a transaction of which parts have been applied.
            let can_end_batch = self.transaction.is_none() || !self.batch.0.commits.is_empty();
            if can_end_batch && (is_batch_due || is_part_due || self.batch.1 >= BATCH_BYTES) {
                self.watermark.advance(self.received_position);
                let end = Some((self.received_position, self.watermark.complete_through));
                // The receiver is dropped only together with this future.
                let batch = Batch { end, ..std::mem::take(&mut self.batch).0 };
                let _ = self.send_status_during(sender.send(batch)).await?;
                let is_stopped = match stop {
                    StopCondition::Cancelled(token) => token.is_cancelled(),
                    StopCondition::CaughtUp(time) => self.watermark.caught_up_at >= Some(*time),
                };
                if is_stopped && self.transaction.is_none() {
                    return Ok(());
                }
                (is_batch_due, sent_at) = (is_stopped, Instant::now());
            }
            if let Some(part) = self.transaction.as_mut().filter(|_| is_part_due) {
                let batch = std::mem::take(part).0;
                let _ = self.send_status_during(sender.send(batch)).await?;
            }
        }
    }

    /// Waits for a later stage. The server would end a connection that stays silent meanwhile.
    async fn send_status_during<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = std::pin::pin!(future);
        loop {
            if let Ok(output) = tokio::time::timeout(CONFIRMATION_INTERVAL, &mut future).await {
                return Ok(output);
            }
            self.sample = self.sampler.get_sample().await?;
            self.connection.queue_status(self.received_position, None, false);
            self.connection.flush().await?;
            self.last_event_at = Instant::now();
        }
    }

    async fn handle_tick(&mut self, logged_position: Lsn) -> Result<()> {
        self.sample = self.sampler.get_sample().await?;
        if self.was_standby && !self.sample.is_standby {
            return Err(SnapshotError::Promoted);
        }
        let Sample { taken_at, decodable, written, .. } = self.sample;
        self.watermark.add_sample(taken_at, decodable, written);
        if self.last_event_at.elapsed() > SILENCE_TIMEOUT {
            let reason = format!("production has sent nothing for {SILENCE_TIMEOUT:?}");
            return Err(DatabaseError::Replication(reason).into());
        }
        let durable_position = self.confirmation.update_position(logged_position);
        // Only a client that has reported a flush position can be a synchronous standby. So this
        // reports one only after a recent check of the setting, and withdraws it in the same packet.
        let is_confirmation_due = self.confirmed_at.elapsed() >= CONFIRMATION_INTERVAL;
        if is_confirmation_due {
            if taken_at > self.confirmed_at && self.overlap.is_passed {
                self.connection.queue_status(self.received_position, durable_position, false);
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

    fn handle_event(&mut self, event: ReplicationEvent) -> Result<()> {
        self.last_event_at = Instant::now();
        match event {
            ReplicationEvent::Data { position, content } => {
                self.watermark.record_progress();
                self.handle_message(position, content)
            }
            ReplicationEvent::Keepalive { position, requests_reply } => {
                self.is_awaiting_keepalive = false;
                self.overlap.advance(position)?;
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

    fn handle_message(&mut self, position: Lsn, content: Bytes) -> Result<()> {
        // Another application's logical message can have any bytes, and be outside a transaction.
        if content.starts_with(b"message: ") {
            return Ok(());
        }
        let is_repeated = self.overlap.is_repeating();
        let is_change = content.starts_with(b"table ") || content.starts_with(b"BEGIN ");
        if is_repeated && is_change {
            return Ok(());
        }
        let (transaction, byte_count) = self.transaction.get_or_insert_default();
        *byte_count += content.len();
        if is_change {
            transaction.changes.push(content);
            return Ok(());
        }
        let text = String::from_utf8_lossy(&content);
        let message =
            parse_message(&text).map_err(|error| SnapshotError::Diverged(error.to_string()))?;
        if let Message::Commit { time, .. } = message {
            let id = CommitId { position, time };
            self.overlap.add_commit(id)?;
            if is_repeated {
                self.transaction = None;
                return Ok(());
            }
            let (batch, batch_bytes) = &mut self.batch;
            let (timestamp, time_error) = self.sample.convert_time(time);
            let change_count = transaction.changes.len();
            batch.commits.push(Commit { id, change_count, timestamp, time_error });
            batch.changes.append(&mut transaction.changes);
            *batch_bytes += *byte_count;
            (self.transaction, self.received_position) = (None, position);
        }
        Ok(())
    }
}
