//! Reports the net change of each written key, and remembers its earlier state. Commands that leave the
//! same state are then equal, such as `SETEX` and `SET` followed by `EXPIRE`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use shadowtee_diff::WriteValue;
use shadowtee_redis::{Command, Entry, Key, RedisError, Unreadable, Value, WriteOutcome};

use super::contents::{Contents, KeyState};
use super::parts::{
    Parts, build_number, build_text, describe_command, describe_values, split_command,
};

/// The commands with an effect that no key's [`Entry`] shows.
const UNSEEN_COMMANDS: [&str; 11] = [
    "flushall",
    "flushdb",
    "function",
    "hpersist",
    "hpexpireat",
    "hsetex",
    "publish",
    "spublish",
    "xack",
    "xclaim",
    "xsetid",
];

/// If one of these finds nothing and its key exists afterwards, no part of that key's change shows what it would
/// have done to production's data.
const HIDDEN_NO_OP_COMMANDS: [&str; 11] = [
    "del",
    "linsert",
    "lpushx",
    "ltrim",
    "rpushx",
    "unlink",
    "xtrim",
    "zadd",
    "zremrangebylex",
    "zremrangebyrank",
    "zremrangebyscore",
];

/// The same, but only if the copy lacked the key. Otherwise they have found what they find in production.
const ABSENT_KEY_COMMANDS: [&str; 3] = ["persist", "pexpireat", "set"];

/// Only this many of a key's late writes in one execution have a time. Further ones count as part of the last.
const MAX_LATE_WRITE_COUNT: usize = 8;

/// Returns the name of `command` if it is compared as it is, and not by the state of its keys.
pub(super) fn get_own_operation(command: &Command) -> Option<&str> {
    Some(command.name.as_str())
        .filter(|name| UNSEEN_COMMANDS.contains(name) || command.is_unmodeled_no_op())
}

/// Whether `command` is a trim that removes a number of elements from one end, as a pop does. Any other keeps a number.
fn is_pop(command: &Command) -> bool {
    let [_, start, end] = &command.arguments[..] else { return false };
    let is_negative = |index: &Bytes| index.starts_with(b"-");
    match command.name.as_str() {
        "ltrim" => end == "-1" && !is_negative(start) || start == "0" && is_negative(end),
        "zremrangebyrank" => end == "-1" && is_negative(start) || start == "0" && !is_negative(end),
        _ => false,
    }
}

/// The members of a set have no order, and a second removal of one changes nothing.
fn sort_removed_members(parts: &mut Parts) {
    if let Some((_, WriteValue::List(members))) = parts.iter_mut().find(|it| it.0 == "removed") {
        members.sort_by_cached_key(|member| match member {
            WriteValue::Verbatim(bytes) => Some(bytes.clone()),
            _ => None,
        });
        members.dedup();
    }
}

/// What the commands of one execution have done to a key.
#[derive(Default)]
struct KeyHistory {
    /// Its live entry before them.
    old_state: KeyState,
    /// What they have written, merged by part.
    written_parts: Option<BTreeMap<Cow<'static, str>, WriteValue>>,
    /// The fields, members or elements that they have tried to remove.
    removed_names: Vec<Bytes>,
    /// The last expiry time that they gave as a time to live, and that.
    relative_expiry: Option<(u64, u64)>,
    /// The last expiry time that they gave.
    expiry_time: Option<u64>,
    /// Those of [`HIDDEN_NO_OP_COMMANDS`] that found nothing, each once, and how many of them have been taken.
    no_ops: (Vec<Command>, usize),
    /// Whether one of them has replaced the value, whatever that was.
    is_overwritten: bool,
    /// Whether one of them has tried to remove a member of a set or a sorted set.
    has_removed_member: bool,
    /// Whether any of them was not a no-op.
    has_applied_command: bool,
    /// The arguments of the last of them, if all were trims or pops that found nothing.
    empty_trim: Option<Vec<Bytes>>,
}

impl KeyHistory {
    fn merge_parts(&mut self, parts: impl Iterator<Item = (Cow<'static, str>, WriteValue)>) {
        let written_parts = self.written_parts.get_or_insert_default();
        for (name, value) in parts.filter(|part| part.0 != "command") {
            match (written_parts.get_mut(&name), value) {
                (Some(WriteValue::List(known)), WriteValue::List(elements)) => {
                    known.extend(elements)
                }
                (Some(WriteValue::Map(known)), WriteValue::Map(mut members)) => {
                    // These parts describe a key that is gone again, and so are all of its fields.
                    members.retain(|(field, value)| {
                        *value != WriteValue::Null || known.iter().all(|other| other.0 != *field)
                    });
                    known.extend(members);
                }
                (_, value) => drop(written_parts.insert(name, value)),
            }
        }
    }
}

/// A key that an execution has written. Its states may be equal.
#[derive(Clone)]
pub struct KeyChange {
    /// The key.
    pub key: Key,
    /// Its state in the baseline.
    pub old_state: KeyState,
    /// Its current state.
    pub new_state: KeyState,
    /// The writes that followed a timer after the response, in order.
    pub late_writes: Vec<LateWrite>,
}

/// A change of a key that other requests could not see at the response.
#[derive(Clone)]
pub struct LateWrite {
    /// The time since the response.
    pub delay: Duration,
    /// The key's state until then.
    pub earlier_state: KeyState,
}

#[derive(Default)]
pub(super) struct WriteTracker {
    /// The baseline's slot in [`Contents::changes`] of each written key.
    baseline: BTreeMap<Key, Option<KeyState>>,
    histories: HashMap<Key, KeyHistory>,
    late_writes: HashMap<Key, Vec<LateWrite>>,
    polls: HashSet<Command>,
}

impl WriteTracker {
    /// Records that `command` names `key`. Returns false if it is the expiry of `key`, or only polls it again.
    pub fn add_command(
        &mut self,
        contents: &Contents,
        command: &Command,
        key: &Key,
        now_ms: u64,
    ) -> Result<bool, RedisError> {
        let is_deletion = matches!(command.name.as_str(), "del" | "unlink");
        let is_first = !self.histories.contains_key(key);
        if is_deletion || is_first || command.may_be_expiry() {
            let state = contents.get_state(key)?;
            let has_expired = state.as_ref().is_some_and(|entry| match &*command.name {
                "hdel" => {
                    command.arguments[1..].iter().all(|it| entry.has_field_expired(it, now_ms))
                }
                _ => is_deletion && !entry.is_live(now_ms),
            });
            if has_expired && command.outcome.is_none() {
                return Ok(false);
            }
            let old_state = state.and_then(|entry| entry.select_live_part(now_ms));
            self.histories
                .entry(key.clone())
                .or_insert(KeyHistory { old_state, ..KeyHistory::default() });
        }
        let history = self.histories.get_mut(key).expect("it has just been inserted");
        let is_no_op = command.outcome == Some(WriteOutcome::NoOp);
        history.is_overwritten |= !is_no_op && matches!(command.name.as_str(), "set" | "mset");
        let is_hidden = HIDDEN_NO_OP_COMMANDS.contains(&command.name.as_str()) && !is_pop(command)
            || ABSENT_KEY_COMMANDS.contains(&command.name.as_str()) && history.old_state.is_none();
        if is_no_op && is_hidden {
            let no_op = match is_deletion {
                true => Command {
                    name: "del".into(),
                    arguments: vec![key.name.clone()],
                    ..command.clone()
                },
                false => command.clone(),
            };
            if !history.no_ops.0.contains(&no_op) {
                history.no_ops.0.push(no_op);
            }
        }
        // How often a worker has polled an empty queue is no part of what a request adds to that.
        if is_no_op && is_pop(command) {
            if history.has_applied_command
                || history.empty_trim.as_ref() == Some(&command.arguments)
            {
                return Ok(false);
            }
            history.empty_trim = is_first.then(|| command.arguments.clone());
        } else if history.empty_trim.take().is_some() && !is_no_op {
            history.written_parts = None;
        }
        history.has_applied_command |= !is_no_op;
        history.has_removed_member |= matches!(command.name.as_str(), "srem" | "zrem");
        let own_arguments = split_command(command).into_iter().filter(|it| it.0 == key.name);
        history.merge_parts(own_arguments.flat_map(|it| describe_command(command, &it.1)));
        if let ("hdel" | "srem" | "xdel" | "zrem", [_, names @ ..])
        | ("lrem" | "smove", [_, _, names @ ..]) =
            (command.name.as_str(), &command.arguments[..])
        {
            history.removed_names.extend_from_slice(names);
        }
        if let Some(time) = command.get_expiry_time()
            && !is_no_op
        {
            history.expiry_time = Some(time);
            history.relative_expiry = command.ttl_ms.map(|ttl_ms| (time, ttl_ms));
        }
        Ok(true)
    }

    /// Stores the `entry` that the commands have left in `key`, and describes all that the execution has
    /// done to it.
    pub fn add_entry(
        &mut self,
        contents: &mut Contents,
        key: &Key,
        entry: Option<Entry>,
        now_ms: u64,
    ) -> Parts {
        let KeyHistory {
            old_state,
            written_parts,
            removed_names,
            relative_expiry,
            expiry_time,
            has_removed_member,
            ..
        } = &self.histories[key];
        let [old, new] = [old_state.as_deref(), entry.as_ref()];
        let mut parts =
            describe_values(old.map(|it| &it.value), new.map(|it| &it.value), removed_names);
        match (old.and_then(|old| old.expires_at_ms), new.map(|new| new.expires_at_ms)) {
            (Some(_), Some(None)) => parts.push(("ttl_ms".into(), WriteValue::Null)),
            (old_time, Some(Some(time))) if old_time != Some(time) => {
                let given = relative_expiry.filter(|expiry| expiry.0 == time);
                let ttl_ms = given.map_or(time.saturating_sub(now_ms), |expiry| expiry.1);
                parts.push(("ttl_ms".into(), build_number(ttl_ms)));
            }
            _ => {}
        }
        // Other clients could see a key that came and went, such as a lock or a queue with a consumer.
        // A removal from a key that the copy lacks can be an invalidation of one that production has.
        // They could also see a value that has expired since.
        if let (None, Some(written_parts)) = (new, written_parts)
            && (old.is_none() || expiry_time.is_some_and(|time| time <= now_ms))
        {
            parts = Vec::from_iter(written_parts.clone());
            if *has_removed_member {
                sort_removed_members(&mut parts);
            }
            parts.push(("type".into(), build_text("none")));
        }
        self.set_state(contents, key.clone(), entry.map(Arc::new));
        parts
    }

    /// Records that `key` is about to be replaced with `entry`, `delay` after the response.
    pub fn record_delay(
        &mut self,
        contents: &Contents,
        (key, entry): (&Key, Option<&Entry>),
        delay: Duration,
    ) -> Result<(), RedisError> {
        if delay.is_zero() {
            return Ok(());
        }
        let earlier_state = contents.get_state(key)?;
        let writes = self.late_writes.entry(key.clone()).or_default();
        if earlier_state.as_deref() != entry && writes.len() < MAX_LATE_WRITE_COUNT {
            writes.push(LateWrite { delay, earlier_state });
        }
        Ok(())
    }

    /// Describes the execution's commands for `key`, whose state cannot be read.
    pub fn describe_commands(&self, key: &Key) -> Parts {
        self.histories[key].written_parts.clone().into_iter().flatten().collect()
    }

    /// Returns each command once that found nothing, and that the change of `key` does not show. `entry` is what the
    /// commands have left.
    pub fn take_no_ops(
        &mut self,
        key: &Key,
        entry: &Result<Option<Entry>, Unreadable>,
    ) -> Vec<Command> {
        let history = self.histories.get_mut(key).expect("add_command has inserted it");
        if matches!(entry, Ok(None)) || history.is_overwritten {
            return Vec::new();
        }
        let entry = entry.as_ref().ok().and_then(Option::as_ref);
        let first_ids = [history.old_state.as_deref(), entry].map(|it| match &it?.value {
            Value::Stream(stream) => Some(&stream.entries.first()?.0),
            _ => None,
        });
        let is_shown = |command: &&Command| match command.name.as_str() {
            "persist" | "pexpireat" => history.expiry_time.is_some(),
            // The server replicates the trim of an `XADD` as a part of that.
            "xtrim" => first_ids[0].is_some() && first_ids[0] != first_ids[1],
            _ => false,
        };
        let (commands, taken_count) = &mut history.no_ops;
        let commands = commands[std::mem::replace(taken_count, commands.len())..].iter();
        commands.filter(|it| !is_shown(it)).cloned().collect()
    }

    /// Records `command`, which [`Command::is_empty_poll`]. Returns false if that says nothing new: the execution has
    /// sent it before, or has written its key.
    pub fn add_poll(&mut self, command: &Command) -> bool {
        let history = self.histories.get(&command.build_key(&command.arguments[0]));
        history.is_none_or(|it| !it.has_applied_command) && self.polls.insert(command.clone())
    }

    /// Iterates over the keys to which the execution has applied a command.
    pub fn list_written_keys(&self) -> impl Iterator<Item = &Key> {
        self.histories.iter().filter(|it| it.1.has_applied_command).map(|it| it.0)
    }

    /// Whether all of the execution's commands for `key` were no-ops.
    pub fn has_only_no_ops(&self, key: &Key) -> bool {
        !self.histories[key].has_applied_command
    }

    /// Changes `key` in `contents`, and remembers its state in the baseline.
    fn set_state(&mut self, contents: &mut Contents, key: Key, state: KeyState) {
        let old_slot = contents.set_state(&key, state);
        self.baseline.entry(key).or_insert(old_slot);
    }

    /// Deletes every key of the databases with these `indexes`.
    pub fn flush_databases(
        &mut self,
        contents: &mut Contents,
        indexes: RangeInclusive<u8>,
    ) -> Result<(), RedisError> {
        let keys = contents.list_entries().map(|listed| Ok(listed?.0));
        let keys = keys.collect::<Result<Vec<_>, RedisError>>()?.into_iter();
        keys.filter(|key| indexes.contains(&key.database_index))
            .for_each(|key| self.set_state(contents, key, None));
        Ok(())
    }

    /// Returns the changes since the baseline, and makes `contents` the baseline.
    pub fn take_changes(&mut self, contents: &Contents) -> Result<Vec<KeyChange>, RedisError> {
        let Self { baseline, mut late_writes, .. } = std::mem::take(self);
        let build_change = |(key, slot): (Key, Option<KeyState>)| {
            let old_state = slot.map_or_else(|| contents.read_stored_state(&key), Ok)?;
            let late_writes = late_writes.remove(&key).unwrap_or_default();
            Ok(KeyChange { new_state: contents.get_state(&key)?, old_state, key, late_writes })
        };
        baseline.into_iter().map(build_change).collect()
    }

    /// Makes later changes relative to the current state.
    pub fn start_execution(&mut self) {
        self.histories.clear();
        self.late_writes.clear();
        self.polls.clear();
    }
}
