//! The sets of characters within which a token replaces a non-ASCII character.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

/// The letters in common use in major scripts, so that tokens pass validators and legacy charsets.
const COMMON_RANGES: &[(char, char)] = &[
    ('à', 'þ'),
    ('ā', 'ž'),
    ('α', 'ω'),
    ('ά', 'ί'),
    ('ό', 'ώ'),
    ('а', 'я'),
    ('ѐ', 'џ'),
    ('א', 'ת'),
    ('ء', 'غ'),
    ('ف', 'ي'),
    ('ก', 'ฮ'),
    ('ぁ', 'ん'),
    ('ァ', 'ヶ'),
    ('一', '龥'),
    ('가', '힣'),
];
/// Any other character is grouped by Unicode block of this size, and by [`Kind`].
const BLOCK_SIZE: u32 = 128;
/// Planes above this one have no letters.
const LAST_LETTER: char = '\u{3ffff}';

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Lowercase { uppercase_length: usize },
    Uncased,
    Numeric,
}

/// Sorted alphabets by group and kind.
static ALPHABETS: LazyLock<FxHashMap<(u32, Kind), Vec<char>>> = LazyLock::new(|| {
    let mut alphabets = FxHashMap::<_, Vec<char>>::default();
    for character in '\u{80}'..=LAST_LETTER {
        if let Some(class) = classify_character(character) {
            alphabets.entry(class).or_default().push(character);
        }
    }
    alphabets
});

/// Returns the alphabet that holds the lower-case form of the non-ASCII `character`, its index
/// there, and whether `character` is upper case. Returns `None` for a letter such as `ß` or `İ`,
/// whose case mapping is not one-to-one.
pub fn find_in_alphabet(character: char) -> Option<(&'static [char], usize, bool)> {
    let lowercase = get_only(character.to_lowercase())?;
    let is_uppercase = lowercase != character;
    if is_uppercase && get_only(lowercase.to_uppercase()) != Some(character) {
        return None;
    }
    let alphabet = ALPHABETS.get(&classify_character(lowercase)?)?;
    Some((alphabet, alphabet.binary_search(&lowercase).ok()?, is_uppercase))
}

fn classify_character(character: char) -> Option<(u32, Kind)> {
    if !character.is_alphanumeric() || get_only(character.to_lowercase()) != Some(character) {
        return None;
    }
    let uppercase = get_only(character.to_uppercase())?;
    let kind = if uppercase == character {
        if character.is_numeric() { Kind::Numeric } else { Kind::Uncased }
    } else if get_only(uppercase.to_lowercase()) == Some(character) && character != 'σ' {
        Kind::Lowercase { uppercase_length: uppercase.len_utf8() }
    } else {
        // The lower case of `Σ` depends on its position in the word.
        return None;
    };
    let range = COMMON_RANGES.iter().find(|(first, last)| (*first..=*last).contains(&character));
    let group = range.map_or(u32::from(character) / BLOCK_SIZE, |range| !u32::from(range.0));
    Some((group, kind))
}

fn get_only(mut characters: impl ExactSizeIterator<Item = char>) -> Option<char> {
    if characters.len() == 1 { characters.next() } else { None }
}
