//! Compares texts that may spell a character with different escapes.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use html_escape::decode_html_entities;
use percent_encoding::percent_decode_str;

const MAX_ENTITY_LENGTH: usize = 12;
/// Each respelled character costs a pass over the text.
const MAX_CHARACTER_COUNT: usize = 32;

/// Whether both texts have the same unescaped `delimiters`, and `are_equal` parts between them.
fn compare_parts(
    texts: [&str; 2],
    delimiters: &[char],
    are_equal: impl Fn([&str; 2]) -> bool,
) -> bool {
    let [left, right] = texts;
    left.matches(delimiters).eq(right.matches(delimiters))
        && left.split(delimiters).zip(right.split(delimiters)).all(|parts| are_equal(parts.into()))
}

/// Whether two URLs or paths name the same resource.
fn are_urls_equal(urls: [&str; 2]) -> bool {
    // A plus sign is a space only in a query.
    let [left, right] = urls.map(|url| match url.split_once('?') {
        Some((path, query)) => format!("{path}?{}", query.replace('+', "%20")),
        None => url.into(),
    });
    compare_parts([&left, &right], &['/', '?', '#', '&', '=', ';'], |[left, right]| {
        percent_decode_str(left).eq(percent_decode_str(right))
    })
}

/// Whether two tags, or two texts between tags, mean the same.
fn are_html_pieces_equal(pieces: [&str; 2]) -> bool {
    let is_tag = pieces[0].starts_with('<');
    let has_url = ["href=", "src=", "action="].iter().any(|name| pieces[0].contains(name));
    compare_parts(pieces, if is_tag { &['<', '"', '\''] } else { &['<'] }, |parts| {
        let [left, right] = parts.map(decode_html_entities);
        left == right || (is_tag && has_url && are_urls_equal([&left, &right]))
    })
}

/// The escapes that a text can have.
#[derive(Clone, Copy)]
pub(crate) enum Escaping {
    Html,
    Url,
}

impl Escaping {
    /// Returns that of `field`. `has_html_body` says what the body is.
    pub(crate) fn from_field(field: &str, has_html_body: bool) -> Option<Self> {
        let Some(tag_name) = field.strip_prefix("body[].") else {
            let is_url = field.ends_with(" path")
                || matches!(field, "headers.location" | "headers.content-location");
            return is_url.then_some(Self::Url);
        };
        // A browser decodes nothing in a script or a style sheet.
        let is_raw = ["script", "style"].iter().any(|name| tag_name.eq_ignore_ascii_case(name));
        (has_html_body && !is_raw).then_some(Self::Html)
    }

    fn are_texts_equal(self, texts: [&str; 2]) -> bool {
        match self {
            Self::Html => are_html_pieces_equal(texts),
            Self::Url => are_urls_equal(texts),
        }
    }

    /// Returns `actual` with the spellings of `reference`, or `None` if it has those already.
    pub(crate) fn respell_text(self, reference: &str, actual: &str) -> Option<String> {
        if reference == actual || ![reference, actual].iter().any(|it| it.contains(['%', '&'])) {
            return None;
        }
        if self.are_texts_equal([reference, actual]) {
            return Some(reference.into());
        }
        // The rest differs too, perhaps only by noise.
        let mut text = actual.to_owned();
        for (character, escapes) in collect_escapes([reference, actual]) {
            let spellings = escapes.into_iter().chain([&*character]);
            let spellings = Vec::from_iter(spellings.chain((character == " ").then_some("+")));
            let find_surplus = |left: &str, right: &str| {
                spellings.iter().find(|it| left.matches(**it).count() > right.matches(**it).count())
            };
            if let Some((old, new)) =
                find_surplus(&text, reference).zip(find_surplus(reference, &text))
            {
                let respelled = text.replace(old, new);
                if self.are_texts_equal([&text, &respelled]) {
                    text = respelled;
                }
            }
        }
        (text != actual).then_some(text)
    }
}

/// Returns the escape that starts `text`, and the character that it stands for.
fn parse_escape(text: &str) -> Option<(&str, Cow<'_, str>)> {
    let (escape, character) = if text.starts_with('&') {
        let length = text.bytes().take(MAX_ENTITY_LENGTH).position(|it| it == b';')? + 1;
        (&text[..length], decode_html_entities(&text[..length]))
    } else {
        // A character has up to four bytes.
        let mut escapes = (1..=4).filter_map(|byte_count| text.get(..3 * byte_count));
        escapes.find_map(|escape| Some((escape, percent_decode_str(escape).decode_utf8().ok()?)))?
    };
    (character.chars().count() == 1).then_some((escape, character))
}

/// Returns the escapes in `texts`, by the character that they stand for.
fn collect_escapes(texts: [&str; 2]) -> BTreeMap<Cow<'_, str>, BTreeSet<&str>> {
    let mut escapes = BTreeMap::<_, BTreeSet<_>>::new();
    for text in texts {
        let starts = text.match_indices(['%', '&']).map(|(start, _)| start);
        for (escape, character) in starts.filter_map(|start| parse_escape(&text[start..])) {
            if escapes.len() < MAX_CHARACTER_COUNT || escapes.contains_key(&character) {
                escapes.entry(character).or_default().insert(escape);
            }
        }
    }
    escapes
}
