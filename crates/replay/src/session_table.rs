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
    session: Rc<Session>,
}

pub(crate) struct SessionTable<Session> {
    limits: SessionLimits,
    buckets: Vec<HashMap<SessionId, Entry<Session>>>,
    next_sweep_index: usize,
}

impl<Session> SessionTable<Session> {
    pub fn new(limits: SessionLimits) -> Self {
        let buckets = std::iter::repeat_with(HashMap::default).take(BUCKET_COUNT).collect();
        Self { limits, buckets, next_sweep_index: 0 }
    }

    pub fn contains(&self, id: SessionId) -> bool {
        self.buckets[get_bucket_index(id)].contains_key(&id)
    }

    /// Returns the session that a request at `timestamp` continues, and extends it.
    pub fn continue_session(&mut self, id: SessionId, timestamp: Timestamp) -> Option<Rc<Session>> {
        let entry = self.buckets[get_bucket_index(id)].get_mut(&id)?;
        self.limits.continues(entry.started_at, entry.last_seen_at, timestamp).then(|| {
            entry.last_seen_at = timestamp;
            entry.session.clone()
        })
    }

    /// Adds a session, replacing an ended one with the same ID.
    pub fn insert(
        &mut self,
        id: SessionId,
        started_at: Timestamp,
        last_seen_at: Timestamp,
        session: Rc<Session>,
    ) {
        self.buckets[get_bucket_index(id)].insert(id, Entry { started_at, last_seen_at, session });
    }

    /// Removes sessions that no request after `timestamp` can continue. One call visits at least
    /// one bucket, and more until it has seen `min_visit_count` sessions.
    pub fn remove_ended(&mut self, timestamp: Timestamp, min_visit_count: usize) {
        let mut visit_count = 0;
        for _ in 0..BUCKET_COUNT {
            let bucket = &mut self.buckets[self.next_sweep_index];
            self.next_sweep_index = (self.next_sweep_index + 1) % BUCKET_COUNT;
            visit_count += bucket.len();
            bucket.retain(|_, entry| {
                self.limits.continues(entry.started_at, entry.last_seen_at, timestamp)
            });
            if bucket.len() < bucket.capacity() / 4 {
                bucket.shrink_to(bucket.len() * 2);
            }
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
    use super::*;

    const LIMITS: SessionLimits =
        SessionLimits { idle_timeout: Duration::from_nanos(10), max_age: Duration::from_nanos(25) };

    #[test]
    fn a_session_ends_at_the_idle_timeout_or_the_maximum_age() {
        let id = SessionId([1; 16]);
        let mut table = SessionTable::new(LIMITS);
        table.insert(id, Timestamp(100), Timestamp(100), Rc::new(()));
        assert!(table.continue_session(id, Timestamp(111)).is_none());
        assert!(table.continue_session(id, Timestamp(110)).is_some());
        assert!(table.continue_session(id, Timestamp(120)).is_some());
        assert!(table.continue_session(id, Timestamp(126)).is_none());
        table.remove_ended(Timestamp(125), usize::MAX);
        assert!(table.contains(id));
        table.remove_ended(Timestamp(126), usize::MAX);
        assert!(!table.contains(id));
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
