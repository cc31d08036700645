//! Generates appends, records every acknowledgement, and checks them afterwards.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shadowtee_replication::{GroupStatus, admin};
use shadowtee_rpc::{CallError, Client, LeaderClient, Role, Transport, WithPayloads};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{APPEND, Arguments, GET_CPU_SECONDS, READ_SERIALS};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, clap::Args)]
pub struct Options {
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How long a client waits for a silent node before it sends the append to another.
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    attempt_timeout: Duration,
    /// Captures per second. Latency counts from when an append was due. Default: no limit.
    #[arg(long)]
    rate: Option<f64>,
    /// The most appends in flight.
    #[arg(long, default_value_t = 3000)]
    concurrency: usize,
    /// The number of clients, each with its own connections.
    #[arg(long, default_value_t = 300)]
    client_count: usize,
    #[arg(long, default_value_t = 8)]
    captures_per_entry: usize,
    #[arg(long, default_value_t = 552)]
    capture_bytes: usize,
}

struct Acknowledgement {
    group_index: usize,
    index: u64,
    serial: u64,
    time: Instant,
    latency: Duration,
}

pub async fn run_load(arguments: &Arguments, options: Options) -> anyhow::Result<ExitCode> {
    let create_transport = || Transport::new(Role::Admin, Some(&arguments.credentials_directory));
    let (transport, group_count) = (create_transport()?, arguments.group_count);
    let nodes: Vec<_> =
        arguments.addresses.iter().map(|it| transport.get_client(Role::Log, it)).collect();
    let mut clients = Vec::new();
    for _ in 0..options.client_count {
        let transport = create_transport()?;
        for _ in 0..group_count {
            let client = LeaderClient::new(&transport, Role::Log, &arguments.addresses);
            clients.push(client.with_silence_timeout(options.attempt_timeout));
        }
    }
    let build_request = |serial: u64| {
        let command =
            serial.to_le_bytes().repeat(options.captures_per_entry * options.capture_bytes / 8);
        WithPayloads { header: serial as usize % group_count, payloads: vec![command.into()] }
    };
    // Opens the connections and finds the leaders.
    let warm_up = async |(serial, client): (u64, &LeaderClient)| {
        client
            .call(APPEND.idempotent(), &build_request(serial), CONVERGENCE_TIMEOUT)
            .await
            .map(drop)
    };
    stream::iter((0..).zip(&clients)).map(Ok).try_for_each_concurrent(30, warm_up).await?;

    let first_statuses = wait_for_convergence(&nodes, group_count).await?;
    let (first_cpu_seconds, start_time) = (sum_cpu_seconds(&nodes).await?, Instant::now());
    let acknowledgements = Arc::new(Mutex::new(Vec::new()));
    let call_limit = options.concurrency;
    let permits = Arc::new(Semaphore::new(call_limit));
    let mut sent_count = 0;
    while start_time.elapsed() < options.duration {
        let permit = permits.clone().acquire_owned().await?;
        let capture_count = (sent_count * options.captures_per_entry) as f64;
        let due_time =
            options.rate.map(|rate| start_time + Duration::from_secs_f64(capture_count / rate));
        if let Some(time) = due_time.filter(|time| *time > Instant::now()) {
            sleep_until(time).await;
        }
        let (serial, due_time) =
            ((clients.len() + sent_count) as u64, due_time.unwrap_or_else(Instant::now));
        let (client, request) =
            (clients[sent_count % clients.len()].clone(), build_request(serial));
        let acknowledgements = acknowledgements.clone();
        tokio::spawn(async move {
            if let Ok(index) = client.call(APPEND.idempotent(), &request, CALL_TIMEOUT).await {
                let (group_index, time, latency) =
                    (request.header, Instant::now(), due_time.elapsed());
                acknowledgements.lock().push(Acknowledgement {
                    group_index,
                    index,
                    serial,
                    time,
                    latency,
                });
            }
            drop(permit);
        });
        sent_count += 1;
    }
    let _ = permits.acquire_many(call_limit as u32).await?;
    let (seconds, cpu_seconds) =
        (start_time.elapsed().as_secs_f64(), sum_cpu_seconds(&nodes).await.ok());

    let mut acknowledgements = std::mem::take(&mut *acknowledgements.lock());
    let statuses = wait_for_convergence(&nodes, group_count).await?;
    let (mut verified_count, mut lost_count, mut max_gap) = (0, 0, Duration::ZERO);
    for group_index in 0..group_count {
        let expected: Vec<_> =
            acknowledgements.iter().filter(|it| it.group_index == group_index).collect();
        let gaps = expected.windows(2).map(|pair| pair[1].time - pair[0].time);
        max_gap = gaps.fold(max_gap, Duration::max);
        for node in &nodes {
            let (first_index, stored) = read_serials(node, group_index).await?;
            for entry in expected.iter().filter(|entry| entry.index >= first_index) {
                verified_count += 1;
                lost_count += usize::from(stored.get(&entry.index) != Some(&entry.serial));
            }
        }
    }

    acknowledgements.sort_by_key(|it| it.latency);
    let get_latency_ms = |quantile: f64| {
        let found = acknowledgements
            .get((acknowledgements.len().saturating_sub(1) as f64 * quantile) as usize);
        found.map(|it| it.latency.as_secs_f64() * 1e3)
    };
    let capture_count = (acknowledgements.len() * options.captures_per_entry) as f64;
    let sum_terms =
        |statuses: &[GroupStatus]| statuses.iter().map(|it| it.leadership.term).sum::<u64>();
    let report = serde_json::json!({
        "captures_per_second": (capture_count / seconds).round(),
        // Meaningless if a node restarted.
        "user_cpu_us_per_capture": cpu_seconds.map(|it| (it.0 - first_cpu_seconds.0) * 1e6 / capture_count),
        "system_cpu_us_per_capture": cpu_seconds.map(|it| (it.1 - first_cpu_seconds.1) * 1e6 / capture_count),
        "latency_p50_ms": get_latency_ms(0.5),
        "latency_p99_ms": get_latency_ms(0.99),
        "longest_outage_ms": max_gap.as_millis() as u64,
        "election_count": sum_terms(&statuses) - sum_terms(&first_statuses),
        "acknowledged_entry_count": acknowledgements.len(),
        "failed_entry_count": sent_count - acknowledgements.len(),
        "verified_copy_count": verified_count,
        "lost_copy_count": lost_count,
    });
    println!("{report}");
    Ok(ExitCode::from(u8::from(lost_count > 0)))
}

async fn sum_cpu_seconds(nodes: &[Client]) -> Result<(f64, f64), CallError> {
    let mut total = (0.0, 0.0);
    for node in nodes {
        let (user, system) = node.call(GET_CPU_SECONDS, &(), CALL_TIMEOUT).await?;
        total = (total.0 + user, total.1 + system);
    }
    Ok(total)
}

/// Waits until every replica has all entries on its own disk, and returns the first node's status.
async fn wait_for_convergence(
    nodes: &[Client],
    group_count: usize,
) -> anyhow::Result<Vec<GroupStatus>> {
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    loop {
        let mut statuses = Vec::new();
        for node in nodes {
            statuses
                .push(node.call(admin::LIST_GROUPS, &(), CALL_TIMEOUT).await.unwrap_or_default());
        }
        let is_complete = |(own, first): (&GroupStatus, &GroupStatus)| {
            own.missing_entry_count == 0
                && own.applied_end_index == own.log_end_index
                && own.applied_end_index == first.applied_end_index
        };
        if statuses
            .iter()
            .all(|it| it.len() == group_count && it.iter().zip(&statuses[0]).all(is_complete))
        {
            return Ok(statuses.remove(0));
        }
        anyhow::ensure!(Instant::now() < deadline, "the replicas did not converge: {statuses:#?}");
        sleep(Duration::from_millis(200)).await;
    }
}

/// Returns a replica's first retained index, and the serial number at each index from there on.
async fn read_serials(
    node: &Client,
    group_index: usize,
) -> anyhow::Result<(u64, BTreeMap<u64, u64>)> {
    let (mut serials, mut first_index, mut next_index) = (BTreeMap::new(), 0, 0);
    loop {
        match node.call(READ_SERIALS, &(group_index, next_index), CALL_TIMEOUT).await {
            Ok(page) => match page.last() {
                Some((last_index, _)) => {
                    next_index = last_index + 1;
                    serials.extend(page);
                }
                None => return Ok((first_index, serials)),
            },
            Err(error) => {
                let statuses = node.call(admin::LIST_GROUPS, &(), CALL_TIMEOUT).await?;
                let status = statuses.iter().find(|it| it.group == format!("group-{group_index}"));
                first_index = status.map_or(0, |status| status.first_index);
                anyhow::ensure!(first_index > next_index, error);
                next_index = first_index;
            }
        }
    }
}
