//! What all tasks of one partition share. It lives on the partition's thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use shadowtee_capture::{
    Capture, CaptureKind, FormatError, PayloadDecoder, Record, RowChange, SessionHash, SessionId,
    Timestamp,
};
use shadowtee_cluster::{NamedService, Run, WithdrawnRoutes};
use shadowtee_config::{DatabaseConfig, ServiceConfig};
use shadowtee_database::ConnectionCount;
use shadowtee_diff::{Comparator, Production, RunTraits};
use shadowtee_interceptor::ContextFreeRecordings;
use shadowtee_masking::{
    DeclaredHosts, Direction, EnvironmentSecrets, Masker, Policy, hide_environment,
    list_secret_arguments,
};
use shadowtee_sandbox::SandboxSpec;
use shadowtee_state::StateError;
use shadowtee_verdict::{RunSummary, Side, UncomparedKind};
use tokio::sync::Notify;

use crate::cleared_booleans::ClearedBooleans;
use crate::credentials::{ReplayTime, TokenSigner};
use crate::engine::{PartitionDifferences, PendingInvalidations};
use crate::execution_memory::ExecutionMemory;
use crate::intake::RecordedRequest;
use crate::measurements::Measurements;
use crate::recordings::UncorrelatedRecordings;
use crate::test_file::LocalInputs;
use crate::{Host, InputChanges, ReplayError};

pub(crate) fn to_system_time(timestamp: Timestamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(timestamp.0)
}

pub(crate) struct RunContext {
    pub host: Arc<Host>,
    pub run: Run,
    /// That of `run.spec`, which only runs of earlier releases lack.
    control: NamedService,
    /// The start of the names of the service logs.
    pub name: String,
    /// The slots of its partition, if it has one.
    pub slots: Cell<Option<shadowtee_capture::SlotRange>>,
    pub differences: RefCell<PartitionDifferences>,
    pub invalidations: PendingInvalidations,
    pub execution_memory: ExecutionMemory,
    pub masker: Masker,
    pub comparator: Comparator,
    pub measurements: Arc<Measurements>,
    pub signer: TokenSigner,
    pub context_free_recordings: RefCell<ContextFreeRecordings>,
    /// The current value of `run.withdrawn_routes`.
    pub withdrawn_routes: RefCell<WithdrawnRoutes>,
    pub uncorrelated_recordings: Rc<RefCell<UncorrelatedRecordings>>,
    /// Whether production has made a call with context.
    pub has_correlated_calls: Cell<bool>,
    /// Whether production has made a call without context.
    pub has_uncorrelated_calls: Cell<bool>,
    /// The hashes of the endpoints that a side has called without context after a timer.
    pub job_endpoints: RefCell<foldhash::HashSet<u64>>,
    /// The timestamp of the newest request that has started.
    pub replay_position: Cell<Timestamp>,
    /// What was observed outside any request since the last commit.
    pub summary: Rc<RefCell<RunSummary>>,
    /// Empty except in an experiment.
    pub input_changes: RefCell<InputChanges>,
    /// Present if the requests are those of a test file.
    pub local_inputs: Option<Rc<LocalInputs>>,
    pub cleared_booleans: RefCell<ClearedBooleans>,
    /// The arguments of the run's commands that can be secrets, as the lines of a variable `command`.
    secret_arguments: BTreeMap<String, String>,
    decoder: RefCell<PayloadDecoder>,
    /// A clone of `masker` that lists cleared booleans.
    boolean_masker: RefCell<Masker>,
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
        Self::create_with_inputs(host, run, name, keeps_all_evidence, None)
    }

    pub fn create_with_inputs(
        host: Arc<Host>,
        mut run: Run,
        name: &str,
        keeps_all_evidence: bool,
        local_inputs: Option<Rc<LocalInputs>>,
    ) -> Result<Rc<Self>, ReplayError> {
        let masker = Masker::new(&host.key, &Policy::parse_stored(&run.policy.text)?)
            .with_text_filter(local_inputs.as_ref().and_then(|it| it.text_filter.clone()));
        if masker.fingerprint() != run.policy.fingerprint {
            return Err(ReplayError::FingerprintMismatch {
                key_file: host.key_file.clone(),
                actual: masker.fingerprint(),
                expected: run.policy.fingerprint,
            });
        }
        for environment in run.spec.iter_environments_mut() {
            host.key.decrypt_environment(environment).map_err(|variable| {
                ReplayError::EnvironmentKey { key_file: host.key_file.clone(), variable }
            })?;
        }
        let mut secret_lines = String::new();
        for command in run.spec.iter_commands_mut() {
            host.key.decrypt_arguments(command).ok_or_else(|| ReplayError::EnvironmentKey {
                key_file: host.key_file.clone(),
                variable: "`command`".into(),
            })?;
            // The words of a script also occur in its output.
            let arguments =
                list_secret_arguments(command).into_iter().map(|(_, argument)| argument);
            secret_lines.extend(
                arguments.filter(|it| !it.contains(char::is_whitespace)).flat_map(|it| [it, "\n"]),
            );
        }
        let secret_arguments = BTreeMap::from([("command".to_owned(), secret_lines)]);
        let control = run.spec.control.clone().ok_or(ReplayError::NoControl(run.id))?;
        let signer = TokenSigner::create(&run.spec.replay.jwt, masker.policy())?;
        let traits = RunTraits {
            has_database: run.spec.database.is_some(),
            has_message_sink: run.spec.egress.has_message_sink(),
            has_virtual_clock: run.spec.replay.virtual_clock,
        };
        let measurements = host.measurements.get_measurements(run.id);
        let environments = run.spec.iter_environments_mut().map(|environment| &*environment);
        let secrets = EnvironmentSecrets::collect(environments.chain([&secret_arguments]));
        let verdict_masker = Arc::new(masker.clone().with_secrets(secrets));
        let comparator = Comparator::new(&run.spec.compare, verdict_masker, traits)
            .with_profile(measurements.profile.clone())
            .with_secret_finder(
                signer.create_secret_finder([&control.config, &run.spec.candidate.config]),
            );
        Ok(Rc::new(Self {
            name: name.into(),
            slots: Cell::default(),
            differences: RefCell::default(),
            invalidations: PendingInvalidations::default(),
            execution_memory: ExecutionMemory::default(),
            decoder: RefCell::new(host.log.create_decoder()?),
            declared_hosts: DeclaredHosts::new(&masker, &run.spec.egress),
            boolean_masker: RefCell::new(masker.clone()),
            host,
            masker,
            comparator: if keeps_all_evidence {
                comparator.with_full_evidence()
            } else {
                comparator
            },
            measurements,
            signer,
            context_free_recordings: RefCell::default(),
            withdrawn_routes: RefCell::new(run.withdrawn_routes.clone()),
            uncorrelated_recordings: Rc::default(),
            has_correlated_calls: Cell::new(false),
            has_uncorrelated_calls: Cell::new(false),
            job_endpoints: RefCell::default(),
            replay_position: Cell::new(run.start),
            summary: Rc::default(),
            input_changes: RefCell::default(),
            local_inputs,
            cleared_booleans: RefCell::default(),
            secret_arguments,
            failure: RefCell::default(),
            failure_signal: Notify::new(),
            control,
            run,
        }))
    }

    pub fn get_service(&self, side: Side) -> &NamedService {
        match side {
            Side::Candidate => &self.run.spec.candidate,
            Side::Control => &self.control,
        }
    }

    /// Returns the parts of a sandbox's specification that both sides share.
    pub fn build_sandbox_spec(&self) -> SandboxSpec {
        let run = &self.run.spec;
        SandboxSpec {
            egress: run.egress.clone(),
            store_addresses: run.database.iter().flat_map(DatabaseConfig::list_addresses).collect(),
            authority: Some(self.host.executor_authority.clone()),
            ..self.host.sandbox_spec.clone()
        }
    }

    pub fn convert_state_error(&self, side: Side, error: StateError) -> ReplayError {
        let cause = self.scrub_output(side, &error.to_string());
        match error {
            StateError::Storage(_) => ReplayError::Storage { side, cause },
            _ => ReplayError::Environment { side, cause },
        }
    }

    /// Adds the database connections of `side` to the summary.
    pub fn count_connections(&self, side: Side, counts: &[ConnectionCount]) {
        for ConnectionCount { role, database, count } in counts {
            let name = [role, database].map(|text| self.scrub_text(text)).join("@");
            self.summary.borrow_mut().add_database_connections(side, &name, *count);
        }
    }

    /// Returns `text` from the sandbox of `side`, without sensitive values or those of its `environment`.
    pub fn scrub_output(&self, side: Side, text: &str) -> String {
        let service = &self.get_service(side).config;
        let services = [service].into_iter().chain(self.run.spec.egress.services.values());
        let environments =
            services.flat_map(ServiceConfig::iter_environments).chain([&self.secret_arguments]);
        self.scrub_text(
            &environments.fold(text.into(), |text: String, it| hide_environment(&text, it)),
        )
    }

    pub fn decode_record(&self, record: &Record) -> Result<Capture, FormatError> {
        let mut capture = self.decoder.borrow_mut().decode(record)?;
        self.declared_hosts.restore_host(&mut capture);
        self.input_changes
            .borrow()
            .rewrite_capture
            .iter()
            .for_each(|rewrite| rewrite(&mut capture));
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
            self.add_context_free_recording(recording);
        }
    }

    pub fn add_context_free_recording(&self, recording: Capture) {
        self.count_cleared_fields(&recording);
        self.context_free_recordings.borrow_mut().add(Arc::new(recording));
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

    /// Makes the uncorrelated recordings available that the request at `timestamp` can have made.
    pub fn decode_uncorrelated_recordings(&self, timestamp: Timestamp) {
        let mut recordings = self.uncorrelated_recordings.borrow_mut();
        while let Some(record) =
            recordings.dequeue_record(timestamp + self.run.spec.replay.call_window)
        {
            // A record that cannot be decoded answers nothing.
            if let Ok(recording) = self.decode_record(&record) {
                self.count_cleared_fields(&recording);
                recordings.add_recording(recording);
            }
        }
    }

    pub fn get_replay_time(&self, capture: &Capture) -> ReplayTime {
        // Production checked a token when the request arrived, and it may have expired by the response.
        let captured_at = capture.header.timestamp - capture.latency;
        let service_time =
            if self.run.spec.replay.virtual_clock { captured_at } else { SystemTime::now().into() };
        ReplayTime { captured_at, service_time }
    }

    /// Makes text that a sandboxed process chose safe to store.
    pub fn scrub_text(&self, text: &str) -> String {
        self.masker.scrub_text(text)
    }

    /// Counts the cleared booleans of `capture` as uncompared.
    pub fn count_cleared_fields(&self, capture: &Capture) {
        let is_inbound = matches!(capture.header.kind, CaptureKind::Inbound { .. });
        let direction = if is_inbound { Direction::Inbound } else { Direction::Outbound };
        let mut masker = self.boolean_masker.borrow_mut();
        self.count_cleared_booleans(masker.list_cleared_fields(direction, &capture.exchange));
    }

    /// Counts the cleared booleans of `row`, which the control wrote, as uncompared.
    pub fn count_cleared_columns(&self, row: &RowChange) {
        self.count_cleared_booleans(self.boolean_masker.borrow_mut().list_cleared_columns(row));
    }

    /// Counts as uncompared each cleared boolean of the snapshot that the control may have copied to a
    /// store write or a stubbed call. `list_false_fields` lists the false fields of that effect of `side`.
    pub fn count_cleared_sources(
        &self,
        side: Side,
        list_false_fields: impl FnOnce() -> BTreeSet<String>,
    ) {
        let booleans = self.cleared_booleans.borrow();
        if side == Side::Control && !booleans.is_empty() {
            self.count_cleared_booleans(booleans.list_sources(&list_false_fields()));
        }
    }

    pub fn count_cleared_booleans(&self, names: Vec<String>) {
        for name in names {
            let (kind, name) = (UncomparedKind::ClearedBoolean, self.scrub_text(&name));
            self.summary.borrow_mut().add_uncompared_effect(Side::Candidate, kind, &name, 1);
        }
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
