//! Answers one HTTP call: from a stub, from the worker, or with a refusal.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use http::header::{HOST, UPGRADE};
use hyper::body::Incoming;
use shadowtee_capture::{
    BAGGAGE_HEADER, CallContext, Failure, Headers, Outcome, PartialResponse, Request,
    STALLED_STREAM_HEADER, Scheme, UNENDED_STREAM_HEADER,
};
use shadowtee_codec::{RpcFormat, RpcProtocol};
use shadowtee_config::{Endpoint, Origin};
use shadowtee_grpc::list_message_ends;

use super::connection::Connection;
use super::pacing::spread_body;
use super::request_body::BodyReader;
use super::response::{ResponseBody, build_refusal, convert_response};
use super::worker_link::WorkerLink;
use crate::RefusalReason;
use crate::protocol::{Reply, ServerMessage, WireContext};

/// A recorded timeout stalls this much longer than in production, so that the client's own timeout
/// expires first.
pub const TIMEOUT_MARGIN: Duration = Duration::from_secs(1);
/// How long a client has the head of a partial response before its body fails.
const HEAD_DELAY: Duration = Duration::from_millis(20);
/// After this long without data, the worker is asked whether an open request is a two-way stream.
const OPEN_CALL_DELAY: Duration = Duration::from_millis(10);
/// The same before the first message, which is what tells one recording from another.
const EMPTY_CALL_DELAY: Duration = Duration::from_millis(250);
/// An RPC client that leaves its request open for this long is waiting for a streamed response.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the future of the response, which hyper drops when the client closes. A server would
/// process the call all the same, so a task of its own reads and reports it. An error closes the
/// connection or resets the stream.
pub(super) fn start_call(
    connection: Arc<Connection>,
    scheme: Scheme,
    request: http::Request<Incoming>,
) -> impl Future<Output = io::Result<http::Response<ResponseBody>>> {
    let task = tokio::spawn(async move { handle_call(&connection, scheme, request).await });
    async move {
        match task.await?? {
            Answer::Response(response) => Ok(*response),
            Answer::Failure { stall } => {
                stall.await;
                Err(io::ErrorKind::ConnectionReset.into())
            }
        }
    }
}

enum Answer {
    Response(Box<http::Response<ResponseBody>>),
    Failure { stall: BoxFuture<'static, ()> },
}

impl From<http::Response<ResponseBody>> for Answer {
    fn from(response: http::Response<ResponseBody>) -> Self {
        Self::Response(Box::new(response))
    }
}

async fn handle_call(
    connection: &Connection,
    scheme: Scheme,
    request: http::Request<Incoming>,
) -> io::Result<Answer> {
    let (head, body) = request.into_parts();
    let (server, is_head) = (&connection.server, head.method == http::Method::HEAD);
    let (mut request, context) = convert_head(&head, scheme, connection);
    let origin = Origin::from_authority(request.scheme, &request.authority);
    let content_type = request.headers.get("content-type").unwrap_or_default();
    let protocol = RpcFormat::from_content_type(content_type).map(|format| format.protocol);
    let is_grpc = protocol.is_some_and(|protocol| protocol != RpcProtocol::ConnectStream);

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
    let stub = server.stubs.iter().find(|stub| stub.matches(origin.as_ref(), &request));

    let mut reader = BodyReader::new(body, server.worker.clone());
    let mut has_ended = reader.read_until_idle(protocol.map(|_| OPEN_CALL_DELAY)).await;
    if !has_ended && reader.is_empty() {
        has_ended = reader.read_until_idle(Some(EMPTY_CALL_DELAY)).await;
    }
    if !has_ended
        && !reader.is_aborted()
        && is_declared
        && stub.is_none()
        && let Some((body, permit)) = reader.copy_bytes()
    {
        let open_request = Request { body, ..request.clone() };
        match server.worker.forward_call(open_request, context, permit, true).await {
            Reply::Refused(RefusalReason::UnsupportedProtocol) => {}
            reply if reply.has_messages() => {
                let (parts, (sender, lengths)) = (plan_parts(&reply), mpsc::unbounded());
                let worker = server.worker.clone();
                let completion = async move {
                    release_parts(parts, sender, &mut reader, &mut request).await;
                    complete_stream(worker, reader, request, context).await;
                };
                let completion = tokio::spawn(completion).map(drop).boxed();
                let mut answer =
                    convert_reply(reply, connection, endpoint, context, is_head, is_grpc)?;
                if let Answer::Response(response) = &mut answer {
                    response.body_mut().frame_lengths = Some(lengths.boxed());
                    response.body_mut().pause = Some(completion);
                }
                return Ok(answer);
            }
            // The status would end the call, so it follows the client's remaining messages.
            _ => {
                read_two_way_stream(&mut reader, &mut request).await;
                has_ended = true;
            }
        }
    }
    has_ended = has_ended || reader.read_until_idle(Some(STREAM_IDLE_TIMEOUT)).await;
    // A stub answers a cancelled call too, so that it is no refusal.
    has_ended |= reader.is_aborted() && stub.is_some();
    let body = reader.into_bytes();
    let refusal_reason = match &body {
        _ if !is_declared => Some(RefusalReason::UndeclaredDestination),
        _ if is_websocket || !has_ended => Some(RefusalReason::UnsupportedProtocol),
        body => body.is_none().then_some(RefusalReason::BodyTooLarge),
    };
    let (body, body_permit) = body.unwrap_or_default();
    request.body = body;

    if let Some(reason) = refusal_reason {
        let (destination, call) = (endpoint.to_string(), Some((request, context)));
        server
            .worker
            .report(ServerMessage::Refused { destination, reason, call }, body_permit)
            .await;
        return Ok(build_refusal(reason, endpoint, is_grpc).into());
    }
    if let Some(stub) = stub {
        let response = stub.build_response(&request);
        let message = match &stub.telemetry_url {
            Some(url) => ServerMessage::TelemetrySent(url.clone()),
            None => ServerMessage::Stubbed { request, context },
        };
        server.worker.report(message, body_permit).await;
        return convert_response(response, is_head, None).map(Answer::from);
    }
    let reply = server.worker.forward_call(request, context, body_permit, false).await;
    convert_reply(reply, connection, endpoint, context, is_head, is_grpc)
}

/// Splits the recorded messages of a two-way stream at production's turns. Returns the length of each part but the
/// last, and how many messages the client must have sent before the next one.
fn plan_parts(reply: &Reply) -> Vec<(usize, usize)> {
    let Reply::Recorded { outcome, .. } = reply else { return Vec::new() };
    let Some(response) = outcome.received_response() else { return Vec::new() };
    let (ends, mut start) = (Vec::from_iter(list_message_ends(&response.body)), 0);
    let parts = response.get_turns().into_iter().filter_map(|turn| {
        let end = *ends.get(turn.response_count.checked_sub(1)?)?;
        (start < end && turn.response_count < ends.len()).then_some(())?;
        // Production's client may have sent ahead, which the answer to an earlier message did not need.
        let message_count = turn.request_count.min(turn.response_count) + 1;
        Some((end - std::mem::replace(&mut start, end), message_count))
    });
    parts.collect()
}

/// Sends the lengths of `parts` as they become due. Dropping `lengths` releases the rest of the body.
async fn release_parts(
    parts: Vec<(usize, usize)>,
    lengths: mpsc::UnboundedSender<usize>,
    reader: &mut BodyReader,
    request: &mut Request,
) {
    for (length, message_count) in parts {
        _ = lengths.unbounded_send(length);
        let has_messages = |body: &[u8]| list_message_ends(body).nth(message_count - 1).is_some();
        if !reader.read_until(Some(STREAM_IDLE_TIMEOUT), has_messages).await {
            if !reader.is_aborted() {
                request.headers.push(STALLED_STREAM_HEADER, b"true");
            }
            return;
        }
    }
}

/// Reads the rest of a two-way stream whose recorded messages are being sent, and then makes the whole
/// `request` a call of its own, which the worker compares.
async fn complete_stream(
    worker: Arc<WorkerLink>,
    mut reader: BodyReader,
    mut request: Request,
    context: WireContext,
) {
    read_two_way_stream(&mut reader, &mut request).await;
    let (body, body_permit) = reader.into_bytes().unwrap_or_default();
    worker.forward_call(Request { body, ..request }, context, body_permit, false).await;
}

/// A client that cancels has sent all that it will. One that is silent is either waiting for the status,
/// or has further messages, which the status prevents. So `request` is then marked.
async fn read_two_way_stream(reader: &mut BodyReader, request: &mut Request) {
    if !reader.read_until_idle(Some(STREAM_IDLE_TIMEOUT)).await && !reader.is_aborted() {
        request.headers.push(UNENDED_STREAM_HEADER, b"true");
    }
}

fn convert_reply(
    reply: Reply,
    connection: &Connection,
    endpoint: &Endpoint,
    context: WireContext,
    is_head: bool,
    is_grpc: bool,
) -> io::Result<Answer> {
    match reply {
        Reply::Refused(reason) => Ok(build_refusal(reason, endpoint, is_grpc).into()),
        Reply::Recorded { outcome: Outcome::Response(response), body_duration, .. } => {
            let pause = response.get_body_pause().filter(|pause| pause.duration <= body_duration);
            let mut response = convert_response(response, is_head, None)?;
            spread_body(&mut response, body_duration, pause);
            Ok(response.into())
        }
        Reply::Recorded { recording_id, outcome: Outcome::Partial(partial), .. } => {
            let PartialResponse { response, failure, body_duration } = *partial;
            let worker = connection.server.worker.clone();
            let stall = async move {
                // The client gets to see the head, and to close the call if it needs no more.
                tokio::time::sleep(HEAD_DELAY).await;
                if failure == Failure::Timeout {
                    worker.report(ServerMessage::BodyAwaited { recording_id, context }, None).await;
                    tokio::time::sleep(body_duration.saturating_add(TIMEOUT_MARGIN)).await;
                    worker
                        .report(ServerMessage::TimeoutUnexpired { recording_id, context }, None)
                        .await;
                }
            };
            convert_response(response, is_head, Some(Box::pin(stall))).map(Answer::from)
        }
        Reply::Recorded { recording_id, outcome: Outcome::Failure(failure), latency, .. } => {
            let worker = connection.server.worker.clone();
            let stall = async move {
                if failure == Failure::Timeout {
                    tokio::time::sleep(latency.saturating_add(TIMEOUT_MARGIN)).await;
                    worker
                        .report(ServerMessage::TimeoutUnexpired { recording_id, context }, None)
                        .await;
                }
            };
            Ok(Answer::Failure { stall: Box::pin(stall) })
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
