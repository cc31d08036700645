//! Streams `COPY` from production through the masker into the target.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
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

/// A table is read in parts of this many pages (128 MiB), each in its own transaction. So one table
/// can use every stream, and a production `ALTER TABLE` aborts one part, not the snapshot.
const CHUNK_PAGE_COUNT: u64 = 16_384;
/// A part that blocks production is divided, down to this many pages (256 KiB).
const MIN_PAGE_COUNT: u64 = 32;
/// The first release that reads a range of pages without scanning the whole table.
const RANGE_SCAN_MAJOR_VERSION: u32 = 14;
const BATCH_BYTES: usize = 256 << 10;
/// Masking a row costs more than either server spends on it, so each stream masks on several cores.
const CONCURRENT_BATCH_COUNT: usize = 6;
/// A backend parses rows more slowly than production prints them, so each stream loads through
/// several. See `journal/snapshots.md`.
const LOADERS_PER_STREAM: usize = 4;
/// The limit for all streams, unless there are more streams than this.
const MAX_LOADER_COUNT: usize = 32;

/// A range of one table's pages.
pub(super) struct Chunk {
    table: Arc<Table>,
    first_page: u64,
    /// Absent for the last chunk.
    end_page: Option<u64>,
    /// When the table was measured.
    page_count: u64,
    /// Whether production can read some of its pages without scanning the others.
    is_divisible: bool,
    size_bytes: u64,
}

/// Splits `tables` into chunks, smallest first, and checks that the snapshot will fit.
pub(super) async fn plan_chunks(
    builder: &SnapshotBuilder,
    view: &SourceView,
    schema: &DatabaseSchema,
    tables: &[&Table],
    target: &Target,
) -> Result<Vec<Chunk>> {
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
    let (mut chunks, mut total_index_bytes) = (Vec::new(), 0);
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
        let is_split = schema.major_version >= RANGE_SCAN_MAJOR_VERSION;
        let chunk_count = if is_split { page_count.div_ceil(CHUNK_PAGE_COUNT).max(1) } else { 1 };
        let table = Arc::new(table.clone());
        chunks.extend((0..chunk_count).rev().map(|index| Chunk {
            table: table.clone(),
            first_page: index * CHUNK_PAGE_COUNT,
            end_page: (index + 1 < chunk_count).then_some((index + 1) * CHUNK_PAGE_COUNT),
            page_count: (page_count - index * CHUNK_PAGE_COUNT).min(CHUNK_PAGE_COUNT),
            is_divisible: is_split,
            size_bytes: table_bytes / chunk_count,
        }));
        total_index_bytes += index_bytes;
    }
    chunks.sort_by_key(|chunk| chunk.size_bytes);
    let total_table_bytes = chunks.iter().map(|chunk| chunk.size_bytes).sum();
    check_free_space(&target.data_directory, total_table_bytes + total_index_bytes)?;
    builder.progress.update(|report| {
        (report.table_count, report.total_table_bytes) = (tables.len() as u64, total_table_bytes);
    });
    Ok(chunks)
}

/// Copies `chunks`, last first, on `database.snapshot.stream_count` streams.
pub(super) async fn copy_chunks(
    builder: &SnapshotBuilder,
    view: &SourceView,
    target: &Target,
    chunks: Vec<Chunk>,
) -> Result<()> {
    let max_stream_count =
        if view.is_exported() { builder.config.snapshot.stream_count } else { 1 };
    let stream_count = max_stream_count.min(chunks.len());
    let loader_count = match chunks.iter().all(Chunk::is_whole_table) {
        true => 1,
        false => (MAX_LOADER_COUNT / stream_count).clamp(1, LOADERS_PER_STREAM),
    };
    let queue = Arc::new(Mutex::new(chunks));
    let monitor = Arc::new(view.start_monitor().await?);
    let mut tasks = JoinSet::new();
    for _ in 0..stream_count {
        let stream = CopyStream {
            monitor: monitor.clone(),
            loaders: try_join_all((0..loader_count).map(|_| target.connect())).await?,
            statements: view.format_read_statements(),
            masker: builder.masker.clone(),
            progress: builder.progress.clone(),
        };
        let queue = queue.clone();
        let take_chunk = move || queue.lock().pop();
        tasks.spawn(async move {
            while let Some(chunk) = take_chunk() {
                stream.copy_chunk(&chunk).await?;
            }
            Result::<()>::Ok(())
        });
    }
    while let Some(result) = tasks.join_next().await {
        result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
    }
    Ok(())
}

struct CopyStream {
    monitor: Arc<LockMonitor>,
    loaders: Vec<Client>,
    statements: ReadStatements,
    masker: Masker,
    progress: Progress,
}

impl CopyStream {
    /// Each lock conflict halves the number of pages that one transaction reads.
    async fn copy_chunk(&self, chunk: &Chunk) -> Result<()> {
        let (mut first_page, mut max_page_count) = (chunk.first_page, CHUNK_PAGE_COUNT);
        loop {
            let mut is_retry = false;
            let copy_part = |client: Arc<Client>| {
                if std::mem::replace(&mut is_retry, true) {
                    max_page_count = (max_page_count.min(chunk.page_count) / 2).max(MIN_PAGE_COUNT);
                }
                let end_page = Some(first_page + max_page_count).filter(|&page| {
                    chunk.is_divisible && page < chunk.first_page + chunk.page_count
                });
                async move {
                    let pages = (first_page, end_page.or(chunk.end_page));
                    self.copy_rows(&client, chunk, pages).await.map_err(|cause| {
                        SnapshotError::Table { table: chunk.table.name.to_string(), cause }
                    })?;
                    // The rows are loaded, so a failure here must not cause a retry.
                    let _ = client.batch_execute(self.statements.end).await;
                    Ok(end_page)
                }
            };
            let Some(end_page) = self.monitor.run_read(copy_part).await? else { break };
            first_page = end_page;
        }
        self.progress.update(|report| report.finished_table_bytes += chunk.size_bytes);
        Ok(())
    }

    /// If production fails it, the target has none of the rows of `pages`.
    async fn copy_rows(
        &self,
        client: &Client,
        chunk: &Chunk,
        pages: (u64, Option<u64>),
    ) -> Result<(), String> {
        self.lock_table(client, &chunk.table).await?;
        let (source_statement, target_statement) = chunk.format_statements(pages);
        let rows = client.copy_out(&source_statement).await.map_err(describe_source_error)?;
        // A table that is read whole keeps the order of its rows.
        let loaders = if chunk.is_whole_table() { &self.loaders[..1] } else { &self.loaders };
        let sinks = try_join_all(loaders.iter().map(|loader| loader.copy_in(&target_statement)));
        let sinks = sinks.await.map_err(describe_target_error)?;
        let idle_maskers = Arc::new(Mutex::new(Vec::new()));
        let batches = collect_batches(rows).map_ok(|rows| {
            let row_masker = idle_maskers.lock().pop();
            let row_masker =
                row_masker.unwrap_or_else(|| RowMasker::new(&self.masker, &chunk.table));
            let (idle_maskers, progress) = (idle_maskers.clone(), self.progress.clone());
            run_blocking(move || {
                let mut row_masker = row_masker;
                let batch = mask_batch(&mut row_masker, &rows, &progress);
                idle_maskers.lock().push(row_masker);
                batch
            })
        });
        let batches = pin!(batches.try_buffered(CONCURRENT_BATCH_COUNT).fuse());
        let batches = tokio::sync::Mutex::new(batches);
        try_join_all(sinks.into_iter().map(|sink| load_batches(&batches, sink))).await?;
        Ok(())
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

/// Writes to `sink` each batch that no other loader has taken.
async fn load_batches(
    batches: &tokio::sync::Mutex<impl Stream<Item = Result<Bytes, String>> + Unpin>,
    sink: CopyInSink<Bytes>,
) -> Result<(), String> {
    let mut sink = pin!(sink);
    loop {
        let Some(batch) = batches.lock().await.try_next().await? else { break };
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
    progress: &Progress,
) -> Result<Bytes, String> {
    let byte_count: usize = rows.iter().map(Bytes::len).sum();
    let mut output = String::with_capacity(byte_count + byte_count / 8);
    rows.iter().try_for_each(|row| row_masker.mask_row(row, &mut output))?;
    progress.update(|report| {
        report.row_count += rows.len() as u64;
        report.byte_count += byte_count as u64;
    });
    Ok(output.into())
}

impl Chunk {
    fn is_whole_table(&self) -> bool {
        self.first_page == 0 && self.end_page.is_none()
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
