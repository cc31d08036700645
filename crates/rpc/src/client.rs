//! Calls to one server over one lazily opened connection.

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncRead;
use tokio::sync::{oneshot, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::frame::{Body, Header, KIND_KEEPALIVE, KIND_RESPONSE, read_body};
use crate::handshake::{HANDSHAKE_TIMEOUT, Identity};
use crate::outbox::Outbox;
use crate::server::KEEPALIVE_INTERVAL;
use crate::{CallError, Message, Method, Network, Role, Status, Stream};

/// After a failed connection attempt, calls fail at once for this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(50);

/// A connection on which nothing arrived for this many keepalive intervals is closed. Without
/// this, TCP's retransmission backoff would prolong a partition long after it has healed.
const MAX_SILENT_INTERVAL_COUNT: u32 = 8;

/// A client of one server. Clones share the connection, which is reopened on demand.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    dialer: Arc<Dialer>,
    connection: Mutex<Option<(Arc<Connection>, AbortHandle)>>,
}

struct Dialer {
    identity: Identity,
    network: Arc<dyn Network>,
    server_role: Role,
    address: String,
}

impl Client {
    pub(crate) fn new(
        identity: Identity,
        network: Arc<dyn Network>,
        server_role: Role,
        address: &str,
    ) -> Self {
        let dialer = Arc::new(Dialer { identity, network, server_role, address: address.into() });
        Self(Arc::new(ClientState { dialer, connection: Mutex::default() }))
    }

    /// The server's `HOST:PORT`.
    pub fn address(&self) -> &str {
        &self.0.dialer.address
    }

    /// Sends `request` once and waits for the response. `timeout` covers connecting, queueing and
    /// the server's work. Any number of calls may be in flight.
    pub async fn call<Request: Message, Response: Message>(
        &self,
        method: Method<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<Response, CallError> {
        self.start_call(method, request, timeout).await?.receive_response().await
    }

    /// Queues `request` and returns without waiting for the response. The server dispatches calls
    /// in the order in which they were started, unless the connection fails between them.
    pub async fn start_call<Request: Message, Response: Message>(
        &self,
        method: Method<Request, Response>,
        request: &Request,
        timeout: Duration,
    ) -> Result<PendingCall<Response>, CallError> {
        let body = Body::encode(request)
            .map_err(|reason| CallError::InvalidRequest { method: method.name(), reason })?;
        let deadline = get_deadline(timeout);
        let connection = self.get_connection();
        let call_id = connection.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        let call = PendingCall {
            client: self.clone(),
            connection: connection.clone(),
            call_id,
            receiver,
            method: method.name(),
            timeout,
            deadline,
            response_type: PhantomData,
        };
        let enqueue = async {
            connection.wait_until_open().await?;
            connection.waiters.lock().insert(call_id, sender);
            let result = connection.outbox.push_frame(method.descriptor.id, call_id, body).await;
            result.map_err(|_| connection.get_close_reason())
        };
        let reason = match timeout_at(deadline, enqueue).await {
            Ok(Ok(())) => return Ok(call),
            Ok(Err(reason)) => reason,
            Err(_) => format!("the request could not be sent within {timeout:.1?}"),
        };
        Err(CallError::Unreachable { address: self.address().into(), reason })
    }

    /// Whether the connection is open and the server has sent nothing for `timeout`.
    pub(crate) fn is_silent(&self, timeout: Duration) -> bool {
        self.0.connection.lock().as_ref().is_some_and(|(connection, _)| {
            matches!(*connection.phase.borrow(), Phase::Open)
                && connection.last_read_time.lock().elapsed() >= timeout
        })
    }

    fn get_connection(&self) -> Arc<Connection> {
        let mut current = self.0.connection.lock();
        match &*current {
            Some((connection, _)) if !connection.needs_replacement() => connection.clone(),
            _ => {
                let connection = Arc::new(Connection::new());
                let task = tokio::spawn(run_connection(connection.clone(), self.0.dialer.clone()));
                *current = Some((connection.clone(), task.abort_handle()));
                connection
            }
        }
    }
}

impl Drop for ClientState {
    fn drop(&mut self) {
        if let Some((_, task)) = self.connection.get_mut() {
            task.abort();
        }
    }
}

/// Returns the instant `timeout` from now, treating an overflowing `timeout` as a year.
pub(crate) fn get_deadline(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_hours(365 * 24))
}

/// A call whose request is queued. Dropping it discards the response but does not cancel the call.
pub struct PendingCall<Response> {
    client: Client,
    connection: Arc<Connection>,
    call_id: u64,
    receiver: oneshot::Receiver<(u32, Bytes)>,
    method: &'static str,
    timeout: Duration,
    deadline: Instant,
    response_type: PhantomData<fn() -> Response>,
}

impl<Response: Message> PendingCall<Response> {
    /// Waits for the response until the timeout given to [`Client::start_call`] expires.
    pub async fn receive_response(self) -> Result<Response, CallError> {
        let deadline = self.deadline;
        self.receive_response_until(deadline).await
    }

    /// Also waits past the call's timeout, until `final_deadline`, unless the server has sent nothing
    /// at all for that timeout.
    pub async fn receive_response_until(
        mut self,
        final_deadline: Instant,
    ) -> Result<Response, CallError> {
        let (method, timeout) = (self.method, self.timeout);
        let received = loop {
            let received = timeout_at(self.deadline, &mut self.receiver).await;
            if received.is_ok() || self.deadline >= final_deadline {
                break received;
            }
            let deadline = (*self.connection.last_read_time.lock() + timeout).min(final_deadline);
            if deadline <= self.deadline {
                break received;
            }
            self.deadline = deadline;
        };
        let decoded = match received {
            Ok(Ok((KIND_RESPONSE, bytes))) => Response::decode(bytes).map(Ok),
            Ok(Ok((_, bytes))) => Status::decode(bytes).map(|status| Err(status.into())),
            Ok(Err(_)) => {
                let reason = self.connection.get_close_reason();
                Ok(Err(CallError::ConnectionLost { address: self.client.address().into(), reason }))
            }
            Err(_) => Ok(Err(CallError::Timeout {
                address: self.client.address().into(),
                method,
                timeout,
            })),
        };
        decoded.map_err(|error| CallError::InvalidResponse { method, reason: error.to_string() })?
    }
}

impl<Response> Drop for PendingCall<Response> {
    fn drop(&mut self) {
        self.connection.waiters.lock().remove(&self.call_id);
    }
}

enum Phase {
    Connecting,
    Open,
    Closed { reason: String, reconnect_at: Instant },
}

struct Connection {
    phase: watch::Sender<Phase>,
    outbox: Outbox,
    waiters: Mutex<BTreeMap<u64, oneshot::Sender<(u32, Bytes)>>>,
    next_call_id: AtomicU64,
    silent_interval_count: AtomicU32,
    last_read_time: Mutex<Instant>,
}

impl Connection {
    fn new() -> Self {
        Self {
            phase: watch::Sender::new(Phase::Connecting),
            outbox: Outbox::new(),
            waiters: Mutex::default(),
            next_call_id: AtomicU64::new(1),
            silent_interval_count: AtomicU32::new(0),
            last_read_time: Mutex::new(Instant::now()),
        }
    }

    fn needs_replacement(&self) -> bool {
        matches!(*self.phase.borrow(), Phase::Closed { reconnect_at, .. } if reconnect_at <= Instant::now())
    }

    async fn wait_until_open(&self) -> Result<(), String> {
        if matches!(*self.phase.borrow(), Phase::Connecting) {
            let _ =
                self.phase.subscribe().wait_for(|phase| !matches!(phase, Phase::Connecting)).await;
        }
        match &*self.phase.borrow() {
            Phase::Closed { reason, .. } => Err(reason.clone()),
            _ => Ok(()),
        }
    }

    fn get_close_reason(&self) -> String {
        match &*self.phase.borrow() {
            Phase::Closed { reason, .. } => reason.clone(),
            _ => "the connection closed".into(),
        }
    }

    async fn read_responses(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
        let record_progress = || {
            self.silent_interval_count.store(0, Ordering::Relaxed);
            *self.last_read_time.lock() = Instant::now();
        };
        loop {
            let header = Header::read_from(&mut reader).await?;
            record_progress();
            let bytes = read_body(&mut reader, header.length, record_progress).await?;
            if header.tag != KIND_KEEPALIVE
                && let Some(waiter) = self.waiters.lock().remove(&header.call_id)
            {
                let _ = waiter.send((header.tag, bytes));
            }
        }
    }

    /// Counts intervals instead of comparing times, so that a pause of this process is not
    /// mistaken for the peer's silence.
    async fn wait_for_silence(&self) {
        while self.silent_interval_count.fetch_add(1, Ordering::Relaxed) < MAX_SILENT_INTERVAL_COUNT
        {
            sleep(KEEPALIVE_INTERVAL).await;
        }
    }
}

impl Dialer {
    async fn dial(&self) -> io::Result<Box<dyn Stream>> {
        let stream = self.network.connect(&self.address).await?;
        let mut stream = self.identity.connect(stream, self.server_role).await?;
        // The first keepalive shows that the server has accepted this client's certificate.
        Header::read_from(&mut stream).await?;
        Ok(stream)
    }
}

/// Fails the calls of a connection when its task ends, also if the task's runtime shuts down.
struct CloseOnDrop {
    connection: Arc<Connection>,
    reason: String,
    reconnect_delay: Duration,
}

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        let reason = std::mem::take(&mut self.reason);
        let reconnect_at = Instant::now() + self.reconnect_delay;
        self.connection.phase.send_replace(Phase::Closed { reason, reconnect_at });
        self.connection.outbox.close();
        self.connection.waiters.lock().clear();
    }
}

fn run_connection(connection: Arc<Connection>, dialer: Arc<Dialer>) -> impl Future<Output = ()> {
    let reason = "the runtime shut down".into();
    let guard = CloseOnDrop { connection, reason, reconnect_delay: RECONNECT_DELAY };
    async move {
        let mut guard = guard;
        let stream = match timeout(HANDSHAKE_TIMEOUT, dialer.dial()).await {
            Ok(Ok(stream)) => stream,
            Ok(Err(error)) => return guard.reason = error.to_string(),
            Err(_) => return guard.reason = format!("no handshake within {HANDSHAKE_TIMEOUT:?}"),
        };
        guard.reconnect_delay = Duration::ZERO;
        let connection = &guard.connection;
        *connection.last_read_time.lock() = Instant::now();
        connection.phase.send_replace(Phase::Open);
        let (reader, writer) = tokio::io::split(stream);
        guard.reason = tokio::select! {
            biased;
            Err(error) = connection.read_responses(reader) => error.to_string(),
            error = connection.outbox.write_frames(writer) => error.to_string(),
            () = connection.wait_for_silence() => "the peer stopped sending keepalives".into(),
        };
    }
}
