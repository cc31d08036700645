//! Detects that nothing in a sandbox is running.
//!
//! One pass over the threads' states is not enough, because work moves from a thread that is read
//! late to one that was read early. A snapshot is consistent if no thread's scheduler counters change
//! while the states are read. A thread that waits for a timer counts as asleep.

mod tree;

use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe;

pub(crate) use self::tree::ProcessTree;
use self::tree::Scope;

const MIN_POLL_INTERVAL: Duration = Duration::from_micros(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// The poll interval is this fraction of the time waited so far, which bounds the relative overshoot.
const POLL_INTERVAL_DIVISOR: u32 = 4;
/// Other tasks run after the files of this many threads have been read.
const THREADS_PER_BATCH: usize = 128;

pub(crate) type SharedTree = Arc<tokio::sync::Mutex<ProcessTree>>;

#[derive(Default)]
pub(crate) struct IdleMonitor {
    trees: Mutex<Vec<Weak<tokio::sync::Mutex<ProcessTree>>>>,
}

impl IdleMonitor {
    /// Watches `tree` until the result is dropped.
    pub(crate) fn add_tree(&self, tree: ProcessTree) -> SharedTree {
        let (tree, mut trees) = (SharedTree::new(tree.into()), self.trees.lock());
        trees.retain(|tree| tree.strong_count() > 0);
        trees.push(Arc::downgrade(&tree));
        tree
    }

    /// `has_backlog` tells whether the caller itself has work of the sandbox to do.
    pub(crate) async fn wait_until_idle(
        &self,
        timeout: Duration,
        has_backlog: impl Fn() -> bool,
    ) -> bool {
        let (start_time, mut timer) = (Instant::now(), None);
        loop {
            if !has_backlog() && self.are_trees_idle(&has_backlog).await {
                return true;
            }
            let elapsed = start_time.elapsed();
            if elapsed >= timeout {
                return false;
            }
            let interval = (elapsed / POLL_INTERVAL_DIVISOR)
                .clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)
                .min(timeout - elapsed);
            if sleep_precisely(&mut timer, interval).await.is_err() {
                tokio::time::sleep(interval).await;
            }
        }
    }

    async fn are_trees_idle(&self, has_backlog: impl Fn() -> bool) -> bool {
        let shared_trees: Vec<_> = self.trees.lock().iter().filter_map(Weak::upgrade).collect();
        let mut trees = Vec::new();
        for tree in &shared_trees {
            trees.push(tree.lock().await);
        }
        if trees.iter_mut().any(|tree| tree.is_last_busy_thread_awake()) {
            return false;
        }
        let mut budget = Budget::default();
        for tree in &mut trees {
            if !tree.record_counters(&mut budget).await {
                return false;
            }
        }
        // Only here is this conclusive. A later event changes its sender's counters, and an earlier
        // answer has already woken its receiver.
        if has_backlog() {
            return false;
        }
        // A running thread is marked as asleep just before it checks for work a last time. The second
        // snapshot sees it running again.
        for scope in [Scope::AllThreads, Scope::ActiveThreads] {
            for tree in &mut trees {
                if !tree.are_threads_asleep(scope, &mut budget).await {
                    return false;
                }
            }
            for tree in &mut trees {
                if !tree.are_counters_unchanged(scope, &mut budget).await {
                    return false;
                }
            }
        }
        trees.iter_mut().for_each(|tree| tree.mark_idle());
        true
    }
}

/// Keeps a sandbox with thousands of threads from stalling the caller's runtime.
#[derive(Default)]
struct Budget {
    thread_count: usize,
}

impl Budget {
    async fn count_thread(&mut self) {
        self.thread_count += 1;
        if self.thread_count.is_multiple_of(THREADS_PER_BATCH) {
            tokio::task::yield_now().await;
        }
    }
}

/// tokio's timers round up to a whole millisecond.
async fn sleep_precisely(timer: &mut Option<pipe::Receiver>, duration: Duration) -> io::Result<()> {
    let timer = match timer {
        Some(timer) => timer,
        None => {
            let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
            let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
            timer.insert(pipe::Receiver::from_owned_fd_unchecked(descriptor)?)
        }
    };
    let it_value = duration.try_into().map_err(io::Error::other)?;
    let setting = Itimerspec { it_interval: Timespec::default(), it_value };
    timerfd_settime(&*timer, TimerfdTimerFlags::empty(), &setting)?;
    timer.readable().await?;
    // Reporting `WouldBlock` clears the readiness.
    let _ = timer.try_io(|| io::Result::<()>::Err(io::ErrorKind::WouldBlock.into()));
    Ok(())
}
