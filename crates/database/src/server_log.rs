//! Reads a server's standard error.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};

use crate::ADMIN_ROLE;

const MAX_LINE_BYTES: u64 = 1024;
const MAX_LINE_COUNT: usize = 12;
const MAX_CLIENT_COUNT: usize = 256;
const STORAGE_FAILURES: [&str; 5] = [
    ": No space left on device",
    ": Disk quota exceeded",
    ": Input/output error",
    ": Transport endpoint is not connected",
    ": wrote only ",
];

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
pub(crate) struct ServerLog(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    last_lines: VecDeque<String>,
    storage_failure: Option<String>,
    connection_counts: BTreeMap<(String, String), u64>,
}

impl ServerLog {
    /// Reads `output` to its end.
    pub(crate) async fn collect_output(self, output: Option<impl AsyncRead + Unpin>) {
        let Some(mut reader) = output.map(BufReader::new) else { return };
        let mut line = Vec::new();
        while let Ok(1..) = (&mut reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut line).await {
            self.add_line(String::from_utf8_lossy(&line).trim_end());
            line.clear();
        }
    }

    fn add_line(&self, line: &str) {
        let mut state = self.0.lock();
        if is_storage_failure(line) {
            state.storage_failure.get_or_insert_with(|| line.into());
        }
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

    pub(crate) fn find_storage_failure(&self) -> Option<String> {
        self.0.lock().storage_failure.clone()
    }

    pub(crate) fn get_last_lines(&self) -> String {
        self.0.lock().last_lines.make_contiguous().join("\n")
    }

    pub(crate) fn take_connection_counts(&self) -> Vec<ConnectionCount> {
        let counts = std::mem::take(&mut self.0.lock().connection_counts).into_iter();
        counts.map(|((role, database), count)| ConnectionCount { role, database, count }).collect()
    }
}

/// Whether `line` reports a statement or a session that failed because of the server's disk.
fn is_storage_failure(line: &str) -> bool {
    let message = line.strip_prefix("ERROR:  ").or(line.strip_prefix("FATAL:  "));
    message.is_some_and(|message| {
        message.starts_with("could not ")
            && STORAGE_FAILURES.iter().any(|cause| message.contains(cause))
    })
}

fn parse_connection(line: &str) -> Option<(&str, &str)> {
    let fields = line.strip_prefix("LOG:  connection authorized: user=")?;
    let (role, rest) = fields.split_once(" database=")?;
    let end = [" application_name=", " SSL enabled"].iter().find_map(|field| rest.find(field));
    Some((role, &rest[..end.unwrap_or(rest.len())]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remembers_a_storage_failure_but_not_a_value_that_quotes_one() {
        let log = ServerLog::default();
        log.add_line(
            "ERROR:  invalid input syntax for type integer: \": No space left on device\"",
        );
        assert_eq!(log.find_storage_failure(), None);
        let line = "ERROR:  could not extend file \"base/5/16400\": No space left on device";
        log.add_line(line);
        (0..2 * MAX_LINE_COUNT).for_each(|_| log.add_line("LOG:  checkpoint complete"));
        assert_eq!(log.find_storage_failure().as_deref(), Some(line));
    }
}
