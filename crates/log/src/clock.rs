//! Cluster time: a host's monotonic clock plus a measured offset, with an error bound.
//!
//! The leader of shard 0 is the reference. A new leader continues from its own estimate, so no wall
//! clock is read after the start of a *timeline*. A new timeline begins only when no log node has
//! an estimate, as after a reboot of all of them.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{MonotonicTime, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use crate::command::{decode_versioned, encode_versioned};
use crate::protocol::TimeSample;

/// Two monotonic clocks are assumed to differ in rate by at most 1 part in this many (100 ppm).
const DRIFT_DIVISOR: u64 = 10_000;
/// The rate difference that is likely, rather than possible (10 ppm).
const LIKELY_DRIFT_DIVISOR: u64 = 100_000;
/// A correction is applied at 1 part in this many of elapsed time, so cluster time keeps increasing.
const SLEW_DIVISOR: u64 = 100;
/// A larger correction is applied at once, in nanoseconds. The estimate was unusable anyway.
const MAX_SLEWED_CORRECTION: u64 = 50_000_000;
/// Sampling stops at this error bound, in nanoseconds.
const GOOD_PRECISION: u64 = 75_000;
/// The first sample of a round wakes both ends, so the others have shorter round trips.
const MIN_SAMPLE_COUNT: usize = 3;
/// On a busy host few samples are fast. These limit the samples and the duration of a round.
const ROUND_LIMITS: (usize, Duration) = (24, Duration::from_millis(100));
const FIRST_ROUND_LIMITS: (usize, Duration) = (400, Duration::from_millis(400));
/// A new timeline has no older offset to fall back on. The limit only covers a slower network.
const NEW_TIMELINE_ROUND_LIMITS: (usize, Duration) = (usize::MAX, Duration::from_secs(10));
const FILE_VERSION: u8 = 1;

/// Reads `CLOCK_MONOTONIC`.
pub(crate) fn read_monotonic_clock() -> MonotonicTime {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    MonotonicTime(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// Identifies the origin of `CLOCK_MONOTONIC`: the boot, and the time namespace's offsets.
fn read_clock_identity() -> Option<String> {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(boot_id + &std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default())
}

/// Converts one host's monotonic clock to cluster time.
///
/// All fields are nanoseconds. An offset is cluster time minus monotonic time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockEstimate {
    timeline: u64,
    measured_at: u64,
    /// The true offset was in `low..=high` at `measured_at`.
    low: i64,
    high: i64,
    /// The offset in use moves from `start_offset`, at `measured_at`, to `target_offset`.
    start_offset: i64,
    target_offset: i64,
    /// The likely error of `target_offset` at `measured_at`.
    precision: u64,
}

impl ClockEstimate {
    /// Defines cluster time to be `time` at `now`.
    pub(crate) fn define(timeline: u64, time: Timestamp, now: MonotonicTime) -> Self {
        let offset = time.0.wrapping_sub(now.0) as i64;
        Self {
            timeline,
            measured_at: now.0,
            low: offset,
            high: offset,
            start_offset: offset,
            target_offset: offset,
            precision: 0,
        }
    }

    /// Refines `previous`, the estimate in use, with `samples`. Another node took each of them
    /// between the two local times. Samples of an older timeline are ignored.
    pub(crate) fn refine(
        previous: Option<Self>,
        samples: &[(TimeSample, MonotonicTime, MonotonicTime)],
    ) -> Option<Self> {
        let mut refined = previous;
        for &(sample, sent_at, received_at) in samples {
            if refined.is_none_or(|estimate| estimate.timeline <= sample.timeline) {
                refined = Some(Self::add_sample(refined, sample, sent_at, received_at));
            }
        }
        let mut refined = refined?;
        let offset_in_use = previous
            .filter(|previous| previous.timeline == refined.timeline)
            .map(|previous| previous.get_offset(MonotonicTime(refined.measured_at)));
        refined.start_offset = offset_in_use
            .filter(|offset| offset.abs_diff(refined.target_offset) <= MAX_SLEWED_CORRECTION)
            .unwrap_or(refined.target_offset);
        Some(refined)
    }

    fn add_sample(
        previous: Option<Self>,
        sample: TimeSample,
        sent_at: MonotonicTime,
        received_at: MonotonicTime,
    ) -> Self {
        let get_offset = |monotonic_time: u64| sample.time.0.wrapping_sub(monotonic_time) as i64;
        let round_trip_drift = (received_at.0 - sent_at.0) / DRIFT_DIVISOR;
        let error = sample.error.saturating_add(round_trip_drift);
        let mut low = get_offset(received_at.0).saturating_sub_unsigned(error);
        let mut high = get_offset(sent_at.0).saturating_add_unsigned(error);
        let previous = previous.filter(|previous| previous.timeline == sample.timeline);
        if let Some(previous) = previous {
            let drift = previous.get_drift(received_at) as i64;
            let intersection = (low.max(previous.low - drift), high.min(previous.high + drift));
            // An empty intersection means that the reference moved to another node.
            if intersection.0 <= intersection.1 {
                (low, high) = intersection;
            }
        }
        // Scheduling delays are one-sided, so the midpoint of a wide interval is biased. An older
        // and more precise offset is kept for as long as the interval allows it.
        let kept = previous.map(|previous| {
            let offset = previous.target_offset.clamp(low, high);
            let drift = received_at.0.abs_diff(previous.measured_at) / LIKELY_DRIFT_DIVISOR;
            (previous.precision + drift + offset.abs_diff(previous.target_offset), offset)
        });
        let midpoint = (low.abs_diff(high) / 2, low.midpoint(high));
        let (precision, offset) = kept.map_or(midpoint, |kept| kept.min(midpoint));
        // On the sampled node's own host its offset is exact. On another host it is almost never
        // inside the interval, and is as valid as any other value if it is.
        let remote_offset = get_offset(sample.monotonic_time);
        let offset = if (low..=high).contains(&remote_offset) { remote_offset } else { offset };
        Self {
            timeline: sample.timeline,
            measured_at: received_at.0,
            low,
            high,
            start_offset: offset,
            target_offset: offset,
            precision,
        }
    }

    /// Whether a round that began with `previous` can end with this estimate: its interval is about as
    /// narrow as this host's usually is, or the round has reached its limits.
    pub(crate) fn ends_round(
        &self,
        previous: Option<Self>,
        sample_count: usize,
        elapsed: Duration,
    ) -> bool {
        let (max_count, max_duration) = match previous {
            None => FIRST_ROUND_LIMITS,
            Some(previous) if previous.timeline == self.timeline => ROUND_LIMITS,
            Some(_) => NEW_TIMELINE_ROUND_LIMITS,
        };
        let usual_precision = previous.map_or(0, |previous| previous.precision);
        let max_error = GOOD_PRECISION.max(usual_precision + usual_precision / 2);
        let is_precise = self.low.abs_diff(self.high) / 2 <= max_error;
        sample_count >= MIN_SAMPLE_COUNT
            && (is_precise || sample_count >= max_count || elapsed >= max_duration)
    }

    /// Returns the estimate that [`ClockEstimate::save`] wrote to `path` during this boot.
    pub fn load(path: &Path) -> Option<Self> {
        let bytes = std::fs::read(path).ok()?;
        let (content, checksum) = bytes.split_last_chunk()?;
        let ((identity, estimate), _): ((String, _), _) =
            decode_versioned(FILE_VERSION, content).ok()?;
        let is_valid = xxh3_64(content).to_le_bytes() == *checksum;
        (is_valid && Some(identity) == read_clock_identity()).then_some(estimate)
    }

    /// Writes the estimate to `path`, so that a restarted process continues from it.
    pub async fn save(&self, path: &Path) {
        let Some(identity) = read_clock_identity() else { return };
        let mut bytes = encode_versioned(FILE_VERSION, &(identity, self), 8);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let temporary_path = path.with_extension("new");
        let write = async {
            tokio::fs::write(&temporary_path, bytes).await?;
            tokio::fs::rename(&temporary_path, path).await
        };
        if let Err(error) = write.await {
            tracing::warn!(path = %path.display(), %error, "cannot save the clock");
        }
    }

    /// Identifies the time scale. Timestamps of different timelines are not comparable.
    pub fn timeline(&self) -> u64 {
        self.timeline
    }

    /// Converts `time` to cluster time. The conversion preserves order.
    pub fn convert(&self, time: MonotonicTime) -> Timestamp {
        Timestamp(time.0.saturating_add_signed(self.get_offset(time)))
    }

    /// Returns the bound on the error of [`ClockEstimate::convert`] for `time`.
    pub fn get_error(&self, time: MonotonicTime) -> Duration {
        let offset = self.get_offset(time);
        let measured_error = offset.abs_diff(self.low).max(offset.abs_diff(self.high));
        Duration::from_nanos(measured_error + self.get_drift(time))
    }

    pub(crate) fn take_sample(&self, now: MonotonicTime) -> TimeSample {
        TimeSample {
            timeline: self.timeline,
            time: self.convert(now),
            monotonic_time: now.0,
            error: self.get_error(now).as_nanos() as u64,
        }
    }

    fn get_offset(&self, time: MonotonicTime) -> i64 {
        let max_slew = (time.0.saturating_sub(self.measured_at) / SLEW_DIVISOR) as i64;
        self.start_offset + (self.target_offset - self.start_offset).clamp(-max_slew, max_slew)
    }

    fn get_drift(&self, time: MonotonicTime) -> u64 {
        time.0.abs_diff(self.measured_at) / DRIFT_DIVISOR
    }
}
