//! Fetches snapshots from the log nodes. The snapshot node serves those that it has yet to upload.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shadowtee_log::FileError;
use shadowtee_overlay::{PathContext, check_free_space, get_directory_size};
use shadowtee_rpc::{CallError, Client, Method, Role, Router, Status, Transport, WithPayloads};

use super::manifest::{compute_checksum, is_below_root};
use super::replicas::{ReplicatedSnapshot, SNAPSHOT_HEADER_BYTES};
use super::*;

const READ_CHUNK: Method<ChunkRequest, WithPayloads<()>> =
    Method::new("snapshot.read_chunk", &[Role::Worker, Role::Admin]).idempotent();
pub(super) const CHUNK_BYTES: u64 = 1 << 20;
const CONCURRENT_FILE_COUNT: usize = 8;
const CONCURRENT_CHUNK_COUNT: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// A fetch outlasts a restart of the server that takes less than this.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The answer is shorter than [`CHUNK_BYTES`] only at the end of the file.
#[derive(Serialize, Deserialize)]
pub(super) struct ChunkRequest {
    /// Relative to the store's directory.
    pub(super) path: PathBuf,
    pub(super) offset: u64,
}

impl SnapshotStore {
    /// Returns the methods through which other machines fetch this store's snapshots. Serve them
    /// with the admin role.
    pub fn create_router(&self) -> Router {
        let mut router = Router::new();
        router.add_with_state(READ_CHUNK, &self.directory, |directory, request| async move {
            let path = request.path.clone();
            let chunk = run_blocking(move || read_chunk(&directory, &request)).await;
            let chunk = chunk
                .map_err(|error| Status::Rejected(format!("cannot read {path:?}: {error}")))?;
            Ok(WithPayloads { header: (), payloads: vec![chunk] })
        });
        change_log::add_read_method(&mut router, &self.directory);
        router
    }

    pub(super) fn create_client(&self, address: &str) -> Result<Client, String> {
        let transport = Transport::new(Role::Worker, self.credentials_directory.as_deref());
        Ok(transport.map_err(|error| error.to_string())?.get_client(Role::Admin, address))
    }

    /// Returns the log's complete copy of the snapshot of `generation`.
    pub(super) async fn open_replicated_snapshot(&self, generation: &Generation) -> Result<Source> {
        let name = get_name(&generation.directory);
        let Some(connector) = &self.replicas else {
            return Err(to_missing_error(
                name,
                "it is not on this machine, and there is no log node",
            ));
        };
        let client = connector.get_client().map_err(|error| to_fetch_error(name, error))?;
        let result = ReplicatedSnapshot::open(client, generation.timestamp).await;
        result.map(Source::Replicas).map_err(|error| convert_error(name, error))
    }

    /// Waits until a source is known to have the snapshot of `generation`, or to lack it.
    pub(super) async fn select_source(&self, generation: &Generation) -> Result<Source> {
        let name = get_name(&generation.directory);
        retry_fetch(|| async {
            let result = self.open_replicated_snapshot(generation).await;
            let (Err(error), Some(address)) = (&result, &generation.server_address) else {
                return result;
            };
            let client = self.create_client(address).map_err(|it| to_fetch_error(name, it))?;
            match fetch_chunk(&client, name, Path::new(MANIFEST_FILE), 0).await {
                Err(_) if !error.is_snapshot_lost() => result,
                result => result.map(|_| Source::Server(client)),
            }
        })
        .await
    }

    /// Fetches the snapshot of `generation`, or waits for another task or process that is fetching it.
    pub(super) async fn fetch_snapshot(
        &self,
        generation: &Generation,
        source: Source,
    ) -> Result<Snapshot> {
        let name = get_name(&generation.directory);
        let final_directory = self.directory.join(name);
        let directory = self.directory.join(format!("{FETCH_PREFIX}{name}"));
        let lock = loop {
            let (store, directory, final_directory) =
                (self.clone(), directory.clone(), final_directory.clone());
            match run_blocking(move || store.claim_fetch(&directory, &final_directory)).await? {
                Claim::Finished(snapshot) => return Ok(snapshot),
                Claim::Acquired(lock) => break lock,
                Claim::Busy => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        };
        let fetch = Fetch { source, name, directory };
        let encoded_manifest = fetch.fetch_files().await?;
        let (directory, name) = (fetch.directory, name.to_owned());
        run_blocking(move || {
            let _lock = lock;
            let marker_path = directory.join(FETCHED_MARKER_FILE);
            File::create(&marker_path).describe_path("create", &marker_path)?;
            commit_directory(&directory, &encoded_manifest, &name)
        })
        .await
    }

    fn claim_fetch(&self, directory: &Path, final_directory: &Path) -> Result<Claim> {
        let _store_lock = self.lock()?;
        // The order matters: a fetch that finishes meanwhile renames `directory` without the lock.
        let handle = File::open(directory).ok();
        if handle.as_ref().is_some_and(|handle| handle.try_lock().is_err()) {
            return Ok(Claim::Busy);
        }
        if final_directory.exists() {
            return Snapshot::open(final_directory).map(Claim::Finished);
        }
        fs::create_dir_all(directory).describe_path("create", directory)?;
        handle.map_or_else(|| lock_directory(directory), Ok).map(Claim::Acquired)
    }
}

enum Claim {
    Finished(Snapshot),
    Acquired(File),
    Busy,
}

pub(super) fn read_chunk(store_directory: &Path, request: &ChunkRequest) -> io::Result<Bytes> {
    if !is_below_root(&request.path)
        || request.path.as_os_str().as_encoded_bytes().starts_with(b".")
    {
        return Err(io::Error::other("it is not in a snapshot"));
    }
    let file = File::open(store_directory.join(&request.path))?;
    let length = file.metadata()?.len().saturating_sub(request.offset).min(CHUNK_BYTES);
    let mut chunk = vec![0; length as usize];
    file.read_exact_at(&mut chunk, request.offset)?;
    Ok(chunk.into())
}

pub(super) enum Source {
    Replicas(ReplicatedSnapshot),
    Server(Client),
}

struct Fetch<'a> {
    source: Source,
    name: &'a str,
    /// Keeps what has arrived, for the next attempt.
    directory: PathBuf,
}

impl Fetch<'_> {
    async fn fetch_manifest(&self) -> Result<Vec<u8>> {
        let client = match &self.source {
            Source::Server(client) => client,
            Source::Replicas(snapshot) => {
                let result = snapshot.read_manifest().await;
                return result.map(Vec::from).map_err(|error| convert_error(self.name, error));
            }
        };
        let (path, mut encoded) = (Path::new(MANIFEST_FILE), Vec::new());
        loop {
            let chunk = fetch_chunk(client, self.name, path, encoded.len() as u64).await?;
            encoded.extend_from_slice(&chunk);
            if (chunk.len() as u64) < CHUNK_BYTES {
                return Ok(encoded);
            }
        }
    }

    /// Returns the content of the manifest.
    async fn fetch_files(&self) -> Result<Vec<u8>> {
        let encoded = retry_fetch(|| self.fetch_manifest()).await?;
        let manifest = Manifest::decode(&encoded, self.name)
            .map_err(|reason| to_missing_error(self.name, reason))?;
        let data_directory = self.directory.join(DATA_DIRECTORY);
        for path in &manifest.directories {
            let path = data_directory.join(path);
            fs::create_dir_all(&path).describe_path("create", &path)?;
        }
        let missing_bytes =
            manifest.get_size().saturating_sub(get_directory_size(&self.directory)?);
        check_free_space(&self.directory, missing_bytes)?;
        tracing::info!("fetching {missing_bytes} bytes of the snapshot {}", self.name);
        let starts = manifest.list_file_offsets(SNAPSHOT_HEADER_BYTES + encoded.len() as u64);
        let files = stream::iter(manifest.files.into_iter().zip(starts)).map(Ok);
        let fetch = |(file, start)| self.fetch_file(file, start);
        files.try_for_each_concurrent(CONCURRENT_FILE_COUNT, fetch).await?;
        Ok(encoded)
    }

    /// `file_start` is the file's offset in the log's copy of the snapshot.
    async fn fetch_file(&self, expected: ManifestFile, file_start: u64) -> Result<()> {
        let relative_path = Path::new(DATA_DIRECTORY).join(&expected.path);
        let path = self.directory.join(&relative_path);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = Arc::new(file.describe_path("create", &path)?);
        // Chunks are written in order, so the length is where an earlier attempt stopped. If the
        // result is wrong, as it can be after a power loss, the whole file is fetched again.
        for start in [file.metadata().describe_path("measure", &path)?.len(), 0] {
            let offsets = (start..expected.size).step_by(CHUNK_BYTES as usize);
            let relative_path = &relative_path;
            let read = |offset: u64| async move {
                match &self.source {
                    Source::Server(client) => {
                        fetch_chunk(client, self.name, relative_path, offset).await
                    }
                    Source::Replicas(snapshot) => {
                        let length = CHUNK_BYTES.min(expected.size - offset);
                        let result = snapshot.read_range(file_start + offset, length).await;
                        result.map_err(|error| convert_error(self.name, error))
                    }
                }
            };
            let mut chunks = stream::iter(offsets)
                .map(|offset| async move { (offset, retry_fetch(|| read(offset)).await) })
                .buffered(CONCURRENT_CHUNK_COUNT);
            while let Some((offset, chunk)) = chunks.next().await {
                let (file, chunk) = (file.clone(), chunk?);
                run_blocking(move || file.write_all_at(&chunk, offset))
                    .await
                    .describe_path("write", &path)?;
            }
            let own_path = path.clone();
            let result = run_blocking(move || compute_checksum(&File::open(own_path)?)).await;
            if result.describe_path("read", &path)?.1 == expected.checksum {
                return Ok(());
            }
            file.set_len(0).describe_path("truncate", &path)?;
        }
        let address = match &self.source {
            Source::Replicas(_) => "the log nodes",
            Source::Server(client) => client.address(),
        };
        Err(to_missing_error(
            self.name,
            format_args!("{:?} from {address} does not match its checksum", expected.path),
        ))
    }
}

/// Reads `path` in the snapshot `name` from the snapshot node.
async fn fetch_chunk(client: &Client, name: &str, path: &Path, offset: u64) -> Result<Bytes> {
    let request = ChunkRequest { path: Path::new(name).join(path), offset };
    match client.call(READ_CHUNK, &request, CALL_TIMEOUT).await {
        Ok(mut response) => Ok(response.payloads.pop().unwrap_or_default()),
        Err(error @ CallError::Status(Status::Rejected(_))) => Err(to_missing_error(name, error)),
        Err(error) => Err(to_fetch_error(name, error)),
    }
}

/// Repeats `fetch` for up to [`RETRY_TIMEOUT`], unless its source lacks the snapshot.
async fn retry_fetch<T, F: Future<Output = Result<T>>>(fetch: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match Box::pin(fetch()).await {
            Err(DatabaseError::Fetch { .. }) if Instant::now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

fn convert_error(name: &str, error: FileError) -> DatabaseError {
    match error {
        FileError::Missing(_) => to_missing_error(name, error),
        _ => to_fetch_error(name, error),
    }
}

pub(super) fn to_missing_error(name: &str, reason: impl std::fmt::Display) -> DatabaseError {
    DatabaseError::MissingSnapshot { name: name.into(), reason: reason.to_string() }
}

fn to_fetch_error(name: &str, reason: impl std::fmt::Display) -> DatabaseError {
    DatabaseError::Fetch { name: name.into(), reason: reason.to_string() }
}
