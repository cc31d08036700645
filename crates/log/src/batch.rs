//! The encoding of consecutive records, on the wire and in a log entry.

use serde::{Deserialize, Serialize};
use shadowtee_capture::{DropReason, Record, RecordHeader};
use shadowtee_masking::MaskedCapture;

/// Appends `capture` to `batch`. This is the only public encoder of the log's records, so only
/// what has passed the masker can be appended.
pub fn encode_record(capture: &MaskedCapture, batch: &mut Vec<u8>) {
    BatchRecord::from_record(capture.record()).append_to(batch);
}

/// One record of a batch, borrowed from its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BatchRecord<'a> {
    /// Set by the leader, which also removes the payload, so refused data never reaches a disk.
    pub refusal: Option<DropReason>,
    pub header: RecordHeader,
    #[serde(serialize_with = "serialize_payload")]
    pub payload: &'a [u8],
}

fn serialize_payload<S: serde::Serializer>(
    payload: &&[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(payload)
}

impl<'a> BatchRecord<'a> {
    pub fn from_record(record: &'a Record) -> Self {
        Self { refusal: None, header: record.header, payload: &record.payload }
    }

    pub fn append_to(&self, batch: &mut Vec<u8>) {
        postcard::to_io(self, batch).expect("writing to a Vec cannot fail");
    }

    /// Decodes the record at the start of `bytes`, and returns it with its encoded length.
    pub fn decode(bytes: &'a [u8]) -> Result<(Self, usize), postcard::Error> {
        let (record, rest) = postcard::take_from_bytes(bytes)?;
        Ok((record, bytes.len() - rest.len()))
    }
}

/// Iterates over each record of `batch` and its encoded length. Ends after the first error.
pub(crate) fn decode_batch(
    mut batch: &[u8],
) -> impl Iterator<Item = Result<(BatchRecord<'_>, usize), postcard::Error>> {
    std::iter::from_fn(move || {
        if batch.is_empty() {
            return None;
        }
        let result = BatchRecord::decode(batch);
        batch = result.as_ref().map_or(&[], |(_, length)| &batch[*length..]);
        Some(result)
    })
}
