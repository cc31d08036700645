//! A log node's cluster clock.

use std::mem::replace;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use parking_lot::Mutex;
use shadowtee_capture::Timestamp;
use shadowtee_rpc::{Client, Status};
use tokio::time::{Instant, sleep};

use super::shard::Shard;
use crate::clock::read_monotonic_clock;
use crate::protocol::{self, TimeSample};
use crate::{ClockEstimate, LogClient};

const SYNC_INTERVAL: Duration = Duration::from_millis(500);
const FIRST_SYNC_INTERVAL: Duration = Duration::from_millis(20);
const SYNC_TIMEOUT: Duration = Duration::from_millis(500);
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
/// A new timeline starts at least this long after the last tick that this node knows of.
const TIMELINE_MARGIN: Duration = Duration::from_secs(1);
const STALE_ERROR_NANOSECONDS: u64 = 10_000_000;

pub(super) struct NodeClock {
    /// Holds the estimate across restarts of the process within one boot.
    path: PathBuf,
    estimate: Mutex<Option<ClockEstimate>>,
}

impl NodeClock {
    pub fn load(path: PathBuf) -> Self {
        Self { estimate: Mutex::new(ClockEstimate::load(&path)), path }
    }

    pub fn take_sample(&self) -> Result<TimeSample, Status> {
        let estimate = *self.estimate.lock();
        let sample = estimate.map(|estimate| estimate.take_sample(read_monotonic_clock()));
        sample.ok_or_else(|| Status::Unavailable("this log node has no cluster time yet".into()))
    }

    /// Follows the leader of shard 0, or defines cluster time while this node is that leader.
    pub async fn synchronize(
        self: Arc<Self>,
        shards: Arc<[Arc<Shard>]>,
        client: LogClient,
        peers: Vec<Client>,
    ) {
        let client = client.with_timeout(SYNC_TIMEOUT);
        let mut last_save: Option<(u64, Instant)> = None;
        let mut is_reference = false;
        loop {
            let previous = *self.estimate.lock();
            let was_reference = replace(&mut is_reference, shards[0].check_leader().is_ok());
            let estimate = if is_reference {
                Some(define_time(previous, was_reference, &shards, &peers).await)
            } else {
                tokio::select! {
                    result = client.measure_clock(previous, Duration::ZERO) => result.ok().or(previous),
                    () = shards[0].wait_for_leadership() => continue,
                }
            };
            *self.estimate.lock() = estimate;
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
}

/// Continues the newest timeline that this node or a peer has a clock for, or starts one.
async fn define_time(
    previous: Option<ClockEstimate>,
    was_reference: bool,
    shards: &[Arc<Shard>],
    peers: &[Client],
) -> ClockEstimate {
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
            own.timeline < sample.timeline || own.error > sample.error + STALE_ERROR_NANOSECONDS
        })
    });
    let estimate = ClockEstimate::refine(previous, &samples);

    let ticks = shards.iter().map(|shard| shard.group.read_state(|s| (s.timeline, s.now)));
    let (last_timeline, last_time) = ticks.max().unwrap_or_default();
    let now = read_monotonic_clock();
    if let Some(estimate) = estimate.filter(|estimate| estimate.timeline() >= last_timeline) {
        return estimate.redefine(now, !was_reference || !samples.is_empty());
    }
    let time = read_median_wall_time(peers).await.max(last_time + TIMELINE_MARGIN);
    tracing::info!(%time, "no log node has cluster time; starting a timeline");
    ClockEstimate::define(time.0.max(last_timeline + 1), time, now)
}

/// One wall clock that is far ahead must not make retention purge the log.
async fn read_median_wall_time(peers: &[Client]) -> Timestamp {
    let calls = peers.iter().map(|peer| peer.call(protocol::GET_WALL_TIME, &(), SYNC_TIMEOUT));
    let mut times: Vec<_> = join_all(calls).await.into_iter().flatten().collect();
    times.push(SystemTime::now().into());
    times.sort();
    times[(times.len() - 1) / 2]
}
