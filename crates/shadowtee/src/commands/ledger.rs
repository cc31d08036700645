//! `shadowtee ledger`

use std::process::ExitCode;

use shadowtee_capture::DropCounts;
use shadowtee_log::{ClusterLedger, Ledger, RunLedger};
use shadowtee_logging::print_diagnostic;

use super::options::{Admin, ConfigOption};
use super::output::{print_json, print_table};

/// Shows what became of every copied request. Exits with 1 if the totals do not reconcile.
///
/// For the cluster, copied = saved + dropped + in flight. For each run, saved = compared + dropped +
/// pending. It reads the log, so it works while the controller is down.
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
    /// Prints the ledger as JSON, with every tee.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let ledger = Admin::connect(&arguments.config)?.log.get_ledger().await?;
    if arguments.json { print_json(&ledger) } else { print_ledger(&ledger, arguments.by_tee) }?;
    if ledger.cluster.is_balanced() && ledger.runs.values().all(RunLedger::is_balanced) {
        return Ok(ExitCode::SUCCESS);
    }
    print_diagnostic!("The totals do not reconcile.");
    Ok(ExitCode::FAILURE)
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
