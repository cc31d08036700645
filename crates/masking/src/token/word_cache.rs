//! Remembers the tokens of ASCII words, of which natural language repeats a few thousand.
//!
//! A word and its token have the same length and letter case. So an entry holds five bits of each
//! letter and the bits that its token flips, and one XOR tokenizes any spelling of the word. See
//! `journal/masking-speed.md`.

use wide::u8x16;

/// The bytes that are read and written at once.
const CHUNK_LENGTH: usize = 16;
/// The letters of a longer word do not fit in 64 bits.
const MAX_WORD_LENGTH: usize = 12;
/// The bytes whose words are found at once, with one bit for each.
const BLOCK_LENGTH: usize = 64;
/// A block, and the rest of a chunk that starts at its last byte.
type Window = [u8; BLOCK_LENGTH + CHUNK_LENGTH];
/// The bits that tell ASCII letters apart, in any case.
const LETTER_BITS: u128 = u128::MAX / 0xff * 0x1f;
/// Those bits for a word of each length. A word that is too long gets none.
static WORD_MASKS: [u128; BLOCK_LENGTH] = {
    let (mut masks, mut length) = ([0; BLOCK_LENGTH], 1);
    while length <= MAX_WORD_LENGTH {
        masks[length] = LETTER_BITS >> (8 * (CHUNK_LENGTH - length));
        length += 1;
    }
    masks
};
const WAY_COUNT: usize = 4;
const MIN_SET_COUNT: usize = 32;
/// They take 512 KiB, which a core's own cache holds.
const DEFAULT_MAX_WORD_COUNT: usize = 32 << 10;

/// From this score on, the words are taken for random, and only a sample of them is looked up.
const BYPASS_SCORE: u32 = 32;
const SAMPLING_INTERVAL: u32 = 16;

/// The packed letters of a word. Zero is no word.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct WordKey(u64);

/// One cache line. The newest word comes first.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Set {
    keys: [WordKey; WAY_COUNT],
    /// Packed like the keys.
    flipped_bits: [u64; WAY_COUNT],
}

/// A cache of one tokenizer's results, which grows with use. It holds unmasked values.
pub struct WordCache {
    /// Their number is zero or a power of two.
    sets: Vec<Set>,
    max_set_count: usize,
    /// Since it last grew.
    insertion_count: usize,
    /// Rises with each word that is not found, and falls faster with each that is.
    miss_score: u32,
}

/// Moves the [`LETTER_BITS`] of bytes 8 to 11 to the other bits of bytes 0 to 7.
#[inline(always)]
fn pack_letters(chunk: u128) -> u64 {
    let (low, high) = (chunk as u64, (chunk >> 64) as u64);
    low | (high & 0x0707_0707) << 5 | (high & 0x1818_1818) << 34
}

#[inline(always)]
fn unpack_letters(packed: u64) -> u128 {
    let high = (packed >> 5 & 0x0707_0707) | (packed >> 34 & 0x1818_1818);
    u128::from(high) << 64 | u128::from(packed & LETTER_BITS as u64)
}

/// Returns `word`, which fits in a chunk, as a little-endian number.
fn convert_to_chunk(word: &str) -> u128 {
    let mut bytes = [0; CHUNK_LENGTH];
    bytes[..word.len()].copy_from_slice(word.as_bytes());
    u128::from_le_bytes(bytes)
}

/// Returns a bit for each ASCII letter of the block, and one for each byte that is neither a letter
/// nor punctuation that always ends a word. `-` and `_` can continue a UUID or a credential, and
/// `:` can follow a constant prefix.
#[inline(always)]
fn classify_block(window: &Window) -> (u64, u64) {
    let (mut letters, mut others) = (0, 0);
    for (index, bytes) in window[..BLOCK_LENGTH].as_chunks::<CHUNK_LENGTH>().0.iter().enumerate() {
        let bytes = u8x16::from_array(*bytes);
        let is_within = |bytes: u8x16, first: u8, last: u8| {
            let offsets = bytes - u8x16::splat(first);
            offsets.min(u8x16::splat(last - first)).simd_eq(offsets)
        };
        let is_letter = is_within(bytes | u8x16::splat(0x20), b'a', b'z');
        let is_joiner = bytes.simd_eq(u8x16::splat(b'-')) | bytes.simd_eq(u8x16::splat(b'_'));
        // The mask has each byte's high bit, which text other than ASCII sets.
        let is_other = is_within(bytes, b'0', b':') | is_joiner | bytes;
        letters |= u64::from(is_letter.to_bitmask()) << (index * CHUNK_LENGTH);
        others |= u64::from(is_other.to_bitmask()) << (index * CHUNK_LENGTH);
    }
    (letters, others)
}

impl WordKey {
    /// `chunk` starts with `length` ASCII letters.
    #[inline(always)]
    fn from_chunk(chunk: u128, length: usize) -> Self {
        Self(pack_letters(chunk & WORD_MASKS[length % BLOCK_LENGTH]))
    }

    /// Returns the key of `word` if it can be cached, and otherwise the default.
    pub fn from_word(word: &str) -> Self {
        let is_short = word.len() <= MAX_WORD_LENGTH;
        if !is_short || !word.bytes().fold(true, |all, byte| all & byte.is_ascii_alphabetic()) {
            return Self::default();
        }
        // A word that can start a JWT is not always a span of its own.
        match word.as_bytes() {
            [b'e' | b'E', b'y' | b'Y' | b'w' | b'W', _, _, _, _, _, _, ..] => Self::default(),
            _ => Self::from_chunk(convert_to_chunk(word), word.len()),
        }
    }

    #[inline(always)]
    fn get_index(self, set_count: usize) -> usize {
        (self.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 51) as usize & set_count.wrapping_sub(1)
    }
}

impl Default for WordCache {
    fn default() -> Self {
        Self::with_max_word_count(DEFAULT_MAX_WORD_COUNT)
    }
}

impl WordCache {
    /// `max_word_count` is a power of two, and at most the default.
    pub fn with_max_word_count(max_word_count: usize) -> Self {
        Self {
            sets: Vec::new(),
            max_set_count: max_word_count / WAY_COUNT,
            insertion_count: 0,
            miss_score: 0,
        }
    }

    /// Whether the next word is worth a lookup and an insertion.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.miss_score <= BYPASS_SCORE
    }

    /// Counts a word that was not found or not looked up.
    #[inline]
    pub fn count_miss(&mut self) {
        self.miss_score += 1;
        if self.miss_score == BYPASS_SCORE + SAMPLING_INTERVAL {
            self.miss_score = BYPASS_SCORE;
        }
    }

    /// Counts one or more words that were found.
    #[inline]
    pub fn count_hit(&mut self) {
        self.miss_score = self.miss_score.saturating_sub(4);
    }

    /// Returns the bits in which the token of the word `key` differs.
    #[inline(always)]
    fn get_flipped_bits(&self, key: WordKey) -> Option<u128> {
        let set = self.sets.get(key.get_index(self.sets.len()))?;
        // Without a branch per way, which would be mispredicted.
        let matches =
            (0..WAY_COUNT).fold(0_u32, |bits, way| bits | u32::from(set.keys[way] == key) << way);
        let packed = set.flipped_bits[matches.trailing_zeros() as usize % WAY_COUNT];
        (matches != 0 && key != WordKey::default()).then(|| unpack_letters(packed))
    }

    /// Records the `token` of the word `key`, unless that is the default.
    pub fn insert(&mut self, key: WordKey, token: &str) {
        if key == WordKey::default() {
            return;
        }
        if self.insertion_count >= 2 * self.sets.len() && self.sets.len() < self.max_set_count {
            let set_count = (4 * self.sets.len()).clamp(MIN_SET_COUNT, self.max_set_count);
            (self.sets, self.insertion_count) = (vec![Set::default(); set_count], 0);
        }
        self.insertion_count += 1;
        let flipped_bits = key.0 ^ WordKey::from_chunk(convert_to_chunk(token), token.len()).0;
        let index = key.get_index(self.sets.len());
        let set = &mut self.sets[index];
        set.keys = [key, set.keys[0], set.keys[1], set.keys[2]];
        set.flipped_bits =
            [flipped_bits, set.flipped_bits[0], set.flipped_bits[1], set.flipped_bits[2]];
    }

    /// Appends the token of `word` if it is cached.
    pub fn write_token(&self, key: WordKey, word: &str, output: &mut String) -> bool {
        let Some(flipped_bits) = self.get_flipped_bits(key) else { return false };
        let token = (convert_to_chunk(word) ^ flipped_bits).to_le_bytes();
        output.extend(token[..word.len()].iter().map(|&byte| char::from(byte & 0x7f)));
        true
    }

    /// Appends the tokens of the cached words from `text[start..]` on, with the ASCII punctuation
    /// around them. `text` has no `@`. Returns the end of the last word, at which `output` ends too.
    #[inline]
    #[allow(unsafe_code)]
    pub fn write_words(&self, text: &str, mut start: usize, output: &mut String) -> usize {
        loop {
            let (rest, mut padded) = (&text.as_bytes()[start..], [0; size_of::<Window>()]);
            let source = rest.first_chunk().unwrap_or_else(|| {
                padded[..rest.len()].copy_from_slice(rest);
                &padded
            });
            let mut tokens = *source;
            let (length, can_continue) = self.replace_words(source, &mut tokens);
            let output_length = output.len() + length;
            // SAFETY: the bytes that stay precede the block's first non-ASCII byte, and an ASCII
            // letter's token is one. Nothing between the two calls can panic.
            unsafe {
                output.as_mut_vec().extend_from_slice(&tokens[..BLOCK_LENGTH]);
                output.as_mut_vec().truncate(output_length);
            }
            start += length;
            if !can_continue || length == 0 || rest.len() < BLOCK_LENGTH {
                return start;
            }
        }
    }

    /// Replaces the first words of the block in `tokens`, which is a copy of `source`. Returns the
    /// end of the last one, and whether only the end of the block stopped it.
    #[inline(always)]
    fn replace_words(&self, source: &Window, tokens: &mut Window) -> (usize, bool) {
        let (letters, others) = classify_block(source);
        let before_others = others.wrapping_sub(1) & !others;
        let mut starts = letters & !(letters << 1);
        let mut ends = !letters & (letters << 1) & before_others;
        let mut length = 0;
        while ends != 0 {
            let [start, end] =
                [starts, ends].map(|bits| bits.trailing_zeros() as usize % BLOCK_LENGTH);
            let range = start..start + CHUNK_LENGTH;
            let chunk = u128::from_le_bytes(source[range.clone()].try_into().expect("a chunk"));
            let Some(bits) = self.get_flipped_bits(WordKey::from_chunk(chunk, end - start)) else {
                return (length, false);
            };
            tokens[range].copy_from_slice(&(chunk ^ bits).to_le_bytes());
            (starts, ends, length) = (starts & (starts - 1), ends & (ends - 1), end);
        }
        (length, others == 0)
    }
}
