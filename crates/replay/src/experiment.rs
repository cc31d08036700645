//! Replays a few saved sessions again and again on this machine, each time with other inputs or
//! rules, and with production's version on both sides. Nothing is committed.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use shadowtee_capture::{Capture, CaptureId, CaptureKind, Record, SessionId, Timestamp};
use shadowtee_cluster::{Generation, Run};
use shadowtee_config::{CompareRule, Config, OverlayBackend, WorkerConfig};
use shadowtee_log::LogClient;
use shadowtee_rpc::Transport;
use shadowtee_verdict::Comparison;
use tokio::task::LocalSet;

use crate::context::RunContext;
use crate::debug::{compare_sessions, fetch_sessions, load_shared_recordings};
use crate::engine::Engine;
use crate::intake::RecordedRequest;
use crate::run_log::RunLog;
use crate::test_file::LocalInputs;
use crate::{Host, ReplayError};

/// How an experiment's inputs differ from the saved ones.
#[derive(Default)]
pub struct InputChanges {
    /// Executed in a copy of the snapshot's first database, before any migration.
    pub sql: String,
    /// Applied to each decoded request and recorded call.
    #[allow(clippy::type_complexity)]
    pub rewrite_capture: Option<Box<dyn Fn(&mut Capture)>>,
}

/// Where the experiments write.
pub struct ExperimentPaths {
    /// On a tmpfs, for the overlays and the services' output.
    pub overlay_directory: PathBuf,
    /// For the services' unpacked images, which have none of production's values.
    pub image_directory: PathBuf,
}

/// The sessions that the experiments replay.
pub struct ExperimentRunner<'a> {
    node: (&'a Config, &'a Path, &'a Transport),
    paths: ExperimentPaths,
    context_count: Cell<usize>,
    log: RunLog,
    run: Run,
    generation: Option<Generation>,
    sessions: Vec<Vec<RecordedRequest>>,
    /// The calls without a parent, unless they are read from the log.
    shared_calls: Option<Vec<Record>>,
}

impl<'a> ExperimentRunner<'a> {
    /// Fetches each of `sessions` through its timestamp. Those that are on another generation than
    /// the earliest, or that retention has purged, are left out.
    pub async fn load(
        node @ (config, _, transport): (&'a Config, &'a Path, &'a Transport),
        mut run: Run,
        generations: &[Generation],
        sessions: &[(SessionId, Timestamp)],
        paths: ExperimentPaths,
    ) -> Result<Self, ReplayError> {
        run.spec.candidate = run.spec.control.clone().ok_or(ReplayError::NoControl(run.id))?;
        let client = LogClient::new(transport, config);
        let log = RunLog { client, call_window: run.spec.replay.call_window };
        let (generation, sessions) = fetch_sessions(&log, &run, generations, sessions).await?;
        let context_count = Cell::new(0);
        Ok(Self { node, paths, context_count, log, run, generation, sessions, shared_calls: None })
    }

    /// Takes requests and calls from `records`, which no log has, and which are in the order of their timestamps.
    pub fn from_records(
        node @ (config, _, transport): (&'a Config, &'a Path, &'a Transport),
        run: Run,
        generation: Option<Generation>,
        records: Vec<Record>,
        paths: ExperimentPaths,
    ) -> Self {
        let (mut requests, mut shared_calls) = (Vec::new(), Vec::new());
        let mut calls = HashMap::<_, Vec<_>>::new();
        for record in records {
            match record.header.kind {
                CaptureKind::Inbound { session, .. } => {
                    requests.extend(RecordedRequest::from_record(record).map(|it| (session, it)))
                }
                CaptureKind::Call { parent } => calls.entry(parent).or_default().push(record),
                _ => shared_calls.push(record),
            }
        }
        let mut sessions = BTreeMap::<_, Vec<_>>::new();
        for (session, request) in requests {
            let calls = calls.remove(&request.record.header.id).unwrap_or_default();
            sessions.entry(session).or_default().push(RecordedRequest { calls, ..request });
        }
        let sessions = sessions.into_values().collect();
        let client = LogClient::new(transport, config);
        let log = RunLog { client, call_window: run.spec.replay.call_window };
        let (context_count, shared_calls) = (Cell::new(0), Some(shared_calls));
        Self { node, paths, context_count, log, run, generation, sessions, shared_calls }
    }

    /// Creates a context that shares no database image with another.
    fn create_context(&self, run: Run) -> Result<Rc<RunContext>, ReplayError> {
        let (config, config_path, transport) = self.node;
        self.context_count.update(|count| count + 1);
        let name = self.context_count.get().to_string();
        let directory = self.paths.overlay_directory.join(&name);
        let buffer_bytes = WorkerConfig::default().buffer_bytes;
        let mut host = Host::open(config, config_path, transport, directory, buffer_bytes)?;
        host.sandbox_spec.image_directory = Some(self.paths.image_directory.join(name));
        let is_local = self.shared_calls.is_some();
        let inputs = is_local.then(|| Rc::new(LocalInputs::from_sessions(self.sessions.clone())));
        RunContext::create_with_inputs(host.into(), run, "experiment", true, inputs)
    }

    /// Decodes every request of the sessions, and every call of those.
    pub fn list_captures(&self) -> Result<Vec<Capture>, ReplayError> {
        let (mut decoder, requests) =
            (self.log.client.create_decoder()?, self.sessions.iter().flatten());
        let records = requests.flat_map(|request| request.calls.iter().chain([&request.record]));
        Ok(records.filter_map(|record| decoder.decode(record).ok()).collect())
    }

    /// Replays the requests that `is_selected` accepts, after their sessions' earlier ones, with `changes`
    /// and further `rules`. Returns the comparisons of those that got a verdict.
    ///
    /// The change log is not used, since its rows would bring back the values that `changes` replaces.
    pub async fn run_experiment(
        &self,
        is_selected: impl Fn(CaptureId) -> bool,
        changes: InputChanges,
        rules: Vec<CompareRule>,
    ) -> Result<Vec<Comparison>, ReplayError> {
        let mut run = self.run.clone();
        run.spec.replay.executor_count = 1;
        run.spec.compare.rules.extend(rules);
        if let Some(database) = &mut run.spec.database {
            // A tmpfs has no reflinks.
            let named = database.named_databases.values_mut().map(|it| &mut it.overlay_backend);
            for backend in named.chain([&mut database.overlay_backend]) {
                backend.take_if(|it| *it == OverlayBackend::Reflink);
            }
        }
        let context = self.create_context(run)?;
        context.input_changes.replace(changes);
        let is_target = |request: &RecordedRequest| is_selected(request.record.header.id);
        let sessions = self.sessions.iter().filter_map(|requests| {
            Some(requests[..=requests.iter().rposition(is_target)?].to_vec())
        });
        let sessions = Vec::from_iter(sessions);
        let mut requests = sessions.concat();
        requests.sort_by_key(RecordedRequest::timestamp);
        let Some(first) = requests.first() else { return Ok(Vec::new()) };
        let (generation, cursor) =
            (self.generation.as_ref(), first.timestamp() - Duration::from_nanos(1));
        let replay = async {
            match &self.shared_calls {
                Some(calls) => {
                    context
                        .has_correlated_calls
                        .set(requests.iter().any(|it| !it.calls.is_empty()));
                    calls.iter().for_each(|record| context.add_shared_recording(record));
                }
                None => load_shared_recordings(&context, &self.log, &requests).await?,
            }
            let engine = Engine::start_on_snapshot(context.clone(), generation, cursor);
            compare_sessions(&context, &Box::pin(engine).await?, generation, &sessions).await
        };
        let results = LocalSet::new().run_until(context.supervise(replay)).await?;
        let comparisons = results.into_iter().flatten();
        Ok(comparisons.filter(|it| is_selected(it.verdict.capture_id)).collect())
    }
}
