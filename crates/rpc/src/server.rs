//! Accepts connections and dispatches their requests.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt};
use tokio::io::AsyncRead;
use tokio::sync::Semaphore;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::frame::{Body, Header, KIND_KEEPALIVE, KIND_RESPONSE, KIND_STATUS, read_body};
use crate::handshake::{HANDSHAKE_TIMEOUT, Identity};
use crate::method::Descriptor;
use crate::outbox::Outbox;
use crate::{Acceptor, MAX_MESSAGE_BYTES, Message, Method, Role, Schedule, Status, Stream};

/// A server sends a frame this often, so that a client can tell a slow handler from a dead peer.
pub(crate) const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);

/// The request bytes in progress for one connection, and for all connections of one role. Roles
/// have separate limits so that agents' appends cannot starve the Raft traffic that they wait for.
const MAX_CONNECTION_BYTES: usize = MAX_MESSAGE_BYTES;
const MAX_ROLE_BYTES: usize = 4 * MAX_MESSAGE_BYTES;

/// What a request counts as at least, which bounds the number of running handlers.
const MIN_REQUEST_BYTES: usize = 4096;

/// A peer that stalls inside a frame is disconnected, which releases its reservation.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Who sent a request.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The caller's role, which the method allows.
    pub role: Role,
    /// The remote address of the connection.
    pub address: SocketAddr,
}

type ResponseFuture = BoxFuture<'static, Result<Body, Status>>;
type Handler = Box<dyn Fn(Bytes, Caller) -> Result<ResponseFuture, Status> + Send + Sync>;

/// The methods of all services on one listener.
#[derive(Default)]
pub struct Router {
    routes: HashMap<u32, (Descriptor, Handler)>,
}

impl Router {
    /// Creates a router without methods.
    pub fn new() -> Self {
        Self::default()
    }

    /// Serves `method` with `handler`.
    ///
    /// `handler` is called on the connection's task, in the order in which the client started the
    /// calls, and must not block. Work that needs that order belongs before its `async` block. The
    /// returned futures run concurrently and to completion, even if the caller has gone.
    ///
    /// # Panics
    /// If the router already has a method with the same name hash.
    pub fn add<Request: Message, Response: Message, F>(
        &mut self,
        method: Method<Request, Response>,
        handler: impl Fn(Request, Caller) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        F: Future<Output = Result<Response, Status>> + Send + 'static,
    {
        let name = method.name();
        let handler: Handler = Box::new(move |bytes, caller| {
            let request = Request::decode(bytes)
                .map_err(|error| Status::Rejected(format!("invalid {name} request: {error}")))?;
            let future = std::panic::AssertUnwindSafe(handler(request, caller)).catch_unwind();
            Ok(Box::pin(future.map(move |result| {
                let response = result.unwrap_or_else(|_| {
                    Err(Status::OutcomeUnknown(format!("the handler of {name} panicked")))
                })?;
                Body::encode(&response).map_err(|reason| {
                    Status::OutcomeUnknown(format!("cannot encode the {name} response: {reason}"))
                })
            })))
        });
        if let Some((other, _)) =
            self.routes.insert(method.descriptor.id, (method.descriptor, handler))
        {
            panic!("the methods {name} and {} have the same ID", other.name);
        }
        self
    }

    /// Like [`Router::add`], and passes `handler` a clone of `state`.
    pub fn add_with_state<State, Request: Message, Response: Message, F>(
        &mut self,
        method: Method<Request, Response>,
        state: &State,
        handler: impl Fn(State, Request) -> F + Send + Sync + 'static,
    ) -> &mut Self
    where
        State: Clone + Send + Sync + 'static,
        F: Future<Output = Result<Response, Status>> + Send + 'static,
    {
        let state = state.clone();
        self.add(method, move |request, _| handler(state.clone(), request))
    }

    fn dispatch(&self, id: u32, bytes: Bytes, caller: Caller) -> Result<ResponseFuture, Status> {
        let (descriptor, handler) = self.routes.get(&id).ok_or_else(|| {
            Status::Rejected(format!(
                "unknown method ID {id:#010x}; all nodes must run the same release"
            ))
        })?;
        if !descriptor.allows(caller.role) {
            let message = format!("the role {} may not call {}", caller.role, descriptor.name);
            return Err(Status::PermissionDenied(message));
        }
        handler(bytes, caller)
    }
}

/// A bound socket that does not serve yet.
pub struct Listener {
    pub(crate) identity: Identity,
    pub(crate) acceptor: Box<dyn Acceptor>,
    pub(crate) local_address: SocketAddr,
}

impl Listener {
    /// The bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Serves `router` in the background until the returned [`Server`] is dropped.
    pub fn serve(self, router: Router) -> Server {
        let Self { identity, acceptor, local_address } = self;
        let role_budgets = Role::ALL.map(|_| Arc::new(Semaphore::new(MAX_ROLE_BYTES)));
        let service =
            Arc::new(Service { identity, router, role_budgets, schedule: Schedule::start() });
        Server { local_address, task: tokio::spawn(service.accept_connections(acceptor)) }
    }
}

/// A running server. Dropping it closes the listener and all connections.
#[must_use = "dropping a Server stops it"]
pub struct Server {
    local_address: SocketAddr,
    task: JoinHandle<()>,
}

impl Server {
    /// The bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Stops the server and waits until its address can be bound again.
    pub async fn shutdown(mut self) {
        self.task.abort();
        let _ = (&mut self.task).await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Service {
    identity: Identity,
    router: Router,
    role_budgets: [Arc<Semaphore>; Role::ALL.len()],
    schedule: Schedule,
}

impl Service {
    async fn accept_connections(self: Arc<Self>, acceptor: Box<dyn Acceptor>) {
        let mut connections = JoinSet::new();
        loop {
            match acceptor.accept().await {
                Ok((stream, address)) => {
                    connections.spawn(self.clone().serve_connection(stream, address));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: Box<dyn Stream>, address: SocketAddr) {
        let (stream, role) = match timeout(HANDSHAKE_TIMEOUT, self.identity.accept(stream)).await {
            Ok(Ok(accepted)) => accepted,
            Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                return tracing::warn!(%address, %error, "refused a connection");
            }
            _ => return tracing::debug!(%address, "a handshake did not complete"),
        };
        let (reader, writer) = tokio::io::split(stream);
        let outbox = CloseOnDrop(Arc::new(Outbox::new()));
        let send_keepalives = async {
            while outbox.0.push_frame(KIND_KEEPALIVE, 0, Body::default()).await.is_ok() {
                self.schedule.create_timer(KEEPALIVE_INTERVAL).await;
            }
        };
        let error = tokio::select! {
            biased;
            Err(error) = self.read_requests(reader, Caller { role, address }, &outbox.0) => error,
            () = send_keepalives => return,
            error = outbox.0.write_frames(writer) => error,
        };
        tracing::debug!(%address, %error, "a connection closed");
    }

    async fn read_requests(
        &self,
        mut reader: impl AsyncRead + Unpin,
        caller: Caller,
        outbox: &Arc<Outbox>,
    ) -> io::Result<()> {
        let connection_budget = Arc::new(Semaphore::new(MAX_CONNECTION_BYTES));
        let role_budget = &self.role_budgets[caller.role as usize];
        loop {
            let Header { length, tag, call_id } = Header::read_from(&mut reader).await?;
            let cost = length.max(MIN_REQUEST_BYTES) as u32;
            let permits = (
                connection_budget.clone().acquire_many_owned(cost).await,
                role_budget.clone().acquire_many_owned(cost).await,
            );
            let bytes = timeout(BODY_TIMEOUT, read_body(&mut reader, length, || {})).await??;
            let dispatched = self.router.dispatch(tag, bytes, caller);
            let outbox = outbox.clone();
            tokio::spawn(async move {
                let (kind, body) = match async { dispatched?.await }.await {
                    Ok(body) => (KIND_RESPONSE, body),
                    Err(status) => (KIND_STATUS, Body::encode(&status).unwrap_or_default()),
                };
                let _ = outbox.push_frame(kind, call_id, body).await;
                drop(permits);
            });
        }
    }
}

/// Releases the handlers that wait to queue a response when the connection ends.
struct CloseOnDrop(Arc<Outbox>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}
