//! A request with all that production recorded for it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use shadowtee_capture::{CaptureKind, Failure, Outcome, Timestamp};
use shadowtee_diff::{Caveat, Production, is_safe_method};
use shadowtee_log::TimeRange;
use shadowtee_verdict::InconclusiveReason;

use crate::ReplayError;
use crate::context::RunContext;
use crate::history::fetch_histories;
use crate::intake::RecordedRequest;
use crate::recordings::{RecordingSearch, UncorrelatedRecordings};
use crate::routes::{RouteKey, get_route_key};
use crate::run_log::RunLog;
use crate::values::{Values, Words};

/// A lane executes at most this many of a session's earlier requests.
const MAX_EARLIER_WRITE_COUNT: usize = 32;

pub(crate) struct Subject {
    pub production: Production,
    pub route: RouteKey,
    pub caveats: Vec<Caveat>,
    /// The identifiers in the request.
    pub request_values: Values,
    /// The calls without context of its time, if the run has such calls.
    pub uncorrelated: Option<(Rc<RefCell<UncorrelatedRecordings>>, RecordingSearch)>,
    /// Its next execution waits at least this long after the response.
    pub next_wait: Cell<Duration>,
    /// Each of its executions waits at least this long, because it has had an effect that late.
    pub min_wait: Cell<Duration>,
    /// Whether the candidate has differed from the control in a round on its chosen state.
    pub has_deviated: Cell<bool>,
    /// The fields in which the concurrent replay has shown a difference of the candidate alone.
    pub shown_fields: Vec<String>,
    /// Whether the sides did the same there.
    pub were_sides_equal: bool,
    /// Whether neither its lane nor the concurrent replay may have what its session wrote to a new column.
    pub may_lack_own_values: bool,
    /// When production answered the last write of its session that preceded it.
    pub previous_write_at: Timestamp,
    /// Another request of its route, for a process that has served none.
    pub predecessor: Option<Box<Self>>,
    /// The earlier requests of its session that a lane executes first, in order.
    pub earlier_writes: Vec<Self>,
}

impl Subject {
    /// Returns `None` if the request cannot be decoded.
    pub async fn load(
        context: &RunContext,
        log: &RunLog,
        request: &RecordedRequest,
    ) -> Result<Option<Self>, ReplayError> {
        let Ok(production) = context.decode_request(request) else { return Ok(None) };
        let capture = &production.capture;
        // Production may have used bytes before a reset that masking could not keep.
        let is_incomplete = production.calls.len() < request.calls.len()
            || request.purged_through > request.timestamp() - capture.latency
            || production.calls.iter().any(|call| {
                matches!(&call.exchange.outcome, Outcome::Partial(partial) if partial.failure == Failure::Reset)
            });
        let caveat =
            is_incomplete.then_some(Caveat::Shared(InconclusiveReason::IncompleteRecording));
        let mut uncorrelated = None;
        if context.has_uncorrelated_calls.get() {
            let tokenize = |word: &str| context.masker.tokenize_text(word);
            let search = RecordingSearch::for_request(
                capture,
                log.call_window,
                Words::WithTokens(&tokenize),
            );
            context.decode_uncorrelated_recordings(request.timestamp());
            let mut recordings = context.uncorrelated_recordings.clone();
            if *search.window.start() <= recordings.borrow().removed_through() {
                recordings = Rc::default();
                let range = TimeRange {
                    after: *search.window.start(),
                    through: request.timestamp() + log.call_window,
                };
                let records = log.fetch_shared_calls(request.record.header.slot, range).await?;
                let records = records
                    .iter()
                    .filter(|record| record.header.kind == CaptureKind::UncorrelatedCall);
                for recording in records.filter_map(|record| context.decode_record(record).ok()) {
                    recordings.borrow_mut().add_recording(recording);
                }
            }
            uncorrelated = Some((recordings, search));
        }
        let mut request_values = Values::default();
        request_values.add_request(&capture.exchange.request, Words::Identifiers);
        let (route, caveats) = (get_route_key(capture), Vec::from_iter(caveat));
        Ok(Some(Self {
            production,
            route,
            caveats,
            request_values,
            uncorrelated,
            next_wait: Cell::default(),
            min_wait: Cell::default(),
            has_deviated: Cell::default(),
            shown_fields: Vec::new(),
            were_sides_equal: false,
            may_lack_own_values: false,
            previous_write_at: Timestamp::default(),
            predecessor: None,
            earlier_writes: Vec::new(),
        }))
    }

    /// Fills `earlier_writes` with the last requests before `request` that may have written.
    pub async fn load_earlier_writes(
        &mut self,
        context: &RunContext,
        log: &RunLog,
        request: &RecordedRequest,
    ) -> Result<(), ReplayError> {
        let limits = (&context.run.spec.replay).into();
        let histories = fetch_histories(log, limits, &[request], self.get_start()).await?;
        let mut requests =
            histories.into_values().flat_map(|found| found.requests).collect::<Vec<_>>();
        while self.earlier_writes.len() < MAX_EARLIER_WRITE_COUNT
            && let Some(earlier) = requests.pop().filter(|it| it.timestamp() < self.get_end())
        {
            let earlier = Self::load(context, log, &earlier).await?;
            self.earlier_writes.extend(
                earlier
                    .filter(|it| !is_safe_method(&it.production.capture.exchange.request.method)),
            );
        }
        self.earlier_writes.reverse();
        Ok(())
    }

    /// Returns the identifiers in the request and in production's response.
    pub fn list_values(&self) -> Values {
        let mut values = self.request_values.clone();
        values
            .add_response(self.production.capture.exchange.outcome.response(), Words::Identifiers);
        values
    }

    /// When production received it.
    pub fn get_start(&self) -> Timestamp {
        self.get_end() - self.production.capture.latency
    }

    /// When production answered it.
    pub fn get_end(&self) -> Timestamp {
        self.production.capture.header.timestamp
    }

    /// How long after the response production's last call for it ended. Zero if that preceded it.
    pub fn get_last_call_delay(&self) -> Duration {
        let delays = self
            .production
            .calls
            .iter()
            .map(|call| call.header.timestamp.duration_since(self.get_end()));
        delays.max().unwrap_or_default()
    }
}
