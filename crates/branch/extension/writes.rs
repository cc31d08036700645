//! Inserts, updates and deletions. In a branch they create private tuples and log entries only.

use core::ffi::c_int;
use core::slice;
use core::sync::atomic::Ordering::Relaxed;

use crate::access_method::call_heap;
use crate::connection::{self, Role};
use crate::error::record_fallback;
use crate::execution::{Execution, get_execution};
use crate::layout::FallbackReason;
use crate::log::{Entry, Kind};
use crate::pg;
use crate::row_locks::{Conflict, claim_tuple, find_locks, has_own_lock};
use crate::scans::is_entry_visible;
use crate::support::widen_xid;
use crate::tuples::{TupleId, get_xmin, insert_private_tuple, with_tuple};

type Slot = *mut pg::TupleTableSlot;

pub unsafe extern "C" fn insert_tuple(
    relation: pg::Relation,
    slot: Slot,
    command_id: pg::CommandId,
    options: c_int,
    state: pg::BulkInsertState,
) {
    let Some(execution) = get_execution() else {
        return call_heap!(tuple_insert(relation, slot, command_id, options, state));
    };
    let tuple_id = insert_private_tuple(relation, slot, command_id, 0);
    execution.append_entry(&Entry::new(Kind::Insert, tuple_id, command_id), None);
}

pub unsafe extern "C" fn insert_tuples(
    relation: pg::Relation,
    slots: *mut Slot,
    slot_count: c_int,
    command_id: pg::CommandId,
    options: c_int,
    state: pg::BulkInsertState,
) {
    if connection::get_branch().is_none() {
        return call_heap!(multi_insert(relation, slots, slot_count, command_id, options, state));
    }
    for &slot in slice::from_raw_parts(slots, slot_count as usize) {
        insert_tuple(relation, slot, command_id, options, state);
    }
}

pub unsafe extern "C" fn insert_speculative_tuple(
    relation: pg::Relation,
    slot: Slot,
    command_id: pg::CommandId,
    options: c_int,
    state: pg::BulkInsertState,
    token: u32,
) {
    let Some(execution) = get_execution() else {
        return call_heap!(tuple_insert_speculative(
            relation, slot, command_id, options, state, token
        ));
    };
    let tuple_id = insert_private_tuple(relation, slot, command_id, 0);
    let entry = Entry { link: token, ..Entry::new(Kind::SpeculativeInsert, tuple_id, command_id) };
    execution.append_entry(&entry, None);
}

pub unsafe extern "C" fn complete_speculative_tuple(
    relation: pg::Relation,
    slot: Slot,
    token: u32,
    has_succeeded: bool,
) {
    let Some(execution) = get_execution() else {
        return call_heap!(tuple_complete_speculative(relation, slot, token, has_succeeded));
    };
    let tuple_id = TupleId::new(relation, (*slot).tts_tid);
    let kind = if has_succeeded { Kind::Insert } else { Kind::CancelledInsert };
    let mut entries = execution.log.find_entries(tuple_id);
    if let Some((index, _)) = entries.find(|(_, entry)| entry.kind == Kind::SpeculativeInsert) {
        execution.with_lock(|| execution.log.set_kind(index, kind));
    }
}

#[cfg(any(postgres = "14", postgres = "15"))]
type IndexUpdate = bool;
#[cfg(not(any(postgres = "14", postgres = "15")))]
type IndexUpdate = pg::TU_UpdateIndexes;
#[cfg(not(any(postgres = "14", postgres = "15")))]
const _: () = assert!(pg::TU_None == false as IndexUpdate && pg::TU_All == true as IndexUpdate);

pub unsafe extern "C" fn update_tuple(
    relation: pg::Relation,
    tid: pg::ItemPointer,
    slot: Slot,
    command_id: pg::CommandId,
    snapshot: pg::Snapshot,
    crosscheck: pg::Snapshot,
    wait: bool,
    failure: *mut pg::TM_FailureData,
    mode: *mut pg::LockTupleMode,
    indexes: *mut IndexUpdate,
) -> pg::TM_Result {
    let Some(execution) = get_execution() else {
        return call_heap!(tuple_update(
            relation, tid, slot, command_id, snapshot, crosscheck, wait, failure, mode, indexes
        ));
    };
    let has_same_key = with_tuple(relation, *tid, |tuple, _| has_same_key(relation, tuple, slot));
    *mode = match has_same_key {
        Some(true) => pg::LockTupleNoKeyExclusive,
        _ => pg::LockTupleExclusive,
    };
    let old_id = TupleId::new(relation, *tid);
    // As in the heap, an update after `FOR UPDATE` counts as a change of the key.
    let is_exclusive = find_locks(execution.log, old_id, pg::LockTupleExclusive)
        .any(|lock| lock.xid == pg::GetCurrentTransactionId());
    let lock_mode = if is_exclusive { pg::LockTupleExclusive } else { *mode };
    let update = Entry { lock_mode, ..Entry::new(Kind::Update, old_id, command_id) };
    let result = remove_tuple(&execution, relation, &update, crosscheck, wait);
    *indexes = result.is_ok() as IndexUpdate;
    let link = match result {
        Ok(index) => index,
        Err(conflict) => return conflict.report(execution.log, failure),
    };
    // The heap copies a lock to the new version. `RETURNING xmax = 0` relies on that in an upsert.
    let is_locked = has_own_lock(execution.log, old_id, pg::LockTupleKeyShare);
    let xmax = if is_locked { update.xid } else { 0 };
    let new_id = insert_private_tuple(relation, slot, command_id, xmax);
    let new_version = Entry { link, ..Entry::new(Kind::NewVersion, new_id, command_id) };
    execution.append_entry(&new_version, None);
    pg::TM_Ok
}

pub unsafe extern "C" fn delete_tuple(
    relation: pg::Relation,
    tid: pg::ItemPointer,
    command_id: pg::CommandId,
    snapshot: pg::Snapshot,
    crosscheck: pg::Snapshot,
    wait: bool,
    failure: *mut pg::TM_FailureData,
    is_move: bool,
) -> pg::TM_Result {
    let Some(execution) = get_execution() else {
        return call_heap!(tuple_delete(
            relation, tid, command_id, snapshot, crosscheck, wait, failure, is_move
        ));
    };
    let kind = if is_move { Kind::Move } else { Kind::Delete };
    let deletion = Entry::new(kind, TupleId::new(relation, *tid), command_id);
    match remove_tuple(&execution, relation, &deletion, crosscheck, wait) {
        Ok(_) => pg::TM_Ok,
        Err(conflict) => conflict.report(execution.log, failure),
    }
}

/// Appends `removal` and returns its index. A foreign key's action under `REPEATABLE READ` passes
/// the transaction's snapshot as `crosscheck`, and must fail on a row that it does not see.
unsafe fn remove_tuple(
    execution: &Execution,
    relation: pg::Relation,
    removal: &Entry,
    crosscheck: pg::Snapshot,
    should_wait: bool,
) -> Result<u32, Conflict> {
    if !crosscheck.is_null() {
        let mut entries = execution.log.find_entries(removal.tuple_id);
        if entries.any(|(_, entry)| entry.kind.adds_row() && !is_entry_visible(&entry, crosscheck))
        {
            return Err(Conflict::Removed(Entry { kind: Kind::Update, ..*removal }));
        }
    }
    let branch = execution.branch;
    if connection::get_role() == Role::Worker && branch.early_statement_count.load(Relaxed) > 0 {
        let early_state = branch.early_state.load(Relaxed);
        let xmin =
            with_tuple(relation, removal.tuple_id.to_item_pointer(), |tuple, _| get_xmin(tuple));
        // The early statements would see both the patched row and its earlier version.
        if xmin.flatten().is_some_and(|xmin| widen_xid(xmin, early_state) >= early_state) {
            let (ids, table_id) = (&branch.split_table_ids, removal.tuple_id.relation_id);
            let is_recorded = execution.with_lock(|| {
                ids.as_slice().iter().any(|id| id.load(Relaxed) == table_id)
                    || ids.push(|id| id.store(table_id, Relaxed)).is_some()
            });
            if !is_recorded {
                let detail = format_args!(
                    "patched rows changed in too many tables after early state {early_state}"
                );
                record_fallback(FallbackReason::InvalidSplitView, detail);
            }
        }
    }
    Ok(claim_tuple(execution, relation, removal, should_wait)?.expect("only a lock is omitted"))
}

/// Returns whether `old_tuple` and `slot` agree in every column that a foreign key can reference.
unsafe fn has_same_key(relation: pg::Relation, old_tuple: pg::HeapTuple, slot: Slot) -> bool {
    let descriptor = (*relation).rd_att;
    let mut is_copy = false;
    let new_tuple = pg::ExecFetchSlotHeapTuple(slot, true, &mut is_copy);
    let key_columns = pg::RelationGetIndexAttrBitmap(relation, pg::INDEX_ATTR_BITMAP_KEY);
    let mut member = pg::bms_next_member(key_columns, -1);
    while member >= 0 {
        let column = member + pg::FirstLowInvalidHeapAttributeNumber;
        let (mut is_old_null, mut is_new_null) = (false, false);
        let old_value = pg::SPI_getbinval(old_tuple, descriptor, column, &mut is_old_null);
        let new_value = pg::SPI_getbinval(new_tuple, descriptor, column, &mut is_new_null);
        let (mut length, mut is_by_value) = (0, false);
        pg::get_typlenbyval(pg::SPI_gettypeid(descriptor, column), &mut length, &mut is_by_value);
        if is_old_null != is_new_null
            || !is_old_null && !pg::datumIsEqual(old_value, new_value, is_by_value, length.into())
        {
            break;
        }
        member = pg::bms_next_member(key_columns, member);
    }
    pg::bms_free(key_columns);
    if is_copy {
        pg::heap_freetuple(new_tuple);
    }
    member < 0
}
