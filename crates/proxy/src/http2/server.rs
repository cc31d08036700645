//! Serves a client's connection, with one task per stream.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{Reason, RecvStream};
use http::Method;
use tokio::time::timeout;

use super::body::{Incoming, Outgoing, Receiver};
use super::convert::{from_response, to_request};
use super::{MAX_CLIENT_STREAM_COUNT, STREAM_WINDOW_BYTES};
use crate::exchange::forward_request;
use crate::message::{
    BodySink, BodySize, BodySource, Frame, MAX_HEAD_BYTES, Request, RequestSource, Response,
    ResponseSink,
};
use crate::socket::Socket;
use crate::watchdog::Watchdog;
use crate::worker::{Client, HANDSHAKE_TIMEOUT};

/// The longest expected time between two WINDOW_UPDATE frames of a client that is reading.
const LINGER_TIMEOUT: Duration = Duration::from_secs(10);

/// `h2` reports a client's reset on the sending side, so the request side needs it too.
struct Responder {
    head: SendResponse<Bytes>,
    body: Outgoing,
    is_head: bool,
}

struct RequestStream<'a> {
    body: Incoming,
    responder: &'a RefCell<Responder>,
}

struct ResponseStream<'a>(&'a RefCell<Responder>);

pub(crate) async fn serve_connection(client: Rc<Client>, mut socket: Socket) {
    serve_streams(&client, socket.clone()).await;
    // A client sends WINDOW_UPDATE for as long as it reads the end of a response.
    socket.close_lingering(LINGER_TIMEOUT, client.worker.settings.config.stream_timeout).await;
}

async fn serve_streams(client: &Rc<Client>, socket: Socket) {
    let handshake = h2::server::Builder::new()
        .initial_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(MAX_CLIENT_STREAM_COUNT * STREAM_WINDOW_BYTES)
        .max_concurrent_streams(MAX_CLIENT_STREAM_COUNT)
        .max_pending_accept_reset_streams(MAX_CLIENT_STREAM_COUNT as usize)
        .max_header_list_size(MAX_HEAD_BYTES as u32)
        .handshake::<_, Bytes>(socket);
    let Ok(Ok(mut connection)) = timeout(HANDSHAKE_TIMEOUT, handshake).await else { return };
    let idle_watchdog = Watchdog::new(client.worker.settings.config.idle_timeout);
    let mut closing = pin!(async {
        tokio::select! {
            () = client.worker.drain.cancelled() => {}
            () = idle_watchdog.wait_for_expiry() => {}
        }
    });
    let mut is_closing = false;
    loop {
        tokio::select! {
            biased;
            () = &mut closing, if !is_closing => {
                is_closing = true;
                connection.graceful_shutdown();
            }
            stream = connection.accept() => {
                let Some(Ok((request, head))) = stream else { return };
                idle_watchdog.record_activity();
                tokio::task::spawn_local(serve_stream(client.clone(), request, head));
            }
            // A client that is gone never acknowledges GOAWAY.
            () = async { tokio::time::sleep(HANDSHAKE_TIMEOUT).await }, if is_closing => {
                if !connection.has_streams() {
                    return;
                }
            }
        }
    }
}

async fn serve_stream(
    client: Rc<Client>,
    request: http::Request<RecvStream>,
    head: SendResponse<Bytes>,
) {
    let is_head = request.method() == Method::HEAD;
    let responder = RefCell::new(Responder { head, body: Outgoing::default(), is_head });
    let mut sink = ResponseStream(&responder);
    let (parts, stream) = request.into_parts();
    let request = to_request(parts, stream.is_end_stream());
    let is_grpc = request.as_ref().is_ok_and(Request::is_grpc);
    let result = match request {
        Ok(request) => {
            let receiver = Receiver::new(stream);
            let body = Incoming::new(receiver.clone(), request.body_size);
            let mut source = RequestStream { body, responder: &responder };
            tokio::select! {
                biased;
                result = forward_request(&client, request, &mut source, &mut sink) => result,
                never = receiver.coalesce_frames() => match never {},
            }
        }
        Err(refusal) => Err(refusal.into()),
    };
    let Err(error) = result else { return };
    // A gRPC client derives its status from the reason, and retries a 502 as `UNAVAILABLE`.
    if is_grpc && let Some(reason) = error.get_reset_reason() {
        return responder.borrow_mut().head.send_reset(reason);
    }
    match error.to_refusal(client.worker.settings.is_gateway()) {
        Some(refusal) if !sink.has_responded() => {
            let _ = timeout(HANDSHAKE_TIMEOUT, sink.refuse(refusal)).await;
        }
        _ => responder.borrow_mut().head.send_reset(Reason::INTERNAL_ERROR),
    }
}

impl Responder {
    fn poll_reset(&mut self, context: &mut Context<'_>) -> Poll<Result<Reason, h2::Error>> {
        match &mut self.body.stream {
            Some(stream) => stream.poll_reset(context),
            None => self.head.poll_reset(context),
        }
    }
}

impl BodySource for RequestStream<'_> {
    fn take_frame(&mut self) -> io::Result<Option<Frame<'_>>> {
        self.body.take_frame()
    }

    async fn fill(&mut self) -> io::Result<()> {
        self.body.fill().await
    }
}

impl RequestSource for RequestStream<'_> {
    async fn wait_for_close(&mut self) -> io::Result<()> {
        let _ = poll_fn(|context| self.responder.borrow_mut().poll_reset(context)).await;
        Err(io::ErrorKind::ConnectionReset.into())
    }
}

impl BodySink for ResponseStream<'_> {
    fn push_frame(&mut self, frame: Frame<'_>) {
        self.0.borrow_mut().body.push_frame(frame);
    }

    async fn flush(&mut self) -> io::Result<()> {
        poll_fn(|context| self.0.borrow_mut().body.poll_flush(context)).await
    }
}

impl ResponseSink for ResponseStream<'_> {
    fn push_response(&mut self, response: &Response, _: bool) -> io::Result<()> {
        let responder = &mut *self.0.borrow_mut();
        let head = from_response(response)?;
        if response.status.is_informational() {
            return responder.head.send_informational(head).map_err(io::Error::other);
        }
        let has_ended = responder.is_head || response.body_size == BodySize::Empty;
        let stream = responder.head.send_response(head, has_ended).map_err(io::Error::other)?;
        responder.body = Outgoing::new(stream, has_ended);
        Ok(())
    }

    fn has_responded(&self) -> bool {
        self.0.borrow().body.stream.is_some()
    }
}
