//! The sending half of an HTTP/1 connection.

use std::io::{self, IoSlice, Write};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use http::{Method, StatusCode};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use super::reader::RETAINED_BUFFER_BYTES;
use crate::message::{
    BodySink, BodySize, Frame, Request, RequestSink, Response, ResponseSink, allows_body,
};
use crate::socket::{Socket, Transport};

const CHUNKED_LINE: &[u8] = b"transfer-encoding: chunked\r\n";
const EMPTY_BODY_LINE: &[u8] = b"content-length: 0\r\n";
/// Smaller data is buffered, so that it shares a system call with what follows.
const MIN_DIRECT_WRITE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Coding {
    /// The number of bytes that have not been pushed.
    Sized(u64),
    Chunked,
    UntilClose,
    /// The proxy's own response to `HEAD`.
    Omitted,
}

impl From<BodySize> for Coding {
    fn from(body_size: BodySize) -> Self {
        match body_size {
            BodySize::Empty => Self::Sized(0),
            BodySize::Known(length) => Self::Sized(length),
            BodySize::Unknown => Self::Chunked,
        }
    }
}

/// What a client's request implies for the response.
#[derive(Clone, Copy, Default)]
pub(super) struct ResponseContext {
    pub is_http10: bool,
    pub is_head: bool,
    pub is_keep_alive: bool,
    pub accepts_trailers: bool,
}

pub(crate) struct Writer {
    socket: Socket,
    buffer: Vec<u8>,
    /// The start of the unsent output in `buffer`.
    start: usize,
    coding: Coding,
    context: ResponseContext,
    has_responded: bool,
}

impl Writer {
    pub fn new(socket: Socket) -> Self {
        let context = ResponseContext::default();
        Self {
            socket,
            buffer: Vec::new(),
            start: 0,
            coding: Coding::Sized(0),
            context,
            has_responded: false,
        }
    }

    pub fn push_request(&mut self, request: &Request) {
        let method = request.method.as_str().as_bytes();
        self.push(&[method, b" ", &request.target, b" HTTP/1.1\r\nHost: ", &request.authority]);
        self.push(&[b"\r\n", request.fields.as_lines()]);
        if let Some(protocols) = &request.upgrade {
            self.push(&[b"connection: upgrade\r\nupgrade: ", protocols, b"\r\n"]);
        }
        if request.accepts_trailers {
            self.push(&[b"connection: te\r\nte: trailers\r\n"]);
        }
        self.coding = request.body_size.into();
        if self.coding == Coding::Chunked {
            self.push(&[CHUNKED_LINE]);
        } else if request.scheme.is_some()
            && matches!(request.method, Method::POST | Method::PUT | Method::PATCH)
            && !request.fields.contains("content-length")
        {
            // HTTP/2 needs no length for an empty body, but some HTTP/1.1 servers answer 411.
            self.push(&[EMPTY_BODY_LINE]);
        }
        self.push(&[b"\r\n"]);
    }

    pub(super) fn start_exchange(&mut self, context: ResponseContext) {
        (self.context, self.has_responded) = (context, false);
    }

    /// Whether the last response let the client keep the connection.
    pub(super) fn is_keep_alive(&self) -> bool {
        self.context.is_keep_alive
    }

    /// Answers `CONNECT`.
    pub async fn accept_tunnel(&mut self) -> io::Result<()> {
        self.has_responded = true;
        self.push(&[b"HTTP/1.1 200 OK\r\n\r\n"]);
        self.flush().await
    }

    /// Treats the rest of the stream as one body, for a tunnel.
    pub fn switch_to_raw(&mut self) {
        self.coding = Coding::UntilClose;
    }

    /// Prepares to close within a body. If a close would look like the body's end, it is a reset.
    pub fn abort(&mut self) {
        if self.coding == Coding::UntilClose {
            self.socket.reset_on_close();
        }
    }

    pub(super) fn shrink_buffer(&mut self) {
        if self.buffer.capacity() > RETAINED_BUFFER_BYTES && self.buffer.is_empty() {
            self.buffer = Vec::new();
        }
    }

    #[inline]
    fn push(&mut self, parts: &[&[u8]]) {
        parts.iter().for_each(|part| self.buffer.extend_from_slice(part));
    }

    /// Like [`Writer::push`], but large `data` is buffered only as far as the socket does not take
    /// it at once. A failure is left for the next flush to find.
    fn push_data(&mut self, data: &[u8], suffix: &[u8]) {
        let mut sent_count = 0;
        if data.len() >= MIN_DIRECT_WRITE_BYTES {
            let parts = [&self.buffer[self.start..], data, suffix].map(IoSlice::new);
            let mut context = Context::from_waker(Waker::noop());
            let result = Pin::new(&mut self.socket).poll_write_vectored(&mut context, &parts);
            if let Poll::Ready(Ok(byte_count)) = result {
                sent_count = byte_count.saturating_sub(parts[0].len());
                self.start += byte_count - sent_count;
            }
        }
        let sent_suffix_count = sent_count.saturating_sub(data.len());
        self.push(&[&data[sent_count - sent_suffix_count..], &suffix[sent_suffix_count..]]);
    }
}

impl BodySink for Writer {
    fn push_frame(&mut self, frame: Frame<'_>) {
        match (self.coding, frame) {
            // The last bytes wait for the flush, so that a complete body is never seen before its copy.
            (Coding::Sized(remaining), Frame::Data(bytes)) if bytes.len() as u64 >= remaining => {
                self.push(&[bytes]);
            }
            (Coding::Sized(remaining), Frame::Data(bytes)) => {
                self.coding = Coding::Sized(remaining - bytes.len() as u64);
                self.push_data(bytes, b"");
            }
            (Coding::UntilClose, Frame::Data(bytes)) => self.push_data(bytes, b""),
            (Coding::Chunked, Frame::Data(bytes)) if !bytes.is_empty() => {
                let _ = write!(self.buffer, "{:x}\r\n", bytes.len());
                self.push_data(bytes, b"\r\n");
            }
            (Coding::Chunked, Frame::End(trailers)) => {
                self.push(&[b"0\r\n", trailers.unwrap_or_default().as_lines(), b"\r\n"]);
            }
            _ => {}
        }
    }

    async fn flush(&mut self) -> io::Result<()> {
        while self.start < self.buffer.len() {
            match self.socket.write(&self.buffer[self.start..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => self.start += byte_count,
            }
        }
        self.buffer.clear();
        self.start = 0;
        self.socket.flush().await
    }
}

impl RequestSink for Writer {
    async fn half_close(&mut self) -> io::Result<()> {
        self.socket.shutdown().await
    }
}

impl ResponseSink for Writer {
    fn push_response(&mut self, response: &Response, is_last: bool) -> io::Result<()> {
        let ResponseContext { is_http10, is_head, accepts_trailers, .. } = self.context;
        let status = response.status;
        if status.is_informational() && is_http10 {
            return Ok(());
        }
        let reason = response.reason.as_deref().or(status.canonical_reason()).unwrap_or_default();
        self.push(&[b"HTTP/1.1 ", status.as_str().as_bytes(), b" ", reason.as_bytes(), b"\r\n"]);
        let mut body_size = response.body_size;
        if accepts_trailers && response.may_have_trailers {
            // Only a chunked body has trailers.
            let mut fields = response.fields.clone();
            fields.remove(b"content-length");
            self.push(&[fields.as_lines()]);
            body_size = BodySize::Unknown;
        } else {
            self.push(&[response.fields.as_lines()]);
        }
        if body_size == BodySize::Empty
            && allows_body(status, is_head)
            && !response.fields.contains("content-length")
        {
            // An HTTP/2 response can end with its head, and then needs no length.
            self.push(&[EMPTY_BODY_LINE]);
        }
        if let Some(protocols) = &response.upgrade {
            self.push(&[b"connection: upgrade\r\nupgrade: ", protocols, b"\r\n"]);
        }
        self.has_responded =
            !status.is_informational() || status == StatusCode::SWITCHING_PROTOCOLS;
        if !status.is_informational() {
            self.coding = match body_size {
                _ if is_head => Coding::Omitted,
                BodySize::Unknown if is_http10 => Coding::UntilClose,
                body_size => body_size.into(),
            };
            self.context.is_keep_alive &= !is_last && self.coding != Coding::UntilClose;
            let connection_line: &[u8] = match (self.context.is_keep_alive, is_http10) {
                (false, _) => b"connection: close\r\n",
                (true, true) => b"connection: keep-alive\r\n",
                (true, false) => b"",
            };
            let coding_line = if self.coding == Coding::Chunked { CHUNKED_LINE } else { b"" };
            self.push(&[connection_line, coding_line]);
        }
        self.push(&[b"\r\n"]);
        Ok(())
    }

    fn has_responded(&self) -> bool {
        self.has_responded
    }
}
