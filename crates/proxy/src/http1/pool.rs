//! The idle connections to one server, and whether that server keeps connections open at all.
//!
//! A server may close after each response without `Connection: close`, as uWSGI does. A request that
//! races with that close is lost, and cannot always be told from one that crashed the server. So until
//! the server is known to be persistent, the pool holds one connection, the *probe*, to observe it.
//! A server may also close after a fixed number of responses, which the pool then does not exceed.
//! `journal/upstream-closes.md` has the alternatives.

use std::time::{Duration, Instant};

const MAX_IDLE_COUNT: usize = 1024;
/// How many consecutive probes must stay open to outweigh an observed close.
const PROBE_COUNT_AFTER_CLOSE: u8 = 3;
/// A restart of the server looks like a short idle timeout, so the estimate has a floor and expires.
const MIN_LEARNED_TIMEOUT: Duration = Duration::from_millis(20);
const LEARNED_TIMEOUT_LIFETIME: Duration = Duration::from_secs(60);
/// A close within this time after a response is due to the number of requests, not to idleness.
const LIMIT_CLOSE_TIMEOUT: Duration = Duration::from_millis(200);

/// A connection between two exchanges.
pub trait IdleConnection {
    /// Whether the server has neither closed the connection nor sent anything.
    fn is_silent(&mut self) -> bool;

    /// How many requests the connection has carried.
    fn count_requests(&self) -> u64;

    /// Whether the connection has carried more than one request.
    fn is_reused(&self) -> bool {
        self.count_requests() > 1
    }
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
    /// The number of responses, above one, after which the server has closed a connection.
    request_limit: Option<u64>,
    /// A connection at `request_limit`. If it stays open, the close had another cause.
    limit_probe: Option<(C, Instant)>,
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
            request_limit: None,
            limit_probe: None,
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
        } else if self.request_limit.is_some_and(|limit| connection.count_requests() >= limit) {
            self.limit_probe.get_or_insert((connection, now));
        } else if self.idle.len() < MAX_IDLE_COUNT {
            self.idle.push((connection, now));
        }
    }

    /// Records that the server closed a connection right after `response_count` responses.
    pub fn record_close(&mut self, response_count: u64) {
        if response_count > 1 {
            (self.request_limit, self.limit_probe) = (Some(response_count), None);
            return self.idle.retain(|idle| idle.0.count_requests() != response_count);
        }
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
        self.idle.is_empty() && self.probe.is_none() && self.limit_probe.is_none()
    }

    fn check_connection(&mut self, connection: &mut C, idle_since: Instant, now: Instant) -> bool {
        let idle_time = now - idle_since;
        self.learned_timeout.take_if(|(_, expires_at)| *expires_at <= now);
        let idle_timeout = self.learned_timeout.map_or(self.idle_timeout, |learned| learned.0);
        if !connection.is_silent() {
            let timeout = (idle_time / 2).max(MIN_LEARNED_TIMEOUT).min(idle_timeout);
            self.learned_timeout = Some((timeout, now + LEARNED_TIMEOUT_LIFETIME));
            // A later close is the server's idle timeout.
            let close_timeout =
                if connection.is_reused() { LIMIT_CLOSE_TIMEOUT } else { self.probe_duration };
            if idle_time < close_timeout {
                self.record_close(connection.count_requests());
            }
            return false;
        }
        let is_persistent = self.persistence == Persistence::Persistent || connection.is_reused();
        is_persistent && idle_time < idle_timeout
    }

    fn check_limit_probe(&mut self, now: Instant) {
        let is_due = |probe: &mut (C, Instant)| now - probe.1 >= LIMIT_CLOSE_TIMEOUT;
        if self.limit_probe.take_if(is_due).is_some_and(|mut probe| probe.0.is_silent()) {
            self.request_limit = None;
        }
    }

    fn check_probe(&mut self, now: Instant) {
        self.check_limit_probe(now);
        let Some((connection, idle_since)) = &mut self.probe else { return };
        if !connection.is_silent() {
            self.probe = None;
            self.record_close(1);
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
        reuse_count: u64,
    }

    impl IdleConnection for MockConnection {
        fn is_silent(&mut self) -> bool {
            !self.is_closed.get()
        }

        fn count_requests(&self) -> u64 {
            self.reuse_count + 1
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
        pool.put_connection(MockConnection { reuse_count: 1, ..Default::default() }, start);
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
    fn a_request_limit_holds_until_a_connection_stays_open_at_it() {
        let (mut pool, start) = create_pool();
        let mut is_pooled = |reuse_count, is_closed, now| {
            let connection = MockConnection { reuse_count, ..Default::default() };
            pool.put_connection(connection.clone(), now);
            connection.is_closed.set(is_closed);
            let is_pooled = pool.take_connection(now).is_some();
            pool.evict_connections(now + SECOND);
            is_pooled
        };
        assert!(!is_pooled(4, true, start));
        assert!(is_pooled(3, false, start + SECOND));
        assert!(!is_pooled(4, true, start + 2 * SECOND));
        assert!(!is_pooled(4, false, start + 3 * SECOND));
        assert!(is_pooled(4, false, start + 4 * SECOND));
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
