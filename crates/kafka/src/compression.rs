//! Decompresses a batch within a size limit, which the protocol library's own codecs lack.

use std::io::Read;

use bytes::{Buf, Bytes};
use kafka_protocol::records::Compression;

use crate::RequestError;

/// Java's Snappy stream starts with this, then two versions, then blocks with their lengths.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";
const XERIAL_HEADER_BYTES: usize = 16;

pub(crate) fn decompress_records(
    input: Bytes,
    compression: Compression,
    max_bytes: usize,
) -> Result<Bytes, RequestError> {
    let decoder: Box<dyn Read> = match compression {
        Compression::None => return Ok(input),
        Compression::Snappy => return decompress_snappy(&input, max_bytes),
        Compression::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(&*input)),
        Compression::Lz4 => Box::new(lz4_flex::frame::FrameDecoder::new(&*input)),
        Compression::Zstd => {
            Box::new(zstd::Decoder::with_buffer(&*input).or(Err(RequestError::Malformed))?)
        }
    };
    let mut output = Vec::new();
    match decoder.take(max_bytes as u64 + 1).read_to_end(&mut output) {
        Ok(length) if length <= max_bytes => Ok(output.into_boxed_slice().into()),
        Ok(_) => Err(RequestError::TooLarge),
        Err(_) => Err(RequestError::Malformed),
    }
}

fn decompress_snappy(input: &[u8], max_bytes: usize) -> Result<Bytes, RequestError> {
    let mut output = Vec::new();
    let mut append_block = |block: &[u8]| {
        let start = output.len();
        let end = start + snap::raw::decompress_len(block).or(Err(RequestError::Malformed))?;
        if end > max_bytes {
            return Err(RequestError::TooLarge);
        }
        output.resize(end, 0);
        let result = snap::raw::Decoder::new().decompress(block, &mut output[start..]);
        result.or(Err(RequestError::Malformed))
    };
    if input.starts_with(XERIAL_MAGIC) {
        let mut blocks = input.get(XERIAL_HEADER_BYTES..).ok_or(RequestError::Malformed)?;
        while !blocks.is_empty() {
            let length = blocks.try_get_u32().or(Err(RequestError::Malformed))?;
            append_block(blocks.split_off(..length as usize).ok_or(RequestError::Malformed)?)?;
        }
    } else {
        append_block(input)?;
    }
    Ok(output.into_boxed_slice().into())
}
