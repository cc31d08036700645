//! The state of one producer's appends to one shard. At most one is in flight.

use std::time::{Duration, Instant};

use crate::shedding::ShardShedder;

/// After a refusal that a retry cannot fix by itself, the next attempt waits this long.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// The limit on a batch until the shard has stated one.
const INITIAL_BATCH_BYTES: usize = 8 << 10;
/// A transient failure delays the next attempt by a random time up to this, to spread the agents.
const MAX_RETRY_JITTER: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub(crate) struct Sender {
    pub is_in_flight: bool,
    /// The newest report that the shard has committed.
    pub reported_version: u64,
    /// Why the last append failed.
    pub error: Option<String>,
    retry_at: Option<Instant>,
    /// The limit in the shard's last reply.
    max_batch_bytes: Option<usize>,
    pub shedder: ShardShedder,
}

impl Sender {
    pub fn new(closing_lag: Duration) -> Self {
        let (is_in_flight, reported_version, error, retry_at, max_batch_bytes) = Default::default();
        let shedder = ShardShedder::new(closing_lag);
        Self { is_in_flight, reported_version, error, retry_at, max_batch_bytes, shedder }
    }

    pub fn is_ready(&self, now: Instant) -> bool {
        !self.is_in_flight && self.retry_at.is_none_or(|retry_at| now >= retry_at)
    }

    pub fn get_max_batch_bytes(&self) -> usize {
        self.max_batch_bytes.unwrap_or(INITIAL_BATCH_BYTES)
    }

    pub fn record_success(&mut self, max_batch_bytes: usize) {
        (self.is_in_flight, self.error, self.max_batch_bytes) =
            (false, None, Some(max_batch_bytes));
    }

    pub fn record_failure(&mut self, now: Instant, error: String, is_transient: bool) {
        (self.is_in_flight, self.error) = (false, Some(error));
        let delay =
            if is_transient { MAX_RETRY_JITTER.mul_f64(rand::random()) } else { REFUSAL_DELAY };
        self.retry_at = Some(now + delay);
    }
}
