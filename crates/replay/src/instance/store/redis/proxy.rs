//! Forwards a service's connections to its Redis server, and can hold one client's message while others continue.
//! The server's own `CLIENT PAUSE` holds the writes of all clients.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shadowtee_sandbox::{IdleWatch, Sandbox};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

const BUFFER_BYTES: usize = 64 << 10;

/// Dropping it closes all connections. A message is what one read returns, usually a command or a pipeline.
pub(crate) struct Proxy {
    state: Arc<ProxyState>,
    _task: AbortOnDropHandle<()>,
    _watch: IdleWatch,
}

struct ProxyState {
    listener: TcpListener,
    /// The sockets that are being read.
    sources: Mutex<Vec<Weak<Source>>>,
    /// The connections and messages that have left a socket's queue, and have not reached their destination.
    busy_count: AtomicUsize,
    hold: Mutex<Hold>,
}

/// It is in the idle check while a task has this reference to it.
struct Source(Arc<TcpStream>);

#[derive(Default)]
enum Hold {
    #[default]
    Off,
    /// This many messages of clients pass before one is held.
    After(usize),
    /// The sender releases the held message.
    Active(oneshot::Sender<BusyGuard>),
}

/// Keeps the sandbox busy until it is dropped.
struct BusyGuard(Arc<ProxyState>);

impl Drop for BusyGuard {
    fn drop(&mut self) {
        self.0.busy_count.fetch_sub(1, SeqCst);
    }
}

impl Proxy {
    pub(super) fn start(sandbox: &Sandbox, listener: TcpListener, server: SocketAddr) -> Self {
        let (sources, busy_count, hold) = Default::default();
        let state = Arc::new(ProxyState { listener, sources, busy_count, hold });
        let task = tokio::spawn(state.clone().accept_connections(sandbox.clone(), server));
        let watched_state = state.clone();
        let _watch = sandbox.watch_backlog(move || watched_state.has_backlog());
        Self { state, _task: AbortOnDropHandle::new(task), _watch }
    }

    /// Holds the message that follows the clients' next `passed_count` ones.
    pub fn hold_message(&self, passed_count: usize) {
        *self.state.hold.lock() = Hold::After(passed_count);
    }

    pub fn is_holding(&self) -> bool {
        matches!(*self.state.hold.lock(), Hold::Active(_))
    }

    /// Releases the held message, and holds no further one.
    pub fn release_message(&self) {
        let hold = std::mem::take(&mut *self.state.hold.lock());
        if let Hold::Active(sender) = hold {
            _ = sender.send(self.state.mark_busy());
        }
    }
}

impl ProxyState {
    fn mark_busy(self: &Arc<Self>) -> BusyGuard {
        self.busy_count.fetch_add(1, SeqCst);
        BusyGuard(self.clone())
    }

    /// Checks in the direction in which data travels.
    fn has_backlog(&self) -> bool {
        let sources = Vec::from_iter(self.sources.lock().iter().filter_map(Weak::upgrade));
        let mut descriptors = vec![PollFd::new(&self.listener, PollFlags::IN)];
        descriptors.extend(sources.iter().map(|it| PollFd::new(&*it.0, PollFlags::IN)));
        poll(&mut descriptors, Some(&Timespec::default())) != Ok(0)
            || self.busy_count.load(SeqCst) > 0
    }

    /// Adds `socket` to `sources` until the result is dropped.
    fn watch_source(&self, socket: &Arc<TcpStream>) -> Arc<Source> {
        let (watch, mut sources) = (Arc::new(Source(socket.clone())), self.sources.lock());
        sources.retain(|source| source.strong_count() > 0);
        sources.push(Arc::downgrade(&watch));
        watch
    }

    async fn accept_connections(self: Arc<Self>, sandbox: Sandbox, server: SocketAddr) {
        let mut tasks = JoinSet::new();
        loop {
            let (result, guard) = poll_fn(|context| {
                let guard = self.mark_busy();
                self.listener.poll_accept(context).map(|result| (result, guard))
            })
            .await;
            while tasks.try_join_next().is_some() {}
            // After a failure the client sees a closed connection, as if the server had failed.
            let Ok((client, _)) = result else {
                tokio::task::yield_now().await;
                continue;
            };
            let Ok(server) = sandbox.connect(server).await else { continue };
            let (state, [client, server]) = (self.clone(), [client, server].map(Arc::new));
            tasks.spawn(async move {
                let requests = state.forward_messages([&client, &server], true, guard);
                let replies = state.forward_messages([&server, &client], false, state.mark_busy());
                _ = tokio::select! { result = requests => result, result = replies => result };
            });
        }
    }

    /// Counts a client's message. If that is held, returns what resolves at its release.
    fn add_client_message(&self) -> Option<oneshot::Receiver<BusyGuard>> {
        let hold = &mut *self.hold.lock();
        let Hold::After(count) = hold else { return None };
        if *count > 0 {
            *count -= 1;
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        *hold = Hold::Active(sender);
        Some(receiver)
    }

    /// Returns once `source` has been closed. `guard` is kept until `source` is watched.
    async fn forward_messages(
        self: &Arc<Self>,
        [source, destination]: [&Arc<TcpStream>; 2],
        is_from_client: bool,
        guard: BusyGuard,
    ) -> io::Result<()> {
        let (mut _watch, mut buffer) = (self.watch_source(source), vec![0; BUFFER_BYTES]);
        drop(guard);
        loop {
            source.readable().await?;
            let mut _guard = self.mark_busy();
            let mut message = match source.try_read(&mut buffer) {
                Ok(0) => return Ok(()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
                result => &buffer[..result?],
            };
            if let Some(release) = is_from_client.then(|| self.add_client_message()).flatten() {
                drop((_watch, _guard));
                _guard = release.await.map_err(io::Error::other)?;
                _watch = self.watch_source(source);
            }
            while !message.is_empty() {
                destination.writable().await?;
                match destination.try_write(message) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    result => message = &message[result?..],
                }
            }
        }
    }
}
