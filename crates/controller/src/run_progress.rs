//! Estimates the rate and the remaining time of a running run, and names what it waits for.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use shadowtee_capture::Timestamp;
use shadowtee_cluster::{
    Assignment, ClusterStatus, Pace, Partition, PartitionPhase, PartitionStatus, Run, RunProgress,
};
use shadowtee_log::ShardStatus;
use shadowtee_verdict::DelayHistogram;

const RATE_WINDOW: Duration = Duration::from_secs(60);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Commits arrive in bursts, so a shorter series gives no rate.
const MIN_RATE_DURATION: Duration = Duration::from_secs(2);
/// A run that has settled no request for this long has the rate zero.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);
/// Two rates are steady if they differ by at most this factor.
const MAX_STEADY_RATIO: f64 = 2.0;
/// A series that is shorter than `RATE_WINDOW` predicts at most this multiple of its own duration.
const MAX_EXTRAPOLATION_RATIO: u32 = 5;
/// A partition whose cursor has not moved for this long waits for its oldest request.
pub const OLDEST_REQUEST_DELAY: Duration = Duration::from_secs(3);

/// The recent values of a run's count of settled requests, oldest first.
#[derive(Default)]
pub struct RateMeter(VecDeque<(Instant, u64)>);

impl RateMeter {
    pub fn record_count(&mut self, settled_count: u64, now: Instant) {
        if self.0.back().is_none_or(|&(time, _)| now - time >= SAMPLE_INTERVAL) {
            self.0.push_back((now, settled_count));
        }
        while self.0.pop_front_if(|sample| now - sample.0 > RATE_WINDOW).is_some() {}
    }

    /// Returns the settled requests per second.
    pub fn compute_rate(&self) -> Option<f64> {
        let (&(start, _), &(end, last_count)) = self.0.front().zip(self.0.back())?;
        let mut unchanged = self.0.iter().filter(|sample| sample.1 == last_count);
        match unchanged.any(|sample| end - sample.0 >= MAX_IDLE_DURATION) {
            true => Some(0.0),
            false => self.compute_rate_between(start, end),
        }
    }

    /// Uses the last sample through `start`, and the last one through `end`.
    fn compute_rate_between(&self, start: Instant, end: Instant) -> Option<f64> {
        let find_sample = |time| self.0.iter().rfind(|sample| sample.0 <= time);
        let (&(start, first_count), &(end, last_count)) =
            find_sample(start).zip(find_sample(end))?;
        let duration = Some(end - start).filter(|&duration| duration >= MIN_RATE_DURATION)?;
        Some(last_count.saturating_sub(first_count) as f64 / duration.as_secs_f64())
    }

    /// Returns the time to settle `pending_count` requests, if the last two thirds of the series have a
    /// steady rate. A replay starts slowly, because it measures each route's noise.
    fn estimate_duration(&self, pending_count: u64) -> Option<Duration> {
        self.compute_rate().filter(|&rate| rate > 0.0)?;
        let (&(start, _), &(end, _)) = self.0.front().zip(self.0.back())?;
        let (span, third) = (end - start, (end - start) / 3);
        let earlier_rate = self.compute_rate_between(start + third, end - third)?;
        let later_rate = self.compute_rate_between(end - third, end)?;
        let is_steady =
            earlier_rate.max(later_rate) <= earlier_rate.min(later_rate) * MAX_STEADY_RATIO;
        let seconds = pending_count as f64 / earlier_rate.midpoint(later_rate);
        let duration = Duration::try_from_secs_f64(seconds).ok()?;
        let is_window_full = span + MAX_IDLE_DURATION >= RATE_WINDOW;
        (is_steady && (is_window_full || duration <= span * MAX_EXTRAPOLATION_RATIO))
            .then_some(duration)
    }
}

/// What the controller knows about one running run.
pub struct RunObservation<'a> {
    pub run: &'a Run,
    /// Every shard.
    pub shards: &'a [ShardStatus],
    pub status: &'a ClusterStatus,
    pub meter: Option<&'a RateMeter>,
    /// The earliest cursor that has not moved for [`OLDEST_REQUEST_DELAY`], although a request is due.
    pub blocked_cursor: Option<Timestamp>,
}

impl RunObservation<'_> {
    pub fn build_progress(&self) -> RunProgress {
        let parts = || self.shards.iter().filter_map(|shard| shard.runs.get(&self.run.id));
        let saved_count: u64 = parts().map(|part| part.saved).sum();
        let pending_count: u64 = parts().flat_map(|it| &it.partitions).map(|it| it.pending).sum();
        let mut delays = DelayHistogram::default();
        self.iter_partitions().for_each(|it| delays.merge(&it.activity.recent_delays));
        let remaining_time = self.get_closing_time().and_then(|closing_time| {
            estimate_remaining_time(pending_count, self.meter, closing_time)
        });
        RunProgress {
            run: self.run.id,
            saved_count,
            settled_count: saved_count.saturating_sub(pending_count),
            settled_per_second: self.meter.and_then(RateMeter::compute_rate),
            remaining_seconds: remaining_time.map(|time| time.as_secs_f64().ceil() as u64),
            waiting_for: self.describe_wait(pending_count),
            verdict_delay: delays.get_quantiles(),
        }
    }

    /// Returns the time until the log has closed the last call of the range. `None` for a live run.
    fn get_closing_time(&self) -> Option<Duration> {
        let closed = self.shards.iter().map(|shard| shard.health.closed).min()?;
        Some((self.run.end? + self.run.spec.replay.call_window).duration_since(closed))
    }

    /// Returns the view of the owner of `partition`, if that is alive and has started it.
    fn find_status(&self, partition: &Partition) -> Option<&PartitionStatus> {
        let Partition { slots, epoch, ref owner, .. } = *partition;
        let mut workers = self.status.workers.iter().filter(|worker| worker.is_alive);
        let worker = workers.find(|worker| Some(&worker.heartbeat.worker) == owner.as_ref())?;
        let assignment = Assignment { run: self.run.id, slots, epoch };
        worker.heartbeat.partitions.iter().find(|status| status.assignment == assignment)
    }

    fn iter_partitions(&self) -> impl Iterator<Item = &PartitionStatus> {
        self.run.iter_due_partitions().filter_map(|partition| self.find_status(partition))
    }

    /// Names the earliest stage that some partition has not passed.
    fn describe_wait(&self, pending_count: u64) -> String {
        let (run, partitions) = (self.run, || self.run.iter_due_partitions());
        let is_starting = |partition: &&Partition| {
            self.find_status(partition).is_some_and(|it| it.phase == PartitionPhase::Starting)
        };
        if self.status.failures.iter().any(|failure| failure.assignment.run == run.id) {
            return "the restart of a partition that has failed".into();
        }
        if partitions().any(|partition| self.find_status(partition).is_none()) {
            return "a worker".into();
        }
        if let Some(owner) = partitions().find(is_starting).and_then(|it| it.owner.as_ref()) {
            let stores = if run.spec.database.is_some() { "the snapshot to load and " } else { "" };
            return format!("{stores}the services to start on worker {}", owner.name);
        }
        let uncommitted_count: u64 =
            self.iter_partitions().map(|it| it.activity.uncommitted_count).sum();
        match (self.blocked_cursor, self.get_closing_time(), run.spec.pace) {
            (Some(cursor), ..) if (1..pending_count).contains(&uncommitted_count) => format!(
                "the verdict of the request of {cursor}, which holds back {uncommitted_count} later results"
            ),
            (_, None, _) if pending_count == 0 => "new requests".into(),
            (_, Some(Duration::ZERO), _) if pending_count == 0 => "the last commit".into(),
            _ if pending_count == 0 || !self.has_due_request() => {
                "the log to close the newest captures (storage.closing_lag and replay.call_window)"
                    .into()
            }
            (.., Pace::Multiple(speed)) => format!("the recorded pace, at --speed {speed}"),
            (.., Pace::Maximum) => "the candidate and the control to execute requests".into(),
        }
    }

    /// Whether a partition with pending requests trails what the log has released to it.
    fn has_due_request(&self) -> bool {
        let margin = self.run.spec.replay.call_window + OLDEST_REQUEST_DELAY;
        self.get_closing_time() == Some(Duration::ZERO)
            || self.shards.iter().any(|shard| {
                let mut partitions =
                    shard.runs.get(&self.run.id).into_iter().flat_map(|it| &it.partitions);
                partitions
                    .any(|it| it.pending > 0 && it.state.cursor + margin < shard.health.closed)
            })
    }
}

/// A run ends neither before `closing_time` has passed, nor before its requests are settled.
fn estimate_remaining_time(
    pending_count: u64,
    meter: Option<&RateMeter>,
    closing_time: Duration,
) -> Option<Duration> {
    match pending_count {
        0 => Some(closing_time),
        _ => Some(meter?.estimate_duration(pending_count)?.max(closing_time)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_that_of_the_last_minute() {
        let (mut meter, start) = (RateMeter::default(), Instant::now());
        let mut record_count = |second, count| {
            meter.record_count(count, start + Duration::from_secs(second));
            meter.compute_rate()
        };
        assert_eq!([record_count(0, 500), record_count(1, 900)], [None, None]);
        assert_eq!(record_count(10, 1500), Some(100.0));
        assert_eq!(record_count(70, 1530), Some(0.5));
    }

    /// Returns a meter with one sample a second. Each of `phases` has a duration in seconds and a rate.
    fn build_meter(phases: &[(usize, u64)]) -> RateMeter {
        let (mut meter, start, mut count) = (RateMeter::default(), Instant::now(), 0);
        let rates = phases.iter().flat_map(|&(seconds, rate)| std::iter::repeat_n(rate, seconds));
        for (second, rate) in (0..).zip([0].into_iter().chain(rates)) {
            count += rate;
            meter.record_count(count, start + Duration::from_secs(second));
        }
        meter
    }

    #[test]
    fn the_remaining_time_needs_a_steady_rate_and_covers_the_closing_time() {
        for (phases, pending_count, closing_seconds, expected) in [
            (&[(9, 4)][..], 100, 0, Some(25)),
            (&[(9, 50)], 100, 11, Some(11)),
            (&[(9, 0)], 100, 11, None),
            (&[], 100, 11, None),
            (&[], 0, 11, Some(11)),
            // A slow start is not extrapolated, unless it lasts for the whole window.
            (&[(3, 1)], 1200, 0, None),
            (&[(9, 1)], 1200, 0, None),
            (&[(60, 1)], 1200, 0, Some(1200)),
            (&[(6, 1), (3, 60)], 1200, 0, None),
            (&[(6, 1), (12, 60)], 1200, 0, Some(20)),
            // A stall, and the time after it.
            (&[(50, 60), (10, 0)], 1200, 0, None),
            (&[(20, 60), (38, 0), (2, 60)], 1200, 0, None),
        ] {
            let (meter, closing_time) = (build_meter(phases), Duration::from_secs(closing_seconds));
            let time = estimate_remaining_time(pending_count, Some(&meter), closing_time);
            assert_eq!(
                time.map(|time| time.as_secs()),
                expected,
                "{pending_count} after {phases:?}"
            );
        }
    }

    #[test]
    fn a_stalled_run_has_the_rate_zero() {
        assert_eq!(build_meter(&[(51, 60), (9, 0)]).compute_rate(), Some(51.0));
        assert_eq!(build_meter(&[(50, 60), (10, 0)]).compute_rate(), Some(0.0));
    }
}
