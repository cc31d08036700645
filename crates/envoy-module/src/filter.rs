//! The filter of one stream.

use std::cell::Cell;
use std::sync::Arc;

use shadowtee_capture::{BAGGAGE_HEADER, CallContext, Failure, Scheme};
use shadowtee_tee::{Direction, ExchangeCopy, RequestHead, must_keep_baggage};

use crate::abi::{BodyType, EnvoyStream, Fields, HeaderType};
use crate::config::FilterConfig;

/// The router sets it on the stream that follows an internal redirect.
const ORIGINAL_URL_HEADER: &str = "x-envoy-original-url";

thread_local! {
    /// The copy of a call that Envoy is redirecting internally. Envoy completes the first stream and
    /// creates the filters of the next one in a single step.
    static REDIRECTED_COPY: Cell<Option<ExchangeCopy>> = const { Cell::new(None) };
}

pub struct Filter {
    config: Arc<FilterConfig>,
    pub copy: ExchangeCopy,
    has_response_head: bool,
    /// What the request's `content-length` still promises.
    remaining_body_bytes: Option<u64>,
    /// Whether `copy` already has the request, as the caller sent it before an internal redirect.
    is_redirected: bool,
}

fn find_field<'a>(fields: &Fields<'a>, name: &str) -> Option<&'a [u8]> {
    fields.iter().find(|field| field.0 == name.as_bytes()).map(|field| field.1)
}

fn build_request_head<'a>(
    fields: &Fields<'a>,
) -> RequestHead<'a, impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone> {
    let get_field = |name| find_field(fields, name).unwrap_or_default();
    let method = get_field(":method");
    RequestHead {
        method,
        scheme: if get_field(":scheme") == b"https" { Scheme::Https } else { Scheme::Http },
        authority: get_field(":authority"),
        target: get_field(":path"),
        headers: fields.iter().copied(),
        is_upgrade: method == b"CONNECT" || !get_field("upgrade").is_empty(),
    }
}

impl Filter {
    pub fn new(config: Arc<FilterConfig>) -> Self {
        let copy =
            (config.direction == Direction::Outbound).then(|| REDIRECTED_COPY.take()).flatten();
        let is_redirected = copy.is_some();
        Self {
            config,
            copy: copy.unwrap_or_default(),
            has_response_head: false,
            remaining_body_bytes: None,
            is_redirected,
        }
    }

    pub fn handle_request_headers(&mut self, stream: &mut EnvoyStream, has_ended: bool) {
        let fields = stream.get_headers(HeaderType::Request);
        if self.is_redirected && find_field(&fields, ORIGINAL_URL_HEADER).is_some() {
            return;
        }
        self.is_redirected = false;
        if let Some(tee) = &self.config.tee {
            let head = build_request_head(&fields);
            let length = find_field(&fields, "content-length");
            let length = length.and_then(|text| str::from_utf8(text).ok()?.parse().ok());
            // Envoy never ends a request that offers an upgrade.
            self.remaining_body_bytes = length.or(head.is_upgrade.then_some(0));
            self.copy = match self.config.direction {
                Direction::Inbound if !stream.has_cluster() => tee.start_unrouted_copy(&head),
                Direction::Inbound => tee.start_copy_without_head(Direction::Inbound, &head),
                Direction::Outbound => tee.start_copy(Direction::Outbound, head),
            };
        }
        let baggage_fields = fields.iter().filter(|field| field.0 == BAGGAGE_HEADER.as_bytes());
        let values = baggage_fields.map(|field| field.1);
        let target = find_field(&fields, ":path").unwrap_or_default();
        if (self.config.direction == Direction::Inbound
            || values.clone().any(|value| CallContext::find_member_value(value).is_some()))
            && !must_keep_baggage(self.config.direction, target, fields.iter().copied())
        {
            let baggage = self.copy.build_baggage(values);
            drop(fields);
            stream.set_request_header(BAGGAGE_HEADER, &baggage);
        }
        self.end_request_if_complete(has_ended);
    }

    pub fn handle_request_body(&mut self, stream: &EnvoyStream, has_ended: bool) {
        if self.copy.is_active() && !self.is_redirected {
            stream.visit_body(BodyType::Request, |bytes| {
                self.copy.push_request_body(bytes);
                let remaining = self.remaining_body_bytes;
                self.remaining_body_bytes =
                    remaining.map(|count| count.saturating_sub(bytes.len() as u64));
            });
        }
        self.end_request_if_complete(has_ended);
    }

    /// A service may respond, and so end the stream, between the last byte and END_STREAM.
    fn end_request_if_complete(&mut self, has_ended: bool) {
        if has_ended || self.remaining_body_bytes == Some(0) {
            self.copy.end_request();
        }
    }

    /// The router rewrites the head in place after this filter has seen it, and the candidate must
    /// get what production got. A call is recorded as the service sent it.
    ///
    /// A request that the router has retried is dropped. Production may have executed it several times,
    /// with one call context, and a replay executes it once.
    fn record_routed_request_head(&mut self, stream: &EnvoyStream) {
        if self.config.direction == Direction::Inbound && !self.has_response_head {
            if stream.get_attempt_count() > 1 {
                self.copy.cancel();
            }
            self.copy
                .set_request_head(build_request_head(&stream.get_headers(HeaderType::Request)));
        }
    }

    pub fn handle_response_headers(&mut self, stream: &EnvoyStream, has_ended: bool) {
        if !self.copy.needs_response_head() {
            self.has_response_head = true;
            return;
        }
        self.record_routed_request_head(stream);
        let fields = stream.get_headers(HeaderType::Response);
        let status =
            find_field(&fields, ":status").and_then(|text| str::from_utf8(text).ok()?.parse().ok());
        let Some(status) = status else { return self.copy.fail(Failure::Reset) };
        // The router adds these on its own, so the candidate's response could never have them.
        let is_inbound = self.config.direction == Direction::Inbound;
        let headers = fields
            .iter()
            .copied()
            .filter(|field| !(is_inbound && field.0.starts_with(b"x-envoy-")));
        self.copy.set_response_head(status, headers);
        self.has_response_head = true;
        if has_ended {
            self.copy.end_response();
        }
    }

    pub fn handle_response_body(&mut self, stream: &EnvoyStream, has_ended: bool) {
        if self.copy.is_active() {
            stream.visit_body(BodyType::Response, |bytes| self.copy.push_response_body(bytes));
        }
        if has_ended {
            self.copy.end_response();
        }
    }

    pub fn handle_response_trailers(&mut self, stream: &EnvoyStream) {
        self.copy
            .push_response_trailers(stream.get_headers(HeaderType::ResponseTrailer).into_iter());
        self.copy.end_response();
    }

    /// Envoy answers in the upstream's place. A calling service really gets that answer, so it is
    /// recorded. For a user's request it is not production's answer, so it must not be compared.
    pub fn handle_local_reply(&mut self, stream: &EnvoyStream, details: &str, is_reset: bool) {
        if matches!(details, "direct_response" | "route_not_found") {
            self.copy.exclude_unrouted();
        }
        // After the upstream's head, Envoy can only reset the stream.
        let is_reset = is_reset || self.has_response_head;
        if self.config.direction == Direction::Outbound && !is_reset {
            return;
        }
        self.record_routed_request_head(stream);
        let is_unprocessed =
            ["connection_failure", "connection_timeout", "overflow", "refused_stream"]
                .iter()
                .any(|part| details.contains(part))
                || !stream.has_upstream_connection();
        self.copy.fail(if is_unprocessed && !self.has_response_head {
            Failure::ConnectFailed
        } else if details.contains("timeout") && self.config.direction == Direction::Inbound {
            // In a call, this would mean that the caller gave up, but it has got a reset.
            Failure::Timeout
        } else if details.starts_with("upstream_reset") || is_reset {
            Failure::Reset
        } else {
            Failure::ConnectFailed
        });
    }

    pub fn handle_completion(&mut self, stream: &EnvoyStream) {
        // A redirect that Envoy follows is stored in the stream, but passes no filter. The caller gets
        // only the final response, and so must its replay.
        if self.config.direction == Direction::Outbound
            && !self.has_response_head
            && find_field(&stream.get_headers(HeaderType::Response), ":status")
                .is_some_and(|status| status.starts_with(b"3"))
        {
            return REDIRECTED_COPY.set(Some(std::mem::take(&mut self.copy)));
        }
        self.copy.cancel();
        if let Some(id) =
            self.copy.outcome().and_then(|outcome| self.config.get_counter_id(outcome))
        {
            stream.increment_counter(id);
        }
    }
}
