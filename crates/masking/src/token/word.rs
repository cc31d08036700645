//! Tokens for words, UUIDs and IBANs: a permutation of the strings that have the same shape.

use smallvec::SmallVec;

use super::Tokenizer;
use super::alphabet::find_in_alphabet;
use super::ff1::{MAX_DOMAIN_SIZE, divide};
use super::symbol::find_symbol;

const DIGITS: &[char] = &['0', '1', '2', '3', '4', '5', '6', '7', '8', '9'];
const LETTERS: &[char] = &[
    'a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i', 'j', 'k', 'l', 'm', 'n', 'o', 'p', 'q', 'r', 's',
    't', 'u', 'v', 'w', 'x', 'y', 'z',
];
const HEX_LETTER_COUNT: usize = 6;
/// Words that are syntax: a form's `true` must equal JSON's, and a URL must keep its scheme.
const FIXED_WORDS: &[&str] = &["true", "false", "null", "http", "https"];
pub const UUID_DIGIT_COUNT: usize = 32;
/// The indexes of the version and variant digits.
pub const UUID_FIXED_INDEXES: [usize; 2] = [12, 16];
/// A longer word is tokenized in pieces of this many bytes, because a [`Symbol`] is large.
const MAX_PIECE_LENGTH: usize = 4096;
const FNV_PRIME: u64 = 0x100_0000_01b3;

type Symbols = SmallVec<[Symbol; UUID_DIGIT_COUNT]>;

/// One position of a word. An empty `alphabet` means that `original` is kept.
pub struct Symbol {
    original: char,
    alphabet: &'static [char],
    index: usize,
    is_uppercase: bool,
}

impl Symbol {
    #[inline]
    fn new(original: char, is_hex: bool) -> Self {
        let (alphabet, index, is_uppercase) = match original {
            '0'..='9' => (DIGITS, original as usize - '0' as usize, false),
            'a'..='z' | 'A'..='Z' => (
                if is_hex { &LETTERS[..HEX_LETTER_COUNT] } else { LETTERS },
                original.to_ascii_lowercase() as usize - 'a' as usize,
                original.is_ascii_uppercase(),
            ),
            _ if original.is_ascii() => (&[][..], 0, false),
            _ => find_in_alphabet(original).unwrap_or_default(),
        };
        Self { original, alphabet, index, is_uppercase }
    }

    #[inline]
    fn to_character(&self) -> char {
        match self.alphabet.get(self.index) {
            None => self.original,
            Some(&character) if !self.is_uppercase => character,
            Some(&character) if character.is_ascii() => character.to_ascii_uppercase(),
            Some(&character) => character.to_uppercase().next().unwrap_or(character),
        }
    }

    /// Keeps a zero, and otherwise restricts a digit to 1 through 9. Returns whether it was zero.
    fn exclude_zero(&mut self) -> bool {
        match self.original {
            '0' => self.alphabet = &[],
            '1'..='9' => (self.alphabet, self.index) = (&DIGITS[1..], self.index - 1),
            _ => {}
        }
        self.original == '0'
    }
}

impl Tokenizer {
    /// Appends the token of an alphanumeric `word` that has at least one letter or is too long for
    /// an integer.
    pub(super) fn write_word(&self, word: &str, output: &mut String) {
        let mut rest = word;
        while !rest.is_empty() {
            let piece;
            (piece, rest) = rest.split_at(rest.floor_char_boundary(MAX_PIECE_LENGTH));
            self.write_word_piece(piece, output);
        }
    }

    fn write_word_piece(&self, word: &str, output: &mut String) {
        let is_hex = is_hex_word(word);
        if is_hex && word.len() == UUID_DIGIT_COUNT {
            return self.write_uuid(word, output);
        }
        if is_fixed_word(word) {
            return output.push_str(word);
        }
        self.permute_word(word, is_hex, output);
    }

    /// Permutes `word` until the result is no fixed word, and is hexadecimal only if `is_hex`.
    pub(super) fn permute_word(&self, word: &str, is_hex: bool, output: &mut String) {
        let mut symbols: Symbols = word.chars().map(|symbol| Symbol::new(symbol, is_hex)).collect();
        keep_leading_zeros(&mut symbols);
        // Cycle walking keeps the permutation inside the class of `word`.
        let start = output.len();
        loop {
            self.permute_symbols(&mut symbols);
            output.extend(symbols.iter().map(Symbol::to_character));
            let token = &output[start..];
            if is_hex_word(token) == is_hex && !is_fixed_word(token) {
                return;
            }
            output.truncate(start);
        }
    }

    /// Appends the token of a run of emoji or other symbols.
    pub(super) fn write_symbols(&self, mut text: &str, output: &mut String) {
        let create_symbol = |original| {
            let (alphabet, index) = find_symbol(original).unwrap_or_default();
            Symbol { original, alphabet, index, is_uppercase: false }
        };
        while !text.is_empty() {
            let piece;
            (piece, text) = text.split_at(text.floor_char_boundary(MAX_PIECE_LENGTH));
            let mut symbols: Symbols = piece.chars().map(create_symbol).collect();
            self.permute_symbols(&mut symbols);
            output.extend(symbols.iter().map(Symbol::to_character));
        }
    }

    /// Appends the token of 32 hexadecimal digits, with or without hyphens.
    pub(super) fn write_uuid(&self, uuid: &str, output: &mut String) {
        let digits = uuid.chars().filter(|&character| character != '-');
        let mut symbols: Symbols = digits.map(|digit| Symbol::new(digit, true)).collect();
        for index in UUID_FIXED_INDEXES {
            symbols[index].alphabet = &[];
        }
        keep_leading_zeros(&mut symbols);
        self.permute_symbols(&mut symbols);
        fill_template(uuid, symbols.iter().map(Symbol::to_character), output);
    }

    /// Appends the token of the digits after a decimal point. Trailing zeros are kept, so `0.5`
    /// and `0.50` stay equal.
    pub(super) fn write_fraction(&self, digits: &str, output: &mut String) {
        let significant = digits.trim_end_matches('0');
        let (head, tail) = significant.split_at(significant.len().saturating_sub(MAX_PIECE_LENGTH));
        self.write_word(head, output);
        let mut symbols: Symbols = tail.chars().map(|digit| Symbol::new(digit, true)).collect();
        symbols.last_mut().map(Symbol::exclude_zero);
        self.permute_symbols(&mut symbols);
        output.extend(symbols.iter().map(Symbol::to_character));
        output.push_str(&digits[significant.len()..]);
    }

    /// Appends the token of a valid IBAN: the same country, with new check digits.
    pub(super) fn write_iban(&self, iban: &str, output: &mut String) {
        let account = iban[4..].chars().filter(char::is_ascii_alphanumeric);
        let mut symbols: Symbols = account.map(|symbol| Symbol::new(symbol, false)).collect();
        self.permute_symbols(&mut symbols);
        let account: String = symbols.iter().map(Symbol::to_character).collect();
        let country = &iban[..2];
        let check = 98 - compute_iban_remainder(&format!("{country}00{account}"));
        fill_template(iban, format!("{country}{check:02}{account}").chars(), output);
    }

    /// Permutes `symbols` as mixed-radix numbers of up to 120 bits. Each is tweaked by its shape
    /// and by the ciphertext before it.
    fn permute_symbols(&self, mut symbols: &mut [Symbol]) {
        let mut tweak = symbols.len() as u64;
        while !symbols.is_empty() {
            let (mut value, mut domain_size, mut symbol_count) = (0_u128, 1_u128, 0);
            for symbol in symbols.iter() {
                let radix = symbol.alphabet.len().max(1) as u128;
                if domain_size >> 64 != 0 && domain_size.saturating_mul(radix) > MAX_DOMAIN_SIZE {
                    break;
                }
                let alphabet = symbol.alphabet.first().map(|&first| (first, radix as u64));
                if alphabet.is_some() {
                    (value, domain_size) =
                        (value * radix + symbol.index as u128, domain_size * radix);
                }
                tweak = advance_tweak(tweak, alphabet);
                symbol_count += 1;
            }
            let input = value;
            value = self.cipher.permute(value, domain_size, tweak);
            tweak ^= if self.cipher.is_inverse { input } else { value } as u64;
            let (chunk, rest) = symbols.split_at_mut(symbol_count);
            for symbol in chunk.iter_mut().rev().filter(|symbol| !symbol.alphabet.is_empty()) {
                let radix = symbol.alphabet.len() as u64;
                let quotient = divide(value, radix);
                symbol.index = (value - quotient * u128::from(radix)) as usize;
                value = quotient;
            }
            symbols = rest;
        }
    }
}

/// Mixes one position into `tweak`: the first character and the size of its `alphabet`, if any.
#[inline]
pub fn advance_tweak(tweak: u64, alphabet: Option<(char, u64)>) -> u64 {
    let shape = alphabet.map_or(0, |(first, radix)| u64::from(first) << 16 | radix);
    (tweak ^ shape).wrapping_mul(FNV_PRIME).rotate_left(23)
}

/// Makes the token start with exactly as many zeros as the value.
fn keep_leading_zeros(symbols: &mut [Symbol]) {
    for symbol in symbols {
        if !symbol.exclude_zero() {
            break;
        }
    }
}

/// Appends `template` with each alphanumeric character replaced by the next of `replacements`.
pub fn fill_template(
    template: &str,
    mut replacements: impl Iterator<Item = char>,
    output: &mut String,
) {
    output.extend(template.chars().filter_map(
        |character| match character.is_ascii_alphanumeric() {
            true => replacements.next(),
            false => Some(character),
        },
    ));
}

/// Computes the ISO 7064 remainder, which is 1 for a valid IBAN. `iban` is ASCII.
pub fn compute_iban_remainder(iban: &str) -> u32 {
    let values =
        iban[4..].chars().chain(iban[..4].chars()).filter_map(|symbol| symbol.to_digit(36));
    values.fold(0, |remainder, value| (remainder * if value < 10 { 10 } else { 100 } + value) % 97)
}

pub fn is_hex_word(word: &str) -> bool {
    // Without a branch per byte, which would be mispredicted.
    let is_hex_digit =
        |byte: u8| (byte.wrapping_sub(b'0') < 10) | ((byte | 0x20).wrapping_sub(b'a') < 6);
    word.bytes().fold(true, |is_hex, byte| is_hex & is_hex_digit(byte))
}

pub fn is_fixed_word(word: &str) -> bool {
    FIXED_WORDS.iter().any(|fixed| fixed.eq_ignore_ascii_case(word))
}
