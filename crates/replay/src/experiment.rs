//! Replays a few saved sessions again and again on this machine, each time with other inputs or
//! rules, and with production's version on both sides. Nothing is committed.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use shadowtee_capture::{Capture, CaptureId, SessionId, Timestamp};
use shadowtee_cluster::{Generation, Run};
use shadowtee_config::{CompareRule, Config, WorkerConfig};
use shadowtee_diff::SessionState;
use shadowtee_log::{LogClient, TimeRange};
use shadowtee_rpc::Transport;
use shadowtee_verdict::Comparison;
use tokio::task::LocalSet;

use crate::context::RunContext;
use crate::debug::{build_job, fetch_requests, load_shared_recordings};
use crate::exclusive::{SessionJob, SessionReplayer};
use crate::generations::{filter_generations, select_generation};
use crate::intake::RecordedRequest;
use crate::run_log::RunLog;
use crate::{Host, ReplayError};

/// How an experiment's inputs differ from the saved ones.
#[derive(Default)]
pub struct InputChanges {
    /// Executed in each new shadow database, before its service starts.
    pub sql: String,
    /// Applied to each decoded request and recorded call.
    #[allow(clippy::type_complexity)]
    pub rewrite_capture: Option<Box<dyn Fn(&mut Capture)>>,
}

/// The sessions that the experiments replay.
pub struct ExperimentRunner<'a> {
    node: (&'a Config, &'a Path, &'a Transport),
    directory: PathBuf,
    context_count: Cell<usize>,
    log: RunLog,
    run: Run,
    generation: Option<Generation>,
    sessions: Vec<Vec<RecordedRequest>>,
}

impl<'a> ExperimentRunner<'a> {
    /// Fetches each of `sessions` through its timestamp. Those that are on another generation than
    /// the earliest, or that retention has purged, are left out. `directory` receives the overlays.
    pub async fn load(
        node @ (config, _, transport): (&'a Config, &'a Path, &'a Transport),
        mut run: Run,
        generations: &[Generation],
        sessions: &[(SessionId, Timestamp)],
        directory: PathBuf,
    ) -> Result<Self, ReplayError> {
        run.spec.candidate = run.spec.control.clone().unwrap_or(run.spec.candidate);
        let client = LogClient::new(transport, config);
        let log = RunLog { client, call_window: run.spec.replay.call_window };
        let mut fetched = Vec::new();
        for &(session, through) in sessions {
            fetched.push(
                fetch_requests(&log, session, TimeRange { after: run.start, through }).await?,
            );
        }
        fetched.retain(|requests| !requests.is_empty());
        fetched.sort_by_key(|requests| requests[0].timestamp());
        let catalog = filter_generations(&run, generations)?;
        let find_generation = |requests: &Vec<RecordedRequest>| {
            select_generation(catalog.iter(), requests[0].timestamp()).cloned()
        };
        let generation = fetched.first().and_then(find_generation);
        fetched.retain(|requests| find_generation(requests) == generation);
        let context_count = Cell::new(0);
        Ok(Self { node, directory, context_count, log, run, generation, sessions: fetched })
    }

    /// Creates a context that shares no database image with another.
    fn create_context(&self, run: Run) -> Result<Rc<RunContext>, ReplayError> {
        let (config, config_path, transport) = self.node;
        self.context_count.update(|count| count + 1);
        let directory = self.directory.join(self.context_count.get().to_string());
        let buffer_bytes = WorkerConfig::default().buffer_bytes;
        let host = Host::open(config, config_path, transport, directory, buffer_bytes)?;
        RunContext::create(host.into(), run, "experiment", true)
    }

    /// Decodes every request of the sessions, and every call of those.
    pub fn list_captures(&self) -> Result<Vec<Capture>, ReplayError> {
        let (mut decoder, requests) =
            (self.log.client.create_decoder()?, self.sessions.iter().flatten());
        let records = requests.flat_map(|request| request.calls.iter().chain([&request.record]));
        Ok(records.filter_map(|record| decoder.decode(record).ok()).collect())
    }

    /// Replays the requests that `is_selected` accepts, after their sessions' earlier ones,
    /// with `changes` and further `rules`. Returns
    /// the comparisons of the requests that got a verdict in `max_pass_count` passes.
    pub async fn run_experiment(
        &self,
        is_selected: impl Fn(CaptureId) -> bool,
        changes: InputChanges,
        rules: Vec<CompareRule>,
        max_pass_count: usize,
    ) -> Result<Vec<Comparison>, ReplayError> {
        let mut run = self.run.clone();
        run.spec.compare.rules.extend(rules);
        let context = self.create_context(run)?;
        context.input_changes.replace(changes);
        let mut requests = self.sessions.concat();
        requests.sort_by_key(RecordedRequest::timestamp);
        let generation = self.generation.as_ref();
        let mut sessions = self.sessions.clone();
        sessions.iter_mut().for_each(|all| all.retain(|it| is_selected(it.record.header.id)));
        sessions.retain(|targets| !targets.is_empty());
        let mut jobs =
            Vec::from_iter(sessions.iter().map(|it| build_job(&context, generation, it)));
        let replay = async {
            load_shared_recordings(&context, &self.log, &requests).await?;
            let mut replayer = SessionReplayer::new(context.clone(), self.log.clone());
            // A session's second pass needs new sandboxes, which the others' then share.
            for _ in 0..max_pass_count {
                if jobs.iter().all(SessionJob::is_finished) {
                    break;
                }
                for job in jobs.iter_mut().filter(|job| !job.is_finished()) {
                    replayer.make_pass(job, || {}).await?;
                }
            }
            Ok(())
        };
        LocalSet::new().run_until(context.supervise(replay)).await?;
        let mut comparisons = Vec::new();
        for job in jobs {
            let (comparator, mut state) = (&context.comparator, SessionState::default());
            let reexecutions = job.into_results().flatten();
            comparisons.extend(reexecutions.map(|found| found.finish(comparator, &mut state)));
        }
        Ok(comparisons)
    }
}
