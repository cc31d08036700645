//! Samples production's clock and WAL positions, and relates them to cluster time. It only reads.
//! There are samples only while the cluster confirms the follower's key and policy.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use shadowtee_capture::Timestamp;
use shadowtee_database::replication::Lsn;
use shadowtee_database::{DatabaseError, SqlContext};
use tokio::task::JoinHandle;
use tokio_postgres::{Client, Statement};

use super::preconditions::{
    SYNCHRONOUS_STANDBY_PROBLEM, WAL_LIMIT_PROBLEM, can_be_synchronous_standby,
};
use crate::error::{Result, SnapshotError};
use crate::source::standby::{Primary, check_promotion};
use crate::{SnapshotBuilder, Source};

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const PRIMARY_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const PRIMARY_RETRY_INTERVAL: Duration = Duration::from_secs(10);
const CLUSTER_CLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// The backlog is dated with the first bounds on cluster time, so a reading with a greater error is repeated.
const MAX_FIRST_CLOCK_ERROR: Duration = Duration::from_millis(100);
const MAX_FIRST_READING_COUNT: usize = 4;
/// The follower stops this long after the last request that confirmed its fingerprint.
const POLICY_LEASE: Duration = Duration::from_secs(5);
const POLICY_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
/// A clock drifts by at most one part in this many, which is the limit of NTP's slewing.
const DRIFT_DIVISOR: u32 = 2000;

/// Bounds on a remote clock's time at one instant of the local monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClockBounds {
    instant: Instant,
    earliest: Timestamp,
    latest: Timestamp,
}

impl ClockBounds {
    /// The clock showed `time` between `started_at` and `ended_at`.
    fn new(time: Timestamp, started_at: Instant, ended_at: Instant) -> Self {
        Self { instant: ended_at, earliest: time, latest: time + (ended_at - started_at) }
    }

    /// Returns the bounds at `instant`, widened for drift.
    fn shift_to(self, instant: Instant) -> Self {
        let (forward, backward) = (instant - self.instant, self.instant - instant);
        let drift = (forward + backward) / DRIFT_DIVISOR;
        let [earliest, latest] = [self.earliest, self.latest].map(|time| time + forward - backward);
        Self { instant, earliest: earliest - drift, latest: latest + drift }
    }

    /// Narrows the bounds with `reading`, or replaces them if the clock was stepped.
    fn refine(self, reading: Self) -> Self {
        let own = self.shift_to(reading.instant);
        let (earliest, latest) =
            (own.earliest.max(reading.earliest), own.latest.min(reading.latest));
        if earliest <= latest { Self { earliest, latest, ..reading } } else { reading }
    }

    fn get_error(&self) -> Duration {
        self.latest.duration_since(self.earliest) / 2
    }
}

/// Every commit that was visible by the cluster time `timestamp` precedes `position`.
#[derive(Clone, Copy, Debug)]
pub(super) struct WalBound {
    pub(super) position: Lsn,
    pub(super) timestamp: Timestamp,
}

/// What production answered once.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    /// Precedes the query.
    pub(super) taken_at: Instant,
    pub(super) is_standby: bool,
    /// The end of the WAL that the server can decode.
    pub(super) decodable: WalBound,
    /// The end of the WAL that the primary is known to have written. It can stay unflushed while no
    /// transaction commits.
    pub(super) written: Option<WalBound>,
    /// An asynchronous commit is visible before it is flushed, for at most this long.
    flush_delay: Duration,
    cluster_clock: ClockBounds,
    production_clock: ClockBounds,
}

impl Sample {
    /// Converts `time`, a past time of production's clock, to cluster time. Also returns a bound on
    /// the error.
    pub(super) fn convert_time(&self, time: SystemTime) -> (Timestamp, Duration) {
        let (cluster, production) = (self.cluster_clock, self.production_clock);
        let [cluster_time, production_time] =
            [cluster, production].map(|clock| clock.earliest + clock.get_error());
        let offset = cluster_time.0.wrapping_sub(production_time.0) as i64;
        let timestamp = Timestamp(Timestamp::from(time).0.saturating_add_signed(offset));
        // After a step of production's clock, an earlier time could lie in the future.
        let now = cluster.shift_to(Instant::now()).latest;
        (timestamp.min(now), cluster.get_error() + production.get_error())
    }
}

/// Samples in a task until it is dropped.
pub(super) struct Sampler {
    latest: Arc<Mutex<Sample>>,
    policy_confirmed_at: Arc<Mutex<Instant>>,
    task: JoinHandle<SnapshotError>,
}

impl Sampler {
    pub(super) async fn start(builder: &SnapshotBuilder, source: &Source) -> Result<Self> {
        let confirmed_at = confirm_policy(builder).await.ok_or(SnapshotError::UnconfirmedPolicy)?;
        let policy_confirmed_at = Arc::new(Mutex::new(confirmed_at));
        let shared_confirmed_at = policy_confirmed_at.clone();
        let client = source.connect().await?;
        let statement = client.prepare(include_str!("sample.sql")).await;
        let statement = statement.describe_sql("read production's WAL position")?;
        let cluster_clock = Mutex::new(read_precise_clock(|| read_cluster_clock(builder)).await?);
        let first = take_sample(&client, &statement, &cluster_clock, None).await?;
        if !first.is_standby {
            check_promotion(&builder.config, &client).await?;
        }
        let latest = Arc::new(Mutex::new(first));
        let (builder, shared) = (builder.clone(), latest.clone());
        let task = tokio::spawn(async move {
            let primary_bound = Mutex::new(None);
            let sample_primary = async {
                while first.is_standby
                    && let Err(error) =
                        track_primary(&builder, &client, &shared, &primary_bound).await
                {
                    tracing::warn!("the change log advances only with commits: {error}");
                    tokio::time::sleep(PRIMARY_RETRY_INTERVAL).await;
                }
                // The primary may have been unreachable, or have returned.
                loop {
                    tokio::time::sleep(PRIMARY_SAMPLE_INTERVAL).await;
                    if let Err(error) = check_promotion(&builder.config, &client).await {
                        return error;
                    }
                }
            };
            let sample_production = async {
                loop {
                    tokio::time::sleep(SAMPLE_INTERVAL).await;
                    let previous = Some(shared.lock().production_clock);
                    match take_sample(&client, &statement, &cluster_clock, previous).await {
                        Ok(sample) => {
                            let written = primary_bound.lock().take().or(sample.written);
                            *shared.lock() = Sample { written, ..sample };
                        }
                        Err(error) => return error,
                    }
                }
            };
            // While the cluster is unreachable, the bounds only widen.
            let sample_cluster = async {
                loop {
                    if let Ok(reading) = read_cluster_clock(&builder).await {
                        let mut clock = cluster_clock.lock();
                        *clock = clock.refine(reading);
                    }
                    tokio::time::sleep(CLUSTER_CLOCK_INTERVAL).await;
                }
            };
            let renew_lease = async {
                loop {
                    tokio::time::sleep(POLICY_RENEWAL_INTERVAL).await;
                    if let Some(confirmed_at) = confirm_policy(&builder).await {
                        *shared_confirmed_at.lock() = confirmed_at;
                    }
                }
            };
            tokio::select! {
                error = renew_lease => error,
                error = sample_production => error,
                error = sample_cluster => error,
                error = sample_primary => error,
            }
        });
        Ok(Self { latest, policy_confirmed_at, task })
    }

    /// Returns the newest sample. After an error, the sampler must be dropped.
    pub(super) async fn get_sample(&mut self) -> Result<Sample> {
        if self.policy_confirmed_at.lock().elapsed() > POLICY_LEASE {
            return Err(SnapshotError::UnconfirmedPolicy);
        }
        if !self.task.is_finished() {
            return Ok(*self.latest.lock());
        }
        let result = (&mut self.task).await;
        Err(result.unwrap_or_else(|error| DatabaseError::Replication(error.to_string()).into()))
    }
}

impl Drop for Sampler {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Keeps `bound` at the position of the primary of `standby`. Returns at once without `primary_url`.
async fn track_primary(
    builder: &SnapshotBuilder,
    standby: &Client,
    latest: &Mutex<Sample>,
    bound: &Mutex<Option<WalBound>>,
) -> Result<()> {
    loop {
        let Sample { cluster_clock, flush_delay, .. } = *latest.lock();
        let timestamp = cluster_clock.shift_to(Instant::now()).earliest - flush_delay;
        // After a switchover, an earlier connection would still reach the former primary, which has no commits.
        let Some(primary) = Primary::connect(&builder.config, standby).await? else {
            return Ok(());
        };
        let position = primary.read_position().await?;
        drop(primary);
        *bound.lock() = Some(WalBound { position, timestamp });
        tokio::time::sleep(PRIMARY_SAMPLE_INTERVAL).await;
    }
}

/// Returns an instant after which the fingerprint of `builder` was active.
async fn confirm_policy(builder: &SnapshotBuilder) -> Option<Instant> {
    let started_at = Instant::now();
    let fingerprint = tokio::time::timeout(POLICY_LEASE, (builder.fingerprint_reader)()).await;
    (fingerprint.ok()?? == builder.masker.fingerprint()).then_some(started_at)
}

async fn read_cluster_clock(builder: &SnapshotBuilder) -> Result<ClockBounds> {
    let started_at = Instant::now();
    Ok(ClockBounds::new(builder.read_clock().await?, started_at, Instant::now()))
}

/// Returns the bounds from as many results of `read_clock` as [`MAX_FIRST_CLOCK_ERROR`] needs. One that has waited for
/// the end of a network partition is off by half of that wait.
async fn read_precise_clock<F: Future<Output = Result<ClockBounds>>>(
    mut read_clock: impl FnMut() -> F,
) -> Result<ClockBounds> {
    let mut bounds = read_clock().await?;
    for _ in 1..MAX_FIRST_READING_COUNT {
        if bounds.get_error() > MAX_FIRST_CLOCK_ERROR {
            bounds = bounds.refine(read_clock().await?);
        }
    }
    Ok(bounds)
}

async fn take_sample(
    client: &Client,
    statement: &Statement,
    cluster_clock: &Mutex<ClockBounds>,
    previous_clock: Option<ClockBounds>,
) -> Result<Sample> {
    let taken_at = Instant::now();
    let row =
        client.query_one(statement, &[]).await.describe_sql("read production's WAL position")?;
    let reading =
        ClockBounds::new(row.get::<_, SystemTime>("time").into(), taken_at, Instant::now());
    let is_standby: bool = row.get("is_standby");
    if !is_standby && can_be_synchronous_standby(row.get("synchronous_standby_names")) {
        return Err(SnapshotError::Diverged(SYNCHRONOUS_STANDBY_PROBLEM.into()));
    }
    if !row.get::<_, bool>("limits_retained_wal") {
        return Err(SnapshotError::Diverged(WAL_LIMIT_PROBLEM.into()));
    }
    let cluster_clock = cluster_clock.lock().shift_to(reading.instant);
    let flush_delay =
        Duration::from_millis(row.get::<_, i64>("max_flush_delay_milliseconds").unsigned_abs());
    let mut sample = Sample {
        taken_at,
        is_standby,
        decodable: WalBound {
            position: row.get::<_, &str>("decodable_position").parse()?,
            timestamp: Timestamp(0),
        },
        written: None,
        flush_delay,
        cluster_clock,
        production_clock: previous_clock.map_or(reading, |clock| clock.refine(reading)),
    };
    let written_timestamp = if is_standby {
        let converted =
            row.get::<_, Option<_>>("primary_time").map(|time| sample.convert_time(time));
        converted.map(|(timestamp, error)| timestamp - error - flush_delay)
    } else {
        let timestamp = cluster_clock.shift_to(taken_at).earliest;
        sample.decodable.timestamp = timestamp - flush_delay;
        Some(timestamp)
    };
    let position = row.get::<_, Option<&str>>("written_position").map(str::parse).transpose()?;
    sample.written = position
        .zip(written_timestamp)
        .map(|(position, timestamp)| WalBound { position, timestamp });
    Ok(sample)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_slow_first_reading_is_repeated() {
        let start = Instant::now();
        let mut readings = [(0, 4000), (4000, 4002)].into_iter().map(|(started_ms, ended_ms)| {
            let [started_at, ended_at] =
                [started_ms, ended_ms].map(|time| start + Duration::from_millis(time));
            Ok(ClockBounds::new(Timestamp(ended_ms * 1_000_000), started_at, ended_at))
        });
        let bounds = read_precise_clock(|| std::future::ready(readings.next().unwrap())).await;
        assert_eq!(bounds.unwrap().get_error(), Duration::from_millis(1));
    }

    #[test]
    fn readings_narrow_the_bounds_until_the_clock_is_stepped() {
        let start = Instant::now();
        let read = |time: u64, started: u64, ended: u64| {
            let [started_at, ended_at] =
                [started, ended].map(|time| start + Duration::from_micros(time));
            ClockBounds::new(Timestamp(time * 1000), started_at, ended_at)
        };
        // The clock is 5,000 µs ahead, and is read early in one round trip and late in the other.
        let bounds = read(5010, 0, 1000).refine(read(6990, 1000, 2000));
        assert_eq!((bounds.earliest, bounds.latest), (Timestamp(6_990_000), Timestamp(7_010_500)));
        let bounds = bounds.refine(read(90_000, 3000, 3100));
        assert_eq!(
            (bounds.earliest, bounds.latest),
            (Timestamp(90_000_000), Timestamp(90_100_000))
        );
    }
}
