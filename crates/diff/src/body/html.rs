//! HTML as a tree of tags and the text between them.
//!
//! Each is an object whose first member has the name of the last tag. A start tag that has an end tag
//! also has the member [`CHILDREN_KEY`]. Masking may have replaced the names, so none has a meaning here.

use std::borrow::Cow;

use super::MAX_DEPTH;
use crate::value::{Member, Value};

/// No part of a field, so that a rule holds wherever its element is.
pub(crate) const CHILDREN_KEY: &str = "(children)";

/// Follows a tag's name in the field of the white space of its text, where that is content. Only the sides are
/// compared there, since production's tag may be masked.
pub(crate) const WHITESPACE_SUFFIX: &str = "(whitespace)";
const PREFORMATTED_TAGS: [&str; 3] = ["pre", "script", "textarea"];

/// Returns the runs of white space in `piece`, except single spaces.
fn list_whitespace(piece: &str) -> String {
    let runs = piece.split(|character: char| !character.is_ascii_whitespace());
    // A parser of HTML converts CRLF to LF.
    let runs = runs.filter(|run| !matches!(*run, "" | " ")).map(|run| run.replace("\r\n", "\n"));
    runs.map(|run| run.escape_debug().to_string().replace(' ', "_")).collect::<Vec<_>>().join("|")
}

fn get_tag_name(tag: &str) -> &str {
    let tag = tag.trim_start_matches(['<', '/', '!']);
    &tag[..tag.bytes().take_while(u8::is_ascii_alphanumeric).count()]
}

fn collapse_whitespace(piece: &str) -> Cow<'_, str> {
    if piece.contains(['\n', '\t']) || piece.contains("  ") {
        piece.split_ascii_whitespace().collect::<Vec<_>>().join(" ").into()
    } else {
        piece.into()
    }
}

pub(super) fn parse_html(text: &str) -> Value<'_> {
    let pieces = text.split_inclusive('>').flat_map(|piece| {
        let (content, tag) = piece.split_at(piece.find('<').unwrap_or(0));
        [content, tag]
    });
    // The name of each start tag that may still end, and its index in `nodes`.
    let (mut nodes, mut open_tags, mut name) = (Vec::new(), Vec::<(&str, usize)>::new(), "");
    for (piece, untrimmed) in pieces.map(|it| (it.trim(), it)).filter(|it| !it.0.is_empty()) {
        if piece.starts_with('<') {
            name = get_tag_name(piece);
        }
        if piece.starts_with("</") {
            if let Some(depth) = open_tags.iter().rposition(|tag| tag.0 == name) {
                let children = nodes.split_off(open_tags[depth].1 + 1);
                open_tags.truncate(depth);
                if let Some(Value::Object(members)) = nodes.last_mut() {
                    members.push((CHILDREN_KEY.into(), Value::Array(children)));
                }
                continue;
            }
        } else if piece.starts_with('<') && open_tags.len() < MAX_DEPTH / 2 {
            open_tags.push((name, nodes.len()));
        }
        let mut members = vec![(name.into(), Value::String(collapse_whitespace(piece)))];
        let is_preformatted =
            |name: &str| PREFORMATTED_TAGS.iter().any(|it| it.eq_ignore_ascii_case(name));
        if !piece.starts_with('<') && open_tags.iter().any(|tag| is_preformatted(tag.0)) {
            let whitespace = Some(list_whitespace(untrimmed)).filter(|text| !text.is_empty());
            let key = || format!("{name}.{WHITESPACE_SUFFIX}").into();
            members.extend(whitespace.map(|text| (key(), Value::String(text.into()))));
        }
        nodes.push(Value::Object(members));
    }
    Value::Array(nodes)
}

/// Returns the start tag and the children of the element that has `members`.
pub(crate) fn split_element<'a, 'v>(
    members: &'a [Member<'v>],
) -> Option<(&'a Member<'v>, &'a [Value<'v>])> {
    match members {
        [tag, (key, Value::Array(children))] if key == CHILDREN_KEY => Some((tag, children)),
        _ => None,
    }
}

/// Returns the name of a start `tag` and its first class, as in `ul.suggestions`.
pub(crate) fn format_selector((name, tag): &Member) -> String {
    let classes = tag.as_text().and_then(|text| text.split_once(" class=")).map(|parts| parts.1);
    let classes = classes.unwrap_or_default().trim_start_matches(['"', '\'']);
    match classes.split(['"', '\'', ' ', '>']).next() {
        None | Some("") => name.to_string(),
        Some(class) => format!("{name}.{class}"),
    }
}
