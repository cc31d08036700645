//! Sums the shards' counters into the two ledgers.
//!
//! ```text
//! copied = saved + dropped before saving + in flight     (cluster)
//! saved  = compared + dropped after saving + pending     (each run)
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{
    DropCounts, DropReason, Fingerprint, IneligibleReason, ProducerId, RunId, Timestamp,
};

use crate::{
    DropScope, ProducerActivity, ProducerReport, ProducerStatus, RunStatus, ScopedDrops,
    ShardStatus, TimeRange,
};

/// How long an agent holds a copy before it sends it, at most.
const UNSENT_DURATION: Duration = Duration::from_millis(500);
/// A tee that was silent for this long before a run's start is taken to be gone, not cut off.
const MAX_CUT_OFF_DURATION: Duration = Duration::from_hours(1);

/// Both ledgers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// The sum over all producers.
    pub cluster: ClusterLedger,
    /// The likely number of requests for which `cluster` has the bound `gateway_lost`.
    pub gateway_lost_estimate: u64,
    /// Each producer's part of `cluster`, until about an hour after its exit.
    pub producers: BTreeMap<ProducerId, ProducerLedger>,
    /// Each run.
    pub runs: BTreeMap<RunId, RunLedger>,
}

/// What happened to copied requests before they were saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterLedger {
    /// Counted by the tees. For a lost producer it includes the unreported rest of its lease.
    pub copied: u64,
    /// Counted by the shards.
    pub saved: u64,
    /// Counted by the tees, the agents and the shards. `gateway_lost` is an upper bound.
    pub dropped: DropCounts,
    /// In a ring, in an agent's queue or on the way to a shard.
    pub in_flight: u64,
    /// Requests that were not eligible. They are outside the equation.
    pub ineligible: BTreeMap<IneligibleReason, u64>,
    /// Outbound calls. They are outside the equation.
    pub calls: CallLedger,
    /// The masker's drops of requests and calls, by `METHOD template`.
    pub masking_drops: BTreeMap<String, DropCounts>,
}

/// What happened to outbound calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallLedger {
    /// Counted by the tees, as of their latest reports.
    pub copied: u64,
    /// Counted by the shards.
    pub saved: u64,
    /// Counted by the tees, the agents and the shards.
    pub dropped: DropCounts,
}

/// One tee process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerLedger {
    /// The name of its agent.
    pub node_name: String,
    /// The name of its gateway or recorder.
    pub tee_name: String,
    /// Its agent's masking fingerprint.
    pub fingerprint: Option<Fingerprint>,
    /// Whether its counters can still change.
    pub state: ProducerState,
    /// Its terms.
    pub ledger: ClusterLedger,
    /// The likely number of requests for which `ledger` has the bound `gateway_lost`.
    pub gateway_lost_estimate: u64,
    /// Whether it is lost, has no successor, and would have exceeded its lease by now at its last
    /// request rate. If it was only cut off, `ledger` then lacks requests.
    pub is_past_lease: bool,
    /// Its requests until this time have reached every shard, or are counted as dropped.
    pub complete_through: Timestamp,
    /// When a shard last heard of it.
    pub last_seen: Timestamp,
    /// Its last rate of requests per second, or 0 once it has exited.
    pub request_rate: u64,
    /// When a later tee with the same agent and name first reported.
    pub replaced_at: Option<Timestamp>,
}

/// The sum of the finished producers that the shards no longer list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredProducers {
    /// Increases by 1 whenever producers are added.
    pub step: u64,
    /// The producers that this step added. A shard at the previous step still lists them.
    pub latest: BTreeSet<ProducerId>,
    /// The terms of all retired producers, over all shards.
    pub ledger: ClusterLedger,
}

/// The stage of a producer's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProducerState {
    /// At least one shard heard from it recently.
    Active,
    /// It exited, and its counters are exact and final.
    Finished,
    /// Every shard fenced it, and the rest of its lease is written off as `gateway_lost`.
    Lost,
}

/// What happened to the captures saved in a run's time range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunLedger {
    /// Counted by the shards.
    pub saved: u64,
    /// Committed by the workers.
    pub compared: u64,
    /// Committed by the workers, except `retention_expired`.
    pub dropped: DropCounts,
    /// Counted by the shards, after each partition's cursor.
    pub pending: u64,
}

impl Ledger {
    /// Returns the drops before saving, with the estimate of `gateway_lost` and not its bound.
    pub fn estimate_drops(&self) -> DropCounts {
        let mut drops = DropCounts::default();
        for (reason, count) in self.cluster.dropped.iter() {
            let is_bound = reason == DropReason::GatewayLost;
            drops.add(reason, if is_bound { self.gateway_lost_estimate } else { count });
        }
        drops
    }
}

impl ProducerLedger {
    /// Whether requests of `range` may be among those that it has not delivered.
    pub fn is_incomplete_in(&self, range: TimeRange) -> bool {
        let undelivered =
            TimeRange { after: self.complete_through, through: self.last_seen + UNSENT_DURATION };
        self.state != ProducerState::Finished && !undelivered.intersect(range).is_empty()
    }

    /// Estimates the requests of `range`, which must be closed, that the tee has served if it is
    /// only behind or cut off. No term of a run's ledger has them.
    pub fn estimate_unreported(&self, range: TimeRange) -> u64 {
        if self.last_seen + MAX_CUT_OFF_DURATION < range.after {
            return 0;
        }
        let through = self.replaced_at.unwrap_or(Timestamp::MAX);
        let silence =
            TimeRange { after: self.last_seen + UNSENT_DURATION, through }.intersect(range);
        let seconds = silence.through.duration_since(silence.after).as_secs_f64();
        let in_flight = if self.is_incomplete_in(range) { self.ledger.in_flight } else { 0 };
        in_flight + (self.request_rate as f64 * seconds) as u64
    }
}

impl ClusterLedger {
    /// Whether `copied = saved + dropped + in_flight`.
    pub fn is_balanced(&self) -> bool {
        self.copied == self.saved + self.dropped.total() + self.in_flight
    }

    /// Returns every drop except `gateway_lost`, which is derived and never counted.
    pub fn list_scoped_drops(&self) -> ScopedDrops {
        let mut request_drops = DropCounts::default();
        let counts = self.dropped.iter().filter(|&(reason, _)| reason != DropReason::GatewayLost);
        counts.for_each(|(reason, count)| request_drops.add(reason, count));
        let routes = self.masking_drops.clone().into_iter();
        let routes = routes.map(|(route, drops)| (DropScope::Route(route), drops));
        let totals =
            [(DropScope::Requests, request_drops), (DropScope::Calls, self.calls.dropped.clone())];
        routes.chain(totals).filter(|(_, drops)| drops.total() > 0).collect()
    }

    fn merge(&mut self, other: &Self) {
        self.copied += other.copied;
        self.saved += other.saved;
        self.dropped.merge(&other.dropped);
        self.in_flight += other.in_flight;
        for (&reason, count) in &other.ineligible {
            *self.ineligible.entry(reason).or_default() += count;
        }
        self.calls.copied += other.calls.copied;
        self.calls.saved += other.calls.saved;
        self.calls.dropped.merge(&other.calls.dropped);
        for (route, drops) in &other.masking_drops {
            self.masking_drops.entry(route.clone()).or_default().merge(drops);
        }
    }
}

impl RetiredProducers {
    /// Adds the producers that finished before `cutoff`. Returns `None` if there are none, or if
    /// `shards`, which must be all of them, are at different steps.
    pub(crate) fn build_next_step(shards: &[ShardStatus], cutoff: Timestamp) -> Option<Self> {
        let current = &shards.first()?.retired;
        if shards.iter().any(|status| status.retired.step != current.step) {
            return None;
        }
        let mut next = Self { step: current.step + 1, latest: BTreeSet::new(), ..current.clone() };
        for (id, producer) in sum_ledgers(shards).producers {
            let mut views = shards.iter().filter_map(|status| status.producers.get(&id));
            if producer.state == ProducerState::Finished
                && views.all(|view| view.last_seen < cutoff)
            {
                next.latest.insert(id);
                next.ledger.merge(&producer.ledger);
            }
        }
        (!next.latest.is_empty()).then_some(next)
    }
}

impl RunLedger {
    /// Whether `saved = compared + dropped + pending`.
    pub fn is_balanced(&self) -> bool {
        self.saved == self.compared + self.dropped.total() + self.pending
    }

    fn add(&mut self, status: &RunStatus) {
        self.saved += status.saved;
        self.compared += status.compared;
        self.dropped.merge(&status.dropped);
        self.pending += status.partitions.iter().map(|partition| partition.pending).sum::<u64>();
    }
}

/// Sums `shards`, which need not have been read at the same instant.
///
/// If a shard is missing, its captures appear as in flight and are absent from the runs.
pub fn sum_ledgers<'a>(shards: impl IntoIterator<Item = &'a ShardStatus>) -> Ledger {
    let mut ledger = Ledger::default();
    let mut views: BTreeMap<ProducerId, BTreeMap<usize, &ProducerStatus>> = BTreeMap::new();
    let mut silences = BTreeMap::<ProducerId, Silence>::new();
    let (mut shard_count, mut retired) = (0, &RetiredProducers::default());
    for status in shards {
        shard_count += 1;
        retired = std::cmp::max_by_key(retired, &status.retired, |retired| retired.step);
        for (&producer, view) in &status.producers {
            views.entry(producer).or_default().insert(status.shard.0.into(), view);
            let activity = status.activity.get(&producer).copied().unwrap_or_default();
            let duration =
                activity.replaced_at.unwrap_or(status.health.now).duration_since(view.last_seen);
            let silence = Silence { last_seen: view.last_seen, duration, activity };
            let latest = silences.entry(producer).or_insert(silence);
            *latest = std::cmp::max_by_key(*latest, silence, |silence| silence.last_seen);
        }
        for (&run, run_status) in &status.runs {
            ledger.runs.entry(run).or_default().add(run_status);
        }
    }
    ledger.cluster = retired.ledger.clone();
    views.retain(|producer, _| !retired.latest.contains(producer));
    for (producer, views) in views {
        let producer_ledger = sum_producer(&views, silences[&producer], shard_count);
        ledger.gateway_lost_estimate += producer_ledger.gateway_lost_estimate;
        ledger.cluster.merge(&producer_ledger.ledger);
        ledger.producers.insert(producer, producer_ledger);
    }
    ledger
}

/// The time from a producer's last append until its successor's first, or until now.
#[derive(Clone, Copy)]
struct Silence {
    last_seen: Timestamp,
    duration: Duration,
    activity: ProducerActivity,
}

/// Sums one producer. `views` is keyed by shard index and is not empty.
fn sum_producer(
    views: &BTreeMap<usize, &ProducerStatus>,
    Silence { last_seen, duration, activity }: Silence,
    shard_count: usize,
) -> ProducerLedger {
    let reports = views.values().map(|view| &view.report);
    let report = reports.max_by_key(|report| (report.is_final, report.version));
    let report = report.expect("views is not empty");
    let (mut gateway_lost_estimate, mut is_past_lease) = (0, false);
    let mut ledger = build_reported_terms(report, views);
    for view in views.values() {
        ledger.saved += view.inbound.saved;
        ledger.dropped.merge(&view.inbound.dropped);
        ledger.calls.saved += view.calls.saved;
        ledger.calls.dropped.merge(&view.calls.dropped);
    }
    let has_every_shard = shard_count >= report.enqueued.len();
    let state = if report.is_final {
        ProducerState::Finished
    } else if has_every_shard && views.values().all(|view| view.is_fenced) {
        let leased_count = ledger.copied.saturating_sub(report.dropped.get(DropReason::NoLease));
        let mut unreported_count = report.lease_limit.saturating_sub(leased_count);
        // A host that was cut off has renewed its lease without the log.
        let possible_count = activity.estimate_requests(duration);
        match activity.replaced_at {
            Some(_) => unreported_count = unreported_count.max(possible_count),
            None => is_past_lease = possible_count > unreported_count,
        }
        gateway_lost_estimate =
            ledger.in_flight + activity.estimate_requests(UNSENT_DURATION).min(unreported_count);
        ledger.copied += unreported_count;
        let lost_count = unreported_count + std::mem::take(&mut ledger.in_flight);
        ledger.dropped.add(DropReason::GatewayLost, lost_count);
        let is_exact = report.is_from_exit() && lost_count == 0;
        if is_exact { ProducerState::Finished } else { ProducerState::Lost }
    } else {
        ProducerState::Active
    };
    ProducerLedger {
        node_name: report.node_name.clone(),
        tee_name: report.tee_name.clone(),
        fingerprint: report.fingerprint,
        state,
        ledger,
        gateway_lost_estimate,
        is_past_lease,
        complete_through: views
            .values()
            .map(|view| view.complete_through)
            .min()
            .unwrap_or_default(),
        last_seen,
        request_rate: if state == ProducerState::Finished { 0 } else { activity.request_rate },
        replaced_at: activity.replaced_at,
    }
}

/// Returns the terms that the tee and the agent counted.
///
/// A shard can be behind the report or ahead of it. The agent's sequence numbers give the
/// distance: requests that a shard lacks are in flight, and requests that it received after the
/// report were either in the tee at the time or copied since.
fn build_reported_terms(
    report: &ProducerReport,
    views: &BTreeMap<usize, &ProducerStatus>,
) -> ClusterLedger {
    let (mut queued_count, mut newer_count) = (0, 0);
    for (shard_index, &enqueued) in report.enqueued.iter().enumerate() {
        let received = views.get(&shard_index).map_or(0, |view| view.inbound_sequence);
        queued_count += enqueued.saturating_sub(received);
        newer_count += received.saturating_sub(enqueued);
    }
    ClusterLedger {
        copied: report.copied + newer_count.saturating_sub(report.in_tee),
        saved: 0,
        dropped: report.dropped.clone(),
        in_flight: queued_count + report.in_tee.saturating_sub(newer_count),
        ineligible: report.ineligible.clone(),
        calls: CallLedger {
            copied: report.calls_copied,
            saved: 0,
            dropped: report.calls_dropped.clone(),
        },
        masking_drops: report.masking_drops.clone(),
    }
}
