//! The encoding of consecutive records, on the wire and in a log entry.

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureKind, DropReason, Record, RecordHeader};
use shadowtee_masking::MaskedCapture;

/// Appends `capture` to `batch`. This is the only public encoder of the log's records, so only
/// what has passed the masker can be appended.
pub fn encode_record(capture: &MaskedCapture, batch: &mut Vec<u8>) {
    BatchItem::from_record(capture.record()).append_to(batch);
}

/// One sequence number of a batch, borrowed from its encoding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum BatchItem<'a> {
    Record(RecordHeader, #[serde(serialize_with = "serialize_payload")] &'a [u8]),
    /// The leader's three-byte replacement of a record, so refused data never reaches a disk.
    Refused(RecordClass, DropReason),
}

/// What the ledger counts a record as.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RecordClass {
    Inbound,
    Call,
    /// A call without a parent, which every shard gets.
    Broadcast,
}

impl From<CaptureKind> for RecordClass {
    fn from(kind: CaptureKind) -> Self {
        match kind {
            CaptureKind::Inbound { .. } => Self::Inbound,
            CaptureKind::Call { .. } => Self::Call,
            CaptureKind::ContextFreeCall | CaptureKind::UncorrelatedCall => Self::Broadcast,
        }
    }
}

fn serialize_payload<S: serde::Serializer>(
    payload: &&[u8],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(payload)
}

impl<'a> BatchItem<'a> {
    pub fn from_record(record: &'a Record) -> Self {
        Self::Record(record.header, &record.payload)
    }

    pub fn append_to(&self, batch: &mut Vec<u8>) {
        postcard::to_io(self, batch).expect("writing to a Vec cannot fail");
    }

    /// Decodes the item at the start of `bytes`, and returns it with its encoded length.
    pub fn decode(bytes: &'a [u8]) -> Result<(Self, usize), postcard::Error> {
        let (item, rest) = postcard::take_from_bytes(bytes)?;
        Ok((item, bytes.len() - rest.len()))
    }
}

/// Iterates over each item of `batch` and its encoded length. Ends after the first error.
pub(crate) fn decode_batch(
    mut batch: &[u8],
) -> impl Iterator<Item = Result<(BatchItem<'_>, usize), postcard::Error>> {
    std::iter::from_fn(move || {
        if batch.is_empty() {
            return None;
        }
        let result = BatchItem::decode(batch);
        batch = result.as_ref().map_or(&[], |(_, length)| &batch[*length..]);
        Some(result)
    })
}
