//! Gives the traffic of a test file to the engine.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{
    CaptureId, CaptureKind, DropReason, FormatError, PayloadEncoder, TableSchema, Timestamp,
};
use shadowtee_cluster::{Generation, Run, RunSpec, RunState};
use shadowtee_config::{Config, WorkerConfig};
use shadowtee_database::SnapshotExtract;
use shadowtee_masking::{Key, Masker, Policy, TextFilter};
use shadowtee_rpc::{Role, Transport};
use shadowtee_sandbox::SandboxSpec;
use shadowtee_verdict::{Comparison, InconclusiveReason, RunSummary, VerdictKind};
use tokio::task::LocalSet;

use super::{StoredRequest, TestFile, TestFileError, Traffic};
use crate::context::RunContext;
use crate::debug::execute_sessions;
use crate::engine::{Engine, RequestResult};
use crate::intake::RecordedRequest;
use crate::subject::Subject;
use crate::{Host, ReplayError};

/// What the sides have read from PostgreSQL, as they started or for a request.
#[derive(Clone, Default)]
pub(super) struct TableReads {
    pub names: BTreeSet<String>,
    /// The reads of a private database and of a migration are not observed.
    pub is_unknown: bool,
}

impl TableReads {
    pub fn merge(&mut self, other: Self) {
        self.names.extend(other.names);
        self.is_unknown |= other.is_unknown;
    }

    /// Returns the tables that may have been read, and may lack rows after a restore of `extract`.
    pub fn list_missing(&self, extract: Option<&SnapshotExtract>) -> Vec<String> {
        match extract.filter(|it| !it.omitted_tables.is_empty()) {
            None => Vec::new(),
            Some(extract) if self.is_unknown => extract.omitted_tables.keys().cloned().collect(),
            Some(extract) => self.names.difference(&extract.complete_tables).cloned().collect(),
        }
    }
}

/// What replaces the log and the masking key for a [`RunContext`].
pub(crate) struct LocalInputs {
    pub text_filter: Option<TextFilter>,
    sessions: Vec<Vec<RecordedRequest>>,
    reads: RefCell<TableReads>,
}

impl LocalInputs {
    /// Returns the inputs of `sessions` for a context that has the masking key.
    pub fn from_sessions(sessions: Vec<Vec<RecordedRequest>>) -> Self {
        Self { text_filter: None, sessions, reads: RefCell::default() }
    }

    /// Returns the requests of the session of `subject` that precede it.
    pub fn list_earlier_requests(&self, subject: &Subject) -> Vec<RecordedRequest> {
        let is_subject =
            |it: &RecordedRequest| it.record.header.id == subject.request.record.header.id;
        let mut sessions = self.sessions.iter();
        sessions
            .find_map(|it| Some(it[..it.iter().position(is_subject)?].to_vec()))
            .unwrap_or_default()
    }

    /// Adds what one side has read. With `is_unobserved`, it may have read any other table too.
    pub fn record_reads(&self, tables: &[Arc<TableSchema>], is_unobserved: bool) {
        let mut reads = self.reads.borrow_mut();
        reads.is_unknown |= is_unobserved;
        reads.names.extend(
            tables.iter().map(|it| SnapshotExtract::format_table_name(&it.schema, &it.name)),
        );
    }
}

impl StoredRequest {
    fn encode(&self, encoder: &mut PayloadEncoder) -> Result<RecordedRequest, FormatError> {
        let request = RecordedRequest::from_record(encoder.encode(&self.capture)?);
        Ok(RecordedRequest {
            calls: self.calls.iter().map(|call| encoder.encode(call)).collect::<Result<_, _>>()?,
            purged_through: self.purged_through,
            ..request.expect("a stored request is inbound")
        })
    }
}

/// One execution of all sessions of a file.
pub(super) struct Pass<'a> {
    pub host: Arc<Host>,
    pub run: Run,
    pub generation: Option<&'a Generation>,
    pub text_filter: Option<TextFilter>,
}

impl Pass<'_> {
    /// Calls `handle_result` for each request in production's order, with what the sides have read for it
    /// and as they started.
    /// Returns the summary of what belongs to no request.
    pub async fn execute(
        mut self,
        traffic: &Traffic,
        mut handle_result: impl FnMut(CaptureId, RequestResult, TableReads),
    ) -> Result<RunSummary, ReplayError> {
        let (mut encoder, mut sessions) = (PayloadEncoder::new()?, Vec::new());
        for requests in &traffic.sessions {
            let requests = requests.iter().map(|request| request.encode(&mut encoder));
            sessions.push(requests.collect::<Result<Vec<_>, _>>()?);
        }
        let start = sessions.iter().map(|it| it[0].timestamp()).min().unwrap_or_default();
        let inputs = Rc::new(LocalInputs {
            text_filter: self.text_filter,
            sessions,
            reads: RefCell::default(),
        });
        self.run.spec.replay.executor_count = 1;
        let context = RunContext::create_with_inputs(
            self.host,
            self.run,
            "test",
            true,
            Some(inputs.clone()),
        )?;
        context.has_correlated_calls.set(traffic.iter_requests().any(|it| !it.calls.is_empty()));
        for call in &traffic.shared_calls {
            match call.header.kind {
                CaptureKind::ContextFreeCall => context.add_context_free_recording(call.clone()),
                _ => context.add_shared_recording(&encoder.encode(call)?),
            }
        }
        let replay = async {
            let cursor = start - Duration::from_nanos(1);
            let engine = Box::pin(Engine::start(context.clone(), self.generation, cursor)).await?;
            let startup_reads = inputs.reads.take();
            let take_reads = || {
                let mut reads = inputs.reads.take();
                reads.merge(startup_reads.clone());
                reads
            };
            // What the remaining timers read counts for the last request.
            let (mut remaining_count, mut last_result) = (traffic.iter_requests().count(), None);
            let add_result = |id, result| {
                remaining_count -= 1;
                match remaining_count {
                    0 => last_result = Some((id, result)),
                    _ => handle_result(id, result, take_reads()),
                }
            };
            execute_sessions(&context, &engine, self.generation, &inputs.sessions, add_result)
                .await?;
            engine.drain_timers(traffic.find_end()).await?;
            if let Some((id, result)) = last_result {
                handle_result(id, result, take_reads());
            }
            engine.collect_statistics().await?;
            engine.prepare_commit().await
        };
        LocalSet::new().run_until(context.supervise(replay)).await?;
        Ok(context.summary.take())
    }
}

/// What became of one request of a test file.
pub struct RequestOutcome {
    /// The inbound capture.
    pub id: CaptureId,
    /// Its comparison, or why it was not executed.
    pub result: Result<Comparison, DropReason>,
    /// Whether the control matched itself in this request when the file was exported.
    pub is_verifiable: bool,
    /// Whether its verdict was withheld because of [`TestResults::missing_tables`].
    pub lacks_rows: bool,
}

/// The result of [`replay_test_file`].
pub struct TestResults {
    /// The exported run, with the local services and settings.
    pub run: Run,
    /// In production's order.
    pub outcomes: Vec<RequestOutcome>,
    /// The verdicts, refusals and uncompared effects.
    pub summary: RunSummary,
    /// The tables that were read and whose rows the file lacks. A process can remember what it has read, so
    /// every request from the first such read on is inconclusive.
    pub missing_tables: BTreeSet<String>,
}

/// Replays `file` against the services of `spec`, without a cluster or a masking key. `directory` receives the
/// restored snapshot, the overlays, and the services' output in `logs`.
pub async fn replay_test_file(
    (config, config_path): (&Config, &Path),
    file: &TestFile,
    spec: RunSpec,
    directory: &Path,
) -> Result<TestResults, TestFileError> {
    // `file.tokens` replaces every result of this key.
    let key = Key::from_bytes([0; 32]);
    let run = file.create_run(spec, &key)?;
    let host = open_local_host((config, config_path), &key, directory)?;
    let generation = match (&file.extract, &run.spec.database) {
        (Some(extract), Some(database)) => {
            Some(host.snapshots.restore_extract(extract, database).await?)
        }
        (None, None) => None,
        _ => {
            let message = "the configuration must have a [database] section exactly if the exported run had one";
            return Err(TestFileError::Refused(message.into()));
        }
    };
    let (mut outcomes, mut missing_tables, mut summary) =
        (Vec::new(), BTreeSet::new(), RunSummary::default());
    let handle_result = |id, mut result: RequestResult, reads: TableReads| {
        missing_tables.extend(reads.list_missing(file.extract.as_ref()));
        let lacks_rows = !missing_tables.is_empty();
        if let Ok(compared) = &mut result {
            if lacks_rows {
                let verdict = &mut compared.comparison.verdict;
                verdict.kind = VerdictKind::Inconclusive(InconclusiveReason::State);
                verdict.differences.clear();
            }
            compared.add_to_summary(&mut summary);
        }
        let is_verifiable = !file.unverifiable_requests.contains(&id);
        let result = result.map(|compared| compared.comparison);
        outcomes.push(RequestOutcome { id, result, is_verifiable, lacks_rows });
    };
    let (host, text_filter) = (Arc::new(host), Some(file.tokens.clone().into_filter()));
    let pass = Pass { host, run: run.clone(), generation: generation.as_ref(), text_filter };
    let unowned_summary = pass.execute(&file.traffic, handle_result).await?;
    summary.merge(&unowned_summary);
    let run = Run { policy: file.origin.policy.clone(), ..run };
    Ok(TestResults { run, outcomes, summary, missing_tables })
}

/// Returns a host that has `key`, knows no node, and keeps all its files in `directory`.
fn open_local_host(
    (config, config_path): (&Config, &Path),
    key: &Key,
    directory: &Path,
) -> Result<Host, TestFileError> {
    let mut local_config = config.clone();
    local_config.log_nodes.clear();
    local_config.controllers.clear();
    local_config.cluster.credentials_directory = None;
    local_config.cluster.data_directory = directory.into();
    local_config.masking.key_file = directory.join("placeholder.key");
    std::fs::create_dir_all(directory)
        .map_err(|source| ReplayError::Directory { path: directory.into(), source })?;
    key.save(&local_config.masking.key_file).map_err(ReplayError::from)?;
    let transport = Transport::new(Role::Admin, None).expect("it reads no credentials");
    let buffer_bytes = WorkerConfig::default().buffer_bytes;
    let mut host =
        Host::open(&local_config, config_path, &transport, directory.into(), buffer_bytes)?;
    host.sandbox_spec
        .hidden_paths
        .extend(SandboxSpec::from_config(config, config_path).hidden_paths);
    Ok(host)
}

impl TestFile {
    /// Returns a finished run of `spec` that has the file's policy under `key`.
    fn create_run(&self, mut spec: RunSpec, key: &Key) -> Result<Run, ReplayError> {
        let (origin, mut policy) = (&self.origin, self.origin.policy.clone());
        policy.fingerprint = Masker::new(key, &Policy::parse_stored(&policy.text)?).fingerprint();
        for (name, cluster) in &mut spec.egress.kafka_clusters {
            for (topic, &count) in origin.kafka_topics.get(name).into_iter().flatten() {
                cluster.topics.entry(topic.clone()).or_insert(count);
            }
        }
        Ok(Run {
            id: origin.run,
            spec,
            policy,
            start: origin.start,
            end: Some(self.traffic.find_end()),
            is_live: false,
            accepted_rules: Vec::new(),
            acceptances: origin.acceptances.clone(),
            withdrawn_routes: origin.withdrawn_routes.clone(),
            state: RunState::Finished,
            partitions: Vec::new(),
        })
    }
}

impl Traffic {
    /// Returns when production answered the last request.
    pub(super) fn find_end(&self) -> Timestamp {
        self.iter_requests().map(|it| it.capture.header.timestamp).max().unwrap_or_default()
    }
}
