//! Copies shard 0's dictionaries to every other shard, so that its records can be read without shard 0.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{DictionaryId, ShardId, Timestamp};
use shadowtee_rpc::Status;
use tokio::time::sleep;

use super::shard::Shard;
use crate::batch::decode_batch;
use crate::command::Command;
use crate::protocol::{self, StoredDictionary};
use crate::state::ShardState;
use crate::{ActiveDictionary, LogClient, LogError};

const COPY_INTERVAL: Duration = Duration::from_secs(1);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

fn list_dictionaries(state: &ShardState) -> Vec<ActiveDictionary> {
    state.dictionaries.iter().map(|(dictionary, _)| *dictionary).collect()
}

/// Returns whether shard 0 has the dictionary `id`, with an expiry at or after `timestamp`.
async fn is_valid_at(
    log: &LogClient,
    id: DictionaryId,
    timestamp: Timestamp,
) -> Result<bool, LogError> {
    let mut found_ids = Vec::new();
    while !found_ids.contains(&id) {
        let request = (found_ids.clone(), Timestamp(timestamp.0.saturating_sub(1)));
        match log.call(ShardId(0), protocol::FIND_DICTIONARY, request).await? {
            Some((dictionary, _)) => found_ids.push(dictionary.id),
            None => return Ok(false),
        }
    }
    Ok(true)
}

impl Shard {
    /// Only the leader answers, since an idle replica has no dictionaries.
    pub async fn find_dictionary(
        self: Arc<Self>,
        (known_ids, purged_through): (Vec<DictionaryId>, Timestamp),
    ) -> Result<Option<StoredDictionary>, Status> {
        self.check_leader()?;
        self.read_latest(|state| {
            let mut dictionaries = state.dictionaries.iter();
            dictionaries
                .find(|(it, _)| it.expires_at > purged_through && !known_ids.contains(&it.id))
                .cloned()
        })
        .await
    }

    pub async fn limit_dictionaries(
        self: Arc<Self>,
        limits: Vec<ActiveDictionary>,
    ) -> Result<Vec<ActiveDictionary>, Status> {
        let known = self.group.read_state(list_dictionaries);
        for limit in limits {
            if known.iter().any(|it| it.id == limit.id && it.expires_at > limit.expires_at) {
                self.propose(Command::AddDictionary(limit, Bytes::new())).await?;
            }
        }
        self.read_latest(list_dictionaries).await
    }

    /// Returns the dictionaries that records of `batch` need and that the log does not have, as after
    /// the restore of a backup, or would purge before those records.
    pub async fn find_lost_dictionaries(&self, batch: &[u8]) -> Result<Vec<DictionaryId>, Status> {
        let mut last_uses = BTreeMap::<DictionaryId, Timestamp>::new();
        for (item, _) in decode_batch(batch) {
            if let Some((id, (timestamp, _))) = item.get_dictionary_id().zip(item.get_position()) {
                let last_use = last_uses.entry(id).or_default();
                *last_use = timestamp.max(*last_use);
            }
        }
        let (known, mut lost_ids) = (self.group.read_state(list_dictionaries), Vec::new());
        for (id, last_use) in last_uses {
            let is_valid = match known.iter().find(|dictionary| dictionary.id == id) {
                Some(dictionary) => Ok(last_use <= dictionary.expires_at),
                None if self.id == ShardId(0) => Ok(false),
                None => {
                    is_valid_at(&self.objects.node.log.with_timeout(LOOKUP_TIMEOUT), id, last_use)
                        .await
                }
            };
            if !is_valid.map_err(|error| Status::Unavailable(error.to_string()))? {
                lost_ids.push(id);
            }
        }
        Ok(lost_ids)
    }

    pub async fn run_dictionary_copying(self: Arc<Self>, log: LogClient) {
        let log = log.with_timeout(COPY_INTERVAL);
        loop {
            self.wait_for_leadership().await;
            match self.update_dictionaries(&log).await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => {
                    tracing::debug!(shard = %self.id, %error, "postponed copying dictionaries")
                }
            }
            sleep(COPY_INTERVAL).await;
        }
    }

    /// Purges the copies that no retained record can use, and adds one. Returns whether it added one.
    async fn update_dictionaries(&self, log: &LogClient) -> Result<bool, Status> {
        self.check_active()?;
        let (known, purged_through) =
            self.group.read_state(|state| (list_dictionaries(state), state.purged_through));
        if known.iter().any(|dictionary| dictionary.expires_at <= purged_through) {
            self.propose(Command::PurgeDictionaries(purged_through)).await?;
        }
        let request = (known.iter().map(|dictionary| dictionary.id).collect(), purged_through);
        let result = log.call(ShardId(0), protocol::FIND_DICTIONARY, request).await;
        match result.map_err(|error| Status::Unavailable(error.to_string()))? {
            Some((dictionary, bytes)) => {
                self.propose(Command::AddDictionary(dictionary, bytes)).await.map(|()| true)
            }
            None => Ok(false),
        }
    }
}
