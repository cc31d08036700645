//! Answers the outbound calls of one side, and records its effects with the request that has them.
//!
//! An effect belongs to a request if it names that request, or if the request is executed alone.
//! Any other is unowned.

mod call_sequence;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use shadowtee_capture::{
    BAGGAGE_HEADER, CallContext, Capture, CaptureId, CaptureKind, EARLY_RETRY_HEADER, Outcome,
    Request, Timestamp, UNEXPIRED_TIMEOUT_HEADER,
};
use shadowtee_diff::{
    CallAnswer, Effect, ObservedCall, SessionState, StoreWrite, echo_generated_values,
    get_idempotency_key, is_safe_method,
};
use shadowtee_interceptor::{
    FeatureCache, InterceptorEvent, PendingCall, Refusal, RefusalReason, find_recording,
};
use shadowtee_verdict::{Side, UncomparedKind};
use tokio::sync::Notify;

use self::call_sequence::CallSequence;
use super::email::build_email_write;
use super::messages::build_write;
use crate::answer_delays::{AnswerDelay, ROUNDING_MARGIN, get_stall_duration};
use crate::content_coding::decode_call_body;
use crate::context::RunContext;
use crate::credentials::mark_signatures;
use crate::recordings::{RecordingSearch, UncorrelatedRecordings};
use crate::routes::{hash_value, list_targets};
use crate::rpc::{CallResponder, mark_unexpired_deadline};
use crate::run_log::CLOCK_MARGIN;
use crate::values::Words;

/// A request's effects beyond this count and its recordings are not kept. It already differs.
const MAX_EXTRA_EFFECT_COUNT: usize = 1024;
/// The same for the bodies of its calls that have no recording.
const MAX_EXTRA_CALL_BYTES: usize = 32 << 20;
/// One request's reads that a stub or a context-free recording answers are kept up to this size.
const MAX_SHARED_CALL_BYTES: usize = 4 << 20;
/// What each of them counts beside its body.
const SHARED_CALL_OVERHEAD_BYTES: usize = 4096;
/// The writes of one request to stores and stubs, and the unowned ones that wait to be taken, are kept up to this size.
const MAX_WRITE_BYTES: usize = 64 << 20;
/// How many unowned effects wait to be taken, and how many of their recordings are remembered.
const MAX_UNOWNED_COUNT: usize = 1 << 16;
/// How long a request is assumed to have been in flight, for a call that has no owner.
const USUAL_LATENCY: Duration = Duration::from_millis(100);
/// The kernel records no more destinations.
const MAX_DESTINATION_COUNT: usize = 8192;
/// Further endpoints of jobs are not remembered.
const MAX_JOB_ENDPOINT_COUNT: usize = 1 << 14;
/// A client that closes a response sooner after its head does not need the body. That is no timeout.
const MIN_BODY_TIMEOUT: Duration = Duration::from_millis(200);
/// How long after a side's response the reset of a call that preceded it can be reported.
const MAX_RESET_REPORT_DELAY: Duration = Duration::from_millis(250);
/// How long a side may take to respond before it is checked for idleness.
const IDLE_CHECK_DELAY: Duration = Duration::from_millis(1);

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
    /// The features of the unused `recordings`.
    feature_cache: FeatureCache,
    identifiers: Rc<RefCell<SessionState>>,
    /// Where calls that none of `recordings` answers may find another.
    pub search: Option<(Rc<RefCell<UncorrelatedRecordings>>, RecordingSearch)>,
    /// Where the calls of a background job find their recordings.
    pub job_search: Option<(Rc<RefCell<UncorrelatedRecordings>>, RecordingSearch)>,
    job_recordings: HashSet<CaptureId>,
    /// Whether the last virtual timer since it was sent did not end one of its calls, so that a background job
    /// may be running.
    has_fired_timer: bool,
    /// The virtual time since it was sent.
    elapsed: Duration,
    /// The values of `elapsed` at which the delayed answers from `recordings` end.
    answer_times: Vec<Duration>,
    /// Present if the times of its retries are checked.
    sequence: Option<CallSequence>,
    /// Present if the clocks run in real time until the response.
    running_since: Option<Instant>,
    pub effects: Vec<Effect>,
    /// The destinations of refused attempts that were not HTTP, which production does not record.
    pub refused_connections: Vec<String>,
    /// How many of `refused_connections` preceded the first timer after the response.
    pub prompt_refusal_count: usize,
    extra_call_bytes: usize,
    /// Whether the side waited for a part of a response body that is not recorded.
    pub has_awaited_body: bool,
    /// Whether its response waited for such a part until the interceptor reset the call.
    pub has_unexpired_body_timeout: bool,
    /// When the side responded.
    pub answered_at: Option<Instant>,
    /// Whether the side has been idle since.
    pub has_been_idle: bool,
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

    /// Makes its early retries get a mark. That needs virtual timers, and no other request in flight.
    pub fn check_call_sequence(&mut self, has_running_clock: bool) {
        self.sequence = Some(CallSequence::default());
        self.running_since = has_running_clock.then(Instant::now);
    }

    /// Records that virtual time advances by `step`.
    pub fn record_timer(&mut self, step: Duration) {
        self.elapsed += step;
        self.answer_times.retain(|&time| self.elapsed <= time + ROUNDING_MARGIN);
        self.has_fired_timer = self.answer_times.iter().all(|&time| self.elapsed < time);
        self.has_been_idle = self.answered_at.is_some();
    }

    /// Returns how long production took to respond.
    pub fn get_recorded_latency(&self) -> Duration {
        self.timestamp.duration_since(self.started_at)
    }

    /// Returns the delay of an answer from `recordings[index]`, and remembers when it ends. Also returns the call's mark.
    fn start_delay(&mut self, index: usize) -> (AnswerDelay, Option<&'static str>) {
        let recording = &self.recordings[index];
        let delay = AnswerDelay::from_recording(recording);
        let mark = self.sequence.as_mut().and_then(|sequence| {
            let end = self.answered_at.unwrap_or_else(Instant::now);
            let real_time = self.running_since.map(|start| end.duration_since(start));
            let now = self.elapsed + real_time.unwrap_or_default();
            sequence
                .add_call(&self.recordings, index, now, delay.head)
                .then_some(EARLY_RETRY_HEADER)
        });
        // A loop of retries must not keep the call window open.
        if !self.is_used[index] {
            let remainders = [Duration::ZERO, delay.body + get_stall_duration(recording)];
            let ends = remainders.map(|it| delay.head + it).into_iter().filter(|it| !it.is_zero());
            self.answer_times.extend(ends.map(|end| self.elapsed + end));
        }
        (delay, mark)
    }

    fn has_delayed_answer(&self) -> bool {
        self.answer_times.iter().any(|&end| self.elapsed < end)
    }

    /// Whether an answer to one of its calls is still incomplete just before `step` has passed.
    pub fn awaits_answer(&self, step: Duration) -> bool {
        let time = self.elapsed.saturating_add(step);
        self.answer_times.iter().any(|&end| time <= end + ROUNDING_MARGIN)
    }

    /// Gives the calls in `effects`, which are earlier copies of its own, the marks that those have got since.
    pub fn copy_timeout_marks(&self, effects: &mut [Effect]) {
        let has_mark =
            |call: &ObservedCall| call.request.headers.get(UNEXPIRED_TIMEOUT_HEADER).is_some();
        for marked in self.effects.iter().filter_map(Effect::as_call).filter(|it| has_mark(it)) {
            let is_copy =
                |it: &&mut Effect| it.as_call().is_some_and(|it| it.answer == marked.answer);
            if let Some(copy) = effects.iter_mut().rfind(is_copy) {
                *copy = Effect::Call(marked.clone());
            }
        }
    }

    /// Chooses the recording of a background job's `call`. It is used up unless the call `is_open`.
    fn select_job_recording(
        &mut self,
        call: &Request,
        words: Words,
        is_open: bool,
    ) -> Option<Rc<Capture>> {
        let (recordings, search) = self.job_search.as_ref()?;
        let is_unused = |found: &Capture| !self.job_recordings.contains(&found.header.id);
        let recording = recordings.borrow().select_recording(call, search, words, is_unused)?;
        self.job_recordings.extend((!is_open).then_some(recording.header.id));
        Some(recording)
    }

    pub fn has_unused_recording(&self) -> bool {
        self.is_used.contains(&false)
    }

    fn add_effect(&mut self, effect: Effect) {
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
        let byte_count = SHARED_CALL_OVERHEAD_BYTES + call.request.body.len();
        if call.answer == CallAnswer::StubbedWrite {
            self.add_write(Effect::Call(call), byte_count);
        } else if self.shared_call_bytes < MAX_SHARED_CALL_BYTES {
            self.shared_call_count += 1;
            self.shared_call_bytes += byte_count;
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
            let is_unread = self.has_been_idle
                || self.answered_at.is_some_and(|it| it + MAX_RESET_REPORT_DELAY < reset_at);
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

#[derive(Default)]
struct RecorderState {
    open_requests: HashMap<CaptureId, OpenRequest>,
    /// The request that is executed alone.
    exclusive_request: Option<CaptureId>,
    /// The effects that name no open request.
    unowned_effects: Vec<Effect>,
    /// The size of the store writes among them.
    unowned_write_bytes: usize,
    /// The recordings that have answered unowned calls, as a set and oldest first.
    used_recordings: (HashSet<CaptureId>, VecDeque<CaptureId>),
    /// The destinations of refused HTTP calls.
    undeclared_origins: HashSet<String>,
    /// By destination, the kernel's refusals that have become effects.
    recorded_packet_counts: HashMap<String, u64>,
}

impl RecorderState {
    fn get_owner(&mut self, context: Option<CallContext>) -> Option<&mut OpenRequest> {
        let id = context.map(|context| context.parent).or(self.exclusive_request)?;
        self.open_requests.get_mut(&id)
    }

    /// Records a call that a stub or a context-free recording has answered.
    fn add_shared_call(
        &mut self,
        context: Option<CallContext>,
        call: ObservedCall,
        has_virtual_timers: bool,
    ) {
        let is_write = call.answer == CallAnswer::StubbedWrite;
        match self.get_owner(context) {
            Some(owner) if context.is_some() => owner.add_shared_call(call),
            _ if !has_virtual_timers && !is_write => {}
            // A read after a timer is usually a poller's.
            Some(owner) if is_write || !owner.has_fired_timer => owner.add_shared_call(call),
            None if is_write => self.add_unowned_effect(Effect::Call(call)),
            _ => {}
        }
    }

    fn add_unowned_effect(&mut self, effect: Effect) {
        if self.unowned_effects.len() < MAX_UNOWNED_COUNT {
            self.unowned_effects.push(effect);
        }
    }

    /// Returns false if its request has too many.
    fn add_refused_connection(&mut self, destination: String) -> bool {
        match self.get_owner(None) {
            Some(owner) if owner.refused_connections.len() >= MAX_EXTRA_EFFECT_COUNT => {
                return false;
            }
            Some(owner) => {
                owner.refused_connections.push(destination);
                if owner.answered_at.is_none() || owner.elapsed.is_zero() {
                    owner.prompt_refusal_count = owner.refused_connections.len();
                }
            }
            None => self.add_unowned_effect(Effect::Refusal(destination)),
        }
        true
    }
}

pub(crate) struct EffectRecorder {
    side: Side,
    context: Rc<RunContext>,
    /// Whether the summary counts what no request has.
    pub(super) is_counted: Cell<bool>,
    has_virtual_timers: bool,
    /// Whether the kernel has ever refused a packet of this side.
    pub(super) has_refused_packets: Cell<bool>,
    state: RefCell<RecorderState>,
    /// Notified when an answer starts to wait in virtual time.
    delay_signal: Notify,
}

impl EffectRecorder {
    pub(super) fn new(context: Rc<RunContext>, side: Side) -> Self {
        let has_virtual_timers = context.run.spec.replay.virtual_clock;
        Self {
            side,
            context,
            is_counted: Cell::new(false),
            has_virtual_timers,
            has_refused_packets: Cell::default(),
            state: RefCell::default(),
            delay_signal: Notify::new(),
        }
    }

    /// Makes the summary count what no request has. Call it for an executor that gets each request once.
    pub fn start_counting(&self) {
        self.is_counted.set(true);
    }

    pub fn open_request(&self, id: CaptureId, request: OpenRequest, is_exclusive: bool) {
        let mut state = self.state.borrow_mut();
        state.open_requests.insert(id, request);
        state.exclusive_request = is_exclusive.then_some(id);
    }

    /// Calls `action` with the open request `id`.
    pub fn use_request<T>(&self, id: CaptureId, action: impl FnOnce(&mut OpenRequest) -> T) -> T {
        action(self.state.borrow_mut().open_requests.entry(id).or_default())
    }

    /// Waits for up to [`IDLE_CHECK_DELAY`] while the side will probably respond to the open request `id` without a
    /// timer. An idle check would find it busy.
    pub async fn defer_idle_check(&self, id: CaptureId) {
        if !self.use_request(id, |request| request.has_fired_timer || request.has_delayed_answer())
        {
            _ = tokio::time::timeout(IDLE_CHECK_DELAY, self.delay_signal.notified()).await;
        }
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

    pub fn take_unowned_effects(&self) -> Vec<Effect> {
        let mut state = self.state.borrow_mut();
        state.unowned_write_bytes = 0;
        std::mem::take(&mut state.unowned_effects)
    }

    /// Describes the last call of no request that had no recording.
    pub(super) fn describe_unanswered_call(&self) -> Option<String> {
        let state = self.state.borrow();
        let mut effects = state.unowned_effects.iter();
        let is_unanswered =
            |it: &&Effect| it.as_call().is_some_and(|it| it.answer == CallAnswer::Unanswered);
        list_targets(effects.rfind(is_unanswered)?).pop()
    }

    /// Records a write to a store. It belongs to the request that is executed alone.
    pub(super) fn record_write(&self, mut write: StoreWrite) {
        self.context.count_cleared_sources(self.side, || write.list_false_fields());
        // Field names and the summary show the target.
        write.target = self.context.scrub_text(&write.target);
        let (state, byte_count) = (&mut *self.state.borrow_mut(), write.estimate_size());
        let effect = Effect::Write(write.into());
        if let Some(owner) = state.get_owner(None) {
            return owner.add_write(effect, byte_count);
        }
        state.unowned_write_bytes += byte_count;
        if state.unowned_write_bytes <= MAX_WRITE_BYTES
            && state.unowned_effects.len() < MAX_UNOWNED_COUNT
        {
            return state.add_unowned_effect(effect);
        }
        for label in list_targets(&effect) {
            let (mut summary, kind) =
                (self.context.summary.borrow_mut(), UncomparedKind::UnownedWrite);
            summary.add_uncompared_effect(self.side, kind, &label, self.is_counted.get().into());
        }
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
        if let InterceptorEvent::EmailSent(email) = event {
            self.record_write(build_email_write(email));
            return;
        }
        if let InterceptorEvent::Published { cluster, messages } = event {
            for message in messages {
                self.record_write(build_write(&cluster, message));
            }
            return;
        }
        let state = &mut *self.state.borrow_mut();
        match event {
            InterceptorEvent::Call(call) => self.answer_call(state, call),
            InterceptorEvent::TelemetrySent(url) => {
                let (mut summary, kind) =
                    (self.context.summary.borrow_mut(), UncomparedKind::Telemetry);
                summary.add_uncompared_effect(self.side, kind, &url, self.is_counted.get().into());
            }
            InterceptorEvent::Refused(refusal) => self.record_refusal(state, refusal),
            InterceptorEvent::PacketRefused(destination) => {
                self.has_refused_packets.set(true);
                let is_recorded =
                    state.add_refused_connection(self.context.scrub_text(&destination));
                let counts = &mut state.recorded_packet_counts;
                if counts.len() < MAX_DESTINATION_COUNT || counts.contains_key(&destination) {
                    *counts.entry(destination).or_default() += u64::from(is_recorded);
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
            InterceptorEvent::Stubbed { mut request, context } => {
                mark_signatures(&mut request, &self.context.get_service(self.side).config);
                decode_call_body(&mut request);
                let answer = match is_safe_method(&request.method) {
                    true => CallAnswer::Shared,
                    false => CallAnswer::StubbedWrite,
                };
                let call = ObservedCall { request, answer };
                self.context.count_cleared_sources(self.side, || call.list_false_fields());
                state.add_shared_call(context, call, self.has_virtual_timers);
            }
            InterceptorEvent::KafkaConnected
            | InterceptorEvent::Published { .. }
            | InterceptorEvent::EmailSent(_) => {}
        }
    }

    fn answer_call(&self, state: &mut RecorderState, mut call: PendingCall) {
        mark_signatures(&mut call.request, &self.context.get_service(self.side).config);
        // An open call uses up no recording and is no effect, because the whole call follows.
        let (context, is_open) = (call.context, call.is_open);
        let Some((mut request, responder)) =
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
        let may_have_owner = !state.open_requests.is_empty();
        let mut owner = state.get_owner(context);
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
                let responder = self.delay_shared_answer(owner.as_deref(), &recording, responder);
                self.send_shared_recording(&recording, &request, responder);
                if !is_open {
                    let call = ObservedCall { request, answer: CallAnswer::Shared };
                    state.add_shared_call(context, call, self.has_virtual_timers);
                }
                return;
            }
        }
        // Production's job may have found other work, so only the other side's job is a reference.
        let may_be_jobs =
            index.is_none() && context.is_none() && self.context.has_correlated_calls.get();
        if let Some(owner) =
            owner.as_mut().filter(|owner| may_be_jobs && self.is_job_call(owner, &request))
        {
            match owner.select_job_recording(&request, words, is_open) {
                Some(recording) => {
                    let responder = self.delay_shared_answer(Some(owner), &recording, responder);
                    self.send_shared_recording(&recording, &request, responder);
                }
                None => responder.refuse(RefusalReason::NoRecording),
            }
            if !is_open {
                owner.add_shared_call(ObservedCall { request, answer: CallAnswer::StubbedWrite });
            }
            return;
        }
        let Some(owner) = owner.filter(|_| index.is_some() || is_exclusive || !may_be_uncorrelated)
        else {
            let recording = may_be_uncorrelated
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
            return state.add_unowned_effect(Effect::Call(ObservedCall { request, answer }));
        };
        let index = index
            .or_else(|| {
                may_be_uncorrelated.then(|| owner.add_uncorrelated_recording(&request, words))?
            })
            .or_else(|| owner.find_retried_index(&request));
        match index {
            Some(index) => {
                owner.feature_cache.remove(index);
                let (delay, mark) =
                    self.has_virtual_timers.then(|| owner.start_delay(index)).unzip();
                let responder = responder.with_virtual_delay(delay);
                if owner.has_delayed_answer() {
                    self.delay_signal.notify_waiters();
                }
                owner.is_used[index] |= !is_open;
                let (recording, identifiers) =
                    (&owner.recordings[index], owner.identifiers.borrow());
                let comparator = &self.context.comparator;
                let outcome = comparator.rewrite_answer(
                    &identifiers,
                    self.side,
                    &recording.exchange,
                    &request,
                );
                self.send_answer(recording, outcome, responder);
                mark_unexpired_deadline(&mut request, recording);
                mark.flatten().into_iter().for_each(|name| request.headers.push(name, b"true"));
            }
            None => responder.refuse(RefusalReason::NoRecording),
        }
        let answer = index.map_or(CallAnswer::Unanswered, CallAnswer::Recording);
        if !is_open {
            owner.add_effect(Effect::Call(ObservedCall { request, answer }));
        }
    }

    /// Whether `call`, which has no context, follows a timer. If that timer has also ended a delayed answer for
    /// `owner`, either can have caused the call, so it is a job's only if a job has called its endpoint before.
    fn is_job_call(&self, owner: &OpenRequest, call: &Request) -> bool {
        let endpoint = hash_value((&call.method, &call.authority, call.path()));
        let mut endpoints = self.context.job_endpoints.borrow_mut();
        if owner.has_fired_timer && endpoints.len() < MAX_JOB_ENDPOINT_COUNT {
            endpoints.insert(endpoint);
        }
        owner.has_fired_timer || (!owner.elapsed.is_zero() && endpoints.contains(&endpoint))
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
            in_flight: position - USUAL_LATENCY..=position,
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

    /// Gives the answer production's latency if a response may be waiting for it. Any other call is a job's, and
    /// its delay would shift the job's later runs.
    fn delay_shared_answer(
        &self,
        owner: Option<&OpenRequest>,
        recording: &Capture,
        responder: CallResponder,
    ) -> CallResponder {
        let is_awaited =
            self.has_virtual_timers && owner.is_some_and(|it| it.answered_at.is_none());
        responder.with_virtual_delay(is_awaited.then(|| AnswerDelay::from_recording(recording)))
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

    /// Adds a refused attempt that is no request's effect to the summary.
    pub fn count_refusal(&self, destination: &str) {
        self.context.count_refusals(self.side, destination, self.is_counted.get().into());
    }

    fn record_refusal(&self, state: &mut RecorderState, refusal: Refusal) {
        let destination = self.context.scrub_text(&refusal.destination);
        if refusal.reason != RefusalReason::UndeclaredDestination {
            let cause = refusal.reason.description();
            self.context.summary.borrow_mut().add_refusal_cause(self.side, &destination, cause);
        }
        if refusal.request.is_none() {
            // A connection pool opens spare connections. Any call on one is refused with its own request.
            if state.undeclared_origins.contains(&destination)
                || !state.add_refused_connection(destination.clone())
            {
                self.count_refusal(&destination);
            }
            return;
        }
        if state.undeclared_origins.len() < MAX_DESTINATION_COUNT {
            state.undeclared_origins.insert(destination.clone());
        }
        match state.get_owner(refusal.context) {
            Some(owner) => owner.add_effect(Effect::Refusal(destination)),
            None => state.add_unowned_effect(Effect::Refusal(destination)),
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
    fn a_call_gets_its_own_recording_although_another_has_more_values_of_its_request() {
        let build_request =
            |query: &str| Request { target: format!("/?{query}"), ..Request::default() };
        let build_call =
            |query| build_recording(build_request(query), Outcome::Failure(Failure::Timeout));
        let mut recordings = UncorrelatedRecordings::default();
        let queries = ["entry=7001&order=4101", "entry=7002&order=4101&ticket=5101"];
        for (index, query) in (0..).zip(queries) {
            let mut recording = build_call(query);
            recording.header.id = CaptureId([index; 16]);
            recordings.add_recording(recording);
        }
        let request = build_call("order=4101&ticket=5101");
        let search = RecordingSearch::for_request(&request, Duration::from_secs(5), Words::All);
        let call = build_request("entry=7001&order=4101");
        let selected = recordings.select_recording(&call, &search, Words::All, |_| true);
        assert_eq!(selected.unwrap().exchange.request.target, call.target);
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
