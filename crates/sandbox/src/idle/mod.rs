//! Detects that nothing in a sandbox is running.
//!
//! One pass over the threads' states is not enough, because work moves from a thread that is read
//! late to one that was read early. A snapshot is consistent if no thread's scheduler counters change
//! while the states are read. A thread that waits for a timer counts as asleep, except in a
//! [short sleep](short_sleep).

mod short_sleep;
mod tree;

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

pub(crate) use self::tree::ProcessTree;

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The poll interval is this fraction of the time waited so far, which bounds the relative overshoot.
const POLL_INTERVAL_DIVISOR: u32 = 4;

pub(crate) type SharedTree = Arc<Mutex<ProcessTree>>;

#[derive(Default)]
pub(crate) struct IdleMonitor {
    trees: Mutex<Vec<Weak<Mutex<ProcessTree>>>>,
}

impl IdleMonitor {
    /// Watches `tree` until the result is dropped.
    pub(crate) fn add_tree(&self, tree: ProcessTree) -> SharedTree {
        let (tree, mut trees) = (SharedTree::new(tree.into()), self.trees.lock());
        trees.retain(|tree| tree.strong_count() > 0);
        trees.push(Arc::downgrade(&tree));
        tree
    }

    /// `has_backlog` tells whether the caller itself has work of the sandbox to do. The checks read
    /// several files for each thread of the sandbox, so they run on another thread.
    pub(crate) async fn wait_until_idle(
        self: Arc<Self>,
        timeout: Duration,
        has_backlog: impl Fn() -> bool + Send + 'static,
    ) -> bool {
        let (start_time, (sender, receiver)) = (Instant::now(), tokio::sync::oneshot::channel());
        tokio::task::spawn_blocking(move || {
            while has_backlog() || !self.are_trees_idle(&has_backlog) {
                let elapsed = start_time.elapsed();
                if elapsed >= timeout || sender.is_closed() {
                    return;
                }
                let interval = (elapsed / POLL_INTERVAL_DIVISOR)
                    .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
                    .min(timeout - elapsed);
                std::thread::sleep(interval);
            }
            _ = sender.send(());
        });
        receiver.await.is_ok()
    }

    fn are_trees_idle(&self, has_backlog: impl Fn() -> bool) -> bool {
        let shared_trees: Vec<_> = self.trees.lock().iter().filter_map(Weak::upgrade).collect();
        let mut trees = Vec::from_iter(shared_trees.iter().map(|tree| tree.lock()));
        if trees.iter_mut().any(|tree| tree.is_last_busy_thread_awake()) {
            return false;
        }
        if !trees.iter_mut().all(|tree| tree.record_counters()) {
            return false;
        }
        // Only here is this conclusive. A later event changes its sender's counters, and an earlier
        // answer has already woken its receiver.
        if has_backlog() {
            return false;
        }
        // A running thread is marked as asleep just before it checks for work a last time. If it has
        // left its CPU only after the first reading of its counters, they have changed.
        if !trees.iter_mut().all(|tree| tree.are_threads_asleep())
            || !trees.iter_mut().all(|tree| tree.are_active_threads_blocked())
            || !trees.iter().all(|tree| tree.are_counters_unchanged())
        {
            return false;
        }
        trees.iter_mut().for_each(|tree| tree.mark_idle());
        true
    }
}
