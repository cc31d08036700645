//! Times the rewriting, comparison and summary of one request.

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
        timestamp: Timestamp(1),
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

/// One request on all three sides.
pub struct Benchmark {
    pub capture: Capture,
    pub control: Outcome,
    pub candidate: Outcome,
    pub expected: VerdictKind,
}

impl Benchmark {
    /// Returns the time per request of each round, least first. `rules` is the content of
    /// `[compare]`. All requests are of one session.
    pub fn measure_rounds(
        &self,
        masker: Masker,
        rules: &str,
        round_duration: Duration,
        round_count: usize,
    ) -> Vec<Duration> {
        let comparator = Comparator::new(&toml::from_str(rules).unwrap(), Arc::new(masker));
        let (mut session, mut summary) = (SessionState::default(), RunSummary::default());
        let measure_round = |_| {
            let (started_at, mut request_count) = (Instant::now(), 0);
            while started_at.elapsed() < round_duration {
                self.compare_request(&comparator, &mut session, &mut summary);
                request_count += 1;
            }
            started_at.elapsed() / request_count
        };
        let mut rounds: Vec<_> = (0..round_count).map(measure_round).collect();
        rounds.sort();
        rounds
    }

    fn compare_request(
        &self,
        comparator: &Comparator,
        session: &mut SessionState,
        summary: &mut RunSummary,
    ) {
        black_box(comparator.rewrite_request(session, &self.capture));
        let production = Production { capture: self.capture.clone(), calls: Vec::new() };
        let [candidate, control] = [&self.candidate, &self.control].map(|outcome| Reply {
            outcome: outcome.clone(),
            latency: Duration::ZERO,
            calls: &[],
        });
        let pending = comparator.compare_responses(session, production, candidate, Some(control));
        let effects = Effects::default();
        let comparison = comparator.finish(
            session,
            pending,
            &effects,
            Some(&effects),
            [].iter(),
            Caveats::default(),
        );
        assert_eq!(comparison.verdict.kind, self.expected, "{:?}", comparison.verdict.differences);
        summary.add(&comparison);
    }
}
