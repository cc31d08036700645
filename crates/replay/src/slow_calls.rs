//! Decides which calls are answered with production's latency, so that a timeout below it shows.
//!
//! One sandbox serves the traffic of many production instances, so it cannot wait for every call.

use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::Capture;
use shadowtee_diff::Production;

use crate::routes::{RouteKey, get_route_key};

/// A faster call is always answered at once.
const MIN_LATENCY: Duration = Duration::from_millis(250);
/// The share of a latency that is reproduced. Production's own timeout may be just above the whole.
const DELAY_RATIO: f64 = 0.75;

/// How long an answer's head waits, and how long its body takes after that.
#[derive(Clone, Copy, Default)]
pub(crate) struct AnswerDelay {
    pub head: Duration,
    pub body: Duration,
}

/// The head or the end of a call's complete response, if it was slow and preceded that of its request.
pub(crate) struct SlowCall {
    /// In [`Production::calls`].
    index: usize,
    /// The call's route, and whether `latency` includes the body. A read timeout covers only the head.
    key: (RouteKey, bool),
    latency: Duration,
}

/// Returns the durations of `call`. A body counts only if it ended before the response to `request`.
fn measure_call(call: &Capture, request: &Capture) -> AnswerDelay {
    let Some(response) = call.exchange.outcome.response() else { return AnswerDelay::default() };
    let interval = response.get_body_interval().unwrap_or(call.latency..call.latency);
    let limit = request.header.timestamp.duration_since(call.header.timestamp - call.latency);
    let [head, end] = [interval.start, interval.end]
        .map(|time| if time <= limit { time } else { Duration::ZERO });
    AnswerDelay { head, body: end.saturating_sub(head) }
}

pub(crate) fn list_slow_calls(Production { capture, calls }: &Production) -> Vec<SlowCall> {
    let list_parts = |(index, call)| {
        let AnswerDelay { head, body } = measure_call(call, capture);
        let parts =
            [(false, head), (true, head + body)].into_iter().filter(|it| it.1 >= MIN_LATENCY);
        parts.map(move |(has_body, latency)| SlowCall {
            index,
            key: (get_route_key(call), has_body),
            latency,
        })
    };
    calls.iter().enumerate().flat_map(list_parts).collect()
}

/// For each call route, the highest latency with which one inbound route has been tested.
#[derive(Debug, Default)]
pub(crate) struct TestedLatencies(HashMap<(RouteKey, bool), Duration>);

impl TestedLatencies {
    pub fn is_untested(&self, call: &SlowCall) -> bool {
        self.0.get(&call.key).is_none_or(|&tested| call.latency > tested + tested / 4)
    }

    pub fn add_calls(&mut self, calls: &[SlowCall]) {
        for call in calls {
            if self.is_untested(call) {
                self.0.insert(call.key, call.latency);
            }
        }
    }

    /// Returns the delay of each untested call of `production`, by its index. Together they take at
    /// most half of `request_timeout`.
    pub fn plan_delays(
        &self,
        production: &Production,
        request_timeout: Duration,
    ) -> HashMap<usize, AnswerDelay> {
        let ratio =
            DELAY_RATIO.min((request_timeout / 2).div_duration_f64(production.capture.latency));
        let calls = list_slow_calls(production).into_iter().filter(|call| self.is_untested(call));
        let plan_delay = |SlowCall { index, .. }| {
            let AnswerDelay { head, body } =
                measure_call(&production.calls[index], &production.capture);
            (index, AnswerDelay { head: head.mul_f64(ratio), body: body.mul_f64(ratio) })
        };
        calls.map(plan_delay).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_latency_that_rises_in_small_steps_is_tested_again() {
        let mut latencies = TestedLatencies::default();
        let results = [400, 450, 500, 550, 300].map(|milliseconds| {
            let call = SlowCall {
                index: 0,
                key: (1, false),
                latency: Duration::from_millis(milliseconds),
            };
            let is_untested = latencies.is_untested(&call);
            latencies.add_calls(&[call]);
            is_untested
        });
        assert_eq!(results, [true, false, false, true, false]);
    }
}
