//! Decides when a queue of suspects gets another runner, which is a task with sandboxes of its own.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::sync::Notify;

use super::Partition;

/// Another runner starts when work has waited this long.
pub(super) const MAX_QUEUE_TIME: Duration = Duration::from_secs(1);

pub(crate) type RunnerId = u32;

#[derive(Default)]
pub(super) struct RunnerPool {
    count: Cell<usize>,
    next_id: Cell<RunnerId>,
    /// The runner whose sandboxes are not running yet.
    starting: Cell<Option<RunnerId>>,
    signal: Notify,
}

impl Partition {
    /// Returns the ID of a new runner of `pool`, if the work that is `waiting_since` needs one. The
    /// first `min_count` start whatever the host's load.
    pub(super) fn try_add_runner(
        &self,
        pool: &RunnerPool,
        waiting_since: Option<Instant>,
        min_count: usize,
    ) -> Option<RunnerId> {
        let (host, count) = (&self.context.host, pool.count.get());
        let waiting_time = waiting_since.filter(|_| pool.starting.get().is_none())?.elapsed();
        // On a saturated host, a further runner only slows the others.
        let is_needed = count == 0
            || (waiting_time >= MAX_QUEUE_TIME
                && count < self.context.run.spec.replay.max_lanes.min(host.processor_count)
                && (count < min_count || host.spare_processors.try_acquire()));
        is_needed.then(|| {
            let id = pool.next_id.replace(pool.next_id.get().wrapping_add(1));
            pool.count.set(count + 1);
            pool.starting.set(Some(id));
            id
        })
    }
}

impl RunnerPool {
    pub fn mark_started(&self, id: RunnerId) {
        self.starting.update(|starting| starting.filter(|&starting| starting != id));
    }

    pub fn remove_runner(&self) {
        self.count.update(|count| count - 1);
    }

    pub fn notify_runners(&self) {
        self.signal.notify_waiters();
    }

    /// Waits for at most [`MAX_QUEUE_TIME`]. Returns whether there may be new work.
    pub async fn wait_for_work(&self, id: RunnerId) -> bool {
        self.mark_started(id);
        tokio::time::timeout(MAX_QUEUE_TIME, self.signal.notified()).await.is_ok()
    }
}
