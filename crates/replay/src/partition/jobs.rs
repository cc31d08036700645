//! Runs a job on the engine of its generation.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use shadowtee_capture::{DropReason, Timestamp};
use shadowtee_diff::is_safe_method;
use shadowtee_verdict::Side;
use tokio::time::sleep;

use super::Partition;
use super::dispatch::Job;
use crate::ReplayError;
use crate::engine::{Attachment, Engine, RequestResult};
use crate::history::MAX_LATENCY;
use crate::intake::RecordedRequest;
use crate::profile::attribute_to;
use crate::session::Session;
use crate::subject::Subject;

impl Partition {
    /// Runs `job` alone if it may be a poison request, and drops it if it is one. It may call `release`
    /// before it returns, once its session can continue.
    pub(super) async fn run_job(
        &self,
        engine: Rc<Engine>,
        job: Job,
        release: impl Fn(),
    ) -> Result<RequestResult, ReplayError> {
        let (header, detector) = (job.request.record.header, &self.poison_detector);
        if detector.borrow().is_poison(header.id) {
            job.session.record_drop(header.timestamp);
            if let Some(side @ Side::Candidate) = detector.borrow().get_crashing_side(header.id) {
                self.context.count_crash(side);
            }
            return Ok(Err(DropReason::Unreplayable));
        }
        let serial_through = detector.borrow().get_last_suspect_time();
        match serial_through {
            Some(time) if header.timestamp <= time => {
                self.pending_requests.wait_for_turn(&header).await
            }
            Some(time) => self.pending_requests.wait_for_earlier(Timestamp(time.0 + 1)).await,
            None => {}
        }
        let check_health = async |detection_time| {
            sleep(detection_time).await;
            engine.collect_statistics().await
        };
        let runs_alone = detector.borrow().is_suspect(header.id);
        if runs_alone {
            let detection_time = detector.borrow().get_remaining_detection_time();
            check_health(detection_time).await?;
            detector.borrow_mut().running_alone = Some(header.id);
        }
        detector.borrow_mut().record_start(header.id);
        detector.borrow_mut().record_timestamp(header.timestamp);
        let is_released = Cell::new(false);
        let release = || {
            is_released.set(true);
            detector.borrow_mut().record_end(header.id);
            release();
        };
        let release = (!runs_alone).then_some(&release as &dyn Fn());
        let result = Box::pin(self.execute_job(engine.clone(), job, release)).await?;
        if runs_alone {
            let detection_time = detector.borrow().get_detection_time();
            check_health(detection_time).await?;
            detector.borrow_mut().running_alone = None;
        }
        if !is_released.get() {
            detector.borrow_mut().record_end(header.id);
        }
        Ok(result)
    }

    async fn load_subject(
        &self,
        request: &RecordedRequest,
    ) -> Result<Option<Subject>, ReplayError> {
        Ok(Subject::load(&self.context, &self.log, request).await?.map(|subject| Subject {
            pending_requests: self.pending_requests.clone(),
            phases: self.phases.clone(),
            poison_requests: self.poison_detector.borrow().list_poison_requests(),
            ..subject
        }))
    }

    async fn execute_job(
        &self,
        mut engine: Rc<Engine>,
        Job { mut request, mut session, mut history, pending_guard, phase_guards: _guards, .. }: Job,
        release: Option<&dyn Fn()>,
    ) -> Result<RequestResult, ReplayError> {
        let mut subject = self.load_subject(&request).await?;
        let find_start =
            |subject: &Subject| self.get_call_lookup_start(&request, &subject.production);
        if let Some(started_at) = subject.as_ref().and_then(find_start) {
            Box::pin(self.log.fetch_calls(std::slice::from_mut(&mut request), started_at)).await?;
            subject = self.load_subject(&request).await?;
        }
        let Some(mut subject) = subject else {
            session.record_drop(request.timestamp());
            return Ok(Err(DropReason::Unreplayable));
        };
        let mut has_states = engine.wait_for_states(&subject).await?;
        let mut moved = None;
        if !has_states {
            moved = Box::pin(self.move_session((&engine, &session), &subject)).await?;
        }
        let is_outdated = moved.is_none() && engine.is_outdated(&subject, &session).await?;
        if is_outdated {
            moved = Some((session.clone(), self.fetch_session_history(&subject).await?));
        }
        if let Some((successor, earlier)) = moved {
            session = successor;
            let first_needed = session.started_at.max(self.context.run.start);
            session.has_purged_requests.update(|it| it || earlier.missing_through > first_needed);
            session.early_results.take();
            history = earlier.list_requests_after(Timestamp::default());
            engine = self.generations.get_engine(&session).await;
            has_states = engine.wait_for_states(&subject).await?;
        }
        subject.following_engine = has_states.then(|| engine.clone());
        let is_poison =
            |it: &mut RecordedRequest| subject.poison_requests.contains(&it.record.header.id);
        history.extract_if(.., is_poison).for_each(|it| session.record_drop(it.timestamp()));
        if session.has_purged_requests.take()
            && !Box::pin(engine.covers_purged_requests(&history)).await?
        {
            session.drop_reason.set(Some(DropReason::OverlayLost));
            return Ok(Err(DropReason::OverlayLost));
        }
        if !history.is_empty() || is_outdated {
            attribute_to(
                "restoration",
                engine.restore_session(&history, &subject, (&session, is_outdated)),
            )
            .await?;
        }
        let (pending_guard, attachment) = (Cell::new(pending_guard), OnceCell::new());
        let take_attachment = || engine.take_attachment(&session, subject.get_end());
        let (header, needs_notices) = (&request.record.header, self.needs_notices(&engine));
        // A request that is released before its rounds has no result above production's size.
        let memory = &self.context.execution_memory;
        let memory_account = Cell::new(Some(memory.open_account((header.timestamp, header.id))));
        let release_once = || {
            if let (Some(release), None) = (release, attachment.get()) {
                let attachment = attachment.get_or_init(take_attachment).as_ref();
                if needs_notices {
                    let bytes = attachment.cloned().map(|it| it.encode(&self.context));
                    self.notices.borrow_mut().add_request(header, bytes);
                }
                drop((pending_guard.take(), memory_account.take()));
                release();
            }
        };
        let release = release.map(|_| &release_once as &dyn Fn());
        let mut result = self
            .replay_with_overlapping_writes(&engine, (&subject, has_states), &session, release)
            .await?;
        match &mut result {
            Ok(compared) => {
                // A revision of the verdict adds differences after the release.
                let (first_part, last_part) = (attachment.into_inner(), take_attachment());
                let has_news =
                    first_part.is_none() || last_part.as_ref().is_some_and(Attachment::has_changes);
                let parts = [first_part.flatten(), last_part];
                let attachment = parts.into_iter().flatten().reduce(Attachment::merge);
                compared.attachment = attachment.map(|it| it.encode(&self.context));
                if needs_notices && has_news {
                    self.notices.borrow_mut().add_request(header, compared.attachment.clone());
                }
            }
            Err(_) => session.record_drop(request.timestamp()),
        }
        engine.start_race_checks(subject, session.generation.clone());
        Ok(result)
    }

    /// Overlapping writes run in the order of their starts. A read sees only the commits of its state. Without
    /// states, it runs after such writes only if its control does not reproduce production before them.
    async fn replay_with_overlapping_writes(
        &self,
        engine: &Engine,
        (subject, has_states): (&Subject, bool),
        session: &Session,
        release: Option<&dyn Fn()>,
    ) -> Result<RequestResult, ReplayError> {
        let request = &subject.request;
        let is_read = is_safe_method(&subject.production.capture.exchange.request.method);
        let time = if is_read { subject.get_end() } else { subject.get_start() };
        let mut writes = self.lookahead.borrow().list_writes_before(&self.context, request, time);
        if is_read && !has_states && !writes.is_empty() {
            let result =
                engine.replay_request((subject, session), request.continuity, None).await?;
            if !result.as_ref().is_ok_and(|compared| compared.may_be_replaced()) {
                return Ok(result);
            }
        }
        Box::pin(self.log.fetch_calls(&mut writes, time - MAX_LATENCY)).await?;
        writes.retain(|write| !subject.poison_requests.contains(&write.record.header.id));
        for write in writes {
            if let Some(subject) = self.load_subject(&write).await? {
                Box::pin(engine.replay_early(&subject, session)).await?;
            }
        }
        engine.replay_request((subject, session), request.continuity, release).await
    }
}
