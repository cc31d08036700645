//! One thread's connections to upstreams.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use shadowtee_capture::Scheme;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::route::Origin;
use crate::server::Settings;
use crate::socket::Socket;
use crate::{http1, http2};

const MAX_IDLE_COUNT_PER_ORIGIN: usize = 1024;

#[derive(Default)]
struct Connections {
    /// A stack, so that the connections that a burst opened expire.
    idle_http1: Vec<(Box<http1::Connection>, Instant)>,
    /// Each with the time at which it was last seen in use.
    http2: Vec<(http2::Connection, Instant)>,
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
        let mut origins = self.origins.borrow_mut();
        let idle = &mut origins.get_mut(origin)?.idle_http1;
        std::iter::from_fn(|| idle.pop()).find_map(|(mut connection, idle_since)| {
            (self.is_fresh(idle_since) && connection.reader.is_silent()).then_some(connection)
        })
    }

    pub fn put_http1(&self, origin: &Origin, mut connection: Box<http1::Connection>) {
        connection.shrink_buffers();
        let mut origins = self.origins.borrow_mut();
        let connections = match origins.get_mut(origin) {
            Some(connections) => connections,
            None => origins.entry(origin.clone()).or_default(),
        };
        if connections.idle_http1.len() < MAX_IDLE_COUNT_PER_ORIGIN {
            connections.idle_http1.push((connection, Instant::now()));
        }
    }

    pub async fn connect_http1(&self, origin: &Origin) -> io::Result<Box<http1::Connection>> {
        Ok(Box::new(http1::Connection::new(self.connect(origin, false).await?)))
    }

    pub async fn get_http2(&self, origin: &Origin) -> io::Result<http2::Connection> {
        if let Some(connections) = self.origins.borrow_mut().get_mut(origin)
            && let Some((connection, last_used)) = (connections.http2.iter_mut())
                .find(|(connection, _)| connection.has_capacity() && connection.is_open())
        {
            *last_used = Instant::now();
            return Ok(connection.clone());
        }
        let connection = http2::Connection::handshake(self.connect(origin, true).await?).await?;
        let mut origins = self.origins.borrow_mut();
        origins.entry(origin.clone()).or_default().http2.push((connection.clone(), Instant::now()));
        Ok(connection)
    }

    /// Closes the connections that have expired, or that their upstream has closed.
    pub fn evict_idle(&self) {
        self.origins.borrow_mut().retain(|_, Connections { idle_http1, http2 }| {
            idle_http1.retain_mut(|(connection, idle_since)| {
                self.is_fresh(*idle_since) && connection.reader.is_silent()
            });
            http2.retain_mut(|(connection, last_used)| {
                if connection.count_exchanges() > 0 {
                    *last_used = Instant::now();
                }
                self.is_fresh(*last_used) && connection.is_open()
            });
            !idle_http1.is_empty() || !http2.is_empty()
        });
    }

    fn is_fresh(&self, idle_since: Instant) -> bool {
        idle_since.elapsed() < self.settings.config.upstream_idle_timeout
    }

    async fn connect(&self, origin: &Origin, is_http2: bool) -> io::Result<Socket> {
        let connect = async {
            let stream = TcpStream::connect((origin.host.as_str(), origin.port)).await?;
            stream.set_nodelay(true)?;
            match origin.scheme {
                Scheme::Http => Ok(Socket::new(stream)),
                Scheme::Https => self.settings.tls.connect(&origin.host, stream, is_http2).await,
            }
        };
        timeout(self.settings.config.connect_timeout, connect).await?
    }
}
