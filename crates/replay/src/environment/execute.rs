//! Sends one request to both sides.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Instant;

use shadowtee_capture::{CallContext, Capture, DropReason, Outcome, Record, Request, SessionId};
use shadowtee_diff::{Caveats, Production, Reply, Sides, is_safe_method};
use shadowtee_verdict::Side;

use super::instance::TimedOutcome;
use super::late_calls::LateCaller;
use super::uncorrelated::CorrelationState;
use super::{
    AnsweredRequest, Environment, Instance, OpenRequest, count_extra_call_bytes, get_replay_time,
};
use crate::ReplayError;
use crate::attribution::{RouteKey, WindowId, WindowSpec};
use crate::content_coding::decode_body;
use crate::correlation::RequestIndex;
use crate::credentials::{AssumedSignature, restore_expired_tokens};
use crate::http_client::{InvalidRequest, WireRequest};
use crate::intake::RecordedRequest;
use crate::scheduler::Sequence;
use crate::session::Session;

/// The request of one side, and its encoding.
type SideRequest = (Request, WireRequest);

/// A request to execute.
pub(crate) struct Execution {
    pub production: Production,
    record: Record,
    pub session_id: SessionId,
    pub session: Rc<Session>,
    pub caveats: Caveats,
    /// Identifies the verdict. `None` for a request that only rebuilds its session's state.
    pub sequence: Option<Sequence>,
    /// The uncorrelated calls of its time, if the partition no longer has them.
    pub fetched_calls: Vec<Record>,
    /// Whether it gets production's think time, even if its route does not.
    pub is_paced: bool,
}

impl Execution {
    /// `production` is the decoded form of `request`.
    pub fn new(
        request: &RecordedRequest,
        production: Production,
        session: Rc<Session>,
        sequence: Option<Sequence>,
    ) -> Self {
        let started_at = request.timestamp() - production.capture.latency;
        let incomplete_recording =
            production.calls.len() < request.calls.len() || request.purged_through > started_at;
        let caveats = Caveats {
            incomplete_recording,
            ..session.update_caveats(request.continuity, production.capture.latency)
        };
        Self {
            production,
            record: request.record.clone(),
            session_id: request.session,
            session,
            caveats,
            sequence,
            fetched_calls: Vec::new(),
            is_paced: false,
        }
    }

    pub(super) fn get_route_key(&self) -> RouteKey {
        let capture = &self.production.capture;
        let seed = xxhash_rust::xxh3::xxh3_64(capture.exchange.request.method.as_bytes());
        xxhash_rust::xxh3::xxh3_64_with_seed(capture.route.as_bytes(), seed)
    }
}

impl Environment {
    /// Sends the request to each side, once, and waits for the responses. Returns the memory that
    /// it holds until `finalize_requests` yields its verdict, or the reason why it was not sent.
    pub async fn execute(
        &self,
        mut execution: Execution,
    ) -> Result<Result<usize, DropReason>, ReplayError> {
        let instances = self.get_instances();
        let late_calls = self.wait_for_session_tasks(&execution).await;
        let (route, is_early) = (late_calls.route, late_calls.is_early);
        let prepared = catch_unwind(AssertUnwindSafe(|| self.prepare_requests(&execution)));
        let Ok(Ok((requests, assumed_signature))) = prepared else {
            return Ok(Err(DropReason::Unreplayable));
        };
        // The requests that are ready are sent in a row, so that a service wakes once for them all.
        tokio::task::yield_now().await;
        for instance in instances {
            instance.wait_until_ready().await?;
        }

        let sent_at = Instant::now();
        let window = self.open_window(&execution, &requests, sent_at);
        let request_index = self.open_correlation(&mut execution);
        let Execution {
            mut production, record, session_id, session, mut caveats, sequence, ..
        } = execution;
        let capture_id = production.capture.header.id;
        let open_request = OpenRequest {
            session: session.clone(),
            recordings: production.calls.clone(),
            effects: Default::default(),
            correlation: CorrelationState::new(request_index, production.calls.len()),
            late_calls,
            has_missing_answer_body: false,
            last_effect_at: None,
            window,
        };
        self.open_requests.borrow_mut().insert(capture_id, open_request);

        let mut wire_requests = instances.iter().zip(&requests).map(|(instance, request)| {
            self.send_request(instance, &request.1, window, request_index)
        });
        let (candidate, control) = (wire_requests.next(), wire_requests.next());
        let (candidate, control) = futures::join!(
            futures::future::OptionFuture::from(candidate),
            futures::future::OptionFuture::from(control)
        );
        let (candidate, control) = (candidate.transpose()?, control.transpose()?);
        if let Some((signature, (answer, _))) =
            assumed_signature.zip(control.as_ref().or(candidate.as_ref()))
        {
            caveats.assumed_signature |=
                session.check_assumed_signature(signature, &production.capture, &answer.outcome);
        }

        if let Some(caller) =
            LateCaller::new(&production, route, self.context.has_uncorrelated_calls.get())
        {
            self.late_callers.borrow_mut().entry(session_id).or_default().push(caller);
        }
        let answer = (route, production.capture.header.timestamp, Instant::now());
        session.last_answer.update(|unawaited| unawaited.or(Some(answer)));
        if !is_safe_method(&production.capture.exchange.request.method) {
            session.last_write.set(Some((production.capture.header.timestamp, Instant::now())));
        }

        let mut byte_count = size_of::<OpenRequest>() + size_of::<AnsweredRequest>();
        let open_requests = self.open_requests.borrow();
        let open_request = &open_requests[&capture_id];
        production.calls.extend_from_slice(&open_request.recordings[production.calls.len()..]);
        // The recordings, and the calls that the sides make in their place.
        byte_count += open_request.recordings.iter().map(Capture::estimate_size).sum::<usize>() * 2;
        let mut to_reply = |side: Side, (answer, window_byte_count): (TimedOutcome, usize)| {
            byte_count += window_byte_count;
            let calls = &open_request.effects[side as usize].calls;
            byte_count += count_extra_call_bytes(calls, open_request.recordings.len());
            Reply { outcome: answer.outcome, latency: answer.latency, calls }
        };
        let candidate = candidate.map(|answer| to_reply(Side::Candidate, answer));
        let control = control.map(|answer| to_reply(Side::Control, answer));
        let pending = catch_unwind(AssertUnwindSafe(|| {
            let state = &mut session.comparison_state.borrow_mut();
            Some(self.context.comparator.compare_responses(state, production, candidate?, control))
        }));
        let mut pending = pending.ok().flatten().filter(|_| sequence.is_some());
        if let Some(pending) = &mut pending {
            if is_early && pending.has_differences() {
                self.paced_routes.borrow_mut().insert(route);
            }
            self.context.comparator.release_messages(pending);
            // `AnsweredRequest` contains the value itself.
            byte_count += pending.byte_count() - size_of_val(pending);
        }
        byte_count += record.payload.len();
        self.answered_requests.borrow_mut().push_back(AnsweredRequest {
            record,
            session_id,
            sequence,
            pending,
            caveats,
            sent_at,
            answered_at: Instant::now(),
        });
        Ok(Ok(byte_count))
    }

    /// Returns the request of each side, with that side's identifiers and re-signed tokens.
    fn prepare_requests(
        &self,
        execution: &Execution,
    ) -> Result<(Vec<SideRequest>, Option<AssumedSignature>), InvalidRequest> {
        let capture = &execution.production.capture;
        let state = &mut execution.session.comparison_state.borrow_mut();
        let Sides { candidate, control } = self.context.comparator.rewrite_request(state, capture);
        let call_context = CallContext { parent: capture.header.id, slot: capture.header.slot };
        let time = get_replay_time(capture);
        self.context.comparator.record_replay_time(time.captured_at, time.service_time);
        let mut assumed_signature = None;
        let prepare_request = |mut request: Request| {
            restore_expired_tokens(&mut request, capture, &self.context.run.spec.replay.jwt);
            if let Some(signer) = &self.context.signer {
                assumed_signature = signer.sign_request(&mut request, capture, time);
            }
            WireRequest::new(&request, call_context).map(|wire_request| (request, wire_request))
        };
        let requests = [candidate, control].into_iter().take(self.get_instances().len());
        Ok((requests.map(prepare_request).collect::<Result<_, _>>()?, assumed_signature))
    }

    fn open_window(
        &self,
        execution: &Execution,
        requests: &[SideRequest],
        sent_at: Instant,
    ) -> Option<WindowId> {
        self.context.run.spec.database.as_ref()?;
        let mut attribution = self.attribution.borrow_mut();
        let window = attribution.open_window(WindowSpec {
            sent_at,
            route: execution.get_route_key(),
            is_safe_method: is_safe_method(&requests[0].0.method),
            session: execution.session.clone(),
        });
        for (&side, (request, _)) in Side::ALL.iter().zip(requests) {
            attribution.add_request(window, side, request);
        }
        Some(window)
    }

    /// Returns the outcome, and the memory that attribution and correlation hold for it.
    async fn send_request(
        &self,
        instance: &Instance,
        request: &WireRequest,
        window: Option<WindowId>,
        request_index: RequestIndex,
    ) -> Result<(TimedOutcome, usize), ReplayError> {
        let timeout = self.context.run.spec.replay.request_timeout;
        let mut answer = instance.send_request(request, timeout).await?;
        if let Outcome::Response(response) = &mut answer.outcome {
            decode_body(&mut response.headers, &mut response.body);
        }
        let (side, response, ended_at) =
            (instance.side, answer.outcome.response(), answer.ended_at);
        let mut byte_count =
            self.correlator.borrow_mut().end_request(request_index, side, response, ended_at);
        if let Some(window) = window {
            byte_count +=
                self.attribution.borrow_mut().end_request(window, side, response, ended_at);
        }
        Ok((answer, byte_count))
    }
}
