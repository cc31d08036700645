//! Stands in for the masking key when a test file is replayed.
//!
//! A service prints its own texts in clear, and production's capture has their tokens. The comparison relates
//! the two by masking the service's text. An export stores the results that the control needed, and nothing
//! else can be masked afterward.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use percent_encoding::percent_decode;
use serde::{Deserialize, Serialize};
use shadowtee_capture::Capture;
use shadowtee_masking::{MaskedText, TextFilter, split_words};

/// Replaces each character of a word whose token is unknown, so that it equals no token by chance.
const UNKNOWN_CHARACTER: char = '?';
/// A shorter token is part of other words by chance.
const MIN_EMBEDDED_LENGTH: usize = 4;

/// The SHA-256 of a [`Scope`] and a text. A file thus has no text that a service printed.
type TextDigest = [u8; 32];

#[derive(Clone, Copy)]
enum Scope {
    Word,
    TokenizedText,
    KeptText,
}

fn compute_digest(scope: Scope, text: &str) -> TextDigest {
    let digest =
        ring::digest::digest(&ring::digest::SHA256, &[&[scope as u8], text.as_bytes()].concat());
    digest.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn get_scope(masked: &MaskedText) -> Scope {
    if masked.is_kept { Scope::KeptText } else { Scope::TokenizedText }
}

/// Returns the range of each word that was masked, with its token, or `None` if the words do not correspond.
fn pair_words<'a>(masked: &MaskedText<'a>) -> Option<Vec<(std::ops::Range<usize>, &'a str)>> {
    let [words, tokens] =
        [masked.input, masked.output].map(|text| Vec::from_iter(split_words(text)));
    (words.len() == tokens.len()).then(|| {
        let pairs = words.into_iter().zip(tokens.into_iter().map(|range| &masked.output[range]));
        pairs
            .filter(|(word, token)| !masked.is_kept || masked.input[word.clone()] != **token)
            .collect()
    })
}

fn hide_word(word: &str) -> String {
    word.chars().map(|it| if it.is_alphanumeric() { UNKNOWN_CHARACTER } else { it }).collect()
}

/// The masked forms of whole texts, and of single words for the texts that have a generated part.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct TokenTable(BTreeMap<TextDigest, String>);

impl TokenTable {
    /// Returns a filter that replaces the results of a masker with any key.
    pub fn into_filter(self) -> TextFilter {
        Arc::new(move |masked| Some(self.find_masked_form(masked)))
    }

    fn find_masked_form(&self, masked: &MaskedText) -> String {
        if let Some(output) = self.0.get(&compute_digest(get_scope(masked), masked.input)) {
            return output.clone();
        }
        let Some(pairs) = pair_words(masked) else { return hide_word(masked.output) };
        let mut output = masked.input.to_owned();
        for (range, _) in pairs.into_iter().rev() {
            let word = &masked.input[range.clone()];
            let token = self.0.get(&compute_digest(Scope::Word, word));
            output.replace_range(range, &token.cloned().unwrap_or_else(|| hide_word(word)));
        }
        output
    }

    /// Adds those of `entries` whose tokens all occur in `captures`. Anybody who has those and the control
    /// can see these pairs without the table.
    pub fn add_entries<'a>(
        &mut self,
        entries: Vec<RecordedEntry>,
        captures: impl Iterator<Item = &'a Capture>,
    ) {
        let text = Vec::from_iter(captures.flat_map(list_texts)).join("\n");
        let words = BTreeSet::from_iter(split_words(&text).map(|range| &text[range]));
        let occurs = |token: &String| {
            words.contains(&**token) || token.len() >= MIN_EMBEDDED_LENGTH && text.contains(token)
        };
        let confirmed = entries.into_iter().filter(|entry| entry.tokens.iter().all(occurs));
        self.0.extend(confirmed.map(|entry| (entry.digest, entry.output)));
    }
}

/// Returns the parts of `capture` as they are, without percent-encoding, and without JSON's escapes.
fn list_texts(capture: &Capture) -> Vec<String> {
    let (request, response) =
        (&capture.exchange.request, capture.exchange.outcome.received_response());
    let messages = response.map(|it| (&it.headers, &it.body)).into_iter();
    let messages = messages.chain([(&request.headers, &request.body)]);
    let parts = messages.flat_map(|(headers, body)| headers.iter().map(|it| it.1).chain([&**body]));
    let mut texts = Vec::new();
    for part in parts.chain([request.authority.as_bytes(), request.target.as_bytes()]) {
        texts.push(String::from_utf8_lossy(part).into_owned());
        texts.push(percent_decode(part).decode_utf8_lossy().into_owned());
        texts.extend(serde_json::from_slice::<serde_json::Value>(part).map(|it| it.to_string()));
    }
    texts
}

/// A possible entry of a [`TokenTable`].
pub(super) struct RecordedEntry {
    digest: TextDigest,
    output: String,
    /// The masked words of `output`.
    tokens: Vec<String>,
}

/// Collects the results of a masker that has the real key.
#[derive(Clone, Default)]
pub(super) struct TokenRecorder(Arc<Mutex<Vec<RecordedEntry>>>);

impl TokenRecorder {
    pub fn create_filter(&self) -> TextFilter {
        let recorder = self.clone();
        Arc::new(move |masked| {
            recorder.record_text(masked);
            None
        })
    }

    fn record_text(&self, masked: &MaskedText) {
        let (pairs, mut entries) = (pair_words(masked), self.0.lock());
        if pairs.as_ref().is_some_and(Vec::is_empty) {
            return;
        }
        entries.extend(pairs.into_iter().flatten().map(|(range, token)| RecordedEntry {
            digest: compute_digest(Scope::Word, &masked.input[range]),
            output: token.into(),
            tokens: vec![token.into()],
        }));
        // The unmasked words of a kept text must occur too, or the table could store a secret of the service.
        let tokens = split_words(masked.output).map(|range| masked.output[range].into()).collect();
        let digest = compute_digest(get_scope(masked), masked.input);
        entries.push(RecordedEntry { digest, output: masked.output.into(), tokens });
    }

    pub fn take_entries(&self) -> Vec<RecordedEntry> {
        std::mem::take(&mut self.0.lock())
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::*;
    use shadowtee_masking::{Key, Masker, Policy};

    use super::*;

    fn create_masker(key_byte: u8, filter: TextFilter) -> Masker {
        Masker::new(&Key::from_bytes([key_byte; 32]), &Policy::default())
            .with_text_filter(Some(filter))
    }

    fn build_capture(body: &str) -> Capture {
        let (id, slot, kind) =
            (CaptureId::default(), Slot::from_hash(0), CaptureKind::ContextFreeCall);
        let request = Request { body: body.to_owned().into(), ..Request::default() };
        Capture {
            header: RecordHeader { timestamp: Timestamp(0), clock_error_us: 0, id, slot, kind },
            route: String::new(),
            latency: Default::default(),
            exchange: Exchange { request, outcome: Outcome::Response(Response::default()) },
        }
    }

    #[test]
    fn table_masks_only_the_words_whose_tokens_a_capture_has() {
        let recorder = TokenRecorder::default();
        let masker = create_masker(1, recorder.create_filter());
        let [greeting, _] =
            ["Thank you, order 4711", "password"].map(|it| masker.tokenize_text(it));
        let mut table = TokenTable::default();
        table.add_entries(recorder.take_entries(), [build_capture(&greeting)].iter());

        let keyless_masker = create_masker(2, table.into_filter());
        assert_eq!(keyless_masker.tokenize_text("Thank you, order 4711"), greeting);
        let expected = format!("{}????", &greeting[..greeting.len() - 4]);
        assert_eq!(keyless_masker.tokenize_text("Thank you, order 4712"), expected);
        assert_eq!(keyless_masker.tokenize_text("password"), "????????");
        assert_eq!(
            keyless_masker.scrub_text("mail ann@example.org now"),
            "mail ???@???????.??? now"
        );
    }
}
