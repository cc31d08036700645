//! Content codings, with limits on the decoded size.

use std::borrow::Cow;
use std::io::Read;

use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};

use crate::MaskError;
use crate::budget::{count_decompressed_bytes, get_decompression_limit};
use crate::error::Result;

/// The largest body, after decompression, that is masked.
pub const MAX_BODY_BYTES: usize = 32 << 20;
/// The largest ratio of decoded to encoded size, for a body above [`RATIO_EXEMPT_BYTES`].
const MAX_RATIO: usize = 1000;
const RATIO_EXEMPT_BYTES: usize = 8 << 20;
const MAX_CODING_COUNT: usize = 4;
/// The decoder allocates the window. HTTP allows at most 8 MiB (RFC 9659).
const MAX_ZSTD_WINDOW_LOG: u32 = MAX_BODY_BYTES.ilog2();
/// The first byte of a Brotli stream with a window of up to 1 GiB, which HTTP does not allow.
const BROTLI_LARGE_WINDOW_MARKER: u8 = 0x11;

/// Undoes `codings`, the comma-separated value of `Content-Encoding`, within the size limits.
pub fn decode_content<'b>(body: &'b [u8], codings: &str) -> Result<Cow<'b, [u8]>> {
    if body.is_empty() {
        return Ok(body.into());
    }
    let limit = body.len().saturating_mul(MAX_RATIO).clamp(RATIO_EXEMPT_BYTES, MAX_BODY_BYTES);
    let check_size = |size: usize| match size > limit {
        true => Err(MaskError::over_limit(format!("the decoded body exceeds {limit} bytes"))),
        false => Ok(()),
    };
    check_size(body.len())?;
    let mut content = Cow::Borrowed(body);
    let names = codings
        .rsplit(',')
        .map(str::trim)
        .filter(|name| !name.is_empty() && !name.eq_ignore_ascii_case("identity"));
    for (index, name) in names.enumerate() {
        if index == MAX_CODING_COUNT {
            return Err(MaskError::over_limit(format!(
                "more than {MAX_CODING_COUNT} content codings"
            )));
        }
        let mut decoded = Vec::new();
        let result = create_decoder(&name.to_ascii_lowercase(), &content)
            .ok_or_else(|| {
                MaskError::undecodable(
                    "the content coding is not gzip, deflate, br or zstd, nor valid aws-chunked",
                )
            })?
            .take(limit.min(get_decompression_limit()) as u64 + 1)
            .read_to_end(&mut decoded);
        count_decompressed_bytes(decoded.len())?;
        result.map_err(|_| MaskError::undecodable(format!("the body is not valid {name}")))?;
        check_size(decoded.len())?;
        content = decoded.into();
    }
    Ok(content)
}

pub(crate) fn create_decoder<'b>(name: &str, input: &'b [u8]) -> Option<Box<dyn Read + 'b>> {
    Some(match (name, input) {
        ("gzip" | "x-gzip", _) => Box::new(MultiGzDecoder::new(input)),
        ("deflate", &[method, flags, ..])
            if method & 0x0f == 8 && u16::from_be_bytes([method, flags]).is_multiple_of(31) =>
        {
            Box::new(ZlibDecoder::new(input))
        }
        // Some servers omit the zlib wrapper.
        ("deflate", _) => Box::new(DeflateDecoder::new(input)),
        ("br" | "brotli", _)
            if input.first().is_none_or(|byte| byte & 0x7f != BROTLI_LARGE_WINDOW_MARKER) =>
        {
            Box::new(brotli_decompressor::Decompressor::new(input, 4096))
        }
        ("zstd", _) => {
            let mut decoder = zstd::Decoder::with_buffer(input).ok()?;
            decoder.window_log_max(MAX_ZSTD_WINDOW_LOG).ok()?;
            Box::new(decoder)
        }
        ("aws-chunked", _) => Box::new(std::io::Cursor::new(join_chunks(input)?)),
        _ => return None,
    })
}

/// Returns the data of the chunks in `input`, without their signatures and the checksum trailer.
fn join_chunks(mut input: &[u8]) -> Option<Vec<u8>> {
    let mut content = Vec::new();
    loop {
        let httparse::Status::Complete((start, size)) = httparse::parse_chunk_size(input).ok()?
        else {
            return None;
        };
        if size == 0 {
            return Some(content);
        }
        let (data, rest) = input[start..].split_at_checked(size.try_into().ok()?)?;
        content.extend_from_slice(data);
        input = rest.strip_prefix(b"\r\n")?;
    }
}
