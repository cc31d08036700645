//! Detects that this process did not run for a while, because it was paused or starved.
//!
//! Calls went unanswered and timeouts expired meanwhile, which is not the candidate's fault.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use shadowtee_capture::CaptureId;
use shadowtee_interceptor::Delay;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A longer interval between two ticks is a stall. The interceptor reports the shorter ones that
/// delay a call.
const MIN_STALL: Duration = Duration::from_secs(1);
/// A stall is also one that takes this share of `request_timeout`.
const TIMEOUT_RATIO: u32 = 4;
const MAX_STALL_COUNT: usize = 256;
const MAX_DELAY_COUNT: usize = 4096;

/// When the candidate worked on one request.
pub(crate) struct CandidateActivity {
    pub capture_id: CaptureId,
    /// Until its response.
    pub in_flight: Range<Instant>,
    /// When it can have made its last call.
    pub last_call_at: Instant,
    pub has_calls: bool,
}

pub(crate) struct StallDetector {
    min_stall: Duration,
    last_tick: Instant,
    /// The newest is first.
    stalls: VecDeque<Range<Instant>>,
    /// Those of the interceptors, newest first.
    delays: VecDeque<Delay>,
    /// When the last of `delays` ended.
    delayed_through: Instant,
}

impl StallDetector {
    pub fn new(now: Instant, request_timeout: Duration) -> Self {
        let min_stall = MIN_STALL.min(TICK_INTERVAL + request_timeout / TIMEOUT_RATIO);
        Self {
            min_stall,
            last_tick: now,
            stalls: VecDeque::new(),
            delays: VecDeque::new(),
            delayed_through: now,
        }
    }

    /// Records that the process is running. Call it every [`TICK_INTERVAL`].
    pub fn record_tick(&mut self, now: Instant) {
        if now.duration_since(self.last_tick) > self.min_stall {
            self.record_stall(self.last_tick..now);
        }
        self.last_tick = now;
    }

    /// Records a time in which a part of the environment did not run.
    pub fn record_stall(&mut self, stall: Range<Instant>) {
        match self.stalls.front_mut() {
            Some(newest) if stall.start <= newest.end && newest.start <= stall.end => {
                *newest = newest.start.min(stall.start)..newest.end.max(stall.end);
            }
            _ => {
                self.stalls.truncate(MAX_STALL_COUNT - 1);
                self.stalls.push_front(stall);
            }
        }
    }

    pub fn record_delay(&mut self, delay: Delay) {
        self.delayed_through = self.delayed_through.max(delay.interval.end);
        self.delays.truncate(MAX_DELAY_COUNT - 1);
        self.delays.push_front(delay);
    }

    /// Whether a call of the request may have timed out because shadowtee kept it waiting.
    pub fn has_delayed_call(&self, activity: &CandidateActivity) -> bool {
        if self.delayed_through < activity.in_flight.start {
            return false;
        }
        self.delays.iter().any(|Delay { interval, parent, is_abandoned }| {
            let is_own_call = match parent {
                Some(id) => *id == activity.capture_id,
                None => {
                    interval.start < activity.last_call_at
                        && activity.in_flight.start < interval.end
                        && (activity.has_calls || *is_abandoned)
                }
            };
            // A client that stays connected shows its timeout by responding before the answer.
            let has_timed_out = *is_abandoned
                || interval.contains(&activity.in_flight.end)
                || interval.end - interval.start >= MIN_STALL;
            is_own_call && has_timed_out
        })
    }

    /// Whether the process stalled at some time in `interval`.
    pub fn overlaps(&self, interval: Range<Instant>) -> bool {
        self.stalls.iter().any(|stall| stall.start < interval.end && interval.start < stall.end)
    }

    /// Returns when a wait of `duration` from `start` ends. A stall during it restarts it.
    pub fn get_deadline(&self, start: Instant, duration: Duration) -> Instant {
        let first_stall = self.stalls.iter().rev().find(|stall| start < stall.end);
        let interruption = first_stall.filter(|stall| stall.start < start + duration);
        interruption.map_or(start, |stall| stall.end) + duration
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_excuses_a_request_only_if_its_client_may_have_timed_out() {
        let origin = Instant::now();
        let to_instant = |milliseconds| origin + Duration::from_millis(milliseconds);
        let is_excused = |(delay_end, is_abandoned, response_time)| {
            let mut detector = StallDetector::new(origin, Duration::from_secs(30));
            let interval = to_instant(10)..to_instant(delay_end);
            detector.record_delay(Delay { interval, parent: None, is_abandoned });
            detector.has_delayed_call(&CandidateActivity {
                capture_id: CaptureId::default(),
                in_flight: origin..to_instant(response_time),
                last_call_at: to_instant(response_time),
                has_calls: true,
            })
        };
        let excused_cases = [(50, true, 60), (400, false, 300), (1500, false, 1600)];
        assert_eq!(excused_cases.map(is_excused), [true; 3]);
        assert_eq!([(400, false, 410), (50, true, 5)].map(is_excused), [false; 2]);
    }

    #[test]
    fn a_stall_that_can_cause_a_request_timeout_is_detected() {
        let (start, end) = (Instant::now(), Instant::now() + Duration::from_millis(400));
        let is_detected = |timeout_seconds| {
            let mut detector = StallDetector::new(start, Duration::from_secs(timeout_seconds));
            detector.record_tick(end);
            detector.overlaps(start..end)
        };
        assert_eq!([1, 30].map(is_detected), [true, false]);
    }

    #[test]
    fn a_stall_restarts_the_waits_that_it_interrupts() {
        let origin = Instant::now();
        let to_instant = |seconds| origin + Duration::from_secs(seconds);
        let mut detector = StallDetector::new(to_instant(10), Duration::from_secs(30));
        detector.record_tick(to_instant(11));
        detector.record_tick(to_instant(20));
        assert!(!detector.overlaps(to_instant(9)..to_instant(11)));
        assert!(detector.overlaps(to_instant(10)..to_instant(12)));
        let call_window = Duration::from_secs(5);
        assert_eq!(detector.get_deadline(to_instant(5), call_window), to_instant(10));
        assert_eq!(detector.get_deadline(to_instant(10), call_window), to_instant(25));
        assert_eq!(detector.get_deadline(to_instant(21), call_window), to_instant(26));
    }
}
