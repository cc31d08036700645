//! Trains the cluster's compression dictionary on saved, and therefore masked, records.
//!
//! A dictionary holds fragments of those records, so retention must purge it too. It is therefore
//! used only for one *lifetime*, a sixteenth of the retained period, and purged with its last record.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{
    Dictionaries, DictionaryId, FormatError, PayloadDecoder, Record, Timestamp, get_dictionary_id,
};
use shadowtee_rpc::Status;
use tokio::time::sleep;

use super::RETENTION_STEP_COUNT;
use super::read::Access;
use super::shard::Shard;
use crate::command::Command;
use crate::{ActiveDictionary, LogClient, ShardStatus, TimeRange, protocol};

const DICTIONARY_BYTES: usize = 32 << 10;
/// Dictionaries are part of every shard's snapshots.
const MAX_DICTIONARY_COUNT: usize = 256;
const MIN_SAMPLE_COUNT: usize = 500;
const MAX_SAMPLE_COUNT: usize = 2000;
/// A larger record gains little from a dictionary.
const MAX_SAMPLE_BYTES: usize = 16 << 10;
/// Every record with such an index is kept out of training, to evaluate the result.
const HOLDOUT_STRIDE: usize = 5;
/// A new dictionary must shrink the held-out records to this share of their stored size.
const MAX_SIZE_RATIO: f64 = 0.9;
/// The interval between trainings grows from the first value to the second.
const MIN_TRAINING_INTERVAL: Duration = Duration::from_secs(2);
const MAX_TRAINING_INTERVAL: Duration = Duration::from_mins(30);
/// This many trainings, at least, run in a lifetime. The last two renew the dictionary.
const TRAININGS_PER_LIFETIME: u32 = 6;

impl Shard {
    pub async fn run_dictionary_training(self: Arc<Self>) {
        let (mut training_interval, mut sampled_through) = (MIN_TRAINING_INTERVAL, Timestamp(0));
        loop {
            self.wait_for_leadership().await;
            sleep(training_interval.min(self.get_dictionary_lifetime() / TRAININGS_PER_LIFETIME))
                .await;
            match self.train_dictionary(sampled_through).await {
                Ok(Some(through)) => {
                    sampled_through = through;
                    training_interval = (training_interval * 8).min(MAX_TRAINING_INTERVAL);
                }
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "postponed dictionary training"),
            }
        }
    }

    fn get_dictionary_lifetime(&self) -> Duration {
        let retained =
            self.group.read_state(|state| state.now.duration_since(state.purged_through));
        (retained.min(self.storage.retention_age) / RETENTION_STEP_COUNT)
            .max(MIN_TRAINING_INTERVAL * TRAININGS_PER_LIFETIME)
    }

    /// Returns the dictionaries, with a lower expiry if the retained period has since shrunk by half.
    fn list_dictionary_limits(&self, now: Timestamp) -> Vec<ActiveDictionary> {
        let lifetime = self.get_dictionary_lifetime();
        let limit_expiry = |dictionary: ActiveDictionary| {
            if dictionary.expires_at <= now + lifetime * 2 {
                return dictionary;
            }
            ActiveDictionary { expires_at: now + lifetime, ..dictionary }
        };
        self.group
            .read_state(|state| state.dictionaries.iter().map(|it| limit_expiry(it.0)).collect())
    }

    /// Removes the dictionaries that no record of `shards`, which must be all of them, can use.
    pub async fn purge_dictionaries(
        &self,
        log: &LogClient,
        shards: &[ShardStatus],
    ) -> Result<(), Status> {
        let through =
            shards.iter().map(|status| status.health.purged_through).min().unwrap_or_default();
        let limits = self.list_dictionary_limits(self.clock.take_sample()?.time);
        let is_due = |id| limits.iter().any(|limit| limit.id == id && limit.expires_at <= through);
        let mut should_purge = limits.iter().any(|limit| is_due(limit.id));
        // Shard 0 is first, so agents can have a lower expiry before another shard enforces it.
        for status in shards {
            let result = log.call(status.shard, protocol::LIMIT_DICTIONARIES, limits.clone()).await;
            let copies = result.map_err(|error| Status::Unavailable(error.to_string()))?;
            should_purge &= !copies.iter().any(|copy| copy.expires_at > through && is_due(copy.id));
        }
        if should_purge { self.propose(Command::PurgeDictionaries(through)).await } else { Ok(()) }
    }

    /// Trains on the newest records after `after`. Returns the end of their range, or `None` if
    /// there are too few.
    async fn train_dictionary(&self, after: Timestamp) -> Result<Option<Timestamp>, Status> {
        self.check_leader()?;
        let (now, log_start, through, known) = self.group.read_state(|state| {
            (state.now, state.get_log_start(), state.closed, state.dictionaries.clone())
        });
        let lifetime = self.get_dictionary_lifetime();
        let range = TimeRange { after: after.max(log_start).max(through - lifetime), through };
        let mut rows = self
            .query_index(log_start, move |index| index.select_newest(None, range, MAX_SAMPLE_COUNT))
            .await?;
        rows.retain(|row| row.length as usize <= MAX_SAMPLE_BYTES);
        if rows.len() < MIN_SAMPLE_COUNT || known.len() >= MAX_DICTIONARY_COUNT {
            return Ok(None);
        }
        let (records, _) = self.read_rows(rows, Access::Random, |_| true).await?;
        let renewal_end = now + lifetime * 2 / TRAININGS_PER_LIFETIME;
        let is_expiring = known.last().is_some_and(|(newest, _)| newest.expires_at < renewal_end);
        let result =
            tokio::task::spawn_blocking(move || train(&records, &known, is_expiring)).await;
        match result.map_err(|error| Status::Unavailable(error.to_string()))? {
            Ok(Some((id, bytes))) => {
                let dictionary = ActiveDictionary { id, expires_at: now + lifetime };
                self.propose(Command::AddDictionary(dictionary, bytes)).await?;
            }
            Ok(None) => {}
            Err(error) => tracing::debug!(%error, "cannot train a dictionary on these records"),
        }
        Ok(Some(through))
    }
}

/// Returns a dictionary for records like `records`, if it beats the compression that they have or
/// the current one `is_expiring`.
fn train(
    records: &[Record],
    known: &[(ActiveDictionary, Bytes)],
    is_expiring: bool,
) -> Result<Option<(DictionaryId, Bytes)>, FormatError> {
    let dictionaries = Dictionaries::default();
    known.iter().for_each(|(_, bytes)| dictionaries.insert(bytes));
    let mut decoder = PayloadDecoder::with_dictionaries(dictionaries.clone())?;
    let (mut samples, mut holdout, mut stored_bytes) = (Vec::new(), Vec::new(), 0);
    for (index, record) in records.iter().enumerate() {
        let Ok(payload) = decoder.decompress(record) else { continue };
        if payload.len() > MAX_SAMPLE_BYTES {
            continue;
        }
        if index % HOLDOUT_STRIDE == 0 {
            holdout.push(payload.to_vec());
            stored_bytes += record.payload.len();
        } else {
            samples.push(payload.to_vec());
        }
    }
    let dictionary = zstd::dict::from_samples(&samples, DICTIONARY_BYTES)?;
    let mut compressor = zstd::bulk::Compressor::with_dictionary(1, &dictionary)?;
    let mut new_bytes = 0;
    for payload in &holdout {
        new_bytes += compressor.compress(payload)?.len();
    }
    let new_id = get_dictionary_id(&dictionary).filter(|&id| !dictionaries.contains(id));
    let is_better = new_bytes as f64 <= stored_bytes as f64 * MAX_SIZE_RATIO;
    tracing::info!(stored_bytes, new_bytes, is_better, "trained a compression dictionary");
    Ok(new_id.filter(|_| is_better || is_expiring).map(|id| (id, dictionary.into())))
}
