//! Reads and writes the [replicated files](crate::files).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shadowtee_capture::ShardId;
use shadowtee_replication::Member;
use shadowtee_rpc::{Client, Role, WithPayloads};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::LogClient;
use crate::files::protocol::{self, FileProbe, METADATA_TIMEOUT, TRANSFER_TIMEOUT, fetch_frames};
use crate::files::{BlockId, FileError, FileInfo, FileState, Frames, run_blocking};

const VOTER_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// A replica with this many unanswered writes gets no further one, and repairs itself later.
const MAX_PENDING_WRITE_COUNT: usize = 32;

/// A client of the log's replicated files. Every method can be repeated. Clones share connections.
#[derive(Clone)]
pub struct FileClient {
    log: LogClient,
    voters: Arc<Mutex<VoterCache>>,
}

#[derive(Default)]
struct VoterCache {
    replicas: Vec<Replica>,
    refreshed_at: Option<Instant>,
}

#[derive(Clone)]
struct Replica {
    client: Client,
    write_permits: Arc<Semaphore>,
}

/// The result of [`FileClient::read_chunk`].
#[derive(Clone, Debug)]
pub struct FileChunk {
    /// Empty only at the end of the file.
    pub bytes: Bytes,
    /// The file's state before the read.
    pub state: FileState,
}

fn is_majority(count: usize, replicas: &[Replica]) -> bool {
    count > replicas.len() / 2
}

impl FileClient {
    /// Creates a client of the files of `log`. It connects on demand.
    pub fn new(log: &LogClient) -> Self {
        Self { log: log.clone(), voters: Arc::default() }
    }

    /// Waits for the leader of shard 0 only at the first call.
    async fn get_replicas(&self) -> Result<Vec<Replica>, FileError> {
        {
            let mut voters = self.voters.lock();
            if let Some(refreshed_at) = &mut voters.refreshed_at {
                if refreshed_at.elapsed() > VOTER_REFRESH_INTERVAL {
                    *refreshed_at = Instant::now();
                    let client = self.clone();
                    tokio::spawn(async move { client.fetch_replicas().await.is_ok() });
                }
                return Ok(voters.replicas.clone());
            }
        }
        self.fetch_replicas().await
    }

    async fn fetch_replicas(&self) -> Result<Vec<Replica>, FileError> {
        let members = self.log.call(ShardId(0), protocol::LIST_VOTERS, ()).await;
        let (shared, mut voters) = (&self.log.shared, self.voters.lock());
        let connect = |member: &Member| {
            let configured = shared.configured_nodes.iter().find(|node| node.name == member.name);
            let address = &configured.unwrap_or(member).address;
            let known = voters.replicas.iter().find(|replica| replica.client.address() == address);
            known.cloned().unwrap_or_else(|| Replica {
                // Blocks must not delay the process's other calls, such as those for cluster time.
                client: shared.transport.create_client(Role::Log, address),
                write_permits: Arc::new(Semaphore::new(MAX_PENDING_WRITE_COUNT)),
            })
        };
        let replicas = Vec::from_iter(members.map_err(FileError::from_cause)?.iter().map(connect));
        *voters = VoterCache { replicas: replicas.clone(), refreshed_at: Some(Instant::now()) };
        Ok(replicas)
    }

    /// Returns every file that a majority has, tombstones included, and possibly others.
    /// [`FileInfo::readable_length`] is that of the best replica.
    pub async fn list_files(&self) -> Result<BTreeMap<String, FileInfo>, FileError> {
        let replicas = self.get_replicas().await?;
        let calls =
            replicas.iter().map(|it| it.client.call(protocol::LIST_FILES, &(), METADATA_TIMEOUT));
        let results = join_all(calls).await;
        if let Some(error) = results.iter().find_map(|result| result.as_ref().err())
            && !is_majority(results.iter().flatten().count(), &replicas)
        {
            return Err(FileError::from_cause(error));
        }
        let mut files = BTreeMap::<String, FileInfo>::new();
        for (name, info) in results.into_iter().flatten().flat_map(|listing| listing.files) {
            let merged = files.entry(name).or_default();
            merged.state = merged.state.merge(info.state);
            merged.readable_length = merged.readable_length.max(info.readable_length);
        }
        Ok(files)
    }

    /// Returns up to `max_length` bytes from `offset` on, all from one block.
    pub async fn read_chunk(
        &self,
        name: &str,
        offset: u64,
        max_length: u32,
    ) -> Result<FileChunk, FileError> {
        match read_from_replicas(&self.get_replicas().await?, name, offset, max_length).await {
            // The file may have moved to other nodes since the last call.
            Err(FileError::Missing(_)) => {
                read_from_replicas(&self.fetch_replicas().await?, name, offset, max_length).await
            }
            result => result,
        }
    }

    /// Returns once a majority has flushed `content`, which is a prefix of the block at `index`. Earlier
    /// calls have written its first `written_length` bytes.
    pub async fn write_block(
        &self,
        name: &str,
        index: u64,
        content: Bytes,
        written_length: usize,
    ) -> Result<(), FileError> {
        let block = BlockId { file_name: name.into(), index };
        let build_request = move |start: usize| {
            let (block, content) = (block.clone(), content.slice(start..));
            run_blocking(move || {
                let payloads = vec![Frames::encode(&block, start as u32, &content)?.encoded];
                Ok(WithPayloads { header: block, payloads })
            })
        };
        let request = build_request(written_length).await?;
        self.call_majority(move |client| {
            let (request, build_request) = (request.clone(), build_request.clone());
            async move {
                // A replica that has missed a write needs the block from its start.
                if !write_frames(&client, &request).await? {
                    write_frames(&client, &build_request(0).await?).await?;
                }
                Ok(())
            }
        })
        .await
    }

    /// Ends the file at `length`, or at the end of its last write if that is greater.
    pub async fn seal_file(&self, name: &str, length: u64) -> Result<(), FileError> {
        self.merge_state(name, FileState { length, is_sealed: true, ..FileState::default() }).await
    }

    /// Deletes the file, which need not exist. Its name cannot be used again.
    pub async fn delete_file(&self, name: &str) -> Result<(), FileError> {
        let deleted_at = Some(std::time::SystemTime::now());
        self.merge_state(name, FileState { deleted_at, ..FileState::default() }).await
    }

    async fn merge_state(&self, name: &str, state: FileState) -> Result<(), FileError> {
        self.call_majority(|client| {
            let request = (name.to_owned(), state);
            async move {
                let call = client.call(protocol::MERGE_FILE_STATE, &request, TRANSFER_TIMEOUT);
                call.await.map_err(FileError::from_cause)?
            }
        })
        .await
    }

    /// Returns once `call` has succeeded on a majority. The remaining calls continue.
    async fn call_majority<F>(&self, call: impl Fn(Client) -> F) -> Result<(), FileError>
    where
        F: Future<Output = Result<(), FileError>> + Send + 'static,
    {
        let (replicas, mut tasks) = (self.get_replicas().await?, FuturesUnordered::new());
        let mut last_error = FileError::from_cause("the log nodes have too many pending writes");
        for replica in &replicas {
            if let Ok(permit) = replica.write_permits.clone().try_acquire_owned() {
                let future = call(replica.client.clone());
                tasks.push(tokio::spawn(async move {
                    let _permit = permit;
                    future.await
                }));
            }
        }
        let (mut success_count, mut refusals) = (0, Vec::new());
        while let Some(result) = tasks.next().await {
            match result.map_err(FileError::from_cause).flatten() {
                Ok(()) => success_count += 1,
                Err(error @ FileError::Unavailable(_)) => last_error = error,
                Err(refusal) => refusals.push(refusal),
            }
            if is_majority(success_count, &replicas) {
                return Ok(());
            }
        }
        // A refusal is final only if the other replicas are no majority.
        let is_refused = !is_majority(replicas.len() - refusals.len(), &replicas);
        Err(refusals.pop().filter(|_| is_refused).unwrap_or(last_error))
    }
}

async fn write_frames(client: &Client, request: &WithPayloads<BlockId>) -> Result<bool, FileError> {
    let call = client.call(protocol::WRITE_FRAMES, request, TRANSFER_TIMEOUT);
    call.await.map_err(FileError::from_cause)?
}

/// Probes all `replicas` at once, and reads from the first that has the bytes, so that one which is
/// paused or behind costs no time.
async fn read_from_replicas(
    replicas: &[Replica],
    name: &str,
    offset: u64,
    max_length: u32,
) -> Result<FileChunk, FileError> {
    let (request, mut probes) = (&(name.to_owned(), offset), FuturesUnordered::new());
    for Replica { client, .. } in replicas {
        let probe = client.call(protocol::PROBE_FILE, request, METADATA_TIMEOUT);
        probes.push(async move { (client, probe.await) });
    }
    let (block, start) = BlockId::locate_offset(name, offset);
    let (mut state, mut state_count, mut last_error) = (FileState::default(), 0, None);
    let mut absence_count = 0;
    while let Some((client, result)) = probes.next().await {
        let FileProbe { state: own_state, has_byte, knows_all_files } =
            result.unwrap_or_else(|error| {
                last_error = Some(FileError::from_cause(error));
                FileProbe::default()
            });
        state = state.merge(own_state.unwrap_or_default());
        state_count += usize::from(own_state.is_some());
        // A durable file is on a majority, which has a replica in common with every other majority.
        absence_count += usize::from(knows_all_files && own_state.is_none());
        if state.is_deleted() || state_count == 0 && is_majority(absence_count, replicas) {
            return Err(FileError::Missing(name.into()));
        }
        if has_byte {
            match fetch_frames(client, &block, start..start.saturating_add(max_length)).await {
                Ok(Some(frames)) => {
                    let skipped_length = (start - frames.range.start) as usize;
                    let mut bytes = run_blocking(move || frames.decode()).await?;
                    bytes.truncate(skipped_length + max_length as usize);
                    return Ok(FileChunk { bytes: bytes.slice(skipped_length..), state });
                }
                Ok(None) => {}
                Err(error) => last_error = Some(error),
            }
        }
        // A replica that does not know the file may have lost its disk, so it is no witness of the end.
        let is_conclusive = is_majority(state_count, replicas)
            || state_count > 0 && probes.is_empty() && (state.is_sealed || last_error.is_none());
        if is_conclusive && state.length <= offset {
            return Ok(FileChunk { bytes: Bytes::new(), state });
        }
    }
    Err(last_error.unwrap_or_else(|| {
        FileError::Missing(if state_count == 0 { name.into() } else { block.to_string() })
    }))
}
