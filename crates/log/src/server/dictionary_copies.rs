//! Copies shard 0's dictionaries to every other shard, so that its records can be read without shard 0.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{DictionaryId, ShardId, Timestamp};
use shadowtee_rpc::Status;
use tokio::time::sleep;

use super::shard::Shard;
use crate::LogClient;
use crate::command::Command;
use crate::protocol::{self, StoredDictionary};

const COPY_INTERVAL: Duration = Duration::from_secs(1);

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
