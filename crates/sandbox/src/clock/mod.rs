//! A sandbox's virtual wall clock: a page that the worker writes and sandboxed processes read.
//!
//! The time is `min(CLOCK_MONOTONIC + offset, ceiling)`, so a step of the host's clock has no effect.

#[allow(unsafe_code)]
mod mapping;

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering, fence};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::time::ClockId;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use self::mapping::PageMapping;
use crate::error::{Result, SandboxError, SetupContext};

pub(crate) const PAGE_NAME: &str = "shadowtee-clock";
pub(crate) const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;
/// The year 2255. It leaves the clock years to run before 64-bit nanoseconds overflow.
const MAX_TIME_NS: i64 = 9_000_000_000 * NANOSECONDS_PER_SECOND;
/// Completes every error of the virtual clock.
pub(crate) const REAL_CLOCK_FIX: &str =
    "Set replay.virtual_clock = false to run services on the real clock";

/// The shared page. The code in each process's vDSO reads it too.
///
/// The writer stores `offset_ns` first and a reader loads it last. An old offset, which may have run
/// far past the old ceiling, is then never combined with a new ceiling.
#[repr(C)]
pub(crate) struct ClockPage {
    pub(crate) offset_ns: AtomicI64,
    pub(crate) ceiling_ns: AtomicI64,
}

/// A view of the page.
pub(crate) struct ClockReader(PageMapping);

impl ClockReader {
    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
    pub(crate) fn map(descriptor: &OwnedFd) -> io::Result<Self> {
        PageMapping::new(descriptor, false).map(Self)
    }

    /// Returns nanoseconds since the Unix epoch.
    pub(crate) fn read_time_ns(&self) -> i64 {
        // Only relaxed loads are defined on read-only memory.
        let page = self.0.get_page();
        let ceiling_ns = page.ceiling_ns.load(Ordering::Relaxed);
        fence(Ordering::Acquire);
        let offset_ns = page.offset_ns.load(Ordering::Relaxed);
        (read_host_clock_ns(ClockId::CLOCK_MONOTONIC) + offset_ns).min(ceiling_ns)
    }
}

/// Owns the only writable mapping of the page.
pub(crate) struct VirtualClock {
    /// Sealed: it can be neither written, resized nor mapped for writing.
    pub(crate) descriptor: Arc<OwnedFd>,
    reader: ClockReader,
    write_lock: Mutex<()>,
}

impl VirtualClock {
    pub(crate) fn create(start_time: SystemTime) -> Result<Self> {
        if !cfg!(target_arch = "x86_64") {
            let architecture = std::env::consts::ARCH;
            return Err(SandboxError::Setup(format!(
                "the virtual clock needs x86-64, but this host is {architecture}. {REAL_CLOCK_FIX}"
            )));
        }
        let create_page = || {
            let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
            let file = File::from(memfd_create(PAGE_NAME, flags)?);
            file.set_len(size_of::<ClockPage>() as u64)?;
            let descriptor = OwnedFd::from(file);
            let mapping = PageMapping::new(&descriptor, true)?;
            let size_seals = SealFlags::SHRINK | SealFlags::GROW;
            fcntl_add_seals(&descriptor, size_seals | SealFlags::FUTURE_WRITE | SealFlags::SEAL)?;
            io::Result::Ok((Arc::new(descriptor), ClockReader(mapping)))
        };
        let (descriptor, reader) = create_page().describe("create the virtual clock's page")?;
        let clock = Self { descriptor, reader, write_lock: Mutex::new(()) };
        clock.set_time(start_time, None);
        Ok(clock)
    }

    pub(crate) fn set_time(&self, time: SystemTime, ceiling: Option<SystemTime>) {
        let (page, _guard) = (self.reader.0.get_page(), self.write_lock.lock());
        let offset_ns = to_nanoseconds(time) - read_host_clock_ns(ClockId::CLOCK_MONOTONIC);
        page.offset_ns.store(offset_ns, Ordering::Release);
        page.ceiling_ns.store(ceiling.map_or(i64::MAX, to_nanoseconds), Ordering::Release);
    }

    pub(crate) fn read_time(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_nanos(self.reader.read_time_ns().unsigned_abs())
    }
}

fn to_nanoseconds(time: SystemTime) -> i64 {
    let nanoseconds = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    nanoseconds.min(MAX_TIME_NS as u128) as i64
}

pub(crate) fn read_host_clock_ns(clock: ClockId) -> i64 {
    let time = clock.now().expect("every supported kernel has this clock");
    time.tv_sec() * NANOSECONDS_PER_SECOND + time.tv_nsec()
}
