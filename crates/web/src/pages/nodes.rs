//! Node health and fingerprints.

use std::sync::Arc;

use axum::extract::State;
use bytesize::ByteSize;
use maud::{Markup, html};
use shadowtee_capture::Fingerprint;
use shadowtee_cluster::ReplicaListing;

use crate::Backend;
use crate::error::PageError;
use crate::layout::{Page, render_table};

pub async fn show_nodes(State(backend): State<Arc<Backend>>) -> Result<Page, PageError> {
    let status = backend.controller.get_status().await?;
    let render_fingerprint = |fingerprint: Option<Fingerprint>| {
        html! { code.problem[fingerprint != status.fingerprint] { @if let Some(fingerprint) = fingerprint { (fingerprint) } @else { "none" } } }
    };
    let shard_rows = status.shards.iter().enumerate().map(|(index, shard)| {
        html! {
            td { (index) }
            @if let Some(health) = shard {
                td { (health.leader) }
                td { (health.closed) }
                td.figure { (ByteSize(health.stored_bytes)) }
            } @else {
                td.problem colspan="3" { "no leader" }
            }
        }
    });
    let agent_rows = status.agents.iter().map(|agent| {
        let heartbeat = &agent.heartbeat;
        html! { td { (heartbeat.name) } (render_liveness(agent.is_alive)) td { (heartbeat.tee_count) } td { (render_fingerprint(heartbeat.fingerprint)) } }
    });
    let worker_rows = status.workers.iter().map(|worker| {
        html! {
            td { (worker.heartbeat.worker.name) }
            (render_liveness(worker.is_alive))
            td { @for partition in &worker.heartbeat.partitions { div { (partition) } } }
        }
    });
    let content = html! {
        p.muted {
            "Leader " (status.controller) " · settings version " (status.settings_version)
            " · copying is " @if status.is_capture_enabled { "on" } @else { "off" }
            " · fingerprint " (render_fingerprint(status.fingerprint))
        }
        @if status.problems.is_empty() { section.gate.passed { h2 { "Healthy" } } }
        (render_problems(&status.problems))
        h2 { "Log shards" }
        (render_table(&["shard", "leader", "closed through", "size"], shard_rows, "None."))
        h2 { "Log replicas" }
        (render_replicas(&status.log_nodes))
        h2 { "Controllers" }
        (render_replicas(&status.controllers))
        h2 { "Agents" }
        (render_table(&["agent", "state", "tees", "fingerprint"], agent_rows, "No agent has reported."))
        h2 { "Workers" }
        (render_table(&["worker", "state", "partitions"], worker_rows, "No worker has reported."))
    };
    Ok(Page::new("Nodes", content).with_refresh(true))
}

/// Renders nothing if there is no problem.
pub fn render_problems(problems: &[String]) -> Markup {
    html! {
        @if !problems.is_empty() {
            section.gate { h2 { "Problems" } ul { @for problem in problems { li { (problem) } } } }
        }
    }
}

fn render_liveness(is_alive: bool) -> Markup {
    html! { @if is_alive { td { "up" } } @else { td.problem { "silent" } } }
}

fn render_replicas(listing: &ReplicaListing) -> Markup {
    let rows = listing.list_replicas().into_iter().map(|replica| {
        html! {
            td { (replica.status.group) }
            td { (replica.node_name) }
            td { (replica.describe_state()) }
            td.figure { (replica.status.applied_end_index) }
            td.figure { (replica.status.missing_entry_count) }
        }
    });
    let silent_rows = listing.unreachable.iter().map(|(name, error)| {
        html! { td {} td { (name) } td.problem colspan="3" title=(error) { "does not answer" } }
    });
    let rows = silent_rows.chain(rows);
    render_table(&["group", "node", "state", "applied", "to backfill"], rows, "No node answers.")
}
