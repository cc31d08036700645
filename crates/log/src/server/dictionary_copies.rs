//! Copies shard 0's dictionaries to every other shard, so that its records can be read without shard 0.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{DictionaryId, ShardId, Timestamp};
use shadowtee_rpc::Status;
use tokio::time::sleep;

use super::shard::Shard;
use crate::LogClient;
use crate::batch::decode_batch;
use crate::command::Command;
use crate::protocol::{self, StoredDictionary};

const COPY_INTERVAL: Duration = Duration::from_secs(1);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

impl Shard {
    /// Only the leader answers, since an idle replica has no dictionaries.
    pub async fn find_dictionary(
        self: Arc<Self>,
        (known_ids, purged_through): (Vec<DictionaryId>, Timestamp),
    ) -> Result<Option<StoredDictionary>, Status> {
        self.check_leader()?;
        Ok(self.group.read_state(|state| {
            let mut dictionaries = state.dictionaries.iter();
            dictionaries
                .find(|(it, _)| it.expires_at > purged_through && !known_ids.contains(&it.id))
                .cloned()
        }))
    }

    /// Returns the dictionaries that records of `batch` need and that the log does not have, as after
    /// the restore of a backup.
    pub async fn find_lost_dictionaries(&self, batch: &[u8]) -> Result<Vec<DictionaryId>, Status> {
        let mut ids: Vec<_> =
            decode_batch(batch).filter_map(|(it, _)| it.get_dictionary_id()).collect();
        ids.dedup();
        self.group.read_state(|state| {
            ids.retain(|id| state.dictionaries.iter().all(|(known, _)| known.id != *id));
        });
        if self.id == ShardId(0) {
            return Ok(ids);
        }
        let mut lost_ids = Vec::new();
        for id in BTreeSet::from_iter(ids) {
            match self.objects.node.log.with_timeout(LOOKUP_TIMEOUT).get_dictionary(id).await {
                Ok(None) => lost_ids.push(id),
                Err(error) if error.is_transient() => {
                    return Err(Status::Unavailable(error.to_string()));
                }
                // A leader of release version 1 or 2 does not answer log nodes.
                Ok(Some(_)) | Err(_) => {}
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
        let (known, purged_through) = self.group.read_state(|state| {
            (Vec::from_iter(state.dictionaries.iter().map(|(it, _)| *it)), state.purged_through)
        });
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
