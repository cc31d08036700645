//! Chooses the steps of virtual time within one window. It does no I/O.
//!
//! Timers fire in the order of their deadlines, with these exceptions, which `journal/timer-steps.md` explains:
//!
//! - The timer of a poller that has nothing to do is deferred until something changes, and any poller's
//!   last one until the window's end.
//! - A quiet window is that of a request without late work. It skips the pollers of jobs, which would only do other
//!   requests' work, and does not wait for the other pollers to find nothing.
//! - Beyond a budget of steps, a jump lets recurring timers fire late, by a fraction of the elapsed time.
//!
//! All these timers still fire before any later timer that is not recurring, such as a timeout.

use std::time::Duration;

use foldhash::HashSet;
use shadowtee_sandbox::{RecurringTimer, TimerSnapshot};

/// After this many steps, a window that need not be exact may jump.
const EXACT_STEP_COUNT: u32 = 32;
/// After this many, any window may jump, and over any timer.
const MAX_ORDERED_STEP_COUNT: u32 = 1024;
/// A jump is this fraction of the time since the window's start.
const JUMP_DIVISOR: u32 = 8;
/// Late timers fire this long before the next one that is not recurring.
const ORDER_MARGIN: Duration = Duration::from_millis(1);

/// Further kinds of difference are always checked.
const MAX_KIND_COUNT: usize = 1 << 16;

/// What the windows have shown about pollers, which are known by their periods.
#[derive(Default)]
pub(crate) struct PollerPeriods {
    /// Those that have had an effect without a visible cause, as one that counts its wake-ups has.
    active: HashSet<Duration>,
    /// Those that have had any effect.
    jobs: HashSet<Duration>,
    /// Whether a result has depended on one of `jobs` running on time, so that none may be skipped.
    pub(super) are_jobs_needed: bool,
    /// Hashes of the kinds of difference that do not depend on that.
    independent_kinds: HashSet<u64>,
}

impl PollerPeriods {
    pub(super) fn is_independent(&self, kind: u64) -> bool {
        !self.are_jobs_needed && self.independent_kinds.contains(&kind)
    }

    pub(super) fn record_independence(&mut self, kind: u64) {
        if self.independent_kinds.len() < MAX_KIND_COUNT {
            self.independent_kinds.insert(kind);
        }
    }

    pub(super) fn find_longest_job(&self) -> Option<Duration> {
        self.jobs.iter().max().copied()
    }
}

/// What the next step may do.
#[derive(Clone, Copy)]
pub(super) struct StepLimits {
    /// The time until the window's end.
    pub remaining_time: Duration,
    pub may_defer: bool,
    pub may_jump: bool,
    /// Whether the last wake-up of each busy poller moves to the end. That puts the sides' jobs in phase, so that
    /// they write equal times.
    pub aligns_pollers: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub duration: Duration,
    /// They must not fire in this step.
    pub deferred_timers: Vec<RecurringTimer>,
}

pub(super) struct StepPlanner {
    call_window: Duration,
    /// This and `changed_at` are on the sandbox's monotonic clock.
    started_at: Duration,
    /// When a poller may last have got work.
    changed_at: Duration,
    step_count: u32,
    /// The periods of the idle pollers that the last step has fired, if it has fired nothing else.
    fired_periods: Vec<Duration>,
    /// The period of all timers that the last step has fired, if they have the same.
    sole_period: Option<Duration>,
    /// Whether the last step has fired one of them late.
    has_fired_late: bool,
    pub has_jumped: bool,
}

impl StepPlanner {
    pub fn new(now: Duration, call_window: Duration) -> Self {
        Self {
            call_window,
            started_at: now,
            changed_at: now,
            step_count: 0,
            fired_periods: Vec::new(),
            sole_period: None,
            has_fired_late: false,
            has_jumped: false,
        }
    }

    /// Records that the last step has had an effect. Returns whether that may be a deferred timer's, and so late.
    pub fn record_effect(&mut self, now: Duration, periods: &mut PollerPeriods) -> bool {
        let is_late = self.has_fired_late;
        // A poller's first wake-up may have found the branch's own rows.
        periods.active.extend(self.fired_periods.iter().filter(|_| !self.changed_at.is_zero()));
        periods.jobs.extend(self.sole_period);
        self.record_change(now);
        is_late
    }

    /// Lets a quiet window defer the pollers before their first wake-up.
    pub fn assume_idle_pollers(&mut self) {
        self.changed_at = Duration::ZERO;
    }

    /// Removes the timers that a quiet window skips from `timers`, and returns them. None is skipped once it is
    /// `max_delay` late.
    pub fn take_job_timers(
        &self,
        timers: &mut TimerSnapshot,
        periods: &PollerPeriods,
        max_delay: Duration,
    ) -> Vec<RecurringTimer> {
        let now = timers.now;
        let is_skipped = |timer: &mut RecurringTimer| {
            let period = self.get_poll_period(timer, now, Duration::ZERO);
            period.is_some_and(|it| periods.jobs.contains(&it) && !periods.active.contains(&it))
                && !periods.are_jobs_needed
                && now.saturating_sub(timer.due_at) < max_delay
        };
        timers.recurring_timers.extract_if(.., is_skipped).collect()
    }

    /// Makes every poller run again before it is deferred.
    pub fn record_change(&mut self, now: Duration) {
        (self.changed_at, self.fired_periods, self.has_fired_late) = (now, Vec::new(), false);
    }

    /// Returns the period of `timer` if its thread has only repeated one wait for a whole call window, so that it has
    /// no request's timers, and has run after `time`.
    fn get_poll_period(
        &self,
        timer: &RecurringTimer,
        now: Duration,
        time: Duration,
    ) -> Option<Duration> {
        timer.period.filter(|_| timer.woken_at + self.call_window <= now && timer.started_at > time)
    }

    /// Returns `None` if no timer is due until the window's end.
    pub fn choose_step(
        &mut self,
        timers: &TimerSnapshot,
        limits: StepLimits,
        periods: &PollerPeriods,
    ) -> Option<Step> {
        let (now, end) = (timers.now, timers.now + limits.remaining_time);
        let (mut pollers, mut others): (Vec<RecurringTimer>, Vec<_>) =
            timers.recurring_timers.iter().partition(|timer| {
                let period = self.get_poll_period(timer, now, self.changed_at);
                period.is_some_and(|it| !periods.active.contains(&it))
            });
        let may_align = limits.aligns_pollers && timers.single_due_at.is_none_or(|it| it > end);
        let mut aligned_timers = Vec::new();
        for timer in others.iter_mut().filter(|timer| may_align && timer.due_at < end) {
            let period = self.get_poll_period(timer, now, self.started_at);
            if period.is_some_and(|period| end <= timer.due_at + period) {
                aligned_timers.push(*timer);
                timer.due_at = end;
            }
        }
        let first_poller = pollers.iter().min_by_key(|timer| timer.due_at).copied();
        let undeferred = first_poller.filter(|_| !limits.may_defer);
        let due_times = others.iter().chain(&undeferred).map(|timer| timer.due_at);
        let mut time = due_times.chain(timers.single_due_at).min().unwrap_or(Duration::MAX);
        // No timer is late beyond this.
        let limit = timers.single_due_at.map_or(end, |it| end.min(it.saturating_sub(ORDER_MARGIN)));
        let (elapsed, limit) = (now - self.started_at, limit.max(now));
        let jump_time = match self.step_count {
            MAX_ORDERED_STEP_COUNT.. => end.min(now + elapsed / JUMP_DIVISOR),
            EXACT_STEP_COUNT.. if limits.may_jump => {
                limit.min(now + self.call_window.min(elapsed / JUMP_DIVISOR))
            }
            _ => Duration::ZERO,
        };
        self.has_jumped |= jump_time > time.max(now);
        time = time.max(jump_time);
        // A poller's thread may hide a job, or be a heartbeat that a supervisor awaits, so it runs in each call window.
        let max_deferral = self.call_window;
        let release = first_poller.map(|it| (it, limit.min(it.due_at + max_deferral).max(now)));
        let release = release.filter(|(poller, at)| poller.due_at <= *at && *at < time);
        if let Some((_, release_time)) = release {
            time = release_time;
        } else if time > end {
            return None;
        }
        time = time.max(now);
        // One period at a time, so that an effect shows which poller has had it.
        let is_fired = |timer: &mut RecurringTimer| {
            timer.due_at <= time
                && (!limits.may_defer || release.is_some_and(|it| it.0.period == timer.period))
        };
        let fired = Vec::from_iter(pollers.extract_if(.., is_fired));
        self.has_fired_late = fired.iter().any(|timer| timer.due_at < time);
        self.fired_periods = fired.iter().filter_map(|timer| timer.period).collect();
        let due_timers = fired.iter().chain(others.iter().filter(|timer| timer.due_at <= time));
        let mut due_periods = due_timers.map(|timer| timer.period);
        self.sole_period =
            due_periods.next().flatten().filter(|&first| due_periods.all(|it| it == Some(first)));
        if timers.single_due_at.is_some_and(|due_at| due_at <= time) {
            self.record_change(time);
            self.sole_period = None;
        }
        if others.iter().any(|timer| timer.due_at <= time) {
            (self.fired_periods, self.has_fired_late) = Default::default();
        }
        pollers.extend(aligned_timers.into_iter().filter(|_| time < end));
        self.step_count += 1;
        Some(Step { duration: time - now, deferred_timers: pollers })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(5);
    const START: Duration = Duration::from_secs(100);

    /// Threads that wait for one period after each expiry, and timers that fire once.
    struct Simulation {
        timers: TimerSnapshot,
        single_times: Vec<Duration>,
        planner: StepPlanner,
        periods: PollerPeriods,
        limits: StepLimits,
    }

    impl Simulation {
        /// Each thread has its period in milliseconds, and whether the request has woken it.
        fn new(threads: &[(u64, bool)], single_times_ms: &[u64]) -> Self {
            let build_timer = |&(period_ms, is_woken)| RecurringTimer {
                due_at: START + Duration::from_millis(period_ms),
                period: Some(Duration::from_millis(period_ms)),
                started_at: START,
                woken_at: if is_woken { START } else { Duration::ZERO },
            };
            let recurring_timers = threads.iter().map(build_timer).collect();
            let single_times = single_times_ms.iter().map(|&it| START + Duration::from_millis(it));
            Self {
                timers: TimerSnapshot { now: START, single_due_at: None, recurring_timers },
                single_times: single_times.collect(),
                planner: StepPlanner::new(START, WINDOW),
                periods: PollerPeriods::default(),
                limits: StepLimits {
                    remaining_time: WINDOW,
                    may_defer: true,
                    may_jump: true,
                    aligns_pollers: false,
                },
            }
        }

        /// Returns the milliseconds since the start of each step until `end`.
        fn run_until(&mut self, end: Duration) -> Vec<u128> {
            std::iter::from_fn(|| self.run_step(end)).collect()
        }

        fn run_step(&mut self, end: Duration) -> Option<u128> {
            self.timers.single_due_at = self.single_times.iter().min().copied();
            self.limits.remaining_time = START + end - self.timers.now;
            let step = self.planner.choose_step(&self.timers, self.limits, &self.periods)?;
            self.timers.now += step.duration;
            let now = self.timers.now;
            self.single_times.retain(|&time| time > now);
            for timer in &mut self.timers.recurring_timers {
                if timer.due_at <= now && !step.deferred_timers.contains(timer) {
                    (timer.started_at, timer.due_at) = (now, now + timer.period.unwrap());
                }
            }
            Some((now - START).as_millis())
        }
    }

    #[test]
    fn an_idle_poller_runs_once_after_the_request_and_once_at_the_end() {
        assert_eq!(Simulation::new(&[(100, false)], &[]).run_until(WINDOW), [100, 5000]);
        let mut simulation = Simulation::new(&[(100, false), (1000, true)], &[]);
        assert_eq!(simulation.run_until(WINDOW), [100, 1000, 2000, 3000, 4000, 5000, 5000]);
    }

    #[test]
    fn a_deferred_poller_runs_before_and_after_a_single_timer() {
        let mut simulation = Simulation::new(&[(100, false)], &[2000]);
        assert_eq!(simulation.run_until(WINDOW), [100, 1999, 2000, 2099, 5000]);
    }

    #[test]
    fn a_poller_with_an_effect_after_its_deferral_is_not_deferred_again() {
        let mut simulation = Simulation::new(&[(500, false), (700, false)], &[]);
        let times = [(); 3].map(|()| simulation.run_step(WINDOW).unwrap());
        assert_eq!(times, [500, 700, 5000]);
        assert!(simulation.planner.record_effect(START + WINDOW, &mut simulation.periods));
        assert_eq!(simulation.periods.active, HashSet::from_iter([Duration::from_millis(500)]));
        let times = simulation.run_until(Duration::from_millis(6500));
        assert_eq!(times, [5000, 5500, 5700, 6000, 6500, 6500]);
    }

    #[test]
    fn the_last_wake_up_of_a_busy_poller_moves_to_the_end() {
        let mut simulation = Simulation::new(&[(1400, false), (1500, true)], &[]);
        simulation.periods.active.insert(Duration::from_millis(1400));
        simulation.limits.aligns_pollers = true;
        assert_eq!(simulation.run_until(WINDOW), [1400, 1500, 2800, 3000, 4500, 5000]);
    }

    #[test]
    fn a_quiet_window_fires_each_poller_once_and_skips_a_job_for_a_limited_time() {
        let mut simulation = Simulation::new(&[(200, false), (1000, false)], &[]);
        simulation.planner.assume_idle_pollers();
        assert_eq!(simulation.run_step(WINDOW), Some(5000));
        let Simulation { planner, periods, timers, .. } = &mut simulation;
        planner.record_effect(timers.now, periods);
        assert!(periods.active.is_empty());
        for (delay_ms, expected_count) in [(0, 1), (2499, 1), (2500, 0)] {
            let now = timers.now + Duration::from_millis(200 + delay_ms);
            let mut timers = TimerSnapshot { now, ..timers.clone() };
            let skipped = planner.take_job_timers(&mut timers, periods, WINDOW / 2);
            assert_eq!(skipped.len(), expected_count, "{delay_ms} ms late");
        }
    }

    #[test]
    fn a_window_without_deferral_visits_every_deadline() {
        let mut simulation = Simulation::new(&[(100, false)], &[]);
        simulation.limits = StepLimits { may_defer: false, may_jump: false, ..simulation.limits };
        assert_eq!(simulation.run_until(WINDOW), Vec::from_iter((100..=5000).step_by(100)));
    }

    #[test]
    fn jumps_bound_the_steps_and_pass_no_single_timer() {
        let mut simulation = Simulation::new(&[(1, true)], &[3000]);
        let times = simulation.run_until(WINDOW);
        assert!(simulation.planner.has_jumped && times.len() < 100, "{times:?}");
        assert!(times.contains(&2999) && times.contains(&3000), "{times:?}");
        assert!(times.array_windows().all(|[time, next]| next - time <= time / 8 + 2), "{times:?}");
    }

    #[test]
    fn a_long_window_has_a_bounded_number_of_steps() {
        let hour = Duration::from_hours(1);
        let times = Simulation::new(&[(100, false)], &[]).run_until(hour);
        assert!(times.len() <= 720, "{times:?}");
        assert!(times.array_windows().all(|[time, next]| next - time <= 5100), "{times:?}");
        let single_times_ms = Vec::from_iter((100..3_600_000).step_by(100));
        assert!(Simulation::new(&[], &single_times_ms).run_until(hour).len() < 1100);
    }
}
