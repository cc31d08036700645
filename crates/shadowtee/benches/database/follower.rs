//! The rates at which the follower logs production's changes, and an overlay applies them.

use std::time::{Duration, Instant, SystemTime};

use serde_json::json;
use shadowtee_database::{
    ChangeLogReader, DatabaseImage, LoggedTransaction, RowWriter, ShadowDatabase, find_programs,
};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use shadowtee_snapshot::Generator;
use tokio_postgres::Client;

use crate::BINARY;
use crate::production::Production;
use crate::snapshot::{INSERT, POLICIES, TABLE, create_builder};

const OTHER_TABLES: &str = "
    CREATE TABLE lines (id bigserial PRIMARY KEY, order_id bigint, dish int, quantity int);
    CREATE INDEX ON lines (order_id);
    CREATE TABLE stock (dish int PRIMARY KEY, quantity int);
    INSERT INTO stock SELECT n, 0 FROM generate_series(0, 9999) n";
const OTHER_POLICY: &str = "table.lines.keep = ['*']\ntable.stock.keep = ['*']";
/// With a new order, five rows. A tenth of the stock's updates go to 10 of its 10,000 rows.
const OTHER_WRITES: &str = "INSERT INTO lines (order_id, dish, quantity) VALUES (id, 1, 1), (id, 2, 1);
    UPDATE stock SET quantity = quantity + 1 WHERE dish = (SELECT floor(10000 * random() ^ 3)::int);
    UPDATE orders SET status = 'rated' WHERE orders.id = (SELECT id - 1 - floor(50000 * random())::int)";
const ROWS_PER_TRANSACTION: i64 = 5;
const INITIAL_ORDER_COUNT: i64 = 200_000;
const UNDO_COUNT: usize = 2000;
const CHECKSUM_QUERY: &str = "SELECT concat_ws(' ', (SELECT count(*) FROM public.lines),
    (SELECT sum(dish::bigint * quantity) FROM public.stock),
    (SELECT sum(id) FROM public.orders WHERE status = 'rated'))";

#[derive(clap::Parser)]
pub struct Options {
    /// The size of each round's backlog. A transaction inserts three rows and updates two.
    #[arg(long, default_value_t = 60_000)]
    transaction_count: i64,
    /// How often the measurement is repeated.
    #[arg(long, default_value_t = 3)]
    round_count: i64,
}

async fn write_transactions(client: &Client, first_id: i64, count: i64) -> anyhow::Result<()> {
    let insert = INSERT.replace("$1", "id").replace("$2", "id");
    let script = format!(
        "DO $$ #variable_conflict use_variable
         BEGIN FOR id IN {first_id}..{first_id} + {count} - 1 LOOP {insert}; {OTHER_WRITES}; COMMIT; END LOOP; END $$"
    );
    Ok(client.batch_execute(&script).await?)
}

/// Returns the batches of the log through the present.
async fn read_log(reader: &mut ChangeLogReader) -> anyhow::Result<Vec<Vec<LoggedTransaction>>> {
    let (now, mut batches) = (SystemTime::now().into(), Vec::new());
    loop {
        let batch = reader.read_batch().await?;
        anyhow::ensure!(!batch.has_ended, "the change log has ended");
        if batch.transactions.is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        batches.push(batch.transactions);
        if batch.complete_through >= now {
            return Ok(batches);
        }
    }
}

/// Returns the median time to undo one of `transactions`, and applies them again.
async fn time_undo(
    writer: &mut RowWriter,
    transactions: &[LoggedTransaction],
) -> anyhow::Result<Duration> {
    let mut durations = Vec::new();
    for transaction in transactions.iter().rev() {
        let rows: Vec<_> = transaction.changes.iter().map(|change| change.row.clone()).collect();
        let started_at = Instant::now();
        writer.undo_rows(&rows).await?;
        durations.push(started_at.elapsed());
    }
    writer.apply_logged(transactions).await?;
    durations.sort();
    Ok(durations[durations.len() / 2])
}

pub async fn run_benchmark(options: Options) -> anyhow::Result<()> {
    let production = Production::start(&find_programs(None, None)?).await;
    production.set_parameter("max_slot_wal_keep_size", "2GB").await;
    let client = production.connect().await;
    client.batch_execute(&format!("{TABLE}; {OTHER_TABLES}")).await?;
    client.execute(INSERT, &[&1i64, &INITIAL_ORDER_COUNT]).await?;
    client.batch_execute("VACUUM ANALYZE").await?;
    let directory = tempfile::tempdir()?;
    let policy = format!("{}\n{OTHER_POLICY}", POLICIES[0].1);
    let builder = create_builder(&production, directory.path(), &policy, 4);
    let mut generator = Generator::start(builder.clone()).await?;
    let snapshot = generator.create_snapshot().await?;
    let mut reader = builder.store.open_change_log_reader(&snapshot.to_generation(None))?;
    let spec = SandboxSpec { helper_program: BINARY.into(), ..SandboxSpec::default() };
    let sandbox = Sandbox::create(spec).await?.0;
    let image = DatabaseImage::open(&snapshot, &builder.config, directory.path()).await?;
    let shadow = ShadowDatabase::start(&sandbox, &image, &directory.path().join("shadow")).await?;
    let mut writer = shadow.get_first_database().open_row_writer().await?;

    let Options { transaction_count, round_count } = options;
    let row_count = (transaction_count * ROWS_PER_TRANSACTION) as f64;
    let segment_path = builder
        .store
        .directory()
        .join(format!("changes/{}", snapshot.manifest().description.timestamp.0));
    for round in 0..round_count {
        write_transactions(
            &client,
            INITIAL_ORDER_COUNT + 1 + round * transaction_count,
            transaction_count,
        )
        .await?;
        let (started_at, previous_size) = (Instant::now(), segment_path.metadata()?.len());
        let read =
            tokio::spawn(
                async move { (read_log(&mut reader).await, started_at.elapsed(), reader) },
            );
        let (batches, follower_time);
        (batches, follower_time, reader) = generator.follow_during(read).await?;
        let (batches, started_at) = (batches?, Instant::now());
        for batch in &batches {
            writer.apply_logged(batch).await?;
        }
        let shadow_time = started_at.elapsed();
        let transactions = batches.concat();
        let undo_time =
            time_undo(&mut writer, &transactions[transactions.len().saturating_sub(UNDO_COUNT)..])
                .await?;
        let read_checksum = async |client: &Client| {
            anyhow::Ok(client.query_one(CHECKSUM_QUERY, &[]).await?.get::<_, String>(0))
        };
        anyhow::ensure!(
            read_checksum(&client).await?
                == read_checksum(&shadow.get_first_database().connect_as_admin().await?).await?,
            "the overlay differs from production"
        );
        let result = json!({
            "follower_rows_per_second": (row_count / follower_time.as_secs_f64()).round(),
            "shadow_rows_per_second": (row_count / shadow_time.as_secs_f64()).round(),
            "undo_microseconds": undo_time.as_micros(),
            "log_bytes_per_row": ((segment_path.metadata()?.len() - previous_size) as f64 / row_count).round(),
        });
        println!("{result}");
    }
    let started_at = Instant::now();
    generator.create_snapshot().await?;
    println!("{}", json!({ "cut_seconds": started_at.elapsed().as_secs_f32() }));
    shadow.discard().await;
    Ok(generator.stop().await?)
}
