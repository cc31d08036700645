//! The tracer's system calls that have no safe wrapper.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::ptr::{from_ref, null, null_mut};

use nix::sys::signal::SigSet;
use nix::unistd::Pid;
use rustix::process::Signal;

use super::time_format::TimeFormat;
use crate::helpers::syscalls::check_status;

const TFD_IOC_SET_TICKS: libc::Ioctl = libc::_IOW::<u64>(b'T' as u32, 0);

/// Resumes a stopped tracee with `PTRACE_CONT`, `PTRACE_SYSCALL` or `PTRACE_LISTEN`. nix has neither
/// the last of these nor real-time signals.
pub(super) fn resume_tracee(request: u32, tid: i32, signal: i32) -> io::Result<()> {
    assert!([libc::PTRACE_CONT, libc::PTRACE_SYSCALL, libc::PTRACE_LISTEN].contains(&request));
    // SAFETY: these requests access no memory of this process.
    check_status(unsafe { libc::ptrace(request, tid, 0_usize, signal as usize) })
}

/// A signal that stays pending until this thread waits for it.
pub(super) struct BlockedSignal(SigSet);

impl BlockedSignal {
    pub(super) fn new(signal: Signal) -> io::Result<Self> {
        let signals = SigSet::from(nix::sys::signal::Signal::try_from(signal.as_raw())?);
        signals.thread_block()?;
        Ok(Self(signals))
    }

    /// It may also return early.
    pub(super) fn wait(&self, timeout_ns: Option<i64>) {
        let fields = timeout_ns.map(|timeout_ns| TimeFormat::Timespec.encode(timeout_ns));
        let timeout = fields.map(|[tv_sec, tv_nsec]| libc::timespec { tv_sec, tv_nsec });
        let timeout = timeout.as_ref().map_or(null(), from_ref);
        // SAFETY: the set and the timeout outlive the call, and both other pointers may be null.
        unsafe { libc::sigtimedwait(self.0.as_ref(), null_mut(), timeout) };
    }
}

/// Makes a timerfd readable, and wakes its waiters before it returns.
pub(super) fn set_expiration_count(timerfd: &OwnedFd, expiration_count: u64) -> io::Result<()> {
    // SAFETY: the request reads one `u64`, which outlives the call.
    let status =
        unsafe { libc::ioctl(timerfd.as_raw_fd(), TFD_IOC_SET_TICKS, &raw const expiration_count) };
    check_status(status.into())
}

/// The kernel's `siginfo_t` for `SI_TIMER`.
#[derive(Default)]
#[repr(C)]
pub(super) struct TimerSignal {
    signal: i32,
    errno: i32,
    code: i32,
    alignment: i32,
    timer_id: i32,
    overrun_count: i32,
    value: u64,
    padding: [u64; 12],
}

const _: () = assert!(size_of::<TimerSignal>() == size_of::<libc::siginfo_t>());

impl TimerSignal {
    pub(super) fn new(signal: i32, timer_id: i32, overrun_count: i32, value: u64) -> Self {
        Self { signal, code: libc::SI_TIMER, timer_id, overrun_count, value, ..Self::default() }
    }

    /// Sends it to the thread `tid` of `pid`, or else to any of its threads.
    pub(super) fn send(&self, pid: Pid, tid: Option<i32>) -> io::Result<()> {
        let (pid, signal, information) = (pid.as_raw(), self.signal, from_ref(self));
        // SAFETY: both calls read one `siginfo_t`, whose size `self` has.
        check_status(unsafe {
            match tid {
                Some(tid) => {
                    libc::syscall(libc::SYS_rt_tgsigqueueinfo, pid, tid, signal, information)
                }
                None => libc::syscall(libc::SYS_rt_sigqueueinfo, pid, signal, information),
            }
        })
    }
}
