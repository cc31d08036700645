//! The open-loop traffic generator: sessions start on schedule, however slow the responses are.

mod plan;
mod session;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::session::Target;
pub use self::session::{RequestRecord, Step};
use crate::client::HttpClient;
use crate::dataset::DatasetSize;

/// Sends seeded checkout sessions, checks every response, and prints a JSON summary.
#[derive(clap::Args)]
pub struct Arguments {
    /// The gateways' base URLs, separated by commas. Each request picks one at random.
    #[arg(long = "urls", value_delimiter = ',', required = true)]
    base_urls: Vec<String>,
    /// Requests per second.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long sessions keep starting. Those in progress then finish.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The longest pause between a response and the session's next request.
    #[arg(long, default_value = "100ms", value_parser = humantime::parse_duration)]
    max_think_time: Duration,
    /// The same seed gives the same sessions.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A JSON Lines file that receives the ground truth for every request.
    #[arg(long)]
    journal: Option<PathBuf>,
    #[command(flatten)]
    size: DatasetSize,
}

/// What the generator prints when it ends.
#[derive(Default, Serialize, Deserialize)]
pub struct TrafficSummary {
    pub request_count: u64,
    pub error_count: u64,
    pub first_error: Option<String>,
    pub elapsed_seconds: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

struct Results {
    journal: Option<BufWriter<File>>,
    latencies_us: Histogram<u64>,
    summary: TrafficSummary,
}

impl Results {
    fn add(&mut self, records: Vec<RequestRecord>) -> anyhow::Result<()> {
        for record in records {
            if let Some(journal) = &mut self.journal {
                serde_json::to_writer(&mut *journal, &record)?;
                journal.write_all(b"\n")?;
            }
            self.latencies_us.record(record.latency_us)?;
            self.summary.request_count += 1;
            if let Some(error) = record.error {
                self.summary.error_count += 1;
                self.summary.first_error.get_or_insert(format!("{:?}: {error}", record.step));
            }
        }
        Ok(())
    }

    fn finish(self, elapsed: Duration) -> anyhow::Result<TrafficSummary> {
        if let Some(mut journal) = self.journal {
            journal.flush()?;
        }
        let get_quantile_ms =
            |quantile| self.latencies_us.value_at_quantile(quantile) as f64 / 1000.0;
        Ok(TrafficSummary {
            elapsed_seconds: elapsed.as_secs_f64(),
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            max_ms: get_quantile_ms(1.0),
            ..self.summary
        })
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let journal = arguments.journal.map(|path| {
        File::create(&path).with_context(|| format!("cannot create journal {}", path.display()))
    });
    let mut results = Results {
        journal: journal.transpose()?.map(BufWriter::new),
        latencies_us: Histogram::new(3)?,
        summary: TrafficSummary::default(),
    };
    let target = Arc::new(Target {
        client: HttpClient::new(),
        base_urls: arguments.base_urls,
        max_think_time: arguments.max_think_time,
        request_id_prefix: format!("r{}", arguments.seed),
    });
    let plans = plan::plan_sessions(arguments.seed, arguments.rate.into(), arguments.size)?;

    let started_at = Instant::now();
    let mut sessions = JoinSet::new();
    for plan in plans.take_while(|plan| plan.start_offset < arguments.duration) {
        tokio::time::sleep_until(started_at + plan.start_offset).await;
        let target = Arc::clone(&target);
        sessions.spawn(async move { session::run_session(&target, &plan).await });
        while let Some(records) = sessions.try_join_next() {
            results.add(records?)?;
        }
    }
    while let Some(records) = sessions.join_next().await {
        results.add(records?)?;
    }
    println!("{}", serde_json::to_string(&results.finish(started_at.elapsed())?)?);
    Ok(())
}
