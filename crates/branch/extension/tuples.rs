//! Creates, reads and discards single heap tuples.

use core::ffi::c_int;
use core::mem::zeroed;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::Relaxed;

use crate::layout::SharedTupleId;
use crate::pg;

/// An unused bit of `t_infomask2`.
const PRIVATE_TUPLE: u16 = 0x0800;
const _: () = assert!(PRIVATE_TUPLE as u32 & (pg::HEAP_NATTS_MASK | pg::HEAP2_XACT_MASK) == 0);
const XMIN_FROZEN: u16 = pg::HEAP_XMIN_FROZEN as u16;

/// The address of a tuple in the database.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct TupleId {
    pub relation_id: pg::Oid,
    /// `pg_class.relfilenode`, which a truncation or rewrite changes.
    pub file_number: pg::Oid,
    pub tid: u64,
}

impl TupleId {
    pub unsafe fn new(relation: *mut pg::RelationData, tid: pg::ItemPointerData) -> Self {
        let parts = [tid.ip_blkid.bi_hi, tid.ip_blkid.bi_lo, tid.ip_posid];
        Self {
            relation_id: (*relation).rd_id,
            file_number: (*(*relation).rd_rel).relfilenode,
            tid: parts.iter().fold(0, |tid, &part| tid << 16 | u64::from(part)),
        }
    }

    pub fn load(source: &SharedTupleId) -> Self {
        Self {
            relation_id: source.relation_id.load(Relaxed),
            file_number: source.file_number.load(Relaxed),
            tid: source.tid.load(Relaxed),
        }
    }

    pub fn store(self, target: &SharedTupleId) {
        target.relation_id.store(self.relation_id, Relaxed);
        target.file_number.store(self.file_number, Relaxed);
        target.tid.store(self.tid, Relaxed);
    }

    pub fn to_item_pointer(self) -> pg::ItemPointerData {
        let (bi_hi, bi_lo) = ((self.tid >> 32) as u16, (self.tid >> 16) as u16);
        pg::ItemPointerData {
            ip_blkid: pg::BlockIdData { bi_hi, bi_lo },
            ip_posid: self.tid as u16,
        }
    }

    /// Calls `action` with the tuple's table. Returns `None` if that was dropped or rewritten.
    pub unsafe fn with_relation<T>(self, action: impl FnOnce(pg::Relation) -> T) -> Option<T> {
        let relation = pg::try_relation_open(self.relation_id, pg::RowExclusiveLock as c_int);
        let has_same_file = (*relation.as_ref()?.rd_rel).relfilenode == self.file_number;
        let result = has_same_file.then(|| action(relation));
        pg::relation_close(relation, pg::NoLock as c_int);
        result
    }
}

pub unsafe fn is_private(tuple: pg::HeapTuple) -> bool {
    (*(*tuple).t_data).t_infomask2 & PRIVATE_TUPLE != 0
}

/// Returns the ID of the transaction that created `tuple`, or `None` if it is frozen.
pub unsafe fn get_xmin(tuple: pg::HeapTuple) -> Option<pg::TransactionId> {
    let header = (*tuple).t_data;
    ((*header).t_infomask & XMIN_FROZEN != XMIN_FROZEN).then(|| (*header).t_choice.t_heap.t_xmin)
}

/// Returns the tuple that the heap has stored in `slot`.
pub unsafe fn get_slot_tuple(slot: *mut pg::TupleTableSlot) -> pg::HeapTuple {
    (*slot.cast::<pg::HeapTupleTableSlot>()).tuple
}

/// Calls `action` with the tuple at `tid`, whatever its visibility, and its pinned buffer. Returns
/// `None` if there is no such tuple.
pub unsafe fn with_tuple<T>(
    relation: pg::Relation,
    tid: pg::ItemPointerData,
    action: impl FnOnce(pg::HeapTuple, pg::Buffer) -> T,
) -> Option<T> {
    let mut tuple = pg::HeapTupleData { t_self: tid, ..zeroed() };
    let mut buffer = 0;
    let is_found = pg::heap_fetch(
        relation,
        &raw mut pg::SnapshotAnyData,
        &mut tuple,
        &mut buffer,
        #[cfg(not(postgres = "14"))]
        false,
    );
    is_found.then(|| {
        let result = action(&mut tuple, buffer);
        pg::ReleaseBuffer(buffer);
        result
    })
}

/// Stores the row of `slot` as a private tuple. It is frozen, so the heap finds it in every state.
/// `RETURNING` will show `returned_xmax` as its `xmax`.
pub unsafe fn insert_private_tuple(
    relation: pg::Relation,
    slot: *mut pg::TupleTableSlot,
    command_id: pg::CommandId,
    returned_xmax: pg::TransactionId,
) -> TupleId {
    let mut is_copy = false;
    let tuple = pg::ExecFetchSlotHeapTuple(slot, true, &mut is_copy);
    let header = (*tuple).t_data;
    (*header).t_infomask2 |= PRIVATE_TUPLE;
    pg::heap_insert(relation, tuple, command_id, pg::HEAP_INSERT_FROZEN as c_int, null_mut());
    (*header).t_choice.t_heap.t_xmax = returned_xmax;
    ((*slot).tts_tableOid, (*slot).tts_tid) = ((*relation).rd_id, (*tuple).t_self);
    if is_copy {
        pg::heap_freetuple(tuple);
    }
    TupleId::new(relation, (*slot).tts_tid)
}

/// Makes a private tuple dead at once, whatever the horizon is. This writes no WAL, so a server
/// that has crashed must not be restarted.
pub unsafe fn discard_private_tuple(relation: pg::Relation, tuple_id: TupleId) {
    with_tuple(relation, tuple_id.to_item_pointer(), |tuple, buffer| {
        assert!(is_private(tuple), "tuple {:#x} is not private", tuple_id.tid);
        let header = (*tuple).t_data;
        if (*header).t_infomask & pg::HEAP_HASEXTERNAL as u16 != 0 {
            pg::heap_toast_delete(relation, tuple, false);
        }
        let block_number = pg::BufferGetBlockNumber(buffer);
        let page: *mut pg::PageHeaderData =
            pg::BufferBlocks.add((buffer as usize - 1) * pg::BLCKSZ as usize).cast();
        pg::LockBuffer(buffer, pg::BUFFER_LOCK_EXCLUSIVE as c_int);
        if (*page).pd_flags & pg::PD_ALL_VISIBLE as u16 != 0 {
            let mut map_buffer = 0;
            pg::visibilitymap_pin(relation, block_number, &mut map_buffer);
            let flags = pg::VISIBILITYMAP_VALID_BITS as u8;
            pg::visibilitymap_clear(relation, block_number, map_buffer, flags);
            pg::ReleaseBuffer(map_buffer);
            (*page).pd_flags &= !(pg::PD_ALL_VISIBLE as u16);
        }
        (*header).t_infomask = (*header).t_infomask & !XMIN_FROZEN | pg::HEAP_XMIN_INVALID as u16;
        // An ID before the horizon lets the next reader of a full page prune it.
        (*page).pd_prune_xid = (*(*relation).rd_rel).relfrozenxid;
        pg::MarkBufferDirty(buffer);
        pg::LockBuffer(buffer, pg::BUFFER_LOCK_UNLOCK as c_int);
    });
}
