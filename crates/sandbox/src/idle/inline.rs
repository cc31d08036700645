//! Waits for idleness on the caller's thread, which also runs the tasks that talk to the sandbox.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::time::{Duration, Instant};

use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe;
use tokio::sync::Mutex;
use tokio::task::yield_now;

use super::get_poll_interval;

/// How often the runtime's other tasks get to run after I/O, on top of the once before each check. Data
/// passes from the I/O driver to a connection's task, and from there to the task that awaits it.
const YIELDS_AFTER_IO: usize = 2;

pub(super) struct InlineWaiter {
    /// A timerfd, because tokio's timers have a resolution of 1 ms.
    poll_timer: Mutex<pipe::Receiver>,
    /// An epoll instance with the worker's ends of the sandbox's sockets and pipes.
    worker_descriptors: OwnedFd,
}

impl InlineWaiter {
    pub(super) fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let poll_timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self {
            poll_timer: Mutex::new(pipe::Receiver::from_owned_fd_unchecked(poll_timer)?),
            worker_descriptors: epoll::create(epoll::CreateFlags::CLOEXEC)?,
        })
    }

    pub(super) fn watch_descriptor(
        &self,
        descriptor: impl AsFd,
        flags: EventFlags,
    ) -> io::Result<()> {
        Ok(epoll::add(&self.worker_descriptors, descriptor, EventData::new_u64(0), flags)?)
    }

    pub(super) async fn wait_until_idle(
        &self,
        timeout: Duration,
        is_idle: impl Fn() -> bool,
    ) -> bool {
        let start_time = Instant::now();
        loop {
            // A request may still be on its way from the caller to its connection's task.
            for _ in 0..=if self.take_io_events() { YIELDS_AFTER_IO } else { 0 } {
                yield_now().await;
            }
            // A process that has fallen asleep meanwhile may be waiting for the worker to read or write.
            let is_asleep = is_idle();
            if is_asleep && !self.has_io_events() {
                return true;
            }
            let Some(interval) = get_poll_interval(start_time, timeout) else { return false };
            if !is_asleep && self.sleep(interval).await.is_err() {
                return false;
            }
        }
    }

    fn take_io_events(&self) -> bool {
        let mut events = [MaybeUninit::uninit(); 64];
        epoll::wait(&self.worker_descriptors, &mut events, Some(&Timespec::default()))
            .is_ok_and(|(events, _)| !events.is_empty())
    }

    fn has_io_events(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.worker_descriptors, PollFlags::IN)];
        poll(&mut descriptors, Some(&Timespec::default())) != Ok(0)
    }

    /// `duration` must not be zero. Fails if the runtime that created the sandbox has shut down.
    async fn sleep(&self, duration: Duration) -> io::Result<()> {
        let timer = self.poll_timer.lock().await;
        // Reporting `WouldBlock` clears the readiness.
        let _ = timer.try_io(|| io::Result::<()>::Err(io::ErrorKind::WouldBlock.into()));
        let it_value = duration.try_into().map_err(io::Error::other)?;
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&*timer, TimerfdTimerFlags::empty(), &setting)?;
        timer.readable().await
    }
}
