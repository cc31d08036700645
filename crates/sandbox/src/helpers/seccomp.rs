//! The system call filters. They close the ways out that a network namespace does not cover.

use std::collections::BTreeMap;

use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule, sock_filter,
};

use super::Helper;
use crate::launch::{LaunchRequest, Program};

/// Other families, such as vsock, are not confined by a network namespace.
const ALLOWED_FAMILIES: [i32; 4] = [libc::AF_UNIX, libc::AF_INET, libc::AF_INET6, libc::AF_NETLINK];
const ALLOWED_IP_PROTOCOLS: [i32; 3] = [0, libc::IPPROTO_TCP, libc::IPPROTO_UDP];
/// io_uring creates sockets without `socket`, and `request_key` can run a program on the host.
const UNAVAILABLE_SYSCALLS: [i64; 9] = [
    libc::SYS_add_key,
    libc::SYS_bpf,
    libc::SYS_io_uring_enter,
    libc::SYS_io_uring_register,
    libc::SYS_io_uring_setup,
    libc::SYS_keyctl,
    libc::SYS_perf_event_open,
    libc::SYS_request_key,
    libc::SYS_userfaultfd,
];
/// What `socket` fails with for a family or protocol that is not allowed. The kernel has other
/// errors for those, which lets the self-check tell that the filter is in place.
pub(super) const SOCKET_ERROR: i32 = libc::EACCES;

type Rules = BTreeMap<i64, Vec<SeccompRule>>;

/// Returns compiled filters. A call from another architecture's ABI kills the process.
pub(super) fn build_filters(request: &LaunchRequest) -> Result<Vec<BpfProgram>, BackendError> {
    let mut filters = vec![
        compile_denial(build_socket_rules()?, SOCKET_ERROR)?,
        compile_denial(deny_syscalls(&UNAVAILABLE_SYSCALLS), libc::ENOSYS)?,
    ];
    if cfg!(target_arch = "x86_64") {
        filters.push(build_x32_filter());
    }
    if request.limits.is_some_and(|limits| limits.cpu_count.is_some()) {
        filters.push(compile_denial(deny_syscalls(&[libc::SYS_sched_setaffinity]), libc::EPERM)?);
    }
    if matches!(request.program, Program::Helper(Helper::Interceptor)) {
        filters.push(compile_denial(
            deny_syscalls(&[libc::SYS_socket, libc::SYS_connect]),
            libc::EPERM,
        )?);
    }
    Ok(filters)
}

pub(super) fn encode_filter(filter: &BpfProgram) -> Vec<u8> {
    filter.iter().flat_map(encode_instruction).collect()
}

fn deny_syscalls(syscalls: &[i64]) -> Rules {
    syscalls.iter().map(|&syscall| (syscall, Vec::new())).collect()
}

fn build_socket_rules() -> Result<Rules, BackendError> {
    const FAMILY: u8 = 0;
    const PROTOCOL: u8 = 2;
    let compare = |index, operator, value: i32| {
        SeccompCondition::new(index, SeccompCmpArgLen::Dword, operator, value as u64)
    };
    // Matches if the argument at `index` is none of `allowed_values`, within `family` if given.
    let deny_others = |family: Option<i32>, index, allowed_values: &[i32]| {
        let conditions =
            (family.map(|family| compare(FAMILY, SeccompCmpOp::Eq, family)).into_iter())
                .chain(allowed_values.iter().map(|&value| compare(index, SeccompCmpOp::Ne, value)));
        SeccompRule::new(conditions.collect::<Result<_, _>>()?)
    };
    let socket_rules = vec![
        deny_others(None, FAMILY, &ALLOWED_FAMILIES)?,
        deny_others(Some(libc::AF_INET), PROTOCOL, &ALLOWED_IP_PROTOCOLS)?,
        deny_others(Some(libc::AF_INET6), PROTOCOL, &ALLOWED_IP_PROTOCOLS)?,
        deny_others(Some(libc::AF_NETLINK), PROTOCOL, &[libc::NETLINK_ROUTE])?,
    ];
    let socketpair_rules = vec![deny_others(None, FAMILY, &[libc::AF_UNIX])?];
    Ok(Rules::from([(libc::SYS_socket, socket_rules), (libc::SYS_socketpair, socketpair_rules)]))
}

fn compile_denial(rules: Rules, errno: i32) -> Result<BpfProgram, BackendError> {
    compile_filter(rules, SeccompAction::Errno(errno as u32))
}

pub(super) fn compile_filter(
    rules: Rules,
    action: SeccompAction,
) -> Result<BpfProgram, BackendError> {
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, SeccompAction::Allow, action, architecture)?.try_into()
}

/// x32 calls pass the x86-64 architecture check but have their own numbers, so they would match no
/// rule.
fn build_x32_filter() -> BpfProgram {
    const X32_SYSCALL_BIT: u32 = 0x4000_0000;
    let build_instruction = |code: u32, k, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    vec![
        build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        build_instruction(libc::BPF_JMP | libc::BPF_JGE | libc::BPF_K, X32_SYSCALL_BIT, 1),
        build_instruction(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32, 0),
        build_instruction(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ]
}

fn encode_instruction(instruction: &sock_filter) -> Vec<u8> {
    [
        &instruction.code.to_ne_bytes()[..],
        &[instruction.jt, instruction.jf],
        &instruction.k.to_ne_bytes(),
    ]
    .concat()
}
