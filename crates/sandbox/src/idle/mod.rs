//! Detects that nothing in a sandbox is running.
//!
//! One pass over the threads' states is not enough, because work moves from a thread that is read
//! late to one that was read early. A snapshot is consistent if no thread is on a CPU at its start, and none
//! gets a time slice while the states are read. A thread that waits for a timer counts as asleep, except if the timer is
//! virtual and due, or real and a [short sleep](short_sleep).

mod inline;
mod proc_file;
mod process_table;
mod short_sleep;
mod thread;
mod tree;

use std::any::Any;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::epoll::EventFlags;

use self::inline::InlineWaiter;
pub(crate) use self::proc_file::list_process_ids;
pub use self::process_table::ProcessTable;
pub(crate) use self::tree::ProcessTree;
use crate::weak_list::WeakList;

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The poll interval is this fraction of the time waited so far, which bounds the relative overshoot.
const POLL_INTERVAL_DIVISOR: u32 = 4;

/// Keeps a process or a backlog in a sandbox's idle check until it is dropped.
#[must_use]
pub struct IdleWatch {
    _item: Arc<dyn Any + Send + Sync>,
}

pub(crate) struct IdleMonitor {
    trees: WeakList<Mutex<ProcessTree>>,
    backlogs: WeakList<Box<dyn Fn() -> bool + Send + Sync>>,
    inline_waiter: Option<InlineWaiter>,
}

impl IdleMonitor {
    /// With `is_inline`, the checks run on the caller's thread, and otherwise on a blocking one.
    pub(crate) fn new(is_inline: bool) -> io::Result<Self> {
        let inline_waiter = is_inline.then(InlineWaiter::new).transpose()?;
        Ok(Self { trees: WeakList::default(), backlogs: WeakList::default(), inline_waiter })
    }

    pub(crate) fn watch_tree(&self, tree: ProcessTree) -> IdleWatch {
        IdleWatch { _item: self.trees.add_item(tree.into()) }
    }

    pub(crate) fn watch_backlog(
        &self,
        has_backlog: impl Fn() -> bool + Send + Sync + 'static,
    ) -> IdleWatch {
        IdleWatch { _item: self.backlogs.add_item(Box::new(has_backlog)) }
    }

    /// Until `socket` is closed, the worker's tasks get to handle its I/O before the sandbox is idle.
    pub(crate) fn watch_connection(&self, socket: impl AsFd) -> io::Result<()> {
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::ET;
        self.inline_waiter.iter().try_for_each(|waiter| waiter.watch_descriptor(&socket, flags))
    }

    /// Until `pipe` is closed, the sandbox is busy while it holds data.
    pub(crate) fn watch_output(&self, pipe: impl AsFd) -> io::Result<()> {
        self.inline_waiter
            .iter()
            .try_for_each(|waiter| waiter.watch_descriptor(&pipe, EventFlags::IN))
    }

    pub(crate) async fn wait_until_idle(self: &Arc<Self>, timeout: Duration) -> bool {
        if let Some(waiter) = &self.inline_waiter {
            return waiter.wait_until_idle(timeout, || self.is_idle()).await;
        }
        let (start_time, (sender, receiver)) = (Instant::now(), tokio::sync::oneshot::channel());
        let monitor = self.clone();
        tokio::task::spawn_blocking(move || {
            while !monitor.is_idle() {
                match get_poll_interval(start_time, timeout) {
                    Some(interval) if !sender.is_closed() => std::thread::sleep(interval),
                    _ => return,
                }
            }
            _ = sender.send(());
        });
        receiver.await.is_ok()
    }

    pub(crate) fn measure_memory(&self) -> u64 {
        self.trees.list_items().iter().map(|tree| tree.lock().measure_memory()).sum()
    }

    fn is_idle(&self) -> bool {
        let has_backlog = || self.backlogs.list_items().iter().any(|has_backlog| has_backlog());
        if has_backlog() {
            return false;
        }
        let shared_trees = self.trees.list_items();
        let mut trees = Vec::from_iter(shared_trees.iter().map(|tree| tree.lock()));
        if trees.iter_mut().any(|tree| tree.is_last_busy_thread_awake()) {
            return false;
        }
        if !trees.iter_mut().all(|tree| tree.record_counters()) {
            return false;
        }
        // Only here is this conclusive. A later event changes its sender's counters, and an earlier
        // answer has already woken its receiver, which may be in a tree that has just been added.
        let is_known = |tree| shared_trees.iter().any(|known| Arc::ptr_eq(known, &tree));
        if has_backlog() || !self.trees.list_items().pop().is_none_or(is_known) {
            return false;
        }
        // A thread that has been woken meanwhile is still awake, or has had a time slice.
        if !trees.iter_mut().all(|tree| tree.are_threads_blocked())
            || !trees.iter_mut().all(|tree| tree.are_counters_unchanged())
        {
            return false;
        }
        trees.iter_mut().for_each(|tree| tree.mark_idle());
        true
    }
}

/// Returns `None` once `timeout` has passed since `start_time`.
fn get_poll_interval(start_time: Instant, timeout: Duration) -> Option<Duration> {
    let elapsed = start_time.elapsed();
    let interval = (elapsed / POLL_INTERVAL_DIVISOR).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
    (elapsed < timeout).then(|| interval.min(timeout - elapsed))
}
