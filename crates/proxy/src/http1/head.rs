//! Parses heads, and separates what describes the connection from what is forwarded (RFC 9112).

use std::borrow::Cow;
use std::mem::MaybeUninit;

use http::{Method, StatusCode};
use httparse::{Header, ParserConfig, Status};
use shadowtee_capture::Scheme;
use shadowtee_tee::is_hop_by_hop;

use crate::error::Refusal;
use crate::message::{BodySize, Fields, MAX_HEAD_BYTES, Request, Response, allows_body};
use crate::route::split_url;

const MAX_FIELD_COUNT: usize = 256;
/// Room for the fields that the proxy adds.
const ADDED_BYTES: usize = 96;
pub(super) const HEAD_TOO_LARGE: Refusal = Refusal::new(
    StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
    "the head exceeds 64 KiB or 256 fields",
);

/// A complete head.
pub(super) struct Parsed<T> {
    pub message: T,
    pub byte_count: usize,
    pub is_chunked: bool,
    pub is_http10: bool,
    pub is_keep_alive: bool,
}

#[derive(Default)]
struct Sorted<'a> {
    fields: Fields,
    host: Option<&'a [u8]>,
    content_length: Option<u64>,
    is_chunked: bool,
    upgrade: Option<&'a [u8]>,
    accepts_trailers: bool,
    has_close_option: bool,
    has_keep_alive_option: bool,
    has_upgrade_option: bool,
}

fn split_tokens(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii)
}

/// Replaces the line breaks of a folded value with spaces (RFC 9112, section 5.2).
fn unfold_value(value: &[u8]) -> Cow<'_, [u8]> {
    if memchr::memchr(b'\n', value).is_none() {
        return value.into();
    }
    value.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte }).collect()
}

fn parse_content_length(value: &[u8]) -> Option<u64> {
    let digits = Some(value).filter(|value| value.iter().all(u8::is_ascii_digit))?;
    str::from_utf8(digits).ok()?.parse().ok()
}

impl<'a> Sorted<'a> {
    fn new(headers: &[Header<'a>], byte_count: usize, is_request: bool) -> Result<Self, Refusal> {
        let fields = Fields::with_capacity(headers.len() + 1, byte_count + ADDED_BYTES);
        let mut sorted = Self { fields, ..Self::default() };
        let mut connection_fields = Vec::new();
        for &Header { name, value } in headers {
            let is_named = |expected| name.eq_ignore_ascii_case(expected);
            if is_named("content-length") {
                let length = parse_content_length(value)
                    .filter(|&length| sorted.content_length.is_none_or(|first| first == length))
                    .ok_or(Refusal::bad_request("Content-Length is not one decimal number"))?;
                if sorted.content_length.replace(length).is_none() {
                    sorted.fields.push(name.as_bytes(), value);
                }
            } else if is_request && is_named("host") {
                if sorted.host.replace(value).is_some() {
                    return Err(Refusal::bad_request("the request has more than one Host"));
                }
            } else if !is_hop_by_hop(name.as_bytes()) {
                sorted.fields.push(name.as_bytes(), &unfold_value(value));
            } else if is_named("connection") {
                connection_fields
                    .extend(split_tokens(value).filter(|&token| !sorted.take_option(token)));
            } else if is_named("transfer-encoding") {
                if std::mem::replace(&mut sorted.is_chunked, true)
                    || !value.eq_ignore_ascii_case(b"chunked")
                {
                    return Err(Refusal::bad_request("Transfer-Encoding is not `chunked` alone"));
                }
            } else if is_named("upgrade") {
                sorted.upgrade = Some(value);
            } else if is_named("te") {
                sorted.accepts_trailers |=
                    split_tokens(value).any(|token| token.eq_ignore_ascii_case(b"trailers"));
            }
        }
        if sorted.is_chunked && sorted.content_length.is_some() {
            return Err(Refusal::bad_request("both Transfer-Encoding and Content-Length are set"));
        }
        if connection_fields.len() > MAX_FIELD_COUNT {
            return Err(HEAD_TOO_LARGE);
        }
        connection_fields.retain(|name| !name.eq_ignore_ascii_case(b"content-length"));
        connection_fields.into_iter().for_each(|name| sorted.fields.remove(name));
        Ok(sorted)
    }

    /// Records a token of `Connection`. Returns false if it names a field instead.
    fn take_option(&mut self, token: &[u8]) -> bool {
        let options = [
            ("close", &mut self.has_close_option),
            ("keep-alive", &mut self.has_keep_alive_option),
            ("upgrade", &mut self.has_upgrade_option),
        ];
        let option =
            options.into_iter().find(|(name, _)| token.eq_ignore_ascii_case(name.as_bytes()));
        option.map(|(_, is_set)| *is_set = true).is_some()
    }

    fn is_keep_alive(&self, is_http10: bool) -> bool {
        !self.has_close_option && (!is_http10 || self.has_keep_alive_option)
    }
}

/// Returns the length of a complete head, or `None` for a partial one within the limit.
fn get_head_length(
    result: httparse::Result<usize>,
    input: &[u8],
) -> Result<Option<usize>, Refusal> {
    match result {
        Ok(Status::Complete(length)) if length <= MAX_HEAD_BYTES => Ok(Some(length)),
        Ok(Status::Partial) if input.len() < MAX_HEAD_BYTES => Ok(None),
        Ok(_) | Err(httparse::Error::TooManyHeaders) => Err(HEAD_TOO_LARGE),
        Err(_) => Err(Refusal::bad_request("the head is not valid HTTP/1.1")),
    }
}

fn is_valid_host(host: &[u8]) -> bool {
    host.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-._~%!$&'()*+,;=:[]".contains(byte))
}

pub(super) fn parse_request(input: &[u8]) -> Result<Option<Parsed<Request>>, Refusal> {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_FIELD_COUNT];
    let mut head = httparse::Request::new(&mut []);
    let result = head.parse_with_uninit_headers(input, &mut headers);
    let Some(byte_count) = get_head_length(result, input)? else { return Ok(None) };
    let is_http10 = head.version == Some(0);
    let sorted = Sorted::new(head.headers, byte_count, true)?;
    if is_http10 && sorted.is_chunked {
        return Err(Refusal::bad_request("HTTP/1.0 has no Transfer-Encoding"));
    }
    let method = Method::from_bytes(head.method.unwrap_or_default().as_bytes())
        .map_err(|_| Refusal::bad_request("the method is not a token"))?;
    let host = (sorted.host.or((is_http10 || method == Method::CONNECT).then_some(b"")))
        .ok_or(Refusal::bad_request("the request has no Host"))?;
    let (scheme, authority, target) = split_target(&method, head.path.unwrap_or_default(), host)?;
    if !is_valid_host(authority) {
        return Err(Refusal::bad_request("Host is not a host name or address"));
    }
    // Java's client offers h2c on every request. Accepting it would exempt them all from copying.
    let upgrade = (sorted.upgrade.filter(|_| sorted.has_upgrade_option && !is_http10))
        .filter(|value| !split_tokens(value).any(|token| token.eq_ignore_ascii_case(b"h2c")));
    let (is_chunked, is_keep_alive) = (sorted.is_chunked, sorted.is_keep_alive(is_http10));
    let message = Request {
        method,
        scheme,
        authority: authority.into(),
        target,
        fields: sorted.fields,
        body_size: match sorted.content_length {
            None if is_chunked => BodySize::Unknown,
            length => BodySize::from_length(length.unwrap_or(0)),
        },
        upgrade: upgrade.map(Vec::from),
        accepts_trailers: sorted.accepts_trailers,
        is_http2: false,
    };
    Ok(Some(Parsed { message, byte_count, is_chunked, is_http10, is_keep_alive }))
}

type SplitTarget<'a> = (Option<Scheme>, &'a [u8], Vec<u8>);

/// Returns the scheme, the authority, and the path and query of a target in any of its four forms.
fn split_target<'a>(
    method: &Method,
    target: &'a str,
    host: &'a [u8],
) -> Result<SplitTarget<'a>, Refusal> {
    if method == Method::CONNECT {
        return Ok((None, target.as_bytes(), Vec::new()));
    }
    if target.starts_with('/') || (target == "*" && method == Method::OPTIONS) {
        return Ok((None, host, target.into()));
    }
    let (scheme, authority, rest) =
        split_url(target).ok_or(Refusal::bad_request("the target is neither a path nor a URL"))?;
    let root = if rest.starts_with('/') { "" } else { "/" };
    Ok((Some(scheme), authority.as_bytes(), [root, rest].concat().into()))
}

/// `is_head` is whether the request's method was `HEAD`.
pub(super) fn parse_response(
    input: &[u8],
    is_head: bool,
) -> Result<Option<Parsed<Response>>, Refusal> {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_FIELD_COUNT];
    let mut head = httparse::Response::new(&mut []);
    let result = ParserConfig::default()
        .allow_spaces_after_header_name_in_responses(true)
        .allow_obsolete_multiline_headers_in_responses(true)
        .parse_response_with_uninit_headers(&mut head, input, &mut headers);
    let Some(byte_count) = get_head_length(result, input)? else { return Ok(None) };
    let is_http10 = head.version == Some(0);
    let sorted = Sorted::new(head.headers, byte_count, false)?;
    let status = StatusCode::from_u16(head.code.unwrap_or_default())
        .map_err(|_| Refusal::bad_request("the status code is below 100"))?;
    let body_size = if allows_body(status, is_head) {
        sorted.content_length.map_or(BodySize::Unknown, BodySize::from_length)
    } else {
        BodySize::Empty
    };
    let is_chunked = sorted.is_chunked;
    let is_delimited = is_chunked || body_size != BodySize::Unknown;
    let is_keep_alive = sorted.is_keep_alive(is_http10) && is_delimited;
    let message = Response {
        may_have_trailers: false,
        status,
        reason: head
            .reason
            .filter(|&text| Some(text) != status.canonical_reason())
            .map(String::from),
        fields: sorted.fields,
        body_size,
        upgrade: sorted.upgrade.map(|value| unfold_value(value).into()),
        is_last: !is_keep_alive,
    };
    Ok(Some(Parsed { message, byte_count, is_chunked, is_http10, is_keep_alive }))
}

/// Parses a trailer section, and returns its length and its fields, if it has any.
pub(super) fn parse_trailers(input: &[u8]) -> Result<Option<(usize, Option<Fields>)>, Refusal> {
    if input.starts_with(b"\r\n") {
        return Ok(Some((2, None)));
    }
    let mut headers = [httparse::EMPTY_HEADER; MAX_FIELD_COUNT];
    let mut fields = Fields::default();
    let result = httparse::parse_headers(input, &mut headers).map(|status| match status {
        Status::Complete((length, headers)) => {
            let allowed = headers.iter().filter(|header| !is_hop_by_hop(header.name.as_bytes()));
            allowed.for_each(|header| fields.push(header.name.as_bytes(), header.value));
            Status::Complete(length)
        }
        Status::Partial => Status::Partial,
    });
    fields.remove(b"content-length");
    fields.remove(b"host");
    Ok(get_head_length(result, input)?.map(|length| (length, Some(fields))))
}
