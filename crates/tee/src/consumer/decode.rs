//! Turns the frames of a copy into a [`RawCapture`]. It trusts no index or length in the segment.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shadowtee_capture::{
    BAGGAGE_HEADER, BodyPause, CallContext, Exchange, Headers, MonotonicTime, Outcome,
    PartialResponse, RawCapture, RawOrigin, Request, Response, SessionHash, Turn,
};

use crate::frame::{FrameKind, Origin, PAUSE_FIELD, PREFIX_BYTES, Prefix, Summary, is_hop_by_hop};
use crate::memory::{CHUNK_BYTES, Segment};

const INITIAL_HEADER_BYTES: usize = 512;
/// The order of a two-way stream's later messages is not recorded.
const MAX_TURN_COUNT: usize = 64;

/// Reads the bytes of a list of chunks.
struct ChainReader<'a> {
    segment: &'a Segment,
    chunk: u32,
    offset: usize,
    remaining: usize,
}

impl ChainReader<'_> {
    fn append_to(&mut self, output: &mut Vec<u8>, mut length: usize) -> Option<()> {
        self.remaining = self.remaining.checked_sub(length)?;
        output.reserve(length);
        while length > 0 {
            let link = self.segment.links().get(self.chunk as usize)?;
            if self.offset == CHUNK_BYTES {
                (self.chunk, self.offset) = (link.load(Relaxed), 0);
                continue;
            }
            let step = length.min(CHUNK_BYTES - self.offset);
            self.segment.read_chunk(self.chunk, self.offset, step, output);
            self.offset += step;
            length -= step;
        }
        Some(())
    }

    fn read<'a>(&mut self, scratch: &'a mut Vec<u8>, length: usize) -> Option<&'a [u8]> {
        scratch.clear();
        self.append_to(scratch, length)?;
        Some(scratch)
    }
}

/// An exchange whose frames are being read.
#[derive(Default)]
struct Builder {
    request: Request,
    request_body: Vec<u8>,
    /// HTTP/2 splits the `Cookie` header, and HTTP/1.1 allows only one.
    cookies: Vec<u8>,
    response: Response,
    response_body: Vec<u8>,
    /// The longest pause in `response_body`, and its offset.
    pause: Option<(Duration, usize)>,
    turns: Vec<Turn>,
}

pub(super) fn decode_capture(
    segment: &Segment,
    first_chunk: u32,
    byte_count: usize,
    scratch: &mut Vec<u8>,
) -> Option<RawCapture> {
    if byte_count.div_ceil(CHUNK_BYTES) > segment.chunk_count() as usize {
        return None;
    }
    let mut chain = ChainReader { segment, chunk: first_chunk, offset: 0, remaining: byte_count };
    let mut builder = Builder::default();
    builder.request.headers = Headers::with_capacity(INITIAL_HEADER_BYTES);
    builder.response.headers = Headers::with_capacity(INITIAL_HEADER_BYTES);
    loop {
        let Prefix { kind, name_length, value_length } =
            Prefix::decode(chain.read(scratch, PREFIX_BYTES)?)?;
        match kind {
            FrameKind::RequestBody => {
                builder.record_turn();
                chain.append_to(&mut builder.request_body, value_length)?;
            }
            FrameKind::ResponseBody => chain.append_to(&mut builder.response_body, value_length)?,
            FrameKind::Summary => {
                let summary = postcard::from_bytes(chain.read(scratch, value_length)?).ok()?;
                return Some(builder.finish(summary));
            }
            _ => {
                let content = chain.read(scratch, name_length + value_length)?;
                let (name, value) = content.split_at(name_length);
                builder.add_field(kind, str::from_utf8(name).ok()?, value)?;
            }
        }
    }
}

impl Builder {
    /// Call it before a part of the request body is added.
    fn record_turn(&mut self) {
        let (request_count, response_count) = (self.request_body.len(), self.response_body.len());
        if response_count > self.turns.last().map_or(0, |turn| turn.response_count)
            && self.turns.len() < MAX_TURN_COUNT
        {
            self.turns.push(Turn { request_count, response_count });
        }
    }

    fn add_field(&mut self, kind: FrameKind, name: &str, value: &[u8]) -> Option<()> {
        let is_named = |expected: &str| name.eq_ignore_ascii_case(expected);
        match kind {
            FrameKind::RequestLine => {
                self.request.method = name.into();
                self.request.target = str::from_utf8(value).ok()?.into();
            }
            FrameKind::Authority => self.request.authority = str::from_utf8(value).ok()?.into(),
            FrameKind::ResponseHeader if name == PAUSE_FIELD => {
                let duration = Duration::from_nanos(u64::from_le_bytes(value.try_into().ok()?));
                self.pause = Some((duration, self.response_body.len()));
            }
            _ if name.starts_with(':') || is_hop_by_hop(name.as_bytes()) => {}
            FrameKind::ResponseHeader => self.response.headers.push(name, value),
            FrameKind::ResponseTrailer => self.response.trailers.push(name, value),
            _ if is_named("host") || is_named("expect") => {}
            _ if is_named("cookie") => {
                if !self.cookies.is_empty() {
                    self.cookies.extend_from_slice(b"; ");
                }
                self.cookies.extend_from_slice(value);
            }
            _ if is_named(BAGGAGE_HEADER) => {
                let other_members = CallContext::strip_from_baggage(value);
                if !other_members.is_empty() {
                    self.request.headers.push(name, &other_members);
                }
            }
            _ => self.request.headers.push(name, value),
        }
        Some(())
    }

    fn finish(mut self, summary: Summary) -> RawCapture {
        if !self.cookies.is_empty() {
            self.request.headers.push("cookie", &self.cookies);
        }
        let body_pause = (self.pause)
            .map(|(duration, offset)| BodyPause::new(duration, offset, self.response_body.len()));
        let request =
            Request { scheme: summary.scheme, body: self.request_body.into(), ..self.request };
        let outcome = summary.status.map_or_else(Outcome::Failure, |status| {
            let response = Response { status, body: self.response_body.into(), ..self.response };
            let Some((failure, nanoseconds)) = summary.interruption else {
                return Outcome::Response(response);
            };
            let body_duration = Duration::from_nanos(nanoseconds);
            Outcome::Partial(Box::new(PartialResponse { response, failure, body_duration }))
        });
        let origin = match summary.origin {
            Origin::Inbound { session, call_slot } => {
                RawOrigin::Inbound { session: SessionHash(u128::from_le_bytes(session)), call_slot }
            }
            Origin::Call { parent, slot } => RawOrigin::Call(CallContext { parent, slot }),
            Origin::ContextFreeCall => RawOrigin::ContextFreeCall,
            Origin::UncorrelatedCall => RawOrigin::UncorrelatedCall,
        };
        RawCapture {
            id: summary.id,
            origin,
            started_at: MonotonicTime(summary.started_at),
            responded_at: MonotonicTime(summary.responded_at),
            body_interval: None,
            body_pause,
            turns: self.turns,
            exchange: Exchange { request, outcome },
            is_oversized: summary.is_oversized,
        }
    }
}
