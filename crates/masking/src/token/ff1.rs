//! FF1 (NIST SP 800-38G) with AES-128, on numeral strings whose halves fit in 64 bits.
//!
//! The `fpe` crate computes the same function, at 4 times the cost: see
//! `journal/masking-tokens.md`. The tests compare the two.

use aes::Aes128Enc;
use aes::cipher::consts::U16;
use aes::cipher::{BlockBackend, BlockClosure, BlockEncrypt, BlockSizeUser, KeyInit};
use smallvec::SmallVec;

const ROUND_COUNT: u8 = 10;
const BLOCK_LENGTH: usize = 16;
/// With this many tweak bytes, the tweak shares one AES block with the round's input.
const TWEAK_LENGTH: usize = 7;
/// The largest domain of [`Ff1::permute`].
pub const MAX_DOMAIN_SIZE: u128 = 1 << 120;
/// [`Ff1::permute_all`] does not allocate for this many permutations.
pub const MAX_BATCH_SIZE: usize = 16;

/// A keyed family of permutations.
#[derive(Clone)]
pub struct Ff1 {
    cipher: Aes128Enc,
    /// Whether [`Ff1::permute`] applies the inverse permutations.
    pub is_inverse: bool,
}

impl Ff1 {
    pub fn new(key: &[u8; 16]) -> Self {
        Self { cipher: Aes128Enc::new(key.into()), is_inverse: false }
    }

    /// Applies the permutation of `0..domain_size` that the low 56 bits of `tweak` select.
    pub fn permute(&self, value: u128, domain_size: u128, tweak: u64) -> u128 {
        self.apply_permutation(value, domain_size, tweak, self.is_inverse)
    }

    /// Like [`Ff1::permute`], for a permutation that is one cycle and so has no fixed point.
    pub fn derange(&self, value: u128, domain_size: u128, tweak: u64) -> u128 {
        let step = if self.is_inverse { domain_size - 1 } else { 1 };
        let rank = self.apply_permutation(value, domain_size, tweak, false);
        self.apply_permutation((rank + step) % domain_size, domain_size, tweak, true)
    }

    #[inline(always)]
    fn apply_permutation(
        &self,
        value: u128,
        domain_size: u128,
        tweak: u64,
        is_inverse: bool,
    ) -> u128 {
        let mut permutation = Permutation { value, domain_size, tweak };
        if domain_size > 1 {
            let mut encryptions = [permutation.prepare_encryption()];
            self.encrypt(&mut encryptions, is_inverse);
            while !permutation.accept_result(&encryptions[0]) {
                self.encrypt(&mut encryptions, is_inverse);
            }
        }
        permutation.value
    }

    /// Replaces the value of each of `permutations` as [`Ff1::permute`] would.
    pub fn permute_all(&self, permutations: &mut [Permutation]) {
        let mut encryptions = SmallVec::<[Encryption; MAX_BATCH_SIZE]>::new();
        let mut pending = SmallVec::<[&mut Permutation; MAX_BATCH_SIZE]>::new();
        for permutation in permutations.iter_mut().filter(|each| each.domain_size > 1) {
            encryptions.push(permutation.prepare_encryption());
            pending.push(permutation);
        }
        while !pending.is_empty() {
            self.encrypt(&mut encryptions[..], self.is_inverse);
            for index in (0..pending.len()).rev() {
                if pending[index].accept_result(&encryptions[index]) {
                    pending.swap_remove(index);
                    encryptions.swap_remove(index);
                }
            }
        }
    }

    /// Algorithm 7 of the standard, or its inverse, on each of `encryptions`.
    #[inline(always)]
    fn encrypt(&self, encryptions: &mut (impl AsMut<[Encryption]> + ?Sized), is_inverse: bool) {
        match is_inverse {
            false => self.cipher.encrypt_with_backend(Rounds::<_, false>(encryptions)),
            true => self.cipher.encrypt_with_backend(Rounds::<_, true>(encryptions)),
        }
    }
}

/// The arguments of [`Ff1::permute`].
pub struct Permutation {
    pub value: u128,
    pub domain_size: u128,
    pub tweak: u64,
}

impl Permutation {
    /// Chooses the smallest `radix ^ length` that covers the domain, for a length of 2, 4 or 8.
    #[inline(always)]
    fn prepare_encryption(&self) -> Encryption {
        debug_assert!(self.value < self.domain_size && self.domain_size <= MAX_DOMAIN_SIZE);
        let (radix, length) = match u64::try_from(self.domain_size - 1) {
            // IEEE 754 square roots are correctly rounded, so this is exact on every machine.
            Ok(largest @ ..0x1_0000_0000) => ((largest as f64).sqrt() as u32 + 1, 2),
            Ok(largest) => (correct_root((largest as f64).sqrt().sqrt(), 4, self.domain_size), 4),
            Err(_) => {
                let estimate = (self.domain_size as f64).sqrt().sqrt().sqrt();
                (correct_root(estimate, 8, self.domain_size), 8)
            }
        };
        let tweak = &self.tweak.to_le_bytes()[..TWEAK_LENGTH];
        let mut encryption = Encryption::new(radix, length, tweak);
        let modulus = encryption.moduli[1];
        let left = divide(self.value, modulus);
        encryption.halves = [left as u64, (self.value - left * u128::from(modulus)) as u64];
        encryption
    }

    /// Takes the result of `encryption`, and returns whether it is in the domain.
    #[inline(always)]
    fn accept_result(&mut self, encryption: &Encryption) -> bool {
        let [left, right] = encryption.halves.map(u128::from);
        self.value = left * u128::from(encryption.moduli[1]) + right;
        self.value < self.domain_size
    }
}

/// The state of one encryption.
struct Encryption {
    /// The block that the standard calls `P`.
    parameters: u128,
    /// The tweak, at the start of a block.
    tweak: u128,
    /// Whether the round's input does not fit in that block.
    has_tweak_block: bool,
    /// The CBC-MAC state before the last block, which is the same in every round.
    state: u128,
    /// The value of the round number's lowest bit in the last block.
    round_unit: u128,
    moduli: [u64; 2],
    /// `NUM(A)` and `NUM(B)`, each below 2^63.
    halves: [u64; 2],
}

impl Encryption {
    /// `tweak` has at most 16 bytes.
    #[inline(always)]
    fn new(radix: u32, length: u32, tweak: &[u8]) -> Self {
        let left_length = length / 2;
        let moduli = [left_length, length - left_length].map(|count| u64::from(radix).pow(count));
        let half_byte_count = ((moduli[1] - 1).ilog2() as usize + 1).div_ceil(8);
        let mut block = [0; BLOCK_LENGTH];
        block[..tweak.len()].copy_from_slice(tweak);
        Self {
            parameters: 0x01_02_01 << 104
                | u128::from(radix) << 80
                | u128::from(ROUND_COUNT) << 72
                | u128::from(left_length as u8) << 64
                | u128::from(length) << 32
                | tweak.len() as u128,
            tweak: u128::from_be_bytes(block),
            has_tweak_block: tweak.len() + 1 + half_byte_count > BLOCK_LENGTH,
            state: 0,
            round_unit: 1 << (8 * half_byte_count),
            moduli,
            halves: [0; 2],
        }
    }
}

/// The rounds of some encryptions. As a closure over the AES backend, it selects the CPU's
/// instructions once. The encryptions are independent, so the CPU overlaps them within a round.
struct Rounds<'a, E: ?Sized, const IS_INVERSE: bool>(&'a mut E);

impl<E: ?Sized, const IS_INVERSE: bool> BlockSizeUser for Rounds<'_, E, IS_INVERSE> {
    type BlockSize = U16;
}

impl<E: AsMut<[Encryption]> + ?Sized, const IS_INVERSE: bool> BlockClosure
    for Rounds<'_, E, IS_INVERSE>
{
    #[inline(always)]
    fn call<B: BlockBackend<BlockSize = U16>>(self, backend: &mut B) {
        let encryptions = self.0.as_mut();
        for encryption in encryptions.iter_mut() {
            encryption.state = encrypt_block(backend, encryption.parameters) ^ encryption.tweak;
            if encryption.has_tweak_block {
                encryption.state = encrypt_block(backend, encryption.state);
            }
        }
        for index in 0..ROUND_COUNT {
            let round = if IS_INVERSE { ROUND_COUNT - 1 - index } else { index };
            for Encryption { state, round_unit, moduli, halves, .. } in encryptions.iter_mut() {
                let ([left, right], modulus) = (*halves, moduli[usize::from(round % 2)]);
                let input = (u128::from(round) * *round_unit)
                    | u128::from(if IS_INVERSE { left } else { right });
                let output = encrypt_block(backend, *state ^ input);
                let offset = match *round_unit {
                    ..=0x1_0000_0000 => (output >> 64) as u64 % modulus,
                    _ => ((output >> 32) % u128::from(modulus)) as u64,
                };
                let sum = if IS_INVERSE { right + (modulus - offset) } else { left + offset };
                let sum = sum.min(sum.wrapping_sub(modulus));
                *halves = if IS_INVERSE { [sum, left] } else { [right, sum] };
            }
        }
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

/// Returns the smallest integer whose power `exponent` is at least `value`. `estimate` is less than
/// 1 above the exact root.
#[inline]
fn correct_root(estimate: f64, exponent: u32, value: u128) -> u32 {
    let mut root = estimate as u32;
    while u128::from(root).pow(exponent) < value {
        root += 1;
    }
    root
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

    fn encrypt(radix: u32, length: u32, tweak: &[u8], halves: [u64; 2]) -> [u64; 2] {
        let mut encryptions = [Encryption { halves, ..Encryption::new(radix, length, tweak) }];
        Ff1::new(&get_nist_key()).encrypt(&mut encryptions, false);
        encryptions[0].halves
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
            let actual = encrypt(radix, plaintext.len() as u32, &tweak, parse(plaintext));
            assert_eq!(actual, parse(ciphertext));
        }
    }

    #[test]
    fn matches_the_fpe_crate_for_the_parameters_in_use() {
        let mut random = StdRng::seed_from_u64(1);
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
                encrypt(radix, length, &tweak, split_halves(&numerals, radix)),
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
