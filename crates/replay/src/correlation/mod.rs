//! Finds the request, and the recording, of a call that carries no context.
//!
//! Both are chosen together. A request can own a recording that production made while the request
//! was in flight, or within `call_window` after it. `owners` ranks such requests by time and by
//! shared values, and `selection` rejects a recording that may be about another customer. If several
//! requests are close, the call is compared as part of each, and none of them can be blamed for it.

mod owners;
mod recordings;
mod requests;
mod selection;
#[cfg(test)]
mod tests;
mod tokens;

use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{Capture, CaptureId, Request, Response, SessionId, Timestamp};
use shadowtee_diff::is_safe_method;
use shadowtee_verdict::Side;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::recordings::UncorrelatedRecordings;
use self::recordings::{Entry, RouteRecordings, Usage};
pub(crate) use self::requests::RequestIndex;
use self::requests::{KnownCall, OpenRequest, OpenRequests};
use self::selection::{GeneratedCounts, Selection};
pub(crate) use self::tokens::hash_destination;
use self::tokens::{Tokens, hash_content};
use crate::attribution::RouteKey;

/// The learned sets stop growing at this size.
const MAX_LEARNED_COUNT: usize = 1 << 14;
/// How many recordings of one route a search examines on each side of its starting time.
const MAX_SEARCH_COUNT: usize = 128;

/// A call without context, as one side made it.
pub(crate) struct Call<'a> {
    pub side: Side,
    pub request: &'a Request,
    pub received_at: Instant,
    /// The request that the call names, if the side propagates a context and production does not.
    pub parent: Option<RequestIndex>,
}

/// What a call gets, and whose it is.
#[derive(Debug)]
pub(crate) struct Correlation {
    /// The requests that may have made the call, the likeliest first. A background job has none.
    pub owners: Vec<CaptureId>,
    pub answer: Answer,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Answer {
    Recording(Rc<Capture>),
    /// Production made no such call.
    Missing,
    /// A recording may be the call's own, and may be another customer's.
    Withheld,
}

/// A call with the values that were extracted from it.
struct ParsedCall<'a> {
    call: &'a Call<'a>,
    tokens: Tokens,
    content_hash: u64,
}

/// An inbound route, the shape of a call, and whether it is made before the response.
type CallPattern = (RouteKey, u64, bool);

/// Correlates the calls of one environment.
pub(crate) struct Correlator {
    call_window: Duration,
    side_count: usize,
    extracts_tokens: bool,
    requests: OpenRequests,
    known_patterns: HashSet<CallPattern>,
    /// The destinations of calls that were made while no request could have made them.
    background_destinations: HashSet<u64>,
    /// The sides and undeclared destinations of refused HTTP calls.
    undeclared_origins: HashSet<(usize, u64)>,
    /// By side, inbound route and call shape.
    generated_counts: HashMap<(usize, RouteKey, u64), GeneratedCounts>,
}

impl Correlator {
    pub fn new(call_window: Duration, side_count: usize) -> Self {
        Self {
            call_window,
            side_count,
            extracts_tokens: false,
            requests: OpenRequests::default(),
            known_patterns: HashSet::default(),
            background_destinations: HashSet::default(),
            undeclared_origins: HashSet::default(),
            generated_counts: HashMap::default(),
        }
    }

    /// Makes the values of later requests count. A service that propagates its context never needs it.
    pub fn enable_tokens(&mut self) {
        self.extracts_tokens = true;
    }

    /// Registers a request just before it is sent.
    pub fn open_request(
        &mut self,
        capture: &Capture,
        session: SessionId,
        route: RouteKey,
        mask_word: impl Fn(&str) -> String,
    ) -> RequestIndex {
        let Capture { header, latency, exchange, .. } = capture;
        let production_tokens =
            self.extracts_tokens.then(|| Tokens::from_exchange(exchange, mask_word));
        let clock_error = Duration::from_micros(header.clock_error_us.into());
        let request = OpenRequest {
            id: header.id,
            session,
            route,
            is_safe_method: is_safe_method(&exchange.request.method),
            interval: header.timestamp - *latency - clock_error..=header.timestamp + clock_error,
            production_tokens: production_tokens.unwrap_or_default(),
            sides: Default::default(),
            held_hashes: Vec::new(),
        };
        self.requests.insert(request, self.side_count)
    }

    /// Ends the time in which the request is in flight on `side`. Returns the memory that it holds.
    pub fn end_request(
        &mut self,
        index: RequestIndex,
        side: Side,
        response: Option<&Response>,
        responded_at: Instant,
    ) -> usize {
        self.requests.in_flight[side as usize].remove(&index);
        let tokens = response.filter(|_| self.extracts_tokens).map(Tokens::from_response);
        self.requests.add_tokens(index, tokens.unwrap_or_default().iter());
        let Some(request) = self.requests.entries.get_mut(&index) else { return 0 };
        request.sides[side as usize].responded_at = Some(responded_at);
        request.estimate_size() / self.side_count
    }

    pub fn close_request(&mut self, index: RequestIndex) {
        self.requests.remove(index);
    }

    /// Returns a time before which no open request started in production.
    pub fn get_oldest_start(&self) -> Option<Timestamp> {
        self.requests.get_oldest_start()
    }

    /// Chooses the answer to `call`, and consumes it for the call's side. `mask_word` tokenizes a
    /// word.
    pub fn correlate_call(
        &mut self,
        recordings: &mut UncorrelatedRecordings,
        call: &Call,
        mask_word: impl Fn(&str) -> String,
    ) -> Correlation {
        let Some(route) = recordings.find_route(call.request) else {
            return Correlation { owners: self.find_owners(call), answer: Answer::Missing };
        };
        let tokens =
            Tokens::from_call(call.request, |hash| route.count_entries(hash) > 0, mask_word);
        let parsed = ParsedCall { call, tokens, content_hash: hash_content(call.request) };
        let (key, owners, score) = match self.select_recording(route, &parsed) {
            Selection::Found { key, owners, score } => (key, owners, score),
            Selection::Withheld(owners) => {
                return Correlation { owners: self.get_ids(&owners), answer: Answer::Withheld };
            }
            Selection::Missing => {
                return Correlation { owners: self.find_owners(call), answer: Answer::Missing };
            }
        };
        if let [owner] = owners[..] {
            self.record_known_call(owner, &parsed, route, &route.entries[&key]);
        }
        let entry = route.entries.get_mut(&key).expect("the selection has an entry's key");
        let mut owners = self.get_ids(&owners);
        // Both sides' calls are compared as part of the same requests.
        if let Some(other_usage) = &entry.usages[1 - call.side as usize]
            && (owners.is_empty() || other_usage.owners.iter().any(|id| owners.contains(id)))
        {
            owners.clone_from(&other_usage.owners);
        }
        entry.usages[call.side as usize] = Some(Usage { owners: owners.clone(), score });
        Correlation { owners, answer: Answer::Recording(entry.recording.clone()) }
    }

    /// Returns the requests that may have made a call which gets no recording.
    pub fn find_owners(&mut self, call: &Call) -> Vec<CaptureId> {
        let (tokens, content_hash) =
            (Tokens::from_request(call.request), hash_content(call.request));
        let ranking = self.rank_owners(&ParsedCall { call, tokens, content_hash }, None);
        // The control makes the calls that production made, so one without a recording or a known
        // value is a background job's.
        if ranking.owners.is_empty() || (call.side == Side::Control && !ranking.has_evidence) {
            insert_bounded(&mut self.background_destinations, hash_destination(call.request));
        }
        self.get_ids(&ranking.owners)
    }

    /// Whether `call` goes to a destination that a background job calls.
    pub fn is_background_call(&self, call: &Request) -> bool {
        self.background_destinations.contains(&hash_destination(call))
    }

    /// Records that `side` has made an HTTP call to `destination`, which is undeclared.
    pub fn add_undeclared_origin(&mut self, side: Side, destination: &str) {
        let key = (side as usize, xxh3_64(destination.as_bytes()));
        insert_bounded(&mut self.undeclared_origins, key);
    }

    pub fn is_undeclared_origin(&self, side: Side, destination: &str) -> bool {
        self.undeclared_origins.contains(&(side as usize, xxh3_64(destination.as_bytes())))
    }

    /// Returns the recordings that `side` has not used, and that a value ties to the request.
    pub fn find_unused_recordings(
        &self,
        recordings: &UncorrelatedRecordings,
        index: RequestIndex,
        side: Side,
    ) -> Vec<Rc<Capture>> {
        let Some(request) = self.requests.entries.get(&index) else { return Vec::new() };
        let range = *request.interval.start()..=*request.interval.end() + self.call_window;
        let mut unused = Vec::<Rc<Capture>>::new();
        for route in &recordings.routes {
            let hashes = (request.production_tokens.iter().flat_map(Tokens::iter))
                .filter(|token| token.is_strong() && route.count_entries(token.hash) > 0)
                .map(|token| (Some(token.hash), range.clone()));
            // A short value, or one in the answer, counts only while the request was in flight.
            let entries = (hashes.chain([(None, request.interval.clone())]))
                .flat_map(|(hash, range)| route.list_entries(hash, range).take(MAX_SEARCH_COUNT));
            for entry in entries.filter(|entry| entry.usages[side as usize].is_none()) {
                if !unused.iter().any(|known| Rc::ptr_eq(known, &entry.recording))
                    && self.is_likely_owner(index, entry)
                {
                    unused.push(entry.recording.clone());
                }
            }
        }
        unused
    }

    fn record_known_call(
        &mut self,
        owner: RequestIndex,
        parsed: &ParsedCall,
        route: &RouteRecordings,
        entry: &Entry,
    ) {
        // The session's later calls repeat these values.
        let shared_tokens = (parsed.tokens.iter())
            .filter(|token| entry.call_tokens.contains(token.hash) && route.is_rare(token.hash));
        let new_tokens =
            entry.answer_tokens.iter().filter(|token| !entry.call_tokens.contains(token.hash));
        let tokens = shared_tokens.chain(new_tokens).filter(|token| token.is_strong());
        self.requests.add_tokens(owner, tokens);
        let Some(request) = self.requests.entries.get_mut(&owner) else { return };
        let (shape, was_in_flight) = (entry.get_shape(), request.was_in_flight(entry));
        insert_bounded(&mut self.known_patterns, (request.route, shape, was_in_flight));
        request.sides[parsed.call.side as usize].calls.push(KnownCall {
            content_hash: parsed.content_hash,
            recording_content_hash: entry.content_hash,
            shape,
            was_in_flight,
        });
    }

    fn get_ids(&self, indexes: &[RequestIndex]) -> Vec<CaptureId> {
        indexes.iter().map(|index| self.requests.entries[index].id).collect()
    }
}

fn insert_bounded<T: Eq + std::hash::Hash>(set: &mut HashSet<T>, value: T) {
    if set.len() < MAX_LEARNED_COUNT {
        set.insert(value);
    }
}
