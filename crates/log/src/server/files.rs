//! Serves this node's copies of the [replicated files](crate::files).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use shadowtee_capture::ShardId;
use shadowtee_replication::Member;
use shadowtee_rpc::{Router, Status, WithPayloads};
use tokio::task::JoinSet;

use super::ServerError;
use super::shard::Shard;
use crate::files::protocol::{self, FileListing, FileProbe};
use crate::files::{BlockBucket, BlockId, FileError, FileStore, Frames, run_blocking};

const DIRECTORY_NAME: &str = "files";

impl Shard {
    /// Counts the blocks that the node lacks as a member of this shard, until it has first caught up.
    pub fn count_missing_file_blocks(&self) -> u64 {
        if self.id == ShardId(0) { self.objects.node.missing_block_count.load(Relaxed) } else { 0 }
    }
}

pub(super) struct FileReplica {
    /// Shard 0, whose members replicate the files.
    pub shard: Arc<Shard>,
    pub store: Arc<FileStore>,
    /// See [`FileProbe::knows_all_files`].
    pub knows_all_files: AtomicBool,
}

impl FileReplica {
    /// Opens the node's files, adds their methods to `router`, and starts their upkeep in `tasks`.
    pub fn start(
        shard: Arc<Shard>,
        router: &mut Router,
        tasks: &mut JoinSet<()>,
    ) -> Result<(), ServerError> {
        let path = shard.objects.node.directory.join(DIRECTORY_NAME);
        let store = FileStore::open(path.clone()).and_then(|store| {
            store.set_complete(store.is_complete() && shard.group.is_disk_current())?;
            Ok(store)
        });
        let store = Arc::new(store.map_err(|error| ServerError::Storage { path, error })?);
        let knows_all_files = AtomicBool::new(store.is_complete());
        let replica = Arc::new(Self { shard, store, knows_all_files });
        replica.add_methods(router);
        tasks.spawn(replica.clone().run_repair());
        tasks.spawn(replica.clone().run_scrubbing());
        tasks.spawn(replica.run_tiering());
        Ok(())
    }

    fn add_methods(self: &Arc<Self>, router: &mut Router) {
        router.add_with_state(protocol::LIST_VOTERS, self, |replica, _| async move {
            replica.shard.check_leader().map(|()| replica.list_voters())
        });
        router.add_with_state(protocol::LIST_FILES, self, |replica, ()| async move {
            let files = replica.store.list_files();
            Ok(FileListing { first_timeline: replica.get_first_timeline(), files })
        });
        router.add_with_state(protocol::PROBE_FILE, self, |replica, (name, offset)| async move {
            let knows_all_files = replica.knows_all_files.load(SeqCst);
            let (state, has_byte) = replica.store.probe_file(&name, offset);
            Ok(FileProbe { state, has_byte, knows_all_files })
        });
        router.add_with_state(protocol::READ_FRAMES, self, |replica, (block, range)| async move {
            let frames = replica.read_frames(block, range).await;
            let frames = frames.map_err(|error| Status::Unavailable(error.to_string()))?;
            Ok(WithPayloads { header: (), payloads: vec![frames.encoded] })
        });
        router.add_with_state(protocol::WRITE_FRAMES, self, |replica, request| async move {
            replica.check_voter()?;
            let WithPayloads { header: block, mut payloads } = request;
            let encoded = payloads.pop().unwrap_or_default();
            let write =
                replica.use_store(move |store| match Frames::parse_prefix(&block, &encoded) {
                    frames if frames.encoded.len() == encoded.len() => {
                        store.write_frames(&block, &frames)
                    }
                    _ => {
                        Err(FileError::Unavailable(format!("received invalid frames for {block}")))
                    }
                });
            Ok(write.await)
        });
        router.add_with_state(protocol::MERGE_FILE_STATE, self, |replica, request| async move {
            replica.check_voter()?;
            let (name, state) = request;
            Ok(replica.use_store(move |store| store.merge_state(&name, state)).await)
        });
    }

    /// Runs `job` on a thread that may block.
    pub async fn use_store<T: Send + 'static>(
        &self,
        job: impl FnOnce(&FileStore) -> Result<T, FileError> + Send + 'static,
    ) -> Result<T, FileError> {
        let store = self.store.clone();
        run_blocking(move || job(&store)).await
    }

    pub fn get_first_timeline(&self) -> Option<u64> {
        self.shard.group.read_state(|state| state.first_timeline)
    }

    pub fn get_bucket(&self) -> Option<BlockBucket> {
        let store = self.shard.objects.node.object_store.as_ref()?;
        Some(BlockBucket::new(store, self.get_first_timeline()?))
    }

    pub fn list_voters(&self) -> Vec<Member> {
        let members = self.shard.group.get_status().members.into_iter();
        members.filter(|status| status.is_voter).map(|status| status.member).collect()
    }

    /// A former voter must not count toward the majority of a client that has an outdated list.
    fn check_voter(&self) -> Result<(), Status> {
        let name = &self.shard.objects.node.name;
        match self.list_voters().iter().any(|voter| voter.name == *name) {
            true => Ok(()),
            false => Err(Status::Unavailable(format!("{name} is not a voter of shard 0"))),
        }
    }

    async fn read_frames(&self, block: BlockId, range: Range<u32>) -> Result<Frames, FileError> {
        let own_block = block.clone();
        let mut frames = self.use_store(move |store| store.read_block(&own_block)).await?;
        let state = self.store.probe_file(&block.file_name, 0).0.unwrap_or_default();
        if !frames.is_whole_block() && block.index < state.tiered_block_count && !state.is_deleted()
        {
            let bucket = self.get_bucket().ok_or_else(|| {
                let name = &self.shard.objects.node.name;
                FileError::Unavailable(format!("{name} cannot use [storage.object_store]"))
            })?;
            frames = bucket.get_block(&block).await?;
        }
        Ok(frames.select_range(&range))
    }
}
