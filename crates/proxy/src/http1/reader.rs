//! The receiving half of an HTTP/1 connection.

use std::cell::RefCell;
use std::future::pending;
use std::io::{self, ErrorKind};
use std::pin::pin;
use std::task::{Context, Waker};

use httparse::Status;
use tokio::io::AsyncReadExt;

use super::head::{self, Parsed};
use crate::error::Refusal;
use crate::message::{
    BodySize, BodySource, Frame, Request, RequestSource, Response, ResponseSource,
};
use crate::socket::{Socket, Transport};

const INITIAL_BUFFER_BYTES: usize = 4 << 10;
/// A buffer up to this size is kept between messages.
pub(super) const RETAINED_BUFFER_BYTES: usize = 32 << 10;
const LARGE_BUFFER_BYTES: usize = 256 << 10;
const MAX_SPARE_BUFFER_COUNT: usize = 8;
const MAX_CHUNK_LINE_BYTES: usize = 4096;
const INVALID_CHUNK: Refusal = Refusal::bad_request("the chunked coding is not valid");

thread_local! {
    /// Empty large buffers. A new one would cost a page fault for each 4 KiB.
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// What the next bytes of a body are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Ended,
    Sized(u64),
    UntilClose,
    ChunkLine,
    ChunkData(u64),
    ChunkEnd,
    Trailers,
}

pub(crate) struct Reader {
    socket: Socket,
    buffer: Vec<u8>,
    /// The start of the unconsumed input in `buffer`.
    start: usize,
    state: State,
    is_closed: bool,
    /// Whether the response that is awaited answers `HEAD`.
    is_head: bool,
    has_received_data: bool,
    is_keep_alive: bool,
    request_count: u64,
}

impl Reader {
    pub fn new(socket: Socket) -> Self {
        Self {
            socket,
            buffer: Vec::with_capacity(INITIAL_BUFFER_BYTES),
            start: 0,
            state: State::Ended,
            is_closed: false,
            is_head: false,
            has_received_data: false,
            is_keep_alive: true,
            request_count: 0,
        }
    }

    /// The input that has been received and not consumed.
    pub fn input(&self) -> &[u8] {
        &self.buffer[self.start..]
    }

    /// Returns the socket, with the unconsumed input put back.
    pub fn into_socket(self) -> Socket {
        let input = self.input().to_vec();
        self.socket.prepend(input)
    }

    /// Reads once. Returns false at the end of the stream. Cancel-safe.
    pub async fn receive(&mut self) -> io::Result<bool> {
        let was_full = self.buffer.len() == self.buffer.capacity();
        self.buffer.drain(..std::mem::take(&mut self.start));
        if was_full {
            self.grow_buffer();
        }
        let byte_count = match self.socket.read_buf(&mut self.buffer).await {
            // A TLS peer closed without `close_notify`. The framing detects a truncated body.
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => 0,
            result => result?,
        };
        self.has_received_data |= byte_count > 0;
        self.is_closed = byte_count == 0;
        Ok(!self.is_closed)
    }

    fn grow_buffer(&mut self) {
        if self.buffer.capacity() < RETAINED_BUFFER_BYTES {
            self.buffer.reserve_exact(RETAINED_BUFFER_BYTES - self.buffer.len());
        } else if self.buffer.capacity() < LARGE_BUFFER_BYTES {
            let spare = SPARE_BUFFERS.with_borrow_mut(Vec::pop);
            let mut large = spare.unwrap_or_else(|| Vec::with_capacity(LARGE_BUFFER_BYTES));
            large.extend_from_slice(&self.buffer);
            self.buffer = large;
        }
    }

    pub(super) fn shrink_buffer(&mut self) {
        if self.buffer.capacity() > RETAINED_BUFFER_BYTES && self.input().is_empty() {
            let mut large =
                std::mem::replace(&mut self.buffer, Vec::with_capacity(RETAINED_BUFFER_BYTES));
            self.start = 0;
            large.clear();
            SPARE_BUFFERS.with_borrow_mut(|spares| {
                if spares.len() < MAX_SPARE_BUFFER_COUNT {
                    spares.push(large);
                }
            });
        }
    }

    /// Consumes a request head, if a complete one is buffered.
    pub(super) fn take_request(&mut self) -> Result<Option<Parsed<Request>>, Refusal> {
        let parsed = head::parse_request(self.input())?;
        Ok(parsed.inspect(|parsed| self.start_body(parsed, parsed.message.body_size)))
    }

    /// Prepares for the response to a new request.
    pub fn expect_response(&mut self, is_head: bool) {
        (self.is_head, self.has_received_data) = (is_head, false);
        self.request_count += 1;
    }

    /// The number of calls of [`Reader::expect_response`].
    pub fn count_requests(&self) -> u64 {
        self.request_count
    }

    /// Whether any byte has arrived since [`Reader::expect_response`].
    pub fn has_received_data(&self) -> bool {
        self.has_received_data
    }

    /// Treats the rest of the stream as one body, for a tunnel.
    pub fn switch_to_raw(&mut self) {
        self.state = State::UntilClose;
    }

    /// Whether the last message has ended, and its sender keeps the connection open.
    pub fn is_reusable(&self) -> bool {
        self.state == State::Ended && self.is_keep_alive
    }

    /// Whether an idle upstream has neither closed the connection nor sent anything. This makes no
    /// system call unless the event loop has seen the socket become readable.
    pub fn is_silent(&mut self) -> bool {
        let mut context = Context::from_waker(Waker::noop());
        self.input().is_empty()
            && !self.is_closed
            && pin!(self.receive()).poll(&mut context).is_pending()
    }

    /// Like [`Reader::is_silent`], but it also asks the kernel. A request that follows a close may
    /// not be sent again, so the close must be noticed before the first write.
    pub fn confirm_silence(&mut self) -> bool {
        self.is_silent() && !self.socket.has_pending_input()
    }

    fn start_body<T>(&mut self, parsed: &Parsed<T>, body_size: BodySize) {
        self.start += parsed.byte_count;
        self.is_keep_alive = parsed.is_keep_alive;
        self.state = match body_size {
            BodySize::Empty => State::Ended,
            BodySize::Known(length) => State::Sized(length),
            BodySize::Unknown if parsed.is_chunked => State::ChunkLine,
            BodySize::Unknown => State::UntilClose,
        };
    }

    /// Consumes up to `limit` bytes, and sets the state from the number that remain.
    fn take_data(&mut self, limit: u64, get_state: fn(u64) -> State) -> Option<Frame<'_>> {
        let length = self.input().len().min(limit.try_into().unwrap_or(usize::MAX));
        self.state = get_state(limit - length as u64);
        self.start += length;
        (length > 0).then(|| Frame::Data(&self.buffer[self.start - length..self.start]))
    }

    /// Consumes a chunk's size line, if it is complete. Extensions are discarded.
    fn take_chunk_line(&mut self) -> Result<Option<u64>, Refusal> {
        let input = &self.input()[..self.input().len().min(MAX_CHUNK_LINE_BYTES)];
        let Some(line_end) = memchr::memchr(b'\n', input) else {
            return if input.len() < MAX_CHUNK_LINE_BYTES { Ok(None) } else { Err(INVALID_CHUNK) };
        };
        match httparse::parse_chunk_size(&input[..=line_end]) {
            Ok(Status::Complete((length, size))) if input[0].is_ascii_hexdigit() => {
                self.start += length;
                Ok(Some(size))
            }
            _ => Err(INVALID_CHUNK),
        }
    }
}

impl BodySource for Reader {
    fn take_frame(&mut self) -> io::Result<Option<Frame<'_>>> {
        loop {
            self.state = match self.state {
                State::Ended => return Ok(Some(Frame::End(None))),
                State::Sized(length) => {
                    let get_state =
                        |rest| if rest == 0 { State::Ended } else { State::Sized(rest) };
                    return Ok(self.take_data(length, get_state));
                }
                State::UntilClose if self.is_closed && self.input().is_empty() => State::Ended,
                State::UntilClose => return Ok(self.take_data(u64::MAX, |_| State::UntilClose)),
                State::ChunkLine => match self.take_chunk_line()? {
                    None => return Ok(None),
                    Some(0) => State::Trailers,
                    Some(size) => State::ChunkData(size),
                },
                State::ChunkData(0) => State::ChunkEnd,
                State::ChunkData(length) => return Ok(self.take_data(length, State::ChunkData)),
                State::ChunkEnd => match self.input() {
                    [] | [b'\r'] => return Ok(None),
                    [b'\r', b'\n', ..] => {
                        self.start += 2;
                        State::ChunkLine
                    }
                    _ => return Err(INVALID_CHUNK.into()),
                },
                State::Trailers => {
                    return Ok(head::parse_trailers(self.input())?.map(|(length, trailers)| {
                        self.start += length;
                        self.state = State::Ended;
                        Frame::End(trailers)
                    }));
                }
            };
        }
    }

    async fn fill(&mut self) -> io::Result<()> {
        if self.receive().await? || self.state == State::UntilClose {
            Ok(())
        } else {
            Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection closed within a message"))
        }
    }
}

impl RequestSource for Reader {
    async fn wait_for_close(&mut self) -> io::Result<()> {
        if self.input().is_empty() && !self.receive().await? {
            return Ok(());
        }
        // The client has pipelined its next request.
        pending().await
    }
}

/// Some servers, such as gunicorn 20, send the body of a response that must have none. The next
/// request on the connection, which may be another user's, would get it as its response.
fn may_precede_stray_body(response: &Response, is_head: bool) -> bool {
    let length = response.fields.get_all("content-length").next();
    match response.status {
        http::StatusCode::NO_CONTENT => length.is_some_and(|length| length != b"0"),
        status => is_head && !status.is_informational() && length != Some(b"0"),
    }
}

impl ResponseSource for Reader {
    async fn read_response(&mut self) -> io::Result<Response> {
        loop {
            if !self.input().is_empty()
                && let Some(parsed) = head::parse_response(self.input(), self.is_head)?
            {
                self.start_body(&parsed, parsed.message.body_size);
                self.is_keep_alive &= !may_precede_stray_body(&parsed.message, self.is_head);
                return Ok(parsed.message);
            }
            self.fill().await?;
        }
    }
}
