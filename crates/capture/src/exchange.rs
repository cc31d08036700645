//! One HTTP request and what came back, independent of the HTTP version.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Headers, SessionId, Slot};

/// Marks a sandboxed service's two-way stream that was answered while its client was silent, and so may
/// lack later messages. No recording has it.
pub const UNENDED_STREAM_HEADER: &str = "unended-stream";
/// Marks a sandbox's call whose client was still waiting well after production's had timed out.
pub const UNEXPIRED_TIMEOUT_HEADER: &str = "unexpired-timeout";
/// Marks a sandbox's retry that came well before the time in `Retry-After`, for which production waited.
pub const EARLY_RETRY_HEADER: &str = "early-retry";
/// Marks a two-way stream in which a sandboxed service stayed silent where production's had sent a message.
pub const STALLED_STREAM_HEADER: &str = "stalled-stream";
/// The pseudo-header of [`Response::set_turns`]: a list of `REQUEST_COUNT/RESPONSE_COUNT`.
pub const TURNS_HEADER: &str = ":turns";
/// The pseudo-header of [`Response::set_gzip_input`].
pub const GZIP_INPUT_HEADER: &str = ":gzip-input";
/// The pseudo-header of [`Response::set_separate_status`].
const SEPARATE_STATUS_HEADER: &str = ":separate-status";
/// `START-END` in milliseconds. A tee copies no pseudo-header, and none is sent to a service.
const BODY_INTERVAL_HEADER: &str = ":body-interval";
/// `MILLISECONDS@PERMILLE`, of a [`BodyPause`].
const BODY_PAUSE_HEADER: &str = ":body-pause";
/// The pseudo-header of [`Response::set_previous_session`].
pub const PREVIOUS_SESSION_HEADER: &str = ":previous-session";

/// A request and its outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    /// What the caller sent.
    pub request: Request,
    /// What the caller got.
    pub outcome: Outcome,
}

/// Whether the caller used TLS.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scheme {
    /// Plain text.
    #[default]
    Http,
    /// TLS.
    Https,
}

/// An HTTP request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The method, such as `POST`.
    pub method: String,
    /// The scheme that the caller used.
    pub scheme: Scheme,
    /// `Host` or `:authority` as the caller sent it, with its port if it had one.
    pub authority: String,
    /// The path and query, still percent-encoded.
    pub target: String,
    /// Every header field except `Host` and pseudo-headers.
    pub headers: Headers,
    /// The body without transfer coding. Masking also removes the content coding.
    pub body: Bytes,
}

impl Request {
    /// The target without its query.
    pub fn path(&self) -> &str {
        self.target.split_once('?').map_or(&self.target, |(path, _)| path)
    }

    /// The part of the target after `?`.
    pub fn query(&self) -> Option<&str> {
        self.target.split_once('?').map(|(_, query)| query)
    }
}

/// A final HTTP response.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The status code.
    pub status: u16,
    /// The header fields.
    pub headers: Headers,
    /// The body without transfer coding. Masking also removes the content coding.
    pub body: Bytes,
    /// The trailer fields.
    pub trailers: Headers,
}

/// The longest time for which no part of a response body arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyPause {
    /// How long it lasted.
    pub duration: Duration,
    /// The thousandths of the body that preceded it. Masking changes every offset.
    pub position: u16,
}

impl BodyPause {
    /// The position of a pause between the last byte and the end of the body.
    pub const END_POSITION: u16 = 1000;

    /// Creates a pause after `offset` of a body's `length` bytes.
    pub fn new(duration: Duration, offset: usize, length: usize) -> Self {
        Self {
            duration,
            position: (offset * usize::from(Self::END_POSITION) / length.max(1)) as u16,
        }
    }
}

/// How much each side of a two-way stream had sent when the client continued or ended its request. A capture
/// counts messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    /// From the client.
    pub request_count: usize,
    /// From the server.
    pub response_count: usize,
}

impl Response {
    /// Stores the `turns` of a two-way stream, if there are any.
    pub fn set_turns(&mut self, turns: &[Turn]) {
        let texts = turns.iter().map(|it| format!("{}/{}", it.request_count, it.response_count));
        if !turns.is_empty() {
            self.headers.push(TURNS_HEADER, Vec::from_iter(texts).join(",").as_bytes());
        }
    }

    /// Returns what [`Self::set_turns`] has stored.
    pub fn get_turns(&self) -> Vec<Turn> {
        let text = self.headers.get(TURNS_HEADER).and_then(|it| str::from_utf8(it).ok());
        let parse_turn = |text: &str| {
            let (requests, responses) = text.split_once('/')?;
            Some(Turn {
                request_count: requests.parse().ok()?,
                response_count: responses.parse().ok()?,
            })
        };
        text.unwrap_or_default().split(',').filter_map(parse_turn).collect()
    }

    /// Stores that a gRPC response without messages had its status in a block of its own, after the headers.
    pub fn set_separate_status(&mut self) {
        self.headers.push(SEPARATE_STATUS_HEADER, b"");
    }

    /// Returns whether [`Self::set_separate_status`] was called.
    pub fn has_separate_status(&self) -> bool {
        self.headers.get(SEPARATE_STATUS_HEADER).is_some()
    }

    /// Stores the longest `pause` of a slow body.
    pub fn set_body_pause(&mut self, pause: BodyPause) {
        let text = format!("{}@{}", pause.duration.as_millis(), pause.position);
        self.headers.push(BODY_PAUSE_HEADER, text.as_bytes());
    }

    /// Returns what [`Self::set_body_pause`] has stored.
    pub fn get_body_pause(&self) -> Option<BodyPause> {
        let text = str::from_utf8(self.headers.get(BODY_PAUSE_HEADER)?).ok()?;
        let (duration, position) = text.split_once('@')?;
        let duration = Duration::from_millis(duration.parse().ok()?);
        Some(BodyPause { duration, position: position.parse().ok()? })
    }

    /// Stores when the head and the end of a slow body arrived, relative to the request's head.
    pub fn set_body_interval(&mut self, interval: &Range<Duration>) {
        let text = format!("{}-{}", interval.start.as_millis(), interval.end.as_millis());
        self.headers.push(BODY_INTERVAL_HEADER, text.as_bytes());
    }

    /// Stores that the body which the service received was compressed with gzip. That is the request's in an inbound
    /// exchange, and the response's in a call.
    pub fn set_gzip_input(&mut self) {
        self.headers.push(GZIP_INPUT_HEADER, b"true");
    }

    /// Returns what [`Self::set_gzip_input`] has stored.
    pub fn has_gzip_input(&self) -> bool {
        self.headers.get(GZIP_INPUT_HEADER).is_some()
    }

    /// Stores the session of the cookie that this response replaced.
    pub fn set_previous_session(&mut self, slot: Slot, session: SessionId) {
        self.headers
            .push(PREVIOUS_SESSION_HEADER, format!("{}/{session}", slot.index()).as_bytes());
    }

    /// Returns what [`Self::set_previous_session`] has stored.
    pub fn get_previous_session(&self) -> Option<(Slot, SessionId)> {
        let text = str::from_utf8(self.headers.get(PREVIOUS_SESSION_HEADER)?).ok()?;
        let (slot, session) = text.split_once('/')?;
        Some((slot.parse::<u16>().ok()?.try_into().ok()?, session.parse().ok()?))
    }

    /// Returns what [`Self::set_body_interval`] has stored.
    pub fn get_body_interval(&self) -> Option<Range<Duration>> {
        let text = str::from_utf8(self.headers.get(BODY_INTERVAL_HEADER)?).ok()?;
        let (start, end) = text.split_once('-')?;
        Some(Duration::from_millis(start.parse().ok()?)..Duration::from_millis(end.parse().ok()?))
    }
}

/// How an exchange ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// A complete response arrived.
    Response(Response),
    /// No complete response arrived.
    Failure(Failure),
    /// The head of the response to an outbound call arrived, but not the end of its body.
    Partial(Box<PartialResponse>),
}

/// A response that was interrupted after its head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialResponse {
    /// The head and the start of the body. Masking keeps only the body's complete documents.
    pub response: Response,
    /// [`Failure::Timeout`] if the caller closed the call, whether or not it was reading the body.
    pub failure: Failure,
    /// The time from the head to the failure.
    pub body_duration: Duration,
}

impl Outcome {
    /// The response, if a complete one arrived.
    pub fn response(&self) -> Option<&Response> {
        match self {
            Self::Response(response) => Some(response),
            Self::Failure(_) | Self::Partial(_) => None,
        }
    }

    /// The response as far as it arrived, if its head did.
    pub fn received_response(&self) -> Option<&Response> {
        match self {
            Self::Partial(partial) => Some(&partial.response),
            _ => self.response(),
        }
    }

    /// The mutable form of [`Self::received_response`].
    pub fn received_response_mut(&mut self) -> Option<&mut Response> {
        match self {
            Self::Response(response) => Some(response),
            Self::Partial(partial) => Some(&mut partial.response),
            Self::Failure(_) => None,
        }
    }

    /// Why no complete response arrived.
    pub fn failure(&self) -> Option<Failure> {
        match self {
            Self::Response(_) => None,
            Self::Failure(failure) => Some(*failure),
            Self::Partial(partial) => Some(partial.failure),
        }
    }
}

/// Why no complete response arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    /// No connection to the server could be made.
    ConnectFailed,
    /// The server closed or reset the connection.
    Reset,
    /// The caller, or a proxy on its behalf, stopped waiting.
    Timeout,
}
