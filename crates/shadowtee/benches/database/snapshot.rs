//! The rate at which rows pass from production through the masker into a snapshot.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde_json::json;
use shadowtee_config::{Config, DatabaseConfig};
use shadowtee_database::{SnapshotStore, find_programs};
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_snapshot::{Phase, Progress, SnapshotBuilder};

use crate::production::Production;
use crate::{BINARY, read_proc_field};

/// A row is about 380 bytes of `COPY` text. Every value differs between rows.
pub const TABLE: &str = "CREATE TABLE orders (id bigint PRIMARY KEY, customer_id bigint, status text, \
    total_cents int, placed_at timestamptz, token uuid, email text, phone text, address text, items jsonb)";
pub const INSERT: &str = "INSERT INTO orders SELECT n, n * 7919 % 1000003, 'delivered', n % 9973, \
    timestamptz '2027-01-01' + n * interval '1.3 s', gen_random_uuid(), \
    'customer' || n || '@example.test', '+4479' || lpad(n::text, 8, '0'), n % 997 || ' Marine Terrace, Flat ' || n % 89, \
    (SELECT jsonb_agg(jsonb_build_object('sku', 'dish-' || (n + i) % 5003, 'quantity', i, 'price_cents', 500 + n % 1499)) \
     FROM generate_series(1, 4) i) FROM generate_series($1::bigint, $2) n";
pub const POLICIES: [(&str, &str); 2] = [
    (
        "three columns tokenized",
        "table.orders.keep = ['id', 'customer_id', 'status', 'total_cents', 'placed_at', 'token', 'items.*']",
    ),
    ("everything tokenized", ""),
];

#[derive(clap::Parser)]
pub struct Options {
    /// The size of the table.
    #[arg(long, default_value_t = 1_500_000)]
    row_count: i64,
    /// How often each measurement is repeated.
    #[arg(long, default_value_t = 3)]
    round_count: usize,
}

/// Returns how long the copy of the rows took, and this process's CPU time during it.
async fn time_row_phase(progress: &Progress) -> (f64, f64) {
    let wait_for_phase = async |is_reached: fn(Phase) -> bool| {
        while !is_reached(progress.get_report().phase) {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        (Instant::now(), cpu_time.tv_sec as f64 + cpu_time.tv_nsec as f64 / 1e9)
    };
    let start = wait_for_phase(|phase| phase == Phase::Rows).await;
    let end = wait_for_phase(|phase| phase != Phase::Rows).await;
    ((end.0 - start.0).as_secs_f64(), end.1 - start.1)
}

pub fn create_builder(
    production: &Production,
    directory: &Path,
    policy: &str,
    stream_count: usize,
) -> SnapshotBuilder {
    let mut config = Config::default();
    config.cluster.data_directory = directory.into();
    let mut database =
        DatabaseConfig { source_url: Some(production.format_url("reader")), ..Default::default() };
    database.snapshot.stream_count = stream_count;
    let masker = Masker::new(&Key::generate(), &Policy::parse(policy).unwrap());
    let fingerprint = masker.fingerprint();
    SnapshotBuilder {
        config: database,
        masker,
        fingerprint_reader: Arc::new(move || Box::pin(std::future::ready(Some(fingerprint)))),
        store: SnapshotStore::new(&config),
        clock: Arc::new(|| Box::pin(async { Ok(SystemTime::now().into()) })),
        helper_program: BINARY.into(),
        progress: Progress::default(),
    }
}

pub async fn run_benchmark(options: Options) -> anyhow::Result<()> {
    let production = Production::start(&find_programs(None, None)?).await;
    let client = production.connect().await;
    client.batch_execute(TABLE).await?;
    client.execute(INSERT, &[&1i64, &options.row_count]).await?;
    client.batch_execute("VACUUM orders").await?;
    let directory = tempfile::tempdir()?;
    for _ in 0..options.round_count {
        for ((policy_name, policy), stream_count) in
            [(POLICIES[0], 1), (POLICIES[0], 4), (POLICIES[1], 1)]
        {
            let (builder, started_at) = (
                create_builder(&production, directory.path(), policy, stream_count),
                Instant::now(),
            );
            let timer = async { anyhow::Ok(time_row_phase(&builder.progress).await) };
            let (snapshot, (row_seconds, cpu_seconds)) =
                tokio::try_join!(async { Ok(builder.create_snapshot().await?) }, timer)?;
            let report = builder.progress.get_report();
            anyhow::ensure!(report.row_count == options.row_count as u64, "rows are missing");
            let megabytes = report.byte_count as f64 / 1e6;
            let result = json!({
                "policy": policy_name,
                "stream_count": stream_count,
                "megabytes": megabytes.round(),
                "copy_megabytes_per_second": (megabytes / row_seconds).round(),
                "megabytes_per_own_cpu_second": (megabytes / cpu_seconds).round(),
                "total_seconds": started_at.elapsed().as_secs_f32(),
                "peak_rss_mib": read_proc_field("/proc/self/status", "VmHWM") >> 10,
            });
            println!("{result}");
            builder.store.remove_snapshot(&snapshot.to_generation(None))?;
        }
    }
    Ok(())
}
