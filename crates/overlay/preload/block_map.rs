//! The layout of a block map, which says where an unchanged block of an overlay is in its base.
//!
//! The file starts with the entry count, and one entry for each inode number. An entry is the offset
//! of a bitmap, its length in blocks, and the NUL-terminated path of the base file. A set bit means
//! that the block may differ from that file. Integers are native `u64`. The map and this library
//! come from one process, so there is no version.

use core::ffi::CStr;
use core::ops::Range;
use core::sync::atomic::{AtomicU8, Ordering};

/// The unit of copying. It is PostgreSQL's page, so a page write never reads the layer below.
pub const BLOCK_BYTES: u64 = 8192;
pub const HEADER_BYTES: usize = 8;
pub const PATH_BYTES: usize = 48;
pub const ENTRY_BYTES: usize = 16 + PATH_BYTES;
/// Where the library expects the map.
pub const MAP_PATH: &CStr = c"/overlay/map/blocks";
/// The environment variable that has the path of the overlay's mount.
pub const MOUNT_VARIABLE: &CStr = c"SHADOWTEE_OVERLAY_MOUNT";

fn load_bytes<const N: usize>(map: &[AtomicU8], offset: usize) -> Option<[u8; N]> {
    let bytes = map.get(offset..)?.first_chunk::<N>()?;
    Some(bytes.each_ref().map(|byte| byte.load(Ordering::Relaxed)))
}

/// Returns the path of the base file that has the bytes `range` of the file `inode`, unless any of
/// them may have changed.
pub fn find_base_path(map: &[AtomicU8], inode: u64, range: Range<u64>) -> Option<[u8; PATH_BYTES]> {
    let load_integer = |offset| load_bytes(map, offset).map(u64::from_ne_bytes);
    if inode >= load_integer(0)? {
        return None;
    }
    let entry_offset = HEADER_BYTES + inode as usize * ENTRY_BYTES;
    let (bitmap_offset, block_count) =
        (load_integer(entry_offset)?, load_integer(entry_offset + 8)?);
    let mut blocks = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
    let is_unchanged = |block: u64| {
        let byte = map.get((bitmap_offset + block / 8) as usize);
        byte.is_some_and(|byte| byte.load(Ordering::Acquire) & (1 << (block % 8)) == 0)
    };
    if range.is_empty() || blocks.end > block_count || !blocks.all(is_unchanged) {
        return None;
    }
    load_bytes(map, entry_offset + 16)
}
