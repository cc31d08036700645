//! Reports the times at which shadowtee kept a client waiting, so that the client is not blamed for
//! its timeouts.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::Server;
use crate::protocol::{ServerMessage, WireContext, WireDelay, read_monotonic_clock};

const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// How many ticks pass between two [`ServerMessage::Progress`] messages.
const PROGRESS_TICK_COUNT: u32 = 3;
/// A client that stops waiting after less than this has not timed out.
pub(super) const MIN_ABANDONED_DELAY: Duration = Duration::from_millis(20);
/// A client may have stopped waiting for a later answer without closing its connection.
const MIN_ANSWERED_DELAY: Duration = Duration::from_millis(250);
/// The delays beyond this count are merged until they are sent.
const MAX_UNSENT_COUNT: usize = 256;

pub(super) struct DelayMonitor(Mutex<State>);

struct State {
    last_tick: Duration,
    /// The tick before the last, if the process did not run in between.
    stall_start: Option<Duration>,
    unsent_delays: Vec<WireDelay>,
}

impl DelayMonitor {
    pub(super) fn new() -> Self {
        let last_tick = read_monotonic_clock();
        Self(Mutex::new(State { last_tick, stall_start: None, unsent_delays: Vec::new() }))
    }

    /// Returns the earliest time at which the event that is being handled may have arrived.
    fn get_arrival_time(&self) -> Duration {
        let (state, now) = (self.0.lock(), read_monotonic_clock());
        let current_stall_start =
            (now - state.last_tick > 2 * TICK_INTERVAL).then_some(state.last_tick);
        state.stall_start.or(current_stall_start).unwrap_or(now)
    }

    fn record_delay(&self, delay: WireDelay) {
        let delays = &mut self.0.lock().unsent_delays;
        match delays.get_mut(MAX_UNSENT_COUNT) {
            Some(merged) => *merged = (merged.0.min(delay.0), delay.1, None, true),
            None => delays.push(delay),
        }
    }
}

/// Times a client's wait. Dropping it without [`finish`](Self::finish) means that the client left.
pub(super) struct Wait {
    server: Arc<Server>,
    started_at: Duration,
    is_abandoned: bool,
    pub(super) context: WireContext,
}

impl Wait {
    pub(super) fn start(server: &Arc<Server>) -> Self {
        let started_at = server.delays.get_arrival_time();
        Self { server: server.clone(), started_at, is_abandoned: true, context: None }
    }

    /// Excludes the time that the client took to send its request.
    pub(super) fn restart(&mut self) {
        self.started_at = self.started_at.max(self.server.delays.get_arrival_time());
    }

    pub(super) fn finish(mut self) {
        self.is_abandoned = false;
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let now = read_monotonic_clock();
        let min_delay = if self.is_abandoned { MIN_ABANDONED_DELAY } else { MIN_ANSWERED_DELAY };
        if now - self.started_at >= min_delay {
            self.server.delays.record_delay((
                self.started_at,
                now,
                self.context,
                self.is_abandoned,
            ));
        }
    }
}

/// Detects the times at which this process does not run.
pub(super) async fn record_ticks(server: Arc<Server>) {
    loop {
        tokio::time::sleep(TICK_INTERVAL).await;
        let (mut state, now) = (server.delays.0.lock(), read_monotonic_clock());
        state.stall_start = (now - state.last_tick > 2 * TICK_INTERVAL).then_some(state.last_tick);
        state.last_tick = now;
    }
}

/// Sends the delays, and the time up to which there are no others.
pub(super) async fn report_progress(server: Arc<Server>) {
    loop {
        let running_at = read_monotonic_clock();
        // The events that arrived before `running_at` are handled meanwhile.
        tokio::time::sleep(TICK_INTERVAL * PROGRESS_TICK_COUNT).await;
        let (delays, is_recovering) = {
            let mut state = server.delays.0.lock();
            let is_recovering = read_monotonic_clock() - state.last_tick > 2 * TICK_INTERVAL;
            (std::mem::take(&mut state.unsent_delays), is_recovering || state.stall_start.is_some())
        };
        let running_at = Some(running_at).filter(|_| !is_recovering);
        server.worker.report(ServerMessage::Progress { running_at, delays }, None).await;
    }
}
