//! Reads keys with typed, read-only commands, a bounded page at a time.
//!
//! `DUMP` would serialize a whole key in one command, in a format that depends on the release.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use redis::aio::MultiplexedConnection;
use redis::{FromRedisValue, Pipeline};

use crate::{Entry, Result, Stream, Value};

/// A larger key is not read.
pub const MAX_ENTRY_BYTES: usize = 32 << 20;
/// A key that occupies more of the server's memory, with its overhead, exceeds [`MAX_ENTRY_BYTES`].
const MAX_KEY_MEMORY_BYTES: usize = MAX_ENTRY_BYTES / 2 * 3;
/// Bounds the expected replies of one round trip, which the server holds in its output buffer.
const MAX_ROUND_TRIP_BYTES: usize = 1 << 20;
const MAX_PAGE_LENGTH: usize = 128;
/// A longer string is read again, whole.
const FIRST_PAGE_BYTES: usize = 16 << 10;
/// An estimate of what an element occupies besides its content.
const ELEMENT_OVERHEAD_BYTES: usize = size_of::<Bytes>();
/// A reply of this size costs as much as one more element.
const BYTES_PER_OPERATION: usize = 1 << 10;

/// Why a key that exists has no entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Unreadable {
    /// Its type is a module's.
    #[error("has the type of a module")]
    ModuleType,
    /// It exceeds [`MAX_ENTRY_BYTES`].
    #[error("is larger than {MAX_ENTRY_BYTES} bytes")]
    TooLarge,
}

/// How an expiry time is read.
#[derive(Clone, Copy)]
pub enum ExpirySource {
    /// From the server's clock, with `PEXPIRETIME`.
    Server,
    /// With `PTTL`, on a clock that showed this time in milliseconds at this instant.
    Relative(u64, Instant),
}

/// Keeps a reader below a number of operations per second. Each key and each element is one.
pub struct RateLimiter {
    operation_time: Duration,
    /// When the operations so far will have been paid for.
    paid_at: Instant,
}

impl RateLimiter {
    /// Allows `max_rate` operations per second, which must be positive.
    pub fn new(max_rate: u32) -> Self {
        Self { operation_time: Duration::from_secs(1) / max_rate, paid_at: Instant::now() }
    }

    /// Waits until `operation_count` operations that began at `started_at` are within the rate.
    async fn wait_after(&mut self, started_at: Instant, operation_count: usize) {
        let duration = self.operation_time.mul_f64(operation_count as f64);
        self.paid_at = self.paid_at.max(started_at) + duration;
        tokio::time::sleep_until(self.paid_at.into()).await;
    }
}

/// Reads from one database of a server.
pub struct KeyReader<'a> {
    /// The connection. Its selected database is changed.
    pub connection: MultiplexedConnection,
    /// The argument of `SELECT`.
    pub database_index: u8,
    /// How an expiry time is read.
    pub expiry_source: ExpirySource,
    /// Absent for a server that serves no user.
    pub rate_limiter: Option<&'a mut RateLimiter>,
}

/// A key whose pages are being read.
struct PartialEntry {
    value: Value,
    /// Where the next page starts. `None` after the last one.
    cursor: Option<String>,
    byte_count: usize,
    /// The server's estimate of the key's size.
    memory_bytes: usize,
    /// How many elements the next page asks for.
    page_length: usize,
}

/// Returns the number of strings in `reply`, and their total length.
fn measure_reply(reply: &redis::Value) -> (usize, usize) {
    match reply {
        redis::Value::BulkString(content) => (1, content.len()),
        redis::Value::Array(elements) => (elements.iter().map(measure_reply))
            .fold((0, 0), |sum, next| (sum.0 + next.0, sum.1 + next.1)),
        _ => (1, 0),
    }
}

fn convert_reply<T: FromRedisValue>(reply: redis::Value) -> Result<T> {
    Ok(T::from_redis_value(reply.extract_error()?)?)
}

impl KeyReader<'_> {
    async fn run_commands(&mut self, add: impl FnOnce(&mut Pipeline)) -> Result<Vec<redis::Value>> {
        let (mut pipeline, started_at) = (redis::pipe(), Instant::now());
        add(pipeline.ignore_errors().cmd("SELECT").arg(self.database_index));
        let mut replies = redis::aio::ConnectionLike::req_packed_commands(
            &mut self.connection,
            &pipeline,
            0,
            pipeline.len(),
        )
        .await?;
        if let Some(rate_limiter) = &mut self.rate_limiter {
            let costs = replies.iter().map(measure_reply);
            let costs = costs.map(|(count, bytes)| count.max(1) + bytes / BYTES_PER_OPERATION);
            rate_limiter.wait_after(started_at, costs.sum()).await;
        }
        replies.remove(0).extract_error()?;
        Ok(replies)
    }

    async fn run_for_each(&mut self, command: &str, names: &[Bytes]) -> Result<Vec<redis::Value>> {
        self.run_commands(|pipeline| {
            names.iter().for_each(|name| _ = pipeline.cmd(command).arg(&name[..]));
        })
        .await
    }

    /// Returns the next cursor, which is 0 at the end, and about `count` names. `SCAN` can return a
    /// name twice.
    pub async fn scan_names(&mut self, cursor: u64, count: usize) -> Result<(u64, Vec<Bytes>)> {
        let add =
            |pipeline: &mut Pipeline| _ = pipeline.cmd("SCAN").arg(cursor).arg("COUNT").arg(count);
        convert_reply(self.run_commands(add).await?.remove(0))
    }

    /// Returns the entry of each of `names`, or `None` for a key that does not exist. A key that is
    /// written meanwhile can have parts of both states, or count as missing.
    pub async fn read_entries(
        &mut self,
        names: &[Bytes],
    ) -> Result<Vec<Result<Option<Entry>, Unreadable>>> {
        let add = |pipeline: &mut Pipeline| {
            for name in names {
                pipeline.cmd("TYPE").arg(&name[..]);
                pipeline.cmd("MEMORY").arg(("USAGE", &name[..], "SAMPLES", MAX_PAGE_LENGTH));
            }
        };
        let (mut entries, mut replies) = (Vec::new(), self.run_commands(add).await?.into_iter());
        while let Some((type_name, memory_usage)) = replies.next().zip(replies.next()) {
            // A server can refuse `MEMORY`. Each key is then read alone, as a large one is.
            let memory_bytes = convert_reply(memory_usage).unwrap_or(MAX_KEY_MEMORY_BYTES);
            entries.push(PartialEntry::create(&convert_reply::<String>(type_name)?, memory_bytes));
        }
        while self.read_pages(names, &mut entries).await? {}
        let (command, base_ms) = match self.expiry_source {
            ExpirySource::Server => ("PEXPIRETIME", 0),
            ExpirySource::Relative(time_ms, at) => {
                ("PTTL", time_ms + at.elapsed().as_millis() as u64)
            }
        };
        let mut results = Vec::new();
        for (entry, reply) in entries.into_iter().zip(self.run_for_each(command, names).await?) {
            // -1 is a key without an expiry, and -2 a missing key.
            let time: i64 = convert_reply(reply)?;
            let expires_at_ms = u64::try_from(time).ok().map(|time| base_ms.saturating_add(time));
            results.push(entry.map(|entry| {
                // A server deletes a collection with its last element.
                let entry = entry.filter(|entry| time != -2 && entry.value.count_elements() > 0);
                entry.map(|entry| Entry::new(entry.value, expires_at_ms))
            }));
        }
        Ok(results)
    }

    /// Reads the next page of as many incomplete entries as fit in [`MAX_ROUND_TRIP_BYTES`], and of
    /// at least one. Returns false if there is none.
    async fn read_pages(
        &mut self,
        names: &[Bytes],
        entries: &mut [Result<Option<PartialEntry>, Unreadable>],
    ) -> Result<bool> {
        let mut incomplete =
            Vec::from_iter(names.iter().zip(entries).filter(|(_, entry)| {
                matches!(entry, Ok(Some(PartialEntry { cursor: Some(_), .. })))
            }));
        if incomplete.is_empty() {
            return Ok(false);
        }
        let mut expected_bytes = 0;
        let fitting = incomplete.iter().take_while(|(_, entry)| {
            expected_bytes +=
                entry.iter().flatten().map(PartialEntry::estimate_page_bytes).sum::<usize>();
            expected_bytes <= MAX_ROUND_TRIP_BYTES
        });
        incomplete.truncate(fitting.count().max(1));
        let add = |pipeline: &mut Pipeline| {
            for (name, entry) in &incomplete {
                entry.iter().flatten().for_each(|entry| entry.add_page_command(name, pipeline));
            }
        };
        let replies = self.run_commands(add).await?;
        for ((_, slot), reply) in incomplete.into_iter().zip(replies) {
            let Ok(Some(entry)) = slot else { continue };
            if let redis::Value::ServerError(error) = &reply
                && (error.code() == "WRONGTYPE" || error.details() == Some("no such key"))
            {
                *slot = Ok(None);
                continue;
            }
            let (element_count, byte_count) = measure_reply(&reply);
            entry.byte_count += byte_count + element_count * ELEMENT_OVERHEAD_BYTES;
            entry.add_page(reply)?;
            let fitting_length = entry.page_length * MAX_ROUND_TRIP_BYTES / byte_count.max(1);
            entry.page_length = fitting_length.clamp(1, MAX_PAGE_LENGTH.min(2 * entry.page_length));
            if entry.byte_count > MAX_ENTRY_BYTES {
                *slot = Err(Unreadable::TooLarge);
            }
        }
        Ok(true)
    }
}

/// The cursor of a stream whose entries have all been read.
const GROUPS_CURSOR: &str = "groups";
const FIRST_CURSOR: &str = "0";

impl PartialEntry {
    /// `type_name` is the reply of `TYPE`, and `memory_bytes` that of `MEMORY USAGE`.
    fn create(type_name: &str, memory_bytes: usize) -> Result<Option<Self>, Unreadable> {
        let value = match type_name {
            "none" => return Ok(None),
            "string" => Value::String(Bytes::new()),
            "hash" => Value::Hash(Default::default()),
            "list" => Value::List(Vec::new()),
            "set" => Value::Set(Default::default()),
            "zset" => Value::SortedSet(Default::default()),
            "stream" => Value::Stream(Stream::default()),
            _ => return Err(Unreadable::ModuleType),
        };
        if memory_bytes > MAX_KEY_MEMORY_BYTES {
            return Err(Unreadable::TooLarge);
        }
        // A large key's first page shows how large its elements are.
        let page_length = if memory_bytes > MAX_ROUND_TRIP_BYTES { 1 } else { MAX_PAGE_LENGTH };
        let cursor = Some(FIRST_CURSOR.into());
        Ok(Some(Self { value, cursor, byte_count: 0, memory_bytes, page_length }))
    }

    fn estimate_page_bytes(&self) -> usize {
        match &self.value {
            Value::String(content) if content.is_empty() => self.memory_bytes.min(FIRST_PAGE_BYTES),
            _ => self.memory_bytes,
        }
    }

    fn add_page_command(&self, name: &[u8], pipeline: &mut Pipeline) {
        let cursor = self.cursor.as_deref().unwrap_or_default();
        let scan_arguments = (name, cursor, "COUNT", self.page_length);
        match &self.value {
            Value::String(content) => {
                let length = if content.is_empty() { FIRST_PAGE_BYTES } else { MAX_ENTRY_BYTES };
                pipeline.cmd("GETRANGE").arg((name, 0, length - 1))
            }
            Value::Hash(_) => pipeline.cmd("HSCAN").arg(scan_arguments),
            Value::List(read) => {
                pipeline.cmd("LRANGE").arg((name, read.len(), read.len() + self.page_length - 1))
            }
            Value::Set(_) => pipeline.cmd("SSCAN").arg(scan_arguments),
            Value::SortedSet(_) => pipeline.cmd("ZSCAN").arg(scan_arguments),
            Value::Stream(_) if cursor == GROUPS_CURSOR => {
                pipeline.cmd("XINFO").arg(("GROUPS", name))
            }
            Value::Stream(_) => {
                pipeline.cmd("XRANGE").arg((name, cursor, "+", "COUNT", self.page_length))
            }
        };
    }

    fn add_page(&mut self, reply: redis::Value) -> Result<()> {
        fn extend_from_scan<T: FromRedisValue>(
            collection: &mut impl Extend<T>,
            reply: redis::Value,
        ) -> Result<Option<String>> {
            let (cursor, elements): (String, Vec<T>) = convert_reply(reply)?;
            collection.extend(elements);
            Ok(Some(cursor).filter(|cursor| cursor != FIRST_CURSOR))
        }
        let continue_if = |has_more: bool| has_more.then(|| FIRST_CURSOR.to_owned());
        self.cursor = match &mut self.value {
            Value::String(content) => {
                let is_first_page = content.is_empty();
                *content = convert_reply(reply)?;
                continue_if(is_first_page && content.len() == FIRST_PAGE_BYTES)
            }
            Value::Hash(fields) => extend_from_scan::<(Bytes, Bytes)>(fields, reply)?,
            Value::List(elements) => {
                let page: Vec<Bytes> = convert_reply(reply)?;
                elements.extend_from_slice(&page);
                continue_if(page.len() == self.page_length)
            }
            Value::Set(members) => extend_from_scan::<Bytes>(members, reply)?,
            Value::SortedSet(scores) => extend_from_scan::<(Bytes, f64)>(scores, reply)?,
            Value::Stream(stream) if self.cursor.as_deref() == Some(GROUPS_CURSOR) => {
                for mut group in convert_reply::<Vec<HashMap<String, redis::Value>>>(reply)? {
                    let [name, last_id] = ["name", "last-delivered-id"]
                        .map(|field| group.remove(field).unwrap_or_default());
                    stream.groups.insert(convert_reply(name)?, convert_reply(last_id)?);
                }
                None
            }
            Value::Stream(stream) => {
                let page: Vec<redis::Value> = convert_reply(reply)?;
                let is_full = page.len() == self.page_length;
                for entry in page {
                    stream.entries.push(convert_reply(entry)?);
                }
                let last = stream.entries.last().filter(|_| is_full);
                Some(last.map_or(GROUPS_CURSOR.into(), |(id, _)| format!("({id}")))
            }
        };
        Ok(())
    }
}
