//! Marks the calls of one execution that reverse production's order of two related writes, or that retry too early.
//! It does no I/O. A mark is a difference if only one side's call has it.
//!
//! Concurrent calls arrive in any order. So an order counts as reversed only if the side has waited for one call at a time.

use std::time::Duration;

use foldhash::HashSet;
use shadowtee_capture::{Capture, EARLY_RETRY_HEADER, REVERSED_ORDER_HEADER, Timestamp};
use shadowtee_diff::{MIN_REPLAYED_LATENCY, is_safe_method};

use super::has_same_content;
use crate::answer_delays::{AnswerDelay, ROUNDING_MARGIN};

/// Only this many of the recordings that precede a call's are checked.
const MAX_PREDECESSOR_COUNT: usize = 16;
/// Identifiers are searched in this many bytes of a body.
const MAX_BODY_BYTES: usize = 4096;
const MIN_IDENTIFIER_LENGTH: usize = 3;
/// gRPC and many other APIs read with `POST`, and begin the method's name with one of these.
const READ_VERBS: [&str; 9] =
    ["get", "list", "search", "query", "find", "fetch", "read", "lookup", "batchget"];
/// Production has obeyed `Retry-After` if it waited for at most this much longer.
const RETRY_MARGIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct CallSequence {
    /// When the last answer ends.
    answered_at: Duration,
    /// Whether a call has begun before that.
    has_concurrent_calls: bool,
    /// The unused recordings that a related write has overtaken, if the side has only waited for answers since.
    overtaken_indexes: HashSet<usize>,
    /// The recordings with `Retry-After`, each with the end of its answer.
    rejections: Vec<(usize, Duration)>,
}

fn is_write(call: &Capture) -> bool {
    let name = call.route.rsplit(['/', ':', '.']).next().unwrap_or_default();
    let name = name.trim_start_matches('_').to_ascii_lowercase();
    !is_safe_method(&call.exchange.request.method)
        && !READ_VERBS.iter().any(|verb| name.starts_with(verb))
}

/// Lists the terms with a digit in the target and the body of `call`, except for those of its route.
fn list_identifiers(call: &Capture) -> HashSet<&[u8]> {
    let request = &call.exchange.request;
    let texts =
        [request.target.as_bytes(), &request.body[..request.body.len().min(MAX_BODY_BYTES)]];
    let terms = texts.into_iter().flat_map(|text| text.split(|byte| !byte.is_ascii_alphanumeric()));
    let is_identifier = |term: &&[u8]| {
        term.len() >= MIN_IDENTIFIER_LENGTH
            && term.iter().any(u8::is_ascii_digit)
            && !call.route.as_bytes().windows(term.len()).any(|it| it == *term)
    };
    terms.filter(is_identifier).collect()
}

fn get_start(call: &Capture) -> Timestamp {
    call.header.timestamp - call.latency
}

/// Whether production began `later` after `earlier` had ended, and they are different writes to one host that share
/// an identifier.
fn is_related_write(earlier: &Capture, later: &Capture) -> bool {
    let [first, second] = [earlier, later].map(|it| &it.exchange.request);
    earlier.header.timestamp <= get_start(later)
        && first.authority == second.authority
        && (&first.method, &earlier.route) != (&second.method, &later.route)
        && is_write(earlier)
        && is_write(later)
        && !list_identifiers(earlier).is_disjoint(&list_identifiers(later))
}

fn get_retry_delay(call: &Capture) -> Option<Duration> {
    let response = call.exchange.outcome.response().filter(|it| matches!(it.status, 429 | 503))?;
    let seconds: u32 = str::from_utf8(response.headers.get("retry-after")?).ok()?.parse().ok()?;
    Some(Duration::from_secs(seconds.into()))
}

/// Whether `retry` repeats `rejected` after its `Retry-After` in production, and the side has waited for less than half of that.
fn is_early_retry(rejected: &Capture, retry: &Capture, wait: Duration) -> bool {
    get_retry_delay(rejected).is_some_and(|delay| {
        let recorded_wait = get_start(retry).duration_since(rejected.header.timestamp);
        wait < delay / 2
            && (delay - ROUNDING_MARGIN..=delay + RETRY_MARGIN).contains(&recorded_wait)
            && has_same_content(&rejected.exchange.request, &retry.exchange.request)
    })
}

impl CallSequence {
    /// Adds a call that `recordings[index]` answers after `delay`, and returns its mark. It arrives at `now`, on a
    /// clock that `is_running` or that moves only while the side is idle. `delay` grows if the call overtakes a
    /// related write, so that a concurrent call arrives during it.
    pub fn add_call(
        &mut self,
        (recordings, is_used): (&[Capture], &[bool]),
        index: usize,
        (now, is_running): (Duration, bool),
        delay: &mut AnswerDelay,
    ) -> Option<&'static str> {
        let recording = &recordings[index];
        self.has_concurrent_calls |= now < self.answered_at;
        // A concurrent task may have slept.
        let has_slept = !is_running && now > self.answered_at + ROUNDING_MARGIN;
        if self.has_concurrent_calls || has_slept {
            self.overtaken_indexes.clear();
        }
        let is_overtaken = self.overtaken_indexes.remove(&index);
        let is_early = self.rejections.iter().any(|&(rejected_index, answered_at)| {
            is_early_retry(&recordings[rejected_index], recording, now.saturating_sub(answered_at))
        });
        for earlier in index.saturating_sub(MAX_PREDECESSOR_COUNT)..index {
            if !is_used[earlier] && is_related_write(&recordings[earlier], recording) {
                self.overtaken_indexes.insert(earlier);
                delay.head = delay.head.max(MIN_REPLAYED_LATENCY - ROUNDING_MARGIN);
            }
        }
        // A client need not wait for the body.
        self.answered_at = self.answered_at.max(now + delay.head);
        if get_retry_delay(recording).is_some() {
            self.rejections.drain(..self.rejections.len().saturating_sub(MAX_PREDECESSOR_COUNT));
            self.rejections.push((index, now + delay.head));
        }
        is_overtaken.then_some(REVERSED_ORDER_HEADER).or(is_early.then_some(EARLY_RETRY_HEADER))
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{CaptureKind, Exchange, Outcome, RecordHeader, Request, Response};

    use super::*;

    /// Returns a `POST` with a latency of 1 ms, which ends at `end_ms`.
    fn create_call(route: &str, body: &'static str, end_ms: u64) -> Capture {
        let (method, target) = ("POST".into(), route.into());
        let request = Request { method, target, body: body.into(), ..Request::default() };
        Capture {
            header: RecordHeader {
                timestamp: Timestamp(end_ms * 1_000_000),
                clock_error_us: 0,
                id: Default::default(),
                slot: Default::default(),
                kind: CaptureKind::UncorrelatedCall,
            },
            route: route.into(),
            latency: Duration::from_millis(1),
            exchange: Exchange { request, outcome: Outcome::Response(Response::default()) },
        }
    }

    /// Each of `calls` has the index of its recording and its time in milliseconds.
    fn list_marks(recordings: &[Capture], calls: &[(usize, u64)]) -> Vec<&'static str> {
        let (mut sequence, mut is_used) = (CallSequence::default(), vec![false; recordings.len()]);
        let add_call = |&(index, time): &(usize, u64)| {
            let (now, mut delay) = ((Duration::from_millis(time), false), AnswerDelay::default());
            let mark = sequence.add_call((recordings, &is_used), index, now, &mut delay);
            is_used[index] = true;
            mark
        };
        calls.iter().filter_map(add_call).collect()
    }

    #[test]
    fn an_order_is_reversed_only_if_one_write_waits_for_the_other() {
        let recordings = [create_call("/authorize", "7100", 5), create_call("/capture", "7100", 9)];
        assert_eq!(list_marks(&recordings, &[(1, 0), (0, 8)]), [REVERSED_ORDER_HEADER]);
        for calls in [[(0, 0), (1, 0)], [(1, 0), (0, 0)], [(1, 0), (0, 50)]] {
            assert_eq!(list_marks(&recordings, &calls), [""; 0], "{calls:?}");
        }
    }

    #[test]
    fn unrelated_calls_may_come_in_any_order() {
        for (route, body, end_ms) in [
            ("/v100/capture", "7200", 9),
            ("/v100/authorize", "7100 1", 9),
            ("/shop.Users/GetUser", "7100", 9),
            ("/v100/capture", "7100", 5),
        ] {
            let recordings =
                [create_call("/v100/authorize", "7100", 5), create_call(route, body, end_ms)];
            assert_eq!(list_marks(&recordings, &[(1, 0), (0, 8)]), [""; 0], "{route} {body}");
        }
    }

    #[test]
    fn a_retry_is_early_only_if_production_obeyed_retry_after() {
        let mut rejected = create_call("/send", "", 5);
        let headers = [("retry-after", "2")].into_iter().collect();
        rejected.exchange.outcome =
            Outcome::Response(Response { status: 429, headers, ..Response::default() });
        for (end_ms, wait_ms, expected) in
            [(2010, 2, true), (2010, 2000, false), (500, 2, false), (9000, 2, false)]
        {
            let recordings = [rejected.clone(), create_call("/send", "", end_ms)];
            let marks = list_marks(&recordings, &[(0, 0), (1, wait_ms)]);
            assert_eq!(marks == [EARLY_RETRY_HEADER], expected, "{end_ms} {wait_ms}");
        }
    }
}
