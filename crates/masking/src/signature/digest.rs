//! Headers that hold a checksum of the body. They need no secret and no setting.
//!
//! Masking replaces a correct digest with that of the masked body, and any other with zeros. The
//! worker recomputes every digest but those zeros, after it has rewritten the body.

use crc_fast::CrcAlgorithm;
use md5::{Digest, Md5};
use shadowtee_capture::Headers;

use super::encoding::Encoding;

#[derive(Clone, Copy)]
enum Algorithm {
    Md5,
    Sha(&'static ring::digest::Algorithm),
    /// With its size in bytes.
    Crc(CrcAlgorithm, usize),
}

impl Algorithm {
    fn from_name(name: &str) -> Option<Self> {
        Some(match &*name.trim().to_ascii_lowercase() {
            "md5" => Self::Md5,
            "sha" | "sha1" => Self::Sha(&ring::digest::SHA1_FOR_LEGACY_USE_ONLY),
            "sha-256" | "sha256" => Self::Sha(&ring::digest::SHA256),
            "sha-512" | "sha512" => Self::Sha(&ring::digest::SHA512),
            "crc32" => Self::Crc(CrcAlgorithm::Crc32IsoHdlc, 4),
            "crc32c" => Self::Crc(CrcAlgorithm::Crc32Iscsi, 4),
            "crc64nvme" => Self::Crc(CrcAlgorithm::Crc64Nvme, 8),
            _ => return None,
        })
    }

    fn compute_digest(self, body: &[u8]) -> Vec<u8> {
        match self {
            Self::Md5 => Md5::digest(body).to_vec(),
            Self::Sha(algorithm) => ring::digest::digest(algorithm, body).as_ref().into(),
            Self::Crc(algorithm, size) => {
                crc_fast::checksum(algorithm, body).to_be_bytes()[8 - size..].into()
            }
        }
    }
}

/// Each digest of a header hashes the whole body, and there are fewer algorithms than this.
const MAX_DIGEST_COUNT: usize = 16;

/// How one digest is written.
#[derive(Clone, Copy)]
enum Notation {
    Encoded(Encoding),
    /// Base64 between colons.
    ByteSequence,
    Decimal,
}

impl Notation {
    fn format_digest(self, digest: &[u8]) -> String {
        match self {
            Self::Encoded(encoding) => encoding.encode(digest),
            Self::ByteSequence => format!(":{}:", Encoding::Base64.encode(digest)),
            Self::Decimal => {
                digest.iter().fold(0, |value, &byte| value << 8 | u64::from(byte)).to_string()
            }
        }
    }
}

/// Returns the notation of the header `name`, and its algorithm unless its value lists
/// `ALGORITHM=DIGEST` pairs.
#[inline]
fn find_header_format(name: &str) -> Option<(Notation, Option<&str>)> {
    const BASE64: Notation = Notation::Encoded(Encoding::Base64);
    Some(match name {
        "content-digest" | "repr-digest" => (Notation::ByteSequence, None),
        "digest" | "x-goog-hash" => (BASE64, None),
        "content-md5" => (BASE64, Some("md5")),
        "x-amz-crc32" => (Notation::Decimal, Some("crc32")),
        "x-amz-content-sha256" => (Notation::Encoded(Encoding::Hex), Some("sha256")),
        _ => (BASE64, Some(name.strip_prefix("x-amz-checksum-")?)),
    })
}

/// One digest in a header's value.
struct Entry<'v> {
    algorithm: Algorithm,
    notation: Notation,
    text: &'v str,
}

impl Entry<'_> {
    fn format_digest_of(&self, body: &[u8]) -> String {
        self.notation.format_digest(&self.algorithm.compute_digest(body))
    }

    fn format_zeros(&self) -> String {
        self.notation.format_digest(&vec![0; self.algorithm.compute_digest(&[]).len()])
    }
}

/// Returns the `value` of the header `name` with each digest replaced. Returns `None` if it is not
/// a digest header, or has an unknown algorithm or a word such as `UNSIGNED-PAYLOAD`.
#[inline]
fn replace_digests(name: &str, value: &str, replace: impl Fn(Entry) -> String) -> Option<String> {
    let (notation, algorithm_name) = find_header_format(name)?;
    let replace_text = |algorithm_name, text: &str| {
        let (algorithm, text) = (Algorithm::from_name(algorithm_name)?, text.trim());
        (!text.contains('-')).then(|| replace(Entry { algorithm, notation, text }))
    };
    if let Some(algorithm_name) = algorithm_name {
        return replace_text(algorithm_name, value);
    }
    (value.split(',').count() <= MAX_DIGEST_COUNT).then_some(())?;
    let pairs = value.split(',').map(|pair| {
        let (algorithm_name, text) = pair.split_once('=')?;
        Some(format!("{algorithm_name}={}", replace_text(algorithm_name, text)?))
    });
    Some(pairs.collect::<Option<Vec<_>>>()?.join(","))
}

/// Returns the stored form of the header `name` if it holds digests. `original_bodies` are the body
/// with and without its content coding.
#[inline]
pub(crate) fn mask_digests(
    name: &str,
    value: &str,
    original_bodies: [&[u8]; 2],
    masked_body: &[u8],
) -> Option<String> {
    replace_digests(name, value, |entry| {
        match original_bodies.iter().any(|body| entry.format_digest_of(body) == entry.text) {
            true => entry.format_digest_of(masked_body),
            false => entry.format_zeros(),
        }
    })
}

/// Makes the digests in the masked `headers` those of `body`, unless they were wrong in production.
pub fn update_digests(headers: &mut Headers, body: &[u8]) {
    if body.is_empty() || headers.iter().all(|(name, _)| find_header_format(name).is_none()) {
        return;
    }
    let update_value = |name, value| {
        replace_digests(name, str::from_utf8(value).ok()?, |entry| {
            match entry.format_zeros() == entry.text {
                true => entry.text.into(),
                false => entry.format_digest_of(body),
            }
        })
    };
    *headers = (headers.iter())
        .map(|(name, value)| (name, update_value(name, value).map_or(value.into(), Vec::from)))
        .collect();
}
