//! Decides which calls are answered with production's latency, so that a timeout below it shows.
//!
//! One sandbox serves the traffic of many production instances, so it cannot wait for every call.

use std::time::Duration;

use foldhash::HashMap;
use shadowtee_diff::Production;

use crate::routes::{RouteKey, get_route_key};

/// A faster call is always answered at once.
const MIN_LATENCY: Duration = Duration::from_millis(250);
/// The share of a latency that is reproduced. Production's own timeout may be just above the whole.
const DELAY_RATIO: f64 = 0.75;

/// A slow call whose complete response preceded that of its request.
pub(crate) struct SlowCall {
    /// In [`Production::calls`].
    index: usize,
    route: RouteKey,
    latency: Duration,
}

pub(crate) fn list_slow_calls(Production { capture, calls }: &Production) -> Vec<SlowCall> {
    let slow_calls = calls.iter().enumerate().filter(|(_, call)| {
        call.latency >= MIN_LATENCY
            && call.header.timestamp <= capture.header.timestamp
            && call.exchange.outcome.response().is_some()
    });
    slow_calls
        .map(|(index, call)| SlowCall { index, route: get_route_key(call), latency: call.latency })
        .collect()
}

/// For each call route, the highest latency with which one inbound route has been tested.
#[derive(Debug, Default)]
pub(crate) struct TestedLatencies(HashMap<RouteKey, Duration>);

impl TestedLatencies {
    pub fn is_untested(&self, call: &SlowCall) -> bool {
        self.0.get(&call.route).is_none_or(|&tested| call.latency > tested + tested / 4)
    }

    pub fn add_calls(&mut self, calls: &[SlowCall]) {
        for call in calls {
            if self.is_untested(call) {
                self.0.insert(call.route, call.latency);
            }
        }
    }

    /// Returns the delay of each untested call of `production`, by its index. Together they take at
    /// most half of `request_timeout`.
    pub fn plan_delays(
        &self,
        production: &Production,
        request_timeout: Duration,
    ) -> HashMap<usize, Duration> {
        let ratio =
            DELAY_RATIO.min((request_timeout / 2).div_duration_f64(production.capture.latency));
        let calls = list_slow_calls(production).into_iter().filter(|call| self.is_untested(call));
        calls.map(|call| (call.index, call.latency.mul_f64(ratio))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latency_that_rises_in_small_steps_is_tested_again() {
        let mut latencies = TestedLatencies::default();
        let results = [400, 450, 500, 550, 300].map(|milliseconds| {
            let call =
                SlowCall { index: 0, route: 1, latency: Duration::from_millis(milliseconds) };
            let is_untested = latencies.is_untested(&call);
            latencies.add_calls(&[call]);
            is_untested
        });
        assert_eq!(results, [true, false, false, true, false]);
    }
}
