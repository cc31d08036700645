//! Starts the proxy, distributes connections to its threads, and drains them.

use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use shadowtee_config::{ForwardProxyConfig, ProxyConfig};
use shadowtee_tee::Tee;
use socket2::SockRef;
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

use crate::error::StartError;
use crate::listener::{Listeners, Predecessor, wait_for_successor};
use crate::route::BaseUrl;
use crate::tls::Tls;
use crate::worker::{Accepted, spawn_worker};

const MAX_DEFAULT_THREAD_COUNT: usize = 8;
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// How long a successor lets its predecessor serve while its own tee gets a lease.
const TEE_READY_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_FINAL_ACCEPT_COUNT: usize = 4096;

/// What the proxy is for.
#[derive(Clone, Debug)]
pub enum Mode {
    /// Forwards users' requests to the production service, with their `Host`.
    Gateway {
        /// The production service.
        upstream: BaseUrl,
        /// Adds `X-Forwarded-For` and `X-Forwarded-Proto`.
        add_forwarded_headers: bool,
    },
    /// Forwards the service's calls to one provider, with the provider's `Host`.
    Recorder(BaseUrl),
    /// Forwards the service's calls to the hosts that they name.
    ForwardRecorder(ForwardProxyConfig),
}

/// How to start a [`Proxy`].
pub struct ProxyOptions {
    /// The address on which clients connect.
    pub listen: SocketAddr,
    /// Takes the listener from a running proxy on `listen`, which then drains.
    pub replace: bool,
    /// What the proxy is for.
    pub mode: Mode,
    /// Threads, TLS and timeouts.
    pub config: ProxyConfig,
    /// Without a tee, nothing is copied.
    pub tee: Option<Tee>,
}

/// What every thread reads.
pub(crate) struct Settings {
    pub mode: Mode,
    pub config: ProxyConfig,
    pub tee: Option<Tee>,
    pub tls: Tls,
}

impl Settings {
    pub fn is_gateway(&self) -> bool {
        matches!(self.mode, Mode::Gateway { .. })
    }
}

/// A proxy that is listening, and whose threads are running.
pub struct Proxy {
    listeners: Listeners,
    tee: Option<Tee>,
    queues: Vec<mpsc::Sender<Accepted>>,
    threads: Vec<JoinHandle<()>>,
    connection_notifier: Arc<Notify>,
}

impl Proxy {
    /// Loads certificates, opens the listener and starts the threads.
    pub fn bind(options: ProxyOptions) -> Result<Self, StartError> {
        let ProxyOptions { listen: address, replace, mode, config, tee } = options;
        let tls = Tls::load(&config, &mode)?;
        let listeners = Listeners::open(address, replace)
            .map_err(|source| StartError::Listen { address, source })?;
        // A socket from systemd need not have the configured address.
        let address =
            listeners.tcp.local_addr().map_err(|source| StartError::Listen { address, source })?;
        if matches!(&mode, Mode::ForwardRecorder(forward) if forward.allowed_hosts.is_empty())
            && !address.ip().is_loopback()
        {
            return Err(StartError::OpenRelay(address));
        }
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        let thread_count = (config.thread_count)
            .map_or(core_count.min(MAX_DEFAULT_THREAD_COUNT), |count| count.get().into());
        if let (Some(tee), Mode::Recorder(_) | Mode::ForwardRecorder(_)) = (&tee, &mode) {
            tee.declare_outbound_only();
        }
        let settings = Arc::new(Settings { mode, config, tee: tee.clone(), tls });
        let workers: io::Result<_> =
            (0..thread_count).map(|_| spawn_worker(settings.clone())).collect();
        let (queues, threads) = workers.map_err(StartError::Thread)?;
        Ok(Self { listeners, tee, queues, threads, connection_notifier: Arc::default() })
    }

    /// The address on which the proxy listens.
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.listeners.tcp.local_addr()
    }

    /// Returns a future that completes once [`Proxy::serve`] has accepted a connection.
    pub fn wait_for_connection(&self) -> impl Future<Output = ()> + use<> {
        self.connection_notifier.clone().notified_owned()
    }

    /// Serves until `shutdown` completes or a successor takes over, then drains.
    pub async fn serve(self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        let Self { listeners, tee, queues, threads, connection_notifier } = self;
        let mut shutdown = pin!(shutdown);
        if let Some(predecessor) = listeners.predecessor {
            let mut predecessor = Predecessor::new(predecessor)?;
            let wait_for_tee = async {
                while tee.as_ref().is_some_and(|tee| !tee.is_ready()) {
                    sleep(RETRY_INTERVAL).await;
                }
            };
            // The event loop reads a signal that arrived during the start only when it next runs.
            sleep(RETRY_INTERVAL).await;
            tokio::select! {
                biased;
                () = &mut shutdown => {
                    tracing::info!("stopped before the handover; the running proxy keeps serving");
                    drop(queues);
                    return join_threads(threads).await;
                }
                () = predecessor.wait_for_exit() => {}
                _ = timeout(TEE_READY_TIMEOUT, wait_for_tee) => {}
            }
            predecessor.dismiss().await;
        }
        let handover = listeners.handover.map(UnixListener::from_std).transpose()?;
        let listener = TcpListener::from_std(listeners.tcp)?;
        let successor = async {
            match &handover {
                Some(handover) => wait_for_successor(handover, listener.as_fd()).await,
                None => pending().await,
            }
        };
        let acceptor = Acceptor { listener: &listener, queues, connection_notifier };
        tokio::select! {
            result = acceptor.run() => result?,
            () = successor => tracing::info!("a successor took over; draining"),
            () = shutdown => {
                tracing::info!("draining");
                acceptor.accept_queued().await;
            }
        }
        drop(acceptor);
        drop((listener, handover));
        join_threads(threads).await
    }
}

async fn join_threads(threads: Vec<JoinHandle<()>>) -> io::Result<()> {
    let join = || threads.into_iter().try_for_each(JoinHandle::join);
    let result = tokio::task::spawn_blocking(join).await?;
    result.map_err(|_| io::Error::other("a proxy thread panicked"))
}

/// Hands connections to the threads in turn, which balances a few busy ones better than a hash.
struct Acceptor<'a> {
    listener: &'a TcpListener,
    queues: Vec<mpsc::Sender<Accepted>>,
    connection_notifier: Arc<Notify>,
}

impl Acceptor<'_> {
    /// Cancel-safe: it reserves room in a queue before it accepts a connection.
    async fn run(&self) -> io::Result<()> {
        let mut was_failing = false;
        for queue in self.queues.iter().cycle() {
            let permit =
                queue.reserve().await.map_err(|_| io::Error::other("a proxy thread stopped"))?;
            let result = self.listener.accept().await;
            let result =
                result.and_then(|(stream, address)| Ok((stream.into_std()?, address.ip())));
            let is_repeat = std::mem::replace(&mut was_failing, result.is_err());
            match result {
                Ok(accepted) => {
                    permit.send(accepted);
                    self.connection_notifier.notify_one();
                }
                Err(_) if is_repeat => sleep(RETRY_INTERVAL).await,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
        }
        Ok(())
    }

    /// Accepts the connections that the kernel has completed, which closing would reset.
    async fn accept_queued(&self) {
        for queue in self.queues.iter().cycle().take(MAX_FINAL_ACCEPT_COUNT) {
            // The event loop may not have seen them yet, so this bypasses it.
            let Ok((socket, address)) = SockRef::from(self.listener).accept() else { return };
            if let (Ok(()), Some(address)) = (socket.set_nonblocking(true), address.as_socket()) {
                let _ = queue.send((socket.into(), address.ip())).await;
            }
        }
    }
}
