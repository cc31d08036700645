//! Answers one HTTP call: from a stub, from the worker, or with a refusal.

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http::header::{HOST, UPGRADE};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use shadowtee_capture::{
    BAGGAGE_HEADER, CallContext, Failure, Headers, Outcome, PartialResponse, Request, Response,
    Scheme,
};
use shadowtee_codec::route::match_template;
use shadowtee_config::{Origin, Stub};

use super::connection::Connection;
use super::response::{ResponseBody, build_refusal, convert_response};
use super::worker_link::{BytePermit, WorkerLink};
use crate::RefusalReason;
use crate::protocol::{Reply, ServerMessage, WireContext};

const MAX_REQUEST_BODY_BYTES: usize = 64 << 20;
/// A recorded timeout stalls this much longer than in production, so that the client's own timeout
/// expires first.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(1);
/// How long a client has the head of a partial response before its body fails.
const HEAD_DELAY: Duration = Duration::from_millis(20);
/// An RPC client that leaves its request open for this long is waiting for a streamed response.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct CompiledStub {
    method: Option<String>,
    origin: Origin,
    template: String,
    response: Response,
}

impl CompiledStub {
    pub(super) fn compile(stub: &Stub) -> Option<Self> {
        let (origin, template) = Origin::split_url(&stub.url)?;
        let response = Response {
            status: stub.status,
            headers: stub.headers.iter().collect(),
            body: stub.body.clone().into(),
            trailers: Headers::default(),
        };
        let template = if template.is_empty() { "/" } else { template }.into();
        Some(Self { method: stub.method.clone(), origin, template, response })
    }

    fn matches(&self, origin: Option<&Origin>, request: &Request) -> bool {
        origin == Some(&self.origin)
            && self
                .method
                .as_ref()
                .is_none_or(|method| method.eq_ignore_ascii_case(&request.method))
            && match_template(&self.template, request.path()).is_some()
    }
}

/// An error closes the connection or resets the stream.
pub(super) async fn handle_call(
    connection: &Connection,
    scheme: Scheme,
    request: http::Request<Incoming>,
) -> io::Result<http::Response<ResponseBody>> {
    let (head, body) = request.into_parts();
    let (server, is_head) = (&connection.server, head.method == http::Method::HEAD);
    let (mut request, context) = convert_head(&head, scheme, connection);
    let origin = Origin::from_authority(request.scheme, &request.authority);
    let content_type = request.headers.get("content-type").unwrap_or_default();
    let is_grpc = content_type.starts_with(b"application/grpc");
    let can_stream = is_grpc || content_type.starts_with(b"application/connect+");
    let body = read_body(body, can_stream, &server.worker).await?;

    // A proxy's client names the destination in the request. Any other client dialed it.
    let endpoint = match &origin {
        Some(origin) if connection.is_proxy => &origin.endpoint,
        _ => &connection.dialed,
    };
    let is_declared =
        connection.is_origin || connection.is_proxy && server.destinations.is_origin(endpoint);
    let is_websocket = head
        .headers
        .get(UPGRADE)
        .is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"websocket"));
    let refusal_reason = match &body {
        _ if !is_declared => Some(RefusalReason::UndeclaredDestination),
        _ if is_websocket => Some(RefusalReason::UnsupportedProtocol),
        body => body.as_ref().err().copied(),
    };
    let (body, body_permit) = body.unwrap_or_default();
    request.body = body;

    if let Some(reason) = refusal_reason {
        let (destination, call) = (endpoint.to_string(), Some((request, context)));
        server
            .worker
            .report(ServerMessage::Refused { destination, reason, call }, body_permit)
            .await;
        return Ok(build_refusal(reason, endpoint, is_grpc));
    }
    if let Some(stub) = server.stubs.iter().find(|stub| stub.matches(origin.as_ref(), &request)) {
        server.worker.report(ServerMessage::Stubbed { request, context }, body_permit).await;
        return convert_response(stub.response.clone(), is_head, None);
    }
    match server.worker.forward_call(request, context, body_permit).await {
        Reply::Refused(reason) => Ok(build_refusal(reason, endpoint, is_grpc)),
        Reply::Recorded { outcome: Outcome::Response(response), .. } => {
            convert_response(response, is_head, None)
        }
        Reply::Recorded { recording_id, outcome: Outcome::Partial(partial), .. } => {
            let PartialResponse { response, failure, body_duration } = *partial;
            let worker = server.worker.clone();
            let stall = async move {
                // The client gets to see the head, and to close the call if it needs no more.
                tokio::time::sleep(HEAD_DELAY).await;
                if failure == Failure::Timeout {
                    worker.report(ServerMessage::BodyAwaited { recording_id, context }, None).await;
                    tokio::time::sleep(body_duration.saturating_add(TIMEOUT_MARGIN)).await;
                }
            };
            convert_response(response, is_head, Some(Box::pin(stall)))
        }
        Reply::Recorded { outcome: Outcome::Failure(failure), latency, .. } => {
            if failure == Failure::Timeout {
                tokio::time::sleep(latency.saturating_add(TIMEOUT_MARGIN)).await;
            }
            Err(io::ErrorKind::ConnectionReset.into())
        }
    }
}

fn convert_head(
    head: &http::request::Parts,
    connection_scheme: Scheme,
    connection: &Connection,
) -> (Request, WireContext) {
    let mut context = None;
    let mut headers = Headers::with_capacity(512);
    for (name, value) in &head.headers {
        match name.as_str() {
            "host" | "proxy-authorization" | "proxy-connection" => {}
            BAGGAGE_HEADER => {
                context = context.or(CallContext::from_baggage(value.as_bytes()));
                let other_members = CallContext::strip_from_baggage(value.as_bytes());
                if !other_members.is_empty() {
                    headers.push(BAGGAGE_HEADER, &other_members);
                }
            }
            name => headers.push(name, value.as_bytes()),
        }
    }
    let host_header = head.headers.get(HOST).and_then(|value| value.to_str().ok());
    let authority = head.uri.authority().map(|authority| authority.as_str()).or(host_header);
    let request = Request {
        method: head.method.as_str().into(),
        scheme: match head.uri.scheme_str() {
            Some("https") => Scheme::Https,
            Some("http") => Scheme::Http,
            _ => connection_scheme,
        },
        authority: authority.map_or_else(|| connection.dialed.to_string(), String::from),
        target: head.uri.path_and_query().map_or("/", |target| target.as_str()).into(),
        headers,
        body: Bytes::new(),
    };
    (request, context.map(|context| (context.parent, context.slot)))
}

/// Refuses a body that is too large after discarding it, so that the client gets to read the refusal.
async fn read_body(
    mut body: Incoming,
    can_stream: bool,
    worker: &WorkerLink,
) -> io::Result<Result<(Bytes, Option<BytePermit>), RefusalReason>> {
    let mut received = Some((BytesMut::new(), None::<BytePermit>));
    loop {
        let frame = match can_stream {
            true => tokio::time::timeout(STREAM_IDLE_TIMEOUT, body.frame()).await,
            false => Ok(body.frame().await),
        };
        let Ok(frame) = frame else { return Ok(Err(RefusalReason::UnsupportedProtocol)) };
        let Some(frame) = frame else { break };
        let Ok(data) = frame.map_err(io::Error::other)?.into_data() else { continue };
        received = received.and_then(|(mut bytes, previous_permit)| {
            let mut permit = worker.try_reserve_body_bytes(data.len())?;
            previous_permit.into_iter().for_each(|previous_permit| permit.merge(previous_permit));
            bytes.extend_from_slice(&data);
            (bytes.len() <= MAX_REQUEST_BODY_BYTES).then_some((bytes, Some(permit)))
        });
    }
    Ok(received.map(|(bytes, permit)| (bytes.freeze(), permit)).ok_or(RefusalReason::BodyTooLarge))
}
