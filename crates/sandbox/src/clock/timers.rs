//! The worker's view of the virtual timers of one process tree, which its tracer keeps.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};

use rustix::fs::{Mode, OFlags, SealFlags, openat};
use rustix::io::Errno;
use rustix::process::{Signal, pidfd_send_signal};

use super::PageMapping;

pub(crate) const NO_DEADLINE: i64 = i64::MAX;
/// Makes a tracer read the clock again. The stops of its tracees raise the same signal, so it waits
/// for both with one system call.
pub(crate) const TRACER_SIGNAL: Signal = Signal::CHILD;

/// A page that a tracer writes. No sandboxed process can map it.
#[repr(C)]
pub(crate) struct DeadlinePage {
    /// The earliest deadline, on the virtual monotonic clock. It includes a wait before its thread
    /// blocks, and a due timer until its thread is runnable.
    pub(crate) deadline_ns: AtomicI64,
    /// How many threads have started or ended. A thread is counted before its creator continues, unless
    /// that has passed `CLONE_UNTRACED`.
    pub(crate) thread_event_count: AtomicU64,
}

impl DeadlinePage {
    pub(crate) fn create() -> io::Result<(PageMapping<Self>, OwnedFd)> {
        let (page, descriptor) =
            PageMapping::<Self>::create("shadowtee-deadline", SealFlags::empty())?;
        page.deadline_ns.store(NO_DEADLINE, Ordering::SeqCst);
        Ok((page, descriptor))
    }
}

pub(crate) struct TreeTimers {
    page: PageMapping<DeadlinePage>,
    /// The tracer's directory in `/proc`, unless the tree ended before it was opened.
    tracer: Option<OwnedFd>,
}

impl TreeTimers {
    /// `proc_directory` is that of the tree's outer PID namespace.
    pub(crate) fn new(
        page: PageMapping<DeadlinePage>,
        proc_directory: &OwnedFd,
    ) -> io::Result<Self> {
        match openat(proc_directory, "1", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()) {
            Err(Errno::NOENT | Errno::SRCH) => Ok(Self { page, tracer: None }),
            tracer => Ok(Self { page, tracer: Some(tracer?) }),
        }
    }

    pub(super) fn get_deadline_ns(&self) -> i64 {
        self.page.deadline_ns.load(Ordering::SeqCst)
    }

    pub(crate) fn get_thread_event_count(&self) -> u64 {
        self.page.thread_event_count.load(Ordering::SeqCst)
    }

    pub(super) fn wake_tracer(&self) {
        let result = self.tracer.as_ref().map(|tracer| pidfd_send_signal(tracer, TRACER_SIGNAL));
        // A tracer that was killed has left its last deadline behind.
        if matches!(result, None | Some(Err(Errno::SRCH))) {
            self.page.deadline_ns.store(NO_DEADLINE, Ordering::SeqCst);
        }
    }
}
