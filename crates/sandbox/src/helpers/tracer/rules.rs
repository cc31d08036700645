//! The system calls that read the wall clock or take a time on it. One table defines both the
//! seccomp filter that stops them and what the tracer then does.

use std::collections::BTreeMap;

use libc::user_regs_struct as Registers;
use seccompiler::{BackendError, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompRule};

use super::tracee::get_argument;

/// `CLOCK_TAI` reads the same as the others, as on a host whose TAI offset is not set.
pub(super) const WALL_CLOCKS: [i32; 4] = [
    libc::CLOCK_REALTIME,
    libc::CLOCK_REALTIME_COARSE,
    libc::CLOCK_REALTIME_ALARM,
    libc::CLOCK_TAI,
];
const SYS_FUTEX_WAIT: i64 = 455;

#[derive(Clone, Copy)]
pub(super) enum Action {
    AnswerClockGettime,
    AnswerGettimeofday,
    AnswerTime,
    /// The argument at this index points to a `timespec`.
    TranslateDeadline(u8),
    /// Argument 0 names a timer of any clock, and argument 2 points to an `itimerspec`.
    TranslateTimer(TimerKind),
}

#[derive(Clone, Copy)]
pub(super) enum TimerKind {
    Descriptor,
    Posix,
}

#[derive(Clone, Copy)]
enum Condition {
    /// The 32-bit argument at `index` has `value` in the bits of `mask`.
    Bits { index: u8, mask: i32, value: i32 },
    /// The argument at this index is not a null pointer.
    Pointer(u8),
}

struct Rule {
    syscall: i64,
    conditions: Vec<Condition>,
    action: Action,
}

pub(super) struct Rules(Vec<Rule>);

impl Rules {
    pub(super) fn new() -> Self {
        use Action::*;
        use Condition::*;
        let mut rules = Vec::new();
        let mut add_rule = |syscall, conditions: &[Condition], action| {
            rules.push(Rule { syscall, conditions: conditions.into(), action });
        };
        let equals = |index, value| Bits { index, mask: !0, value };
        let is_absolute = Bits { index: 1, mask: libc::TIMER_ABSTIME, value: libc::TIMER_ABSTIME };
        add_rule(libc::SYS_gettimeofday, &[], AnswerGettimeofday);
        add_rule(libc::SYS_time, &[], AnswerTime);
        for clock_id in WALL_CLOCKS {
            add_rule(libc::SYS_clock_gettime, &[equals(0, clock_id)], AnswerClockGettime);
            let conditions = [equals(0, clock_id), is_absolute];
            add_rule(libc::SYS_clock_nanosleep, &conditions, TranslateDeadline(2));
        }
        // glibc sets `FUTEX_CLOCK_REALTIME` on waits without a deadline too.
        for value in [
            libc::FUTEX_WAIT_BITSET | libc::FUTEX_CLOCK_REALTIME,
            libc::FUTEX_WAIT_REQUEUE_PI | libc::FUTEX_CLOCK_REALTIME,
            libc::FUTEX_LOCK_PI2 | libc::FUTEX_CLOCK_REALTIME,
            libc::FUTEX_LOCK_PI,
        ] {
            let operation = Bits { index: 1, mask: !libc::FUTEX_PRIVATE_FLAG, value };
            add_rule(libc::SYS_futex, &[operation, Pointer(3)], TranslateDeadline(3));
        }
        for (syscall, index) in [(libc::SYS_futex_waitv, 3), (SYS_FUTEX_WAIT, 4)] {
            let conditions = [Pointer(index), equals(index + 1, libc::CLOCK_REALTIME)];
            add_rule(syscall, &conditions, TranslateDeadline(index));
        }
        for syscall in [libc::SYS_mq_timedsend, libc::SYS_mq_timedreceive] {
            add_rule(syscall, &[Pointer(4)], TranslateDeadline(4));
        }
        add_rule(libc::SYS_timerfd_settime, &[is_absolute], TranslateTimer(TimerKind::Descriptor));
        add_rule(libc::SYS_timer_settime, &[is_absolute], TranslateTimer(TimerKind::Posix));
        Self(rules)
    }

    /// Returns `None` for a call that a filter of the program's own has stopped.
    pub(super) fn find_action(&self, registers: &Registers) -> Option<Action> {
        let is_met = |condition: &Condition| match *condition {
            Condition::Bits { index, mask, value } => {
                get_argument(registers, index) as i32 & mask == value
            }
            Condition::Pointer(index) => get_argument(registers, index) != 0,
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
