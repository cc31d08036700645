//! Moves a session to a newer generation once its own lacks production's rows of its time.

use std::rc::Rc;
use std::time::Duration;

use shadowtee_capture::Timestamp;
use shadowtee_cluster::Generation;
use shadowtee_diff::is_safe_method;

use super::Partition;
use crate::ReplayError;
use crate::engine::Engine;
use crate::generations::select_generation;
use crate::history::{MAX_LATENCY, SessionHistory, fetch_histories, restore_payload};
use crate::session::Session;
use crate::subject::Subject;

/// Covers the errors of the clocks, and of a snapshot's timestamp.
const SNAPSHOT_MARGIN: Duration = Duration::from_millis(50);

impl Partition {
    /// Returns the earlier requests of the session of `subject`, from which that is to be restored.
    pub(super) async fn fetch_session_history(
        &self,
        subject: &Subject,
    ) -> Result<SessionHistory, ReplayError> {
        let (limits, cursor) =
            ((&self.context.run.spec.replay).into(), subject.get_end() - Duration::from_nanos(1));
        let histories =
            Box::pin(fetch_histories(&self.log, limits, &[&subject.request], cursor)).await?;
        Ok(histories.into_values().next().unwrap_or_default())
    }

    /// Returns the newest generation before `time`, if `session` is on an older one and has not rejected that.
    fn find_newer_generation(&self, session: &Session, time: Timestamp) -> Option<Generation> {
        let (plan, current) = (self.plan.borrow(), self.generations.get_generation(session)?);
        let available = plan.generations.iter().filter(|generation| self.is_available(generation));
        let newer = select_generation(available, time)?;
        let is_newer = current.timestamp < newer.timestamp && newer.timestamp <= time;
        (is_newer && session.rejected_generation.get() != Some(newer.id)).then(|| newer.clone())
    }

    /// Whether a request in `history` may have been writing at `time`.
    async fn has_write_in_flight(
        &self,
        history: &SessionHistory,
        time: Timestamp,
    ) -> Result<bool, ReplayError> {
        for request in history
            .requests
            .iter()
            .filter(|it| (time - SNAPSHOT_MARGIN..time + MAX_LATENCY).contains(&it.timestamp()))
        {
            let capture =
                self.context.decode_record(&restore_payload(&self.log, request).await?.record);
            if capture.is_ok_and(|it| {
                request.timestamp() - it.latency <= time + SNAPSHOT_MARGIN
                    && !is_safe_method(&it.exchange.request.method)
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the successor of `session`, whose `engine` lacks the states of `subject`, and its history.
    pub(super) async fn move_session(
        &self,
        (engine, session): (&Engine, &Session),
        subject: &Subject,
    ) -> Result<Option<(Rc<Session>, SessionHistory)>, ReplayError> {
        let Some(newer) = self.find_newer_generation(session, subject.get_start()) else {
            return Ok(None);
        };
        // Most runs with one copied generation have only such, and their sessions should not wait for each.
        if !engine.has_change_log() && !self.generations.get_generation_ids().contains(&newer.id) {
            return Ok(None);
        }
        let mut successor =
            self.generations.create_session(Some(&newer), subject.get_start(), false).0;
        let is_followed = self.generations.get_engine(&successor).await.has_change_log();
        session.rejected_generation.set(Some(newer.id));
        if !is_followed && !engine.has_change_log() {
            return Ok(None);
        }
        let history = self.fetch_session_history(subject).await?;
        // Only a change log would show whether the snapshot has that write.
        if !is_followed && self.has_write_in_flight(&history, newer.timestamp).await? {
            return Ok(None);
        }
        successor.started_at = session.started_at;
        successor.has_gap.set(history.last_gap_at > newer.timestamp);
        successor.has_purged_requests.set(session.has_purged_requests.get());
        let successor = Rc::new(successor);
        successor.identifiers.swap(&session.identifiers);
        self.sessions.borrow_mut().replace(subject.request.session, session, successor.clone());
        Ok(Some((session.successor.get_or_init(|| successor).clone(), history)))
    }
}
