//! Recordings that belong to no request.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use shadowtee_capture::{Capture, CaptureKind, Request, Timestamp};

use crate::pool::{EntryKey, Pool, RoutePool};
use crate::similarity::{Features, Identifier, extract_identifiers, hash_content};

/// How many recordings on each side of the current time a context-free call is compared with.
const CONTEXT_FREE_WINDOW: usize = 32;
/// How many distinct context-free calls of one route outlive [`SharedRecordings::remove_before`].
const MAX_RETAINED_CALL_COUNT: usize = 1024;
/// A call with more recordings of equal content than this is ambiguous.
const MAX_EQUAL_CALL_COUNT: usize = 256;
/// An identifier that more than one in this many recordings of a route have is taken for a
/// constant, such as an account number.
const COMMON_IDENTIFIER_RATIO: usize = 4;

/// The context-free and uncorrelated recordings that one sandbox may use.
#[derive(Default)]
pub struct SharedRecordings {
    context_free: Pool,
    uncorrelated: Pool,
}

impl SharedRecordings {
    /// Adds a context-free or uncorrelated call. Other kinds are ignored.
    pub fn add(&mut self, recording: Arc<Capture>) {
        match recording.header.kind {
            CaptureKind::ContextFreeCall => self.context_free.add(recording),
            CaptureKind::UncorrelatedCall => self.uncorrelated.add(recording),
            CaptureKind::Inbound { .. } | CaptureKind::Call { .. } => {}
        }
    }

    /// Removes the recordings before `timestamp`, except the newest of each context-free call.
    pub fn remove_before(&mut self, timestamp: Timestamp) {
        let old_range = ..(timestamp, 0);
        self.uncorrelated
            .remove_entries(|route| route.entries.range(old_range).map(|(&key, _)| key).collect());
        self.context_free.remove_entries(|route| {
            let mut retained_keys = HashMap::new();
            let obsolete_entries = route.entries.range(old_range).rev().filter(|&(&key, entry)| {
                retained_keys.len() >= MAX_RETAINED_CALL_COUNT
                    || *retained_keys.entry(entry.content_hash).or_insert(key) != key
            });
            obsolete_entries.map(|(&key, _)| key).collect()
        });
    }

    /// Returns the most similar context-free recording of the call's route. Among equals it is the
    /// last one up to `now`, or else the first one after it. Recordings are reusable.
    pub fn find_context_free(&self, call: &Request, now: Timestamp) -> Option<Arc<Capture>> {
        let route = &self.context_free.routes[self.context_free.find_route(call)?];
        let (earlier, later) = (..=(now, u64::MAX), (now, u64::MAX)..);
        let keys: Vec<&EntryKey> = match route.index.get(&hash_content(call)) {
            Some(keys) => take_window(keys.range(earlier), keys.range(later)).collect(),
            None => take_window(route.entries.range(earlier), route.entries.range(later))
                .map(|(key, _)| key)
                .collect(),
        };
        let features = Features::extract(call);
        let best_key = keys.into_iter().max_by_key(|&key| {
            let similarity = features.compare(&Features::extract(route.entries[key].request()));
            (similarity, key.0 <= now, Reverse(key.0.0.abs_diff(now.0)))
        })?;
        Some(route.entries[best_key].recording.clone())
    }

    /// Consumes the uncorrelated recording that unambiguously corresponds to `call`: one with the
    /// same target and body, or else the oldest that is about the same entities.
    ///
    /// `mask_word` tokenizes a word, since a literal of the service is masked in the recording.
    pub fn take_uncorrelated(
        &mut self,
        call: &Request,
        mask_word: impl Fn(&str) -> String,
    ) -> Option<Arc<Capture>> {
        let route_index = self.uncorrelated.find_route(call)?;
        let route = &mut self.uncorrelated.routes[route_index];
        let key = match route.index.get(&hash_content(call)) {
            Some(keys) if keys.len() > MAX_EQUAL_CALL_COUNT => None,
            Some(keys) => find_by_content(route, call, keys.iter().copied().collect()),
            None => find_by_identifiers(route, call, mask_word),
        };
        let entry = route.entries.get_mut(&key?)?;
        entry.is_used = true;
        Some(entry.recording.clone())
    }
}

fn take_window<I: DoubleEndedIterator>(earlier: I, later: I) -> impl Iterator<Item = I::Item> {
    earlier.rev().take(CONTEXT_FREE_WINDOW).chain(later.take(CONTEXT_FREE_WINDOW))
}

/// Whether `identifier` separates some recordings of the route from most others. With a single
/// recording, a constant cannot be told from a customer's value.
fn is_distinctive(route: &RoutePool, identifier: u64) -> bool {
    let (owner_count, entry_count) = (route.count_owners(identifier), route.entries.len());
    owner_count < entry_count && owner_count <= (entry_count / COMMON_IDENTIFIER_RATIO).max(1)
}

/// Calls with equal content may be those of different customers. They are answered in order only
/// if they name an entity, or if the order makes no difference.
fn find_by_content(route: &RoutePool, call: &Request, mut keys: Vec<EntryKey>) -> Option<EntryKey> {
    if keys.len() > 1 {
        let features = Features::extract(call);
        let compare =
            |key: &EntryKey| features.compare(&Features::extract(route.entries[key].request()));
        let best_similarity = keys.iter().map(compare).max()?;
        keys.retain(|key| compare(key) == best_similarity);
    }
    let chosen_key = *keys.iter().find(|key| !route.entries[key].is_used)?;
    let get_answer = |key: &EntryKey| {
        let response = route.entries[key].recording.exchange.outcome.response();
        response.map(|response| (response.status, &response.body))
    };
    let names_entity = (route.entries[&chosen_key].identifiers.iter())
        .any(|identifier| identifier.is_contact || is_distinctive(route, identifier.hash));
    (names_entity || keys.iter().all(|key| get_answer(key) == get_answer(&chosen_key)))
        .then_some(chosen_key)
}

/// The recording must have every identifier of the call that production used at all, and the call
/// every phone number and email address of the recording, and at least half of its distinctive
/// identifiers. The rest are taken for generated values.
fn find_by_identifiers(
    route: &RoutePool,
    call: &Request,
    mask_word: impl Fn(&str) -> String,
) -> Option<EntryKey> {
    let is_known = |identifier: &Identifier| route.count_owners(identifier.hash) > 0;
    let known_identifiers = extract_identifiers(call, |word| {
        let identifier = Some(Identifier::from_word(word)?).filter(is_known);
        identifier.or_else(|| Identifier::from_word(&mask_word(word)).filter(is_known))
    });
    let rarest_hash = (known_identifiers.iter())
        .filter(|identifier| is_distinctive(route, identifier.hash) || identifier.is_contact)
        .map(|identifier| identifier.hash)
        .min_by_key(|&hash| route.count_owners(hash))?;
    let is_match = |key: &&EntryKey| {
        let entry = &route.entries[key];
        if entry.is_used
            || !known_identifiers.iter().all(|identifier| entry.identifiers.contains(identifier))
        {
            return false;
        }
        let (shared, missing): (Vec<_>, Vec<_>) = (entry.identifiers.iter())
            .filter(|identifier| is_distinctive(route, identifier.hash) || identifier.is_contact)
            .partition(|identifier| known_identifiers.contains(identifier));
        shared.len() >= missing.len()
            && !missing.iter().any(|identifier: &&Identifier| identifier.is_contact)
    };
    route.index[&rarest_hash].iter().find(is_match).copied()
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{Outcome, Response};

    use super::*;
    use crate::matching::tests::{build_call, build_recording};
    use crate::pool::MAX_POOL_BYTES;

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
        Some(
            pool.take_uncorrelated(&build_call("/send", body), |word| word.replace("777", "999"))?
                .header
                .timestamp
                .0
                / 10,
        )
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
        assert_eq!(pool.context_free.routes[0].entries.len(), 2);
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
    fn a_literal_of_the_call_matches_its_token_in_the_recording() {
        let bodies = [
            "from=%2B15559990&to=%2B15550001&id=100001",
            "from=%2B15559990&to=%2B15550002&id=100002",
        ];
        let mut pool = build_pool(CaptureKind::UncorrelatedCall, &bodies);
        assert_eq!(take_index(&mut pool, "from=%2B15558880&to=%2B15550002&id=500001"), None);
        assert_eq!(take_index(&mut pool, "from=%2B15557770&to=%2B15550002&id=500001"), Some(1));
    }

    #[test]
    fn an_ambiguous_call_gets_no_answer() {
        let mut pool = build_pool(CaptureKind::UncorrelatedCall, &["account=AC00001&to=15550001"]);
        assert_eq!(take_index(&mut pool, "account=AC00001&to=15550002"), None);
        let mut pool = build_pool(CaptureKind::UncorrelatedCall, &["amount=5", "amount=5"]);
        assert_eq!(take_index(&mut pool, "amount=5"), None);
    }

    #[test]
    fn a_frequent_customer_gets_its_own_answers_in_order() {
        let format_body = |customer: u32, order: u32| {
            format!("from=%2B15559999&to=%2B1555000{customer}&order={order}")
        };
        let bodies = [1, 2, 1, 1]
            .into_iter()
            .zip(100_000..)
            .map(|(customer, order)| format_body(customer, order));
        let bodies: Vec<_> = bodies.collect();
        let mut pool = build_pool(
            CaptureKind::UncorrelatedCall,
            &bodies.iter().map(String::as_str).collect::<Vec<_>>(),
        );
        let indexes = [3, 1, 1, 2, 1, 1]
            .map(|customer| take_index(&mut pool, &format_body(customer, 500_000)));
        assert_eq!(indexes, [None, Some(0), Some(2), Some(1), Some(3), None]);
        pool.remove_before(Timestamp(1000));
        assert!(pool.uncorrelated.routes.is_empty());
    }

    #[test]
    fn a_pool_is_bounded() {
        let body = "x".repeat(MAX_POOL_BYTES / 3);
        let pool = build_pool(CaptureKind::UncorrelatedCall, &[body.as_str(); 4]);
        assert_eq!(pool.uncorrelated.routes[0].entries.len(), 2);
    }
}
