//! Selects the recording that answers a call, and rejects those that may be another customer's.

use std::cmp::Reverse;
use std::collections::VecDeque;

use shadowtee_capture::{CaptureId, Timestamp};
use shadowtee_interceptor::Features;

use super::owners::{MIN_MARGIN, Ranking};
use super::recordings::{Entry, EntryKey, RouteRecordings};
use super::requests::{OpenRequest, RequestIndex};
use super::tokens::{STRONG_WEIGHT, Token, Tokens};
use super::{Correlator, MAX_LEARNED_COUNT, MAX_SEARCH_COUNT, ParsedCall};

/// How many recordings must show a count of generated values before it is trusted.
const MIN_OBSERVATION_COUNT: usize = 3;
const MAX_OBSERVATION_COUNT: usize = 32;

pub(super) enum Selection {
    Found { key: EntryKey, owners: Vec<RequestIndex>, score: u32 },
    Withheld(Vec<RequestIndex>),
    Missing,
}

/// How many values of a kind of recording are generated anew in each execution, such as a nonce. A
/// recording with more unexplained values than most others also has another customer's.
#[derive(Default)]
pub(super) struct GeneratedCounts(VecDeque<(CaptureId, usize)>);

impl GeneratedCounts {
    /// Records an observation, and returns whether most of the recent ones had as many values.
    fn check_count(&mut self, recording_id: CaptureId, unexplained_count: usize) -> bool {
        self.0.retain(|&(id, _)| id != recording_id);
        let equal_count = self.0.iter().filter(|&&(_, count)| count >= unexplained_count).count();
        let is_explained = self.0.len() >= MIN_OBSERVATION_COUNT && equal_count * 2 > self.0.len();
        self.0.truncate(MAX_OBSERVATION_COUNT - 1);
        self.0.push_front((recording_id, unexplained_count));
        is_explained
    }
}

/// What ties a recording to a call, and what does not.
struct Evidence {
    /// Whether both name the same entity, or the recording has a value of the owner's session.
    is_linked: bool,
    /// How many of the recording's values are neither in the call nor in the owner's session.
    unexplained_count: usize,
}

struct Candidate<'a> {
    entry: &'a Entry,
    ranking: Ranking,
    evidence: Evidence,
    timing: Timing,
}

/// How a call and a recording relate to their owner. A greater one is more certain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timing {
    /// The owner has been answered.
    Late,
    /// Production made the call after the response, which this side has not sent yet.
    Early,
    /// The call has a value that the owner's response on this side introduced.
    LateWithOwnValue,
    /// Both calls precede the response.
    InFlight,
}

impl Correlator {
    pub(super) fn select_recording(
        &mut self,
        route: &RouteRecordings,
        parsed: &ParsedCall,
    ) -> Selection {
        let candidates: Vec<_> = (self.list_entries(route, parsed).into_iter())
            .filter_map(|entry| self.evaluate_entry(route, parsed, entry))
            .collect();
        let Some(Candidate { entry, ranking, evidence, .. }) =
            self.choose_candidate(parsed, candidates)
        else {
            return Selection::Missing;
        };
        let owner = ranking.owners.first().map(|index| &self.requests.entries[index]);
        let is_certain = if evidence.is_linked {
            let key = (
                parsed.call.side as usize,
                owner.map_or(0, |owner| owner.route),
                entry.get_shape(),
            );
            let has_capacity = self.generated_counts.len() < MAX_LEARNED_COUNT;
            let is_explained = (has_capacity || self.generated_counts.contains_key(&key))
                && (self.generated_counts.entry(key).or_default())
                    .check_count(entry.recording.header.id, evidence.unexplained_count);
            is_explained || evidence.unexplained_count == 0
        } else {
            evidence.unexplained_count == 0 && has_interchangeable_answer(route, entry, owner)
        };
        match is_certain {
            true => Selection::Found {
                key: entry.get_key(),
                owners: ranking.owners,
                score: ranking.score,
            },
            false => Selection::Withheld(self.rank_owners(parsed, None).owners),
        }
    }

    /// Returns the entries that have every identifier of the call that production used at all.
    fn list_entries<'a>(&self, route: &'a RouteRecordings, parsed: &ParsedCall) -> Vec<&'a Entry> {
        let required_hashes: Vec<_> = (parsed.tokens.iter().filter(|token| token.is_strong()))
            .map(|token| token.hash)
            .filter(|&hash| route.count_entries(hash) > 0)
            .collect();
        let rarest_hash = (required_hashes.iter().copied())
            .chain(Some(parsed.content_hash).filter(|&hash| route.count_entries(hash) > 0))
            .min_by_key(|&hash| route.count_entries(hash));
        let newest_request = match parsed.call.parent {
            Some(parent) => self.requests.entries.get(&parent),
            None => self.requests.entries.values().next_back(),
        };
        let now = newest_request.map_or(Timestamp::MAX, |request| *request.interval.end());
        let earlier = route.list_entries(rarest_hash, Timestamp(0)..=now).rev();
        let later = route.list_entries(rarest_hash, now..=Timestamp::MAX);
        let later = later.filter(|entry| entry.recording.header.timestamp > now);
        (earlier.take(MAX_SEARCH_COUNT).chain(later.take(MAX_SEARCH_COUNT)))
            .filter(|entry| required_hashes.iter().all(|&hash| entry.call_tokens.contains(hash)))
            .filter(|entry| {
                (entry.call_tokens.iter())
                    .all(|token| !token.is_contact || parsed.tokens.contains(token.hash))
            })
            .collect()
    }

    /// Returns `None` if `entry` is not the call's recording.
    fn evaluate_entry<'a>(
        &self,
        route: &RouteRecordings,
        parsed: &ParsedCall,
        entry: &'a Entry,
    ) -> Option<Candidate<'a>> {
        let ranking = self.rank_owners(parsed, Some(entry));
        let owner = ranking.owners.first().map(|index| &self.requests.entries[index]);
        if let Some(usage) = &entry.usages[parsed.call.side as usize] {
            // An extra call of the session's earlier request may have taken it.
            let owner = owner?;
            let is_another_request = !usage.owners.is_empty() && !usage.owners.contains(&owner.id);
            if !is_another_request || ranking.score < usage.score + MIN_MARGIN {
                return None;
            }
        }
        let has_foreign_token = |tokens: &Tokens, other_tokens: &Tokens| {
            (tokens.iter().filter(|token| token.is_strong() && !other_tokens.contains(token.hash)))
                .any(|token| self.requests.belongs_to_other_session(token.hash, owner))
        };
        let has_conflict = has_foreign_token(&parsed.tokens, &entry.call_tokens)
            || has_foreign_token(&entry.call_tokens, &parsed.tokens);
        let mut in_flight = self.requests.in_flight[parsed.call.side as usize].iter();
        let is_surplus = owner.is_some_and(|owner| is_surplus_call(owner, parsed, entry))
            || in_flight
                .any(|index| is_repeated_call(&self.requests.entries[index], parsed, entry));
        if has_conflict || is_surplus {
            return None;
        }
        let evidence = self.collect_evidence(route, parsed, entry, ranking.owners.first().copied());
        let timing = ranking
            .owners
            .first()
            .map_or(Timing::Late, |&index| self.classify_timing(index, parsed, entry));
        Some(Candidate { entry, ranking, evidence, timing })
    }

    fn classify_timing(&self, index: RequestIndex, parsed: &ParsedCall, entry: &Entry) -> Timing {
        let owner = &self.requests.entries[&index];
        let new_tokens = (parsed.tokens.iter())
            .filter(|token| token.is_strong() && !entry.call_tokens.contains(token.hash));
        match owner.sides[parsed.call.side as usize].responded_at {
            None if owner.was_in_flight(entry) => Timing::InFlight,
            _ if self.requests.find_links(new_tokens).get_own_weight(index, owner) > 0 => {
                Timing::LateWithOwnValue
            }
            None => Timing::Early,
            Some(_) => Timing::Late,
        }
    }

    fn collect_evidence(
        &self,
        route: &RouteRecordings,
        parsed: &ParsedCall,
        entry: &Entry,
        owner_index: Option<RequestIndex>,
    ) -> Evidence {
        let owner = owner_index.map(|index| &self.requests.entries[&index]);
        let is_held =
            |token: &Token| owner.is_some_and(|owner| self.requests.is_held(token.hash, owner));
        let (shared, differing): (Vec<&Token>, Vec<&Token>) =
            entry.call_tokens.iter().partition(|token| parsed.tokens.contains(token.hash));
        let names_entity = shared.iter().any(|token| {
            token.is_contact
                || (route.is_rare(token.hash) && (token.is_strong() || is_held(token)))
                || (token.is_strong() && is_held(token))
        });
        let new_tokens =
            entry.answer_tokens.iter().filter(|token| !entry.call_tokens.contains(token.hash));
        let links = self
            .requests
            .find_links(differing.iter().copied().chain(new_tokens).filter(|token| !token.is_word));
        let link_weight =
            owner_index.zip(owner).map_or(0, |(index, owner)| links.get_weight(index, owner));
        let has_session_link = link_weight >= STRONG_WEIGHT;
        let was_in_flight = owner.is_some_and(|owner| owner.was_in_flight(entry));
        // A message to an address in the request is that request's, whatever code it contains.
        let has_own_contact = shared.iter().any(|token| {
            token.is_contact
                && owner.is_some_and(|owner| owner.production_tokens[0].contains(token.hash))
        });
        let has_contact = shared.iter().any(|token| token.is_contact && route.is_rare(token.hash));
        let is_unexplained = |token: &&&Token| match token.is_strong() {
            true => !is_held(token),
            false => {
                let is_common = route.count_entries(token.hash) > (route.entries.len() / 2).max(1);
                !(is_held(token) || is_common || has_session_link || has_contact)
            }
        };
        Evidence {
            is_linked: names_entity
                || has_session_link
                || (was_in_flight && link_weight >= MIN_MARGIN),
            unexplained_count: match has_own_contact {
                true => 0,
                false => differing.iter().filter(is_unexplained).count(),
            },
        }
    }

    /// Finds the likeliest request, and then the best of the recordings that it can own.
    fn choose_candidate<'a>(
        &self,
        parsed: &ParsedCall,
        mut candidates: Vec<Candidate<'a>>,
    ) -> Option<Candidate<'a>> {
        let rank_candidate = |Candidate { entry, ranking, evidence, timing }: &Candidate| {
            let tie_breaker = (Reverse(evidence.unexplained_count), Reverse(entry.get_key()));
            (evidence.is_linked, *timing, ranking.score, tie_breaker)
        };
        let best = candidates.iter().max_by_key(|candidate| rank_candidate(candidate))?;
        let owner_index = best.ranking.owners.first().copied();
        if best.timing == Timing::InFlight && candidates.len() > 1 {
            // One request's calls are told apart as they are with a context.
            candidates.retain(|other| {
                other.timing == Timing::InFlight
                    && other.ranking.owners.first() == owner_index.as_ref()
            });
            let features = Features::extract(parsed.call.request);
            return candidates.into_iter().max_by_key(|Candidate { entry, evidence, .. }| {
                let similarity =
                    features.compare(&Features::extract(&entry.recording.exchange.request));
                (
                    evidence.is_linked,
                    Reverse(evidence.unexplained_count),
                    similarity,
                    Reverse(entry.get_key()),
                )
            });
        }
        candidates.sort_by_key(rank_candidate);
        let mut best = candidates.pop()?;
        // Nothing in the call shows which of its customer's requests made it.
        let rivals = candidates.iter().filter(|other| {
            best.timing <= Timing::Early
                && other.evidence.is_linked
                && other.evidence.unexplained_count == 0
        });
        for &index in rivals.filter_map(|other| other.ranking.owners.first()) {
            if !best.ranking.owners.contains(&index) {
                best.ranking.owners.push(index);
            }
        }
        Some(best)
    }
}

/// Whether `request` has made an equal call, whose recording shows that `entry` is about another one.
fn is_repeated_call(request: &OpenRequest, parsed: &ParsedCall, entry: &Entry) -> bool {
    !request.was_in_flight(entry)
        && request.sides[parsed.call.side as usize].calls.iter().any(|call| {
            call.content_hash == parsed.content_hash
                && call.recording_content_hash != entry.content_hash
        })
}

/// Whether `owner` makes a call more often than production did, and `entry` is a later request's.
fn is_surplus_call(owner: &OpenRequest, parsed: &ParsedCall, entry: &Entry) -> bool {
    let side = &owner.sides[parsed.call.side as usize];
    let has_made_call =
        side.calls.iter().any(|call| call.was_in_flight && call.shape == entry.get_shape());
    is_repeated_call(owner, parsed, entry)
        || (has_made_call && side.responded_at.is_none() && !owner.was_in_flight(entry))
}

/// Whether it makes no difference whose recording `entry` is: every equal call got the same answer.
/// A single recording shows nothing, so it must be from the owner's time in flight.
fn has_interchangeable_answer(
    route: &RouteRecordings,
    entry: &Entry,
    owner: Option<&OpenRequest>,
) -> bool {
    let get_answer = |entry: &Entry| {
        let response = entry.recording.exchange.outcome.received_response();
        response.map(|response| (response.status, response.body.clone()))
    };
    let hash = (route.count_entries(entry.content_hash) > 1).then_some(entry.content_hash);
    let is_alone = route.entries.len() == 1;
    let mut others = route.list_entries(hash, Timestamp(0)..=Timestamp::MAX).take(MAX_SEARCH_COUNT);
    match is_alone {
        true => owner.is_none_or(|owner| owner.was_in_flight(entry)),
        false => others.all(|other| get_answer(other) == get_answer(entry)),
    }
}
