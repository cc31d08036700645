//! An ordered list of HTTP header fields in one allocation.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

const LENGTH_SIZE: usize = size_of::<u32>();

/// Header fields in their original order, repeats included. Names are lower case.
///
/// Each name and each value is a little-endian `u32` length followed by that many bytes.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Headers(Vec<u8>);

impl Headers {
    /// Creates an empty list with room for `byte_count` encoded bytes.
    pub fn with_capacity(byte_count: usize) -> Self {
        Self(Vec::with_capacity(byte_count))
    }

    /// Appends a field.
    pub fn push(&mut self, name: &str, value: &[u8]) {
        self.0.extend_from_slice(&(name.len() as u32).to_le_bytes());
        self.0.extend(name.bytes().map(|byte| byte.to_ascii_lowercase()));
        self.0.extend_from_slice(&(value.len() as u32).to_le_bytes());
        self.0.extend_from_slice(value);
    }

    /// Returns the first value of the field with the lower-case `name`.
    pub fn get(&self, name: &str) -> Option<&[u8]> {
        self.iter().find(|field| field.0 == name).map(|field| field.1)
    }

    /// Iterates over `(name, value)` pairs.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &[u8])> {
        let mut remaining = self.0.as_slice();
        std::iter::from_fn(move || take_field(&mut remaining))
    }

    /// The encoded fields.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Adopts encoded fields. Returns `None` if `encoded` is malformed.
    pub fn from_bytes(encoded: Vec<u8>) -> Option<Self> {
        let mut remaining = encoded.as_slice();
        while !remaining.is_empty() {
            take_field(&mut remaining)?;
        }
        Some(Self(encoded))
    }
}

fn take_field<'a>(remaining: &mut &'a [u8]) -> Option<(&'a str, &'a [u8])> {
    let name = std::str::from_utf8(take_length_prefixed(remaining)?).ok()?;
    Some((name, take_length_prefixed(remaining)?))
}

fn take_length_prefixed<'a>(remaining: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = remaining.split_first_chunk::<LENGTH_SIZE>()?;
    let (content, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *remaining = rest;
    Some(content)
}

impl<N: AsRef<str>, V: AsRef<[u8]>> FromIterator<(N, V)> for Headers {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(fields: I) -> Self {
        let mut headers = Self::default();
        for (name, value) in fields {
            headers.push(name.as_ref(), value.as_ref());
        }
        headers
    }
}

impl std::fmt::Debug for Headers {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let fields = self.iter().map(|(name, value)| (name, String::from_utf8_lossy(value)));
        formatter.debug_map().entries(fields).finish()
    }
}

impl Serialize for Headers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Headers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(bytes::Bytes::deserialize(deserializer)?.into())
            .ok_or_else(|| serde::de::Error::custom("malformed header list"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_order_and_repeats_and_lowercases_names() {
        let headers = Headers::from_iter([("Set-Cookie", "a=1"), ("x", ""), ("set-cookie", "B=2")]);
        let fields: Vec<_> = headers.iter().collect();
        assert_eq!(fields, [("set-cookie", &b"a=1"[..]), ("x", b""), ("set-cookie", b"B=2")]);
        assert_eq!(headers.get("set-cookie"), Some(&b"a=1"[..]));
    }

    #[test]
    fn rejects_every_truncation_of_a_field() {
        let encoded = Headers::from_iter([("name", "value")]).0;
        for length in 1..encoded.len() {
            assert_eq!(Headers::from_bytes(encoded[..length].to_vec()), None);
        }
    }
}
