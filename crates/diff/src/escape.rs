//! Compares texts that may spell a character with different escapes.

use foldhash::HashMap;
use html_escape::decode_html_entities;
use percent_encoding::percent_decode_str;

const MAX_ENTITY_LENGTH: usize = 12;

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

    /// Iterates over the escapes in `text`, each with the bytes that it stands for.
    fn list_escapes(self, text: &str) -> impl Iterator<Item = (&str, Vec<u8>)> {
        let introducer = if matches!(self, Self::Html) { '&' } else { '%' };
        text.match_indices(introducer).filter_map(move |(start, _)| {
            let rest = &text[start..];
            let (escape, decoded) = match self {
                Self::Html => {
                    let length =
                        rest.bytes().take(MAX_ENTITY_LENGTH).position(|it| it == b';')? + 1;
                    (&rest[..length], decode_html_entities(&rest[..length]).as_bytes().to_vec())
                }
                Self::Url => (rest.get(..3)?, percent_decode_str(rest.get(..3)?).collect()),
            };
            (decoded != escape.as_bytes() && escape.rfind(introducer) == Some(0))
                .then_some((escape, decoded))
        })
    }

    /// Returns `actual` with the spellings of `reference`, or `None` if it has those already.
    pub(crate) fn respell_text(self, reference: &str, actual: &str) -> Option<String> {
        if reference == actual || ![reference, actual].iter().any(|it| it.contains(['%', '&'])) {
            return None;
        }
        let is_equal = match self {
            Self::Html => are_html_pieces_equal([reference, actual]),
            Self::Url => are_urls_equal([reference, actual]),
        };
        if is_equal {
            return Some(reference.into());
        }
        // The rest differs too, perhaps only by noise.
        let spellings = HashMap::from_iter(self.list_escapes(reference).map(|it| (it.1, it.0)));
        let mut changes = HashMap::from_iter(
            self.list_escapes(actual)
                .filter_map(|(escape, decoded)| Some((escape, *spellings.get(&decoded)?))),
        );
        changes.retain(|escape, _| !reference.contains(escape));
        let text =
            changes.iter().fold(actual.to_owned(), |text, (old, new)| text.replace(old, new));
        (text != actual).then_some(text)
    }
}
