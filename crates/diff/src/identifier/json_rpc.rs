//! The `id` of a JSON-RPC call only relates it to its answer. A client usually counts its calls in each process, so no
//! replay has production's.

use shadowtee_capture::{Request, Response};

use crate::body::{Format, decode};
use crate::value::Value;

const VERSION_KEY: &str = "jsonrpc";
const ID_KEY: &str = "id";
const METHOD_KEY: &str = "method";

/// Iterates over the messages in `body`, which may be a batch, that have an `id`: those with a `method` if `is_call`,
/// and otherwise those without. Each item has the `id` and the version.
fn list_envelopes<'b, 'v>(
    body: &'b mut Value<'v>,
    is_call: bool,
) -> impl Iterator<Item = [&'b mut Value<'v>; 2]> {
    let messages = match body {
        Value::Array(messages) => &mut messages[..],
        message => std::slice::from_mut(message),
    };
    messages.iter_mut().filter_map(move |message| {
        let Value::Object(members) = message else { return None };
        if members.iter().any(|it| it.0 == METHOD_KEY) != is_call {
            return None;
        }
        let [id, version] =
            [ID_KEY, VERSION_KEY].map(|key| members.iter().position(|it| it.0 == key));
        let [id, version] = members.get_disjoint_mut([id?, version?]).ok()?;
        id.1.as_text().is_some().then_some([&mut id.1, &mut version.1])
    })
}

/// Replaces each `id` in the `body` of a call with the index of the first message that has it. An absent `id` and a
/// repeated one then remain differences.
pub(crate) fn renumber_calls(body: &mut Value) {
    let mut indexes = foldhash::HashMap::default();
    for (index, [id, _]) in list_envelopes(body, true).enumerate() {
        let index = *indexes.entry(id.to_string()).or_insert(index);
        *id = Value::Number(index.to_string().into());
    }
}

/// Gives each answer in `response` the `id` and the version of the message in `shadow` that corresponds to its message
/// in `recorded`. `Content-Length` is not updated.
pub(crate) fn echo_call_ids(recorded: &Request, shadow: &Request, response: &mut Response) {
    if memchr::memmem::find(&shadow.body, VERSION_KEY.as_bytes()).is_none() {
        return;
    }
    let body = response.body.clone();
    let [Ok(mut recorded), Ok(mut shadow), Ok(mut answers)] =
        [&recorded.body, &shadow.body, &body].map(|it| decode(Format::Json, it))
    else {
        return;
    };
    let calls = list_envelopes(&mut recorded, true).zip(list_envelopes(&mut shadow, true));
    let calls =
        foldhash::HashMap::from_iter(calls.map(|([id, _], shadow)| (id.to_string(), shadow)));
    let mut is_changed = false;
    for [id, version] in list_envelopes(&mut answers, false) {
        // Masking may have changed the `id` in only one of the two messages.
        let only_call = calls.values().next().filter(|_| calls.len() == 1);
        if let Some([shadow_id, shadow_version]) = calls.get(&id.to_string()).or(only_call) {
            is_changed |= id != *shadow_id || version != *shadow_version;
            (*id, *version) = ((*shadow_id).clone(), (*shadow_version).clone());
        }
    }
    if is_changed {
        response.body = answers.to_string().into();
    }
}
