//! The controller of a host's shed threshold. See `journal/shedding.md`.

use std::time::{Duration, Instant};

/// Every session is kept up to this pressure.
const ONSET_PRESSURE: f64 = 0.3;
/// No session is kept from this pressure on.
const FULL_PRESSURE: f64 = 0.9;
const RECOVERY_PER_SECOND: f64 = 0.05;
/// Below this pressure the backlog is gone. Steady overload keeps it above [`ONSET_PRESSURE`].
const IDLE_PRESSURE: f64 = 0.1;
const IDLE_RECOVERY_PER_SECOND: f64 = 0.5;
const DECISION_INTERVAL: Duration = Duration::from_millis(100);
/// A longer interval between updates means that the agent was not running.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// Turns the pressure on an agent into the share of sessions that its tees keep.
///
/// The share is proportional to the room that is left, so under steady overload it settles where
/// intake equals capacity. It falls at once, but only while the backlog grows: a backlog that is
/// draining, as after a pause, sheds nothing. It recovers slowly while a backlog remains.
#[derive(Clone, Debug)]
pub struct ShedController {
    keep_ratio: f64,
    /// The time and pressure of the last decision.
    previous: Option<(Instant, f64)>,
}

impl Default for ShedController {
    fn default() -> Self {
        Self { keep_ratio: 1.0, previous: None }
    }
}

impl ShedController {
    /// Makes the next pressure a starting point. Call it when the pressure can rise without
    /// overload: while the agent cannot drain yet, and when a tee connects with a backlog.
    pub fn forget_pressure(&mut self) {
        self.previous = None;
    }

    /// Takes the fill of the fullest queue, where 1 is its limit, and returns the share of sessions to keep.
    /// Call it at least twice a second.
    pub fn update(&mut self, now: Instant, pressure: f64) -> f64 {
        if let Some((previous_time, previous_pressure)) = self.previous {
            let elapsed = now.saturating_duration_since(previous_time);
            if elapsed < DECISION_INTERVAL {
                return self.keep_ratio;
            }
            let room = (FULL_PRESSURE - pressure) / (FULL_PRESSURE - ONSET_PRESSURE);
            let target = room.clamp(0.0, 1.0);
            if target > self.keep_ratio {
                let is_idle = pressure < IDLE_PRESSURE;
                let rate = if is_idle { IDLE_RECOVERY_PER_SECOND } else { RECOVERY_PER_SECOND };
                self.keep_ratio = target.min(self.keep_ratio + rate * elapsed.as_secs_f64());
            } else if elapsed <= MAX_UPDATE_INTERVAL && pressure >= previous_pressure {
                self.keep_ratio = target;
            }
        }
        self.previous = Some((now, pressure));
        self.keep_ratio
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulates a queue that holds 4 s of capacity, and returns the keep ratio of each 100 ms.
    fn simulate_queue(initial_fill: f64, load_ratios: impl Iterator<Item = f64>) -> Vec<f64> {
        let (mut controller, mut now, mut fill) =
            (ShedController::default(), Instant::now(), initial_fill);
        let step = |load_ratio: f64| {
            now += DECISION_INTERVAL;
            let keep_ratio = controller.update(now, fill);
            fill = (fill + (load_ratio * keep_ratio - 1.0) * 0.1 / 4.0).max(0.0);
            assert!(fill < 1.0, "the queue overflowed");
            keep_ratio
        };
        load_ratios.map(step).collect()
    }

    #[test]
    fn settles_at_capacity_without_undershoot_and_recovers() {
        let loads = std::iter::repeat_n(3.0, 100).chain(std::iter::repeat_n(0.5, 200));
        let ratios = simulate_queue(0.0, loads);
        assert!((ratios[99] - 1.0 / 3.0).abs() < 0.01, "{}", ratios[99]);
        assert!(ratios.iter().all(|&ratio| ratio > 0.33));
        assert!(ratios[120] < 0.5, "{}", ratios[120]);
        assert_eq!(ratios[299], 1.0);
    }

    #[test]
    fn recovers_within_2_seconds_of_an_empty_queue_without_oscillating() {
        for overload_ratio in [1.5, 3.0, 8.0] {
            let loads = std::iter::repeat_n(overload_ratio, 100).chain([0.2; 100]);
            // The queue holds at most 4 s, and drains at nearly the full capacity.
            let ratios = simulate_queue(0.0, loads);
            assert!(ratios[100..].is_sorted() && ratios[155] == 1.0, "{ratios:?}");
        }
    }

    #[test]
    fn sheds_nothing_while_a_backlog_drains() {
        let ratios = simulate_queue(0.95, std::iter::repeat_n(0.2, 100));
        assert!(ratios.iter().all(|&ratio| ratio == 1.0));
    }

    #[test]
    fn ignores_the_rise_during_a_pause_of_the_agent() {
        let (mut controller, start) = (ShedController::default(), Instant::now());
        controller.update(start, 0.0);
        assert_eq!(controller.update(start + Duration::from_secs(5), 1.0), 1.0);
    }
}
