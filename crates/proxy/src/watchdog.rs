//! A timeout that restarts on activity, without touching the timer wheel each time.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

pub(crate) struct Watchdog {
    timeout: Duration,
    last_activity: Cell<Instant>,
}

impl Watchdog {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, last_activity: Cell::new(Instant::now()) }
    }

    pub fn record_activity(&self) {
        self.last_activity.set(Instant::now());
    }

    pub async fn wait_for_expiry(&self) {
        loop {
            let last_activity = self.last_activity.get();
            sleep_until(last_activity + self.timeout).await;
            if self.last_activity.get() == last_activity {
                return;
            }
        }
    }
}
