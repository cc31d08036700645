//! Row locks and write conflicts between the connections of one branch.
//!
//! A lock is a log entry whose transaction is in progress. An update or deletion is a lock too.

use core::iter::successors;

use crate::access_method::call_heap;
use crate::error::{LOCK_NOT_AVAILABLE, SERIALIZATION_FAILURE, raise_error};
use crate::execution::{Execution, get_execution};
use crate::layout::Log;
use crate::log::{Entry, Kind};
use crate::pg;
use crate::support::to_str;
use crate::tuples::TupleId;

/// Why a tuple cannot be locked now.
#[derive(Clone, Copy)]
pub enum Conflict {
    /// Another transaction holds a conflicting lock.
    Locked(pg::TransactionId),
    /// The current transaction has removed the tuple with this entry.
    SelfModified(Entry),
    /// A committed transaction has removed the tuple with this entry.
    Removed(Entry),
}

impl Conflict {
    /// Describes the conflict to the executor, as the heap would.
    pub unsafe fn report(self, log: &Log, failure: *mut pg::TM_FailureData) -> pg::TM_Result {
        let (Self::SelfModified(entry) | Self::Removed(entry)) = self else {
            return pg::TM_WouldBlock;
        };
        (*failure).ctid = log.get_entry(entry.link).unwrap_or(entry).tuple_id.to_item_pointer();
        ((*failure).xmax, (*failure).cmax) = (entry.xid, entry.command_id);
        match self {
            Self::SelfModified(_) => pg::TM_SelfModified,
            _ if entry.kind == Kind::Delete => pg::TM_Deleted,
            _ => pg::TM_Updated,
        }
    }
}

/// The modes are numbered `KEY SHARE`, `SHARE`, `NO KEY UPDATE` and `UPDATE`, from 0.
fn are_conflicting(first_mode: pg::LockTupleMode, second_mode: pg::LockTupleMode) -> bool {
    first_mode + second_mode >= pg::LockTupleExclusive
}

unsafe fn is_held_by_other(entry: &Entry) -> bool {
    !pg::TransactionIdIsCurrentTransactionId(entry.xid) && pg::TransactionIdIsInProgress(entry.xid)
}

/// Returns the locks of `tuple_id` in `mode` or a stronger one, including released ones.
pub fn find_locks(
    log: &Log,
    tuple_id: TupleId,
    mode: pg::LockTupleMode,
) -> impl Iterator<Item = Entry> {
    let entries = log.find_entries(tuple_id).map(|(_, entry)| entry);
    entries.filter(move |entry| entry.kind == Kind::Lock && entry.lock_mode >= mode)
}

/// Returns whether the current transaction has locked `tuple_id` in `mode` or a stronger one.
pub unsafe fn has_own_lock(log: &Log, tuple_id: TupleId, mode: pg::LockTupleMode) -> bool {
    find_locks(log, tuple_id, mode).any(|lock| pg::TransactionIdIsCurrentTransactionId(lock.xid))
}

/// Checks one version of a row. Without a conflict, returns another transaction's update that is
/// compatible with `mode`, if there is one.
unsafe fn check_version(
    log: &Log,
    tuple_id: TupleId,
    mode: pg::LockTupleMode,
) -> Result<Option<Entry>, Conflict> {
    let mut compatible_update = None;
    for (_, entry) in log.find_entries(tuple_id) {
        let is_conflicting = are_conflicting(entry.lock_mode, mode);
        if entry.kind == Kind::Lock && is_conflicting && is_held_by_other(&entry) {
            return Err(Conflict::Locked(entry.xid));
        }
        if !entry.kind.removes_row() {
            continue;
        }
        let conflict = if pg::TransactionIdIsCurrentTransactionId(entry.xid) {
            return Err(Conflict::SelfModified(entry));
        } else if pg::TransactionIdIsInProgress(entry.xid) {
            Conflict::Locked(entry.xid)
        } else if pg::TransactionIdDidCommit(entry.xid) {
            Conflict::Removed(entry)
        } else {
            continue;
        };
        if is_conflicting {
            return Err(conflict);
        }
        compatible_update = Some(entry);
    }
    Ok(compatible_update)
}

/// A `KEY SHARE` lock is compatible with updates that keep the key, so it covers later versions too.
unsafe fn check_row(log: &Log, tuple_id: TupleId, mode: pg::LockTupleMode) -> Result<(), Conflict> {
    let first_update = check_version(log, tuple_id, mode)?;
    // The heap marks the key as changed if another subtransaction of the updater had `FOR UPDATE`,
    // but it ignores that mark in later versions.
    if let Some(update) = first_update
        && find_locks(log, tuple_id, pg::LockTupleExclusive)
            .any(|lock| lock.top_xid == update.top_xid && pg::TransactionIdDidCommit(lock.xid))
    {
        return Err(Conflict::Removed(update));
    }
    let mut update = first_update;
    while let Some(new_version) = update.and_then(|update| log.get_entry(update.link)) {
        update = match check_version(log, new_version.tuple_id, mode) {
            Err(Conflict::SelfModified(_)) => None,
            Err(Conflict::Removed(entry)) => {
                return Err(Conflict::Removed(first_update.unwrap_or(entry)));
            }
            result => result?,
        };
    }
    if mode != pg::LockTupleExclusive {
        return Ok(());
    }
    let versions = successors(Some(tuple_id), |&tuple_id| {
        let mut entries = log.find_entries(tuple_id);
        let (_, new_version) = entries.find(|(_, entry)| entry.kind == Kind::NewVersion)?;
        Some(log.get_entry(new_version.link)?.tuple_id)
    });
    for earlier_version in versions.skip(1) {
        let mut locks = find_locks(log, earlier_version, pg::LockTupleKeyShare);
        if let Some(lock) = locks.find(|lock| is_held_by_other(lock)) {
            return Err(Conflict::Locked(lock.xid));
        }
    }
    Ok(())
}

/// Appends `entry`, which locks or removes a tuple, once nothing conflicts with it. Returns its
/// index, or `None` for a lock that the transaction holds already.
pub unsafe fn claim_tuple(
    execution: &Execution,
    relation: pg::Relation,
    entry: &Entry,
    should_wait: bool,
) -> Result<Option<u32>, Conflict> {
    let Entry { tuple_id, lock_mode, .. } = *entry;
    loop {
        // Without the lock, the count could include an entry that its bucket does not have yet.
        let entry_count = execution.with_lock(|| execution.log.get_entry_count());
        match check_row(execution.log, tuple_id, lock_mode) {
            Err(Conflict::Locked(xid)) if should_wait => {
                pg::XactLockTableWait(
                    xid,
                    relation,
                    &mut tuple_id.to_item_pointer(),
                    pg::XLTW_Lock,
                );
                // This fails if the branch was reset during the wait.
                get_execution();
                continue;
            }
            result => result?,
        }
        if entry.kind == Kind::Lock && has_own_lock(execution.log, tuple_id, lock_mode) {
            return Ok(None);
        }
        // The check is repeated if another connection has appended an entry meanwhile.
        if let Some(index) = execution.append_entry(entry, Some(entry_count)) {
            return Ok(Some(index));
        }
    }
}

pub unsafe extern "C" fn lock_tuple(
    relation: pg::Relation,
    tid: pg::ItemPointer,
    snapshot: pg::Snapshot,
    slot: *mut pg::TupleTableSlot,
    command_id: pg::CommandId,
    lock_mode: pg::LockTupleMode,
    policy: pg::LockWaitPolicy,
    flags: u8,
    failure: *mut pg::TM_FailureData,
) -> pg::TM_Result {
    let Some(execution) = get_execution() else {
        return call_heap!(tuple_lock(
            relation, tid, snapshot, slot, command_id, lock_mode, policy, flags, failure
        ));
    };
    let follows_updates = u32::from(flags) & pg::TUPLE_LOCK_FLAG_FIND_LAST_VERSION != 0;
    (*failure).traversed = false;
    let result = loop {
        let tuple_id = TupleId::new(relation, *tid);
        // `ON CONFLICT DO UPDATE` recognizes by this result that it affects a row a second time.
        if execution.log.find_entries(tuple_id).any(|(_, entry)| {
            entry.kind.adds_row()
                && entry.command_id >= command_id
                && pg::TransactionIdIsCurrentTransactionId(entry.xid)
        }) {
            break pg::TM_Invisible;
        }
        let lock = Entry { lock_mode, ..Entry::new(Kind::Lock, tuple_id, command_id) };
        match claim_tuple(&execution, relation, &lock, policy == pg::LockWaitBlock) {
            Ok(_) => break pg::TM_Ok,
            Err(Conflict::Locked(_)) if policy == pg::LockWaitError => {
                let name = to_str(pg::get_rel_name(tuple_id.relation_id));
                let message = format_args!("could not obtain lock on row in relation \"{name}\"");
                raise_error(LOCK_NOT_AVAILABLE, message);
            }
            Err(Conflict::Removed(entry)) if follows_updates && entry.kind == Kind::Move => {
                let message = format_args!(
                    "tuple to be locked was already moved to another partition due to concurrent \
                     update"
                );
                raise_error(SERIALIZATION_FAILURE, message);
            }
            Err(conflict) => match conflict.report(execution.log, failure) {
                pg::TM_Updated if follows_updates => {
                    (*tid, (*failure).traversed) = ((*failure).ctid, true);
                }
                result => break result,
            },
        }
    };
    call_heap!(tuple_fetch_row_version(relation, tid, &raw mut pg::SnapshotAnyData, slot));
    result
}
