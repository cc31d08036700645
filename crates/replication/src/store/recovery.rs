//! Opens a store after any kind of shutdown.
//!
//! Recovery does not try to tell a torn write from corruption. It keeps the intact entries that
//! follow the checkpoint without a gap; if that loses anything acknowledged, the marker disagrees
//! or is absent, and the replica rejoins. A group's only voter cannot, and refuses to start.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::archive::Archive;
use super::envelope::{Stored, read_value, write_value};
use super::marker::{Marker, Position};
use super::sole_copy::{self, AcknowledgedEnd, find_lost_entry};
use super::tail::Tail;
use super::writer::Writer;
use super::{Checkpoint, Store};
use crate::GroupOptions;
use crate::disk::{Directory, Disk, File};
use crate::types::{LogOutline, Vote, get_end_index};

const VOTE_FILE_NAME: &str = "vote";
const RETENTION_FILE_NAME: &str = "first-index";
const VERIFICATION_READ_BYTES: usize = 4 << 20;

pub(super) struct Recovered {
    pub writer: Writer,
    /// Whether the marker proves that the disk has everything that this replica acknowledged.
    pub is_current: bool,
}

pub(super) fn recover_store(disk: Arc<dyn Disk>, options: &GroupOptions) -> io::Result<Recovered> {
    let directory = disk.open_directory(&options.name)?;
    let (checkpoint, mut corruption_count) = Checkpoint::read(&*directory)?;
    let mut marker = Marker::new(disk.open_volatile_directory(), &options.name);
    let marked_position = marker.read_position();
    if !options.should_trust_disk {
        check_sole_copy(&*directory, options, &checkpoint, marked_position)?;
    }
    let (file, end_index) =
        open_value_file(&*directory, sole_copy::FILE_NAME, &mut corruption_count)?;
    let acknowledged_end = AcknowledgedEnd { file, end_index };
    let (vote_file, mut vote): (_, Vote) =
        open_value_file(&*directory, VOTE_FILE_NAME, &mut corruption_count)?;
    let (retention_file, first_index): (_, u64) =
        open_value_file(&*directory, RETENTION_FILE_NAME, &mut corruption_count)?;
    let (archive, open_segment) = Archive::open(directory.clone())?;

    let outline = verify_entries(&archive, checkpoint.outline.clone());
    let position = Position { term: vote.term, last_id: outline.last_id };
    let is_current = marked_position
        .is_some_and(|marked| position.term >= marked.term && position.last_id >= marked.last_id);
    if !is_current {
        if marked_position.is_some() && position.last_id.is_some() {
            tracing::error!(
                group = options.name,
                ?position,
                ?marked_position,
                "the disk has lost synced data"
            );
        }
        marker.remove();
    }

    let end_index = outline.end_index();
    if archive.list_segments().last().is_some_and(|range| range.end > end_index) {
        if options.initial_members.len() == 1 && !options.should_trust_disk {
            return Err(build_loss_error(end_index));
        }
        tracing::error!(end_index, "discarding the entries that follow a corrupt or missing one");
        corruption_count += 1;
    }
    let open_segment = archive.truncate(end_index, open_segment)?;
    let first_index = first_index.min(checkpoint.outline.end_index());
    archive.delete_before(first_index)?;
    if let Some(last_id) = outline.last_id.filter(|id| id.term > vote.term) {
        vote = Vote { term: last_id.term, node_id: Vote::NOBODY, is_elected: false };
    }

    let tail = Tail::new(vote, outline, checkpoint.outline.last_id, options.cache_bytes);
    let store = Arc::new(Store {
        disk,
        directory,
        archive,
        tail: Mutex::new(tail),
        checkpoint: Mutex::new(checkpoint),
        checkpoint_lock: Default::default(),
        job_lock: Default::default(),
        retention_file,
        first_index: first_index.into(),
        requests: Mutex::default(),
        request_queued: Default::default(),
        segment_bytes: options.segment_bytes,
        is_stalled: false.into(),
        is_low_on_space: false.into(),
        startup_corruption_count: corruption_count,
    });
    let backlog = VecDeque::new();
    let writer =
        Writer { store, open_segment, vote_file, marker, acknowledged_end, position, backlog };
    Ok(Recovered { writer, is_current })
}

/// Fails, before any file is changed, if this replica was its group's only voter and lacks an
/// acknowledged entry that is still retained.
fn check_sole_copy(
    directory: &dyn Directory,
    options: &GroupOptions,
    checkpoint: &Checkpoint,
    marked_position: Option<Position>,
) -> io::Result<()> {
    // A directory without `sole_copy::FILE_NAME` is empty, or comes from release 0.1.
    let is_sole_member = options.initial_members.len() == 1 && !directory.list_files()?.is_empty();
    let marked_end_index = marked_position.map_or(0, |position| get_end_index(position.last_id));
    let stored_end_index = AcknowledgedEnd::read(directory)?;
    let Some(end_index) = stored_end_index.unwrap_or(is_sole_member.then_some(marked_end_index))
    else {
        return Ok(());
    };
    let checkpoint_end_index = checkpoint.outline.end_index();
    let first_index: u64 = read_value(directory, RETENTION_FILE_NAME)?.into_valid().unwrap_or(0);
    let range = first_index.min(checkpoint_end_index)..end_index.max(checkpoint_end_index);
    find_lost_entry(directory, range)?.map_or(Ok(()), |index| Err(build_loss_error(index)))
}

fn build_loss_error(index: u64) -> io::Error {
    let message = format!(
        "the committed entry at index {index} is corrupt or missing, and there is no other replica; \
         restore a backup, or accept the loss by starting this node with --trust-disk"
    );
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Extends `outline` with the intact entries that follow it.
fn verify_entries(archive: &Archive, mut outline: LogOutline) -> LogOutline {
    loop {
        let entries = archive.read_entries(outline.end_index()..u64::MAX, VERIFICATION_READ_BYTES);
        if entries.is_empty() {
            return outline;
        }
        entries.iter().for_each(|entry| outline.push_entry(entry));
    }
}

/// Opens a file that is overwritten in place. A missing or corrupt value becomes the default.
fn open_value_file<T: Default + serde::Serialize + serde::de::DeserializeOwned>(
    directory: &dyn Directory,
    name: &str,
    corruption_count: &mut u64,
) -> io::Result<(Arc<dyn File>, T)> {
    let stored = read_value(directory, name)?;
    *corruption_count += u64::from(matches!(stored, Stored::Corrupt));
    let file = directory.open_file(name, true)?;
    let value = match stored {
        Stored::Valid(value) => value,
        _ => write_value(&*file, &T::default()).map(|()| T::default())?,
    };
    file.sync()?;
    Ok((file, value))
}
