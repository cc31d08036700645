//! What the caller observed.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{Capture, Outcome, Request, RowChange, RowOperation, TableSchema};
use shadowtee_masking::{Direction, Masker, REDACTED_TEXT};

/// The masking functions that the comparison needs. Only the implementation has the key.
pub trait TextMasker: Send + Sync {
    /// Tokenizes `text` as a policy's action `tokenize` would.
    fn mask_text(&self, text: &str) -> String;
    /// Replaces only what the detectors find in `text`, so that it can be stored.
    fn scrub_text(&self, text: &str) -> String;
    /// Whether `text` can only be the result of the action `redact`. A constant that is also a
    /// plausible value, such as `1111`, does not count.
    fn is_redacted(&self, text: &str) -> bool;
    /// Whether the policy keeps the field at `keys` of an exchange that starts with `request`.
    fn is_kept(&self, direction: Direction, request: &Request, keys: &[&str]) -> bool;
}

impl TextMasker for Masker {
    fn mask_text(&self, text: &str) -> String {
        self.tokenize_text(text)
    }

    fn scrub_text(&self, text: &str) -> String {
        Masker::scrub_text(self, text)
    }

    fn is_redacted(&self, text: &str) -> bool {
        text == REDACTED_TEXT
    }

    fn is_kept(&self, direction: Direction, request: &Request, keys: &[&str]) -> bool {
        self.policy().is_kept(direction, request, keys)
    }
}

/// The masker for data that was never masked.
pub struct NoMasking;

impl TextMasker for NoMasking {
    fn mask_text(&self, text: &str) -> String {
        text.into()
    }

    fn scrub_text(&self, text: &str) -> String {
        text.into()
    }

    fn is_redacted(&self, _text: &str) -> bool {
        false
    }

    fn is_kept(&self, _direction: Direction, _request: &Request, _keys: &[&str]) -> bool {
        true
    }
}

/// One value for each side.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sides<T> {
    /// The candidate's.
    pub candidate: T,
    /// The control's.
    pub control: T,
}

/// What production did, masked and not rewritten.
#[derive(Clone, Debug)]
pub struct Production {
    /// The inbound request.
    pub capture: Capture,
    /// Its outbound calls, in order, without context-free ones.
    pub calls: Vec<Capture>,
}

impl Production {
    /// Whether `text` occurs in the request or in a recorded answer, so that a side that returns it
    /// did not generate it.
    pub(crate) fn has_input(&self, text: &str) -> bool {
        let finder = memchr::memmem::Finder::new(text);
        let request = &self.capture.exchange.request;
        let answers =
            self.calls.iter().filter_map(|call| call.exchange.outcome.received_response());
        [request.target.as_bytes(), request.headers.as_bytes(), &request.body]
            .into_iter()
            .chain(answers.map(|response| &*response.body))
            .any(|input| finder.find(input).is_some())
    }
}

/// How one side answered the request. Bodies have no content coding.
#[derive(Clone, Debug)]
pub struct Reply<'a> {
    /// The response or failure.
    pub outcome: Outcome,
    /// The time from the request to the response or failure.
    pub latency: Duration,
    /// The calls that the side has made so far.
    pub calls: &'a [ObservedCall],
}

/// Everything that one side did for a request besides answering it.
#[derive(Clone, Debug, Default)]
pub struct Effects {
    /// The calls to declared origins, in order.
    pub calls: Vec<ObservedCall>,
    /// The destination of each refused attempt.
    pub refusals: Vec<String>,
    /// The committed row changes, in order, or `None` if rows are not observed.
    pub rows: Option<Vec<RowChange>>,
    /// The tables in which a change, on either side, could belong to this request or to another.
    /// Only the candidate's list is read.
    pub ambiguous_tables: Vec<Arc<TableSchema>>,
}

impl Effects {
    pub(crate) fn has_omitted_rows(&self) -> bool {
        self.rows.iter().flatten().any(|change| change.operation == RowOperation::Omitted)
    }
}

/// An outbound call of the candidate or the control.
#[derive(Clone, Debug)]
pub struct ObservedCall {
    /// What the side sent. The body has no content coding.
    pub request: Request,
    /// What answered it.
    pub answer: CallAnswer,
}

/// What answered an [`ObservedCall`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallAnswer {
    /// The recording at this index of [`Production::calls`].
    Recording(usize),
    /// A context-free recording or a stub. The call is not compared.
    Shared,
    /// Nothing corresponded, so the side got an error.
    Unanswered,
}

/// What the caller knows to be imperfect about a replay. Only `unverified_call` changes a match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caveats {
    /// An earlier request of the session was not captured or not replayed.
    pub session_gap: bool,
    /// Two requests of the session were closer than their hosts' clock errors.
    pub uncertain_order: bool,
    /// The session began before the snapshot.
    pub stale_state: bool,
    /// One of production's calls may be missing.
    pub incomplete_recording: bool,
    /// For this request or an earlier one of its session, a side waited for a part of a response
    /// body that production did not receive. Any difference may follow from that.
    pub missing_answer_body: bool,
    /// A call without context could belong to another request.
    pub ambiguous_calls: bool,
    /// For this request or an earlier one of its session, the candidate and the control were given
    /// different recordings for calls without context. Any difference may follow from that.
    pub unequal_answers: bool,
    /// Production refused a request of the session that had a JSON Web Token, and the replay had to
    /// assume whether its signature was the reason.
    pub assumed_signature: bool,
    /// A side may have made a call for this request that is not among its effects.
    pub unverified_call: bool,
    /// A pause of the worker, an interceptor or a database may have changed what a side did.
    pub sandbox_stall: bool,
    /// The sides may have run a request of the session and concurrent work in different orders.
    pub replay_race: bool,
    /// Both sides may have run the request before a background task of the session. That explains
    /// a difference of the control, but never one of the candidate alone.
    pub overtaken_task: bool,
    /// The sides may have seen different versions of a live table.
    pub live_table_race: bool,
}

/// Returns `METHOD template`, the route of a verdict.
pub fn format_route(capture: &Capture) -> String {
    [&capture.exchange.request.method, " ", &capture.route].concat()
}

/// Whether a request with `method` should write nothing.
pub fn is_safe_method(method: &str) -> bool {
    matches!(method, "GET" | "HEAD" | "OPTIONS")
}
