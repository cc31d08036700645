//! `shadowtee ledger`

use std::process::ExitCode;

use shadowtee_capture::{DropCounts, DropReason};
use shadowtee_controller::check_duplicate_shards;
use shadowtee_log::{ClusterLedger, Ledger, ProducerState, RunLedger, sum_ledgers};
use shadowtee_logging::print_diagnostic;
use shadowtee_tee::{CounterFile, CounterRecord};

use super::options::{Admin, ConfigOption};
use super::output::{print_json, print_table};

/// Shows what became of every copied request. Exits with 1 if the totals do not reconcile or may lack requests,
/// or if the log has lost saved captures.
///
/// For the cluster, copied = saved + dropped + in flight. For each run, saved = compared + dropped +
/// pending. It reads the log, so it works while the controller is down. While a shard is down, it shows the
/// other shards' terms, except with --json, and exits with 2.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  shadowtee ledger --by-tee\n  shadowtee ledger --json | jq .cluster.dropped"
)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Also shows a row for each tee.
    #[arg(long)]
    by_tee: bool,
    /// Assumes that each lost tee stopped serving when it fell silent, and was not only cut off.
    #[arg(long)]
    accept_lost_tees: bool,
    /// Accepts that the log has lost saved captures, as after the restore of a backup.
    #[arg(long)]
    accept_lost_captures: bool,
    /// Prints the ledger as JSON, with every tee.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Admin { config, log, transport, .. } = Admin::connect(&arguments.config)?;
    // Read first, so that the ledger is the newer of the two.
    let sockets = config.agents.keys().map(|name| config.get_agent_socket(name));
    let local_tees: Vec<_> =
        sockets.flat_map(|socket| CounterFile::list(&socket)).map(|file| file.record).collect();
    let (mut statuses, mut shard_errors) = (Vec::new(), Vec::new());
    let results = log.read_shard_statuses().await;
    // A program that reads the JSON would take partial totals for whole ones.
    let may_be_partial = !arguments.json && results.iter().any(Result::is_ok);
    for (index, result) in results.into_iter().enumerate() {
        match result {
            Ok(status) => statuses.push(status),
            Err(error) if may_be_partial => shard_errors.push(format!(
                "the totals lack shard {index}, whose requests count as in flight and in no run: {:#}",
                anyhow::Error::from(error)
            )),
            Err(error) => return Err(error.into()),
        }
    }
    check_duplicate_shards(&transport, &config, &statuses).await?;
    let ledger = sum_ledgers(&statuses);
    if arguments.json { print_json(&ledger) } else { print_ledger(&ledger, arguments.by_tee) }?;
    anyhow::ensure!(shard_errors.is_empty(), "{}", shard_errors.join("\n"));
    let mut failures: Vec<_> =
        local_tees.iter().filter_map(|tee| describe_uncounted_requests(tee, &ledger)).collect();
    let lost_tees = ledger.producers.values().filter(|producer| producer.is_past_lease);
    failures.extend(lost_tees.filter(|_| !arguments.accept_lost_tees).map(|producer| {
        format!(
            "The totals may lack requests: tee {} of agent {} has been silent for longer than its \
             lease covers. Start that agent, or pass --accept-lost-tees if its host is gone.",
            producer.tee_name, producer.node_name
        )
    }));
    let lost_count = ledger.cluster.dropped.get(DropReason::LogLost);
    if lost_count > 0 && !arguments.accept_lost_captures {
        failures.push(format!(
            "The log has lost {lost_count} saved captures. If a restore or --trust-disk explains that, \
             pass --accept-lost-captures."
        ));
    }
    if !ledger.cluster.is_balanced() || !ledger.runs.values().all(RunLedger::is_balanced) {
        failures.push("The totals do not reconcile.".into());
    }
    failures.iter().for_each(|failure| print_diagnostic!("{failure}"));
    Ok(if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Compares a tee of this host with the ledger, unless its agent is still reporting it.
fn describe_uncounted_requests(tee: &CounterRecord, ledger: &Ledger) -> Option<String> {
    let counted = match ledger.producers.get(&tee.producer) {
        Some(producer) if producer.state == ProducerState::Active => return None,
        producer => producer.map_or(0, |producer| producer.ledger.copied),
    };
    let count = tee.counters.inbound.copied.checked_sub(counted).filter(|&count| count > 0)?;
    Some(format!("The totals lack {count} requests of tee {}. Start its agent.", tee.name))
}

fn print_ledger(ledger: &Ledger, shows_tees: bool) -> anyhow::Result<()> {
    let build_row = |name: String, terms: &ClusterLedger| {
        [
            name,
            terms.copied.to_string(),
            terms.saved.to_string(),
            terms.in_flight.to_string(),
            describe_drops(&terms.dropped),
        ]
    };
    let tee_rows = ledger.producers.values().filter(|_| shows_tees).map(|producer| {
        build_row(
            format!("{} on {} ({:?})", producer.tee_name, producer.node_name, producer.state),
            &producer.ledger,
        )
    });
    let rows = [build_row("cluster".into(), &ledger.cluster)].into_iter().chain(tee_rows);
    print_table(["Requests", "Copied", "Saved", "In flight", "Dropped"], rows)?;
    let lost_rows = ledger.producers.values().filter(|it| it.state == ProducerState::Lost);
    let lost_rows = lost_rows.map(|producer| {
        [
            format!("{} on {}", producer.tee_name, producer.node_name),
            producer.gateway_lost_estimate.to_string(),
            producer.ledger.dropped.get(DropReason::GatewayLost).to_string(),
        ]
    });
    print_table(["Lost tee", "Estimated loss", "Bound, as gateway_lost"], lost_rows)?;
    let run_rows = ledger.runs.iter().map(|(id, run)| {
        [
            id.to_string(),
            run.saved.to_string(),
            run.compared.to_string(),
            run.pending.to_string(),
            describe_drops(&run.dropped),
        ]
    });
    print_table(["Run", "Saved", "Compared", "Pending", "Dropped"], run_rows)?;

    let ClusterLedger { calls, ineligible, masking_drops, .. } = &ledger.cluster;
    let call_row = [
        "cluster".into(),
        calls.copied.to_string(),
        calls.saved.to_string(),
        describe_drops(&calls.dropped),
    ];
    print_table(["Outbound calls", "Copied", "Saved", "Dropped"], [call_row])?;
    print_table(
        ["Not eligible", "Requests"],
        ineligible.iter().map(|(reason, count)| [reason.to_string(), count.to_string()]),
    )?;
    print_table(
        ["Route", "Dropped by the agent"],
        masking_drops.iter().map(|(route, drops)| [route.clone(), describe_drops(drops)]),
    )
}

fn describe_drops(drops: &DropCounts) -> String {
    let lines: Vec<_> = drops
        .iter()
        .map(|(reason, count)| format!("{count} {reason}: {}", reason.description()))
        .collect();
    if lines.is_empty() { "0".into() } else { lines.join("\n") }
}
