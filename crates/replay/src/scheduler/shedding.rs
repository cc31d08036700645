//! Which sessions a live run sheds when it falls behind.

use std::ops::Range;
use std::time::{Duration, Instant};

/// How far behind a request is when it is about to start.
pub(crate) struct Backlog {
    /// The time since the request could first have been replayed.
    pub lag: Duration,
    /// Whether its session holds the others back.
    pub is_bottleneck: bool,
    pub is_first_of_session: bool,
}

pub(crate) struct LagLimit {
    max_lag: Duration,
    /// The lag that the run started with and has not yet worked off. It is not held against the
    /// run, which may have begun at an old snapshot.
    initial_lag: Duration,
    /// The last wait for a stalled change log, which is no overload either.
    stall: Option<Range<Instant>>,
    /// The part of that wait that the run has not yet worked off.
    stall_lag: Duration,
}

impl LagLimit {
    pub fn new(max_lag: Duration) -> Self {
        Self { max_lag, initial_lag: Duration::MAX, stall: None, stall_lag: Duration::ZERO }
    }

    /// Records a wait for a stalled change log, unless a known one ends as late.
    pub fn record_stall(&mut self, stall: Range<Instant>) {
        if self.stall.as_ref().is_none_or(|known| known.end < stall.end) {
            self.stall_lag = stall.end - stall.start;
            self.stall = Some(stall);
        }
    }

    /// Returns the part of a request's `lag` that the last stall may have caused.
    fn attribute_to_stall(&mut self, lag: Duration) -> Duration {
        match &self.stall {
            Some(stall) if stall.end.elapsed() < lag => (stall.end - stall.start).min(lag),
            _ => {
                self.stall_lag = self.stall_lag.min(lag);
                self.stall_lag
            }
        }
    }

    /// Whether to shed the request and the rest of its session.
    ///
    /// A bottleneck is shed before it costs any other session. New sessions are next, so that the
    /// sessions that are compared stay whole.
    pub fn should_shed(&mut self, backlog: &Backlog) -> bool {
        self.initial_lag = self.initial_lag.min(backlog.lag);
        let lag = match self.initial_lag <= self.max_lag {
            true => backlog.lag,
            false => backlog.lag - self.initial_lag,
        };
        let lag = lag.saturating_sub(self.attribute_to_stall(backlog.lag));
        if backlog.is_bottleneck {
            lag > self.max_lag / 4 * 3
        } else if backlog.is_first_of_session {
            lag > self.max_lag
        } else {
            lag > self.max_lag.saturating_add(self.max_lag / 2)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_backlog(lag: u64, is_bottleneck: bool, is_first_of_session: bool) -> Backlog {
        Backlog { lag: Duration::from_secs(lag), is_bottleneck, is_first_of_session }
    }

    #[test]
    fn sheds_bottlenecks_and_then_new_sessions_before_the_others() {
        let mut limit = LagLimit::new(Duration::from_secs(100));
        assert!(!limit.should_shed(&build_backlog(100, false, true)));
        assert!(limit.should_shed(&build_backlog(101, false, true)));
        assert!(!limit.should_shed(&build_backlog(75, true, false)));
        assert!(limit.should_shed(&build_backlog(76, true, false)));
        assert!(!limit.should_shed(&build_backlog(150, false, false)));
        assert!(limit.should_shed(&build_backlog(151, false, false)));
    }

    #[test]
    fn a_wait_for_the_change_log_is_no_lag_until_the_run_has_worked_it_off() {
        let mut limit = LagLimit::new(Duration::from_secs(100));
        assert!(!limit.should_shed(&build_backlog(0, false, true)));
        let start = Instant::now();
        let stall = start..start + Duration::from_secs(110);
        limit.record_stall(stall.clone());
        assert!(!limit.should_shed(&build_backlog(185, true, false)));
        assert!(limit.should_shed(&build_backlog(186, true, false)));
        // A request that was due after the stall shows how much of it remains.
        assert!(!limit.should_shed(&build_backlog(0, false, true)));
        limit.record_stall(stall);
        assert_eq!(limit.stall_lag, Duration::ZERO);
    }

    #[test]
    fn sheds_during_catch_up_only_if_the_lag_grows() {
        let mut limit = LagLimit::new(Duration::from_secs(100));
        assert!(!limit.should_shed(&build_backlog(5000, false, true)));
        assert!(!limit.should_shed(&build_backlog(4000, false, true)));
        assert!(limit.should_shed(&build_backlog(4101, false, true)));
    }
}
