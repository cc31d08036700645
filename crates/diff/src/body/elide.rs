//! Shrinks JSON bodies that differ in only a few scalars, so that little is left to decode.
//!
//! Most responses differ between the sides only in identifiers and times. One scan of the bytes
//! that all sides share replaces each array or object among them with `null`. Keys and indexes are
//! unchanged, so the comparison finds the same differences. See `journal/comparison-speed.md`.

use std::ops::Range;

use shadowtee_capture::Headers;

use super::{Format, get_message_format};
use crate::text::get_common_length;

/// The bodies are compared in blocks, so that one that differs early ends the scan of the others.
const BLOCK_LENGTH: usize = 256;

/// Calls [`elide_shared_containers`] if each of `messages` has a JSON body.
pub(crate) fn elide_json_bodies<'a>(
    messages: impl IntoIterator<Item = (&'a Headers, &'a [u8])>,
) -> Option<Vec<Vec<u8>>> {
    let get_json_body =
        |(headers, body)| (get_message_format(headers, body) == Format::Json).then_some(body);
    elide_shared_containers(&messages.into_iter().map(get_json_body).collect::<Option<Vec<_>>>()?)
}

/// Returns `bodies` without the containers that all of them share, or `None` if they differ in a
/// key, in their structure or in whitespace. It does not validate them.
fn elide_shared_containers(bodies: &[&[u8]]) -> Option<Vec<Vec<u8>>> {
    let mut remainders = bodies.to_vec();
    let mut outputs: Vec<_> = bodies.iter().map(|_| Vec::with_capacity(256)).collect();
    let (mut containers, mut open_brackets) = (Vec::new(), Vec::new());
    loop {
        let first = *remainders.first()?;
        let mut common_length = 0;
        for block in first.chunks(BLOCK_LENGTH) {
            let others = remainders[1..].iter().map(|other| &other[common_length..]);
            let length = others.map(|other| get_common_length(block, other)).min()?;
            common_length += length;
            if length < BLOCK_LENGTH {
                break;
            }
        }
        // The members after the last difference need no scan. Inside an array they do, since its
        // elements may only have changed places.
        if !open_brackets.is_empty()
            && open_brackets.iter().all(|&(bracket, _)| bracket == b'{')
            && remainders.iter().all(|remainder| remainder.len() == common_length)
        {
            outputs.iter_mut().for_each(|output| output.extend(open_brackets.iter().map(|_| b'}')));
            return Some(outputs);
        }
        let shared_length =
            find_containers(&first[..common_length], &mut containers, &mut open_brackets);
        let is_finished = remainders.iter().all(|remainder| remainder.len() == shared_length);
        for (remainder, output) in remainders.iter_mut().zip(&mut outputs) {
            let scalar_length =
                if is_finished { 0 } else { get_scalar_length(&remainder[shared_length..])? };
            let (part, rest) = remainder.split_at(shared_length + scalar_length);
            if rest.trim_ascii_start().starts_with(b":") {
                return None;
            }
            let mut copied_length = 0;
            for container in &containers {
                output.extend_from_slice(&part[copied_length..container.start]);
                output.extend_from_slice(b"null");
                copied_length = container.end;
            }
            output.extend_from_slice(&part[copied_length..]);
            *remainder = rest;
        }
        if is_finished {
            return Some(outputs);
        }
    }
}

fn is_delimiter(byte: u8) -> bool {
    matches!(byte, b',' | b':' | b'[' | b']' | b'{' | b'}' | b'"' | b' ' | b'\t' | b'\r' | b'\n')
}

/// Returns the length of the scalar at the start of `text`, or `None` if none ends within `text`.
fn get_scalar_length(text: &[u8]) -> Option<usize> {
    if *text.first()? != b'"' {
        return text.iter().position(|&byte| is_delimiter(byte)).filter(|&length| length > 0);
    }
    let mut index = 1;
    loop {
        match *text.get(index)? {
            b'"' => return Some(index + 1),
            b'\\' => index += 2,
            _ => index += 1,
        }
    }
}

/// Replaces `containers` with the outermost ones that are complete in `text`. Returns the length of
/// `text` without a scalar that may continue after its end.
///
/// `open_brackets` has the byte and the index of each bracket that earlier texts left open.
fn find_containers(
    text: &[u8],
    containers: &mut Vec<Range<usize>>,
    open_brackets: &mut Vec<(u8, usize)>,
) -> usize {
    containers.clear();
    let mut earlier_count = open_brackets.len();
    let mut index = 0;
    while let Some(&byte) = text.get(index) {
        match byte {
            b'[' | b'{' => open_brackets.push((byte, index)),
            b']' | b'}' => {
                let opening = open_brackets.pop();
                if open_brackets.len() < earlier_count {
                    earlier_count -= 1;
                } else if let Some((_, start)) = opening {
                    while containers.pop_if(|inner| inner.start > start).is_some() {}
                    containers.push(start..index + 1);
                }
            }
            _ if byte != b'"' && is_delimiter(byte) => {}
            _ => match get_scalar_length(&text[index..]) {
                Some(length) => index += length - 1,
                None => break,
            },
        }
        index += 1;
    }
    index
}

#[cfg(test)]
mod tests {
    use super::*;

    fn elide(bodies: [&str; 2]) -> Option<String> {
        let outputs = elide_shared_containers(&bodies.map(str::as_bytes))?;
        Some(String::from_utf8(outputs.join(&b' ')).unwrap())
    }

    #[test]
    fn keeps_only_the_containers_around_a_difference() {
        assert_eq!(
            elide([
                r#"[{"a":[1]},{"b":"]\"x","c":{}},12]"#,
                r#"[{"a":[1]},{"b":"]\"yy","c":{}},123]"#
            ])
            .unwrap(),
            r#"[null,{"b":"]\"x","c":null},12] [null,{"b":"]\"yy","c":null},123]"#
        );
    }

    #[test]
    fn omits_the_members_after_the_last_difference_unless_an_array_has_it() {
        assert_eq!(
            elide([r#"{"a":[1],"b":{"c":2,"d":3},"e":4}"#, r#"{"a":[5],"b":{"c":6,"d":3},"e":4}"#])
                .unwrap(),
            r#"{"a":[1],"b":{"c":2}} {"a":[5],"b":{"c":6}}"#
        );
        let swapped =
            [r#"{"a":[{"b":1,"c":0},{"b":2,"c":0}]}"#, r#"{"a":[{"b":2,"c":0},{"b":1,"c":0}]}"#];
        assert_eq!(elide(swapped).unwrap(), swapped.join(" "));
    }

    #[test]
    fn declines_bodies_that_differ_in_a_key_or_in_structure() {
        assert_eq!(elide([r#"{"a":[1],"b":[2]}"#, r#"{"b":[1],"a":[2]}"#]), None);
        assert_eq!(elide(["[[1],2]", "[[1],2,3]"]), None);
        assert_eq!(elide(["[[1],2]", "[[1],[2]]"]), None);
        assert_eq!(elide(["[[1],2]", "[[1], 2]"]), None);
    }
}
