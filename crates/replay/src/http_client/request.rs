//! Serializes a captured request.

use std::io::Write;

use shadowtee_capture::{BAGGAGE_HEADER, CallContext, Request};

/// Room for the fields that are added, and for the separators of the request line.
const EXTRA_CAPACITY: usize = 128;

/// A request that would not be one well-formed HTTP/1.1 message.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct InvalidRequest;

#[derive(Debug)]
pub(crate) struct WireRequest {
    pub(super) bytes: Vec<u8>,
    pub(super) is_head: bool,
}

impl WireRequest {
    /// Serializes `request`, with `context` added to its baggage.
    pub fn new(request: &Request, context: CallContext) -> Result<Self, InvalidRequest> {
        let Request { method, authority, target, headers, body, .. } = request;
        let authority = if authority.is_empty() { "localhost" } else { authority };
        if !is_token(method) || !is_word(target) || !is_word(authority) {
            return Err(InvalidRequest);
        }
        let lengths = [authority.len(), target.len(), headers.as_bytes().len(), body.len()];
        let mut bytes = Vec::with_capacity(lengths.iter().sum::<usize>() + EXTRA_CAPACITY);
        for part in [method, " ", target, " HTTP/1.1\r\nhost: ", authority] {
            bytes.extend_from_slice(part.as_bytes());
        }
        let mut other_baggage = Vec::new();
        for (name, value) in headers.iter() {
            if !is_token(name) || memchr::memchr3(b'\r', b'\n', 0, value).is_some() {
                return Err(InvalidRequest);
            }
            match name {
                BAGGAGE_HEADER => {
                    let members = CallContext::strip_from_baggage(value);
                    other_baggage.extend((!members.is_empty()).then_some(b','));
                    other_baggage.extend(members);
                }
                // These describe one connection, or framing that is set below.
                "connection" | "content-length" | "expect" | "host" | "keep-alive"
                | "proxy-connection" | "transfer-encoding" | "upgrade" => {}
                _ => {
                    for part in [b"\r\n", name.as_bytes(), b": ", value] {
                        bytes.extend_from_slice(part);
                    }
                }
            }
        }
        if !body.is_empty() || matches!(method.as_str(), "POST" | "PUT" | "PATCH") {
            _ = write!(bytes, "\r\ncontent-length: {}", body.len());
        }
        // As in production, the context must not take the header past a propagator's limits.
        if CallContext::fits_in_baggage(other_baggage.get(1..).unwrap_or_default()) {
            _ = write!(bytes, "\r\n{BAGGAGE_HEADER}: {context}");
        } else {
            _ = write!(bytes, "\r\n{BAGGAGE_HEADER}: ");
            other_baggage.remove(0);
        }
        for part in [&other_baggage[..], b"\r\n\r\n", body] {
            bytes.extend_from_slice(part);
        }
        Ok(Self { bytes, is_head: method == "HEAD" })
    }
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
