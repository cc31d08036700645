//! Detects a node that restarts in a loop, whose heartbeats alone look healthy.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_mins(10);
const MIN_RESTART_COUNT: usize = 3;
/// The loop has ended once a process has run for this long, and twice as long as the previous one.
const MIN_STABLE_DURATION: Duration = Duration::from_secs(10);

/// The recent starts of one node.
pub struct Restarts {
    incarnation: u64,
    times: VecDeque<Instant>,
}

impl Restarts {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, times: VecDeque::new() }
    }

    pub fn record_heartbeat(&mut self, incarnation: u64, now: Instant) {
        if std::mem::replace(&mut self.incarnation, incarnation) != incarnation {
            self.times.push_back(now);
        }
        while self.times.pop_front_if(|time| now - *time > WINDOW).is_some() {}
    }

    /// Returns the problem, if the node is in a restart loop.
    pub fn describe_loop(&self, now: Instant) -> Option<String> {
        let count = self.times.len();
        let (previous, last) = (self.times.get(count.checked_sub(2)?)?, self.times.back()?);
        let is_stable = now - *last >= MIN_STABLE_DURATION.max(2 * (*last - *previous));
        (count >= MIN_RESTART_COUNT && !is_stable)
            .then(|| format!("it has restarted {count} times in the last 10 minutes; see its log"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn third_restart_is_a_loop_until_the_node_keeps_running() {
        let (mut restarts, start) = (Restarts::new(0), Instant::now());
        let at_second = |second| start + Duration::from_secs(second);
        for incarnation in 1..=3 {
            assert_eq!(restarts.describe_loop(at_second(20 * incarnation)), None);
            restarts.record_heartbeat(incarnation, at_second(20 * incarnation));
            restarts.record_heartbeat(incarnation, at_second(20 * incarnation));
        }
        assert!(restarts.describe_loop(at_second(99)).unwrap().contains("restarted 3 times"));
        assert_eq!(restarts.describe_loop(at_second(100)), None);
    }
}
