//! The position-independent code that is copied into each traced process's vDSO.

use std::mem::offset_of;

use crate::clock::{ClockPage, NANOSECONDS_PER_SECOND};

/// Holds the address of the kernel's `clock_gettime`.
pub(super) const KERNEL_FUNCTION_SLOT: usize = 0;
/// Holds the address of the clock page. While it is 0, the time comes from a traced system call.
pub(super) const PAGE_SLOT: usize = 8;
/// Holds a bit for each virtual clock's ID.
pub(super) const CLOCK_MASK_SLOT: usize = 16;
/// Holds the NUL-terminated path of the clock page.
pub(super) const PATH_SLOT: usize = 20;
/// Maps the clock page, and then makes a traced `clock_gettime` call with `mmap`'s result in `rbx`.
pub(super) const MAP_PAGE_ENTRY: usize = 44;
pub(super) const CLOCK_GETTIME_ENTRY: usize = 128;
pub(super) const GETTIMEOFDAY_ENTRY: usize = 192;
pub(super) const TIME_ENTRY: usize = 256;
pub(super) const PAYLOAD_BYTES: usize = 448;

// SAFETY: the assembly below defines the symbol as exactly this many read-only bytes.
unsafe extern "C" {
    #[link_name = "shadowtee_clock_payload"]
    pub(super) safe static PAYLOAD: [u8; PAYLOAD_BYTES];
}

std::arch::global_asm!(
    r#"
    .pushsection .rodata.shadowtee_clock_payload, "a"
    .globl shadowtee_clock_payload
    .hidden shadowtee_clock_payload
shadowtee_clock_payload:
.Lpayload:

    .org .Lpayload + {map_page_entry}
    mov eax, {sys_openat}
    lea rsi, [rip + .Lpayload + {path_slot}]
    xor edx, edx
    syscall
    mov r8, rax
    mov eax, {sys_mmap}
    xor edi, edi
    mov esi, {page_bytes}
    mov edx, {prot_read}
    mov r10d, {map_shared}
    xor r9d, r9d
    syscall
    mov rbx, rax
    mov eax, {sys_close}
    mov rdi, r8
    syscall
    mov eax, {sys_clock_gettime}
    xor edi, edi
    xor esi, esi
    syscall
    ud2

    .org .Lpayload + {clock_gettime_entry}
    endbr64
    cmp edi, 31
    ja 2f
    mov eax, [rip + .Lpayload + {clock_mask_slot}]
    bt eax, edi
    jnc 2f
    push rsi
    call .Lread_time
    pop rsi
    mov [rsi], rax
    mov [rsi + 8], rdx
    xor eax, eax
    ret
2:  jmp qword ptr [rip + .Lpayload + {kernel_function_slot}]

    .org .Lpayload + {gettimeofday_entry}
    endbr64
    test rsi, rsi
    jz 2f
    mov qword ptr [rsi], 0
2:  test rdi, rdi
    jz 3f
    push rdi
    xor edi, edi
    call .Lread_time
    pop rdi
    mov [rdi], rax
    // Divides the nanoseconds by 1000.
    imul rdx, rdx, 274877907
    shr rdx, 38
    mov [rdi + 8], rdx
3:  xor eax, eax
    ret

    .org .Lpayload + {time_entry}
    endbr64
    push rdi
    xor edi, edi
    call .Lread_time
    pop rdi
    test rdi, rdi
    jz 2f
    mov [rdi], rax
2:  ret

    // Reads the clock in edi as `ClockReader::read_time` does. Returns the seconds in rax and the
    // nanoseconds in rdx.
.Lread_time:
    mov rax, [rip + .Lpayload + {page_slot}]
    test rax, rax
    jz 2f
    push rbx
    push r12
    push rdi
    sub rsp, 16
    mov rbx, rax
3:  mov r12, [rbx + {sequence_field}]
    and r12, -2
    mov rax, [rbx + {frozen_field}]
    test rax, rax
    jnz 4f
    mov edi, {clock_monotonic}
    mov rsi, rsp
    call qword ptr [rip + .Lpayload + {kernel_function_slot}]
    imul rax, [rsp], {nanoseconds_per_second}
    add rax, [rsp + 8]
    add rax, [rbx + {monotonic_offset_field}]
4:  mov ecx, [rsp + 16]
    mov edx, {wall_clock_mask}
    bt edx, ecx
    jnc 5f
    add rax, [rbx + {wall_offset_field}]
    cmp rax, [rbx + {ceiling_field}]
    cmovg rax, [rbx + {ceiling_field}]
5:  cmp r12, [rbx + {sequence_field}]
    jne 3b
    add rsp, 24
    pop r12
    pop rbx
    mov ecx, {nanoseconds_per_second}
    xor edx, edx
    div rcx
    ret
2:  sub rsp, 16
    mov eax, {sys_clock_gettime}
    mov rsi, rsp
    syscall
    pop rax
    pop rdx
    ret

    .org .Lpayload + {payload_bytes}
    .popsection
    "#,
    kernel_function_slot = const KERNEL_FUNCTION_SLOT,
    page_slot = const PAGE_SLOT,
    clock_mask_slot = const CLOCK_MASK_SLOT,
    path_slot = const PATH_SLOT,
    map_page_entry = const MAP_PAGE_ENTRY,
    clock_gettime_entry = const CLOCK_GETTIME_ENTRY,
    gettimeofday_entry = const GETTIMEOFDAY_ENTRY,
    time_entry = const TIME_ENTRY,
    payload_bytes = const PAYLOAD_BYTES,
    page_bytes = const size_of::<ClockPage>(),
    sequence_field = const offset_of!(ClockPage, sequence),
    frozen_field = const offset_of!(ClockPage, frozen_ns),
    monotonic_offset_field = const offset_of!(ClockPage, monotonic_offset_ns),
    wall_offset_field = const offset_of!(ClockPage, wall_offset_ns),
    ceiling_field = const offset_of!(ClockPage, ceiling_ns),
    wall_clock_mask = const build_clock_mask(&super::rules::WALL_CLOCKS),
    nanoseconds_per_second = const NANOSECONDS_PER_SECOND,
    clock_monotonic = const libc::CLOCK_MONOTONIC,
    prot_read = const libc::PROT_READ,
    map_shared = const libc::MAP_SHARED,
    sys_openat = const libc::SYS_openat,
    sys_mmap = const libc::SYS_mmap,
    sys_close = const libc::SYS_close,
    sys_clock_gettime = const libc::SYS_clock_gettime,
);

pub(super) const fn build_clock_mask(clock_ids: &[i32]) -> u32 {
    match clock_ids {
        [] => 0,
        [first, rest @ ..] => 1 << *first | build_clock_mask(rest),
    }
}
