//! Replays one session on this machine, for debugging. Nothing is committed.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{CaptureId, DropReason, SLOT_COUNT, SessionHash, SessionId, Slot};
use shadowtee_cluster::{Generation, Run};
use shadowtee_config::{Config, WorkerConfig};
use shadowtee_diff::{Measuring, Reexecution, SessionState};
use shadowtee_log::TimeRange;
use shadowtee_rpc::Transport;
use shadowtee_verdict::{Comparison, Stage, VerdictKind};
use tokio::task::LocalSet;

use crate::context::RunContext;
use crate::exclusive::{Lane, SessionJob, SessionReplayer, SessionTarget, Subject};
use crate::generations::{filter_generations, select_generation};
use crate::history::MAX_LATENCY;
use crate::intake::RecordedRequest;
use crate::patches::Patches;
use crate::run_log::RunLog;
use crate::{Host, ReplayError};

/// The result of one request.
pub type RequestResult = Result<Comparison, (CaptureId, DropReason)>;

/// Names a session.
pub enum SessionSelector {
    /// The identifier in verdicts and reports.
    Id(SessionId),
    /// The unmasked value of the cookie, header or claim that is the session key.
    Key(String),
}

/// What [`replay_session`] replays.
pub struct SessionReplay {
    /// Gives the time range, the services and the rules.
    pub run: Run,
    /// The catalog of snapshots.
    pub generations: Vec<Generation>,
    /// The session.
    pub session: SessionSelector,
    /// Receives the overlays, and the services' output in `logs`.
    pub directory: PathBuf,
}

/// Replays every request of a session in the run's time range, alone in new sandboxes. Each
/// comparison has its evidence. The result is empty if the range has no request of the session.
pub async fn replay_session(
    config: &Config,
    config_path: &Path,
    transport: &Transport,
    replay: SessionReplay,
) -> Result<Vec<RequestResult>, ReplayError> {
    let SessionReplay { run, generations, session, directory } = replay;
    let buffer_bytes = WorkerConfig::default().buffer_bytes;
    let host = Arc::new(Host::open(config, config_path, transport, directory, buffer_bytes)?);
    let log = RunLog { client: host.log.clone(), call_window: run.spec.replay.call_window };
    let closed =
        log.client.get_cluster_time().await? - config.storage.closing_lag - log.call_window;
    let range = TimeRange { after: run.start, through: run.end.unwrap_or(closed) };
    let catalog = filter_generations(&run, &generations)?;
    let context = RunContext::create(host, run, "debug", true)?;
    let session = match session {
        SessionSelector::Id(id) => id,
        SessionSelector::Key(key) => {
            context.derive_session_id(SessionHash::from_key(key.as_bytes()))
        }
    };
    let tasks = LocalSet::new();
    let replay = async {
        let requests = fetch_requests(&log, session, range).await?;
        load_shared_recordings(&context, &log, &requests).await?;
        compare_requests(&context, &log, &catalog, requests).await
    };
    tasks.run_until(context.supervise(replay)).await
}

/// Returns the job that gives each of a session's `requests` a verdict.
pub(crate) fn build_job(
    context: &RunContext,
    generation: Option<&Generation>,
    requests: &[RecordedRequest],
) -> SessionJob {
    let to_target = |request: &RecordedRequest| SessionTarget {
        has_lane_result: false,
        may_need_own_rows: false,
        min_wait: Duration::ZERO,
        were_sides_equal: false,
        is_ordered_by_end: false,
        request: request.clone(),
        discontinuity: None,
        first_wait: Duration::ZERO,
        measuring: Measuring::IfDue,
    };
    SessionJob::new(context, generation.cloned(), requests.iter().map(to_target).collect())
}

/// Returns the session's requests in `range`.
pub(crate) async fn fetch_requests(
    log: &RunLog,
    session: SessionId,
    range: TimeRange,
) -> Result<Vec<RecordedRequest>, ReplayError> {
    // The identifier does not reveal the slot.
    let keys: Vec<_> =
        (0..SLOT_COUNT).map(|index| (Slot::from_hash(index.into()), session)).collect();
    let records = log.fetch_session_captures(&keys, range).await?.records;
    let mut requests: Vec<_> =
        records.into_iter().filter_map(RecordedRequest::from_record).collect();
    let Some(first) = requests.first().cloned() else { return Ok(requests) };
    log.fetch_calls(&mut requests, first.timestamp() - MAX_LATENCY).await?;
    Ok(requests)
}

pub(crate) async fn load_shared_recordings(
    context: &RunContext,
    log: &RunLog,
    requests: &[RecordedRequest],
) -> Result<(), ReplayError> {
    let Some(first) = requests.first() else { return Ok(()) };
    let slot = first.record.header.slot;
    context.has_correlated_calls.set(requests.iter().any(|request| !request.calls.is_empty()));
    let mut read_through = first.timestamp() - log.call_window;
    context.remove_shared_recordings(read_through);
    log.load_context_free_recordings(context, slot, read_through).await?;
    let mut records = Vec::new();
    for request in requests {
        let after = read_through.max(request.timestamp() - log.call_window);
        read_through = request.timestamp() + log.call_window;
        records.extend(
            log.fetch_shared_calls(slot, TimeRange { after, through: read_through }).await?,
        );
    }
    records.iter().for_each(|record| context.add_shared_recording(record));
    Ok(())
}

/// Executes `requests` in a session replay and in a lane. The lane's result counts if it is conclusive,
/// unless the replay reproduces production and shows a mismatch.
async fn compare_requests(
    context: &Rc<RunContext>,
    log: &RunLog,
    catalog: &[Generation],
    requests: Vec<RecordedRequest>,
) -> Result<Vec<RequestResult>, ReplayError> {
    let Some(start) = requests.first().map(RecordedRequest::timestamp) else {
        return Ok(Vec::new());
    };
    let generation = select_generation(catalog.iter(), start);
    let mut job = build_job(context, generation, &requests);
    let mut lane = match generation {
        Some(generation) => {
            Some(Lane::start(context, generation, start).await?).filter(Lane::has_change_log)
        }
        None => None,
    };
    let mut replayer = SessionReplayer::new(context.clone(), log.clone());
    while !job.is_finished() {
        replayer.make_pass(&mut job, || {}).await?;
    }
    let (comparator, mut patches, mut causes) =
        (&context.comparator, Patches::default(), SessionState::default());
    let mut comparisons = Vec::new();
    for (request, result) in requests.iter().zip(job.into_results()) {
        let mut result = result.ok().map(|result| (result, Stage::Session));
        if let Some((lane, subject)) =
            lane.as_mut().zip(Subject::load(context, log, request).await?)
            && let Some(found) = lane.execute(&subject, &patches).await?
        {
            patches.extend(found.patches.unwrap_or_default(), found.committed_at);
            let is_decisive = |(result, _): &(Reexecution, Stage)| {
                result.is_reproduced() && result.get_verdict(comparator) == VerdictKind::Mismatch
            };
            let is_conclusive =
                !matches!(found.reexecution.get_verdict(comparator), VerdictKind::Inconclusive(_));
            if result.as_ref().is_none_or(|result| is_conclusive && !is_decisive(result)) {
                result = Some((found.reexecution, Stage::PointInTime));
            }
        }
        let comparison = result
            .map(|(result, stage)| Comparison { stage, ..result.finish(comparator, &mut causes) });
        comparisons.push(comparison.ok_or((request.record.header.id, DropReason::Unreplayable)));
    }
    Ok(comparisons)
}
