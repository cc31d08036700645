//! The data model that every shadowtee component shares.
//!
//! This crate does no I/O and reads no clock.

mod baggage;
mod exchange;
mod headers;
mod id;
mod ledger;
mod record;
mod row;
mod slot;
mod slot_table;
mod time;

pub use baggage::{BAGGAGE_HEADER, CallContext, SANDBOX_VARIABLE};
pub use exchange::{
    BodyPause, EARLY_RETRY_HEADER, Exchange, Failure, GZIP_INPUT_HEADER, Outcome,
    PREVIOUS_SESSION_HEADER, PartialResponse, Request, Response, STALLED_STREAM_HEADER, Scheme,
    TURNS_HEADER, Turn, UNENDED_STREAM_HEADER, UNEXPIRED_TIMEOUT_HEADER,
};
pub use headers::Headers;
pub use id::{
    CaptureId, Epoch, Fingerprint, GenerationId, ProducerId, RunId, SessionHash, SessionId,
};
pub use ledger::{DropCounts, DropReason, IneligibleReason};
pub use record::{
    Capture, CaptureKind, Dictionaries, DictionaryId, FormatError, PayloadDecoder, PayloadEncoder,
    RawCapture, RawOrigin, Record, RecordHeader, get_dictionary_id, get_payload_route,
};
pub use row::{
    ColumnSchema, ColumnValue, RowChange, RowOperation, TableSchema, TransactionIdentity,
    escape_invalid_utf8,
};
pub use slot::{SLOT_COUNT, ShardId, ShardMap, Slot, SlotRange};
pub use slot_table::{Ownership, SlotTable, Split};
pub use time::{MonotonicTime, Timestamp};
