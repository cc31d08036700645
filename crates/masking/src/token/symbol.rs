//! Emoji and other symbols that carry meaning. A run of them is tokenized like a word.

use std::ops::RangeInclusive;
use std::sync::LazyLock;

/// The characters of one alphabet have the same length in UTF-8.
const ALPHABET_RANGES: &[&[RangeInclusive<char>]] = &[
    // Pictographs, emoticons, transport and their supplements.
    &[
        '\u{1f300}'..='\u{1f64f}',
        '\u{1f680}'..='\u{1f6c5}',
        '\u{1f90c}'..='\u{1f9ff}',
        '\u{1fa70}'..='\u{1faf8}',
        '\u{1f6cb}'..='\u{1f6fc}',
        '\u{1f7e0}'..='\u{1f7eb}',
    ],
    // The letters of national flags.
    &['\u{1f1e6}'..='\u{1f1ff}'],
    // The invisible letters of regional flags.
    &['\u{e0020}'..='\u{e007e}'],
    // Miscellaneous symbols and dingbats, without the circled digits.
    &['\u{2600}'..='\u{2775}', '\u{2794}'..='\u{27bf}'],
    // Braille.
    &['\u{2801}'..='\u{28ff}'],
];

static ALPHABETS: LazyLock<Vec<Vec<char>>> = LazyLock::new(|| {
    let expand = |ranges: &&[RangeInclusive<char>]| {
        let mut alphabet: Vec<_> = ranges.iter().cloned().flatten().collect();
        alphabet.sort();
        alphabet
    };
    ALPHABET_RANGES.iter().map(expand).collect()
});

/// Whether `character` is an emoji or another symbol that has tokens.
#[inline]
pub fn is_symbol(character: char) -> bool {
    character >= '\u{2600}' && find_symbol(character).is_some()
}

/// Returns the alphabet that holds `character`, and its index there.
pub fn find_symbol(character: char) -> Option<(&'static [char], usize)> {
    ALPHABETS
        .iter()
        .find_map(|alphabet| Some((&alphabet[..], alphabet.binary_search(&character).ok()?)))
}
