//! A queue that hands out each session's items in order, and to one runner at a time. It reads no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use foldhash::HashMap;
use shadowtee_capture::{SessionId, Timestamp};

use super::runners::{MAX_QUEUE_TIME, RunnerId};
use crate::scheduler::Sequence;

/// A time at which a request was in flight, and its index in the log.
pub(super) type Order = (Timestamp, Sequence);

struct Entry<T> {
    items: BTreeMap<Order, T>,
    /// The runner that can continue the session most cheaply.
    owner: Option<RunnerId>,
    /// Since when it has been waiting. `None` while a runner has it.
    ready_at: Option<Instant>,
}

pub(super) struct SessionQueue<T> {
    entries: HashMap<SessionId, Entry<T>>,
    /// For each owner, the waiting sessions by their first item.
    ready: BTreeMap<Option<RunnerId>, BTreeSet<(Order, SessionId)>>,
}

impl<T> Default for SessionQueue<T> {
    fn default() -> Self {
        Self { entries: HashMap::default(), ready: BTreeMap::new() }
    }
}

impl<T> SessionQueue<T> {
    /// `owner` counts only if the session has no item yet, and no runner has it.
    pub fn push(
        &mut self,
        session: SessionId,
        owner: Option<RunnerId>,
        (order, item): (Order, T),
        now: Instant,
    ) {
        let new_entry = || Entry { items: BTreeMap::new(), owner, ready_at: Some(now) };
        let entry = self.entries.entry(session).or_insert_with(new_entry);
        if entry.ready_at.is_some() {
            let ready = self.ready.entry(entry.owner).or_default();
            let first = entry.items.keys().next().map_or(order, |&first| first);
            ready.remove(&(first, session));
            ready.insert((first.min(order), session));
        }
        entry.items.insert(order, item);
    }

    /// Reserves the session with the oldest item that is `runner`'s or nobody's. If there is none, it
    /// takes one that has waited too long for its owner.
    pub fn reserve_session(&mut self, runner: RunnerId, now: Instant) -> Option<SessionId> {
        let rank = |(&owner, sessions): (&Option<RunnerId>, &BTreeSet<(Order, SessionId)>)| {
            let &(order, session) = sessions.first()?;
            let is_foreign = owner.is_some_and(|owner| owner != runner);
            (!is_foreign || self.entries[&session].ready_at? + MAX_QUEUE_TIME <= now)
                .then_some((is_foreign, order, session, owner))
        };
        let (_, order, session, owner) = self.ready.iter().filter_map(rank).min()?;
        self.ready.get_mut(&owner)?.remove(&(order, session));
        self.ready.retain(|_, sessions| !sessions.is_empty());
        self.entries.get_mut(&session)?.ready_at = None;
        Some(session)
    }

    pub fn get_first_order(&self, session: SessionId) -> Option<Order> {
        self.entries.get(&session)?.items.keys().next().copied()
    }

    /// Removes the first item of a reserved `session`, if it passes `test`.
    pub fn pop_if(&mut self, session: SessionId, test: impl FnOnce(&T) -> bool) -> Option<T> {
        let first = self.entries.get_mut(&session)?.items.first_entry()?;
        test(first.get()).then(|| first.remove())
    }

    /// Ends the reservation of `session`.
    pub fn release_session(&mut self, session: SessionId, owner: Option<RunnerId>, now: Instant) {
        let Some(entry) = self.entries.get_mut(&session) else { return };
        match entry.items.keys().next() {
            Some(&first) => {
                (entry.owner, entry.ready_at) = (owner, Some(now));
                self.ready.entry(owner).or_default().insert((first, session));
            }
            None => _ = self.entries.remove(&session),
        }
    }

    /// Returns since when the sessions that are next have been waiting for a runner.
    pub fn get_waiting_since(&self) -> Option<Instant> {
        let next = self.ready.values().filter_map(BTreeSet::first);
        next.filter_map(|(_, session)| self.entries[session].ready_at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SESSIONS: [SessionId; 2] = [SessionId([1; 16]), SessionId([2; 16])];

    fn build_item(start: u64) -> (Order, u64) {
        ((Timestamp(start), 0), start)
    }

    #[test]
    fn one_runner_at_a_time_gets_a_session_in_the_order_of_its_starts() {
        let (mut queue, now) = (SessionQueue::default(), Instant::now());
        for (session, start) in [(0, 30), (1, 20), (0, 10)] {
            queue.push(SESSIONS[session], None, build_item(start), now);
        }
        assert_eq!(queue.reserve_session(0, now), Some(SESSIONS[0]));
        assert_eq!(queue.pop_if(SESSIONS[0], |_| true), Some(10));
        queue.push(SESSIONS[0], None, build_item(5), now);
        assert_eq!(queue.reserve_session(1, now), Some(SESSIONS[1]));
        assert_eq!((queue.reserve_session(2, now), queue.get_waiting_since()), (None, None));
        queue.release_session(SESSIONS[0], None, now);
        assert_eq!(queue.reserve_session(2, now), Some(SESSIONS[0]));
        assert_eq!(queue.pop_if(SESSIONS[0], |_| true), Some(5));
    }

    #[test]
    fn another_runner_takes_an_owned_session_only_after_it_has_waited() {
        let (mut queue, now) = (SessionQueue::default(), Instant::now());
        queue.push(SESSIONS[0], Some(0), build_item(10), now);
        assert_eq!(queue.reserve_session(1, now), None);
        queue.push(SESSIONS[1], None, build_item(20), now);
        let later = now + MAX_QUEUE_TIME;
        assert_eq!(
            [1, 2].map(|id| queue.reserve_session(id, later).unwrap()),
            [1, 0].map(|index| SESSIONS[index])
        );
    }
}
