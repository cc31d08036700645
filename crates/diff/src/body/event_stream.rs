//! Server-sent events. Comments, which keep a connection alive, are not compared.

use std::borrow::Cow;

use shadowtee_codec::event_stream::{Event, split_events};

use super::json::{parse_json, parse_owned_json};
use crate::value::Value;

pub(super) fn parse_event_stream(text: &str) -> Value<'_> {
    Value::Array(split_events(text).filter_map(parse_event).collect())
}

/// Returns the members of the event's JSON object, or its data as `#text`, and `@NAME` for each
/// other field.
fn parse_event(event: Event<'_>) -> Option<Value<'_>> {
    let data = event.join_data().map(|text| {
        let json = match &text {
            Cow::Borrowed(text) => parse_json(text),
            Cow::Owned(text) => parse_owned_json(text),
        };
        json.ok().filter(|value| value.as_text().is_none()).unwrap_or(Value::String(text))
    });
    let mut members = match data {
        Some(Value::Object(members)) if !members.is_empty() => members,
        other => Vec::from_iter(other.map(|value| ("#text".into(), value))),
    };
    let fields = event.list_lines().filter(|line| !matches!(line.name, "" | "data"));
    members.extend(
        fields.map(|line| (format!("@{}", line.name).into(), Value::String(line.value.into()))),
    );
    if !members.is_empty() && !event.is_complete() {
        members.push(("#incomplete".into(), Value::Bool(true)));
    }
    (!members.is_empty()).then_some(Value::Object(members))
}
