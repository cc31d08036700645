//! The encoding of a copy: a sequence of frames that ends with a [`Summary`].
//!
//! A frame is an 8-byte prefix, a name and a value. Request and response frames may interleave.

use serde::{Deserialize, Serialize};
use shadowtee_capture::{CaptureId, Failure, Scheme, Slot};

pub(crate) const PREFIX_BYTES: usize = 8;
pub(crate) const MAX_NAME_BYTES: usize = u16::MAX as usize;
pub(crate) const MAX_SUMMARY_BYTES: usize = 96;
/// Names a response header frame that follows a pause in the body, and has its nanoseconds as a little-endian
/// `u64`. An agent skips the pseudo-headers that it does not know.
pub(crate) const PAUSE_FIELD: &str = ":pause";
/// A shorter pause, or a faster body, is not recorded.
pub(crate) const MIN_PAUSE: std::time::Duration = std::time::Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FrameKind {
    /// The name is the method and the value is the target.
    RequestLine,
    Authority,
    RequestHeader,
    RequestBody,
    ResponseHeader,
    ResponseBody,
    ResponseTrailer,
    Summary,
}

impl FrameKind {
    const ALL: [Self; 8] = [
        Self::RequestLine,
        Self::Authority,
        Self::RequestHeader,
        Self::RequestBody,
        Self::ResponseHeader,
        Self::ResponseBody,
        Self::ResponseTrailer,
        Self::Summary,
    ];
}

pub(crate) struct Prefix {
    pub kind: FrameKind,
    pub name_length: usize,
    pub value_length: usize,
}

impl Prefix {
    #[inline]
    pub fn encode(&self) -> [u8; PREFIX_BYTES] {
        let lengths = (self.name_length as u64) << 16 | (self.value_length as u64) << 32;
        (self.kind as u64 | lengths).to_le_bytes()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let word = u64::from_le_bytes(bytes.try_into().ok()?);
        Some(Self {
            kind: *FrameKind::ALL.get(usize::from(word as u16))?,
            name_length: usize::from((word >> 16) as u16),
            value_length: (word >> 32) as usize,
        })
    }
}

/// What is known only when an exchange has ended. Encoded with postcard.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    pub id: CaptureId,
    pub origin: Origin,
    pub scheme: Scheme,
    pub started_at: u64,
    pub responded_at: u64,
    pub status: Result<u16, Failure>,
    /// What ended an outbound call after its response head, and how many nanoseconds after it.
    pub interruption: Option<(Failure, u64)>,
    pub is_oversized: bool,
}

/// `RawOrigin`, which deliberately has no serialized form of its own.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Origin {
    Inbound { session: [u8; 16], call_slot: Slot },
    Call { parent: CaptureId, slot: Slot },
    ContextFreeCall,
    UncorrelatedCall,
}

/// Whether the header field `name`, in any case, describes a connection and not a message.
#[inline]
pub fn is_hop_by_hop(name: &[u8]) -> bool {
    const NAMES: [&[u8]; 7] = [
        b"connection",
        b"keep-alive",
        b"proxy-authorization",
        b"proxy-connection",
        b"te",
        b"transfer-encoding",
        b"upgrade",
    ];
    NAMES.iter().any(|known| known.eq_ignore_ascii_case(name))
}
