//! Follows the attachments that the partitions of a run commit.

use std::collections::BTreeMap;

use shadowtee_capture::{CaptureId, RunId, ShardId, SlotRange, Timestamp};

use super::{LogClient, LogError};
use crate::PartitionState;
use crate::outcomes::decode_outcomes;
use crate::protocol::{self, CommitPosition};

/// The result of [`AttachmentReader::read_page`].
#[derive(Debug, Default)]
pub struct AttachmentPage {
    /// Those of one partition are in commit order.
    pub attachments: Vec<(CaptureId, Vec<u8>)>,
    /// The run's partitions, if every attachment through their cursors has now been returned.
    pub partitions: Option<Vec<(SlotRange, PartitionState)>>,
}

/// Returns each attachment of a run once.
pub struct AttachmentReader {
    client: LogClient,
    run: RunId,
    after: Timestamp,
    /// Each shard's next entry index, and its number of partitions when its splits were last fetched.
    positions: BTreeMap<ShardId, (u64, usize)>,
}

impl LogClient {
    /// Returns a reader of the attachments of the captures of `run` after `after`, and of some earlier ones.
    pub fn create_attachment_reader(&self, run: RunId, after: Timestamp) -> AttachmentReader {
        AttachmentReader { client: self.clone(), run, after, positions: BTreeMap::new() }
    }
}

impl AttachmentReader {
    /// Reads the next commits of every shard. After an error, the reader has not advanced.
    pub async fn read_page(&mut self) -> Result<AttachmentPage, LogError> {
        let Self { client, run, after, positions } = &*self;
        let results = client.call_every_shard(|shard| async move {
            let known = positions.get(&shard);
            let position =
                known.map_or(CommitPosition::After(*after), |it| CommitPosition::EntryIndex(it.0));
            let response = client.call(shard, protocol::FOLLOW_COMMITS, (*run, position)).await?;
            let known_count = known.map_or(0, |it| it.1);
            let partition_count = response.header.partitions.as_ref().map_or(known_count, Vec::len);
            // A split adds partitions to this shard, and begins others in a shard that may be unknown.
            if partition_count != known_count {
                client.fetch_splits(shard).await?;
            }
            Ok::<_, LogError>((shard, partition_count, response))
        });
        let mut page = AttachmentPage { partitions: Some(Vec::new()), ..AttachmentPage::default() };
        let mut positions = BTreeMap::new();
        for result in results.await {
            let (shard, partition_count, response) = result?;
            for frame in &response.payloads {
                page.attachments.extend(decode_outcomes(frame)?.attachments);
            }
            let lists = page.partitions.zip(response.header.partitions);
            page.partitions = lists.map(|(all, shard)| [all, shard].concat());
            positions.insert(shard, (response.header.next_index, partition_count));
        }
        self.positions = positions;
        Ok(page)
    }
}
