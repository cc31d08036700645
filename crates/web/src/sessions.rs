//! The browsers that have signed in. A session lasts until it is signed out, expires, or the
//! controller restarts.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use subtle::ConstantTimeEq;

use crate::auth::Access;

const LIFETIME: Duration = Duration::from_hours(7 * 24);
/// The limit for each [`Access`], so that a reader cannot end an admin's session.
const MAX_SESSION_COUNT: usize = 1024;

struct Session {
    id: String,
    access: Access,
    started_at: Instant,
}

impl Session {
    fn has_id(&self, id: &str) -> bool {
        self.id.as_bytes().ct_eq(id.as_bytes()).into()
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Sessions(VecDeque<Session>);

impl Sessions {
    /// Returns the new session's ID. At the limit, it ends the oldest session with `access`.
    pub fn start_session(&mut self, access: Access, now: Instant) -> String {
        let mut indexes = (0..self.0.len()).filter(|&index| self.0[index].access == access);
        if let Some(index) = indexes.nth_back(MAX_SESSION_COUNT - 1) {
            self.0.remove(index);
        }
        let id = hex::encode(rand::random::<[u8; 24]>());
        self.0.push_back(Session { id: id.clone(), access, started_at: now });
        id
    }

    pub fn end_session(&mut self, id: &str) {
        self.0.retain(|session| !session.has_id(id));
    }

    pub fn find_access(&self, id: &str, now: Instant) -> Option<Access> {
        let session = self.0.iter().find(|session| session.has_id(id))?;
        (now - session.started_at < LIFETIME).then_some(session.access)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_ends_by_age_or_by_newer_sessions_of_the_same_access() {
        let (mut sessions, now) = (Sessions::default(), Instant::now());
        let admin_id = sessions.start_session(Access::Admin, now);
        let ids =
            [(); MAX_SESSION_COUNT + 1].map(|()| sessions.start_session(Access::ReadOnly, now));
        assert_eq!(sessions.find_access(&ids[0], now), None);
        assert_eq!(sessions.find_access(&ids[1], now), Some(Access::ReadOnly));
        assert_eq!(sessions.find_access(&admin_id, now), Some(Access::Admin));
        assert_eq!(sessions.find_access(&admin_id, now + LIFETIME), None);
    }
}
