//! Which sessions a live run sheds when it falls behind.

use std::time::Duration;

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
}

impl LagLimit {
    pub fn new(max_lag: Duration) -> Self {
        Self { max_lag, initial_lag: Duration::MAX }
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
    fn sheds_during_catch_up_only_if_the_lag_grows() {
        let mut limit = LagLimit::new(Duration::from_secs(100));
        assert!(!limit.should_shed(&build_backlog(5000, false, true)));
        assert!(!limit.should_shed(&build_backlog(4000, false, true)));
        assert!(limit.should_shed(&build_backlog(4101, false, true)));
    }
}
