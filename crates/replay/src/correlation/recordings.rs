//! A bounded store of production's calls without context, indexed by route, time and token.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{Capture, CaptureId, Record, Request, Timestamp};
use shadowtee_interceptor::{has_same_route, select_route};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::tokens::{TokenHash, Tokens, hash_content};

/// The oldest decoded recordings are evicted above this size.
pub(super) const MAX_DECODED_BYTES: usize = 64 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 512;
const INDEX_ENTRY_BYTES: usize = 96;
/// A token that more than one in this many recordings of a route have may be a constant.
const RARE_TOKEN_RATIO: usize = 4;
/// A call that is made just before a response may reach the recorder this much later.
const MIN_TIME_MARGIN: Duration = Duration::from_millis(5);

pub(super) type EntryKey = (Timestamp, CaptureId);

/// How one side used a recording.
#[derive(Clone)]
pub(super) struct Usage {
    /// The requests that may have made the call.
    pub owners: Vec<CaptureId>,
    pub score: u32,
}

pub(super) struct Entry {
    pub recording: Rc<Capture>,
    pub content_hash: u64,
    pub call_tokens: Tokens,
    pub answer_tokens: Tokens,
    /// Indexed by side.
    pub usages: [Option<Usage>; 2],
}

impl Entry {
    /// When production made the call.
    pub fn get_start(&self) -> Timestamp {
        self.recording.header.timestamp - self.recording.latency
    }

    /// Returns by how much `get_start` may be wrong.
    pub fn get_time_margin(&self) -> Duration {
        MIN_TIME_MARGIN + Duration::from_micros(self.recording.header.clock_error_us.into())
    }

    /// Returns a digest of the origin, the method and the route.
    pub fn get_shape(&self) -> u64 {
        let Capture { route, exchange, .. } = &*self.recording;
        let parts = [route, &exchange.request.method, &exchange.request.authority];
        parts.iter().fold(0, |seed, part| xxh3_64_with_seed(part.as_bytes(), seed))
    }

    pub fn get_key(&self) -> EntryKey {
        (self.recording.header.timestamp, self.recording.header.id)
    }

    fn list_hashes(&self) -> impl Iterator<Item = TokenHash> {
        self.call_tokens.iter().map(|token| token.hash).chain([self.content_hash])
    }

    fn estimate_size(&self) -> usize {
        ENTRY_OVERHEAD_BYTES
            + INDEX_ENTRY_BYTES * self.list_hashes().count()
            + size_of_val(self.answer_tokens.iter().as_slice())
            + self.recording.estimate_size()
    }
}

/// The recordings of one origin, method and route.
pub(super) struct RouteRecordings {
    pub first_recording: Rc<Capture>,
    pub entries: BTreeMap<EntryKey, Entry>,
    /// Maps the hash of a call's token, or of a whole call, to the entries that have it.
    index: HashMap<TokenHash, BTreeSet<EntryKey>>,
}

impl RouteRecordings {
    pub fn count_entries(&self, hash: TokenHash) -> usize {
        self.index.get(&hash).map_or(0, BTreeSet::len)
    }

    /// Whether the token separates some recordings from most others. With a single recording, a
    /// constant cannot be told from a customer's value.
    pub fn is_rare(&self, hash: TokenHash) -> bool {
        let (holder_count, entry_count) = (self.count_entries(hash), self.entries.len());
        holder_count < entry_count && holder_count <= (entry_count / RARE_TOKEN_RATIO).max(1)
    }

    /// Iterates over the entries in `range` whose call has `hash`, or over all of them for `None`.
    pub fn list_entries(
        &self,
        hash: Option<TokenHash>,
        range: RangeInclusive<Timestamp>,
    ) -> Box<dyn DoubleEndedIterator<Item = &Entry> + '_> {
        let range = (*range.start(), CaptureId([0; 16]))..=(*range.end(), CaptureId([255; 16]));
        let Some(hash) = hash else {
            return Box::new(self.entries.range(range).map(|(_, entry)| entry));
        };
        let keys = self.index.get(&hash).map(|keys| keys.range(range));
        Box::new(keys.into_iter().flatten().map(|key| &self.entries[key]))
    }

    /// Returns the number of bytes that this frees.
    fn remove_oldest(&mut self) -> usize {
        let Some((key, entry)) = self.entries.pop_first() else { return 0 };
        for hash in entry.list_hashes() {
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
    pub(super) routes: Vec<RouteRecordings>,
    decoded_byte_count: usize,
    removed_through: Timestamp,
    evicted_through: Timestamp,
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

    /// Some recordings up to this timestamp exceeded the memory limit.
    pub fn evicted_through(&self) -> Timestamp {
        self.evicted_through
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
        let exchange = &recording.exchange;
        let entry = Entry {
            content_hash: hash_content(&exchange.request),
            call_tokens: Tokens::from_request(&exchange.request),
            answer_tokens: exchange
                .outcome
                .received_response()
                .map(Tokens::from_response)
                .unwrap_or_default(),
            usages: Default::default(),
            recording,
        };
        self.decoded_byte_count += entry.estimate_size();
        for hash in entry.list_hashes() {
            route.index.entry(hash).or_default().insert(key);
        }
        route.entries.insert(key, entry);
        while self.decoded_byte_count > MAX_DECODED_BYTES
            && let Some(route) = self.routes.iter_mut().max_by_key(|route| route.entries.len())
            && let Some(&(timestamp, _)) = route.entries.keys().next()
        {
            self.evicted_through = self.evicted_through.max(timestamp);
            self.decoded_byte_count -= route.remove_oldest();
            self.routes.retain(|route| !route.entries.is_empty());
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

    pub(super) fn find_route(&mut self, call: &Request) -> Option<&mut RouteRecordings> {
        select_route(call, self.routes.iter_mut(), |route| &route.first_recording)
            .into_iter()
            .next()
    }
}
