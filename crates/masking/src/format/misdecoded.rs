//! Text that a program read as ISO-8859-1 or Windows-1252 although it was UTF-8, such as `JÃ¶rg`.
//! Most of its characters are punctuation, which no token changes, so it is masked as the original.

use encoding_rs::WINDOWS_1252;

/// Returns the byte from which either charset decodes `character`.
fn encode_character(character: char) -> Option<u8> {
    u8::try_from(character).ok().or_else(|| {
        let mut buffer = [0; 4];
        let (bytes, _, is_unmappable) = WINDOWS_1252.encode(character.encode_utf8(&mut buffer));
        (!is_unmappable).then(|| bytes[0])
    })
}

/// Returns the character whose UTF-8 bytes are the first characters of `text`, and their length.
fn match_sequence(text: &str) -> Option<(char, usize)> {
    // Other first bytes start no letter in common use, and end words before a quote, as in `„groß“`.
    let byte_count = match text.chars().next()? {
        '\u{c2}'..='\u{c8}' | '\u{cc}' | '\u{ce}'..='\u{db}' => 2,
        '\u{e0}'..='\u{ef}' => 3,
        '\u{f0}' => 4,
        _ => return None,
    };
    let (mut bytes, mut length) = ([0; 4], 0);
    for (byte, character) in bytes.iter_mut().zip(text.chars()).take(byte_count) {
        *byte = encode_character(character)?;
        length += character.len_utf8();
    }
    Some((str::from_utf8(&bytes[..byte_count]).ok()?.chars().next()?, length))
}

/// Iterates over the original characters of `text`, each with its spelling there.
fn split_characters(mut text: &str) -> impl Iterator<Item = (char, &str)> {
    std::iter::from_fn(move || {
        let first = text.chars().next()?;
        let (character, length) = match_sequence(text).unwrap_or((first, first.len_utf8()));
        let spelling;
        (spelling, text) = text.split_at(length);
        Some((character, spelling))
    })
}

/// Whether some characters of `text` are the UTF-8 bytes of another.
#[inline]
pub fn is_misdecoded(text: &str) -> bool {
    // Each first character of a sequence starts with this byte.
    !text.is_ascii()
        && memchr::memchr_iter(0xc3, text.as_bytes())
            .any(|index| match_sequence(&text[index..]).is_some())
}

/// Returns the original of `text`.
pub fn restore_original(text: &str) -> String {
    split_characters(text).map(|(character, _)| character).collect()
}

/// Appends `masked`, the masked original of `text`, misdecoded where and as `text` is.
pub fn write_misdecoded(masked: &str, text: &str, output: &mut String) {
    let is_sequence = |&(character, spelling): &(char, &str)| spelling.len() > character.len_utf8();
    let mut sequences = split_characters(text).filter(is_sequence);
    let is_latin1 = sequences.all(|(_, spelling)| encoding_rs::mem::is_str_latin1(spelling));
    // Masking replaces each character outside ASCII with one other.
    let mut originals = split_characters(text).filter(|(character, _)| !character.is_ascii());
    for character in masked.chars() {
        let mut buffer = [0; 4];
        let bytes = character.encode_utf8(&mut buffer).as_bytes();
        if character.is_ascii() || !originals.next().is_some_and(|it| is_sequence(&it)) {
            output.push(character);
        } else if is_latin1 {
            output.extend(bytes.iter().copied().map(char::from));
        } else {
            output.push_str(&WINDOWS_1252.decode_without_bom_handling(bytes).0);
        }
    }
}
