//! The rows that a service commits to its shadow database.

mod catalog_table;
mod listener;
mod messages;
mod sequences;
mod tables;

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use shadowtee_capture::{RowChange, RowOperation, TableSchema, escape_invalid_utf8};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Statement};

pub use self::catalog_table::CatalogTable;
use self::listener::Listener;
pub(crate) use self::listener::NotifySource;
pub use self::messages::DatabaseEvent;
use self::tables::Tables;
pub(crate) use self::tables::read_table_schema;
use crate::Server;
use crate::decoding::{Message, TableName, parse_message};
use crate::error::{Result, SqlContext};
use crate::replication::{Lsn, ReplicationConnection, ReplicationEvent};
use crate::server_log::{BARRIER_MESSAGE, ServerLog};

const BARRIER_PREFIX: &str = "shadowtee_barrier";
/// The prefixes of messages of `report_ddl.sql`.
const DDL_PREFIX: &str = "shadowtee_ddl";
const LARGE_OBJECT_PREFIX: &str = "shadowtee_large_object";
/// The prefix of the message with [`Transaction::label`].
pub(crate) const LABEL_PREFIX: &str = "shadowtee_label";
/// A batch ends after the transaction that reaches this size, and a transaction is truncated at it.
const MAX_BATCH_BYTES: usize = 16 << 20;

/// One committed transaction that changed a row or the schema.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    /// PostgreSQL's transaction ID.
    pub id: u32,
    /// Its changes, in order. [`RowOperation::Omitted`] stands for a large object, and for each
    /// table's changes past 16 MiB.
    pub changes: Vec<RowChange>,
    /// Its DDL statements on objects that are not temporary, such as `DROP TABLE public.carts`.
    pub schema_changes: Vec<String>,
    /// Present if [`RowWriter::apply_labeled`](crate::RowWriter::apply_labeled) wrote it.
    pub label: Option<usize>,
}

/// The result of [`ChangeStream::read_committed`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangeBatch {
    /// In commit order.
    pub transactions: Vec<Transaction>,
    /// In commit order, except that `NOTIFY` statements come last.
    pub events: Vec<DatabaseEvent>,
    /// Whether every commit that the server had acknowledged before the call is in this batch or an
    /// earlier one. False if the batch ended at its size limit.
    pub is_caught_up: bool,
}

/// Logical decoding of one shadow database. The server keeps the WAL that has not been read, so
/// read regularly.
pub struct ChangeStream {
    connection: ReplicationConnection,
    client: Client,
    barrier_statement: Statement,
    database_name: String,
    log: ServerLog,
    listener: Listener,
    tables: Tables,
    /// The plugin's output is in the database's encoding, whatever the client's is.
    needs_conversion: bool,
    /// Received but not applied, because a read was cancelled.
    pending_message: Option<(Lsn, Bytes)>,
    open_transaction: OpenTransaction,
    transactions: Vec<Transaction>,
    events: Vec<DatabaseEvent>,
    batch_bytes: usize,
    committed_position: Lsn,
}

#[derive(Default)]
struct OpenTransaction {
    changes: Vec<RowChange>,
    schema_changes: Vec<String>,
    events: Vec<DatabaseEvent>,
    label: Option<usize>,
    omitted_tables: HashSet<TableName<'static>>,
    has_large_object: bool,
    byte_count: usize,
}

/// Returns a number above all that it has returned before.
fn allocate_number() -> u64 {
    static NEXT_NUMBER: AtomicU64 = AtomicU64::new(1);
    NEXT_NUMBER.fetch_add(1, Ordering::Relaxed)
}

/// Logical decoding omits large objects, so this stands for a write to one.
fn create_large_object_marker() -> RowChange {
    let (schema, name) = ("pg_catalog".into(), "pg_largeobject".into());
    let table = TableSchema { schema, name, ..TableSchema::default() };
    RowChange::without_values(table.into(), RowOperation::Omitted)
}

/// Marks each column as generated in which an insert of `rows` has the ID of their transaction, as audit
/// triggers store it. Two executions never have equal IDs, so those are compared as a sequence's values are.
pub fn mark_transaction_ids(rows: &mut [RowChange], transaction_id: u32) {
    for row in rows.iter_mut().filter(|row| row.operation == RowOperation::Insert) {
        for (index, value) in row.new_values.iter().enumerate() {
            let has_id =
                |text: &str| text.parse::<u64>().is_ok_and(|id| id as u32 == transaction_id);
            if matches!(&*row.table.columns[index].type_name, "bigint" | "xid8")
                && value.as_deref().is_some_and(has_id)
            {
                let column = &mut Arc::make_mut(&mut row.table).columns[index];
                (column.is_generated, column.is_sequence_value) = (true, true);
            }
        }
    }
}

pub(crate) fn is_large_object_marker(row: &RowChange) -> bool {
    row.operation == RowOperation::Omitted && row.table.name == "pg_largeobject"
}

impl ChangeStream {
    pub(crate) async fn open(server: &Server, database: &str) -> Result<Self> {
        let (connector, slot_name) =
            (server.connector(), format!("shadowtee_{}", allocate_number()));
        let client = connector.connect(database).await?;
        let query = "SELECT getdatabaseencoding() NOT IN ('UTF8', 'SQL_ASCII')";
        let row = client.query_one(query, &[]).await;
        let needs_conversion = row.describe_sql("read the shadow database's encoding")?.get(0);
        // The service holds no lock yet. After a failure, a row writer repeats this and reports it.
        _ = client.batch_execute(crate::writer::RELAX_CONSTRAINTS).await;
        let result = client.batch_execute(include_str!("report_ddl.sql")).await;
        result.describe_sql("install the event triggers that report DDL")?;
        let result = client.prepare("SELECT shadowtee_emit_barrier($1, $2, $3)").await;
        let barrier_statement = result.describe_sql("prepare the barrier")?;
        let tables = Tables::create(&client).await?;
        let mut connection = connector.connect_for_replication(database).await?;
        let slot = connection.create_slot(&slot_name, true).await?;
        connection.start_streaming(&slot_name, slot.position, true).await?;
        Ok(Self {
            connection,
            client,
            barrier_statement,
            database_name: database.into(),
            log: server.log().clone(),
            listener: Listener::open(connector, database).await?,
            tables,
            needs_conversion,
            pending_message: None,
            open_transaction: OpenTransaction::default(),
            transactions: Vec::new(),
            events: Vec::new(),
            batch_bytes: 0,
            committed_position: Lsn::default(),
        })
    }

    /// Returns the transactions that committed before this call and have not been returned yet.
    /// It fails once the server has ended, or once a full disk or another failure of the host has
    /// made a statement fail, since a write may then be missing. Cancel safe.
    pub async fn read_committed(&mut self) -> Result<ChangeBatch> {
        let number = allocate_number();
        let barrier = number.to_string();
        let log_line = format!("{BARRIER_MESSAGE}{barrier}");
        let result = self
            .client
            .execute(&self.barrier_statement, &[&BARRIER_PREFIX, &barrier, &log_line])
            .await;
        result.describe_sql("write a barrier to the shadow database")?;
        self.log.check_health(number).await?;
        let mut is_caught_up = false;
        while !is_caught_up && self.batch_bytes < MAX_BATCH_BYTES {
            let (position, content) = self.peek_message().await?;
            let text = self.convert_to_utf8(&content).await?;
            let message = parse_message(&text)?;
            is_caught_up = message == Message::Marker { prefix: BARRIER_PREFIX, content: &barrier };
            self.apply_message(message, position, content.len()).await?;
            self.pending_message = None;
        }
        self.listener.sources.extend(self.log.take_notified_channels(&self.database_name));
        let notifications = self.listener.read_events(&self.events).await?;
        self.events.extend(notifications);
        self.connection.queue_status(self.committed_position, Some(self.committed_position), false);
        self.batch_bytes = 0;
        let transactions = std::mem::take(&mut self.transactions);
        let events = std::mem::take(&mut self.events);
        Ok(ChangeBatch { transactions, events, is_caught_up })
    }

    async fn peek_message(&mut self) -> Result<(Lsn, Bytes)> {
        loop {
            if let Some(message) = &self.pending_message {
                return Ok(message.clone());
            }
            match self.connection.read_event().await? {
                ReplicationEvent::Data { position, content } => {
                    self.pending_message = Some((position, content));
                }
                ReplicationEvent::Keepalive { position, .. } => self.committed_position = position,
            }
        }
    }

    /// Only a row change is converted, since a logical message can have any bytes.
    async fn convert_to_utf8<'a>(&self, content: &'a [u8]) -> Result<Cow<'a, str>> {
        if !self.needs_conversion || content.is_ascii() || !content.starts_with(b"table ") {
            return Ok(escape_invalid_utf8(content));
        }
        let query = "SELECT convert_from($1, getdatabaseencoding())";
        let row = self.client.query_typed_one(query, &[(&content, Type::BYTEA)]).await;
        Ok(Cow::Owned(row.describe_sql("convert a row change to UTF-8")?.get(0)))
    }

    /// Changes no state before its last suspension, so that it can be cancelled and repeated.
    async fn apply_message(
        &mut self,
        message: Message<'_>,
        position: Lsn,
        byte_count: usize,
    ) -> Result<()> {
        let transaction = &mut self.open_transaction;
        match message {
            Message::Marker { prefix: DDL_PREFIX, content } => {
                transaction.schema_changes.push(content.into());
                transaction.byte_count += byte_count;
            }
            Message::Marker { prefix: LARGE_OBJECT_PREFIX, .. } => {
                if !std::mem::replace(&mut transaction.has_large_object, true) {
                    transaction.changes.push(create_large_object_marker());
                }
            }
            Message::Marker { prefix: LABEL_PREFIX, content } => {
                transaction.label = content.parse().ok();
            }
            // The messages between transactions are those that are not transactional.
            Message::Begin { .. } => self.events.append(&mut transaction.events),
            Message::Marker { prefix: BARRIER_PREFIX, .. } => {}
            Message::Marker { prefix, content } => {
                transaction.events.push(DatabaseEvent::from_message(prefix, content));
                transaction.byte_count += byte_count;
            }
            Message::Row(row) if transaction.byte_count >= MAX_BATCH_BYTES => {
                let name = row.table.to_static();
                if !transaction.omitted_tables.contains(&name) {
                    let change = self.tables.convert_row(&self.client, row).await?;
                    transaction.changes.extend(change.map(|change| {
                        RowChange::without_values(change.table, RowOperation::Omitted)
                    }));
                    transaction.omitted_tables.insert(name);
                }
            }
            Message::Row(row) => {
                let change = self.tables.convert_row(&self.client, row).await?;
                transaction.changes.extend(change);
                transaction.byte_count += byte_count;
            }
            Message::Truncate(names, restarts_sequences) => {
                let changes = self.tables.convert_truncation(&self.client, &names).await?;
                let restarted = changes.iter().filter(|_| restarts_sequences);
                transaction
                    .events
                    .extend(restarted.map(|it| DatabaseEvent::from_restart(&it.table)));
                transaction.changes.extend(changes);
                transaction.byte_count += byte_count;
            }
            Message::Commit { id, .. } => {
                let OpenTransaction {
                    changes, schema_changes, mut events, label, byte_count, ..
                } = std::mem::take(transaction);
                self.tables.end_transaction();
                self.committed_position = position;
                self.batch_bytes += byte_count;
                // The server delivers a transaction's equal notifications once.
                let mut notifications = HashSet::new();
                events.retain(|event| {
                    event.operation != "notify" || notifications.insert(event.clone())
                });
                // Production has already sent those of an applied transaction.
                self.events.extend(events.into_iter().filter(|_| label.is_none()));
                if !changes.is_empty() || !schema_changes.is_empty() {
                    self.transactions.push(Transaction { id, changes, schema_changes, label });
                }
            }
        }
        Ok(())
    }
}
