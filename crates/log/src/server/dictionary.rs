//! Trains the cluster's compression dictionary on saved, and therefore masked, records.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{
    Dictionaries, FormatError, PayloadDecoder, Record, Timestamp, get_dictionary_id,
};
use shadowtee_rpc::Status;
use tokio::time::sleep;

use super::shard::Shard;
use crate::TimeRange;
use crate::command::Command;

const DICTIONARY_BYTES: usize = 32 << 10;
/// Dictionaries are never purged, and are part of every snapshot of shard 0.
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

impl Shard {
    pub async fn run_dictionary_training(self: Arc<Self>) {
        let (mut training_interval, mut sampled_through) = (MIN_TRAINING_INTERVAL, Timestamp(0));
        loop {
            self.wait_for_leadership().await;
            sleep(training_interval).await;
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

    /// Trains on the newest records after `after`. Returns the end of their range, or `None` if
    /// there are too few.
    async fn train_dictionary(&self, after: Timestamp) -> Result<Option<Timestamp>, Status> {
        self.check_leader()?;
        let (purged_through, through, known) = self
            .group
            .read_state(|state| (state.purged_through, state.closed, state.dictionaries.clone()));
        let range = TimeRange { after: after.max(purged_through), through };
        let mut rows = self
            .query_index(purged_through, move |index| {
                index.select_newest(None, range, MAX_SAMPLE_COUNT)
            })
            .await?;
        rows.retain(|row| row.length as usize <= MAX_SAMPLE_BYTES);
        if rows.len() < MIN_SAMPLE_COUNT || known.len() >= MAX_DICTIONARY_COUNT {
            return Ok(None);
        }
        let records = self.read_records(rows).await?;
        let result = tokio::task::spawn_blocking(move || train(&records, &known)).await;
        match result.map_err(|error| Status::Unavailable(error.to_string()))? {
            Ok(Some(dictionary)) => self.propose(Command::AddDictionary(dictionary)).await?,
            Ok(None) => {}
            Err(error) => tracing::debug!(%error, "cannot train a dictionary on these records"),
        }
        Ok(Some(through))
    }
}

/// Returns a dictionary for records like `records`, if it beats the compression that they have.
fn train(records: &[Record], known: &[Bytes]) -> Result<Option<Bytes>, FormatError> {
    let dictionaries = Dictionaries::default();
    known.iter().for_each(|dictionary| dictionaries.insert(dictionary));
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
    let is_new = get_dictionary_id(&dictionary).is_some_and(|id| !dictionaries.contains(id));
    let is_better = new_bytes as f64 <= stored_bytes as f64 * MAX_SIZE_RATIO;
    tracing::info!(stored_bytes, new_bytes, is_better, "trained a compression dictionary");
    Ok((is_new && is_better).then(|| dictionary.into()))
}
