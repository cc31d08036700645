//! Executes one request at a time on both sides, observes all that it does, and undoes its rows.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use shadowtee_capture::{Capture, RowChange, RowOperation, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_database::SequenceValues;
use shadowtee_diff::{
    CallAnswer, Caveat, Effect, Observation, Production, Round, RowPatch, SessionIdentifiers,
    is_safe_method,
};
use shadowtee_verdict::InconclusiveReason;
use tokio::time::{sleep, sleep_until};

use super::Subject;
use crate::ReplayError;
use crate::context::RunContext;
use crate::credentials::{AssumedSignature, SignatureChoice};
use crate::http_client::WireRequest;
use crate::instance::store::{SavedWrites, Store};
use crate::instance::{Instance, OpenRequest, Purpose, Stores, start_instances};
use crate::patches::Patches;
use crate::request::PreparedRequest;
use crate::routes::{RouteKey, add_wait_margin, list_targets};
use crate::values::{Values, Words};

/// The clock stands still for this long, so that both sides see one instant. Then it runs, for a
/// request that waits until some time.
const MAX_FROZEN_TIME: Duration = Duration::from_millis(500);
/// A side may make a late call this much later than production did, plus half of production's delay.
const LATE_CALL_MARGIN: Duration = Duration::from_millis(200);
const CALL_POLL_INTERVAL: Duration = Duration::from_millis(2);
const EFFECT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a service that gets no request is watched for background jobs, at most.
const BACKGROUND_PROBE_TIME: Duration = Duration::from_millis(1500);
/// Until this long after the response, a Kafka message extends its route's waits even if it shares no value
/// with the request. It covers a `linger.ms` of 1000, and bounds the cost of a background job's message.
const MAX_UNRELATED_MESSAGE_DELAY: Duration = Duration::from_millis(1200);
const MAX_STRAY_COUNT: usize = 16;
const STATISTICS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) struct RoundOptions {
    /// What the clock shows.
    pub time: Timestamp,
    pub input_id: u64,
    /// Effects are awaited at least this long after the response.
    pub min_wait: Duration,
    /// Whether production's late calls are awaited for all of `call_window`, however early they were.
    pub awaits_late_calls: bool,
    /// Whether the clock runs from the start.
    pub has_running_clock: bool,
    /// Whether a request that production refused is executed with each signature that may explain that.
    pub tries_both_signatures: bool,
    /// Whether a call with an untested latency waits for its answer.
    pub delays_slow_calls: bool,
}

pub(super) struct Execution {
    pub round: Round,
    pub caveats: Vec<Caveat>,
    /// How long another round must wait to see the effects that came after the sandboxes were idle.
    pub required_wait: Duration,
    /// Whether the sides also executed a write that production refused. Their memory may still have it.
    pub has_accepted_forgery: bool,
    /// The same, even if that execution ended in an error.
    pub has_executed_forgery: bool,
}

/// Whether a side gave no response in `round`. A stalled sandbox looks like a service that hangs, so
/// this counts only if it recurs later, in new sandboxes.
pub(crate) fn lacks_response(round: &Round) -> bool {
    round.list_observations().any(|side| side.outcome.response().is_none())
}

/// One side, with what it has written since its state was prepared.
pub(super) struct UndoableSide {
    pub instance: Instance,
    /// What it has written between executions, since the last check for background jobs.
    stray_effects: Vec<Effect>,
    /// When its last execution ended.
    pub executed_at: Instant,
}

/// What was written before an undo: the writes of each side's stores.
#[derive(Default)]
pub(super) struct SuspendedWrites(Vec<Vec<Option<SavedWrites>>>);

impl SuspendedWrites {
    fn from_stores<'a>(sides: impl Iterator<Item = &'a Stores>) -> Self {
        Self(
            sides.map(|stores| stores.iter().map(Store::save_writes).map(Some).collect()).collect(),
        )
    }

    pub fn count_rows(&self) -> usize {
        self.0.iter().flatten().flatten().map(|writes| writes.row_count).sum()
    }
}

struct SideResult {
    observation: Observation,
    request: OpenRequest,
    is_clock_exact: bool,
    /// How long after the response its last late effect came.
    late_delay: Option<Duration>,
}

pub(super) struct Executor {
    context: Rc<RunContext>,
    /// The candidate, then the control if the run has one.
    pub sides: Vec<UndoableSide>,
    has_new_processes: bool,
    /// The routes that the processes have served.
    served_routes: foldhash::HashSet<RouteKey>,
    has_unlogged_access: bool,
    collected_at: Instant,
}

impl Executor {
    pub async fn start(
        context: &Rc<RunContext>,
        generation: Option<&Generation>,
        start_time: Timestamp,
        log_suffix: &'static str,
    ) -> Result<Self, ReplayError> {
        let mut sides = Vec::new();
        for instance in
            start_instances(context, generation, start_time, Purpose::Exclusive(log_suffix)).await?
        {
            // What a service does as it starts is part of every state.
            instance.wait_until_idle().await;
            instance.set_baseline().await?;
            sides.push(UndoableSide {
                instance,
                stray_effects: Vec::new(),
                executed_at: Instant::now(),
            });
        }
        Ok(Self {
            context: context.clone(),
            sides,
            has_new_processes: true,
            served_routes: Default::default(),
            has_unlogged_access: false,
            collected_at: Instant::now(),
        })
    }

    /// Starts both services again, so that they remember nothing.
    pub async fn restart_services(&mut self) -> Result<(), ReplayError> {
        self.sides.iter().for_each(|side| side.instance.restart());
        for side in &mut self.sides {
            side.instance.wait_until_ready().await?;
            side.instance.wait_until_idle().await;
            side.instance.read_startup_commits().await?;
        }
        self.has_new_processes = true;
        self.served_routes.clear();
        Ok(())
    }

    pub fn has_served_route(&self, route: RouteKey) -> bool {
        self.served_routes.contains(&route)
    }

    /// Whether a side has written between executions, in a way that no known background job does.
    pub fn take_unexplained_strays(&mut self) -> bool {
        let jobs = &self.context.routes.borrow().background_jobs;
        let strays = self.sides.iter_mut().flat_map(|side| side.stray_effects.drain(..));
        strays.filter(|effect| !jobs.has_effect(effect)).count() > 0
    }

    /// Restarts the services, which ends every request's timers, and records what they then do without
    /// any request. The rows that `round` inserted are their work. Returns whether that was anything new.
    pub async fn probe_background_jobs(
        &mut self,
        round: Option<&Round>,
    ) -> Result<bool, ReplayError> {
        self.restart_services().await?;
        let duration = BACKGROUND_PROBE_TIME.min(self.context.run.spec.replay.call_window);
        let mut observations = round.into_iter().flat_map(Round::list_observations);
        let probes = self.sides.iter_mut().map(|side| {
            let rows = observations.next().into_iter().flat_map(Observation::list_rows);
            let inserts =
                Vec::from_iter(rows.filter(|row| row.operation == RowOperation::Insert).cloned());
            async move { side.observe_background(&inserts, duration).await }
        });
        let effects = try_join_all(probes).await?;
        let mut routes = self.context.routes.borrow_mut();
        let version = routes.background_jobs.version();
        effects.iter().flatten().for_each(|effect| routes.background_jobs.add_effect(effect));
        let is_new = routes.background_jobs.version() != version;
        if is_new {
            tracing::info!("the service has a background job, whose effects belong to no request");
            routes.reset_settle_times();
        }
        routes.background_probes.record_attempt(is_new);
        Ok(is_new)
    }

    /// Returns the position of each sequence on the side that is further ahead.
    pub async fn read_sequences(&self) -> Result<SequenceValues, ReplayError> {
        let mut values = SequenceValues::new();
        for UndoableSide { instance, .. } in &self.sides {
            for database in instance.stores.list_databases() {
                let result = database.read_sequences().await;
                for (name, value) in result.map_err(|error| instance.to_error(&error))? {
                    let known = values.entry(name).or_insert(value);
                    *known = value.max(*known);
                }
            }
        }
        Ok(values)
    }

    /// Moves both sides' sequences to `step_count` increments past `values`.
    pub async fn set_sequences(
        &self,
        values: &SequenceValues,
        step_count: i64,
    ) -> Result<(), ReplayError> {
        for UndoableSide { instance, .. } in &self.sides {
            for database in instance.stores.list_databases() {
                let result = database.set_sequences(values, step_count).await;
                result.map_err(|error| instance.to_error(&error))?;
            }
        }
        Ok(())
    }

    /// Moves both sides' sequences forward to at least `values`.
    pub async fn advance_sequences(&self, values: &SequenceValues) -> Result<(), ReplayError> {
        let mut positions = self.read_sequences().await?;
        // The empty name is that of the transaction counter.
        for (name, &value) in values.iter().filter(|(name, _)| !name.ends_with('\0')) {
            positions.entry(name.clone()).and_modify(|it| *it = value.max(*it)).or_insert(value);
        }
        self.set_sequences(&positions, 0).await
    }

    /// Gives the candidate's rows the values that it wrote earlier in the session, until the next undo.
    /// Those are the `patches` through `time`, and replace the `substitutes`.
    pub async fn apply_patches(
        &mut self,
        substitutes: &[RowPatch],
        patches: &Patches,
        time: Timestamp,
    ) -> Result<(), ReplayError> {
        let (inserts, patches) = (patches.list_inserts_through(time), patches.list_through(time));
        let instance = &self.sides[0].instance;
        let database = instance.stores.find_followed_database();
        let Some(database) =
            database.filter(|_| inserts.len() + substitutes.len() + patches.len() > 0)
        else {
            return Ok(());
        };
        for row in inserts {
            // Production may have inserted a row with its key since.
            _ = database.write_rows(&[row]).await;
        }
        for substitute in substitutes {
            // A constraint may refuse another row's value.
            _ = database.apply_patch(substitute).await;
        }
        for patch in patches {
            database.apply_patch(patch).await.map_err(|error| instance.to_error(&error))?;
        }
        instance.read_commits().await.map(drop)
    }

    /// Undoes all that the sides have written since the last call.
    pub async fn undo_writes(&mut self) -> Result<(), ReplayError> {
        try_join_all(self.sides.iter_mut().map(UndoableSide::undo_writes)).await?;
        if self.collected_at.elapsed() >= STATISTICS_INTERVAL {
            self.collect_statistics().await?;
        }
        Ok(())
    }

    fn list_stores(&self) -> impl Iterator<Item = &Stores> {
        self.sides.iter().map(|side| &side.instance.stores)
    }

    fn save_writes(&self) -> SuspendedWrites {
        SuspendedWrites::from_stores(self.list_stores())
    }

    /// Returns what gives each side the control's writes.
    pub fn save_control_writes(&self) -> SuspendedWrites {
        let control = self.list_stores().last();
        SuspendedWrites::from_stores(self.sides.iter().filter_map(|_| control))
    }

    /// Undoes the writes, and returns what restores them.
    pub async fn suspend_writes(&mut self) -> Result<SuspendedWrites, ReplayError> {
        let writes = self.save_writes();
        self.undo_writes().await.map(|()| writes)
    }

    /// Returns what restores the writes to the stores that have no change log.
    pub fn save_unlogged_writes(&self) -> SuspendedWrites {
        SuspendedWrites(self.list_stores().map(Stores::save_unlogged_writes).collect())
    }

    /// Makes `writes` again, on the state that their undo left.
    pub async fn resume_writes(&mut self, writes: SuspendedWrites) -> Result<(), ReplayError> {
        let sides = self.sides.iter().zip(writes.0);
        try_join_all(sides.map(|(side, writes)| side.instance.redo_writes(writes))).await.map(drop)
    }

    /// Returns whether a round since the last call may have used a named store or a sandbox service.
    pub fn take_unlogged_access(&mut self) -> bool {
        std::mem::take(&mut self.has_unlogged_access)
    }

    pub fn is_over_quota(&self) -> bool {
        self.list_stores().any(Stores::is_over_quota)
    }

    pub async fn collect_statistics(&mut self) -> Result<(), ReplayError> {
        self.collected_at = Instant::now();
        self.sides.iter().for_each(|side| side.instance.run_maintenance());
        try_join_all(self.sides.iter().map(|side| side.instance.collect_statistics()))
            .await
            .map(drop)
    }

    /// Executes `subject` once on each side. Returns `None` if it cannot be sent.
    pub async fn execute_round(
        &mut self,
        subject: &Subject,
        mut identifiers: SessionIdentifiers,
        options: RoundOptions,
    ) -> Result<Option<Execution>, ReplayError> {
        let (context, capture) = (self.context.clone(), &subject.production.capture);
        let Some(prepared) =
            context.prepare_request(capture, &mut identifiers.messages, SignatureChoice::Likeliest)
        else {
            return Ok(None);
        };
        let alternative = (prepared.assumed_signature.and_then(AssumedSignature::get_alternative))
            .filter(|_| options.tries_both_signatures && context.run.spec.control.is_some())
            .map(|signature| (signature, self.save_writes()));
        let execution = self.execute_prepared(subject, &prepared, identifiers, options).await?;
        let Some((signature, earlier_writes)) = alternative else { return Ok(Some(execution)) };
        Box::pin(self.try_other_signature(subject, execution, signature, earlier_writes, options))
            .await
            .map(Some)
    }

    /// Repeats the `first` execution with `signature`, on the `earlier_writes` that preceded it. Returns the
    /// one that counts, and leaves its writes in the stores.
    async fn try_other_signature(
        &mut self,
        subject: &Subject,
        first: Execution,
        signature: SignatureChoice,
        earlier_writes: SuspendedWrites,
        options: RoundOptions,
    ) -> Result<Execution, ReplayError> {
        let (context, capture) = (self.context.clone(), &subject.production.capture);
        let mut identifiers = first.round.identifiers.clone();
        let Some(prepared) = context.prepare_request(capture, &mut identifiers.messages, signature)
        else {
            return Ok(first);
        };
        self.has_new_processes = first.round.has_new_processes;
        let first_writes = self.suspend_writes().await?;
        self.resume_writes(earlier_writes).await?;
        let second = self.execute_prepared(subject, &prepared, identifiers, options).await?;
        let is_second_valid = signature == SignatureChoice::Valid;
        let first_rank = rank_signature(&context, &first.round, !is_second_valid);
        let second_rank = rank_signature(&context, &second.round, is_second_valid);
        let (valid, valid_rank) =
            if is_second_valid { (&second, &second_rank) } else { (&first, &first_rank) };
        let valid_response = valid.round.get_reference().1.outcome.response();
        let has_executed_forgery =
            !valid_rank.is_refused && !is_safe_method(&capture.exchange.request.method);
        let has_accepted_forgery =
            has_executed_forgery && valid_response.is_some_and(|response| response.status < 400);
        if second_rank > first_rank {
            return Ok(Execution { has_accepted_forgery, has_executed_forgery, ..second });
        }
        self.undo_writes().await?;
        self.resume_writes(first_writes).await?;
        Ok(Execution { has_accepted_forgery, has_executed_forgery, ..first })
    }

    async fn execute_prepared(
        &mut self,
        subject: &Subject,
        prepared: &PreparedRequest,
        identifiers: SessionIdentifiers,
        options: RoundOptions,
    ) -> Result<Execution, ReplayError> {
        let (context, capture) = (&*self.context, &subject.production.capture);
        let wait = options.min_wait.max(context.routes.borrow().get_settle_time(subject.route));
        let options = RoundOptions { min_wait: wait, ..options };
        let shared_identifiers = Rc::new(RefCell::new(identifiers.messages.clone()));
        let answer_delays = options.delays_slow_calls.then(|| {
            let mut routes = context.routes.borrow_mut();
            let latencies = &routes.get_mut(subject.route).tested_latencies;
            latencies.plan_delays(&subject.production, context.run.spec.replay.request_timeout)
        });
        let open_request = |recordings: &[Capture]| {
            let mut request =
                OpenRequest::new(capture, recordings.to_vec(), shared_identifiers.clone());
            request.answer_delays = answer_delays.clone().unwrap_or_default();
            request
        };
        let execute = async |side: &mut UndoableSide, request| {
            let (_, encoded) = &prepared.sides[side.instance.side as usize];
            side.execute(context, subject, encoded, request, &options).await
        };
        let (candidate_side, control_side) =
            self.sides.split_first_mut().expect("a run has a candidate");
        let [mut first_request, second_request] =
            [(); 2].map(|()| open_request(&subject.production.calls));
        first_request.search.clone_from(&subject.uncorrelated);
        let (mut candidate, mut control) = match control_side.first_mut() {
            None => (execute(candidate_side, first_request).await?, None),
            Some(control_side) if subject.uncorrelated.is_none() => {
                let (candidate, control) = futures::join!(
                    execute(candidate_side, second_request),
                    execute(control_side, first_request)
                );
                (candidate?, Some(control?))
            }
            // Only the control shows which calls without context production made for the request.
            Some(control_side) => {
                let control = execute(control_side, first_request).await?;
                (
                    execute(candidate_side, open_request(&control.request.recordings)).await?,
                    Some(control),
                )
            }
        };

        let has_unlogged_access = self.sides[0].instance.count_service_traffic().await?
            || self.sides.iter().any(|side| side.instance.stores.has_unlogged_access());
        self.has_unlogged_access |= has_unlogged_access;
        self.served_routes.insert(subject.route);
        // Production's own attempts of this kind are not recorded.
        let mut connections = std::mem::take(&mut candidate.request.refused_connections);
        let shared_connections =
            control.as_ref().map_or(&[][..], |side| &side.request.refused_connections);
        connections.retain(|destination| !shared_connections.contains(destination));
        candidate.observation.effects.extend(connections.into_iter().map(Effect::Refusal));
        for side in [&mut candidate].into_iter().chain(&mut control) {
            let background_writes = &context.routes.borrow().stub_writes.background_writes;
            let writes = side.request.stub_writes.drain(..);
            side.observation.effects.extend(writes.filter(|it| !background_writes.has_effect(it)));
        }

        let results = || [&candidate].into_iter().chain(&control);
        let is_clock_exact =
            context.run.spec.replay.virtual_clock && results().all(|side| side.is_clock_exact);
        let late_delay = results().filter_map(|side| side.late_delay).max();
        // If both sides wait for a body and only the control's timeout expires, the recording lacks nothing.
        let lacks_body_timeout = candidate.request.has_unexpired_body_timeout
            && control.as_ref().is_some_and(|SideResult { request, .. }| {
                request.has_awaited_body && !request.has_unexpired_body_timeout
            });
        let has_awaited_body =
            !lacks_body_timeout && results().any(|side| side.request.has_awaited_body);
        // A candidate that alone exceeds the limit has more writes than the control.
        let has_omitted_writes =
            control.as_ref().is_some_and(|side| side.request.has_omitted_writes);
        let calls =
            std::mem::take(&mut control.as_mut().unwrap_or(&mut candidate).request.recordings);
        let round = Round {
            production: Production { capture: capture.clone(), calls },
            identifiers,
            candidate: candidate.observation,
            control: control.map(|side| side.observation),
            input_id: options.input_id,
            has_new_processes: std::mem::take(&mut self.has_new_processes),
            is_clock_exact,
            follows_requests: false,
            has_running_clock: options.has_running_clock,
            has_full_wait: wait >= context.run.spec.replay.call_window,
        };
        let mut routes = context.routes.borrow_mut();
        let history = routes.get_mut(subject.route);
        history.has_unlogged_access |= has_unlogged_access;
        round
            .list_observations()
            .flat_map(|side| &side.effects)
            .for_each(|effect| history.add_effect(effect));
        // The task that makes a late call may also have written these rows.
        let delay = subject.get_last_call_delay();
        if delay > history.settle_time && round.has_reference_rows() {
            history.add_late_effect(delay, context.run.spec.replay.call_window);
        }
        let mut caveats = list_caveats(subject, &round, prepared.assumed_signature);
        caveats.extend(
            has_awaited_body.then_some(Caveat::Unequal(InconclusiveReason::IncompleteRecording)),
        );
        if has_omitted_writes {
            caveats.extend(
                [Caveat::Unequal, Caveat::Unverified]
                    .map(|to_caveat| to_caveat(InconclusiveReason::UnverifiedRows)),
            );
        }
        let call_window = context.run.spec.replay.call_window;
        let required_wait =
            late_delay.map_or(Duration::ZERO, |delay| add_wait_margin(delay).min(call_window));
        Ok(Execution {
            round,
            caveats,
            required_wait,
            has_accepted_forgery: false,
            has_executed_forgery: false,
        })
    }
}

/// Decides which signature's round counts. The fields are in order of precedence.
#[derive(PartialEq, PartialOrd)]
struct SignatureRank {
    /// Whether the control has production's status.
    is_refused: bool,
    has_other_candidate_status: bool,
    is_reproduced: bool,
    do_sides_differ: bool,
    /// Their values are compared only in the round that counts.
    has_effects: bool,
    /// Such a round passed the signature check, and so has run more of the service's logic.
    is_reproduced_with_valid_signature: bool,
}

fn rank_signature(context: &RunContext, round: &Round, is_valid: bool) -> SignatureRank {
    let (_, control) = round.get_reference();
    let [production_status, control_status, candidate_status] =
        [&round.production.capture.exchange.outcome, &control.outcome, &round.candidate.outcome]
            .map(|outcome| outcome.response().map(|response| response.status));
    let (identifiers, production) =
        (&mut round.identifiers.messages.clone(), round.production.clone());
    let screening =
        context.comparator.screen_request(identifiers, production, &round.candidate, Some(control));
    let [control_targets, candidate_targets] = [control, &round.candidate].map(|side| {
        let mut targets = Vec::from_iter(side.effects.iter().flat_map(list_targets));
        targets.sort_unstable();
        targets
    });
    SignatureRank {
        is_refused: control_status == production_status,
        has_other_candidate_status: candidate_status != control_status,
        is_reproduced: screening.is_reproduced(),
        do_sides_differ: screening.do_sides_differ() || control_targets != candidate_targets,
        has_effects: !control_targets.is_empty(),
        is_reproduced_with_valid_signature: is_valid && screening.is_reproduced(),
    }
}

fn list_caveats(
    subject: &Subject,
    round: &Round,
    signature: Option<AssumedSignature>,
) -> Vec<Caveat> {
    let mut caveats = subject.caveats.clone();
    let (_, reference) = round.get_reference();
    let [expected_status, status] =
        [&round.production.capture.exchange.outcome, &reference.outcome]
            .map(|outcome| outcome.response().map(|response| response.status));
    let is_signature_in_doubt = match signature {
        Some(AssumedSignature::Valid) => status != expected_status,
        // Production may have refused a valid token, with another message.
        Some(AssumedSignature::Invalid) => {
            status.is_some_and(|status| (300..500).contains(&status))
        }
        Some(AssumedSignature::Expired) | None => false,
    };
    caveats.extend(
        is_signature_in_doubt.then_some(Caveat::Shared(InconclusiveReason::UnknownSignature)),
    );
    let Some((recordings, search)) = &subject.uncorrelated else { return caveats };
    let used = &round.production.calls;
    if used.len() > subject.production.calls.len()
        && reference.list_calls().all(|call| call.answer != CallAnswer::Unanswered)
    {
        caveats.push(Caveat::Shared(InconclusiveReason::AmbiguousCall));
    }
    let is_unused =
        |recording: &Capture| used.iter().all(|other| other.header.id != recording.header.id);
    if round.control.is_none() && recordings.borrow().has_related_recording(search, is_unused) {
        caveats.push(Caveat::Unverified(InconclusiveReason::AmbiguousCall));
    }
    caveats
}

impl UndoableSide {
    pub async fn undo_writes(&mut self) -> Result<(), ReplayError> {
        self.instance.undo_writes().await
    }

    /// Returns whether the side has written since its last undo. A background job can do that at any time.
    pub async fn has_stray_writes(&mut self) -> Result<bool, ReplayError> {
        self.instance.recorder.take_unowned_effects();
        self.stray_effects.extend(self.instance.read_commits().await?);
        self.stray_effects.truncate(MAX_STRAY_COUNT);
        Ok(self.instance.stores.has_writes())
    }

    /// Returns what the service does while it gets no request, with `rows` as the work that may await it.
    async fn observe_background(
        &mut self,
        rows: &[RowChange],
        duration: Duration,
    ) -> Result<Vec<Effect>, ReplayError> {
        // What a service does as it starts is no job. If a job has run already, this makes it run again.
        self.undo_writes().await?;
        self.instance.recorder.take_unowned_effects();
        for database in self.instance.stores.list_databases() {
            // Without the rows, a job may still find other work.
            _ = database.write_rows(rows).await;
        }
        tokio::time::sleep(duration).await;
        let calls =
            self.instance.recorder.take_unowned_effects().into_iter().map(|unowned| unowned.effect);
        let transactions = self.instance.read_commits().await?;
        self.undo_writes().await?;
        Ok(calls.chain(transactions).collect())
    }

    /// Sends `encoded`, and collects its effects.
    async fn execute(
        &mut self,
        context: &RunContext,
        subject: &Subject,
        encoded: &WireRequest,
        request: OpenRequest,
        options: &RoundOptions,
    ) -> Result<SideResult, ReplayError> {
        let &RoundOptions { time, min_wait: wait, awaits_late_calls, .. } = options;
        let (instance, id) = (&self.instance, subject.production.capture.header.id);
        instance.wait_until_ready().await?;
        instance.take_crash();
        instance.start_execution(time).await?;
        instance.recorder.open_request(id, request, true);
        let is_frozen = Cell::new(!options.has_running_clock);
        if options.has_running_clock {
            instance.set_clock(time, None);
        }
        let release_clock = async {
            sleep(MAX_FROZEN_TIME).await;
            if is_frozen.replace(false) {
                instance.set_clock(time, None);
            }
            std::future::pending().await
        };
        let observe = async {
            let sent_at = Instant::now();
            let mut observation = instance.send_request(encoded).await?;
            instance.recorder.record_response(id);
            let answered_at = Instant::now();
            let call_window = context.run.spec.replay.call_window;
            let margin = if awaits_late_calls { call_window } else { LATE_CALL_MARGIN };
            wait_for_late_calls(instance, subject, answered_at, margin, call_window).await;
            // A crash before the response is that response's failure.
            let has_response = observation.outcome.response().is_some();
            let collect_effects = async |effects: &mut Vec<Effect>, call_count: &mut usize| {
                instance.wait_until_idle().await;
                let transactions = instance.read_commits().await?.into_iter();
                let old_count = effects.len();
                instance.recorder.use_request(id, |request| {
                    effects.extend_from_slice(&request.effects[*call_count..]);
                    *call_count = request.effects.len();
                });
                let jobs = &context.routes.borrow().background_jobs;
                effects.extend(transactions.filter(|effect| !jobs.has_effect(effect)));
                effects.extend(instance.take_crash().filter(|_| has_response));
                Ok::<_, ReplayError>(old_count)
            };
            let mut call_count = 0;
            collect_effects(&mut observation.effects, &mut call_count).await?;
            instance.recorder.use_request(id, |request| request.has_been_idle = true);
            let mut is_clock_exact = is_frozen.get();
            let (idle_at, mut late_delay) = (Instant::now(), None);
            let may_write = !is_safe_method(&subject.production.capture.exchange.request.method);
            let producer_wait =
                context.routes.borrow().get_producer_wait(subject.route, may_write, call_window);
            let next_message_wait =
                context.routes.borrow().get_next_message_wait(subject.route, call_window);
            let mut own_activity = instance.recorder.get_kafka_activity();
            loop {
                let flush_deadline = instance.recorder.get_flush_deadline(idle_at);
                let flush_deadline =
                    flush_deadline.unwrap_or(idle_at).min(answered_at + call_window);
                let activity = instance.recorder.get_kafka_activity();
                let wait = wait.max(
                    activity
                        .get_message_wait(answered_at, producer_wait, next_message_wait)
                        .min(call_window),
                );
                let (deadline, now) = (flush_deadline.max(answered_at + wait), Instant::now());
                if now >= deadline {
                    break;
                }
                sleep_until(deadline.min(now + EFFECT_POLL_INTERVAL).into()).await;
                let delay = answered_at.elapsed();
                let old_count = collect_effects(&mut observation.effects, &mut call_count).await?;
                if observation.effects.len() > old_count {
                    is_clock_exact &= is_frozen.get();
                    // A producer's own delay is awaited for every route.
                    let is_buffered = now < flush_deadline
                        && observation.effects[old_count..]
                            .iter()
                            .all(|effect| effect.as_write().is_some());
                    let is_related = has_related_effect(subject, &observation, old_count);
                    let is_own = is_buffered || is_related || delay <= MAX_UNRELATED_MESSAGE_DELAY;
                    own_activity.merge_messages(instance.recorder.get_kafka_activity(), is_own);
                    if is_buffered {
                        continue;
                    }
                    late_delay = Some(delay);
                    let mut routes = context.routes.borrow_mut();
                    let history = routes.get_mut(subject.route);
                    history.long_waits.iter_mut().for_each(|waits| waits.record_attempt(true));
                    if is_related {
                        history.add_late_effect(delay, call_window);
                    }
                }
            }
            let activity = instance.recorder.get_kafka_activity();
            if activity.connected_at.is_some() || activity.published_at.is_some() {
                let delay = own_activity.published_at.map(|time| time.duration_since(sent_at));
                context.routes.borrow_mut().record_producer_delay(subject.route, delay);
            }
            if let Some(span) = own_activity.get_message_span(answered_at) {
                context.routes.borrow_mut().record_message_span(subject.route, span);
            }
            instance.stores.fold_effects(&mut observation.effects);
            Ok((observation, is_clock_exact, late_delay))
        };
        let result: Result<_, ReplayError> = tokio::select! {
            result = observe => result,
            result = release_clock => result,
        };
        // The database's timeouts need a clock that runs.
        instance.set_clock(time, None);
        let request = instance.recorder.close_request(id);
        self.executed_at = Instant::now();
        result.map(|(observation, is_clock_exact, late_delay)| SideResult {
            late_delay,
            observation,
            request,
            is_clock_exact,
        })
    }
}

/// Waits until the side has made the calls that production made after its response, or is overdue.
async fn wait_for_late_calls(
    instance: &Instance,
    subject: &Subject,
    answered_at: Instant,
    margin: Duration,
    call_window: Duration,
) {
    let (id, end) = (subject.production.capture.header.id, subject.get_end());
    let get_last_call =
        |request: &mut OpenRequest| request.list_unused().map(|call| call.header.timestamp).max();
    while let Some(timestamp) =
        instance.recorder.use_request(id, get_last_call).filter(|&timestamp| timestamp > end)
        && answered_at.elapsed() < (timestamp.duration_since(end) * 3 / 2 + margin).min(call_window)
    {
        sleep(CALL_POLL_INTERVAL).await;
    }
}

/// Whether an effect from `first_index` on is the request's rather than a background job's: it is a crash,
/// has a recording, or shares a value with the request, its response or its earlier effects.
fn has_related_effect(subject: &Subject, observation: &Observation, first_index: usize) -> bool {
    let (earlier, later) = observation.effects.split_at(first_index);
    let (mut known_values, mut new_values) = (subject.request_values.clone(), Values::default());
    known_values.add_response(observation.outcome.response(), Words::Identifiers);
    earlier.iter().for_each(|effect| known_values.add_effect(effect));
    later.iter().for_each(|effect| new_values.add_effect(effect));
    let is_recorded = |effect: &Effect| {
        effect.as_call().is_some_and(|call| matches!(call.answer, CallAnswer::Recording(index) if index < subject.production.calls.len()))
    };
    later.iter().any(|effect| is_recorded(effect) || effect.is_crash())
        || known_values.intersects(&new_values)
}
