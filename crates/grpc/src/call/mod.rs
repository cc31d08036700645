//! Whole requests and responses: their frames, metadata and status.

mod deadline;
mod decode;
mod encode;
mod frames;
mod metadata;
mod query;
mod status;
mod turns;

use std::sync::Arc;

use shadowtee_capture::{Headers, Request};
use shadowtee_codec::{Format, RpcFormat, RpcProtocol};

pub use self::deadline::parse_timeout;
pub use self::decode::DecodedMessage;
pub use self::metadata::is_protocol_field;
pub use self::status::{DETAILS_FIELD, MESSAGE_FIELD, get_status_name, has_error_after_headers};
pub use self::turns::list_message_ends;
use crate::Result;
use crate::schema::{Method, Payload, Schema, UNKNOWN_TYPE};

/// Undoes the comma-separated content codings in its second argument, within size limits.
pub type Decompress = fn(&[u8], &str) -> Result<Vec<u8>>;

/// Without a descriptor, a unary call cannot be told from a stream of one message.
const UNKNOWN_PAYLOAD: Payload = Payload { type_index: UNKNOWN_TYPE, is_stream: true };

/// Converts the request and the response of one call.
#[derive(Clone, Debug)]
pub struct Call {
    schema: Arc<Schema>,
    decompress: Decompress,
    method: Option<Method>,
    /// `None` for a unary Connect or Twirp call, whose body is one message without a frame.
    protocol: Option<RpcProtocol>,
    has_binary_query: bool,
}

/// How the messages of one body are written.
#[derive(Clone, Copy)]
struct BodyFormat {
    /// `None` if the body is one message without a frame.
    protocol: Option<RpcProtocol>,
    message_format: Format,
    payload: Payload,
}

impl Call {
    /// Returns the call that `request` starts, in either form: one with the media type of gRPC,
    /// gRPC-Web or a Connect stream, or a unary one to a method of `schema`.
    #[inline]
    pub fn detect(schema: &Arc<Schema>, request: &Request, decompress: Decompress) -> Option<Self> {
        let content_type = request.headers.get("content-type").unwrap_or_default();
        let protocol = RpcFormat::from_content_type(content_type).map(|format| format.protocol);
        let method = schema.find_method(request.path()).map(|(_, method)| method);
        let is_unary = |method: Method| !method.request.is_stream && !method.response.is_stream;
        (protocol.is_some() || method.is_some_and(is_unary)).then(|| Self {
            schema: schema.clone(),
            decompress,
            method,
            protocol,
            has_binary_query: protocol.is_none() && query::has_binary_message(request),
        })
    }

    /// Whether the schema has the method, so that the last two segments of the path are its name.
    pub fn is_declared(&self) -> bool {
        self.method.is_some()
    }

    /// Whether the schema says that both sides stream, so that a client may wait for a response before
    /// it ends its request.
    pub fn is_bidirectional(&self) -> bool {
        self.method.is_some_and(|method| method.request.is_stream && method.response.is_stream)
    }

    /// Whether the protocol has no HTTP/1.1 form of this call.
    pub fn needs_http2(&self) -> bool {
        self.protocol == Some(RpcProtocol::Grpc)
            || (self.protocol == Some(RpcProtocol::ConnectStream) && self.is_bidirectional())
    }

    fn get_request_format(&self, headers: &Headers) -> Option<BodyFormat> {
        self.get_format(headers, self.method.map_or(UNKNOWN_PAYLOAD, |method| method.request))
    }

    fn get_response_format(&self, headers: &Headers) -> Option<BodyFormat> {
        self.get_format(headers, self.method.map_or(UNKNOWN_PAYLOAD, |method| method.response))
    }

    /// Returns `None` for a body that is not converted, such as a proxy's error page.
    fn get_format(&self, headers: &Headers, payload: Payload) -> Option<BodyFormat> {
        let content_type = headers.get("content-type")?;
        if let Some(RpcFormat { protocol, message_format }) =
            RpcFormat::from_content_type(content_type)
        {
            return Some(BodyFormat { protocol: Some(protocol), message_format, payload });
        }
        let message_format = Format::from_content_type(str::from_utf8(content_type).ok()?);
        (self.protocol.is_none() && matches!(message_format, Format::Protobuf | Format::Json))
            .then_some(BodyFormat { protocol: None, message_format, payload })
    }
}
