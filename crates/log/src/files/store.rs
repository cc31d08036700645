//! One node's copies of the replicated files. Methods that return a `Result` block on the disk.
//!
//! A file is a directory with `INDEX.block` for each whole block, `INDEX.open` for a shorter one, and
//! `state` once the file is sealed, tiered or deleted.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;

use super::{BLOCK_EXTENSION, BlockId, FILE_BLOCK_BYTES, FileError, FileInfo, FileState, Frames};
use crate::checked_file;

const OPEN_EXTENSION: &str = "open";
const STATE_FILE_NAME: &str = "state";
const STATE_FORMAT_VERSION: u8 = 1;
/// Exists in the store's directory while that has every file which the node has ever acknowledged.
const COMPLETE_FILE_NAME: &str = ".complete";
const TEMPORARY_FILE_NAME: &str = "new";
/// Files leave this much, or a quarter of the file system, to captures.
const MAX_RESERVED_BYTES: u64 = 1 << 30;
/// A replica that returns after this long restores the file, until its writer deletes it again.
const TOMBSTONE_LIFETIME: Duration = Duration::from_hours(30 * 24);

pub(crate) struct FileStore {
    directory: PathBuf,
    files: Mutex<BTreeMap<String, Arc<StoredFile>>>,
}

struct StoredFile {
    directory: PathBuf,
    /// Held while `directory` is used. Locked before `index`.
    disk_lock: Mutex<()>,
    index: Mutex<FileIndex>,
}

#[derive(Default)]
struct FileIndex {
    state: FileState,
    blocks: BTreeMap<u64, BlockSize>,
}

/// The intact prefix of a block.
#[derive(Clone, Copy, Default)]
struct BlockSize {
    length: u32,
    encoded_length: u64,
}

impl FileIndex {
    fn get_block_size(&self, index: u64) -> BlockSize {
        self.blocks.get(&index).copied().unwrap_or_default()
    }

    /// Returns how many bytes of the block at `index` this node can supply.
    fn get_readable_length(&self, index: u64) -> u32 {
        match index < self.state.tiered_block_count {
            _ if self.state.is_deleted() => 0,
            true => FILE_BLOCK_BYTES as u32,
            false => self.get_block_size(index).length,
        }
    }

    /// Iterates over the first offset that this node lacks in each incomplete block.
    fn iter_missing_offsets(&self) -> impl Iterator<Item = u64> {
        let length = if self.state.is_deleted() { 0 } else { self.state.length };
        (self.state.tiered_block_count..length.div_ceil(FILE_BLOCK_BYTES)).filter_map(
            move |index| {
                let start = index * FILE_BLOCK_BYTES;
                let offset = start + u64::from(self.get_readable_length(index));
                (offset < length.min(start + FILE_BLOCK_BYTES)).then_some(offset)
            },
        )
    }
}

fn is_expired_tombstone(state: &FileState) -> bool {
    state.deleted_at.is_some_and(|time| time.elapsed().is_ok_and(|age| age > TOMBSTONE_LIFETIME))
}

fn flush_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| (error.kind() == io::ErrorKind::NotFound).then_some(()).ok_or(error))
}

impl StoredFile {
    fn new(directory: PathBuf) -> Self {
        Self { directory, disk_lock: Mutex::default(), index: Mutex::default() }
    }

    /// Reads only the open blocks. The others are verified when they are read.
    fn load(directory: PathBuf, name: &str) -> io::Result<Self> {
        let file = Self::new(directory);
        let state = checked_file::load(&file.directory.join(STATE_FILE_NAME), STATE_FORMAT_VERSION);
        file.index.lock().state = state.unwrap_or_default();
        ignore_missing_file(fs::remove_file(file.directory.join(TEMPORARY_FILE_NAME)))?;
        for entry in fs::read_dir(&file.directory)?.collect::<io::Result<Vec<_>>>()? {
            let path = entry.path();
            let Some(index) = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) else {
                continue;
            };
            let whole_path = file.get_block_path(index, FILE_BLOCK_BYTES as u32);
            if path == whole_path {
                file.record_block(index, FILE_BLOCK_BYTES as u32, entry.metadata()?.len());
            } else if whole_path.exists() {
                fs::remove_file(path)?;
            } else {
                let frames = file.read_block(&BlockId { file_name: name.into(), index }, 0)?;
                // A process that was killed between a write and its flush has left them in the cache.
                let path = file.get_block_path(index, frames.range.end);
                File::open(path)?.sync_data()?;
            }
        }
        flush_directory(&file.directory).map(|()| file)
    }

    fn get_block_path(&self, index: u64, length: u32) -> PathBuf {
        let is_whole = u64::from(length) == FILE_BLOCK_BYTES;
        let extension = if is_whole { BLOCK_EXTENSION } else { OPEN_EXTENSION };
        self.directory.join(format!("{index}.{extension}"))
    }

    fn record_block(&self, block_index: u64, length: u32, encoded_length: u64) {
        let mut index = self.index.lock();
        index.blocks.insert(block_index, BlockSize { length, encoded_length });
        let end = block_index * FILE_BLOCK_BYTES + u64::from(length);
        index.state.length = index.state.length.max(end);
    }

    /// Returns the intact prefix of `block`, and records its size if that is not `expected_length`.
    fn read_block(&self, block: &BlockId, expected_length: u32) -> io::Result<Frames> {
        let path = self.get_block_path(block.index, expected_length);
        let encoded = fs::read(&path).or_else(|error| match Errno::from_io_error(&error) {
            Some(Errno::NOENT | Errno::IO) => Ok(Vec::new()),
            _ => Err(error),
        })?;
        let frames = Some(Frames::parse_prefix(block, &encoded.into()));
        let frames = frames.filter(|frames| frames.range.start == 0).unwrap_or_default();
        if frames.range.end < expected_length {
            tracing::warn!("{block} is damaged after {} bytes, and needs repair", frames.range.end);
        }
        let actual_path = self.get_block_path(block.index, frames.range.end);
        if actual_path != path {
            ignore_missing_file(fs::rename(path, actual_path))?;
        }
        self.record_block(block.index, frames.range.end, frames.encoded.len() as u64);
        Ok(frames)
    }

    /// Replaces `path` atomically and durably.
    fn replace_file(&self, path: &Path, content: &[u8]) -> io::Result<()> {
        if !self.directory.exists() {
            DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
            self.directory.ancestors().skip(1).take(2).try_for_each(flush_directory)?;
        }
        let temporary_path = self.directory.join(TEMPORARY_FILE_NAME);
        let mut file = File::create(&temporary_path)?;
        file.write_all(content).and_then(|()| file.sync_data())?;
        fs::rename(temporary_path, path).and_then(|()| flush_directory(&self.directory))
    }

    /// `frames` start at 0, or continue a block of the size `previous`.
    fn write_block(&self, index: u64, previous: BlockSize, frames: &Frames) -> io::Result<()> {
        let [previous_path, path] =
            [previous.length, frames.range.end].map(|length| self.get_block_path(index, length));
        let mut encoded_length = frames.encoded.len() as u64;
        if frames.range.start == 0 {
            self.replace_file(&path, &frames.encoded)?;
            if previous_path != path {
                ignore_missing_file(fs::remove_file(previous_path))?;
            }
        } else {
            let file = File::options().write(true).open(&previous_path)?;
            encoded_length += previous.encoded_length;
            file.write_all_at(&frames.encoded, previous.encoded_length)?;
            file.set_len(encoded_length).and_then(|()| file.sync_data())?;
            // `load` repeats a rename that a power loss has undone.
            fs::rename(previous_path, path)?;
        }
        self.record_block(index, frames.range.end, encoded_length);
        Ok(())
    }

    fn remove_blocks_before(&self, end_index: u64) -> io::Result<()> {
        let blocks = Vec::from_iter(self.index.lock().blocks.range(..end_index).map(|it| *it.0));
        for index in blocks {
            let length = self.index.lock().get_block_size(index).length;
            ignore_missing_file(fs::remove_file(self.get_block_path(index, length)))?;
            self.index.lock().blocks.remove(&index);
        }
        Ok(())
    }

    fn describe_error(&self, error: io::Error) -> FileError {
        FileError::Unavailable(format!("cannot use {}: {error}", self.directory.display()))
    }
}

impl FileStore {
    /// Opens the store in `directory`, which is created with its first file.
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        if directory.exists() {
            for entry in fs::read_dir(&directory)? {
                let entry = entry?;
                let name = entry.file_name().to_string_lossy().into_owned();
                if is_valid_name(&name) && entry.file_type()?.is_dir() {
                    files.insert(name.clone(), Arc::new(StoredFile::load(entry.path(), &name)?));
                }
            }
        }
        Ok(Self { directory, files: Mutex::new(files) })
    }

    /// Whether the last `set_complete` was for true. That proves nothing on a disk that may be a restored one.
    pub fn is_complete(&self) -> bool {
        self.directory.join(COMPLETE_FILE_NAME).exists()
    }

    /// Records durably whether the store has every file that the node has ever acknowledged. A store without a
    /// directory records nothing.
    pub fn set_complete(&self, is_complete: bool) -> io::Result<()> {
        if is_complete == self.is_complete() || !self.directory.exists() {
            return Ok(());
        }
        let path = self.directory.join(COMPLETE_FILE_NAME);
        if is_complete { File::create(path).map(drop) } else { fs::remove_file(path) }?;
        flush_directory(&self.directory)
    }

    fn find_file(&self, name: &str) -> Option<Arc<StoredFile>> {
        self.files.lock().get(name).cloned()
    }

    fn get_or_add_file(&self, name: &str) -> Result<Arc<StoredFile>, FileError> {
        if !is_valid_name(name) {
            return Err(FileError::Unavailable(format!("{name:?} is not a valid file name")));
        }
        let create = || Arc::new(StoredFile::new(self.directory.join(name)));
        Ok(self.files.lock().entry(name.into()).or_insert_with(create).clone())
    }

    pub fn list_files(&self) -> BTreeMap<String, FileInfo> {
        let files = self.files.lock().clone();
        let describe = |(name, file): (String, Arc<StoredFile>)| {
            let index = file.index.lock();
            let readable_length = index.iter_missing_offsets().next().unwrap_or(index.state.length);
            (name, FileInfo { state: index.state, readable_length })
        };
        files.into_iter().map(describe).collect()
    }

    /// Returns the state of the file `name`, and whether this node can supply the byte at `offset`.
    pub fn probe_file(&self, name: &str, offset: u64) -> (Option<FileState>, bool) {
        let Some(file) = self.find_file(name) else { return (None, false) };
        let (index, (block, start)) = (file.index.lock(), BlockId::locate_offset(name, offset));
        (Some(index.state), start < index.get_readable_length(block.index))
    }

    /// Returns the first offset that this node lacks in each incomplete block of the file `name`.
    pub fn list_missing_offsets(&self, name: &str) -> Vec<u64> {
        let file = self.find_file(name);
        file.map(|file| file.index.lock().iter_missing_offsets().collect()).unwrap_or_default()
    }

    /// Returns the stored block that follows `block`, in the order of names and indexes.
    pub fn find_next_block(&self, block: &BlockId) -> Option<BlockId> {
        self.files.lock().range(block.file_name.clone()..).find_map(|(name, file)| {
            let first_index = if *name == block.file_name { block.index + 1 } else { 0 };
            let index = *file.index.lock().blocks.range(first_index..).next()?.0;
            Some(BlockId { file_name: name.clone(), index })
        })
    }

    /// Returns what this node's disk has of `block`. A damaged part then counts as missing.
    pub fn read_block(&self, block: &BlockId) -> Result<Frames, FileError> {
        let Some(file) = self.find_file(&block.file_name) else { return Ok(Frames::default()) };
        let _disk_guard = file.disk_lock.lock();
        let size = file.index.lock().blocks.get(&block.index).copied();
        let Some(size) = size else { return Ok(Frames::default()) };
        file.read_block(block, size.length).map_err(|error| file.describe_error(error))
    }

    /// Returns true once `frames` are on disk. Returns false if they neither start `block` nor continue
    /// this node's copy of it.
    pub fn write_frames(&self, block: &BlockId, frames: &Frames) -> Result<bool, FileError> {
        let file = self.get_or_add_file(&block.file_name)?;
        let _disk_guard = file.disk_lock.lock();
        let (state, size, readable_length) = {
            let index = file.index.lock();
            (index.state, index.get_block_size(block.index), index.get_readable_length(block.index))
        };
        let end = block.index * FILE_BLOCK_BYTES + u64::from(frames.range.end);
        if state.is_deleted() || state.is_sealed && end > state.length {
            return Err(FileError::Closed(block.file_name.clone()));
        }
        if frames.range.end <= readable_length {
            return Ok(true);
        }
        if ![0, size.length].contains(&frames.range.start) {
            return Ok(false);
        }
        // After a power loss or a restore, the writer's own copy can differ from what it has written.
        if frames.range.start < size.length {
            let stored =
                file.read_block(block, size.length).map_err(|it| file.describe_error(it))?;
            if !frames.decode()?.starts_with(&stored.decode()?) {
                return Err(FileError::Closed(block.file_name.clone()));
            }
        }
        let has_space = self.has_space_for(frames.encoded.len() as u64);
        if !has_space.map_err(|error| file.describe_error(error))? {
            return Err(FileError::OutOfSpace(block.file_name.clone()));
        }
        file.write_block(block.index, size, frames).map_err(|error| file.describe_error(error))?;
        Ok(true)
    }

    fn has_space_for(&self, byte_count: u64) -> io::Result<bool> {
        let directory = self.directory.ancestors().find(|path| path.exists());
        let space = rustix::fs::statvfs(directory.unwrap_or(&self.directory))?;
        let reserved_bytes = MAX_RESERVED_BYTES.min(space.f_blocks * space.f_frsize / 4);
        Ok(space.f_bavail * space.f_frsize >= reserved_bytes + byte_count)
    }

    /// Adds what `other` says about the file `name`, durably. A deleted file loses its blocks.
    pub fn merge_state(&self, name: &str, other: FileState) -> Result<(), FileError> {
        if is_expired_tombstone(&other) && self.find_file(name).is_none() {
            return Ok(());
        }
        let file = self.get_or_add_file(name)?;
        let _disk_guard = file.disk_lock.lock();
        let merge = || {
            let previous = file.index.lock().state;
            let merged = previous.merge(other);
            // First, so that a full disk has space for the tombstone.
            if merged.is_deleted() {
                file.remove_blocks_before(u64::MAX)?;
            }
            // The length of an open file follows from its blocks.
            let length = if merged.is_sealed { merged.length } else { previous.length };
            if (FileState { length, ..merged }) != previous {
                let encoded = checked_file::encode(STATE_FORMAT_VERSION, &merged);
                file.replace_file(&file.directory.join(STATE_FILE_NAME), &encoded)?;
            }
            file.index.lock().state = merged;
            Ok(())
        };
        merge().map_err(|error| file.describe_error(error))
    }

    /// Returns the highest index below `end_index` of a block that this node stores for the file `name`.
    pub fn find_last_block_before(&self, name: &str, end_index: u64) -> Option<u64> {
        Some(*self.find_file(name)?.index.lock().blocks.range(..end_index).next_back()?.0)
    }

    /// Returns the end of the last bytes that this node stores for the file `name`.
    pub fn get_stored_end(&self, name: &str) -> u64 {
        let Some(file) = self.find_file(name) else { return 0 };
        let index = file.index.lock();
        let last_block = index.blocks.last_key_value();
        last_block.map_or(0, |(index, size)| index * FILE_BLOCK_BYTES + u64::from(size.length))
    }

    /// Deletes this node's copies of the blocks of the file `name` that precede `end_index`.
    pub fn remove_blocks_before(&self, name: &str, end_index: u64) -> Result<(), FileError> {
        let Some(file) = self.find_file(name) else { return Ok(()) };
        let _disk_guard = file.disk_lock.lock();
        file.remove_blocks_before(end_index).map_err(|error| file.describe_error(error))
    }

    pub fn remove_expired_tombstones(&self) {
        self.files.lock().retain(|_, file| {
            !is_expired_tombstone(&file.index.lock().state)
                || ignore_missing_file(fs::remove_dir_all(&file.directory)).is_err()
        });
    }
}

fn is_valid_name(name: &str) -> bool {
    name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}
