//! The wire format after the handshake: a 16-byte little-endian header, then the message.
//!
//! | Bytes | Field |
//! |---|---|
//! | 0..4 | message length |
//! | 4..8 | in a request, the method ID; in a response, one of the `KIND_` constants |
//! | 8..16 | call ID |

use std::io;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::Message;

/// The largest request or response.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

const HEADER_BYTES: usize = 16;

pub(crate) const KIND_RESPONSE: u32 = 0;
pub(crate) const KIND_STATUS: u32 = 1;
pub(crate) const KIND_KEEPALIVE: u32 = 2;

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub length: usize,
    pub tag: u32,
    pub call_id: u64,
}

impl Header {
    pub fn write_to(&self, buffer: &mut impl BufMut) {
        buffer.put_u32_le(self.length as u32);
        buffer.put_u32_le(self.tag);
        buffer.put_u64_le(self.call_id);
    }

    pub async fn read_from(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut bytes = [0; HEADER_BYTES];
        reader.read_exact(&mut bytes).await?;
        let bits = u128::from_le_bytes(bytes);
        let length = bits as u32 as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidData, describe_oversize(length)));
        }
        Ok(Self { length, tag: (bits >> 32) as u32, call_id: (bits >> 64) as u64 })
    }
}

/// An encoded message.
#[derive(Default)]
pub(crate) struct Body {
    pub chunks: Vec<Bytes>,
    pub length: usize,
}

impl Body {
    pub fn encode(message: &impl Message) -> Result<Self, String> {
        let mut chunks = Vec::new();
        message.encode(&mut chunks).map_err(|error| error.to_string())?;
        match chunks.iter().map(Bytes::len).sum() {
            length @ ..=MAX_MESSAGE_BYTES => Ok(Self { chunks, length }),
            length => Err(describe_oversize(length)),
        }
    }

    pub fn frame_length(&self) -> usize {
        HEADER_BYTES + self.length
    }
}

/// Reads a message into an allocation of its own, so that retaining it retains nothing else.
/// Calls `on_progress` after every successful read.
pub(crate) async fn read_body(
    reader: &mut (impl AsyncRead + Unpin),
    length: usize,
    on_progress: impl Fn(),
) -> io::Result<Bytes> {
    let mut body = Vec::with_capacity(length);
    while body.len() < length {
        let remaining_length = length - body.len();
        if reader.read_buf(&mut (&mut body).limit(remaining_length)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        on_progress();
    }
    Ok(body.into())
}

fn describe_oversize(length: usize) -> String {
    format!("a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes")
}
