//! One overlay's state, and the filesystem operations on it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ffi::OsString;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use rustix::io::Errno;

use super::content::{Content, OpenContent};
use super::direct_reads::{BlockMap, DirectReads};
use super::tree::{EntryName, Inode, Node, Tree, TreeChange};

const BLOCK_MAP_DIRECTORY: &str = "map";

/// What `stat` needs.
#[derive(Clone, Copy)]
pub(super) struct Status {
    pub(super) inode: Inode,
    /// `None` for a directory.
    pub(super) file_size: Option<u64>,
}

pub(super) struct Volume {
    pub(super) directory: PathBuf,
    block_map: OnceLock<BlockMap>,
    state: RwLock<State>,
}

struct State {
    tree: Tree,
    /// An open file stays here after it has left the tree.
    open_files: HashMap<Inode, OpenFile>,
}

struct OpenFile {
    content: Arc<OpenContent>,
    handle_count: u64,
}

impl State {
    fn get_status(&self, inode: Inode) -> io::Result<Status> {
        let file_size = match (self.tree.get_node(inode), self.open_files.get(&inode)) {
            (Ok(Node::Directory(_)), _) => None,
            (Ok(Node::File(content)), _) => Some(content.get_size()),
            (Err(_), Some(file)) => Some(file.content.content.get_size()),
            (Err(error), None) => return Err(error),
        };
        Ok(Status { inode, file_size })
    }
}

impl Volume {
    /// Creates an unchanged view of `image`, which keeps its changes in `directory`.
    pub(super) fn new(image: &Tree, directory: &Path) -> Self {
        let tree = image.map_contents(|inode, lower| {
            Content::create_layer(get_content_path(directory, inode), Some(lower.clone()))
        });
        let state = RwLock::new(State { tree, open_files: HashMap::new() });
        Self { directory: directory.into(), block_map: OnceLock::new(), state }
    }

    /// Starts maintaining a block map. Nothing may be using the volume yet.
    pub(super) fn enable_direct_reads(
        &self,
        base_directory: &Path,
        mount_path: &Path,
    ) -> io::Result<DirectReads> {
        assert!(self.block_map.get().is_none(), "direct reads are already enabled");
        let (state, directory) = (self.state.read(), self.directory.join(BLOCK_MAP_DIRECTORY));
        let (map, direct_reads) =
            BlockMap::create(&state.tree, base_directory, &directory, mount_path)?;
        self.block_map.get_or_init(|| map);
        Ok(direct_reads)
    }

    fn mark_changed(&self, inode: Inode, range: Range<u64>) -> io::Result<()> {
        self.block_map.get().map_or(Ok(()), |map| map.mark_changed(inode, range))
    }

    /// Returns the current tree, for use as an image.
    pub(super) fn copy_tree(&self) -> Tree {
        self.state.read().tree.map_contents(|_, content| content.simplify())
    }

    pub(super) fn get_status(&self, inode: Inode) -> io::Result<Status> {
        self.state.read().get_status(inode)
    }

    pub(super) fn find_entry(&self, entry: &EntryName) -> io::Result<Status> {
        let state = self.state.read();
        state.get_status(state.tree.find_inode(entry)?.ok_or(Errno::NOENT)?)
    }

    pub(super) fn list_directory(&self, inode: Inode) -> io::Result<Vec<(OsString, Status)>> {
        let state = self.state.read();
        let entries = state.tree.get_directory(inode)?.iter();
        entries.map(|(name, &inode)| Ok((name.clone(), state.get_status(inode)?))).collect()
    }

    pub(super) fn create_entry(&self, entry: EntryName, is_directory: bool) -> io::Result<Status> {
        self.change_tree(TreeChange::Create { entry: entry.clone(), is_directory })?;
        self.find_entry(&entry)
    }

    pub(super) fn change_tree(&self, change: TreeChange) -> io::Result<()> {
        let mut state = self.state.write();
        state.tree.check_change(&change)?;
        let create_content =
            |inode| Content::create_layer(get_content_path(&self.directory, inode), None);
        if let Some((inode, Node::File(content))) =
            state.tree.apply_change(change, create_content)?
            && !state.open_files.contains_key(&inode)
        {
            content.delete_storage();
        }
        Ok(())
    }

    pub(super) fn open_file(&self, inode: Inode) -> io::Result<()> {
        let State { tree, open_files } = &mut *self.state.write();
        let file = match open_files.entry(inode) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let content = Arc::new(OpenContent::new(tree.get_content(inode)?.clone()));
                entry.insert(OpenFile { content, handle_count: 0 })
            }
        };
        file.handle_count += 1;
        Ok(())
    }

    pub(super) fn close_file(&self, inode: Inode) {
        let State { tree, open_files } = &mut *self.state.write();
        let Entry::Occupied(mut entry) = open_files.entry(inode) else { return };
        entry.get_mut().handle_count -= 1;
        if entry.get().handle_count == 0 {
            let file = entry.remove();
            if tree.get_node(inode).is_err() {
                file.content.content.delete_storage();
            }
        }
    }

    pub(super) fn read_file(
        &self,
        inode: Inode,
        buffer: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        self.get_open_content(inode)?.read(buffer, offset)
    }

    pub(super) fn write_file(&self, inode: Inode, data: &[u8], offset: u64) -> io::Result<()> {
        self.mark_changed(inode, offset..offset + data.len() as u64)?;
        self.get_open_content(inode)?.write(data, offset)
    }

    /// Changes a file's length to what `compute_size` makes of it. The file need not be open.
    pub(super) fn resize_file(
        &self,
        inode: Inode,
        compute_size: impl FnOnce(u64) -> u64,
    ) -> io::Result<()> {
        let compute_size = |old_size| {
            let size = compute_size(old_size);
            self.mark_changed(inode, size..old_size).map(|()| size)
        };
        self.open_file(inode)?;
        let result = self.get_open_content(inode).and_then(|content| content.resize(compute_size));
        self.close_file(inode);
        result
    }

    fn get_open_content(&self, inode: Inode) -> io::Result<Arc<OpenContent>> {
        Ok(self.state.read().open_files.get(&inode).ok_or(Errno::BADF)?.content.clone())
    }
}

fn get_content_path(directory: &Path, inode: Inode) -> PathBuf {
    directory.join(inode.to_string())
}
