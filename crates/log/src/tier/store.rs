//! The seam between the log and whatever stores its objects.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpConnector, ReqwestConnector};
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use shadowtee_capture::ShardId;
use shadowtee_config::ObjectStoreConfig;
use xxhash_rust::xxh3::Xxh3;

use super::bucket::Bucket;
use super::{ObjectId, ObjectInfo, TierError};
use crate::files::BLOCK_EXTENSION;

/// An object of 256 MiB passes in this time at 1 MB/s.
const TRANSFER_TIMEOUT: Duration = Duration::from_mins(5);
const RANGE_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_CONCURRENT_DELETION_COUNT: usize = 20;
const PREFIX_EXTENSION: &str = "prefix";

/// A flat set of immutable objects: a directory, or a prefix in an S3-compatible bucket.
#[derive(Clone)]
pub struct SpanStore {
    pub(crate) objects: Arc<dyn ObjectStore>,
    /// The same objects, unless they are in a directory.
    bucket: Option<Bucket>,
}

pub(crate) fn describe_error(error: impl std::error::Error) -> TierError {
    let causes = std::iter::successors(error.source(), |cause| cause.source());
    match causes.last().map(ToString::to_string).filter(|root| !error.to_string().contains(root)) {
        Some(root_cause) => TierError::Store(format!("{error}: {root_cause}")),
        None => TierError::Store(error.to_string()),
    }
}

fn describe_read_error(id: ObjectId) -> impl Fn(object_store::Error) -> TierError {
    move |error| match error {
        object_store::Error::NotFound { .. } => {
            TierError::Damaged { name: id.to_string(), condition: "missing" }
        }
        error => describe_error(error),
    }
}

/// Each log has another `first_timeline`, so two clusters in one bucket never see each other's objects.
pub(crate) fn get_log_prefix(first_timeline: u64) -> String {
    format!("log-{first_timeline}")
}

/// Returns the prefix of one shard's objects.
pub(crate) fn get_shard_prefix(first_timeline: u64, shard: ShardId) -> String {
    format!("{}/shard-{shard}", get_log_prefix(first_timeline))
}

/// Returns the file in which a node records, for `teardown`, the result of [`get_shard_prefix`] and
/// then the shard's members, one on each line.
pub(crate) fn get_prefix_path(node_directory: &Path, shard: ShardId) -> PathBuf {
    node_directory.join(format!("shard-{shard}.{PREFIX_EXTENSION}"))
}

/// What some log nodes last knew about their log's part of `[storage.object_store]`.
#[derive(Debug, Default)]
pub struct StoreUse {
    /// The parents of the shards' prefixes.
    pub log_prefixes: BTreeSet<String>,
    /// The members of those nodes' shards.
    pub member_names: BTreeSet<String>,
}

impl StoreUse {
    /// Adds what the log node in `node_directory` has recorded.
    pub fn add_node(&mut self, node_directory: &Path) -> std::io::Result<()> {
        for file in std::fs::read_dir(node_directory)? {
            let path = file?.path();
            if path.extension().is_some_and(|extension| extension == PREFIX_EXTENSION) {
                let text = std::fs::read_to_string(path)?;
                // An interrupted write must not name the whole bucket.
                self.log_prefixes.extend(text.split_once("/shard-").map(|(it, _)| it.into()));
                self.member_names.extend(text.lines().skip(1).map(Into::into));
            }
        }
        Ok(())
    }
}

impl SpanStore {
    /// Creates a client of the bucket in `config`. It connects on demand.
    pub fn connect(config: &ObjectStoreConfig) -> Result<Self, TierError> {
        // Explicit keys keep the client from asking an instance metadata service for some.
        let credentials = config.load_credentials().map_err(describe_error)?;
        // This fails only if a provider is installed already.
        #[allow(deprecated, reason = "deprecated only for lacking post-quantum key exchange")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let is_plain_http = config.endpoint.as_ref().is_some_and(|url| url.starts_with("http://"));
        let options = ClientOptions::new()
            .with_timeout(TRANSFER_TIMEOUT)
            .with_allow_http(is_plain_http)
            .with_no_system_certificates(is_plain_http);
        let mut builder = AmazonS3Builder::new()
            .with_bucket_name(&config.bucket)
            .with_region(&config.region)
            .with_access_key_id(credentials.access_key_id)
            .with_secret_access_key(credentials.secret_access_key)
            .with_client_options(options.clone())
            // Not every store has `DeleteObjects`.
            .with_disable_bulk_delete(true)
            .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
        if let Some(endpoint) = &config.endpoint {
            builder = builder.with_endpoint(endpoint);
        }
        let store = builder.build().map_err(describe_error)?;
        let client = ReqwestConnector::default().connect(&options).map_err(describe_error)?;
        let bucket = Some(Bucket { store: store.clone(), client, prefix: Default::default() });
        Ok(Self { objects: Arc::new(store), bucket }.with_prefix(&config.prefix))
    }

    /// Opens `directory`, deletes the files of interrupted writes, and lists its objects.
    pub(crate) async fn open_directory(
        directory: &Path,
    ) -> std::io::Result<(Self, Vec<(ObjectId, u64)>)> {
        std::fs::create_dir_all(directory)?;
        directory.parent().map(|parent| std::fs::File::open(parent)?.sync_all()).transpose()?;
        for file in std::fs::read_dir(directory)? {
            let file = file?;
            let name = file.file_name();
            let staged_name = name.to_str().and_then(|name| name.split_once('#'));
            if staged_name.is_some_and(|(name, _)| ObjectId::parse(name).is_some()) {
                std::fs::remove_file(file.path())?;
            }
        }
        let files = LocalFileSystem::new_with_prefix(directory)?.with_fsync(true);
        let store = Self { objects: Arc::new(files), bucket: None };
        let objects = store.list_objects().await.map_err(std::io::Error::other)?;
        Ok((store, objects))
    }

    /// Returns the objects below `prefix`.
    pub fn with_prefix(&self, prefix: &str) -> Self {
        let bucket = self.bucket.clone().map(|it| Bucket { prefix: it.get_path(prefix), ..it });
        Self { objects: Arc::new(PrefixStore::new(self.objects.clone(), prefix)), bucket }
    }

    /// Stores `bytes` durably, and reads them back.
    pub(crate) async fn put_verified(
        &self,
        object: &ObjectInfo,
        bytes: Bytes,
    ) -> Result<(), TierError> {
        self.objects
            .put(&object.id().to_string().into(), bytes.into())
            .await
            .map_err(describe_error)?;
        self.verify_object(object).await
    }

    /// Reads the whole object, and compares its checksum.
    pub(crate) async fn verify_object(&self, object: &ObjectInfo) -> Result<(), TierError> {
        let (id, mut hasher) = (object.id(), Box::new(Xxh3::new()));
        let response =
            self.objects.get(&id.to_string().into()).await.map_err(describe_read_error(id))?;
        let mut chunks = response.into_stream();
        while let Some(chunk) = chunks.try_next().await.map_err(describe_error)? {
            hasher.update(&chunk);
        }
        (hasher.digest() == id.checksum).then_some(()).ok_or(TierError::from_corruption(id))
    }

    /// Returns the bytes in `range`, unverified.
    pub(crate) async fn read_range(
        &self,
        id: ObjectId,
        range: Range<u64>,
    ) -> Result<Bytes, TierError> {
        let path = id.to_string().into();
        let read = async {
            let error = match self.objects.get_range(&path, range.clone()).await {
                Ok(bytes) => return Ok(bytes),
                Err(error) => describe_read_error(id)(error),
            };
            // A range past the end of a truncated object has no error variant of its own.
            let is_truncated = matches!(error, TierError::Store(_))
                && self.objects.head(&path).await.is_ok_and(|metadata| metadata.size < range.end);
            Err(if is_truncated { TierError::from_corruption(id) } else { error })
        };
        let timeout_error =
            |_| TierError::Store(format!("no answer for {id} in {RANGE_TIMEOUT:?}"));
        tokio::time::timeout(RANGE_TIMEOUT, read).await.map_err(timeout_error)?
    }

    /// Returns the name and length of each object. Other files are ignored.
    pub(crate) async fn list_objects(&self) -> Result<Vec<(ObjectId, u64)>, TierError> {
        let objects = self.objects.list(None).try_filter_map(|file| {
            std::future::ready(
                Ok(ObjectId::parse(file.location.as_ref()).map(|id| (id, file.size))),
            )
        });
        objects.try_collect().await.map_err(describe_error)
    }

    pub(crate) async fn delete_objects(&self, ids: Vec<ObjectId>) -> Result<(), TierError> {
        self.delete_paths(ids.iter().map(|id| id.to_string().into()).collect()).await
    }

    /// Deletes every version of each of `paths`. A missing object is no error.
    pub(crate) async fn delete_paths(&self, paths: Vec<ObjectPath>) -> Result<(), TierError> {
        let deletions = stream::iter(paths).map(|path| self.delete_path(path));
        deletions.buffer_unordered(MAX_CONCURRENT_DELETION_COUNT).try_collect().await
    }

    async fn delete_path(&self, path: ObjectPath) -> Result<(), TierError> {
        let result = match &self.bucket {
            Some(bucket) => bucket.delete_object(path.as_ref()).await,
            None => self.objects.delete(&path).await,
        };
        match result {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => result.map_err(describe_error),
        }
    }

    /// Returns the prefix of each shard or replicated file that has objects below `log_prefix`.
    pub async fn list_shard_prefixes(
        &self,
        log_prefix: &str,
    ) -> Result<BTreeSet<String>, TierError> {
        let prefixes = self.objects.list(Some(&log_prefix.into())).try_filter_map(|file| {
            let prefix = file.location.as_ref().rsplit_once('/').map(|(prefix, _)| prefix.into());
            std::future::ready(Ok(prefix))
        });
        prefixes.try_collect().await.map_err(describe_error)
    }

    /// Lists the spans and the blocks of replicated files. Other files are ignored.
    async fn list_own_objects(&self) -> Result<Vec<ObjectMeta>, TierError> {
        let objects = self.objects.list(None).try_filter(|ObjectMeta { location, .. }| {
            let is_block = location.extension() == Some(BLOCK_EXTENSION);
            std::future::ready(is_block || ObjectId::parse(location.as_ref()).is_some())
        });
        objects.try_collect().await.map_err(describe_error)
    }

    /// Returns the total length of the objects.
    pub async fn get_stored_bytes(&self) -> Result<u64, TierError> {
        Ok(self.list_own_objects().await?.iter().map(|object| object.size).sum())
    }

    /// Deletes every object.
    pub async fn delete_all_objects(&self) -> Result<(), TierError> {
        let objects = self.list_own_objects().await?;
        self.delete_paths(objects.into_iter().map(|object| object.location).collect()).await
    }
}
