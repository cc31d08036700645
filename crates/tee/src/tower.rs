//! The tee as a tower layer, for Rust servers and clients. See `examples/tower_service.rs`.
//!
//! The two bodies of an exchange share its copy through a mutex of their own, which is contended
//! only while both stream at once on different threads.

use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, HOST, TRAILER, UPGRADE};
use http::{HeaderMap, HeaderValue, Method, Request, Response, Version, request};
use http_body::{Body, Frame, SizeHint};
use pin_project_lite::pin_project;
use shadowtee_capture::{BAGGAGE_HEADER, Failure, Scheme};
use tower_layer::Layer;
use tower_service::Service;

use crate::{Direction, ExchangeCopy, RequestHead, Tee, must_keep_baggage};

/// Copies the exchanges of the service that it wraps.
///
/// It never reads a body on its own, so an exchange whose request or response body nobody reads to
/// the end is dropped as `Aborted`.
#[derive(Clone)]
pub struct TeeLayer {
    tee: Tee,
    direction: Direction,
}

impl TeeLayer {
    /// For a server. It adds the capture's context to the request's `baggage` header, which the
    /// service must pass on to its outbound calls.
    pub fn inbound(tee: Tee) -> Self {
        Self { tee, direction: Direction::Inbound }
    }

    /// For a client. It removes the context from `baggage` before the provider sees it.
    pub fn outbound(tee: Tee) -> Self {
        Self { tee, direction: Direction::Outbound }
    }

    fn start_copy(&self, head: &mut request::Parts) -> ExchangeCopy {
        let authority = head.uri.authority().map(|authority| authority.as_str().as_bytes());
        let host = head.headers.get(HOST).map(HeaderValue::as_bytes);
        let borrowed_head = RequestHead {
            method: head.method.as_str().as_bytes(),
            scheme: if head.uri.scheme_str() == Some("https") {
                Scheme::Https
            } else {
                Scheme::Http
            },
            authority: host.or(authority).unwrap_or_default(),
            target: head.uri.path_and_query().map_or("/", |target| target.as_str()).as_bytes(),
            headers: list_fields(&head.headers).into_iter(),
            is_upgrade: head.headers.contains_key(UPGRADE) || head.method == Method::CONNECT,
        };
        let keeps_baggage = must_keep_baggage(
            self.direction,
            borrowed_head.target,
            borrowed_head.headers.as_slice().iter().copied(),
        );
        let copy = self.tee.start_copy(self.direction, borrowed_head);
        if keeps_baggage {
            return copy;
        }
        let values = head.headers.get_all(BAGGAGE_HEADER).into_iter().map(HeaderValue::as_bytes);
        match HeaderValue::try_from(copy.build_baggage(values)) {
            Ok(baggage) if !baggage.is_empty() => {
                drop(head.headers.try_insert(BAGGAGE_HEADER, baggage))
            }
            _ => drop(head.headers.remove(BAGGAGE_HEADER)),
        }
        copy
    }
}

/// `HeaderMap`'s iterator cannot be cloned.
fn list_fields(headers: &HeaderMap) -> Vec<(&[u8], &[u8])> {
    let mut fields = Vec::with_capacity(headers.len());
    fields.extend(headers.iter().map(|(name, value)| (name.as_ref(), value.as_bytes())));
    fields
}

impl<S> Layer<S> for TeeLayer {
    type Service = TeeService<S>;

    fn layer(&self, inner: S) -> TeeService<S> {
        TeeService { layer: self.clone(), inner }
    }
}

/// The service that [`TeeLayer`] creates.
#[derive(Clone)]
pub struct TeeService<S> {
    layer: TeeLayer,
    inner: S,
}

impl<S, RequestBody, ResponseBody> Service<Request<RequestBody>> for TeeService<S>
where
    S: Service<Request<TeeBody<RequestBody>>, Response = Response<ResponseBody>>,
    RequestBody: Body<Data = Bytes>,
    ResponseBody: Body<Data = Bytes>,
{
    type Response = Response<TeeBody<ResponseBody>>;
    type Error = S::Error;
    type Future = ResponseFuture<S::Future>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, request: Request<RequestBody>) -> Self::Future {
        let (mut head, body) = request.into_parts();
        let copy = self.layer.start_copy(&mut head);
        let copy = SharedCopy(copy.needs_response_head().then(|| Arc::new(Mutex::new(copy))));
        let is_head = head.method == Method::HEAD;
        let is_http2 = head.version == Version::HTTP_2;
        let remaining = get_content_length(&head.headers);
        let body = TeeBody::new(
            body,
            Observer { copy: copy.clone(), is_response: false, remaining, expects_trailers: false },
        );
        let inner = self.inner.call(Request::from_parts(head, body));
        ResponseFuture { inner, guard: CancelOnDrop(copy), is_head, is_http2 }
    }
}

fn get_content_length(headers: &HeaderMap) -> Option<u64> {
    headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

#[derive(Clone, Default)]
struct SharedCopy(Option<Arc<Mutex<ExchangeCopy>>>);

impl SharedCopy {
    fn update(&self, operation: impl FnOnce(&mut ExchangeCopy)) {
        if let Some(copy) = &self.0 {
            operation(&mut copy.lock().unwrap_or_else(PoisonError::into_inner));
        }
    }
}

/// A caller that drops the future, as a timeout layer does, has stopped waiting.
struct CancelOnDrop(SharedCopy);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.update(ExchangeCopy::cancel);
    }
}

pin_project! {
    /// The future of a [`TeeService`].
    pub struct ResponseFuture<F> {
        #[pin]
        inner: F,
        guard: CancelOnDrop,
        is_head: bool,
        is_http2: bool,
    }
}

impl<F, B: Body, E> Future for ResponseFuture<F>
where
    F: Future<Output = Result<Response<B>, E>>,
{
    type Output = Result<Response<TeeBody<B>>, E>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        let result = ready!(this.inner.poll(context));
        let copy = std::mem::take(&mut this.guard.0);
        let response = result.inspect_err(|_| copy.update(|copy| copy.fail(Failure::Reset)))?;
        let status = response.status().as_u16();
        copy.update(|copy| {
            copy.set_response_head(status, list_fields(response.headers()).into_iter())
        });
        let is_bodiless = *this.is_head || matches!(status, 204 | 304);
        let remaining = if is_bodiless { Some(0) } else { get_content_length(response.headers()) };
        let expects_trailers = *this.is_http2
            || response.version() == Version::HTTP_2
            || response.headers().contains_key(TRAILER);
        let observer = Observer { copy, is_response: true, remaining, expects_trailers };
        Poll::Ready(Ok(response.map(|body| TeeBody::new(body, observer))))
    }
}

struct Observer {
    copy: SharedCopy,
    is_response: bool,
    /// What `Content-Length` still promises. hyper stops polling a body when it reaches zero.
    remaining: Option<u64>,
    /// Whether trailers may follow such a body, as in HTTP/2.
    expects_trailers: bool,
}

impl Observer {
    fn observe_frame(&mut self, frame: &Frame<Bytes>) {
        let length = frame.data_ref().map_or(0, Bytes::len) as u64;
        self.remaining = self.remaining.map(|remaining| remaining.saturating_sub(length));
        self.copy.update(|copy| match (frame.data_ref(), frame.trailers_ref(), self.is_response) {
            (Some(bytes), _, false) => copy.push_request_body(bytes),
            (Some(bytes), _, true) => copy.push_response_body(bytes),
            (_, Some(trailers), true) => {
                copy.push_response_trailers(list_fields(trailers).into_iter())
            }
            _ => {}
        });
    }

    fn end_if(&mut self, has_ended: bool) {
        if has_ended || (self.remaining == Some(0) && !self.expects_trailers) {
            let end = if self.is_response {
                ExchangeCopy::end_response
            } else {
                ExchangeCopy::end_request
            };
            std::mem::take(&mut self.copy).update(end);
        }
    }
}

/// A caller that drops a response before its end has stopped waiting, as in [`CancelOnDrop`].
impl Drop for Observer {
    fn drop(&mut self) {
        if self.is_response {
            self.end_if(self.remaining == Some(0));
            self.copy.update(ExchangeCopy::cancel);
        }
    }
}

pin_project! {
    /// A body whose frames are copied as they pass.
    pub struct TeeBody<B> {
        #[pin]
        inner: B,
        observer: Observer,
    }
}

impl<B: Body> TeeBody<B> {
    fn new(inner: B, mut observer: Observer) -> Self {
        observer.end_if(inner.is_end_stream());
        Self { inner, observer }
    }
}

impl<B: Body<Data = Bytes>> Body for TeeBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let mut this = self.project();
        let frame = ready!(this.inner.as_mut().poll_frame(context));
        match &frame {
            Some(Ok(frame)) => {
                this.observer.observe_frame(frame);
                this.observer.end_if(frame.is_trailers() || this.inner.is_end_stream());
            }
            Some(Err(_)) => this.observer.copy.update(|copy| copy.fail(Failure::Reset)),
            None => this.observer.end_if(true),
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.inner.size_hint()
    }
}
