//! Drives the comparison of a session's requests as a worker does: each is screened, and if that
//! shows no match, it is executed alone until its verdict is decided.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::*;
use shadowtee_config::CompareConfig;
use shadowtee_diff::*;
use shadowtee_masking::{Direction, Key, Masker, Policy};
use shadowtee_verdict::{Comparison, Disposition, InconclusiveReason, VerdictKind};

use super::*;

const RUN_TRAITS: RunTraits =
    RunTraits { has_database: true, has_message_sink: false, has_virtual_clock: true };

pub type Service<'a> = &'a dyn Fn(Execution) -> Behavior;

/// How a request is executed alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    /// The processes restart only on request. Each two rounds after the first have equal inputs.
    Lane,
    /// Every round has new processes. Each two rounds have equal inputs.
    SessionReplay,
}

pub struct Session {
    pub comparator: Comparator,
    pub state: SessionState,
    pub masker: Option<Masker>,
    pub caveats: Vec<Caveat>,
    pub has_control: bool,
    pub strategy: Strategy,
    /// Whether a request is executed alone even if its screening shows a match.
    pub is_verified: bool,
    /// Whether the clock runs in seven of eight rounds, as on a busy machine.
    pub has_slow_rounds: bool,
    pub seed: u64,
    /// The memory that the last request held during its call window.
    pub screening_byte_count: usize,
    /// Whether the screening of the last request showed a match.
    pub is_screened_match: bool,
    /// Whether that match relied on a value that only rounds can check.
    pub needs_verification: bool,
    /// The side that the last reexecuted request counts against in the sign test.
    pub unreproduced_side: Option<shadowtee_verdict::Side>,
    pub counters: Counters,
}

#[derive(Default)]
pub struct Counters {
    request_count: u64,
    pub round_count: u64,
    input_id: u64,
    restart_count: u64,
}

impl Session {
    pub fn new() -> Self {
        Self::with_rules("")
    }

    /// `rules` is the content of `[compare]`.
    pub fn with_rules(rules: &str) -> Self {
        let config: CompareConfig = toml::from_str(rules).unwrap();
        Self {
            comparator: Comparator::new(&config, Arc::new(NoMasking), RUN_TRAITS),
            state: SessionState::default(),
            masker: None,
            caveats: Vec::new(),
            has_control: true,
            strategy: Strategy::Lane,
            is_verified: false,
            has_slow_rounds: false,
            seed: 0,
            screening_byte_count: 0,
            unreproduced_side: None,
            is_screened_match: false,
            needs_verification: false,
            counters: Counters::default(),
        }
    }

    /// Production's side is masked under `policy`.
    pub fn with_policy(policy: &str) -> Self {
        let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(policy).unwrap());
        let comparator =
            Comparator::new(&CompareConfig::default(), Arc::new(masker.clone()), RUN_TRAITS);
        Self { comparator, masker: Some(masker), ..Self::new() }
    }

    pub fn with_only_message_sink() -> Self {
        let traits = RunTraits { has_database: false, has_message_sink: true, ..RUN_TRAITS };
        let comparator = Comparator::new(&CompareConfig::default(), Arc::new(NoMasking), traits);
        Self { comparator, ..Self::new() }
    }

    /// Only a session replay can blame a candidate that has no control.
    pub fn without_control(self) -> Self {
        Self { has_control: false, strategy: Strategy::SessionReplay, ..self }
    }

    fn build_capture(&mut self, direction: Direction, mut exchange: Exchange) -> Capture {
        let is_parameter =
            |segment: &str| segment.starts_with(|character: char| character.is_ascii_digit());
        let segments = exchange.request.path().split('/');
        let mut route = segments
            .map(|segment| if is_parameter(segment) { "{}" } else { segment })
            .collect::<Vec<_>>()
            .join("/");
        if let Some(masker) = &mut self.masker {
            if masker.policy().is_declared(direction, &exchange.request) {
                route = masker.policy().get_route_template(direction, &exchange.request);
            }
            exchange = masker.mask_exchange(direction, &exchange).unwrap();
        }
        let kind =
            CaptureKind::Inbound { session: SessionId::default(), call_slot: Slot::default() };
        let header = RecordHeader {
            timestamp: CAPTURE_TIME.parse().unwrap(),
            clock_error_us: 0,
            id: CaptureId::default(),
            slot: Slot::default(),
            kind,
        };
        Capture { header, route, latency: Duration::ZERO, exchange }
    }

    pub fn build_production(&mut self, request: Request, behavior: Behavior) -> Production {
        let exchange = Exchange { request, outcome: behavior.outcome };
        let capture = self.build_capture(Direction::Inbound, exchange);
        let to_recording = |(request, status)| {
            let mut answer = respond(status, "{}");
            if status == SHOULD_RETRY_STATUS {
                answer = answer.with_header("stripe-should-retry", "true");
            }
            self.build_capture(Direction::Outbound, Exchange { request, outcome: answer.outcome })
        };
        Production { capture, calls: behavior.calls.into_iter().map(to_recording).collect() }
    }

    pub fn rewrite(&mut self, request: Request) -> Sides<Request> {
        let exchange = Exchange { request, outcome: respond_ok("").outcome };
        let capture = self.build_capture(Direction::Inbound, exchange);
        self.comparator.rewrite_request(&mut self.state, &capture)
    }

    /// Returns the last request's executions in production and in the concurrent replay.
    pub fn get_screened_executions(&self) -> [Execution; 3] {
        let index = self.counters.request_count - 1;
        [Role::Production, Role::Control, Role::Candidate].map(|role| {
            let process = Random(self.seed).fork(role as u64);
            Execution {
                role,
                is_alone: false,
                serial: [7 + index, 1_000_000_001 + 2 * index, 1_000_000_002 + 2 * index]
                    [role as usize],
                unix_ms: CAPTURE_UNIX_MS + [504, 1250, 2371][role as usize] + index % 100,
                random: process.fork(0).fork(index),
                process: process.fork(1),
            }
        })
    }

    /// Executes the request alone on each side, with the inputs of the last round.
    pub fn execute_round(
        &mut self,
        production: &Production,
        service: Service,
        repetition: Repetition,
    ) -> Round {
        self.counters.round_count += 1;
        self.counters.restart_count += u64::from(repetition.needs_new_processes);
        let Counters { round_count, input_id, restart_count, .. } = self.counters;
        let observe = |role| {
            let side = Random(self.seed).fork(role as u64);
            let execution = Execution {
                role,
                is_alone: true,
                serial: 1_000_500_000 + input_id,
                unix_ms: CAPTURE_UNIX_MS + 500,
                random: side.fork(2).fork(round_count),
                process: side.fork(3).fork(restart_count),
            };
            service(execution).observe(&production.calls)
        };
        Round {
            production: production.clone(),
            identifiers: SessionIdentifiers::default(),
            candidate: observe(Role::Candidate),
            control: self.has_control.then(|| observe(Role::Control)),
            input_id,
            has_new_processes: repetition.needs_new_processes,
            is_clock_exact: !(self.has_slow_rounds && round_count % 8 != 1),
            has_full_wait: repetition.needs_full_wait,
            follows_requests: false,
            has_running_clock: repetition.needs_running_clock,
        }
    }

    fn repeat_rounds(
        &mut self,
        production: &Production,
        service: Service,
        identifiers: &SessionIdentifiers,
        shown_fields: Vec<String>,
    ) -> Reexecution {
        let is_lane = self.strategy == Strategy::Lane;
        let max_round_count = 64;
        let execute_round = |session: &mut Self, index: usize, mut repetition: Repetition| {
            assert!(index < max_round_count, "no verdict after {max_round_count} rounds");
            session.counters.input_id += u64::from(index == 0 || index % 2 == usize::from(is_lane));
            repetition.needs_new_processes |= !is_lane;
            let round = session.execute_round(production, service, repetition);
            Round { identifiers: identifiers.clone(), ..round }
        };
        let mut caveats = self.caveats.clone();
        caveats.extend(is_lane.then_some(Caveat::Shared(InconclusiveReason::State)));
        let limits = RoundLimits {
            max_round_count,
            measuring: Measuring::IfDue,
            shown_fields,
            were_sides_equal: self.is_screened_match,
        };
        let round = execute_round(self, 0, Repetition::default());
        let mut reexecution = Reexecution::new(&self.comparator, round, caveats, limits);
        let mut round_count = 1;
        // A pass of a session replay always has two rounds.
        while let Some(repetition) = (reexecution.get_repetition())
            .or((!is_lane && round_count % 2 == 1).then(Repetition::default))
        {
            let round = execute_round(self, round_count, repetition);
            reexecution.add_round(&self.comparator, round);
            round_count += 1;
        }
        reexecution.record_failure(&self.comparator);
        reexecution
    }

    /// Whether the sides' transactions and store writes in the concurrent replay are equal.
    fn are_transactions_paired(&mut self, candidate: &Observation, control: &Observation) -> bool {
        let is_unowned =
            |effect: &&Effect| matches!(effect, Effect::Transaction(_) | Effect::Write(_));
        let [candidate, control] =
            [candidate, control].map(|side| Vec::from_iter(side.effects.iter().filter(is_unowned)));
        let (keys, timestamp) = (&mut KeyMap::default(), CAPTURE_TIME.parse().unwrap());
        candidate.len() == control.len()
            && candidate.into_iter().zip(control).all(|effects| {
                let pairing = self.comparator.pair_effects(keys, effects.into(), None, timestamp);
                self.needs_verification |= pairing.as_ref().is_some_and(|it| it.has_derived_value);
                // A lane checks a transaction that has other columns.
                pairing.is_some_and(|pairing| !pairing.has_added_value)
            })
    }

    pub fn compare_request(&mut self, request: Request, service: Service) -> Comparison {
        self.counters.request_count += 1;
        let [production, control, candidate] = self.get_screened_executions().map(service);
        let production = self.build_production(request, production);
        let identifiers = SessionIdentifiers { messages: self.state.clone(), ..Default::default() };
        let candidate = candidate.observe(&production.calls);
        let control = self.has_control.then(|| control.observe(&production.calls));
        let mut screening = (self.comparator).screen_request(
            &mut self.state,
            production.clone(),
            &candidate,
            control.as_ref(),
        );
        self.screening_byte_count = screening.estimate_size();
        if !screening.is_comparable() {
            let reason = Some(InconclusiveReason::ProductionFailed);
            return self.comparator.conclude_screening(screening, reason);
        }
        self.needs_verification = false;
        self.is_screened_match = self.comparator.is_screened_match(&mut screening)
            && control.is_none_or(|control| self.are_transactions_paired(&candidate, &control));
        self.needs_verification |= screening.has_derived_value();
        if self.is_screened_match && !self.is_verified {
            return self.comparator.conclude_screening(screening, None);
        }
        let reexecution = self.repeat_rounds(
            &production,
            service,
            &identifiers,
            screening.list_candidate_fields(),
        );
        self.unreproduced_side = reexecution.find_unreproduced_side(&self.comparator, &screening);
        reexecution.finish(&self.comparator, &mut self.state)
    }

    /// Compares the request `METHOD target`.
    pub fn compare_service(
        &mut self,
        line: &str,
        service: impl Fn(Execution) -> Behavior,
    ) -> Comparison {
        self.compare_request(build_request(line, ""), &service)
    }

    /// Compares a request for which production, the control and the candidate are deterministic.
    pub fn compare(&mut self, line: &str, sides: [Behavior; 3]) -> Comparison {
        self.compare_service(line, |execution| sides[execution.role as usize].clone())
    }

    pub fn describe(&mut self, line: &str, sides: [Behavior; 3]) -> String {
        describe_verdict(self.compare(line, sides))
    }

    pub fn describe_service(
        &mut self,
        line: &str,
        service: impl Fn(Execution) -> Behavior,
    ) -> String {
        describe_verdict(self.compare_service(line, service))
    }
}

/// Returns the verdict, then each difference as `field kind`, with its cause after `<-`.
fn describe_verdict(Comparison { verdict, .. }: Comparison) -> String {
    let mut parts = vec![match verdict.kind {
        VerdictKind::Inconclusive(reason) => reason.to_string(),
        kind => kind.as_str().into(),
    }];
    for difference in verdict.differences {
        let note = match (&difference.disposition, difference.cause) {
            (Disposition::Accepted(_), _) => " (accepted)".into(),
            (Disposition::Unattributed(_), _) => " (unattributed)".into(),
            (_, cause) => cause.map(|cause| format!(" <- {}", cause.field)).unwrap_or_default(),
        };
        parts.push(format!("{} {}{note}", difference.field, difference.kind));
    }
    parts.join("; ")
}
