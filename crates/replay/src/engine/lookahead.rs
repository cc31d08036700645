//! Finds a write that production answered after a request of its session, but that may have committed
//! before it, as the first of two submissions of a form does.

use std::cell::OnceCell;
use std::collections::VecDeque;

use foldhash::HashMap;
use shadowtee_capture::{SessionId, Timestamp};
use shadowtee_diff::is_safe_method;

use crate::context::RunContext;
use crate::intake::RecordedRequest;

/// How many of a session's next requests are checked.
const MAX_LOOKAHEAD_COUNT: usize = 16;

/// A request, and once it has been decoded, its start if it is a write.
type Entry = (RecordedRequest, OnceCell<Option<Timestamp>>);

/// The requests that have been read from the log and have not started, by the sessions under which
/// the log stores them.
#[derive(Default)]
pub(crate) struct Lookahead(HashMap<SessionId, VecDeque<Entry>>);

impl Lookahead {
    /// Adds the log's next inbound record.
    pub fn add_request(&mut self, request: RecordedRequest) {
        self.0.entry(request.log_key.1).or_default().push_back((request, OnceCell::new()));
    }

    /// Removes `request`, which is the oldest of its session.
    pub fn remove_request(&mut self, request: &RecordedRequest) {
        let session = request.log_key.1;
        let is_empty = self.0.get_mut(&session).is_some_and(|requests| {
            requests.pop_front();
            requests.is_empty()
        });
        if is_empty {
            self.0.remove(&session);
        }
    }

    /// Returns the writes with the cookie of `current` that production received before `time`, without their calls.
    pub fn list_writes_before(
        &self,
        context: &RunContext,
        current: &RecordedRequest,
        time: Timestamp,
    ) -> Vec<RecordedRequest> {
        let find_start = |request: &RecordedRequest| {
            let capture = context.decode_record(&request.record).ok()?;
            let is_write = !is_safe_method(&capture.exchange.request.method);
            is_write.then(|| capture.header.timestamp - capture.latency)
        };
        let requests =
            self.0.get(&current.log_key.1).into_iter().flatten().take(MAX_LOOKAHEAD_COUNT);
        requests
            .filter(|(request, start)| {
                start.get_or_init(|| find_start(request)).is_some_and(|it| it < time)
            })
            .map(|(request, _)| {
                let mut request = request.clone();
                request.set_session(current.session);
                request
            })
            .collect()
    }
}
