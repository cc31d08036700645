//! Follows a request's session cookie into the response, which may create or replace it.

use std::sync::Arc;

use shadowtee_capture::{MonotonicTime, SessionHash};

use super::session;
use super::tee::Shared;
use crate::DroppedRequest;

/// The session cookie of one inbound request.
pub(super) struct SessionCookie {
    shared: Arc<Shared>,
    /// `None` if the request has no session cookie.
    hash: Option<SessionHash>,
    /// The session of `hash`.
    pub session: Option<SessionHash>,
    /// How many leading sources of `capture.session_key` the response can set.
    key_count: usize,
    started_at: MonotonicTime,
}

impl SessionCookie {
    pub fn new(
        shared: &Arc<Shared>,
        hash: Option<SessionHash>,
        key_count: usize,
        started_at: MonotonicTime,
    ) -> Self {
        let session = hash.map(|hash| shared.get_session(hash));
        let cookie = Self { shared: Arc::clone(shared), hash, session, key_count, started_at };
        hash.into_iter().for_each(|hash| cookie.report_other_session(hash));
        cookie
    }

    /// Returns the session of the client's next request, if the response with `headers` sets the cookie.
    pub fn follow_response<'a>(
        &self,
        headers: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Option<SessionHash> {
        let rules = self.shared.rules.load();
        let keys = &rules.as_ref()?.session_key;
        // The rules can have changed since the request.
        let keys = keys.get(..self.key_count).unwrap_or(keys);
        let new_hash = session::find_response_session(keys, headers)?;
        let next_session = match self.shared.get_rotations().zip(self.hash) {
            Some((rotations, old_hash)) => rotations.record_rotation(old_hash, new_hash),
            None => self.shared.get_session(new_hash),
        };
        self.report_other_session(new_hash);
        Some(next_session)
    }

    /// Reports a gap in the session that the cookie with `hash` would have if this tee exited, or if it
    /// became or ceased to be the sole gateway. While the queue is busy, that is left to the cookie's next use.
    fn report_other_session(&self, hash: SessionHash) {
        let is_continued = self.shared.get_rotations().is_some();
        if let Some(rotations) = self.shared.rotations.get()
            && self.shared.ring.segment.header().drops.has_spare_capacity()
            && let Some(session) = rotations.take_due_gap(hash, is_continued, self.started_at)
        {
            self.report_gap(session);
        }
    }

    /// Reports a gap if `next_session` lacks this request, and so the link to the client's earlier ones.
    pub fn report_missing_requests(&self, next_session: SessionHash, has_request: bool) {
        if !has_request && self.session != Some(next_session) {
            self.report_gap(next_session);
        }
    }

    fn report_gap(&self, session: SessionHash) {
        let rules = self.shared.rules.load();
        if rules.as_ref().is_some_and(|rules| rules.check_session(session, 0.0).is_ok()) {
            let request = DroppedRequest { session, started_at: self.started_at };
            self.shared.ring.segment.header().drops.push(request);
        }
    }
}
