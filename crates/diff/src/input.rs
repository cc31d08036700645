//! What the caller observed.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{Capture, Outcome, Request, Response, RowChange};
use shadowtee_masking::{Direction, Masker, REDACTED_TEXT};
use shadowtee_verdict::Measurement;

use crate::channel::Calls;
use crate::write::StoreWrite;

/// A call that production completed in less time is answered at once, because each delay costs a step of
/// virtual time.
pub const MIN_REPLAYED_LATENCY: Duration = Duration::from_millis(10);

/// The masking functions that the comparison needs. Only the implementation has the key.
pub trait TextMasker: Send + Sync {
    /// Tokenizes `text` as a policy's action `tokenize` would.
    fn mask_text(&self, text: &str) -> String;
    /// Replaces only what the detectors find in `text`, so that it can be stored.
    fn scrub_text(&self, text: &str) -> String;
    /// Like `scrub_text`, but may leave the tokens that occur in `masked_texts`.
    fn scrub_new_text(&self, text: &str, _masked_texts: &[&[u8]]) -> String {
        self.scrub_text(text)
    }
    /// Whether `text` can only be the result of the action `redact`. A constant that is also a
    /// plausible value, such as `1111`, does not count.
    fn is_redacted(&self, text: &str) -> bool;
    /// Whether the policy keeps the field at `keys` of an exchange that starts with `request`.
    fn is_kept(&self, direction: Direction, request: &Request, keys: &[&str]) -> bool;
    /// Whether masking makes the true `value` at `keys` false. A column has no `exchange`.
    fn clears_boolean(
        &self,
        _exchange: Option<(Direction, &Request)>,
        _keys: &[&str],
        _value: &str,
    ) -> bool {
        false
    }
    /// Whether `request` starts a gRPC or Connect call, whose messages omit a false boolean.
    fn is_rpc(&self, _request: &Request) -> bool {
        false
    }
}

impl TextMasker for Masker {
    fn is_rpc(&self, request: &Request) -> bool {
        self.policy().detect_call(request).is_some()
    }

    fn mask_text(&self, text: &str) -> String {
        self.tokenize_text(text)
    }

    fn scrub_text(&self, text: &str) -> String {
        Masker::scrub_text(self, text)
    }

    fn scrub_new_text(&self, text: &str, masked_texts: &[&[u8]]) -> String {
        Masker::scrub_new_text(self, text, masked_texts)
    }

    fn is_redacted(&self, text: &str) -> bool {
        text == REDACTED_TEXT
    }

    fn is_kept(&self, direction: Direction, request: &Request, keys: &[&str]) -> bool {
        self.policy().is_kept(direction, request, keys)
    }

    fn clears_boolean(
        &self,
        exchange: Option<(Direction, &Request)>,
        keys: &[&str],
        value: &str,
    ) -> bool {
        self.policy().clears_boolean(exchange, keys, value)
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
    /// Returns the targets, header values and bodies of the request and of its calls.
    pub(crate) fn list_masked_texts(&self) -> Vec<&[u8]> {
        let mut texts = Vec::new();
        for Capture { exchange, .. } in std::iter::once(&self.capture).chain(&self.calls) {
            let request = &exchange.request;
            texts.push(request.target.as_bytes());
            let response = exchange.outcome.response().map(|it| (&it.headers, &*it.body));
            for (headers, body) in response.into_iter().chain([(&request.headers, &*request.body)])
            {
                texts.extend(headers.iter().map(|(_, value)| value).chain([body]));
            }
        }
        texts
    }

    /// Returns how long a side waits for all of the calls, rounded up.
    pub(crate) fn count_waiting_seconds(&self) -> u64 {
        let durations = self.calls.iter().map(|call| {
            let body_interval =
                call.exchange.outcome.response().and_then(Response::get_body_interval);
            body_interval.map_or(call.latency, |interval| interval.end)
        });
        let total: Duration = durations.filter(|&it| it >= MIN_REPLAYED_LATENCY).sum();
        total.as_secs_f64().ceil() as u64
    }

    pub(crate) fn get_calls(&self) -> Calls<'_> {
        Calls { recordings: &self.calls, effects: None }
    }

    pub(crate) fn get_calls_of<'a>(&'a self, effects: &'a [Effect]) -> Calls<'a> {
        Calls { recordings: &self.calls, effects: Some(effects) }
    }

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

/// What one side did in one execution of a request. Bodies have no content coding.
#[derive(Clone, Debug)]
pub struct Observation {
    /// The response or failure.
    pub outcome: Outcome,
    /// The time from the request to the response or failure.
    pub latency: Duration,
    /// Everything else that the side did. The effects of one kind are in order.
    pub effects: Vec<Effect>,
}

impl Observation {
    /// Whether the service gave no response, or crashed after it.
    pub fn has_failed(&self) -> bool {
        self.outcome.response().is_none() || self.effects.iter().any(Effect::is_crash)
    }

    /// Iterates over the outbound calls.
    pub fn list_calls(&self) -> impl Iterator<Item = &ObservedCall> + Clone {
        self.effects.iter().filter_map(Effect::as_call)
    }

    /// Iterates over the row changes, in commit order.
    pub fn list_rows(&self) -> impl DoubleEndedIterator<Item = &RowChange> + Clone {
        self.effects.iter().flat_map(Effect::as_rows)
    }

    pub(crate) fn measure(&self) -> Measurement {
        measure_outcome(&self.outcome, self.latency)
    }
}

pub(crate) fn measure_outcome(outcome: &Outcome, latency: Duration) -> Measurement {
    Measurement { latency, is_error: get_status(outcome).is_none_or(|status| status >= 500) }
}

pub(crate) fn get_status(outcome: &Outcome) -> Option<u16> {
    outcome.response().map(|response| response.status)
}

/// Something that a side did besides responding.
#[derive(Clone, Debug)]
pub enum Effect {
    /// A call to a declared origin.
    Call(ObservedCall),
    /// An attempt to reach this destination, which the sandbox refused.
    Refusal(String),
    /// The rows of a committed transaction.
    Transaction(Vec<RowChange>),
    /// A write to a store other than the database.
    Write(Arc<StoreWrite>),
}

impl Effect {
    /// The call, if this is one.
    pub fn as_call(&self) -> Option<&ObservedCall> {
        if let Self::Call(call) = self { Some(call) } else { None }
    }

    /// The refused destination, if this is a refusal.
    pub fn as_refusal(&self) -> Option<&str> {
        if let Self::Refusal(destination) = self { Some(destination) } else { None }
    }

    /// The store write, if this is one.
    pub fn as_write(&self) -> Option<&StoreWrite> {
        if let Self::Write(write) = self { Some(write) } else { None }
    }

    /// Whether this is the end of the service's process.
    pub fn is_crash(&self) -> bool {
        self.as_write() == Some(&StoreWrite::from_crash())
    }

    /// The row changes. Only a transaction has any.
    pub fn as_rows(&self) -> &[RowChange] {
        if let Self::Transaction(rows) = self { rows } else { &[] }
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
    /// Nothing corresponded, so the side got an error.
    Unanswered,
    /// A context-free recording, or a stub for a safe method. Production has no such call for this
    /// request, and a cache in the process may decide whether a side makes it.
    Shared,
    /// A stub for another method, as for a text message.
    StubbedWrite,
}

/// Returns `METHOD template`, the route of a verdict.
pub fn format_route(capture: &Capture) -> String {
    [&capture.exchange.request.method, " ", &capture.route].concat()
}

/// Whether a request with `method` should write nothing.
pub fn is_safe_method(method: &str) -> bool {
    matches!(method, "GET" | "HEAD" | "OPTIONS")
}
