//! What the replication stream lacks, read with `MONITOR`: reads, writes that found nothing, and each
//! time to live as it was given.
//!
//! Two sides execute a request at slightly different times, so their absolute expiry times differ
//! even if their times to live are equal.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use regex::Regex;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::UnixStream;

use crate::command_table::CommandTable;
use crate::conditional_writes::{parse_conditional_write, parse_trim};
use crate::stream::{BARRIER_MARKER, send_command, to_stream_error};
use crate::{BlockedClients, Command, CommandSequence, Key, Result};

/// A longer quoted argument is not taken for the name of a key that was read.
const MAX_KEY_LENGTH: usize = 1024;

static ARGUMENT_PATTERN: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#""(?:[^"\\]|\\.)*""#).expect("the pattern is valid"));

/// About when a command makes its key expire, and its time to live if that was relative.
pub(crate) type Expiry = (u64, Option<u64>);

/// What clients have sent between two barriers.
#[derive(Default)]
pub(crate) struct Activity {
    pub accessed_keys: HashSet<Key>,
    /// By database and key. The server ignored some of them, such as a `SET` with `NX`.
    expiries: HashMap<(u8, Bytes), Vec<Expiry>>,
    pub conditional_writes: Vec<Command>,
    pub sequence: CommandSequence,
    /// It continues after a barrier.
    blocked_clients: BlockedClients,
}

/// Returns the bytes of an argument that `MONITOR` has quoted.
pub(crate) fn unquote_argument(text: &str) -> Bytes {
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

pub(crate) fn is_option(argument: &str, option: &str) -> bool {
    argument.trim_matches('"').eq_ignore_ascii_case(option)
}

/// Returns the expiry that the command `name` sets. `arguments` are quoted, and follow the key.
fn parse_expiry(name: &str, arguments: &[&str], now_ms: u64) -> Option<Expiry> {
    let mut arguments = arguments.iter();
    let option = match name {
        "expire" | "hexpire" | "setex" => "ex",
        "hpexpire" | "pexpire" | "psetex" => "px",
        "expireat" | "hexpireat" => "exat",
        "hpexpireat" | "pexpireat" => "pxat",
        "set" | "getex" | "hgetex" | "hsetex" => {
            let options = arguments.by_ref().skip(usize::from(name == "set"));
            options.take_while(|argument| !is_option(argument, "fields")).find_map(|argument| {
                ["ex", "px", "exat", "pxat"].into_iter().find(|option| is_option(argument, option))
            })?
        }
        _ => return None,
    };
    let number: i64 = arguments.next()?.trim_matches('"').parse().ok()?;
    let unit_ms = if option.starts_with('e') { 1000 } else { 1 };
    let number_ms = u64::try_from(number).unwrap_or(0).saturating_mul(unit_ms);
    Some(match option.ends_with("at") {
        true => (number_ms, None),
        false => (now_ms.saturating_add(number_ms), Some(number_ms)),
    })
}

impl Activity {
    /// `line` is like `+1700000000.000123 [0 127.0.0.1:5000] "expire" "key" "60"`.
    fn add_line(&mut self, line: &str, table: &CommandTable) -> Option<()> {
        let (seconds, rest) = line.strip_prefix('+')?.split_once(" [")?;
        let (client, command) = rest.split_once("] \"")?;
        let (database_index, address) = client.split_once(' ')?;
        // Only the worker uses the unix socket.
        let (name, arguments) =
            command.split_once("\" ").filter(|_| !address.starts_with("unix:"))?;
        let name = name.to_ascii_lowercase();
        let arguments = Vec::from_iter(ARGUMENT_PATTERN.find_iter(arguments).map(|it| it.as_str()));
        let database_index = database_index.parse().ok()?;
        if !matches!(&*name, "auth" | "client" | "hello" | "info" | "select") {
            let names = arguments.iter().filter(|argument| argument.len() <= MAX_KEY_LENGTH);
            let build_key = |name: &&str| Key { database_index, name: unquote_argument(name) };
            self.accessed_keys.extend(names.map(build_key));
            self.sequence.add_command(&name, &arguments);
        }
        let now_ms = (seconds.parse::<f64>().ok()? * 1000.0) as u64;
        self.blocked_clients.add_command(
            address,
            (&name, &arguments),
            Duration::from_millis(now_ms),
        );
        let (key, options) = arguments.split_first()?;
        let expiry = parse_expiry(&name, options, now_ms);
        if let Some(expiry) = expiry {
            self.expiries.entry((database_index, unquote_argument(key))).or_default().push(expiry);
        }
        table.is_write(&name, key.trim_matches('"')).then_some(())?;
        let commands = [
            parse_conditional_write(&name, &arguments, expiry, now_ms),
            parse_trim(&name, &arguments),
        ];
        let commands = commands.into_iter().flatten();
        self.conditional_writes.extend(commands.map(|it| Command { database_index, ..it }));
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
}

pub(crate) struct Monitor {
    lines: Lines<BufReader<UnixStream>>,
    table: CommandTable,
    activity: Activity,
}

impl Monitor {
    pub async fn open(socket: UnixStream, table: CommandTable) -> Result<Self> {
        let mut socket = BufReader::new(socket);
        match send_command(&mut socket, "MONITOR").await.map_err(to_stream_error)? {
            line if line == "+OK" => {
                Ok(Self { lines: socket.lines(), table, activity: Activity::default() })
            }
            line => Err(to_stream_error(line)),
        }
    }

    pub fn get_blocked_clients(&mut self) -> &mut BlockedClients {
        &mut self.activity.blocked_clients
    }

    /// Returns what precedes the marker with the number `barrier`. Cancel safe.
    pub async fn read_until(&mut self, barrier: &str) -> Result<Activity> {
        let marker = format!(r#"] "SET" "{BARRIER_MARKER}" "{barrier}""#);
        loop {
            let line = self.lines.next_line().await.map_err(to_stream_error)?;
            let line = line.ok_or_else(|| to_stream_error("the connection was closed"))?;
            if line.ends_with(&marker) {
                let blocked_clients = std::mem::take(&mut self.activity.blocked_clients);
                let next = Activity { blocked_clients, ..Activity::default() };
                return Ok(std::mem::replace(&mut self.activity, next));
            }
            self.activity.add_line(&line, &self.table);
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
            activity.add_line(&format!("+1000.000900 [3 lua] {command}"), &CommandTable::default());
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

    fn count_conditional_writes(command: &str) -> usize {
        let (mut activity, line) = (Activity::default(), format!("+1000.000900 [0 lua] {command}"));
        activity.add_line(&line, &CommandTable::default());
        activity.conditional_writes.len()
    }

    #[test]
    fn an_unknown_command_is_a_write() {
        assert_eq!(count_conditional_writes(r#""REDEEM" "coupon""#), 1);
    }

    #[test]
    fn a_pop_from_a_missing_key_is_a_write() {
        assert_eq!(count_conditional_writes(r#""LPOP" "queue""#), 1);
    }

    #[test]
    fn a_move_from_a_missing_key_is_a_write() {
        assert_eq!(count_conditional_writes(r#""RPOPLPUSH" "queue" "active""#), 1);
    }

    #[test]
    fn the_trim_of_an_added_entry_equals_a_separate_one() {
        let expected = parse_trim("xtrim", &[r#""events""#, r#""MAXLEN""#, r#""5""#]);
        assert!(expected.is_some());
        for (arguments, is_equal) in [
            (r#""events" "NOMKSTREAM" "maxlen" "~" "5" "*" "a" "b""#, true),
            (r#""events" "MAXLEN" "=" "6" "*" "a" "b""#, false),
            (r#""events" "*" "maxlen" "5""#, false),
        ] {
            let trim = parse_trim("xadd", &Vec::from_iter(arguments.split(' ')));
            assert_eq!(trim == expected, is_equal, "{arguments}");
        }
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
