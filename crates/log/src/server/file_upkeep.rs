//! Repairs, verifies and tiers this node's copies of the [replicated files](crate::files).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shadowtee_replication::{Member, ReplicaPhase};
use shadowtee_rpc::Client;
use tokio::time::{Instant, sleep};

use super::files::FileReplica;
use crate::files::protocol::{self, METADATA_TIMEOUT, fetch_frames};
use crate::files::{
    BlockBucket, BlockId, FILE_BLOCK_BYTES, FileError, FileInfo, FileState, FileStore,
};

const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A round copies this many blocks of a file at most, so that a large one delays no other.
const ROUND_BLOCK_COUNT: usize = 64;
const CONCURRENT_BLOCK_COUNT: usize = 4;
/// The object store is searched for deleted and unknown files this often, and after each deletion.
const BUCKET_LISTING_INTERVAL: Duration = Duration::from_mins(1);

/// Another node that has answered in this round.
struct Peer {
    name: String,
    client: Client,
    files: BTreeMap<String, FileInfo>,
}

/// Whether each majority of `voters` that includes this node has one of `peers` too, or no other node.
fn has_listed_every_majority(voters: &[Member], peers: &[Peer]) -> bool {
    let is_listed = |voter: &&Member| peers.iter().any(|peer| peer.name == voter.name);
    let unlisted_count = voters.len() - voters.iter().filter(is_listed).count();
    !voters.is_empty() && unlisted_count <= (voters.len() / 2).max(1)
}

impl FileReplica {
    /// Keeps the node's files equal to those of its peers. Never returns.
    ///
    /// A node that is no member follows only their states. So it knows what it lacks as soon as it is
    /// added, and a change of members waits for its copies.
    pub(super) async fn run_repair(self: Arc<Self>) {
        let (node, mut has_caught_up, mut has_failed) = (&self.shard.objects.node, false, false);
        loop {
            let members = self.shard.objects.list_members();
            let is_member = self.shard.group.get_status().phase != ReplicaPhase::Idle
                && members.iter().any(|member| member.name == node.name);
            has_caught_up &= is_member;
            let peers = self.poll_peers(members, has_caught_up && !has_failed).await;
            let mut result = self.merge_states(&peers).await.map(|()| true);
            if !is_member
                || result.is_ok() && has_listed_every_majority(&self.list_voters(), &peers)
            {
                self.knows_all_files.store(is_member, Ordering::SeqCst);
            }
            let is_complete = self.knows_all_files.load(Ordering::SeqCst);
            let record = move |store: &FileStore| {
                store.set_complete(is_complete).map_err(FileError::from_cause)
            };
            result = self.use_store(record).await.and(result);
            // Afterwards, the writes in flight would make a healthy replica give up its leadership.
            let missing_count = if has_caught_up { 0 } else { self.count_missing_blocks() };
            node.missing_block_count.store(missing_count, Ordering::Relaxed);
            result = result.and(match is_member {
                true => self.copy_missing_blocks(&peers).await,
                false => self.remove_moved_blocks().await.map(|()| true),
            });
            if is_member && result == Ok(true) {
                has_caught_up = true;
                node.missing_block_count.store(0, Ordering::Relaxed);
            }
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%error, "cannot update the replicated files yet; retrying");
            }
            has_failed = result.is_err();
            if result != Ok(false) {
                sleep(UPKEEP_INTERVAL).await;
            }
        }
    }

    /// Lists the files of `members`. Unless `is_current`, it also asks the other configured nodes,
    /// which may be members that this node does not know of, or former members.
    async fn poll_peers(&self, mut members: Vec<Member>, is_current: bool) -> Vec<Peer> {
        let node = &self.shard.objects.node;
        members.extend(node.log_nodes.iter().filter(|_| !is_current).cloned());
        let mut members = BTreeMap::from_iter(members.into_iter().map(|it| (it.name.clone(), it)));
        members.remove(&node.name);
        let polls = members.into_values().map(|member| async move {
            let client = self.shard.objects.connect(&member);
            let listing = client.call(protocol::LIST_FILES, &(), METADATA_TIMEOUT).await.ok()?;
            // A node with another cluster's data, or with none, is no source.
            let own_timeline = self.get_first_timeline().or(listing.first_timeline);
            let is_same_log = own_timeline.is_some() && own_timeline == listing.first_timeline;
            let files = if is_same_log { listing.files } else { BTreeMap::new() };
            Some(Peer { name: member.name, client, files })
        });
        join_all(polls).await.into_iter().flatten().collect()
    }

    async fn merge_states(&self, peers: &[Peer]) -> Result<(), FileError> {
        let own_files = self.store.list_files();
        let mut states = Vec::new();
        for (name, info) in peers.iter().flat_map(|peer| &peer.files) {
            if own_files.get(name).is_none_or(|own| own.state.merge(info.state) != own.state) {
                states.push((name.clone(), info.state));
            }
        }
        self.use_store(move |store| {
            store.remove_expired_tombstones();
            let results = states.iter().map(|(name, state)| store.merge_state(name, *state));
            Vec::from_iter(results).into_iter().collect()
        })
        .await
    }

    fn count_missing_blocks(&self) -> u64 {
        let names = self.store.list_files().into_keys();
        names.map(|name| self.store.list_missing_offsets(&name).len() as u64).sum()
    }

    /// Returns false if more blocks remain for the next round. A block that no member has is skipped,
    /// because waiting for it would block every restart and change of members.
    async fn copy_missing_blocks(&self, peers: &[Peer]) -> Result<bool, FileError> {
        let (mut is_complete, mut last_error) = (true, None);
        for name in self.store.list_files().into_keys() {
            let offsets = stream::iter(self.store.list_missing_offsets(&name));
            let copies = offsets.map(|offset| self.copy_block(peers, &name, offset));
            let (mut copies, mut copied_count) = (copies.buffered(CONCURRENT_BLOCK_COUNT), 0);
            while copied_count < ROUND_BLOCK_COUNT {
                match copies.try_next().await {
                    Ok(Some(is_copied)) => copied_count += usize::from(is_copied),
                    result => {
                        last_error = result.err().or(last_error);
                        break;
                    }
                }
            }
            is_complete &= copied_count < ROUND_BLOCK_COUNT;
        }
        last_error.filter(|_| is_complete).map_or(Ok(is_complete), Err)
    }

    /// Copies the block that has `offset`, from there on. Returns false if no member has those bytes.
    async fn copy_block(&self, peers: &[Peer], name: &str, offset: u64) -> Result<bool, FileError> {
        let (block, start) = BlockId::locate_offset(name, offset);
        let mut sources = Vec::from_iter(peers.iter().filter(|peer| peer.files.contains_key(name)));
        sources.sort_by_key(|peer| std::cmp::Reverse(peer.files[name].readable_length));
        let mut result = Ok(false);
        for peer in sources {
            match self.copy_block_from(&peer.client, &block, start).await {
                Ok(true) => return Ok(true),
                other => result = result.and(other),
            }
        }
        let members = self.shard.objects.list_members();
        let has_answered = |name: &String| {
            *name == self.shard.objects.node.name || peers.iter().any(|peer| peer.name == *name)
        };
        match members.iter().find(|member| !has_answered(&member.name)) {
            Some(member) if result.is_ok() => Err(FileError::Unavailable(format!(
                "only {} may have {block}, and it does not answer",
                member.name
            ))),
            _ => result,
        }
    }

    async fn copy_block_from(
        &self,
        peer: &Client,
        block: &BlockId,
        own_length: u32,
    ) -> Result<bool, FileError> {
        // The peer's frames need not have a boundary at `own_length`.
        for start in [own_length, 0] {
            let Some(frames) = fetch_frames(peer, block, start..u32::MAX).await? else { break };
            let block = block.clone();
            if self.use_store(move |store| store.write_frames(&block, &frames)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// On a former member, deletes the blocks that every voter has.
    async fn remove_moved_blocks(&self) -> Result<(), FileError> {
        if self.store.find_next_block(&BlockId::default()).is_none() {
            return Ok(());
        }
        let log = self.shard.objects.node.log.with_timeout(METADATA_TIMEOUT);
        let Ok(voters) = log.call(self.shard.id, protocol::LIST_VOTERS, ()).await else {
            return Ok(());
        };
        // This node's configuration and last membership may lack a voter.
        let peers = self.poll_peers(voters.clone(), true).await;
        for name in self.store.list_files().into_keys() {
            let stored_end = self.store.get_stored_end(&name);
            // `peers` lacks this node, so it deletes nothing if it is a voter after all.
            let has_copy = |voter: &Member| {
                let peer = peers.iter().find(|peer| peer.name == voter.name);
                let info = peer.and_then(|peer| peer.files.get(&name));
                info.is_some_and(|info| info.readable_length >= stored_end)
            };
            if voters.iter().all(has_copy) {
                self.use_store(move |store| store.remove_blocks_before(&name, u64::MAX)).await?;
            }
        }
        Ok(())
    }

    /// Verifies one block in each interval, so that damage is repaired before a reader needs the
    /// block. Never returns.
    pub(super) async fn run_scrubbing(self: Arc<Self>) {
        let mut position = BlockId::default();
        loop {
            sleep(UPKEEP_INTERVAL).await;
            let next_block = self.store.find_next_block(&position);
            position = next_block.clone().unwrap_or_default();
            if let Some(block) = next_block
                && let Err(error) = self.use_store(move |store| store.read_block(&block)).await
            {
                tracing::warn!(%error, "cannot verify {position}");
            }
        }
    }

    /// Moves whole blocks to `[storage.object_store]`, and deletes those of deleted files there.
    pub(super) async fn run_tiering(self: Arc<Self>) {
        let mut last_listing = (Instant::now(), 0);
        while self.shard.objects.node.object_store.is_some() {
            sleep(UPKEEP_INTERVAL).await;
            let Some(bucket) = self.get_bucket() else { continue };
            let result = self.update_bucket(&bucket, &mut last_listing).await;
            let problem = result.err().map(|error| {
                format!("cannot update the snapshots in [storage.object_store]: {error}")
            });
            self.shard.report_tier_problem(|problems| &mut problems.files, problem);
        }
    }

    /// `last_listing` has the time of the last search for deleted files, and their count then.
    async fn update_bucket(
        &self,
        bucket: &BlockBucket,
        last_listing: &mut (Instant, usize),
    ) -> Result<(), FileError> {
        let (is_leader, storage) = (self.shard.check_leader().is_ok(), &self.shard.storage);
        let (deleted_files, files): (BTreeMap<_, _>, BTreeMap<_, _>) =
            self.store.list_files().into_iter().partition(|(_, info)| info.state.is_deleted());
        let is_listing_due = deleted_files.len() != last_listing.1
            || last_listing.0.elapsed() > BUCKET_LISTING_INTERVAL;
        if is_leader && is_listing_due {
            for name in bucket.list_file_names().await? {
                if deleted_files.contains_key(&name)
                    || !files.contains_key(&name) && self.is_unknown_file(&name).await
                {
                    bucket.delete_file(&name).await?;
                }
            }
            *last_listing = (Instant::now(), deleted_files.len());
        }
        let mut result = Ok(());
        for (name, info) in files {
            if is_leader && storage.tier_after <= storage.retention_age {
                result = result.and(self.upload_blocks(bucket, &name, info).await);
            }
            result = result.and(self.remove_tiered_blocks(bucket, name, info.state).await);
        }
        result
    }

    /// Whether every member answers and none has the file `name`, as after a restore from an earlier backup.
    async fn is_unknown_file(&self, name: &str) -> bool {
        let members = self.shard.objects.list_members();
        let peers = self.poll_peers(members.clone(), true).await;
        peers.len() + 1 == members.len()
            && peers.iter().all(|peer| !peer.files.contains_key(name))
            && !self.store.list_files().contains_key(name)
    }

    async fn upload_blocks(
        &self,
        bucket: &BlockBucket,
        name: &str,
        info: FileInfo,
    ) -> Result<(), FileError> {
        let first_index = info.state.tiered_block_count;
        let end_index =
            (info.readable_length / FILE_BLOCK_BYTES).min(first_index + ROUND_BLOCK_COUNT as u64);
        if end_index <= first_index {
            return Ok(());
        }
        self.shard.objects.save_prefix().await.map_err(FileError::from_cause)?;
        let uploads = stream::iter(first_index..end_index).map(|index| async move {
            let block = BlockId { file_name: name.into(), index };
            let own_block = block.clone();
            match self.use_store(move |store| store.read_block(&own_block)).await? {
                frames if frames.is_whole_block() => bucket.put_block(&block, frames).await,
                _ => Err(FileError::Unavailable(format!("{block} awaits its repair"))),
            }
        });
        uploads.buffer_unordered(CONCURRENT_BLOCK_COUNT).try_collect::<()>().await?;
        let state = FileState { tiered_block_count: end_index, ..FileState::default() };
        let name = name.to_owned();
        self.use_store(move |store| store.merge_state(&name, state)).await
    }

    /// Deletes this node's copies of the tiered blocks, once it has read one from `bucket` itself.
    async fn remove_tiered_blocks(
        &self,
        bucket: &BlockBucket,
        name: String,
        FileState { tiered_block_count, .. }: FileState,
    ) -> Result<(), FileError> {
        let Some(index) = self.store.find_last_block_before(&name, tiered_block_count) else {
            return Ok(());
        };
        bucket.get_block(&BlockId { file_name: name.clone(), index }).await?;
        self.use_store(move |store| store.remove_blocks_before(&name, tiered_block_count)).await
    }
}
