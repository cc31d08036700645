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
use crate::environment::{Execution, Settlement};
use crate::generations::{Generations, filter_generations, select_generation};
use crate::history::{MAX_LATENCY, fetch_histories};
use crate::intake::RecordedRequest;
use crate::run_log::RunLog;
use crate::session_table::{Continuation, SessionTable};
use crate::{Host, ReplayError};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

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

/// The result of one request of the session.
pub type RequestResult = Result<Comparison, (CaptureId, DropReason)>;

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
    let context = RunContext::create(host, run, "session", true)?;
    let session = match session {
        SessionSelector::Id(id) => id,
        SessionSelector::Key(key) => {
            context.derive_session_id(SessionHash::from_key(key.as_bytes()))
        }
    };
    let tasks = LocalSet::new();
    let replay = async {
        let requests = fetch_requests(&context, &log, session, range).await?;
        execute_requests(&context, &catalog, requests).await
    };
    tasks.run_until(context.supervise(replay)).await
}

/// Returns the session's requests in `range`, preceded by those that only rebuild its state.
async fn fetch_requests(
    context: &RunContext,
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
    let limits = (&context.run.spec.replay).into();
    let mut histories = fetch_histories(log, limits, &[&first], range.after).await?;
    requests.splice(..0, histories.remove(&session).unwrap_or_default().requests);

    context.has_correlated_calls.set(requests.iter().any(|request| !request.calls.is_empty()));
    let slot = first.record.header.slot;
    let mut read_through = requests[0].timestamp() - log.call_window;
    for record in log.fetch_context_free_calls(slot, read_through).await? {
        context.add_shared_recording(&record);
    }
    for request in &requests {
        let after = read_through.max(request.timestamp() - log.call_window);
        read_through = request.timestamp() + log.call_window;
        for record in
            log.fetch_shared_calls(slot, TimeRange { after, through: read_through }).await?
        {
            context.add_shared_recording(&record);
        }
    }
    Ok(requests)
}

async fn execute_requests(
    context: &Rc<RunContext>,
    catalog: &[Generation],
    requests: Vec<RecordedRequest>,
) -> Result<Vec<RequestResult>, ReplayError> {
    let generations = Generations::new(context.clone());
    let mut sessions = SessionTable::new((&context.run.spec.replay).into());
    let mut results = Vec::new();
    let mut snapshot_timestamp = Timestamp(0);
    context.watch_for_stalls();
    for request in &requests {
        let (id, timestamp) = (request.session, request.timestamp());
        let session = match sessions.continue_session(id, timestamp) {
            Continuation::SameSession(session) | Continuation::Rollover(Some(session)) => session,
            Continuation::Rollover(None) | Continuation::NewSession => {
                let generation = select_generation(catalog, timestamp);
                let created = generations.create_session(generation, timestamp, false);
                let session = Rc::new(created.0);
                snapshot_timestamp = created.1;
                sessions.insert(id, timestamp, timestamp, session.clone());
                session
            }
        };
        let is_compared = timestamp > context.run.start;
        if !is_compared && timestamp <= snapshot_timestamp {
            continue;
        }
        let sequence = is_compared.then_some(results.len() as u64);
        let environment = generations.get_environment(&session).await;
        context.replay_position.set(timestamp);
        let result = match context.decode_request(request) {
            Ok(production) => {
                let execution = Execution::new(request, production, session.clone(), sequence);
                environment.execute(execution).await?
            }
            Err(_) => Err(DropReason::Unreplayable),
        };
        session.has_gap.update(|has_gap| has_gap || result.is_err());
        if is_compared {
            results.push((request.record.header.id, result.err().map(Settlement::Dropped)));
        }
    }
    while results.iter().any(|result| result.1.is_none()) {
        tokio::time::sleep(POLL_INTERVAL).await;
        for environment in generations.get_ready_environments() {
            environment.run_maintenance();
            for (sequence, settlement) in environment.finalize_requests().await? {
                results[sequence as usize].1 = Some(settlement);
            }
        }
    }
    let to_result = |(id, settlement)| match settlement? {
        Settlement::Compared(request) => Some(Ok(request.comparison)),
        Settlement::Dropped(reason) => Some(Err((id, reason))),
    };
    Ok(results.into_iter().filter_map(to_result).collect())
}
