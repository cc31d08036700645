//! Finds the constant prefix of an opaque value, as in `r:0a1b...` or `sess:0a1b...`. A service may check it, so a
//! token keeps it.

use crate::policy::Version;

/// These are kept before `:`, as is a single letter. Not before `_`: `key_ID` and `key_ID_SECRET` need one token for `key`.
/// Only in lowercase, since `Sid` is a name.
const PREFIX_WORDS: &[&str] = &["api", "key", "sess", "session", "sid", "tok", "token"];
/// The prefix is followed by at least this many characters of URL-safe Base64.
const MIN_VALUE_LENGTH: usize = 16;

/// Returns the length of the prefix that starts `text`, without its separator.
#[inline]
pub fn match_constant_prefix(text: &str, version: Version) -> Option<usize> {
    if text.len() <= MIN_VALUE_LENGTH || version < Version::V8 {
        return None;
    }
    let (word, rest) = text.split_at(text.bytes().take_while(u8::is_ascii_alphabetic).count());
    let value = rest.strip_prefix(':')?.as_bytes();
    let is_prefix = word.len() == 1 || PREFIX_WORDS.contains(&word);
    let is_base64 = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
    (is_prefix && value.get(..MIN_VALUE_LENGTH)?.iter().all(is_base64)).then_some(word.len())
}
