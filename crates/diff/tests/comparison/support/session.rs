//! Drives the comparison of a session's requests as a worker does: each is executed until its verdict is decided.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::*;
use shadowtee_config::CompareConfig;
use shadowtee_diff::*;
use shadowtee_masking::{Direction, Key, Masker, Policy};
use shadowtee_verdict::{Comparison, Disposition, VerdictKind};

use super::*;

const MAX_ROUND_COUNT: usize = 128;
const RUN_TRAITS: RunTraits =
    RunTraits { has_database: true, has_message_sink: false, has_virtual_clock: true };

pub type Service<'a> = &'a dyn Fn(Execution) -> Behavior;

pub struct Session {
    pub comparator: Comparator,
    pub state: SessionState,
    pub masker: Option<Masker>,
    pub caveats: Vec<Caveat>,
    /// Whether the clock runs in seven of eight rounds, as on a busy machine.
    pub has_slow_rounds: bool,
    /// The control's and the candidate's.
    pub virtual_latencies: [Duration; 2],
    /// From [`CAPTURE_TIME`] to the timestamp of each capture.
    pub capture_delay: Duration,
    pub seed: u64,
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
            has_slow_rounds: false,
            virtual_latencies: Default::default(),
            capture_delay: Duration::ZERO,
            seed: 0,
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
            timestamp: CAPTURE_TIME.parse::<Timestamp>().unwrap() + self.capture_delay,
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

    /// Returns the last request's execution in production, and the two whose identifiers the session learns.
    /// Their serials and times differ, as when the candidate has drawn more values.
    pub fn get_learned_executions(&self) -> [Execution; 3] {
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
        let is_slow = self.has_slow_rounds && round_count % 8 != 1;
        let [control_latency, candidate_latency] = self.virtual_latencies;
        Round {
            production: production.clone(),
            identifiers: SessionIdentifiers::default(),
            candidate: observe(Role::Candidate),
            control: observe(Role::Control),
            input_id,
            has_new_processes: repetition.needs_new_processes,
            is_clock_exact: !is_slow && control_latency == candidate_latency,
            virtual_latencies: Some(self.virtual_latencies).filter(|_| !is_slow),
            virtual_duration: Some(control_latency.max(candidate_latency)).filter(|_| !is_slow),
            has_running_clock: repetition.needs_running_clock,
        }
    }

    /// Each two rounds after the first have equal inputs.
    fn repeat_rounds(
        &mut self,
        (production, logged_rows): (&Production, &[RowChange]),
        service: Service,
        identifiers: &SessionIdentifiers,
    ) -> Reexecution {
        let execute_round = |session: &mut Self, index: usize, repetition| {
            assert!(index < MAX_ROUND_COUNT, "no verdict after {MAX_ROUND_COUNT} rounds");
            session.counters.input_id += u64::from(index == 0 || index % 2 == 1);
            let round = session.execute_round(production, service, repetition);
            Round { identifiers: identifiers.clone(), ..round }
        };
        let (round, caveats) =
            (execute_round(self, 0, Repetition::default()), self.caveats.clone());
        let mut rounds =
            Reexecution::from_first_execution(&self.comparator, round, caveats, Measuring::IfDue);
        rounds.check_production_values(&self.comparator, logged_rows.iter());
        let first_input_id = self.counters.input_id;
        let finish_rounds = |session: &mut Self, rounds: &mut Reexecution| {
            while let Some(repetition) = rounds.get_repetition() {
                let round = execute_round(session, rounds.count_rounds() as usize, repetition);
                rounds.add_round(&session.comparator, round);
            }
        };
        finish_rounds(self, &mut rounds);
        if let Some(mut samples) = rounds.sample_path(&self.comparator) {
            let last_input_id = std::mem::replace(&mut self.counters.input_id, first_input_id);
            while samples.needs_round() {
                let round = self.execute_round(production, service, Repetition::default());
                let round = Round { identifiers: identifiers.clone(), ..round };
                samples.add_round(&self.comparator, round);
            }
            self.counters.input_id = last_input_id;
            rounds.add_path_samples(&self.comparator, samples);
            finish_rounds(self, &mut rounds);
        }
        rounds.record_failure(&self.comparator);
        rounds
    }

    pub fn compare_request(&mut self, request: Request, service: Service) -> Comparison {
        self.counters.request_count += 1;
        let [production, control, candidate] = self.get_learned_executions().map(service);
        let logged_rows = production.rows.clone();
        let production = self.build_production(request, production);
        let identifiers = SessionIdentifiers { messages: self.state.clone(), ..Default::default() };
        let rounds = self.repeat_rounds((&production, &logged_rows), service, &identifiers);
        let learned_round = Round {
            candidate: candidate.observe(&production.calls),
            control: control.observe(&production.calls),
            is_clock_exact: false,
            virtual_latencies: None,
            virtual_duration: None,
            ..rounds.get_deciding_round().clone()
        };
        self.state = self.comparator.learn_identifiers(&learned_round).messages;
        rounds.finish(&self.comparator, &mut self.state)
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
