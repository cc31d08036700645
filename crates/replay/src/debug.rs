//! Replays one session on this machine, for debugging. Nothing is committed.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{
    CaptureId, DropReason, SLOT_COUNT, SessionHash, SessionId, Slot, Timestamp,
};
use shadowtee_cluster::{Generation, Run};
use shadowtee_config::{Config, WorkerConfig};
use shadowtee_log::TimeRange;
use shadowtee_rpc::Transport;
use shadowtee_verdict::Comparison;
use tokio::task::LocalSet;

use crate::context::RunContext;
use crate::engine::Engine;
use crate::generations::{filter_generations, select_generation};
use crate::history::MAX_LATENCY;
use crate::intake::RecordedRequest;
use crate::rotation::add_rotated_requests;
use crate::run_log::RunLog;
use crate::session::Session;
use crate::subject::Subject;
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
    let SessionReplay { mut run, generations, session, directory } = replay;
    run.spec.replay.executor_count = 1;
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
        let Some(start) = requests.first().map(RecordedRequest::timestamp) else {
            return Ok(Vec::new());
        };
        let generation = select_generation(catalog.iter(), start);
        let engine = Engine::start(context.clone(), generation, start - Duration::from_nanos(1));
        compare_sessions(&context, &Box::pin(engine).await?, generation, &[requests]).await
    };
    tasks.run_until(context.supervise(replay)).await
}

/// Returns the session's requests in `range`.
async fn fetch_requests(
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
    add_rotated_requests(log, &mut requests, range).await?;
    let Some(first) = requests.first().cloned() else { return Ok(requests) };
    log.fetch_calls(&mut requests, first.timestamp() - MAX_LATENCY).await?;
    Ok(requests)
}

/// Fetches each of `sessions` through its timestamp. Returns the generation of the earliest, and those sessions
/// on it that have a request, in order.
pub(crate) async fn fetch_sessions(
    log: &RunLog,
    run: &Run,
    generations: &[Generation],
    sessions: &[(SessionId, Timestamp)],
) -> Result<(Option<Generation>, Vec<Vec<RecordedRequest>>), ReplayError> {
    let mut fetched = Vec::new();
    for &(session, through) in sessions {
        fetched.push(fetch_requests(log, session, TimeRange { after: run.start, through }).await?);
    }
    fetched.retain(|requests| !requests.is_empty());
    fetched.sort_by_key(|requests| requests[0].timestamp());
    let catalog = filter_generations(run, generations)?;
    let find_generation = |requests: &Vec<RecordedRequest>| {
        select_generation(catalog.iter(), requests[0].timestamp()).cloned()
    };
    let generation = fetched.first().and_then(find_generation);
    fetched.retain(|requests| find_generation(requests) == generation);
    Ok((generation, fetched))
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

/// Returns the results of [`execute_sessions`].
pub(crate) async fn compare_sessions(
    context: &RunContext,
    engine: &Engine,
    generation: Option<&Generation>,
    sessions: &[Vec<RecordedRequest>],
) -> Result<Vec<RequestResult>, ReplayError> {
    let mut results = Vec::new();
    let add_result = |id, result: crate::engine::RequestResult| {
        results.push(result.map(|compared| compared.comparison).map_err(|reason| (id, reason)));
    };
    execute_sessions(context, engine, generation, sessions, add_result).await?;
    Ok(results)
}

/// Executes the requests of `sessions` on `engine`, one at a time and in production's order. No session may
/// be empty.
pub(crate) async fn execute_sessions(
    context: &RunContext,
    engine: &Engine,
    generation: Option<&Generation>,
    sessions: &[Vec<RecordedRequest>],
    mut handle_result: impl FnMut(CaptureId, crate::engine::RequestResult),
) -> Result<(), ReplayError> {
    let lease = Rc::new(generation.map(|it| it.id));
    let snapshot_time = generation.map(|it| it.timestamp).unwrap_or_default();
    let mut requests = Vec::new();
    for own_requests in sessions {
        let session =
            Rc::new(Session::new(lease.clone(), own_requests[0].timestamp(), snapshot_time));
        requests.extend(own_requests.iter().map(|request| (request, session.clone())));
    }
    requests.sort_by_key(|(request, _)| request.timestamp());
    let log = &context.get_log();
    for (request, session) in requests {
        context.replay_position.set(request.timestamp());
        engine.run_maintenance(request.timestamp() - Duration::from_nanos(1), true);
        let result = match Subject::load(context, log, request).await? {
            Some(subject) => {
                Box::pin(engine.replay_request((&subject, &session), request.continuity, None))
                    .await?
            }
            None => Err(DropReason::Unreplayable),
        };
        handle_result(request.record.header.id, result);
    }
    Ok(())
}
