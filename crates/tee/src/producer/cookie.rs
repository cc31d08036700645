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
    started_at: MonotonicTime,
}

impl SessionCookie {
    pub fn new(shared: &Arc<Shared>, hash: Option<SessionHash>, started_at: MonotonicTime) -> Self {
        let session = hash.map(|hash| shared.get_session(hash));
        Self { shared: Arc::clone(shared), hash, session, started_at }
    }

    /// Returns the session of the client's next request, if the response with `headers` sets the cookie.
    pub fn follow_response<'a>(
        &self,
        headers: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) -> Option<SessionHash> {
        let rules = self.shared.rules.load();
        let key = rules.as_ref()?.session_key.as_ref()?;
        let new_hash = headers
            .filter_map(|(name, value)| session::find_in_response(key, name, value))
            .last()?;
        Some(match self.shared.get_rotations().zip(self.hash) {
            Some((rotations, old_hash)) => rotations.record_rotation(old_hash, new_hash),
            None => self.shared.get_session(new_hash),
        })
    }

    /// Reports a gap if `next_session` lacks this request, or the client's earlier ones.
    pub fn report_missing_requests(&self, next_session: SessionHash, has_request: bool) {
        let is_complete = self.session.map_or(has_request, |session| session == next_session);
        let is_sampled = || {
            let rules = self.shared.rules.load();
            rules.as_ref().is_some_and(|rules| rules.check_session(next_session, 0.0).is_ok())
        };
        if !is_complete && is_sampled() {
            let request = DroppedRequest { session: next_session, started_at: self.started_at };
            self.shared.ring.segment.header().drops.push(request);
        }
    }
}
