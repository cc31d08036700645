//! Prometheus metrics and health endpoints. They contain counts and names, and no captured value.
//!
//! Each scrape reads the same replicated counters as `shadowtee ledger`, so the two agree, and a
//! restart resets nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus::TextEncoder;
use prometheus::proto::{Counter, Gauge, LabelPair, Metric, MetricFamily, MetricType};
use shadowtee_capture::{DropCounts, DropReason};
use shadowtee_cluster::{ClusterStatus, RunProgress, RunReport};
use shadowtee_log::ClusterLedger;
use shadowtee_verdict::Side;

use crate::Backend;

pub fn build_router() -> Router<Arc<Backend>> {
    Router::new()
        .route("/metrics", get(get_metrics))
        .route("/livez", get(async || "ok\n"))
        .route("/healthz", get(get_health))
}

/// Answers 200 if `shadowtee status` would find no problem.
async fn get_health(State(backend): State<Arc<Backend>>) -> (StatusCode, String) {
    match backend.controller.get_status().await.map(|status| status.problems) {
        Ok(problems) if problems.is_empty() => (StatusCode::OK, "ok\n".into()),
        Ok(problems) => {
            // Further lines are a service's output, which needs a token.
            let lines = problems.iter().filter_map(|problem| problem.lines().next());
            (StatusCode::SERVICE_UNAVAILABLE, lines.flat_map(|line| [line, "\n"]).collect())
        }
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")),
    }
}

/// A source that does not answer is left out and flagged, so that the others still show.
async fn get_metrics(State(backend): State<Arc<Backend>>) -> impl IntoResponse {
    let (status, ledger, runs) = tokio::join!(
        backend.controller.get_status(),
        backend.log.get_ledger(),
        backend.controller.list_runs()
    );
    let mut metrics = Metrics::default();
    for (source, is_up) in [("controller", status.is_ok()), ("log", ledger.is_ok())] {
        metrics.add(
            "source_up",
            "Whether the source answered this scrape.",
            &[("source", source)],
            is_up,
        );
    }
    if let Ok(status) = &status {
        metrics.add_status(status);
    }
    if let Ok(ledger) = &ledger {
        metrics.add_ledger(&ledger.cluster);
        let runs = runs.unwrap_or_default();
        // The newest run stays visible after it has finished.
        for run in runs
            .iter()
            .filter(|run| run.is_running() || Some(run.id) == runs.last().map(|last| last.id))
        {
            if let Ok(results) = backend.controller.get_report(Some(run.id)).await {
                metrics.add_run(
                    &results,
                    ledger.runs.get(&run.id).is_none_or(|run| run.is_balanced()),
                );
            }
        }
    }
    let text = TextEncoder::new().encode_to_string(&metrics.0.into_values().collect::<Vec<_>>());
    (
        [(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)],
        text.expect("every family has a name and a sample"),
    )
}

#[derive(Default)]
struct Metrics(BTreeMap<&'static str, MetricFamily>);

impl Metrics {
    /// Adds a sample. A name that ends in `_total` is a counter, and any other is a gauge.
    fn add(
        &mut self,
        name: &'static str,
        help: &str,
        labels: &[(&str, &str)],
        value: impl Into<f64>,
    ) {
        let family = self.0.entry(name).or_default();
        family.set_name(format!("shadowtee_{name}"));
        family.set_help(help.into());
        let labels = labels.iter().map(|&(name, value)| {
            let mut label = LabelPair::default();
            label.set_name(name.into());
            label.set_value(value.into());
            label
        });
        let mut metric = Metric::from_label(labels.collect());
        if name.ends_with("_total") {
            let mut counter = Counter::default();
            counter.set_value(value.into());
            metric.set_counter(counter);
            family.set_field_type(MetricType::COUNTER);
        } else {
            let mut gauge = Gauge::default();
            gauge.set_value(value.into());
            metric.set_gauge(gauge);
            family.set_field_type(MetricType::GAUGE);
        }
        family.mut_metric().push(metric);
    }

    fn add_status(&mut self, status: &ClusterStatus) {
        self.add(
            "problems",
            "The number of problems that `shadowtee status` lists.",
            &[],
            status.problems.len() as f64,
        );
        self.add(
            "capture_enabled",
            "Whether the kill switch is off.",
            &[],
            status.is_capture_enabled,
        );
        let agents =
            status.agents.iter().map(|agent| ("agent", &agent.heartbeat.name, agent.is_alive));
        let workers = status
            .workers
            .iter()
            .map(|worker| ("worker", &worker.heartbeat.worker.name, worker.is_alive));
        let listings = [("controller", &status.controllers), ("log", &status.log_nodes)];
        let replica_nodes = listings.into_iter().flat_map(|(role, listing)| {
            listing.iter_nodes().map(move |(name, is_alive)| (role, name, is_alive))
        });
        for (role, name, is_alive) in agents.chain(workers).chain(replica_nodes) {
            self.add(
                "node_up",
                "Whether the node answers, or its heartbeat is recent.",
                &[("role", role), ("node", name)],
                is_alive,
            );
        }
        status.runs.iter().for_each(|progress| self.add_progress(progress));
        for agent in &status.agents {
            let is_active = agent.heartbeat.fingerprint == status.fingerprint;
            self.add(
                "agent_fingerprint_active",
                "Whether the log accepts the agent's key and policy.",
                &[("node", &agent.heartbeat.name)],
                is_active,
            );
        }
        for (index, health) in status.shards.iter().enumerate() {
            let shard = ("shard", &*index.to_string());
            self.add("shard_up", "Whether the shard has a leader.", &[shard], health.is_some());
            let Some(health) = health else { continue };
            self.add(
                "shard_stored_bytes",
                "The size of one replica.",
                &[shard],
                health.stored_bytes as f64,
            );
            self.add("shard_full", "Whether the shard lacks disk space.", &[shard], health.is_full);
            for replica in &health.replicas {
                let lag = replica.lag_entry_count.map_or(f64::INFINITY, |count| count as f64);
                self.add(
                    "replica_lag_entries",
                    "The entries that a replica lacks; +Inf if it does not answer.",
                    &[shard, ("node", &replica.node_name)],
                    lag,
                );
            }
        }
    }

    fn add_progress(&mut self, progress: &RunProgress) {
        let id = ("run", &*progress.run.to_string());
        if let Some(seconds) = progress.remaining_seconds {
            let help = "The estimated time until a run with an end has finished.";
            self.add("run_remaining_seconds", help, &[id], seconds as f64);
        }
        let Some(delay) = progress.verdict_delay else { return };
        for (quantile, seconds) in [("0.5", delay.p50_seconds), ("0.99", delay.p99_seconds)] {
            let help = "The time from a capture to its verdict, in the last minutes of a live run.";
            self.add("run_verdict_delay_seconds", help, &[id, ("quantile", quantile)], seconds);
        }
    }

    fn add_ledger(&mut self, ledger: &ClusterLedger) {
        self.add("requests_copied_total", "Eligible requests.", &[], ledger.copied as f64);
        self.add("requests_saved_total", "Requests saved in the log.", &[], ledger.saved as f64);
        self.add(
            "requests_in_flight",
            "Requests on their way to the log.",
            &[],
            ledger.in_flight as f64,
        );
        self.add(
            "ledger_balanced",
            "Whether the cluster's ledger reconciles.",
            &[],
            ledger.is_balanced(),
        );
        for (reason, count) in list_drops(&ledger.dropped, false) {
            self.add(
                "requests_dropped_total",
                "Requests dropped before saving.",
                &[("reason", reason)],
                count,
            );
        }
        for (reason, &count) in &ledger.ineligible {
            self.add(
                "requests_ineligible_total",
                "Requests that were not eligible.",
                &[("reason", reason.as_str())],
                count as f64,
            );
        }
        self.add(
            "calls_saved_total",
            "Outbound calls saved in the log.",
            &[],
            ledger.calls.saved as f64,
        );
        self.add(
            "calls_dropped_total",
            "Outbound calls dropped.",
            &[],
            ledger.calls.dropped.total() as f64,
        );
    }

    fn add_run(&mut self, results: &RunReport, is_balanced: bool) {
        let RunReport { run, ledger, summary, .. } = results;
        let id = ("run", &*run.id.to_string());
        self.add(
            "run_running",
            "Whether workers are replaying the run.",
            &[id, ("candidate", &run.spec.candidate.name)],
            run.is_running(),
        );
        self.add(
            "run_lag_seconds",
            "How far the run's cursor trails its range.",
            &[id],
            results.get_lag().as_secs_f64(),
        );
        self.add(
            "run_saved_total",
            "Requests saved in the run's range.",
            &[id],
            ledger.saved as f64,
        );
        self.add("run_compared_total", "Requests with a verdict.", &[id], ledger.compared as f64);
        self.add(
            "run_pending",
            "Saved requests that are not settled.",
            &[id],
            ledger.pending as f64,
        );
        self.add("run_ledger_balanced", "Whether the run's ledger reconciles.", &[id], is_balanced);
        for (reason, count) in list_drops(&ledger.dropped, true) {
            self.add(
                "run_dropped_total",
                "Requests dropped after saving.",
                &[id, ("reason", reason)],
                count,
            );
        }
        for (route, route_summary) in &summary.routes {
            for (verdict, count) in crate::charts::list_verdict_series(route_summary.verdicts) {
                self.add(
                    "run_verdicts_total",
                    "Verdicts.",
                    &[id, ("route", route), ("verdict", verdict)],
                    count as f64,
                );
            }
        }
        for side in Side::ALL {
            let refusals = summary.refusals.get(side).into_iter().flat_map(BTreeMap::values);
            let count: u64 = refusals.map(|refusal| refusal.occurrences.count).sum();
            self.add(
                "run_refusals_total",
                "Refused attempts to leave the sandbox.",
                &[id, ("side", side.as_str())],
                count as f64,
            );
        }
    }
}

/// Lists every reason of one stage, zeros included, so that `rate` sees a reason's first drop.
fn list_drops(
    drops: &DropCounts,
    is_after_saving: bool,
) -> impl Iterator<Item = (&'static str, f64)> {
    let reasons =
        DropReason::ALL.iter().filter(move |reason| reason.is_after_saving() == is_after_saving);
    reasons.map(|&reason| (reason.as_str(), drops.get(reason) as f64))
}
