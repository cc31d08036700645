//! Recordings that belong to no request.

use std::collections::VecDeque;
use std::sync::Arc;

use shadowtee_capture::{Capture, CaptureKind, Request, Timestamp};

use crate::matching::select_route;
use crate::similarity::{Features, extract_identifiers};

/// Each pool evicts its oldest recordings above this size.
const MAX_POOL_BYTES: usize = 32 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 512;

/// The context-free and uncorrelated recordings that one sandbox may use.
#[derive(Default)]
pub struct SharedRecordings {
    context_free: Pool,
    uncorrelated: Pool,
}

#[derive(Default)]
struct Pool {
    entries: VecDeque<Entry>,
    byte_count: usize,
}

struct Entry {
    recording: Arc<Capture>,
    features: Features,
    identifiers: Vec<u64>,
    is_used: bool,
}

impl Entry {
    fn request(&self) -> &Request {
        &self.recording.exchange.request
    }

    fn byte_count(&self) -> usize {
        let response = self.recording.exchange.outcome.response();
        ENTRY_OVERHEAD_BYTES
            + self.request().body.len()
            + self.request().headers.as_bytes().len()
            + response.map_or(0, |response| response.body.len() + response.headers.as_bytes().len())
    }

    fn has_content_of(&self, request: &Request) -> bool {
        self.request().target == request.target && self.request().body == request.body
    }
}

impl Pool {
    fn retain(&mut self, predicate: impl FnMut(&Entry) -> bool) {
        self.entries.retain(predicate);
        self.byte_count = self.entries.iter().map(Entry::byte_count).sum();
    }

    fn select_route(&self, call: &Request) -> Vec<(usize, &Entry)> {
        select_route(call, self.entries.iter().enumerate(), |(_, entry)| &entry.recording)
    }
}

impl SharedRecordings {
    /// Adds a context-free or uncorrelated call, in timestamp order. Other kinds are ignored.
    pub fn add(&mut self, recording: Arc<Capture>) {
        let pool = match recording.header.kind {
            CaptureKind::ContextFreeCall => &mut self.context_free,
            CaptureKind::UncorrelatedCall => &mut self.uncorrelated,
            CaptureKind::Inbound { .. } | CaptureKind::Call { .. } => return,
        };
        let request = &recording.exchange.request;
        let (features, identifiers) = (Features::extract(request), extract_identifiers(request));
        let entry = Entry { recording, features, identifiers, is_used: false };
        pool.byte_count += entry.byte_count();
        pool.entries.push_back(entry);
        while pool.byte_count > MAX_POOL_BYTES
            && let Some(evicted_entry) = pool.entries.pop_front()
        {
            pool.byte_count -= evicted_entry.byte_count();
        }
    }

    /// Removes the recordings before `timestamp`, except the newest of each context-free call.
    pub fn remove_before(&mut self, timestamp: Timestamp) {
        let is_old = |entry: &Entry| entry.recording.header.timestamp < timestamp;
        if self.uncorrelated.entries.front().is_some_and(is_old) {
            self.uncorrelated.retain(|entry| !is_old(entry));
        }
        let mut seen_calls = std::collections::HashSet::new();
        let mut retain_flags: Vec<_> = (self.context_free.entries.iter().rev())
            .map(|entry| {
                let Request { method, authority, target, body, .. } = entry.request();
                !is_old(entry) || seen_calls.insert((method, authority, target, body))
            })
            .collect();
        self.context_free.retain(|_| retain_flags.pop().unwrap_or(true));
    }

    /// Returns the most similar context-free recording of the call's route. Among equals it is the
    /// last one up to `now`, or else the first one after it. Recordings are reusable.
    pub fn find_context_free(&self, call: &Request, now: Timestamp) -> Option<Arc<Capture>> {
        let candidates = self.context_free.select_route(call);
        if candidates.is_empty() {
            return None;
        }
        let features = Features::extract(call);
        let (_, entry) = candidates.into_iter().max_by_key(|(_, entry)| {
            let timestamp = entry.recording.header.timestamp;
            let distance = std::cmp::Reverse(timestamp.0.abs_diff(now.0));
            (features.compare(&entry.features), timestamp <= now, distance)
        })?;
        Some(entry.recording.clone())
    }

    /// Consumes the uncorrelated recording that unambiguously corresponds to `call`: one with the
    /// same target and body, or else the only one that shares most of its distinctive identifiers
    /// with the call.
    pub fn take_uncorrelated(&mut self, call: &Request) -> Option<Arc<Capture>> {
        let candidates = self.uncorrelated.select_route(call);
        let index = if candidates.iter().any(|(_, entry)| entry.has_content_of(call)) {
            find_by_content(call, &candidates)
        } else {
            find_by_identifiers(call, &candidates)
        };
        let entry = &mut self.uncorrelated.entries[index?];
        entry.is_used = true;
        Some(entry.recording.clone())
    }
}

/// Calls with equal content may still be those of different customers, told apart by a header or
/// not at all. So the best matches, used ones included, must all have the same outcome.
fn find_by_content(call: &Request, candidates: &[(usize, &Entry)]) -> Option<usize> {
    let features = Features::extract(call);
    let equal_entries = || candidates.iter().filter(|(_, entry)| entry.has_content_of(call));
    let best_similarity =
        equal_entries().map(|(_, entry)| features.compare(&entry.features)).max()?;
    let best_entries: Vec<_> = equal_entries()
        .filter(|(_, entry)| features.compare(&entry.features) == best_similarity)
        .collect();
    let (index, chosen_entry) = best_entries.iter().find(|(_, entry)| !entry.is_used)?;
    let get_answer = |entry: &Entry| {
        let response = entry.recording.exchange.outcome.response();
        response.map(|response| (response.status, response.body.clone()))
    };
    // A call that names an identifier is about that entity, so its repeats are answered in order.
    let is_unambiguous = !chosen_entry.identifiers.is_empty()
        && candidates.iter().any(|(_, entry)| entry.identifiers != chosen_entry.identifiers)
        || best_entries.iter().all(|(_, entry)| get_answer(entry) == get_answer(chosen_entry));
    is_unambiguous.then_some(*index)
}

/// An identifier is distinctive if exactly one recording has it. With a single recording, a
/// constant such as an account number cannot be told from a customer's value.
fn find_by_identifiers(call: &Request, candidates: &[(usize, &Entry)]) -> Option<usize> {
    if candidates.len() < 2 {
        return None;
    }
    let find_only_owner = |identifier: &u64| {
        let mut owners = (candidates.iter())
            .filter(|(_, entry)| entry.identifiers.binary_search(identifier).is_ok());
        owners.next().filter(|_| owners.next().is_none())
    };
    let owners: Vec<_> = extract_identifiers(call).iter().filter_map(find_only_owner).collect();
    let &&(index, entry) = owners.first()?;
    let distinctive_count = entry.identifiers.iter().filter_map(find_only_owner).count();
    let is_unambiguous =
        owners.iter().all(|owner| owner.0 == index) && owners.len() * 2 >= distinctive_count;
    (is_unambiguous && !entry.is_used).then_some(index)
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{Outcome, Response};

    use super::*;
    use crate::matching::tests::{build_call, build_recording};

    /// The recording at index `i` has timestamp `10 * i` and a response with the body `i`.
    fn build_pool(kind: CaptureKind, bodies: &[&str]) -> SharedRecordings {
        let mut pool = SharedRecordings::default();
        for (index, body) in bodies.iter().enumerate() {
            let mut recording = build_recording("/send", build_call("/send", body));
            recording.header.kind = kind;
            recording.header.timestamp = Timestamp(10 * index as u64);
            let response = Response { body: index.to_string().into(), ..Response::default() };
            recording.exchange.outcome = Outcome::Response(response);
            pool.add(Arc::new(recording));
        }
        pool
    }

    fn take_index(pool: &mut SharedRecordings, body: &str) -> Option<u64> {
        Some(pool.take_uncorrelated(&build_call("/send", body))?.header.timestamp.0 / 10)
    }

    #[test]
    fn a_context_free_call_gets_the_answer_that_was_current() {
        let mut pool = build_pool(CaptureKind::ContextFreeCall, &["a", "a", "a", "b"]);
        let find_timestamp = |pool: &SharedRecordings, body, now| {
            let recording = pool.find_context_free(&build_call("/send", body), Timestamp(now));
            recording.unwrap().header.timestamp.0
        };
        assert_eq!(find_timestamp(&pool, "a", 19), 10);
        assert_eq!(find_timestamp(&pool, "a", 19), 10);
        assert_eq!(find_timestamp(&pool, "b", 0), 30);
        pool.remove_before(Timestamp(1000));
        assert_eq!(pool.context_free.entries.len(), 2);
        assert_eq!(find_timestamp(&pool, "a", 1000), 20);
    }

    #[test]
    fn an_uncorrelated_call_is_matched_once_by_its_identifiers() {
        let bodies = [
            "account=AC00001&to=15550001&order=100001",
            "account=AC00001&to=15550002&order=100002",
        ];
        let mut pool = build_pool(CaptureKind::UncorrelatedCall, &bodies);
        assert_eq!(take_index(&mut pool, "account=AC00001&to=15550009&order=500001"), None);
        assert_eq!(take_index(&mut pool, "account=AC00001&to=15550002&order=100001"), None);
        assert_eq!(take_index(&mut pool, "account=AC00001&to=15550002&order=500001"), Some(1));
        assert_eq!(take_index(&mut pool, "account=AC00001&to=15550002&order=500001"), None);
        assert_eq!(take_index(&mut pool, bodies[0]), Some(0));
    }

    #[test]
    fn an_ambiguous_call_gets_no_answer() {
        let mut pool = build_pool(CaptureKind::UncorrelatedCall, &["account=AC00001&to=15550001"]);
        assert_eq!(take_index(&mut pool, "account=AC00001&to=15550002"), None);
        let mut pool = build_pool(CaptureKind::UncorrelatedCall, &["amount=5", "amount=5"]);
        assert_eq!(take_index(&mut pool, "amount=5"), None);
    }

    #[test]
    fn a_pool_is_bounded() {
        let body = "x".repeat(MAX_POOL_BYTES / 3);
        let pool = build_pool(CaptureKind::UncorrelatedCall, &[body.as_str(); 4]);
        assert_eq!(pool.uncorrelated.entries.len(), 2);
    }
}
