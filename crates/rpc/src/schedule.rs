//! Periodic timers that expire together.

use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// A common origin for periodic work. Waking an idle thread costs more than most periodic work does,
/// so timers of one schedule expire at multiples of their intervals, and share their wake-ups.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    origin: Instant,
}

impl Schedule {
    /// Starts a schedule now.
    pub fn start() -> Self {
        Self { origin: Instant::now() }
    }

    /// Returns a timer for the next multiple of `interval`, which must not be zero.
    pub fn create_timer(self, interval: Duration) -> Sleep {
        let now = Instant::now();
        let phase = now.duration_since(self.origin).as_nanos() % interval.as_nanos();
        sleep_until(now + interval - Duration::from_nanos(phase as u64))
    }
}
