//! Times the rewriting, comparison and summary of one request, once the noise profile is learned.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shadowtee_capture::*;
use shadowtee_diff::*;
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_verdict::{RunSummary, VerdictKind};

pub fn create_masker(policy: &str) -> Masker {
    Masker::new(&Key::from_bytes([7; 32]), &Policy::parse(policy).unwrap())
}

pub fn build_capture(outcome: Outcome) -> Capture {
    let headers =
        [("accept", "application/json"), ("x-customer-id", "77"), ("x-request-id", "r1-4711-3")];
    let request = Request {
        method: "GET".into(),
        target: "/orders/1001".into(),
        headers: Headers::from_iter(headers),
        ..Request::default()
    };
    let kind = CaptureKind::Inbound { session: SessionId::default(), call_slot: Slot::default() };
    let header = RecordHeader {
        timestamp: "2027-01-07T12:00:00Z".parse().unwrap(),
        clock_error_us: 0,
        id: CaptureId::default(),
        slot: Slot::default(),
        kind,
    };
    Capture {
        header,
        route: "/orders/{order_id}".into(),
        latency: Duration::ZERO,
        exchange: Exchange { request, outcome },
    }
}

fn observe(outcome: &Outcome) -> Observation {
    Observation { outcome: outcome.clone(), latency: Duration::ZERO, effects: Vec::new() }
}

/// One request on all three sides.
pub struct Benchmark {
    pub capture: Capture,
    pub control: Outcome,
    pub candidate: Outcome,
    /// What the control responds with the candidate's serials and times.
    pub repetition: Outcome,
    pub expected: VerdictKind,
}

impl Benchmark {
    /// Returns the time per request of each batch, least first. `rules` is the content of
    /// `[compare]`. All requests are of one session.
    pub fn measure_batches(
        &self,
        masker: Masker,
        rules: &str,
        batch_duration: Duration,
        batch_count: usize,
    ) -> Vec<Duration> {
        let traits =
            RunTraits { has_database: true, has_message_sink: false, has_virtual_clock: true };
        let comparator = Comparator::new(&toml::from_str(rules).unwrap(), Arc::new(masker), traits);
        let (mut session, mut summary) = (SessionState::default(), RunSummary::default());
        self.learn_noise(&comparator);
        self.compare_request(&comparator, &mut session, &mut summary);
        let measure_batch = |_| {
            let (started_at, mut request_count) = (Instant::now(), 0);
            while started_at.elapsed() < batch_duration {
                self.compare_request(&comparator, &mut session, &mut summary);
                request_count += 1;
            }
            started_at.elapsed() / request_count
        };
        let mut times: Vec<_> = (0..batch_count).map(measure_batch).collect();
        times.sort();
        times
    }

    fn build_production(&self) -> Production {
        Production { capture: self.capture.clone(), calls: Vec::new() }
    }

    fn build_round(&self, [control, candidate]: [&Outcome; 2], input_id: u64) -> Round {
        Round {
            has_running_clock: false,
            production: self.build_production(),
            identifiers: SessionIdentifiers::default(),
            candidate: observe(candidate),
            control: observe(control),
            input_id,
            has_new_processes: true,
            is_clock_exact: true,
            virtual_latencies: None,
            virtual_duration: None,
        }
    }

    /// Shows `comparator` two executions of the control with different inputs.
    fn learn_noise(&self, comparator: &Comparator) {
        let round = self.build_round([&self.control; 2], 0);
        Reexecution::from_first_execution(comparator, round, Vec::new(), Measuring::IfDue)
            .add_round(comparator, self.build_round([&self.repetition; 2], 1));
    }

    fn repeat_rounds(&self, comparator: &Comparator) -> Reexecution {
        let build_round = || self.build_round([&self.repetition, &self.candidate], 1);
        let mut reexecution = Reexecution::from_first_execution(
            comparator,
            build_round(),
            Vec::new(),
            Measuring::IfDue,
        );
        while reexecution.get_repetition().is_some() {
            reexecution.add_round(comparator, build_round());
        }
        reexecution
    }

    fn compare_request(
        &self,
        comparator: &Comparator,
        session: &mut SessionState,
        summary: &mut RunSummary,
    ) {
        black_box(comparator.rewrite_request(session, &self.capture));
        let comparison = self.repeat_rounds(comparator).finish(comparator, session);
        assert_eq!(comparison.verdict.kind, self.expected, "{:?}", comparison.verdict.differences);
        summary.add(&comparison);
    }
}
