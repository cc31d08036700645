//! Reports each command as an effect. In the concurrent replay, other requests may have changed a key
//! again before it could be read.

use foldhash::HashMap;
use shadowtee_redis::{Command, Key, RedisError, WriteOutcome};

use super::contents::Contents;
use super::parts::{Parts, build_text, describe_command, split_command};

/// Follows the keys' expiry times, to tell an expiry from a client's `UNLINK`.
#[derive(Default)]
pub(super) struct ExpiryTimes(HashMap<Key, Option<u64>>);

impl ExpiryTimes {
    /// Applies `command` to `key`, and returns when that was to expire before.
    fn update(
        &mut self,
        contents: &Contents,
        command: &Command,
        key: &Key,
    ) -> Result<Option<u64>, RedisError> {
        let keeps_ttl =
            || command.arguments.iter().skip(2).any(|it| it.eq_ignore_ascii_case(b"keepttl"));
        match command.name.as_str() {
            _ if command.outcome == Some(WriteOutcome::NoOp) => return Ok(None),
            "del" | "mset" | "persist" | "pexpireat" | "unlink" => {}
            "set" if !keeps_ttl() => {}
            _ => return Ok(None),
        }
        let initial_time = contents.get_state(key)?.and_then(|entry| entry.expires_at_ms);
        let old_time = match command.get_expiry_time() {
            time if time == initial_time => self.0.remove(key),
            time => self.0.insert(key.clone(), time),
        };
        Ok(old_time.unwrap_or(initial_time))
    }

    /// Describes what `command` does to each of its keys. `contents` is what the copy started with.
    pub fn describe_writes(
        &mut self,
        contents: &Contents,
        command: &Command,
        now_ms: u64,
    ) -> Result<Vec<(Key, Parts)>, RedisError> {
        let mut writes = Vec::new();
        for (name, arguments) in split_command(command) {
            let key = command.build_key(&name);
            let mut parts = describe_command(command, &arguments);
            match (command.name.as_str(), self.update(contents, command, &key)?) {
                ("unlink", Some(time)) if time <= now_ms && command.outcome.is_none() => continue,
                // Commands are paired in any order, and `SET` after `EXPIRE` leaves no expiry.
                ("pexpireat", Some(_)) => parts.push(("replaces".into(), build_text("expiry"))),
                _ => {}
            }
            writes.push((key, parts));
        }
        Ok(writes)
    }
}
