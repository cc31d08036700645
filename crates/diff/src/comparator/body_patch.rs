//! A body, stored as its difference from a similar one.

use bytes::Bytes;

/// The bytes between the prefix and the suffix that a body shares with its base.
#[derive(Debug, Default)]
pub(crate) struct BodyPatch {
    prefix_length: usize,
    suffix_length: usize,
    middle: Box<[u8]>,
}

impl BodyPatch {
    pub(crate) fn new(base: &[u8], body: &[u8]) -> Self {
        let prefix_length = count_equal(base.chunks(CHUNK_SIZE), body.chunks(CHUNK_SIZE));
        let (base, body) = (&base[prefix_length..], &body[prefix_length..]);
        let suffix_length = count_equal(base.rchunks(CHUNK_SIZE), body.rchunks(CHUNK_SIZE));
        Self { prefix_length, suffix_length, middle: body[..body.len() - suffix_length].into() }
    }

    /// Returns the body. `base` must be the one that `new` got.
    pub(crate) fn apply(&self, base: &[u8]) -> Bytes {
        let suffix = &base[base.len() - self.suffix_length..];
        [&base[..self.prefix_length], &self.middle, suffix].concat().into()
    }

    pub(crate) fn byte_count(&self) -> usize {
        self.middle.len()
    }
}

/// Whole chunks are compared, which is faster than single bytes.
const CHUNK_SIZE: usize = 32;

fn count_equal<'a>(
    left: impl Iterator<Item = &'a [u8]>,
    right: impl Iterator<Item = &'a [u8]>,
) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).map(|(chunk, _)| chunk.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_any_body_and_stores_only_the_changed_chunks() {
        let base: Vec<u8> = (0..200).collect();
        let changed = [&base[..100], b"longer identifier", &base[104..]].concat();
        let repeated = base.repeat(2);
        for (body, max_byte_count) in
            [(&base[..], 0), (&changed, 64), (&repeated, 232), (&base[..70], 6), (&[], 0)]
        {
            let patch = BodyPatch::new(&base, body);
            assert_eq!(patch.apply(&base), body);
            assert!(patch.byte_count() <= max_byte_count, "{patch:?}");
        }
        assert_eq!(BodyPatch::new(&[], &base).apply(&[]), base);
    }
}
