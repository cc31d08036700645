//! The stored form of a commit's verdicts and attachments.
//!
//! Uncompressed, the attachments follow the verdicts, unless there are none. Each of the two is a zstd frame, so
//! that the leader can send the attachments alone. Tiered commits and those before entry version 5 have one frame.

use std::sync::LazyLock;

use bytes::Bytes;
use shadowtee_capture::{CaptureId, FormatError};
use shadowtee_verdict::Verdict;
use zstd::zstd_safe::{find_frame_compressed_size, get_frame_content_size};

use crate::Outcomes;

const COMPRESSION_LEVEL: i32 = 1;

static NO_VERDICTS_FRAME: LazyLock<Vec<u8>> =
    LazyLock::new(|| encode_verdicts(&[]).expect("an empty list can be encoded"));

fn encode_verdicts(verdicts: &[Verdict]) -> Result<Vec<u8>, FormatError> {
    Ok(zstd::bulk::compress(&postcard::to_stdvec(verdicts)?, COMPRESSION_LEVEL)?)
}

pub(crate) fn encode_outcomes(
    verdicts: &[Verdict],
    attachments: &[(CaptureId, Vec<u8>)],
) -> Result<Vec<u8>, FormatError> {
    let bytes = if attachments.is_empty() { Vec::new() } else { postcard::to_stdvec(attachments)? };
    Ok([encode_verdicts(verdicts)?, zstd::bulk::compress(&bytes, COMPRESSION_LEVEL)?].concat())
}

pub(crate) fn decode_outcomes(frames: &[u8]) -> Result<Outcomes, FormatError> {
    let bytes = zstd::decode_all(frames)?;
    let (verdicts, rest) = postcard::take_from_bytes(&bytes)?;
    let attachments = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? };
    Ok(Outcomes { verdicts, attachments, is_complete: true })
}

/// Returns outcomes with the attachments of `frames`, or `None` if there are none. A single frame keeps its verdicts.
pub(crate) fn remove_verdicts(frames: Bytes) -> Option<Bytes> {
    let Some(size) = find_frame_compressed_size(&frames).ok().filter(|&size| size < frames.len())
    else {
        return Some(frames);
    };
    let is_empty = matches!(get_frame_content_size(&frames[size..]), Ok(Some(0)));
    (!is_empty).then(|| [&NO_VERDICTS_FRAME, &frames[size..]].concat().into())
}

/// Whether `frames` has neither a verdict nor an attachment. Its content is then the one byte of an empty list.
pub(crate) fn is_empty(frames: &[u8]) -> bool {
    let (first, second) = frames.split_at(find_frame_compressed_size(frames).unwrap_or(0));
    let get_size = |frame| get_frame_content_size(frame).ok().flatten().unwrap_or(0);
    get_size(first) + get_size(second) <= 1
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::ProducerId;

    use super::*;

    #[test]
    fn the_leader_sends_only_the_frame_of_the_attachments() {
        let attachments = vec![(CaptureId::new(ProducerId([7; 8]), 1), vec![1, 2, 3])];
        let frames = encode_outcomes(&[], &attachments).unwrap();
        assert!(!is_empty(&frames));
        let attachment_frame = &frames[NO_VERDICTS_FRAME.len()..];
        // These verdicts cannot be decoded, so they must not arrive.
        let verdict_frame = zstd::bulk::compress(&[0xff; 99], COMPRESSION_LEVEL).unwrap();
        let sent = remove_verdicts([&verdict_frame, attachment_frame].concat().into()).unwrap();
        assert_eq!(decode_outcomes(&sent).unwrap().attachments, attachments);

        let single_frame =
            zstd::encode_all(&zstd::decode_all(&frames[..]).unwrap()[..], 1).unwrap();
        let sent = remove_verdicts(single_frame.into()).unwrap();
        assert_eq!(decode_outcomes(&sent).unwrap().attachments, attachments);

        let frames = encode_outcomes(&[], &[]).unwrap();
        assert!(decode_outcomes(&frames).unwrap().attachments.is_empty());
        assert!(is_empty(&frames) && is_empty(&NO_VERDICTS_FRAME) && is_empty(&[]));
        assert_eq!(remove_verdicts(frames.into()), None);
    }
}
