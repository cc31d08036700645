//! Production's calls without context, and the choice of the one that answers a side's call.
//!
//! The choice is a guess. A wrong one makes the control differ from production, so it never becomes
//! a mismatch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{Capture, CaptureId, Record, Request, Timestamp};
use shadowtee_interceptor::{has_same_route, select_route};

use crate::values::{ValueHash, Values, Words};

/// The oldest decoded recordings are evicted above this size.
const MAX_DECODED_BYTES: usize = 64 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 512;
const INDEX_ENTRY_BYTES: usize = 96;
/// How many of a call's rarest values are looked up.
const LOOKUP_VALUE_COUNT: usize = 4;
/// How many recordings one lookup yields on each side of the request's start.
const MAX_LOOKUP_COUNT: usize = 64;
/// A value of the call counts this much more than one of its request. Other requests' calls about the same
/// order have the request's values too.
const CALL_VALUE_WEIGHT: usize = 4;
/// A call that is made just before a response may reach the recorder this much later.
const TIME_MARGIN: Duration = Duration::from_millis(5);

type EntryKey = (Timestamp, CaptureId);

struct Entry {
    recording: Rc<Capture>,
    values: Values,
    answer_values: Values,
}

impl Entry {
    fn list_values(&self) -> impl Iterator<Item = ValueHash> {
        self.values.iter().chain(self.answer_values.iter())
    }

    fn estimate_size(&self) -> usize {
        ENTRY_OVERHEAD_BYTES
            + INDEX_ENTRY_BYTES * self.list_values().count()
            + self.recording.estimate_size()
    }
}

/// The recordings of one origin, method and route.
struct RouteRecordings {
    first_recording: Rc<Capture>,
    entries: BTreeMap<EntryKey, Entry>,
    index: HashMap<ValueHash, BTreeSet<EntryKey>>,
}

/// When a call can have been recorded, and what is known about its request.
#[derive(Clone, Debug)]
pub(crate) struct RecordingSearch {
    pub window: RangeInclusive<Timestamp>,
    /// The part of `window` in which the request was in flight.
    pub in_flight: RangeInclusive<Timestamp>,
    /// The values of production's request and response.
    pub request_values: Values,
}

impl RecordingSearch {
    pub fn for_request(capture: &Capture, call_window: Duration, words: Words) -> Self {
        let Capture { header, latency, exchange, .. } = capture;
        let margin = TIME_MARGIN + Duration::from_micros(header.clock_error_us.into()) * 2;
        let (start, end) = (header.timestamp - *latency - margin, header.timestamp + margin);
        let mut request_values = Values::default();
        request_values.add_request(&exchange.request, words);
        request_values.add_response(exchange.outcome.response(), words);
        Self { window: start..=end + call_window, in_flight: start..=end, request_values }
    }
}

impl RouteRecordings {
    fn count_holders(&self, hash: ValueHash) -> usize {
        self.index.get(&hash).map_or(0, BTreeSet::len)
    }

    /// Returns the entries in the window that are near the request and have one of the rarest of
    /// `values`, or that are nearest of all.
    fn list_nearby(
        &self,
        values: impl Iterator<Item = ValueHash>,
        search: &RecordingSearch,
    ) -> BTreeSet<EntryKey> {
        let (start, end) = (*search.window.start(), *search.window.end());
        let [first, middle] = [start, (*search.in_flight.start()).clamp(start, end)]
            .map(|timestamp| (timestamp, CaptureId([0; 16])));
        let last = (end, CaptureId([255; 16]));
        let mut holders: Vec<_> = values.filter_map(|hash| self.index.get(&hash)).collect();
        holders.sort_unstable_by_key(|keys| keys.len());
        let mut keys = BTreeSet::new();
        for holders in holders.iter().take(LOOKUP_VALUE_COUNT) {
            keys.extend(holders.range(first..middle).rev().take(MAX_LOOKUP_COUNT));
            keys.extend(holders.range(middle..=last).take(MAX_LOOKUP_COUNT));
        }
        keys.extend(self.entries.range(middle..=last).take(MAX_LOOKUP_COUNT).map(|entry| entry.0));
        keys
    }

    /// Returns the number of bytes that this frees.
    fn remove_oldest(&mut self) -> usize {
        let Some((key, entry)) = self.entries.pop_first() else { return 0 };
        for hash in entry.list_values() {
            if self.index.get_mut(&hash).is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
                self.index.remove(&hash);
            }
        }
        entry.estimate_size()
    }
}

/// The uncorrelated recordings that one partition may use.
#[derive(Default)]
pub(crate) struct UncorrelatedRecordings {
    /// The records that no request has needed yet, in order.
    queued_records: VecDeque<Record>,
    queued_byte_count: usize,
    /// None is empty.
    routes: Vec<RouteRecordings>,
    decoded_byte_count: usize,
    removed_through: Timestamp,
}

impl UncorrelatedRecordings {
    /// Adds the next record of the log.
    pub fn enqueue_record(&mut self, record: &Record) {
        // The payload shares an allocation with its whole chunk.
        let payload = bytes::Bytes::copy_from_slice(&record.payload);
        self.queued_byte_count += size_of::<Record>() + payload.len();
        self.queued_records.push_back(Record { header: record.header, payload });
    }

    /// Removes and returns the oldest queued record, unless it is after `through`.
    pub fn dequeue_record(&mut self, through: Timestamp) -> Option<Record> {
        let record = self.queued_records.pop_front_if(|next| next.header.timestamp <= through)?;
        self.queued_byte_count -= size_of::<Record>() + record.payload.len();
        Some(record)
    }

    pub fn queued_byte_count(&self) -> usize {
        self.queued_byte_count
    }

    /// The recordings up to this timestamp must be fetched from the log again.
    pub fn removed_through(&self) -> Timestamp {
        self.removed_through
    }

    /// Makes `recording` available, unless it already is.
    pub fn add_recording(&mut self, recording: Capture) {
        let recording = Rc::new(recording);
        let is_own_route =
            |route: &RouteRecordings| has_same_route(&route.first_recording, &recording);
        let route_index = self.routes.iter().position(is_own_route).unwrap_or_else(|| {
            let (first_recording, entries, index) =
                (recording.clone(), BTreeMap::new(), HashMap::default());
            self.routes.push(RouteRecordings { first_recording, entries, index });
            self.routes.len() - 1
        });
        let route = &mut self.routes[route_index];
        let key = (recording.header.timestamp, recording.header.id);
        if route.entries.contains_key(&key) {
            return;
        }
        let (mut values, mut answer_values) = (Values::default(), Values::default());
        values.add_request(&recording.exchange.request, Words::All);
        answer_values
            .add_response(recording.exchange.outcome.received_response(), Words::Identifiers);
        let entry = Entry { recording, values, answer_values };
        self.decoded_byte_count += entry.estimate_size();
        for hash in entry.list_values() {
            route.index.entry(hash).or_default().insert(key);
        }
        route.entries.insert(key, entry);
        while self.decoded_byte_count > MAX_DECODED_BYTES {
            let oldest = self.routes.iter().filter_map(|route| route.entries.keys().next()).min();
            self.remove_through(oldest.map_or(Timestamp::MAX, |key| key.0));
        }
    }

    /// Removes the recordings up to `through`.
    pub fn remove_through(&mut self, through: Timestamp) {
        self.removed_through = self.removed_through.max(through);
        while self.dequeue_record(through).is_some() {}
        for route in &mut self.routes {
            while route.entries.keys().next().is_some_and(|key| key.0 <= through) {
                self.decoded_byte_count -= route.remove_oldest();
            }
        }
        self.routes.retain(|route| !route.entries.is_empty());
    }

    /// Returns the recording that has the most in common with `call` and its request, among those
    /// that `is_available` accepts. A value counts for more the fewer recordings have it.
    pub fn select_recording(
        &self,
        call: &Request,
        search: &RecordingSearch,
        words: Words,
        is_available: impl Fn(&Capture) -> bool,
    ) -> Option<Rc<Capture>> {
        let route =
            *select_route(call, self.routes.iter(), |route| &route.first_recording).first()?;
        let mut call_values = Values::default();
        call_values.add_request(call, words);
        let keys =
            route.list_nearby(call_values.iter().chain(search.request_values.iter()), search);
        let entries = keys
            .iter()
            .map(|key| &route.entries[key])
            .filter(|entry| is_available(&entry.recording));
        let weigh = |hash| (1 << 20) / route.count_holders(hash);
        let best = entries.max_by_key(|entry| {
            let shared = entry.values.iter().filter(|&hash| call_values.contains(hash));
            let related = (entry.list_values()).filter(|&hash| {
                search.request_values.contains(hash) && !call_values.contains(hash)
            });
            let Capture { header, latency, .. } = &*entry.recording;
            let was_in_flight = search.in_flight.contains(&(header.timestamp - *latency));
            // Time decides only where no value does.
            let weight = CALL_VALUE_WEIGHT * shared.map(weigh).sum::<usize>()
                + related.map(weigh).sum::<usize>()
                + (usize::from(was_in_flight) << 17);
            (weight, Reverse(header.timestamp))
        });
        best.map(|entry| entry.recording.clone())
    }
}
