//! What the replication stream lacks, read with `MONITOR`: reads, removals that found nothing, and each
//! time to live as it was given.
//!
//! Two sides execute a request at slightly different times, so their absolute expiry times differ
//! even if their times to live are equal.

use std::collections::HashMap;
use std::sync::LazyLock;

use bytes::Bytes;
use regex::Regex;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::UnixStream;

use crate::stream::{BARRIER_MARKER, send_command, to_stream_error};
use crate::{Command, Removal, Result};

static ARGUMENT_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""(?:[^"\\]|\\.)*""#).expect("the pattern is valid"));

/// About when a command makes its key expire, and its time to live if that was relative.
type Expiry = (u64, Option<u64>);

/// What clients have sent between two barriers.
#[derive(Default)]
pub(crate) struct Activity {
    pub has_access: bool,
    /// By database and key. The server ignored some of them, such as a `SET` with `NX`.
    expiries: HashMap<(u8, Bytes), Vec<Expiry>>,
    removals: Vec<Command>,
}

/// Returns the bytes of an argument that `MONITOR` has quoted.
fn unquote_argument(text: &str) -> Bytes {
    let mut input = text.as_bytes()[1..text.len() - 1].iter().copied();
    let read_byte = || {
        let byte = input.next()?;
        if byte != b'\\' {
            return Some(byte);
        }
        Some(match input.next()? {
            b'a' => 0x07,
            b'b' => 0x08,
            b'n' => b'\n',
            b'r' => b'\r',
            b't' => b'\t',
            b'x' => u8::from_str_radix(str::from_utf8(&[input.next()?, input.next()?]).ok()?, 16)
                .ok()?,
            byte => byte,
        })
    };
    std::iter::from_fn(read_byte).collect()
}

impl Activity {
    /// `line` is like `+1700000000.000123 [0 127.0.0.1:5000] "expire" "key" "60"`.
    fn add_line(&mut self, line: &str) -> Option<()> {
        let (seconds, rest) = line.strip_prefix('+')?.split_once(" [")?;
        let (client, command) = rest.split_once("] \"")?;
        let (database_index, address) = client.split_once(' ')?;
        // Only the worker uses the unix socket.
        let (name, arguments) =
            command.split_once("\" ").filter(|_| !address.starts_with("unix:"))?;
        let name = name.to_ascii_lowercase();
        self.has_access |= !matches!(&*name, "auth" | "client" | "hello" | "info" | "select");
        let mut arguments = ARGUMENT_PATTERN.find_iter(arguments).map(|found| found.as_str());
        let database_index = database_index.parse().ok()?;
        let (key, option) = match &*name {
            "del" | "hdel" | "srem" | "unlink" | "zrem" => {
                let arguments = arguments.map(unquote_argument).collect();
                self.removals.push(Command {
                    database_index,
                    name,
                    arguments,
                    ..Command::default()
                });
                return Some(());
            }
            "expire" | "hexpire" | "setex" => (arguments.next()?, "ex".into()),
            "hpexpire" | "pexpire" | "psetex" => (arguments.next()?, "px".into()),
            "expireat" | "hexpireat" => (arguments.next()?, "exat".into()),
            "hpexpireat" | "pexpireat" => (arguments.next()?, "pxat".into()),
            "set" | "getex" | "hgetex" | "hsetex" => {
                let key = arguments.next()?;
                let options = arguments.by_ref().skip(usize::from(name == "set"));
                let mut options = options
                    .map(|option| option.trim_matches('"').to_ascii_lowercase())
                    .take_while(|option| option != "fields");
                (key, options.find(|option| matches!(&**option, "ex" | "px" | "exat" | "pxat"))?)
            }
            _ => return None,
        };
        let number: u64 = arguments.next()?.trim_matches('"').parse().ok()?;
        let number_ms = number.saturating_mul(if option.starts_with('e') { 1000 } else { 1 });
        let now_ms = (seconds.parse::<f64>().ok()? * 1000.0) as u64;
        let expiry = match option.ends_with("at") {
            true => (number_ms, None),
            false => (now_ms.saturating_add(number_ms), Some(number_ms)),
        };
        self.expiries.entry((database_index, unquote_argument(key))).or_default().push(expiry);
        Some(())
    }

    /// Returns the relative time to live from which the server computed the expiry of `command`.
    pub fn take_ttl(&mut self, command: &Command) -> Option<u64> {
        /// How many of a key's commands are tried. Both streams have the same order.
        const MAX_CANDIDATE_COUNT: usize = 64;
        let time = command.get_expiry_time().or_else(|| Some(command.find_field_expiry()?.1))?;
        let key = (command.database_index, command.arguments.first()?.clone());
        let expiries = self.expiries.get_mut(&key)?;
        let indexes = 0..expiries.len().min(MAX_CANDIDATE_COUNT);
        let index = indexes.min_by_key(|&index| expiries[index].0.abs_diff(time))?;
        expiries.remove(index).1
    }

    /// Marks the replicated `commands` that a client sent as removals, and appends the other removals.
    pub fn add_removals(&self, commands: &mut Vec<Command>) {
        let mut counts = HashMap::<&Command, usize>::new();
        self.removals.iter().for_each(|removal| *counts.entry(removal).or_default() += 1);
        let mut take_removal = |command: &Command| {
            let (&removal, &count) = counts.get_key_value(command).filter(|entry| *entry.1 > 0)?;
            counts.insert(removal, count - 1)
        };
        for command in &mut *commands {
            command.removal = take_removal(command).map(|_| Removal::Applied);
        }
        let no_ops = self.removals.iter().filter(|removal| take_removal(removal).is_some());
        commands.extend(no_ops.map(|it| Command { removal: Some(Removal::NoOp), ..it.clone() }));
    }
}

pub(crate) struct Monitor {
    lines: Lines<BufReader<UnixStream>>,
    activity: Activity,
}

impl Monitor {
    pub async fn open(socket: UnixStream) -> Result<Self> {
        let mut socket = BufReader::new(socket);
        match send_command(&mut socket, "MONITOR").await.map_err(to_stream_error)? {
            line if line == "+OK" => {
                Ok(Self { lines: socket.lines(), activity: Activity::default() })
            }
            line => Err(to_stream_error(line)),
        }
    }

    /// Returns what precedes the marker with the number `barrier`. Cancel safe.
    pub async fn read_until(&mut self, barrier: &str) -> Result<Activity> {
        let marker = format!(r#"] "SET" "{BARRIER_MARKER}" "{barrier}""#);
        loop {
            let line = self.lines.next_line().await.map_err(to_stream_error)?;
            let line = line.ok_or_else(|| to_stream_error("the connection was closed"))?;
            if line.ends_with(&marker) {
                return Ok(std::mem::take(&mut self.activity));
            }
            self.activity.add_line(&line);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Write;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Quotes `name` as `MONITOR` does.
    fn quote_argument(name: &[u8]) -> String {
        let mut text = String::from('"');
        for &byte in name {
            _ = match byte {
                0x07 => write!(text, "\\a"),
                0x08 => write!(text, "\\b"),
                b'\'' => write!(text, "'"),
                _ => write!(text, "{}", byte.escape_ascii()),
            };
        }
        text + "\""
    }

    fn find_ttl(commands: &[&str], name: &[u8], time: u64) -> Option<u64> {
        let mut activity = Activity::default();
        for command in commands {
            activity.add_line(&format!("+1000.000900 [3 lua] {command}"));
        }
        let arguments = vec![name.to_vec().into(), time.to_string().into()];
        let name = "pexpireat".into();
        activity.take_ttl(&Command { database_index: 3, name, arguments, ..Command::default() })
    }

    #[test]
    fn finds_the_time_to_live_of_the_command_that_took_effect() {
        let ignored = r#""set" "k" "ex" "NX" "PX" "5000""#;
        assert_eq!(find_ttl(&[ignored, r#""EXPIRE" "k" "60""#], b"k", 1_060_000), Some(60_000));
        assert_eq!(find_ttl(&[ignored], b"k", 1_005_000), Some(5000));
        assert_eq!(find_ttl(&[ignored, r#""expireat" "k" "2000""#], b"k", 2_000_000), None);
        assert_eq!(find_ttl(&[ignored], b"other", 1_005_000), None);
        let escaped = r#""setex" "a\" '\\\a\xc3\n" "9" "v""#;
        assert_eq!(find_ttl(&[escaped], b"a\" '\\\x07\xc3\n", 1_009_000), Some(9000));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn no_key_or_value_changes_how_a_line_is_read(
            name in prop::collection::vec(any::<u8>(), 0..12),
            value in r#"(["\\ \]]|ex|7){0,12}"#,
        ) {
            let [key, value] = [&name[..], value.as_bytes()].map(quote_argument);
            let command = format!(r#""set" {key} {value} "EX" "60""#);
            prop_assert_eq!(find_ttl(&[&command], &name, 1_060_000), Some(60_000));
        }
    }
}
