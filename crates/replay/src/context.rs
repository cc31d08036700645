//! What all tasks of one partition share. It lives on the partition's thread.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use shadowtee_capture::{
    Capture, CaptureKind, FormatError, PayloadDecoder, Record, SessionHash, SessionId, Timestamp,
};
use shadowtee_cluster::{NamedService, Run};
use shadowtee_database::ClockReading;
use shadowtee_diff::{Comparator, Production};
use shadowtee_interceptor::ContextFreeRecordings;
use shadowtee_masking::{DeclaredHosts, Masker, Policy};
use shadowtee_verdict::{RunSummary, Side};
use tokio::sync::Notify;

use crate::attribution::LateCommits;
use crate::correlation::UncorrelatedRecordings;
use crate::credentials::TokenSigner;
use crate::intake::RecordedRequest;
use crate::stall::{StallDetector, TICK_INTERVAL};
use crate::{Host, ReplayError};

pub(crate) struct RunContext {
    pub host: Arc<Host>,
    pub run: Run,
    /// The start of the names of the service logs.
    pub name: String,
    pub masker: Masker,
    pub comparator: Comparator,
    pub signer: Option<TokenSigner>,
    pub context_free_recordings: RefCell<ContextFreeRecordings>,
    pub uncorrelated_recordings: RefCell<UncorrelatedRecordings>,
    /// Whether production has made a call with context.
    pub has_correlated_calls: Cell<bool>,
    /// Whether production or a side has made a call without context.
    pub has_uncorrelated_calls: Cell<bool>,
    /// Shared by the generations, and copied to a serial replay.
    pub late_commits: Rc<RefCell<LateCommits>>,
    /// The timestamp of the newest request that has started.
    pub replay_position: Cell<Timestamp>,
    /// What was observed outside any request since the last commit.
    pub summary: RefCell<RunSummary>,
    pub stalls: RefCell<StallDetector>,
    /// Precedes every sandbox and every request.
    initial_clock: ClockReading,
    decoder: RefCell<PayloadDecoder>,
    declared_hosts: DeclaredHosts,
    failure: RefCell<Option<ReplayError>>,
    failure_signal: Notify,
}

impl RunContext {
    /// Fails if the host's key is not the one that masked the run's captures.
    pub fn create(
        host: Arc<Host>,
        run: Run,
        name: &str,
        keeps_all_evidence: bool,
    ) -> Result<Rc<Self>, ReplayError> {
        let masker = Masker::new(&host.key, &Policy::parse_stored(&run.policy.text)?);
        if masker.fingerprint() != run.policy.fingerprint {
            return Err(ReplayError::FingerprintMismatch {
                key_file: host.key_file.clone(),
                actual: masker.fingerprint(),
                expected: run.policy.fingerprint,
            });
        }
        let signer = Some(TokenSigner::create(&run.spec.replay.jwt, masker.policy())?);
        let comparator = Comparator::new(&run.spec.compare, Arc::new(masker.clone()));
        Ok(Rc::new(Self {
            name: name.into(),
            decoder: RefCell::new(host.log.create_decoder()?),
            declared_hosts: DeclaredHosts::new(&masker, &run.spec.egress),
            host,
            masker,
            comparator: if keeps_all_evidence {
                comparator.with_full_evidence()
            } else {
                comparator
            },
            signer,
            context_free_recordings: RefCell::default(),
            uncorrelated_recordings: RefCell::default(),
            has_correlated_calls: Cell::new(false),
            late_commits: Rc::default(),
            has_uncorrelated_calls: Cell::new(false),
            replay_position: Cell::new(run.start),
            summary: RefCell::default(),
            stalls: RefCell::new(StallDetector::new(
                Instant::now(),
                run.spec.replay.request_timeout,
            )),
            initial_clock: ClockReading::take(),
            failure: RefCell::default(),
            failure_signal: Notify::new(),
            run,
        }))
    }

    pub fn get_service(&self, side: Side) -> Option<&NamedService> {
        match side {
            Side::Candidate => Some(&self.run.spec.candidate),
            Side::Control => self.run.spec.control.as_ref(),
        }
    }

    pub fn decode_record(&self, record: &Record) -> Result<Capture, FormatError> {
        let mut capture = self.decoder.borrow_mut().decode(record)?;
        self.declared_hosts.restore_host(&mut capture);
        Ok(capture)
    }

    /// Decodes a request and its calls. A call that cannot be decoded is left out.
    pub fn decode_request(&self, request: &RecordedRequest) -> Result<Production, FormatError> {
        let capture = self.decode_record(&request.record)?;
        let calls: Vec<_> =
            request.calls.iter().filter_map(|call| self.decode_record(call).ok()).collect();
        Ok(Production { capture, calls })
    }

    /// Adds a context-free or uncorrelated call. One that cannot be decoded answers nothing.
    pub fn add_shared_recording(&self, record: &Record) {
        if record.header.kind == CaptureKind::UncorrelatedCall {
            self.has_uncorrelated_calls.set(true);
            self.uncorrelated_recordings.borrow_mut().enqueue_record(record);
        } else if let Ok(recording) = self.decode_record(record) {
            self.context_free_recordings.borrow_mut().add(Arc::new(recording));
        }
    }

    pub fn remove_shared_recordings(&self, before: Timestamp) {
        self.context_free_recordings.borrow_mut().remove_before(before);
        self.uncorrelated_recordings.borrow_mut().remove_through(before);
    }

    pub fn derive_session_id(&self, session: SessionHash) -> SessionId {
        self.masker.derive_session_id(session)
    }

    /// Whether `request` had no session key, and so is a session of its own.
    pub fn is_keyless(&self, request: &RecordedRequest) -> bool {
        let header = &request.record.header;
        let hash = SessionHash::from_key(&header.id.0);
        hash.slot() == header.slot && self.derive_session_id(hash) == request.session
    }

    /// Keeps `stalls` current in the background.
    pub fn watch_for_stalls(self: &Rc<Self>) {
        let context = self.clone();
        self.spawn(async move {
            loop {
                context.stalls.borrow_mut().record_tick(Instant::now());
                tokio::time::sleep(TICK_INTERVAL).await;
            }
        });
    }

    /// Fails if the wall clock has been stepped since this context was created.
    pub fn check_wall_clock(&self) -> Result<(), ReplayError> {
        let step = self.initial_clock.find_step(&ClockReading::take());
        step.map_or(Ok(()), |step| Err(ReplayError::ClockStepped(step)))
    }

    /// Makes text that a sandboxed process chose safe to store.
    pub fn scrub_text(&self, text: &str) -> String {
        self.masker.scrub_text(text)
    }

    /// Counts refusals that belong to no request. `destination` must be scrubbed.
    pub fn count_refusals(&self, side: Side, destination: &str, refusal_count: u64) {
        let mut summary = self.summary.borrow_mut();
        for _ in 0..refusal_count {
            summary.add_refusal(side, destination, None, self.replay_position.get());
        }
    }

    /// Reports a failure of shadowtee's own parts. Nothing is committed after it.
    pub fn fail(&self, error: ReplayError) {
        self.failure.borrow_mut().get_or_insert(error);
        self.failure_signal.notify_one();
    }

    /// Runs `task` until it ends or anything fails. It is not polled again after a failure.
    pub async fn supervise<T>(
        &self,
        task: impl Future<Output = Result<T, ReplayError>>,
    ) -> Result<T, ReplayError> {
        tokio::select! {
            biased;
            error = self.wait_for_failure() => Err(error),
            result = task => result,
        }
    }

    async fn wait_for_failure(&self) -> ReplayError {
        loop {
            if let Some(error) = self.failure.take() {
                return error;
            }
            self.failure_signal.notified().await;
        }
    }

    /// Runs `task` in the background. Its error or panic is a failure.
    pub fn spawn(
        self: &Rc<Self>,
        task: impl Future<Output = Result<(), ReplayError>> + 'static,
    ) -> tokio::task::JoinHandle<()> {
        let context = self.clone();
        tokio::task::spawn_local(async move {
            match futures::FutureExt::catch_unwind(std::panic::AssertUnwindSafe(task)).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) => context.fail(error),
                Err(_) => context.fail(ReplayError::Panicked),
            }
        })
    }
}
