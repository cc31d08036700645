//! Streams `COPY` from production through the masker into the target.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shadowtee_database::{SqlContext, describe_sql_error, run_blocking};
use shadowtee_masking::Masker;
use shadowtee_overlay::check_free_space;
use tokio::task::JoinSet;
use tokio_postgres::{Client, CopyInSink, CopyOutStream};

use super::view::ReadStatements;
use super::{SourceView, Target};
use crate::error::{Result, SnapshotError};
use crate::masking::RowMasker;
use crate::quote_identifier;
use crate::schema::{DatabaseSchema, Table};
use crate::source::LockMonitor;
use crate::{Progress, SnapshotBuilder};

/// A table is read in parts of this many pages (128 MiB), each in its own transaction. So a production
/// `ALTER TABLE` aborts one part, not the snapshot.
const MAX_PAGE_COUNT: u64 = 16_384;
/// A part that blocks production is divided, down to this many pages (256 KiB).
const MIN_PAGE_COUNT: u64 = 32;
/// The first release that reads a range of pages without scanning the whole table.
const RANGE_SCAN_MAJOR_VERSION: u32 = 14;
const BATCH_BYTES: usize = 256 << 10;
/// Masking a row costs more than either server spends on it, so each stream masks on several cores.
const CONCURRENT_BATCH_COUNT: usize = 6;
/// Lets the bytes of an `SQL_ASCII` database pass unvalidated. With `$1`, it ends with the transaction.
const RAW_ENCODING_STATEMENT: &str = "SELECT pg_catalog.set_config('client_encoding', 'SQL_ASCII', $1) \
    WHERE pg_catalog.getdatabaseencoding() = 'SQL_ASCII'";

/// A table to copy. One stream loads its pages in ascending order, because the order of the stored rows
/// is that of a query's results without `ORDER BY`.
pub(super) struct TableCopy {
    table: Table,
    /// When the table was measured.
    page_count: u64,
    /// Whether production can read some of its pages without scanning the others.
    is_divisible: bool,
    size_bytes: u64,
}

/// Measures `tables`, smallest first, and checks that the snapshot will fit.
pub(super) async fn plan_copies(
    builder: &SnapshotBuilder,
    view: &SourceView,
    schema: &DatabaseSchema,
    tables: &[&Table],
    target: &Target,
) -> Result<Vec<TableCopy>> {
    let query = "SELECT coalesce(pg_relation_size(oid) / current_setting('block_size')::int, 0), \
                        coalesce(pg_table_size(oid), 0), coalesce(pg_indexes_size(oid), 0), \
                        pg_is_in_recovery() \
                 FROM unnest($1::oid[]) WITH ORDINALITY AS tables (oid, position) ORDER BY position";
    let oids: &Vec<_> = &tables.iter().map(|table| table.oid).collect();
    let monitor = LockMonitor::start(&view.source).await?;
    let measure = |client: Arc<Client>| async move {
        let result = client.query(query, &[oids]).await;
        Ok(result.describe_sql("measure production's tables")?)
    };
    let rows = monitor.run_read(measure).await?;
    let (mut copies, mut total_index_bytes) = (Vec::new(), 0);
    for (&table, row) in tables.iter().zip(rows) {
        let [page_count, table_bytes, index_bytes] =
            [0, 1, 2].map(|index| row.get::<_, i64>(index) as u64);
        if table.is_unlogged && row.get(3) {
            tracing::warn!(
                "{} is empty in the snapshot: a standby cannot read an unlogged table",
                table.name
            );
            continue;
        }
        copies.push(TableCopy {
            table: table.clone(),
            page_count,
            is_divisible: schema.major_version >= RANGE_SCAN_MAJOR_VERSION,
            size_bytes: table_bytes,
        });
        total_index_bytes += index_bytes;
    }
    copies.sort_by_key(|copy| copy.size_bytes);
    let total_table_bytes = copies.iter().map(|copy| copy.size_bytes).sum();
    check_free_space(&target.data_directory, total_table_bytes + total_index_bytes)?;
    builder.progress.update(|report| {
        (report.table_count, report.total_table_bytes) = (tables.len() as u64, total_table_bytes);
    });
    Ok(copies)
}

/// Copies `copies`, last first, on `database.snapshot.stream_count` streams.
pub(super) async fn copy_tables(
    builder: &SnapshotBuilder,
    view: &SourceView,
    target: &Target,
    copies: Vec<TableCopy>,
) -> Result<()> {
    let max_stream_count =
        if view.is_exported() { builder.config.snapshot.stream_count } else { 1 };
    let stream_count = max_stream_count.min(copies.len());
    let queue = Arc::new(Mutex::new(copies));
    let monitor = Arc::new(view.start_monitor().await?);
    let mut tasks = JoinSet::new();
    for _ in 0..stream_count {
        let stream = CopyStream {
            monitor: monitor.clone(),
            loader: connect_loader(target).await?,
            statements: view.format_read_statements(),
            masker: builder.masker.clone(),
            progress: builder.progress.clone(),
        };
        let queue = queue.clone();
        let take_copy = move || queue.lock().pop();
        tasks.spawn(async move {
            while let Some(copy) = take_copy() {
                stream.copy_table(&copy).await?;
            }
            Result::<()>::Ok(())
        });
    }
    while let Some(result) = tasks.join_next().await {
        result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
    }
    Ok(())
}

async fn connect_loader(target: &Target) -> Result<Client> {
    let client = target.connect().await?;
    client.execute(RAW_ENCODING_STATEMENT, &[&false]).await.describe_sql("set the encoding")?;
    Ok(client)
}

struct CopyStream {
    monitor: Arc<LockMonitor>,
    loader: Client,
    statements: ReadStatements,
    masker: Masker,
    progress: Progress,
}

impl CopyStream {
    /// Each lock conflict halves the number of pages that one transaction reads.
    async fn copy_table(&self, copy: &TableCopy) -> Result<()> {
        let (mut first_page, mut max_page_count) = (0, MAX_PAGE_COUNT);
        loop {
            let mut is_retry = false;
            let copy_part = |client: Arc<Client>| {
                if std::mem::replace(&mut is_retry, true) {
                    max_page_count = (max_page_count.min(copy.page_count) / 2).max(MIN_PAGE_COUNT);
                }
                let end_page = Some(first_page + max_page_count)
                    .filter(|&page| copy.is_divisible && page < copy.page_count);
                async move {
                    let pages = (first_page, end_page);
                    self.copy_rows(&client, copy, pages).await.map_err(|cause| {
                        SnapshotError::Table { table: copy.table.name.to_string(), cause }
                    })?;
                    // The rows are loaded, so a failure here must not cause a retry.
                    let _ = client.batch_execute(self.statements.end).await;
                    Ok(end_page)
                }
            };
            let end_page = self.monitor.run_read(copy_part).await?;
            let byte_count =
                copy.estimate_bytes_before(end_page) - copy.estimate_bytes_before(Some(first_page));
            self.progress.update(|report| report.finished_table_bytes += byte_count);
            let Some(end_page) = end_page else { return Ok(()) };
            first_page = end_page;
        }
    }

    /// If production fails it, the target has none of the rows of `pages`.
    async fn copy_rows(
        &self,
        client: &Client,
        copy: &TableCopy,
        pages: (u64, Option<u64>),
    ) -> Result<(), String> {
        self.lock_table(client, &copy.table).await?;
        let result = client.query_opt(RAW_ENCODING_STATEMENT, &[&true]).await;
        let is_sql_ascii = result.map_err(describe_source_error)?.is_some();
        let (source_statement, target_statement) = copy.format_statements(pages);
        let rows = client.copy_out(&source_statement).await.map_err(describe_source_error)?;
        let sink = self.loader.copy_in(&target_statement).await.map_err(describe_target_error)?;
        let idle_maskers = Arc::new(Mutex::new(Vec::new()));
        let batches = collect_batches(rows).map_ok(|rows| {
            let row_masker = idle_maskers.lock().pop();
            let row_masker =
                row_masker.unwrap_or_else(|| RowMasker::new(&self.masker, &copy.table));
            let (idle_maskers, progress) = (idle_maskers.clone(), self.progress.clone());
            run_blocking(move || {
                let mut row_masker = row_masker;
                let batch = mask_batch(&mut row_masker, &rows, is_sql_ascii, &progress);
                idle_maskers.lock().push(row_masker);
                batch
            })
        });
        load_batches(batches.try_buffered(CONCURRENT_BATCH_COUNT), sink).await
    }

    /// Starts a transaction in the snapshot. `TRUNCATE` and a rewrite ignore snapshots, so it checks
    /// that neither has happened since.
    async fn lock_table(&self, client: &Client, table: &Table) -> Result<(), String> {
        client.batch_execute(&self.statements.begin).await.map_err(describe_source_error)?;
        let name = table.name.quote();
        let statement = format!("LOCK TABLE ONLY {name} IN ACCESS SHARE MODE");
        client.batch_execute(&statement).await.map_err(describe_source_error)?;
        let result = client
            .query_one("SELECT pg_catalog.pg_relation_filenode($1::text::regclass)", &[&name])
            .await;
        if result.map_err(describe_source_error)?.get::<_, Option<u32>>(0) != Some(table.file_node)
        {
            return Err("production truncated, rewrote or replaced it during the snapshot. Try \
                        again, or list it in database.snapshot.empty_tables"
                .into());
        }
        Ok(())
    }
}

async fn load_batches(
    batches: impl Stream<Item = Result<Bytes, String>>,
    sink: CopyInSink<Bytes>,
) -> Result<(), String> {
    let (mut batches, mut sink) = (pin!(batches), pin!(sink));
    while let Some(batch) = batches.try_next().await? {
        if let Err(error) = sink.send(batch).await {
            // Only `finish` returns the server's reason.
            return Err(describe_target_error(sink.finish().await.err().unwrap_or(error)));
        }
    }
    sink.finish().await.map(drop).map_err(describe_target_error)
}

/// Groups `rows`, which the server sends one to a message, into batches of about [`BATCH_BYTES`].
fn collect_batches(rows: CopyOutStream) -> impl Stream<Item = Result<Vec<Bytes>, String>> {
    stream::try_unfold(Box::pin(rows.fuse()), |mut rows| async move {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while byte_count < BATCH_BYTES
            && let Some(row) = rows.try_next().await.map_err(describe_source_error)?
        {
            byte_count += row.len() + size_of::<Bytes>();
            batch.push(row);
        }
        Ok((!batch.is_empty()).then_some((batch, rows)))
    })
}

fn mask_batch(
    row_masker: &mut RowMasker,
    rows: &[Bytes],
    is_sql_ascii: bool,
    progress: &Progress,
) -> Result<Bytes, String> {
    let byte_count: usize = rows.iter().map(Bytes::len).sum();
    let mut text = String::with_capacity(byte_count + byte_count / 8);
    let output = if is_sql_ascii {
        let mut bytes = text.into_bytes();
        rows.iter().try_for_each(|row| row_masker.mask_byte_row(row, &mut bytes))?;
        bytes
    } else {
        rows.iter().try_for_each(|row| row_masker.mask_row(row, &mut text))?;
        text.into_bytes()
    };
    progress.update(|report| {
        report.row_count += rows.len() as u64;
        report.byte_count += byte_count as u64;
    });
    Ok(output.into())
}

impl TableCopy {
    /// `None` is the end of the table.
    fn estimate_bytes_before(&self, page: Option<u64>) -> u64 {
        page.map_or(self.size_bytes, |page| self.size_bytes / self.page_count.max(1) * page)
    }

    fn format_statements(&self, pages: (u64, Option<u64>)) -> (String, String) {
        let columns: Vec<_> =
            self.table.list_stored_columns().map(|column| quote_identifier(&column.name)).collect();
        let (columns, name) = (columns.join(", "), self.table.name.quote());
        let condition = match pages {
            (0, None) => String::new(),
            (first_page, None) => format!("WHERE ctid >= '({first_page},0)'"),
            (first_page, Some(end_page)) => {
                format!("WHERE ctid >= '({first_page},0)' AND ctid < '({end_page},0)'")
            }
        };
        let column_list = if columns.is_empty() { String::new() } else { format!("({columns})") };
        (
            format!("COPY (SELECT {columns} FROM ONLY {name} {condition}) TO STDOUT"),
            // A masked partition key can belong in another partition.
            format!("COPY {} {column_list} FROM STDIN", self.table.root_name.quote()),
        )
    }
}

fn describe_source_error(error: tokio_postgres::Error) -> String {
    format!("production: {}", describe_sql_error(&error))
}

fn describe_target_error(error: tokio_postgres::Error) -> String {
    // The classes of data exceptions and of constraint violations.
    let is_invalid_row = error.code().is_some_and(|code| matches!(&code.code()[..2], "22" | "23"));
    let fix =
        if is_invalid_row { ". A masked row is invalid; run `shadowtee policy check`" } else { "" };
    format!("{}{fix}", describe_sql_error(&error))
}
