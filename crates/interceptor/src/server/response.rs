//! Converts recorded responses and refusals to HTTP.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, StreamExt};
use http::header::CONTENT_LENGTH;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use http_body::{Frame, SizeHint};
use shadowtee_capture::{Headers, Response};
use shadowtee_config::Endpoint;

use crate::RefusalReason;

/// Fields that describe production's connection, not the response.
const CONNECTION_HEADERS: [&str; 5] =
    ["connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"];
const GRPC_UNIMPLEMENTED: &[u8] = b"12";

#[derive(Default)]
pub(super) struct ResponseBody {
    pub data: Bytes,
    /// If set, it yields the length of each frame of `data` when that is due.
    pub frame_lengths: Option<BoxStream<'static, usize>>,
    trailers: Option<HeaderMap>,
    /// If set, what follows `data` waits for it.
    pub pause: Option<BoxFuture<'static, ()>>,
    /// If set, the body has no end: it fails once `data` is sent and this has completed.
    stall: Option<BoxFuture<'static, ()>>,
}

impl ResponseBody {
    fn ends_with_data(&self) -> bool {
        self.trailers.is_none() && self.pause.is_none() && self.stall.is_none()
    }
}

impl http_body::Body for ResponseBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let frame = if self.data.is_empty() {
            if let Some(pause) = &mut self.pause {
                ready!(pause.as_mut().poll(context));
                self.pause = None;
            }
            if let Some(stall) = &mut self.stall {
                ready!(stall.as_mut().poll(context));
                self.stall = None;
                return Poll::Ready(Some(Err(io::ErrorKind::ConnectionReset.into())));
            }
            self.trailers.take().map(Frame::trailers)
        } else if let Some(lengths) = &mut self.frame_lengths
            && let Some(length) = ready!(lengths.poll_next_unpin(context))
        {
            Some(Frame::data(self.data.split_to(length)))
        } else {
            Some(Frame::data(std::mem::take(&mut self.data)))
        };
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.data.is_empty() && self.ends_with_data()
    }

    fn size_hint(&self) -> SizeHint {
        // HTTP/1.1 sends trailers only in a chunked body, which needs an unknown size.
        match self.ends_with_data() {
            true => SizeHint::with_exact(self.data.len() as u64),
            false => SizeHint::default(),
        }
    }
}

/// Masking changes a body's length, so the recorded `Content-Length` is kept only if none of the body
/// is sent. With `stall`, the body is reset when that completes.
pub(super) fn convert_response(
    response: Response,
    is_head: bool,
    stall: Option<BoxFuture<'static, ()>>,
) -> io::Result<http::Response<ResponseBody>> {
    let trailers = Some(convert_fields(&response.trailers)).filter(|fields| !fields.is_empty());
    let is_body_omitted = is_head || (stall.is_some() && response.body.is_empty());
    let mut converted = http::Response::new(ResponseBody {
        data: response.body,
        trailers,
        stall,
        ..Default::default()
    });
    *converted.status_mut() = StatusCode::from_u16(response.status).map_err(io::Error::other)?;
    *converted.headers_mut() = convert_fields(&response.headers);
    if !is_body_omitted {
        converted.headers_mut().remove(CONTENT_LENGTH);
    }
    Ok(converted)
}

fn convert_fields(fields: &Headers) -> HeaderMap {
    let convert_field = |(name, value): (&str, &[u8])| {
        Some((HeaderName::try_from(name).ok()?, HeaderValue::from_bytes(value).ok()?))
    };
    let end_to_end_fields = fields.iter().filter(|(name, _)| !CONNECTION_HEADERS.contains(name));
    let mut converted = HeaderMap::try_with_capacity(fields.iter().count()).unwrap_or_default();
    for (name, value) in end_to_end_fields.filter_map(convert_field) {
        // Fails only above 24,576 fields.
        let _ = converted.try_append(name, value);
    }
    converted
}

/// The status is 501, which clients treat as a failure and most retry policies exclude. Stripe's
/// SDKs retry it for over a second unless a header forbids that. For gRPC it is `UNIMPLEMENTED`.
pub(super) fn build_refusal(
    reason: RefusalReason,
    destination: &Endpoint,
    is_grpc: bool,
) -> http::Response<ResponseBody> {
    let message = format!("shadowtee refused the call to {destination}: {}", reason.description());
    let mut response = http::Response::<ResponseBody>::default();
    let mut fields = Headers::from_iter([("shadowtee-refusal", reason.as_str())]);
    if is_grpc {
        fields.push("content-type", b"application/grpc");
        fields.push("grpc-status", GRPC_UNIMPLEMENTED);
        fields.push("grpc-message", message.as_bytes());
    } else {
        let body = serde_json::json!({"error": {"type": reason.as_str(), "message": message}});
        response.body_mut().data = body.to_string().into();
        *response.status_mut() = StatusCode::NOT_IMPLEMENTED;
        fields.push("content-type", b"application/json");
        fields.push("stripe-should-retry", b"false");
    }
    *response.headers_mut() = convert_fields(&fields);
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_tells_stripe_sdks_not_to_retry() {
        let response = build_refusal(
            RefusalReason::NoRecording,
            &Endpoint::parse("pay.test:443", None).unwrap(),
            false,
        );
        assert_eq!(response.headers()["stripe-should-retry"], "false");
    }
}
