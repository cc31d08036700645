//! Identifiers.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Defines an identifier that is hexadecimal in text formats and raw bytes in binary formats.
macro_rules! define_hex_id {
    ($(#[$documentation:meta])* $name:ident, $length:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut digits = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut digits).map_err(|_| fmt::Error)?;
                formatter.write_str(str::from_utf8(&digits).map_err(|_| fmt::Error)?)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes)?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

/// Defines an identifier that is a counter.
macro_rules! define_counter_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_hex_id!(
    /// Identifies one incarnation of a source of captures. Chosen at random.
    ProducerId,
    8
);
define_hex_id!(
    /// Identifies one copied exchange: its producer, then a big-endian sequence number.
    CaptureId,
    16
);
define_hex_id!(
    /// A keyed hash of a session key. It is stored, and only a holder of the masking key can
    /// compute it.
    SessionId,
    16
);
define_hex_id!(
    /// A digest of the masking key, the policy and the masking algorithm's version.
    Fingerprint,
    16
);
define_counter_id!(
    /// Identifies a run. Assigned by the controller, starting at 1.
    RunId
);
define_counter_id!(
    /// Identifies a snapshot generation. Assigned by the controller, starting at 1.
    GenerationId
);
define_counter_id!(
    /// A fencing epoch. The log refuses a commit whose epoch is below the highest it has seen.
    Epoch
);

impl CaptureId {
    /// Combines a producer with a sequence number that is unique within that producer.
    pub fn new(producer: ProducerId, sequence: u64) -> Self {
        let mut bytes = [0; 16];
        bytes[..8].copy_from_slice(&producer.0);
        bytes[8..].copy_from_slice(&sequence.to_be_bytes());
        Self(bytes)
    }

    /// The tee process that assigned the ID.
    pub fn producer(self) -> ProducerId {
        ProducerId(self.0.as_chunks().0[0])
    }

    /// The sequence number within the producer.
    pub fn sequence(self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[1])
    }
}

/// An unkeyed hash of a session key, which the tee computes without the masking key.
///
/// A short session key can be recovered from it by enumeration, so it is never stored and
/// implements neither `Serialize` nor `Debug`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct SessionHash(pub u128);

impl SessionHash {
    /// Hashes the value of the cookie, header or claim that identifies a session.
    pub fn from_key(session_key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(session_key))
    }

    /// The slot of the session.
    pub fn slot(self) -> crate::Slot {
        crate::Slot::from_hash(self.0 as u64)
    }

    /// A uniform value that is independent of the slot. A session is sampled or shed by comparing
    /// its rank with a threshold, so all gateways select the same sessions without coordination.
    pub fn rank(self) -> u32 {
        (self.0 >> 96) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capture_id_is_hexadecimal_in_json_and_raw_in_postcard() {
        let id = CaptureId::new(ProducerId([0xab; 8]), 258);
        let json = serde_json::to_string(&id).unwrap();
        assert_eq!(json, "\"abababababababab0000000000000102\"");
        assert_eq!(serde_json::from_str::<CaptureId>(&json).unwrap(), id);
        assert_eq!(postcard::to_stdvec(&id).unwrap(), id.0);
    }

    #[test]
    fn rank_is_independent_of_slot() {
        let low_rank_count = (0..100_000_u32)
            .map(|customer| SessionHash::from_key(customer.to_string().as_bytes()))
            .filter(|hash| hash.slot().index() < 2048 && hash.rank() < u32::MAX / 2)
            .count();
        assert!((24_000..26_000).contains(&low_rank_count), "{low_rank_count}");
    }
}
