//! The open requests, and the tokens that each one holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Instant;

use foldhash::HashMap;
use shadowtee_capture::{CaptureId, SessionId, Timestamp};

use super::recordings::Entry;
use super::tokens::{Token, TokenHash, Tokens};
use crate::attribution::RouteKey;

/// A token that more sessions hold is a constant, and links nothing.
const MAX_SESSION_COUNT: usize = 8;
/// An estimate of the memory of a token and of its index entry.
const HELD_TOKEN_BYTES: usize = 256;

/// Orders the requests of one [`Correlator`](super::Correlator) by when they were sent.
pub(crate) type RequestIndex = u64;

/// A call that a request has certainly made.
pub(super) struct KnownCall {
    pub content_hash: u64,
    pub recording_content_hash: u64,
    /// A digest of the recording's origin and route.
    pub shape: u64,
    /// Whether production made it before its response.
    pub was_in_flight: bool,
}

#[derive(Default)]
pub(super) struct RequestSide {
    pub responded_at: Option<Instant>,
    pub calls: Vec<KnownCall>,
}

pub(super) struct OpenRequest {
    pub id: CaptureId,
    pub session: SessionId,
    pub route: RouteKey,
    /// Whether the method is one that should have no side effect.
    pub is_safe_method: bool,
    /// When it was in flight in production.
    pub interval: RangeInclusive<Timestamp>,
    /// The tokens of production's request, and of its response.
    pub production_tokens: [Tokens; 2],
    pub sides: [RequestSide; 2],
    pub held_hashes: Vec<TokenHash>,
}

impl OpenRequest {
    /// Whether production made the recorded call before it answered this request.
    pub fn was_in_flight(&self, entry: &Entry) -> bool {
        let margin = entry.get_time_margin();
        (*self.interval.start() - margin..=*self.interval.end() + margin)
            .contains(&entry.get_start())
    }

    /// Whether production's request or response has the token.
    pub fn has_token(&self, hash: TokenHash) -> bool {
        self.production_tokens.iter().any(|tokens| tokens.contains(hash))
    }

    pub fn estimate_size(&self) -> usize {
        size_of::<Self>() + self.held_hashes.len() * HELD_TOKEN_BYTES
    }
}

/// Ties requests to the tokens of a call.
#[derive(Default)]
pub(super) struct Links {
    /// For each session, the weight of each strong token, and the first request that holds it. The
    /// session's later requests know the value too.
    sessions: HashMap<SessionId, Vec<(RequestIndex, u32)>>,
    /// Unrelated requests often share these, so they count only in a request's own messages.
    weak_tokens: Vec<Token>,
}

impl Links {
    pub fn get_weight(&self, index: RequestIndex, request: &OpenRequest) -> u32 {
        self.sum_weights(request, 0..=index)
    }

    /// Returns the weight without the tokens that an earlier request of the session holds.
    pub fn get_own_weight(&self, index: RequestIndex, request: &OpenRequest) -> u32 {
        self.sum_weights(request, index..=index)
    }

    /// Iterates over the sessions that hold a strong token, each with its first such request.
    pub fn list_sessions(&self) -> impl Iterator<Item = (SessionId, RequestIndex)> {
        (self.sessions.iter())
            .filter_map(|(&session, links)| Some((session, links.iter().map(|link| link.0).min()?)))
    }

    fn sum_weights(&self, request: &OpenRequest, holders: RangeInclusive<RequestIndex>) -> u32 {
        let links = self.sessions.get(&request.session).into_iter().flatten();
        let strong_weights = links.filter(|link| holders.contains(&link.0)).map(|link| link.1);
        let weak_tokens = self.weak_tokens.iter().filter(|token| request.has_token(token.hash));
        strong_weights.chain(weak_tokens.map(|token| token.weight)).sum()
    }
}

#[derive(Default)]
pub(super) struct OpenRequests {
    pub entries: BTreeMap<RequestIndex, OpenRequest>,
    next_index: RequestIndex,
    /// Each request that started before all later ones in production, with that time.
    earliest_starts: VecDeque<(RequestIndex, Timestamp)>,
    /// The requests that each side has not answered.
    pub in_flight: [BTreeSet<RequestIndex>; 2],
    pub sessions: HashMap<SessionId, VecDeque<RequestIndex>>,
    /// For each token, the requests of each session that hold it, in order.
    holders: HashMap<TokenHash, HashMap<SessionId, BTreeSet<RequestIndex>>>,
}

impl OpenRequests {
    pub fn insert(&mut self, request: OpenRequest, side_count: usize) -> RequestIndex {
        let index = self.next_index;
        self.next_index += 1;
        let started_at = *request.interval.start();
        while self.earliest_starts.pop_back_if(|last| last.1 >= started_at).is_some() {}
        self.earliest_starts.push_back((index, started_at));
        self.sessions.entry(request.session).or_default().push_back(index);
        self.in_flight[..side_count].iter_mut().for_each(|indexes| _ = indexes.insert(index));
        let tokens: Vec<_> =
            request.production_tokens.iter().flat_map(Tokens::iter).copied().collect();
        self.entries.insert(index, request);
        self.add_tokens(index, &tokens);
        index
    }

    pub fn add_tokens<'a>(
        &mut self,
        index: RequestIndex,
        tokens: impl IntoIterator<Item = &'a Token>,
    ) {
        let Some(request) = self.entries.get_mut(&index) else { return };
        for token in tokens {
            let sessions = self.holders.entry(token.hash).or_default();
            // One session beyond the limit marks the token as a constant.
            if (sessions.len() <= MAX_SESSION_COUNT || sessions.contains_key(&request.session))
                && sessions.entry(request.session).or_default().insert(index)
            {
                request.held_hashes.push(token.hash);
            }
        }
    }

    /// Returns a time before which no open request started in production.
    pub fn get_oldest_start(&self) -> Option<Timestamp> {
        self.earliest_starts.front().map(|first| first.1)
    }

    pub fn remove(&mut self, index: RequestIndex) -> Option<OpenRequest> {
        let request = self.entries.remove(&index)?;
        let first_index = self.entries.keys().next().map_or(self.next_index, |&first| first);
        while self.earliest_starts.pop_front_if(|first| first.0 < first_index).is_some() {}
        self.in_flight.iter_mut().for_each(|indexes| _ = indexes.remove(&index));
        if let Some(indexes) = self.sessions.get_mut(&request.session) {
            if let Ok(position) = indexes.binary_search(&index) {
                indexes.remove(position);
            }
            if indexes.is_empty() {
                self.sessions.remove(&request.session);
            }
        }
        for hash in &request.held_hashes {
            let Some(sessions) = self.holders.get_mut(hash) else { continue };
            let indexes = sessions.get_mut(&request.session);
            if indexes.is_some_and(|indexes| indexes.remove(&index) && indexes.is_empty()) {
                sessions.remove(&request.session);
            }
            if sessions.is_empty() {
                self.holders.remove(hash);
            }
        }
        Some(request)
    }

    /// Divides the weight of each strong token among the sessions that hold it, and omits constants.
    pub fn find_links<'a>(&self, tokens: impl Iterator<Item = &'a Token>) -> Links {
        let mut links = Links::default();
        for &token in tokens {
            let Some(sessions) = self.holders.get(&token.hash) else { continue };
            let is_constant = sessions.len() > MAX_SESSION_COUNT;
            if !token.is_strong() {
                links.weak_tokens.extend(Some(token).filter(|_| !(is_constant && token.is_word)));
            } else if !is_constant {
                let weight = token.weight / sessions.len() as u32;
                for (&session, indexes) in sessions {
                    let link = indexes.first().map(|&index| (index, weight));
                    links.sessions.entry(session).or_default().extend(link);
                }
            }
        }
        links
    }

    /// Whether `request`, or another one of its session, holds the token.
    pub fn is_held(&self, hash: TokenHash, request: &OpenRequest) -> bool {
        request.has_token(hash)
            || self
                .holders
                .get(&hash)
                .is_some_and(|sessions| sessions.contains_key(&request.session))
    }

    /// Whether production's messages have the token in another session, and not in that of `owner`.
    pub fn belongs_to_other_session(&self, hash: TokenHash, owner: Option<&OpenRequest>) -> bool {
        let Some(sessions) = self.holders.get(&hash) else { return false };
        sessions.len() <= MAX_SESSION_COUNT
            && owner.is_none_or(|owner| !sessions.contains_key(&owner.session))
            && sessions.values().flatten().any(|index| self.entries[index].has_token(hash))
    }
}
