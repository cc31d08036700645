//! Puts a process tree on the virtual clock.
//!
//! The tracer is PID 1 of the outer PID namespace and the parent of bubblewrap, so no sandboxed
//! process can name it, and the tree dies with it. It has no capability in its own user namespace.

mod emulation;
mod interval_timers;
#[allow(unsafe_code)]
mod payload;
mod rules;
mod stops;
#[allow(unsafe_code)]
mod syscalls;
mod time_format;
mod timed_calls;
mod timer_files;
mod timer_queue;
mod tracee;
mod vdso;
mod wait_history;
mod waits;

use std::os::fd::{AsRawFd, OwnedFd};
use std::process::{ExitCode, Stdio};

use nix::sys::ptrace::{self, Options};
use nix::unistd::Pid;
use seccompiler::SeccompAction;

use self::rules::{Rules, list_virtual_clocks};
use self::stops::StopHandler;
use self::timer_queue::TimerQueue;
use self::vdso::VdsoPatch;
use super::bubblewrap::{Bubblewrap, TracingFiles};
use super::staging::Bindings;
use super::{WorkerSocket, seccomp};
use crate::clock::{ClockReader, REAL_CLOCK_FIX};
use crate::error::{Result, SandboxError, SetupContext};
use crate::launch::LaunchRequest;

const TRACE_OPTIONS: Options = Options::PTRACE_O_EXITKILL
    .union(Options::PTRACE_O_TRACECLONE)
    .union(Options::PTRACE_O_TRACEEXEC)
    .union(Options::PTRACE_O_TRACEFORK)
    .union(Options::PTRACE_O_TRACESECCOMP)
    .union(Options::PTRACE_O_TRACESYSGOOD)
    .union(Options::PTRACE_O_TRACEVFORK);

/// `launcher` sends the request with the clock page and, if there are any, the deadline page and standard
/// input.
pub(super) fn run_tracer(launcher: &WorkerSocket) -> Result<ExitCode> {
    let ((request, bindings), descriptors) = launcher.receive_request()?;
    let (handler, root_pid) =
        start_tree(&request, &bindings, descriptors).map_err(|error| launcher.send_error(error))?;
    launcher.send_reply((), &[])?;
    handler.run(root_pid).map(ExitCode::from).describe("wait for the traced processes")
}

fn start_tree(
    request: &LaunchRequest,
    bindings: &Bindings,
    descriptors: Vec<OwnedFd>,
) -> Result<(StopHandler, Pid)> {
    let mut descriptors = descriptors.into_iter();
    let Some(clock_page) = descriptors.next() else {
        return Err(SandboxError::Setup("the tracer received no clock page".into()));
    };
    let clock = ClockReader::map(&clock_page).describe("map the clock page")?;
    let deadline_page = request.has_virtual_timers.then(|| descriptors.next()).flatten();
    let timers = TimerQueue::new(deadline_page).describe("map the deadline page")?;
    let page_path = format!("/proc/1/fd/{}", clock_page.as_raw_fd());
    let patch = VdsoPatch::new(&page_path, &list_virtual_clocks(request.has_virtual_timers))
        .describe_with_fix("patch this kernel's vDSO", REAL_CLOCK_FIX)?;
    let rules = Rules::new(request.has_virtual_timers);
    let filter = (rules.to_seccomp_rules())
        .and_then(|rules| seccomp::compile_filter(rules, SeccompAction::Trace(0)))
        .describe("compile the virtual clock's seccomp filter")?;
    let (start_pipe, start_writer) = std::io::pipe().describe("create a pipe")?;
    let files = TracingFiles { clock_page, start_pipe: start_pipe.into(), filter };
    let (mut command, _inherited_files) =
        Bubblewrap::new(request)?.build_command(request, bindings, Some(files))?;
    command.stdin(descriptors.next().map_or_else(Stdio::null, Stdio::from));
    let mut child = command.spawn().describe("start bwrap")?;
    let root_pid = Pid::from_raw(child.id().cast_signed());
    // The empty transfers fail only where these system calls are forbidden.
    let result = ptrace::seize(root_pid, TRACE_OPTIONS)
        .and_then(|()| tracee::read_input(root_pid, 0, 0))
        .and_then(|_| tracee::write_output(root_pid, 0, &[]));
    if let Err(errno) = result {
        let _ = child.kill();
        let fix = format!(
            "The virtual clock needs ptrace: set the sysctl kernel.yama.ptrace_scope to 0 or 1, \
             allow ptrace, process_vm_readv and process_vm_writev in seccomp and AppArmor profiles, \
             and attach no debugger to shadowtee's children. Otherwise: {REAL_CLOCK_FIX}"
        );
        return Err(errno).describe_with_fix("trace a sandboxed process", &fix);
    }
    drop(start_writer);
    Ok((StopHandler::new(clock, patch, rules, timers), root_pid))
}
