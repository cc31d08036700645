//! Gives a serving pair to one request at a time, in the order of the captures.
//!
//! Sessions can share a service's memory, as with a cache that another session's write invalidates. The next
//! request may still be waiting for its session's previous verdict, so an idle pair waits for it, but only for
//! a share of the time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::sleep;

use super::pending::{PendingRequests, RequestKey};
use crate::execution_memory::ExecutionMemory;

/// The longest wait for one request. It covers the start of a spare pair.
const MAX_WAIT: Duration = Duration::from_secs(5);
/// A pair waits for at most one in this many seconds.
const WAIT_DIVISOR: u32 = 5;

pub(super) struct Turns {
    /// By key and order of arrival.
    waiters: RefCell<BTreeMap<(RequestKey, u64), Rc<Notify>>>,
    arrival_count: Cell<u64>,
    /// `None` during a turn.
    idle_since: Cell<Option<Instant>>,
    /// The largest key that has had its turn.
    last_key: Cell<RequestKey>,
    /// Since when the idle pair has been waiting for a request.
    blocked_since: Cell<Option<Instant>>,
    /// The time at which the waits so far, multiplied by [`WAIT_DIVISOR`], have elapsed.
    repaid_at: Cell<Instant>,
}

/// The exclusive use of the pair.
pub(super) struct Turn<'a>(&'a Turns);

/// An entry of [`Turns::waiters`]. Dropping it lets the next one proceed.
struct Waiter<'a>(&'a Turns, (RequestKey, u64));

impl Turns {
    pub fn new() -> Self {
        Self {
            waiters: RefCell::default(),
            arrival_count: Cell::default(),
            idle_since: Cell::new(Some(Instant::now())),
            last_key: Cell::default(),
            blocked_since: Cell::default(),
            repaid_at: Cell::new(Instant::now()),
        }
    }

    pub fn get_last_key(&self) -> RequestKey {
        self.last_key.get()
    }

    /// Returns how many requests have a turn or wait for one.
    pub fn count_requests(&self) -> usize {
        self.waiters.borrow().len() + usize::from(self.idle_since.get().is_none())
    }

    /// Returns for how long no request has had a turn.
    pub fn get_idle_time(&self) -> Duration {
        self.idle_since.get().map(|time| time.elapsed()).unwrap_or_default()
    }

    /// Waits for a turn before that of every waiting request.
    pub async fn wait_for_first_turn(&self) -> Turn<'_> {
        self.wait_for_turn(RequestKey::default(), None, None).await
    }

    /// Waits for the turn of the request `key`, which follows the earlier ones of `expected`. It also waits for room in
    /// `memory`, which has the partition's buffer size.
    pub async fn wait_for_turn(
        &self,
        key: RequestKey,
        expected: Option<&PendingRequests>,
        memory: Option<(&ExecutionMemory, usize)>,
    ) -> Turn<'_> {
        let entry = (key, self.arrival_count.replace(self.arrival_count.get() + 1));
        let (signal, mut has_yielded) = (Rc::new(Notify::new()), false);
        self.waiters.borrow_mut().insert(entry, signal.clone());
        let waiter = Waiter(self, entry);
        loop {
            let is_first = self.waiters.borrow().keys().next() == Some(&entry);
            if !is_first || self.idle_since.get().is_none() {
                signal.notified().await;
                continue;
            }
            if let Some((memory, _)) = memory.filter(|it| it.0.is_exhausted_for(key, it.1)) {
                tokio::select! {
                    () = memory.wait_for_release() => continue,
                    () = signal.notified() => continue,
                }
            }
            let next = expected.and_then(|it| it.find_next_request(self.last_key.get()));
            let Some((_, end)) = next.filter(|next| next.0 < key) else { break };
            match self.begin_wait() {
                Duration::ZERO if has_yielded => break,
                // A session whose verdict needs no further execution is about to continue.
                Duration::ZERO => (has_yielded, ()) = (true, yield_now().await),
                timeout => tokio::select! {
                    _ = end.wait() => {}
                    () = signal.notified() => {}
                    () = sleep(timeout) => {}
                },
            }
        }
        if let Some(start) = self.blocked_since.take() {
            self.repaid_at.update(|time| time.max(start) + start.elapsed() * WAIT_DIVISOR);
        }
        self.last_key.update(|last_key| last_key.max(key));
        self.idle_since.set(None);
        drop(waiter);
        Turn(self)
    }

    fn wake_first_waiter(&self) {
        self.waiters.borrow().values().next().inspect(|signal| signal.notify_one());
    }

    /// Whether the pair is idle although its first waiting request is there, because `memory` has no room for that.
    pub fn is_waiting_for_memory(&self, memory: &ExecutionMemory, buffer_bytes: usize) -> bool {
        let first_key = self.waiters.borrow().keys().next().map(|entry| entry.0);
        first_key.is_some_and(|key| memory.is_exhausted_for(key, buffer_bytes))
    }

    /// Returns how much longer the idle pair may wait.
    fn begin_wait(&self) -> Duration {
        let start = self.blocked_since.get().unwrap_or_else(Instant::now);
        self.blocked_since.set(Some(start));
        let debt = self.repaid_at.get().saturating_duration_since(start) / WAIT_DIVISOR;
        let timeout = MAX_WAIT.saturating_sub(debt + start.elapsed());
        // A shorter sleep would last this long too.
        if timeout < Duration::from_millis(1) { Duration::ZERO } else { timeout }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.idle_since.set(Some(Instant::now()));
        self.0.wake_first_waiter();
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.waiters.borrow_mut().remove(&self.1);
        if self.0.idle_since.get().is_some() {
            self.0.wake_first_waiter();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use shadowtee_capture::{CaptureId, Timestamp};

    use super::*;

    fn build_key(time: i64) -> RequestKey {
        (Timestamp(time as _), CaptureId::default())
    }

    #[tokio::test]
    async fn an_idle_pair_waits_for_an_earlier_request_until_that_has_had_its_turn_or_ended() {
        let (turns, pending) = (Turns::new(), PendingRequests::default());
        let [_first, second, _third] = [1, 2, 3].map(|it| pending.add_key(build_key(it)));
        let mut last = Box::pin(turns.wait_for_turn(build_key(3), Some(&pending), None));
        assert!((&mut last).now_or_never().is_none());
        drop(turns.wait_for_turn(build_key(1), Some(&pending), None).now_or_never().unwrap());
        assert!((&mut last).now_or_never().is_none());
        drop(second);
        assert!(last.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_cancelled_wait_blocks_no_later_request() {
        let turns = Turns::new();
        let turn = turns.wait_for_first_turn().await;
        let [mut earlier, mut later] =
            [1, 2].map(|it| Box::pin(turns.wait_for_turn(build_key(it), None, None)));
        assert!((&mut earlier).now_or_never().or((&mut later).now_or_never()).is_none());
        drop((turn, earlier));
        assert!(later.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_request_that_waits_for_memory_lets_an_earlier_one_pass() {
        let (turns, memory) = (Turns::new(), ExecutionMemory::default());
        let account = memory.open_account(build_key(2));
        memory.add_result(build_key(2).1, 1 << 30);
        let wait = |time| Box::pin(turns.wait_for_turn(build_key(time), None, Some((&memory, 0))));
        let mut later = wait(3);
        assert!((&mut later).now_or_never().is_none());
        assert!(wait(1).now_or_never().is_some());
        assert!((&mut later).now_or_never().is_none() && turns.is_waiting_for_memory(&memory, 0));
        drop(account);
        assert!(later.now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_pair_that_has_used_its_share_of_waiting_skips_a_request() {
        let (turns, pending) = (Turns::new(), PendingRequests::default());
        let _guards = [1, 2].map(|it| pending.add_key(build_key(it)));
        turns.repaid_at.set(Instant::now() + Duration::from_hours(1));
        drop(turns.wait_for_turn(build_key(2), Some(&pending), None).await);
        assert!(turns.wait_for_turn(build_key(1), Some(&pending), None).now_or_never().is_some());
        assert_eq!(turns.get_last_key(), build_key(2));
    }
}
