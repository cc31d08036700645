//! Reads and writes the memory and the system call arguments of a stopped thread.

use std::io::{self, IoSlice, IoSliceMut};

use libc::user_regs_struct as Registers;
use nix::errno::Errno;
use nix::sys::ptrace;
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use nix::unistd::Pid;

/// Returns the register of the system call argument at `index`, which is below 6.
pub(super) fn get_argument_mut(registers: &mut Registers, index: u8) -> &mut u64 {
    let Registers { rdi, rsi, rdx, r10, r8, r9, .. } = registers;
    [rdi, rsi, rdx, r10, r8, r9].into_iter().nth(index.into()).expect("the index is below 6")
}

pub(super) fn get_argument(registers: &Registers, index: u8) -> u64 {
    *get_argument_mut(&mut registers.clone(), index)
}

/// Makes the system call at which the thread is stopped return `result` without running.
pub(super) fn skip_syscall(tid: Pid, registers: Registers, result: i64) -> io::Result<()> {
    Ok(ptrace::setregs(tid, Registers { orig_rax: u64::MAX, rax: result as u64, ..registers })?)
}

/// The same with the result of an emulation. `EFAULT` and `EINVAL` are the program's errors, and any
/// other is the tracer's.
pub(super) fn answer_syscall(
    tid: Pid,
    registers: Registers,
    result: nix::Result<i64>,
) -> io::Result<()> {
    let return_value = match result {
        Err(errno @ (Errno::EFAULT | Errno::EINVAL)) => -(errno as i64),
        result => result?,
    };
    skip_syscall(tid, registers, return_value)
}

/// Writes as a debugger does: also to read-only private pages, and it extends the stack.
pub(super) fn write_words(tid: Pid, address: u64, words: &[u64]) -> io::Result<()> {
    for (index, &word) in words.iter().enumerate() {
        let word_address = address.wrapping_add((index * size_of::<u64>()) as u64);
        ptrace::write(tid, word_address as ptrace::AddressType, word as i64)?;
    }
    Ok(())
}

/// Reads as the kernel reads a system call's input.
pub(super) fn read_input(tid: Pid, address: u64, word_count: usize) -> nix::Result<Vec<u64>> {
    let mut bytes = vec![0; word_count * size_of::<u64>()];
    let range = RemoteIoVec { base: address as usize, len: bytes.len() };
    if process_vm_readv(tid, &mut [IoSliceMut::new(&mut bytes)], &[range])? < range.len {
        return Err(Errno::EFAULT);
    }
    Ok(bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect())
}

/// Writes as the kernel writes a system call's output.
pub(super) fn write_output(tid: Pid, address: u64, words: &[i64]) -> nix::Result<()> {
    let bytes: Vec<u8> = words.iter().flat_map(|word| word.to_ne_bytes()).collect();
    let range = RemoteIoVec { base: address as usize, len: bytes.len() };
    if process_vm_writev(tid, &[IoSlice::new(&bytes)], &[range])? < range.len {
        return Err(Errno::EFAULT);
    }
    Ok(())
}

/// The same, unless `address` is a null pointer.
pub(super) fn write_optional_output(tid: Pid, address: u64, words: &[i64]) -> nix::Result<()> {
    if address == 0 { Ok(()) } else { write_output(tid, address, words) }
}
