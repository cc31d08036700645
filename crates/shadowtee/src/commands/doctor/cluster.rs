//! Checks of the running cluster.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{bail, ensure};
use shadowtee_capture::{CaptureKind, DropReason, Timestamp};
use shadowtee_cluster::ClusterStatus;
use shadowtee_config::Config;
use shadowtee_log::{ClusterLedger, LogClient, TimeRange};
use tokio::net::TcpStream;

use super::{Check, Outcome};
use crate::commands::apply::load_settings;
use crate::commands::options::{Admin, ConfigOption};

const STATUS_TIMEOUT: Duration = Duration::from_secs(4);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_WALL_CLOCK_OFFSET: Duration = Duration::from_secs(5);
const SAMPLE_WINDOW: Duration = Duration::from_mins(5);
const MAX_SAMPLE_COUNT: usize = 100_000;

pub async fn check_cluster(option: &ConfigOption) -> Vec<Check> {
    let admin = match Admin::connect(option) {
        Ok(admin) => admin,
        Err(error) => return vec![Check::from_result("credentials", Err(error))],
    };
    let Ok(Ok(status)) = tokio::time::timeout(STATUS_TIMEOUT, admin.controller.get_status()).await
    else {
        if let Some(address) = find_listening_node(&admin.config).await {
            let detail = format!(
                "a node listens on {address}, but no controller leads: a controller is paused, down or \
                 refuses to start. `shadowtee controller list` shows which"
            );
            return vec![Check::new("cluster", Outcome::Failed, detail)];
        }
        let mut directories = (admin.config.list_nodes())
            .map(|(role, name)| admin.config.get_node_directory(role, name));
        if let Some(directory) = directories.find(|directory| has_node_data(directory)) {
            let detail = format!(
                "no controller or log node answers, although a node has run in {}: start the cluster, \
                 as with `shadowtee up`",
                directory.display()
            );
            return vec![Check::new("cluster", Outcome::Failed, detail)];
        }
        let detail = "no controller answers. After `shadowtee up`, this also checks keys, clocks and context propagation";
        return vec![Check::new("cluster", Outcome::Skipped, detail)];
    };
    let health = if status.problems.is_empty() {
        Check::new("cluster", Outcome::Ok, "every node is healthy")
    } else {
        Check::new("cluster", Outcome::Failed, status.problems.join("\n"))
    };
    let mut checks =
        vec![health, Check::from_result("key agreement", check_agreement(&admin, &status))];
    match check_log(&admin.log, &status).await {
        Ok(log_checks) => checks.extend(log_checks),
        Err(error) => checks.push(Check::from_result("log", Err(error))),
    }
    checks
}

/// A disk that is mounted at `directory` before the node's first start has only `lost+found`.
fn has_node_data(directory: &Path) -> bool {
    let mut entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name() != "lost+found")
}

/// Returns the address of a controller or log node that accepts a connection.
async fn find_listening_node(config: &Config) -> Option<&str> {
    let controllers = config.controllers.values().map(|node| node.address.as_str());
    let log_nodes = config.log_nodes.values().map(|node| node.address.as_str());
    find_listening_address(controllers.chain(log_nodes)).await
}

/// Returns the first of `addresses` that accepts a connection.
pub async fn find_listening_address<'a>(
    addresses: impl Iterator<Item = &'a str>,
) -> Option<&'a str> {
    let attempts = addresses.map(async |address| {
        let connection = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await;
        matches!(connection, Ok(Ok(_))).then_some(address)
    });
    futures::future::join_all(attempts).await.into_iter().flatten().next()
}

fn check_agreement(admin: &Admin, status: &ClusterStatus) -> anyhow::Result<String> {
    let fingerprint = load_settings(&admin.config)?.policy.fingerprint;
    ensure!(
        status.fingerprint == Some(fingerprint),
        "this host's key and policy give {fingerprint}, which is not active: copy the cluster's key here, or \
         activate a changed policy with `shadowtee apply`"
    );
    let mut agents = status.agents.iter().map(|agent| &agent.heartbeat);
    if let Some(agent) = agents.find(|agent| agent.fingerprint != Some(fingerprint)) {
        bail!(
            "agent {} has another fingerprint: give it the cluster's key and restart it",
            agent.name
        );
    }
    Ok(format!("this host and {} agents have {fingerprint}", status.agents.len()))
}

async fn check_log(log: &LogClient, status: &ClusterStatus) -> anyhow::Result<[Check; 3]> {
    let ledger = log.get_ledger().await?.cluster;
    let closed = status.shards.iter().flatten().map(|shard| shard.closed).min().unwrap_or_default();
    Ok([
        check_clocks(log.get_cluster_time().await?, &ledger),
        check_routes(&ledger),
        check_propagation(log, closed).await?,
    ])
}

fn check_clocks(cluster_time: Timestamp, ledger: &ClusterLedger) -> Check {
    let wall_time = Timestamp::from(SystemTime::now());
    let offset = wall_time.max(cluster_time).duration_since(wall_time.min(cluster_time));
    let (outcome, detail) = match ledger.dropped.get(DropReason::ClockUnsynced) {
        0 if offset <= MAX_WALL_CLOCK_OFFSET => {
            (Outcome::Ok, format!("this host is within {offset:.1?} of cluster time"))
        }
        0 => (
            Outcome::Warning,
            format!(
                "this host is {offset:.1?} from cluster time. Order is unaffected, but --from and --to are cluster time: run NTP"
            ),
        ),
        count => (
            Outcome::Warning,
            format!(
                "{count} requests were dropped as clock_unsynced: `shadowtee ledger --by-tee` names the hosts. Check \
                 their round trip to the log, or raise storage.max_clock_error"
            ),
        ),
    };
    Check::new("clocks", outcome, detail)
}

fn check_routes(ledger: &ClusterLedger) -> Check {
    match ledger.dropped.get(DropReason::UndeclaredRoute) {
        0 => Check::new(
            "routes",
            Outcome::Ok,
            format!("none of {} copied requests had an undeclared route", ledger.copied),
        ),
        count => Check::new(
            "routes",
            Outcome::Warning,
            format!(
                "{count} requests were dropped as undeclared_route: add their routes to the policy or to capture.exclude_routes"
            ),
        ),
    }
}

/// Counts the recent outbound calls that carried a request's context.
async fn check_propagation(log: &LogClient, closed: Timestamp) -> anyhow::Result<Check> {
    let mut reader =
        log.create_merged_reader(TimeRange { after: closed - SAMPLE_WINDOW, through: closed });
    let (mut record_count, mut correlated_count, mut uncorrelated_count) = (0, 0, 0);
    while record_count < MAX_SAMPLE_COUNT
        && let Some(records) = reader.read_records().await?
    {
        record_count += records.len();
        for record in records {
            correlated_count += usize::from(matches!(record.header.kind, CaptureKind::Call { .. }));
            uncorrelated_count += usize::from(record.header.kind == CaptureKind::UncorrelatedCall);
        }
    }
    let (outcome, detail) = match (correlated_count, uncorrelated_count) {
        (0, 0) => (
            Outcome::Skipped,
            format!("no outbound call was recorded in the last {SAMPLE_WINDOW:?}"),
        ),
        (_, 0) => (
            Outcome::Ok,
            format!("all {correlated_count} sampled calls carry their request's baggage"),
        ),
        _ => (
            Outcome::Warning,
            format!(
                "{uncorrelated_count} of {} sampled calls lack their request's `baggage` header, so they may be \
                 ambiguous: enable W3C baggage propagation in the service, or list background calls in \
                 capture.context_free_routes",
                correlated_count + uncorrelated_count
            ),
        ),
    };
    Ok(Check::new("propagation", outcome, detail))
}
