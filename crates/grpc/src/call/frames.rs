//! The frames of a body: a byte of flags, a big-endian length and the content.

use base64::Engine;
use shadowtee_codec::{CodecError, RpcProtocol};

use super::metadata::LENIENT_BASE64;
use crate::Result;

pub(super) const COMPRESSED_FLAG: u8 = 1;
const PREFIX_BYTES: usize = 5;

/// Returns the flag of the frame that has the status, or 0 if `protocol` has none.
pub(super) fn get_end_flag(protocol: RpcProtocol) -> u8 {
    match protocol {
        RpcProtocol::Grpc => 0,
        RpcProtocol::GrpcWeb | RpcProtocol::GrpcWebText => 0x80,
        RpcProtocol::ConnectStream => 2,
    }
}

/// Returns the flags and content of the first frame of `body`, if it is complete.
pub(super) fn take_frame<'b>(body: &mut &'b [u8]) -> Option<(u8, &'b [u8])> {
    let ([flags, length @ ..], rest) = body.split_first_chunk::<PREFIX_BYTES>()?;
    let content;
    (content, *body) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)?;
    Some((*flags, content))
}

/// Appends a frame with what `write_content` appends.
pub(super) fn write_frame(
    flags: u8,
    output: &mut Vec<u8>,
    write_content: impl FnOnce(&mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    output.extend([flags, 0, 0, 0, 0]);
    let start = output.len();
    write_content(output)?;
    let length = (output.len() - start) as u32;
    output[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
    Ok(())
}

/// Decodes a body of gRPC-Web's text format, in which each flush has its own padding.
pub(super) fn decode_text(body: &[u8], is_truncated: bool) -> Result<Vec<u8>> {
    let mut rest = if is_truncated { &body[..body.len() / 4 * 4] } else { body.trim_ascii_end() };
    let mut decoded = Vec::with_capacity(body.len() / 4 * 3);
    while !rest.is_empty() {
        let padding_index = rest.iter().position(|&byte| byte == b'=');
        let length = padding_index.map_or(rest.len(), |index| rest.len().min(index / 4 * 4 + 4));
        let piece;
        (piece, rest) = rest.split_at(length);
        (LENIENT_BASE64.decode_vec(piece, &mut decoded))
            .map_err(|_| CodecError::Invalid("base64 in a gRPC-Web body"))?;
    }
    Ok(decoded)
}
