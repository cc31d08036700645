//! A bounded store of the recordings that may answer any request, any number of times.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use http::StatusCode;
use shadowtee_capture::{Capture, Request, Timestamp};

use crate::matching::{has_same_route, select_route};
use crate::similarity::{Features, hash_content};

/// How many recordings on each side of the current time a call is compared with.
const COMPARED_RECORDING_COUNT: usize = 32;
/// How many distinct calls of one route outlive [`ContextFreeRecordings::remove_before`].
const MAX_RETAINED_CALL_COUNT: usize = 1024;
/// The oldest recordings are evicted above this size.
const MAX_TOTAL_BYTES: usize = 64 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 512;

/// A recording's timestamp, then its order of arrival.
type EntryKey = (Timestamp, u64);

/// The recordings of one origin, method and route.
struct RouteRecordings {
    first_recording: Arc<Capture>,
    /// Each recording with the hash of its call.
    entries: BTreeMap<EntryKey, (Arc<Capture>, u64)>,
    keys_by_content: HashMap<u64, BTreeSet<EntryKey>>,
}

impl RouteRecordings {
    /// Returns `recording`, unless it is a 304 that confirms a 200 before `key` of the call with `hash`.
    /// Production's process has that response, and a sandbox's may lack it.
    fn resolve_not_modified(
        &self,
        recording: &Arc<Capture>,
        hash: u64,
        key: EntryKey,
    ) -> Arc<Capture> {
        let keys = self
            .keys_by_content
            .get(&hash)
            .filter(|_| has_status(recording, StatusCode::NOT_MODIFIED));
        let earlier_keys = keys.into_iter().flat_map(|keys| keys.range(..key).rev());
        let mut earlier = earlier_keys.map(|key| &self.entries[key].0);
        earlier.find(|it| has_status(it, StatusCode::OK)).unwrap_or(recording).clone()
    }

    /// Returns the number of bytes that this frees.
    fn remove_entry(&mut self, key: EntryKey) -> usize {
        let Some((recording, hash)) = self.entries.remove(&key) else { return 0 };
        let keys = self.keys_by_content.get_mut(&hash);
        if keys.is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
            self.keys_by_content.remove(&hash);
        }
        ENTRY_OVERHEAD_BYTES + recording.estimate_size()
    }
}

/// The recordings of the routes in `capture.context_free_routes`.
#[derive(Default)]
pub struct ContextFreeRecordings {
    /// None is empty.
    routes: Vec<RouteRecordings>,
    byte_count: usize,
    added_count: u64,
}

impl ContextFreeRecordings {
    /// Adds a recording, which may be older than the others.
    pub fn add(&mut self, recording: Arc<Capture>) {
        let is_own_route =
            |route: &RouteRecordings| has_same_route(&route.first_recording, &recording);
        let route_index = self.routes.iter().position(is_own_route).unwrap_or_else(|| {
            let (first_recording, entries, keys_by_content) =
                (recording.clone(), BTreeMap::new(), HashMap::new());
            self.routes.push(RouteRecordings { first_recording, entries, keys_by_content });
            self.routes.len() - 1
        });
        let key = (recording.header.timestamp, self.added_count);
        let hash = hash_content(&recording.exchange.request);
        self.added_count += 1;
        let route = &mut self.routes[route_index];
        let recording = route.resolve_not_modified(&recording, hash, key);
        self.byte_count += ENTRY_OVERHEAD_BYTES + recording.estimate_size();
        route.keys_by_content.entry(hash).or_default().insert(key);
        route.entries.insert(key, (recording, hash));
        // Evicting from the longest route keeps a busy route from displacing a token refresh.
        while self.byte_count > MAX_TOTAL_BYTES
            && let Some(route) = self.routes.iter_mut().max_by_key(|route| route.entries.len())
            && let Some(&oldest_key) = route.entries.keys().next()
        {
            self.byte_count -= route.remove_entry(oldest_key);
            self.routes.retain(|route| !route.entries.is_empty());
        }
    }

    /// Adds a `recording` that precedes all others, unless they would then take over half of the store,
    /// even without those that are obsolete at `timestamp`. Returns whether it did.
    pub fn try_add_older(&mut self, recording: Arc<Capture>, timestamp: Timestamp) -> bool {
        let max_bytes = (MAX_TOTAL_BYTES / 2).saturating_sub(recording.estimate_size());
        if self.byte_count > max_bytes {
            self.remove_before(timestamp);
        }
        let has_capacity = self.byte_count <= max_bytes;
        if has_capacity {
            self.add(recording);
        }
        has_capacity
    }

    /// Removes the recordings before `timestamp`, except the newest of each distinct call, and its
    /// newest with the status 200.
    pub fn remove_before(&mut self, timestamp: Timestamp) {
        for route in &mut self.routes {
            let mut retained_keys = HashMap::new();
            let obsolete_keys: Vec<_> = (route.entries.range(..(timestamp, 0)).rev())
                .filter(|&(&key, (recording, hash))| {
                    let group = (*hash, has_status(recording, StatusCode::OK));
                    retained_keys.len() >= MAX_RETAINED_CALL_COUNT
                        || *retained_keys.entry(group).or_insert(key) != key
                })
                .map(|(&key, _)| key)
                .collect();
            for key in obsolete_keys {
                self.byte_count -= route.remove_entry(key);
            }
        }
    }

    /// Iterates over the recordings, route by route.
    pub fn iter(&self) -> impl Iterator<Item = &Capture> {
        self.routes.iter().flat_map(|route| route.entries.values()).map(|entry| &*entry.0)
    }

    fn find_route(&self, call: &Request) -> Option<&RouteRecordings> {
        select_route(call, self.routes.iter(), |route| &route.first_recording).first().copied()
    }

    /// Whether the route of `call` has a recording at or after `timestamp`.
    pub fn has_recording_since(&self, call: &Request, timestamp: Timestamp) -> bool {
        self.find_route(call).is_some_and(|it| it.entries.range((timestamp, 0)..).next().is_some())
    }

    /// Returns the most similar recording of the call's route. Among equals it is the last one up to
    /// `now`, or else the first one after it.
    pub fn find(&self, call: &Request, now: Timestamp) -> Option<Arc<Capture>> {
        let route = self.find_route(call)?;
        let (earlier, later) = (..=(now, u64::MAX), (now, u64::MAX)..);
        let keys: Vec<&EntryKey> = match route.keys_by_content.get(&hash_content(call)) {
            Some(keys) => take_window(keys.range(earlier), keys.range(later)).collect(),
            None => take_window(route.entries.range(earlier), route.entries.range(later))
                .map(|(key, _)| key)
                .collect(),
        };
        let features = Features::extract(call);
        let best_key = keys.into_iter().max_by_key(|&key| {
            let recorded_features = Features::extract(&route.entries[key].0.exchange.request);
            (features.compare(&recorded_features), key.0 <= now, Reverse(key.0.0.abs_diff(now.0)))
        })?;
        let (recording, hash) = &route.entries[best_key];
        Some(route.resolve_not_modified(recording, *hash, *best_key))
    }
}

fn has_status(recording: &Capture, status: StatusCode) -> bool {
    recording.exchange.outcome.response().is_some_and(|response| response.status == status)
}

fn take_window<I: DoubleEndedIterator>(earlier: I, later: I) -> impl Iterator<Item = I::Item> {
    earlier.rev().take(COMPARED_RECORDING_COUNT).chain(later.take(COMPARED_RECORDING_COUNT))
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{Outcome, Response};

    use super::*;
    use crate::matching::tests::{build_call, build_recording};

    /// The recording at index `i` has timestamp `10 * i`.
    fn build_store(bodies: &[&str]) -> ContextFreeRecordings {
        let mut store = ContextFreeRecordings::default();
        for (index, body) in bodies.iter().enumerate() {
            let mut recording = build_recording("/send", build_call("/send", body));
            recording.header.timestamp = Timestamp(10 * index as u64);
            store.add(Arc::new(recording));
        }
        store
    }

    #[test]
    fn a_context_free_call_gets_the_answer_that_was_current() {
        let mut store = build_store(&["a", "a", "a", "b"]);
        let find_timestamp = |store: &ContextFreeRecordings, body, now| {
            store.find(&build_call("/send", body), Timestamp(now)).unwrap().header.timestamp.0
        };
        assert_eq!(find_timestamp(&store, "a", 19), 10);
        assert_eq!(find_timestamp(&store, "a", 19), 10);
        assert_eq!(find_timestamp(&store, "b", 0), 30);
        store.remove_before(Timestamp(1000));
        assert_eq!(store.routes[0].entries.len(), 2);
        assert_eq!(find_timestamp(&store, "a", 1000), 20);
    }

    #[test]
    fn a_response_outlasts_the_polls_that_find_it_unmodified() {
        for times in [[0, 1, 2, 3, 4], [3, 4, 1, 2, 0]] {
            let mut store = ContextFreeRecordings::default();
            for time in times {
                let status = [200, 304, 503, 304, 304][time as usize];
                let mut recording = build_recording("/flags", build_call("/flags", ""));
                recording.header.timestamp = Timestamp(time);
                recording.exchange.outcome =
                    Outcome::Response(Response { status, ..Response::default() });
                store.remove_before(Timestamp(time));
                store.add(Arc::new(recording));
            }
            let recording = store.find(&build_call("/flags", ""), Timestamp(100)).unwrap();
            assert!(has_status(&recording, StatusCode::OK), "{times:?}");
        }
    }

    #[test]
    fn older_recordings_evict_no_newer_one() {
        let mut store = build_store(&["a", "b", "c", "d", "e", "f"]);
        let results = ["w", "x", "y", "z"].map(|letter| {
            let call = build_call("/pages", &letter.repeat(MAX_TOTAL_BYTES / 3));
            store.try_add_older(Arc::new(build_recording("/pages", call)), Timestamp(1))
        });
        assert_eq!((results, store.routes[0].entries.len()), ([true, false, false, false], 6));
    }

    #[test]
    fn the_store_is_bounded() {
        let body = "x".repeat(MAX_TOTAL_BYTES / 3);
        assert_eq!(build_store(&[body.as_str(); 4]).routes[0].entries.len(), 2);
    }
}
