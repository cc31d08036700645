//! Reads and decodes every retained capture of a running log as a replay's partitions do, and prints
//! the rate and the size of the second tier as JSON.

#![allow(clippy::print_stdout, reason = "a benchmark")]

use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use futures::future::try_join_all;
use shadowtee_capture::SlotRange;
use shadowtee_config::Config;
use shadowtee_log::{LogClient, TimeRange};
use shadowtee_rpc::{Role, Transport};

#[derive(Parser)]
struct Arguments {
    /// The cluster's shadowtee.toml.
    #[arg(long)]
    config: PathBuf,
    /// The number of concurrent readers of each shard.
    #[arg(long, default_value = "4")]
    partition_count: u16,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

async fn read_partition(
    log: LogClient,
    slots: SlotRange,
    range: TimeRange,
) -> anyhow::Result<usize> {
    let (mut reader, mut decoder) = (log.create_reader(slots, range), log.create_decoder()?);
    let mut capture_count = 0;
    while !reader.is_finished() {
        for record in reader.read_chunk().await?.records {
            decoder.decode(&record)?;
            capture_count += 1;
        }
    }
    Ok(capture_count)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let config = Config::load(&arguments.config)?;
    let transport = Transport::new(Role::Admin, config.cluster.credentials_directory.as_deref())?;
    let log = LogClient::new(&transport, &config);
    let shards = log.get_shard_statuses().await?;
    let (start_time, mut readers) = (Instant::now(), Vec::new());
    for ownership in log.get_slot_table().iter_ownerships() {
        let closed = shards[usize::from(ownership.shard.0)].health.closed;
        let range = TimeRange { through: closed, ..TimeRange::ALL }.intersect(ownership.into());
        for slots in ownership.slots.split(arguments.partition_count) {
            readers.push(tokio::spawn(read_partition(log.clone(), slots, range)));
        }
    }
    let capture_count = try_join_all(readers).await?.into_iter().sum::<anyhow::Result<usize>>()?;
    let result = serde_json::json!({
        "captures": capture_count,
        "captures_per_second": (capture_count as f64 / start_time.elapsed().as_secs_f64()).round(),
        "object_bytes": shards.iter().map(|shard| shard.tier.stored_bytes).sum::<u64>(),
    });
    println!("{result}");
    Ok(())
}
