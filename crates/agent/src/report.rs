//! The agent's counters for one producer, and the reports and leases that are built from them.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropCounts, DropReason, MonotonicTime, ProducerId, ShardMap, Timestamp};
use shadowtee_log::{ClockEstimate, MIN_LEASE_SIZE, ProducerReport, SessionGap};
use shadowtee_tee::{Cursor, TeeCounters};

use crate::encoder::EncodeError;
use crate::routing::Routing;

const MAX_ROUTE_COUNT: usize = 64;
const MAX_ROUTE_BYTES: usize = 200;
const OTHER_ROUTES: &str = "(other)";
/// Changed counters are reported with the first flush after this long, and drops with the next one.
const REPORT_INTERVAL: Duration = Duration::from_millis(900);
/// A lease covers this long at the current rate. It bounds `gateway_lost`, and how long a tee keeps
/// copying without its agent.
const LEASE_DURATION: Duration = Duration::from_secs(20);
/// A rate is measured over at least this long.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(100);

/// What it takes to count a capture as dropped, even after a restart.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PendingCapture {
    pub is_inbound: bool,
    /// `None` for a call, and for a request that is a session of its own.
    pub gap: Option<SessionGap>,
    pub timestamp: Timestamp,
}

/// What the agent commits together with a producer's queues.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Accounts {
    /// Every capture before this position is queued, deferred or counted below.
    pub cursor: Cursor,
    /// Every request that the tee dropped before this position has a queued gap or is counted below.
    pub dropped_position: u64,
    /// The drops for which no gap was queued, by shard index.
    pub untraced_drop_counts: BTreeMap<usize, u64>,
    /// The captures before `cursor` that are with the thread for large ones, oldest first.
    pub deferred: VecDeque<PendingCapture>,
    /// The estimate that stamps this producer's captures, and the latest time that it has stamped.
    clock: Option<ClockEstimate>,
    latest_stamped_at: u64,
    inbound_dropped: DropCounts,
    calls_dropped: DropCounts,
    masking_drops: BTreeMap<String, DropCounts>,
    /// The version and the lease of the last report. Neither may ever decrease.
    report_version: u64,
    lease_limit: u64,
    /// The highest timeline in a reply of the log.
    pub known_timeline: Option<u64>,
    /// How often the log was replaced while the tee was running.
    reset_count: u64,
    /// The tee's counters at the last reset, less the copies that were in the tee.
    baseline: ProducerReport,
    /// An outbox of version 1 ends before this field.
    pub routing: Routing,
}

impl Accounts {
    /// Starts the accounts of a new producer, for a log that knows nothing of the earlier copies.
    pub fn reset(&mut self, tee: TeeCounters, shard_map: ShardMap) {
        let TeeCounters { inbound, calls } = tee;
        let baseline = ProducerReport {
            copied: inbound.read + inbound.dropped.total(),
            dropped: inbound.dropped,
            ineligible: inbound.ineligible,
            calls_copied: calls.read + calls.dropped.total(),
            calls_dropped: calls.dropped,
            ..ProducerReport::default()
        };
        let Self { cursor, dropped_position, reset_count, .. } = *self;
        *self = Self {
            cursor,
            dropped_position,
            reset_count: reset_count + 1,
            baseline,
            routing: Routing::new(shard_map.into()),
            ..Self::default()
        };
    }

    pub fn was_reset(&self) -> bool {
        self.reset_count > 0
    }

    /// Returns the identity under which the log knows `tee`.
    pub fn get_producer_id(&self, tee: ProducerId) -> ProducerId {
        ProducerId((u64::from_be_bytes(tee.0) ^ self.reset_count).to_be_bytes())
    }

    /// Returns the lease in the tee's counters, once the log knows the producer.
    ///
    /// A renewal applies before it is committed, so that an outage of the log stops no copying. No
    /// record reaches a shard before the report whose lease covers it.
    pub fn get_tee_lease_limit(&self) -> Option<u64> {
        let baseline_count = self.baseline.copied - self.baseline.dropped.get(DropReason::NoLease);
        self.known_timeline.map(|_| baseline_count + self.lease_limit)
    }

    /// Returns the clock for the next captures, given the host's newest `estimate`.
    pub fn update_clock(&mut self, estimate: ClockEstimate) -> ClockEstimate {
        *self.clock.insert(estimate.slew_from(self.clock, MonotonicTime(self.latest_stamped_at)))
    }

    pub fn record_stamp(&mut self, time: MonotonicTime) {
        self.latest_stamped_at = self.latest_stamped_at.max(time.0);
    }

    /// Counts requests that were settled by a shard which a restore has removed.
    pub fn count_lost_requests(&mut self, request_count: u64) {
        self.inbound_dropped.add(DropReason::LogLost, request_count);
    }

    pub fn count_drop(&mut self, is_inbound: bool, error: EncodeError) {
        let drops = if is_inbound { &mut self.inbound_dropped } else { &mut self.calls_dropped };
        drops.add(error.reason, 1);
        if let Some(mut route) = error.route {
            let has_room = self.masking_drops.len() < MAX_ROUTE_COUNT;
            if route.len() > MAX_ROUTE_BYTES
                || !(has_room || self.masking_drops.contains_key(&route))
            {
                route = OTHER_ROUTES.into();
            }
            self.masking_drops.entry(route).or_default().add(error.reason, 1);
        }
    }

    /// Returns the terms of a report that the tee and the agent count.
    pub fn build_counters(&self, tee: TeeCounters) -> ProducerReport {
        let TeeCounters { mut inbound, mut calls } = tee;
        let in_tee = inbound.copied.saturating_sub(inbound.read + inbound.dropped.total())
            + self.deferred.iter().filter(|capture| capture.is_inbound).count() as u64;
        inbound.dropped = inbound.dropped.subtract(&self.baseline.dropped);
        calls.dropped = calls.dropped.subtract(&self.baseline.calls_dropped);
        inbound.ineligible.retain(|reason, count| {
            *count = count.saturating_sub(*self.baseline.ineligible.get(reason).unwrap_or(&0));
            *count > 0
        });
        inbound.dropped.merge(&self.inbound_dropped);
        calls.dropped.merge(&self.calls_dropped);
        ProducerReport {
            version: self.report_version,
            lease_limit: self.lease_limit,
            copied: inbound.copied.saturating_sub(self.baseline.copied),
            dropped: inbound.dropped,
            in_tee,
            ineligible: inbound.ineligible,
            calls_copied: calls.copied.saturating_sub(self.baseline.calls_copied),
            calls_dropped: calls.dropped,
            masking_drops: self.masking_drops.clone(),
            ..ProducerReport::default()
        }
    }
}

/// What the agent is about to do. Periodic reports wait for a flush, and so cost no extra append.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Poll,
    Flush,
    Shutdown,
}

/// Decides when a producer reports, and how large a lease it requests.
pub(crate) struct Reporter {
    /// Version 0 until the first report of this process.
    latest: ProducerReport,
    latest_at: Instant,
    lease_size: u64,
    /// Unchanged counters are reported this often, so that the producer is not fenced.
    heartbeat_interval: Duration,
}

impl Reporter {
    pub fn new(now: Instant, heartbeat_interval: Duration) -> Self {
        let latest = ProducerReport::default();
        Self { latest, latest_at: now, lease_size: MIN_LEASE_SIZE, heartbeat_interval }
    }

    /// Makes the next report a first one.
    pub fn reset(&mut self) {
        self.latest = ProducerReport::default();
    }

    pub fn latest(&self) -> &ProducerReport {
        &self.latest
    }

    /// Whether the latest report has every drop of `current`.
    pub fn has_drops(&self, current: &ProducerReport) -> bool {
        current.dropped == self.latest.dropped && current.calls_dropped == self.latest.calls_dropped
    }

    /// Makes `current` the latest report if one is due, and returns whether it did. `accounts` must
    /// then be committed before the report is sent.
    pub fn update(
        &mut self,
        mut current: ProducerReport,
        accounts: &mut Accounts,
        now: Instant,
        occasion: Occasion,
    ) -> bool {
        let elapsed = now.duration_since(self.latest_at);
        let leased_count = current.copied - current.dropped.get(DropReason::NoLease);
        let is_lease_low = leased_count + self.lease_size / 2 > accounts.lease_limit;
        let is_flush = occasion != Occasion::Poll;
        let is_change_due = occasion == Occasion::Shutdown
            || current.is_final
            || (is_flush && (elapsed >= REPORT_INTERVAL || !self.has_drops(&current)));
        let is_first = self.latest.version == 0;
        let is_due = is_first
            || is_lease_low
            || (is_flush && elapsed >= self.heartbeat_interval)
            || (is_change_due && current != self.latest);
        if !is_due {
            return false;
        }
        if !is_first {
            let new_count = current.copied.saturating_sub(self.latest.copied) as f64;
            let rate = new_count / elapsed.max(MIN_RATE_INTERVAL).as_secs_f64();
            self.lease_size = MIN_LEASE_SIZE.max((rate * LEASE_DURATION.as_secs_f64()) as u64);
        }
        accounts.report_version += 1;
        accounts.lease_limit = accounts.lease_limit.max(leased_count + self.lease_size);
        (current.version, current.lease_limit) = (accounts.report_version, accounts.lease_limit);
        (self.latest, self.latest_at) = (current, now);
        true
    }
}
