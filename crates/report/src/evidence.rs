//! One request on all sides as HTML, with the differing value marked.

use std::ops::Range;

use maud::{Markup, html};
use shadowtee_verdict::{Channel, Example, Location};

use crate::Report;
use crate::masked_values::{MaskedValues, render_ranges};
use crate::request::{format_channels, format_message};

/// Returns the request of `example` on every side and channel, or nothing if it has no evidence.
/// Only the difference at `location` is marked, so generated values do not stand out.
pub fn render_evidence(report: &Report, location: &Location, example: &Example) -> Markup {
    let Some(evidence) = &example.evidence else { return html! {} };
    let masked_values = MaskedValues::from_evidence(&report.policy, Some(evidence));
    let sides = [
        ("production", Some(&evidence.production), &example.production),
        ("control", evidence.control.as_ref(), &example.control),
        ("candidate", Some(&evidence.candidate), &example.candidate),
    ];
    let sides = sides.into_iter();
    let sides = Vec::from_iter(
        sides.filter_map(|(name, side, value)| Some((name, format_channels(side?), value))),
    );
    let is_shown = |&(index, &channel): &(usize, &Channel)| {
        channel != Channel::Writes || sides.iter().any(|(_, texts, _)| !texts[index].is_empty())
    };
    html! {
        pre { (masked_values.render_text(&format_message(&evidence.request))) }
        table.sides {
            tr { th {} @for (name, ..) in &sides { th { (name) } } }
            @for (index, &channel) in Channel::ALL.iter().enumerate().filter(is_shown) {
                tr {
                    th { (channel) }
                    @for (name, texts, value) in &sides {
                        @let text = &texts[index];
                        @let is_marked = channel == location.channel;
                        @let ranges = if is_marked { find_marks(text, location, value.as_deref()) } else { Vec::new() };
                        td data-label=(name) { pre { (render_marked_text(text, &ranges, &masked_values)) } }
                    }
                }
            }
        }
    }
}

fn render_marked_text(text: &str, ranges: &[Range<usize>], masked_values: &MaskedValues) -> Markup {
    let render_text = |text: &str| masked_values.render_text(text);
    render_ranges(text, ranges, render_text, |text| html! { mark { (render_text(text)) } })
}

/// Returns the parts of `text` that show `value` at `location`. They are ordered and disjoint.
fn find_marks(text: &str, location: &Location, value: Option<&str>) -> Vec<Range<usize>> {
    let field = &location.field;
    let words: Vec<_> = field.split(' ').collect();
    match (location.channel, &words[..]) {
        // A refused destination, a whole call, a whole row and a whole store write.
        (Channel::Calls, [destination]) => find_lines(text, destination),
        (Channel::Calls, [method, target]) => {
            find_lines(text, &format!("{method} {}", target.split('{').next().unwrap_or(target)))
        }
        (Channel::Rows, [table, operation]) => {
            find_lines(text, &format!("{} {table} ", operation.to_uppercase()))
        }
        (Channel::Writes, [_, _, _]) => find_lines(text, field.split('{').next().unwrap_or(field)),
        _ => {
            let mut keys = field.rsplit(['.', ' ', '[', ']']).filter(|key| !key.is_empty());
            value.map_or(Vec::new(), |value| find_value(text, keys.next().unwrap_or(field), value))
        }
    }
}

fn find_lines(text: &str, needle: &str) -> Vec<Range<usize>> {
    let mut start = 0;
    let lines = text.split_inclusive('\n').map(|line| {
        start += line.len();
        start - line.len()..start
    });
    lines.filter(|line| text[line.clone()].contains(needle)).collect()
}

/// Returns the occurrences of `value`, which is JSON, that follow `key`, or else all of them.
fn find_value(text: &str, key: &str, value: &str) -> Vec<Range<usize>> {
    let (value, is_truncated) = value.strip_suffix('…').map_or((value, false), |rest| (rest, true));
    let value = value.trim_matches('"');
    let is_word_character = |character: char| character.is_alphanumeric() || character == '_';
    let occurrences = text.match_indices(value).map(|(start, _)| start..start + value.len());
    let occurrences = Vec::from_iter(occurrences.filter(|range| {
        !range.is_empty()
            && !text[..range.start].ends_with(is_word_character)
            && (is_truncated || !text[range.end..].starts_with(is_word_character))
    }));
    let follows_key = |range: &&Range<usize>| {
        let prefix = text[..range.start].trim_end_matches(['"', ':', '=', '>', '[', ' ']);
        // An update shows `key=old -> new`.
        let prefix = match prefix.strip_suffix(" -").and_then(|rest| rest.rsplit_once('=')) {
            Some((rest, _old_value)) => rest,
            None => prefix,
        };
        match key {
            "status" if range.start == 0 => true,
            _ => prefix.strip_suffix(key).is_some_and(|rest| !rest.ends_with(is_word_character)),
        }
    };
    let keyed = Vec::from_iter(occurrences.iter().filter(follows_key).cloned());
    if keyed.is_empty() { occurrences } else { keyed }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_value_of_the_field_is_marked() {
        use Channel::*;
        for (channel, field, value, expected) in [
            (Response, "body.total", "12", "{'subtotal':12,'total':«12»,'id':'a12'}"),
            (Response, "body.lines[].name", r#""é a""#, "{'name':'«é a»','note':'é a'}"),
            (Response, "status", "500", "«500»\ncontent-length: 500"),
            (Response, "body.tags[]", r#""b""#, "{'tags':['a','«b»'],'id':'bb'}"),
            (Response, "body.note", r#""""#, "{'note':''}"),
            (Rows, "orders.total", "7", "UPDATE orders id=7, total=5 -> «7»"),
            (Rows, "orders insert", "{}", "UPDATE orders id=1\n«INSERT orders id=2»"),
            (Calls, "POST a.test/v1/{id} body.amount", "9", "POST a.test/v1/9 amount=«9»&tip=9"),
            (Writes, "bus produce cart.{}", "{}", "«bus produce cart.9 x\n»bus produce paid x"),
            (Calls, "POST a.test/v1/{id}", "2", "«POST a.test/v1/9 x\n»GET a.test/v1/9"),
        ] {
            let text = expected.replace(['«', '»'], "").replace('\'', "\"");
            let location = Location { route: String::new(), channel, field: field.into() };
            let ranges = find_marks(&text, &location, Some(value));
            let html = render_marked_text(&text, &ranges, &MaskedValues::default());
            let html = html.into_string().replace("<mark>", "«").replace("</mark>", "»");
            assert_eq!(
                html.replace("&quot;", "'").replace("&gt;", ">").replace("&amp;", "&"),
                expected
            );
        }
    }
}
