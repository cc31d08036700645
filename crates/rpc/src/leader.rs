//! Calls to whichever node leads a replicated group.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::client::get_deadline;
use crate::{CallError, Client, Message, Method, Role, Status, Transport};

const DEFAULT_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);

/// The pause after every node, or this many, have been tried, as happens during an election. The
/// rate of attempts must not grow with the number of nodes.
const RETRY_DELAY: Duration = Duration::from_millis(40);
const MAX_CONSECUTIVE_ATTEMPT_COUNT: usize = 3;

/// A client that finds and remembers the leader of one group. Clones share what they learn.
#[derive(Clone)]
pub struct LeaderClient {
    transport: Transport,
    server_role: Role,
    attempt_timeout: Duration,
    should_extend_attempts: bool,
    targets: Arc<Mutex<Targets>>,
}

struct Targets {
    /// Grows when a redirect names a node that was added after this client was created.
    clients: Vec<Client>,
    leader_index: usize,
    /// Advances independently of redirects, so that stale ones cannot hide a node from the search.
    search_index: usize,
}

impl LeaderClient {
    /// Creates a client for the `server_role` nodes at `addresses` (`HOST:PORT`). It uses the
    /// shared connections of `transport`.
    pub fn new(
        transport: &Transport,
        server_role: Role,
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Self {
        let clients = addresses
            .into_iter()
            .map(|address| transport.get_client(server_role, address.as_ref()))
            .collect();
        Self {
            transport: transport.clone(),
            server_role,
            attempt_timeout: DEFAULT_ATTEMPT_TIMEOUT,
            should_extend_attempts: false,
            targets: Arc::new(Mutex::new(Targets { clients, leader_index: 0, search_index: 0 })),
        }
    }

    /// Returns a clone that tries the next node when one has not answered within
    /// `attempt_timeout` (default 2 s). A long poll needs more than its own duration.
    pub fn with_attempt_timeout(&self, attempt_timeout: Duration) -> Self {
        Self { attempt_timeout, should_extend_attempts: false, ..self.clone() }
    }

    /// Returns a clone that tries the next node only when one has sent nothing at all, not even a
    /// keepalive, for `silence_timeout` (more than 500 ms). Use it for bulk writes: resending them to a
    /// leader that is merely slow keeps it slow.
    pub fn with_silence_timeout(&self, silence_timeout: Duration) -> Self {
        Self { attempt_timeout: silence_timeout, should_extend_attempts: true, ..self.clone() }
    }

    /// Returns the client of the presumed leader, or `None` if there are no addresses.
    pub fn get_leader(&self) -> Option<Client> {
        let targets = self.targets.lock();
        targets.clients.get(targets.leader_index).cloned()
    }

    /// Updates the presumed leader after a call to `client` failed with `error`. Only callers that
    /// use [`LeaderClient::get_leader`] and their own retry loop need this.
    pub fn report_failure(&self, client: &Client, error: &CallError) {
        let mut targets = self.targets.lock();
        let Targets { clients, leader_index, search_index } = &mut *targets;
        let is_presumed_leader = |leader: &Client| leader.address() == client.address();
        if !error.is_transient() || !clients.get(*leader_index).is_some_and(is_presumed_leader) {
            return;
        }
        *leader_index = match error {
            CallError::Status(Status::NotLeader { leader_address: Some(address) })
                if address != client.address() =>
            {
                clients.iter().position(|known| known.address() == address).unwrap_or_else(|| {
                    clients.push(self.transport.get_client(self.server_role, address));
                    clients.len() - 1
                })
            }
            _ => {
                let step = if (*search_index + 1) % clients.len() == *leader_index { 2 } else { 1 };
                *search_index = (*search_index + step) % clients.len();
                *search_index
            }
        };
    }

    /// Sends `request` to the presumed leader only. After a failure, the next call tries another node.
    pub async fn call_once<Request: Message, Response: Message>(
        &self,
        method: Method<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        let deadline = get_deadline(timeout);
        let client = self.get_leader().ok_or_else(|| CallError::Unreachable {
            address: format!("any {} node", self.server_role),
            reason: "the configuration lists none".into(),
        })?;
        // A search that began before the election's end must not wait for the old leader again.
        if self.should_extend_attempts && client.is_silent(self.attempt_timeout) {
            let reason = format!("it has sent nothing for {:.1?}", self.attempt_timeout);
            let error = CallError::Unreachable { address: client.address().into(), reason };
            self.report_failure(&client, &error);
            return Err(error);
        }
        let result = match client
            .start_call(method, request, self.attempt_timeout.min(timeout))
            .await
        {
            Ok(call) if self.should_extend_attempts => call.receive_response_until(deadline).await,
            Ok(call) => call.receive_response().await,
            Err(error) => Err(error),
        };
        result.inspect_err(|error| self.report_failure(&client, error))
    }

    /// Calls `method` on the leader, following redirects and retrying for at most `timeout`.
    ///
    /// After an attempt with an unknown outcome, only an [idempotent](Method::idempotent) method is
    /// retried. If the call times out, [`CallError::may_have_executed`] covers all its attempts.
    pub async fn call<Request: Message, Response: Message>(
        &self,
        method: Method<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        let deadline = get_deadline(timeout);
        let get_remaining_time = || deadline.saturating_duration_since(Instant::now());
        let mut unknown_outcome = None;
        let mut attempt_count = 0;
        loop {
            let error = match self.call_once(method, request, get_remaining_time()).await {
                Ok(response) => return Ok(response),
                Err(error) if self.get_leader().is_none() => return Err(error),
                Err(error) => error,
            };
            let is_unknown = error.may_have_executed();
            if !error.is_transient() || (is_unknown && !method.descriptor.is_idempotent) {
                return Err(error);
            }
            if get_remaining_time() <= RETRY_DELAY {
                return Err(unknown_outcome.unwrap_or(error));
            }
            if is_unknown {
                unknown_outcome = Some(error);
            }
            attempt_count += 1;
            let node_count = self.targets.lock().clients.len();
            if attempt_count % node_count.min(MAX_CONSECUTIVE_ATTEMPT_COUNT) == 0 {
                sleep(RETRY_DELAY).await;
            }
        }
    }
}
