//! Presents a Kafka message as a store write, and estimates when a request's last one has arrived.

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use shadowtee_diff::{StoreWrite, WriteValue};
use shadowtee_kafka::Message;

/// The header names by which CloudEvents and Spring declare a value's media type.
const CONTENT_TYPE_HEADERS: [&str; 2] = ["content-type", "contentType"];

/// A producer holds a message behind a timer, for 5 ms by default in librdkafka and in Java.
const LINGER_TIME: Duration = Duration::from_millis(20);
/// A new idempotent producer of librdkafka asks for its ID on a timer of 500 ms, and sends nothing before.
const PRODUCER_STARTUP_TIME: Duration = Duration::from_millis(1200);

/// When a side's Kafka clients last did something.
#[derive(Clone, Copy, Default)]
pub(crate) struct KafkaActivity {
    pub connected_at: Option<Instant>,
    /// The newest message of the request that is executed alone.
    pub published_at: Option<Instant>,
    first_published_at: Option<Instant>,
}

impl KafkaActivity {
    pub fn record_message(&mut self, published_at: Instant) {
        self.first_published_at.get_or_insert(published_at);
        self.published_at = Some(published_at);
    }

    /// Takes the message times of `newer` if it has the first message, or if `is_own` attributes its last
    /// one to the request. Any other may be a background job's, which must not extend a route's waits.
    pub fn merge_messages(&mut self, newer: Self, is_own: bool) {
        if is_own || self.published_at.is_none() {
            *self = newer;
        }
    }

    pub fn clear_messages(&mut self) {
        (self.first_published_at, self.published_at) = (None, None);
    }

    /// Returns how long after `answered_at` a producer may still hold a message. `first_wait` applies until
    /// the request has one, and `next_wait` counts from that one.
    pub fn get_message_wait(
        self,
        answered_at: Instant,
        first_wait: Duration,
        next_wait: Duration,
    ) -> Duration {
        match self.first_published_at {
            Some(published_at) => published_at.saturating_duration_since(answered_at) + next_wait,
            None => self.connected_at.map_or(Duration::ZERO, |_| first_wait),
        }
    }

    /// Returns the time from the request's first message, or `answered_at` if that is later, to its last.
    pub fn get_message_span(self, answered_at: Instant) -> Option<Duration> {
        Some(
            self.published_at?.saturating_duration_since(self.first_published_at?.max(answered_at)),
        )
    }

    /// Returns by when the producers have sent what a request gave them before `idle_at`.
    pub fn get_flush_deadline(self, idle_at: Instant) -> Option<Instant> {
        let connected_at = self.connected_at?;
        Some(match self.published_at {
            Some(published_at) => published_at.max(idle_at) + LINGER_TIME,
            None => (connected_at + PRODUCER_STARTUP_TIME).max(idle_at + LINGER_TIME),
        })
    }
}

/// Removes the prefix of Confluent's serializers from `value`, and returns it as `ID` or `ID/0`. It is
/// a zero byte and a schema's ID, and for a Protocol Buffers schema's first message another zero byte.
fn take_schema_prefix(value: &mut Bytes) -> Option<String> {
    let [0, id @ .., next_byte] = *value.first_chunk::<6>()? else { return None };
    // A 64-bit integer has the same start.
    let id = Some(u32::from_be_bytes(id)).filter(|&id| id > 0 && value.len() > size_of::<u64>())?;
    let (length, suffix) = if next_byte == 0 { (6, "/0") } else { (5, "") };
    value.advance(length);
    Some(format!("{id}{suffix}"))
}

pub(super) fn build_write(cluster: &str, message: Message) -> StoreWrite {
    let Message { topic, key, headers, value } = message;
    let content_type = headers.iter().find_map(|(name, value)| {
        let is_content_type =
            CONTENT_TYPE_HEADERS.iter().any(|known| name.eq_ignore_ascii_case(known));
        Some(String::from_utf8_lossy(value.as_ref().filter(|_| is_content_type)?).into_owned())
    });
    let mut parts = Vec::new();
    let value = value.map_or(WriteValue::Null, |mut bytes| {
        let schema = take_schema_prefix(&mut bytes);
        // The decoder still recognizes the other formats that have this prefix.
        let content_type = content_type.or_else(|| schema.as_ref().map(|_| "avro/binary".into()));
        parts.extend(schema.map(|schema| ("schema".into(), Bytes::from(schema).into())));
        WriteValue::from_content(content_type, bytes)
    });
    let headers =
        headers.into_iter().map(|(name, value)| (name, value.map_or(WriteValue::Null, Into::into)));
    parts.extend([
        ("headers".into(), WriteValue::Headers(headers.collect())),
        ("value".into(), value),
    ]);
    StoreWrite {
        source: cluster.into(),
        operation: "produce".into(),
        target: topic,
        key,
        parts,
        is_no_op: false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unrelated_later_message_does_not_extend_the_span() {
        let [mut activity, mut own_activity] = [KafkaActivity::default(); 2];
        let answered_at = Instant::now();
        for (delay_seconds, is_own, expected_seconds) in
            [(1, false, 0), (2, true, 1), (4, false, 1)]
        {
            activity.record_message(answered_at + Duration::from_secs(delay_seconds));
            own_activity.merge_messages(activity, is_own);
            let expected = Duration::from_secs(expected_seconds);
            assert_eq!(own_activity.get_message_span(answered_at), Some(expected));
        }
    }

    #[test]
    fn a_flushed_message_does_not_end_the_wait_for_a_buffered_one() {
        let (mut activity, sent_at) = (KafkaActivity::default(), Instant::now());
        let [latency, linger, next_wait] = [1, 2, 5].map(Duration::from_secs);
        let answered_at = sent_at + latency;
        activity.record_message(sent_at);
        assert_eq!(activity.get_message_wait(answered_at, Duration::ZERO, next_wait), next_wait);
        activity.record_message(answered_at + linger);
        assert_eq!(activity.get_message_span(answered_at), Some(linger));
        activity.clear_messages();
        assert_eq!(activity.get_message_span(answered_at), None);
    }
}
