//! Finds the values of an example that masking has replaced, so that a token is not taken for real data.

use std::collections::BTreeSet;
use std::ops::Range;

use maud::{Markup, html};
use shadowtee_capture::{Exchange, Failure, Outcome, Request, Response};
use shadowtee_masking::{Action, Direction, Key, Masker, Policy};
use shadowtee_verdict::{CallView, Evidence, MessageView};

use crate::calibration::{build_request, parse_call, quote};

/// A shorter token also occurs in text that is not masked, so it is marked only after its field's name.
const MIN_VALUE_LENGTH: usize = 3;

/// The masked values of one request, on any side.
#[derive(Default)]
pub struct MaskedValues(BTreeSet<MaskedValue>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct MaskedValue {
    text: String,
    /// The last key of its field, or `/` for a parameter of the path.
    name: String,
}

impl MaskedValue {
    /// Whether `prefix` ends with the name, as in a header, a query, JSON, a list in JSON or a row.
    fn follows_name(&self, prefix: &str) -> bool {
        if self.name == "/" {
            return prefix.ends_with('/');
        }
        let list_start = prefix.rsplit_once('[').filter(|(_, items)| !items.contains([']', '{']));
        let prefix = list_start.map_or(prefix, |(prefix, _)| prefix).trim_end_matches(['"', ' ']);
        let rest = prefix.strip_suffix([':', '=']).map(|rest| rest.trim_end_matches('"'));
        rest.and_then(|rest| rest.strip_suffix(&self.name)).is_some_and(|rest| {
            !rest.ends_with(|it: char| it.is_alphanumeric() || "_-".contains(it))
        })
    }
}

impl MaskedValues {
    /// Collects the values that `policy` does not keep, from production's messages and the sides' rows.
    pub(crate) fn from_evidence(policy: &Policy, evidence: Option<&Evidence>) -> Self {
        let Some(evidence) = evidence else { return Self::default() };
        let MessageView { headers, body, .. } = &evidence.production.response;
        let (headers, body) = (headers.iter().cloned().collect(), body.clone().into());
        let outcome = Outcome::Response(Response { headers, body, ..Response::default() });
        let exchange = Exchange { request: build_request(&evidence.request), outcome };
        let mut values = Self::from_exchange(policy, Direction::Inbound, &exchange);
        for CallView { start_line, body } in &evidence.production.calls {
            let Some(request) = parse_call(start_line) else { continue };
            // The evidence of a call has no headers.
            let is_json = body.starts_with(['{', '[']);
            let media_type =
                if is_json { "application/json" } else { "application/x-www-form-urlencoded" };
            let headers = [("content-type", media_type)].into_iter().collect();
            let request = Request { headers, body: body.clone().into(), ..request };
            let exchange = Exchange { request, outcome: Outcome::Failure(Failure::Reset) };
            values.0.extend(Self::from_exchange(policy, Direction::Outbound, &exchange).0);
        }
        let sides = evidence.control.iter().chain([&evidence.candidate]);
        sides.flat_map(|side| &side.rows).for_each(|row| values.add_row(policy, row));
        values
    }

    /// Collects the values of the masked `exchange` that `policy` does not keep. If a body cannot be
    /// parsed, as after truncation, it counts as masked as a whole.
    pub fn from_exchange(policy: &Policy, direction: Direction, exchange: &Exchange) -> Self {
        // Only the actions are used, so any key will do.
        let mut masker = Masker::new(&Key::from_bytes([0; 32]), policy);
        let Ok(fields) = masker.list_fields(direction, exchange) else {
            let response = exchange.outcome.response().map(|response| &response.body);
            let bodies = response.into_iter().chain([&exchange.request.body]);
            let texts = bodies.map(|body| String::from_utf8_lossy(body).into());
            return Self(texts.map(|text| MaskedValue { text, name: String::new() }).collect());
        };
        let leaves = fields.leaves.into_iter().filter(|leaf| leaf.action != Action::Keep);
        let values = leaves.flat_map(|leaf| {
            let name = match &leaf.raw_keys[..] {
                [root, ..] if root == "path" => "/".into(),
                keys => keys.last().cloned().unwrap_or_default(),
            };
            let texts =
                [form_urlencoded::byte_serialize(leaf.value.as_bytes()).collect(), leaf.value];
            texts.map(|text| MaskedValue { text, name: name.clone() })
        });
        Self(values.collect())
    }

    /// `row` is `OPERATION TABLE COLUMN=VALUE, COLUMN=OLD -> NEW`. Numbers are left to the messages,
    /// since the service may have computed them.
    fn add_row(&mut self, policy: &Policy, row: &str) {
        let [_, table, columns] = Vec::from_iter(row.splitn(3, ' '))[..] else { return };
        let sections = [table, "*"].map(|name| format!("table.{}", quote(name)));
        let is_kept = |column: &str| {
            policy.is_column_reviewed(table, &[column.into()])
                || policy.list_kept_fields().any(|(section, keys)| {
                    sections.iter().any(|it| it == section) && (keys == [column] || keys == ["*"])
                })
        };
        let pairs = columns.split(", ").filter_map(|pair| pair.split_once('='));
        let is_text = |value: &&str| *value != "NULL" && value.contains(char::is_alphabetic);
        for (name, values) in pairs.filter(|pair| !is_kept(pair.0)) {
            let texts = values.split(" -> ").filter(is_text);
            self.0.extend(texts.map(|text| MaskedValue { text: text.into(), name: name.into() }));
        }
    }

    /// Returns the ordered and disjoint parts of `text` that are masked values.
    fn find_ranges(&self, text: &str) -> Vec<Range<usize>> {
        let values = self.0.iter().filter(|it| !["", "true", "false", "null"].contains(&&*it.text));
        let mut ranges = Vec::from_iter(values.flat_map(|value| {
            let starts = text.match_indices(&value.text).map(|(start, _)| start);
            let is_long = value.text.len() >= MIN_VALUE_LENGTH;
            starts
                .filter(move |&start| is_long || value.follows_name(&text[..start]))
                .map(|start| start..start + value.text.len())
        }));
        ranges.retain(|range| {
            !text[..range.start].ends_with(char::is_alphanumeric)
                && !text[range.end..].starts_with(char::is_alphanumeric)
        });
        ranges.sort_by_key(|range| (range.start, std::cmp::Reverse(range.end)));
        ranges.dedup_by(|later, earlier| later.start < earlier.end);
        ranges
    }

    /// Returns `text` with each masked value marked.
    pub fn render_text(&self, text: &str) -> Markup {
        self.render_excerpt(text, usize::MAX)
    }

    /// Like [`Self::render_text`], for the first `max_length` bytes of `text`.
    pub fn render_excerpt(&self, text: &str, max_length: usize) -> Markup {
        let (end, mut ranges) = (text.floor_char_boundary(max_length), self.find_ranges(text));
        ranges.retain(|range| range.start < end);
        ranges.iter_mut().for_each(|range| range.end = range.end.min(end));
        let render_value = |value: &str| html! { span.masked title="masked" { (value) } };
        html! {
            (render_ranges(&text[..end], &ranges, |gap| html! { (gap) }, render_value))
            @if end < text.len() { "…" }
        }
    }
}

/// Renders the ordered and disjoint `ranges` of `text` with `render_range`, and the rest with `render_gap`.
pub(crate) fn render_ranges(
    text: &str,
    ranges: &[Range<usize>],
    render_gap: impl Fn(&str) -> Markup,
    render_range: impl Fn(&str) -> Markup,
) -> Markup {
    let gap_starts = [0].into_iter().chain(ranges.iter().map(|range| range.end));
    html! {
        @for (gap_start, range) in gap_starts.zip(ranges) {
            (render_gap(&text[gap_start..range.start])) (render_range(&text[range.clone()]))
        }
        (render_gap(&text[ranges.last().map_or(0, |range| range.end)..]))
    }
}

/// Returns the sentence that explains the marks.
pub fn render_masking_note() -> Markup {
    html! {
        p.note {
            "A value " span.masked { "marked like this" } " is masked: an invented substitute in the format of the "
            "real value, and no real card number, name or address."
        }
    }
}
