//! The GraphQL document of a call, in which the specification ignores white space and commas between tokens.

use shadowtee_codec::graphql::normalize_document;
use shadowtee_verdict::Channel;

use crate::value::Value;
use crate::walk::{Delta, Operand};

/// The parameter `query` in a body, in an element of a batch, and in a URL.
const DOCUMENT_FIELDS: [&str; 3] = [" body.query", " body[].query", " query.query"];

/// Returns `delta` with one spelling of both values, if they are the GraphQL documents of two calls.
pub(crate) fn normalize_graphql<'v>(channel: Channel, delta: &Delta<'v>) -> Option<Delta<'v>> {
    if channel != Channel::Calls || !DOCUMENT_FIELDS.iter().any(|it| delta.field.ends_with(it)) {
        return None;
    }
    let normalize = |text| Some(Operand::Owned(Value::String(normalize_document(text)?.into())));
    let (reference, actual) = delta.as_texts()?;
    let (reference, actual) = (Some(normalize(reference)?), Some(normalize(actual)?));
    Some(Delta { reference, actual, ..delta.clone() })
}
