//! The writes of a server, read as a replica reads them.
//!
//! The replication stream has real effects: the commands inside scripts and transactions, `SPOP` as
//! `SREM`, and nothing for a write that failed or changed nothing.

use std::collections::HashSet;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use redis::aio::MultiplexedConnection;
use redis::{FromRedisValue, Pipeline};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

use crate::command_table::CommandTable;
use crate::conditional_writes::add_conditional_writes;
use crate::monitor::Monitor;
use crate::{BlockedClients, CommandSequence, Key, RedisError, Result, read_info_field};

pub(crate) const ADMIN_USER: &str = "shadowtee_admin";
/// The database of the markers, above any that a store can have.
pub(crate) const MARKER_DATABASE_INDEX: u32 = 256;
/// Is written first in each of the worker's own transactions.
const OWN_WRITE_MARKER: &str = "shadowtee_own_write";
/// Is written, with a new number, to find the end of what has been acknowledged.
pub(crate) const BARRIER_MARKER: &str = "shadowtee_barrier";

/// One write, as the server replicates it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Command {
    /// The database that was selected.
    pub database_index: u8,
    /// In lower case.
    pub name: String,
    /// The arguments after the name.
    pub arguments: Vec<Bytes>,
    /// The time to live that the client gave, if the command sets an expiry and that was relative.
    pub ttl_ms: Option<u64>,
    /// Present for a client's conditional write, which may change only what exists, as `DEL` and `EXPIRE` do.
    pub outcome: Option<WriteOutcome>,
}

/// What a client's conditional write has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WriteOutcome {
    /// The server has replicated it.
    Applied,
    /// It found nothing. Production may have what the copy lacks, so it is a write nevertheless.
    NoOp,
}

impl Command {
    /// Returns the key called `name` in the command's database.
    pub fn build_key(&self, name: &Bytes) -> Key {
        Key { database_index: self.database_index, name: name.clone() }
    }

    /// Whether the server may have removed a key or its fields by itself.
    pub fn may_be_expiry(&self) -> bool {
        matches!(self.name.as_str(), "hdel" | "unlink") && self.outcome.is_none()
    }

    /// Returns the time at which the command makes its first argument expire, in milliseconds.
    pub fn get_expiry_time(&self) -> Option<u64> {
        let time = match (self.name.as_str(), &self.arguments[..]) {
            ("pexpireat", [_, time, ..]) => time,
            ("set", [_, _, options @ ..]) => {
                options.iter().skip_while(|option| !option.eq_ignore_ascii_case(b"pxat")).nth(1)?
            }
            _ => return None,
        };
        parse_number(time)
    }

    /// Returns the index of the argument that has the expiry time of a hash's fields, and that time.
    pub fn find_field_expiry(&self) -> Option<(usize, u64)> {
        let mut options =
            self.arguments.iter().skip(1).take_while(|it| !it.eq_ignore_ascii_case(b"fields"));
        let index = match self.name.as_str() {
            "hpexpireat" => 1,
            "hsetex" => 2 + options.position(|option| option.eq_ignore_ascii_case(b"pxat"))?,
            _ => return None,
        };
        Some((index, parse_number(self.arguments.get(index)?)?))
    }

    /// Returns the keys that it may write. `names` is what `COMMAND GETKEYS` gives.
    pub fn list_written_keys(&self, names: &[Bytes]) -> Vec<Key> {
        let destination = self.find_destination();
        let names = if self.name == "copy" && destination.is_some() { &[] } else { names };
        names.iter().map(|name| self.build_key(name)).chain(destination).collect()
    }

    /// Returns the key that `COPY` or `MOVE` writes in another database.
    fn find_destination(&self) -> Option<Key> {
        let (name, index) = match (self.name.as_str(), &self.arguments[..]) {
            ("move", [name, index, ..]) => (name, index),
            ("copy", [_, name, options @ ..]) => {
                let position = options.iter().rposition(|it| it.eq_ignore_ascii_case(b"db"))?;
                (name, options.get(position + 1)?)
            }
            _ => return None,
        };
        Some(Key { database_index: parse_number(index)?, name: name.clone() })
    }
}

pub(crate) fn parse_number<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// The result of [`CommandStream::read_commands`].
#[derive(Debug, Default)]
pub struct CommandBatch {
    /// In the server's order, and then the conditional writes that found nothing.
    /// An expiry is an `unlink` of its key, or an `hdel` of its field.
    pub commands: Vec<Command>,
    /// Each argument of the clients' commands that can be a key, those of reads included.
    pub accessed_keys: HashSet<Key>,
    /// The clients' commands, reads included.
    pub sequence: CommandSequence,
}

/// Follows one server. The server buffers what has not been read, so read regularly.
pub struct CommandStream {
    connection: MultiplexedConnection,
    replies: BoxStream<'static, redis::RedisResult<redis::Value>>,
    monitor: Monitor,
    barrier_count: u64,
    database_index: u32,
    /// Inside a transaction, whether it is the worker's own.
    is_own_transaction: Option<bool>,
    /// Read but not returned, because a call was cancelled.
    commands: Vec<Command>,
    /// What `discard_expiries` has read and kept.
    retained_commands: Vec<Command>,
}

pub(crate) fn add_own_write_marker(pipeline: &mut Pipeline) {
    pipeline.cmd("SELECT").arg(MARKER_DATABASE_INDEX).cmd("SET").arg(OWN_WRITE_MARKER).arg("");
}

pub(crate) fn to_stream_error(cause: impl std::fmt::Display) -> RedisError {
    RedisError::Server(format!("cannot follow the server's writes: {cause}"))
}

/// Logs in on `socket` and sends `command`. Returns the first line of its reply.
pub(crate) async fn send_command(
    socket: &mut BufReader<UnixStream>,
    command: &str,
) -> std::io::Result<String> {
    let mut line = String::new();
    // A server refuses `SYNC` while a reply is pending.
    for command in [redis::cmd("AUTH").arg(ADMIN_USER).arg(ADMIN_USER), &redis::cmd(command)] {
        socket.write_all(&command.get_packed_command()).await?;
        line.clear();
        // Empty lines precede the reply to `SYNC`.
        while line.trim().is_empty() {
            if socket.read_line(&mut line).await? == 0 {
                return Err(std::io::ErrorKind::UnexpectedEof.into());
            }
        }
    }
    Ok(line.trim().into())
}

impl CommandStream {
    pub(crate) async fn open(
        mut connection: MultiplexedConnection,
        replica_socket: UnixStream,
        monitor_socket: UnixStream,
    ) -> Result<Self> {
        let mut socket = BufReader::new(replica_socket);
        let line = send_command(&mut socket, "SYNC").await.map_err(to_stream_error)?;
        let dump_bytes = line.strip_prefix('$').and_then(|length| length.parse().ok());
        let mut dump = (&mut socket).take(dump_bytes.ok_or_else(|| to_stream_error(&line))?);
        tokio::io::copy_buf(&mut dump, &mut tokio::io::sink()).await.map_err(to_stream_error)?;
        let state = (combine::stream::Decoder::new(), socket);
        let replies = futures::stream::unfold(state, async |(mut decoder, mut socket)| {
            let reply = redis::parse_redis_value_async(&mut decoder, &mut socket).await;
            Some((reply, (decoder, socket)))
        });
        let table = CommandTable::fetch(&mut connection).await?;
        Ok(Self {
            connection,
            replies: replies.boxed(),
            monitor: Monitor::open(monitor_socket, table).await?,
            barrier_count: 0,
            database_index: 0,
            is_own_transaction: None,
            commands: Vec::new(),
            retained_commands: Vec::new(),
        })
    }

    /// Returns the writes that the server had acknowledged before this call, and has not returned yet.
    /// It fails once the server has refused a write for lack of memory. Cancel safe.
    pub async fn read_commands(&mut self) -> Result<CommandBatch> {
        self.barrier_count += 1;
        let (barrier, mut pipeline) = (self.barrier_count.to_string(), redis::pipe());
        pipeline.ignore_errors().cmd("SELECT").arg(MARKER_DATABASE_INDEX);
        pipeline.cmd("SET").arg(BARRIER_MARKER).arg(&barrier).cmd("INFO").arg("errorstats");
        let (_, result, errors): (redis::Value, redis::RedisResult<()>, String) =
            pipeline.query_async(&mut self.connection).await?;
        if read_info_field(&errors, "errorstat_OOM").is_some() {
            return Err(RedisError::Server("the server has reached max_memory".into()));
        }
        result?;
        while !self.read_command(&barrier).await? {}
        let mut activity = self.monitor.read_until(&barrier).await?;
        let mut commands = std::mem::take(&mut self.commands);
        commands.iter_mut().for_each(|command| command.ttl_ms = activity.take_ttl(command));
        add_conditional_writes(activity.conditional_writes, &mut commands);
        commands.splice(..0, self.retained_commands.drain(..));
        Ok(CommandBatch {
            commands,
            accessed_keys: activity.accessed_keys,
            sequence: activity.sequence,
        })
    }

    /// Returns the clients that were in a blocking command at the last `read_commands`.
    pub fn get_blocked_clients(&mut self) -> &mut BlockedClients {
        self.monitor.get_blocked_clients()
    }

    /// Discards the expiries that have not been returned yet. Call it once the server's clock has gone back,
    /// because they would then look like deletions of keys that are still live.
    pub async fn discard_expiries(&mut self) -> Result<()> {
        let mut commands = self.read_commands().await?.commands;
        commands.retain(|command| !command.may_be_expiry());
        self.retained_commands = commands;
        Ok(())
    }

    /// Returns whether the next command is the marker with the number `barrier`.
    async fn read_command(&mut self, barrier: &str) -> Result<bool> {
        let reply = self.replies.next().await.expect("the stream has no end")?;
        let mut arguments = Vec::<Bytes>::from_redis_value(reply)?.into_iter();
        let name = String::from_utf8_lossy(&arguments.next().unwrap_or_default()).to_lowercase();
        let arguments = Vec::from_iter(arguments);
        match (name.as_str(), &arguments[..], u8::try_from(self.database_index)) {
            ("select", [index], _) => {
                let index = String::from_utf8_lossy(index).parse();
                self.database_index = index.map_err(to_stream_error)?;
            }
            ("multi", ..) => self.is_own_transaction = Some(false),
            ("exec", ..) => self.is_own_transaction = None,
            ("ping" | "replconf", ..) => {}
            ("set", [marker, _], Err(_)) if marker == OWN_WRITE_MARKER => {
                self.is_own_transaction = self.is_own_transaction.map(|_| true);
            }
            ("set", [marker, number], Err(_)) if marker == BARRIER_MARKER => {
                return Ok(number == barrier);
            }
            _ if self.is_own_transaction == Some(true) => {}
            // A command without a database, such as `PUBLISH`, follows any `SELECT`.
            (_, _, index) => {
                let database_index = index.unwrap_or(0);
                self.commands.push(Command {
                    database_index,
                    name,
                    arguments,
                    ..Command::default()
                });
            }
        }
        Ok(false)
    }
}
