//! FF1 (NIST SP 800-38G) with AES-128, on numeral strings whose halves fit in 64 bits.
//!
//! The `fpe` crate computes the same function, at 4 times the cost: see
//! `journal/masking-tokens.md`. The tests compare the two.

use aes::Aes128Enc;
use aes::cipher::consts::U16;
use aes::cipher::{BlockBackend, BlockClosure, BlockEncrypt, BlockSizeUser, KeyInit};

const ROUND_COUNT: u8 = 10;
const BLOCK_LENGTH: usize = 16;
/// With this many tweak bytes, the tweak shares one AES block with the round's input.
const TWEAK_LENGTH: usize = 7;
/// The largest domain of [`Ff1::permute`].
pub const MAX_DOMAIN_SIZE: u128 = 1 << 120;

/// A keyed family of permutations.
#[derive(Clone)]
pub struct Ff1(Aes128Enc);

impl Ff1 {
    pub fn new(key: &[u8; 16]) -> Self {
        Self(Aes128Enc::new(key.into()))
    }

    /// Applies the permutation of `0..domain_size` that the low 56 bits of `tweak` select.
    pub fn permute(&self, value: u128, domain_size: u128, tweak: u64) -> u128 {
        debug_assert!(value < domain_size && domain_size <= MAX_DOMAIN_SIZE);
        if domain_size < 2 {
            return value;
        }
        // The smallest `radix ^ length` that covers the domain, for a length of 2, 4 or 8.
        let (mut radix, mut length) = (compute_ceiling_root(domain_size), 2);
        while radix > 1 << 16 {
            (radix, length) = (compute_ceiling_root(radix.into()), length * 2);
        }
        let modulus = radix.pow(length / 2);
        let tweak = &tweak.to_le_bytes()[..TWEAK_LENGTH];
        let left = divide(value, modulus);
        let mut halves = [left as u64, (value - left * u128::from(modulus)) as u64];
        loop {
            halves = self.encrypt(radix as u32, length, tweak, halves);
            let result = u128::from(halves[0]) * u128::from(modulus) + u128::from(halves[1]);
            if result < domain_size {
                return result;
            }
        }
    }

    /// Algorithm 7 of the standard. `halves` are `NUM(A)` and `NUM(B)`, each below 2^63.
    #[inline(always)]
    fn encrypt(&self, radix: u32, length: u32, tweak: &[u8], mut halves: [u64; 2]) -> [u64; 2] {
        self.0.encrypt_with_backend(Rounds { radix, length, tweak, halves: &mut halves });
        halves
    }
}

/// One encryption. As a closure over the AES backend, it selects the CPU's instructions once, and
/// its blocks stay in registers.
struct Rounds<'a> {
    radix: u32,
    length: u32,
    tweak: &'a [u8],
    halves: &'a mut [u64; 2],
}

impl BlockSizeUser for Rounds<'_> {
    type BlockSize = U16;
}

impl BlockClosure for Rounds<'_> {
    #[inline(always)]
    fn call<B: BlockBackend<BlockSize = U16>>(self, backend: &mut B) {
        let Self { radix, length, tweak, halves } = self;
        let left_length = length / 2;
        let moduli = [left_length, length - left_length].map(|count| u64::from(radix).pow(count));
        let half_byte_count = ((moduli[1] - 1).ilog2() as usize + 1).div_ceil(8);
        let parameters = 0x01_02_01 << 104
            | u128::from(radix) << 80
            | u128::from(ROUND_COUNT) << 72
            | u128::from(left_length as u8) << 64
            | u128::from(length) << 32
            | tweak.len() as u128;

        // The CBC-MAC state up to the last block is the same in every round.
        let mut state = encrypt_block(backend, parameters);
        for chunk in tweak.chunks(BLOCK_LENGTH) {
            let block = chunk.iter().fold(0, |block, &byte| block << 8 | u128::from(byte));
            state ^= block << (8 * (BLOCK_LENGTH - chunk.len()));
            if chunk.len() + 1 + half_byte_count > BLOCK_LENGTH {
                state = encrypt_block(backend, state);
            }
        }

        let [mut left, mut right] = *halves;
        for round in 0..ROUND_COUNT {
            let modulus = moduli[usize::from(round % 2)];
            let input = u128::from(round) << (8 * half_byte_count) | u128::from(right);
            let output = encrypt_block(backend, state ^ input);
            let offset = match half_byte_count {
                ..=4 => (output >> 64) as u64 % modulus,
                _ => ((output >> 32) % u128::from(modulus)) as u64,
            };
            let sum = left + offset;
            (left, right) = (right, sum.min(sum.wrapping_sub(modulus)));
        }
        *halves = [left, right];
    }
}

#[inline(always)]
fn encrypt_block(backend: &mut impl BlockBackend<BlockSize = U16>, input: u128) -> u128 {
    let mut block = input.to_be_bytes().into();
    backend.proc_block_inplace(&mut block);
    u128::from_be_bytes(block.into())
}

/// Avoids the slow 128-bit division where `value` fits in 64 bits.
#[inline]
pub fn divide(value: u128, divisor: u64) -> u128 {
    u64::try_from(value)
        .map_or_else(|_| value / u128::from(divisor), |value| (value / divisor).into())
}

/// Returns the smallest integer whose square is at least `value`.
fn compute_ceiling_root(value: u128) -> u64 {
    match u64::try_from(value - 1) {
        // IEEE 754 square roots are correctly rounded, so this is exact on every machine.
        Ok(predecessor @ ..0x1_0000_0000_0000) => (predecessor as f64).sqrt() as u64 + 1,
        Ok(predecessor) => predecessor.isqrt() + 1,
        Err(_) => (value - 1).isqrt() as u64 + 1,
    }
}

#[cfg(test)]
mod tests {
    use fpe::ff1::{FF1, FlexibleNumeralString};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const NIST_KEY: &str = "2B7E151628AED2A6ABF7158809CF4F3C";

    fn get_nist_key() -> [u8; 16] {
        hex::decode(NIST_KEY).unwrap().try_into().unwrap()
    }

    fn split_halves(numerals: &[u16], radix: u32) -> [u64; 2] {
        let (left, right) = numerals.split_at(numerals.len() / 2);
        [left, right].map(|half| {
            half.iter().fold(0, |sum, &numeral| sum * u64::from(radix) + u64::from(numeral))
        })
    }

    /// Samples 1 to 3 of NIST's FF1 examples, which are the ones with AES-128.
    #[test]
    fn matches_nist_samples() {
        for (radix, tweak, plaintext, ciphertext) in [
            (10, "", "0123456789", "2433477484"),
            (10, "39383736353433323130", "0123456789", "6124200773"),
            (36, "3737373770717273373737", "0123456789abcdefghi", "a9tv40mll9kdu509eum"),
        ] {
            let parse = |text: &str| {
                let numerals: Vec<_> =
                    text.chars().map(|digit| digit.to_digit(radix).unwrap() as u16).collect();
                split_halves(&numerals, radix)
            };
            let tweak = hex::decode(tweak).unwrap();
            let actual = Ff1::new(&get_nist_key()).encrypt(
                radix,
                plaintext.len() as u32,
                &tweak,
                parse(plaintext),
            );
            assert_eq!(actual, parse(ciphertext));
        }
    }

    #[test]
    fn matches_the_fpe_crate_for_the_parameters_in_use() {
        let mut random = StdRng::seed_from_u64(1);
        let cipher = Ff1::new(&get_nist_key());
        for _ in 0..2000 {
            let length = [2, 4, 8][random.random_range(0..3)];
            let radix =
                random.random_range(if length == 2 { 1000..=1 << 16 } else { 256..=1 << 15 });
            let numerals: Vec<_> =
                (0..length).map(|_| random.random_range(0..radix) as u16).collect();
            let tweak: [u8; TWEAK_LENGTH] = random.random();
            let reference = FF1::<aes::Aes128>::new(&get_nist_key(), radix).unwrap();
            let expected: Vec<u16> = reference
                .encrypt(&tweak, &FlexibleNumeralString::from(numerals.clone()))
                .unwrap()
                .into();
            assert_eq!(
                cipher.encrypt(radix, length, &tweak, split_halves(&numerals, radix)),
                split_halves(&expected, radix)
            );
        }
    }

    #[test]
    fn permutes_every_small_domain() {
        let cipher = Ff1::new(&get_nist_key());
        for domain_size in 1..300 {
            let mut images: Vec<_> =
                (0..domain_size).map(|value| cipher.permute(value, domain_size, 7)).collect();
            images.sort();
            assert!(images.into_iter().eq(0..domain_size), "domain_size {domain_size}");
        }
    }
}
