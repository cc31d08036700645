//! Cluster time: a host's monotonic clock plus a measured offset, with an error bound.
//!
//! The leader of the lowest shard that has one is the reference. A new reference continues from its
//! own estimate, so no wall clock is read after the start of a *timeline*. A new timeline begins
//! only when neither a log node nor an agent has an estimate that is precise enough.

mod round;

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{MonotonicTime, Timestamp};

pub(crate) use self::round::SamplingRound;
use crate::checked_file;
use crate::protocol::{TimeOffer, TimeSample};

/// Two monotonic clocks are assumed to differ in rate by at most 1 part in this many (100 ppm).
const DRIFT_DIVISOR: u64 = 10_000;
/// The rate difference that is likely, rather than possible (10 ppm).
const LIKELY_DRIFT_DIVISOR: u64 = 100_000;
/// A correction is applied at 1 part in this many of elapsed time, so cluster time keeps increasing.
const SLEW_DIVISOR: u64 = 100;
/// A [`Handover`] starts to decay after this long. Estimates are normally refreshed sooner.
const HANDOVER_HOLD_NANOSECONDS: u64 = 2_000_000_000;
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

/// The step in cluster time when a node became the reference, which is that node's own error.
///
/// Estimates of the new reference add it to their error. It then decays at the rate at which an
/// estimate that is not refreshed gains additional error, so the sum for any two hosts covers the step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    pub time: Timestamp,
    max_step: u64,
}

impl Handover {
    fn get_error(self, time: Timestamp) -> u64 {
        self.max_step.saturating_sub(compute_handover_decay(time.0.saturating_sub(self.time.0)))
    }
}

fn compute_handover_decay(elapsed: u64) -> u64 {
    elapsed.saturating_sub(HANDOVER_HOLD_NANOSECONDS) / DRIFT_DIVISOR
}

/// Converts one host's monotonic clock to cluster time.
///
/// All fields are nanoseconds. An offset is cluster time minus monotonic time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockEstimate {
    timeline: u64,
    handover: Handover,
    measured_at: u64,
    /// The offset to the reference's time was in `low..=high` at `measured_at`.
    low: i64,
    high: i64,
    /// The offset in use moves from `start_offset`, at `slew_started_at`, to `target_offset`.
    slew_started_at: u64,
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
            handover: Handover::default(),
            measured_at: now.0,
            low: offset,
            high: offset,
            slew_started_at: 0,
            start_offset: offset,
            target_offset: offset,
            precision: 0,
        }
    }

    /// Returns the reference's estimate at `now`. `is_new_reference` is false if this estimate is
    /// already the reference's.
    pub(crate) fn redefine(&self, now: MonotonicTime, is_new_reference: bool) -> Self {
        let (time, mut handover) = (self.convert(now), self.handover);
        if is_new_reference {
            // Drift is left out: every other estimate allows for it since its own measurement.
            let max_step = self.get_measured_error(now) + handover.get_error(time);
            handover = Handover { time, max_step };
        }
        Self { handover, ..Self::define(self.timeline, time, now) }
    }

    /// Returns the reference's estimate with `margin` added to the step of its handover.
    pub(crate) fn add_handover_margin(mut self, margin: Duration) -> Self {
        self.handover.max_step += margin.as_nanos() as u64;
        self
    }

    /// Returns the reference's estimate on a new timeline if the step of its handover leaves agents
    /// less than a quarter of `max_error`. Otherwise they would drop every capture until it had decayed.
    pub(crate) fn replace_imprecise_timeline(
        &self,
        now: MonotonicTime,
        max_error: Duration,
    ) -> Option<Self> {
        let error = self.get_error(now);
        // No host has stamped a later time on the old timeline, except by its own error.
        let time = self.convert(now) + error;
        (error > max_error * 3 / 4).then(|| Self::define(time.0.max(self.timeline + 1), time, now))
    }

    /// Returns the offer to a node whose clock read `node_time` between the two local times.
    pub(crate) fn build_offer(
        &self,
        node_time: MonotonicTime,
        sent_at: MonotonicTime,
        received_at: MonotonicTime,
    ) -> TimeOffer {
        let midpoint = MonotonicTime(sent_at.0.midpoint(received_at.0));
        let error = self.get_measured_error(midpoint) + (received_at.0 - midpoint.0);
        let sample =
            TimeSample { monotonic_time: node_time.0, error, ..self.take_sample(midpoint) };
        TimeOffer { sample, measured_at: self.convert(MonotonicTime(self.measured_at)) }
    }

    /// Returns the estimate of the node that received `offer`. Every other estimate allows for drift
    /// since `last_tick`, when the log stopped, so only the drift of an older offer counts.
    pub(crate) fn from_offer(offer: TimeOffer, last_tick: Timestamp) -> Self {
        let drift = last_tick.0.saturating_sub(offer.measured_at.0) / DRIFT_DIVISOR;
        let sample = TimeSample { error: offer.sample.error.saturating_add(drift), ..offer.sample };
        let time = MonotonicTime(sample.monotonic_time);
        Self::add_sample(None, sample, time, time)
    }

    /// Extends the interval to include the offset to another reference, which took `sample` between
    /// the two local times.
    pub(crate) fn widen(
        self,
        sample: TimeSample,
        sent_at: MonotonicTime,
        received_at: MonotonicTime,
    ) -> Self {
        if sample.timeline != self.timeline || sample.handover == self.handover {
            return self;
        }
        let other = Self::add_sample(None, sample, sent_at, received_at);
        Self { low: self.low.min(other.low), high: self.high.max(other.high), ..self }
    }

    /// Refines `previous` with `samples`. Another node took each of them between the two local
    /// times. Samples of an older timeline are ignored.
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
        refined
    }

    /// Returns the estimate that replaces `in_use`, which has converted times up to `latest`. It
    /// continues from there without a step, so no later time is converted to an earlier timestamp.
    pub fn slew_from(self, in_use: Option<Self>, latest: MonotonicTime) -> Self {
        match in_use.filter(|in_use| in_use.timeline == self.timeline) {
            None => self,
            Some(in_use) if in_use.measured_at == self.measured_at => in_use,
            Some(in_use) => {
                Self { slew_started_at: latest.0, start_offset: in_use.get_offset(latest), ..self }
            }
        }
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
        if let Some(previous) = previous.filter(|previous| previous.handover == sample.handover) {
            let drift = previous.get_drift(received_at) as i64;
            let intersection = (low.max(previous.low - drift), high.min(previous.high + drift));
            // An empty intersection means that a clock drifted by more than is assumed.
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
            handover: sample.handover,
            measured_at: received_at.0,
            low,
            high,
            slew_started_at: 0,
            start_offset: offset,
            target_offset: offset,
            precision,
        }
    }

    /// Returns the estimate that [`ClockEstimate::save`] wrote to `path` during this boot.
    pub fn load(path: &Path) -> Option<Self> {
        let (identity, estimate): (String, _) = checked_file::load(path, FILE_VERSION)?;
        (Some(identity) == read_clock_identity()).then_some(estimate)
    }

    /// Writes the estimate to `path`, so that a restarted process continues from it.
    pub async fn save(&self, path: &Path) {
        let Some(identity) = read_clock_identity() else { return };
        if let Err(error) = checked_file::save(path, FILE_VERSION, &(identity, self)).await {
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
        // The reference may have changed since the measurement.
        let missed_decay = compute_handover_decay(time.0.abs_diff(self.measured_at));
        let handover_error = self.handover.get_error(self.convert(time)) + missed_decay;
        Duration::from_nanos(self.get_measured_error(time) + self.get_drift(time) + handover_error)
    }

    pub(crate) fn take_sample(&self, now: MonotonicTime) -> TimeSample {
        TimeSample {
            timeline: self.timeline,
            handover: self.handover,
            time: self.convert(now),
            monotonic_time: now.0,
            error: self.get_measured_error(now) + self.get_drift(now),
        }
    }

    /// Returns a sample for a host that cannot reach the reference, if this estimate is recent. That
    /// host takes it for new, so it has the decay of any handover that this one may have missed.
    pub(crate) fn take_relayed_sample(&self, now: MonotonicTime) -> Option<TimeSample> {
        let sample = self.take_sample(now);
        let is_recent = now.0.abs_diff(self.measured_at) < HANDOVER_HOLD_NANOSECONDS;
        is_recent.then(|| TimeSample { error: sample.error + self.get_drift(now), ..sample })
    }

    fn get_measured_error(&self, time: MonotonicTime) -> u64 {
        let offset = self.get_offset(time);
        offset.abs_diff(self.low).max(offset.abs_diff(self.high))
    }

    fn get_offset(&self, time: MonotonicTime) -> i64 {
        let max_slew = (time.0.saturating_sub(self.slew_started_at) / SLEW_DIVISOR) as i64;
        self.start_offset + (self.target_offset - self.start_offset).clamp(-max_slew, max_slew)
    }

    fn get_drift(&self, time: MonotonicTime) -> u64 {
        time.0.abs_diff(self.measured_at) / DRIFT_DIVISOR
    }
}
