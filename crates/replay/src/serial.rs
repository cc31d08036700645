//! Replays a few sessions in new sandboxes, one request at a time, so that no row is ambiguous.

use std::rc::Rc;
use std::time::Duration;

use foldhash::HashMap;
use shadowtee_capture::{CaptureId, DropReason};
use shadowtee_cluster::Generation;
use shadowtee_log::TimeRange;
use shadowtee_verdict::Comparison;

use crate::ReplayError;
use crate::context::RunContext;
use crate::environment::{Execution, Settlement};
use crate::generations::{Generations, select_generation};
use crate::intake::RecordedRequest;
use crate::run_log::RunLog;
use crate::session_table::{Continuation, SessionTable};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The result of one request.
pub type RequestResult = Result<Comparison, (CaptureId, DropReason)>;

/// Replays `requests`, which are in timestamp order. Returns the results of those that `is_compared`
/// selects. The others only rebuild their sessions' state.
pub(crate) async fn replay_serially(
    context: &Rc<RunContext>,
    log: &RunLog,
    catalog: &[Generation],
    requests: &[RecordedRequest],
    is_compared: impl Fn(&RecordedRequest) -> bool,
) -> Result<Vec<RequestResult>, ReplayError> {
    load_shared_recordings(context, log, requests).await?;
    let generations = Generations::new(context.clone());
    let mut sessions = SessionTable::new((&context.run.spec.replay).into());
    let mut results = Vec::new();
    let mut snapshot_timestamps = HashMap::default();
    context.watch_for_stalls();
    for (index, request) in requests.iter().enumerate() {
        let (id, timestamp) = (request.session, request.timestamp());
        let session = match sessions.continue_session(id, timestamp) {
            Continuation::SameSession(session) | Continuation::Rollover(Some(session)) => session,
            Continuation::Rollover(None) | Continuation::NewSession => {
                let generation = select_generation(catalog.iter(), timestamp);
                let created = generations.create_session(generation, timestamp, false);
                let session = Rc::new(created.0);
                snapshot_timestamps.insert(id, created.1);
                sessions.insert(id, timestamp, timestamp, session.clone());
                session
            }
        };
        // A task of any request in the last `call_window` can race with a compared one.
        let is_paced = (requests[index..].iter())
            .take_while(|later| later.timestamp() <= timestamp + log.call_window)
            .any(|later| later.session == id && is_compared(later));
        let is_compared = is_compared(request);
        if !is_compared && timestamp <= snapshot_timestamps[&id] {
            continue;
        }
        let sequence = is_compared.then_some(results.len() as u64);
        let environment = generations.get_environment(&session).await;
        context.replay_position.set(timestamp);
        let result = match context.decode_request(request) {
            Ok(production) => {
                let mut execution = Execution::new(request, production, session.clone(), sequence);
                execution.is_paced = is_paced;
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

async fn load_shared_recordings(
    context: &RunContext,
    log: &RunLog,
    requests: &[RecordedRequest],
) -> Result<(), ReplayError> {
    let Some(first) = requests.first() else { return Ok(()) };
    let slot = first.record.header.slot;
    context.has_correlated_calls.set(requests.iter().any(|request| !request.calls.is_empty()));
    let mut read_through = first.timestamp() - log.call_window;
    for record in log.fetch_context_free_calls(slot, read_through).await? {
        context.add_shared_recording(&record);
    }
    for request in requests {
        let after = read_through.max(request.timestamp() - log.call_window);
        read_through = request.timestamp() + log.call_window;
        for record in
            log.fetch_shared_calls(slot, TimeRange { after, through: read_through }).await?
        {
            context.add_shared_recording(&record);
        }
    }
    Ok(())
}
