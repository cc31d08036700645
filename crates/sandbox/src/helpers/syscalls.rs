//! The system calls that have no safe wrapper.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mount::{MountFlags, mount};
use rustix::process::{Signal, set_parent_process_death_signal};
use rustix::thread::{CpuSet, UnshareFlags, sched_setaffinity};

pub(super) fn check_status(status: libc::c_long) -> io::Result<()> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Closes every descriptor above standard error. A helper calls it before it opens anything.
pub(super) fn close_inherited_descriptors() -> io::Result<()> {
    // SAFETY: no Rust object owns a descriptor yet, so none is left with a dangling one.
    check_status(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) })
}

pub(super) fn unshare_namespaces(flags: UnshareFlags) -> io::Result<()> {
    assert!(!flags.contains(UnshareFlags::FILES));
    // SAFETY: only `FILES` can invalidate descriptors.
    Ok(unsafe { rustix::thread::unshare_unsafe(flags) }?)
}

/// Makes a detached mount private. With `user_namespace`, also maps its owners through that.
pub(super) fn configure_tree(
    tree: BorrowedFd<'_>,
    user_namespace: Option<BorrowedFd<'_>>,
) -> io::Result<()> {
    let attributes = libc::mount_attr {
        attr_set: user_namespace.map_or(0, |_| libc::MOUNT_ATTR_IDMAP),
        attr_clr: 0,
        propagation: libc::MS_PRIVATE,
        userns_fd: user_namespace.map_or(0, |namespace| namespace.as_raw_fd() as u64),
    };
    let (path, size) = (c"".as_ptr(), size_of_val(&attributes));
    // SAFETY: `path` and `attributes` outlive the call, and `size` is the size of `attributes`.
    check_status(unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            tree.as_raw_fd(),
            path,
            libc::AT_EMPTY_PATH,
            &raw const attributes,
            size,
        )
    })
}

/// Returns the error of an `io_uring_setup` whose arguments are invalid.
pub(super) fn probe_io_uring() -> io::Result<()> {
    // SAFETY: the kernel rejects the null parameters before it creates anything.
    check_status(unsafe { libc::syscall(libc::SYS_io_uring_setup, 0, std::ptr::null::<u8>()) })
}

/// Makes `command` start in a new user namespace.
pub(super) fn start_in_user_namespace(command: &mut Command) {
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(|| unshare_namespaces(UnshareFlags::NEWUSER)) };
}

/// Makes `command` start with its niceness raised by `increment`, and on `cpus` if given.
pub(super) fn start_with_low_priority(command: &mut Command, increment: i32, cpus: Option<CpuSet>) {
    let prepare = move || {
        rustix::process::nice(increment)?;
        Ok(cpus.map_or(Ok(()), |cpus| sched_setaffinity(None, &cpus))?)
    };
    // SAFETY: the closure makes only system calls and does not allocate.
    unsafe { command.pre_exec(prepare) };
}

/// Makes `command` start in the cgroup whose `cgroup.procs` is open as `cgroup_processes`.
pub(super) fn start_in_cgroup(command: &mut Command, cgroup_processes: OwnedFd) {
    let prepare = move || Ok(rustix::io::write(&cgroup_processes, b"0").map(drop)?);
    // SAFETY: the closure makes one system call and does not allocate.
    unsafe { command.pre_exec(prepare) };
}

/// Prepares `command` to be PID 1 of a new namespace: it dies with the process that `parent_pidfd`
/// refers to, and mounts that namespace's `/proc`.
pub(super) fn start_as_init(command: &mut Command, parent_pidfd: OwnedFd) {
    let prepare = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the previous line, and `getppid` is always 0 here.
        if poll(&mut [PollFd::new(&parent_pidfd, PollFlags::IN)], Some(&Timespec::default()))? > 0 {
            return Err(rustix::io::Errno::SRCH.into());
        }
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
        Ok(mount(c"proc", c"/proc", c"proc", flags, None)?)
    };
    // SAFETY: the closure makes only system calls and does not allocate.
    unsafe { command.pre_exec(prepare) };
}
