//! The word lists in `vocabulary/`, by which names, hosts and header values are judged.

use std::sync::LazyLock;

use rustc_hash::FxHashSet;

/// A longer word is in no list.
const MAX_WORD_LENGTH: usize = 24;

/// A set of lower-case ASCII words.
pub struct WordList(LazyLock<FxHashSet<&'static [u8]>>);

macro_rules! include_word_list {
    ($name:literal) => {
        WordList(LazyLock::new(|| parse_words(include_str!(concat!("../vocabulary/", $name)))))
    };
}

pub static ENGLISH: WordList = include_word_list!("english.txt");
pub static IDENTITY: WordList = include_word_list!("identity.txt");
pub static NEUTRAL: WordList = include_word_list!("neutral.txt");
pub static PEOPLE: WordList = include_word_list!("people.txt");
pub static PERSONAL: WordList = include_word_list!("personal.txt");
pub static PROTOCOL: WordList = include_word_list!("protocol.txt");
pub static SPECIAL_CATEGORY: WordList = include_word_list!("special_category.txt");
pub static STATES: WordList = include_word_list!("states.txt");
pub static TECHNICAL: WordList = include_word_list!("technical.txt");

pub fn parse_words(text: &'static str) -> FxHashSet<&'static [u8]> {
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    lines.flat_map(str::split_ascii_whitespace).map(str::as_bytes).collect()
}

impl WordList {
    pub fn iter(&self) -> impl Iterator<Item = &'static [u8]> {
        self.0.iter().copied()
    }

    /// Whether the list has `word` or its singular, in any letter case.
    pub fn contains(&self, word: &str) -> bool {
        let mut buffer = [0; MAX_WORD_LENGTH];
        let Some(lowercase) = buffer.get_mut(..word.len()) else { return false };
        lowercase.copy_from_slice(word.as_bytes());
        lowercase.make_ascii_lowercase();
        self.0.contains(&*lowercase)
            || match lowercase {
                [stem @ .., b'i', b'e', b's'] => {
                    self.0.contains(&*[stem, &b"y"[..]].concat())
                        || self.0.contains(&*[stem, &b"ie"[..]].concat())
                }
                [stem @ .., b's'] => {
                    self.0.contains(&*stem)
                        || stem.strip_suffix(b"e").is_some_and(|stem| {
                            matches!(stem.last(), Some(b's' | b'x' | b'h')) && self.0.contains(stem)
                        })
                }
                _ => false,
            }
    }
}

/// Iterates over the runs of letters in `name`, split where `camelCase` starts a word.
pub fn split_name_words(name: &str) -> impl Iterator<Item = &str> {
    let mut rest = name;
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches(|symbol: char| !symbol.is_alphabetic());
        let find_end = |text: &str, is_member: fn(char) -> bool| {
            text.find(|symbol| !is_member(symbol)).unwrap_or(text.len())
        };
        let capital_length = find_end(rest, |symbol| symbol.is_ascii_uppercase());
        let lowercase_length = find_end(&rest[capital_length..], |symbol| {
            symbol.is_alphabetic() && !symbol.is_ascii_uppercase()
        });
        // In `HIVStatus`, the last capital starts the next word. In `orderIDs`, it does not.
        let length = match (capital_length, lowercase_length) {
            (2.., 2..) => capital_length - 1,
            _ => capital_length + lowercase_length,
        };
        let word;
        (word, rest) = rest.split_at(length);
        (length > 0).then_some(word)
    })
}
