//! Replays one session on this machine, for debugging. Nothing is committed.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use shadowtee_capture::{SLOT_COUNT, SessionHash, SessionId, Slot};
use shadowtee_cluster::{Generation, Run};
use shadowtee_config::{Config, WorkerConfig};
use shadowtee_log::TimeRange;
use shadowtee_rpc::Transport;
use tokio::task::LocalSet;

use crate::context::RunContext;
use crate::generations::filter_generations;
use crate::history::{MAX_LATENCY, fetch_histories};
use crate::intake::RecordedRequest;
use crate::run_log::RunLog;
use crate::serial::{RequestResult, replay_serially};
use crate::{Host, ReplayError};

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
        let is_compared = |request: &RecordedRequest| request.timestamp() > range.after;
        replay_serially(&context, &log, &catalog, &requests, is_compared).await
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
    Ok(requests)
}
