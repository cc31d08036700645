//! Detects data loss in a replica that is its group's only voter, and so cannot rejoin.
//!
//! A torn write and a corrupt or truncated acknowledged entry look the same in a segment. Such a
//! replica therefore syncs its end index to a second file before it acknowledges an entry. See
//! `journal/rejoin.md`.

use std::io;
use std::ops::Range;

use super::segment::{self, Extent};
use crate::disk::Directory;

/// Has the end index of the acknowledged entries, or `None` if the group has other voters.
pub(super) const FILE_NAME: &str = "acknowledged-end";

/// Startup verifies every entry of the newest segments up to this size, and the last entry of each
/// older one. The scrubber verifies the rest.
const MAX_VERIFIED_BYTES: u64 = 1 << 30;

/// Returns the first index of `range` whose entry is corrupt or missing. It changes no file.
pub(super) fn find_lost_entry(
    directory: &dyn Directory,
    range: Range<u64>,
) -> io::Result<Option<u64>> {
    let mut names = directory.list_files()?;
    names.sort();
    let (mut intact_ranges, mut verified_bytes) = (Vec::new(), 0);
    for name in names.iter().rev() {
        if let Some(first_index) = segment::parse_open_name(name) {
            let entries =
                segment::scan_entries(&*directory.open_file(name, false)?, first_index..u64::MAX)?;
            intact_ranges.push(first_index..first_index + entries.len() as u64);
        } else if let Some(segment_range) = segment::parse_sealed_name(name) {
            let file = directory.open_file(name, false)?;
            verified_bytes += file.get_length()?;
            let mut indexes = match verified_bytes <= MAX_VERIFIED_BYTES {
                true => segment_range.clone(),
                false => segment_range.end - 1..segment_range.end,
            };
            // Each entry is read through its own offset, which verifies the footer too.
            let is_lost = |&index: &u64| {
                Extent::read_from_footer(&*file, &segment_range, &(index..index + 1))
                    .and_then(|extent| extent.read_entries(&*file, index..index + 1, 0))
                    .map_or(true, |entries| entries.is_empty())
            };
            let lost_index = indexes.find(|index| *index >= range.start && is_lost(index));
            intact_ranges.push(segment_range.start..lost_index.unwrap_or(segment_range.end));
        }
    }
    let extend = |end_index: u64, intact: &Range<u64>| match intact.contains(&end_index) {
        true => intact.end,
        false => end_index,
    };
    let end_index = intact_ranges.iter().rev().fold(range.start, extend);
    Ok((end_index < range.end).then_some(end_index))
}
