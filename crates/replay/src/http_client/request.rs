//! Serializes a captured request.

use std::io::Write;

use shadowtee_capture::{BAGGAGE_HEADER, CallContext, Headers, Request, Turn};
use shadowtee_grpc::Call;

use super::http2::{Http2Request, build_request};

/// Room for the fields that are added, and for the separators of the request line.
const EXTRA_CAPACITY: usize = 128;

/// A request that would not be one well-formed HTTP message.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct InvalidRequest;

#[derive(Clone, Debug)]
pub(crate) struct WireRequest {
    pub(super) message: Message,
    /// Decodes the response, if the request is one of gRPC, gRPC-Web or Connect.
    pub call: Option<Call>,
    /// Its `Accept-Encoding` headers.
    pub accepted_codings: Headers,
    /// Production's, if it is a two-way stream.
    pub turns: Vec<Turn>,
}

#[derive(Clone, Debug)]
pub(super) enum Message {
    Http1 { bytes: Vec<u8>, is_head: bool },
    Http2(Box<Http2Request>),
}

impl WireRequest {
    /// Serializes `request`, which has the decoded form if it is a `call`, with `context` added to its
    /// baggage.
    pub fn new(
        request: &Request,
        call: Option<Call>,
        context: CallContext,
    ) -> Result<Self, InvalidRequest> {
        let encoded = call.as_ref().map(|call| call.encode_request(request)).transpose();
        let encoded = encoded.map_err(|_| InvalidRequest)?;
        let Request { method, authority, target, headers, body, .. } =
            encoded.as_ref().unwrap_or(request);
        let authority = if authority.is_empty() { "localhost" } else { authority };
        if !is_token(method) || !is_word(target) || !is_word(authority) {
            return Err(InvalidRequest);
        }
        let accepted_codings =
            headers.iter().filter(|field| field.0 == "accept-encoding").collect();
        if call.as_ref().is_some_and(Call::needs_http2) {
            let mut fields = Headers::with_capacity(headers.as_bytes().len() + EXTRA_CAPACITY);
            let baggage = visit_fields(headers, context, |name, value| fields.push(name, value))?;
            fields.push(BAGGAGE_HEADER, &baggage);
            let request = build_request(method, authority, target, &fields, body.clone())?;
            return Ok(Self {
                message: Message::Http2(request.into()),
                call,
                accepted_codings,
                turns: Vec::new(),
            });
        }
        let lengths = [authority.len(), target.len(), headers.as_bytes().len(), body.len()];
        let mut bytes = Vec::with_capacity(lengths.iter().sum::<usize>() + EXTRA_CAPACITY);
        for part in [method, " ", target, " HTTP/1.1\r\nhost: ", authority] {
            bytes.extend_from_slice(part.as_bytes());
        }
        let baggage = visit_fields(headers, context, |name, value| {
            for part in [b"\r\n", name.as_bytes(), b": ", value] {
                bytes.extend_from_slice(part);
            }
        })?;
        if !body.is_empty() || matches!(method.as_str(), "POST" | "PUT" | "PATCH") {
            _ = write!(bytes, "\r\ncontent-length: {}", body.len());
        }
        for part in [b"\r\n", BAGGAGE_HEADER.as_bytes(), b": ", &baggage, b"\r\n\r\n", body] {
            bytes.extend_from_slice(part);
        }
        Ok(Self {
            message: Message::Http1 { bytes, is_head: method == "HEAD" },
            call,
            accepted_codings,
            turns: Vec::new(),
        })
    }
}

/// Calls `visit` with each field that is sent as it is, and returns the baggage with `context`.
fn visit_fields(
    headers: &Headers,
    context: CallContext,
    mut visit: impl FnMut(&str, &[u8]),
) -> Result<Vec<u8>, InvalidRequest> {
    let mut baggage = Vec::with_capacity(EXTRA_CAPACITY);
    _ = write!(baggage, "{context}");
    let context_length = baggage.len();
    for (name, value) in headers.iter() {
        if !is_token(name) || memchr::memchr3(b'\r', b'\n', 0, value).is_some() {
            return Err(InvalidRequest);
        }
        match name {
            BAGGAGE_HEADER => {
                let members = CallContext::strip_from_baggage(value);
                baggage.extend((!members.is_empty()).then_some(b','));
                baggage.extend(members);
            }
            // These describe one connection, or framing that the caller sets.
            "connection" | "content-length" | "expect" | "host" | "keep-alive"
            | "proxy-connection" | "transfer-encoding" | "upgrade" => {}
            _ => visit(name, value),
        }
    }
    // As in production, the context must not take the header past a propagator's limits.
    if !CallContext::fits_in_baggage(baggage.get(context_length + 1..).unwrap_or_default()) {
        baggage.drain(..=context_length);
    }
    Ok(baggage)
}

fn is_word(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte > b' ' && byte != 0x7f)
}

fn is_token(text: &str) -> bool {
    let is_token_byte = |byte: u8| {
        byte.is_ascii_alphanumeric() || byte == b'-' || b"!#$%&'*+.^_`|~".contains(&byte)
    };
    !text.is_empty() && text.bytes().all(is_token_byte)
}
