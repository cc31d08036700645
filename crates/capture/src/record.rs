//! A capture at each stage: raw from the tee, decoded after masking, and as the log stores it.
//!
//! Each record is compressed alone and has an uncompressed header, so the log can filter, order
//! and index records without decompressing any.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::dict::DecoderDictionary;
use zstd::zstd_safe;

use crate::{
    CallContext, CaptureId, Exchange, MonotonicTime, SessionHash, SessionId, Slot, Timestamp,
};

/// The first byte of a payload. Version 1 is a zstd frame of a postcard-encoded [`Payload`]. The
/// frame's header names its dictionary, if it has one.
const PAYLOAD_VERSION: u8 = 1;
const COMPRESSION_LEVEL: i32 = 1;
const MAX_PAYLOAD_BYTES: u64 = 256 << 20;
/// Twice what the log keeps at once.
const MAX_DICTIONARY_COUNT: usize = 512;
const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// An unmasked exchange, as the tee copied it. It implements neither `Serialize` nor `Debug`.
pub struct RawCapture {
    /// Assigned by the tee when the request started.
    pub id: CaptureId,
    /// Where the exchange was observed.
    pub origin: RawOrigin,
    /// When the request head arrived.
    pub started_at: MonotonicTime,
    /// When the response head arrived from upstream, or the exchange failed. A slow body makes it
    /// later, but never later than the end of the exchange.
    pub responded_at: MonotonicTime,
    /// For a call with a slow and complete response body, when its head and its end arrived after `started_at`.
    pub body_interval: Option<Range<Duration>>,
    /// The longest pause of such a body.
    pub body_pause: Option<crate::BodyPause>,
    /// Each point at which the request continued after a part of the response body, in bytes.
    pub turns: Vec<crate::Turn>,
    /// The unmasked request and outcome.
    pub exchange: Exchange,
    /// Whether a body exceeded `max_body_bytes`. Then `exchange` has only what names its route.
    pub is_oversized: bool,
}

/// Where the tee observed an exchange.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RawOrigin {
    /// A user's request.
    Inbound {
        /// The hash of the session key that the request carried or its response created. For a
        /// request without a key it is the hash of the capture ID.
        session: SessionHash,
        /// The slot in the request's [`CallContext`].
        call_slot: Slot,
    },
    /// An outbound call that carried a context.
    Call(CallContext),
    /// An outbound call on a declared context-free route.
    ContextFreeCall,
    /// Any other outbound call.
    UncorrelatedCall,
}

/// What a saved capture is. Only [`CaptureKind::Inbound`] counts in the ledger's equations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CaptureKind {
    /// A user's request, stored in its session's slot.
    Inbound {
        /// The session.
        session: SessionId,
        /// The slot that stores the request's calls. It differs from the record's slot only if the
        /// response created the session key.
        call_slot: Slot,
    },
    /// An outbound call, stored in its parent's `call_slot`.
    Call {
        /// The inbound request that caused the call.
        parent: CaptureId,
    },
    /// An outbound call that may answer any request. Stored in every shard; its slot is a hash of its route.
    ContextFreeCall,
    /// An outbound call without a context. Stored in every shard; its slot is unused.
    UncorrelatedCall,
}

/// The part of a record that the log reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHeader {
    /// When the response head arrived from upstream. Replay order is `(timestamp, id)`.
    pub timestamp: Timestamp,
    /// The bound on the error of `timestamp`, in microseconds.
    pub clock_error_us: u32,
    /// Unique in the cluster.
    pub id: CaptureId,
    /// Determines the shard and the sandbox.
    pub slot: Slot,
    /// What the capture is.
    pub kind: CaptureKind,
}

/// A masked capture as the log stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The uncompressed header.
    pub header: RecordHeader,
    /// The rest of the capture, versioned and compressed.
    pub payload: Bytes,
}

/// A masked capture, decoded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capture {
    /// Identity and order.
    pub header: RecordHeader,
    /// The policy's path template, such as `/orders/{order_id}`. If the policy declares none, each
    /// segment is `{}`.
    pub route: String,
    /// The time from the request head to `header.timestamp`.
    pub latency: Duration,
    /// The masked request and outcome.
    pub exchange: Exchange,
}

impl Capture {
    /// An estimate of the memory that the capture holds, in bytes.
    pub fn estimate_size(&self) -> usize {
        let Exchange { request, outcome } = &self.exchange;
        size_of::<Self>()
            + request.target.len()
            + request.headers.as_bytes().len()
            + request.body.len()
            + outcome
                .received_response()
                .map_or(0, |response| response.headers.as_bytes().len() + response.body.len())
    }
}

/// `route`, `latency` and `exchange` of a [`Capture`].
type Payload = (String, Duration, Exchange);

/// A payload that cannot be encoded or decoded.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// The payload is empty or was written by a newer release.
    #[error("unsupported payload version {0:?}; this release reads version {PAYLOAD_VERSION}")]
    UnsupportedVersion(Option<u8>),
    /// The zstd frame declares no size, or the size is above the limit.
    #[error("payload size is unknown or exceeds {MAX_PAYLOAD_BYTES} bytes")]
    InvalidSize,
    /// The decoder does not have the payload's dictionary.
    #[error("compression dictionary {0} is not loaded")]
    UnknownDictionary(DictionaryId),
    /// zstd failed.
    #[error("payload compression: {0}")]
    Compression(#[from] std::io::Error),
    /// postcard failed.
    #[error("payload encoding: {0}")]
    Encoding(#[from] postcard::Error),
}

/// Identifies a zstd dictionary. Training derives it from the dictionary's content.
pub type DictionaryId = NonZeroU32;

/// Returns the ID of `dictionary`, or `None` if it is not a zstd dictionary.
pub fn get_dictionary_id(dictionary: &[u8]) -> Option<DictionaryId> {
    zstd_safe::get_dict_id_from_dict(dictionary)
}

impl Record {
    /// The dictionary that the payload was compressed with.
    pub fn get_dictionary_id(&self) -> Option<DictionaryId> {
        Self::get_payload_dictionary_id(&self.payload)
    }

    /// Like [`Record::get_dictionary_id`], for a borrowed `payload`.
    pub fn get_payload_dictionary_id(payload: &[u8]) -> Option<DictionaryId> {
        zstd_safe::get_dict_id_from_frame(payload.get(1..)?)
    }

    /// The size of the payload after decompression, unless it is unknown or above the limit.
    pub fn get_decoded_size(&self) -> Option<usize> {
        let size = zstd_safe::get_frame_content_size(self.payload.get(1..)?).ok()??;
        (size <= MAX_PAYLOAD_BYTES).then_some(size as usize)
    }
}

/// The dictionaries of a [`PayloadDecoder`]. Clones share them. Only the newest 512 are kept.
#[derive(Clone, Default)]
pub struct Dictionaries(Arc<RwLock<VecDeque<(DictionaryId, PreparedDictionary)>>>);

type PreparedDictionary = Arc<DecoderDictionary<'static>>;

impl Dictionaries {
    /// Adds `dictionary`, unless it is not a zstd dictionary.
    pub fn insert(&self, dictionary: &[u8]) {
        if let Some(id) = get_dictionary_id(dictionary) {
            let prepared = Arc::new(DecoderDictionary::copy(dictionary));
            let mut newest_first = self.0.write().unwrap_or_else(PoisonError::into_inner);
            newest_first.retain(|(known_id, _)| *known_id != id);
            newest_first.push_front((id, prepared));
            newest_first.truncate(MAX_DICTIONARY_COUNT);
        }
    }

    /// Removes the dictionary `id`, if it was added.
    pub fn remove(&self, id: DictionaryId) {
        let mut newest_first = self.0.write().unwrap_or_else(PoisonError::into_inner);
        newest_first.retain(|(known_id, _)| *known_id != id);
    }

    /// Whether the dictionary `id` was added.
    pub fn contains(&self, id: DictionaryId) -> bool {
        self.get(id).is_some()
    }

    fn get(&self, id: DictionaryId) -> Option<PreparedDictionary> {
        let newest_first = self.0.read().unwrap_or_else(PoisonError::into_inner);
        newest_first.iter().find(|(known_id, _)| *known_id == id).map(|(_, found)| found.clone())
    }
}

/// Encodes captures, reusing one compression context and buffer.
pub struct PayloadEncoder {
    compressor: zstd::bulk::Compressor<'static>,
    buffer: Vec<u8>,
}

impl PayloadEncoder {
    /// Allocates the compression context.
    pub fn new() -> Result<Self, FormatError> {
        Ok(Self { compressor: zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?, buffer: Vec::new() })
    }

    /// Creates an encoder that hardly compresses, for records that are sent once and not stored.
    pub fn with_fastest_level() -> Result<Self, FormatError> {
        let compressor = zstd::bulk::Compressor::new(*zstd::compression_level_range().start())?;
        Ok(Self { compressor, buffer: Vec::new() })
    }

    /// Compresses later records with `dictionary`, which the log must already store.
    pub fn set_dictionary(&mut self, dictionary: &[u8]) -> Result<(), FormatError> {
        Ok(self.compressor.set_dictionary(COMPRESSION_LEVEL, dictionary)?)
    }

    /// Encodes `capture` as a record.
    pub fn encode(&mut self, capture: &Capture) -> Result<Record, FormatError> {
        self.buffer.clear();
        postcard::to_io(&(&capture.route, capture.latency, &capture.exchange), &mut self.buffer)?;
        let payload = compress_payload(&mut self.compressor, &self.buffer);
        if self.buffer.capacity() > MAX_RETAINED_BUFFER_BYTES {
            self.buffer = Vec::new();
        }
        Ok(Record { header: capture.header, payload: payload? })
    }

    /// Reverses [`PayloadDecoder::decompress`].
    pub fn compress(&mut self, decompressed: &[u8]) -> Result<Bytes, FormatError> {
        compress_payload(&mut self.compressor, decompressed)
    }
}

fn compress_payload(
    compressor: &mut zstd::bulk::Compressor,
    decompressed: &[u8],
) -> Result<Bytes, FormatError> {
    if decompressed.len() as u64 > MAX_PAYLOAD_BYTES {
        return Err(FormatError::InvalidSize);
    }
    let mut payload = Vec::with_capacity(1 + zstd::compress_bound(decompressed.len()));
    payload.push(PAYLOAD_VERSION);
    let mut cursor = std::io::Cursor::new(payload);
    cursor.set_position(1);
    compressor.compress_to_buffer(decompressed, &mut cursor)?;
    Ok(cursor.into_inner().into())
}

/// Returns the route in the result of [`PayloadDecoder::decompress`].
pub fn get_payload_route(decompressed: &[u8]) -> Option<&str> {
    postcard::take_from_bytes(decompressed).ok().map(|(route, _)| route)
}

/// Decodes records, reusing one decompression context and buffer.
pub struct PayloadDecoder {
    context: zstd_safe::DCtx<'static>,
    dictionaries: Dictionaries,
    buffer: Vec<u8>,
}

impl PayloadDecoder {
    /// Creates a decoder without dictionaries. Records from the log need the log client's decoder.
    pub fn new() -> Result<Self, FormatError> {
        Self::with_dictionaries(Dictionaries::default())
    }

    /// Creates a decoder that uses `dictionaries`, including those that are added later.
    pub fn with_dictionaries(dictionaries: Dictionaries) -> Result<Self, FormatError> {
        let context = zstd_safe::DCtx::try_create()
            .ok_or_else(|| std::io::Error::from(std::io::ErrorKind::OutOfMemory))?;
        Ok(Self { context, dictionaries, buffer: Vec::new() })
    }

    /// Returns the decompressed but still encoded payload of `record`.
    pub fn decompress(&mut self, record: &Record) -> Result<&[u8], FormatError> {
        let Some((&PAYLOAD_VERSION, frame)) = record.payload.split_first() else {
            return Err(FormatError::UnsupportedVersion(record.payload.first().copied()));
        };
        let size = record.get_decoded_size().ok_or(FormatError::InvalidSize)?;
        self.buffer.clear();
        self.buffer.reserve(size);
        let result = match record.get_dictionary_id() {
            Some(id) => {
                let dictionary =
                    self.dictionaries.get(id).ok_or(FormatError::UnknownDictionary(id))?;
                self.context.decompress_using_ddict(&mut self.buffer, frame, dictionary.as_ddict())
            }
            None => self.context.decompress(&mut self.buffer, frame),
        };
        result.map_err(|code| std::io::Error::other(zstd_safe::get_error_name(code)))?;
        Ok(&self.buffer)
    }

    /// Decodes `record`.
    pub fn decode(&mut self, record: &Record) -> Result<Capture, FormatError> {
        let (route, latency, exchange) = postcard::from_bytes::<Payload>(self.decompress(record)?)?;
        Ok(Capture { header: record.header, route, latency, exchange })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Headers, Outcome, Request, Response};

    fn build_capture() -> Capture {
        let request = Request {
            method: "POST".into(),
            target: "/orders/7?full=1".into(),
            headers: Headers::from_iter([("content-type", "application/json")]),
            body: Bytes::from_static(b"{\"quantity\":2}"),
            ..Request::default()
        };
        let outcome = Outcome::Response(Response { status: 201, ..Response::default() });
        Capture {
            header: RecordHeader {
                timestamp: Timestamp(5),
                clock_error_us: 40,
                id: CaptureId([1; 16]),
                slot: Slot::from_hash(9),
                kind: CaptureKind::Call { parent: CaptureId([2; 16]) },
            },
            route: "/orders/{order_id}".into(),
            latency: Duration::from_micros(1500),
            exchange: Exchange { request, outcome },
        }
    }

    #[test]
    fn capture_survives_a_round_trip() {
        let record = PayloadEncoder::new().unwrap().encode(&build_capture()).unwrap();
        assert_eq!(PayloadDecoder::new().unwrap().decode(&record).unwrap(), build_capture());
    }

    #[test]
    fn decodes_with_a_dictionary_only_after_it_was_added() {
        let build_sample = |index| format!("POST /orders/{index} content-type application/json");
        let samples: Vec<_> = (0..500).map(build_sample).collect();
        let dictionary = zstd::dict::from_samples(&samples, 1024).unwrap();
        let mut encoder = PayloadEncoder::new().unwrap();
        encoder.set_dictionary(&dictionary).unwrap();
        let record = encoder.encode(&build_capture()).unwrap();

        let dictionaries = Dictionaries::default();
        let mut decoder = PayloadDecoder::with_dictionaries(dictionaries.clone()).unwrap();
        assert!(matches!(decoder.decode(&record), Err(FormatError::UnknownDictionary(_))));
        dictionaries.insert(&dictionary);
        assert_eq!(decoder.decode(&record).unwrap(), build_capture());
    }

    #[test]
    fn refuses_to_encode_a_payload_that_cannot_be_decoded() {
        let decompressed = vec![0; MAX_PAYLOAD_BYTES as usize + 1];
        let result = PayloadEncoder::new().unwrap().compress(&decompressed);
        assert!(matches!(result, Err(FormatError::InvalidSize)));
    }

    #[test]
    fn rejects_truncated_payloads_and_unknown_versions() {
        let record = PayloadEncoder::new().unwrap().encode(&build_capture()).unwrap();
        let mut decoder = PayloadDecoder::new().unwrap();
        for length in 0..record.payload.len() {
            let truncated = Record { payload: record.payload.slice(..length), ..record.clone() };
            assert!(decoder.decode(&truncated).is_err(), "length {length}");
        }
        let newer = Record { payload: Bytes::from_static(&[2]), ..record };
        assert!(matches!(decoder.decode(&newer), Err(FormatError::UnsupportedVersion(Some(2)))));
    }
}
