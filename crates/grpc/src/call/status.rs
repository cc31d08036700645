//! The status of a call, which every protocol's decoded form has in gRPC's trailers.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use percent_encoding::{percent_decode, percent_encode};
use prost_reflect::prost::{self, Message};
use prost_reflect::prost_types::Any;
use serde::{Deserialize, Serialize};
use shadowtee_capture::{Headers, Response};
use shadowtee_codec::CodecError;

use super::metadata::{ESCAPED_BYTES, decode_base64};
use crate::Result;
use crate::schema::TYPE_URL_PREFIX;

pub(super) const STATUS_FIELD: &str = "grpc-status";
/// A header without a value. It marks frames whose HTTP status was not 200, which fails most clients.
pub(super) const INVALID_STATUS_FIELD: &str = "invalid-http-status";
/// The trailer with the text of a status.
pub const MESSAGE_FIELD: &str = "grpc-message";
/// The trailer with the details of a status.
pub const DETAILS_FIELD: &str = "grpc-status-details-bin";

const UNKNOWN_CODE: usize = 2;
/// By code, Connect's name and the HTTP status that `google.rpc.Code` specifies.
const CODES: [(&str, u16); 17] = [
    ("ok", 200),
    ("canceled", 499),
    ("unknown", 500),
    ("invalid_argument", 400),
    ("deadline_exceeded", 504),
    ("not_found", 404),
    ("already_exists", 409),
    ("permission_denied", 403),
    ("resource_exhausted", 429),
    ("failed_precondition", 400),
    ("aborted", 409),
    ("out_of_range", 400),
    ("unimplemented", 501),
    ("internal", 500),
    ("unavailable", 503),
    ("data_loss", 500),
    ("unauthenticated", 401),
];

/// `google.rpc.Status`
#[derive(Message)]
#[prost(prost_path = "prost")]
pub(super) struct Status {
    #[prost(int32, tag = "1")]
    pub code: i32,
    #[prost(string, tag = "2")]
    pub message: String,
    #[prost(message, repeated, tag = "3")]
    pub details: Vec<Any>,
}

/// The body of a failed unary call. Twirp's errors have other members, and so stay ordinary JSON.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ConnectError {
    code: String,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    message: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    details: Vec<ConnectDetail>,
}

/// Its optional `debug` member repeats `value`, and is dropped.
#[derive(Deserialize, Serialize)]
struct ConnectDetail {
    #[serde(rename = "type")]
    type_name: String,
    value: String,
}

/// The last frame of a Connect stream.
#[derive(Deserialize, Serialize)]
pub(super) struct ConnectEnd {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<ConnectError>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub metadata: BTreeMap<String, Vec<String>>,
}

impl ConnectError {
    /// Returns `None` unless `code` names one of the 16 errors.
    pub fn find_code(&self) -> Option<usize> {
        CODES.iter().position(|code| code.0 == self.code).filter(|&code| code != 0)
    }
}

/// A client takes any value but the 17 codes for `unknown`.
fn parse_code(value: &[u8]) -> usize {
    let code = str::from_utf8(value).ok().and_then(|text| text.parse().ok());
    code.filter(|&code| code < CODES.len()).unwrap_or(UNKNOWN_CODE)
}

/// Returns the name of the status in the trailers of `response`, such as `not_found`.
pub fn get_status_name(response: &Response) -> Option<&'static str> {
    response.trailers.get(STATUS_FIELD).map(|value| CODES[parse_code(value)].0)
}

/// Whether `response`, on the wire, has no message and an error in trailers of its own. No client retries that.
pub fn has_error_after_headers(response: &Response) -> bool {
    response.body.is_empty() && get_status_name(response).is_some_and(|name| name != "ok")
}

pub(super) fn is_status_field(name: &str) -> bool {
    matches!(name, STATUS_FIELD | MESSAGE_FIELD | DETAILS_FIELD)
}

impl Status {
    /// Reads the status in `fields` as they are on the wire.
    pub fn from_fields(fields: &Headers) -> Result<Option<Self>> {
        let Some(mut status) = Self::from_decoded_fields(fields) else { return Ok(None) };
        status.message = percent_decode(status.message.as_bytes()).decode_utf8_lossy().into();
        if let Some(value) = fields.get(DETAILS_FIELD) {
            let detailed = Self::decode(&*decode_base64(value)?);
            status.details = detailed.map_err(|_| CodecError::Invalid(DETAILS_FIELD))?.details;
        }
        Ok(Some(status))
    }

    /// Reads the code and the message in `fields`, without percent-decoding.
    pub fn from_decoded_fields(fields: &Headers) -> Option<Self> {
        let codes = fields.iter().filter(|field| field.0 == STATUS_FIELD);
        // Success in the head does not hide a failure in the trailers.
        let code = codes.map(|field| parse_code(field.1)).min_by_key(|&code| code == 0)?;
        Some(Self {
            code: code as i32,
            message: String::from_utf8_lossy(fields.get(MESSAGE_FIELD).unwrap_or_default()).into(),
            details: Vec::new(),
        })
    }

    /// Appends the status as it is on the wire.
    pub fn write_fields(&self, fields: &mut Headers) {
        fields.push(STATUS_FIELD, self.code.to_string().as_bytes());
        if !self.message.is_empty() {
            let escaped = percent_encode(self.message.as_bytes(), ESCAPED_BYTES).to_string();
            fields.push(MESSAGE_FIELD, escaped.as_bytes());
        }
        if !self.details.is_empty() {
            fields.push(DETAILS_FIELD, STANDARD_NO_PAD.encode(self.encode_to_vec()).as_bytes());
        }
    }

    pub fn get_http_status(&self) -> u16 {
        CODES[self.code as usize].1
    }

    pub fn from_connect_error(error: ConnectError) -> Result<Self> {
        let code = error.find_code();
        let convert_detail = |ConnectDetail { type_name, value }| {
            let type_url = [TYPE_URL_PREFIX, &type_name].concat();
            Ok(Any { type_url, value: decode_base64(value.as_bytes())? })
        };
        Ok(Self {
            code: code.unwrap_or(UNKNOWN_CODE) as i32,
            message: error.message,
            details: error.details.into_iter().map(convert_detail).collect::<Result<_>>()?,
        })
    }

    /// Returns `None` for `ok`.
    pub fn into_connect_error(self) -> Option<ConnectError> {
        let convert_detail = |Any { type_url, value }| ConnectDetail {
            type_name: type_url.rsplit('/').next().unwrap_or_default().into(),
            value: STANDARD_NO_PAD.encode(value),
        };
        (self.code != 0).then(|| ConnectError {
            code: CODES[self.code as usize].0.into(),
            message: self.message,
            details: self.details.into_iter().map(convert_detail).collect(),
        })
    }
}
