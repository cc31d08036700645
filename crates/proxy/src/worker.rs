//! One thread's event loop.

use std::cell::Cell;
use std::fmt::Display;
use std::io;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use http::Method;
use shadowtee_capture::Scheme;
use shadowtee_tee::{Direction, ExchangeCopy, RequestHead};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::LocalSet;
use tokio::time::{MissedTickBehavior, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::message::Request;
use crate::route::{Origin, rewrite_request};
use crate::server::{Mode, Settings};
use crate::socket::Socket;
use crate::tls::accept_tls;
use crate::upstream::Pool;
use crate::{http1, http2};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Closing an idle connection races with its next request. During a drain, a connection gets this
/// long to send one, whose response then announces the close.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
const LOG_INTERVAL: Duration = Duration::from_secs(1);
const QUEUE_LENGTH: usize = 1024;

pub(crate) type Accepted = (std::net::TcpStream, IpAddr);

pub(crate) struct Worker {
    pub settings: Arc<Settings>,
    pub pool: Pool,
    pub drain: CancellationToken,
    /// The state of `drain`, without its lock.
    pub is_draining: Cell<bool>,
    last_logged_at: Cell<Option<Instant>>,
    client_count: Cell<u64>,
}

/// A client's connection.
pub(crate) struct Client {
    pub worker: Rc<Worker>,
    /// Unique within `worker`.
    pub id: u64,
    pub address: IpAddr,
    pub scheme: Scheme,
    /// The target of the `CONNECT` that this connection runs inside.
    pub tunnel_origin: Option<Origin>,
}

/// Starts a thread that serves the connections sent to it. It drains when the sender is dropped.
pub(crate) fn spawn_worker(
    settings: Arc<Settings>,
) -> io::Result<(mpsc::Sender<Accepted>, JoinHandle<()>)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
    let run = move || {
        let worker = Rc::new(Worker {
            pool: Pool::new(settings.clone()),
            settings,
            drain: CancellationToken::new(),
            is_draining: Cell::new(false),
            last_logged_at: Cell::new(None),
            client_count: Cell::new(0),
        });
        let tasks = LocalSet::new();
        // Spawned, because the future given to `block_on` is polled after every batch of tasks.
        let _ = tasks.block_on(&runtime, tasks.spawn_local(worker.run(receiver)));
        drop(tasks);
        runtime.shutdown_background();
    };
    Ok((sender, std::thread::Builder::new().name("proxy".into()).spawn(run)?))
}

impl Worker {
    async fn run(self: Rc<Self>, mut receiver: mpsc::Receiver<Accepted>) {
        let connections = TaskTracker::new();
        let mut eviction = tokio::time::interval(EVICTION_INTERVAL);
        eviction.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                accepted = receiver.recv() => {
                    let Some(accepted) = accepted else { break };
                    connections.spawn_local(self.clone().serve_client(accepted));
                }
                _ = eviction.tick() => self.pool.evict_idle(),
            }
        }
        self.is_draining.set(true);
        self.drain.cancel();
        connections.close();
        if timeout(self.settings.config.drain_timeout, connections.wait()).await.is_err() {
            let connection_count = connections.len();
            tracing::warn!(connection_count, "drain_timeout expired; closing connections in use");
        }
    }

    async fn serve_client(self: Rc<Self>, (stream, address): Accepted) -> io::Result<()> {
        let stream = TcpStream::from_std(stream)?;
        let (scheme, (socket, is_http2)) = match &self.settings.tls.acceptor {
            Some(acceptor) => (Scheme::Https, Box::pin(accept_tls(acceptor, stream)).await?),
            None => (Scheme::Http, (Socket::new(stream), false)),
        };
        let id = self.client_count.replace(self.client_count.get() + 1);
        let client = Client { worker: self, id, address, scheme, tunnel_origin: None };
        client.serve_connection(socket, is_http2).await;
        Ok(())
    }

    /// Completes when a connection that has been idle since the call should be closed.
    pub async fn wait_for_idle_close(&self) {
        if timeout(self.settings.config.idle_timeout, self.drain.cancelled()).await.is_ok() {
            sleep(DRAIN_IDLE_TIMEOUT).await;
        }
    }

    /// Logs at most once a second. It logs nothing of the request, which is unmasked.
    pub fn log_upstream_error(&self, origin: &Origin, error: &dyn Display) {
        if self.last_logged_at.get().is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            self.last_logged_at.set(Some(Instant::now()));
            let host = match self.settings.mode {
                Mode::ForwardRecorder(_) => origin.redact_host(),
                _ => origin.host.clone(),
            };
            let error = error.to_string().replace(&origin.host, &host);
            tracing::warn!(origin = %format_args!("{host}:{}", origin.port), %error, "an exchange failed");
        }
    }
}

impl Client {
    /// Unless ALPN has set `is_http2`, the connection's first bytes select the HTTP version.
    pub async fn serve_connection(self, socket: Socket, is_http2: bool) {
        if is_http2 {
            Box::pin(http2::serve_connection(Rc::new(self), socket)).await;
        } else {
            http1::serve_connection(Rc::new(self), socket).await;
        }
    }

    /// Starts to copy `request`, and turns it into the one that the upstream gets. A user's request
    /// is saved as the service receives it, and a call as the service sent it.
    pub fn start_copy_and_rewrite(&self, request: &mut Request) -> ExchangeCopy {
        let settings = &self.worker.settings;
        let mut copy = match &settings.tee {
            Some(tee) if settings.is_gateway() => {
                let upgrade = request.upgrade.as_deref().map(|value| (&b"upgrade"[..], value));
                let head = self.build_head(request, upgrade);
                tee.start_copy_without_head(Direction::Inbound, &head)
            }
            Some(tee) => tee.start_copy(Direction::Outbound, self.build_head(request, None)),
            None => ExchangeCopy::default(),
        };
        rewrite_request(self, &copy, request);
        if settings.is_gateway() {
            copy.set_request_head(self.build_head(request, None));
        }
        copy
    }

    /// `extra_field` follows the end-to-end fields of `request`.
    fn build_head<'a>(
        &self,
        request: &'a Request,
        extra_field: Option<(&'a [u8], &'a [u8])>,
    ) -> RequestHead<'a, impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone> {
        let is_proxied = matches!(self.worker.settings.mode, Mode::ForwardRecorder(_))
            && self.tunnel_origin.is_none();
        RequestHead {
            method: request.method.as_str().as_bytes(),
            scheme: request.scheme.filter(|_| is_proxied).unwrap_or(self.scheme),
            authority: &request.authority,
            target: &request.target,
            headers: request.fields.iter().chain(extra_field),
            is_upgrade: request.upgrade.is_some() || request.method == Method::CONNECT,
        }
    }
}
