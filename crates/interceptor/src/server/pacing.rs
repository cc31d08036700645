//! Sends a recorded body as slowly as production received it.

use std::time::Duration;

use futures::FutureExt;
use futures::stream::{self, StreamExt};
use http::HeaderValue;
use http::header::CONTENT_TYPE;
use shadowtee_capture::BodyPause;
use tokio::time::{Instant, sleep_until};

use super::response::ResponseBody;

const FRAME_INTERVAL: Duration = Duration::from_millis(20);
/// If whole events would be further apart, the large ones are split.
const MAX_EVENT_INTERVAL: Duration = Duration::from_millis(250);
/// About one TCP segment. No client can rely on getting a larger event in one read.
const EVENT_FRAGMENT_BYTES: usize = 1400;

/// Makes the body of `response` end after `duration`, with the longest `pause` between two of its frames.
pub(super) fn spread_body(
    response: &mut http::Response<ResponseBody>,
    duration: Duration,
    pause: Option<BodyPause>,
) {
    if duration.is_zero() {
        return;
    }
    let content_type = response.headers().get(CONTENT_TYPE).map(HeaderValue::as_bytes);
    let has_events = content_type.is_some_and(|value| value.starts_with(b"text/event-stream"));
    let (body, mut due_at) = (response.body_mut(), Instant::now());
    let frames = plan_frames(Body { data: &body.data, has_events }, duration, pause);
    let mut frames = Vec::from_iter(frames.into_iter().map(|(length, delay)| {
        due_at += delay;
        (length, due_at)
    }));
    body.pause = frames.pop_if(|frame| frame.0 == 0).map(|frame| sleep_until(frame.1).boxed());
    let frames =
        stream::iter(frames).then(|(length, due_at)| sleep_until(due_at).map(move |()| length));
    body.frame_lengths = Some(frames.boxed());
}

#[derive(Clone, Copy)]
struct Body<'a> {
    data: &'a [u8],
    /// Whether it has server-sent events.
    has_events: bool,
}

impl Body<'_> {
    fn is_boundary(self, end: usize) -> bool {
        let sent = &self.data[..end];
        !self.has_events || sent.ends_with(b"\n\n") || sent.ends_with(b"\n\r\n")
    }

    /// Returns the offset for a pause at `position`. One within the body stays within it, if it has a boundary.
    fn find_pause_offset(self, position: u16) -> usize {
        let length = self.data.len();
        let offset = (length * usize::from(position)).div_ceil(BodyPause::END_POSITION.into());
        if position == 0 || position >= BodyPause::END_POSITION {
            return offset.min(length);
        }
        let boundaries = (1..length).filter(|&end| self.is_boundary(end));
        boundaries.min_by_key(|end| end.abs_diff(offset)).unwrap_or(offset)
    }

    /// Returns the lengths of the frames that fill `duration` at equal intervals. Server-sent events stay whole,
    /// unless they are large and too few.
    fn list_frame_lengths(self, duration: Duration) -> Vec<usize> {
        let length = self.data.len();
        let max_frame_count = (duration.div_duration_f64(FRAME_INTERVAL).ceil() as usize).max(1);
        let event_count = (1..length).filter(|&end| self.is_boundary(end)).count() + 1;
        let splits_events = duration / event_count as u32 > MAX_EVENT_INTERVAL;
        let mut previous_end = 0;
        let boundaries = (1..length).filter(move |&end| {
            let is_selected = self.is_boundary(end)
                || splits_events && end - previous_end >= EVENT_FRAGMENT_BYTES;
            if is_selected {
                previous_end = end;
            }
            is_selected
        });
        // Each frame has the same number of events, so that small ones do not wait for a large one.
        let step = (boundaries.clone().count() + 1).div_ceil(max_frame_count);
        let ends = boundaries.skip(step - 1).step_by(step).chain([length]);
        let mut start = 0;
        Vec::from_iter(ends.map(|end| end - std::mem::replace(&mut start, end)))
    }
}

/// Returns each frame's length and the time since its predecessor. A last frame of length 0 is the end.
fn plan_frames(body: Body, duration: Duration, pause: Option<BodyPause>) -> Vec<(usize, Duration)> {
    let Some(pause) = pause else {
        let lengths = body.list_frame_lengths(duration);
        let interval = duration / lengths.len() as u32;
        return Vec::from_iter(lengths.into_iter().map(|length| (length, interval)));
    };
    let (before, after) = body.data.split_at(body.find_pause_offset(pause.position));
    let active_time = duration.saturating_sub(pause.duration);
    let [mut lengths, later_lengths] = [before, after].map(|data| {
        let share = data.len() as f64 / body.data.len().max(1) as f64;
        Body { data, ..body }.list_frame_lengths(active_time.mul_f64(share))
    });
    lengths.retain(|&length| length > 0);
    let pause_index = lengths.len();
    lengths.extend(later_lengths);
    let interval = (active_time / (lengths.len() as u32 - 1).max(1)).min(pause.duration);
    let get_delay = |index| if index == pause_index { pause.duration } else { interval };
    Vec::from_iter(
        lengths.into_iter().enumerate().map(|(index, length)| (length, get_delay(index))),
    )
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;

    use http_body::Body as _;
    use shadowtee_capture::{Headers, Response};

    use super::*;
    use crate::server::response::convert_response;

    #[tokio::test]
    async fn a_spread_body_takes_its_duration_and_keeps_events_whole() {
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
            let (started_at, duration) = (std::time::Instant::now(), FRAME_INTERVAL * 3);
            spread_body(&mut response, duration, None);
            let frames =
                stream::poll_fn(|context| Pin::new(response.body_mut()).poll_frame(context));
            let frames: Vec<_> =
                frames.map(|frame| frame.unwrap().into_data().unwrap()).collect().await;
            assert!(started_at.elapsed() >= duration);
            assert_eq!(Vec::from_iter(frames.iter().map(bytes::Bytes::len)), expected);
            assert_eq!(frames.concat(), body.as_bytes());
        }
    }

    #[test]
    fn a_large_event_is_split_if_it_would_follow_a_long_pause() {
        let data = format!("data: {}\n\n", "a".repeat(2992));
        let body = Body { data: data.as_bytes(), has_events: true };
        for (duration_ms, expected) in [(100, &[3000][..]), (300, &[1400, 1400, 200])] {
            assert_eq!(body.list_frame_lengths(Duration::from_millis(duration_ms)), expected);
        }
    }

    #[test]
    fn the_longest_pause_keeps_its_duration_and_its_position() {
        let body = Body { data: b"data: 1\n\ndata: 22\n\ndata: 333\n\n", has_events: true };
        for (position, expected) in [
            (0, &[(9, 900), (10, 150), (11, 150)][..]),
            (400, &[(9, 150), (10, 900), (11, 150)]),
            (1000, &[(9, 100), (10, 100), (11, 100), (0, 900)]),
        ] {
            let pause = BodyPause { duration: Duration::from_millis(900), position };
            let frames = plan_frames(body, Duration::from_millis(1200), Some(pause));
            let frames = frames.into_iter().map(|(length, delay)| (length, delay.as_millis()));
            assert_eq!(Vec::from_iter(frames), expected);
        }
    }
}
