//! Releases a scheduler that spins because its timer has fired before its time on the wall clock.
//!
//! A window advances both clocks, and the next execution sets back only the wall clock. A scheduler that sleeps until
//! its job is due, and then loops until the wall clock agrees, would therefore never leave that loop.

use std::time::Duration;

use super::{CLOCK_STEP_MARGIN, Instance};
use crate::ReplayError;
use crate::context::to_system_time;

/// How long the wall clock shows the later time, unless the sandbox becomes idle.
const RELEASE_DURATION: Duration = Duration::from_millis(20);

impl Instance {
    /// Advances the virtual clocks by `step`. `is_idle` is the result of the last idle check.
    pub async fn advance_time(&self, step: Duration, is_idle: bool) {
        if is_idle && self.sandbox().get_next_deadline().is_some_and(|deadline| deadline <= step) {
            self.is_woken_by_timer.set(true);
        }
        self.sandbox().advance_time(step).await;
    }

    /// Briefly shows a sandbox that has been busy ever since a timer the wall time that its monotonic clock implies.
    /// No request may be waiting for its response. Returns whether the sandbox has become idle.
    pub async fn release_spinning_scheduler(&self) -> Result<bool, ReplayError> {
        let (now, lag) = (self.read_clock(), self.clock_lag.get());
        if !self.is_woken_by_timer.get() || lag.is_zero() || !self.is_ready() {
            return Ok(false);
        }
        let (sandbox, stores) = (self.sandbox(), self.stores.list_redis_stores());
        // A paused server lets no key expire.
        for store in &stores {
            store.pause_writes(true).await.map_err(|error| self.to_store_error(error))?;
        }
        sandbox.set_clock(to_system_time(now + lag + CLOCK_STEP_MARGIN), None);
        let is_idle = sandbox.wait_until_idle(RELEASE_DURATION).await;
        sandbox.set_clock(to_system_time(now), None);
        // The scheduler may have planned its next run from that time.
        self.clock_lag.set(lag + CLOCK_STEP_MARGIN);
        for store in &stores {
            store.pause_writes(false).await.map_err(|error| self.to_store_error(error))?;
        }
        Ok(is_idle)
    }
}
