//! The requests that can still have effects, and the choice of an effect's contenders among them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shadowtee_capture::{SessionId, Timestamp};

use super::contention::Contention;
use crate::routes::{RouteKey, Routes};
use crate::values::{ValueHash, Values};

/// A value that more sessions or more requests have links an effect to none of them.
const MAX_HOLDER_COUNT: usize = 8;
const MAX_HOLDING_REQUEST_COUNT: usize = 64;
/// A request may make an effect this long after its response without any timer.
const RESPONSE_MARGIN: Duration = Duration::from_millis(20);
/// After this many effects on the same targets in a row were linked to an active request of a route,
/// the route's effects are taken to share values with their requests.
const MIN_LINKED_STREAK: u32 = 32;
const MAX_STREAK_COUNT: usize = 1 << 14;
/// How many earlier and how many later requests are searched for one that a request was reordered with.
const MAX_NEIGHBOR_COUNT: usize = 256;

pub(crate) type WindowId = u64;

/// A request, for as long as it can have effects.
struct Window {
    route: RouteKey,
    session: SessionId,
    /// When it was in flight in production.
    recorded: Range<Timestamp>,
    is_write: bool,
    /// Whether both sides made a call for it that production did not make.
    has_extra_call: bool,
    sent_at: Instant,
    answered_at: Option<Instant>,
    values: Values,
    contentions: Vec<Contention>,
}

/// An effect that needs contenders.
pub(super) struct Search {
    pub interval: Range<Instant>,
    pub values: Values,
    /// The part of `values` that an earlier request cannot have left in its rows.
    pub written_values: Values,
    /// A hash of its targets.
    pub targets: u64,
    /// Whether a background job does the same.
    pub is_background: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Contender {
    pub id: WindowId,
    pub route: RouteKey,
    /// How long after the request's response the effect happened. Zero if it was in progress.
    pub lateness: Duration,
    /// The same without any margin, for the last moment at which the effect can have happened.
    pub max_delay: Duration,
    /// Whether they share a rare value.
    pub is_linked: bool,
    pub is_write: bool,
}

#[derive(Default)]
pub(super) struct Windows {
    open: BTreeMap<WindowId, Window>,
    /// The newest closed ones.
    closed: VecDeque<Window>,
    /// When each unanswered request was sent.
    in_flight: BTreeMap<WindowId, Instant>,
    last_id: WindowId,
    /// By targets and route.
    linked_streaks: HashMap<(u64, RouteKey), u32>,
}

impl Windows {
    pub fn open_window(
        &mut self,
        route: RouteKey,
        session: SessionId,
        recorded: Range<Timestamp>,
        is_write: bool,
        sent_at: Instant,
    ) -> WindowId {
        self.last_id += 1;
        let (values, contentions) = Default::default();
        let window = Window {
            route,
            session,
            recorded,
            is_write,
            sent_at,
            has_extra_call: false,
            answered_at: None,
            values,
            contentions,
        };
        self.open.insert(self.last_id, window);
        self.in_flight.insert(self.last_id, sent_at);
        self.last_id
    }

    /// `values` are those of the request's messages on both sides.
    pub fn record_answer(&mut self, id: WindowId, answered_at: Instant, values: Values) {
        self.in_flight.remove(&id);
        if let Some(window) = self.open.get_mut(&id) {
            (window.answered_at, window.values) = (Some(answered_at), values);
        }
    }

    /// Returns the effects for which the request is a contender.
    pub fn close_window(&mut self, id: WindowId) -> Vec<Contention> {
        let Some(mut window) = self.open.remove(&id) else { return Vec::new() };
        let contentions = std::mem::take(&mut window.contentions);
        if self.closed.len() == MAX_NEIGHBOR_COUNT {
            self.closed.pop_front();
        }
        self.closed.push_back(window);
        contentions
    }

    /// Records that both sides made a call for it that production did not make.
    pub fn record_extra_call(&mut self, id: WindowId) {
        self.open.entry(id).and_modify(|window| window.has_extra_call = true);
    }

    /// Whether the replay has not kept production's order between a read and a write of another
    /// route with which it shares a rare value.
    pub fn is_reordered(&self, id: WindowId) -> bool {
        let is_overtaken = |first: &Window, second: &Window| {
            first.recorded.end < second.recorded.start
                && first.answered_at.is_none_or(|answered_at| answered_at > second.sent_at)
        };
        self.has_linked_neighbor(id, |own, other| {
            !own.is_write
                && other.is_write
                && other.route != own.route
                && (is_overtaken(other, own) || is_overtaken(own, other))
        })
    }

    /// Whether both sides made an extra call for a request of its route with which it shares a rare value.
    pub fn has_repeated_call(&self, id: WindowId) -> bool {
        self.has_linked_neighbor(id, |own, other| {
            other.has_extra_call && !own.has_extra_call && other.route == own.route
        })
    }

    fn has_linked_neighbor(&self, id: WindowId, test: impl Fn(&Window, &Window) -> bool) -> bool {
        let Some(own) = self.open.get(&id) else { return false };
        let neighbors = || self.closed.iter().chain(self.open.values().take(MAX_NEIGHBOR_COUNT));
        let is_rare = |hash| {
            let holders = neighbors().filter(|window| window.values.contains(hash));
            foldhash::HashSet::from_iter(holders.map(|window| window.session)).len()
                <= MAX_HOLDER_COUNT
        };
        neighbors().any(|other| {
            test(own, other)
                && own.values.iter().any(|hash| other.values.contains(hash) && is_rare(hash))
        })
    }

    pub fn get_oldest_in_flight(&self) -> Option<Instant> {
        self.in_flight.values().next().copied()
    }

    pub fn find_oldest_timestamp(&self) -> Option<Timestamp> {
        self.open.values().map(|window| window.recorded.end).min()
    }

    pub fn add_contention(&mut self, id: WindowId, contention: Contention) {
        self.open.entry(id).and_modify(|window| window.contentions.push(contention));
    }

    /// Returns the contenders of each of `searches`: the requests that were in progress or within their
    /// settle time, and the linked ones. If there is none, they are the newest earlier request of each
    /// route. For what a background job does too, a contender must be in progress and linked.
    pub fn find_contenders(&mut self, searches: &[Search], routes: &Routes) -> Vec<Vec<Contender>> {
        let Some(start) = searches.iter().map(|search| search.interval.start).min() else {
            return Vec::new();
        };
        let hashes = searches.iter().flat_map(|search| search.values.iter());
        let mut holders =
            HashMap::<ValueHash, Vec<WindowId>>::from_iter(hashes.map(|hash| (hash, Vec::new())));
        // One pass finds what is the same for all searches.
        let (mut recent, mut newest_by_route) = (Vec::new(), HashMap::default());
        for (&id, window) in &self.open {
            for hash in window.values.iter() {
                let ids =
                    holders.get_mut(&hash).filter(|ids| ids.len() <= MAX_HOLDING_REQUEST_COUNT);
                ids.into_iter().for_each(|ids| ids.push(id));
            }
            let margin = routes.get_settle_time(window.route).max(RESPONSE_MARGIN);
            match window.answered_at.is_none_or(|answered_at| answered_at + margin >= start) {
                true => recent.push((id, window, margin)),
                false => _ = newest_by_route.insert(window.route, (id, window)),
            }
        }
        holders.retain(|_, ids| {
            let sessions = foldhash::HashSet::from_iter(ids.iter().map(|id| self.open[id].session));
            ids.len() <= MAX_HOLDING_REQUEST_COUNT && sessions.len() <= MAX_HOLDER_COUNT
        });
        let find_contenders = |search: &Search| {
            let rare_holders = search.values.iter().filter_map(|hash| holders.get(&hash));
            let linked_ids = std::collections::BTreeSet::from_iter(rare_holders.flatten().copied());
            let Range { start, end } = search.interval;
            let is_within = |window: &Window, margin| {
                window.answered_at.is_none_or(|answered_at| answered_at + margin >= start)
            };
            let to_contender = |(id, window): (WindowId, &Window)| Contender {
                id,
                route: window.route,
                lateness: (window.answered_at.filter(|_| !is_within(window, RESPONSE_MARGIN)))
                    .map_or(Duration::ZERO, |answered_at| end - answered_at),
                max_delay: window
                    .answered_at
                    .map_or(Duration::ZERO, |answered_at| end - answered_at),
                is_linked: linked_ids.contains(&id),
                is_write: window.is_write,
            };
            let earlier = || recent.iter().take_while(|(_, window, _)| window.sent_at <= end);
            let unlinked = earlier()
                .filter(|(id, window, margin)| {
                    is_within(window, *margin) && !linked_ids.contains(id)
                })
                .map(|&(id, window, _)| (id, window));
            let linked = linked_ids.iter().map(|&id| (id, &self.open[&id]));
            let linked = linked.filter(|(_, window)| window.sent_at <= end);
            let mut contenders = Vec::from_iter(linked.chain(unlinked).map(to_contender));
            if search.is_background {
                contenders.retain(|found| found.is_linked && found.lateness.is_zero());
            } else if contenders.is_empty() {
                let mut newest = newest_by_route.clone();
                newest.extend(earlier().map(|&(id, window, _)| (window.route, (id, window))));
                contenders.extend(newest.into_values().map(to_contender));
            }
            contenders
        };
        let mut lists = Vec::from_iter(searches.iter().map(find_contenders));
        for (search, contenders) in searches.iter().zip(&mut lists) {
            self.remove_dominated(search, contenders);
        }
        lists
    }

    /// Removes the contenders that share only a part of what a linked one of their route shares with
    /// the effect, on the routes whose effects have always been linked. The owner shares the most.
    fn remove_dominated(&mut self, search: &Search, contenders: &mut Vec<Contender>) {
        let list_shared = |contender: &Contender| {
            let window = &self.open[&contender.id];
            let values = search.written_values.iter().take(u128::BITS as usize).enumerate();
            let bits =
                values.map(|(index, hash)| u128::from(window.values.contains(hash)) << index);
            window.answered_at.map(|_| bits.sum::<u128>())
        };
        let mut linked_by_route = HashMap::<RouteKey, Vec<u128>>::default();
        for contender in contenders.iter().filter(|found| found.lateness.is_zero()) {
            let shared = contender.is_linked.then(|| list_shared(contender)).flatten();
            linked_by_route.entry(contender.route).or_default().extend(shared);
        }
        if self.linked_streaks.len() > MAX_STREAK_COUNT {
            self.linked_streaks.clear();
        }
        linked_by_route.retain(|&route, linked| {
            let streak = self.linked_streaks.entry((search.targets, route)).or_default();
            *streak = if linked.is_empty() { 0 } else { streak.saturating_add(1) };
            *streak > MIN_LINKED_STREAK
        });
        contenders.retain(|contender| {
            let linked = linked_by_route.get(&contender.route);
            let shared = linked.and_then(|linked| Some((linked, list_shared(contender)?)));
            shared.is_none_or(|(linked, own)| {
                linked.iter().all(|&other| own & !other != 0 || own == other)
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::Request;

    use super::*;
    use crate::values::Words;

    fn build_values(text: &str) -> Values {
        let mut values = Values::default();
        values.add_request(
            &Request { target: text.into(), ..Request::default() },
            Words::Identifiers,
        );
        values
    }

    /// Answers one request of a route for each of `requests`, and returns the indexes of the contenders
    /// for an effect with `text`. What follows a `|` there is in unchanged columns.
    fn list_contenders(windows: &mut Windows, requests: &[&str], text: &str) -> Vec<usize> {
        let (text, unchanged_text) = text.split_once('|').unwrap_or((text, ""));
        let now = Instant::now();
        let ids = Vec::from_iter((0..).zip(requests).map(|(index, request)| {
            let id = windows.open_window(
                1,
                SessionId([index; 16]),
                Timestamp(0)..Timestamp(0),
                true,
                now,
            );
            windows.record_answer(id, now, build_values(request));
            id
        }));
        let search = Search {
            interval: now..now,
            values: build_values(&format!("{text} {unchanged_text}")),
            written_values: build_values(text),
            targets: 1,
            is_background: false,
        };
        let contenders = windows.find_contenders(&[search], &Routes::default()).concat();
        ids.iter().for_each(|&id| drop(windows.close_window(id)));
        (0..ids.len()).filter(|&index| contenders.iter().any(|it| it.id == ids[index])).collect()
    }

    #[test]
    fn the_requests_of_one_session_do_not_make_a_value_common() {
        let (mut windows, start) = (Windows::default(), Instant::now());
        for _ in 0..MAX_HOLDER_COUNT * 2 {
            let id = windows.open_window(
                1,
                SessionId::default(),
                Timestamp(0)..Timestamp(0),
                true,
                start,
            );
            windows.record_answer(id, start, build_values("order7100"));
        }
        let (values, time) = (build_values("order7100"), start + Duration::from_secs(1));
        let written_values = values.clone();
        let search = Search {
            interval: time..time,
            values,
            written_values,
            targets: 1,
            is_background: false,
        };
        let contenders = windows.find_contenders(&[search], &Routes::default()).concat();
        assert_eq!(contenders.iter().filter(|found| found.is_linked).count(), MAX_HOLDER_COUNT * 2);
    }

    #[test]
    fn a_linked_request_displaces_the_others_only_while_the_effects_of_its_route_are_always_linked()
    {
        let mut windows = Windows::default();
        // The tip is no rare value.
        let requests = [&["cart17 tip100", "cart18"][..], &["tip100"; MAX_HOLDER_COUNT]].concat();
        let everyone = Vec::from_iter(0..requests.len());
        for _ in 0..MIN_LINKED_STREAK {
            assert_eq!(list_contenders(&mut windows, &requests, "cart17 tip100"), everyone);
        }
        assert_eq!(list_contenders(&mut windows, &requests, "cart17 tip100"), [0]);
        assert_eq!(
            list_contenders(&mut windows, &["cart17 note1", "cart17"], "cart17|note1"),
            [0, 1]
        );
        let all_but_first = &everyone[1..];
        assert_eq!(list_contenders(&mut windows, &requests, "cart18 tip100")[1..], *all_but_first);
        assert_eq!(list_contenders(&mut windows, &requests, "cart19"), everyone);
        assert_eq!(list_contenders(&mut windows, &requests, "cart17 tip100"), everyone);
    }
}
