//! The system calls that read a virtual clock or take a time on it. One table defines both the
//! seccomp filter that stops them and what the tracer then does.

use std::collections::BTreeMap;

use libc::user_regs_struct as Registers;
use seccompiler::{BackendError, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};

use super::timed_calls::{Origin, POLL_CALL, TimedCall, list_timed_calls};
use super::tracee::get_argument;

/// `CLOCK_TAI` reads the same as the others, as on a host whose TAI offset is not set.
pub(super) const WALL_CLOCKS: [i32; 4] = [
    libc::CLOCK_REALTIME,
    libc::CLOCK_REALTIME_COARSE,
    libc::CLOCK_REALTIME_ALARM,
    libc::CLOCK_TAI,
];
/// With virtual timers, all of these read the same.
pub(super) const MONOTONIC_CLOCKS: [i32; 5] = [
    libc::CLOCK_MONOTONIC,
    libc::CLOCK_MONOTONIC_RAW,
    libc::CLOCK_MONOTONIC_COARSE,
    libc::CLOCK_BOOTTIME,
    libc::CLOCK_BOOTTIME_ALARM,
];

pub(super) fn list_virtual_clocks(has_virtual_timers: bool) -> Vec<i32> {
    [&WALL_CLOCKS[..], if has_virtual_timers { &MONOTONIC_CLOCKS } else { &[] }].concat()
}

#[derive(Clone, Copy)]
pub(super) enum Action {
    ReadClock(ClockCall),
    /// The argument at this index points to a `timespec`.
    TranslateDeadline(u8),
    /// Argument 0 names a timer of any clock, and argument 2 points to an `itimerspec`.
    TranslateTimer(TimerKind),
    // With virtual timers, these replace the two above.
    Wait(TimedCall),
    /// `poll` with a timeout of zero.
    CountPoll,
    RestartWait,
    SetAlarm,
    SetTimer(TimerKind),
    GetTimer(TimerKind),
}

#[derive(Clone, Copy)]
pub(super) enum ClockCall {
    ClockGettime,
    Gettimeofday,
    Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TimerKind {
    /// `ITIMER_REAL`.
    Alarm,
    Descriptor,
    Posix,
}

#[derive(Clone, Copy)]
pub(super) enum Condition {
    /// The 32-bit argument at `index` has `value` in the bits of `mask`.
    Bits { index: u8, mask: i32, value: i32 },
    /// The argument at this index is not a null pointer.
    Pointer(u8),
    /// The 32-bit argument at this index is not 0.
    NonZero(u8),
}

impl Condition {
    pub(super) fn equals(index: u8, value: i32) -> Self {
        Self::Bits { index, mask: !0, value }
    }

    /// Tests the `TIMER_ABSTIME` flag in argument 1.
    pub(super) fn is_absolute(expected: bool) -> Self {
        let mask = libc::TIMER_ABSTIME;
        Self::Bits { index: 1, mask, value: if expected { mask } else { 0 } }
    }
}

struct Rule {
    syscall: i64,
    conditions: Vec<Condition>,
    action: Action,
}

pub(super) struct Rules(Vec<Rule>);

impl Rules {
    pub(super) fn new(has_virtual_timers: bool) -> Self {
        use Action::*;
        let mut rules = Vec::new();
        let mut add_rule = |syscall, conditions: &[Condition], action| {
            rules.push(Rule { syscall, conditions: conditions.into(), action });
        };
        add_rule(libc::SYS_gettimeofday, &[], ReadClock(ClockCall::Gettimeofday));
        add_rule(libc::SYS_time, &[], ReadClock(ClockCall::Time));
        for clock_id in list_virtual_clocks(has_virtual_timers) {
            let conditions = [Condition::equals(0, clock_id)];
            add_rule(libc::SYS_clock_gettime, &conditions, ReadClock(ClockCall::ClockGettime));
        }
        for (syscall, conditions, call) in list_timed_calls() {
            if has_virtual_timers {
                add_rule(syscall, &conditions, Wait(call));
            } else if call.origin == Origin::WallClock {
                add_rule(syscall, &conditions, TranslateDeadline(call.timeout_index));
            }
        }
        if has_virtual_timers {
            let is_real_time = [Condition::equals(0, libc::ITIMER_REAL)];
            add_rule(libc::SYS_poll, &[Condition::equals(POLL_CALL.timeout_index, 0)], CountPoll);
            add_rule(libc::SYS_restart_syscall, &[], RestartWait);
            add_rule(libc::SYS_alarm, &[], SetAlarm);
            for (set_syscall, get_syscall, conditions, kind) in [
                (libc::SYS_setitimer, libc::SYS_getitimer, &is_real_time[..], TimerKind::Alarm),
                (libc::SYS_timer_settime, libc::SYS_timer_gettime, &[], TimerKind::Posix),
                (libc::SYS_timerfd_settime, libc::SYS_timerfd_gettime, &[], TimerKind::Descriptor),
            ] {
                add_rule(set_syscall, conditions, SetTimer(kind));
                add_rule(get_syscall, conditions, GetTimer(kind));
            }
        } else {
            let is_absolute = [Condition::is_absolute(true)];
            add_rule(
                libc::SYS_timerfd_settime,
                &is_absolute,
                TranslateTimer(TimerKind::Descriptor),
            );
            add_rule(libc::SYS_timer_settime, &is_absolute, TranslateTimer(TimerKind::Posix));
        }
        Self(rules)
    }

    /// Returns `None` for a call that a filter of the program's own has stopped.
    pub(super) fn find_action(&self, registers: &Registers) -> Option<Action> {
        let is_met = |condition: &Condition| match *condition {
            Condition::Bits { index, mask, value } => {
                get_argument(registers, index) as i32 & mask == value
            }
            Condition::Pointer(index) => get_argument(registers, index) != 0,
            Condition::NonZero(index) => get_argument(registers, index) as i32 != 0,
        };
        let mut rules = self.0.iter().filter(|rule| rule.syscall == registers.orig_rax as i64);
        rules.find(|rule| rule.conditions.iter().all(is_met)).map(|rule| rule.action)
    }

    pub(super) fn to_seccomp_rules(&self) -> Result<BTreeMap<i64, Vec<SeccompRule>>, BackendError> {
        let convert_condition = |condition: &Condition| match *condition {
            Condition::Bits { index, mask, value } => {
                let operator = SeccompCmpOp::MaskedEq(mask.cast_unsigned().into());
                SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value as u64)
            }
            Condition::Pointer(index) => {
                SeccompCondition::new(index, SeccompCmpArgLen::Qword, SeccompCmpOp::Ne, 0)
            }
            Condition::NonZero(index) => {
                SeccompCondition::new(index, SeccompCmpArgLen::Dword, SeccompCmpOp::Ne, 0)
            }
        };
        let mut seccomp_rules = BTreeMap::<_, Vec<_>>::new();
        for rule in &self.0 {
            // A system call with an empty list always matches.
            let alternatives = seccomp_rules.entry(rule.syscall).or_default();
            if !rule.conditions.is_empty() {
                let conditions = rule.conditions.iter().map(convert_condition);
                alternatives.push(SeccompRule::new(conditions.collect::<Result<_, _>>()?)?);
            }
        }
        Ok(seccomp_rules)
    }
}
