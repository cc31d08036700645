//! Ranks the requests that may have made a call.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use super::recordings::Entry;
use super::requests::{Links, OpenRequest, RequestIndex};
use super::tokens::{STRONG_WEIGHT, Token};
use super::{Correlator, ParsedCall};

/// The lead over every other request that makes an owner certain.
pub(super) const MIN_MARGIN: u32 = 12;
/// Values that weigh less are no evidence, even for a request that is expected to make the call.
const MIN_VALUE_WEIGHT: u32 = 9;
/// The score of a request that is in flight at the call, and was at the recording.
const IN_FLIGHT_SCORE: u32 = 18;
/// The score of a request whose method allows side effects.
const UNSAFE_METHOD_SCORE: u32 = 18;
/// The score of a request whose route is known to make such a call, and which has not made it yet.
const KNOWN_PATTERN_SCORE: u32 = 24;
/// The score of a request that has made an equal call.
const REPEAT_SCORE: u32 = 36;
/// A call that shares no value with an answered request can be its own for this long.
const UNLINKED_CALL_WINDOW: Duration = Duration::from_millis(250);
/// How many of the newest requests, overall and of one session, are examined.
const MAX_EXAMINED_COUNT: usize = 256;
const MAX_OWNER_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Ranking {
    /// The best request, then those that are close to it.
    pub owners: Vec<RequestIndex>,
    pub score: u32,
    /// Whether a value ties the call or the recording to the best request.
    pub has_evidence: bool,
}

impl Correlator {
    /// Ranks the requests that can own the call, and `entry` if it is to be the answer.
    pub(super) fn rank_owners(&self, parsed: &ParsedCall, entry: Option<&Entry>) -> Ranking {
        let recorded_tokens = entry.into_iter().flat_map(|entry| {
            let is_new = |token: &&Token| !entry.call_tokens.contains(token.hash);
            entry.call_tokens.iter().chain(entry.answer_tokens.iter().filter(is_new))
        });
        let recorded_tokens = recorded_tokens.filter(|token| !parsed.tokens.contains(token.hash));
        let links = self.requests.find_links(parsed.tokens.iter().chain(recorded_tokens));
        let is_background = self.is_background_call(parsed.call.request);
        let mut scores: Vec<_> = (self.list_contenders(parsed, &links).into_iter())
            .filter_map(|index| {
                let request = self.requests.entries.get(&index)?;
                let weight = links.get_weight(index, request);
                let (score, has_evidence) = self.score_request(request, parsed, entry, weight)?;
                (has_evidence || !is_background).then_some((weight + score, index, has_evidence))
            })
            .collect();
        scores.sort_unstable_by_key(|&(score, index, _)| (Reverse(score), index));
        let Some(&(best_score, _, has_evidence)) = scores.first() else {
            return Ranking::default();
        };
        let owners = (scores.iter())
            .filter(|(score, ..)| !has_evidence || score + MIN_MARGIN > best_score)
            .map(|&(_, index, _)| index);
        Ranking { owners: owners.take(MAX_OWNER_COUNT).collect(), score: best_score, has_evidence }
    }

    /// Whether production's messages alone tie `entry` to the request at `index` as well as to any.
    pub(super) fn is_likely_owner(&self, index: RequestIndex, entry: &Entry) -> bool {
        let request = &self.requests.entries[&index];
        let was_in_flight = request.was_in_flight(entry);
        let list_tokens = |request| {
            let tokens = entry.call_tokens.iter().chain(entry.answer_tokens.iter());
            tokens
                .filter(move |token| !token.is_word && OpenRequest::has_token(request, token.hash))
        };
        let sum_weights = |request| list_tokens(request).map(|token| token.weight).sum::<u32>();
        let links = self.requests.find_links(list_tokens(request));
        let weight = links.get_weight(index, request);
        let is_known =
            self.known_patterns.contains(&(request.route, entry.get_shape(), was_in_flight));
        // A value that the session already had ties a late call to none of its requests.
        let own_weight =
            if was_in_flight || is_known { weight } else { links.get_own_weight(index, request) };
        self.is_in_window(request, entry)
            && own_weight >= if is_known { MIN_VALUE_WEIGHT } else { STRONG_WEIGHT }
            && (self.requests.sessions[&request.session].iter())
                .map(|index| &self.requests.entries[index])
                .filter(|other| self.is_in_window(other, entry) && !other.is_safe_method)
                .all(|other| sum_weights(other) < sum_weights(request) + MIN_MARGIN)
    }

    /// Returns the requests in flight, those of linked sessions, and those that just ended.
    fn list_contenders(&self, parsed: &ParsedCall, links: &Links) -> BTreeSet<RequestIndex> {
        if let Some(parent) = parsed.call.parent {
            return [parent].into();
        }
        let mut indexes = self.requests.in_flight[parsed.call.side as usize].clone();
        indexes.extend(self.requests.entries.keys().rev().take(MAX_EXAMINED_COUNT));
        for (session, first_index) in links.list_sessions() {
            let later_indexes = (self.requests.sessions.get(&session).into_iter().flatten().rev())
                .take_while(|&&index| index >= first_index);
            indexes.extend(later_indexes.take(MAX_EXAMINED_COUNT).chain([&first_index]));
        }
        indexes
    }

    fn is_in_window(&self, request: &OpenRequest, entry: &Entry) -> bool {
        entry.get_start() + entry.get_time_margin() >= *request.interval.start()
            && entry.recording.header.timestamp <= *request.interval.end() + self.call_window
    }

    /// Returns the score for everything but values, and whether values of `weight` are evidence. Returns
    /// `None` if `request` cannot be the owner.
    fn score_request(
        &self,
        request: &OpenRequest,
        parsed: &ParsedCall,
        entry: Option<&Entry>,
        weight: u32,
    ) -> Option<(u32, bool)> {
        let side = &request.sides[parsed.call.side as usize];
        let was_in_flight = entry.is_none_or(|entry| request.was_in_flight(entry));
        let is_in_flight = side.responded_at.is_none() && was_in_flight;
        if entry.is_some_and(|entry| !self.is_in_window(request, entry)) {
            return None;
        }
        let is_known = entry.is_some_and(|entry| {
            self.known_patterns.contains(&(request.route, entry.get_shape(), was_in_flight))
        });
        let min_weight = if is_in_flight || is_known { MIN_VALUE_WEIGHT } else { STRONG_WEIGHT };
        let is_repeat = entry.is_none()
            && side.calls.iter().any(|call| call.content_hash == parsed.content_hash);
        let has_evidence = weight >= min_weight || is_repeat || parsed.call.parent.is_some();
        if !(has_evidence || (is_in_flight && is_known)) {
            let is_recent = (side.responded_at)
                .is_none_or(|time| parsed.call.received_at <= time + UNLINKED_CALL_WINDOW);
            let was_recent = entry.is_none_or(|entry| {
                entry.get_start() <= *request.interval.end() + UNLINKED_CALL_WINDOW
            });
            let is_possible = is_in_flight || (is_recent && was_recent && !request.is_safe_method);
            return is_possible.then_some((u32::from(is_in_flight) * IN_FLIGHT_SCORE, false));
        }
        let is_expected = entry.is_some_and(|entry| {
            let shape = entry.get_shape();
            let has_made_call = (side.calls.iter())
                .any(|call| (call.shape, call.was_in_flight) == (shape, was_in_flight));
            is_known && (is_in_flight || !has_made_call)
        });
        let scores = [
            (is_in_flight, IN_FLIGHT_SCORE),
            (!request.is_safe_method, UNSAFE_METHOD_SCORE),
            (is_expected, KNOWN_PATTERN_SCORE),
            (is_repeat, REPEAT_SCORE),
        ];
        let score = scores.iter().map(|&(applies, score)| u32::from(applies) * score).sum();
        Some((score, has_evidence))
    }
}
