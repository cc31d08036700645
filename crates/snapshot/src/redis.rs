//! Copies production's Redis or Valkey through the masker into a snapshot file.
//!
//! It sends only `SCAN` and typed reads of bounded size, at a bounded rate. Replication and `BGSAVE`
//! would make production fork, and `KEYS` would block it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, Client, IntoConnectionInfo, ProtocolVersion};
use shadowtee_capture::Timestamp;
use shadowtee_config::RedisConfig;
use shadowtee_masking::{MaskError, Masker, RedisKeyMasker};
use shadowtee_redis::{
    Entry, ExpirySource, Key, KeyReader, RateLimiter, RedisError, SnapshotWriter, Stream,
    Unreadable, Value, read_info_field,
};

use crate::Progress;
use crate::error::{Result, SnapshotError};

const TIMEOUT: Duration = Duration::from_secs(30);
/// About how many keys one round trip reads.
const BATCH_LENGTH: usize = 64;
/// How many kinds of omitted or undeclared keys are reported separately.
const MAX_NOTE_COUNT: usize = 32;

/// A server of production, as `database.redis.NAME` describes it.
pub struct RedisSource<'a> {
    name: &'a str,
    config: &'a RedisConfig,
    /// Absent without a `source_url`.
    client: Option<Client>,
}

impl<'a> RedisSource<'a> {
    /// Parses the `source_url` of the store `name`.
    pub fn new(name: &'a str, config: &'a RedisConfig) -> Result<Self> {
        let create_client = |url: &str| {
            let info = url.into_connection_info().ok()?;
            u8::try_from(info.redis_settings().db()).ok()?;
            let settings = info.redis_settings().clone().set_protocol(ProtocolVersion::RESP2);
            Client::open(info.set_redis_settings(settings)).ok()
        };
        // The URL can hold a password, so no message quotes it.
        let to_error = || {
            SnapshotError::Refused(format!(
                "database.redis.{name}.source_url is invalid. Its form is \
                 redis[s]://[[USER]:PASSWORD@]HOST:PORT[/DATABASE], with a DATABASE below 256"
            ))
        };
        let client =
            config.source_url.as_deref().map(|url| create_client(url).ok_or_else(to_error));
        Ok(Self { name, config, client: client.transpose()? })
    }

    fn to_error(&self, cause: impl Into<RedisError>) -> SnapshotError {
        SnapshotError::Table {
            table: format!("database.redis.{}", self.name),
            cause: cause.into().to_string(),
        }
    }

    /// Refuses a server that lacks some of production's keys.
    async fn check_server(&self, connection: &mut MultiplexedConnection) -> Result<()> {
        let mut pipeline = redis::pipe();
        pipeline.cmd("INFO").arg("cluster").cmd("INFO").arg("replication");
        let result = pipeline.query_async(connection).await;
        let (cluster, replication): (String, String) = result.map_err(|it| self.to_error(it))?;
        if read_info_field(&cluster, "cluster_enabled") == Some("1") {
            return Err(SnapshotError::Refused(format!(
                "database.redis.{}.source_url is a node of a Redis Cluster, which is not supported",
                self.name
            )));
        }
        match read_info_field(&replication, "master_link_status") {
            None | Some("up") => Ok(()),
            Some(status) => Err(self.to_error(RedisError::Server(format!(
                "source_url is a replica with master_link_status {status}, so its keys may be \
                 missing or outdated. Restore its link to the primary, or use another server"
            )))),
        }
    }

    /// Connects, unless there is no `source_url`. It refuses a node of a Redis Cluster, and a replica that does
    /// not follow its primary.
    pub async fn connect(&self) -> Result<Option<MultiplexedConnection>> {
        let Some(client) = &self.client else { return Ok(None) };
        let options = AsyncConnectionConfig::new()
            .set_connection_timeout(Some(TIMEOUT))
            .set_response_timeout(Some(TIMEOUT));
        let result = client.get_multiplexed_async_connection_with_config(&options).await;
        let mut connection = result.map_err(|error| self.to_error(error))?;
        self.check_server(&mut connection).await?;
        // Keeps the reads from changing what production evicts. Releases before 7.2 refuse it.
        let _ = redis::cmd("CLIENT").arg(&["NO-TOUCH", "ON"]).exec_async(&mut connection).await;
        Ok(Some(connection))
    }

    /// Writes the snapshot file at `path`. `now` is the cluster time.
    pub(crate) async fn copy_keys(
        &self,
        masker: Masker,
        now: Timestamp,
        progress: &Progress,
        path: &Path,
    ) -> Result<()> {
        let expiry_source = ExpirySource::Relative(now.0 / 1_000_000, Instant::now());
        let writer = SnapshotWriter::create(path).map_err(|error| self.to_error(error))?;
        let mut copier = KeyCopier { masker, writer, notes: BTreeMap::new() };
        if let Some((mut connection, client)) = self.connect().await?.zip(self.client.as_ref()) {
            let mut rate_limiter = RateLimiter::new(self.config.max_read_rate);
            let default_index = [client.get_connection_info().redis_settings().db() as u8];
            let indexes = &self.config.database_indexes[..];
            for &database_index in if indexes.is_empty() { &default_index } else { indexes } {
                let (connection, rate_limiter) = (connection.clone(), Some(&mut rate_limiter));
                let reader = KeyReader { connection, database_index, expiry_source, rate_limiter };
                let result = copier.copy_database(reader, progress).await;
                result.map_err(|error| self.to_error(error))?;
            }
            self.check_server(&mut connection).await?;
        }
        for (note, key_count) in &copier.notes {
            tracing::warn!("database.redis.{}: {note} (key count: {key_count})", self.name);
        }
        copier.writer.finish().map_err(|error| self.to_error(error))
    }
}

struct KeyCopier {
    masker: Masker,
    writer: SnapshotWriter,
    /// How many keys each warning is about.
    notes: BTreeMap<String, u64>,
}

impl KeyCopier {
    async fn copy_database(
        &mut self,
        mut reader: KeyReader<'_>,
        progress: &Progress,
    ) -> Result<(), RedisError> {
        let mut cursor = 0;
        loop {
            let names;
            (cursor, names) = reader.scan_names(cursor, BATCH_LENGTH).await?;
            for (name, entry) in names.iter().zip(reader.read_entries(&names).await?) {
                let Some(entry) = entry.transpose() else { continue };
                if let Some((name, entry)) = self.mask_entry(name, entry) {
                    let key = Key { database_index: reader.database_index, name };
                    self.writer.write_entry(&key, &entry)?;
                    progress.update(|report| report.row_count += 1);
                }
            }
            if cursor == 0 {
                return Ok(());
            }
        }
    }

    /// Returns `None` for a key that cannot be read or masked. To the service, that is a cache miss.
    fn mask_entry(
        &mut self,
        name: &[u8],
        entry: Result<Entry, Unreadable>,
    ) -> Option<(Bytes, Entry)> {
        let (mut masked, mut note) = (None, None);
        match self.masker.create_redis_masker(name) {
            Err(error) => note = Some(format!("a key {}, so it is omitted", error.detail)),
            Ok(mut masker) => {
                let result = entry.map_err(|reason| reason.to_string()).and_then(|entry| {
                    let value = mask_value(&mut masker, &entry.value);
                    let result = value.and_then(|value| {
                        Ok((masker.mask_name()?.into(), Entry { value, ..entry }))
                    });
                    result.map_err(|error| error.detail)
                });
                if let Err(reason) = &result {
                    note = Some(format!("`{}` {reason}, so it is omitted", masker.describe_key()));
                } else if !masker.is_declared() {
                    let template = masker.describe_key();
                    note = Some(format!(
                        "the policy has no section for `{template}`, so it is tokenized"
                    ));
                }
                masked = result.ok();
            }
        }
        if let Some(note) = note {
            let is_listed = self.notes.len() < MAX_NOTE_COUNT || self.notes.contains_key(&note);
            let note = if is_listed { note } else { "other keys are omitted or undeclared".into() };
            *self.notes.entry(note).or_default() += 1;
        }
        masked
    }
}

fn mask_fields<'a, T: FromIterator<(Bytes, Bytes)>>(
    masker: &mut RedisKeyMasker,
    fields: impl Iterator<Item = (&'a Bytes, &'a Bytes)>,
) -> Result<T, MaskError> {
    let mask_field = |(field, content): (&Bytes, &Bytes)| {
        let content = masker.mask_content(Some(field), content)?;
        Ok((masker.mask_field_name(field)?.into(), content.into()))
    };
    fields.map(mask_field).collect()
}

fn is_integer(content: &[u8]) -> bool {
    str::from_utf8(content).is_ok_and(|text| text.parse::<i64>().is_ok())
}

fn mask_value(masker: &mut RedisKeyMasker, value: &Value) -> Result<Value, MaskError> {
    let mut mask_content = |content: &Bytes| masker.mask_content(None, content).map(Bytes::from);
    Ok(match value {
        Value::String(content) => Value::String(mask_content(content)?),
        Value::Hash(fields) => Value::Hash(mask_fields(masker, fields.iter())?),
        Value::List(elements) => {
            Value::List(elements.iter().map(mask_content).collect::<Result<_, _>>()?)
        }
        Value::Set(members) => {
            let mut masked: Vec<_> = members.iter().map(mask_content).collect::<Result<_, _>>()?;
            // The server sorts a set of integers by value, and keeps that order when another member is
            // added. A token's index would disclose the rank of its value.
            if members
                .iter()
                .zip(&masked)
                .any(|(member, token)| member != token && is_integer(member))
            {
                masked.sort_unstable();
            }
            Value::Set(masked.into_iter().collect())
        }
        Value::SortedSet(scores) => {
            let members: Vec<_> = scores.keys().map(mask_content).collect::<Result<_, _>>()?;
            let scores = scores.values().map(|&score| masker.mask_score(score));
            Value::SortedSet(members.into_iter().zip(scores).collect())
        }
        Value::Stream(stream) => {
            let mut masked = Stream::default();
            for (id, fields) in &stream.entries {
                let fields = fields.iter().map(|(field, content)| (field, content));
                masked.entries.push((id.clone(), mask_fields(masker, fields)?));
            }
            for (group, last_id) in &stream.groups {
                masked.groups.insert(masker.mask_field_name(group)?.into(), last_id.clone());
            }
            Value::Stream(masked)
        }
    })
}
