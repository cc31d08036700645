//! Recognizes the waits that a thread repeats after their timeout, as a poller does. It does no I/O.

use crate::clock::NANOSECONDS_PER_MILLISECOND;

/// A thread that polls this often in a row while the clock stands still is waiting for that to advance.
const SPINNING_POLL_COUNT: u32 = 64;

/// The instruction pointer and the stack pointer of a system call.
pub(super) type CallSite = (u64, u64);

/// What the worker needs to decide whether a timer may fire late. Its times are on the virtual monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Recurrence {
    /// The wait's duration in whole milliseconds if the last expired one had it too, and otherwise 0.
    pub period_ms: i64,
    pub started_at_ns: i64,
    /// When the thread may last have been given a timer, by anything but its own timeout.
    pub woken_at_ns: i64,
}

/// A frozen clock does not tell a request from a timer that fired just before it, but the count of freezes does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Moment {
    pub monotonic_ns: i64,
    pub freeze_count: u64,
}

#[derive(Default)]
pub(super) struct WaitHistory {
    /// The site, the duration in milliseconds and the end of the last wait that reached its timeout.
    last_expiry: Option<(CallSite, i64, Moment)>,
    /// The end of the last timed wait.
    last_exit: Option<Moment>,
    /// The last `poll` with a timeout of zero, and how many such calls in a row it completes.
    last_poll: Option<((CallSite, Moment), u32)>,
    /// The last wait at the site of `last_expiry`, unless it has expired: its period as in [`Recurrence`], and its start.
    last_entry: Option<(i64, i64)>,
    /// Whether it waits for its whole period again after an event, as gunicorn's loop does. A loop with a queue of
    /// timers waits for the remaining time, and only such a loop can have got a further timer from the event.
    has_fixed_timeout: bool,
    /// When an event last ended its recurring wait.
    interrupted_at_ns: i64,
    /// When it started, or last left a wait without a timeout.
    woken_at_ns: i64,
}

fn round_to_milliseconds(duration_ns: i64) -> i64 {
    duration_ns.saturating_add(NANOSECONDS_PER_MILLISECOND / 2) / NANOSECONDS_PER_MILLISECOND
}

impl WaitHistory {
    /// Returns `None` unless the thread's last expired wait was at `site` too.
    pub fn record_entry(
        &mut self,
        site: CallSite,
        duration_ns: i64,
        now: Moment,
    ) -> Option<Recurrence> {
        // It is new, or has been in a wait without a timeout.
        if self.last_exit != Some(now) {
            self.woken_at_ns = now.monotonic_ns;
        }
        let (_, last_ms, _) = self.last_expiry.filter(|expiry| expiry.0 == site)?;
        let period_ms = if last_ms == round_to_milliseconds(duration_ns) { last_ms } else { 0 };
        let last_entry = self.last_entry.replace((period_ms, now.monotonic_ns));
        // Near its deadline or after it, any loop starts a whole period.
        let is_restarted = last_entry.is_some_and(|(last_period_ms, started_at_ns)| {
            (1..last_period_ms / 2 + 1)
                .contains(&round_to_milliseconds(now.monotonic_ns - started_at_ns))
        });
        self.has_fixed_timeout = period_ms > 0 && (self.has_fixed_timeout || is_restarted);
        let interrupted_at_ns = if self.has_fixed_timeout { 0 } else { self.interrupted_at_ns };
        let woken_at_ns = self.woken_at_ns.max(interrupted_at_ns);
        Some(Recurrence { period_ms, started_at_ns: now.monotonic_ns, woken_at_ns })
    }

    /// Records a `poll` with a timeout of zero. Returns whether the thread spins, as Python's
    /// `multiprocessing.connection.wait` does until the clock has passed its deadline.
    pub fn record_poll(&mut self, site: CallSite, now: Moment) -> bool {
        let last_count = self.last_poll.filter(|it| it.0 == (site, now)).map_or(0, |it| it.1);
        self.last_poll = Some(((site, now), last_count.saturating_add(1)));
        last_count >= SPINNING_POLL_COUNT
    }

    pub fn record_expiry(&mut self, site: CallSite, duration_ns: i64, now: Moment) {
        self.last_expiry = Some((site, round_to_milliseconds(duration_ns), now));
        (self.last_entry, self.last_exit) = (None, Some(now));
    }

    /// Records that an event has ended the wait at `site`. It answers the thread's own work if the wait is not
    /// the recurring one, or if the timeout has just started that work.
    pub fn record_event(&mut self, site: CallSite, now: Moment) {
        if self.last_expiry.is_none_or(|(last_site, _, end)| last_site == site && end != now) {
            self.interrupted_at_ns = now.monotonic_ns;
        }
        self.last_exit = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOP_SITE: CallSite = (1, 1);
    const QUERY_SITE: CallSite = (2, 2);
    const PERIOD_NS: i64 = 100 * NANOSECONDS_PER_MILLISECOND;

    fn build_moment(period_count: i64, freeze_count: u64) -> Moment {
        Moment { monotonic_ns: period_count * PERIOD_NS, freeze_count }
    }

    fn build_expired_history() -> WaitHistory {
        let mut history = WaitHistory::default();
        assert_eq!(history.record_entry(LOOP_SITE, PERIOD_NS, build_moment(1, 0)), None);
        history.record_expiry(LOOP_SITE, PERIOD_NS, build_moment(2, 0));
        history
    }

    #[test]
    fn the_answer_to_a_pollers_query_is_no_wake_up() {
        let mut history = build_expired_history();
        assert_eq!(history.record_entry(QUERY_SITE, PERIOD_NS, build_moment(2, 0)), None);
        history.record_event(QUERY_SITE, build_moment(3, 0));
        let expected =
            Recurrence { period_ms: 100, started_at_ns: 3 * PERIOD_NS, woken_at_ns: PERIOD_NS };
        assert_eq!(history.record_entry(LOOP_SITE, PERIOD_NS, build_moment(3, 0)), Some(expected));
    }

    #[test]
    fn a_request_at_the_time_of_an_expiry_is_a_wake_up() {
        for (freeze_count, expected_ns) in [(0, PERIOD_NS), (1, 2 * PERIOD_NS)] {
            let (mut history, now) = (build_expired_history(), build_moment(2, freeze_count));
            history.record_entry(LOOP_SITE, PERIOD_NS, build_moment(2, 0));
            history.record_event(LOOP_SITE, now);
            let recurrence = history.record_entry(LOOP_SITE, PERIOD_NS, now).unwrap();
            assert_eq!(recurrence.woken_at_ns, expected_ns);
        }
    }

    #[test]
    fn an_event_gives_no_timer_to_a_loop_that_restarts_its_timeout() {
        let now = Moment { monotonic_ns: 2 * PERIOD_NS + PERIOD_NS / 2, freeze_count: 1 };
        for (duration_ns, expected_ns) in
            [(PERIOD_NS, PERIOD_NS), (PERIOD_NS / 2, now.monotonic_ns)]
        {
            let mut history = build_expired_history();
            history.record_entry(LOOP_SITE, PERIOD_NS, build_moment(2, 0));
            history.record_event(LOOP_SITE, now);
            let recurrence = history.record_entry(LOOP_SITE, duration_ns, now).unwrap();
            assert_eq!(recurrence.woken_at_ns, expected_ns);
        }
    }

    #[test]
    fn a_pause_without_a_timeout_is_a_wake_up_and_another_duration_is_no_period() {
        let recurrence =
            build_expired_history().record_entry(LOOP_SITE, 2 * PERIOD_NS, build_moment(5, 0));
        let expected =
            Recurrence { period_ms: 0, started_at_ns: 5 * PERIOD_NS, woken_at_ns: 5 * PERIOD_NS };
        assert_eq!(recurrence, Some(expected));
    }
}
