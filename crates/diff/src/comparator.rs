//! The steps of comparing one request, and its verdict.

mod body_patch;
mod release;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use shadowtee_capture::{
    Capture, CaptureKind, Exchange, Outcome, Request, RowChange, SessionId, Timestamp,
};
use shadowtee_config::CompareConfig;
use shadowtee_verdict::{
    Channel, Comparison, Difference, DifferenceKind, Disposition, GroupKey, InconclusiveReason,
    MAX_EXAMPLE_COUNT, Measurement, Side, Suspect, Verdict, VerdictKind,
};

use self::body_patch::BodyPatch;
use crate::cause::assign_causes;
use crate::channel::{RowComparison, compare_calls, compare_responses, is_write_race};
use crate::evidence::{EvidenceBuilder, MAX_BODY_BYTES};
use crate::findings::{Finding, FindingList, Findings};
use crate::identifier::{
    AliasStatistics, RecentValues, Rewriter, SessionState, echo_generated_values, mark_coincidences,
};
use crate::input::{
    Caveats, Effects, Production, Reply, Sides, TextMasker, format_route, is_safe_method,
};
use crate::replay_delay::ReplayDelays;
use crate::rules::Rules;
use crate::timestamp::to_unix_seconds;

const MAX_EXAMPLE_GROUP_COUNT: usize = 4096;
/// How much of a side's body evidence reads.
const MAX_RETAINED_BODY_BYTES: usize = 2 * MAX_BODY_BYTES;

/// Compares the requests of one run.
pub struct Comparator {
    masker: Arc<dyn TextMasker>,
    rules: Rules,
    tolerance_seconds: u64,
    aliases: AliasStatistics,
    /// The lowest key that a shadow sequence has produced.
    lowest_serial: AtomicU64,
    replay_delays: ReplayDelays,
    recent_values: RecentValues,
    /// How often evidence was built for each group. `None` if every request gets evidence.
    example_counts: Option<Mutex<HashMap<GroupKey, usize>>>,
}

/// A request whose responses are compared, and whose calls and rows are not yet complete.
#[derive(Debug)]
pub struct PendingComparison {
    production: Production,
    route: String,
    candidate: SideOutcome,
    control: Option<SideOutcome>,
    list: FindingList,
    /// The sides' bodies while the messages are released.
    body_patches: Option<[BodyPatch; 2]>,
    /// Whether the control has a difference from production that the candidate lacks.
    is_control_deviant: bool,
}

#[derive(Debug)]
struct SideOutcome {
    /// The outcome, with only as much of its body as evidence needs.
    outcome: Outcome,
    measurement: Measurement,
}

impl SideOutcome {
    fn new(Reply { mut outcome, latency, .. }: Reply, production: &Outcome) -> Self {
        if let Outcome::Response(response) = &mut outcome {
            response.body = match production.response() {
                Some(expected) if expected.body == response.body => expected.body.clone(),
                _ if response.body.len() <= MAX_RETAINED_BODY_BYTES => {
                    std::mem::take(&mut response.body)
                }
                _ => Bytes::copy_from_slice(&response.body[..MAX_RETAINED_BODY_BYTES]),
            };
        }
        Self { measurement: Measurement { latency, is_error: is_error(&outcome) }, outcome }
    }
}

fn is_error(outcome: &Outcome) -> bool {
    outcome.response().is_none_or(|response| response.status >= 500)
}

fn get_status(outcome: &Outcome) -> Option<u16> {
    outcome.response().map(|response| response.status)
}

impl PendingComparison {
    /// What production did.
    pub fn production(&self) -> &Production {
        &self.production
    }

    /// How the candidate responded.
    pub fn candidate(&self) -> Measurement {
        self.candidate.measurement
    }

    /// Whether the candidate's response differs from production's.
    pub fn has_differences(&self) -> bool {
        !self.list.findings.is_empty()
    }

    /// Appends a call that was correlated late, and returns its index in [`Production::calls`].
    pub fn add_recording(&mut self, recording: Capture) -> usize {
        self.production.calls.push(recording);
        self.production.calls.len() - 1
    }

    /// An upper estimate of the memory that the value holds.
    pub fn byte_count(&self) -> usize {
        let count_outcome = |outcome: &Outcome| {
            outcome
                .received_response()
                .map_or(0, |response| response.headers.as_bytes().len() + response.body.len())
        };
        let count_capture = |Capture { exchange: Exchange { request, outcome }, .. }: &Capture| {
            size_of::<Capture>()
                + request.target.len()
                + request.headers.as_bytes().len()
                + request.body.len()
                + count_outcome(outcome)
        };
        let captures = self.production.calls.iter().chain([&self.production.capture]);
        let sides = self.control.iter().chain([&self.candidate]);
        size_of::<Self>()
            + self.body_patches.iter().flatten().map(BodyPatch::byte_count).sum::<usize>()
            + captures.map(count_capture).sum::<usize>()
            + sides.map(|side| count_outcome(&side.outcome)).sum::<usize>()
    }

    /// `METHOD template`.
    pub fn route(&self) -> &str {
        &self.route
    }
}

impl Comparator {
    /// Creates a comparator that builds evidence only for the first examples of each group.
    pub fn new(config: &CompareConfig, masker: Arc<dyn TextMasker>) -> Self {
        Self {
            masker,
            rules: Rules::new(&config.rules),
            tolerance_seconds: config.clock_tolerance.as_secs(),
            aliases: AliasStatistics::default(),
            lowest_serial: AtomicU64::new(u64::MAX),
            replay_delays: ReplayDelays::default(),
            recent_values: RecentValues::default(),
            example_counts: Some(Mutex::default()),
        }
    }

    /// Makes the comparator build evidence for every request.
    pub fn with_full_evidence(self) -> Self {
        Self { example_counts: None, ..self }
    }

    /// Records that a request from `captured_at` is sent at `wall_clock`. A deadline that a side
    /// computes must be later than production's by a delay that the run has had.
    pub fn record_replay_time(&self, captured_at: Timestamp, wall_clock: Timestamp) {
        self.replay_delays.record(to_unix_seconds(wall_clock) - to_unix_seconds(captured_at));
    }

    /// Returns the request of `capture` with each side's own identifiers. `Content-Length` is not
    /// updated.
    pub fn rewrite_request(&self, session: &mut SessionState, capture: &Capture) -> Sides<Request> {
        let request = &capture.exchange.request;
        if session.mapping_count() == 0 {
            return Sides { candidate: request.clone(), control: request.clone() };
        }
        let mut rewriter = Rewriter::new(session, Some(&self.aliases));
        let requests = rewriter.rewrite_request(request);
        for index in rewriter.used_indexes {
            session.mark_used(index);
        }
        requests
    }

    /// Returns the answer of `recording` to `call`, with the identifiers of `side`. `Content-Length`
    /// is not updated.
    pub fn rewrite_answer(
        &self,
        session: &SessionState,
        side: Side,
        recording: &Exchange,
        call: &Request,
    ) -> Outcome {
        let mut outcome = recording.outcome.clone();
        if let Some(response) = outcome.received_response_mut() {
            // An echoed value comes first, because its token may equal a mapped value by chance.
            echo_generated_values(&recording.request, call, response);
            if session.mapping_count() > 0 {
                Rewriter::new(session, None).rewrite_response(response, side);
            }
        }
        outcome
    }

    /// Compares the responses, and learns the identifiers in them and in the calls so far.
    pub fn compare_responses(
        &self,
        session: &mut SessionState,
        production: Production,
        candidate: Reply,
        control: Option<Reply>,
    ) -> PendingComparison {
        // Those of an earlier request's late calls.
        session.take_new_serials();
        let route = format_route(&production.capture);
        let findings = self.create_findings(&route, FindingList::default());
        let expected = &production.capture.exchange.outcome;
        let is_control_deviant = expected.response().is_some_and(|expected| {
            let control = control.as_ref().map(|reply| &reply.outcome);
            compare_responses(
                &findings,
                session,
                &production,
                expected,
                &candidate.outcome,
                control,
            )
        });
        if !candidate.calls.is_empty() {
            // The calls are not complete, so only what is learned from them is kept.
            let early = self.create_findings(&route, FindingList::default());
            let control = control.as_ref().map(|reply| (reply.calls, &[][..]));
            compare_calls(&early, session, &production, (candidate.calls, &[]), control);
            // A reuse shows only when the value is learned.
            let is_reuse = |found: &Finding| found.difference.kind == DifferenceKind::Reused;
            let early_findings = early.list.into_inner().findings;
            findings.list.borrow_mut().findings.extend(early_findings.into_iter().filter(is_reuse));
        }
        let serials = session.take_new_serials();
        mark_coincidences(session, &production.capture.exchange.request, &serials);
        PendingComparison {
            list: findings.list.into_inner(),
            body_patches: None,
            candidate: SideOutcome::new(candidate, expected),
            control: control.map(|reply| SideOutcome::new(reply, expected)),
            production,
            route,
            is_control_deviant,
        }
    }

    /// Compares the calls and rows, and returns the verdict. Call it in the session's order.
    /// `concurrent_rows` are those that overlapping requests wrote on either side.
    pub fn finish<'a>(
        &self,
        session: &mut SessionState,
        mut pending: PendingComparison,
        candidate: &Effects,
        control: Option<&Effects>,
        concurrent_rows: impl Iterator<Item = &'a RowChange>,
        mut caveats: Caveats,
    ) -> Comparison {
        let mut list = self.compare_effects(session, &mut pending, candidate, control);
        let has_unverified_rows = control.is_some_and(|control| {
            track_divergence(session, &pending, &list.findings, [candidate, control])
                || candidate.has_omitted_rows()
                || control.has_omitted_rows()
        });
        let own_rows = control.into_iter().chain([candidate]).flat_map(|side| &side.rows).flatten();
        caveats.replay_race |= is_write_race(&list.findings, own_rows, concurrent_rows);
        apply_caveats(&mut list.findings, &pending, caveats);
        assign_causes(session, &pending.route, &mut list.findings);
        let differences: Vec<_> = list.findings.into_iter().map(|found| found.difference).collect();
        let kind = match decide_verdict(&differences, &pending, candidate, caveats) {
            VerdictKind::Match if has_unverified_rows => {
                VerdictKind::Inconclusive(InconclusiveReason::UnverifiedRows)
            }
            VerdictKind::Match if caveats.unverified_call => {
                VerdictKind::Inconclusive(InconclusiveReason::AmbiguousCall)
            }
            kind => kind,
        };
        // The latency and errors of a stalled request are not the service's.
        let is_measured = kind != VerdictKind::Inconclusive(InconclusiveReason::SandboxFailed);
        let evidence = self.needs_evidence(&pending.route, &differences).then(|| {
            let control = pending.control.as_ref().map(|side| &side.outcome).zip(control);
            let candidate = (&pending.candidate.outcome, candidate);
            Arc::new(EvidenceBuilder(&*self.masker).build(&pending.production, candidate, control))
        });
        let Capture { header, latency, exchange, .. } = pending.production.capture;
        let session = match header.kind {
            CaptureKind::Inbound { session, .. } => session,
            _ => SessionId::default(),
        };
        let (capture_id, timestamp, route) = (header.id, header.timestamp, pending.route);
        Comparison {
            verdict: Verdict { capture_id, session, timestamp, route, kind, differences },
            production: Some(Measurement { latency, is_error: is_error(&exchange.outcome) }),
            candidate: is_measured.then_some(pending.candidate.measurement),
            control: pending.control.filter(|_| is_measured).map(|side| side.measurement),
            noise: list.noise,
            unconfirmed_fields: list.unconfirmed_fields,
            stage: shadowtee_verdict::Stage::Concurrent,
            unreproduced_sides: Vec::new(),
            relies_on_rule: (list.used_rules.iter())
                .any(|name| name.starts_with("ignore ") || name.starts_with("use_control ")),
            used_rules: list.used_rules,
            schema_changes: list.schema_changes,
            evidence,
        }
    }

    fn create_findings<'a>(&'a self, route: &'a str, list: FindingList) -> Findings<'a> {
        let (masker, tolerance_seconds) = (&*self.masker, self.tolerance_seconds);
        let has_shadow_sequences = self.lowest_serial.load(Relaxed) != u64::MAX;
        Findings {
            masker,
            route,
            tolerance_seconds,
            rules: &self.rules,
            has_shadow_sequences,
            replay_delays: Some(&self.replay_delays),
            recent_values: Some(&self.recent_values),
            list: list.into(),
        }
    }

    fn compare_effects(
        &self,
        session: &mut SessionState,
        pending: &mut PendingComparison,
        candidate: &Effects,
        control: Option<&Effects>,
    ) -> FindingList {
        let findings = self.create_findings(&pending.route, std::mem::take(&mut pending.list));
        let production = &pending.production;
        let Some(expected_status) = get_status(&production.capture.exchange.outcome) else {
            return findings.list.into_inner();
        };
        let control_calls = control.map(|effects| (&*effects.calls, &*effects.refusals));
        let candidate_calls = (&*candidate.calls, &*candidate.refusals);
        pending.is_control_deviant |=
            compare_calls(&findings, session, production, candidate_calls, control_calls);

        let control_rows = control.and_then(|effects| effects.rows.as_deref());
        if let Some((control_rows, candidate_rows)) = control_rows.zip(candidate.rows.as_deref())
            && !(control_rows.is_empty() && candidate_rows.is_empty())
        {
            let has_diverged = session.data().is_some_and(|data| data.has_control_diverged);
            let disposition = match pending.is_control_deviant || has_diverged {
                true => Disposition::Unattributed(Suspect::State),
                false => Disposition::Regression,
            };
            let lowest_serial = &self.lowest_serial;
            RowComparison {
                findings: &findings,
                production,
                session,
                disposition,
                ambiguous_tables: &candidate.ambiguous_tables,
                lowest_serial,
            }
            .compare(control_rows, candidate_rows);
            let control_status =
                pending.control.as_ref().and_then(|side| get_status(&side.outcome));
            if control_status != Some(expected_status)
                && control_status != get_status(&pending.candidate.outcome)
            {
                session.data_mut().has_control_diverged = true;
            }
        }
        findings.list.into_inner()
    }

    fn needs_evidence(&self, route: &str, differences: &[Difference]) -> bool {
        let Some(example_counts) = &self.example_counts else {
            return true;
        };
        let mut is_needed = false;
        for difference in differences {
            let mut example_counts = example_counts.lock();
            let key = GroupKey::new(route, difference);
            if example_counts.len() < MAX_EXAMPLE_GROUP_COUNT || example_counts.contains_key(&key) {
                let example_count = example_counts.entry(key).or_default();
                is_needed |= *example_count < MAX_EXAMPLE_COUNT;
                *example_count += 1;
            }
        }
        is_needed
    }
}

/// Remembers a write that the control did not reproduce. Returns whether the request may write
/// rows, and the control's are no reference for them.
fn track_divergence(
    session: &mut SessionState,
    pending: &PendingComparison,
    findings: &[Finding],
    sides: [&Effects; 2],
) -> bool {
    let capture = &pending.production.capture;
    let [Some(candidate_rows), Some(control_rows)] = sides.map(|side| side.rows.as_deref()) else {
        return false;
    };
    let request = &capture.exchange.request;
    let is_read = is_safe_method(&request.method);
    if is_read && candidate_rows.is_empty() && control_rows.is_empty() {
        return false;
    }
    let control_status = pending.control.as_ref().and_then(|side| get_status(&side.outcome));
    let is_unreproduced = |Finding { difference, .. }: &Finding| {
        difference.channel != Channel::Rows
            && matches!(difference.disposition, Disposition::Unattributed(_))
    };
    // A read's rows, such as a token's time of last use, do not follow from the fields that it returns.
    let has_diverged = control_status != get_status(&capture.exchange.outcome)
        || (!is_read && findings.iter().any(is_unreproduced));
    if !has_diverged && session.data().is_none() {
        return false;
    }
    let diverged_writes = &mut session.data_mut().diverged_writes;
    diverged_writes.remove(request.path());
    if has_diverged {
        diverged_writes.insert(capture);
    }
    diverged_writes.affects(request.path())
}

/// Stops blaming the candidate for what an imperfect replay can explain.
fn apply_caveats(findings: &mut [Finding], pending: &PendingComparison, caveats: Caveats) {
    let is_state_wrong = caveats.session_gap
        || caveats.uncertain_order
        || caveats.stale_state
        || caveats.assumed_signature;
    let is_timing_wrong = caveats.sandbox_stall || caveats.replay_race || caveats.live_table_race;
    for Finding { difference, .. } in findings {
        let is_affected = match difference.channel {
            _ if caveats.unequal_answers || caveats.missing_answer_body => true,
            _ if is_timing_wrong => true,
            Channel::Calls if caveats.ambiguous_calls => true,
            // A control would have suffered in the same way as the candidate.
            _ => {
                let is_unchecked =
                    pending.control.is_none() || difference.disposition != Disposition::Regression;
                is_unchecked
                    && (is_state_wrong || caveats.incomplete_recording || caveats.ambiguous_calls)
            }
        };
        if is_affected && !matches!(difference.disposition, Disposition::Accepted(_)) {
            difference.disposition = Disposition::Unattributed(Suspect::Replay);
        }
    }
}

fn decide_verdict(
    differences: &[Difference],
    pending: &PendingComparison,
    candidate: &Effects,
    caveats: Caveats,
) -> VerdictKind {
    if pending.production.capture.exchange.outcome.response().is_none() {
        return VerdictKind::Inconclusive(InconclusiveReason::ProductionFailed);
    }
    if differences.iter().any(|difference| difference.disposition == Disposition::Regression) {
        return VerdictKind::Mismatch;
    }
    let is_unattributed =
        |difference: &&Difference| matches!(difference.disposition, Disposition::Unattributed(_));
    let Some(first) = differences.iter().find(is_unattributed) else {
        return VerdictKind::Match;
    };
    let has_control_failed =
        pending.control.as_ref().is_some_and(|side| side.outcome.response().is_none());
    let reasons = [
        (caveats.missing_answer_body, InconclusiveReason::IncompleteRecording),
        (caveats.sandbox_stall, InconclusiveReason::SandboxFailed),
        (has_control_failed, InconclusiveReason::ControlFailed),
        (
            !candidate.ambiguous_tables.is_empty() && first.channel == Channel::Rows,
            InconclusiveReason::AmbiguousRows,
        ),
        (caveats.ambiguous_calls || caveats.unequal_answers, InconclusiveReason::AmbiguousCall),
        (caveats.replay_race, InconclusiveReason::ReplayRace),
        (caveats.incomplete_recording, InconclusiveReason::IncompleteRecording),
        (caveats.assumed_signature, InconclusiveReason::UnknownSignature),
        (caveats.session_gap, InconclusiveReason::SessionGap),
        (caveats.uncertain_order, InconclusiveReason::UncertainOrder),
        (caveats.stale_state || caveats.live_table_race, InconclusiveReason::StaleState),
        (caveats.overtaken_task, InconclusiveReason::ReplayRace),
    ];
    let reason = reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason));
    VerdictKind::Inconclusive(reason.unwrap_or(InconclusiveReason::ControlDiffers))
}
