//! HTML as a tree of tags and the text between them.
//!
//! Each is an object whose first member has the name of the last tag. A start tag that has an end tag
//! also has the member [`CHILDREN_KEY`]. Masking may have replaced the names, so none has a meaning here.

use std::borrow::Cow;

use super::MAX_DEPTH;
use crate::value::{Member, Value};

/// No part of a field, so that a rule holds wherever its element is.
pub(crate) const CHILDREN_KEY: &str = "(children)";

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
        [content.trim(), tag.trim()]
    });
    // The name of each start tag that may still end, and its index in `nodes`.
    let (mut nodes, mut open_tags, mut name) = (Vec::new(), Vec::<(&str, usize)>::new(), "");
    for piece in pieces.filter(|piece| !piece.is_empty()) {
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
        nodes.push(Value::Object(vec![(name.into(), Value::String(collapse_whitespace(piece)))]));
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
