//! The names in an image or overlay. They are all in memory, and no inode number is reused.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::Arc;

use rustix::io::Errno;
use walkdir::WalkDir;

use super::content::Content;

pub(super) type Inode = u64;
pub(super) type Directory = BTreeMap<OsString, Inode>;

const ROOT_INODE: Inode = 1;

/// A name in a directory.
#[derive(Clone)]
pub(super) struct EntryName {
    pub(super) parent: Inode,
    pub(super) name: OsString,
}

/// A change of the directory tree.
pub(super) enum TreeChange {
    Create { entry: EntryName, is_directory: bool },
    Remove { entry: EntryName },
    Rename { source: EntryName, target: EntryName },
}

pub(super) enum Node {
    Directory(Directory),
    File(Arc<Content>),
}

pub(super) struct Tree {
    nodes: BTreeMap<Inode, Node>,
    next_inode: Inode,
}

impl Tree {
    /// Lists `base_directory`. The same directory always gets the same inode numbers.
    pub(super) fn scan(base_directory: &Path) -> io::Result<Self> {
        let nodes = BTreeMap::from([(ROOT_INODE, Node::Directory(Directory::new()))]);
        let mut tree = Self { nodes, next_inode: ROOT_INODE + 1 };
        let mut ancestors = vec![ROOT_INODE];
        for entry in WalkDir::new(base_directory).min_depth(1).sort_by_file_name() {
            let entry = entry?;
            let node = match entry.metadata()? {
                metadata if metadata.is_dir() => Node::Directory(Directory::new()),
                metadata if metadata.is_file() => {
                    Node::File(Content::from_base_file(entry.path().into(), metadata.len()))
                }
                _ => {
                    return Err(io::Error::other(format!(
                        "{:?} is not a regular file",
                        entry.path()
                    )));
                }
            };
            ancestors.truncate(entry.depth());
            let name =
                EntryName { parent: ancestors[entry.depth() - 1], name: entry.file_name().into() };
            ancestors.push(tree.add_node(name, node)?);
        }
        Ok(tree)
    }

    /// Returns the same names, with each file's content replaced.
    pub(super) fn map_contents(&self, map: impl Fn(Inode, &Arc<Content>) -> Arc<Content>) -> Self {
        let nodes = self.nodes.iter().map(|(&inode, node)| match node {
            Node::Directory(entries) => (inode, Node::Directory(entries.clone())),
            Node::File(content) => (inode, Node::File(map(inode, content))),
        });
        Self { nodes: nodes.collect(), next_inode: self.next_inode }
    }

    pub(super) fn list_contents(&self) -> impl Iterator<Item = (Inode, &Arc<Content>)> {
        self.nodes.keys().filter_map(|&inode| Some((inode, self.get_content(inode).ok()?)))
    }

    pub(super) fn get_node(&self, inode: Inode) -> io::Result<&Node> {
        self.nodes.get(&inode).ok_or(Errno::NOENT.into())
    }

    pub(super) fn get_content(&self, inode: Inode) -> io::Result<&Arc<Content>> {
        match self.get_node(inode)? {
            Node::File(content) => Ok(content),
            Node::Directory(_) => Err(Errno::ISDIR.into()),
        }
    }

    pub(super) fn get_directory(&self, inode: Inode) -> io::Result<&Directory> {
        match self.get_node(inode)? {
            Node::Directory(entries) => Ok(entries),
            Node::File(_) => Err(Errno::NOTDIR.into()),
        }
    }

    fn get_directory_mut(&mut self, inode: Inode) -> io::Result<&mut Directory> {
        match self.nodes.get_mut(&inode) {
            Some(Node::Directory(entries)) => Ok(entries),
            _ => Err(Errno::NOTDIR.into()),
        }
    }

    pub(super) fn find_inode(&self, entry: &EntryName) -> io::Result<Option<Inode>> {
        Ok(self.get_directory(entry.parent)?.get(&entry.name).copied())
    }

    /// Checks what the kernel does not. It has checked the kinds of the nodes, and that a directory
    /// does not move into itself.
    pub(super) fn check_change(&self, change: &TreeChange) -> io::Result<()> {
        let removed_inode = match change {
            TreeChange::Create { entry, .. } => {
                return self.find_inode(entry)?.map_or(Ok(()), |_| Err(Errno::EXIST.into()));
            }
            TreeChange::Remove { entry } => Some(self.find_inode(entry)?.ok_or(Errno::NOENT)?),
            TreeChange::Rename { source, target } => {
                self.find_inode(source)?.ok_or(Errno::NOENT)?;
                self.find_inode(target)?
            }
        };
        match removed_inode.map(|inode| self.get_directory(inode)) {
            Some(Ok(entries)) if !entries.is_empty() => Err(Errno::NOTEMPTY.into()),
            _ => Ok(()),
        }
    }

    /// Applies a checked change, and returns the node that lost its name.
    pub(super) fn apply_change(
        &mut self,
        change: TreeChange,
        create_content: impl FnOnce(Inode) -> Arc<Content>,
    ) -> io::Result<Option<(Inode, Node)>> {
        let removed_inode = match change {
            TreeChange::Create { entry, is_directory: true } => {
                self.add_node(entry, Node::Directory(Directory::new())).map(|_| None)?
            }
            TreeChange::Create { entry, is_directory: false } => {
                self.add_node(entry, Node::File(create_content(self.next_inode))).map(|_| None)?
            }
            TreeChange::Remove { entry } => {
                self.get_directory_mut(entry.parent)?.remove(&entry.name)
            }
            TreeChange::Rename { source, target } => {
                let inode = self.get_directory_mut(source.parent)?.remove(&source.name);
                self.get_directory_mut(target.parent)?
                    .insert(target.name, inode.ok_or(Errno::NOENT)?)
            }
        };
        Ok(removed_inode.and_then(|inode| self.nodes.remove_entry(&inode)))
    }

    fn add_node(&mut self, entry: EntryName, node: Node) -> io::Result<Inode> {
        let inode = self.next_inode;
        self.get_directory_mut(entry.parent)?.insert(entry.name, inode);
        self.nodes.insert(inode, node);
        self.next_inode += 1;
        Ok(inode)
    }
}
