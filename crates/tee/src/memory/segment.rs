//! A sealed memfd and bounds-checked views of it.
//!
//! The other process can write anything anywhere in the segment. That can corrupt copies, but
//! never makes this process touch memory outside the mapping.

use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU32;
use std::{ptr, slice};

use rustix::fs::{self, MemfdFlags, SealFlags};
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

use super::layout::{AGENT_REGION_BYTES, CHUNK_BYTES, Descriptor, Header, Layout};

const CACHE_LINE_BYTES: usize = 64;

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_for_write(address: *const u8) {
    // SAFETY: a prefetch accesses no memory and cannot fault.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, preserves_flags, readonly))
    };
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_for_write(_: *const u8) {}

struct Mapping {
    base: *mut u8,
    length: usize,
}

// SAFETY: the mapping belongs to no thread, and its owners synchronize access to the contents.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    fn new(file: BorrowedFd, offset: usize, length: usize, flags: MapFlags) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = flags | MapFlags::SHARED;
        // SAFETY: the kernel chooses the address, so no existing mapping is replaced.
        let base =
            unsafe { mm::mmap(ptr::null_mut(), length, protection, flags, file, offset as u64)? };
        let mapping = Self { base: base.cast(), length };
        // SAFETY: the range is the new mapping, and this advice does not change its contents.
        unsafe { mm::madvise(base, length, Advice::LinuxDontDump)? };
        Ok(mapping)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: every reference into the mapping borrows from its owner, so none is left.
        let _ = unsafe { mm::munmap(self.base.cast(), self.length) };
    }
}

/// A mapping of everything before the agent region.
pub(crate) struct Segment {
    file: OwnedFd,
    mapping: Mapping,
    layout: Layout,
}

impl Segment {
    /// Creates a zero-filled segment and faults in its pages.
    pub fn create(chunk_count: u32) -> io::Result<Self> {
        let layout = Layout::new(chunk_count);
        let file = fs::memfd_create("shadowtee", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, layout.file_size())?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Self::map(file, layout, MapFlags::POPULATE)
    }

    /// Maps a segment that another process created.
    pub fn open(file: OwnedFd, chunk_count: u32) -> io::Result<Self> {
        let layout = Layout::new(chunk_count);
        let is_sealed = fs::fcntl_get_seals(&file)?.contains(SealFlags::SHRINK);
        let file_size = fs::fstat(&file)?.st_size as u64;
        if !is_sealed || chunk_count == 0 || file_size != layout.file_size() {
            return Err(io::Error::other(format!(
                "a file of {file_size} bytes is not a sealed segment of {chunk_count} chunks"
            )));
        }
        Self::map(file, layout, MapFlags::empty())
    }

    fn map(file: OwnedFd, layout: Layout, flags: MapFlags) -> io::Result<Self> {
        let mapping = Mapping::new(file.as_fd(), 0, layout.agent_region_offset, flags)?;
        Ok(Self { file, mapping, layout })
    }

    /// Keeps the segment out of swap.
    pub fn lock_pages(&self) -> io::Result<()> {
        // SAFETY: the range is the mapping, which is readable.
        Ok(unsafe { mm::mlock(self.mapping.base.cast(), self.mapping.length) }?)
    }

    pub fn map_agent_region(&self) -> io::Result<AgentRegion> {
        let offset = self.layout.agent_region_offset;
        Mapping::new(self.file(), offset, AGENT_REGION_BYTES, MapFlags::empty()).map(AgentRegion)
    }

    pub fn file(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }

    #[inline]
    pub fn chunk_count(&self) -> u32 {
        self.layout.chunk_count
    }

    #[inline]
    pub fn header(&self) -> &Header {
        // SAFETY: the mapping starts with a page-aligned `Header`, which holds only atomics.
        unsafe { &*self.mapping.base.cast() }
    }

    #[inline]
    pub fn get_descriptor(&self, position: u64) -> &Descriptor {
        let index = (position % u64::from(self.chunk_count())) as usize;
        // SAFETY: `Layout` reserves `chunk_count` aligned descriptors, which hold only atomics.
        unsafe {
            &*self.mapping.base.add(self.layout.descriptors_offset).cast::<Descriptor>().add(index)
        }
    }

    /// For each chunk, the index of the next one in its list.
    #[inline]
    pub fn links(&self) -> &[AtomicU32] {
        // SAFETY: `Layout` reserves `chunk_count` aligned atomics.
        unsafe {
            let links = self.mapping.base.add(self.layout.links_offset);
            slice::from_raw_parts(links.cast(), self.chunk_count() as usize)
        }
    }

    /// Returns the address of `length` bytes at `offset` in `chunk`. Panics if they are outside it.
    #[inline]
    fn get_chunk_address(&self, chunk: u32, offset: usize, length: usize) -> *mut u8 {
        assert!(chunk < self.chunk_count() && offset <= CHUNK_BYTES);
        assert!(length <= CHUNK_BYTES - offset);
        let chunk_offset = self.layout.chunks_offset + chunk as usize * CHUNK_BYTES;
        self.mapping.base.wrapping_add(chunk_offset + offset)
    }

    /// Writes `parts` in sequence at `offset` in `chunk`, which the caller has taken from the pool.
    #[inline]
    pub fn write_chunk<const N: usize>(&self, chunk: u32, offset: usize, parts: [&[u8]; N]) {
        let length = parts.iter().map(|part| part.len()).sum();
        let mut target = self.get_chunk_address(chunk, offset, length);
        for part in parts {
            // SAFETY: the range is inside the chunk, and no reference to a chunk ever exists.
            unsafe { ptr::copy_nonoverlapping(part.as_ptr(), target, part.len()) };
            target = target.wrapping_add(part.len());
        }
    }

    /// Starts to move the first `length` bytes of `chunk` into this core's cache for writing.
    #[inline]
    pub fn prefetch_chunk(&self, chunk: u32, length: usize) {
        let start = self.get_chunk_address(chunk, 0, length);
        (0..length)
            .step_by(CACHE_LINE_BYTES)
            .for_each(|offset| prefetch_for_write(start.wrapping_add(offset)));
    }

    /// Starts to move the descriptor at `position` into this core's cache for writing.
    #[inline]
    pub fn prefetch_descriptor(&self, position: u64) {
        prefetch_for_write(ptr::from_ref(self.get_descriptor(position)).cast());
    }

    /// Appends `length` bytes at `offset` in `chunk` to `output`.
    #[inline]
    pub fn read_chunk(&self, chunk: u32, offset: usize, length: usize, output: &mut Vec<u8>) {
        let source = self.get_chunk_address(chunk, offset, length);
        output.reserve(length);
        // SAFETY: the range is inside the chunk, and `output` has room for `length` more bytes.
        unsafe {
            ptr::copy_nonoverlapping(source, output.as_mut_ptr().add(output.len()), length);
            output.set_len(output.len() + length);
        }
    }
}

/// [`AGENT_REGION_BYTES`] of a tee's segment in which the agent keeps state across its restarts.
///
/// It is page-aligned, starts zero-filled and uses memory only where it is touched. The tee never
/// maps it.
pub struct AgentRegion(Mapping);

impl Deref for AgentRegion {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the tee is connected to one agent at a time, which maps the region once.
        unsafe { slice::from_raw_parts(self.0.base, self.0.length) }
    }
}

impl DerefMut for AgentRegion {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`.
        unsafe { slice::from_raw_parts_mut(self.0.base, self.0.length) }
    }
}
