//! Reads responses, with the framing rules of RFC 9112.

use std::mem::MaybeUninit;

use bytes::{Buf, Bytes, BytesMut};
use httparse::{Header, Status};
use shadowtee_capture::{Headers, Response};
use tokio::io::{AsyncRead, AsyncReadExt};

/// A longer body, or a longer head or trailer section, counts as a reset connection.
const MAX_BODY_BYTES: usize = 64 << 20;
const MAX_HEAD_BYTES: usize = 1 << 20;
const MAX_HEADER_COUNT: usize = 256;
const READ_BYTES: usize = 16 << 10;

enum Framing {
    Length(usize),
    Chunked,
    UntilClose,
}

struct Head {
    status: u16,
    headers: Headers,
    framing: Framing,
    is_persistent: bool,
}

/// Each method returns `None` for an incomplete, malformed or oversized message.
pub(crate) struct ResponseReader<Stream> {
    pub(super) stream: Stream,
    buffer: BytesMut,
}

impl<Stream: AsyncRead + Unpin> ResponseReader<Stream> {
    pub(super) fn new(stream: Stream) -> Self {
        Self { stream, buffer: BytesMut::with_capacity(READ_BYTES) }
    }

    /// Returns the final response, and whether the connection can take another request.
    pub(super) async fn read_response(
        &mut self,
        is_head_request: bool,
    ) -> Option<(Response, bool)> {
        let Head { status, headers, framing, mut is_persistent } = loop {
            let head = self.read_section(parse_head).await?;
            if head.status >= 200 || head.status == 101 {
                break head;
            }
        };
        let mut response = Response { status, headers, ..Response::default() };
        match framing {
            _ if is_head_request || matches!(status, 101 | 204 | 304) => {
                is_persistent &= status != 101
            }
            Framing::Length(length) => {
                let mut body = Vec::new();
                self.read_content(&mut body, length).await?;
                response.body = body.into();
            }
            Framing::Chunked => (response.body, response.trailers) = self.read_chunks().await?,
            Framing::UntilClose => {
                while self.read_more(MAX_BODY_BYTES).await? > 0 {}
                response.body = self.buffer.split().freeze();
                is_persistent = false;
            }
        }
        Some((response, is_persistent && self.buffer.is_empty()))
    }

    async fn read_chunks(&mut self) -> Option<(Bytes, Headers)> {
        let mut body = Vec::new();
        loop {
            let length = self.read_section(|bytes| httparse::parse_chunk_size(bytes).ok()).await?;
            if length == 0 {
                return Some((body.into(), self.read_section(parse_trailers).await?));
            }
            self.read_content(&mut body, usize::try_from(length).ok()?.checked_add(2)?).await?;
            let length = body.strip_suffix(b"\r\n")?.len();
            body.truncate(length);
        }
    }

    /// Reads until `parse` accepts the start of the buffer, and consumes that part.
    async fn read_section<T>(
        &mut self,
        parse: impl Fn(&[u8]) -> Option<Status<(usize, T)>>,
    ) -> Option<T> {
        loop {
            if !self.buffer.is_empty()
                && let Status::Complete((length, value)) = parse(&self.buffer)?
            {
                self.buffer.advance(length);
                return Some(value);
            }
            self.read_more(MAX_HEAD_BYTES).await.filter(|&byte_count| byte_count > 0)?;
        }
    }

    /// Appends the next `length` bytes to `body`.
    async fn read_content(&mut self, body: &mut Vec<u8>, length: usize) -> Option<()> {
        let end = body.len().checked_add(length).filter(|&end| end <= MAX_BODY_BYTES)?;
        body.reserve(length);
        loop {
            let available_length = self.buffer.len().min(end - body.len());
            body.extend_from_slice(&self.buffer[..available_length]);
            self.buffer.advance(available_length);
            if body.len() == end {
                return Some(());
            }
            self.read_more(READ_BYTES).await.filter(|&byte_count| byte_count > 0)?;
        }
    }

    /// Returns the number of new bytes, which is 0 at the end of the stream.
    async fn read_more(&mut self, max_buffer_length: usize) -> Option<usize> {
        if self.buffer.len() > max_buffer_length {
            return None;
        }
        self.buffer.reserve(READ_BYTES);
        self.stream.read_buf(&mut self.buffer).await.ok()
    }
}

fn parse_head(bytes: &[u8]) -> Option<Status<(usize, Head)>> {
    let mut fields = [const { MaybeUninit::uninit() }; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut []);
    let parser = httparse::ParserConfig::default();
    let status = parser.parse_response_with_uninit_headers(&mut response, bytes, &mut fields);
    let Status::Complete(length) = status.ok()? else { return Some(Status::Partial) };
    let mut head = Head {
        status: response.code?,
        headers: to_headers(response.headers, length),
        framing: Framing::UntilClose,
        is_persistent: response.version == Some(1),
    };
    let (mut content_length, mut is_chunked) = (None, None);
    for Header { name, value } in &*response.headers {
        let mut items = value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
        if name.eq_ignore_ascii_case("content-length") {
            for item in items {
                let item: usize = std::str::from_utf8(item).ok()?.parse().ok()?;
                if content_length.replace(item).is_some_and(|earlier| earlier != item) {
                    return None;
                }
            }
        } else if name.eq_ignore_ascii_case("transfer-encoding") {
            is_chunked = items.next_back().map(|coding| coding.eq_ignore_ascii_case(b"chunked"));
        } else if name.eq_ignore_ascii_case("connection") {
            head.is_persistent &= !items.any(|option| option.eq_ignore_ascii_case(b"close"));
        }
    }
    match (is_chunked, content_length) {
        (Some(true), _) => head.framing = Framing::Chunked,
        (None, Some(length)) => head.framing = Framing::Length(length),
        _ => {}
    }
    Some(Status::Complete((length, head)))
}

fn parse_trailers(bytes: &[u8]) -> Option<Status<(usize, Headers)>> {
    let mut fields = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    Some(match httparse::parse_headers(bytes, &mut fields).ok()? {
        Status::Complete((length, [])) => Status::Complete((length, Headers::default())),
        Status::Complete((length, fields)) => {
            Status::Complete((length, to_headers(fields, length)))
        }
        Status::Partial => Status::Partial,
    })
}

fn to_headers(fields: &[Header], wire_length: usize) -> Headers {
    let mut headers = Headers::with_capacity(wire_length + 4 * fields.len());
    fields.iter().for_each(|field| headers.push(field.name, field.value));
    headers
}
