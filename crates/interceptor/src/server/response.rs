//! Converts recorded responses and refusals to HTTP.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt};
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use http_body::{Frame, SizeHint};
use shadowtee_capture::{Headers, Response};
use shadowtee_config::Endpoint;

use crate::RefusalReason;

/// Fields that describe production's connection, not the response.
const CONNECTION_HEADERS: [&str; 5] =
    ["connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"];
const FRAME_INTERVAL: Duration = Duration::from_millis(20);
/// If whole events would be further apart, the large ones are split.
const MAX_EVENT_INTERVAL: Duration = Duration::from_millis(250);
/// About one TCP segment. No client can rely on getting a larger event in one read.
const EVENT_FRAGMENT_BYTES: usize = 1400;
const GRPC_UNIMPLEMENTED: &[u8] = b"12";

#[derive(Default)]
pub(super) struct ResponseBody {
    data: Bytes,
    /// If set, it yields the length of each frame of `data` when that is due.
    frame_lengths: Option<BoxStream<'static, usize>>,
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

/// Makes the body of `response` arrive in frames at equal intervals, and end after `duration`. Server-sent
/// events stay whole, unless they are large and too few to fill `duration`.
pub(super) fn spread_body(response: &mut http::Response<ResponseBody>, duration: Duration) {
    let data = &response.body().data;
    if duration.is_zero() || data.is_empty() {
        return;
    }
    let content_type = response.headers().get(CONTENT_TYPE).map(HeaderValue::as_bytes);
    let has_events = content_type.is_some_and(|value| value.starts_with(b"text/event-stream"));
    let max_frame_count = duration.div_duration_f64(FRAME_INTERVAL).ceil() as usize;
    let is_boundary = |&end: &usize| {
        !has_events || data[..end].ends_with(b"\n\n") || data[..end].ends_with(b"\n\r\n")
    };
    let event_count = (1..data.len()).filter(is_boundary).count() + 1;
    let splits_events = duration / event_count as u32 > MAX_EVENT_INTERVAL;
    let mut previous_end = 0;
    let boundaries = (1..data.len()).filter(move |&end| {
        let is_selected =
            is_boundary(&end) || splits_events && end - previous_end >= EVENT_FRAGMENT_BYTES;
        if is_selected {
            previous_end = end;
        }
        is_selected
    });
    // Each frame has the same number of events, so that small ones do not wait for a large one.
    let step = (boundaries.clone().count() + 1).div_ceil(max_frame_count);
    let ends = boundaries.skip(step - 1).step_by(step).chain([data.len()]);
    let mut start = 0;
    let lengths = Vec::from_iter(ends.map(|end| end - std::mem::replace(&mut start, end)));
    let (started_at, interval) = (tokio::time::Instant::now(), duration / lengths.len() as u32);
    let wait_for_frame = move |(length, number)| async move {
        tokio::time::sleep_until(started_at + interval * number).await;
        length
    };
    let frames = stream::iter(lengths.into_iter().zip(1_u32..)).then(wait_for_frame);
    response.body_mut().frame_lengths = Some(frames.boxed());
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

    #[tokio::test]
    async fn a_spread_body_takes_its_duration_and_keeps_events_whole() {
        use http_body::Body;

        let body = ":\n\ndata: 1234567\n\n";
        for (content_type, expected) in
            [("text/event-stream", &[3, 15][..]), ("text/plain", &[6, 6, 6])]
        {
            let headers = Headers::from_iter([("content-type", content_type)]);
            let mut recorded =
                Response { status: 200, headers, body: body.into(), ..Response::default() };
            recorded.set_body_interval(&(Duration::ZERO..FRAME_INTERVAL));
            let mut response = convert_response(recorded, false, None).unwrap();
            assert_eq!(response.headers().len(), 1);
            let (started_at, duration) = (std::time::Instant::now(), FRAME_INTERVAL * 5 / 2);
            spread_body(&mut response, duration);
            let frames =
                stream::poll_fn(|context| Pin::new(response.body_mut()).poll_frame(context));
            let frames: Vec<_> =
                frames.map(|frame| frame.unwrap().into_data().unwrap()).collect().await;
            assert!(started_at.elapsed() >= duration);
            assert_eq!(Vec::from_iter(frames.iter().map(Bytes::len)), expected);
            assert_eq!(frames.concat(), body.as_bytes());
        }
    }

    #[tokio::test]
    async fn a_large_event_is_split_if_it_would_follow_a_long_pause() {
        let headers = Headers::from_iter([("content-type", "text/event-stream")]);
        let body = format!("data: {}\n\n", "a".repeat(2992)).into();
        let recorded = Response { status: 200, headers, body, ..Response::default() };
        for (duration_ms, expected) in [(100, &[3000][..]), (300, &[1400, 1400, 200])] {
            let mut response = convert_response(recorded.clone(), false, None).unwrap();
            spread_body(&mut response, Duration::from_millis(duration_ms));
            let lengths: Vec<_> = response.into_body().frame_lengths.unwrap().collect().await;
            assert_eq!(lengths, expected);
        }
    }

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
