//! Byte streams between hosts. As with TCP, a blocked link delays bytes and never drops them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;
use shadowtee_rpc::{Acceptor, Network, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

const LISTEN_BACKLOG: usize = 128;
pub(crate) const PLACEHOLDER_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// One direction of a connection. An empty chunk is the end of the stream.
#[derive(Default)]
struct Pipe {
    sent: Vec<Bytes>,
    in_flight: VecDeque<(u64, Bytes)>,
    received: VecDeque<Bytes>,
    reader: Option<Waker>,
}

type SharedPipe = Arc<Mutex<Pipe>>;

#[derive(Default)]
pub(crate) struct Links {
    /// The (sender, receiver) pairs between which nothing is delivered.
    pub blocked: BTreeSet<(String, String)>,
    pub max_delay_ms: u64,
    pub bytes_per_second: Option<u64>,
    pipes: Vec<((String, String), SharedPipe)>,
    listeners: BTreeMap<String, mpsc::Sender<Box<dyn Stream>>>,
}

impl Links {
    /// Delivers what is due at `now_ms`, and returns the number of bytes.
    pub fn deliver_chunks(&mut self, now_ms: u64, rng: &mut impl Rng) -> usize {
        let mut delivered_bytes = 0;
        // A pipe that only this list and at most its reader hold has nothing more to carry.
        self.pipes.retain(|(link, shared)| {
            let pipe = &mut *shared.lock();
            for chunk in pipe.sent.drain(..) {
                let mut due_ms = now_ms + rng.random_range(0..=self.max_delay_ms);
                if let Some(rate) = self.bytes_per_second {
                    let start_ms = pipe.in_flight.back().map_or(0, |(due_ms, _)| *due_ms);
                    due_ms = due_ms.max(start_ms) + chunk.len() as u64 * 1000 / rate;
                }
                pipe.in_flight.push_back((due_ms, chunk));
            }
            while pipe.in_flight.front().is_some_and(|(due_ms, _)| *due_ms <= now_ms)
                && !self.blocked.contains(link)
                && let Some((_, chunk)) = pipe.in_flight.pop_front()
            {
                delivered_bytes += chunk.len();
                pipe.received.push_back(chunk);
                pipe.reader.take().into_iter().for_each(Waker::wake);
            }
            Arc::strong_count(shared) > 1
        });
        delivered_bytes
    }

    /// Ends every connection of `host` in both directions, discarding the bytes in flight.
    pub fn reset_connections(&mut self, host: &str) {
        for (_, pipe) in self.pipes.iter().filter(|((from, to), _)| from == host || to == host) {
            let mut pipe = pipe.lock();
            pipe.in_flight.clear();
            pipe.sent = vec![Bytes::new()];
        }
    }
}

/// One host's access to the network. A host's address is its name.
pub(crate) struct Interface {
    pub host: String,
    pub links: Arc<Mutex<Links>>,
}

impl Interface {
    pub fn listen(&self) -> Box<dyn Acceptor> {
        let (sender, receiver) = mpsc::channel(LISTEN_BACKLOG);
        self.links.lock().listeners.insert(self.host.clone(), sender);
        Box::new(Backlog(tokio::sync::Mutex::new(receiver)))
    }
}

impl Network for Interface {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        Box::pin(async move {
            let forward = (self.host.clone(), address.to_owned());
            let backward = (address.to_owned(), self.host.clone());
            while [&forward, &backward].iter().any(|link| self.links.lock().blocked.contains(link))
            {
                // The interval at which TCP repeats a SYN.
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
            let mut links = self.links.lock();
            let (upstream, downstream) = (SharedPipe::default(), SharedPipe::default());
            let server_end = Socket { incoming: upstream.clone(), outgoing: downstream.clone() };
            let listener = links.listeners.get(address);
            if listener.is_none_or(|listener| listener.try_send(Box::new(server_end)).is_err()) {
                return Err(io::ErrorKind::ConnectionRefused.into());
            }
            links.pipes.extend([(forward, upstream.clone()), (backward, downstream.clone())]);
            Ok(Box::new(Socket { incoming: downstream, outgoing: upstream }) as Box<dyn Stream>)
        })
    }
}

struct Backlog(tokio::sync::Mutex<mpsc::Receiver<Box<dyn Stream>>>);

impl Acceptor for Backlog {
    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, SocketAddr)>> {
        Box::pin(async {
            let stream = self.0.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected)?;
            Ok((stream, PLACEHOLDER_ADDRESS))
        })
    }
}

struct Socket {
    incoming: SharedPipe,
    outgoing: SharedPipe,
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut pipe = self.incoming.lock();
        match pipe.received.front_mut() {
            None => {
                pipe.reader = Some(context.waker().clone());
                return Poll::Pending;
            }
            Some(chunk) if chunk.is_empty() => {}
            Some(chunk) => {
                buffer.put_slice(&chunk.split_to(chunk.len().min(buffer.remaining())));
                pipe.received.pop_front_if(|chunk| chunk.is_empty());
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() {
            self.outgoing.lock().sent.push(Bytes::copy_from_slice(bytes));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.outgoing.lock().sent.push(Bytes::new());
    }
}
