//! One replica's access to its shard's objects.
//!
//! Without `[storage.object_store]`, every replica has a copy of each object in a directory, and
//! repairs it from its peers as it does its segments.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shadowtee_capture::ShardId;
use shadowtee_replication::{ExternalStorage, Group, Member};
use shadowtee_rpc::{CallError, Client, Role, Status, Transport};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::shard::Shard;
use crate::state::ShardState;
use crate::tier::{
    Location, ObjectId, ObjectInfo, ObjectSource, Section, SectionCache, SectionKey, SpanStore,
    TierError, get_prefix_path, get_shard_prefix, list_sections,
};
use crate::{LogClient, protocol};

const COPY_CHUNK_BYTES: u64 = 4 << 20;
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(10);
/// A failed read is reported for this long, unless the section is read successfully.
const READ_PROBLEM_LIFETIME: Duration = Duration::from_mins(1);

/// What the shards of a node share.
#[derive(Clone)]
pub(super) struct NodeContext {
    pub name: String,
    pub directory: PathBuf,
    pub transport: Transport,
    pub log: LogClient,
    pub log_nodes: Vec<Member>,
    pub object_store: Option<SpanStore>,
    pub section_cache: SectionCache,
    /// Held while an object is built, so that recompression takes one core at most.
    pub build_lock: Arc<tokio::sync::Mutex<()>>,
    /// See [`Shard::count_missing_file_blocks`].
    pub missing_block_count: Arc<std::sync::atomic::AtomicU64>,
    pub split_search: Arc<super::split_search::SplitSearch>,
    pub should_trust_disk: bool,
}

pub(super) struct ShardObjects {
    shard: ShardId,
    group: Group<ShardState>,
    pub node: NodeContext,
    pub directory: SpanStore,
    /// The length of each object in `directory`, or 0 if it may be damaged.
    pub copies: Mutex<BTreeMap<ObjectId, u64>>,
    /// The objects that every member lacked when this replica last tried to copy them.
    pub lost_ids: Mutex<BTreeSet<ObjectId>>,
    read_problem: Mutex<Option<(SectionKey, Instant, TierError)>>,
}

impl ShardObjects {
    /// `directory` and `copies` are from [`SpanStore::open_directory`].
    pub fn new(
        shard: ShardId,
        group: Group<ShardState>,
        node: NodeContext,
        directory: SpanStore,
        copies: Vec<(ObjectId, u64)>,
    ) -> Self {
        let copies = Mutex::new(copies.into_iter().collect());
        let (lost_ids, read_problem) = Default::default();
        Self { shard, group, node, directory, copies, lost_ids, read_problem }
    }

    fn get_prefix(&self) -> Option<String> {
        let first_timeline = self.group.read_state(|state| state.first_timeline)?;
        Some(get_shard_prefix(first_timeline, self.shard))
    }

    /// Returns the shard's part of `[storage.object_store]`.
    pub fn get_object_store(&self) -> Result<SpanStore, TierError> {
        let (Some(store), Some(prefix)) = (&self.node.object_store, self.get_prefix()) else {
            return Err(TierError::Store(format!(
                "{} has no [storage.object_store]",
                self.node.name
            )));
        };
        Ok(store.with_prefix(&prefix))
    }

    /// Tells `teardown` where the shard's objects are in `[storage.object_store]`, and who uses them.
    pub async fn save_prefix(&self) -> Result<(), TierError> {
        let Some(prefix) = self.get_prefix() else { return Ok(()) };
        let path = get_prefix_path(&self.node.directory, self.shard);
        let text = self.list_members().iter().fold(prefix, |text, it| text + "\n" + &it.name);
        if tokio::fs::read_to_string(&path).await.is_ok_and(|saved| saved == text) {
            return Ok(());
        }
        let result = tokio::fs::write(&path, text).await;
        result.map_err(|error| TierError::Store(format!("{}: {error}", path.display())))
    }

    pub fn connect(&self, member: &Member) -> Client {
        self.node.transport.get_client(Role::Log, &member.address)
    }

    pub fn list_members(&self) -> Vec<Member> {
        self.group.get_status().members.into_iter().map(|status| status.member).collect()
    }

    /// Returns the nodes that may have a copy: the members first, because a removed one may be down.
    fn list_peers(&self) -> Vec<Member> {
        let mut peers = self.list_members();
        let others = self.node.log_nodes.iter().filter(|node| !peers.contains(node));
        peers.extend(others.cloned().collect::<Vec<_>>());
        peers.retain(|peer| peer.name != self.node.name);
        peers
    }

    /// Returns the objects that should be in the directory, and are not.
    pub fn list_missing_objects(&self) -> Vec<ObjectInfo> {
        let (catalog, copies) =
            (self.group.read_state(|state| state.catalog.clone()), self.copies.lock());
        let objects = catalog.objects().iter().filter(|object| {
            object.location == Location::Replicas
                && copies.get(&object.id()) != Some(&object.length)
        });
        objects.cloned().collect()
    }

    /// Stores `object` at its location, and verifies it there.
    pub async fn put_object(&self, object: &ObjectInfo, bytes: Bytes) -> Result<(), TierError> {
        if object.location == Location::ObjectStore {
            self.save_prefix().await?;
            return self.get_object_store()?.put_verified(object, bytes).await;
        }
        // A new object replaces entries, and so is what frees a full disk.
        let is_new = self.group.read_state(|state| object.range.after >= state.get_log_start());
        let can_use_reserve = is_new && self.group.can_store_file(object.length);
        if self.group.get_status().is_disk_full && !can_use_reserve {
            return Err(TierError::Store(format!("{} is out of disk space", self.node.name)));
        }
        self.copies.lock().entry(object.id()).or_default();
        self.directory.put_verified(object, bytes).await?;
        self.copies.lock().insert(object.id(), object.length);
        Ok(())
    }

    /// Succeeds once this replica can read `object` without a peer.
    pub async fn acquire_object(&self, object: &ObjectInfo) -> Result<(), TierError> {
        if object.location == Location::ObjectStore {
            self.save_prefix().await?;
            return read_verified(&self.get_object_store()?, object, object.footer).await.map(drop);
        }
        if self.directory.verify_object(object).await.is_ok() {
            self.copies.lock().insert(object.id(), object.length);
            return Ok(());
        }
        let bytes = match self.read_from_peers(object.id(), 0..object.length, object.checksum).await
        {
            Err(TierError::Damaged { .. }) => self.assemble_object(object).await,
            result => result,
        };
        self.put_object(object, bytes?).await
    }

    /// Rebuilds `object` from whichever copy of each section is intact.
    async fn assemble_object(&self, object: &ObjectInfo) -> Result<Bytes, TierError> {
        let (footer, mut bytes) =
            (self.read_from_location(object, object.footer).await?, Vec::new());
        for section in list_sections(&footer)? {
            bytes.extend_from_slice(&self.read_from_location(object, section).await?);
        }
        bytes.extend_from_slice(&footer);
        bytes.extend(object.footer.length.to_le_bytes());
        Ok(bytes.into())
    }

    /// Makes the repair replace this replica's copy of an object.
    pub fn mark_damaged(&self, id: ObjectId, error: &TierError) {
        if self.copies.lock().get_mut(&id).is_some_and(|length| std::mem::take(length) > 0) {
            tracing::error!(shard = %self.shard, %error, "an object is damaged; it will be repaired");
        }
    }

    /// Returns `range` of an object from the first peer whose bytes have `checksum`. The error is
    /// [`TierError::Damaged`] only if every other member has answered that it lacks those bytes.
    async fn read_from_peers(
        &self,
        id: ObjectId,
        range: Range<u64>,
        checksum: u64,
    ) -> Result<Bytes, TierError> {
        let (mut failures, mut unconfirmed_members) = (Vec::new(), self.list_members());
        unconfirmed_members.retain(|member| member.name != self.node.name);
        for peer in self.list_peers() {
            let (client, mut bytes) = (self.connect(&peer), Vec::new());
            let read = async {
                for start in range.clone().step_by(COPY_CHUNK_BYTES as usize) {
                    let request =
                        (self.shard, (id, start..range.end.min(start + COPY_CHUNK_BYTES)));
                    bytes.extend_from_slice(
                        &client.call(protocol::READ_OBJECT, &request, PEER_TIMEOUT).await?,
                    );
                }
                Ok::<_, CallError>(())
            };
            match read.await {
                Ok(()) if xxh3_64(&bytes) == checksum => return Ok(bytes.into()),
                Ok(()) => failures.push(format!("; {}: checksum mismatch", peer.name)),
                Err(error) => {
                    failures.push(format!("; {}: {error}", peer.name));
                    if !matches!(error, CallError::Status(Status::Rejected(_))) {
                        continue;
                    }
                }
            }
            unconfirmed_members.retain(|member| member.name != peer.name);
        }
        if unconfirmed_members.is_empty() {
            let condition = "missing or corrupt on every replica";
            return Err(TierError::Damaged { name: id.to_string(), condition });
        }
        Err(TierError::Store(format!("no replica has an intact copy of {id}{}", failures.concat())))
    }

    pub fn get_read_problem(&self) -> Option<String> {
        let problem = self.read_problem.lock();
        let (_, _, error) = problem.as_ref().filter(|it| it.1.elapsed() < READ_PROBLEM_LIFETIME)?;
        Some(format!("cannot read tiered captures: {error}"))
    }

    async fn read_from_location(
        &self,
        object: &ObjectInfo,
        section: Section,
    ) -> Result<Bytes, TierError> {
        if object.location == Location::ObjectStore {
            return read_verified(&self.get_object_store()?, object, section).await;
        }
        match read_verified(&self.directory, object, section).await {
            Ok(bytes) => Ok(bytes),
            Err(error) => {
                self.mark_damaged(object.id(), &error);
                let read = self.read_from_peers(object.id(), section.get_range(), section.checksum);
                match (error, read.await) {
                    // This replica's copy may still be intact.
                    (error @ TierError::Store(_), Err(TierError::Damaged { .. })) => Err(error),
                    (_, result) => result,
                }
            }
        }
    }
}

async fn read_verified(
    store: &SpanStore,
    object: &ObjectInfo,
    section: Section,
) -> Result<Bytes, TierError> {
    let bytes = store.read_range(object.id(), section.get_range()).await?;
    let is_intact = xxh3_64(&bytes) == section.checksum;
    is_intact.then_some(bytes).ok_or_else(|| TierError::from_corruption(object.id()))
}

impl ObjectSource for ShardObjects {
    fn read_section<'a>(
        &'a self,
        object: &'a ObjectInfo,
        section: Section,
    ) -> BoxFuture<'a, Result<Bytes, TierError>> {
        async move {
            let result = self.read_from_location(object, section).await;
            let key = (object.id(), section.offset);
            let is_retained =
                self.group.read_state(|state| state.catalog.find_object(key.0).is_some());
            let mut problem = self.read_problem.lock();
            match &result {
                Ok(_) => drop(problem.take_if(|(failed_key, ..)| *failed_key == key)),
                Err(error) if is_retained => *problem = Some((key, Instant::now(), error.clone())),
                Err(_) => {}
            }
            result
        }
        .boxed()
    }
}

impl ExternalStorage for Shard {
    fn count_missing_entries(&self) -> u64 {
        let count_entries =
            |object: &ObjectInfo| (object.entry_indexes.end - object.entry_indexes.start).max(1);
        let mut objects = self.objects.list_missing_objects();
        // Waiting for a lost object would block every restart and member change until it expires.
        objects.retain(|object| !self.objects.lost_ids.lock().contains(&object.id()));
        let entry_count = objects.iter().map(count_entries).sum::<u64>();
        entry_count + self.count_index_backlog() + self.count_missing_file_blocks()
    }

    fn get_stored_bytes(&self) -> u64 {
        self.objects.copies.lock().values().sum()
    }
}
