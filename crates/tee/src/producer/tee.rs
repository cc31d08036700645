//! The state that all of a process's copies share.

use std::io;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, OnceLock};

use arc_swap::ArcSwapOption;
use shadowtee_capture::{CaptureId, DropReason, ProducerId, Scheme, SessionHash, ShardMap};
use shadowtee_config::{DEFAULT_RING_BYTES, RING_BYTES_RANGE};

use super::admission::Rules;
use super::baggage::Skip;
use super::control;
use super::open_copies::OpenCopies;
use super::ring::Ring;
use super::rotation::RotationTable;
use crate::counter_file::CounterWriter;
use crate::memory::{CHUNK_BYTES, Segment};
use crate::{ExchangeCopy, TeeCounters, read_monotonic_clock};

/// Which way an exchange crosses the production service's boundary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// A user's request.
    Inbound,
    /// The service's call to a provider.
    Outbound,
}

/// The head of a request, borrowed from the proxy or server that received it.
#[derive(Clone)]
pub struct RequestHead<'a, H> {
    /// The method.
    pub method: &'a [u8],
    /// The scheme that the caller used.
    pub scheme: Scheme,
    /// `Host` or `:authority`.
    pub authority: &'a [u8],
    /// The path and query.
    pub target: &'a [u8],
    /// `(name, value)` pairs. Pseudo-headers and hop-by-hop fields may be included.
    pub headers: H,
    /// Whether the request asks to switch protocols or to open a tunnel. If so, `headers` should
    /// include the `Upgrade` field, whose protocols decide whether an inbound request is eligible.
    pub is_upgrade: bool,
}

/// How to start a [`Tee`].
#[derive(Clone, Debug)]
pub struct TeeOptions {
    /// Identifies the process in the agent's reports.
    pub name: String,
    /// The agent's socket. It need not exist yet.
    pub agent_socket: PathBuf,
    /// The memory for copies that the agent has not released.
    pub ring_bytes: u64,
}

impl TeeOptions {
    /// Returns options with the default ring of 64 MiB.
    pub fn new(name: impl Into<String>, agent_socket: impl Into<PathBuf>) -> Self {
        Self {
            name: name.into(),
            agent_socket: agent_socket.into(),
            ring_bytes: DEFAULT_RING_BYTES,
        }
    }
}

/// A process's source of copies. Clones share one ring, and any thread may use them.
///
/// The agent sees the tee exit when the last clone and the last copy have been dropped.
#[derive(Clone)]
pub struct Tee(Arc<Shared>);

pub(super) struct Shared {
    pub ring: Ring,
    pub open_copies: OpenCopies,
    /// `None` until the agent has sent a configuration, and while that forbids a swappable ring.
    pub rules: ArcSwapOption<Rules>,
    pub is_disabled_locally: AtomicBool,
    /// Allocated with the first configuration whose session key is a cookie.
    pub rotations: OnceLock<RotationTable>,
    /// No request thread uses it.
    counter_writer: Mutex<CounterWriter>,
    producer: ProducerId,
    next_sequence: AtomicU64,
}

impl Tee {
    /// Allocates the ring and starts the thread that keeps it connected to the agent.
    pub fn start(options: TeeOptions) -> io::Result<Self> {
        if !RING_BYTES_RANGE.contains(&options.ring_bytes) {
            let message =
                format!("ring_bytes is {}, outside {RING_BYTES_RANGE:?}", options.ring_bytes);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let segment = Segment::create((options.ring_bytes / CHUNK_BYTES as u64) as u32)?;
        let is_locked = segment.lock_pages().is_ok();
        let producer = ProducerId(rand::random());
        segment.header().producer.store(u64::from_be_bytes(producer.0), Relaxed);
        segment.header().started_at.store(read_monotonic_clock().0, Relaxed);
        let counter_writer = CounterWriter::new(&options.agent_socket, producer, &options.name);
        let shared = Arc::new(Shared {
            counter_writer: Mutex::new(counter_writer),
            open_copies: OpenCopies::new(segment.chunk_count()),
            ring: Ring::new(segment),
            rules: ArcSwapOption::empty(),
            is_disabled_locally: AtomicBool::new(false),
            rotations: OnceLock::new(),
            producer,
            next_sequence: AtomicU64::new(0),
        });
        control::spawn_thread(&shared, options, is_locked)?;
        Ok(Self(shared))
    }

    /// Starts to copy an exchange. The result ignores its input if the exchange is not copied.
    #[inline]
    pub fn start_copy<'a, H>(&self, direction: Direction, head: RequestHead<'a, H>) -> ExchangeCopy
    where
        H: Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    {
        let mut copy = self.start_copy_without_head(direction, &head);
        copy.set_request_head(head);
        copy
    }

    /// Like [`Tee::start_copy`], for a host that rewrites the request afterwards. `head` decides
    /// only whether to copy, and in which session; [`ExchangeCopy::set_request_head`] records it.
    #[inline]
    pub fn start_copy_without_head<'a, H>(
        &self,
        direction: Direction,
        head: &RequestHead<'a, H>,
    ) -> ExchangeCopy
    where
        H: Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    {
        ExchangeCopy::start(&self.0, direction, head, false)
    }

    /// Like [`Tee::start_copy_without_head`], for a user's request that has no upstream so far. It is
    /// counted only at its response, so that [`ExchangeCopy::exclude_unrouted`] can precede that.
    pub fn start_unrouted_copy<'a, H>(&self, head: &RequestHead<'a, H>) -> ExchangeCopy
    where
        H: Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    {
        ExchangeCopy::start(&self.0, Direction::Inbound, head, true)
    }

    /// Tells the agent that this tee is no gateway, and so does not prevent cookie rotation.
    pub fn declare_outbound_only(&self) {
        self.0.ring.segment.header().is_outbound_only.store(1, Relaxed);
    }

    /// Marks the counters as exact, as dropping the tee does. For a host that exits without that.
    pub fn record_exit(&self) {
        self.0.write_counter_file(true);
    }

    /// Returns the cumulative counters.
    pub fn read_counters(&self) -> TeeCounters {
        TeeCounters::load(&self.0.ring.segment)
    }

    /// Whether the agent has sent a configuration and a lease.
    pub fn is_ready(&self) -> bool {
        let lease_limit = self.0.ring.segment.header().settings.lease_limit.load(Acquire);
        self.0.rules.load().is_some() && lease_limit > 0
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.write_counter_file(true);
    }
}

impl Shared {
    pub fn write_counter_file(&self, is_final: bool) {
        if let Ok(mut writer) = self.counter_writer.lock() {
            writer.update(TeeCounters::load(&self.ring.segment), is_final);
        }
    }

    /// Returns a new ID, and a token that is unique in this tee.
    pub fn allocate_id(&self) -> (CaptureId, NonZeroU64) {
        let sequence = self.next_sequence.fetch_add(1, Relaxed);
        (CaptureId::new(self.producer, sequence), NonZeroU64::MIN.saturating_add(sequence))
    }

    /// Returns the table of replaced cookies if this tee is the cluster's sole gateway.
    #[inline]
    pub fn get_rotations(&self) -> Option<&RotationTable> {
        let settings = &self.ring.segment.header().settings;
        self.rotations.get().filter(|_| settings.is_sole_gateway.load(Relaxed) != 0)
    }

    /// Returns the session of a request whose session key has the hash `key`.
    #[inline]
    pub fn get_session(&self, key: SessionHash) -> SessionHash {
        self.get_rotations().map_or(key, |rotations| rotations.get_session(key))
    }

    pub fn get_shed_ratio(&self, session: SessionHash) -> f64 {
        let settings = &self.ring.segment.header().settings;
        let shard_map = ShardMap { shard_count: settings.shard_count.load(Relaxed) };
        let ratio = settings.shed_ratios.get(usize::from(shard_map.get_shard(session.slot()).0));
        ratio.map_or(0.0, |ratio| f64::from(ratio.load(Relaxed)) / f64::from(u16::MAX))
    }

    /// Counts an exchange once, as ineligible or as copied, and returns the final decision.
    pub fn count_decision(
        &self,
        direction: Direction,
        decision: Result<(), Skip>,
    ) -> Result<(), Skip> {
        let header = self.ring.segment.header();
        let counters = &header.counters[direction as usize];
        let limit = match direction {
            Direction::Inbound => header.settings.lease_limit.load(Acquire),
            Direction::Outbound => u64::MAX,
        };
        let decision = match decision {
            Err(Skip::Ineligible(_) | Skip::Dropped(DropReason::NoLease)) => decision,
            _ if counters.try_admit(limit) => decision,
            _ => Err(Skip::Dropped(DropReason::NoLease)),
        };
        match decision {
            Ok(()) => {}
            Err(Skip::Ineligible(reason)) => counters.count_ineligible(reason),
            Err(Skip::Dropped(reason)) => counters.count_dropped(reason),
        }
        decision
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::MonotonicTime;
    use shadowtee_config::{CaptureConfig, SessionKey};

    use super::*;
    use crate::{CopyOutcome, TeeListener};

    #[test]
    fn a_stream_that_stays_open_is_counted_once_without_its_owner() {
        let directory = tempfile::tempdir().unwrap();
        let socket = directory.path().join("tee.sock");
        let mut listener = TeeListener::bind(&socket).unwrap();
        let tee = Tee::start(TeeOptions { ring_bytes: 1 << 20, ..TeeOptions::new("test", socket) });
        let reader = shadowtee_testing::wait_until("a tee", || listener.accept().unwrap());
        let session_key = vec![SessionKey::Header("x-customer".into())];
        reader.set_lease_limit(u64::MAX);
        reader.set_config(&CaptureConfig { session_key, ..CaptureConfig::default() });
        let tee = tee.unwrap();
        shadowtee_testing::wait_until("the configuration", || tee.is_ready().then_some(()));
        let [mut stream, long_poll] = ["application/grpc", "text/plain"].map(|content_type| {
            let fields = [("content-type", content_type), ("x-customer", "7")];
            let headers =
                fields.into_iter().map(|(name, value)| (name.as_bytes(), value.as_bytes()));
            let (method, authority, target) = (b"POST", b"shop.test", b"/a.B/Watch");
            let head = RequestHead {
                method,
                scheme: Scheme::Http,
                authority,
                target,
                headers,
                is_upgrade: false,
            };
            tee.start_copy(Direction::Inbound, head)
        });
        let later = MonotonicTime(read_monotonic_clock().0 + 30_000_000_000);
        tee.0.open_copies.evict_copies(&tee.0.ring, later);
        let dropped = tee.read_counters().inbound.dropped;
        assert_eq!(dropped.get(DropReason::StreamTooLong), 1);
        let gap = tee.0.ring.segment.header().drops.get(0).unwrap();
        assert!(gap.session == SessionHash::from_key(b"7"));

        stream.push_response_body(b"more");
        assert!(matches!(stream.outcome(), Some(CopyOutcome::Dropped(_))));
        assert_eq!(tee.read_counters().inbound.dropped, dropped);
        assert!(long_poll.is_active());
    }
}
