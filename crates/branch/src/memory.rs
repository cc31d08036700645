//! Maps the memory that the worker shares with the server, and passes it to the server.
//!
//! It is no file on the data disk, where the first access to a page raises `SIGBUS` if the disk is full.
#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::{io, slice, thread};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, SealFlags};
use rustix::net::Shutdown;

use crate::handover;
use crate::layout::{BranchMemory, Header};

pub(crate) struct SharedMemory {
    mapping: MmapRaw,
    branch_count: usize,
    /// A thread sends the memory's descriptor on each of its connections.
    listener: UnixListener,
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // It ends the thread.
        _ = rustix::net::shutdown(&self.listener, Shutdown::Both);
    }
}

impl SharedMemory {
    /// Creates the memory, and a socket at `path`, which must not exist, from which the server receives it.
    pub fn create(path: &Path, branch_count: usize) -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(rustix::fs::memfd_create("shadowtee-branches", flags)?);
        file.set_len((size_of::<Header>() + branch_count * size_of::<BranchMemory>()) as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK)?;
        let (mapping, listener) = (MmapRaw::map_raw(&file)?, UnixListener::bind(path)?);
        let acceptor = listener.try_clone()?;
        thread::Builder::new().name("branch-memory".into()).spawn(move || {
            for stream in acceptor.incoming().map_while(Result::ok) {
                // The server fails to start without the descriptor.
                _ = handover::send_assignment(&stream, 0, Some(file.as_fd()), false);
            }
        })?;
        Ok(Self { mapping, branch_count, listener })
    }

    pub fn get_header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned and starts with a `Header`, which consists of atomic
        // integers, so other processes may store any value in it.
        unsafe { &*self.mapping.as_ptr().cast() }
    }

    pub fn get_branches(&self) -> &[BranchMemory] {
        // SAFETY: as above. The header is followed by `branch_count` values of the same alignment.
        unsafe {
            let first_branch = self.mapping.as_ptr().add(size_of::<Header>()).cast();
            slice::from_raw_parts(first_branch, self.branch_count)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shared_memory_is_on_no_disk() {
        let directory = tempfile::tempdir().unwrap();
        let memory = SharedMemory::create(&directory.path().join("branches"), 1).unwrap();
        let start = format!("{:x}-", memory.mapping.as_ptr().addr());
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let line = maps.lines().find(|line| line.starts_with(&start)).unwrap();
        assert!(line.contains("/memfd:"), "{line}");
    }
}
