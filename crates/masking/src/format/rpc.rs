//! gRPC, gRPC-Web and Connect calls. They are masked and stored in their decoded form.

use shadowtee_capture::{DropReason, Headers, Request, Response};
use shadowtee_codec::CodecError;
use shadowtee_grpc::{Call, DETAILS_FIELD, DecodedMessage, Document, is_unknown_key};

use super::body::check_masked_size;
use super::coding::decode_content;
use super::header::Message;
use crate::error::Result;
use crate::policy::{Cursor, KeyKind, Step, Version};
use crate::walker::{Walker, may_be_json};
use crate::{Action, Policy};

/// The key by which a rule selects all keys of a map.
const MAP_KEYS: &str = "@key";

/// Where the keys of a JSON object come from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum KeySource {
    /// A body. Each key is judged by its text.
    Text,
    /// A schema, or field numbers.
    Schema,
    /// A map, whose keys are data.
    Map { are_kept: bool },
}

impl Policy {
    /// Returns the gRPC, gRPC-Web or Connect call that `request` starts, if any.
    #[inline]
    pub fn detect_call(&self, request: &Request) -> Option<Call> {
        Call::detect(&self.0.descriptors.schema, request, decompress_message)
    }
}

fn decompress_message(bytes: &[u8], codings: &str) -> std::result::Result<Vec<u8>, CodecError> {
    decode_content(bytes, codings).map(Into::into).map_err(|error| match error.reason {
        DropReason::MaskingLimit => CodecError::OverLimit("decompression"),
        _ => CodecError::Invalid("compressed message"),
    })
}

/// Replaces the last two segments of the path of `masked_target` with those of `request`.
pub(crate) fn restore_method_name(request: &Request, masked_target: &mut String) {
    let find_start = |path: &str| path.rmatch_indices('/').nth(1).map_or(0, |found| found.0);
    let (path, end) = (request.path(), masked_target.find('?').unwrap_or(masked_target.len()));
    masked_target.replace_range(find_start(&masked_target[..end])..end, &path[find_start(path)..]);
}

impl<'a> Walker<'a> {
    /// Masks the result of decoding a request or a response, whose body is at `root_name`. Returns
    /// `None` if the message must be masked like any other, which includes redacting it whole.
    pub(crate) fn mask_rpc_message(
        &mut self,
        message: Message<'a, '_>,
        root_name: &str,
        decoded: std::result::Result<Option<DecodedMessage>, CodecError>,
    ) -> Result<Option<Response>> {
        let cursor = self.enter_root(message.root, root_name);
        let mask_decoded = |walker: &mut Self| {
            let Some(decoded) = decoded? else { return Ok(None) };
            let mut body = String::with_capacity(decoded.body.json.len() + 32);
            if !decoded.body.json.is_empty() {
                walker.write_decoded_json(cursor, &decoded.body, &mut body)?;
                check_masked_size(body.len())?;
            }
            let message = Message { is_rpc: true, ..message };
            let headers = walker.mask_headers(message, &decoded.headers)?;
            let mut trailers = walker.mask_headers(message, &decoded.trailers)?;
            walker.push_details(message, &decoded.details, &mut trailers)?;
            Result::Ok(Some(Response {
                status: decoded.status,
                headers,
                body: body.into(),
                trailers,
            }))
        };
        match mask_decoded(self) {
            Err(_) if self.is_redacted(cursor) => Ok(None),
            result => result.map_err(|error| error.add_body_name(root_name)),
        }
    }

    /// Returns the Connect call whose message is the `value` of the query parameter `name`.
    pub(super) fn find_query_call(
        &self,
        cursor: Cursor<'a>,
        name: &str,
        value: &str,
    ) -> Option<Call> {
        let call = self.query_call.as_ref().filter(|_| name == "message")?;
        let is_binary = call.has_binary_query() && self.tokenizer.version >= Version::V8;
        ((is_binary || may_be_json(value)) && !self.is_redacted(cursor)).then(|| call.clone())
    }

    /// Masks the `value` of the query parameter `name` if it is the message of a Connect call.
    pub(super) fn mask_query_message(
        &mut self,
        cursor: Cursor<'a>,
        name: &str,
        value: &str,
        output: &mut String,
    ) -> Result<bool> {
        let Some(call) = self.find_query_call(cursor, name, value) else { return Ok(false) };
        if may_be_json(value) {
            self.write_decoded_json(cursor, &call.decode_json_request(value)?, output)?;
        } else {
            let mut json = String::new();
            self.write_decoded_json(cursor, &call.decode_binary_query(value)?, &mut json)?;
            output.push_str(&call.encode_binary_query(&json)?);
        }
        Ok(true)
    }

    fn push_details(
        &mut self,
        message: Message<'a, '_>,
        details: &Document,
        trailers: &mut Headers,
    ) -> Result<()> {
        if !details.json.is_empty() {
            let (parent, mut masked) = (self.enter_root(message.root, "header"), String::new());
            let cursor = self.enter_field(parent, DETAILS_FIELD);
            self.write_decoded_json(cursor, details, &mut masked)?;
            trailers.push(DETAILS_FIELD, masked.as_bytes());
        }
        Ok(())
    }

    /// Returns the source of the keys of the object at `cursor`, which starts at `offset` of `document`.
    pub(super) fn get_key_source(
        &mut self,
        cursor: Cursor<'a>,
        document: &Document,
        offset: usize,
    ) -> KeySource {
        if document.map_offsets.binary_search(&offset).is_err() {
            return if document.is_verbatim { KeySource::Text } else { KeySource::Schema };
        }
        let path_length = self.path.len();
        let are_kept = cursor.has_rule_for(MAP_KEYS) && {
            let keys = self.enter_field(cursor, MAP_KEYS);
            self.choose_action(keys, "") == Action::Keep
        };
        self.path.truncate(path_length);
        KeySource::Map { are_kept }
    }
}

impl KeySource {
    /// Corrects the `step` from `parent` by `key`, which was computed from the text of `key`.
    #[inline]
    pub(super) fn adjust_step(self, parent: Cursor, key: &str, mut step: Step) -> Step {
        if self == Self::Schema && step.key_kind == KeyKind::Data {
            step = step.with_stored_name(key);
        }
        step.key_kind = match self {
            Self::Text => return step,
            Self::Schema => KeyKind::Plain,
            Self::Map { are_kept } if are_kept || parent.has_rule_for(key) => KeyKind::Suspect,
            Self::Map { .. } => {
                step = parent.hide_name(step);
                KeyKind::Data
            }
        };
        match self == Self::Schema && is_unknown_key(key) {
            true => parent.ignore_wildcard_keep(key, step),
            false => step,
        }
    }
}
