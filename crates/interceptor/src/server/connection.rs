//! Detects a connection's protocol, and unwraps TLS and `CONNECT` tunnels until it reaches HTTP, Kafka or SMTP.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use shadowtee_capture::Scheme;
use shadowtee_config::Endpoint;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;

use super::deferred_close::defer_close;
use super::response::ResponseBody;
use super::smtp::{GREETING, SessionEnd, SmtpSession};
use super::{Server, calls};
use crate::{RefusalReason, SmtpServer};

const TLS_HANDSHAKE_RECORD: u8 = 0x16;
/// How long a client of an undeclared destination may stay silent. The client of a protocol in which
/// the server speaks first, such as SMTP, would otherwise wait for ever.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(2);
/// A client that disconnects later than this after its handshake was idle, not verifying.
const VERIFICATION_WINDOW: Duration = Duration::from_secs(1);
const PEEK_BYTES: usize = 1024;
const MAX_HEADER_COUNT: usize = 1024;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// A TCP connection or a tunnel.
pub(super) struct Connection {
    pub(super) server: Arc<Server>,
    /// What the client connected to, or asked a proxy to connect to.
    pub(super) dialed: Endpoint,
    pub(super) is_origin: bool,
    pub(super) is_proxy: bool,
    has_request: AtomicBool,
}

pub(super) async fn serve_connection(server: Arc<Server>, stream: TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let address = stream.local_addr()?;
    let dialed = server.destinations.get_endpoint(address, &server.undeclared_names.lock());
    let is_proxy = server.destinations.is_proxy(&dialed);
    serve_stream(server, Box::new(stream), dialed, is_proxy).await;
    Ok(())
}

/// Boxed because a tunnel makes it recursive.
fn serve_stream(
    server: Arc<Server>,
    stream: Box<dyn Stream>,
    dialed: Endpoint,
    is_proxy: bool,
) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        let is_origin = server.destinations.is_origin(&dialed);
        let has_request = AtomicBool::new(false);
        let connection = Arc::new(Connection { server, dialed, is_origin, is_proxy, has_request });
        // Reads larger than the buffer bypass it.
        let result = connection.serve_protocol(BufReader::with_capacity(PEEK_BYTES, stream)).await;
        let reason = if connection.is_declared() {
            result.err()
        } else {
            let is_reported = connection.has_request.load(Ordering::Relaxed);
            (!is_reported).then_some(RefusalReason::UndeclaredDestination)
        };
        if let Some(reason) = reason {
            connection.server.worker.report_refusal(connection.dialed.to_string(), reason).await;
        }
    })
}

impl Connection {
    fn is_declared(&self) -> bool {
        self.is_origin
            || self.is_proxy
            || self.server.find_kafka_sink(&self.dialed).is_some()
            || self.server.destinations.find_smtp_server(&self.dialed).is_some()
    }

    async fn serve_protocol(
        self: &Arc<Self>,
        mut stream: BufReader<Box<dyn Stream>>,
    ) -> Result<(), RefusalReason> {
        if let Some(smtp_server) = self.server.destinations.find_smtp_server(&self.dialed) {
            return self.serve_smtp(stream, smtp_server).await;
        }
        let prefix = match self.is_declared() {
            true => Ok(stream.fill_buf().await),
            false => tokio::time::timeout(FIRST_BYTE_TIMEOUT, stream.fill_buf()).await,
        };
        match prefix {
            Ok(Ok([TLS_HANDSHAKE_RECORD, ..])) => match self.accept_tls(stream, b"").await? {
                Some(stream) => self.serve_plaintext(stream, Scheme::Https).await,
                None => Ok(()),
            },
            Ok(Ok([]) | Err(_)) | Err(_) => Ok(()),
            Ok(Ok(_)) => self.serve_plaintext(stream, Scheme::Http).await,
        }
    }

    async fn serve_smtp(
        &self,
        mut stream: BufReader<Box<dyn Stream>>,
        SmtpServer { name, has_implicit_tls, .. }: &SmtpServer,
    ) -> Result<(), RefusalReason> {
        let (worker, mut end) = (&self.server.worker, SessionEnd::TlsRequested);
        if !has_implicit_tls {
            _ = stream.write_all(GREETING).await;
            end = SmtpSession::new(&mut stream, worker, name, false).serve().await;
        }
        let greeting = if *has_implicit_tls { GREETING } else { b"" };
        if matches!(end, SessionEnd::TlsRequested)
            && let Some(mut stream) = self.accept_tls(stream, greeting).await?
        {
            end = SmtpSession::new(&mut stream, worker, name, true).serve().await;
        }
        if let SessionEnd::Refused(reason) = end { Err(reason) } else { Ok(()) }
    }

    /// Completes a handshake and sends `greeting`. Returns the stream once the client has sent data.
    ///
    /// Some clients reject a certificate with an alert. Others just disconnect, during the handshake
    /// or right after it. So does a client that cancels a call, which is why a disconnect counts only
    /// while no client has ever accepted the certificate of this origin.
    async fn accept_tls<S: Stream>(
        &self,
        stream: S,
        greeting: &[u8],
    ) -> Result<Option<BufReader<TlsStream<S>>>, RefusalReason> {
        match self.server.tls_configs.accept(stream, &self.dialed.host).await {
            Ok(stream) => {
                let mut stream = BufReader::with_capacity(PEEK_BYTES, stream);
                if !greeting.is_empty() {
                    _ = stream.write_all(greeting).await;
                    _ = stream.flush().await;
                }
                let start_time = Instant::now();
                if stream.fill_buf().await.is_ok_and(|prefix| !prefix.is_empty()) {
                    if self.is_declared() {
                        self.server.trusted_endpoints.lock().insert(self.dialed.clone());
                    }
                    return Ok(Some(stream));
                }
                if start_time.elapsed() > VERIFICATION_WINDOW {
                    return Ok(None);
                }
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return Err(RefusalReason::TlsHandshakeFailed);
            }
            Err(_) => {}
        }
        let is_trusted = self.server.trusted_endpoints.lock().contains(&self.dialed);
        if is_trusted { Ok(None) } else { Err(RefusalReason::TlsHandshakeFailed) }
    }

    async fn serve_plaintext(
        self: &Arc<Self>,
        stream: BufReader<impl Stream + 'static>,
        scheme: Scheme,
    ) -> Result<(), RefusalReason> {
        match self.server.find_kafka_sink(&self.dialed) {
            Some(sink) => sink.serve_stream(stream, &self.dialed).await,
            None => self.serve_http(stream, scheme).await,
        }
    }

    async fn serve_http(
        self: &Arc<Self>,
        mut stream: BufReader<impl Stream + 'static>,
        scheme: Scheme,
    ) -> Result<(), RefusalReason> {
        // hyper would wait for an empty line, which a client of another protocol never sends.
        let prefix = stream.fill_buf().await.unwrap_or_default();
        if !could_start_http(prefix) {
            return Err(RefusalReason::UnsupportedProtocol);
        }
        let is_http2 = prefix.starts_with(b"PRI ");
        let service = service_fn(|request: http::Request<Incoming>| {
            let connection = self.clone();
            connection.has_request.store(true, Ordering::Relaxed);
            match request.method() == http::Method::CONNECT {
                true => std::future::ready(connection.open_tunnel(request)).left_future(),
                false => calls::start_call(connection, scheme, request).right_future(),
            }
        });
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder.http1().auto_date_header(false).max_headers(MAX_HEADER_COUNT);
        builder.http2().auto_date_header(false).max_header_list_size(256 << 10);
        let result = if is_http2 {
            let serve = |stream| builder.serve_connection(TokioIo::new(stream), service);
            defer_close(stream, serve).boxed().await
        } else {
            builder.serve_connection_with_upgrades(TokioIo::new(stream), service).await
        };
        let is_unsupported = |error: &hyper::Error| {
            let is_first_request = !self.has_request.load(Ordering::Relaxed);
            error.is_parse() || error.is_incomplete_message() && is_first_request
        };
        match result {
            Err(error) if error.downcast_ref().is_some_and(is_unsupported) => {
                Err(RefusalReason::UnsupportedProtocol)
            }
            _ => Ok(()),
        }
    }

    /// Accepts every target: calls in the tunnel are refused one by one, with their baggage.
    fn open_tunnel(
        &self,
        request: http::Request<Incoming>,
    ) -> io::Result<http::Response<ResponseBody>> {
        let authority = request.uri().authority().map_or("", |authority| authority.as_str());
        let target = Endpoint::parse(authority, Some(443)).ok_or(io::ErrorKind::InvalidInput)?;
        let dialed = if self.is_declared() { target } else { self.dialed.clone() };
        let server = self.server.clone();
        tokio::spawn(async move {
            if let Ok(stream) = hyper::upgrade::on(request).await {
                serve_stream(server, Box::new(TokioIo::new(stream)), dialed, false).await;
            }
        });
        Ok(http::Response::default())
    }
}

/// Whether `prefix` is the start of a request line, or contains a whole one.
fn could_start_http(prefix: &[u8]) -> bool {
    let mut lines = prefix.split(|&byte| byte == b'\n');
    let (first_line, is_complete) = (lines.next().unwrap_or_default(), lines.next().is_some());
    let mut words = first_line.split(|&byte| byte == b' ');
    let method = words.next().unwrap_or_default();
    method.iter().all(|&byte| byte.is_ascii_alphabetic() || byte == b'-')
        && (!is_complete || words.next_back().is_some_and(|word| word.starts_with(b"HTTP/")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tells_http_from_other_protocols_by_any_prefix() {
        for head in [&b"GET /a HTTP/1.1\r\nhost: a"[..], b"PRI * HTTP/2.0\r\n\r\nSM"] {
            assert!((0..=head.len()).all(|length| could_start_http(&head[..length])));
        }
        for prefix in [&b"*1\r\n"[..], b"EHLO mail.test\r\n", b"\0\0\0\x08", b"AMQP\0\0\x09\x01"] {
            assert!(!could_start_http(prefix), "{prefix:?}");
        }
    }
}
