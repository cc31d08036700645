//! Masks whole captures, and builds the only records that the log accepts.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shadowtee_capture::{
    Capture, CaptureKind, DropReason, Exchange, Fingerprint, FormatError, Headers, Outcome,
    PartialResponse, PayloadEncoder, RawCapture, RawOrigin, Record, RecordHeader, Request,
    Response, SessionHash, SessionId, Slot, Timestamp, Turn,
};
use shadowtee_grpc::{Call, has_error_after_headers};

use crate::budget::{CaptureLimits, run_with_limits};
use crate::cache::Caches;
use crate::error::Result;
use crate::fields::FieldLog;
use crate::format::body::find_complete_prefix;
use crate::format::coding::decode_content;
use crate::format::header::Message;
use crate::format::rpc::restore_method_name;
use crate::policy::{Route, Version, get_template};
use crate::token::Tokenizer;
use crate::walker::Walker;
use crate::{
    ColumnMasker, ColumnType, Direction, EnvironmentSecrets, Key, MaskError, Policy, REDACTED_TEXT,
    UnclassifiedField,
};

/// An append and a read carry at least one whole record, in a message of at most 64 MiB.
const MAX_RECORD_BYTES: usize = 48 << 20;
const STANDARD_METHODS: &[&str] =
    &["GET", "POST", "PUT", "PATCH", "DELETE", "HEAD", "OPTIONS", "CONNECT", "TRACE", "QUERY"];

/// A record that has passed the masker. Only this crate can construct one.
#[derive(Clone, Debug)]
pub struct MaskedCapture {
    record: Record,
    fingerprint: Fingerprint,
    is_route_declared: bool,
}

impl MaskedCapture {
    /// The encoded record.
    pub fn record(&self) -> &Record {
        &self.record
    }

    /// Replaces the header, which has no captured value. A load generator reuses payloads with it.
    pub fn set_header(&mut self, header: RecordHeader) {
        self.record.header = header;
    }

    /// Unwraps the encoded record.
    pub fn into_record(self) -> Record {
        self.record
    }

    /// The fingerprint of the masker that built the record.
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// Whether the policy declares the route. False only for an outbound call.
    pub fn is_route_declared(&self) -> bool {
        self.is_route_declared
    }
}

/// Masks with one key and policy. Use one per thread; cloning is cheap.
pub struct Masker {
    pub(crate) tokenizer: Tokenizer,
    pub(crate) policy: Policy,
    fingerprint: Fingerprint,
    pub(crate) log: FieldLog,
    pub(crate) caches: Caches,
    /// Created by the first call of [`Masker::mask_capture`].
    encoder: Option<PayloadEncoder>,
    /// The named database whose columns it masks.
    database_name: Option<String>,
    pub(crate) text_filter: Option<crate::TextFilter>,
    secrets: Arc<EnvironmentSecrets>,
}

impl Clone for Masker {
    /// The clone starts with no unclassified fields.
    fn clone(&self) -> Self {
        let (tokenizer, policy) = (self.tokenizer.clone(), self.policy.clone());
        Self {
            tokenizer,
            policy,
            fingerprint: self.fingerprint,
            database_name: self.database_name.clone(),
            text_filter: self.text_filter.clone(),
            secrets: self.secrets.clone(),
            log: FieldLog::default(),
            caches: Caches::default(),
            encoder: None,
        }
    }
}

impl Masker {
    /// Derives the ciphers from `key`.
    pub fn new(key: &Key, policy: &Policy) -> Self {
        let version = policy.get_algorithm_version();
        let tokenizer = Tokenizer::new(key, version);
        // The alphabets of non-ASCII tokens come from the standard library's Unicode tables.
        let (major, minor, _) = char::UNICODE_VERSION;
        let rules = policy.describe_rules().join("\n");
        let mut description = format!("fingerprint {} {major}.{minor}\n{rules}", version as u32);
        if version >= Version::V5 && policy.0.has_operation_routes {
            description += "\noperation routes";
        }
        let fingerprint = Fingerprint(tokenizer.compute_hash(description.as_bytes()));
        Self {
            tokenizer,
            policy: policy.clone(),
            fingerprint,
            database_name: None,
            text_filter: None,
            secrets: Arc::default(),
            log: FieldLog::default(),
            caches: Caches::default(),
            encoder: None,
        }
    }

    /// The policy.
    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    /// A digest of the key, the policy's rules and the algorithm's version.
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// Derives the stored identifier of a session.
    pub fn derive_session_id(&self, session: SessionHash) -> SessionId {
        let mut input = *b"session 0123456789abcdef";
        input[8..].copy_from_slice(&session.0.to_le_bytes());
        SessionId(self.tokenizer.compute_hash(&input))
    }

    /// Masks and encodes `capture`. `timestamp` is its `responded_at` in cluster time. An inbound
    /// request on an undeclared route is an error.
    pub fn mask_capture(
        &mut self,
        capture: &RawCapture,
        timestamp: Timestamp,
    ) -> std::result::Result<MaskedCapture, MaskError> {
        self.mask_capture_with_limits(capture, timestamp, None, CaptureLimits::FULL)
    }

    /// Like [`Masker::mask_capture`], with other `limits`. A result does not depend on them.
    /// `previous_session` is that of the cookie which the response replaced.
    pub fn mask_capture_with_limits(
        &mut self,
        capture: &RawCapture,
        timestamp: Timestamp,
        previous_session: Option<SessionHash>,
        limits: CaptureLimits,
    ) -> std::result::Result<MaskedCapture, MaskError> {
        let (slot, kind) = match capture.origin {
            RawOrigin::Inbound { session, call_slot } => (
                session.slot(),
                CaptureKind::Inbound { session: self.derive_session_id(session), call_slot },
            ),
            RawOrigin::Call(context) => {
                (context.slot, CaptureKind::Call { parent: context.parent })
            }
            RawOrigin::ContextFreeCall => (Slot::default(), CaptureKind::ContextFreeCall),
            RawOrigin::UncorrelatedCall => (Slot::default(), CaptureKind::UncorrelatedCall),
        };
        let is_inbound = matches!(kind, CaptureKind::Inbound { .. });
        let direction = if is_inbound { Direction::Inbound } else { Direction::Outbound };
        let route = self.policy.find_route(direction, &capture.exchange.request);
        let mut template = get_template(route, &capture.exchange.request);
        self.log.route = format_route_name(&capture.exchange.request, &template);
        if capture.is_oversized {
            let (reason, route) = (DropReason::BodyTooLarge, self.log.route.clone());
            let detail = "a body exceeds capture.max_body_bytes".into();
            return Err(MaskError { reason, route, detail });
        }
        if is_inbound && route.is_none() {
            let detail = "the policy has no [inbound] section that matches the request".into();
            return Err(MaskError {
                reason: DropReason::UndeclaredRoute,
                route: self.log.route.clone(),
                detail,
            });
        }
        let mut walker = Walker::new(&self.tokenizer, &self.policy, Some(&mut self.log))
            .with_caches(&mut self.caches);
        let exchange = walker.mask_exchange(direction, route, &capture.exchange, limits);
        if is_inbound && self.policy.0.has_operation_routes {
            let name = walker.operation_name.filter(|name| !name.is_empty());
            template.extend(name.map(|name| format!("#{name}")));
        }
        let is_route_declared = route.is_some();
        let record = exchange.and_then(|mut exchange| {
            if let Some(interval) = &capture.body_interval
                && let Some(response) = exchange.outcome.received_response_mut()
            {
                response.set_body_interval(interval);
                capture.body_pause.into_iter().for_each(|pause| response.set_body_pause(pause));
            }
            if let Some(response) = exchange.outcome.received_response_mut() {
                add_rpc_framing(&self.policy, capture, is_inbound, response);
                add_input_coding(capture, is_inbound, response);
            }
            if let Some((session, response)) =
                previous_session.zip(exchange.outcome.received_response_mut())
            {
                response.set_previous_session(session.slot(), self.derive_session_id(session));
            }
            let slot = match kind {
                CaptureKind::ContextFreeCall => compute_route_slot(&template, &exchange),
                _ => slot,
            };
            let header = RecordHeader { timestamp, clock_error_us: 0, id: capture.id, slot, kind };
            let latency =
                Duration::from_nanos(capture.responded_at.0.saturating_sub(capture.started_at.0));
            self.encode_capture(&Capture { header, route: template, latency, exchange })
        });
        let record =
            record.map_err(|error| MaskError { route: self.log.route.clone(), ..*error })?;
        Ok(MaskedCapture { record, fingerprint: self.fingerprint, is_route_declared })
    }

    /// Compresses later records with `dictionary`. A clone starts without one.
    pub fn set_dictionary(&mut self, dictionary: &[u8]) -> std::result::Result<(), FormatError> {
        let mut encoder = PayloadEncoder::new()?;
        encoder.set_dictionary(dictionary)?;
        self.encoder = Some(encoder);
        Ok(())
    }

    fn encode_capture(&mut self, capture: &Capture) -> Result<Record> {
        let to_error = |error| MaskError::over_limit(format!("{error}"));
        let encoder = match &mut self.encoder {
            Some(encoder) => encoder,
            empty => empty.insert(PayloadEncoder::new().map_err(to_error)?),
        };
        let record = encoder.encode(capture).map_err(to_error)?;
        if record.payload.len() > MAX_RECORD_BYTES {
            let detail = format!("the compressed record exceeds {MAX_RECORD_BYTES} bytes");
            return Err(MaskError::over_limit(detail));
        }
        Ok(record)
    }

    /// Masks `exchange` as [`Masker::mask_capture`] would, on a declared route or not.
    pub fn mask_exchange(
        &mut self,
        direction: Direction,
        exchange: &Exchange,
    ) -> std::result::Result<Exchange, MaskError> {
        let route = self.policy.find_route(direction, &exchange.request);
        self.log.route =
            format_route_name(&exchange.request, &get_template(route, &exchange.request));
        Walker::new(&self.tokenizer, &self.policy, Some(&mut self.log))
            .with_caches(&mut self.caches)
            .mask_exchange(direction, route, exchange, CaptureLimits::FULL)
            .map_err(|error| MaskError { route: self.log.route.clone(), ..*error })
    }

    /// `METHOD template` of the exchange that was masked last.
    pub fn get_last_route(&self) -> &str {
        &self.log.route
    }

    /// The unclassified fields seen so far, at most 1,024. Counts are cumulative.
    pub fn get_unclassified_fields(&self) -> Vec<UnclassifiedField> {
        self.log.list_unclassified()
    }

    /// Adds the unclassified fields that `other` has seen, if it has the same fingerprint.
    pub fn merge_unclassified_fields(&mut self, other: &Self) {
        if other.fingerprint == self.fingerprint {
            self.log.merge_unclassified(&other.log);
        }
    }

    /// Returns the token of one word or of a whole value, as the action `tokenize` does for a
    /// field. Text past the nesting limit becomes [`REDACTED_TEXT`].
    pub fn tokenize_text(&self, text: &str) -> String {
        let empty = &self.policy.0.empty;
        let output = self.write_string(|walker, output| {
            walker.write_value(crate::policy::Cursor::new(empty, empty), text, output)
        });
        self.apply_text_filter(text, output, false)
    }

    /// Tokenizes only what the detectors find, as the action `keep` does. Use it on the
    /// candidate's output and logs.
    pub fn scrub_text(&self, text: &str) -> String {
        let output = self.write_string(|walker, output| walker.write_text(text, true, output));
        self.apply_text_filter(text, output, true)
    }

    /// Like [`Masker::scrub_text`], but leaves the tokens that occur in `masked_texts`, which must be
    /// parts of saved captures, and the tokens of cards. It also hides the masker's secrets.
    pub fn scrub_new_text(&self, text: &str, masked_texts: &[&[u8]]) -> String {
        let text = &self.secrets.hide_values(text, masked_texts);
        self.write_string(|walker, output| {
            walker.masked_texts = masked_texts;
            walker.write_text(text, true, output)
        })
    }

    /// Sets the `secrets` that [`Masker::scrub_new_text`] hides.
    pub fn with_secrets(self, secrets: EnvironmentSecrets) -> Self {
        Self { secrets: secrets.into(), ..self }
    }

    /// Returns `HOST[:PORT]` as a capture has it.
    pub(crate) fn mask_authority(&self, authority: &str) -> String {
        self.write_string(|walker, output| walker.write_authority(authority, output))
    }

    fn write_string<'a>(
        &'a self,
        write: impl FnOnce(&mut Walker<'a>, &mut String) -> Result<()>,
    ) -> String {
        let mut output = String::new();
        let result = write(&mut Walker::new(&self.tokenizer, &self.policy, None), &mut output);
        result.map_or_else(|_| REDACTED_TEXT.into(), |()| output)
    }

    /// Returns a masker for the tables of `[database.postgresql.NAME]`, which have their own sections.
    pub fn for_database(&self, name: &str) -> Self {
        Self { database_name: Some(name.into()), ..self.clone() }
    }

    /// Returns the schema and the name of the table whose rules apply to `column`. That is `table`, unless only
    /// the section of one of its `ancestors` by `INHERITS`, which are in order of distance, has a rule for it.
    pub fn find_rule_table<'n>(
        &self,
        table: (&'n str, &'n str),
        ancestors: impl Iterator<Item = (&'n str, &'n str)>,
        column: &str,
    ) -> (&'n str, &'n str) {
        let has_rule = |(schema, name): (&str, &str), keys: &[&str]| {
            let qualified = self.database_name.as_ref().map(|it| crate::qualify_schema(it, schema));
            let name = crate::format_table_name(qualified.as_deref().unwrap_or(schema), name);
            let rules = self.policy.0.tables.get(&name).into_iter().flat_map(|set| &set.rules);
            let mut patterns = rules.flat_map(|rule| &rule.patterns);
            patterns.any(|pattern| keys.contains(&pattern[0].as_key()))
        };
        let mut tables = [table].into_iter().chain(ancestors);
        // An ancestor's `*` is not inherited, since that table may lack the column.
        (tables.find(|&it| has_rule(it, &[column, "*"])))
            .filter(|&it| self.tokenizer.version >= Version::V7 && has_rule(it, &[column]))
            .unwrap_or(table)
    }

    /// Returns the masker of one column. For a partition, pass the name of its root table.
    pub fn create_column_masker(
        &self,
        schema: &str,
        table: &str,
        column: &str,
        column_type: ColumnType,
    ) -> ColumnMasker {
        let qualified = self.database_name.as_ref().map(|name| crate::qualify_schema(name, schema));
        ColumnMasker::new(
            self.clone(),
            qualified.as_deref().unwrap_or(schema),
            table,
            column,
            column_type,
        )
    }
}

fn format_route_name(request: &Request, template: &str) -> String {
    let method = STANDARD_METHODS.iter().find(|method| **method == request.method);
    [method.unwrap_or(&"*"), " ", template].concat()
}

impl<'a> Walker<'a> {
    fn mask_exchange(
        &mut self,
        direction: Direction,
        route: Option<&'a Route>,
        exchange: &'a Exchange,
        limits: CaptureLimits,
    ) -> Result<Exchange> {
        self.max_nested_bytes = limits.max_nested_bytes;
        run_with_limits(limits, || {
            let result = self.mask_messages(direction, route, exchange);
            // A `redact` rule recovers from an error, and must not depend on `limits`.
            result.and_then(|masked| self.check_nested_bytes().map(|()| masked))
        })
    }

    fn mask_messages(
        &mut self,
        direction: Direction,
        route: Option<&'a Route>,
        exchange: &'a Exchange,
    ) -> Result<Exchange> {
        let request = &exchange.request;
        self.base = (direction, &request.authority);
        self.path.reserve(128);
        let (mut method, mut authority) = (String::new(), String::new());
        let mut target = String::with_capacity(request.target.len());
        self.write_text(&request.method, true, &mut method)?;
        self.write_authority(&request.authority, &mut authority)?;
        let call = self.policy.detect_call(request);
        self.query_call = call.clone().filter(|_| request.method == "GET");
        self.write_target(route, &request.target, &mut target)?;
        self.query_call = None;
        if call.as_ref().is_some_and(Call::is_declared) {
            restore_method_name(request, &mut target);
        }
        let root = self.policy.create_cursor(route);
        let message = Message {
            root,
            request,
            masked_target: &target,
            body: None,
            original_bodies: [&[]; 2],
            is_rpc: false,
        };
        let decoded = call.as_ref().map(|call| call.decode_request(request, false));
        let masked =
            decoded.map_or(Ok(None), |it| self.mask_rpc_message(message, "request", it))?;
        let (headers, body) = match masked {
            Some(Response { headers, body, .. }) => (headers, body),
            None => {
                self.mask_message(message, "request", &request.headers, &request.body, false)?
            }
        };
        let outcome = match &exchange.outcome {
            Outcome::Failure(failure) => Outcome::Failure(*failure),
            Outcome::Response(response) => {
                Outcome::Response(self.mask_response(message, call.as_ref(), response, false)?)
            }
            Outcome::Partial(partial) => {
                let response =
                    self.mask_response(message, call.as_ref(), &partial.response, true)?;
                Outcome::Partial(Box::new(PartialResponse { response, ..**partial }))
            }
        };
        let request = Request { method, scheme: request.scheme, authority, target, headers, body };
        Ok(Exchange { request, outcome })
    }

    fn mask_response(
        &mut self,
        message: Message<'a, '_>,
        call: Option<&Call>,
        response: &Response,
        is_truncated: bool,
    ) -> Result<Response> {
        if let Some(decoded) = call.map(|call| call.decode_response(response, is_truncated))
            && let Some(masked) = self.mask_rpc_message(message, "response", decoded)?
        {
            return Ok(masked);
        }
        let (headers, body) = self.mask_message(
            message,
            "response",
            &response.headers,
            &response.body,
            is_truncated,
        )?;
        let trailers = match response.trailers.as_bytes() {
            [] => Headers::default(),
            _ => self.mask_headers(message, &response.trailers)?,
        };
        Ok(Response { status: response.status, headers, body, trailers })
    }

    fn mask_message(
        &mut self,
        message: Message<'a, '_>,
        root_name: &str,
        headers: &Headers,
        body: &[u8],
        is_truncated: bool,
    ) -> Result<(Headers, Bytes)> {
        if body.is_empty() {
            return Ok((self.mask_headers(message, headers)?, Bytes::new()));
        }
        let (mut content_type, mut codings) = (Cow::Borrowed(""), String::new());
        for (name, value) in headers.iter() {
            match name {
                "content-type" if content_type.is_empty() => {
                    content_type = String::from_utf8_lossy(value)
                }
                "content-encoding" => codings.extend([",", &String::from_utf8_lossy(value)]),
                _ => {}
            }
        }
        let mut content = decode_content(body, &codings);
        if is_truncated {
            let decoded = content.unwrap_or_default();
            content = match find_complete_prefix(&decoded, &content_type) {
                [] => return Ok((self.mask_headers(message, headers)?, Bytes::new())),
                prefix => Ok(prefix.to_vec().into()),
            };
        }
        let cursor = self.enter_root(message.root, root_name);
        let add_context = |error: Box<MaskError>| error.add_body_name(root_name);
        let content = content.map_err(add_context)?;
        let masked = self.mask_body(cursor, &content, &content_type).map_err(add_context)?;
        let message = Message { body: Some(&masked), original_bodies: [body, &content], ..message };
        Ok((self.mask_headers(message, headers)?, masked.bytes))
    }
}

/// Stores in the `masked` response whether the service received the body of `capture` with gzip, which masking removes.
fn add_input_coding(capture: &RawCapture, is_inbound: bool, masked: &mut Response) {
    let exchange = &capture.exchange;
    let headers = match is_inbound {
        true => Some(&exchange.request.headers),
        false => exchange.outcome.response().map(|response| &response.headers),
    };
    let coding = headers.and_then(|headers| headers.get("content-encoding"));
    if coding.is_some_and(|coding| coding.eq_ignore_ascii_case(b"gzip")) {
        masked.set_gzip_input();
    }
}

/// Stores in the `masked` response what a replay needs of the wire form of `capture`, if that is a gRPC call.
fn add_rpc_framing(policy: &Policy, capture: &RawCapture, is_inbound: bool, masked: &mut Response) {
    let RawCapture { exchange, turns, .. } = capture;
    if !is_inbound && exchange.outcome.response().is_some_and(has_error_after_headers) {
        masked.set_separate_status();
    }
    if !turns.is_empty()
        && let Some(call) = policy.detect_call(&exchange.request)
    {
        // That a provider's message followed the end of the request does not show that it had to.
        let is_used = |turn: &&Turn| is_inbound || turn.request_count < exchange.request.body.len();
        let turns = Vec::from_iter(turns.iter().filter(is_used).copied());
        masked.set_turns(&call.convert_turns(exchange, &turns));
    }
}

/// Returns the slot by which the log finds the context-free calls of one route. A 304 has another, so that the
/// response which it confirms is found too. Slot 0 has the calls that earlier releases saved.
fn compute_route_slot(template: &str, Exchange { request, outcome }: &Exchange) -> Slot {
    let is_not_modified = outcome.response().is_some_and(|response| response.status == 304);
    let route = [&request.method, &request.authority, template].join(" ");
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(route.as_bytes(), is_not_modified.into());
    Slot::from_hash(1 + hash % (u64::from(shadowtee_capture::SLOT_COUNT) - 1))
}
