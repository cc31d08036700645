//! Serves a client's connection, one request at a time.

use std::rc::Rc;
use std::time::Duration;

use http::{Method, StatusCode};
use tokio::time::{sleep, timeout};

use super::head::Parsed;
use super::writer::ResponseContext;
use super::{Connection, Reader, Writer};
use crate::error::{ExchangeError, Refusal};
use crate::exchange::{Completion, forward_request};
use crate::message::{BodySink, BodySize, Fields, Request, RequestSink, Response, ResponseSink};
use crate::socket::Socket;
use crate::worker::Client;
use crate::{http2, tunnel};

/// The limit on receiving a head, from its first byte.
const HEAD_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a closing connection waits for its client to send or to take a byte.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a client may go on with its upload after an early response, as in nginx.
const MAX_LINGER_DURATION: Duration = Duration::from_secs(30);
const HTTP2_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n";

enum Next {
    Request(Parsed<Request>),
    Http2,
    Close,
}

/// Serves HTTP/1, or hands over to HTTP/2 if the connection starts with its preface.
pub(crate) async fn serve_connection(client: Rc<Client>, socket: Socket) {
    let mut connection = Connection::new(socket);
    let mut is_first = true;
    let error = loop {
        connection.writer.start_exchange(ResponseContext::default());
        let parsed = match read_request(&client, &mut connection.reader, is_first).await {
            Ok(Next::Request(parsed)) => parsed,
            Ok(Next::Http2) => {
                let socket = connection.reader.into_socket();
                return Box::pin(http2::serve_connection(client, socket)).await;
            }
            Ok(Next::Close) => {
                return drop(timeout(LINGER_TIMEOUT, connection.writer.half_close()).await);
            }
            Err(refusal) => break Some(refusal.into()),
        };
        let is_reused = !std::mem::take(&mut is_first);
        let Parsed { message: request, is_http10, is_keep_alive, .. } = parsed;
        let is_head = request.method == Method::HEAD;
        let is_gateway = client.worker.settings.is_gateway();
        connection.writer.start_exchange(ResponseContext {
            is_http10,
            is_head,
            // HTTP/1.0 has no interim response for `acknowledge_failed_call`.
            is_keep_alive: is_keep_alive && (is_gateway || !is_http10),
            accepts_trailers: request.accepts_trailers && !is_http10,
        });
        if request.method == Method::CONNECT {
            return Box::pin(tunnel::serve_connect(client, connection, request)).await;
        }
        let is_idempotent = request.method.is_idempotent();
        let Connection { reader, writer, .. } = &mut connection;
        match forward_request(&client, request, reader, writer).await {
            Ok(Completion::Ended) if reader.is_reusable() && writer.is_keep_alive() => {}
            Ok(Completion::Ended) => break None,
            Ok(Completion::Switched(upstream)) => {
                return Box::pin(tunnel::relay_bytes(&client, connection, *upstream)).await;
            }
            Err(error) => {
                if is_reused && !is_gateway && !is_repeatable(&error, is_idempotent) {
                    acknowledge_failed_call(writer).await;
                }
                break Some(error);
            }
        }
        connection.shrink_buffers();
    };
    Box::pin(connection.close(&client, error)).await;
}

/// Whether a caller may repeat a call that failed with `error`: the provider has not processed it, or
/// the caller would have repeated it harmlessly on a connection of its own.
fn is_repeatable(error: &ExchangeError, is_idempotent: bool) -> bool {
    match error {
        ExchangeError::Refused(_) | ExchangeError::Client(_) | ExchangeError::Connect(_) => true,
        ExchangeError::Closed(_) => is_idempotent,
        ExchangeError::Upstream(_) | ExchangeError::Timeout => false,
    }
}

/// A client such as libcurl repeats a request if a reused connection closes without a byte. This sends
/// `100 Continue`, which shows that the connection was not stale.
async fn acknowledge_failed_call(writer: &mut Writer) {
    let interim = Response::new(StatusCode::CONTINUE, Fields::default(), BodySize::Empty);
    if !writer.has_responded() && writer.push_response(&interim, false).is_ok() {
        let _ = timeout(LINGER_TIMEOUT, writer.flush()).await;
    }
}

async fn read_request(
    client: &Client,
    reader: &mut Reader,
    is_first: bool,
) -> Result<Next, Refusal> {
    if reader.input().is_empty() {
        let has_input = tokio::select! {
            biased;
            result = reader.receive() => result.unwrap_or(false),
            () = client.worker.wait_for_idle_close() => false,
        };
        if !has_input {
            return Ok(Next::Close);
        }
    }
    let read_head = async {
        loop {
            let input = reader.input();
            if is_first && input.starts_with(HTTP2_PREFACE) {
                return Ok(Next::Http2);
            }
            if !(is_first && HTTP2_PREFACE.starts_with(input))
                && let Some(parsed) = reader.take_request()?
            {
                return Ok(Next::Request(parsed));
            }
            if !reader.receive().await.unwrap_or(false) {
                return Ok(Next::Close);
            }
        }
    };
    tokio::select! {
        biased;
        result = read_head => result,
        () = async { sleep(HEAD_TIMEOUT).await } => {
            Err(Refusal::new(StatusCode::REQUEST_TIMEOUT, "the head did not arrive within 30 s"))
        }
    }
}

impl Connection {
    /// Closes a client's connection, after answering `error` if no response has started.
    pub async fn close(mut self, client: &Client, error: Option<ExchangeError>) {
        let is_gateway = client.worker.settings.is_gateway();
        let refusal = error.as_ref().and_then(|error| error.to_refusal(is_gateway));
        if error.is_some() && self.writer.has_responded() {
            if matches!(error, Some(ExchangeError::Upstream(_))) {
                // The head may still be buffered, and a client may repeat its request if a reused
                // connection closes without a byte.
                let _ = timeout(LINGER_TIMEOUT, self.writer.flush()).await;
            }
            return self.writer.abort();
        }
        if let Some(refusal) = refusal {
            let _ = timeout(LINGER_TIMEOUT, self.writer.refuse(refusal)).await;
        }
        self.reader.into_socket().close_lingering(LINGER_TIMEOUT, MAX_LINGER_DURATION).await;
    }
}
