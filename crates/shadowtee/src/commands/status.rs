//! `shadowtee status`

use std::process::ExitCode;

use bytesize::ByteSize;
use shadowtee_cluster::{ClusterStatus, Run};

use super::options::{Admin, ConfigOption};
use super::output::{print_json, print_table};
use super::replicas::print_replicas;
use super::run::{print_progress, print_runs};

const MAX_FIELD_ROW_COUNT: usize = 20;

/// Shows the health of every node. Exits with 1 if there is a problem.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  shadowtee status\n  shadowtee status --json | jq .problems")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigOption,
    /// Prints the status as JSON.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let controller = Admin::connect(&arguments.config)?.controller;
    let status = controller.get_status().await?;
    if arguments.json {
        print_json(&status)?;
    } else {
        let mut runs = controller.list_runs().await?;
        runs.retain(Run::is_running);
        print_status(&status, &runs)?;
    }
    Ok(if status.problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn print_status(status: &ClusterStatus, runs: &[Run]) -> anyhow::Result<()> {
    let describe_fingerprint =
        |fingerprint: Option<_>| fingerprint.as_ref().map_or("none".into(), ToString::to_string);
    let describe_liveness = |is_alive| if is_alive { "up" } else { "silent" }.to_owned();
    print_table(
        ["Controller", "Settings", "Fingerprint", "Copying"],
        [[
            status.controller.clone(),
            status.settings_version.to_string(),
            describe_fingerprint(status.fingerprint),
            if status.is_capture_enabled { "on" } else { "off" }.into(),
        ]],
    )?;
    print_replicas(&status.controllers)?;
    let shard_rows = status.shards.iter().enumerate().map(|(index, shard)| match shard {
        Some(health) => [
            index.to_string(),
            health.leader.clone(),
            health.closed.to_string(),
            ByteSize(health.stored_bytes).to_string(),
        ],
        None => [index.to_string(), "none".into(), String::new(), String::new()],
    });
    print_table(["Shard", "Leader", "Closed through", "Size"], shard_rows)?;
    print_replicas(&status.log_nodes)?;
    let agent_rows = status.agents.iter().map(|agent| {
        let heartbeat = &agent.heartbeat;
        [
            heartbeat.name.clone(),
            describe_liveness(agent.is_alive),
            heartbeat.tee_count.to_string(),
            describe_fingerprint(heartbeat.fingerprint),
        ]
    });
    print_table(["Agent", "State", "Tees", "Fingerprint"], agent_rows)?;
    let worker_rows = status.workers.iter().map(|worker| {
        let partitions: Vec<_> =
            worker.heartbeat.partitions.iter().map(ToString::to_string).collect();
        [
            worker.heartbeat.worker.name.clone(),
            describe_liveness(worker.is_alive),
            partitions.join("\n"),
        ]
    });
    print_table(["Worker", "State", "Partitions"], worker_rows)?;
    print_runs(runs)?;
    print_progress(&status.runs)?;
    let drop_rows = status.masking_drops.iter().flat_map(|(route, drops)| {
        drops.iter().map(|(reason, count)| [route.clone(), reason.to_string(), count.to_string()])
    });
    print_table(["Route", "Dropped by the agent", "Captures"], drop_rows)?;
    let fields = &status.unclassified_fields;
    let omitted_count = fields.len().saturating_sub(MAX_FIELD_ROW_COUNT);
    let note = (omitted_count > 0).then(|| format!("{omitted_count} more: use --json"));
    let field_rows = fields.iter().take(MAX_FIELD_ROW_COUNT).cloned().chain(note);
    print_table(["Unclassified fields, which are masked"], field_rows.map(|field| [field]))?;
    print_table(["Problems"], status.problems.iter().map(|problem| [problem.clone()]))
}
