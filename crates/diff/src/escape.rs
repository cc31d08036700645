//! Compares texts that may spell a character with different escapes.

use html_escape::decode_html_entities;
use percent_encoding::percent_decode_str;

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
pub(crate) fn are_urls_equal(urls: [&str; 2]) -> bool {
    // A plus sign is a space only in a query.
    let [left, right] = urls.map(|url| match url.split_once('?') {
        Some((path, query)) => format!("{path}?{}", query.replace('+', "%20")),
        None => url.into(),
    });
    compare_parts([&left, &right], &['/', '?', '#', '&', '=', ';'], |[left, right]| {
        percent_decode_str(left).eq(percent_decode_str(right))
    })
}

/// Whether two tags, or two texts between tags, mean the same. `tag_name` is that of the last tag.
pub(crate) fn are_html_pieces_equal(tag_name: &str, pieces: [&str; 2]) -> bool {
    let is_tag = pieces[0].starts_with('<');
    let has_url = ["href=", "src=", "action="].iter().any(|name| pieces[0].contains(name));
    // A browser decodes nothing in a script or a style sheet.
    (is_tag || !["script", "style"].iter().any(|name| tag_name.eq_ignore_ascii_case(name)))
        && compare_parts(pieces, if is_tag { &['<', '"', '\''] } else { &['<'] }, |parts| {
            let [left, right] = parts.map(decode_html_entities);
            left == right || (is_tag && has_url && are_urls_equal([&left, &right]))
        })
}
