//! HTTP messages and their streams, independent of the HTTP version.

use std::io;
use std::ops::Range;

use http::{Method, StatusCode};
use shadowtee_capture::Scheme;
use shadowtee_codec::{RpcFormat, RpcProtocol};

use crate::error::Refusal;

/// The limit on a head or a trailer section.
pub(crate) const MAX_HEAD_BYTES: usize = 64 << 10;
const SEPARATOR: &[u8] = b": ";
const LINE_END: &[u8] = b"\r\n";

/// End-to-end header fields with their order, case and repeats, stored as HTTP/1.1 lines.
#[derive(Clone, Default)]
pub(crate) struct Fields {
    lines: Vec<u8>,
    /// The length of each name and value.
    lengths: Vec<(u32, u32)>,
}

impl Fields {
    pub fn with_capacity(field_count: usize, byte_count: usize) -> Self {
        Self { lines: Vec::with_capacity(byte_count), lengths: Vec::with_capacity(field_count) }
    }

    pub fn push(&mut self, name: &[u8], value: &[u8]) {
        self.lengths.push((name.len() as u32, value.len() as u32));
        for part in [name, SEPARATOR, value, LINE_END] {
            self.lines.extend_from_slice(part);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> + Clone {
        self.iter_ranges().map(|(name, value)| (&self.lines[name], &self.lines[value]))
    }

    pub fn get_all<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a [u8]> + Clone {
        let fields = self.iter().filter(|field| field.0.eq_ignore_ascii_case(name.as_bytes()));
        fields.map(|field| field.1)
    }

    pub fn contains(&self, name: &str) -> bool {
        self.get_all(name).next().is_some()
    }

    /// Removes every field called `name`.
    pub fn remove(&mut self, name: &[u8]) {
        if self.iter().any(|field| field.0.eq_ignore_ascii_case(name)) {
            let mut kept = Self::with_capacity(self.lengths.len(), self.lines.capacity());
            let others = self.iter().filter(|field| !field.0.eq_ignore_ascii_case(name));
            others.for_each(|(name, value)| kept.push(name, value));
            *self = kept;
        }
    }

    pub fn as_lines(&self) -> &[u8] {
        &self.lines
    }

    fn iter_ranges(&self) -> impl Iterator<Item = (Range<usize>, Range<usize>)> + Clone {
        self.lengths.iter().scan(0, |offset, &(name_length, value_length)| {
            let name = *offset..*offset + name_length as usize;
            let value_start = name.end + SEPARATOR.len();
            let value = value_start..value_start + value_length as usize;
            *offset = value.end + LINE_END.len();
            Some((name, value))
        })
    }
}

/// What a head says about its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BodySize {
    Empty,
    /// The fields hold one `Content-Length` with this value, which is not zero.
    Known(u64),
    /// The fields hold no `Content-Length`.
    Unknown,
}

impl BodySize {
    pub fn from_length(length: u64) -> Self {
        if length == 0 { Self::Empty } else { Self::Known(length) }
    }
}

pub(crate) struct Request {
    pub method: Method,
    /// Present if the target was in absolute form, or for HTTP/2.
    pub scheme: Option<Scheme>,
    pub authority: Vec<u8>,
    /// The path and query, byte for byte.
    pub target: Vec<u8>,
    pub fields: Fields,
    pub body_size: BodySize,
    /// The value of `Upgrade`.
    pub upgrade: Option<Vec<u8>>,
    /// Whether `TE` lists `trailers`.
    pub accepts_trailers: bool,
    /// Whether the client sent it over HTTP/2.
    pub is_http2: bool,
}

impl Request {
    pub fn is_grpc(&self) -> bool {
        self.get_rpc_protocol() == Some(RpcProtocol::Grpc)
    }

    /// Whether it may be a Connect stream in both directions, which only HTTP/2 carries.
    pub fn may_be_two_way_stream(&self) -> bool {
        self.is_http2 && self.get_rpc_protocol() == Some(RpcProtocol::ConnectStream)
    }

    fn get_rpc_protocol(&self) -> Option<RpcProtocol> {
        let content_type = self.fields.get_all("content-type").next()?;
        Some(RpcFormat::from_content_type(content_type)?.protocol)
    }
}

/// An interim or final response head.
pub(crate) struct Response {
    pub status: StatusCode,
    /// Present if it differs from the status code's usual phrase.
    pub reason: Option<String>,
    pub fields: Fields,
    pub body_size: BodySize,
    pub upgrade: Option<Vec<u8>>,
    /// Whether the sender closes the connection after this response.
    pub is_last: bool,
    /// Whether trailers may follow even a body with a length, as in HTTP/2.
    pub may_have_trailers: bool,
}

impl Response {
    pub fn new(status: StatusCode, fields: Fields, body_size: BodySize) -> Self {
        Self {
            status,
            reason: None,
            fields,
            body_size,
            upgrade: None,
            is_last: false,
            may_have_trailers: false,
        }
    }
}

/// Whether a response can have a body at all. `is_head` is whether it answers `HEAD`.
pub(crate) fn allows_body(status: StatusCode, is_head: bool) -> bool {
    !is_head && !status.is_informational() && !matches!(status.as_u16(), 204 | 304)
}

pub(crate) enum Frame<'a> {
    Data(&'a [u8]),
    /// The end of the body, with its trailers.
    End(Option<Fields>),
}

/// The receiving side of a body.
pub(crate) trait BodySource {
    /// Returns the next buffered frame. After the end of the body, it keeps returning `End`.
    fn take_frame(&mut self) -> io::Result<Option<Frame<'_>>>;

    /// Waits until more is buffered.
    async fn fill(&mut self) -> io::Result<()>;
}

/// The sending side of a body. It buffers, so that a head and a small body take one system call.
pub(crate) trait BodySink {
    fn push_frame(&mut self, frame: Frame<'_>);

    async fn flush(&mut self) -> io::Result<()>;
}

/// A sink that ignores its frames.
pub(crate) struct Discard;

impl BodySink for Discard {
    fn push_frame(&mut self, _: Frame<'_>) {}

    async fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) trait RequestSource: BodySource {
    /// After the end of the request, waits until the client closes its sending side, or fails when
    /// it aborts.
    async fn wait_for_close(&mut self) -> io::Result<()>;
}

pub(crate) trait RequestSink: BodySink {
    /// Passes on the close of the client's sending side. Fails if the protocol has no equivalent.
    async fn half_close(&mut self) -> io::Result<()>;
}

pub(crate) trait ResponseSource: BodySource {
    async fn read_response(&mut self) -> io::Result<Response>;
}

pub(crate) trait ResponseSink: BodySink {
    /// `is_last` announces that the client's connection will be closed after the response.
    fn push_response(&mut self, response: &Response, is_last: bool) -> io::Result<()>;

    /// Whether a final head has been pushed.
    fn has_responded(&self) -> bool;

    /// Sends the proxy's own response.
    async fn refuse(&mut self, refusal: Refusal) -> io::Result<()> {
        let body = format!("shadowtee: {}\n", refusal.message);
        let mut fields = Fields::default();
        fields.push(b"content-type", b"text/plain; charset=utf-8");
        fields.push(b"content-length", body.len().to_string().as_bytes());
        let body_size = BodySize::Known(body.len() as u64);
        self.push_response(&Response::new(refusal.status, fields, body_size), true)?;
        self.push_frame(Frame::Data(body.as_bytes()));
        self.push_frame(Frame::End(None));
        self.flush().await
    }
}

pub(crate) enum PumpError {
    Source(io::Error),
    Sink(io::Error),
}

/// Moves a body from `source` to `sink` as it arrives. `observe` sees each frame before the sink.
pub(crate) async fn pump_body(
    source: &mut impl BodySource,
    sink: &mut impl BodySink,
    mut observe: impl FnMut(&Frame<'_>),
) -> Result<(), PumpError> {
    loop {
        while let Some(frame) = source.take_frame().map_err(PumpError::Source)? {
            observe(&frame);
            let is_end = matches!(frame, Frame::End(_));
            sink.push_frame(frame);
            if is_end {
                return sink.flush().await.map_err(PumpError::Sink);
            }
        }
        sink.flush().await.map_err(PumpError::Sink)?;
        source.fill().await.map_err(PumpError::Source)?;
    }
}
