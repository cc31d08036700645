//! The content of one key, and the commands that create it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use indexmap::{IndexMap, IndexSet};
use redis::Pipeline;
use serde::{Deserialize, Serialize};

/// A key in one of a server's numbered databases.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// The argument of `SELECT`.
    pub database_index: u8,
    /// The key's name.
    pub name: Bytes,
}

/// What a key holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The value.
    pub value: Value,
    /// Milliseconds since the Unix epoch.
    pub expires_at_ms: Option<u64>,
    /// The same for each of a hash's fields that expires. A snapshot has none.
    #[serde(skip)]
    pub field_expiries: BTreeMap<Bytes, u64>,
}

/// A value of one of the built-in types.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// A string, which includes bitmaps and HyperLogLogs.
    String(Bytes),
    /// The value of each field, in the server's order. For a small hash, that is the insertion order.
    Hash(IndexMap<Bytes, Bytes>),
    /// The elements, from the left.
    List(Vec<Bytes>),
    /// The members, in the server's order.
    Set(IndexSet<Bytes>),
    /// The score of each member.
    SortedSet(BTreeMap<Bytes, f64>),
    /// A stream.
    Stream(Stream),
}

/// A stream with its consumer groups.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    /// The ID and the fields of each entry, oldest first.
    pub entries: Vec<(String, Vec<(Bytes, Bytes)>)>,
    /// The last delivered ID of each consumer group.
    pub groups: BTreeMap<Bytes, String>,
    /// A snapshot has none.
    #[serde(skip)]
    pub pending_entries: Vec<PendingEntry>,
}

/// A stream entry that a consumer has received and not acknowledged.
#[derive(Clone, Debug, PartialEq)]
pub struct PendingEntry {
    pub(crate) group: Bytes,
    pub(crate) consumer: Bytes,
    pub(crate) id: String,
    pub(crate) delivered_at_ms: u64,
    pub(crate) delivery_count: u64,
}

impl Value {
    /// Returns each string, element, member or field value, with the name of its field if it has one.
    pub fn list_contents<'a>(&'a self) -> Vec<(Option<&'a [u8]>, &'a [u8])> {
        let from_element = |content: &'a Bytes| (None, &content[..]);
        let from_field =
            |(field, content): (&'a Bytes, &'a Bytes)| (Some(&field[..]), &content[..]);
        match self {
            Self::String(content) => vec![from_element(content)],
            Self::Hash(fields) => fields.iter().map(from_field).collect(),
            Self::List(elements) => elements.iter().map(from_element).collect(),
            Self::Set(members) => members.iter().map(from_element).collect(),
            Self::SortedSet(scores) => scores.keys().map(from_element).collect(),
            Self::Stream(stream) => {
                let fields = stream.entries.iter().flat_map(|(_, fields)| fields);
                fields.map(|(field, content)| from_field((field, content))).collect()
            }
        }
    }

    /// Returns the number of fields, elements or members. A string and an empty stream count as one.
    pub fn count_elements(&self) -> usize {
        match self {
            Self::String(_) => 1,
            Self::Hash(fields) => fields.len(),
            Self::List(elements) => elements.len(),
            Self::Set(members) => members.len(),
            Self::SortedSet(scores) => scores.len(),
            Self::Stream(stream) => stream.entries.len().max(1),
        }
    }
}

impl Entry {
    /// Creates an entry whose fields do not expire by themselves.
    pub fn new(value: Value, expires_at_ms: Option<u64>) -> Self {
        Self { value, expires_at_ms, field_expiries: BTreeMap::new() }
    }

    /// Whether a server still has the key at `now_ms`.
    pub fn is_live(&self, now_ms: u64) -> bool {
        let expired_count = self.field_expiries.values().filter(|&&time| time < now_ms).count();
        self.expires_at_ms.is_none_or(|expires_at_ms| expires_at_ms >= now_ms)
            && (expired_count == 0 || expired_count < self.value.count_elements())
    }

    /// Whether the hash's `field` has expired by itself at `now_ms`.
    pub fn has_field_expired(&self, field: &Bytes, now_ms: u64) -> bool {
        self.field_expiries.get(field).is_some_and(|&time| time < now_ms)
    }

    /// Returns what a server still has of it at `now_ms`.
    pub fn select_live_part(mut self: Arc<Self>, now_ms: u64) -> Option<Arc<Self>> {
        self.is_live(now_ms).then_some(())?;
        if self.field_expiries.values().any(|&time| time < now_ms)
            && let Self { value: Value::Hash(fields), field_expiries, .. } =
                Arc::make_mut(&mut self)
        {
            fields.retain(|field, _| field_expiries.get(field).is_none_or(|&time| time >= now_ms));
            field_expiries.retain(|_, time| *time >= now_ms);
        }
        Some(self)
    }

    /// Adds the commands that create the entry as the key `name`, which must not exist.
    pub(crate) fn add_commands(&self, name: &[u8], pipeline: &mut Pipeline) {
        let mut add_command = |command: &str, arguments: &mut dyn Iterator<Item = &Bytes>| {
            pipeline.cmd(command).arg(name);
            arguments.for_each(|argument| _ = pipeline.arg(&argument[..]));
        };
        match &self.value {
            Value::String(content) => add_command("SET", &mut [content].into_iter()),
            Value::Hash(fields) => {
                add_command("HSET", &mut fields.iter().flat_map(|(field, value)| [field, value]));
            }
            Value::List(elements) => add_command("RPUSH", &mut elements.iter()),
            Value::Set(members) => add_command("SADD", &mut members.iter()),
            Value::SortedSet(scores) => {
                pipeline.cmd("ZADD").arg(name);
                scores.iter().for_each(|(member, score)| _ = pipeline.arg(score).arg(&member[..]));
            }
            Value::Stream(stream) => stream.add_commands(name, pipeline),
        }
        for (field, time) in &self.field_expiries {
            pipeline.cmd("HPEXPIREAT").arg((name, time, "FIELDS", 1, &field[..]));
        }
        if let Some(expires_at_ms) = self.expires_at_ms {
            pipeline.cmd("PEXPIREAT").arg(name).arg(expires_at_ms);
        }
    }
}

impl Stream {
    fn add_commands(&self, name: &[u8], pipeline: &mut Pipeline) {
        if self.entries.is_empty() {
            pipeline.cmd("XADD").arg(name).arg(&["MAXLEN", "0", "0-1", "", ""]);
        }
        for (id, fields) in &self.entries {
            pipeline.cmd("XADD").arg(name).arg(id);
            fields.iter().for_each(|(field, value)| _ = pipeline.arg(&field[..]).arg(&value[..]));
        }
        for (group, last_id) in &self.groups {
            pipeline.cmd("XGROUP").arg("CREATE").arg(name).arg(&group[..]).arg(last_id);
        }
        for entry in &self.pending_entries {
            pipeline.cmd("XCLAIM").arg((name, &entry.group[..], &entry.consumer[..], 0, &entry.id));
            pipeline.arg(("TIME", entry.delivered_at_ms, "RETRYCOUNT", entry.delivery_count));
            pipeline.arg(("FORCE", "JUSTID"));
        }
    }
}
