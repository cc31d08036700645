//! The values that link a call, a recording and a request, as hashes of alphanumeric tokens.

use std::borrow::Cow;

use percent_encoding::percent_decode;
use shadowtee_capture::{Exchange, Headers, Request, Response};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) type TokenHash = u64;

/// The weight of an identifier of 6 characters, which two messages rarely share by chance.
pub(super) const STRONG_WEIGHT: u32 = 18;
const IDENTIFIER_WEIGHT_PER_BYTE: u32 = 3;
const MAX_IDENTIFIER_WEIGHT: u32 = 30;
const WORD_WEIGHT_PER_BYTE: u32 = 2;
const MAX_WORD_WEIGHT: u32 = 16;
const MIN_TOKEN_LENGTH: usize = 3;
/// A token of this length is an identifier even without a digit.
const MIN_OPAQUE_LENGTH: usize = 16;
/// Only this prefix of a body is searched.
const MAX_TEXT_BYTES: usize = 16 << 10;
const MAX_TOKEN_COUNT: usize = 256;
/// A header whose name contains one of these can name an entity.
const ENTITY_HEADER_PARTS: [&str; 7] =
    ["account", "cookie", "customer", "location", "tenant", "username", "-id"];

#[derive(Clone, Copy, Debug)]
pub(super) struct Token {
    pub hash: TokenHash,
    /// Roughly the bits of evidence that sharing it gives.
    pub weight: u32,
    /// Whether it is an email address or an international phone number. Those are never generated.
    pub is_contact: bool,
    /// Whether it has no digit, and so may be part of any message.
    pub is_word: bool,
}

impl Token {
    pub fn is_strong(&self) -> bool {
        self.weight >= STRONG_WEIGHT
    }
}

/// Distinct tokens, sorted by hash.
#[derive(Debug, Default)]
pub(super) struct Tokens(Vec<Token>);

impl Tokens {
    pub fn from_request(request: &Request) -> Self {
        Self::from_converted_request(request, split_word)
    }

    /// Tokenizes `call`, with the masked form of each word that has a token which `is_recorded`
    /// rejects, if that form has one which it accepts. A service's literal is masked in a recording.
    pub fn from_call(
        call: &Request,
        is_recorded: impl Fn(TokenHash) -> bool,
        mask_word: impl Fn(&str) -> String,
    ) -> Self {
        Self::from_converted_request(call, |word, tokens| {
            let start = tokens.len();
            split_word(word, tokens);
            if tokens[start..].iter().any(|token| !is_recorded(token.hash)) {
                let mut masked_tokens = Vec::new();
                split_word(&mask_word(word), &mut masked_tokens);
                if masked_tokens.iter().all(|token| is_recorded(token.hash)) {
                    tokens.extend(masked_tokens);
                }
            }
        })
    }

    pub fn from_response(response: &Response) -> Self {
        Self::from_converted_response(response, split_word)
    }

    /// Tokenizes production's request and response, with the masked form of each word that has a
    /// digit. The policy can keep an identifier there and tokenize it in the text of a call.
    pub fn from_exchange(exchange: &Exchange, mask_word: impl Fn(&str) -> String) -> [Self; 2] {
        let convert = |word: &str, tokens: &mut Vec<Token>| {
            let start = tokens.len();
            split_word(word, tokens);
            if tokens.len() > start && word.bytes().any(|byte| byte.is_ascii_digit()) {
                split_word(&mask_word(word), tokens);
            }
        };
        let response = exchange.outcome.response();
        let response_tokens =
            response.map(|response| Self::from_converted_response(response, convert));
        [
            Self::from_converted_request(&exchange.request, convert),
            response_tokens.unwrap_or_default(),
        ]
    }

    fn from_converted_response(
        response: &Response,
        convert: impl Fn(&str, &mut Vec<Token>),
    ) -> Self {
        let texts = list_header_values(&response.headers).chain([truncate(&response.body).into()]);
        Self::collect(texts, convert)
    }

    fn from_converted_request(request: &Request, convert: impl Fn(&str, &mut Vec<Token>)) -> Self {
        let content_type = request.headers.get("content-type").unwrap_or_default();
        let body = match content_type.starts_with(b"application/x-www-form") {
            true => decode_form(truncate(&request.body)),
            false => truncate(&request.body).into(),
        };
        let target = decode_form(truncate(request.target.as_bytes()));
        let texts = [target].into_iter().chain(list_header_values(&request.headers)).chain([body]);
        Self::collect(texts, convert)
    }

    fn collect<'a>(
        texts: impl Iterator<Item = Cow<'a, [u8]>>,
        convert: impl Fn(&str, &mut Vec<Token>),
    ) -> Self {
        let mut tokens = Vec::new();
        for text in texts {
            for word in split_values(&String::from_utf8_lossy(&text)) {
                if tokens.len() >= MAX_TOKEN_COUNT {
                    break;
                }
                convert(word, &mut tokens);
            }
        }
        tokens.sort_unstable_by_key(|token| token.hash);
        tokens.dedup_by_key(|token| token.hash);
        Self(tokens)
    }

    pub fn contains(&self, hash: TokenHash) -> bool {
        self.0.binary_search_by_key(&hash, |token| token.hash).is_ok()
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Token> {
        self.0.iter()
    }
}

/// Hashes the destination, the target and the body.
pub(super) fn hash_content(call: &Request) -> u64 {
    let seed = xxh3_64_with_seed(call.target.as_bytes(), hash_destination(call));
    xxh3_64_with_seed(&call.body, seed)
}

/// Hashes the method, the authority, and the path segments that have no digit.
pub(crate) fn hash_destination(call: &Request) -> u64 {
    let segments =
        call.path().split('/').filter(|part| !part.bytes().any(|byte| byte.is_ascii_digit()));
    let parts = [&*call.method, &call.authority].into_iter().chain(segments);
    parts.fold(0, |seed, part| xxh3_64_with_seed(part.as_bytes(), seed))
}

fn truncate(text: &[u8]) -> &[u8] {
    &text[..text.len().min(MAX_TEXT_BYTES)]
}

fn decode_form(text: &[u8]) -> Cow<'static, [u8]> {
    text.split(|&byte| byte == b'+').flat_map(|part| percent_decode(part).chain(*b" ")).collect()
}

fn list_header_values(headers: &Headers) -> impl Iterator<Item = Cow<'_, [u8]>> {
    let can_name_entity = |name: &str| {
        ENTITY_HEADER_PARTS.iter().any(|part| name.contains(part)) && !name.contains("idempotency")
    };
    headers.iter().filter(move |(name, _)| can_name_entity(name)).map(|(_, value)| value.into())
}

fn is_separator(character: char) -> bool {
    character <= ' ' || "\"&,/:;<=>?[]{}\\'()!#".contains(character)
}

/// Iterates over the words of `text`, except the keys of forms and of JSON objects.
fn split_values(text: &str) -> impl Iterator<Item = &str> {
    let mut offset = 0;
    text.split(is_separator).filter_map(move |word| {
        let rest = &text[offset + word.len()..];
        offset += word.len() + 1;
        let is_key = ["=", "]=", "[", "\":"].iter().any(|suffix| rest.starts_with(suffix))
            && !word.bytes().any(|byte| byte.is_ascii_digit());
        Some(word.trim_end_matches('.')).filter(|word| !is_key && word.len() >= MIN_TOKEN_LENGTH)
    })
}

/// Whether `word` is a date, a Unix time or a decimal fraction, none of which names an entity.
fn is_measurement(word: &str) -> bool {
    let is_digits = |bytes: &[u8]| bytes.iter().all(u8::is_ascii_digit);
    let bytes = word.as_bytes();
    matches!(bytes, [b'1' | b'2', _, _, _, b'-', _, _, b'-', _, _, ..])
        || (matches!(bytes.len(), 10 | 13)
            && matches!(bytes, [b'1', b'7'..=b'9', ..])
            && is_digits(bytes))
        || word.split_once('.').is_some_and(|(whole, fraction)| {
            !whole.bytes().any(|byte| byte.is_ascii_alphabetic())
                && is_digits(fraction.trim_end_matches('Z').as_bytes())
        })
}

fn split_word(word: &str, tokens: &mut Vec<Token>) {
    let is_phone = word.strip_prefix('+').is_some_and(|digits| {
        digits.len() >= 6 && digits.bytes().all(|byte| byte.is_ascii_digit())
    });
    if is_phone || word.contains('@') {
        let hash = xxh3_64(word.as_bytes());
        return tokens.push(Token {
            hash,
            weight: MAX_IDENTIFIER_WEIGHT,
            is_contact: true,
            is_word: false,
        });
    }
    if is_measurement(word) {
        return;
    }
    let parts = word.split(|character: char| !character.is_alphanumeric());
    tokens.extend(parts.filter(|part| part.len() >= MIN_TOKEN_LENGTH).map(|part| {
        let is_identifier =
            part.len() >= MIN_OPAQUE_LENGTH || part.bytes().any(|byte| byte.is_ascii_digit());
        let weight = match is_identifier {
            true => (part.len() as u32 * IDENTIFIER_WEIGHT_PER_BYTE).min(MAX_IDENTIFIER_WEIGHT),
            false => (part.len() as u32 * WORD_WEIGHT_PER_BYTE).min(MAX_WORD_WEIGHT),
        };
        Token { hash: xxh3_64(part.as_bytes()), weight, is_contact: false, is_word: !is_identifier }
    }));
}
