//! Reads a server's standard error.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio::sync::watch;

use crate::changes::NotifySource;
use crate::{ADMIN_ROLE, DatabaseError};

/// Each line starts with its SQLSTATE, its process and virtual transaction ID, its database, and
/// [`CODE_SEPARATOR`].
pub(crate) const LINE_PREFIX: &str = "%e %p/%v %d| ";
const CODE_SEPARATOR: &str = "| ";
/// Followed by the barrier's number.
pub(crate) const BARRIER_MESSAGE: &str = "shadowtee barrier ";
/// Lack of descriptors, disk or memory; an I/O error; a corrupt table or index.
const HOST_FAILURE_CODES: [&str; 6] =
    ["53000", "53100", OUT_OF_MEMORY_CODE, "58030", "XX001", "XX002"];
const OUT_OF_MEMORY_CODE: &str = "53200";
const CORRUPTION_CLASS: &str = "XX";
/// The server logs one of these before it ends its sessions because one of its processes has died.
const CRASH_LINES: [&str; 2] = [
    "LOG:  terminating any other active server processes",
    "FATAL:  terminating connection due to unexpected postmaster exit",
];
const PIPE_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_LINE_BYTES: u64 = 1024;
const MAX_LINE_COUNT: usize = 12;
const MAX_CLIENT_COUNT: usize = 256;
/// Limits the memory of a server whose changes nobody reads.
const MAX_CHANNEL_COUNT: usize = 1 << 16;
/// Only `trace_notify` needs these levels.
const IGNORED_LEVELS: [&str; 4] = ["DEBUG:", "INFO:", "NOTICE:", "WARNING:"];

/// How often one role connected to one database.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConnectionCount {
    /// The role.
    pub role: String,
    /// The database.
    pub database: String,
    /// The number of connections.
    pub count: u64,
}

#[derive(Clone, Default)]
pub(crate) struct ServerLog {
    state: Arc<Mutex<State>>,
    /// The highest barrier that has been logged, or `u64::MAX` after the end of the log.
    last_barrier: watch::Sender<u64>,
    /// The first output. It is locked while bytes have left it and are not in `state` yet.
    pipe: Arc<Mutex<Option<OwnedFd>>>,
}

#[derive(Default)]
struct State {
    last_lines: VecDeque<String>,
    connection_counts: BTreeMap<(String, String), u64>,
    first_host_failure: Option<String>,
    has_corruption: bool,
    has_crashed: bool,
    /// By process ID: its last transaction with a `NOTIFY`, and the channels.
    pending_channels: BTreeMap<i32, (String, BTreeSet<String>)>,
    /// Each with its database.
    notified_channels: Vec<(String, NotifySource)>,
}

impl State {
    /// `session` has the form `PROCESS/BACKEND/NUMBER DATABASE`.
    fn trace_notification(&mut self, session: &str, line: &str) {
        let (transaction_id, database) = session.split_once(' ').unwrap_or_default();
        let Some(Ok(process_id)) = transaction_id.split('/').next().map(str::parse) else { return };
        if let Some(channel) = line.strip_prefix("DEBUG:  Async_Notify(") {
            // A backend that ends after a rollback leaves its entry.
            if self.pending_channels.len() > MAX_CHANNEL_COUNT {
                self.pending_channels.pop_first();
            }
            let pending = self.pending_channels.entry(process_id).or_default();
            if pending.0 != transaction_id {
                *pending = (transaction_id.into(), BTreeSet::new());
            }
            pending.1.insert(channel.strip_suffix(')').unwrap_or(channel).into());
        } else if line == "DEBUG:  PreCommit_Notify"
            && let Some((pending_id, channels)) = self.pending_channels.remove(&process_id)
            && pending_id == transaction_id
            && self.notified_channels.len() < MAX_CHANNEL_COUNT
        {
            let sources = channels.into_iter().map(|name| (database.into(), (process_id, name)));
            self.notified_channels.extend(sources);
        }
    }
}

impl ServerLog {
    /// Reads `output` to its end.
    pub(crate) async fn collect_output(self, output: Option<impl AsyncRead + AsFd + Unpin>) {
        let Some(output) = output else { return };
        if let pipe @ None = &mut *self.pipe.lock() {
            *pipe = output.as_fd().try_clone_to_owned().ok();
        }
        let mut reading = pin!(self.read_lines(BufReader::new(output)));
        poll_fn(|context| {
            let _pipe = self.pipe.lock();
            reading.as_mut().poll(context)
        })
        .await;
    }

    /// Waits until every line that was written before the call has been read.
    pub(crate) async fn wait_until_read(&self) {
        let has_bytes =
            |pipe: &OwnedFd| rustix::io::ioctl_fionread(pipe).is_ok_and(|count| count > 0);
        while self.pipe.lock().as_ref().is_some_and(has_bytes) {
            tokio::time::sleep(PIPE_POLL_INTERVAL).await;
        }
    }

    async fn read_lines(&self, mut reader: BufReader<impl AsyncRead + Unpin>) {
        let (mut line, mut is_continuation) = (Vec::new(), false);
        while let Ok(1..) = (&mut reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await {
            let text = String::from_utf8_lossy(&line);
            // A long message of one process can be interrupted by a whole line of another.
            match text
                .rsplit_once(BARRIER_MESSAGE)
                .and_then(|parts| parts.1.trim().parse::<u64>().ok())
            {
                Some(number) => self.last_barrier.send_modify(|last| *last = number.max(*last)),
                None if is_continuation => {}
                None => self.add_line(text.trim_end()),
            }
            is_continuation = !line.ends_with(b"\n");
            line.clear();
        }
        self.last_barrier.send_replace(u64::MAX);
    }

    fn add_line(&self, line: &str) {
        let (prefix, line) = line.split_once(CODE_SEPARATOR).unwrap_or(("", line));
        let (code, session) = prefix.split_once(' ').unwrap_or_default();
        let mut state = self.state.lock();
        if IGNORED_LEVELS.iter().any(|level| line.starts_with(level)) {
            return state.trace_notification(session, line);
        }
        // The server's fixed tables, such as that of locks, fill up in production too.
        let is_full_table = code == OUT_OF_MEMORY_CODE && !line.contains("out of memory");
        if HOST_FAILURE_CODES.contains(&code) && !is_full_table
            || code.starts_with("58") && line.contains("\"base/")
        {
            state.first_host_failure.get_or_insert_with(|| line.into());
            state.has_corruption |= code.starts_with(CORRUPTION_CLASS);
        }
        state.has_crashed |= CRASH_LINES.contains(&line);
        if let Some((role, database)) = parse_connection(line) {
            if role != ADMIN_ROLE && state.connection_counts.len() < MAX_CLIENT_COUNT {
                *state.connection_counts.entry((role.into(), database.into())).or_default() += 1;
            }
        } else if !line.starts_with("LOG:  connection ") {
            if state.last_lines.len() == MAX_LINE_COUNT {
                state.last_lines.pop_front();
            }
            state.last_lines.push_back(line.into());
        }
    }

    /// Waits until the barrier `number` is logged, and fails if the host has made any statement
    /// fail. The server logs an error before it tells the client. Cancel safe.
    pub(crate) async fn check_health(&self, number: u64) -> Result<(), DatabaseError> {
        let _ = self.last_barrier.subscribe().wait_for(|&last| last >= number).await;
        self.find_storage_failure()
            .map_or(Ok(()), |message| Err(DatabaseError::HostFailure(message)))
    }

    pub(crate) fn check_failures(&self) -> Result<(), DatabaseError> {
        if let Some(message) = self.find_storage_failure() {
            return Err(DatabaseError::HostFailure(message));
        }
        if !self.state.lock().has_crashed {
            return Ok(());
        }
        let (outcome, output) = ("ended (a process died)".into(), self.get_last_lines());
        Err(DatabaseError::Program { program: "postgres", outcome, output })
    }

    pub(crate) fn find_storage_failure(&self) -> Option<String> {
        self.state.lock().first_host_failure.clone()
    }

    /// Whether the server has read a corrupt table or index.
    pub(crate) fn has_corruption(&self) -> bool {
        self.state.lock().has_corruption
    }

    /// Returns the channels of each transaction's `NOTIFY` statements in `database` since the last call.
    pub(crate) fn take_notified_channels(&self, database: &str) -> Vec<NotifySource> {
        let channels = &mut self.state.lock().notified_channels;
        channels.extract_if(.., |entry| entry.0 == database).map(|entry| entry.1).collect()
    }

    pub(crate) fn get_last_lines(&self) -> String {
        self.state.lock().last_lines.make_contiguous().join("\n")
    }

    pub(crate) fn take_connection_counts(&self) -> Vec<ConnectionCount> {
        let counts = std::mem::take(&mut self.state.lock().connection_counts).into_iter();
        counts.map(|((role, database), count)| ConnectionCount { role, database, count }).collect()
    }
}

fn parse_connection(line: &str) -> Option<(&str, &str)> {
    let fields = line.strip_prefix("LOG:  connection authorized: user=")?;
    let (role, rest) = fields.split_once(" database=")?;
    let end = [" application_name=", " SSL enabled"].iter().find_map(|field| rest.find(field));
    Some((role, &rest[..end.unwrap_or(rest.len())]))
}
