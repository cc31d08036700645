//! Tells random text from an identifier, by which of the two is likelier to have its characters.

use std::sync::LazyLock;

use crate::vocabulary::{IDENTITY, NEUTRAL, PERSONAL, PROTOCOL};

const LETTER_COUNT: usize = 26;
/// The row for the first letter of a word.
const WORD_START: usize = LETTER_COUNT;
/// The number of characters among which random text chooses.
const ALPHABET_SIZE: u64 = 62;
/// In thousandths: how often a lower-case letter, a capital or a digit follows each of those, and
/// how often it starts an identifier.
const CLASS_SHARES: [[u64; 3]; 4] = [[860, 125, 15], [780, 200, 20], [150, 300, 550], [333; 3]];

/// In thousandths: how often each letter follows another in the vocabulary. A tenth is spread evenly.
static LETTER_SHARES: LazyLock<[[u64; LETTER_COUNT]; LETTER_COUNT + 1]> = LazyLock::new(|| {
    let mut counts = [[0; LETTER_COUNT]; LETTER_COUNT + 1];
    for word in [&NEUTRAL, &PERSONAL, &IDENTITY, &PROTOCOL].iter().flat_map(|list| list.iter()) {
        word.iter().filter_map(|&byte| get_letter_index(byte)).fold(WORD_START, |row, letter| {
            counts[row][letter] += 1;
            letter
        });
    }
    counts.map(|row| row.map(|count| 900 * count / row.iter().sum::<u64>().max(1) + 4))
});

fn get_letter_index(byte: u8) -> Option<usize> {
    byte.is_ascii_alphabetic().then(|| usize::from(byte.to_ascii_lowercase() - b'a'))
}

fn get_class(byte: u8) -> usize {
    usize::from(byte.is_ascii_uppercase()) + 2 * usize::from(byte.is_ascii_digit())
}

/// Whether the ASCII letters and digits of `run` are likelier in random text than in an identifier.
/// It uses only operations that IEEE 754 defines exactly, so every host agrees.
pub fn is_likelier_random(run: &str) -> bool {
    let (mut likelihood_ratio, mut previous_byte) = (1.0, None);
    for byte in run.bytes() {
        let class_share = CLASS_SHARES[previous_byte.map_or(3, get_class)][get_class(byte)];
        let starts_word =
            |previous: &u8| previous.is_ascii_lowercase() && byte.is_ascii_uppercase();
        let row = previous_byte.filter(|it| !starts_word(it)).and_then(get_letter_index);
        let share =
            get_letter_index(byte).map_or(100, |it| LETTER_SHARES[row.unwrap_or(WORD_START)][it]);
        likelihood_ratio *= (class_share * share * ALPHABET_SIZE) as f64 / 1e6;
        previous_byte = Some(byte);
    }
    likelihood_ratio < 1.0
}
