//! Answers the requests of peers. The rejoin protocol's gates are here.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use openraft::raft::{self, AppendEntriesRequest, AppendError, TransferLeaderRequest};
use shadowtee_rpc::{Status, WithPayloads};

use crate::ReplicaPhase;
use crate::applier::build_snapshot;
use crate::protocol::{
    AppendOutcome, AppendRequest, AppendResponse, EntryHeaders, FetchRequest, FetchResponse,
    FollowerCondition, InstallRequest, TakeOverRequest, VoteRequest, VoteResponse,
};
use crate::replica::Replica;
use crate::store::Checkpoint;
use crate::types::{Vote, get_end_index};

const MAX_FETCH_BYTES: usize = 8 << 20;

fn to_status(error: impl ToString) -> Status {
    Status::Unavailable(error.to_string())
}

/// Hands the request to Raft before returning, which preserves the order of a connection's appends.
pub(crate) fn handle_append(
    replica: Arc<Replica>,
    request: AppendRequest,
    payloads: Vec<Bytes>,
) -> BoxFuture<'static, Result<AppendResponse, Status>> {
    let mut response = async move {
        let outcome = append_entries(&replica, request, payloads).await?;
        let condition = FollowerCondition {
            is_disk_full: replica.store.is_disk_full(),
            may_campaign: replica.floor.lock().is_none()
                && replica.is_complete.load(Ordering::Relaxed)
                && !replica.is_short_of_space(),
            is_preferred_leader: replica.is_preferred_leader,
        };
        Ok(AppendResponse { outcome, condition })
    }
    .boxed();
    match tokio::task::unconstrained(&mut response).now_or_never() {
        Some(result) => ready(result).boxed(),
        None => response,
    }
}

async fn append_entries(
    replica: &Replica,
    request: AppendRequest,
    payloads: Vec<Bytes>,
) -> Result<AppendOutcome, Status> {
    let raft = replica.get_raft()?;
    replica.abort_if_group_is_duplicate(request.vote.node_id);
    let entries = request.entries.join_entries(get_end_index(request.previous_id), payloads)?;
    if let Some(id) = request.committed_id {
        replica.first_commit_end_index.get_or_init(|| id.index + 1);
    }
    let store = &replica.store;
    let is_installing = replica.is_installing_snapshot.load(Ordering::SeqCst);
    let has_space = replica.can_store_entries(&entries, get_end_index(request.committed_id));
    if !entries.is_empty()
        && (is_installing || !has_space || store.is_stalled() || store.has_backlog())
    {
        return Ok(AppendOutcome::Busy);
    }
    let request = AppendEntriesRequest {
        vote: request.vote.into(),
        prev_log_id: request.previous_id.map(Into::into),
        entries: entries.into_iter().map(Into::into).collect(),
        leader_commit: request.committed_id.map(Into::into),
    };
    Ok(match raft.append_entries(request).await.map_err(to_status)? {
        Ok(id) => AppendOutcome::Durable(id.map(Into::into)),
        Err(AppendError::HigherVote(vote)) => AppendOutcome::HigherVote(vote.into()),
        Err(AppendError::Conflict { log_id, hint }) => AppendOutcome::Conflict {
            id: log_id.into(),
            hint: hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()),
        },
    })
}

pub(crate) async fn handle_vote(
    replica: Arc<Replica>,
    request: VoteRequest,
) -> Result<VoteResponse, Status> {
    let raft = replica.get_raft()?;
    replica.abort_if_group_is_duplicate(request.vote.node_id);
    if replica.floor.lock().is_some_and(|floor| !floor.admits(request.last_id)) {
        return Err(to_status("the candidate lacks entries that this replica may have lost"));
    }
    let raft_request = raft::VoteRequest {
        vote: request.vote.into(),
        last_log_id: request.last_id.map(Into::into),
        leadership_transfer_from: request.transferred_from.map(Into::into),
    };
    let response = match request.is_pre_vote {
        true => raft.pre_vote(raft_request).await,
        false => raft.vote(raft_request).await,
    };
    let response = response.map_err(to_status)?;
    Ok(VoteResponse {
        vote: response.vote.into(),
        is_granted: response.vote_granted,
        last_id: response.last_log_id.map(Into::into),
    })
}

pub(crate) async fn handle_install(
    replica: Arc<Replica>,
    request: InstallRequest,
    payloads: Vec<Bytes>,
) -> Result<Vote, Status> {
    let raft = replica.get_raft()?;
    replica.abort_if_group_is_duplicate(request.vote.node_id);
    let state = replica.snapshot_buffer.take_snapshot(&request, &payloads)?;
    if replica.is_installing_snapshot.swap(true, Ordering::SeqCst) {
        return Err(to_status("another snapshot is being installed"));
    }
    let vote = request.vote.into();
    let result = async {
        // openraft assumes that the entries under a snapshot are deleted, but here they stay and
        // count as committed. So those that differ from the leader's are truncated first, by an
        // append that conflicts with them. The empty append before it waits for earlier ones.
        let probe = |prev_log_id| {
            let entries = Vec::new();
            raft.append_entries(AppendEntriesRequest {
                vote,
                prev_log_id,
                entries,
                leader_commit: None,
            })
        };
        let _ = probe(None).await.map_err(to_status)?;
        let conflict_id = replica.store.tail.lock().outline.find_conflict(&request.outline);
        if let Some(id) = conflict_id {
            let _ = probe(Some(id.into())).await.map_err(to_status)?;
        }
        let snapshot = build_snapshot(Checkpoint { outline: request.outline, state });
        raft.install_full_snapshot(vote, snapshot).await.map_err(to_status)
    }
    .await;
    replica.is_installing_snapshot.store(false, Ordering::SeqCst);
    Ok(result?.vote.into())
}

pub(crate) async fn handle_take_over(
    replica: Arc<Replica>,
    request: TakeOverRequest,
) -> Result<(), Status> {
    if replica.get_phase() != ReplicaPhase::Active {
        return Err(to_status("this replica has not caught up"));
    }
    let TakeOverRequest { vote, successor_id, last_id } = request;
    let request = TransferLeaderRequest::new(vote.into(), successor_id, last_id.map(Into::into));
    replica.get_raft()?.handle_transfer_leader(request).await.map_err(to_status)?.map_err(to_status)
}

pub(crate) async fn handle_fetch(
    replica: Arc<Replica>,
    request: FetchRequest,
) -> Result<WithPayloads<FetchResponse>, Status> {
    // Until then, the disk may hold another group.
    replica.get_raft()?;
    let range = request.range.start..request.range.end.min(replica.get_applied_end_index());
    // An empty response states that the entry is lost here, which the sender may accept for good.
    let is_in_log = range.start < replica.store.tail.lock().outline.end_index();
    if range.is_empty() && !request.range.is_empty() && is_in_log {
        return Err(to_status(format!("the entry at index {} is not applied yet", range.start)));
    }
    let entries = replica.store.read_entries(range, request.max_bytes.min(MAX_FETCH_BYTES)).await;
    let (entries, payloads) = EntryHeaders::split_entries(entries);
    let header = FetchResponse { first_index: replica.store.first_index(), entries };
    Ok(WithPayloads { header, payloads })
}
