//! The candidate and the control on one generation, and the requests that they have in common.

mod calls;
mod database;
mod execute;
mod finalize;
mod images;
mod instance;
mod late_calls;
mod service_log;
mod timing;
mod uncorrelated;
mod unpaired_calls;

use std::cell::{OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Instant, SystemTime};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{Capture, CaptureId, DropReason, Record, SessionId};
use shadowtee_cluster::Generation;
use shadowtee_diff::{Caveats, Effects, ObservedCall, PendingComparison};
use shadowtee_verdict::{Comparison, RunSummary, Side};

pub(crate) use self::database::InstanceDatabase;
pub(crate) use self::execute::Execution;
pub(crate) use self::images::ImageCache;
use self::instance::{Instance, Launcher};
use self::late_calls::{LateCallState, LateCaller};
use self::uncorrelated::CorrelationState;
use self::unpaired_calls::UnansweredCalls;
use crate::ReplayError;
use crate::attribution::{Attribution, DisputedMatches, RouteKey, WindowId};
use crate::context::RunContext;
use crate::correlation::Correlator;
use crate::credentials::ReplayTime;
use crate::scheduler::Sequence;
use crate::session::Session;

/// One request's calls and refusals beyond this count are not kept. It already differs.
const MAX_EFFECT_COUNT: usize = 1024;
/// The same for the bodies of the calls beyond the number that production made.
const MAX_EXTRA_CALL_BYTES: usize = 32 << 20;

/// Estimates of the memory of a short string in a list, and of a request's evidence.
const ITEM_SIZE: usize = 80;
const EVIDENCE_SIZE: usize = 16 << 10;

/// What becomes of one inbound capture.
pub(crate) enum Settlement {
    Compared(Box<ComparedRequest>),
    Dropped(DropReason),
}

impl Settlement {
    pub fn estimate_size(&self) -> usize {
        let Self::Compared(request) = self else { return 0 };
        let comparison = &request.comparison;
        let item_count = comparison.verdict.differences.len() * 4
            + comparison.noise.len()
            + request.refusals.len()
            + 1;
        size_of::<ComparedRequest>()
            + item_count * ITEM_SIZE
            + comparison.evidence.as_ref().map_or(0, |_| EVIDENCE_SIZE)
    }
}

pub(crate) struct ComparedRequest {
    pub comparison: Comparison,
    pub refusals: Vec<(Side, String)>,
}

impl ComparedRequest {
    pub fn add_to_summary(&self, summary: &mut RunSummary) {
        summary.add(&self.comparison);
        let verdict = &self.comparison.verdict;
        for (side, destination) in &self.refusals {
            summary.add_refusal(*side, destination, Some(&verdict.route), verdict.timestamp);
        }
    }
}

/// A request from just before it is sent until its call window closes.
struct OpenRequest {
    session: Rc<Session>,
    /// Production's calls with this request's context, then those that were correlated with it.
    recordings: Vec<Capture>,
    /// Indexed by side.
    effects: [Effects; 2],
    correlation: CorrelationState,
    late_calls: LateCallState,
    /// Whether a side has waited for a part of a response body that is not recorded.
    has_missing_answer_body: bool,
    /// When either side last made a call or committed a transaction for it.
    last_effect_at: Option<Instant>,
    window: Option<WindowId>,
}

impl OpenRequest {
    fn add_call(&mut self, side: Side, call: ObservedCall) {
        self.last_effect_at = Some(Instant::now());
        self.late_calls.last_call_at = self.last_effect_at;
        let calls = &mut self.effects[side as usize].calls;
        if has_room_for_call(calls, self.recordings.len()) {
            calls.push(call);
        }
    }

    fn add_refusal(&mut self, side: Side, destination: String) {
        let refusals = &mut self.effects[side as usize].refusals;
        if refusals.len() < MAX_EFFECT_COUNT {
            refusals.push(destination);
        }
    }
}

fn has_room_for_call(calls: &[ObservedCall], recording_count: usize) -> bool {
    calls.len() < recording_count + MAX_EFFECT_COUNT
        && count_extra_call_bytes(calls, recording_count) < MAX_EXTRA_CALL_BYTES
}

fn count_extra_call_bytes(calls: &[ObservedCall], recording_count: usize) -> usize {
    calls.iter().skip(recording_count).map(|call| call.request.body.len()).sum()
}

/// A request that both sides have answered, and whose call window is still open.
struct AnsweredRequest {
    /// Decoded again if the verdict needs the messages, which `pending` has released.
    record: Record,
    session_id: SessionId,
    /// `None` for a request that only rebuilds its session's state.
    sequence: Option<Sequence>,
    pending: Option<PendingComparison>,
    caveats: Caveats,
    sent_at: Instant,
    answered_at: Instant,
}

pub(crate) struct Environment {
    context: Rc<RunContext>,
    /// The candidate, then the control if the run has one. Empty while they start.
    instances: OnceCell<Vec<Instance>>,
    open_requests: RefCell<HashMap<CaptureId, OpenRequest>>,
    /// In order of `answered_at`, which is also session order.
    answered_requests: RefCell<VecDeque<AnsweredRequest>>,
    /// For each session, the open requests that may still have calls to make.
    late_callers: RefCell<HashMap<SessionId, Vec<LateCaller>>>,
    /// The routes whose requests get production's think time, because one differed without it.
    paced_routes: RefCell<HashSet<RouteKey>>,
    /// The routes that have had a mismatch. Their requests get production's think time after a late
    /// call, so that the next mismatch needs no serial replay.
    mismatching_routes: RefCell<HashSet<RouteKey>>,
    /// The routes for which a side has omitted a late call. Waiting `call_window` for each would
    /// stop the replay.
    call_omitting_routes: RefCell<HashSet<RouteKey>>,
    attribution: RefCell<Attribution>,
    disputed_matches: RefCell<DisputedMatches<(Sequence, Box<ComparedRequest>)>>,
    correlator: RefCell<Correlator>,
    unanswered_calls: RefCell<UnansweredCalls>,
}

impl Environment {
    /// Starts both sides and waits until they are ready.
    pub async fn start(
        context: Rc<RunContext>,
        generation: Option<&Generation>,
    ) -> Result<Rc<Self>, ReplayError> {
        let side_count = 1 + usize::from(context.run.spec.control.is_some());
        let environment = Rc::new(Self {
            correlator: RefCell::new(Correlator::new(
                context.run.spec.replay.call_window,
                side_count,
            )),
            attribution: RefCell::new(Attribution::new(
                context.run.spec.replay.call_window,
                context.late_commits.clone(),
            )),
            context: context.clone(),
            instances: OnceCell::new(),
            open_requests: RefCell::default(),
            answered_requests: RefCell::default(),
            late_callers: RefCell::default(),
            paced_routes: RefCell::default(),
            mismatching_routes: RefCell::default(),
            unanswered_calls: RefCell::default(),
            call_omitting_routes: RefCell::default(),
            disputed_matches: RefCell::default(),
        });
        let startups = Side::ALL.iter().filter_map(|&side| {
            let service = context.get_service(side)?;
            let environment = Rc::downgrade(&environment);
            Some(Instance::start(
                Launcher { context: &context, environment, side, service },
                generation,
            ))
        });
        let instances = futures::future::try_join_all(startups).await?;
        environment.instances.get_or_init(|| instances);
        Ok(environment)
    }

    pub fn get_databases(&self) -> impl Iterator<Item = &InstanceDatabase> {
        self.get_instances().iter().filter_map(Instance::get_database)
    }

    /// Stores the services' output. Call it several times a second.
    pub fn run_maintenance(&self) {
        self.get_instances().iter().for_each(Instance::run_maintenance);
    }

    /// Updates the summary and the overlay sizes. Call it every few seconds.
    pub async fn collect_statistics(&self) -> Result<(), ReplayError> {
        let collections = self.get_instances().iter().map(Instance::collect_statistics);
        futures::future::try_join_all(collections).await.map(drop)
    }

    fn get_instances(&self) -> &[Instance] {
        self.instances.get().map_or(&[], Vec::as_slice)
    }
}

fn get_replay_time(capture: &Capture) -> ReplayTime {
    // Production checked a token when the request arrived, and it may have expired by the response.
    let captured_at = capture.header.timestamp - capture.latency;
    ReplayTime { captured_at, service_time: SystemTime::now().into() }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::Request;
    use shadowtee_diff::CallAnswer;

    use super::*;

    #[test]
    fn a_loop_of_large_calls_is_kept_only_up_to_the_byte_limit() {
        let request =
            Request { body: vec![0; MAX_EXTRA_CALL_BYTES / 4].into(), ..Request::default() };
        let calls = vec![ObservedCall { request, answer: CallAnswer::Unanswered }; 10];
        assert!(has_room_for_call(&calls, 7));
        assert!(!has_room_for_call(&calls, 6));
    }
}
