//! Maps the pages that the worker shares with other processes.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::fd::OwnedFd;
use std::ptr::null_mut;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use super::ClockPage;
use super::timers::DeadlinePage;

/// # Safety
///
/// The type must consist of atomic integers, so that any bytes are a valid value at any time.
pub(crate) unsafe trait SharedPage {}

// SAFETY: all its fields are atomic integers.
unsafe impl SharedPage for ClockPage {}
// SAFETY: as above, and so are those of its slots.
unsafe impl SharedPage for DeadlinePage {}

pub(crate) struct PageMapping<P: SharedPage>(*mut P);

// SAFETY: the page holds only atomics, and stays mapped until this value is dropped.
unsafe impl<P: SharedPage> Send for PageMapping<P> {}
// SAFETY: as above.
unsafe impl<P: SharedPage> Sync for PageMapping<P> {}

impl<P: SharedPage> PageMapping<P> {
    /// Creates a page of zeros that cannot be resized, maps it for writing, and then adds `seals`.
    pub(super) fn create(name: &str, seals: SealFlags) -> io::Result<(Self, OwnedFd)> {
        let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(size_of::<P>() as u64)?;
        let descriptor = OwnedFd::from(file);
        let mapping = Self::new(&descriptor, true)?;
        let size_seals = SealFlags::SHRINK | SealFlags::GROW;
        fcntl_add_seals(&descriptor, size_seals | seals | SealFlags::SEAL)?;
        Ok((mapping, descriptor))
    }

    /// `descriptor` must come from [`Self::create`].
    pub(crate) fn new(descriptor: &OwnedFd, is_writable: bool) -> io::Result<Self> {
        let protection =
            if is_writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        // SAFETY: the kernel chooses the address, so no other mapping is replaced.
        let address = unsafe {
            mmap(null_mut(), size_of::<P>(), protection, MapFlags::SHARED, descriptor, 0)
        }?;
        Ok(Self(address.cast()))
    }
}

impl<P: SharedPage> Deref for PageMapping<P> {
    type Target = P;

    fn deref(&self) -> &P {
        // SAFETY: the mapping is aligned and outlives the reference, and any bytes are a valid page.
        unsafe { &*self.0 }
    }
}

impl<P: SharedPage> Drop for PageMapping<P> {
    fn drop(&mut self) {
        // SAFETY: no reference from `deref` outlives `self`.
        let _ = unsafe { munmap(self.0.cast(), size_of::<P>()) };
    }
}
