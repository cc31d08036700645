//! Open-loop traffic: sessions start on schedule, however slow the responses are.

mod session;
mod writer;

use std::io::{BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use example_checkout::{DatabaseOptions, HttpClient};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Exp, Zipf};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::session::{REQUESTS_PER_SESSION, RequestRecord, Session};
use crate::database::{CUSTOMER_COUNT, RESTAURANT_COUNT};

/// Runs seeded sessions and the direct writer. Prints each request's ground truth as JSON Lines.
#[derive(clap::Args)]
pub struct Arguments {
    /// The gateways' base URLs, separated by commas. Each request picks one at random.
    #[arg(long = "urls", value_delimiter = ',', required = true)]
    base_urls: Vec<String>,
    /// Requests per second.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long sessions keep starting. Those in progress then finish.
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The same seed gives the same sessions.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    database: DatabaseOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut rng = StdRng::seed_from_u64(arguments.seed);
    let writer =
        writer::run_writer(&arguments.database, arguments.rate, StdRng::from_rng(&mut rng));
    let records = tokio::select! {
        records = run_sessions(&arguments, rng) => records?,
        Err(error) = writer => return Err(error.context("the direct writer failed")),
    };
    let mut output = BufWriter::new(std::io::stdout());
    for record in records {
        writeln!(output, "{}", serde_json::to_string(&record)?)?;
    }
    Ok(output.flush()?)
}

async fn run_sessions(
    arguments: &Arguments,
    mut rng: StdRng,
) -> anyhow::Result<Vec<RequestRecord>> {
    let (client, base_urls) = (HttpClient::new(), Arc::from(arguments.base_urls.as_slice()));
    let interval_seconds = Exp::new(f64::from(arguments.rate) / REQUESTS_PER_SESSION)?;
    let (started_at, mut offset) = (Instant::now(), Duration::ZERO);
    let (mut sessions, mut records) = (JoinSet::new(), Vec::new());
    while offset < arguments.duration {
        tokio::time::sleep_until(started_at + offset).await;
        let session =
            Session::new(client.clone(), Arc::clone(&base_urls), StdRng::from_rng(&mut rng));
        sessions.spawn(session.send_requests());
        offset += Duration::from_secs_f64(rng.sample(interval_seconds));
    }
    while let Some(result) = sessions.join_next().await {
        records.extend(result??);
    }
    Ok(records)
}

/// Restaurant 1 has a share of 13%.
fn sample_restaurant_id(rng: &mut StdRng) -> i64 {
    sample_zipf(rng, RESTAURANT_COUNT, 1.0)
}

/// Customer 1 has a share of 3%.
fn sample_customer_id(rng: &mut StdRng) -> i64 {
    sample_zipf(rng, CUSTOMER_COUNT, 0.8)
}

fn sample_zipf(rng: &mut StdRng, count: u32, exponent: f64) -> i64 {
    rng.sample(Zipf::new(count.into(), exponent).expect("count and exponent are positive")) as i64
}
