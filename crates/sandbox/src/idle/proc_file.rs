//! Reads small files of `/proc` repeatedly.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::LazyLock;

use rustix::fs::{Mode, OFlags, RawDir, SeekFrom, openat, seek};
use rustix::io::{Result, pread};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

/// One permit for each descriptor that stays open, in all sandboxes together. Further files are opened
/// for each read, so services with many threads cannot exhaust the worker's descriptors.
static DESCRIPTOR_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    Semaphore::new((limit / 4).min(MAX_OPEN_DESCRIPTOR_COUNT) as usize)
});
/// The kernel keeps a page for each.
const MAX_OPEN_DESCRIPTOR_COUNT: u64 = 16_384;
/// The directory offset in `/proc` at which the processes follow the kernel's own entries.
const FIRST_PROCESS_OFFSET: u64 = 256;
/// Holds `schedstat`, `stat` up to the state, and `syscall` up to the third argument.
pub(super) const PREFIX_BYTES: usize = 64;

pub(super) struct ProcFile {
    path: String,
    descriptor: Option<(OwnedFd, SemaphorePermit<'static>)>,
}

impl ProcFile {
    pub(super) fn open(proc_directory: &OwnedFd, path: String) -> Result<Self> {
        let descriptor = match DESCRIPTOR_PERMITS.try_acquire() {
            Ok(permit) => Some((open_file(proc_directory, &path)?, permit)),
            Err(_) => None,
        };
        Ok(Self { path, descriptor })
    }

    pub(super) fn read_prefix(&self, proc_directory: &OwnedFd) -> Result<[u8; PREFIX_BYTES]> {
        let mut text = [0; PREFIX_BYTES];
        match &self.descriptor {
            Some((descriptor, _)) => pread(descriptor, &mut text, 0),
            None => pread(open_file(proc_directory, &self.path)?, &mut text, 0),
        }?;
        Ok(text)
    }
}

pub(super) fn open_file(directory: &OwnedFd, path: &str) -> Result<OwnedFd> {
    openat(directory, path, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())
}

pub(crate) fn list_process_ids(proc_directory: &OwnedFd) -> Result<Vec<u32>> {
    seek(proc_directory, SeekFrom::Start(FIRST_PROCESS_OFFSET))?;
    list_ids(proc_directory)
}

/// Returns the numeric names in `directory`, from its current offset.
pub(super) fn list_ids(directory: &OwnedFd) -> Result<Vec<u32>> {
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let (mut entries, mut ids) = (RawDir::new(directory, &mut buffer), Vec::new());
    while let Some(entry) = entries.next() {
        ids.extend(entry?.file_name().to_str().ok().and_then(|name| name.parse::<u32>().ok()));
    }
    Ok(ids)
}
