//! Maps the clock page.

use std::io;
use std::os::fd::OwnedFd;
use std::ptr::null_mut;

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

use super::ClockPage;

pub(super) struct PageMapping(*mut ClockPage);

// SAFETY: the page holds only atomics, and stays mapped until this value is dropped.
unsafe impl Send for PageMapping {}
// SAFETY: as above.
unsafe impl Sync for PageMapping {}

impl PageMapping {
    /// `descriptor` must refer to a clock page, whose size never changes.
    pub(super) fn new(descriptor: &OwnedFd, is_writable: bool) -> io::Result<Self> {
        let protection =
            if is_writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        // SAFETY: the kernel chooses the address, so no other mapping is replaced.
        let address = unsafe {
            mmap(null_mut(), size_of::<ClockPage>(), protection, MapFlags::SHARED, descriptor, 0)
        }?;
        Ok(Self(address.cast()))
    }

    pub(super) fn get_page(&self) -> &ClockPage {
        // SAFETY: the mapping is aligned and outlives the reference, and any bytes are a valid page.
        unsafe { &*self.0 }
    }
}

impl Drop for PageMapping {
    fn drop(&mut self) {
        // SAFETY: no reference from `get_page` outlives `self`.
        let _ = unsafe { munmap(self.0.cast(), size_of::<ClockPage>()) };
    }
}
