//! Answers the kernel's FUSE requests from a [`Volume`].

use std::cell::RefCell;
use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use fuser::*;
use parking_lot::Mutex;

use super::DirectReads;
use super::tree::{EntryName, TreeChange};
use super::volume::{Status, Volume};

const THREAD_COUNT: usize = 4;
/// Every change passes through the kernel, so what it caches is never stale.
const CACHE_LIFETIME: Duration = Duration::from_hours(24);
/// Without direct I/O, the kernel would cache the image's pages again for each overlay.
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO
    .union(FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES)
    .union(FopenFlags::FOPEN_NOFLUSH);
const MAX_NAME_BYTES: u32 = 255;

/// Serves one mount of an overlay.
pub struct FuseServer {
    handler: Handler,
    base_directory: PathBuf,
}

impl FuseServer {
    pub(super) fn new(volume: Arc<Volume>, owner: crate::Owner, base_directory: PathBuf) -> Self {
        let (listings, listing_count) = (Mutex::default(), AtomicU64::new(0));
        let handler = Handler { volume, owner, listings, listing_count, device: None };
        Self { handler, base_directory }
    }

    /// Lets the process that will have the overlay at `mount_path` read its unchanged blocks without
    /// this server. Call it at most once for an overlay, before it is mounted.
    pub fn enable_direct_reads(&self, mount_path: &Path) -> io::Result<DirectReads> {
        self.handler.volume.enable_direct_reads(&self.base_directory, mount_path)
    }

    /// Starts threads that serve `device`, the `/dev/fuse` descriptor of a mount. They end when the
    /// mount does. If this process dies first, the mount's users get errors.
    pub fn serve(mut self, device: OwnedFd) -> io::Result<()> {
        self.handler.device = Some(device.try_clone()?.into());
        let mut config = Config::default();
        config.n_threads = Some(THREAD_COUNT);
        let serve = move || {
            let session = Session::from_fd(self.handler, device, SessionACL::All, config);
            if let Err(error) = session.and_then(Session::run) {
                tracing::debug!("a FUSE session ended: {error}");
            }
        };
        std::thread::Builder::new().name("overlay".into()).spawn(serve).map(drop)
    }
}

struct Handler {
    volume: Arc<Volume>,
    owner: crate::Owner,
    /// What each open directory held when its listing began, so that offsets survive removals.
    listings: Mutex<HashMap<u64, Vec<(OsString, Status)>>>,
    listing_count: AtomicU64,
    /// A copy of the mount's descriptor, until the session is initialized.
    device: Option<File>,
}

impl Handler {
    fn to_attributes(&self, status: Status) -> FileAttr {
        let size = status.file_size.unwrap_or(0);
        FileAttr {
            ino: INodeNo(status.inode),
            size,
            blocks: size.div_ceil(512),
            atime: SystemTime::UNIX_EPOCH,
            mtime: SystemTime::UNIX_EPOCH,
            ctime: SystemTime::UNIX_EPOCH,
            crtime: SystemTime::UNIX_EPOCH,
            kind: get_file_type(status),
            perm: if status.file_size.is_some() { 0o600 } else { 0o700 },
            nlink: 1,
            uid: self.owner.uid,
            gid: self.owner.gid,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        }
    }

    fn reply_entry(&self, result: io::Result<Status>, reply: ReplyEntry) {
        match result {
            Ok(status) => reply.entry(&CACHE_LIFETIME, &self.to_attributes(status), Generation(0)),
            Err(error) => reply.error(error.into()),
        }
    }

    fn reply_attributes(&self, result: io::Result<Status>, reply: ReplyAttr) {
        match result {
            Ok(status) => reply.attr(&CACHE_LIFETIME, &self.to_attributes(status)),
            Err(error) => reply.error(error.into()),
        }
    }
}

fn get_file_type(status: Status) -> FileType {
    if status.file_size.is_some() { FileType::RegularFile } else { FileType::Directory }
}

fn to_entry(parent: INodeNo, name: &OsStr) -> EntryName {
    EntryName { parent: parent.0, name: name.into() }
}

fn reply_empty(result: io::Result<()>, reply: ReplyEmpty) {
    match result {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error.into()),
    }
}

/// Answers an interrupt of the pending request `request_id` with `ENOSYS`. From then on, the kernel
/// shows a process that waits for this server in state `D` instead of `S`, so the sandbox's idle
/// detection counts it as busy.
fn disable_interrupts(mut device: File, request_id: RequestId) -> io::Result<()> {
    const HEADER_BYTES: u32 = 16;
    const INTERRUPT_BIT: u64 = 1;
    let header = [
        &HEADER_BYTES.to_ne_bytes()[..],
        &(-Errno::ENOSYS.code()).to_ne_bytes(),
        &(request_id.0 | INTERRUPT_BIT).to_ne_bytes(),
    ];
    device.write_all(&header.concat())
}

impl Filesystem for Handler {
    fn init(&mut self, request: &Request, _: &mut KernelConfig) -> io::Result<()> {
        self.device.take().map_or(Ok(()), |device| disable_interrupts(device, request.request_id()))
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.reply_entry(self.volume.find_entry(&to_entry(parent, name)), reply);
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.reply_attributes(self.volume.get_status(inode.0), reply);
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let result = changes.size.map_or(Ok(()), |size| self.volume.resize_file(inode.0, |_| size));
        self.reply_attributes(result.and_then(|()| self.volume.get_status(inode.0)), reply);
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        self.reply_entry(self.volume.create_entry(to_entry(parent, name), true), reply);
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let result = self.volume.create_entry(to_entry(parent, name), false);
        match result.and_then(|status| self.volume.open_file(status.inode).map(|()| status)) {
            Ok(status) => {
                let attributes = self.to_attributes(status);
                reply.created(
                    &CACHE_LIFETIME,
                    &attributes,
                    Generation(0),
                    FileHandle(0),
                    OPEN_FLAGS,
                );
            }
            Err(error) => reply.error(error.into()),
        }
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let entry = to_entry(parent, name);
        reply_empty(self.volume.change_tree(TreeChange::Remove { entry }), reply);
    }

    fn rmdir(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, parent, name, reply);
    }

    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        if !flags.is_empty() {
            return reply.error(Errno::EINVAL);
        }
        let (source, target) = (to_entry(parent, name), to_entry(new_parent, new_name));
        reply_empty(self.volume.change_tree(TreeChange::Rename { source, target }), reply);
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        match self.volume.open_file(inode.0) {
            Ok(()) => reply.opened(FileHandle(0), OPEN_FLAGS),
            Err(error) => reply.error(error.into()),
        }
    }

    fn release(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.volume.close_file(inode.0);
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        BUFFER.with_borrow_mut(|buffer| {
            buffer.resize(buffer.len().max(size as usize), 0);
            match self.volume.read_file(inode.0, &mut buffer[..size as usize], offset) {
                Ok(length) => reply.data(&buffer[..length]),
                Err(error) => reply.error(error.into()),
            }
        });
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.volume.write_file(inode.0, data, offset) {
            Ok(()) => reply.written(data.len() as u32),
            Err(error) => reply.error(error.into()),
        }
    }

    /// Extends the file with a hole. It reserves no space.
    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        if !mode.is_empty() {
            return reply.error(Errno::EOPNOTSUPP);
        }
        reply_empty(self.volume.resize_file(inode.0, |size| size.max(offset + length)), reply);
    }

    /// An overlay never outlives its host's boot, so there is nothing to flush.
    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    /// After this error the kernel stops asking before each write. The default also logs a warning.
    fn getxattr(&self, _: &Request, _: INodeNo, _: &OsStr, _: u32, reply: ReplyXattr) {
        reply.error(Errno::ENOSYS);
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = self.listing_count.fetch_add(1, Ordering::Relaxed);
        reply.opened(FileHandle(handle), FopenFlags::empty());
    }

    /// The listing has no `.` and `..`, which POSIX allows.
    fn readdir(
        &self,
        _: &Request,
        inode: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        let mut listings = self.listings.lock();
        let listing = listings.entry(handle.0).or_default();
        if offset == 0 {
            match self.volume.list_directory(inode.0) {
                Ok(entries) => *listing = entries,
                Err(error) => return reply.error(error.into()),
            }
        }
        for ((name, status), next_offset) in listing.iter().skip(offset as usize).zip(offset + 1..)
        {
            if reply.add(INodeNo(status.inode), next_offset, get_file_type(*status), name) {
                break;
            }
        }
        reply.ok();
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.listings.lock().remove(&handle.0);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        match rustix::fs::statvfs(&self.volume.directory) {
            Ok(status) => reply.statfs(
                status.f_blocks,
                status.f_bfree,
                status.f_bavail,
                status.f_files,
                status.f_ffree,
                status.f_bsize as u32,
                MAX_NAME_BYTES,
                status.f_frsize as u32,
            ),
            Err(error) => reply.error(io::Error::from(error).into()),
        }
    }
}
