//! Maintains the block map through which `preload/lib.rs` reads unchanged blocks without FUSE.

#[allow(dead_code, reason = "the library and the tests use the rest")]
#[path = "../../preload/block_map.rs"]
pub(super) mod block_map;

use std::collections::HashMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use self::block_map::*;
use super::tree::{Inode, Tree};

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
const LIBRARY_PATH: &str = "/overlay/preload.so";
const BASE_PATH: &str = "/overlay/base";

/// What a process needs in order to read an overlay's unchanged blocks without FUSE requests.
pub struct DirectReads {
    /// Each host directory, and the path at which to mount it read-only.
    pub directories: [(PathBuf, PathBuf); 2],
    /// The path at which to create the library, and its content.
    pub library: (&'static str, &'static [u8]),
    /// Environment variables.
    pub environment: [(String, String); 2],
}

/// The writer's side of the map. A block is marked before it changes.
pub(super) struct BlockMap {
    /// Locked during an update of a bitmap.
    file: Mutex<File>,
    /// The offset of each file's bitmap, and its length in blocks.
    bitmaps: HashMap<Inode, (u64, u64)>,
}

impl BlockMap {
    /// Describes the current state of `tree` in `directory`. The overlay is mounted at `mount_path`.
    pub(super) fn create(
        tree: &Tree,
        base_directory: &Path,
        directory: &Path,
        mount_path: &Path,
    ) -> io::Result<(Self, DirectReads)> {
        let map_path = Path::new(MAP_PATH.to_str().expect("the path is ASCII"));
        fs::create_dir_all(directory)?;
        fs::set_permissions(directory, Permissions::from_mode(0o755))?;
        let path = directory.join(map_path.file_name().expect("the path has a name"));
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        file.set_permissions(Permissions::from_mode(0o644))?;

        let entry_count = tree.list_contents().last().map_or(0, |(inode, _)| inode + 1);
        let mut table = vec![0; HEADER_BYTES + entry_count as usize * ENTRY_BYTES];
        table[..HEADER_BYTES].copy_from_slice(&entry_count.to_ne_bytes());
        let (mut bitmaps, mut size) = (HashMap::new(), table.len() as u64);
        for (inode, content) in tree.list_contents() {
            let Some(blocks) = content.describe_base_blocks() else { continue };
            let relative_path =
                blocks.path.strip_prefix(base_directory).map_err(io::Error::other)?;
            let path = Path::new(BASE_PATH).join(relative_path);
            let path = path.as_os_str().as_bytes();
            if path.len() >= PATH_BYTES {
                continue;
            }
            let entry = [&size.to_ne_bytes(), &blocks.count.to_ne_bytes(), path].concat();
            table[HEADER_BYTES + inode as usize * ENTRY_BYTES..][..entry.len()]
                .copy_from_slice(&entry);
            let bitmap = blocks.copied.iter().flat_map(|word| word.to_le_bytes());
            let bitmap_bytes = blocks.count.div_ceil(8);
            file.write_all_at(&Vec::from_iter(bitmap.take(bitmap_bytes as usize)), size)?;
            bitmaps.insert(inode, (size, blocks.count));
            size += bitmap_bytes;
        }
        file.write_all_at(&table, 0)?;
        file.set_len(size)?;

        let map_directory = map_path.parent().expect("the path has a parent");
        let direct_reads = DirectReads {
            directories: [
                (base_directory.into(), BASE_PATH.into()),
                (directory.into(), map_directory.into()),
            ],
            library: (LIBRARY_PATH, LIBRARY),
            environment: [
                ("LD_PRELOAD".into(), LIBRARY_PATH.into()),
                (MOUNT_VARIABLE.to_string_lossy().into(), mount_path.to_string_lossy().into()),
            ],
        };
        Ok((Self { file: Mutex::new(file), bitmaps }, direct_reads))
    }

    /// Sends later reads of the bytes `range` of the file `inode` to the mount.
    pub(super) fn mark_changed(&self, inode: Inode, range: Range<u64>) -> io::Result<()> {
        let Some(&(bitmap_offset, block_count)) = self.bitmaps.get(&inode) else { return Ok(()) };
        let blocks = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES).min(block_count);
        if blocks.is_empty() {
            return Ok(());
        }
        let first_byte = blocks.start / 8;
        let mut bytes = vec![0; (blocks.end.div_ceil(8) - first_byte) as usize];
        let file = self.file.lock();
        file.read_exact_at(&mut bytes, bitmap_offset + first_byte)?;
        for block in blocks {
            bytes[(block / 8 - first_byte) as usize] |= 1 << (block % 8);
        }
        file.write_all_at(&bytes, bitmap_offset + first_byte)
    }
}
