//! A client of PostgreSQL's streaming replication protocol, which `tokio-postgres` lacks.

use std::fmt;
use std::str::FromStr;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use postgres_protocol::authentication::{md5_hash, sasl};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::TEXT_FORMAT_OPTIONS;
use crate::error::{DatabaseError, Result, is_transient_state};

/// The name under which a server lists the connection among its standbys.
pub const APPLICATION_NAME: &str = "shadowtee";
/// A tag and a length that includes itself.
const HEADER_BYTES: usize = 5;
const READ_BUFFER_BYTES: usize = 64 << 10;
/// The start, the end of the WAL and the send time.
const DATA_HEADER_BYTES: usize = 24;
/// The end of the WAL, the send time and the reply flag.
const KEEPALIVE_BYTES: usize = 17;

/// A position in the write-ahead log.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Lsn(pub u64);

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

impl FromStr for Lsn {
    type Err = DatabaseError;

    fn from_str(text: &str) -> Result<Self> {
        let parse_half = |half| u32::from_str_radix(half, 16).ok().map(u64::from);
        let halves = text.split_once('/');
        let value = halves.and_then(|(high, low)| Some(parse_half(high)? << 32 | parse_half(low)?));
        value.map(Self).ok_or_else(|| to_error(format_args!("{text:?} is not a WAL position")))
    }
}

/// A connected socket, with or without TLS.
pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// Where a new slot starts.
#[derive(Clone, Debug)]
pub struct SlotStart {
    /// The slot reports the transactions that commit from here on.
    pub position: Lsn,
    /// A transaction snapshot that sees exactly the earlier ones. It can be imported until the
    /// connection's next command.
    pub snapshot_name: String,
}

/// Positions are comparable only between servers that have the same identity.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct WalIdentity {
    /// The identifier that `initdb` chose.
    pub system: String,
    /// Changes at each promotion of a standby.
    pub timeline: String,
}

/// What a server sends while it streams.
#[derive(Clone, Debug)]
pub enum ReplicationEvent {
    /// One message of the output plugin.
    Data {
        /// The position of the record. For a commit, the position just after it.
        position: Lsn,
        /// The plugin's output.
        content: Bytes,
    },
    /// The server has nothing to send.
    Keepalive {
        /// Every transaction that committed before this position has been sent.
        position: Lsn,
        /// The server disconnects unless it gets a status soon.
        requests_reply: bool,
    },
}

/// A connection in logical replication mode. Its slots use the `test_decoding` plugin, which needs
/// no publication and so cannot make a statement fail.
pub struct ReplicationConnection {
    socket: Box<dyn Socket>,
    input: BytesMut,
    output: BytesMut,
}

impl ReplicationConnection {
    /// Logs in on `socket`. `options` follow [`TEXT_FORMAT_OPTIONS`].
    pub async fn connect(
        socket: Box<dyn Socket>,
        role: &str,
        password: Option<&[u8]>,
        database: &str,
        options: &str,
    ) -> Result<Self> {
        let mut connection = Self { socket, input: BytesMut::new(), output: BytesMut::new() };
        let parameters = [
            ("user", role),
            ("database", database),
            ("replication", "database"),
            ("application_name", APPLICATION_NAME),
            ("client_encoding", "UTF8"),
            ("options", &format!("{TEXT_FORMAT_OPTIONS} {options}")),
        ];
        frontend::startup_message(parameters, &mut connection.output).map_err(to_error)?;
        connection.authenticate(role, password).await?;
        while connection.read_message().await?.0 != b'Z' {}
        Ok(connection)
    }

    async fn authenticate(&mut self, role: &str, password: Option<&[u8]>) -> Result<()> {
        let mut scram = None;
        loop {
            let (_, mut body) = self.read_message().await?;
            let request = body.try_get_u32().map_err(to_error)?;
            let output = &mut self.output;
            let result = match (request, password, &mut scram) {
                (0, _, None) => return Ok(()),
                (_, None, _) => return Err(to_error("the server requires a password")),
                (3, Some(password), None) => frontend::password_message(password, output),
                (5, Some(password), None) => {
                    let salt = body.try_get_u32().map_err(to_error)?.to_be_bytes();
                    let hash = md5_hash(role.as_bytes(), password, salt);
                    frontend::password_message(hash.as_bytes(), output)
                }
                (10, Some(password), None) => {
                    let binding = sasl::ChannelBinding::unsupported();
                    let scram = scram.insert(sasl::ScramSha256::new(password, binding));
                    frontend::sasl_initial_response(sasl::SCRAM_SHA_256, scram.message(), output)
                }
                (11, _, Some(scram)) => scram
                    .update(&body)
                    .and_then(|()| frontend::sasl_response(scram.message(), output)),
                (12, _, Some(_)) => scram.take().map_or(Ok(()), |mut scram| scram.finish(&body)),
                _ => return Err(to_error(format_args!("unexpected login request {request}"))),
            };
            result.map_err(to_error)?;
        }
    }

    /// Creates the slot `name`. A temporary slot is dropped with the connection.
    pub async fn create_slot(&mut self, name: &str, is_temporary: bool) -> Result<SlotStart> {
        let lifetime = if is_temporary { "TEMPORARY" } else { "" };
        let command = format!(
            "CREATE_REPLICATION_SLOT \"{name}\" {lifetime} LOGICAL test_decoding EXPORT_SNAPSHOT"
        );
        let columns = self.query_row(&command).await?;
        let [_, position, snapshot_name, ..] = &columns[..] else {
            return Err(to_error("the server did not describe the new slot"));
        };
        Ok(SlotStart { position: position.parse()?, snapshot_name: snapshot_name.clone() })
    }

    /// Returns which WAL the server has.
    pub async fn identify_system(&mut self) -> Result<WalIdentity> {
        match &self.query_row("IDENTIFY_SYSTEM").await?[..] {
            [system, timeline, ..] => {
                Ok(WalIdentity { system: system.clone(), timeline: timeline.clone() })
            }
            _ => Err(to_error("the server did not identify itself")),
        }
    }

    /// Returns the position at which the server's `timeline` or one of its ancestors has left `ancestor`.
    pub async fn find_timeline_end(
        &mut self,
        timeline: &str,
        ancestor: &str,
    ) -> Result<Option<Lsn>> {
        // The first timeline has no history.
        let Ok(number @ 2..) = timeline.parse::<u32>() else { return Ok(None) };
        let columns = self.query_row(&format!("TIMELINE_HISTORY {number}")).await?;
        let mut entries = columns.iter().skip(1).flat_map(|content| content.lines());
        let entry = entries.find_map(|line| line.strip_prefix(ancestor)?.strip_prefix('\t'));
        entry.and_then(|entry| entry.split('\t').next()).map(str::parse).transpose()
    }

    async fn query_row(&mut self, command: &str) -> Result<Vec<String>> {
        frontend::query(command, &mut self.output).map_err(to_error)?;
        let mut columns = Vec::new();
        loop {
            match self.read_message().await? {
                (b'D', row) => columns = split_text_columns(row),
                (b'Z', _) => return Ok(columns),
                _ => {}
            }
        }
    }

    /// Starts streaming the transactions that committed at or after `position`, or after the
    /// slot's confirmed position if that is later. With `is_local_only`, it omits those that have a
    /// replication origin, and includes those without rows: older releases would otherwise omit the
    /// commit of a transaction that has only logical messages. Without it, the rows that a table
    /// rewrite stores are reported as inserts.
    pub async fn start_streaming(
        &mut self,
        name: &str,
        position: Lsn,
        is_local_only: bool,
    ) -> Result<()> {
        let (skips_empty, includes_rewrites) = (!is_local_only, !is_local_only);
        let command = format!(
            "START_REPLICATION SLOT \"{name}\" LOGICAL {position} \
             (\"include-timestamp\" 'on', \"skip-empty-xacts\" '{skips_empty}', \
              \"only-local\" '{is_local_only}', \"include-rewrites\" '{includes_rewrites}')"
        );
        frontend::query(&command, &mut self.output).map_err(to_error)?;
        while self.read_message().await?.0 != b'W' {}
        Ok(())
    }

    /// Returns the next event of the stream. Cancel safe.
    pub async fn read_event(&mut self) -> Result<ReplicationEvent> {
        loop {
            let (tag, mut body) = self.read_raw_message().await?;
            if tag == b'E' {
                let message = find_error_field(&body, b'M');
                return Err(match is_transient_state(&find_error_field(&body, b'C')) {
                    true => to_error(message),
                    false => DatabaseError::Decoding(message),
                });
            }
            match (tag, body.try_get_u8()) {
                (b'd', Ok(b'w')) if body.len() >= DATA_HEADER_BYTES => {
                    let content = body.split_off(DATA_HEADER_BYTES);
                    return Ok(ReplicationEvent::Data { position: Lsn(body.get_u64()), content });
                }
                (b'd', Ok(b'k')) if body.len() == KEEPALIVE_BYTES => {
                    let requests_reply = body[KEEPALIVE_BYTES - 1] != 0;
                    let position = Lsn(body.get_u64());
                    return Ok(ReplicationEvent::Keepalive { position, requests_reply });
                }
                (b'N' | b'S', _) => {}
                _ => return Err(to_error("the server ended the stream")),
            }
        }
    }

    /// Reports that everything before `received` has arrived, and lets the server recycle the WAL
    /// before `flushed`. A client whose last status has no `flushed` cannot be a synchronous standby.
    /// With `requests_keepalive`, the server answers with its own position. The next read or
    /// [`flush`](Self::flush) sends the message.
    pub fn queue_status(&mut self, received: Lsn, flushed: Option<Lsn>, requests_keepalive: bool) {
        let (mut body, flushed) = (vec![b'r'], flushed.unwrap_or_default());
        for value in [received.0, flushed.0, flushed.0, 0] {
            body.put_u64(value);
        }
        body.put_u8(requests_keepalive.into());
        frontend::CopyData::new(&body[..]).expect("a status is short").write(&mut self.output);
    }

    /// Sends what is queued. Cancel safe.
    pub async fn flush(&mut self) -> Result<()> {
        self.socket.write_all_buf(&mut self.output).await.map_err(to_error)?;
        self.socket.flush().await.map_err(to_error)
    }

    /// Like [`read_raw_message`](Self::read_raw_message), but fails at the server's error message.
    async fn read_message(&mut self) -> Result<(u8, Bytes)> {
        match self.read_raw_message().await? {
            (b'E', body) => Err(to_error(find_error_field(&body, b'M'))),
            message => Ok(message),
        }
    }

    /// Sends what is queued, and returns the next message's tag and body. Cancel safe.
    async fn read_raw_message(&mut self) -> Result<(u8, Bytes)> {
        self.flush().await?;
        loop {
            if let Some(&[tag, a, b, c, d]) = self.input.first_chunk::<HEADER_BYTES>() {
                let length = (1 + u32::from_be_bytes([a, b, c, d]) as usize).max(HEADER_BYTES);
                if self.input.len() >= length {
                    let body = self.input.split_to(length).freeze().split_off(HEADER_BYTES);
                    return Ok((tag, body));
                }
            }
            self.input.reserve(READ_BUFFER_BYTES);
            if self.socket.read_buf(&mut self.input).await.map_err(to_error)? == 0 {
                return Err(to_error("the server closed the connection"));
            }
        }
    }
}

/// NULL becomes an empty string.
fn split_text_columns(mut row: Bytes) -> Vec<String> {
    let column_count = row.try_get_u16().unwrap_or(0);
    let columns = (0..column_count).map_while(|_| {
        let length = usize::try_from(row.try_get_i32().ok()?).unwrap_or(0);
        (length <= row.len()).then(|| String::from_utf8_lossy(&row.split_to(length)).into())
    });
    columns.collect()
}

fn find_error_field(body: &[u8], field_type: u8) -> String {
    let value = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[field_type]));
    String::from_utf8_lossy(value.unwrap_or(b"unknown error")).into()
}

fn to_error(cause: impl fmt::Display) -> DatabaseError {
    DatabaseError::Replication(cause.to_string())
}
