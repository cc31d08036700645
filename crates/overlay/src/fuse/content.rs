//! The bytes of one file: its own sparse file, over the content of the layer below.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};

use super::direct_reads::block_map::BLOCK_BYTES;

/// One file in one layer.
pub(super) struct Content {
    path: PathBuf,
    lower: Option<Arc<Content>>,
    is_writable: bool,
    /// A writer holds the upgradable lock during its I/O, which lets readers through.
    state: RwLock<State>,
    /// Shared by everything that has this content open, in any overlay.
    descriptor: Mutex<Weak<File>>,
}

/// The part of a content that may still be in a file of the base directory.
pub(super) struct BaseBlocks<'a> {
    pub(super) path: &'a Path,
    /// The number of whole blocks that no truncation has reached.
    pub(super) count: u64,
    /// One bit for each block that some layer has copied.
    pub(super) copied: Vec<u64>,
}

#[derive(Default)]
struct State {
    size: u64,
    /// The length of the visible prefix of the lower content.
    lower_size: u64,
    /// Whether `path` exists. Its length is then `size`.
    is_materialized: bool,
    /// One bit for each block below `lower_size` that has been copied.
    copied_blocks: Vec<u64>,
}

impl State {
    fn is_in_lower(&self, block: u64) -> bool {
        let word = self.copied_blocks.get((block / 64) as usize).unwrap_or(&0);
        block * BLOCK_BYTES < self.lower_size && word & (1 << (block % 64)) == 0
    }

    fn mark_copied(&mut self, blocks: Range<u64>) {
        let word_count = blocks.end.div_ceil(64) as usize;
        self.copied_blocks.resize(word_count.max(self.copied_blocks.len()), 0);
        for block in blocks {
            self.copied_blocks[(block / 64) as usize] |= 1 << (block % 64);
        }
    }
}

impl Content {
    /// Describes a file of the base directory.
    pub(super) fn from_base_file(path: PathBuf, size: u64) -> Arc<Self> {
        let state = RwLock::new(State { size, is_materialized: true, ..State::default() });
        Arc::new(Self {
            path,
            lower: None,
            is_writable: false,
            state,
            descriptor: Mutex::default(),
        })
    }

    /// Describes a file that starts as `lower`, or empty, and keeps its changes at `path`.
    pub(super) fn create_layer(path: PathBuf, lower: Option<Arc<Self>>) -> Arc<Self> {
        let size = lower.as_ref().map_or(0, |lower| lower.get_size());
        let state = RwLock::new(State { size, lower_size: size, ..State::default() });
        Arc::new(Self { path, lower, is_writable: true, state, descriptor: Mutex::default() })
    }

    pub(super) fn get_size(&self) -> u64 {
        self.state.read().size
    }

    /// Returns `None` for a file that an overlay created.
    pub(super) fn describe_base_blocks(&self) -> Option<BaseBlocks<'_>> {
        let state = self.state.read();
        if !self.is_writable {
            let count = state.size / BLOCK_BYTES;
            return Some(BaseBlocks { path: &self.path, count, copied: Vec::new() });
        }
        let mut blocks = self.lower.as_ref()?.describe_base_blocks()?;
        blocks.count = blocks.count.min(state.lower_size / BLOCK_BYTES);
        blocks.copied.resize(blocks.copied.len().max(state.copied_blocks.len()), 0);
        blocks.copied.iter_mut().zip(&state.copied_blocks).for_each(|(word, own)| *word |= own);
        Some(blocks)
    }

    /// Returns the same bytes, without this layer if it has changed nothing.
    pub(super) fn simplify(self: &Arc<Self>) -> Arc<Self> {
        self.lower.as_ref().filter(|_| !self.state.read().is_materialized).unwrap_or(self).clone()
    }

    /// Deletes the sparse file. The content must have no name and no user.
    pub(super) fn delete_storage(&self) {
        // A file that remains only takes space until the overlay is discarded.
        let _ = std::fs::remove_file(&self.path);
    }

    fn open_descriptor(&self, is_new: bool) -> io::Result<Arc<File>> {
        let mut descriptor = self.descriptor.lock();
        if let Some(file) = descriptor.upgrade() {
            return Ok(file);
        }
        let mut options = File::options();
        options.read(true).write(self.is_writable).create(is_new).truncate(is_new);
        let file = Arc::new(options.open(&self.path)?);
        *descriptor = Arc::downgrade(&file);
        Ok(file)
    }
}

type WriterGuard<'a> = RwLockUpgradableReadGuard<'a, State>;

/// A content and the descriptors of its layers, each opened on first use.
pub(super) struct OpenContent {
    pub(super) content: Arc<Content>,
    file: OnceLock<Arc<File>>,
    lower: Option<Box<OpenContent>>,
}

impl OpenContent {
    pub(super) fn new(content: Arc<Content>) -> Self {
        let lower = content.lower.clone().map(|lower| Box::new(Self::new(lower)));
        Self { content, file: OnceLock::new(), lower }
    }

    fn get_file(&self, is_new: bool) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = self.content.open_descriptor(is_new)?;
        Ok(self.file.get_or_init(|| file))
    }

    /// Fills `buffer` from `offset`, and returns how many of its bytes precede the end of the file.
    pub(super) fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let state = self.content.state.read();
        let length = state.size.saturating_sub(offset).min(buffer.len() as u64) as usize;
        self.read_exact(&state, &mut buffer[..length], offset)?;
        Ok(length)
    }

    /// Reads each run of blocks that are in the same layer with one call.
    fn read_exact(&self, state: &State, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        let end = offset + buffer.len() as u64;
        while offset < end {
            let first_block = offset / BLOCK_BYTES;
            let is_in_lower = state.is_in_lower(first_block);
            let next_run = (first_block..end.div_ceil(BLOCK_BYTES))
                .find(|&block| state.is_in_lower(block) != is_in_lower);
            let run_end = next_run.map_or(end, |block| block * BLOCK_BYTES);
            let run = buffer.split_off_mut(..(run_end - offset) as usize).expect("the run fits");
            match &self.lower {
                Some(lower) if is_in_lower => {
                    let visible_length =
                        state.lower_size.saturating_sub(offset).min(run.len() as u64);
                    let (visible, hole) = run.split_at_mut(visible_length as usize);
                    lower.read_exact(&lower.content.state.read(), visible, offset)?;
                    hole.fill(0);
                }
                _ => self.get_file(false)?.read_exact_at(run, offset)?,
            }
            offset = run_end;
        }
        Ok(())
    }

    pub(super) fn write(&self, data: &[u8], offset: u64) -> io::Result<()> {
        if data.is_empty() {
            return Ok(());
        }
        let mut state = self.content.state.upgradable_read();
        let file = self.materialize(&mut state)?;
        let end = offset + data.len() as u64;
        let blocks = offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES);
        self.copy_from_lower(&state, file, blocks.start * BLOCK_BYTES..offset)?;
        self.copy_from_lower(&state, file, end..blocks.end * BLOCK_BYTES)?;
        file.write_all_at(data, offset)?;
        if let Some(last_block) = blocks.clone().rfind(|&block| state.is_in_lower(block)) {
            state.with_upgraded(|state| state.mark_copied(blocks.start..last_block + 1));
        }
        if end > state.size {
            state.with_upgraded(|state| state.size = end);
        }
        Ok(())
    }

    /// Copies the part of one block that a write leaves unchanged, if the block is not copied yet.
    fn copy_from_lower(&self, state: &State, file: &File, range: Range<u64>) -> io::Result<()> {
        let length = range.end.min(state.size).saturating_sub(range.start) as usize;
        if length == 0 || !state.is_in_lower(range.start / BLOCK_BYTES) {
            return Ok(());
        }
        let buffer = &mut [0; BLOCK_BYTES as usize][..length];
        self.read_exact(state, buffer, range.start)?;
        file.write_all_at(buffer, range.start)
    }

    /// Changes the length to what `compute_size` makes of the current one.
    pub(super) fn resize(
        &self,
        compute_size: impl FnOnce(u64) -> io::Result<u64>,
    ) -> io::Result<()> {
        let mut state = self.content.state.upgradable_read();
        let size = compute_size(state.size)?;
        let file = self.materialize(&mut state)?;
        // No reader may pass the end of a file that is shrinking.
        state.with_upgraded(|state| {
            file.set_len(size)?;
            (state.size, state.lower_size) = (size, size.min(state.lower_size));
            Ok(())
        })
    }

    fn materialize(&self, state: &mut WriterGuard<'_>) -> io::Result<&File> {
        let file = self.get_file(!state.is_materialized)?;
        if !state.is_materialized {
            file.set_len(state.size)?;
            state.with_upgraded(|state| state.is_materialized = true);
        }
        Ok(file)
    }
}
