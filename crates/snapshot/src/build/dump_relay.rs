//! The server that `pg_dump` connects to. It executes each of its queries in production, in a
//! transaction of its own.
//!
//! `pg_dump` would lock every table until it ends, and has no option against that. A dump that yields
//! those locks never finishes if production often needs one of them.

use std::io;

use bytes::BufMut;
use futures::{StreamExt, TryStreamExt, stream};
use shadowtee_database::SqlContext;
use shadowtee_masking::Masker;
use shadowtee_overlay::PathContext;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::SourceView;
use super::view::ReadStatements;
use crate::error::Result;
use crate::masking::LiteralMasker;

/// The statements that are acknowledged without being executed.
const SKIPPED_PREFIXES: [&str; 3] = ["BEGIN", "SET TRANSACTION ", "LOCK TABLE "];
/// The statements that set a parameter of the session.
const SETTING_PREFIXES: [&str; 3] = ["SET ", "SELECT set_config(", "SELECT pg_catalog.set_config("];
const REPORTED_PARAMETERS_QUERY: &str = "SELECT name, current_setting(name) \
    FROM unnest('{server_version,client_encoding,standard_conforming_strings}'::text[]) AS name";
/// The column of the empty result that precedes the result of the child's query.
const DELIMITER_COLUMN: &str = "shadowtee_delimiter";
const MAX_STARTUP_BYTES: u32 = 10_000;
/// A silent connection of another process must not hold up the child.
const MAX_HANDSHAKE_COUNT: usize = 16;
const LENGTH_BYTES: u32 = 4;
const TEXT_TYPE_OID: u32 = 25;

pub(super) struct DumpRelay {
    listener: TcpListener,
    /// The role name with which a client proves that it is the child process.
    secret: String,
}

impl DumpRelay {
    /// Also makes `command` connect to the relay.
    pub(super) async fn bind(command: &mut Command) -> Result<Self> {
        let bind = async {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            io::Result::Ok((listener.local_addr()?, listener))
        };
        let (address, listener) = bind.await.describe_path("listen for", "pg_dump".as_ref())?;
        let secret = format!("{:032x}", rand::random::<u128>());
        command
            .envs([("PGHOST", address.ip().to_string()), ("PGPORT", address.port().to_string())])
            .envs([("PGSSLMODE", "disable"), ("PGGSSENCMODE", "disable"), ("PGUSER", &secret)]);
        Ok(Self { listener, secret })
    }

    /// Answers the child's queries from the snapshot of `view`, until it disconnects. `masker`
    /// replaces the credentials and email addresses in the answers.
    pub(super) async fn serve_queries(
        self,
        client: &Client,
        view: &SourceView,
        masker: &Masker,
    ) -> Result<()> {
        let mut socket = self.accept_child().await.describe_path("accept", "pg_dump".as_ref())?;
        let mut output = Vec::new();
        write_message(&mut output, b'R', &0u32.to_be_bytes());
        let rows = client.query(REPORTED_PARAMETERS_QUERY, &[]).await;
        for row in rows.describe_sql("read production's version")? {
            let [name, value] = [0, 1].map(|index| row.get::<_, &str>(index));
            write_message(&mut output, b'S', format!("{name}\0{value}\0").as_bytes());
        }
        let masker = &LiteralMasker::create(client, masker).await?;
        let ReadStatements { mut begin, end } = view.format_read_statements();
        // The child's exit status says why it has disconnected.
        while let Ok(Some(query)) = read_next_query(&mut socket, &mut output).await {
            if !SKIPPED_PREFIXES.iter().any(|prefix| query.starts_with(prefix)) {
                // One message, so that no other query of the session runs with the child's parameters.
                let script =
                    format!("{begin}; SELECT 1 AS {DELIMITER_COLUMN} LIMIT 0; {query}\n; {end}");
                let messages =
                    client.simple_query(&script).await.describe_sql("dump production's schema")?;
                let results = messages.splitn(2, is_delimiter).last().unwrap_or_default();
                write_rows(&mut output, results, masker);
                // The rollback to a savepoint has reverted the parameter.
                if !view.is_exported()
                    && SETTING_PREFIXES.iter().any(|prefix| query.starts_with(prefix))
                {
                    begin.extend(["; ", &query]);
                }
            }
            write_message(&mut output, b'C', b"OK\0");
        }
        Ok(())
    }

    async fn accept_child(&self) -> io::Result<TcpStream> {
        let accept = || async {
            let (mut socket, _) = self.listener.accept().await?;
            let startup = read_body(&mut socket, MAX_STARTUP_BYTES).await.unwrap_or_default();
            let is_child = memchr::memmem::find(&startup, self.secret.as_bytes()).is_some();
            socket.set_nodelay(true).map(|()| is_child.then_some(socket))
        };
        let mut attempts = stream::repeat_with(accept).buffer_unordered(MAX_HANDSHAKE_COUNT);
        loop {
            if let Some(socket) = attempts.try_next().await?.flatten() {
                return Ok(socket);
            }
        }
    }
}

fn is_delimiter(message: &SimpleQueryMessage) -> bool {
    matches!(message, SimpleQueryMessage::RowDescription(columns)
        if columns.iter().any(|column| column.name() == DELIMITER_COLUMN))
}

/// Sends `output` and `ReadyForQuery`. Returns `None` if the next message is no `Query`.
async fn read_next_query(
    socket: &mut TcpStream,
    output: &mut Vec<u8>,
) -> io::Result<Option<String>> {
    write_message(output, b'Z', b"I");
    socket.write_all(&std::mem::take(output)).await?;
    let (tag, mut body) = (socket.read_u8().await?, read_body(socket, u32::MAX).await?);
    body.pop();
    Ok(String::from_utf8(body).ok().filter(|_| tag == b'Q'))
}

async fn read_body(socket: &mut TcpStream, max_bytes: u32) -> io::Result<Vec<u8>> {
    let byte_count = socket.read_u32().await?.saturating_sub(LENGTH_BYTES).min(max_bytes);
    let mut body = vec![0; byte_count as usize];
    socket.read_exact(&mut body).await.map(|_| body)
}

fn write_message(output: &mut Vec<u8>, tag: u8, body: &[u8]) {
    output.put_u8(tag);
    output.put_u32(body.len() as u32 + LENGTH_BYTES);
    output.put_slice(body);
}

/// Writes the `RowDescription` and each `DataRow` of `messages`, with every column as `text`.
fn write_rows(output: &mut Vec<u8>, messages: &[SimpleQueryMessage], masker: &LiteralMasker) {
    for message in messages {
        let mut body = Vec::new();
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                body.put_u16(columns.len() as u16);
                for column in &**columns {
                    body.put_slice(column.name().as_bytes());
                    // The terminator, and no table and column number.
                    body.put_bytes(0, 7);
                    body.put_u32(TEXT_TYPE_OID);
                    // A variable length, no type modifier, and the text format.
                    body.put_slice(b"\xff\xff\xff\xff\xff\xff\0\0");
                }
                write_message(output, b'T', &body);
            }
            SimpleQueryMessage::Row(row) => {
                body.put_u16(row.len() as u16);
                for value in (0..row.len()).map(|index| row.get(index)) {
                    let value = value.map(|text| masker.mask_sql(text));
                    body.put_i32(value.as_ref().map_or(-1, |text| text.len() as i32));
                    body.put_slice(value.unwrap_or_default().as_bytes());
                }
                write_message(output, b'D', &body);
            }
            _ => {}
        }
    }
}
