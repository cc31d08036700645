//! A disk that remembers what was synced, so that a power loss can drop, tear and reorder the rest.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use shadowtee_replication::disk::{Directory, Disk, File};

/// Smaller than a real sector, so that even short records and the vote are torn.
const SECTOR_BYTES: usize = 16;
const TOTAL_BYTES: u64 = 1 << 30;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Clone, Default)]
struct Inode {
    content: Vec<u8>,
    synced_content: Vec<u8>,
}

/// The files of one file system, by `DIRECTORY/NAME`.
#[derive(Clone, Default)]
pub(crate) struct Image {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// Each is an atomic change: the name to remove, and the name and inode to add.
    unsynced_changes: Vec<NameChange>,
}

type NameChange = (Option<String>, Option<(String, usize)>);

fn apply_change(names: &mut BTreeMap<String, usize>, (removed, added): &NameChange) {
    removed.iter().for_each(|name| _ = names.remove(name));
    names.extend(added.clone());
}

impl Image {
    fn change_names(&mut self, change: NameChange) {
        apply_change(&mut self.names, &change);
        self.unsynced_changes.push(change);
    }

    /// Keeps a prefix of the unsynced name changes, and a random subset of the unsynced sectors.
    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        let kept_count = rng.random_range(0..=self.unsynced_changes.len());
        for change in self.unsynced_changes.drain(..).take(kept_count) {
            apply_change(&mut self.synced_names, &change);
        }
        self.names = self.synced_names.clone();
        for Inode { content, synced_content } in &mut self.inodes {
            if content != synced_content {
                let (old_length, new_length) = (synced_content.len(), content.len());
                let length =
                    rng.random_range(old_length.min(new_length)..=old_length.max(new_length));
                let written_share = [0.0, 0.5, 0.98, 1.0][rng.random_range(0..4)];
                synced_content.resize(length, 0);
                for (old, new) in
                    synced_content.chunks_mut(SECTOR_BYTES).zip(content.chunks(SECTOR_BYTES))
                {
                    if rng.random_bool(written_share) {
                        old.iter_mut().zip(new).for_each(|(old, new)| *old = *new);
                    }
                }
                content.clone_from(synced_content);
            }
        }
    }

    /// Inverts one byte of one file, and returns the file's name.
    pub fn corrupt_byte(&mut self, rng: &mut impl Rng) -> Option<String> {
        // Counting from the end favors the newest segments, the checkpoints and the vote.
        let file_count = if rng.random() { self.names.len() } else { self.names.len().min(6) };
        let (name, index) = self.names.iter().nth_back(rng.random_range(0..file_count.max(1)))?;
        let Inode { content, synced_content } = &mut self.inodes[*index];
        let offset = rng.random_range(0..content.len().max(1));
        [content, synced_content]
            .into_iter()
            .flat_map(|it| it.get_mut(offset))
            .for_each(|it| *it ^= 0xff);
        Some(name.clone())
    }
}

#[derive(Default)]
pub(crate) struct DiskState {
    pub durable_image: Image,
    pub volatile_image: Image,
    pub jobs: Vec<Job>,
    /// After this many more changes the host fails, in the middle of whatever it is doing.
    pub operations_until_failure: Option<u32>,
    pub is_failed: bool,
    /// How much files may still grow, if that is limited.
    pub free_bytes: Option<u64>,
    pub abort_reason: Option<String>,
}

#[derive(Clone, Default)]
pub(crate) struct SimulatedDisk(pub Arc<Mutex<DiskState>>);

impl Disk for SimulatedDisk {
    fn open_directory(&self, group: &str) -> io::Result<Arc<dyn Directory>> {
        Ok(Arc::new(Handle { disk: self.clone(), is_volatile: false, target: format!("{group}/") }))
    }

    fn open_volatile_directory(&self) -> Option<Arc<dyn Directory>> {
        Some(Arc::new(Handle { disk: self.clone(), is_volatile: true, target: String::new() }))
    }

    fn spawn_job(&self, job: Job) {
        self.0.lock().jobs.push(job);
    }

    fn abort_node(&self, reason: &str) {
        self.0.lock().abort_reason.get_or_insert(reason.into());
    }
}

/// A directory, whose target is a name prefix, or a file, whose target is an inode index.
struct Handle<Target> {
    disk: SimulatedDisk,
    is_volatile: bool,
    target: Target,
}

impl<Target> Handle<Target> {
    fn access_image<T>(
        &self,
        is_change: bool,
        access: impl FnOnce(&mut Image, &mut Option<u64>) -> io::Result<T>,
    ) -> io::Result<T> {
        let state = &mut *self.disk.0.lock();
        if is_change && let Some(count) = &mut state.operations_until_failure {
            state.is_failed |= *count == 0;
            *count = count.saturating_sub(1);
        }
        match (state.is_failed, self.is_volatile) {
            (true, _) => Err(io::Error::other("the host has failed")),
            (_, true) => access(&mut state.volatile_image, &mut None),
            (_, false) => access(&mut state.durable_image, &mut state.free_bytes),
        }
    }
}

impl Directory for Handle<String> {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.access_image(false, |image, _| {
            Ok(image
                .names
                .keys()
                .filter_map(|it| Some(it.strip_prefix(&self.target)?.into()))
                .collect())
        })
    }

    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<dyn File>> {
        let path = self.target.clone() + name;
        let target = self.access_image(should_create, |image, _| {
            if should_create && !image.names.contains_key(&path) {
                image.change_names((None, Some((path.clone(), image.inodes.len()))));
                image.inodes.push(Inode::default());
            }
            Ok(*image.names.get(&path).ok_or(io::ErrorKind::NotFound)?)
        })?;
        Ok(Arc::new(Handle { disk: self.disk.clone(), is_volatile: self.is_volatile, target }))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let (path, new_path) = (self.target.clone() + name, self.target.clone() + new_name);
        self.access_image(true, |image, _| {
            let index = *image.names.get(&path).ok_or(io::ErrorKind::NotFound)?;
            image.change_names((Some(path), Some((new_path, index))));
            Ok(())
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.target.clone() + name;
        self.access_image(true, |image, free_bytes| {
            let index = *image.names.get(&path).ok_or(io::ErrorKind::NotFound)?;
            free_bytes.iter_mut().for_each(|it| *it += image.inodes[index].content.len() as u64);
            image.change_names((Some(path), None));
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.access_image(true, |image, _| {
            image.synced_names = image.names.clone();
            image.unsynced_changes.clear();
            Ok(())
        })
    }

    fn get_space(&self) -> io::Result<(u64, u64)> {
        self.access_image(false, |_, free_bytes| {
            Ok((free_bytes.unwrap_or(TOTAL_BYTES), TOTAL_BYTES))
        })
    }
}

impl File for Handle<usize> {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.access_image(false, |image, _| {
            let bytes =
                image.inodes[self.target].content.get(offset as usize..offset as usize + length);
            Ok(Bytes::copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?))
        })
    }

    fn write_at(&self, offset: u64, slices: &mut [IoSlice]) -> io::Result<()> {
        let bytes: Vec<u8> = slices.iter().flat_map(|slice| slice.iter().copied()).collect();
        self.access_image(true, |image, free_bytes| {
            let (content, offset) = (&mut image.inodes[self.target].content, offset as usize);
            let required_bytes = (offset + bytes.len()).saturating_sub(content.len()) as u64;
            let granted_bytes = required_bytes.min(free_bytes.unwrap_or(u64::MAX));
            free_bytes.iter_mut().for_each(|it| *it -= granted_bytes);
            content.resize(content.len() + granted_bytes as usize, 0);
            content.iter_mut().skip(offset).zip(&bytes).for_each(|(old, new)| *old = *new);
            if granted_bytes < required_bytes {
                Err(io::ErrorKind::StorageFull.into())
            } else {
                Ok(())
            }
        })
    }

    fn get_length(&self) -> io::Result<u64> {
        self.access_image(false, |image, _| Ok(image.inodes[self.target].content.len() as u64))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.access_image(true, |image, _| {
            image.inodes[self.target].content.resize(length as usize, 0);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.access_image(true, |image, _| {
            let Inode { content, synced_content } = &mut image.inodes[self.target];
            synced_content.clone_from(content);
            Ok(())
        })
    }
}
