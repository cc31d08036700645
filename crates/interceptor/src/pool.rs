//! A bounded store of recordings, indexed by route, content and identifier.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use shadowtee_capture::{Capture, Request, Timestamp};

use crate::matching::{has_same_origin, select_route};
use crate::similarity::{Identifier, extract_identifiers, hash_content};

/// A pool evicts its oldest recordings above this size.
pub(crate) const MAX_POOL_BYTES: usize = 64 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 512;
const INDEX_ENTRY_BYTES: usize = 256;

/// A recording's timestamp, then its order of arrival.
pub(crate) type EntryKey = (Timestamp, u64);

#[derive(Default)]
pub(crate) struct Pool {
    /// None is empty.
    pub(crate) routes: Vec<RoutePool>,
    byte_count: usize,
    added_count: u64,
}

/// The recordings of one origin, method and route.
pub(crate) struct RoutePool {
    first_recording: Arc<Capture>,
    pub(crate) entries: BTreeMap<EntryKey, Entry>,
    /// Maps the hash of an identifier, or of a whole call, to the entries that have it.
    pub(crate) index: HashMap<u64, BTreeSet<EntryKey>>,
}

pub(crate) struct Entry {
    pub(crate) recording: Arc<Capture>,
    pub(crate) content_hash: u64,
    pub(crate) identifiers: Vec<Identifier>,
    pub(crate) is_used: bool,
}

impl Entry {
    pub(crate) fn request(&self) -> &Request {
        &self.recording.exchange.request
    }

    fn hashes(&self) -> impl Iterator<Item = u64> {
        self.identifiers.iter().map(|identifier| identifier.hash).chain([self.content_hash])
    }

    fn byte_count(&self) -> usize {
        let response = self.recording.exchange.outcome.response();
        ENTRY_OVERHEAD_BYTES
            + INDEX_ENTRY_BYTES * self.hashes().count()
            + self.request().target.len()
            + self.request().headers.as_bytes().len()
            + self.request().body.len()
            + response.map_or(0, |response| response.body.len() + response.headers.as_bytes().len())
    }
}

impl RoutePool {
    pub(crate) fn count_owners(&self, hash: u64) -> usize {
        self.index.get(&hash).map_or(0, BTreeSet::len)
    }

    fn is_route_of(&self, recording: &Capture) -> bool {
        let (own_request, request) =
            (&self.first_recording.exchange.request, &recording.exchange.request);
        self.first_recording.route == recording.route
            && own_request.method == request.method
            && has_same_origin(own_request, request)
    }

    /// Returns the number of bytes that this frees.
    fn remove_entry(&mut self, key: EntryKey) -> usize {
        let Some(entry) = self.entries.remove(&key) else { return 0 };
        for hash in entry.hashes() {
            if self.index.get_mut(&hash).is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
                self.index.remove(&hash);
            }
        }
        entry.byte_count()
    }
}

impl Pool {
    pub(crate) fn add(&mut self, recording: Arc<Capture>) {
        let route_index = self.routes.iter().position(|route| route.is_route_of(&recording));
        let route_index = route_index.unwrap_or_else(|| {
            let first_recording = recording.clone();
            self.routes.push(RoutePool {
                first_recording,
                entries: BTreeMap::new(),
                index: HashMap::new(),
            });
            self.routes.len() - 1
        });
        let request = &recording.exchange.request;
        let key = (recording.header.timestamp, self.added_count);
        let (content_hash, identifiers) =
            (hash_content(request), extract_identifiers(request, Identifier::from_word));
        let entry = Entry { recording, content_hash, identifiers, is_used: false };
        self.added_count += 1;
        self.byte_count += entry.byte_count();
        let route = &mut self.routes[route_index];
        for hash in entry.hashes() {
            route.index.entry(hash).or_default().insert(key);
        }
        route.entries.insert(key, entry);
        // Evicting from the longest route keeps a busy route from displacing a token refresh.
        while self.byte_count > MAX_POOL_BYTES
            && let Some(route) = self.routes.iter_mut().max_by_key(|route| route.entries.len())
            && let Some(&oldest_key) = route.entries.keys().next()
        {
            self.byte_count -= route.remove_entry(oldest_key);
            self.routes.retain(|route| !route.entries.is_empty());
        }
    }

    /// Removes the entries that `select_keys` returns for each route.
    pub(crate) fn remove_entries(&mut self, select_keys: impl Fn(&RoutePool) -> Vec<EntryKey>) {
        for route in &mut self.routes {
            for key in select_keys(route) {
                self.byte_count -= route.remove_entry(key);
            }
        }
        self.routes.retain(|route| !route.entries.is_empty());
    }

    /// Returns the index in `routes` of the route of `call`.
    pub(crate) fn find_route(&self, call: &Request) -> Option<usize> {
        let routes =
            select_route(call, self.routes.iter().enumerate(), |(_, route)| &route.first_recording);
        routes.first().map(|(index, _)| *index)
    }
}
