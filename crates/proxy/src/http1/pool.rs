//! The idle connections to one server, and whether that server keeps connections open at all.
//!
//! A server may close after each response without `Connection: close`, as uWSGI does. A request that
//! races with that close is lost, and cannot always be told from one that crashed the server. So until
//! the server is known to be persistent, the pool holds one connection, the *probe*, to observe it.
//! `journal/upstream-closes.md` has the alternatives.

use std::time::{Duration, Instant};

const MAX_IDLE_COUNT: usize = 1024;
/// How many consecutive probes must stay open to outweigh an observed close.
const PROBE_COUNT_AFTER_CLOSE: u8 = 3;
/// A restart of the server looks like a short idle timeout, so the estimate has a floor and expires.
const MIN_LEARNED_TIMEOUT: Duration = Duration::from_millis(20);
const LEARNED_TIMEOUT_LIFETIME: Duration = Duration::from_secs(60);

/// A connection between two exchanges.
pub trait IdleConnection {
    /// Whether the server has neither closed the connection nor sent anything.
    fn is_silent(&mut self) -> bool;

    /// Whether the connection has carried more than one request.
    fn is_reused(&self) -> bool;
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Persistence {
    Unknown,
    Persistent,
    Closing { remaining_probe_count: u8 },
}

/// The idle HTTP/1.1 connections to one server.
pub struct IdlePool<C> {
    idle_timeout: Duration,
    /// Half the shortest idle time after which the server had closed a connection, and its expiry.
    learned_timeout: Option<(Duration, Instant)>,
    probe_duration: Duration,
    persistence: Persistence,
    /// Each with the time since which it is idle.
    probe: Option<(C, Instant)>,
    /// A stack, so that the connections that a burst opened expire.
    idle: Vec<(C, Instant)>,
}

impl<C: IdleConnection> IdlePool<C> {
    /// A connection is reused for up to `idle_timeout`. A server is persistent once it has answered
    /// two requests on one connection, or has kept one open for `probe_duration`.
    pub fn new(idle_timeout: Duration, probe_duration: Duration) -> Self {
        let persistence = Persistence::Unknown;
        Self {
            idle_timeout,
            learned_timeout: None,
            probe_duration,
            persistence,
            probe: None,
            idle: Vec::new(),
        }
    }

    /// Returns a connection that the server is not about to close, as far as is known.
    pub fn take_connection(&mut self, now: Instant) -> Option<C> {
        self.check_probe(now);
        while let Some((mut connection, idle_since)) = self.idle.pop() {
            if self.check_connection(&mut connection, idle_since, now) {
                return Some(connection);
            }
        }
        None
    }

    /// Returns the probe and the time since which it is idle, unless the server has been seen to
    /// close. It is for a request that can tolerate a close.
    pub fn take_probe(&mut self, is_acceptable: impl FnOnce(&C) -> bool) -> Option<(C, Instant)> {
        let is_unknown = self.persistence == Persistence::Unknown;
        self.probe.take_if(|probe| is_unknown && is_acceptable(&probe.0))
    }

    /// Adds a connection whose exchange is complete, or closes it.
    pub fn put_connection(&mut self, connection: C, now: Instant) {
        if connection.is_reused() {
            self.persistence = Persistence::Persistent;
            self.idle.extend(self.probe.take());
        }
        if self.persistence != Persistence::Persistent {
            self.probe.get_or_insert((connection, now));
        } else if self.idle.len() < MAX_IDLE_COUNT {
            self.idle.push((connection, now));
        }
    }

    /// Records that the server closed a connection after its first response.
    pub fn record_close(&mut self) {
        self.persistence = Persistence::Closing { remaining_probe_count: PROBE_COUNT_AFTER_CLOSE };
        self.idle.retain(|(connection, _)| connection.is_reused());
    }

    /// Closes the connections that have expired, or that the server has closed.
    pub fn evict_connections(&mut self, now: Instant) {
        self.check_probe(now);
        for (mut connection, idle_since) in std::mem::take(&mut self.idle) {
            if self.check_connection(&mut connection, idle_since, now) {
                self.idle.push((connection, idle_since));
            }
        }
    }

    /// Whether the pool holds no connection.
    pub fn is_empty(&self) -> bool {
        self.idle.is_empty() && self.probe.is_none()
    }

    fn check_connection(&mut self, connection: &mut C, idle_since: Instant, now: Instant) -> bool {
        let idle_time = now - idle_since;
        self.learned_timeout.take_if(|(_, expires_at)| *expires_at <= now);
        let idle_timeout = self.learned_timeout.map_or(self.idle_timeout, |learned| learned.0);
        if !connection.is_silent() {
            let timeout = (idle_time / 2).max(MIN_LEARNED_TIMEOUT).min(idle_timeout);
            self.learned_timeout = Some((timeout, now + LEARNED_TIMEOUT_LIFETIME));
            // A later close is the server's idle timeout.
            if !connection.is_reused() && idle_time < self.probe_duration {
                self.record_close();
            }
            return false;
        }
        let is_persistent = self.persistence == Persistence::Persistent || connection.is_reused();
        is_persistent && idle_time < idle_timeout
    }

    fn check_probe(&mut self, now: Instant) {
        let Some((connection, idle_since)) = &mut self.probe else { return };
        if !connection.is_silent() {
            self.probe = None;
            self.record_close();
        } else if now - *idle_since >= self.probe_duration {
            let probe = self.probe.take();
            if let Persistence::Closing { remaining_probe_count: count @ 2.. } =
                &mut self.persistence
            {
                *count -= 1;
            } else {
                self.persistence = Persistence::Persistent;
                self.idle.extend(probe);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::rc::Rc;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[derive(Clone, Default)]
    struct MockConnection {
        is_closed: Rc<Cell<bool>>,
        is_reused: bool,
    }

    impl IdleConnection for MockConnection {
        fn is_silent(&mut self) -> bool {
            !self.is_closed.get()
        }

        fn is_reused(&self) -> bool {
            self.is_reused
        }
    }

    fn create_pool() -> (IdlePool<MockConnection>, Instant) {
        (IdlePool::new(4 * SECOND, SECOND), Instant::now())
    }

    #[test]
    fn an_open_probe_makes_the_server_persistent() {
        let (mut pool, start) = create_pool();
        (0..2).for_each(|_| pool.put_connection(MockConnection::default(), start));
        assert!(pool.take_connection(start + SECOND / 2).is_none());
        assert!(pool.take_connection(start + SECOND).is_some());
        assert!(pool.is_empty());
        (0..2).for_each(|_| pool.put_connection(MockConnection::default(), start + SECOND));
        assert!(pool.take_connection(start + SECOND).is_some());
        assert!(pool.take_connection(start + 5 * SECOND).is_none(), "it has expired");
    }

    #[test]
    fn an_early_close_ends_pooling_until_three_probes_stay_open() {
        let (mut pool, start) = create_pool();
        pool.put_connection(MockConnection { is_reused: true, ..Default::default() }, start);
        assert!(pool.take_connection(start).is_some());
        let closed = MockConnection::default();
        pool.put_connection(MockConnection::default(), start);
        pool.put_connection(closed.clone(), start);
        closed.is_closed.set(true);
        assert!(pool.take_connection(start).is_none());
        let is_pooled_after_probe = |index| {
            pool.put_connection(MockConnection::default(), start + index * SECOND);
            assert!(pool.take_probe(|_| true).is_none());
            let now = start + (index + 1) * SECOND;
            pool.evict_connections(now);
            pool.persistence == Persistence::Persistent
        };
        assert_eq!([0, 1, 2].map(is_pooled_after_probe), [false, false, true]);
    }

    #[test]
    fn an_idle_timeout_of_the_server_is_avoided_without_ending_pooling() {
        let (mut pool, start) = create_pool();
        let connection = MockConnection::default();
        pool.put_connection(connection.clone(), start);
        pool.evict_connections(start + SECOND);
        connection.is_closed.set(true);
        pool.evict_connections(start + 2 * SECOND);
        assert!(pool.is_empty());
        pool.put_connection(MockConnection::default(), start + 2 * SECOND);
        assert!(pool.take_connection(start + 2 * SECOND).is_some());
        for (idle_since, expected) in [(start + 2 * SECOND, false), (start + 70 * SECOND, true)] {
            pool.put_connection(MockConnection::default(), idle_since);
            assert_eq!(pool.take_connection(idle_since + SECOND * 3 / 2).is_some(), expected);
        }
    }
}
