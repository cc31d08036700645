//! A log node's cluster clock.

use std::mem::replace;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use parking_lot::Mutex;
use shadowtee_capture::{ShardId, Timestamp};
use shadowtee_rpc::{Client, Status};
use tokio::time::{Instant, sleep};

use super::shard::Shard;
use super::shard_set::ShardSet;
use crate::clock::read_monotonic_clock;
use crate::protocol::{self, TimeOffer, TimeSample};
use crate::{ClockEstimate, LogClient};

const SYNC_INTERVAL: Duration = Duration::from_millis(500);
const FIRST_SYNC_INTERVAL: Duration = Duration::from_millis(20);
const SYNC_TIMEOUT: Duration = Duration::from_millis(500);
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
/// A new timeline starts at least this long after the last tick that this node knows of.
const TIMELINE_MARGIN: Duration = Duration::from_secs(1);
const STALE_ERROR_NANOSECONDS: u64 = 10_000_000;
/// A shard's leader defines cluster time after this long without a reference. An election is shorter.
const FALLBACK_DELAY: Duration = Duration::from_secs(5);
/// The leader of shard 0 may only be cut off. This covers the drift between the two references until
/// the agents that reach both have noticed the second.
const FALLBACK_MARGIN: Duration = Duration::from_millis(3);
/// How long after its start a node without cluster time waits for an agent's offer.
const OFFER_TIMEOUT: Duration = Duration::from_secs(3);
/// An offer that is further ahead of the wall clocks could make retention purge the log.
const MAX_OFFER_LEAD: Duration = Duration::from_hours(1);

pub(super) struct NodeClock {
    /// Holds the estimate across restarts of the process within one boot.
    path: PathBuf,
    estimate: Mutex<Option<ClockEstimate>>,
    is_fallback: AtomicBool,
    offer: Mutex<Option<TimeOffer>>,
    started_at: Instant,
}

impl NodeClock {
    pub fn load(path: PathBuf) -> Self {
        let (estimate, started_at) = (Mutex::new(ClockEstimate::load(&path)), Instant::now());
        Self { estimate, path, is_fallback: false.into(), offer: Mutex::default(), started_at }
    }

    pub fn take_sample(&self) -> Result<TimeSample, Status> {
        let estimate = *self.estimate.lock();
        let sample = estimate.map(|estimate| estimate.take_sample(read_monotonic_clock()));
        sample.ok_or_else(|| Status::Unavailable("this log node has no cluster time yet".into()))
    }

    /// Returns a sample if this node defines cluster time in place of the leader of shard 0.
    pub fn take_fallback_sample(&self) -> Option<TimeSample> {
        self.take_sample().ok().filter(|_| self.is_fallback.load(Relaxed))
    }

    pub fn take_relayed_sample(&self) -> Result<TimeSample, Status> {
        let estimate = *self.estimate.lock();
        let sample =
            estimate.and_then(|estimate| estimate.take_relayed_sample(read_monotonic_clock()));
        sample.ok_or_else(|| Status::Unavailable("this log node reaches no reference".into()))
    }

    /// Keeps the most precise recent offer. Returns the monotonic clock while this node needs one.
    pub fn receive_offer(&self, offer: Option<TimeOffer>) -> Option<u64> {
        let now = read_monotonic_clock().0;
        if self.estimate.lock().is_some() {
            return None;
        }
        // An offer that was built for an earlier boot refers to another monotonic clock.
        let max_age = SYNC_TIMEOUT.as_nanos() as u64;
        let offer = offer.filter(|it| now.wrapping_sub(it.sample.monotonic_time) <= max_age);
        let mut best = self.offer.lock();
        // The lateness of a measurement costs 100 ppm of precision.
        *best = offer.into_iter().chain(*best).min_by_key(|offer| {
            i128::from(offer.sample.error) * 10_000 - i128::from(offer.measured_at.0)
        });
        Some(now)
    }

    /// Follows the reference, or defines cluster time while this node is the reference.
    pub async fn synchronize(
        self: Arc<Self>,
        shard_set: ShardSet,
        client: LogClient,
        peers: Vec<Client>,
    ) {
        let client = client.with_timeout(SYNC_TIMEOUT);
        let mut last_save: Option<(u64, Instant)> = None;
        let (mut is_reference, mut followed_at) = (false, Instant::now());
        loop {
            let previous = *self.estimate.lock();
            let mut shards = shard_set.list_shards();
            shards.retain(|shard| shard.is_active());
            let find_led_shard =
                || shards.iter().find(|it| it.check_leader().is_ok()).map(|it| it.id);
            let mut measured = None;
            if find_led_shard() != Some(ShardId(0)) {
                tokio::select! {
                    result = follow_reference(&client, previous, find_led_shard()) => measured = result,
                    () = shards[0].wait_for_leadership() => {}
                }
            }
            let led_shard = find_led_shard();
            if measured.is_some() || led_shard.is_none_or(|shard| shard == ShardId(0)) {
                followed_at = Instant::now();
            }
            let is_fallback = led_shard.is_some_and(|shard| {
                followed_at.elapsed() >= FALLBACK_DELAY + SYNC_INTERVAL * u32::from(shard.0.min(4))
            });
            let was_reference =
                replace(&mut is_reference, is_fallback || led_shard == Some(ShardId(0)));
            let mut estimate = match is_reference {
                true => self.define_time(previous, was_reference, &shards, &peers).await,
                false => measured.or(previous),
            };
            if is_fallback && !was_reference {
                tracing::warn!("no lower shard has a leader that answers; defining cluster time");
                estimate = estimate.map(|it| it.add_handover_margin(FALLBACK_MARGIN));
            }
            *self.estimate.lock() = estimate;
            self.is_fallback.store(is_fallback, Relaxed);
            let Some(estimate) = estimate else {
                sleep(FIRST_SYNC_INTERVAL).await;
                continue;
            };
            if last_save.is_none_or(|(timeline, saved_at)| {
                timeline != estimate.timeline() || saved_at.elapsed() >= SAVE_INTERVAL
            }) {
                last_save = Some((estimate.timeline(), Instant::now()));
                estimate.save(&self.path).await;
            }
            sleep(SYNC_INTERVAL).await;
        }
    }

    /// Continues the newest timeline that this node, a peer or an agent has a precise clock for, or
    /// starts one. Returns `None` while an agent's offer may still come.
    async fn define_time(
        &self,
        previous: Option<ClockEstimate>,
        was_reference: bool,
        shards: &[Arc<Shard>],
        peers: &[Client],
    ) -> Option<ClockEstimate> {
        let samples = join_all(peers.iter().map(|peer| async move {
            let sent_at = read_monotonic_clock();
            let sample = peer.call(protocol::GET_TIME, &(), SYNC_TIMEOUT).await.ok()?;
            Some((sample, sent_at, read_monotonic_clock()))
        }));
        let mut samples: Vec<_> = samples.await.into_iter().flatten().collect();
        // An estimate from before a long downtime must not displace a fresh one.
        let own = previous.map(|estimate| estimate.take_sample(read_monotonic_clock()));
        samples.retain(|(sample, ..)| {
            own.is_none_or(|own| {
                let has_missed_handover =
                    !was_reference && own.handover.time < sample.handover.time;
                own.timeline < sample.timeline
                    || own.error > sample.error + STALE_ERROR_NANOSECONDS
                    || has_missed_handover
            })
        });
        samples.sort_by_key(|(sample, ..)| sample.handover.time);
        let estimate = ClockEstimate::refine(previous, &samples);

        let ticks = shards.iter().map(|shard| shard.group.read_state(|s| (s.timeline, s.now)));
        let (last_timeline, last_time) = ticks.max().unwrap_or_default();
        let max_error = shards[0].storage.max_clock_error;
        let mut replacement = None;
        if let Some(estimate) = estimate.filter(|estimate| estimate.timeline() >= last_timeline) {
            let now = read_monotonic_clock();
            let estimate = estimate.redefine(now, !was_reference || !samples.is_empty());
            // A fallback starts no timeline, because the leader of shard 0 may only be cut off.
            let leads_first_shard = shards[0].check_leader().is_ok();
            replacement =
                estimate.replace_imprecise_timeline(now, max_error).filter(|_| leads_first_shard);
            if replacement.is_none() {
                return Some(estimate);
            }
        }
        // An offer from before this node had a clock is outdated.
        let has_clock = previous.is_some_and(|estimate| estimate.timeline() >= last_timeline);
        let offer =
            self.offer.lock().filter(|offer| !has_clock && offer.sample.timeline == last_timeline);
        let is_starting = !has_clock && self.started_at.elapsed() < OFFER_TIMEOUT;
        if offer.is_none() && last_timeline > 0 && is_starting {
            return None;
        }
        let time = read_median_wall_time(peers).await.max(last_time + TIMELINE_MARGIN);
        let now = read_monotonic_clock();
        let offered =
            offer.map(|offer| ClockEstimate::from_offer(offer, last_time).redefine(now, true));
        if let Some(estimate) = offered.filter(|estimate| {
            estimate.get_error(now) <= max_error / 2
                && (last_time - TIMELINE_MARGIN..time + MAX_OFFER_LEAD)
                    .contains(&estimate.convert(now))
        }) {
            tracing::info!(time = %estimate.convert(now), "continuing the timeline of an agent");
            return Some(estimate);
        }
        if replacement.is_some() {
            tracing::warn!("cluster time is too imprecise to continue; starting a timeline");
            return replacement;
        }
        tracing::info!(%time, "no node has cluster time; starting a timeline");
        Some(ClockEstimate::define(time.0.max(last_timeline + 1), time, now))
    }
}

/// Measures against the leader of shard 0, or else a fallback reference below `led_shard`.
async fn follow_reference(
    client: &LogClient,
    previous: Option<ClockEstimate>,
    led_shard: Option<ShardId>,
) -> Option<ClockEstimate> {
    if let Ok(estimate) = client.measure_clock(ShardId(0), previous, Duration::ZERO).await {
        return Some(estimate);
    }
    let shard = client.find_fallback_references(led_shard).await.first()?.shard;
    client.measure_clock(shard, previous, Duration::ZERO).await.ok()
}

/// One wall clock that is far ahead must not make retention purge the log.
async fn read_median_wall_time(peers: &[Client]) -> Timestamp {
    let calls = peers.iter().map(|peer| peer.call(protocol::GET_WALL_TIME, &(), SYNC_TIMEOUT));
    let mut times: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
    times.push(SystemTime::now().into());
    times.sort();
    times[(times.len() - 1) / 2]
}
