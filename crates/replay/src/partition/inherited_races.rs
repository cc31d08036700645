//! Makes the race checks that were pending in the commit at which this attempt starts.
//!
//! Their requests have verdicts, and precede the states of the partition's engines. So a separate engine executes
//! them again, and only its race checks count.

use std::rc::Rc;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use shadowtee_capture::{CaptureId, CaptureKind, RecordHeader, Timestamp};
use shadowtee_cluster::Generation;
use shadowtee_log::TimeRange;
use tokio::task::LocalSet;
use tokio::time::sleep;

use super::{MAINTENANCE_INTERVAL, Partition};
use crate::ReplayError;
use crate::context::RunContext;
use crate::debug::load_shared_recordings;
use crate::engine::{Engine, PendingCheck};
use crate::generations::select_generation;
use crate::history::MAX_LATENCY;
use crate::intake::RecordedRequest;
use crate::run_log::retry_call;
use crate::session::Session;
use crate::subject::Subject;

/// Further requests have this long to replace an inherited check with one that needs no separate engine.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_mins(1);
const NANOSECOND: Duration = Duration::from_nanos(1);

impl Partition {
    /// Reads the checks that the previous attempt has left. Call it before the first commit.
    pub(super) async fn inherit_race_checks(self: &Rc<Self>) -> Result<(), ReplayError> {
        let (run, slots) = (&self.context.run, self.assignment.slots);
        if self.initial_cursor <= run.start {
            return Ok(());
        }
        let headers = [RecordHeader {
            timestamp: self.initial_cursor,
            clock_error_us: 0,
            id: CaptureId::default(),
            slot: slots.first(),
            kind: CaptureKind::ContextFreeCall,
        }];
        let outcomes = retry_call(async || self.log.client.find_outcomes(run.id, &headers).await);
        let attachments = outcomes.await?.attachments;
        let checks = attachments.iter().filter_map(|it| PendingCheck::decode_checks(&it.1));
        let checks = checks.flatten().filter(|it| slots.contains(it.requests[1].slot));
        self.inherited_checks.replace(checks.collect());
        if !self.inherited_checks.borrow().is_empty() {
            self.context.spawn(self.clone().finish_inherited_checks());
        }
        Ok(())
    }

    /// Lists the checks whose results the summary still lacks.
    pub(super) fn list_pending_race_checks(&self) -> Vec<PendingCheck> {
        let engines = self.generations.get_ready_engines();
        let own_checks = engines.iter().flat_map(|engine| engine.list_pending_race_checks());
        self.inherited_checks.borrow().iter().cloned().chain(own_checks).collect()
    }

    async fn finish_inherited_checks(self: Rc<Self>) -> Result<(), ReplayError> {
        let deadline = Instant::now() + REPLACEMENT_TIMEOUT;
        let mut may_be_replaced = true;
        while may_be_replaced && !self.inherited_checks.borrow().is_empty() {
            sleep(MAINTENANCE_INTERVAL).await;
            let engines = self.generations.get_ready_engines();
            (self.inherited_checks.borrow_mut())
                .retain(|check| !engines.iter().any(|engine| engine.has_checked_class(check)));
            may_be_replaced = Instant::now() < deadline
                && (self.scheduler.borrow().settled_through() < self.last_timestamp.get()
                    || engines.iter().any(|it| !it.list_pending_race_checks().is_empty()));
        }
        let catalog = self.plan.borrow().generations.clone();
        let find_generation = |check: &PendingCheck| {
            let start = check.requests[0].timestamp.min(check.requests[1].timestamp);
            select_generation(catalog.iter().filter(|it| self.is_available(it)), start)
        };
        let mut remaining = self.inherited_checks.borrow().clone();
        while let Some(generation) = remaining.first().map(find_generation) {
            let mut checks =
                Vec::from_iter(remaining.extract_if(.., |it| find_generation(it) == generation));
            let (host, run) = (self.context.host.clone(), self.context.run.clone());
            let context =
                RunContext::create(host, run, &format!("{}-races", self.context.name), false)?;
            let repetition = Box::pin(self.repeat_checks(&context, generation, &mut checks));
            // Dropping the set drops the engine's tasks. A check that fails its sandbox must not stop the partition.
            if let Err(error) = LocalSet::new().run_until(context.supervise(repetition)).await {
                tracing::warn!("cannot repeat {} race checks: {error}", checks.len());
            }
            let mut summary = self.context.summary.borrow_mut();
            for (route, results) in context.summary.take().race_checks {
                summary.get_race_entry(&route).merge(&results);
            }
            for route in checks.iter().flat_map(|check| HashSet::from_iter(&check.routes)) {
                summary.get_race_entry(route).skipped_count += 1;
            }
            self.inherited_checks.replace(remaining.clone());
        }
        Ok(())
    }

    /// Removes those of `checks` whose results it adds to the summary of `context`.
    async fn repeat_checks(
        &self,
        context: &Rc<RunContext>,
        generation: Option<&Generation>,
        checks: &mut Vec<PendingCheck>,
    ) -> Result<(), ReplayError> {
        let mut headers = Vec::from_iter(checks.iter().flat_map(|check| check.requests));
        headers.sort_by_key(|header| (header.timestamp, header.id));
        headers.dedup();
        let mut requests = Vec::new();
        for header in headers {
            requests.extend(self.fetch_request(header).await?);
        }
        let Some(start) = requests.first().map(RecordedRequest::timestamp) else { return Ok(()) };
        load_shared_recordings(context, &self.log, &requests).await?;
        let engine =
            Box::pin(Engine::start(context.clone(), generation, start - NANOSECOND)).await?;
        let mut executed_ids = HashSet::default();
        for request in requests {
            executed_ids.insert(request.record.header.id);
            let Some(subject) = self.repeat_request(context, &engine, generation, &request).await?
            else {
                continue;
            };
            for check in checks.clone() {
                if check.get_end() == request.timestamp()
                    && check.requests.iter().all(|header| executed_ids.contains(&header.id))
                    && Box::pin(engine.repeat_race_check(&subject, &check)).await?
                {
                    checks.retain(|other| *other != check);
                }
            }
        }
        Ok(())
    }

    /// Returns `None` if retention has purged it.
    async fn fetch_request(
        &self,
        RecordHeader { timestamp, id, slot, .. }: RecordHeader,
    ) -> Result<Option<RecordedRequest>, ReplayError> {
        let instant = TimeRange { after: timestamp - NANOSECOND, through: timestamp };
        let records = self.log.fetch_slot_records(slot, instant, |_| true).await?;
        let record = records.into_iter().find(|record| record.header.id == id);
        let mut requests = Vec::from_iter(record.and_then(RecordedRequest::from_record));
        self.log.fetch_calls(&mut requests, timestamp - MAX_LATENCY).await?;
        Ok(requests.pop())
    }

    /// Compares `request` in its restored session, which gives `engine` its sample.
    async fn repeat_request(
        &self,
        context: &RunContext,
        engine: &Engine,
        generation: Option<&Generation>,
        request: &RecordedRequest,
    ) -> Result<Option<Subject>, ReplayError> {
        let Some(subject) = Subject::load(context, &self.log, request).await? else {
            return Ok(None);
        };
        let cursor = request.timestamp() - NANOSECOND;
        context.replay_position.set(request.timestamp());
        engine.run_maintenance(cursor, true);
        let history = self.fetch_session_history(&subject).await?;
        let (lease, snapshot_time) =
            (Rc::new(generation.map(|it| it.id)), generation.map(|it| it.timestamp));
        let started_at = history.started_at.unwrap_or(request.timestamp());
        let session = Session::new(lease, started_at, snapshot_time.unwrap_or_default());
        let history = history.list_requests_after(Timestamp::default());
        if !history.is_empty() {
            Box::pin(engine.restore_session(&history, &subject, (&session, false))).await?;
        }
        _ = Box::pin(engine.replay_request((&subject, &session), request.continuity, None)).await?;
        Ok(Some(subject))
    }
}
