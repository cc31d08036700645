//! End-to-end figures for the demo's cluster: added latency, throughput and CPU by role.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde_json::{Value, json};

use super::environment::{Environment, EnvironmentOptions};
use super::process::read_output;
use super::report::Report;
use super::shadow::StartedCluster;
use crate::traffic::TrafficSummary;

/// Measures the demo's cluster under load, and prints the figures as one JSON object.
#[derive(clap::Args)]
pub struct Arguments {
    /// Requests per second while latency and CPU are measured.
    #[arg(long, default_value_t = 4000)]
    rate: u32,
    /// Requests per second while throughput is measured.
    #[arg(long, default_value_t = 20_000)]
    peak_rate: u32,
    /// The length of each round of traffic.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How often the rounds with and without mirroring alternate.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    repeats: u32,
    #[command(flatten)]
    environment: EnvironmentOptions,
}

struct Measurement<'a> {
    environment: &'a mut Environment,
    arguments: &'a Arguments,
    seed: u64,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let figures = Environment::run(&arguments.environment, async |environment, cluster| {
        let mut measurement = Measurement { environment, arguments: &arguments, seed: 0 };
        let cpu = measurement.measure_cpu(&cluster).await?;
        let latency = measurement.measure_latency().await?;
        let throughput = measurement.measure_throughput().await?;
        Ok(json!({ "latency": latency, "throughput": throughput, "cpu_us_per_request": cpu }))
    });
    println!("{}", figures.await?.context("interrupted")?);
    Ok(())
}

impl Measurement<'_> {
    async fn send_traffic(&mut self, urls: &str, rate: u32) -> anyhow::Result<TrafficSummary> {
        self.seed += 1;
        let mut command = self.environment.build_traffic_command(
            urls,
            rate,
            self.arguments.duration,
            self.seed,
        )?;
        let summary: TrafficSummary = serde_json::from_str(&read_output(&mut command).await?)?;
        ensure!(
            summary.error_count == 0,
            "{} requests failed: {:?}",
            summary.error_count,
            summary.first_error
        );
        Ok(summary)
    }

    /// CPU time of each role's nodes, without their child processes, while the live run compares
    /// one round of traffic. The gateway's figure includes the proxying itself.
    async fn measure_cpu(
        &mut self,
        cluster: &StartedCluster,
    ) -> anyhow::Result<BTreeMap<String, f64>> {
        eprintln!("Measuring CPU");
        let urls = self.environment.get_gateway_urls();
        let seconds_before = read_cpu_seconds(cluster)?;
        let traffic = self.send_traffic(&urls, self.arguments.rate).await?;
        self.environment
            .shadow
            .read_output(&["run", "stop", &cluster.run.to_string(), "--wait"])
            .await?;
        let mut figures = read_cpu_seconds(cluster)?;
        for (role, seconds) in &mut figures {
            *seconds = ((*seconds - seconds_before[role]) * 1e7 / traffic.request_count as f64)
                .round()
                / 10.0;
        }
        Ok(figures)
    }

    /// Compares p99 with production as it was: gateways without a tee, and no recorder hop. Two
    /// rounds without mirroring show the noise.
    async fn measure_latency(&mut self) -> anyhow::Result<Value> {
        let (plain_urls, mirrored_urls) =
            (self.start_plain_production().await?, self.environment.get_gateway_urls());
        self.send_traffic(&plain_urls, self.arguments.rate).await?;
        let mut rounds = Vec::new();
        for index in 1..=self.arguments.repeats {
            eprintln!("Measuring latency, round {index} of {}", self.arguments.repeats);
            let mut p99_ms = [0.0; 3];
            for (result, urls) in p99_ms.iter_mut().zip([&plain_urls, &mirrored_urls, &plain_urls])
            {
                *result = self.send_traffic(urls, self.arguments.rate).await?.p99_ms;
            }
            rounds.push(p99_ms);
        }
        let get_median_difference = |index: usize| {
            let mut differences: Vec<_> =
                rounds.iter().map(|round| round[index] - round[0]).collect();
            differences.sort_by(f64::total_cmp);
            (differences[differences.len() / 2] * 1000.0).round() / 1000.0
        };
        Ok(json!({
            "added_p99_ms": get_median_difference(1),
            "off_against_off_p99_ms": get_median_difference(2),
            "off_on_off_p99_ms": rounds,
        }))
    }

    async fn start_plain_production(&mut self) -> anyhow::Result<String> {
        let Environment { production, shadow, ports, .. } = self.environment;
        let variables = production.build_environment(ports, "plain_checkout", "payment", "sms");
        production.start_checkout("plain_checkout", variables, ports).await?;
        let names = ["plain_gateway_1", "plain_gateway_2", "plain_gateway_3"];
        for name in names {
            let (listen, upstream) = (ports.get_address(name), ports.get_url("plain_checkout"));
            let mut command =
                shadow.build_command(&["gateway", "--listen", &listen, "--upstream", &upstream]);
            production
                .start_server(command.current_dir(&production.directory), name, ports)
                .await?;
        }
        Ok(names.map(|name| ports.get_url(name)).join(","))
    }

    /// Saves one round at the peak rate, then replays it at maximum pace. The replay's time
    /// includes the start of its sandboxes.
    async fn measure_throughput(&mut self) -> anyhow::Result<Value> {
        eprintln!("Measuring throughput");
        let urls = self.environment.get_gateway_urls();
        self.environment.shadow.read_output(&["snapshot", "create"]).await?;
        let live_run =
            self.environment.shadow.read_json::<Value>(&["run", "start"]).await?["id"].to_string();
        let traffic = self.send_traffic(&urls, self.arguments.peak_rate).await?;
        let shadow = &self.environment.shadow;
        shadow.read_output(&["run", "stop", &live_run, "--wait"]).await?;

        let started_at = Instant::now();
        let run = shadow.replay_run(&live_run, "v2").await?;
        let replay_seconds = started_at.elapsed().as_secs_f64();
        let report: Value = shadow.read_json(&["report", "--run", &run]).await?;
        let Report { ledger } = serde_json::from_value(report.clone())?;
        Ok(json!({
            "sent_per_second": (traffic.request_count as f64 / traffic.elapsed_seconds).round(),
            "saved_per_second": ((ledger.compared + ledger.pending) as f64 / traffic.elapsed_seconds).round(),
            "compared_per_second": (ledger.compared as f64 / replay_seconds).round(),
            "dropped": ledger.dropped,
            "verdicts": report["verdicts"],
        }))
    }
}

fn read_cpu_seconds(cluster: &StartedCluster) -> anyhow::Result<BTreeMap<String, f64>> {
    let mut seconds_by_role = BTreeMap::new();
    for node in &cluster.nodes {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", node.pid))?;
        // utime and stime are the 12th and 13th fields after the command name.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let tick_count: u64 =
            fields.skip(11).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
        *seconds_by_role.entry(node.role.clone()).or_default() +=
            tick_count as f64 / rustix::param::clock_ticks_per_second() as f64;
    }
    Ok(seconds_by_role)
}
