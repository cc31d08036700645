//! Typed access to the entries of a branch's log.

use core::iter::successors;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crate::layout::{Log, SharedEntry};
use crate::pg;
use crate::tuples::TupleId;

#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
pub enum Kind {
    /// Created the private tuple.
    Insert,
    /// Created the private tuple as the result of the `Update` entry at `link`.
    NewVersion,
    /// Created the private tuple for an upsert, whose token is `link`. It becomes an `Insert` or a
    /// `CancelledInsert` before its statement ends, unless that fails.
    SpeculativeInsert,
    /// Created the private tuple for an upsert, which then found a conflict.
    CancelledInsert,
    /// Replaced the tuple with that of the `NewVersion` entry at `link`.
    Update,
    /// Deleted the tuple.
    Delete,
    /// Deleted the tuple to move its row to another partition.
    Move,
    /// Locked the tuple.
    Lock,
    /// Sent the notification at offset `link` of `notification_bytes`.
    Notification,
    /// Began to commit the transaction whose first entry is at `link`.
    Commit,
    /// Created a private tuple that has been discarded.
    Discarded,
}

impl Kind {
    pub fn adds_row(self) -> bool {
        matches!(self, Self::Insert | Self::SpeculativeInsert | Self::NewVersion)
    }

    pub fn removes_row(self) -> bool {
        matches!(self, Self::Update | Self::Delete | Self::Move)
    }

    pub fn owns_tuple(self) -> bool {
        self.adds_row() || self == Self::CancelledInsert
    }
}

/// One action of a transaction.
#[derive(Clone, Copy)]
pub struct Entry {
    pub kind: Kind,
    pub tuple_id: TupleId,
    /// The subtransaction's ID.
    pub xid: pg::TransactionId,
    pub top_xid: pg::TransactionId,
    pub command_id: pg::CommandId,
    pub lock_mode: pg::LockTupleMode,
    pub link: u32,
}

impl Entry {
    /// Creates an entry of the current subtransaction, whose `link` is no entry's index.
    pub unsafe fn new(kind: Kind, tuple_id: TupleId, command_id: pg::CommandId) -> Self {
        let (xid, top_xid) = (pg::GetCurrentTransactionId(), pg::GetTopTransactionId());
        let lock_mode = pg::LockTupleExclusive;
        Self { kind, tuple_id, xid, top_xid, command_id, lock_mode, link: u32::MAX }
    }

    fn load(entry: &SharedEntry) -> Self {
        let kind = entry.kind.load(Relaxed).min(Kind::Discarded as u8);
        Self {
            // SAFETY: `Discarded` is the last variant.
            kind: unsafe { core::mem::transmute::<u8, Kind>(kind) },
            tuple_id: TupleId::load(&entry.tuple_id),
            xid: entry.xid.load(Relaxed),
            top_xid: entry.top_xid.load(Relaxed),
            command_id: entry.command_id.load(Relaxed),
            lock_mode: entry.lock_mode.load(Relaxed).into(),
            link: entry.link.load(Relaxed),
        }
    }
}

impl Log {
    pub fn get_entry_count(&self) -> u32 {
        self.entries.as_slice().len() as u32
    }

    pub fn get_entry(&self, index: u32) -> Option<Entry> {
        self.entries.as_slice().get(index as usize).map(Entry::load)
    }

    pub fn set_kind(&self, index: u32, kind: Kind) {
        if let Some(entry) = self.entries.as_slice().get(index as usize) {
            entry.kind.store(kind as u8, Release);
        }
    }

    /// Returns the entries of `tuple_id` with their indexes, newest first.
    pub fn find_entries(&self, tuple_id: TupleId) -> impl Iterator<Item = (u32, Entry)> {
        let get_shared_entry = |bucket_value: u32| {
            let index = bucket_value.checked_sub(1)?;
            Some((index, self.entries.as_slice().get(index as usize)?))
        };
        let bucket = self.get_bucket(tuple_id.relation_id, tuple_id.tid);
        // `min` ends the chain even if a reset reuses the log meanwhile.
        successors(get_shared_entry(bucket.load(Acquire)), move |(index, entry)| {
            get_shared_entry(entry.previous_in_bucket.load(Relaxed).min(*index))
        })
        .map(|(index, entry)| (index, Entry::load(entry)))
        .filter(move |(_, entry)| entry.tuple_id == tuple_id)
    }

    /// Returns the entry's index, or `None` if the log is full. The caller holds the branch's lock.
    pub fn push_entry(&self, entry: &Entry) -> Option<u32> {
        let bucket = self.get_bucket(entry.tuple_id.relation_id, entry.tuple_id.tid);
        let index = self.entries.push(|target| {
            target.kind.store(entry.kind as u8, Relaxed);
            entry.tuple_id.store(&target.tuple_id);
            target.xid.store(entry.xid, Relaxed);
            target.top_xid.store(entry.top_xid, Relaxed);
            target.command_id.store(entry.command_id, Relaxed);
            target.lock_mode.store(entry.lock_mode as u8, Relaxed);
            target.link.store(entry.link, Relaxed);
            target.previous_in_bucket.store(bucket.load(Relaxed), Relaxed);
        })?;
        bucket.store(index + 1, Release);
        if entry.kind.owns_tuple() {
            self.has_tuples.store(1, Relaxed);
        }
        if entry.kind == Kind::NewVersion
            && let Some(update) = self.entries.as_slice().get(entry.link as usize)
        {
            update.link.store(index, Release);
        }
        Some(index)
    }
}
