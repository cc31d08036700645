//! One thread's connections to upstreams.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shadowtee_capture::Scheme;
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout, timeout_at};

use crate::route::Origin;
use crate::server::Settings;
use crate::socket::Socket;
use crate::{IdlePool, http1, http2};

/// An origin without connections is kept for what is known about its persistence.
const MAX_UNUSED_ORIGIN_COUNT: usize = 1024;
/// Below the shortest common idle timeout, gunicorn's 2 s.
const PROBE_DURATION: Duration = Duration::from_secs(1);
/// How long after its response a probe must stay open to get a request that cannot be repeated.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(20);
/// How long a connection attempt runs before the next address is tried too (RFC 8305).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// How long an origin that has refused HTTP/2 is not asked again.
const HTTP2_PROBE_INTERVAL: Duration = Duration::from_secs(60);

struct Connections {
    http1: IdlePool<Box<http1::Connection>>,
    /// Each with the time at which it was last seen in use.
    http2: Vec<(http2::Connection, Instant)>,
    http2_refused_at: Option<Instant>,
    /// Whether it has ever answered a probe in HTTP/2.
    has_accepted_http2: bool,
}

pub(crate) struct Pool {
    settings: Arc<Settings>,
    origins: RefCell<HashMap<Origin, Connections>>,
}

impl Pool {
    pub fn new(settings: Arc<Settings>) -> Self {
        Self { settings, origins: RefCell::default() }
    }

    pub fn take_http1(&self, origin: &Origin) -> Option<Box<http1::Connection>> {
        self.origins.borrow_mut().get_mut(origin)?.http1.take_connection(Instant::now())
    }

    /// Returns a connection that `origin` may be closing, for a request that is safe to repeat, or
    /// for the client that used it last, which would race with the same close without a proxy.
    pub async fn take_http1_probe(
        &self,
        origin: &Origin,
        client_id: u64,
        is_safe: bool,
    ) -> Option<Box<http1::Connection>> {
        let (mut connection, idle_since) = (self.origins.borrow_mut().get_mut(origin)?.http1)
            .take_probe(|connection| is_safe || connection.last_client_id == client_id)?;
        let deadline = (idle_since + CLOSE_TIMEOUT).into();
        let reader = &mut connection.reader;
        if !is_safe
            && (timeout_at(deadline, reader.receive()).await.is_ok() || !reader.confirm_silence())
        {
            self.record_http1_close(origin, 1);
            return None;
        }
        Some(connection)
    }

    pub fn put_http1(&self, origin: &Origin, mut connection: Box<http1::Connection>) {
        connection.shrink_buffers();
        self.update_origin(origin, |it| it.http1.put_connection(connection, Instant::now()));
    }

    /// Records that `origin` closed a connection after `response_count` responses, unannounced.
    pub fn record_http1_close(&self, origin: &Origin, response_count: u64) {
        self.update_origin(origin, |connections| connections.http1.record_close(response_count));
    }

    pub async fn connect_http1(&self, origin: &Origin) -> io::Result<Box<http1::Connection>> {
        Ok(Box::new(http1::Connection::new(self.connect(origin, false).await?)))
    }

    pub fn find_http2(&self, origin: &Origin) -> Option<http2::Connection> {
        let mut origins = self.origins.borrow_mut();
        let (connection, last_used) = (origins.get_mut(origin)?.http2.iter_mut())
            .find(|(connection, _)| connection.has_capacity() && connection.is_open())?;
        *last_used = Instant::now();
        Some(connection.clone())
    }

    pub async fn connect_http2(&self, origin: &Origin) -> io::Result<http2::Connection> {
        self.open_http2(origin, false).await
    }

    /// Returns whether `origin` speaks HTTP/2. It sends no request to find out.
    pub async fn probe_http2(&self, origin: &Origin) -> bool {
        let (refused_at, has_accepted) = (self.origins.borrow().get(origin))
            .map_or((None, false), |it| (it.http2_refused_at, it.has_accepted_http2));
        if self.find_http2(origin).is_some() {
            return true;
        }
        // An upstream that is restarting closes a connection as one without HTTP/2 does.
        if !has_accepted && refused_at.is_some_and(|time| time.elapsed() < HTTP2_PROBE_INTERVAL) {
            return false;
        }
        let result = timeout(self.settings.config.connect_timeout, self.open_http2(origin, true));
        match result.await {
            Ok(Ok(_)) => {
                self.update_origin(origin, |it| it.has_accepted_http2 = true);
                true
            }
            // The TLS alert for an unsupported ALPN protocol has this kind too.
            Ok(Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                self.update_origin(origin, |it| it.http2_refused_at = Some(Instant::now()));
                false
            }
            _ => has_accepted,
        }
    }

    async fn open_http2(
        &self,
        origin: &Origin,
        awaits_peer: bool,
    ) -> io::Result<http2::Connection> {
        let socket = self.connect(origin, true).await?;
        let connection = http2::Connection::handshake(socket, awaits_peer).await?;
        self.update_origin(origin, |it| it.http2.push((connection.clone(), Instant::now())));
        Ok(connection)
    }

    /// Closes the connections that have expired, or that their upstream has closed.
    pub fn evict_idle(&self) {
        let mut origins = self.origins.borrow_mut();
        let keeps_unused_origins = origins.len() <= MAX_UNUSED_ORIGIN_COUNT;
        origins.retain(|_, Connections { http1, http2, .. }| {
            http1.evict_connections(Instant::now());
            http2.retain_mut(|(connection, last_used)| {
                if connection.count_exchanges() > 0 {
                    *last_used = Instant::now();
                }
                self.is_fresh(*last_used) && connection.is_open()
            });
            keeps_unused_origins || !http1.is_empty() || !http2.is_empty()
        });
    }

    fn update_origin(&self, origin: &Origin, update: impl FnOnce(&mut Connections)) {
        let mut origins = self.origins.borrow_mut();
        update(match origins.get_mut(origin) {
            Some(connections) => connections,
            None => origins.entry(origin.clone()).or_insert(Connections {
                http1: IdlePool::new(self.settings.config.upstream_idle_timeout, PROBE_DURATION),
                http2: Vec::new(),
                http2_refused_at: None,
                has_accepted_http2: false,
            }),
        });
    }

    fn is_fresh(&self, idle_since: Instant) -> bool {
        idle_since.elapsed() < self.settings.config.upstream_idle_timeout
    }

    async fn connect(&self, origin: &Origin, is_http2: bool) -> io::Result<Socket> {
        let connect = async {
            let addresses = lookup_host((origin.host.as_str(), origin.port)).await?;
            let stream = connect_to_any(addresses).await?;
            stream.set_nodelay(true)?;
            match origin.scheme {
                Scheme::Http => Ok(Socket::new(stream)),
                Scheme::Https => self.settings.tls.connect(&origin.host, stream, is_http2).await,
            }
        };
        timeout(self.settings.config.connect_timeout, connect).await?
    }
}

/// Returns the first connection that one of `addresses` accepts, or the last error.
async fn connect_to_any(addresses: impl Iterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.peekable(), JoinSet::new());
    let mut last_error = io::Error::other("the host has no address");
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        tokio::select! {
            result = attempts.join_next() => match result.transpose()? {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(ATTEMPT_DELAY), if addresses.peek().is_some() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};

    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        // A full accept queue drops SYNs.
        let full_listener = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        full_listener.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        full_listener.listen(0).unwrap();
        let silent_address = full_listener.local_addr().unwrap().as_socket().unwrap();
        let _queued = TcpStream::connect(silent_address).await.unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let addresses =
            [shadowtee_testing::allocate_address(), silent_address, listener.local_addr().unwrap()];
        let result =
            timeout(shadowtee_testing::TIMEOUT, connect_to_any(addresses.into_iter())).await;
        assert!(result.unwrap().is_ok());
    }
}
