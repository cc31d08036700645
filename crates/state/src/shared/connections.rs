//! Accepts an executor's connections in its sandbox, and makes their backends a part of its idle check.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use shadowtee_sandbox::{IdleWatch, Sandbox};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use super::SharedServer;
use crate::StateError;
use crate::error::Result;

/// Dropping it stops accepting connections.
pub(super) struct Acceptor {
    connections: Arc<Connections>,
    _tasks: JoinSet<()>,
    _watch: IdleWatch,
}

struct Connections {
    server: Arc<SharedServer>,
    branch_index: usize,
    sandbox: Sandbox,
    /// Each with whether it has a replica's address.
    listeners: Vec<(TcpListener, bool)>,
    /// The connections that have left a listener's queue, and have not reached the server.
    accepted_count: AtomicUsize,
    /// By the server's process ID.
    backends: Mutex<BTreeMap<u32, IdleWatch>>,
    /// The worker's first failure to serve a connection, which the service must not be blamed for.
    failure: OnceLock<StateError>,
}

impl Acceptor {
    pub async fn start(
        server: Arc<SharedServer>,
        branch_index: usize,
        sandbox: &Sandbox,
    ) -> Result<Self> {
        let mut listeners = Vec::new();
        for (key, is_replica) in server.address_keys.iter().zip([false, true]) {
            if let Some(address) = sandbox.get_store_address(key) {
                listeners.push((sandbox.listen(address).await?, is_replica));
            }
        }
        let connections = Arc::new(Connections {
            server,
            branch_index,
            sandbox: sandbox.clone(),
            listeners,
            accepted_count: AtomicUsize::new(0),
            backends: Mutex::default(),
            failure: OnceLock::new(),
        });
        let indexes = 0..connections.listeners.len();
        let _tasks = indexes.map(|index| connections.clone().serve_listener(index)).collect();
        let watched_connections = connections.clone();
        let _watch = sandbox.watch_backlog(move || watched_connections.has_backlog());
        Ok(Self { connections, _tasks, _watch })
    }

    pub fn check_health(&self) -> Result<()> {
        self.connections.failure.get().cloned().map_or(Ok(()), Err)
    }
}

impl Connections {
    async fn serve_listener(self: Arc<Self>, index: usize) {
        let (listener, is_replica) = &self.listeners[index];
        while self.failure.get().is_none() {
            if let Err(error) = self.attach_connection(listener, *is_replica).await {
                let cause = format!("cannot pass a connection to the database: {error}");
                _ = self.failure.set(StateError::Failed(cause));
            }
        }
    }

    async fn attach_connection(&self, listener: &TcpListener, is_replica: bool) -> Result<()> {
        let accept = poll_fn(|context| {
            self.accepted_count.fetch_add(1, SeqCst);
            let result = listener.poll_accept(context);
            self.accepted_count.fetch_sub(result.is_pending().into(), SeqCst);
            result
        });
        let stream = accept.await?.0.into_std()?;
        stream.set_nonblocking(false)?;
        self.server
            .extension
            .attach_connection(self.branch_index, stream.into(), is_replica)
            .await?;
        self.accepted_count.fetch_sub(1, SeqCst);
        Ok(())
    }

    /// Checks in the direction in which a connection travels. A backend that a query has woken, but that
    /// has not run yet, is found by its watch.
    fn has_backlog(&self) -> bool {
        let has_work = self.has_queued_connection()
            || self.accepted_count.load(SeqCst) > 0
            || self.server.extension.has_busy_backend(self.branch_index)
            || self.watch_new_backends();
        // The backends of a killed server stay marked as busy.
        has_work && self.server.failure.get().is_none() && self.failure.get().is_none()
    }

    fn has_queued_connection(&self) -> bool {
        let listeners = self.listeners.iter().map(|(it, _)| PollFd::new(it, PollFlags::IN));
        poll(&mut Vec::from_iter(listeners), Some(&Timespec::default())) != Ok(0)
    }

    /// Returns whether there were any.
    fn watch_new_backends(&self) -> bool {
        let (ids, mut backends) =
            (self.server.extension.list_backend_ids(self.branch_index), self.backends.lock());
        backends.retain(|id, _| ids.contains(id));
        let has_new_backends = backends.len() < ids.len();
        for id in ids {
            // After a failure, the backend is new again in the next check, unless it has ended.
            if !backends.contains_key(&id)
                && let Ok(watch) = self.sandbox.watch_process_in(&self.server.process_table, id)
            {
                backends.insert(id, watch);
            }
        }
        has_new_backends
    }
}
