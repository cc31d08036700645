//! Finds what shadowtee's own timing can explain in a request: a stall, or a race that it caused.

use std::time::Instant;

use shadowtee_diff::Caveats;
use shadowtee_verdict::{InconclusiveReason, Measurement, Verdict, VerdictKind};

use super::late_calls::LATENESS_MARGIN;
use super::{AnsweredRequest, Environment, OpenRequest};
use crate::stall::CandidateActivity;

/// The causes of a request's caveats that affect later requests if it has a difference.
pub(super) struct LastingCauses {
    stall: bool,
    has_overtaken_task: bool,
    follows_raced_write: bool,
}

impl Environment {
    /// Sets the timing caveats of `request`, whose candidate responded with `candidate`.
    pub(super) fn add_timing_caveats(
        &self,
        caveats: &mut Caveats,
        open_request: &OpenRequest,
        request: &AnsweredRequest,
        candidate: Measurement,
    ) -> LastingCauses {
        let (session, late_calls) = (&open_request.session, &open_request.late_calls);
        let in_flight = request.sent_at..request.answered_at;
        let was_stalled = self.context.stalls.borrow().overlaps(in_flight.clone());
        let has_overtaken_task = late_calls.is_early || session.overlaps_task(&in_flight);
        let causes = LastingCauses {
            stall: (was_stalled && candidate.is_error)
                || self.has_delayed_call(
                    open_request,
                    request,
                    request.sent_at + candidate.latency,
                ),
            has_overtaken_task,
            follows_raced_write: session.take_raced_write(),
        };
        caveats.sandbox_stall = was_stalled || causes.stall || session.was_stalled.get();
        caveats.replay_race = has_overtaken_task
            || late_calls.find_overtaken_interval().is_some()
            || causes.follows_raced_write
            || session.has_unordered_commits.get();
        caveats.overtaken_task = session.has_task_after(request.sent_at);
        causes
    }

    /// Applies what `verdict` shows about `causes` to the requests that follow.
    pub(super) fn record_timing_effects(
        &self,
        open_request: &OpenRequest,
        causes: LastingCauses,
        verdict: &Verdict,
    ) {
        if verdict.kind == VerdictKind::Mismatch {
            self.mismatching_routes.borrow_mut().insert(open_request.late_calls.route);
        }
        let VerdictKind::Inconclusive(reason) = verdict.kind else { return };
        if causes.has_overtaken_task {
            self.paced_routes.borrow_mut().insert(open_request.late_calls.route);
        }
        // While the sides have equal states, the control reveals what follows from a wrong one.
        if self.context.run.spec.control.is_some()
            && verdict
                .differences
                .iter()
                .all(|difference| difference.candidate == difference.control)
        {
            return;
        }
        let session = &open_request.session;
        session.was_stalled.update(|is_set| is_set || causes.stall);
        let has_raced = causes.has_overtaken_task
            || (reason == InconclusiveReason::ReplayRace && !causes.follows_raced_write);
        if has_raced && !open_request.late_calls.is_safe_method {
            session.record_raced_write();
        }
    }

    fn has_delayed_call(
        &self,
        open_request: &OpenRequest,
        request: &AnsweredRequest,
        responded_at: Instant,
    ) -> bool {
        let header = &request.record.header;
        let lateness = (open_request.recordings.iter().map(|call| call.header.timestamp).max())
            .filter(|&timestamp| timestamp > header.timestamp)
            .map(|timestamp| timestamp.duration_since(header.timestamp) + LATENESS_MARGIN);
        self.context.stalls.borrow().has_delayed_call(&CandidateActivity {
            capture_id: header.id,
            in_flight: request.sent_at..responded_at,
            last_call_at: responded_at + lateness.unwrap_or_default(),
            has_calls: !open_request.recordings.is_empty(),
        })
    }
}
