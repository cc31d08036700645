//! Forwards one request and its response, in both directions at once, and shows both to the tee.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::io;
use std::pin::pin;

use http::{Method, StatusCode};
use shadowtee_capture::Failure;
use shadowtee_tee::ExchangeCopy;
use tokio::time::timeout;

use crate::error::ExchangeError;
use crate::message::{
    BodySize, Discard, Fields, Frame, PumpError, Request, RequestSink, RequestSource, Response,
    ResponseSink, ResponseSource, pump_body,
};
use crate::retry::RetryBuffer;
use crate::route::{self, Origin};
use crate::watchdog::Watchdog;
use crate::worker::{Client, Worker};
use crate::{http1, http2};

/// An unprocessed stream takes at most its initial window, which is up to 1 MiB in common servers.
const MAX_HTTP2_RETRY_BYTES: usize = 2 << 20;
const MAX_HTTP2_ATTEMPT_COUNT: u32 = 16;
const GRPC_UNAVAILABLE: &[u8] = b"14";

pub(crate) enum Completion {
    Ended,
    /// The upstream accepted an upgrade on this connection.
    Switched(Box<http1::Connection>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Upload {
    InProgress,
    Complete,
    /// The client closed its sending side after the request.
    HalfClosed,
    /// The upstream stopped reading. It may have responded early.
    Rejected,
}

enum Download {
    Ended { is_last: bool },
    Switched,
}

struct Exchange<'a> {
    worker: &'a Worker,
    client_id: u64,
    request: Request,
    retry_buffer: RefCell<RetryBuffer>,
    copy: RefCell<ExchangeCopy>,
    upload: Cell<Upload>,
    is_reading_request: Cell<bool>,
    /// Whether the response has let the client keep its connection, so that the rest of the request
    /// must be read even if the upstream rejects it.
    expects_whole_request: Cell<bool>,
    watchdog: Watchdog,
}

pub(crate) async fn forward_request(
    client: &Client,
    mut request: Request,
    source: &mut impl RequestSource,
    sink: &mut impl ResponseSink,
) -> Result<Completion, ExchangeError> {
    let worker = &*client.worker;
    let origin = route::select_origin(client, &request)?;
    let copy = client.start_copy_and_rewrite(&mut request);
    let mut exchange = Exchange {
        worker,
        client_id: client.id,
        request,
        retry_buffer: RefCell::default(),
        copy: RefCell::new(copy),
        upload: Cell::new(Upload::InProgress),
        is_reading_request: Cell::new(true),
        expects_whole_request: Cell::new(false),
        watchdog: Watchdog::new(worker.settings.config.stream_timeout),
    };
    let uses_http2 = exchange.needs_http2()
        || (exchange.request.may_be_two_way_stream()
            && Box::pin(worker.pool.probe_http2(&origin)).await);
    let result = if uses_http2 {
        Box::pin(exchange.forward_over_http2(&origin, source, sink)).await
    } else {
        exchange.forward_over_http1(&origin, source, sink).await
    };
    match result {
        Ok(completion) => Ok(completion),
        Err(error) => Box::pin(exchange.handle_error(error, &origin, source, sink)).await,
    }
}

impl Exchange<'_> {
    fn needs_http2(&self) -> bool {
        self.request.upgrade.is_none()
            && (self.worker.settings.config.upstream_http2 || self.request.is_grpc())
    }

    /// Whether a gateway may repeat the request although the upstream may have processed it. A
    /// recorder never does.
    fn is_safe(&self) -> bool {
        self.worker.settings.is_gateway()
            && matches!(self.request.method, Method::GET | Method::HEAD | Method::OPTIONS)
            && self.request.body_size == BodySize::Empty
    }

    /// Whether the client still waits, has seen no response, and its request can be sent again.
    fn can_retry(&self) -> bool {
        self.retry_buffer.borrow().is_complete() && self.upload.get() != Upload::HalfClosed
    }

    /// The upstream may have made calls for the last attempt, which are not those of the next one.
    fn renew_call_context(&mut self) {
        let copy = self.copy.get_mut();
        if copy.renew_id() {
            route::rewrite_baggage(copy, true, &mut self.request);
        }
    }

    async fn forward_over_http1(
        &mut self,
        origin: &Origin,
        source: &mut impl RequestSource,
        sink: &mut impl ResponseSink,
    ) -> Result<Completion, ExchangeError> {
        let pool = &self.worker.pool;
        let mut pooled = pool.take_http1(origin);
        if pooled.is_none() {
            pooled = Box::pin(pool.take_http1_probe(origin, self.client_id, self.is_safe())).await;
        }
        loop {
            let is_reused = pooled.is_some();
            let mut upstream = match pooled.take() {
                Some(upstream) => upstream,
                None => {
                    Box::pin(pool.connect_http1(origin)).await.map_err(ExchangeError::Connect)?
                }
            };
            upstream.last_client_id = self.client_id;
            let http1::Connection { reader, writer, .. } = &mut *upstream;
            reader.expect_response(self.request.method == Method::HEAD);
            writer.push_request(&self.request);
            match self.relay(source, sink, writer, reader).await {
                Ok(Download::Switched) => return Ok(Completion::Switched(upstream)),
                Ok(Download::Ended { .. }) => {
                    if self.upload.get() == Upload::Complete && reader.is_reusable() {
                        pool.put_http1(origin, upstream);
                    }
                    return Ok(Completion::Ended);
                }
                Err(ExchangeError::Upstream(error))
                    if !reader.has_received_data() && self.upload.get() != Upload::HalfClosed =>
                {
                    if is_reused {
                        pool.record_http1_close(origin, reader.count_requests() - 1);
                    }
                    // No close proves that a written request was not processed: a server may
                    // still read after its FIN, and may reset after it has read.
                    if !(is_reused && self.is_safe()) {
                        return Err(ExchangeError::Closed(error));
                    }
                    self.renew_call_context();
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn forward_over_http2(
        &mut self,
        origin: &Origin,
        source: &mut impl RequestSource,
        sink: &mut impl ResponseSink,
    ) -> Result<Completion, ExchangeError> {
        let pool = &self.worker.pool;
        self.retry_buffer.replace(RetryBuffer::new(MAX_HTTP2_RETRY_BYTES));
        let (mut attempt_count, mut may_repeat) = (0, self.is_safe());
        loop {
            attempt_count += 1;
            let (upstream, is_reused) = match pool.find_http2(origin) {
                Some(upstream) => (upstream, true),
                None => (pool.connect_http2(origin).await.map_err(ExchangeError::Connect)?, false),
            };
            let (mut request_stream, mut response_stream) = upstream
                .send_request(&self.request, origin.scheme)
                .map_err(ExchangeError::Connect)?;
            let error =
                match self.relay(source, sink, &mut request_stream, &mut response_stream).await {
                    Ok(_) => return Ok(Completion::Ended),
                    Err(ExchangeError::Upstream(error)) if !sink.has_responded() => {
                        http2::classify_failure(error)
                    }
                    Err(error) => return Err(error),
                };
            let is_unprocessed = matches!(error, ExchangeError::Connect(_));
            let is_repeatable = is_unprocessed
                || (is_reused && !upstream.is_open() && std::mem::take(&mut may_repeat));
            if !(is_repeatable && self.can_retry() && attempt_count < MAX_HTTP2_ATTEMPT_COUNT) {
                return Err(error);
            }
            if !is_unprocessed {
                self.renew_call_context();
            }
        }
    }

    async fn relay(
        &self,
        client_source: &mut impl RequestSource,
        client_sink: &mut impl ResponseSink,
        upstream_sink: &mut impl RequestSink,
        upstream_source: &mut impl ResponseSource,
    ) -> Result<Download, ExchangeError> {
        self.upload.set(Upload::InProgress);
        self.is_reading_request.set(true);
        let is_download_complete = Cell::new(false);
        let mut upload = pin!(async {
            self.upload_request(client_source, upstream_sink).await?;
            if is_download_complete.get() {
                return Ok(());
            }
            self.forward_close(client_source, upstream_sink).await
        });
        let mut expiry = pin!(self.watchdog.wait_for_expiry());
        let download = tokio::select! {
            biased;
            Err(error) = &mut upload => return Err(ExchangeError::Client(error)),
            result = self.download_response(upstream_source, client_sink) => result?,
            () = &mut expiry => return Err(ExchangeError::Timeout),
        };
        // An upstream that responds early and keeps the connection still gets the whole request.
        if self.is_reading_request.get() && !matches!(download, Download::Ended { is_last: true }) {
            is_download_complete.set(true);
            tokio::select! {
                biased;
                result = upload => result.map_err(ExchangeError::Client)?,
                () = expiry => return Err(ExchangeError::Timeout),
            }
        }
        Ok(download)
    }

    /// Fails only if the client does.
    async fn upload_request(
        &self,
        source: &mut impl RequestSource,
        sink: &mut impl RequestSink,
    ) -> io::Result<()> {
        let has_ended = self.retry_buffer.borrow().push_frames(sink);
        let result = match has_ended {
            true => sink.flush().await.map_err(PumpError::Sink),
            false => pump_body(source, sink, |frame| self.observe_request(frame)).await,
        };
        self.upload.set(match result {
            Ok(()) => Upload::Complete,
            Err(PumpError::Sink(_)) => Upload::Rejected,
            Err(PumpError::Source(error)) => return Err(error),
        });
        if self.upload.get() == Upload::Rejected && self.expects_whole_request.get() {
            let result = pump_body(source, &mut Discard, |frame| self.observe_request(frame)).await;
            if let Err(PumpError::Source(error)) = result {
                return Err(error);
            }
        }
        self.is_reading_request.set(false);
        Ok(())
    }

    fn observe_request(&self, frame: &Frame<'_>) {
        self.retry_buffer.borrow_mut().record_frame(frame);
        match frame {
            Frame::Data(bytes) => {
                self.watchdog.record_activity();
                self.copy.borrow_mut().push_request_body(bytes);
            }
            Frame::End(_) => self.copy.borrow_mut().end_request(),
        }
    }

    /// A FIN may be an abort or a half-close. Passing it on lets the upstream decide, as it would
    /// without a proxy. Returns only to fail.
    async fn forward_close(
        &self,
        source: &mut impl RequestSource,
        sink: &mut impl RequestSink,
    ) -> io::Result<()> {
        if self.upload.get() == Upload::Complete {
            source.wait_for_close().await?;
            self.upload.set(Upload::HalfClosed);
            if !self.worker.settings.is_gateway() {
                // Production has given up on the call, so a late answer must not be replayed.
                self.copy.borrow_mut().cancel();
            }
            sink.half_close().await?;
        }
        pending().await
    }

    async fn download_response(
        &self,
        source: &mut impl ResponseSource,
        sink: &mut impl ResponseSink,
    ) -> Result<Download, ExchangeError> {
        let response = loop {
            let response = source.read_response().await.map_err(ExchangeError::Upstream)?;
            self.watchdog.record_activity();
            self.retry_buffer.take();
            if !response.status.is_informational() {
                break response;
            }
            let is_switch = response.status == StatusCode::SWITCHING_PROTOCOLS;
            if is_switch && self.request.upgrade.is_none() {
                return Err(ExchangeError::Upstream(io::Error::other(
                    "status 101 without Upgrade",
                )));
            }
            if is_switch {
                self.observe_response_head(&response);
            }
            sink.push_response(&response, false).map_err(ExchangeError::Client)?;
            sink.flush().await.map_err(ExchangeError::Client)?;
            if is_switch {
                return Ok(Download::Switched);
            }
        };
        self.observe_response_head(&response);
        let is_request_cut = match self.upload.get() {
            Upload::InProgress => response.is_last,
            upload => upload == Upload::Rejected,
        };
        self.expects_whole_request.set(!is_request_cut);
        // A caller's library repeats a call that fails on a reused connection, so a recorder keeps
        // none that the provider would have closed.
        let is_closed_by_provider = response.is_last && !self.worker.settings.is_gateway();
        let is_last = is_request_cut || is_closed_by_provider || self.worker.is_draining.get();
        sink.push_response(&response, is_last).map_err(ExchangeError::Client)?;
        match pump_body(source, sink, |frame| self.observe_response(frame)).await {
            Ok(()) => Ok(Download::Ended { is_last: response.is_last }),
            Err(PumpError::Sink(error)) => Err(ExchangeError::Client(error)),
            Err(PumpError::Source(error)) => Err(ExchangeError::Upstream(error)),
        }
    }

    fn observe_response_head(&self, response: &Response) {
        self.copy.borrow_mut().set_response_head(response.status.as_u16(), response.fields.iter());
    }

    fn observe_response(&self, frame: &Frame<'_>) {
        let mut copy = self.copy.borrow_mut();
        match frame {
            Frame::Data(bytes) => {
                self.watchdog.record_activity();
                copy.push_response_body(bytes);
            }
            Frame::End(trailers) => {
                trailers.iter().for_each(|trailers| copy.push_response_trailers(trailers.iter()));
                copy.end_response();
            }
        }
    }

    /// Settles the copy. Unless the client gets a gRPC status, returns `error` attributed to the side that caused it.
    async fn handle_error(
        &self,
        error: ExchangeError,
        origin: &Origin,
        source: &mut impl RequestSource,
        sink: &mut impl ResponseSink,
    ) -> Result<Completion, ExchangeError> {
        let error = match error {
            ExchangeError::Upstream(error) if self.upload.get() == Upload::HalfClosed => {
                ExchangeError::Client(io::Error::other(error))
            }
            error => error,
        };
        let Some(failure) = error.to_failure() else {
            self.copy.borrow_mut().cancel();
            return Err(error);
        };
        // A call that could not connect is recorded if its request has already arrived.
        while matches!(error, ExchangeError::Connect(_))
            && let Ok(Some(frame)) = source.take_frame()
        {
            self.observe_request(&frame);
            if matches!(frame, Frame::End(_)) {
                break;
            }
        }
        self.worker.log_upstream_error(origin, &error);
        let is_gateway = self.worker.settings.is_gateway();
        // A gRPC client takes a gateway's 502 for that status too.
        let needs_status = self.request.is_grpc()
            && self.request.is_http2
            && failure != Failure::Timeout
            && error.get_reset_reason().is_none()
            && (sink.has_responded() || !is_gateway);
        // A recording is what the caller has got, so that a replay gives it the same.
        if is_gateway || !needs_status {
            self.copy.borrow_mut().fail(failure);
        }
        if !needs_status {
            return Err(error);
        }
        self.send_unavailable_status(sink).await.map_err(ExchangeError::Client)?;
        Ok(Completion::Ended)
    }

    /// Ends a gRPC call as its client does after a lost connection. A reset would be `INTERNAL`, which nobody
    /// retries, and the client's connection may have calls to other upstreams.
    async fn send_unavailable_status(&self, sink: &mut impl ResponseSink) -> io::Result<()> {
        let mut fields = Fields::default();
        if !sink.has_responded() {
            fields.push(b"content-type", b"application/grpc");
        }
        fields.push(b"grpc-status", GRPC_UNAVAILABLE);
        fields.push(b"grpc-message", b"the connection to the upstream failed");
        let mut trailers = Some(fields);
        if let Some(fields) = trailers.take_if(|_| !sink.has_responded()) {
            let response = Response::new(StatusCode::OK, fields, BodySize::Empty);
            self.observe_response_head(&response);
            sink.push_response(&response, false)?;
        }
        let end = Frame::End(trailers);
        self.observe_response(&end);
        sink.push_frame(end);
        timeout(self.worker.settings.config.stream_timeout, sink.flush()).await?
    }
}
