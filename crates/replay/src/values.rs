//! The words of messages and rows, as hashes. Two things that share a rare one are probably related.

use percent_encoding::percent_decode;
use shadowtee_capture::{Headers, Request, Response};
use shadowtee_diff::decode_jwt_claims;
use xxhash_rust::xxh3::xxh3_64;

/// Only this prefix of a text is searched.
const MAX_TEXT_BYTES: usize = 8 << 10;
const MAX_VALUE_COUNT: usize = 256;
const MIN_VALUE_LENGTH: usize = 3;
/// A header whose name contains one of these can name an entity.
const ENTITY_HEADER_PARTS: [&str; 7] =
    ["account", "cookie", "customer", "location", "tenant", "username", "-id"];

pub(crate) type ValueHash = u32;

/// Selects the words of a text, and may give each a second spelling.
#[derive(Clone, Copy)]
pub(crate) enum Words<'a> {
    /// Those with a digit.
    Identifiers,
    All,
    /// All, and also the result of this function for those with a digit. The policy can keep an
    /// identifier in one place and tokenize it in another.
    WithTokens(&'a dyn Fn(&str) -> String),
}

/// Distinct hashes, sorted.
#[derive(Clone, Debug, Default)]
pub(crate) struct Values(Vec<ValueHash>);

impl Values {
    pub fn add_request(&mut self, request: &Request, words: Words) {
        self.add_message(&request.headers, [request.target.as_bytes(), &request.body], words);
        let claims = request.headers.get("authorization").and_then(decode_jwt_claims);
        claims.inspect(|claims| self.add_texts([&claims[..]].into_iter(), words));
    }

    pub fn add_response(&mut self, response: Option<&Response>, words: Words) {
        if let Some(response) = response {
            self.add_message(&response.headers, [&response.body, b""], words);
        }
    }

    fn add_message(&mut self, headers: &Headers, texts: [&[u8]; 2], words: Words) {
        let can_name_entity = |name: &str| {
            ENTITY_HEADER_PARTS.iter().any(|part| name.contains(part))
                && !name.contains("idempotency")
        };
        let values =
            headers.iter().filter(|(name, _)| can_name_entity(name)).map(|(_, value)| value);
        self.add_texts(values.chain(texts), words);
    }

    pub fn add_texts<'a>(&mut self, texts: impl Iterator<Item = &'a [u8]>, words: Words) {
        let max_count = self.0.len() + MAX_VALUE_COUNT;
        for text in texts {
            let text =
                std::borrow::Cow::from(percent_decode(&text[..text.len().min(MAX_TEXT_BYTES)]));
            let all_words = text.split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric());
            for word in all_words.filter(|word| word.len() >= MIN_VALUE_LENGTH) {
                let has_digit = word.iter().any(u8::is_ascii_digit);
                if self.0.len() < max_count && (has_digit || !matches!(words, Words::Identifiers)) {
                    self.0.push(xxh3_64(word) as ValueHash);
                    if let (Words::WithTokens(tokenize), true) = (words, has_digit) {
                        let token = tokenize(&String::from_utf8_lossy(word));
                        self.0.push(xxh3_64(token.as_bytes()) as ValueHash);
                    }
                }
            }
        }
        self.0.sort_unstable();
        self.0.dedup();
    }

    pub fn contains(&self, hash: ValueHash) -> bool {
        self.0.binary_search(&hash).is_ok()
    }

    pub fn iter(&self) -> impl Iterator<Item = ValueHash> + Clone {
        self.0.iter().copied()
    }
}
