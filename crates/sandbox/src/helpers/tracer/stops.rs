//! Handles the stops of traced threads. It never waits for one thread, so none can stall another.

use std::collections::HashMap;
use std::{fs, io};

use libc::user_regs_struct as Registers;
use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustix::process::{WaitOptions, WaitStatus, wait};

use super::emulation::{ReplacedArgument, answer_clock_call, translate_timer, translate_wait};
use super::interval_timers::{TimerCall, notify_owner};
use super::payload::{MAP_PAGE_ENTRY, PAGE_SLOT};
use super::rules::{Action, Rules};
use super::syscalls::{BlockedSignal, resume_tracee};
use super::timer_queue::{TimerId, TimerQueue};
use super::tracee::{skip_syscall, write_words};
use super::vdso::VdsoPatch;
use super::wait_history::WaitHistory;
use super::waits::{Wait, get_call_site};
use crate::clock::{ClockReader, REAL_CLOCK_FIX, TRACER_SIGNAL};

/// The code segment of a 64-bit process. seccomp kills any other at its first system call.
const CODE_SEGMENT_64: u64 = 0x33;
/// What `PTRACE_O_TRACESYSGOOD` makes of the stop at a system call's exit.
const SYSCALL_STOP_SIGNAL: i32 = libc::SIGTRAP | 0x80;

/// What a thread is in the middle of.
enum ThreadState {
    /// It runs the payload's `MAP_PAGE_ENTRY` in place of its program's first instruction.
    MappingPage { payload_address: u64, initial_registers: Box<Registers> },
    /// It is in a system call with a translated deadline.
    Translated(ReplacedArgument),
    /// It is in a system call whose timeout is a virtual timer.
    Waiting(Box<Wait>),
    /// A signal has interrupted such a call. Unless a handler runs, `restart_syscall` follows.
    Interrupted(Box<Wait>),
}

pub(super) struct StopHandler {
    clock: ClockReader,
    patch: VdsoPatch,
    rules: Rules,
    timers: TimerQueue,
    states: HashMap<Pid, ThreadState>,
    histories: HashMap<Pid, WaitHistory>,
}

impl StopHandler {
    pub(super) fn new(
        clock: ClockReader,
        patch: VdsoPatch,
        rules: Rules,
        timers: TimerQueue,
    ) -> Self {
        Self { clock, patch, rules, timers, states: HashMap::new(), histories: HashMap::new() }
    }

    /// Runs until `root_pid` has ended, and returns its status as a shell does.
    pub(super) fn run(mut self, root_pid: Pid) -> io::Result<u8> {
        let signal = BlockedSignal::new(TRACER_SIGNAL)?;
        let mut stops = HashMap::new();
        loop {
            // The kernel reports the newest thread first, so handling one stop at a time would let a
            // few busy threads starve the others.
            let Some((tid, status)) = wait(WaitOptions::NOHANG)? else {
                stops.drain().for_each(|(tid, status)| self.handle_stop(tid, status, root_pid));
                let timeout = self.fire_due_timers();
                signal.wait(timeout.filter(|_| !self.clock.is_frozen()));
                continue;
            };
            let tid = Pid::from_raw(tid.as_raw_pid());
            if status.stopped() {
                stops.insert(tid, status);
            } else if tid == root_pid {
                let signal_code = status.terminating_signal().map(|signal| 128 + signal);
                return Ok(status.exit_status().or(signal_code).unwrap_or(1) as u8);
            } else {
                self.timers.count_thread_event();
                stops.remove(&tid);
                self.take_state(tid);
                self.histories.remove(&tid);
                self.timers.remove_timers_of(tid);
            }
        }
    }

    /// Returns the nanoseconds until the next timer.
    fn fire_due_timers(&mut self) -> Option<i64> {
        self.timers.fire_due_timers(self.clock.read_time().monotonic_ns, |id, expiration_count| {
            let result = match id.interval_timer {
                Some((kind, number)) => notify_owner(id.owner, kind, number, expiration_count),
                None => Ok(ptrace::interrupt(id.owner).is_ok()),
            };
            result.inspect_err(|error| kill_on_error(id.owner, error)).unwrap_or(false)
        })
    }

    fn take_state(&mut self, tid: Pid) -> Option<ThreadState> {
        self.timers.remove_timer(TimerId::for_wait(tid));
        self.states.remove(&tid)
    }

    fn handle_stop(&mut self, tid: Pid, status: WaitStatus, root_pid: Pid) {
        let signal = status.stopping_signal().unwrap_or(0);
        let (mut request, mut delivered_signal) = (libc::PTRACE_CONT, 0);
        let mut result = Ok(());
        match status.as_raw() >> 16 {
            // bubblewrap's own `execve` may still be in progress when the tracer attaches.
            libc::PTRACE_EVENT_EXEC if tid != root_pid => result = self.handle_exec(tid),
            libc::PTRACE_EVENT_CLONE | libc::PTRACE_EVENT_FORK | libc::PTRACE_EVENT_VFORK => {
                self.timers.count_thread_event();
            }
            libc::PTRACE_EVENT_SECCOMP => result = self.handle_syscall_entry(tid),
            libc::PTRACE_EVENT_STOP if signal != libc::SIGTRAP => request = libc::PTRACE_LISTEN,
            0 if signal == SYSCALL_STOP_SIGNAL => result = self.handle_syscall_exit(tid),
            0 => delivered_signal = signal,
            _ => {}
        }
        if matches!(
            self.states.get(&tid),
            Some(ThreadState::Translated(_) | ThreadState::Waiting(_))
        ) {
            request = libc::PTRACE_SYSCALL;
        }
        self.timers.publish_deadline();
        match result {
            Err(error) if is_stopped(tid) => kill_on_error(tid, &error),
            // The thread may have been killed while it was stopped.
            _ => drop(resume_tracee(request, tid.as_raw(), delivered_signal)),
        }
    }

    fn handle_exec(&mut self, pid: Pid) -> io::Result<()> {
        // The process's other threads have ended, and this one may have taken over their leader's ID.
        self.timers.count_thread_event();
        self.take_state(pid);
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
        let state = match (self.take_state(tid), self.rules.find_action(&registers)) {
            (Some(ThreadState::MappingPage { payload_address, initial_registers }), Some(_)) => {
                // `mmap` fails if the process has no free descriptor or may not open the page.
                if registers.rbx.cast_signed() > 0 {
                    write_words(tid, payload_address + PAGE_SLOT as u64, &[registers.rbx])?;
                }
                return skip_syscall(tid, *initial_registers, 0);
            }
            (Some(ThreadState::Interrupted(wait)), Some(Action::RestartWait))
                if wait.is_same_call(&registers) =>
            {
                Some(self.enter_wait(tid, wait)?)
            }
            (_, Some(action)) => self.apply_action(action, tid, registers)?,
            (state, None) => state,
        };
        self.states.extend(state.map(|state| (tid, state)));
        Ok(())
    }

    fn enter_wait(&mut self, tid: Pid, wait: Box<Wait>) -> io::Result<ThreadState> {
        let now = self.timers.get_moment(self.clock.read_time().monotonic_ns);
        wait.enter_call(tid, &mut self.timers, (self.histories.entry(tid).or_default(), now))?;
        Ok(ThreadState::Waiting(wait))
    }

    fn apply_action(
        &mut self,
        action: Action,
        tid: Pid,
        registers: Registers,
    ) -> io::Result<Option<ThreadState>> {
        let now = self.clock.read_time();
        let timer_call = TimerCall { tid, registers, now, timers: &mut self.timers };
        match action {
            Action::ReadClock(call) => answer_clock_call(call, tid, registers, now)?,
            Action::SetAlarm => timer_call.set_alarm()?,
            Action::SetTimer(kind) => timer_call.set_timer(kind)?,
            Action::GetTimer(kind) => timer_call.get_timer(kind)?,
            Action::RestartWait => {}
            Action::CountPoll => {
                let moment = self.timers.get_moment(now.monotonic_ns);
                let history = self.histories.entry(tid).or_default();
                if history.record_poll(get_call_site(&registers), moment) {
                    let wait = Wait::for_spinning_poll(registers, now.monotonic_ns);
                    return self.enter_wait(tid, Box::new(wait)).map(Some);
                }
            }
            Action::TranslateDeadline(index) => {
                return Ok(translate_wait(index, tid, registers, now)?.map(ThreadState::Translated));
            }
            Action::TranslateTimer(kind) => {
                let argument = translate_timer(kind, tid, registers, &self.clock)?;
                return Ok(argument.map(ThreadState::Translated));
            }
            Action::Wait(call) => {
                if let Some(wait) = Wait::read(call, tid, registers, now)? {
                    return self.enter_wait(tid, Box::new(wait)).map(Some);
                }
            }
        }
        Ok(None)
    }

    fn handle_syscall_exit(&mut self, tid: Pid) -> io::Result<()> {
        match self.take_state(tid) {
            Some(ThreadState::Translated(argument)) => argument.restore(tid),
            Some(ThreadState::Waiting(wait)) => {
                let now = self.timers.get_moment(self.clock.read_time().monotonic_ns);
                if wait.exit_call(tid, (self.histories.entry(tid).or_default(), now))? {
                    self.states.insert(tid, ThreadState::Interrupted(wait));
                }
                Ok(())
            }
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
        "shadowtee: killed {:?}, because the virtual clock cannot access its memory or timers: \
         {error}. Its executable must be readable. {REAL_CLOCK_FIX}\n",
        name.trim_end()
    );
    let _ = io::Write::write_all(&mut io::stderr(), message.as_bytes());
}
