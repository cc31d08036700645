//! The values that tie an effect to a request, as hashes of alphanumeric tokens.

use std::cell::Cell;
use std::hash::{Hash, Hasher};

use shadowtee_capture::{Headers, Request, Response, RowChange};
use shadowtee_masking::REDACTED_TEXT;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::credentials::decode_jwt_claims;

pub(super) type TokenHash = u32;

/// Only the start of a longer text is searched for keys.
const MAX_TEXT_BYTES: usize = 16 << 10;
/// The limit for key tokens, and the limit for other tokens.
const MAX_EFFECT_TOKEN_COUNT: usize = 32;
const MIN_IDENTIFIER_LENGTH: usize = 4;
const MIN_REQUEST_ID_PART_LENGTH: usize = 8;
const MAX_IDENTIFIER_COUNT: usize = 32;
const MAX_WEIGHTED_LENGTH: usize = 10;
const KEY_WEIGHT_PER_BYTE: u32 = 3;
const HISTORY_LENGTH: usize = 8;

fn split_tokens(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_token_byte = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii();
    let mut remaining = &text[..text.len().min(MAX_TEXT_BYTES)];
    std::iter::from_fn(move || {
        loop {
            match remaining {
                [] => return None,
                [b'%', high, low, rest @ ..]
                    if high.is_ascii_hexdigit() && low.is_ascii_hexdigit() =>
                {
                    remaining = rest;
                }
                [first, rest @ ..] if !is_token_byte(first) => remaining = rest,
                _ => {
                    let length = remaining.iter().take_while(|byte| is_token_byte(byte)).count();
                    return remaining.split_off(..length);
                }
            }
        }
    })
}

fn hash_token(token: &[u8]) -> TokenHash {
    xxh3_64(token) as TokenHash
}

fn is_identifier(token: &[u8]) -> bool {
    token.len() >= MIN_IDENTIFIER_LENGTH && token.iter().any(u8::is_ascii_digit)
}

/// The tokens of everything that one side sent and received for one request.
#[derive(Default)]
pub(super) struct RequestTokens {
    hashes: Vec<TokenHash>,
    /// The tokens that are rare enough to identify the request after it has ended.
    pub identifiers: Vec<TokenHash>,
}

impl RequestTokens {
    pub fn add_request(&mut self, request: &Request) {
        self.add_text(request.target.as_bytes());
        self.add_text(&request.body);
        self.add_headers(&request.headers);
    }

    pub fn add_response(&mut self, response: &Response) {
        self.add_text(&response.body);
        self.add_headers(&response.headers);
    }

    /// Adds the key of a row that the request wrote, which its messages need not contain.
    pub fn add_key(&mut self, token: &EffectToken) {
        if !self.contains(token.hash) {
            self.hashes.push(token.hash);
            self.identifiers.extend(token.is_identifier.then_some(token.hash));
        }
    }

    pub fn contains(&self, hash: TokenHash) -> bool {
        self.hashes.contains(&hash)
    }

    pub fn byte_count(&self) -> usize {
        (self.hashes.capacity() + self.identifiers.capacity()) * size_of::<TokenHash>()
    }

    fn add_headers(&mut self, headers: &Headers) {
        for (name, value) in headers.iter() {
            match name {
                "authorization" => {
                    self.add_text(decode_jwt_claims(value).as_deref().unwrap_or(value))
                }
                "baggage" | "date" | "traceparent" | "user-agent" => {}
                // A short part of such a value equals another session's key by chance.
                "x-request-id" | "x-correlation-id" => {
                    let long_tokens = split_tokens(value)
                        .filter(|token| token.len() >= MIN_REQUEST_ID_PART_LENGTH);
                    long_tokens.for_each(|token| self.add_text(token));
                }
                _ if name.starts_with("accept") || name.starts_with("content-") => {}
                _ => self.add_text(value),
            }
        }
    }

    fn add_text(&mut self, text: &[u8]) {
        self.hashes.reserve(text.len().min(MAX_TEXT_BYTES) / 8);
        for token in split_tokens(text) {
            let hash = hash_token(token);
            self.hashes.push(hash);
            if self.identifiers.len() < MAX_IDENTIFIER_COUNT && is_identifier(token) {
                self.identifiers.push(hash);
            }
        }
    }
}

/// A token of a column value.
pub(super) struct EffectToken {
    pub hash: TokenHash,
    /// Roughly the bits of evidence that a match gives.
    pub weight: u32,
    pub is_key: bool,
    pub is_identifier: bool,
}

/// Returns the distinct tokens of the changed rows, those of key columns first.
pub(super) fn extract_row_tokens(changes: &[RowChange]) -> Vec<EffectToken> {
    let mut tokens: Vec<EffectToken> = Vec::new();
    for is_key in [true, false] {
        let values = changes.iter().flat_map(|change| {
            let values =
                if change.new_values.is_empty() { &change.old_values } else { &change.new_values };
            change.table.columns.iter().zip(values)
        });
        let texts = values
            .filter(|(column, _)| is_key == (column.is_key || column.is_foreign_key))
            .filter(|(column, _)| !column.type_name.starts_with("time"))
            .filter_map(|(_, value)| value.as_deref())
            // Every request with a password contains this constant.
            .filter(|text| *text != REDACTED_TEXT);
        add_distinct_tokens(
            &mut tokens,
            texts.flat_map(|text| split_tokens(text.as_bytes())),
            is_key,
        );
    }
    tokens
}

fn add_distinct_tokens<'a>(
    tokens: &mut Vec<EffectToken>,
    texts: impl Iterator<Item = &'a [u8]>,
    is_key: bool,
) {
    let max_token_count = tokens.len() + MAX_EFFECT_TOKEN_COUNT;
    for text in texts {
        let hash = hash_token(text);
        if tokens.len() == max_token_count {
            break;
        }
        if tokens.iter().all(|earlier| earlier.hash != hash) {
            let length = text.len().min(MAX_WEIGHTED_LENGTH) as u32;
            let weight = if is_key { length * KEY_WEIGHT_PER_BYTE } else { length };
            tokens.push(EffectToken { hash, weight, is_key, is_identifier: is_identifier(text) });
        }
    }
}

/// A digest of which operations a transaction applied to which tables.
pub(super) type Shape = u64;

pub(super) fn get_row_shape(changes: &[RowChange]) -> Shape {
    let mut operations: Vec<_> = changes
        .iter()
        .map(|change| (&change.table.schema, &change.table.name, change.operation))
        .collect();
    operations.sort_unstable();
    operations.dedup();
    let mut hasher = Xxh3Default::new();
    operations.hash(&mut hasher);
    hasher.finish()
}

/// What attribution remembers about a session.
#[derive(Default)]
pub(crate) struct WriteHistory {
    /// The keys of the rows that it wrote last on each side, newest first. They identify a session
    /// whose requests carry only an opaque cookie.
    keys: [Cell<[TokenHash; HISTORY_LENGTH]>; 2],
    pub(super) last_window: Cell<Option<super::WindowId>>,
}

impl WriteHistory {
    pub(super) fn contains(&self, side_index: usize, hash: TokenHash) -> bool {
        self.keys[side_index].get().contains(&hash)
    }

    pub(super) fn add(&self, side_index: usize, hash: TokenHash) {
        let mut hashes = self.keys[side_index].get();
        let index = hashes.iter().position(|&known| known == hash).unwrap_or(HISTORY_LENGTH - 1);
        hashes[..=index].rotate_right(1);
        hashes[0] = hash;
        self.keys[side_index].set(hashes);
    }
}
