//! Sends openraft's requests to one peer.

use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    self, AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{AnyError, RaftNetworkFactory, RaftNetworkV2};
use shadowtee_rpc::{Client, PendingCall};
use tokio::time::Instant;

use crate::Member;
use crate::protocol::{
    AppendOutcome, AppendRequest, AppendResponse, ChunkRequest, EntryHeaders, InstallRequest,
    TakeOverRequest, VoteRequest,
};
use crate::replica::Replica;
use crate::snapshot_transfer::{CHUNK_BYTES, split_snapshot};
use crate::store::Checkpoint;
use crate::types::{RaftVote, Types};

/// The append requests in flight to one follower. Entries that arrive while the window is full
/// share the next request.
const APPEND_WINDOW: usize = 8;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const INSTALL_TIMEOUT: Duration = Duration::from_secs(60);
/// While a peer sends keepalives, a request gets additional time for its payloads at this rate. Sending
/// it again would never succeed on a slow link.
const MIN_BYTES_PER_SECOND: f64 = (16 << 10) as f64;

fn get_transfer_time(payloads: &[Bytes]) -> Duration {
    let byte_count: usize = payloads.iter().map(Bytes::len).sum();
    Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}

pub(crate) struct PeerFactory(pub Weak<Replica>);

impl PeerFactory {
    fn create_peer(&self, node_id: u64, member: &Member, is_bulk: bool) -> Peer {
        let client = self.0.upgrade().map(|replica| {
            let (transport, address) = (&replica.transport, replica.resolve_member(member).address);
            match is_bulk {
                true => transport.create_client(transport.role(), &address),
                false => transport.get_client(transport.role(), &address),
            }
        });
        Peer { replica: self.0.clone(), node_id, client }
    }
}

impl RaftNetworkFactory<Types> for PeerFactory {
    type Network = Peer;

    async fn new_client(&mut self, node_id: u64, member: &Member) -> Peer {
        self.create_peer(node_id, member, true)
    }

    async fn new_heartbeat_client(&mut self, node_id: u64, member: &Member) -> Peer {
        self.create_peer(node_id, member, false)
    }
}

pub(crate) struct Peer {
    replica: Weak<Replica>,
    node_id: u64,
    client: Option<Client>,
}

fn to_unreachable(reason: impl ToString) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(reason.to_string()))
}

type PeerResult<T> = Result<T, Unreachable<Types>>;

impl Peer {
    fn get_endpoints(&self) -> PeerResult<(Arc<Replica>, &Client)> {
        let replica = self.replica.upgrade().inspect(|it| it.store.disk.abort_if_restored());
        replica.zip(self.client.as_ref()).ok_or_else(|| to_unreachable("stopped"))
    }

    /// Returns the client of the shared connection, which is usually open already.
    fn get_control_endpoints(&self) -> PeerResult<(Arc<Replica>, Client)> {
        let (replica, client) = self.get_endpoints()?;
        let client = replica.transport.get_client(replica.transport.role(), client.address());
        Ok((replica, client))
    }

    /// Returns the call and its deadline.
    async fn start_append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> PeerResult<(PendingCall<AppendResponse>, Instant)> {
        let (replica, client) = self.get_endpoints()?;
        let (entries, payloads) =
            EntryHeaders::split_entries(request.entries.into_iter().map(Into::into));
        let deadline = Instant::now() + CALL_TIMEOUT + get_transfer_time(&payloads);
        let body = AppendRequest {
            vote: request.vote.into(),
            previous_id: request.prev_log_id.map(Into::into),
            committed_id: request.leader_commit.map(Into::into),
            entries,
        };
        let request = replica.build_group_request(self.node_id, body, payloads);
        let call = client.start_call(replica.methods.append, &request, CALL_TIMEOUT).await;
        Ok((call.map_err(to_unreachable)?, deadline))
    }

    async fn finish_append(
        &self,
        call: PeerResult<(PendingCall<AppendResponse>, Instant)>,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let (call, deadline) = call?;
        let response = call.receive_response_until(deadline).await;
        let response = response.map_err(to_unreachable)?;
        self.get_endpoints()?.0.follower_conditions.lock().insert(self.node_id, response.condition);
        match response.outcome {
            AppendOutcome::Durable(id) => Ok(Ok(id.map(Into::into))),
            AppendOutcome::Conflict { id, hint } => {
                let hint =
                    hint.map(|ids| ConflictHint::new(ids.into_iter().map(Into::into).collect()));
                Ok(Err(AppendError::Conflict { log_id: id.into(), hint }))
            }
            AppendOutcome::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote.into()))),
            AppendOutcome::Busy => {
                Err(to_unreachable("the follower's disk is full or behind").into())
            }
        }
    }

    async fn request_vote(
        &self,
        request: raft::VoteRequest<Types>,
        is_pre_vote: bool,
    ) -> Result<raft::VoteResponse<Types>, RPCError<Types>> {
        let (replica, client) = self.get_control_endpoints()?;
        if is_pre_vote && Instant::now() < *replica.election_pause_end.lock() {
            return Err(to_unreachable("the previous election is still being saved").into());
        }
        let body = VoteRequest {
            is_pre_vote,
            vote: request.vote.into(),
            last_id: request.last_log_id.map(Into::into),
            transferred_from: request.leadership_transfer_from.map(Into::into),
        };
        let request = replica.build_group_request(self.node_id, body, Vec::new());
        let response = client
            .call(replica.methods.vote, &request, CALL_TIMEOUT)
            .await
            .map_err(to_unreachable)?;
        Ok(raft::VoteResponse {
            vote: response.vote.into(),
            vote_granted: response.is_granted,
            last_log_id: response.last_id.map(Into::into),
        })
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Checkpoint;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.finish_append(self.start_append(request).await).await
    }

    fn stream_append<'s, Requests>(
        &'s mut self,
        requests: Requests,
        _option: RPCOption,
    ) -> BoxFuture<
        's,
        Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>,
    >
    where
        Requests: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let peer = &*self;
        // After the first request, an empty one only announces a commit.
        let may_defer_commits =
            peer.replica.upgrade().is_some_and(|it| !it.options.commit_interval.is_zero());
        let mut is_first = true;
        let responses = requests
            .filter(move |request| {
                std::future::ready(
                    std::mem::take(&mut is_first)
                        || !may_defer_commits
                        || !request.entries.is_empty(),
                )
            })
            .then(move |request| peer.start_append(request))
            .map(move |call| peer.finish_append(call))
            .buffered(APPEND_WINDOW);
        Box::pin(std::future::ready(Ok(responses.boxed())))
    }

    async fn vote(
        &mut self,
        request: raft::VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<raft::VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, false).await
    }

    async fn pre_vote(
        &mut self,
        request: raft::VoteRequest<Types>,
        _option: RPCOption,
    ) -> Result<raft::VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request, true).await
    }

    async fn full_snapshot(
        &mut self,
        vote: RaftVote,
        snapshot: SnapshotOf<Types, Checkpoint>,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let (replica, client) = self.get_endpoints()?;
        let Checkpoint { outline, state } = snapshot.snapshot;
        let (vote, last_id) = (vote.into(), outline.last_id);
        let timeout =
            INSTALL_TIMEOUT + get_transfer_time(&[state.slice(..state.len().min(CHUNK_BYTES))]);
        let (chunks, payloads) = split_snapshot(state);
        let transfer = async {
            for (index, chunk) in chunks.into_iter().enumerate() {
                let body = ChunkRequest { vote, last_id, offset: index * CHUNK_BYTES };
                let request = replica.build_request(self.node_id, body, vec![chunk]);
                client.call(replica.methods.add_chunk, &request, timeout).await?;
            }
            let request = replica.build_group_request(
                self.node_id,
                InstallRequest { vote, outline },
                payloads,
            );
            client.call(replica.methods.install, &request, timeout).await
        };
        tokio::select! {
            biased;
            closed = cancellation => Err(closed.into()),
            result = transfer => {
                let vote = result.map_err(to_unreachable)?;
                Ok(SnapshotResponse::new(vote.into()))
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let (replica, client) = self.get_control_endpoints()?;
        let body = TakeOverRequest {
            vote: (*request.from_leader()).into(),
            successor_id: *request.to_node_id(),
            last_id: request.last_log_id().copied().map(Into::into),
        };
        let request = replica.build_request(self.node_id, body, Vec::new());
        client
            .call(replica.methods.take_over, &request, CALL_TIMEOUT)
            .await
            .map_err(to_unreachable)?;
        Ok(Ok(()))
    }
}
