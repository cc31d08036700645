//! The live sessions of a partition, and where each begins and ends.

use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{SessionId, Timestamp};
use shadowtee_config::ReplayConfig;

/// The table is split so that growing or sweeping one part takes little time and spare memory.
const BUCKET_COUNT: usize = 256;

/// The two limits that end a session.
#[derive(Clone, Copy)]
pub(crate) struct SessionLimits {
    pub idle_timeout: Duration,
    pub max_age: Duration,
}

impl From<&ReplayConfig> for SessionLimits {
    fn from(config: &ReplayConfig) -> Self {
        Self { idle_timeout: config.idle_timeout, max_age: config.max_age }
    }
}

impl SessionLimits {
    /// Whether a request at `timestamp` continues a session.
    fn continues(
        self,
        started_at: Timestamp,
        last_seen_at: Timestamp,
        timestamp: Timestamp,
    ) -> bool {
        timestamp <= last_seen_at + self.idle_timeout && timestamp <= started_at + self.max_age
    }

    /// Given the ascending timestamps of a key's earlier requests, returns the index of the first
    /// that is in the same session as a request at `timestamp`, or their count if none is.
    pub fn find_session_start(self, earlier: &[Timestamp], timestamp: Timestamp) -> usize {
        let mut start_index = 0;
        for (index, &last_seen_at) in earlier.iter().enumerate() {
            let next = earlier.get(index + 1).copied().unwrap_or(timestamp);
            if !self.continues(earlier[start_index], last_seen_at, next) {
                start_index = index + 1;
            }
        }
        start_index
    }
}

struct Entry<Session> {
    started_at: Timestamp,
    last_seen_at: Timestamp,
    /// `None` if the session has reached `max_age` and its generation is draining.
    session: Option<Rc<Session>>,
}

/// How a request relates to the earlier requests with its session key.
pub(crate) enum Continuation<Session> {
    SameSession(Rc<Session>),
    /// The previous session is not idle, but has reached `max_age`.
    Rollover(Option<Rc<Session>>),
    NewSession,
}

pub(crate) struct SessionTable<Session> {
    limits: SessionLimits,
    buckets: Vec<HashMap<SessionId, Entry<Session>>>,
    next_sweep_index: usize,
    /// For each bucket, the bytes of its sessions at its last visit by `unload_sessions`, and how many had any.
    bucket_sizes: Vec<(usize, usize)>,
    next_unload_index: usize,
}

impl<Session> SessionTable<Session> {
    pub fn new(limits: SessionLimits) -> Self {
        let buckets = std::iter::repeat_with(HashMap::default).take(BUCKET_COUNT).collect();
        let bucket_sizes = vec![(0, 0); BUCKET_COUNT];
        Self { limits, buckets, next_sweep_index: 0, bucket_sizes, next_unload_index: 0 }
    }

    pub fn contains(&self, id: SessionId) -> bool {
        self.buckets[get_bucket_index(id)].contains_key(&id)
    }

    /// Returns the timestamp of the last request of the session `id`.
    pub fn get_last_seen_at(&self, id: SessionId) -> Option<Timestamp> {
        self.buckets[get_bucket_index(id)].get(&id).map(|entry| entry.last_seen_at)
    }

    /// Classifies a request at `timestamp`, and extends the session that it continues.
    pub fn continue_session(
        &mut self,
        id: SessionId,
        timestamp: Timestamp,
    ) -> Continuation<Session> {
        let entry = self.buckets[get_bucket_index(id)].get_mut(&id);
        let Some(entry) =
            entry.filter(|entry| timestamp <= entry.last_seen_at + self.limits.idle_timeout)
        else {
            return Continuation::NewSession;
        };
        entry.last_seen_at = timestamp;
        match entry.session.clone() {
            Some(session) if timestamp <= entry.started_at + self.limits.max_age => {
                Continuation::SameSession(session)
            }
            session => Continuation::Rollover(session),
        }
    }

    /// Adds a session, replacing an ended one with the same ID.
    pub fn insert(
        &mut self,
        id: SessionId,
        started_at: Timestamp,
        last_seen_at: Timestamp,
        session: Rc<Session>,
    ) {
        self.buckets[get_bucket_index(id)]
            .insert(id, Entry { started_at, last_seen_at, session: Some(session) });
    }

    /// Replaces the session `id` with `successor`, if that is still `session`.
    pub fn replace(&mut self, id: SessionId, session: &Session, successor: Rc<Session>) {
        let entry = self.buckets[get_bucket_index(id)].get_mut(&id);
        let current = entry.and_then(|entry| entry.session.as_mut());
        if let Some(current) = current.filter(|current| std::ptr::eq(&***current, session)) {
            *current = successor;
        }
    }

    /// Removes the sessions that are idle at `timestamp`, and releases those past `max_age` that
    /// are `is_draining`. It visits one bucket, and more until it has seen `min_visit_count`.
    pub fn remove_ended(
        &mut self,
        timestamp: Timestamp,
        min_visit_count: usize,
        is_draining: impl Fn(&Session) -> bool,
    ) {
        let mut visit_count = 0;
        for _ in 0..BUCKET_COUNT {
            let bucket = &mut self.buckets[self.next_sweep_index];
            self.next_sweep_index = (self.next_sweep_index + 1) % BUCKET_COUNT;
            visit_count += bucket.len();
            bucket.retain(|_, entry| {
                if timestamp > entry.started_at + self.limits.max_age {
                    entry.session.take_if(|session| is_draining(session));
                }
                timestamp <= entry.last_seen_at + self.limits.idle_timeout
            });
            if bucket.len() < bucket.capacity() / 4 {
                bucket.shrink_to(bucket.len() * 2);
            }
            if visit_count >= min_visit_count {
                break;
            }
        }
    }

    /// While the sessions hold over `max_byte_count` bytes, calls `unload` for those of at least the mean size that
    /// nothing else uses, and whose requests all ended by `settled_through`. It visits buckets as `remove_ended` does.
    pub fn unload_sessions(
        &mut self,
        (settled_through, max_byte_count, min_visit_count): (Timestamp, usize, usize),
        count_bytes: impl Fn(&Session) -> usize,
        unload: impl Fn(&Session),
    ) {
        let add_size = |sum: (usize, usize), size: (usize, usize)| (sum.0 + size.0, sum.1 + size.1);
        let (mut total, mut visit_count) =
            (self.bucket_sizes.iter().copied().fold((0, 0), add_size), 0);
        for _ in 0..BUCKET_COUNT {
            let index = self.next_unload_index;
            self.next_unload_index = (index + 1) % BUCKET_COUNT;
            let (bucket, size) = (&self.buckets[index], &mut self.bucket_sizes[index]);
            let list_sessions = || {
                let sessions = bucket.values().filter_map(|it| Some((it, it.session.as_ref()?)));
                sessions.map(|(entry, it)| (entry, it, count_bytes(it))).filter(|it| it.2 > 0)
            };
            let others = (total.0 - size.0, total.1 - size.1);
            *size = list_sessions().map(|it| (it.2, 1)).fold((0, 0), add_size);
            total = add_size(others, *size);
            for (entry, session, byte_count) in list_sessions() {
                if total.0 <= max_byte_count {
                    break;
                }
                let is_idle =
                    entry.last_seen_at <= settled_through && Rc::strong_count(session) == 1;
                if is_idle && byte_count >= total.0 / total.1 {
                    unload(session);
                    *size = (size.0 - byte_count, size.1 - 1);
                    total = add_size(others, *size);
                }
            }
            visit_count += bucket.len();
            if visit_count >= min_visit_count {
                break;
            }
        }
    }
}

fn get_bucket_index(id: SessionId) -> usize {
    usize::from(id.0[0]) % BUCKET_COUNT
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const LIMITS: SessionLimits =
        SessionLimits { idle_timeout: Duration::from_nanos(10), max_age: Duration::from_nanos(25) };

    #[test]
    fn a_session_ends_at_the_idle_timeout_or_the_maximum_age() {
        let id = SessionId([1; 16]);
        let mut table = SessionTable::new(LIMITS);
        table.insert(id, Timestamp(100), Timestamp(100), Rc::new(()));
        let classify = |table: &mut SessionTable<()>, time| match table
            .continue_session(id, Timestamp(time))
        {
            Continuation::SameSession(_) => "same",
            Continuation::Rollover(Some(_)) => "rollover",
            Continuation::Rollover(None) => "released",
            Continuation::NewSession => "new",
        };
        let classes = [111, 110, 120, 126].map(|time| classify(&mut table, time));
        assert_eq!(classes, ["new", "same", "same", "rollover"]);
        table.remove_ended(Timestamp(126), usize::MAX, |_| true);
        assert_eq!(classify(&mut table, 127), "released");
        table.remove_ended(Timestamp(138), usize::MAX, |_| false);
        assert!(!table.contains(id));
    }

    #[test]
    fn only_large_idle_sessions_are_unloaded_and_only_above_the_limit() {
        let mut table = SessionTable::new(LIMITS);
        let mut sessions = Vec::new();
        for (index, (byte_count, time)) in
            (0..).zip([(1, 1), (100, 1), (100, 9), (100, 1), (100, 1)])
        {
            let session = Rc::new(Cell::new(byte_count));
            sessions.push(Rc::downgrade(&session));
            table.insert(SessionId([index; 16]), Timestamp(1), Timestamp(time), session);
        }
        let _executing = sessions[1].upgrade();
        let mut unload = |max_byte_count| {
            for _ in 0..2 {
                let limits = (Timestamp(5), max_byte_count, usize::MAX);
                table.unload_sessions(limits, Cell::get, |session| session.set(0));
            }
            Vec::from_iter(sessions.iter().map(|it| it.upgrade().unwrap().get()))
        };
        assert_eq!(unload(401), [1, 100, 100, 100, 100]);
        assert_eq!(unload(400), [1, 100, 100, 0, 100]);
        assert_eq!(unload(0), [1, 100, 100, 0, 0]);
    }

    #[test]
    fn history_is_split_at_the_same_limits() {
        let earlier = [50, 100, 110, 120, 128, 130].map(Timestamp);
        assert_eq!(LIMITS.find_session_start(&earlier[..4], Timestamp(125)), 1);
        assert_eq!(LIMITS.find_session_start(&earlier, Timestamp(135)), 4);
        assert_eq!(LIMITS.find_session_start(&earlier, Timestamp(141)), 6);
        assert_eq!(LIMITS.find_session_start(&[], Timestamp(141)), 0);
    }
}
