//! Continues a session whose cookie a response replaces, as a login does.
//!
//! Only the tee that saw the response knows the new cookie, so the agent enables this only on a
//! cluster's sole gateway. Otherwise the worker joins the sessions. See `journal/cookie-rotation.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use shadowtee_capture::{MonotonicTime, SessionHash};

/// With four entries of 40 bytes each, 10 MiB.
const BUCKET_COUNT: usize = 1 << 16;
/// The bit of `Entry::state` that is set once a response has replaced the cookie.
const REPLACED_FLAG: u64 = 1;
/// A gap expires after `replay.idle_timeout`, so that of a cookie in use is renewed this often.
const GAP_PERIOD_NANOSECONDS: u64 = 60_000_000_000;

/// The session of one cookie. Threads write it without a lock: `check` is the XOR of the cookie's
/// hash and the session, so an entry that two writes have mixed matches no cookie.
#[derive(Default)]
struct Entry {
    check: AtomicU64,
    session: [AtomicU64; 2],
    /// The table's `insertion_count` at the last use, shifted left of [`REPLACED_FLAG`].
    state: AtomicU64,
    /// The period of the cookie's last gap, from 1, shifted left of whether its session was continued.
    last_gap: AtomicU64,
}

/// Maps the hashes of cookies to their sessions. A full bucket forgets its least recently used one.
pub(super) struct RotationTable {
    buckets: Box<[[Entry; 4]]>,
    insertion_count: AtomicU64,
}

fn compute_check(cookie: SessionHash, [low, high]: [u64; 2]) -> u64 {
    (cookie.0 >> 64) as u64 ^ low ^ high.rotate_left(1)
}

impl Default for RotationTable {
    fn default() -> Self {
        Self::new(BUCKET_COUNT)
    }
}

impl RotationTable {
    fn new(bucket_count: usize) -> Self {
        let buckets = (0..bucket_count).map(|_| Default::default()).collect();
        Self { buckets, insertion_count: AtomicU64::new(0) }
    }

    fn get_bucket(&self, cookie: SessionHash) -> &[Entry; 4] {
        &self.buckets[cookie.0 as usize % self.buckets.len()]
    }

    fn find_entry(&self, cookie: SessionHash) -> Option<(&Entry, SessionHash)> {
        self.get_bucket(cookie).iter().find_map(|entry| {
            let words @ [low, high] = entry.session.each_ref().map(|word| word.load(Relaxed));
            let session = SessionHash(u128::from(high) << 64 | u128::from(low));
            (entry.check.load(Relaxed) == compute_check(cookie, words)).then_some((entry, session))
        })
    }

    fn insert(&self, cookie: SessionHash, session: SessionHash, flags: u64) {
        let entries = self.get_bucket(cookie).iter();
        let Some(entry) = entries.min_by_key(|entry| entry.state.load(Relaxed)) else { return };
        let words = [session.0 as u64, (session.0 >> 64) as u64];
        entry.state.store((self.insertion_count.fetch_add(1, Relaxed) + 1) << 1 | flags, Relaxed);
        entry.last_gap.store(0, Relaxed);
        entry.session.iter().zip(words).for_each(|(target, word)| target.store(word, Relaxed));
        entry.check.store(compute_check(cookie, words), Relaxed);
    }

    /// Returns the session of a request that has `cookie`.
    #[inline]
    pub fn get_session(&self, cookie: SessionHash) -> SessionHash {
        let Some((entry, session)) = self.find_entry(cookie) else { return cookie };
        entry.state.fetch_max(
            self.insertion_count.load(Relaxed) << 1 | entry.state.load(Relaxed) & REPLACED_FLAG,
            Relaxed,
        );
        session
    }

    /// A continued cookie has two sessions: the continued one, and its own in any tee without its entry.
    /// Returns the one that lacks a request at `time`, once in each period.
    pub fn take_due_gap(
        &self,
        cookie: SessionHash,
        is_continued: bool,
        time: MonotonicTime,
    ) -> Option<SessionHash> {
        let (entry, session) = self.find_entry(cookie).filter(|found| found.1 != cookie)?;
        let gap = (time.0 / GAP_PERIOD_NANOSECONDS + 1) << 1 | u64::from(is_continued);
        (entry.last_gap.swap(gap, Relaxed) != gap).then_some(if is_continued {
            cookie
        } else {
            session
        })
    }

    /// Records that a response replaced `old_cookie` with `new_cookie`, and returns the session of
    /// `new_cookie`.
    ///
    /// Each cookie is continued once, and no cookie changes its session. Otherwise a value that
    /// many users get, such as that of an empty cart, would join all their sessions.
    pub fn record_rotation(&self, old_cookie: SessionHash, new_cookie: SessionHash) -> SessionHash {
        let old_entry = self.find_entry(old_cookie);
        let session = old_entry.map_or(old_cookie, |(_, session)| session);
        if old_cookie == new_cookie {
            return session;
        }
        if let Some((entry, known_session)) = self.find_entry(new_cookie) {
            if known_session == session {
                entry.state.fetch_and(!REPLACED_FLAG, Relaxed);
            }
            return known_session;
        }
        match old_entry {
            Some((entry, _))
                if entry.state.fetch_or(REPLACED_FLAG, Relaxed) & REPLACED_FLAG != 0 =>
            {
                return new_cookie;
            }
            Some(_) => {}
            None => self.insert(old_cookie, session, REPLACED_FLAG),
        }
        self.insert(new_cookie, session, 0);
        session
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_cookie(value: usize) -> SessionHash {
        SessionHash::from_key(&value.to_le_bytes())
    }

    #[test]
    fn a_value_that_many_users_get_does_not_join_their_sessions() {
        let (table, guest) = (RotationTable::default(), hash_cookie(0));
        for user in (1..10).map(hash_cookie) {
            let expected = if user == hash_cookie(1) { guest } else { user };
            assert!(table.record_rotation(guest, user) == expected);
            assert!(table.get_session(user) == expected);
        }
        assert!(table.record_rotation(hash_cookie(2), guest) == guest);
        assert!(table.record_rotation(guest, hash_cookie(10)) == hash_cookie(10));
    }

    #[test]
    fn the_gap_of_a_continued_cookie_is_renewed_once_in_each_period() {
        let (table, [guest, member]) = (RotationTable::new(4), [0, 1].map(hash_cookie));
        table.record_rotation(guest, member);
        for (time, expected) in
            [(0, Some(member)), (1, None), (GAP_PERIOD_NANOSECONDS, Some(member))]
        {
            assert!(table.take_due_gap(member, true, MonotonicTime(time)) == expected, "{time}");
            assert!(table.take_due_gap(guest, true, MonotonicTime(time)).is_none());
        }
    }

    #[test]
    fn a_cookie_in_use_outlives_any_number_of_others() {
        let table = RotationTable::new(4);
        table.record_rotation(hash_cookie(0), hash_cookie(1));
        for index in 2..1000 {
            let session = table.record_rotation(hash_cookie(index), hash_cookie(index + 1));
            assert!(session == hash_cookie(2));
            assert!(table.get_session(hash_cookie(1)) == hash_cookie(0));
        }
    }

    #[test]
    fn concurrent_writes_never_give_a_cookie_the_session_of_another() {
        let table = &RotationTable::new(1);
        std::thread::scope(|scope| {
            for thread_index in 0..4 {
                scope.spawn(move || {
                    for index in (thread_index * 2..400_000).step_by(8) {
                        let (old_cookie, new_cookie) = (hash_cookie(index), hash_cookie(index + 1));
                        table.record_rotation(old_cookie, new_cookie);
                        assert!([old_cookie, new_cookie].contains(&table.get_session(new_cookie)));
                    }
                });
            }
        });
    }
}
