//! Opens a store after any kind of shutdown.
//!
//! The log consists of the intact entries that follow the checkpoint without a gap; if that lacks
//! anything acknowledged, the marker disagrees or is absent, and the replica rejoins. The file `synced`
//! tells corruption from a torn write. The intact entries after a gap are *detached*, and stay on
//! disk until the peers have been asked for the gap. A group's only voter refuses to start instead.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::archive::Archive;
use super::commit_hint::CommitHint;
use super::envelope::{Stored, SyncedValue, read_value, write_value};
use super::marker::{Marker, Position};
use super::origin::OriginFiles;
use super::sole_copy::{self, find_lost_entry};
use super::tail::Tail;
use super::writer::Writer;
use super::{Checkpoint, Store};
use crate::GroupOptions;
use crate::disk::{Directory, Disk, File};
use crate::types::{LogId, LogOutline, Vote, get_end_index, take_until_lost};

const VOTE_FILE_NAME: &str = "vote";
const SYNCED_FILE_NAME: &str = "synced";
const RETENTION_FILE_NAME: &str = "first-index";
const VERIFICATION_READ_BYTES: usize = 4 << 20;

pub(super) fn recover_store(
    disk: Arc<dyn Disk>,
    options: &GroupOptions,
    node_id: u64,
) -> io::Result<Writer> {
    let directory = disk.open_directory(&options.name)?;
    let (checkpoint, mut corruption_count) = Checkpoint::read(&*directory)?;
    let origin_files = OriginFiles::open(disk.clone(), directory.clone(), &options.name, node_id)?;
    let mut marker = Marker::new(disk.open_volatile_directory(), &options.name);
    let marked_position = marker.read_position();
    if !options.should_trust_disk {
        let has_formed = origin_files.get_origin().has_formed;
        check_sole_copy(&*directory, options, &checkpoint, marked_position, has_formed)?;
    }
    let (file, value) = open_value_file(&*directory, sole_copy::FILE_NAME, &mut corruption_count)?;
    let acknowledged_end: SyncedValue<Option<u64>> = SyncedValue { file, value };
    // A crash can tear this file, so its corruption is not counted.
    let (file, value) = open_value_file(&*directory, SYNCED_FILE_NAME, &mut 0)?;
    let synced_id: SyncedValue<Option<LogId>> = SyncedValue { file, value };
    let (vote_file, mut vote): (_, Vote) =
        open_value_file(&*directory, VOTE_FILE_NAME, &mut corruption_count)?;
    let (retention_file, first_index): (_, u64) =
        open_value_file(&*directory, RETENTION_FILE_NAME, &mut corruption_count)?;
    let (archive, mut open_segment) = Archive::open(directory.clone())?;

    let outline = verify_entries(&archive, checkpoint.outline.clone());
    let position = Position { term: vote.term, last_id: outline.last_id };
    let is_current = marked_position
        .is_some_and(|marked| position.term >= marked.term && position.last_id >= marked.last_id);
    if is_current {
        marker.enable(position);
    } else {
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
    let is_sole_copy = acknowledged_end.value.is_some();
    let detached_ids = match is_current || is_sole_copy {
        true => Vec::new(),
        false => list_detached_ids(&archive, end_index),
    };
    // A torn write can leave intact records after a corrupt one, but only in the open segment.
    let has_corruption = archive.list_segments().last().is_some_and(|range| {
        range.end > end_index && (range.start > end_index || archive.is_sealed(range.start))
    });
    if has_corruption && options.list_configured_ids().len() == 1 && !options.should_trust_disk {
        return Err(build_loss_error(end_index));
    }
    if detached_ids.is_empty() {
        if has_corruption {
            tracing::error!(
                end_index,
                "discarding the entries that follow a corrupt or missing one"
            );
            corruption_count += 1;
        }
        open_segment = archive.truncate(end_index, open_segment)?;
    }
    let first_index = first_index.min(checkpoint.outline.end_index());
    archive.delete_before(first_index)?;
    if is_sole_copy && options.should_trust_disk {
        mark_lost_entries(&*directory, &archive, first_index..checkpoint.outline.end_index())?;
    }
    let last_id = outline.last_id.max(detached_ids.last().copied());
    if let Some(last_id) = last_id.filter(|id| id.term > vote.term) {
        vote = Vote { term: last_id.term, node_id: Vote::NOBODY, is_elected: false };
    }

    let tail = Tail::new(vote, outline, checkpoint.outline.last_id, options.cache_bytes);
    let store = Arc::new(Store {
        disk,
        commit_hint: CommitHint::open(directory.clone())?,
        is_current,
        lost_id: Mutex::new(synced_id.value.filter(|id| Some(*id) > position.last_id)),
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
        space: Default::default(),
        node_id,
        origin_files,
        detached_ids: tokio::sync::watch::Sender::new(detached_ids),
        truncation_index: end_index.into(),
        startup_corruption_count: corruption_count,
    });
    let backlog = VecDeque::new();
    Ok(Writer {
        store,
        open_segment,
        vote_file,
        marker,
        acknowledged_end,
        synced_id,
        position,
        backlog,
    })
}

/// Fails, before any file is changed, if this replica was its group's only voter and lacks an
/// acknowledged entry that is still retained.
fn check_sole_copy(
    directory: &dyn Directory,
    options: &GroupOptions,
    checkpoint: &Checkpoint,
    marked_position: Option<Position>,
    has_formed: bool,
) -> io::Result<()> {
    // A directory without `sole_copy::FILE_NAME` is empty, or comes from release 0.1.
    let is_sole_member = match directory.list_files()?.is_empty() {
        true => options.list_known_nodes().count() == 1 && has_formed,
        false => options.initial_members.len() == 1,
    };
    let marked_end_index = marked_position.map_or(0, |position| get_end_index(position.last_id));
    let marked_end_index = marked_end_index.max(has_formed.into());
    let stored_end_index = read_value(directory, sole_copy::FILE_NAME)?.into_valid();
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

/// Marks the segments that would make [`check_sole_copy`] fail, so that they are rewritten.
fn mark_lost_entries(
    directory: &dyn Directory,
    archive: &Archive,
    mut range: Range<u64>,
) -> io::Result<()> {
    while let Some(index) = find_lost_entry(directory, range.clone())? {
        archive.read_entries(index..index + 1, 0);
        let mut starts = archive.list_segments().into_iter().map(|segment| segment.start);
        range.start = starts.find(|start| *start > index).unwrap_or(range.end);
    }
    Ok(())
}

/// Returns the last ID of each term among the intact entries after `first_index`.
fn list_detached_ids(archive: &Archive, first_index: u64) -> Vec<LogId> {
    let mut ids = Vec::<LogId>::new();
    for mut range in archive.list_segments() {
        range.start = range.start.max(first_index);
        while !range.is_empty() {
            let entries = archive.read_entries(range.clone(), VERIFICATION_READ_BYTES);
            range.start += entries.len().max(1) as u64;
            for entry in entries {
                ids.pop_if(|last| last.term == entry.id.term);
                ids.push(entry.id);
            }
        }
    }
    ids
}

/// Extends `outline` with the intact entries that follow it.
pub(super) fn verify_entries(archive: &Archive, mut outline: LogOutline) -> LogOutline {
    loop {
        let entries = archive.read_entries(outline.end_index()..u64::MAX, VERIFICATION_READ_BYTES);
        let entries = take_until_lost(entries);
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
