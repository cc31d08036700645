//! Converts between the proxy's messages and the `http` crate's.

use std::io;

use http::header::{CONTENT_LENGTH, COOKIE, HOST, TE, TRAILER};
use http::{HeaderMap, HeaderName, HeaderValue, Uri, request, response};
use shadowtee_capture::Scheme;
use shadowtee_tee::is_hop_by_hop;

use crate::error::Refusal;
use crate::message::{BodySize, Fields, Request, Response, allows_body};

/// Joins cookies, of which HTTP/1.1 allows one field, and keeps one `Content-Length`.
pub(super) fn to_fields(headers: &HeaderMap) -> Fields {
    let mut fields = Fields::with_capacity(headers.len() + 1, 512);
    for name in headers.keys().filter(|&name| name != HOST && !is_hop_by_hop(name.as_ref())) {
        let values = headers.get_all(name).into_iter().map(HeaderValue::as_bytes);
        if name == COOKIE {
            fields.push(name.as_ref(), &values.collect::<Vec<_>>().join(&b"; "[..]));
        } else {
            let limit = if name == CONTENT_LENGTH { 1 } else { usize::MAX };
            values.take(limit).for_each(|value| fields.push(name.as_ref(), value));
        }
    }
    fields
}

pub(super) fn to_header_map(fields: &Fields) -> io::Result<HeaderMap> {
    let mut headers = HeaderMap::new();
    for (name, value) in fields.iter() {
        let name = HeaderName::from_bytes(name).map_err(io::Error::other)?;
        let value = HeaderValue::from_bytes(value).map_err(io::Error::other)?;
        headers.try_append(name, value).map_err(io::Error::other)?;
    }
    Ok(headers)
}

/// `h2` checks the DATA frames against `Content-Length`.
fn get_body_size(headers: &HeaderMap, has_ended: bool) -> Result<BodySize, Refusal> {
    let length = headers.get(CONTENT_LENGTH).map(|value| value.to_str().ok()?.parse().ok());
    match (length, has_ended) {
        (None, false) => Ok(BodySize::Unknown),
        (None | Some(Some(0)), _) => Ok(BodySize::Empty),
        (Some(Some(length)), false) => Ok(BodySize::Known(length)),
        _ => Err(Refusal::bad_request("content-length does not match the body")),
    }
}

/// `has_ended` is whether the stream ended with its head.
pub(super) fn to_request(head: request::Parts, has_ended: bool) -> Result<Request, Refusal> {
    let authority = head.uri.authority().map(|authority| authority.as_str().as_bytes());
    let authority = (authority.or(head.headers.get(HOST).map(HeaderValue::as_bytes)))
        .ok_or(Refusal::bad_request("the request has neither :authority nor Host"))?;
    let target = (head.uri.path_and_query().map(|target| target.as_str()))
        .filter(|target| target.starts_with('/') || *target == "*")
        .ok_or(Refusal::bad_request("the :path is not a path; CONNECT needs HTTP/1.1"))?;
    let is_https = head.uri.scheme_str() == Some("https");
    let (mut fields, mut body_size) =
        (to_fields(&head.headers), get_body_size(&head.headers, has_ended)?);
    if !has_ended && head.headers.contains_key(TRAILER) {
        fields.remove(CONTENT_LENGTH.as_ref());
        body_size = BodySize::Unknown;
    }
    Ok(Request {
        method: head.method,
        scheme: Some(if is_https { Scheme::Https } else { Scheme::Http }),
        authority: authority.into(),
        target: target.into(),
        fields,
        body_size,
        upgrade: None,
        accepts_trailers: head.headers.contains_key(TE),
        is_http2: true,
    })
}

/// Escapes the characters that HTTP/1.1 clients send raw, and that `Uri` refuses in a query.
fn escape_target(target: &[u8]) -> Vec<u8> {
    let mut escaped = Vec::with_capacity(target.len());
    for &byte in target {
        match byte {
            b'"' | b'<' | b'>' => escaped.extend(format!("%{byte:02X}").bytes()),
            _ => escaped.push(byte),
        }
    }
    escaped
}

pub(super) fn from_request(request: &Request, scheme: Scheme) -> io::Result<http::Request<()>> {
    let uri = Uri::builder()
        .scheme(if scheme == Scheme::Https { "https" } else { "http" })
        .authority(request.authority.as_slice())
        .path_and_query(escape_target(&request.target));
    let mut converted = http::Request::new(());
    *converted.method_mut() = request.method.clone();
    *converted.uri_mut() = uri.build().map_err(io::Error::other)?;
    *converted.headers_mut() = to_header_map(&request.fields)?;
    if request.accepts_trailers {
        converted.headers_mut().insert(TE, HeaderValue::from_static("trailers"));
    }
    Ok(converted)
}

pub(super) fn to_response(
    head: &response::Parts,
    is_head: bool,
    has_ended: bool,
) -> io::Result<Response> {
    let mut fields = to_fields(&head.headers);
    if !allows_body(head.status, is_head) {
        return Ok(Response::new(head.status, fields, BodySize::Empty));
    }
    let mut body_size = get_body_size(&head.headers, has_ended)?;
    if !has_ended && (body_size == BodySize::Empty || head.headers.contains_key(TRAILER)) {
        // Trailers may follow, which HTTP/1.1 cannot send after a body with a length.
        fields.remove(CONTENT_LENGTH.as_ref());
        body_size = BodySize::Unknown;
    }
    Ok(Response { may_have_trailers: !has_ended, ..Response::new(head.status, fields, body_size) })
}

pub(super) fn from_response(response: &Response) -> io::Result<http::Response<()>> {
    let mut converted = http::Response::new(());
    *converted.status_mut() = response.status;
    *converted.headers_mut() = to_header_map(&response.fields)?;
    Ok(converted)
}
