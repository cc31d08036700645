//! Serves snapshots to other machines, and fetches them.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shadowtee_overlay::{PathContext, check_free_space, get_directory_size};
use shadowtee_rpc::{CallError, Client, Method, Role, Router, Status, Transport, WithPayloads};

use super::manifest::{compute_checksum, is_below_root};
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

    /// Fetches the snapshot `name`, or waits for another task or process that is fetching it.
    pub(super) async fn fetch_snapshot(&self, name: &str, address: &str) -> Result<Snapshot> {
        let client = self.create_client(address).map_err(|error| to_fetch_error(name, error))?;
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
        let fetch = Fetch { client, name, directory };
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

struct Fetch<'a> {
    client: Client,
    name: &'a str,
    /// Keeps what has arrived, for the next attempt.
    directory: PathBuf,
}

impl Fetch<'_> {
    /// Returns the content of the manifest.
    async fn fetch_files(&self) -> Result<Vec<u8>> {
        let mut encoded = Vec::new();
        loop {
            let chunk = self.fetch_chunk(Path::new(MANIFEST_FILE), encoded.len() as u64).await?;
            encoded.extend_from_slice(&chunk);
            if (chunk.len() as u64) < CHUNK_BYTES {
                break;
            }
        }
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
        let files = stream::iter(manifest.files).map(Ok);
        files.try_for_each_concurrent(CONCURRENT_FILE_COUNT, |file| self.fetch_file(file)).await?;
        Ok(encoded)
    }

    async fn fetch_file(&self, expected: ManifestFile) -> Result<()> {
        let relative_path = Path::new(DATA_DIRECTORY).join(&expected.path);
        let path = self.directory.join(&relative_path);
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path);
        let file = Arc::new(file.describe_path("create", &path)?);
        // Chunks are written in order, so the length is where an earlier attempt stopped. If the
        // result is wrong, as it can be after a power loss, the whole file is fetched again.
        for start in [file.metadata().describe_path("measure", &path)?.len(), 0] {
            let offsets = (start..expected.size).step_by(CHUNK_BYTES as usize);
            let relative_path = &relative_path;
            let mut chunks = stream::iter(offsets)
                .map(
                    |offset| async move { (offset, self.fetch_chunk(relative_path, offset).await) },
                )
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
        let address = self.client.address();
        Err(to_missing_error(
            self.name,
            format_args!("{:?} from {address} does not match its checksum", expected.path),
        ))
    }

    async fn fetch_chunk(&self, path: &Path, offset: u64) -> Result<Bytes> {
        let request = ChunkRequest { path: Path::new(self.name).join(path), offset };
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            match self.client.call(READ_CHUNK, &request, CALL_TIMEOUT).await {
                Ok(mut response) => return Ok(response.payloads.pop().unwrap_or_default()),
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                Err(error @ CallError::Status(Status::Rejected(_))) => {
                    return Err(to_missing_error(self.name, error));
                }
                Err(error) => return Err(to_fetch_error(self.name, error)),
            }
        }
    }
}

pub(super) fn to_missing_error(name: &str, reason: impl std::fmt::Display) -> DatabaseError {
    DatabaseError::MissingSnapshot { name: name.into(), reason: reason.to_string() }
}

fn to_fetch_error(name: &str, reason: impl std::fmt::Display) -> DatabaseError {
    DatabaseError::Fetch { name: name.into(), reason: reason.to_string() }
}
