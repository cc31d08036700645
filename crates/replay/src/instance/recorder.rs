//! Answers the outbound calls of one side, and records its effects with the request that has them.
//!
//! An effect belongs to a request if it names that request, or if the request is executed alone.
//! Any other is unowned.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{
    BAGGAGE_HEADER, CallContext, Capture, CaptureId, CaptureKind, Outcome, Request, Timestamp,
    UNEXPIRED_TIMEOUT_HEADER,
};
use shadowtee_diff::{
    CallAnswer, Effect, ObservedCall, SessionState, StoreWrite, echo_generated_values,
    get_idempotency_key, is_safe_method,
};
use shadowtee_interceptor::{
    FeatureCache, InterceptorEvent, PendingCall, Refusal, RefusalReason, find_recording,
};
use shadowtee_verdict::{Side, UncomparedKind};

use super::messages::{KafkaActivity, build_write};
use super::{LANE_LOG_SUFFIX, Purpose};
use crate::content_coding::decode_call_body;
use crate::context::RunContext;
use crate::recordings::{RecordingSearch, UncorrelatedRecordings};
use crate::routes::list_targets;
use crate::rpc::CallResponder;
use crate::run_log::CLOCK_MARGIN;
use crate::slow_calls::AnswerDelay;
use crate::stub_writes::build_stub_write;
use crate::values::Words;

/// A request's effects beyond this count and its recordings are not kept. It already differs.
const MAX_EXTRA_EFFECT_COUNT: usize = 1024;
/// The same for the bodies of its calls that have no recording.
const MAX_EXTRA_CALL_BYTES: usize = 32 << 20;
/// One request's calls that a stub or a context-free recording answers are kept up to this size.
const MAX_SHARED_CALL_BYTES: usize = 4 << 20;
/// What each of them counts beside its body.
const SHARED_CALL_OVERHEAD_BYTES: usize = 4096;
/// The store writes of one request, and the unowned ones that wait to be taken, are kept up to this size.
const MAX_WRITE_BYTES: usize = 64 << 20;
/// How many unowned effects wait to be taken, and how many of their recordings are remembered.
const MAX_UNOWNED_COUNT: usize = 1 << 16;
/// The kernel records no more destinations.
const MAX_DESTINATION_COUNT: usize = 8192;
/// A client that closes a response sooner after its head does not need the body. That is no timeout.
const MIN_BODY_TIMEOUT: Duration = Duration::from_millis(200);
/// How long after a side's response the reset of a call that preceded it can be reported.
const MAX_RESET_REPORT_DELAY: Duration = Duration::from_millis(250);

/// One side's part of a request, from just before it is sent until its effects are complete.
#[derive(Default)]
pub(crate) struct OpenRequest {
    /// When production answered it.
    timestamp: Timestamp,
    /// When production received it.
    started_at: Timestamp,
    /// Production's calls with the request's context, then those without that the side has used.
    pub recordings: Vec<Capture>,
    is_used: Vec<bool>,
    /// Whether production's calls for it may lack the context that the side's have.
    may_lack_context: bool,
    /// How long the answers from some of `recordings` wait, by index.
    pub answer_delays: HashMap<usize, AnswerDelay>,
    /// The features of the unused `recordings`.
    feature_cache: FeatureCache,
    identifiers: Rc<RefCell<SessionState>>,
    /// Where calls that none of `recordings` answers may find another.
    pub search: Option<(Rc<RefCell<UncorrelatedRecordings>>, RecordingSearch)>,
    pub effects: Vec<Effect>,
    /// When it last made a call.
    pub last_call_at: Option<Instant>,
    /// The destinations of refused attempts that were not HTTP, which production does not record.
    pub refused_connections: Vec<String>,
    extra_call_bytes: usize,
    /// Whether the side waited for a part of a response body that is not recorded.
    pub has_awaited_body: bool,
    /// Whether its response waited for such a part until the interceptor reset the call.
    pub has_unexpired_body_timeout: bool,
    /// When the side responded.
    pub answered_at: Option<Instant>,
    /// Whether the side has been idle since.
    pub has_been_idle: bool,
    /// Its writes to stubs without context until then, if it is executed alone.
    pub stub_writes: Vec<Effect>,
    shared_call_count: usize,
    shared_call_bytes: usize,
    write_count: usize,
    write_bytes: usize,
    /// Whether its store writes exceeded [`MAX_WRITE_BYTES`].
    pub has_omitted_writes: bool,
}

impl OpenRequest {
    pub fn new(
        capture: &Capture,
        recordings: Vec<Capture>,
        identifiers: Rc<RefCell<SessionState>>,
    ) -> Self {
        Self {
            timestamp: capture.header.timestamp,
            started_at: capture.header.timestamp - capture.latency,
            is_used: vec![false; recordings.len()],
            may_lack_context: recordings
                .iter()
                .all(|it| it.header.kind == CaptureKind::UncorrelatedCall)
                && may_have_signed_baggage(&capture.exchange.request),
            recordings,
            identifiers,
            ..Self::default()
        }
    }

    /// Iterates over the recordings that the side has not used.
    pub fn list_unused(&self) -> impl Iterator<Item = &Capture> {
        self.recordings.iter().zip(&self.is_used).filter(|entry| !entry.1).map(|entry| entry.0)
    }

    fn add_effect(&mut self, effect: Effect) {
        self.last_call_at = Some(Instant::now());
        if self.effects.len() - self.write_count - self.shared_call_count
            < self.recordings.len() + MAX_EXTRA_EFFECT_COUNT
            && self.extra_call_bytes < MAX_EXTRA_CALL_BYTES
        {
            let extra_call = effect.as_call().filter(|call| call.answer == CallAnswer::Unanswered);
            self.extra_call_bytes += extra_call.map_or(0, |call| call.request.body.len());
            self.effects.push(effect);
        }
    }

    fn add_shared_call(&mut self, call: ObservedCall) {
        if self.shared_call_bytes < MAX_SHARED_CALL_BYTES {
            self.last_call_at = Some(Instant::now());
            self.shared_call_count += 1;
            self.shared_call_bytes += SHARED_CALL_OVERHEAD_BYTES + call.request.body.len();
            self.effects.push(Effect::Call(call));
        }
    }

    /// Marks the last call that the recording with `recording_id` has answered, and that was
    /// still open at `reset_at`.
    fn mark_unexpired_timeout(&mut self, recording_id: CaptureId, reset_at: Instant) {
        let index = self.recordings.iter().position(|it| it.header.id == recording_id);
        if let Some(Outcome::Partial(partial)) =
            index.map(|index| &self.recordings[index].exchange.outcome)
        {
            // A client that leaves the body unread stays connected too, but does not delay the response.
            let is_unread =
                self.answered_at.is_some_and(|it| it + MAX_RESET_REPORT_DELAY < reset_at);
            if is_unread || partial.body_duration < MIN_BODY_TIMEOUT {
                return;
            }
            self.has_unexpired_body_timeout = true;
        }
        for effect in self.effects.iter_mut().rev() {
            if let Effect::Call(call) = effect
                && Some(call.answer) == index.map(CallAnswer::Recording)
            {
                return call.request.headers.push(UNEXPIRED_TIMEOUT_HEADER, b"true");
            }
        }
    }

    fn add_write(&mut self, write: Effect, byte_count: usize) {
        self.write_bytes += byte_count;
        self.has_omitted_writes = self.write_bytes > MAX_WRITE_BYTES;
        if !self.has_omitted_writes {
            self.write_count += 1;
            self.effects.push(write);
        }
    }

    /// Whether production's request had a call on the endpoint of `call`, which was then not context-free.
    fn has_own_recording(&self, call: &Request) -> bool {
        self.recordings.iter().map(|recording| &recording.exchange.request).any(|own| {
            (&own.method, &own.authority, own.path())
                == (&call.method, &call.authority, call.path())
        })
    }

    fn find_unused_index(&mut self, call: &Request) -> Option<usize> {
        let recordings = self.recordings.iter().zip(self.is_used.iter().copied());
        find_recording(call, recordings, &mut self.feature_cache)
    }

    /// Returns the recording that answered the last earlier call that `is_same` accepts.
    fn find_earlier_index(&self, is_same: impl Fn(&Request) -> bool) -> Option<usize> {
        self.effects.iter().rev().filter_map(Effect::as_call).find_map(|call| match call.answer {
            CallAnswer::Recording(index) if is_same(&call.request) => Some(index),
            _ => None,
        })
    }

    /// A retry with the same idempotency key gets the same answer again, as it would from the provider.
    fn find_retried_index(&self, call: &Request) -> Option<usize> {
        let key = get_idempotency_key(call)?;
        self.find_earlier_index(|earlier| {
            get_idempotency_key(earlier) == Some(key) && earlier.target == call.target
        })
    }

    fn add_uncorrelated_recording(&mut self, call: &Request, words: Words) -> Option<usize> {
        let (recordings, search) = self.search.as_ref()?;
        // A repeated call can only be one that production repeated.
        let original = self.find_earlier_index(|earlier| has_same_content(earlier, call));
        let original = original.map(|index| &self.recordings[index].exchange.request);
        let recording = recordings.borrow().select_recording(call, search, words, |recording| {
            self.recordings.iter().all(|known| known.header.id != recording.header.id)
                && original
                    .is_none_or(|original| has_same_content(original, &recording.exchange.request))
        })?;
        self.recordings.push((*recording).clone());
        self.is_used.push(false);
        Some(self.recordings.len() - 1)
    }
}

/// A tee adds no context to `baggage` that a signature covers. Masking hides what a signature covers, but
/// keeps the names of the headers and parameters, and the usual schemes.
fn may_have_signed_baggage(request: &Request) -> bool {
    let is_signature = |(name, value): (&str, &[u8])| match name {
        "signature" | "signature-input" => true,
        "authorization" => !["basic ", "bearer ", "token "].iter().any(|scheme| {
            value.get(..scheme.len()).is_some_and(|it| it.eq_ignore_ascii_case(scheme.as_bytes()))
        }),
        _ => false,
    };
    request.headers.get(BAGGAGE_HEADER).is_some()
        && (request.headers.iter().any(is_signature) || request.target.contains("SignedHeaders="))
}

fn has_same_content(left: &Request, right: &Request) -> bool {
    (&left.target, &left.method, &left.authority, &left.body)
        == (&right.target, &right.method, &right.authority, &right.body)
}

/// An effect that names no open request.
pub(crate) struct UnownedEffect {
    pub effect: Effect,
    /// The recording that answered it, if it is a call.
    pub recording: Option<Rc<Capture>>,
    /// When it happened.
    pub interval: std::ops::Range<Instant>,
    /// Whether its context names a request whose call window has closed, so that no open one made it.
    pub has_closed_owner: bool,
}

impl UnownedEffect {
    pub fn new(effect: Effect, interval: std::ops::Range<Instant>) -> Self {
        Self { effect, recording: None, interval, has_closed_owner: false }
    }
}

#[derive(Default)]
struct RecorderState {
    open_requests: HashMap<CaptureId, OpenRequest>,
    /// The request that is executed alone.
    exclusive_request: Option<CaptureId>,
    unowned_effects: Vec<UnownedEffect>,
    /// The size of the store writes among them.
    unowned_write_bytes: usize,
    /// The recordings that have answered unowned calls, as a set and oldest first.
    used_recordings: (HashSet<CaptureId>, VecDeque<CaptureId>),
    /// The destinations of refused HTTP calls.
    undeclared_origins: HashSet<String>,
    /// By destination, the kernel's refusals that have become effects.
    recorded_packet_counts: HashMap<String, u64>,
    kafka_activity: KafkaActivity,
}

impl RecorderState {
    fn get_owner(&mut self, context: Option<CallContext>) -> Option<&mut OpenRequest> {
        let id = context.map(|context| context.parent).or(self.exclusive_request)?;
        self.open_requests.get_mut(&id)
    }

    /// Without a `context`, such a call is usually a poller's or an exporter's, and is not recorded.
    fn add_shared_call(&mut self, context: Option<CallContext>, call: ObservedCall) {
        if let Some(owner) = context.and_then(|context| self.open_requests.get_mut(&context.parent))
        {
            owner.add_shared_call(call);
        }
    }

    fn add_unowned_effect(
        &mut self,
        effect: Effect,
        recording: Option<Rc<Capture>>,
        context: Option<CallContext>,
    ) {
        if self.unowned_effects.len() < MAX_UNOWNED_COUNT {
            let now = Instant::now();
            let has_closed_owner =
                context.is_some_and(|it| !self.open_requests.contains_key(&it.parent));
            self.unowned_effects.push(UnownedEffect {
                effect,
                recording,
                interval: now..now,
                has_closed_owner,
            });
        }
    }

    fn add_refused_connection(&mut self, destination: String) {
        match self.get_owner(None) {
            Some(owner) if owner.refused_connections.len() < MAX_EXTRA_EFFECT_COUNT => {
                owner.refused_connections.push(destination);
            }
            Some(_) => {}
            None => self.add_unowned_effect(Effect::Refusal(destination), None, None),
        }
    }
}

pub(crate) struct EffectRecorder {
    side: Side,
    context: Rc<RunContext>,
    /// Whether the summary counts what no request has.
    is_counted: bool,
    /// Whether a call of no request can get a recording. In a lane that would make a job take another
    /// path than the one by which it is known.
    answers_unowned_calls: bool,
    state: RefCell<RecorderState>,
}

impl EffectRecorder {
    pub(super) fn new(context: Rc<RunContext>, side: Side, purpose: Purpose) -> Self {
        let (is_counted, answers_unowned_calls) =
            (purpose == Purpose::Concurrent, purpose != Purpose::Exclusive(LANE_LOG_SUFFIX));
        Self { side, context, is_counted, answers_unowned_calls, state: RefCell::default() }
    }

    pub fn open_request(&self, id: CaptureId, request: OpenRequest, is_exclusive: bool) {
        let mut state = self.state.borrow_mut();
        state.open_requests.insert(id, request);
        state.exclusive_request = is_exclusive.then_some(id);
        state.kafka_activity.clear_messages();
    }

    /// Returns until when a Kafka producer may hold messages of the request that is executed alone,
    /// although the sandbox was idle at `idle_at`.
    pub fn get_flush_deadline(&self, idle_at: Instant) -> Option<Instant> {
        self.state.borrow().kafka_activity.get_flush_deadline(idle_at)
    }

    pub fn get_kafka_activity(&self) -> KafkaActivity {
        self.state.borrow().kafka_activity
    }

    /// Calls `action` with the open request `id`.
    pub fn use_request<T>(&self, id: CaptureId, action: impl FnOnce(&mut OpenRequest) -> T) -> T {
        action(self.state.borrow_mut().open_requests.entry(id).or_default())
    }

    /// Records that the side has responded to the open request `id`.
    pub fn record_response(&self, id: CaptureId) {
        self.use_request(id, |request| request.answered_at = Some(Instant::now()));
    }

    pub fn close_request(&self, id: CaptureId) -> OpenRequest {
        let mut state = self.state.borrow_mut();
        state.exclusive_request = None;
        state.open_requests.remove(&id).unwrap_or_default()
    }

    pub fn take_unowned_effects(&self) -> Vec<UnownedEffect> {
        let mut state = self.state.borrow_mut();
        state.unowned_write_bytes = 0;
        std::mem::take(&mut state.unowned_effects)
    }

    /// Describes the last call of no request that had no recording.
    pub(super) fn describe_unanswered_call(&self) -> Option<String> {
        let state = self.state.borrow();
        let mut effects = state.unowned_effects.iter().map(|unowned| &unowned.effect);
        let is_unanswered =
            |it: &&Effect| it.as_call().is_some_and(|it| it.answer == CallAnswer::Unanswered);
        list_targets(effects.rfind(is_unanswered)?).pop()
    }

    /// Takes only the store writes among the unowned effects.
    pub fn take_unowned_writes(&self) -> Vec<Effect> {
        let state = &mut *self.state.borrow_mut();
        state.unowned_write_bytes = 0;
        let writes = state.unowned_effects.extract_if(.., |it| it.effect.as_write().is_some());
        writes.map(|unowned| unowned.effect).collect()
    }

    /// Records a write to a store. It belongs to the request that is executed alone, unless a
    /// background job has such writes. Returns whether a request has it.
    pub(super) fn record_write(&self, mut write: StoreWrite) -> bool {
        self.context.has_store_writes.set(true);
        self.context.count_cleared_sources(self.side, || write.list_false_fields());
        // Field names and the summary show the target.
        write.target = self.context.scrub_text(&write.target);
        let (state, byte_count) = (&mut *self.state.borrow_mut(), write.estimate_size());
        let effect = Effect::Write(write.into());
        let is_background = self.context.routes.borrow().background_jobs.has_effect(&effect);
        if let Some(owner) = state.get_owner(None).filter(|_| !is_background) {
            owner.add_write(effect, byte_count);
            return true;
        }
        state.unowned_write_bytes += byte_count;
        if state.unowned_write_bytes <= MAX_WRITE_BYTES
            && state.unowned_effects.len() < MAX_UNOWNED_COUNT
        {
            state.add_unowned_effect(effect, None, None);
            return false;
        }
        for label in list_targets(&effect) {
            let (mut summary, kind) =
                (self.context.summary.borrow_mut(), UncomparedKind::UnownedWrite);
            summary.add_uncompared_effect(self.side, kind, &label, self.is_counted.into());
        }
        false
    }

    /// Returns how many of the kernel's `packet_count` refusals of `destination` are no effect yet.
    pub(super) fn discount_packets(&self, destination: &str, packet_count: u64) -> u64 {
        let mut state = self.state.borrow_mut();
        let Some(count) = state.recorded_packet_counts.get_mut(destination) else {
            return packet_count;
        };
        let recorded_count = packet_count.min(*count);
        *count -= recorded_count;
        packet_count - recorded_count
    }

    pub(super) fn handle_event(&self, event: InterceptorEvent) {
        if let InterceptorEvent::Published { cluster, messages } = event {
            for message in messages {
                if self.record_write(build_write(&cluster, message)) {
                    self.state.borrow_mut().kafka_activity.record_message(Instant::now());
                }
            }
            return;
        }
        let state = &mut *self.state.borrow_mut();
        match event {
            InterceptorEvent::Call(call) => self.answer_call(state, call),
            InterceptorEvent::Refused(refusal) => self.record_refusal(state, refusal),
            InterceptorEvent::PacketRefused(destination) => {
                state.add_refused_connection(self.context.scrub_text(&destination));
                let counts = &mut state.recorded_packet_counts;
                if counts.len() < MAX_DESTINATION_COUNT || counts.contains_key(&destination) {
                    *counts.entry(destination).or_default() += 1;
                }
            }
            InterceptorEvent::BodyAwaited { context, .. } => {
                state
                    .get_owner(context)
                    .into_iter()
                    .for_each(|owner| owner.has_awaited_body = true);
            }
            InterceptorEvent::TimeoutUnexpired { recording_id, context } => {
                if let Some(owner) = state.get_owner(context) {
                    owner.mark_unexpired_timeout(recording_id, Instant::now());
                }
            }
            InterceptorEvent::KafkaConnected => {
                state.kafka_activity.connected_at = Some(Instant::now())
            }
            InterceptorEvent::Stubbed { request, context: None }
                if !is_safe_method(&request.method) =>
            {
                self.record_stub_write(state, build_stub_write(&request));
            }
            InterceptorEvent::Stubbed { mut request, context } => {
                decode_call_body(&mut request);
                let answer = match is_safe_method(&request.method) {
                    true => CallAnswer::Shared,
                    false => CallAnswer::StubbedWrite,
                };
                let call = ObservedCall { request, answer };
                self.context.count_cleared_sources(self.side, || call.list_false_fields());
                state.add_shared_call(context, call);
            }
            InterceptorEvent::Published { .. } => {}
        }
    }

    /// Records a write to a stub that has no context.
    fn record_stub_write(&self, state: &mut RecorderState, write: Effect) {
        let writes = &mut self.context.routes.borrow_mut().stub_writes;
        writes.has_any = self.context.run.spec.control.is_some();
        match state.get_owner(None).filter(|owner| !owner.has_been_idle) {
            Some(owner) if owner.stub_writes.len() < MAX_EXTRA_EFFECT_COUNT => {
                owner.stub_writes.push(write)
            }
            // The concurrent replay does not know when a side is idle.
            None if !self.is_counted => writes.background_writes.add_effect(&write),
            _ => {}
        }
    }

    fn answer_call(&self, state: &mut RecorderState, call: PendingCall) {
        // An open call uses up no recording and is no effect, because the whole call follows.
        let (context, is_open) = (call.context, call.is_open);
        let Some((request, responder)) =
            CallResponder::decode_call(self.context.masker.policy(), call)
        else {
            return;
        };
        let tokenize = |word: &str| self.context.masker.tokenize_text(word);
        let words = Words::WithTokens(&tokenize);
        // Where production propagates a context, a recording without one is another request's.
        let may_be_uncorrelated = self.context.has_uncorrelated_calls.get()
            && (context.is_none()
                || !self.context.has_correlated_calls.get()
                || state.get_owner(context).is_some_and(|owner| owner.may_lack_context));
        let is_exclusive = state.exclusive_request.is_some();
        let is_background =
            context.is_none() && self.context.routes.borrow().background_jobs.has_call(&request);
        let may_have_owner = !is_background && !state.open_requests.is_empty();
        let mut owner = state.get_owner(context).filter(|_| !is_background);
        let index = owner.as_mut().and_then(|owner| owner.find_unused_index(&request));
        if index.is_none() {
            let time =
                owner.as_ref().map_or(self.context.replay_position.get(), |owner| owner.timestamp);
            let started_at = owner.as_ref().map_or(time, |owner| owner.started_at);
            if let Some(recording) =
                self.context.context_free_recordings.borrow().find(&request, time)
                && !owner
                    .as_ref()
                    .is_some_and(|owner| owner.has_own_recording(&recording.exchange.request))
                && !(may_have_owner && self.is_route_withdrawn(&request, started_at))
            {
                self.send_shared_recording(&recording, &request, responder);
                let call = ObservedCall { request, answer: CallAnswer::Shared };
                return state.add_shared_call(context.filter(|_| !is_open), call);
            }
        }
        let Some(owner) = owner.filter(|_| index.is_some() || is_exclusive || !may_be_uncorrelated)
        else {
            let recording = (may_be_uncorrelated && self.answers_unowned_calls)
                .then(|| self.select_recording(state, &request, words, is_open))
                .flatten();
            if let Some(recording) = &recording {
                self.send_shared_recording(recording, &request, responder);
            }
            if is_open {
                return;
            }
            let answer =
                recording.as_ref().map_or(CallAnswer::Unanswered, |_| CallAnswer::Recording(0));
            return state.add_unowned_effect(
                Effect::Call(ObservedCall { request, answer }),
                recording,
                context,
            );
        };
        let index = index
            .or_else(|| {
                may_be_uncorrelated.then(|| owner.add_uncorrelated_recording(&request, words))?
            })
            .or_else(|| owner.find_retried_index(&request));
        match index {
            Some(index) => {
                owner.is_used[index] |= !is_open;
                owner.feature_cache.remove(index);
                let (recording, identifiers) =
                    (&owner.recordings[index], owner.identifiers.borrow());
                let comparator = &self.context.comparator;
                let outcome = comparator.rewrite_answer(
                    &identifiers,
                    self.side,
                    &recording.exchange,
                    &request,
                );
                let delay = owner.answer_delays.get(&index).copied();
                self.send_answer(recording, outcome, responder.with_delay(delay));
            }
            None => responder.refuse(RefusalReason::NoRecording),
        }
        let answer = index.map_or(CallAnswer::Unanswered, CallAnswer::Recording);
        if !is_open {
            owner.add_effect(Effect::Call(ObservedCall { request, answer }));
        }
    }

    /// Whether the route of `call` was no longer context-free at `time`. A later recording shows that a tee
    /// still had the previous settings.
    fn is_route_withdrawn(&self, call: &Request, time: Timestamp) -> bool {
        let removed_at = self.context.withdrawn_routes.borrow().find_removal_time(call);
        let recordings = self.context.context_free_recordings.borrow();
        removed_at.is_some_and(|removed_at| removed_at < time)
            && !recordings.has_recording_since(call, time - CLOCK_MARGIN)
    }

    /// Chooses and consumes a recording for a call that any request in progress may have made.
    fn select_recording(
        &self,
        state: &mut RecorderState,
        call: &Request,
        words: Words,
        is_open: bool,
    ) -> Option<Rc<Capture>> {
        let (position, call_window) =
            (self.context.replay_position.get(), self.context.run.spec.replay.call_window);
        let search = RecordingSearch {
            window: position - call_window..=position + call_window,
            in_flight: position - self.context.run.spec.replay.reorder_window..=position,
            request_values: Default::default(),
        };
        let (used, order) = &mut state.used_recordings;
        let recordings = self.context.uncorrelated_recordings.borrow();
        let recording = recordings
            .select_recording(call, &search, words, |found| !used.contains(&found.header.id))?;
        if is_open {
            return Some(recording);
        }
        used.insert(recording.header.id);
        order.push_back(recording.header.id);
        if order.len() > MAX_UNOWNED_COUNT {
            order.pop_front().inspect(|id| _ = used.remove(id));
        }
        Some(recording)
    }

    fn send_shared_recording(&self, recording: &Capture, call: &Request, responder: CallResponder) {
        let mut outcome = recording.exchange.outcome.clone();
        if let Some(response) = outcome.received_response_mut() {
            echo_generated_values(&recording.exchange.request, call, response);
        }
        self.send_answer(recording, outcome, responder);
    }

    fn send_answer(&self, recording: &Capture, mut outcome: Outcome, responder: CallResponder) {
        if let Some(response) = outcome.received_response_mut() {
            self.context.signer.sign_response(response, self.context.get_replay_time(recording));
        }
        responder.answer(recording, outcome);
    }

    fn record_refusal(&self, state: &mut RecorderState, refusal: Refusal) {
        let destination = self.context.scrub_text(&refusal.destination);
        if refusal.reason != RefusalReason::UndeclaredDestination {
            let cause = refusal.reason.description();
            self.context.summary.borrow_mut().add_refusal_cause(self.side, &destination, cause);
        }
        if refusal.request.is_none() {
            // A connection pool opens spare connections. Any call on one is refused with its own request.
            return match state.undeclared_origins.contains(&destination) {
                true => {
                    self.context.count_refusals(self.side, &destination, self.is_counted.into())
                }
                false => state.add_refused_connection(destination),
            };
        }
        if state.undeclared_origins.len() < MAX_DESTINATION_COUNT {
            state.undeclared_origins.insert(destination.clone());
        }
        match state.get_owner(refusal.context) {
            Some(owner) => owner.add_effect(Effect::Refusal(destination)),
            None => state.add_unowned_effect(Effect::Refusal(destination), None, None),
        }
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{Exchange, Failure, PartialResponse, RecordHeader};

    use super::*;

    fn build_recording(request: Request, outcome: Outcome) -> Capture {
        Capture {
            header: RecordHeader {
                timestamp: Timestamp(0),
                clock_error_us: 0,
                id: CaptureId::default(),
                slot: Default::default(),
                kind: CaptureKind::UncorrelatedCall,
            },
            route: "/".into(),
            latency: Default::default(),
            exchange: Exchange { request, outcome },
        }
    }

    #[test]
    fn a_body_timeout_is_unexpired_only_if_production_and_the_response_waited() {
        let cases =
            [(300, None, true), (300, Some(1), true), (300, Some(1000), false), (5, None, false)];
        for (body_duration_ms, response_age_ms, expected) in cases {
            let partial = PartialResponse {
                response: Default::default(),
                failure: Failure::Timeout,
                body_duration: Duration::from_millis(body_duration_ms),
            };
            let recording = build_recording(Request::default(), Outcome::Partial(partial.into()));
            let mut request = OpenRequest::new(&recording, vec![recording.clone()], Rc::default());
            let answer = CallAnswer::Recording(0);
            request.add_effect(Effect::Call(ObservedCall { request: Request::default(), answer }));
            let reset_at = Instant::now() + Duration::from_secs(1);
            request.answered_at = response_age_ms.map(|age| reset_at - Duration::from_millis(age));
            request.mark_unexpired_timeout(recording.header.id, reset_at);
            let headers = &request.effects[0].as_call().unwrap().request.headers;
            assert_eq!(headers.get(UNEXPIRED_TIMEOUT_HEADER).is_some(), expected);
            assert_eq!(request.has_unexpired_body_timeout, expected);
        }
    }

    #[test]
    fn a_header_selects_among_recordings_with_equal_content() {
        let calls = ["first", "second"].map(|account| Request {
            headers: [("stripe-account", account)].into_iter().collect(),
            ..Request::default()
        });
        let recordings = calls
            .clone()
            .map(|request| build_recording(request, Outcome::Response(Default::default())));
        let mut request = OpenRequest::new(&recordings[0], recordings.to_vec(), Rc::default());
        assert_eq!(request.find_unused_index(&calls[1]), Some(1));
    }

    #[test]
    fn a_loop_of_large_calls_is_kept_only_up_to_the_byte_limit() {
        let request =
            Request { body: vec![0; MAX_EXTRA_CALL_BYTES / 4].into(), ..Request::default() };
        let mut open_request = OpenRequest::default();
        for _ in 0..10 {
            let call = ObservedCall { request: request.clone(), answer: CallAnswer::Unanswered };
            open_request.add_effect(Effect::Call(call));
        }
        assert_eq!(open_request.effects.len(), 4);
    }
}
