//! The W3C `baggage` member that ties an outbound call to the request that caused it.

use std::fmt;

use percent_encoding::percent_decode;

use crate::{CaptureId, Slot};

/// The name of the header that carries the context.
pub const BAGGAGE_HEADER: &str = "baggage";
/// The environment variable that a replayed service has. A tee in it leaves the worker's context alone.
pub const SANDBOX_VARIABLE: &str = "SHADOWTEE_SANDBOX";

/// The request on whose behalf a service makes an outbound call.
///
/// It displays as a baggage list member: `shadowtee=CAPTURE_ID-SLOT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallContext {
    /// The inbound request.
    pub parent: CaptureId,
    /// The slot that stores the request's calls.
    pub slot: Slot,
}

impl CallContext {
    /// The key of the baggage member.
    pub const MEMBER_KEY: &str = "shadowtee";

    /// The length of the longest member.
    pub const MAX_MEMBER_BYTES: usize = Self::SLOT_OFFSET + 5;
    const PARENT_OFFSET: usize = Self::MEMBER_KEY.len() + 1;
    const SLOT_OFFSET: usize = Self::PARENT_OFFSET + 2 * size_of::<CaptureId>() + 1;

    /// Writes the member into `buffer` without `core::fmt`, since the tee does so for every request.
    #[inline]
    pub fn encode_member<'a>(&self, buffer: &'a mut [u8; Self::MAX_MEMBER_BYTES]) -> &'a [u8] {
        let mut slot_buffer = itoa::Buffer::new();
        let slot = slot_buffer.format(self.slot.index()).as_bytes();
        let length = Self::SLOT_OFFSET + slot.len();
        buffer[..Self::MEMBER_KEY.len()].copy_from_slice(Self::MEMBER_KEY.as_bytes());
        buffer[Self::PARENT_OFFSET - 1] = b'=';
        let digits = &mut buffer[Self::PARENT_OFFSET..Self::SLOT_OFFSET - 1];
        hex::encode_to_slice(self.parent.0, digits).expect("there are two digits for each byte");
        buffer[Self::SLOT_OFFSET - 1] = b'-';
        buffer[Self::SLOT_OFFSET..length].copy_from_slice(slot);
        &buffer[..length]
    }

    /// Finds the value of the member with shadowtee's key in the value of a `baggage` header. For
    /// a request that is not copied, it is the name of the reason.
    pub fn find_member_value(header_value: &[u8]) -> Option<&[u8]> {
        split_members(header_value).find_map(get_context_value)
    }

    /// Finds the context in the value of a `baggage` header.
    pub fn from_baggage(header_value: &[u8]) -> Option<Self> {
        let value = Self::find_member_value(header_value)?;
        let (parent, slot) = std::str::from_utf8(value).ok()?.split_once('-')?;
        Some(Self {
            parent: parent.parse().ok()?,
            slot: slot.parse::<u16>().ok()?.try_into().ok()?,
        })
    }

    /// Returns the value of a `baggage` header without any member that has shadowtee's key,
    /// valid or not. The result is empty if there was no other member.
    pub fn strip_from_baggage(header_value: &[u8]) -> Vec<u8> {
        let other_members: Vec<_> = split_members(header_value)
            .filter(|member| get_context_value(member).is_none())
            .collect();
        other_members.join(&b',').trim_ascii().to_vec()
    }

    /// Whether shadowtee's member can be added to `other_members` within the limits that every W3C
    /// propagator must support. Beyond its limits, OpenTelemetry for Go discards the whole header.
    pub fn fits_in_baggage(other_members: &[u8]) -> bool {
        const MAX_BAGGAGE_BYTES: usize = 8192;
        const MAX_MEMBER_COUNT: usize = 64;
        other_members.len() + 1 + Self::MAX_MEMBER_BYTES <= MAX_BAGGAGE_BYTES
            && split_members(other_members).count() < MAX_MEMBER_COUNT
    }
}

fn split_members(header_value: &[u8]) -> impl Iterator<Item = &[u8]> {
    header_value.split(|&byte| byte == b',')
}

/// Returns the value of `member`, without its properties, if it has shadowtee's key.
fn get_context_value(member: &[u8]) -> Option<&[u8]> {
    let key_length = member.iter().position(|&byte| byte == b'=')?;
    let value = is_member_key(&member[..key_length]).then(|| &member[key_length + 1..])?;
    value.split(|&byte| byte == b';').next().map(<[u8]>::trim_ascii)
}

/// Some propagators form-decode and trim a key. They would turn a client's `%73hadowtee` into
/// shadowtee's key, and let its value replace the gateway's.
fn is_member_key(key: &[u8]) -> bool {
    let characters = percent_decode(key).filter(|&byte| byte.is_ascii_graphic() && byte != b'+');
    characters.eq(CallContext::MEMBER_KEY.bytes())
}

impl fmt::Display for CallContext {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut buffer = [0; Self::MAX_MEMBER_BYTES];
        formatter
            .write_str(str::from_utf8(self.encode_member(&mut buffer)).map_err(|_| fmt::Error)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_and_strips_the_member_among_others() {
        let context = CallContext { parent: CaptureId([7; 16]), slot: Slot::from_hash(12) };
        let header_value =
            format!("a=1, {context} ;property, shadowtee2=x").replace("tee=", "tee = ");
        assert_eq!(CallContext::from_baggage(header_value.as_bytes()), Some(context));
        assert_eq!(CallContext::strip_from_baggage(header_value.as_bytes()), b"a=1, shadowtee2=x");
    }

    #[test]
    fn strips_an_invalid_member() {
        assert_eq!(CallContext::from_baggage(b"shadowtee=forged"), None);
        assert_eq!(CallContext::strip_from_baggage(b"shadowtee=forged"), b"");
    }

    #[test]
    fn strips_a_member_whose_key_is_encoded() {
        let header_value = b"%73hadowtee=1,+shadowtee=2,a%20b=3,shadowtee%C2%A0=4";
        assert_eq!(CallContext::strip_from_baggage(header_value), b"a%20b=3");
    }
}
