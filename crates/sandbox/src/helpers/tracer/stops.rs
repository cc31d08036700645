//! Handles the stops of traced threads. It never waits for one thread, so none can stall another.

use std::collections::HashMap;
use std::{fs, io};

use libc::user_regs_struct as Registers;
use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::io::retry_on_intr;
use rustix::process::{WaitOptions, WaitStatus, wait};

use super::emulation::{ReplacedArgument, apply_action};
use super::payload::{MAP_PAGE_ENTRY, PAGE_SLOT};
use super::rules::Rules;
use super::tracee::{skip_syscall, write_words};
use super::vdso::VdsoPatch;
use crate::clock::{ClockReader, REAL_CLOCK_FIX};
use crate::helpers::syscalls::resume_tracee;

/// The code segment of a 64-bit process. seccomp kills any other at its first system call.
const CODE_SEGMENT_64: u64 = 0x33;
/// What `PTRACE_O_TRACESYSGOOD` makes of the stop at a system call's exit.
const SYSCALL_STOP_SIGNAL: i32 = libc::SIGTRAP | 0x80;

/// What a thread is in the middle of.
enum ThreadState {
    /// It runs the payload's `MAP_PAGE_ENTRY` in place of its program's first instruction.
    MappingPage { payload_address: u64, initial_registers: Box<Registers> },
    /// It is in a system call with a translated deadline.
    Waiting(ReplacedArgument),
}

pub(super) struct StopHandler {
    clock: ClockReader,
    patch: VdsoPatch,
    rules: Rules,
    states: HashMap<Pid, ThreadState>,
}

impl StopHandler {
    pub(super) fn new(clock: ClockReader, patch: VdsoPatch, rules: Rules) -> Self {
        Self { clock, patch, rules, states: HashMap::new() }
    }

    /// Runs until `root_pid` has ended, and returns its status as a shell does.
    pub(super) fn run(mut self, root_pid: Pid) -> io::Result<u8> {
        let mut stops = HashMap::new();
        loop {
            // The kernel reports the newest thread first, so handling one stop at a time would let a
            // few busy threads starve the others.
            let options = if stops.is_empty() { WaitOptions::empty() } else { WaitOptions::NOHANG };
            let Some((tid, status)) = retry_on_intr(|| wait(options))? else {
                stops.drain().for_each(|(tid, status)| self.handle_stop(tid, status, root_pid));
                continue;
            };
            let tid = Pid::from_raw(tid.as_raw_pid());
            if status.stopped() {
                stops.insert(tid, status);
            } else if tid == root_pid {
                let signal_code = status.terminating_signal().map(|signal| 128 + signal);
                return Ok(status.exit_status().or(signal_code).unwrap_or(1) as u8);
            } else {
                stops.remove(&tid);
                self.states.remove(&tid);
            }
        }
    }

    fn handle_stop(&mut self, tid: Pid, status: WaitStatus, root_pid: Pid) {
        let signal = status.stopping_signal().unwrap_or(0);
        let (mut request, mut delivered_signal) = (libc::PTRACE_CONT, 0);
        let mut result = Ok(());
        match status.as_raw() >> 16 {
            // bubblewrap's own `execve` may still be in progress when the tracer attaches.
            libc::PTRACE_EVENT_EXEC if tid != root_pid => result = self.handle_exec(tid),
            libc::PTRACE_EVENT_SECCOMP => result = self.handle_syscall_entry(tid),
            libc::PTRACE_EVENT_STOP if signal != libc::SIGTRAP => request = libc::PTRACE_LISTEN,
            0 if signal == SYSCALL_STOP_SIGNAL => result = self.handle_syscall_exit(tid),
            0 => delivered_signal = signal,
            _ => {}
        }
        if matches!(self.states.get(&tid), Some(ThreadState::Waiting(_))) {
            request = libc::PTRACE_SYSCALL;
        }
        match result {
            Err(error) if is_stopped(tid) => kill_on_error(tid, &error),
            // The thread may have been killed while it was stopped.
            _ => drop(resume_tracee(request, tid.as_raw(), delivered_signal)),
        }
    }

    fn handle_exec(&mut self, pid: Pid) -> io::Result<()> {
        self.states.remove(&pid);
        let registers = ptrace::getregs(pid)?;
        if registers.cs != CODE_SEGMENT_64 {
            return Ok(());
        }
        let payload_address = self.patch.apply(pid)?;
        ptrace::setregs(
            pid,
            Registers { rip: payload_address + MAP_PAGE_ENTRY as u64, ..registers },
        )?;
        let initial_registers = Box::new(registers);
        self.states.insert(pid, ThreadState::MappingPage { payload_address, initial_registers });
        Ok(())
    }

    fn handle_syscall_entry(&mut self, tid: Pid) -> io::Result<()> {
        let registers = ptrace::getregs(tid)?;
        let Some(action) = self.rules.find_action(&registers) else { return Ok(()) };
        if let Some(ThreadState::MappingPage { payload_address, initial_registers }) =
            self.states.remove(&tid)
        {
            // `mmap` fails if the process has no free descriptor or may not open the page.
            if registers.rbx.cast_signed() > 0 {
                write_words(tid, payload_address + PAGE_SLOT as u64, &[registers.rbx])?;
            }
            return skip_syscall(tid, *initial_registers, 0);
        }
        if let Some(argument) = apply_action(action, tid, registers, &self.clock)? {
            self.states.insert(tid, ThreadState::Waiting(argument));
        }
        Ok(())
    }

    fn handle_syscall_exit(&mut self, tid: Pid) -> io::Result<()> {
        match self.states.remove(&tid) {
            Some(ThreadState::Waiting(argument)) => argument.restore(tid),
            _ => Ok(()),
        }
    }
}

fn is_stopped(tid: Pid) -> bool {
    ptrace::getevent(tid).is_ok()
}

/// A process must not continue on the real clock.
fn kill_on_error(tid: Pid, error: &io::Error) {
    let name = fs::read_to_string(format!("/proc/{tid}/comm")).unwrap_or_default();
    let _ = kill(tid, Signal::SIGKILL);
    let message = format!(
        "shadowtee: killed {:?}, because the virtual clock cannot access its memory: {error}. Its \
         executable must be readable. {REAL_CLOCK_FIX}\n",
        name.trim_end()
    );
    let _ = io::Write::write_all(&mut io::stderr(), message.as_bytes());
}
