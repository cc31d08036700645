//! Finds the writes that clients sent and that the server did not replicate, because they found nothing.
//!
//! Production may have what the copy lacks, so they are writes nevertheless.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;

use crate::monitor::{Expiry, is_option, unquote_argument};
use crate::stream::parse_number;
use crate::{Command, WriteOutcome};

/// These are replicated under their own names, and compared by what they would do to their keys.
const MODELED_NAMES: &str = "del hdel linsert lpushx lrem lset ltrim persist pexpireat rpushx set smove \
    srem unlink xdel xtrim zadd zrem zremrangebylex zremrangebyrank zremrangebyscore";
/// These change nothing only if the copy has their data already. `XAUTOCLAIM` fails on a missing key.
const INSERT_NAMES: &str = "geoadd hsetnx msetnx pfadd sadd setbit setnx xautoclaim";
/// Idle workers poll their queues with these, and no trim has the same effect.
const POLL_NAMES: &str = "lmove rpoplpush spop";

fn contains_name(names: &str, name: &str) -> bool {
    names.split(' ').any(|known| known == name)
}

/// Whether an idle worker may repeat the command `name` any number of times, and no trim has its effect.
pub fn is_poll_command(name: &str) -> bool {
    contains_name(POLL_NAMES, name)
}

impl Command {
    /// Whether it found nothing, and its effect on other data is not known. It is then compared as it is.
    pub fn is_unmodeled_no_op(&self) -> bool {
        self.outcome == Some(WriteOutcome::NoOp) && !contains_name(MODELED_NAMES, &self.name)
    }

    /// Whether it is such a command, and [`is_poll_command`].
    pub fn is_empty_poll(&self) -> bool {
        self.outcome == Some(WriteOutcome::NoOp) && is_poll_command(&self.name)
    }
}

fn build_command(name: &str, arguments: impl Iterator<Item = Bytes>) -> Command {
    Command { name: name.into(), arguments: arguments.collect(), ..Command::default() }
}

/// Returns the `XTRIM` that is, or is a part of, the command `name`, in one spelling. The `arguments` are quoted.
pub(crate) fn parse_trim(name: &str, arguments: &[&str]) -> Option<Command> {
    let (key, options) = arguments.split_first().filter(|_| matches!(name, "xadd" | "xtrim"))?;
    let is_strategy = |option: &str| is_option(option, "maxlen") || is_option(option, "minid");
    // An entry's ID ends the options.
    let mut options = options.iter().skip_while(|option| {
        !is_strategy(option) && option.trim_matches('"').starts_with(char::is_alphabetic)
    });
    let strategy = options.next().filter(|option| is_strategy(option))?;
    let threshold = options.find(|option| !is_option(option, "=") && !is_option(option, "~"))?;
    let strategy = unquote_argument(&strategy.to_ascii_uppercase());
    Some(build_command(
        "xtrim",
        [unquote_argument(key), strategy, unquote_argument(threshold)].into_iter(),
    ))
}

/// Returns the pop that equals an `LMPOP` or `ZMPOP` of one key. A worker may name several in any order. The `arguments`
/// are quoted.
fn convert_multiple_pop(arguments: &[&str]) -> Option<Command> {
    let ["\"1\"", key, options @ ..] = arguments else { return None };
    let names = [("left", "lpop"), ("right", "rpop"), ("min", "zpopmin"), ("max", "zpopmax")];
    let end = options.first()?;
    let (_, name) = names.into_iter().find(|(option, _)| is_option(end, option))?;
    let count = options.get(2).unwrap_or(&"\"1\"");
    Some(build_command(name, [key, count].into_iter().map(|it| unquote_argument(it))))
}

/// Returns the write command `name`, unless it is a [`parse_trim`], or does not depend on data that the copy lacks. A
/// modeled one has the form in which the server replicates it. The `arguments` are quoted.
pub(crate) fn parse_conditional_write(
    name: &str,
    arguments: &[&str],
    expiry: Option<Expiry>,
    now_ms: u64,
) -> Option<Command> {
    let has_option = |start: usize, count: usize, options: &str| {
        let mut arguments = arguments.iter().skip(start).take(count);
        arguments.any(|argument| options.split(' ').any(|option| is_option(argument, option)))
    };
    let is_exempt = match name {
        "bitfield" => !has_option(1, usize::MAX, "incrby set"),
        "georadius" | "georadiusbymember" | "sort" => !has_option(1, usize::MAX, "store storedist"),
        "getex" | "hgetex" => expiry.is_none() && !has_option(1, 1, "persist"),
        "set" => has_option(2, usize::MAX, "nx") || !arguments.iter().skip(2).any(is_set_condition),
        "zadd" => !has_option(1, 4, "xx"),
        "lmpop" | "zmpop" => return convert_multiple_pop(arguments),
        "xtrim" => true,
        _ => contains_name(INSERT_NAMES, name),
    };
    if is_exempt {
        return None;
    }
    let is_expire = matches!(name, "expire" | "expireat" | "getex" | "pexpire" | "pexpireat");
    let length = arguments.len();
    let (name, removed_range, expiry_arguments) = match (name, expiry) {
        (_, Some((time, _))) if is_expire && time <= now_ms => ("unlink", 1..length, vec![]),
        (_, Some((time, _))) if is_expire => ("pexpireat", 1..length, vec![time.to_string()]),
        ("delex" | "delifeq" | "getdel", _) => ("del", 1..length, vec![]),
        ("getex", _) => ("persist", 1..length, vec![]),
        ("hgetdel", _) => ("hdel", 1..3, vec![]),
        ("set", Some((time, _))) => (name, 2..length, vec!["PXAT".into(), time.to_string()]),
        _ => (name, 0..0, vec![]),
    };
    let ttl_ms = expiry.filter(|_| !expiry_arguments.is_empty()).and_then(|expiry| expiry.1);
    let kept_indexes = (0..length).filter(|index| !removed_range.contains(index));
    let arguments = kept_indexes.map(|index| unquote_argument(arguments[index]));
    let arguments = arguments.chain(expiry_arguments.into_iter().map(Bytes::from)).collect();
    Some(Command { name: name.into(), arguments, ttl_ms, ..Command::default() })
}

/// Whether the quoted `argument` after the value of a `SET` may be a condition, as `XX` and `IFEQ` are.
fn is_set_condition(argument: &&str) -> bool {
    argument.contains(char::is_alphabetic)
        && !["ex", "exat", "get", "keepttl", "px", "pxat"].iter().any(|it| is_option(argument, it))
}

/// Returns `command` without what can differ between `MONITOR` and the replication stream.
fn strip_rewritten_arguments(command: &Command) -> Command {
    let mut command = command.clone();
    match command.name.as_str() {
        "pexpireat" | "xtrim" => command.arguments.truncate(1),
        "set" => command.arguments.truncate(2),
        _ => {}
    }
    command
}

/// Returns the trim that removes the same elements as `command`, if that is a pop.
fn convert_pop(command: &Command) -> Option<Command> {
    let count: i64 = command.arguments.get(1).map_or(Some(1), |text| parse_number(text))?;
    let (name, range) = match command.name.as_str() {
        _ if !(1..i64::MAX).contains(&count) => return None,
        "lpop" => ("ltrim", [count, -1]),
        "rpop" => ("ltrim", [0, -count - 1]),
        "zpopmax" => ("zremrangebyrank", [-count, -1]),
        "zpopmin" => ("zremrangebyrank", [0, count - 1]),
        _ => return None,
    };
    let [start, end] = range.map(|index| Bytes::from(index.to_string()));
    let arguments = vec![command.arguments.first()?.clone(), start, end];
    Some(Command { name: name.into(), arguments, ..command.clone() })
}

/// Returns `command` as an `LMOVE` with upper-case directions, if it moves an element between lists.
fn convert_move(command: &Command) -> Option<Command> {
    let (keys, directions) = command.arguments.split_at_checked(2)?;
    let directions = match command.name.as_str() {
        "rpoplpush" => vec![Bytes::from("RIGHT"), Bytes::from("LEFT")],
        "lmove" => directions.iter().map(|it| it.to_ascii_uppercase().into()).collect(),
        _ => return None,
    };
    Some(Command {
        name: "lmove".into(),
        arguments: [keys, &directions].concat(),
        ..command.clone()
    })
}

/// Marks the replicated `commands` that are among the clients' `writes`, and appends the other `writes`.
pub(crate) fn add_conditional_writes(writes: Vec<Command>, commands: &mut Vec<Command>) {
    let mut counts = HashMap::<Command, usize>::new();
    for write in &writes {
        *counts.entry(strip_rewritten_arguments(write)).or_default() += 1;
    }
    let mut take_write = |command: &Command| {
        let count = counts.get_mut(&strip_rewritten_arguments(command))?;
        count.checked_sub(1).map(|remaining_count| *count = remaining_count)
    };
    for command in &mut *commands {
        command.outcome = take_write(command).map(|()| WriteOutcome::Applied);
    }
    // The server may replicate any other write as different commands on its key. `UNLINK` is an expiry.
    let get_key = |command: &Command| (command.database_index, command.arguments.first().cloned());
    let rewritten = commands.iter().filter(|it| it.outcome.is_none() && it.name != "unlink");
    let rewritten_keys = HashSet::<_>::from_iter(rewritten.map(get_key));
    let no_ops = (writes.into_iter().filter(|write| take_write(write).is_some()))
        .map(|write| convert_pop(&write).or_else(|| convert_move(&write)).unwrap_or(write))
        .map(|write| Command { outcome: Some(WriteOutcome::NoOp), ..write })
        .filter(|write| !(write.is_unmodeled_no_op() && rewritten_keys.contains(&get_key(write))));
    commands.extend(no_ops);
}
